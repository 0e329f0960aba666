//! A run: one subtree in an immutable file, with its cells in key order.
//!
//! | Part | Holds |
//! |---|---|
//! | cells | the base of each cell, back to back |
//! | hashes | the hash of each cell that is not empty |
//! | tags | two bytes for each node in pre-order: a branch, a masked branch, or a cell's length |
//! | extras | the position, the masks above it, and then each mask and each share of holes below it |
//! | footer | the lengths of those four, a checksum of the hashes, and one of all after them |
//!
//! Recovery reads all but the cells. If the hashes have rotted, it computes them from the cells.

use std::sync::Arc;

use bytes::{Buf, BufMut};
use kestrel_trie::{Fragment, Fringe, Hash, NodeId, Position};
use twox_hash::XxHash3_64;

use crate::cell::{Cell, Editor, end_base};
use crate::config::Config;
use crate::files::{CellFile, Name};
use crate::share::Share;
use crate::tree::index::Index;
use crate::tree::top::{Age, Top};

pub(crate) const BRANCH: u16 = 0xffff;
const MASKED: u16 = 0xfffe;
/// Added to the length of a cell that has holes.
const PARTIAL: u16 = 0x8000;
pub(crate) const FOOTER_BYTES: usize = 32;

/// A run in the making. Nodes are pushed in pre-order.
pub(crate) struct RunWriter {
    cells: Vec<u8>,
    hashes: Vec<u8>,
    tags: Vec<u8>,
    extras: Vec<u8>,
}

impl RunWriter {
    /// `masks` has an entry for each branch above `position`. `bytes` is a guess at the size.
    pub fn new(position: Position, masks: &[Option<Hash>], bytes: usize) -> Self {
        let mut extras = vec![position.depth() as u8];
        extras.put_slice(position.prefix());
        for mask in masks {
            extras.put_u8(mask.is_some().into());
            mask.iter().for_each(|hash| extras.put_slice(&hash.0));
        }
        let cells = Vec::with_capacity(bytes + bytes / 8);
        Self { cells, hashes: Vec::new(), tags: Vec::new(), extras }
    }

    pub fn push_branch(&mut self, mask: Option<Hash>) {
        self.tags.put_u16_le(mask.map_or(BRANCH, |_| MASKED));
        mask.iter().for_each(|hash| self.extras.put_slice(&hash.0));
    }

    pub fn push_cell(&mut self, id: NodeId, missing: Share, fringe: Fringe<'_>) {
        let start = self.cells.len();
        Editor::new(id.position, &mut self.cells).all(fringe);
        self.end_cell(id, missing, start);
    }

    /// The same for a cell that is encoded already.
    pub fn push_entries(&mut self, id: NodeId, missing: Share, entries: &[u8]) {
        let start = self.cells.len();
        self.cells.put_slice(entries);
        self.end_cell(id, missing, start);
    }

    fn end_cell(&mut self, id: NodeId, missing: Share, start: usize) {
        end_base(&mut self.cells, start);
        let length =
            u16::try_from(self.cells.len() - start).ok().filter(|it| *it < MASKED - PARTIAL);
        let length = length.expect("a cell is divided before 32 KB");
        self.tags.put_u16_le(if missing == Share::NONE { length } else { length | PARTIAL });
        if length > 0 {
            self.hashes.put_slice(&id.hash.0);
        }
        if missing != Share::NONE {
            self.extras.put_u32_le(missing.to_bits());
        }
    }

    pub fn finish(self) -> Vec<u8> {
        let Self { cells, hashes, tags, extras } = self;
        let lengths = [&cells, &hashes, &tags, &extras].map(Vec::len);
        let mut out = cells;
        [&hashes, &tags, &extras].iter().for_each(|part| out.put_slice(part));
        lengths.iter().for_each(|length| out.put_u32_le(*length as u32));
        out.put_u64_le(XxHash3_64::oneshot(&hashes));
        out.put_u64_le(XxHash3_64::oneshot(&out[lengths[0] + lengths[1]..]));
        out
    }
}

/// All of a run but its cells.
pub(crate) struct Outline {
    file: Arc<CellFile>,
    /// From the hashes on.
    bytes: Vec<u8>,
    lengths: [usize; 4],
    pub has_sound_hashes: bool,
}

/// What an [`Outline`] says. The hashes of the branches are not computed yet.
pub(crate) struct Run {
    pub position: Position,
    pub masks: Vec<Option<Hash>>,
    pub subtree: Arc<Top>,
}

