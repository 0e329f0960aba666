//! A subtree given by its fringe alone: the leaves and stubs, in order, without the branches.
//!
//! The branches follow from those, so this is the least that a store has to keep.

use crate::{Hash, Leaf, NodeId, Position, Side};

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

    /// The same for one without stubs, of which so many leaves are known to be on the left.
    #[inline]
    pub fn split_whole_at(self, leaves: usize) -> [Self; 2] {
        <[_; 2]>::from(self.leaves.split_at(leaves)).map(|leaves| Self { leaves, stubs: &[] })
    }

    /// How many branches its leaves alone make below `position`, without building them. Two keys that
    /// were made to be alike ask for hundreds.
    pub fn branches_among_leaves(&self, position: Position) -> usize {
        let forks = self.leaves.windows(2).map(|pair| pair[0].key.shared_bits(&pair[1].key) + 1);
        // Each pair of neighbours adds the branches below where the pair before it parted.
        let mut reached = position.depth();
        forks.map(|depth| depth.saturating_sub(std::mem::replace(&mut reached, depth))).sum()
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
