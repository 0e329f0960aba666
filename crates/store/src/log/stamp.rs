//! Places in the log.

use kestrel_trie::NodeId;

/// Batches start on a sector, so that writing one cannot tear the one before.
const SECTOR: u64 = 512;
/// Far more than a log will ever be written, and little enough for sums of sizes not to overflow.
pub(crate) const MOST_BYTES: u64 = 1 << 59;

/// Names a batch by the sector at which it starts, counted from the log's first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Stamp(pub u64);

impl Stamp {
    /// One that was read from the disk, unless no log can be that long.
    pub fn stored(sector: u64) -> Option<Self> {
        (sector < MOST_BYTES / SECTOR).then_some(Self(sector))
    }

    /// How much was written from `earlier` to here.
    pub fn bytes_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0) * SECTOR
    }

    /// The stamp from which so much was written to here, or the first.
    pub fn before(self, bytes: u64) -> Self {
        Self(self.0.saturating_sub(bytes.div_ceil(SECTOR)))
    }

    /// Where the next batch starts, if this one has so many bytes.
    pub(super) fn after(self, bytes: u64) -> Self {
        Self(self.0 + bytes.div_ceil(SECTOR))
    }
}

/// What a page is stored under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PageKey {
    pub id: NodeId,
    pub stamp: Stamp,
}

/// The end of the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Tail {
    pub stamp: Stamp,
    /// The last batch's checksum.
    pub(super) chain: u64,
}
