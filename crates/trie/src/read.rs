//! Asking a fragment about keys: their values, what is missing for them, and their proof.
//!
//! Keys may come in any order and repeat, but sorted, distinct ones cost no copy.

use std::hint::select_unpredictable;

use crate::leaf::{in_key_order, split};
use crate::{Builder, Fragment, Key, Node, NodeId, Position, Side, Value, View};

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
        let (mut node, mut depth) = (self.root(), self.position.depth());
        while let View::Branch(left, right) = node.view() {
            node = if key.side(depth) == Side::Left { left } else { right };
            depth += 1;
        }
        lookup(node, key)
    }

    /// What [`Fragment::get`] gives for each key, in one walk if they are sorted.
    pub fn get_many(&self, keys: &[Key]) -> Vec<Lookup> {
        if !keys.is_sorted() || self.position.select(keys).len() != keys.len() {
            return keys.iter().map(|key| self.get(key)).collect();
        }
        let mut found = Vec::with_capacity(keys.len());
        follow(self.root(), self.position.depth(), keys, &mut |end, _, keys| {
            found.extend(keys.iter().map(|key| lookup(end, key)));
        });
        found
    }

    /// All the stubs that hide any of `keys`. Keys outside the fragment's position are passed over.
    pub fn holes(&self, keys: &[Key]) -> Vec<Hole> {
        self.holes_of(self.position.select(&in_key_order(keys)))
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
        builder.push_paths(self.node(position)?, position.depth(), position.select(&keys));
        Some(builder.finish())
    }
}

impl Node<'_> {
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
    // Most of the way has one key alone, and which way it turns cannot be predicted.
    while let ([only], View::Branch(left, right)) = (items, node.view()) {
        node = select_unpredictable(only.as_ref().side(depth) == Side::Left, left, right);
        depth += 1;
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
