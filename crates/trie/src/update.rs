//! Computing new nodes: a subtree from its leaves, or many changes from the touched paths alone.

use std::sync::Arc;

use crate::cores::both;
use crate::leaf::{in_key_order, split};
use crate::reserve::Memory;
use crate::waves::{Wave, Waves};
use crate::{Fragment, Holes, Leaf, Node, Position, View, threads_for};

/// A fragment, and what some changes made of it.
///
/// Only an [update](Fragment::update) makes one, so `after` was computed from `before`. It reveals all that
/// `before` did and still holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    before: Arc<Fragment>,
    after: Arc<Fragment>,
}

/// A leaf was given for a subtree that its key does not pass through.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a leaf's key is not below {0}")]
pub struct OutsidePosition(pub Position);

impl Fragment {
    /// The whole subtree at `position` that holds just these leaves. Of equal keys the last wins.
    pub fn from_leaves(position: Position, leaves: &[Leaf]) -> Result<Self, OutsidePosition> {
        let leaves = in_key_order(leaves);
        if position.select(&leaves).len() != leaves.len() {
            return Err(OutsidePosition(position));
        }
        // Random keys make 2.9 nodes a leaf, empty ones included.
        let mut waves = Waves::new(position, 3 * leaves.len() + 1, leaves.len());
        waves.push_leaves(&leaves, position.depth());
        Ok(waves.finish().finish())
    }

    /// Sets each of `changes`, adding the keys that are absent. Of equal keys the last wins.
    ///
    /// If stubs hide any of the keys, nothing is changed and all those stubs are returned. Many
    /// thousands of changes are hashed on several cores.
    ///
    /// # Panics
    /// If a key is outside the fragment's position.
    pub fn update(self, changes: &[Leaf]) -> Result<Update, Holes> {
        Update::new(self.into(), changes)
    }
}

fn updated(
    node: Node<'_>,
    position: Position,
    changes: &[Leaf],
    threads: usize,
) -> Option<Fragment> {
    // With room for the new leaves, since to grow would be to copy everything.
    let nodes = node.node_count() + 3 * changes.len();
    let mut waves = Waves::on(Memory::Reserved.builder(position, nodes, changes.len()));
    waves.reserve(nodes, node.leaves().len() + changes.len());
    divide(&mut waves, node, position, changes, threads)?;
    Some(waves.finish().finish())
}

/// [`apply`], with the right side on another thread for as long as there are `threads` to spare.
fn divide(
    waves: &mut Waves,
    node: Node<'_>,
    position: Position,
    changes: &[Leaf],
    threads: usize,
) -> Option<Wave> {
    let (View::Branch(left, right), 2..) = (node.view(), threads) else {
        return apply(waves, node, position.depth(), changes);
    };
    let ((left_at, right_at), (left_changes, right_changes)) =
        (position.children(), position.split(changes));
    let (left, right) = both(
        || divide(waves, left, left_at, left_changes, threads.div_ceil(2)),
        || updated(right, right_at, right_changes, threads / 2),
    );
    let (left, part) = left.zip(right)?;
    let right = waves.push(part.root());
    Memory::Reserved.release(part);
    Some(waves.join(left, right))
}

/// Gives up at the first stub in the way.
fn apply(waves: &mut Waves, node: Node<'_>, depth: usize, changes: &[Leaf]) -> Option<Wave> {
    Some(match node.view() {
        _ if changes.is_empty() => waves.push(node),
        View::Branch(left, right) => {
            if changes.len() > 1 {
                node.look_ahead();
            }
            let (left_changes, right_changes) = split(changes, depth);
            let left = apply(waves, left, depth + 1, left_changes)?;
            let right = apply(waves, right, depth + 1, right_changes)?;
            waves.join(left, right)
        }
        View::Leaf(old) => match changes.binary_search_by_key(&old.key, |leaf| leaf.key) {
            Ok(_) => waves.push_leaves(changes, depth),
            Err(at) => {
                waves.push_leaves(&[&changes[..at], &[*old], &changes[at..]].concat(), depth)
            }
        },
        View::Empty => waves.push_leaves(changes, depth),
        View::Stub => return None,
    })
}

impl Update {
    /// [`Fragment::update`] of a fragment that others hold too.
    pub fn new(before: Arc<Fragment>, changes: &[Leaf]) -> Result<Self, Holes> {
        let changes = in_key_order(changes);
        let inside = before.position.select(&changes).len();
        assert_eq!(inside, changes.len(), "a change is outside the fragment");
        let threads = threads_for(changes.len());
        match updated(before.root(), before.position, &changes, threads) {
            Some(after) => Ok(Self { before, after: after.into() }),
            None => Err(Holes(before.holes_of(&changes))),
        }
    }

    /// The state that it started from.
    pub fn before(&self) -> &Fragment {
        &self.before
    }

    /// The state that it led to.
    pub fn after(&self) -> &Fragment {
        &self.after
    }

    /// `before` and `after`, for whoever keeps them without a copy.
    pub fn shared(&self) -> (Arc<Fragment>, Arc<Fragment>) {
        (self.before.clone(), self.after.clone())
    }

    /// `before` and `after`.
    pub fn into_parts(self) -> (Fragment, Fragment) {
        (Arc::unwrap_or_clone(self.before), Arc::unwrap_or_clone(self.after))
    }
}
