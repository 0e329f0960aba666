//! A frame of the log: one atomic change of the store, as a header and records in pre-order.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use kestrel_trie::Hash;
use twox_hash::XxHash3_64;

use super::record::{Change, Path};
use crate::files::{CellFile, Files, Name};
use crate::share::Share;

const HEADER_BYTES: usize = 117;
const SALVAGE: u8 = 1;
const SUSPECT: u8 = 2;

/// All that recovery needs to know, if this frame is the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    /// Counts frames, from 1.
    pub sequence: u64,
    /// Every frame up to this one was durable before this one was written.
    pub synced: u64,
    /// The oldest version that recovery brings back is the one after this frame.
    pub restore: u64,
    /// No earlier frame is needed for that.
    pub start: u64,
    pub height: u64,
    pub root: Hash,
    /// So much of the head is missing, not counting damage that this frame's block met.
    pub missing: Share,
    /// Whether stale state from before a jump may be kept.
    pub salvage: bool,
    /// Whether a frame or a run was lost, and the cells have not all been hashed since.
    pub suspect: bool,
    pub cells: Extent,
}

/// Where in a heap the cells are that a frame's records name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Extent {
    pub heap: u32,
    pub offset: u32,
    pub length: u32,
    pub checksum: u64,
}

impl Extent {
    pub fn of(heap: &CellFile, offset: u32, cells: &[u8]) -> Self {
        let Name::Heap(heap) = heap.name else { unreachable!("cells are appended to heaps") };
        Self { heap, offset, length: cells.len() as u32, checksum: XxHash3_64::oneshot(cells) }
    }

    pub fn file(&self, files: &Files) -> Option<Arc<CellFile>> {
        (self.length > 0).then(|| files.get(Name::Heap(self.heap))).flatten()
    }

    /// Whether the cells reached the disk. A power cut may keep a frame and lose them.
    pub fn is_intact(&self, files: &Files) -> std::io::Result<bool> {
        let end = u64::from(self.offset) + u64::from(self.length);
        let Some(heap) = self.file(files).filter(|heap| end <= heap.bytes()) else {
            return Ok(self.length == 0);
        };
        let mut cells = vec![0; self.length as usize];
        Ok(heap.handle.read(self.offset.into(), &mut cells)?
            && XxHash3_64::oneshot(&cells) == self.checksum)
    }
}

impl Header {
    /// The bytes of the frame that has these records.
    pub fn frame(&self, records: &[u8]) -> Vec<u8> {
        let mut out = Vec::with_capacity(HEADER_BYTES + records.len());
        out.put_u64_le(0);
        for field in [self.sequence, self.synced, self.restore, self.start, self.height] {
            out.put_u64_le(field);
        }
        out.put_slice(&self.root.0);
        out.put_u8((SALVAGE * u8::from(self.salvage)) | (SUSPECT * u8::from(self.suspect)));
        let Extent { heap, offset, length, checksum } = self.cells;
        for field in [self.missing.to_bits(), heap, offset, length, records.len() as u32] {
            out.put_u32_le(field);
        }
        out.put_u64_le(checksum);
        out.put_u64_le(XxHash3_64::oneshot(records));
        let checksum = XxHash3_64::oneshot(&out[8..]);
        out[..8].copy_from_slice(&checksum.to_le_bytes());
        out.put_slice(records);
        out
    }

    /// Also gives the length and the checksum of the records.
    fn decode(bytes: &[u8; HEADER_BYTES]) -> Option<(Self, usize, u64)> {
        let mut bytes = &bytes[..];
        let (checksum, checked) = (bytes.get_u64_le(), bytes);
        let [sequence, synced, restore, start, height] = [(); 5].map(|()| bytes.get_u64_le());
        let is_ordered = start <= restore && restore <= sequence && synced < sequence;
        if !is_ordered || sequence >= 1 << 62 || checksum != XxHash3_64::oneshot(checked) {
            return None;
        }
        let (root, flags) = (Hash(*bytes.split_off(..32)?.first_chunk()?), bytes.get_u8());
        let [missing, heap, offset, length, records] = [(); 5].map(|()| bytes.get_u32_le());
        let header = Self {
            sequence,
            synced,
            restore,
            start,
            height,
            root,
            missing: Share::from_bits(missing)?,
            salvage: flags & SALVAGE != 0,
            suspect: flags & SUSPECT != 0,
            cells: Extent { heap, offset, length, checksum: bytes.get_u64_le() },
        };
        Some((header, records as usize, bytes.get_u64_le()))
    }
}

