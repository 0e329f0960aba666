//! Changing many leaves at once, from the touched paths alone.

use std::thread;

use crate::leaf::{in_key_order, split};
use crate::{Builder, Fragment, Holes, Leaf, Node, NodeId, Position, Side, View};

/// Fewer changes are not worth a thread, whose result must be copied once more.
const CHANGES_A_THREAD: usize = 4000;

/// A fragment, and what some changes made of it.
///
/// Only [`Fragment::update`] makes one, so `after` was computed from `before`. It reveals all that
/// `before` did and still holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    before: Fragment,
    after: Fragment,
}

impl Fragment {
    /// Sets each of `changes`, adding the keys that are absent. Of equal keys the last wins.
    ///
    /// If stubs hide any of the keys, nothing is changed and all those stubs are returned. Many thousands
    /// of changes are hashed on several cores.
    ///
    /// # Panics
    /// If a key is outside the fragment's position.
    pub fn update(self, changes: &[Leaf]) -> Result<Update, Holes> {
        let changes = in_key_order(changes);
        let inside = self.position.select(&changes).len();
        assert_eq!(inside, changes.len(), "a change is outside the fragment");
        let (nodes, leaves) = (self.slots.len(), self.leaves.len());
        // With room for the new leaves, since to grow would be to copy everything.
        let mut builder = Builder::with_capacity(
            self.position,
            nodes + 3 * changes.len(),
            leaves + changes.len(),
        );
        let threads = match changes.len() / CHANGES_A_THREAD {
            0 | 1 => 1,
            most => most.min(thread::available_parallelism().map_or(1, usize::from)),
        };
        match divide(&mut builder, self.root(), self.position, &changes, threads) {
            Some(()) => Ok(Update { after: builder.finish(), before: self }),
            None => Err(Holes(self.holes_of(&changes))),
        }
    }
}

/// [`apply`], with the right side on another thread for as long as there are `threads` to spare.
fn divide(
    builder: &mut Builder,
    node: Node<'_>,
    position: Position,
    changes: &[Leaf],
    threads: usize,
) -> Option<()> {
    let (View::Branch(left, right), 2..) = (node.view(), threads) else {
        return apply(builder, node, position.depth(), changes);
    };
    let ((left_at, right_at), (left_changes, right_changes)) =
        (position.children(), position.split(changes));
    let right_side = || {
        let nodes = right.node_count() + 3 * right_changes.len();
        let mut builder =
            Builder::with_capacity(right_at, nodes, right.leaves().len() + right_changes.len());
        divide(&mut builder, right, right_at, right_changes, threads / 2).map(|()| builder.finish())
    };
    let right = thread::scope(|scope| {
        let helper = thread::Builder::new().spawn_scoped(scope, right_side);
        divide(builder, left, left_at, left_changes, threads / 2)?;
        helper
            .map_or_else(|_| right_side(), |helper| helper.join().expect("hashing does not panic"))
    })?;
    builder.push(right.root());
    builder.join();
    Some(())
}

/// Gives up at the first stub in the way.
fn apply(builder: &mut Builder, node: Node<'_>, depth: usize, changes: &[Leaf]) -> Option<()> {
    match node.view() {
        _ if changes.is_empty() => builder.push(node),
        View::Branch(left, right) => {
            let (left_changes, right_changes) = split(changes, depth);
            apply(builder, left, depth + 1, left_changes)?;
            apply(builder, right, depth + 1, right_changes)?;
            builder.join();
        }
        View::Leaf(old) => match changes.binary_search_by_key(&old.key, |leaf| leaf.key) {
            Ok(_) => builder.push_leaves(changes, depth),
            Err(at) => {
                builder.push_leaves(&[&changes[..at], &[*old], &changes[at..]].concat(), depth)
            }
        },
        View::Empty => builder.push_leaves(changes, depth),
        View::Stub => return None,
    }
    Some(())
}

impl Update {
    /// The state that it started from.
    pub fn before(&self) -> &Fragment {
        &self.before
    }

    /// The state that it led to.
    pub fn after(&self) -> &Fragment {
        &self.after
    }

    /// `before` and `after`.
    pub fn into_parts(self) -> (Fragment, Fragment) {
        (self.before, self.after)
    }

    /// The nodes that it made, in order. A leaf that was pushed down counts, at its new position.
    pub fn created(&self) -> Vec<NodeId> {
        only_in(&self.after, &self.before)
    }

    /// The nodes that no longer stand where they stood, in order.
    pub fn replaced(&self) -> Vec<NodeId> {
        only_in(&self.before, &self.after)
    }
}

fn only_in(one: &Fragment, other: &Fragment) -> Vec<NodeId> {
    fn walk(node: Node<'_>, other: Option<Node<'_>>, position: Position, ids: &mut Vec<NodeId>) {
        if matches!(node.view(), View::Empty) || other.is_some_and(|o| o.hash() == node.hash()) {
            return;
        }
        ids.push(NodeId { position, hash: node.hash() });
        for side in [Side::Left, Side::Right] {
            if let Some(child) = node.child(side) {
                walk(child, other.and_then(|other| other.child(side)), position.child(side), ids);
            }
        }
    }
    let mut ids = Vec::new();
    walk(one.root(), Some(other.root()), one.position, &mut ids);
    ids
}
