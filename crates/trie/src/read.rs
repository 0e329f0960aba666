//! Asking a fragment about keys: their values, what is missing for them, and their proof.
//!
//! Keys may come in any order and repeat, but sorted, distinct ones cost no copy.

use crate::cores::{shared_out, threads_for};
use crate::leaf::{in_key_order, split};
use crate::params::KEYS_A_PART;
use crate::{Builder, Fragment, Key, Node, NodeId, Position, Value, View};

/// What a fragment says of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// The trie holds this value.
    Present(Value),
    /// The trie provably holds no value.
    Absent,
    /// The fragment does not say.
    Missing,
}

/// A stub that stands in the way of some keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hole {
    /// The stub, against which whatever fills it is verified.
    pub id: NodeId,
    /// The keys that pass through it, sorted.
    pub keys: Vec<Key>,
}

/// Every stub that stands in the way of a batch, in order.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} subtrees are not held", .0.len())]
pub struct Holes(pub Vec<Hole>);

impl Fragment {
    /// Follows one key. A key outside the fragment's position is [`Lookup::Missing`].
    pub fn get(&self, key: &Key) -> Lookup {
        if !self.position.covers(key) {
            return Lookup::Missing;
        }
        lookup(self.root().follow(key, self.position.depth()).0, key)
    }

    /// What [`Fragment::get`] gives for each key, in one walk if they are sorted.
    pub fn get_many(&self, keys: &[Key]) -> Vec<Lookup> {
        if !keys.is_sorted() || self.position.select(keys).len() != keys.len() {
            return keys.iter().map(|key| self.get(key)).collect();
        }
        let mut found: Vec<_> = self.revealed(keys).collect();
        let others: Vec<_> = (0..keys.len()).filter(|&at| found[at] == Lookup::Missing).collect();
        let look_up = |places: &&[usize]| {
            let (keys, mut found) = (Vec::from_iter(places.iter().map(|&at| keys[at])), Vec::new());
            follow(self.root(), self.position.depth(), &keys, &mut |end, _, keys| {
                found.extend(keys.iter().map(|key| lookup(end, key)));
            });
            found
        };
        let parts = Vec::from_iter(others.chunks(KEYS_A_PART));
        let looked_up = shared_out(&parts, threads_for(others.len()), look_up);
        others.iter().zip(looked_up.into_iter().flatten()).for_each(|(&at, it)| found[at] = it);
        found
    }

    /// All the stubs that hide any of `keys`. Keys outside the fragment's position are passed over.
    pub fn holes(&self, keys: &[Key]) -> Vec<Hole> {
        let keys = in_key_order(keys);
        let keys = self.position.select(&keys);
        let others = keys.iter().zip(self.revealed(keys)).filter(|it| it.1 == Lookup::Missing);
        self.holes_of(&others.map(|(key, _)| *key).collect::<Vec<_>>())
    }

    /// The values of the sorted `keys` that have a leaf here, and [`Lookup::Missing`] for the rest.
    /// It reads the leaves alone, which is ten times as fast as following each path.
    fn revealed(&self, keys: &[Key]) -> impl Iterator<Item = Lookup> {
        let mut leaves = self.leaves();
        keys.iter().map(move |key| {
            // In a proof of just these keys it is the next leaf, or nearly.
            let is_near = leaves.get(2).is_some_and(|leaf| leaf.key >= *key);
            let searched = if is_near { &leaves[..2] } else { leaves };
            leaves = &leaves[searched.partition_point(|leaf| leaf.key < *key)..];
            let leaf = leaves.first().filter(|leaf| leaf.key == *key);
            leaf.map_or(Lookup::Missing, |leaf| Lookup::Present(leaf.value))
        })
    }

    pub(crate) fn holes_of<T: AsRef<Key>>(&self, sorted: &[T]) -> Vec<Hole> {
        let mut holes = Vec::new();
        self.root().each_hole(self.position, sorted, |id, items| {
            holes.push(Hole { id, keys: items.iter().map(|item| *item.as_ref()).collect() });
        });
        holes
    }

    /// The least fragment at `position` that settles those of `keys` that pass through it, as far
    /// as this one does. `None` if this one has no node there.
    pub fn prove(&self, position: Position, keys: &[Key]) -> Option<Self> {
        let mut builder = Builder::new(position);
        let keys = in_key_order(keys);
        let (node, keys) = (self.node(position)?, position.select(&keys));
        match node.is_path(position.depth(), keys) {
            true => builder.push(node),
            false => builder.push_paths(node, position.depth(), keys),
        }
        Some(builder.finish())
    }
}

impl Node<'_> {
    /// The node at which the path of `key` ends, and its depth. This node is at `depth`.
    #[inline]
    pub fn follow(mut self, key: &Key, mut depth: usize) -> (Self, usize) {
        while self.node_count() > 1
            && let Some(child) = self.child(key.side(depth))
        {
            (self, depth) = (child, depth + 1);
        }
        (self, depth)
    }

    /// Whether there is one key, and this node at `depth` settles it and reveals no more. Most of a
    /// large proof is such paths, which can be copied whole.
    #[inline]
    fn is_path(self, depth: usize, keys: &[Key]) -> bool {
        let [key] = keys else { return false };
        self.prefetch_if_small();
        let (end, bottom) = self.follow(key, depth);
        !end.is_stub()
            && self.node_count() == 2 * (bottom - depth) + 1
            && self.leaves().len() == end.leaves().len()
    }

    /// Calls `visit`, in order, with each stub that hides any of `keys`, and with those keys. They
    /// are sorted, and pass through this node, which is at `position`.
    pub fn each_hole<'k, T: AsRef<Key>>(
        &self,
        position: Position,
        keys: &'k [T],
        mut visit: impl FnMut(NodeId, &'k [T]),
    ) {
        follow(*self, position.depth(), keys, &mut |end, depth, keys| {
            if end.is_stub() {
                let position = Position::of(keys[0].as_ref(), depth);
                visit(NodeId { position, hash: end.hash() }, keys);
            }
        });
    }
}

/// What the node at which the path of `key` ends says of it.
fn lookup(end: Node<'_>, key: &Key) -> Lookup {
    match end.view() {
        View::Leaf(leaf) if leaf.key == *key => Lookup::Present(leaf.value),
        View::Leaf(_) | View::Empty => Lookup::Absent,
        View::Stub if end.is_whole() => match end.leaves().binary_search_by_key(key, |it| it.key) {
            Ok(place) => Lookup::Present(end.leaves()[place].value),
            Err(_) => Lookup::Absent,
        },
        View::Stub | View::Branch(..) => Lookup::Missing,
    }
}

/// Calls `visit`, in order, on each node at which some of the sorted items' paths end.
fn follow<'k, T: AsRef<Key>>(
    mut node: Node<'_>,
    mut depth: usize,
    items: &'k [T],
    visit: &mut impl FnMut(Node<'_>, usize, &'k [T]),
) {
    if let [only] = items {
        (node, depth) = node.follow(only.as_ref(), depth);
    }
    match node.view() {
        _ if items.is_empty() => {}
        View::Branch(left, right) => {
            node.look_ahead();
            let (left_items, right_items) = split(items, depth);
            follow(left, depth + 1, left_items, visit);
            follow(right, depth + 1, right_items, visit);
        }
        _ => visit(node, depth, items),
    }
}