/// The intact frames of a segment, each with its records. After a damaged header it looks for
/// the next one, so that one flipped bit costs one frame.
pub(crate) fn frames(mut segment: Bytes) -> impl Iterator<Item = (Header, Bytes)> {
    let next = move || {
        let found = |(at, bytes)| Some((at, Header::decode(bytes)?));
        let (at, (header, length, checksum)) =
            segment.array_windows().enumerate().find_map(found)?;
        segment.advance(at + HEADER_BYTES);
        let records = (length <= segment.len()).then(|| segment.split_to(length))?;
        Some((XxHash3_64::oneshot(&records) == checksum).then_some((header, records)))
    };
    std::iter::from_fn(next).flatten()
}

/// A frame that is ready to be applied.
pub(crate) struct Frame {
    pub header: Header,
    records: Bytes,
    starts: Vec<u32>,
    /// `None` if it has no cells, or a merge has made them needless and the heap is gone.
    heap: Option<Arc<CellFile>>,
}

impl Frame {
    /// `None` if a record is malformed.
    pub fn new(header: Header, records: Bytes, heap: Option<Arc<CellFile>>) -> Option<Self> {
        let (mut starts, mut rest) = (Vec::new(), &records[..]);
        while !rest.is_empty() {
            starts.push((records.len() - rest.len()) as u32);
            Change::decode(&mut rest)?;
        }
        heap.iter().for_each(|heap| heap.use_for(header.sequence));
        Some(Self { header, records, starts, heap })
    }

    pub fn records(&self) -> Records<'_> {
        Records { frame: self, starts: &self.starts }
    }

    fn at(&self, start: u32) -> &[u8] {
        &self.records[start as usize..]
    }
}

/// The records of one frame that lie in one subtree.
#[derive(Clone, Copy)]
pub(crate) struct Records<'a> {
    frame: &'a Frame,
    starts: &'a [u32],
}

impl<'a> Records<'a> {
    pub fn sequence(&self) -> u64 {
        self.frame.header.sequence
    }

    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    /// The heap, and the offset in it from which these records count.
    pub fn heap(&self) -> Option<(&'a Arc<CellFile>, u32)> {
        Some((self.frame.heap.as_ref()?, self.frame.header.cells.offset))
    }

    /// The change of the subtree's top, which is at `depth`, and the records on each side of it.
    pub fn split(mut self, depth: usize) -> (Option<Change<'a>>, [Self; 2]) {
        let path = |start: &u32| Path::of(self.frame.at(*start));
        let top = self.starts.first().filter(|start| path(start).depth() == depth);
        let top =
            top.and_then(|_| Change::decode(&mut self.frame.at(*self.starts.split_off_first()?)));
        let middle = self.starts.partition_point(|start| !path(start).turns_right(depth));
        let (left, right) = self.starts.split_at(middle);
        (top, [Self { starts: left, ..self }, Self { starts: right, ..self }])
    }

    pub fn paths(self) -> impl Iterator<Item = Path<'a>> {
        self.starts.iter().map(move |start| Path::of(self.frame.at(*start)))
    }

    pub fn iter(self) -> impl Iterator<Item = (Path<'a>, Change<'a>)> {
        self.starts.iter().filter_map(move |start| {
            let mut bytes = self.frame.at(*start);
            Some((Path::of(bytes), Change::decode(&mut bytes)?))
        })
    }
}
