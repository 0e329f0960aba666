//! A few hundred neighbouring records, which one thread makes and which fit its cache.

use std::hint::select_unpredictable;

use super::arena::{Arena, Spare};
use crate::Leaf;
use crate::pairs::{Pair, Slot, side_of};

/// What a path ends in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    /// A stub or an empty subtree, as its hash tells.
    Bare,
    Leaf,
    /// A leaf to which an update has just given another value.
    Changed,
    /// One that it has just added.
    Added,
}

/// One path, from the node at the depth `from` down to that at `depth`.
#[derive(Clone, Copy)]
pub(super) struct Record {
    /// If the path ends bare, only the first `depth` bits of the key mean anything.
    pub leaf: Leaf,
    pub end: End,
    /// Whether it begins a tree. Any other record begins at the right child of an earlier record's branch.
    pub is_root: bool,
    pub from: u16,
    pub depth: u16,
    /// The number of its first pair. The others follow it.
    pub first: u32,
    /// Where the hash of its top node is. If the branch above that is not in this part, it is on the
    /// left of a pair that is no branch.
    pub top: Slot,
}

pub(super) struct Part {
    /// The first 64 bits of each record's key, to search by.
    pub starts: Arena<u64>,
    pub records: Arena<Record>,
    pub pairs: Arena<Pair>,
    /// False if its trees may overlap those of the part before it.
    pub follows: bool,
}

impl Record {
    /// Where the hash of its node at `depth` is.
    #[inline]
    pub fn slot(&self, depth: usize) -> Slot {
        let (above, from) = (depth.saturating_sub(1), usize::from(self.from));
        let pair = (self.first as usize + above).wrapping_sub(from) as u32;
        let below_pair = pair.wrapping_mul(2) | side_of(&self.leaf.key, above) as u32;
        select_unpredictable(depth == from, self.top, below_pair)
    }

    /// The number of the pair of its branch at `depth`.
    #[inline]
    pub fn pair(&self, depth: usize) -> usize {
        self.first as usize + depth - usize::from(self.from)
    }

    #[inline]
    pub fn leaf(&self) -> Option<&Leaf> {
        (self.end != End::Bare).then_some(&self.leaf)
    }

    #[inline]
    pub fn branches(&self) -> usize {
        usize::from(self.depth - self.from)
    }

    pub fn lacks_parent(&self) -> bool {
        self.top.is_multiple_of(2)
    }
}

impl Part {
    pub fn new(starts: &[u64], records: &[Record], pairs: &[Pair], follows: bool) -> Self {
        static STARTS: Spare<u64> = Spare::new();
        static RECORDS: Spare<Record> = Spare::new();
        static PAIRS: Spare<Pair> = Spare::new();
        Self {
            starts: STARTS.copy_of(starts),
            records: RECORDS.copy_of(records),
            pairs: PAIRS.copy_of(pairs),
            follows,
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.starts.heap_bytes() + self.records.heap_bytes() + self.pairs.heap_bytes()
    }
}

impl AsRef<Leaf> for Record {
    #[inline]
    fn as_ref(&self) -> &Leaf {
        &self.leaf
    }
}
