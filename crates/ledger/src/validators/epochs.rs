//! Heights cut into epochs of equal length. One validator set signs a whole epoch.

use std::ops::RangeInclusive;

/// The length of a chain's epochs. Epoch 0 begins with genesis, at height 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Epochs(u64);

impl Epochs {
    /// The lengths that a genesis may choose.
    pub const LENGTHS: RangeInclusive<u64> = 2..=1_000_000;

    /// Epochs of `blocks` blocks, if that is among [`Self::LENGTHS`].
    pub fn new(blocks: u64) -> Option<Self> {
        Self::LENGTHS.contains(&blocks).then_some(Self(blocks))
    }

    /// Blocks in an epoch.
    pub fn blocks(self) -> u64 {
        self.0
    }

    /// The epoch that holds `height`.
    pub fn of(self, height: u64) -> u64 {
        height / self.0
    }

    /// The first height of `epoch`.
    pub fn first(self, epoch: u64) -> u64 {
        epoch.saturating_mul(self.0)
    }

    /// The last height of `epoch`.
    pub fn last(self, epoch: u64) -> u64 {
        self.first(epoch).saturating_add(self.0 - 1)
    }

    /// Whether `height` ends its epoch.
    pub fn is_last(self, height: u64) -> bool {
        height % self.0 == self.0 - 1
    }

    /// Whether the block at `height` may bring a new change of the set. An epoch's last few blocks
    /// may not, so that a newcomer has time to connect before its votes are needed.
    pub(crate) fn takes_changes(self, height: u64) -> bool {
        let closed = (self.0 / 4).min(5);
        height % self.0 < self.0 - closed
    }
}

impl Default for Epochs {
    fn default() -> Self {
        Self(60)
    }
}
