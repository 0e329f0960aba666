//! A frame of the log: one atomic change of the store, as a header and records in pre-order.
//!
//! On the disk a frame is cut into *slices* of about a sector. Each repeats the header and has its
//! own checksum, so rot costs at most the records that it hit. The first slice also lists the frame's
//! extents.
//!
//! One more slice may follow, with the head's crown (`draft/crown.rs`).

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use kestrel_trie::Hash;
use twox_hash::XxHash3_64;

use super::record::{Batch, Change, Content, Records};
use crate::files::{CellFile, Extent, Files, Name, Span};
use crate::share::Share;

/// A slice ends with the first record that takes it past so many bytes.
const SLICE_BYTES: usize = 4096;
const SLICE_HEADER_BYTES: usize = 117;
const SPAN_BYTES: usize = 20;
const STALE_STATE: u8 = 1;
const SUSPECT: u8 = 2;
/// The two bits below this one have no meaning, and may be set.
const CROWNED: u8 = 16;
const HEEDS_PATHS: u8 = 32;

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
    /// So much of the head is missing, not counting damage that this frame's block met, nor what
    /// was held until the log of paths hid it.
    pub missing: Share,
    /// Whether stale state from before a jump may be kept.
    pub has_stale_state: bool,
    /// Whether a frame or a run was lost, and the cells have not all been hashed since.
    pub suspect: bool,
    /// Whether its writer had slices in the log of paths. `728ee5cb` sees none, and stores cells in closed slots.
    pub heeds_paths: bool,
}

/// A frame that is ready to be applied.
pub(crate) struct Frame {
    pub header: Header,
    /// Encoded. Empty unless the frame was read from the disk, and has one.
    pub crown: Bytes,
    bytes: Bytes,
    /// Where in the bytes each record starts.
    starts: Vec<u32>,
    /// Those that its records name, but for any that merges have made needless and that are gone.
    heaps: Vec<Arc<CellFile>>,
}

impl Frame {
    pub fn new(header: Header, records: Batch, extents: &[Extent]) -> Self {
        let (bytes, starts) = records.into_parts();
        let mut frame =
            Self { header, crown: Bytes::new(), bytes: bytes.into(), starts, heaps: Vec::new() };
        let heaps = extents.iter().filter(|extent| matches!(extent.heap.name, Name::Heap(_)));
        heaps.for_each(|extent| frame.use_heap(extent.heap.clone()));
        frame
    }

    pub fn records(&self) -> Records<'_> {
        Records::new(&self.bytes, &self.starts)
    }

    pub fn heap(&self, number: u32) -> Option<&Arc<CellFile>> {
        self.heaps.iter().find(|heap| heap.name == Name::Heap(number))
    }

    fn use_heap(&mut self, heap: Arc<CellFile>) {
        if !self.heaps.iter().any(|known| Arc::ptr_eq(known, &heap)) {
            heap.use_for(self.header.sequence);
            self.heaps.push(heap);
        }
    }
}

/// The bytes of the frame that has this header, these records, and its cells in these extents. The
/// `crown` may be empty.
pub(crate) fn encode(
    header: Header,
    records: Records<'_>,
    extents: &[Extent],
    crown: &[u8],
) -> Vec<u8> {
    let mut body = Vec::with_capacity(SPAN_BYTES * extents.len() + records.most_bytes());
    for Extent { span: Span { heap, offset, length, checksum }, .. } in extents {
        [heap, offset, length].into_iter().for_each(|field| body.put_u32_le(*field));
        body.put_u64_le(*checksum);
    }
    let (mut ends, mut start) = (Vec::new(), 0);
    for record in records.encoded() {
        if body.len() - start >= SLICE_BYTES {
            start = body.len();
            ends.push(start);
        }
        body.put_slice(record);
    }
    ends.push(body.len());

    let (attempt, count, mut start) = (XxHash3_64::oneshot(&body), ends.len() as u32, 0);
    let mut slices = Vec::from_iter((0..).zip(ends).map(|(number, end)| {
        let spans = if number == 0 { extents.len() as u32 } else { 0 };
        (number, (spans, &body[std::mem::replace(&mut start, end)..end]))
    }));
    let is_crowned = !crown.is_empty();
    slices.extend(is_crowned.then_some((count, (0, crown))));

    let mut out = Vec::with_capacity(SLICE_HEADER_BYTES * slices.len() + body.len() + crown.len());
    for (number, (spans, body)) in slices {
        Slice { header, attempt, number, count, is_crowned, spans }.encode(body, &mut out);
    }
    out
}

