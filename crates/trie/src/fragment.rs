//! The fragment: a piece of the trie whose hashes were all computed by this crate.

use std::fmt;

use crate::node::Slot;
use crate::{Hash, Leaf, Node, NodeId, Position, Side, View};

/// An immutable piece of a trie, hanging from one position.
///
/// Every revealed node hashes to the hash that it carries, since only this crate computes those.
/// Bytes become a fragment through [`Fragment::verify`] alone, so to hold one is to hold verified
/// or self-computed nodes under [`Fragment::id`].
#[derive(Clone, PartialEq, Eq)]
pub struct Fragment {
    pub(crate) position: Position,
    pub(crate) slots: Vec<Slot>,
    pub(crate) leaves: Vec<Leaf>,
}

impl Fragment {
    /// Its top node's position and hash.
    pub fn id(&self) -> NodeId {
        NodeId { position: self.position, hash: self.hash() }
    }

    /// Where it hangs.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Its top node's hash.
    pub fn hash(&self) -> Hash {
        self.root().hash()
    }

    /// A cursor at its top node.
    #[inline]
    pub fn root(&self) -> Node<'_> {
        Node { slots: &self.slots, leaves: &self.leaves }
    }

    /// The leaves that it reveals, in key order.
    pub fn leaves(&self) -> &[Leaf] {
        &self.leaves
    }

    /// A cursor at `position`, if the fragment has a node there, be it a stub.
    pub fn node(&self, position: Position) -> Option<Node<'_>> {
        if !self.position.contains(&position) {
            return None;
        }
        let path = position.first_key();
        (self.position.depth()..position.depth())
            .try_fold(self.root(), |node, depth| node.child(path.side(depth)))
    }

    /// Every stub, in order.
    pub fn stubs(&self) -> Vec<NodeId> {
        fn walk(node: Node<'_>, position: Position, stubs: &mut Vec<NodeId>) {
            match node.view() {
                _ if node.is_whole() => {}
                View::Stub => stubs.push(NodeId { position, hash: node.hash() }),
                View::Branch(left, right) => {
                    walk(left, position.child(Side::Left), stubs);
                    walk(right, position.child(Side::Right), stubs);
                }
                _ => {}
            }
        }
        let mut stubs = Vec::with_capacity(self.root().stub_count());
        walk(self.root(), self.position, &mut stubs);
        stubs
    }

    /// The memory that its nodes and leaves fill.
    pub fn used_bytes(&self) -> usize {
        self.root().node_count() * size_of::<Slot>() + size_of_val(&self.leaves[..])
    }

    /// The heap memory that it holds, for caches to count.
    pub fn heap_bytes(&self) -> usize {
        self.slots.capacity() * size_of::<Slot>() + self.leaves.capacity() * size_of::<Leaf>()
    }
}

impl fmt::Debug for Fragment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Fragment")
            .field("id", &self.id())
            .field("nodes", &self.root().node_count())
            .field("leaves", &self.leaves.len())
            .field("stubs", &self.root().stub_count())
            .finish()
    }
}
