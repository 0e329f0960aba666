//! The records of the log. Each says what one node of the index now is.
//!
//! They are applied from their bytes, by the same code when they are written and in recovery.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::{Buf, BufMut};
use kestrel_trie::{Hash, Key, Position};

use crate::files::Extent;
use crate::share::Share;

const UNMASK: u8 = 0;
const MASK: u8 = 1;
const EDITED: u8 = 2;
const STORED: u8 = 4;
/// Added to the kind of a cell that has holes. Their share then follows its hash.
const PARTIAL: u8 = 0x80;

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
    /// A new base, and no edits.
    Stored(Address),
}

/// Where in which heap a base is. That of an empty cell has no length, and is nowhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Address {
    pub heap: u32,
    pub offset: u32,
    pub length: u16,
}

impl Address {
    /// No heap has this number.
    const UNPLACED: u32 = 0;

    /// These bytes among a batch's new cells, until [`Batch::place_cells`] says where those are.
    pub fn unplaced(bytes: Range<usize>) -> Self {
        Self {
            heap: Self::UNPLACED,
            offset: u32::try_from(bytes.start).expect("a batch has under 4 GB of cells"),
            length: u16::try_from(bytes.len()).expect("a cell is divided before 32 KB"),
        }
    }
}

impl<'a> Change<'a> {
    fn encode(self, position: Position, out: &mut Vec<u8>) {
        let kind = match self {
            Self::Mask(None) => UNMASK,
            Self::Mask(Some(_)) => MASK,
            Self::Cell { missing, content, .. } => {
                let partial = if missing == Share::NONE { 0 } else { PARTIAL };
                partial | if let Content::Edited(_) = content { EDITED } else { STORED }
            }
        };
        let depth = u8::try_from(position.depth());
        out.put_slice(&[kind, depth.expect("a node with two leaves is never divided")]);
        out.put_slice(position.prefix());
        match self {
            Self::Mask(hash) => hash.iter().for_each(|hash| out.put_slice(&hash.0)),
            Self::Cell { hash, missing, content } => {
                out.put_slice(&hash.0);
                if missing != Share::NONE {
                    out.put_u32_le(missing.to_bits());
                }
                match content {
                    Content::Edited(edits) => {
                        out.put_u16_le(u16::try_from(edits.len()).expect("edits are short"));
                        out.put_slice(edits);
                    }
                    Content::Stored(Address { heap, offset, length }) => {
                        out.put_u16_le(length);
                        out.put_u32_le(heap);
                        out.put_u32_le(offset);
                    }
                }
            }
        }
    }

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
            STORED => {
                let (heap, offset) = (bytes.try_get_u32_le().ok()?, bytes.try_get_u32_le().ok()?);
                Content::Stored(Address { heap, offset, length })
            }
            _ => return None,
        };
        Some(Self::Cell { hash, missing, content })
    }
}

/// Records in the making. They are added in any order, and sorted at the end.
#[derive(Clone, Default)]
pub(crate) struct Batch {
    bytes: Vec<u8>,
    starts: Vec<u32>,
}

impl Batch {
    pub fn push(&mut self, position: Position, change: Change<'_>) {
        self.starts.push(self.end());
        change.encode(position, &mut self.bytes);
    }

    pub fn extend<'a>(&mut self, others: impl Iterator<Item = &'a Self> + Clone) {
        self.bytes.reserve(others.clone().map(|other| other.bytes.len()).sum());
        for other in others {
            let end = self.end();
            self.starts.extend(other.starts.iter().map(|start| end + start));
            self.bytes.extend_from_slice(&other.bytes);
        }
    }

    /// Puts them in pre-order. That is quick for a few sorted sequences, one after another.
    pub fn sort(&mut self) {
        let path = |start: &u32| Path::of(&self.bytes[*start as usize..]);
        self.starts.sort_by(|a, b| path(a).cmp(path(b)));
    }

    /// The new cells were written to this extent.
    pub fn place_cells(&mut self, Extent { span, .. }: &Extent) {
        for start in &self.starts {
            let mut rest = &self.bytes[*start as usize..];
            if let Some(Change::Cell { content: Content::Stored(address), .. }) =
                Change::decode(&mut rest)
                && address.heap == Address::UNPLACED
            {
                // The heap and the offset end the record.
                let end = self.bytes.len() - rest.len();
                let mut fields = &mut self.bytes[end - 8..end];
                fields.put_u32_le(span.heap);
                fields.put_u32_le(span.offset + address.offset);
            }
        }
    }

    /// The deepest position that contains them all. They must be sorted.
    pub fn span(&self) -> Position {
        let mut paths = self.all().paths().map(Path::position);
        let (first, last) = (paths.next().unwrap_or(Position::ROOT), paths.next_back());
        let mut above = (0..=first.depth()).rev().map(|depth| first.ancestor(depth));
        above.find(|it| last.is_none_or(|last| it.contains(&last))).unwrap_or(Position::ROOT)
    }

    pub fn all(&self) -> Records<'_> {
        Records::new(&self.bytes, &self.starts)
    }

    pub fn into_parts(self) -> (Vec<u8>, Vec<u32>) {
        (self.bytes, self.starts)
    }

    fn end(&self) -> u32 {
        u32::try_from(self.bytes.len()).expect("a frame has under 4 GB of records")
    }
}

