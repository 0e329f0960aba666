//! How much of a subtree a read is to reveal. The rest comes out as stubs.

use kestrel_trie::Position;

use crate::params::{SPARSE_CELL_DEPTH, SPARSE_CELL_SHARE};
use crate::share::Share;

/// How much of a subtree to give. The rest is left as stubs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// So many levels of branches.
    Levels(usize),
    /// From the left, until about so many leaves and holes are in. Stale leaves, which a cell may
    /// have below its holes, count although they are left out.
    Leaves(usize),
}

/// Which cells are read for a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reads {
    /// Every cell on its paths.
    All,
    /// Not those that are nearly all holes. One takes as long to read as a whole cell, and mostly adds
    /// two or three hashes to a path that must be fetched anyway.
    Promising,
    /// None, so it never waits for the disk.
    None,
}

impl Reads {
    pub(crate) fn skips(self, cell: Position, missing: Share) -> bool {
        match self {
            Self::All => false,
            Self::Promising => {
                cell.depth() >= SPARSE_CELL_DEPTH && missing.held() < SPARSE_CELL_SHARE
            }
            Self::None => true,
        }
    }
}