/// What comes before each part of a frame's bytes.
#[derive(Clone, Copy)]
struct Slice {
    header: Header,
    /// A checksum of the whole frame. A write that failed may have left slices of another frame
    /// with the same header.
    attempt: u64,
    /// It is this one, from 0, of so many. That of the crown comes after those.
    number: u32,
    count: u32,
    is_crowned: bool,
    /// Its body starts with so many extents.
    spans: u32,
}

impl Slice {
    fn encode(&self, body: &[u8], out: &mut Vec<u8>) {
        let (Self { header, attempt, number, count, is_crowned, spans }, start) =
            (*self, out.len());
        out.put_u64_le(0);
        for field in [header.sequence, header.synced, header.restore, header.start, header.height] {
            out.put_u64_le(field);
        }
        out.put_slice(&header.root.0);
        out.put_u8(
            (STALE_STATE * u8::from(header.has_stale_state))
                | (SUSPECT * u8::from(header.suspect))
                | (HEEDS_PATHS * u8::from(header.heeds_paths))
                | (CROWNED * u8::from(is_crowned)),
        );
        for field in [header.missing.to_bits(), number, count, spans, body.len() as u32] {
            out.put_u32_le(field);
        }
        out.put_u64_le(attempt);
        out.put_u64_le(XxHash3_64::oneshot(body));
        let checksum = XxHash3_64::oneshot(&out[start + 8..]);
        out[start..start + 8].copy_from_slice(&checksum.to_le_bytes());
        out.put_slice(body);
    }

    /// Also gives the length and the checksum of the body.
    fn decode(bytes: &[u8; SLICE_HEADER_BYTES]) -> Option<(Self, usize, u64)> {
        let mut bytes = &bytes[..];
        let (checksum, checked) = (bytes.get_u64_le(), bytes);
        let [sequence, synced, restore, start, height] = [(); 5].map(|()| bytes.get_u64_le());
        let is_ordered = start <= restore && restore <= sequence && synced < sequence;
        if !is_ordered || sequence >= 1 << 62 {
            return None;
        }
        let (root, flags) = (Hash(*bytes.split_off(..32)?.first_chunk()?), bytes.get_u8());
        let [missing, number, count, spans, length] = [(); 5].map(|()| bytes.get_u32_le());
        let is_crowned = flags & CROWNED != 0;
        if number > count || checksum != XxHash3_64::oneshot(checked) {
            return None;
        }
        let header = Header {
            sequence,
            synced,
            restore,
            start,
            height,
            root,
            missing: Share::from_bits(missing)?,
            has_stale_state: flags & STALE_STATE != 0,
            suspect: flags & SUSPECT != 0,
            heeds_paths: flags & HEEDS_PATHS != 0,
        };
        let slice = Self { header, attempt: bytes.get_u64_le(), number, count, is_crowned, spans };
        Some((slice, length as usize, bytes.get_u64_le()))
    }

    fn follows(&self, other: &Self) -> bool {
        let frame = |it: &Self| (it.header, it.attempt, it.count, it.is_crowned);
        frame(self) == frame(other) && self.number > other.number
    }
}

