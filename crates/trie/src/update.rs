//! Computing new nodes: a subtree from its leaves, or many changes from the touched paths alone.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::leaf::{in_key_order, split};
use crate::waves::{Wave, Waves};
use crate::{Fragment, Holes, Leaf, Node, NodeId, Position, Side, View};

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

    /// All of it after each of `changes` is set, with the keys that are absent added. Of equal keys the
    /// last wins. A block's changes go through an [`Update`](crate::Update) instead.
    ///
    /// If stubs hide any of the keys, all those stubs are returned.
    ///
    /// # Panics
    /// If a key is outside the fragment's position.
    pub fn updated(&self, changes: &[Leaf]) -> Result<Self, Holes> {
        let changes = in_key_order(changes);
        let inside = self.position.select(&changes).len();
        assert_eq!(inside, changes.len(), "a change is outside the fragment");
        updated(self, &changes).ok_or_else(|| Holes(self.holes_of(&changes)))
    }
}

/// `None` if a stub is in the way.
fn updated(before: &Fragment, changes: &[Leaf]) -> Option<Fragment> {
    fn sides<'a>(_: Position, node: &Node<'a>) -> Option<[Node<'a>; 2]> {
        node.child(Side::Left).zip(node.child(Side::Right)).map(Into::into)
    }
    let has_holes = AtomicBool::new(false);
    let part = |position: Position, changes: &[Leaf], node: &Node<'_>| {
        // With room for the new leaves, since to grow would be to copy everything.
        let (nodes, leaves) = (node.node_count(), node.leaves().len());
        let mut waves = Waves::new(position, nodes + 4 * changes.len(), leaves + changes.len());
        if apply(&mut waves, *node, position.depth(), changes).is_none() {
            has_holes.store(true, Relaxed);
            return Fragment::stub(NodeId { position, hash: node.hash() });
        }
        waves.finish().finish()
    };
    let after = Fragment::in_parts(before.position, changes, before.root(), sides, part);
    (!has_holes.into_inner()).then_some(after)
}

/// Gives up at the first stub in the way.
fn apply(waves: &mut Waves, node: Node<'_>, depth: usize, changes: &[Leaf]) -> Option<Wave> {
    if let ([only], 2..) = (changes, node.node_count())
        && let side = only.key.side(depth)
        && let Some((child, other)) = node.turn(side).filter(|(_, other)| other.is_bare())
    {
        waves.turn(side, other.hash);
        let wave = apply(waves, child, depth + 1, changes)?;
        return Some(waves.join_turn(side, other.hash, wave));
    }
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
