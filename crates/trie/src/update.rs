//! Computing new nodes: a subtree from its leaves, or many changes from the touched paths alone.

use crate::leaf::{in_key_order, split};
use crate::waves::{Wave, Waves};
use crate::{Fragment, Holes, Leaf, Node, Position, View};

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
        let mut waves = Waves::new(self.position, self.root().node_count(), self.leaves.len());
        match apply(&mut waves, self.root(), self.position.depth(), &changes) {
            Some(_) => Ok(waves.finish().finish()),
            None => Err(Holes(self.holes_of(&changes))),
        }
    }
}

/// Gives up at the first stub in the way.
fn apply(waves: &mut Waves, node: Node<'_>, depth: usize, changes: &[Leaf]) -> Option<Wave> {
    Some(match node.view() {
        _ if changes.is_empty() => waves.push(node),
        View::Branch(left, right) => {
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
