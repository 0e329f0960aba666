//! One branch or cell of a range, as it is in memory.

use std::num::NonZeroU16;

use kestrel_trie::Hash;

use crate::params::TREE_NODE_BYTES;
use crate::share::Share;

#[derive(Clone, Copy)]
pub(crate) struct Node {
    pub hash: Hash,
    pub missing: Share,
    pub kind: Kind,
}

#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Branch(Branch),
    Cell(Address),
}

/// Packed, so that it takes no more room than an [`Address`] leaves.
#[derive(Clone, Copy)]
#[repr(C, packed(2))]
pub(crate) struct Branch {
    /// The number of the left child. The right one is next to it, and both come after this node.
    pub children: u32,
    pub masked: bool,
    pub trail: Trail,
}

/// A branch's way into the history of its range.
#[derive(Clone, Copy, Default)]
#[repr(C, packed)]
pub(crate) struct Trail {
    /// The number of the newest entry for either child, or 0.
    pub(super) newest: u32,
    /// The history's clock when anything below last changed.
    pub(super) stamp: u8,
}

/// Where the bytes of a cell are. The order of the fields leaves a branch ten bytes in a row.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Address {
    pub(super) offset: u32,
    /// Where its newest link in the overlay ends, or 0.
    pub(super) edits: u32,
    pub length: u16,
    /// Counts the index's files from 1. It means nothing if there is no base.
    pub(super) file: NonZeroU16,
}

/// The memory of a large state is mostly these.
const _: () = assert!(size_of::<Node>() == TREE_NODE_BYTES);

impl Address {
    pub(super) const NOWHERE: Self = Self { file: NonZeroU16::MIN, length: 0, offset: 0, edits: 0 };
}

impl Node {
    pub const EMPTY: Self =
        Self { hash: Hash::EMPTY, missing: Share::NONE, kind: Kind::Cell(Address::NOWHERE) };
}
