//! A naive trie that shares no code with the real one: every node in a map, and a set of the nodes
//! that a store has been shown.

use std::collections::{BTreeMap, HashMap, HashSet};

use kestrel_trie::{Fragment, Hash, Key, Leaf, Node, NodeId, Position, Value, View};
use sha2::{Digest, Sha256};

pub type State = BTreeMap<Key, Value>;

enum Plain {
    Leaf,
    Branch(Hash, Hash),
}

/// The nodes of every state that it has hashed.
#[derive(Default)]
pub struct Reference(HashMap<Hash, Plain>);

/// Nodes by position and hash: a leaf that is known at one depth is not known at another.
pub type Known = HashSet<NodeId>;

impl Reference {
    pub fn root(&mut self, state: &State) -> Hash {
        self.hash(&state.iter().collect::<Vec<_>>(), 0)
    }

    fn hash(&mut self, entries: &[(&Key, &Value)], depth: usize) -> Hash {
        let (bytes, node) = match entries {
            [] => return Hash([0; 32]),
            [(key, value)] => ([&[0], &key.0[..], value.as_bytes()].concat(), Plain::Leaf),
            _ => {
                let on_left = |key: &Key| key.0[depth / 8] >> (7 - depth % 8) & 1 == 0;
                let (left, right) = entries.split_at(entries.partition_point(|(k, _)| on_left(k)));
                let (left, right) = (self.hash(left, depth + 1), self.hash(right, depth + 1));
                ([&[1], &left.0[..], &right.0].concat(), Plain::Branch(left, right))
            }
        };
        let hash = Hash(Sha256::digest(bytes).into());
        self.0.entry(hash).or_insert(node);
        hash
    }

    /// The part of `shown` that can be reached from `root` through shown nodes alone.
    pub fn reachable(&self, root: Hash, shown: &Known) -> Known {
        let (mut found, mut queue) = (Known::new(), vec![NodeId::root(root)]);
        while let Some(id) = queue.pop() {
            if shown.contains(&id) {
                found.insert(id);
                if let Plain::Branch(left, right) = self.0[&id.hash] {
                    let (left_at, right_at) = id.position.children();
                    queue.push(NodeId { position: left_at, hash: left });
                    queue.push(NodeId { position: right_at, hash: right });
                }
            }
        }
        found
    }
}

/// The leaves and branches that a fragment reveals.
pub fn revealed(fragment: &Fragment) -> Known {
    fn walk(node: Node<'_>, position: Position, known: &mut Known) {
        match node.view() {
            View::Empty | View::Stub => return,
            View::Leaf(_) => {}
            View::Branch(left, right) => {
                walk(left, position.children().0, known);
                walk(right, position.children().1, known);
            }
        }
        known.insert(NodeId { position, hash: node.hash() });
    }
    let mut known = Known::new();
    walk(fragment.root(), fragment.position(), &mut known);
    known
}

pub fn leaves(state: &State) -> Vec<Leaf> {
    state.iter().map(|(key, value)| Leaf { key: *key, value: *value }).collect()
}
