//! A subtree given by its fringe alone: the leaves and stubs, in order, without the branches.
//!
//! The branches follow from those, so this is the least that a store has to keep.

use crate::waves::{Wave, Waves};
use crate::{Fragment, Hash, Leaf, NodeId, Position, Side};

/// The leaves and stubs below some position, each sorted.
///
/// A stub hides all that the lists have below it, which a store may keep for later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fringe<'a> {
    /// In order of key.
    pub leaves: &'a [Leaf],
    /// In order of position.
    pub stubs: &'a [NodeId],
}

impl Fringe<'_> {
    /// Whether it has neither leaves nor stubs.
    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty() && self.stubs.is_empty()
    }

    /// Takes off the stub at `position`, which is the top of this fringe, if there is one.
    #[inline]
    pub fn uncover(self, position: Position) -> (Option<Hash>, Self) {
        match self.stubs {
            [top, stubs @ ..] if top.position == position => {
                (Some(top.hash), Self { stubs, ..self })
            }
            _ => (None, self),
        }
    }

    /// Divides it between the children of its top, which is at `position` and is not a stub.
    #[inline]
    pub fn split(self, position: Position) -> [Self; 2] {
        let goes_left =
            |stub: &NodeId| stub.position.first_key().side(position.depth()) == Side::Left;
        let leaves = position.split(self.leaves);
        let stubs = self.stubs.split_at(self.stubs.partition_point(goes_left));
        [Self { leaves: leaves.0, stubs: stubs.0 }, Self { leaves: leaves.1, stubs: stubs.1 }]
    }

    /// Whether everything is in order, distinct, and below `position`.
    pub fn is_valid_at(&self, position: Position) -> bool {
        let is_stub = |id: &NodeId| position.contains(&id.position) && id.hash != Hash::EMPTY;
        let mut ends = self.leaves.first().into_iter().chain(self.leaves.last());
        ends.all(|leaf| position.covers(&leaf.key))
            && self.leaves.is_sorted_by(|a, b| a.key < b.key)
            && self.stubs.iter().all(is_stub)
            && self.stubs.is_sorted_by(|a, b| a.position < b.position)
    }
}

impl Fragment {
    /// The subtree at `position` that has this fringe. `None` unless it is valid there.
    pub fn from_fringe(position: Position, fringe: Fringe<'_>) -> Option<Self> {
        fringe.is_valid_at(position).then(|| {
            let nodes = 3 * (fringe.leaves.len() + fringe.stubs.len()) + 1;
            let mut waves = Waves::new(position, nodes, fringe.leaves.len());
            waves.push_fringe(fringe, position);
            waves.finish().finish()
        })
    }
}

impl Waves {
    /// The fringe must be valid at `position`.
    pub(crate) fn push_fringe(&mut self, fringe: Fringe<'_>, position: Position) -> Wave {
        match fringe.uncover(position) {
            (Some(hash), _) => self.push_hash(hash),
            (None, Fringe { leaves, stubs: [] }) => self.push_leaves(leaves, position.depth()),
            (None, _) => {
                let ([left, right], children) = (fringe.split(position), position.children());
                let left = self.push_fringe(left, children.0);
                let right = self.push_fringe(right, children.1);
                self.join(left, right)
            }
        }
    }
}