/// The records of one frame that lie in one subtree, in pre-order.
#[derive(Clone, Copy)]
pub(crate) struct Records<'a> {
    bytes: &'a [u8],
    starts: &'a [u32],
}

impl<'a> Records<'a> {
    /// A well-formed record must begin at each of `starts`.
    pub fn new(bytes: &'a [u8], starts: &'a [u32]) -> Self {
        Self { bytes, starts }
    }

    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    pub fn len(&self) -> usize {
        self.starts.len()
    }

    /// They take no more.
    pub fn most_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The change of the subtree's top, which is at `depth`, and the records on each side of it.
    pub fn split(mut self, depth: usize) -> (Option<Change<'a>>, [Self; 2]) {
        let is_top = self.paths().next().is_some_and(|first| first.depth() == depth);
        let top = is_top.then(|| self.starts.split_off_first()).flatten();
        let top = top.and_then(|start| Change::decode(&mut self.at(start)));
        let middle = self.starts.partition_point(|at| !Path::of(self.at(at)).turns_right(depth));
        let (left, right) = self.starts.split_at(middle);
        (top, [Self { starts: left, ..self }, Self { starts: right, ..self }])
    }

    /// Whether one of these and one of the others are at the same position, or one below the other.
    /// Both lie in a subtree at `depth`.
    pub fn overlap(self, others: Records<'_>, depth: usize) -> bool {
        if self.is_empty() || others.is_empty() {
            return false;
        }
        let ((top, sides), (other_top, other_sides)) = (self.split(depth), others.split(depth));
        top.or(other_top).is_some()
            || (0..2).any(|side| sides[side].overlap(other_sides[side], depth + 1))
    }

    pub fn paths(self) -> impl DoubleEndedIterator<Item = Path<'a>> {
        self.starts.iter().map(move |start| Path::of(self.at(start)))
    }

    pub fn iter(self) -> impl Iterator<Item = (Path<'a>, Change<'a>)> {
        self.starts.iter().filter_map(move |start| {
            let mut bytes = self.at(start);
            Some((Path::of(bytes), Change::decode(&mut bytes)?))
        })
    }

    /// The bytes of each.
    pub fn encoded(self) -> impl Iterator<Item = &'a [u8]> {
        self.starts.iter().filter_map(move |start| {
            let (bytes, mut rest) = (self.at(start), self.at(start));
            Change::decode(&mut rest).map(|_| &bytes[..bytes.len() - rest.len()])
        })
    }

    #[inline]
    fn at(self, start: &u32) -> &'a [u8] {
        &self.bytes[*start as usize..]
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

    pub fn position(self) -> Position {
        let (mut key, length) = (Key([0; 32]), self.depth().div_ceil(8));
        key.0[..length].copy_from_slice(&self.0[2..2 + length]);
        Position::of(&key, self.depth())
    }

    /// Whether it is below the right child of its ancestor at `depth`.
    #[inline]
    pub fn turns_right(self, depth: usize) -> bool {
        depth < self.depth() && self.0[2 + depth / 8] & (0x80 >> (depth % 8)) != 0
    }

    /// The order of their positions.
    fn cmp(self, other: Self) -> Ordering {
        let prefix = |path: Self| path.0[2..2 + path.depth().div_ceil(8)].iter();
        prefix(self).cmp(prefix(other)).then(self.depth().cmp(&other.depth()))
    }
}
