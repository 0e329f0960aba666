//! The records of the log. Each says what one node of the index now is.
//!
//! They are applied from their bytes, by the same code when they are written and in recovery.

use bytes::{Buf, BufMut};
use kestrel_trie::{Hash, Position};

use crate::share::Share;

const UNMASK: u8 = 0;
const MASK: u8 = 1;
const EDITED: u8 = 2;
const INLINE: u8 = 3;
const STORED: u8 = 4;
/// Added to the kind of a cell that has holes. Their share then follows its hash.
const PARTIAL: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Record<'a> {
    pub position: Position,
    pub change: Change<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Change<'a> {
    /// A branch's hash is this and not that of its children, or with `None` is theirs again.
    Mask(Option<Hash>),
    /// A cell changes. If it lies below a cell, that one is divided, and other records give the
    /// rest of its parts.
    Cell { hash: Hash, missing: Share, content: Content<'a> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Content<'a> {
    /// What it was, with these edits.
    Edited(&'a [u8]),
    /// These edits alone.
    Inline(&'a [u8]),
    /// A base in a heap. The offset counts from the start of the frame's cells.
    Stored { offset: u32, length: u16 },
}

impl Record<'_> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let kind = match self.change {
            Change::Mask(None) => UNMASK,
            Change::Mask(Some(_)) => MASK,
            Change::Cell { missing, content, .. } => {
                let partial = if missing == Share::NONE { 0 } else { PARTIAL };
                partial
                    | match content {
                        Content::Edited(_) => EDITED,
                        Content::Inline(_) => INLINE,
                        Content::Stored { .. } => STORED,
                    }
            }
        };
        let depth = u8::try_from(self.position.depth());
        out.put_slice(&[kind, depth.expect("a node with two leaves is never divided")]);
        out.put_slice(self.position.prefix());
        match self.change {
            Change::Mask(hash) => hash.iter().for_each(|hash| out.put_slice(&hash.0)),
            Change::Cell { hash, missing, content } => {
                out.put_slice(&hash.0);
                if missing != Share::NONE {
                    out.put_u32_le(missing.to_bits());
                }
                match content {
                    Content::Edited(edits) | Content::Inline(edits) => {
                        out.put_u16_le(u16::try_from(edits.len()).expect("edits are short"));
                        out.put_slice(edits);
                    }
                    Content::Stored { offset, length } => {
                        out.put_u16_le(length);
                        out.put_u32_le(offset);
                    }
                }
            }
        }
    }
}

impl<'a> Change<'a> {
    /// That of the record at the front of `bytes`, which move past the record.
    #[inline]
    pub fn decode(bytes: &mut &'a [u8]) -> Option<Self> {
        let [kind, depth] = *bytes.split_off(..2)?.first_chunk()?;
        bytes.split_off(..usize::from(depth).div_ceil(8))?;
        if kind == UNMASK {
            return Some(Self::Mask(None));
        }
        let hash = Hash(*bytes.split_off(..32)?.first_chunk()?);
        if kind == MASK {
            return Some(Self::Mask(Some(hash)));
        }
        let missing = match kind & PARTIAL {
            0 => Share::NONE,
            _ => Share::from_bits(bytes.try_get_u32_le().ok()?)?,
        };
        let length = bytes.try_get_u16_le().ok()?;
        let content = match kind & !PARTIAL {
            EDITED => Content::Edited(bytes.split_off(..length.into())?),
            INLINE => Content::Inline(bytes.split_off(..length.into())?),
            STORED => Content::Stored { offset: bytes.try_get_u32_le().ok()?, length },
            _ => return None,
        };
        Some(Self::Cell { hash, missing, content })
    }
}

/// The position of an encoded record, read in place.
#[derive(Clone, Copy)]
pub(crate) struct Path<'a>(&'a [u8]);

impl<'a> Path<'a> {
    /// `record` must have been decoded once.
    pub fn of(record: &'a [u8]) -> Self {
        Self(record)
    }

    #[inline]
    pub fn depth(self) -> usize {
        self.0[1].into()
    }

    /// Whether it is below the right child of its ancestor at `depth`.
    #[inline]
    pub fn turns_right(self, depth: usize) -> bool {
        depth < self.depth() && self.0[2 + depth / 8] & (0x80 >> (depth % 8)) != 0
    }
}