impl Outline {
    /// `None` if it is damaged.
    pub fn read(file: &Arc<CellFile>) -> Option<Self> {
        let mut footer = [0; FOOTER_BYTES];
        let start = file.bytes().checked_sub(FOOTER_BYTES as u64)?;
        file.handle.read_what_is_left(start, &mut footer);
        let mut footer = &footer[..];
        let lengths = [(); 4].map(|()| footer.get_u32_le() as usize);
        if lengths.iter().sum::<usize>() as u64 != start {
            return None;
        }
        let mut bytes = vec![0; file.bytes() as usize - lengths[0]];
        file.handle.read_what_is_left(lengths[0] as u64, &mut bytes);
        let (hashes, rest) = bytes[..bytes.len() - 8].split_at(lengths[1]);
        let has_sound_hashes = XxHash3_64::oneshot(hashes) == footer.get_u64_le();
        let is_sound = XxHash3_64::oneshot(rest) == footer.get_u64_le();
        is_sound.then(|| Self { file: file.clone(), bytes, lengths, has_sound_hashes })
    }

    /// Its subtree. `None` if it is malformed.
    pub fn decode(&self, config: &Config) -> Option<Run> {
        let Name::Run { sequence, .. } = self.file.name else { return None };
        let (hashes, rest) = self.bytes.split_at(self.lengths[1]);
        let (tags, rest) = rest.split_at(self.lengths[2]);
        let mut cells = vec![0; if self.has_sound_hashes { 0 } else { self.lengths[0] }];
        self.file.handle.read_what_is_left(0, &mut cells);
        let mut decoder = Decoder {
            file: &self.file,
            cells: (!self.has_sound_hashes).then_some(&cells),
            hashes,
            tags: tags.as_chunks().0,
            extras: &rest[..self.lengths[3]],
            offset: 0,
            age: Age::of_run(sequence),
            config,
        };
        decoder.run()
    }
}

struct Decoder<'a> {
    file: &'a Arc<CellFile>,
    /// Only if the hashes cannot be trusted.
    cells: Option<&'a [u8]>,
    hashes: &'a [u8],
    tags: &'a [[u8; 2]],
    extras: &'a [u8],
    offset: u32,
    age: Age,
    config: &'a Config,
}

impl Decoder<'_> {
    fn run(&mut self) -> Option<Run> {
        let depth = usize::from(self.extras.try_get_u8().ok()?);
        let position = Position::from_prefix(self.extras.split_off(..depth.div_ceil(8))?, depth)?;
        let mask = |_| match self.extras.try_get_u8().ok()? {
            0 => Some(None),
            _ => take_hash(&mut self.extras).map(Some),
        };
        let masks: Vec<_> = (0..depth).map(mask).collect::<Option<_>>()?;
        Some(Run { position, masks, subtree: self.top(position)? })
    }

    fn top(&mut self, position: Position) -> Option<Arc<Top>> {
        let (mut awaited, most) = (1, self.config.range_nodes(position.depth()));
        let end = self.tags.iter().take(most).position(|tag| {
            awaited += if u16::from_le_bytes(*tag) >= MASKED { 1 } else { -1 };
            awaited == 0
        });
        if let Some(end) = end {
            let mut index = Index::new(Some(self.file.clone()), end + 1);
            self.node(&mut index, 0, position)?;
            return Some(Top::of_index(index, self.age));
        }
        let tag = self.tag()?;
        let (mask, (left, right)) = self.branch(tag, position)?;
        Some(Top::of_branch([self.top(left)?, self.top(right)?], mask, self.age))
    }

    fn node(&mut self, index: &mut Index, at: u32, position: Position) -> Option<()> {
        let tag = self.tag()?;
        if tag >= MASKED {
            let ((mask, (left, right)), children) = (self.branch(tag, position)?, index.divide(at));
            index.set_mask(at, mask);
            self.node(index, children, left)?;
            return self.node(index, children + 1, right);
        }
        let missing = match tag & PARTIAL {
            0 => Share::NONE,
            _ => Share::from_bits(self.extras.try_get_u32_le().ok()?)?,
        };
        let length = tag & !PARTIAL;
        if length > 0 {
            let filed = take_hash(&mut self.hashes)?;
            let hash = self.hash_of_cell(position, length).unwrap_or(filed);
            index.set_base(at, Some((self.file, self.offset)), length);
            let node = &mut index.nodes[at as usize];
            (node.hash, node.missing) = (hash, missing);
            self.offset = self.offset.checked_add(length.into())?;
        }
        Some(())
    }

    fn hash_of_cell(&self, position: Position, length: u16) -> Option<Hash> {
        let base = self.cells?.get(self.offset as usize..)?.get(..length.into())?;
        let mut cell = Cell::default();
        cell.decode(position, base, &[])?;
        Some(Fragment::from_fringe(position, cell.fringe())?.hash())
    }

    fn tag(&mut self) -> Option<u16> {
        Some(u16::from_le_bytes(*self.tags.split_off_first()?))
    }

    fn branch(&mut self, tag: u16, at: Position) -> Option<(Option<Hash>, (Position, Position))> {
        let mask = if tag == MASKED { Some(take_hash(&mut self.extras)?) } else { None };
        (tag >= MASKED && at.depth() < u8::MAX.into()).then(|| (mask, at.children()))
    }
}

pub(crate) fn take_hash(bytes: &mut &[u8]) -> Option<Hash> {
    Some(Hash(*bytes.split_off(..32)?.first_chunk()?))
}