/// The intact slices of a segment, each with the range of its body. After a damaged header it
/// looks for the next one.
fn slices(segment: &[u8]) -> impl Iterator<Item = (Slice, Range<usize>)> {
    let mut end = 0;
    let next = move || {
        let found = |(at, bytes)| Some((at, Slice::decode(bytes)?));
        let (at, (slice, length, checksum)) =
            segment[end..].array_windows().enumerate().find_map(found)?;
        let body = end + at + SLICE_HEADER_BYTES..end + at + SLICE_HEADER_BYTES + length;
        let is_intact = segment.get(body.clone()).map(XxHash3_64::oneshot) == Some(checksum);
        end = if is_intact { body.end } else { body.start };
        Some(is_intact.then_some((slice, body)))
    };
    std::iter::from_fn(next).flatten()
}

/// Where the last intact slice ends.
pub(super) fn sound_end(segment: &[u8]) -> usize {
    slices(segment).last().map_or(0, |(_, body)| body.end)
}

/// That of the last intact slice in any part of a segment.
pub(crate) fn last_header(part: &[u8]) -> Option<Header> {
    slices(part).last().map(|(slice, _)| slice.header)
}

/// As much of a frame as was found in a segment.
pub(crate) struct Found {
    pub header: Header,
    /// Whether no slice is lost.
    pub is_whole: bool,
    /// Whether none is lost but that of the crown.
    pub has_all_records: bool,
    /// Where its cells were written.
    pub spans: Vec<Span>,
    /// The segment.
    bytes: Bytes,
    /// The parts of the bytes that are its records.
    records: Vec<Range<usize>>,
    crown: Bytes,
}

impl Found {
    /// The frames of which a segment has any intact slice, in the order in which they lie there.
    pub fn all_in(segment: Bytes) -> Vec<Self> {
        let slices = Vec::from_iter(slices(&segment));
        let frames = slices.chunk_by(|(earlier, _), (later, _)| later.follows(earlier));
        frames.filter_map(|slices| Self::of(&segment, slices)).collect()
    }

    fn of(segment: &Bytes, slices: &[(Slice, Range<usize>)]) -> Option<Self> {
        let Slice { header, count, is_crowned, .. } = slices[0].0;
        let (own, crown) = slices.split_at(slices.partition_point(|it| it.0.number < count));
        let crown = crown.first().map_or(Bytes::new(), |(_, body)| segment.slice(body.clone()));
        let has_all_records = own.len() == count as usize;
        let is_whole = has_all_records && is_crowned != crown.is_empty();

        let listed = own.first().map_or(Some(&[][..]), |(slice, body)| {
            segment[body.clone()].get(..SPAN_BYTES * slice.spans as usize)
        })?;
        let span = |mut bytes: &[u8]| {
            let [heap, offset, length] = [(); 3].map(|()| bytes.get_u32_le());
            Span { heap, offset, length, checksum: bytes.get_u64_le() }
        };
        let mut records = Vec::from_iter(own.iter().map(|(_, body)| body.clone()));
        records.first_mut().into_iter().for_each(|first| first.start += listed.len());
        let spans = listed.chunks(SPAN_BYTES).map(span).collect();
        let bytes = segment.clone();
        Some(Self { header, is_whole, has_all_records, spans, bytes, records, crown })
    }

    /// `None` if a record is malformed.
    pub fn frame(self, files: &Files) -> Option<Frame> {
        let (mut starts, mut heaps) = (Vec::new(), Vec::new());
        for range in self.records {
            let mut rest = &self.bytes[range.clone()];
            while !rest.is_empty() {
                starts.push(u32::try_from(range.end - rest.len()).ok()?);
                if let Change::Cell { content: Content::Stored(address), .. } =
                    Change::decode(&mut rest)?
                    && heaps.last() != Some(&address.heap)
                {
                    heaps.push(address.heap);
                }
            }
        }
        let Self { header, bytes, crown, .. } = self;
        let mut frame = Frame { header, crown, bytes, starts, heaps: Vec::new() };
        let heaps = heaps.into_iter().filter_map(|number| files.get(Name::Heap(number)));
        heaps.for_each(|heap| frame.use_heap(heap));
        Some(frame)
    }
}
