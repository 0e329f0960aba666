//! A frame of the log: one atomic change of the store, as a header and records in pre-order.
//!
//! On the disk a frame is cut into *slices* of about a sector. Each repeats the header and has its
//! own checksum, so rot costs at most the records that it hit. The first slice also lists the frame's
//! extents.
//!
//! Up to three *spare* slices follow: for a block the [`parity`] of the others, and perhaps the
//! head's crown (`draft/crown.rs`). Their headers' checksums have another seed. So a build that does
//! not know of them passes over them, and builds with and without them open each other's folders.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::{Buf, BufMut, Bytes};
use kestrel_trie::{Hash, Position};
use twox_hash::XxHash3_64;

use super::parity;
use super::record::{Batch, Change, Content, Path, Records};
use crate::files::{CellFile, Extent, Files, Name, Span};
use crate::share::Share;

/// A slice ends with the first record that takes it past so many bytes.
const SLICE_BYTES: usize = 4096;
const SLICE_HEADER_BYTES: usize = 117;
const SPAN_BYTES: usize = 20;
const STALE_STATE: u8 = 1;
const SUSPECT: u8 = 2;
/// The number of spare slices is in the two bits of the flags from this one on.
const SPARES_SHIFT: u8 = 2;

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
    pub has_stale_state: bool,
    /// Whether a frame or a run was lost, and the cells have not all been hashed since.
    pub suspect: bool,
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
    /// Only after a gap in the log does it take a read to apply a frame. If one fails, so must the recovery.
    pub failed_read: OnceLock<io::Error>,
    /// `None` unless it was read from the disk, and is a block's. Slices are lost before the records
    /// with these numbers, of which the last may be that of no record.
    pub breaks: Option<Vec<usize>>,
}

impl Frame {
    pub fn new(header: Header, records: Batch, extents: &[Extent]) -> Self {
        let (bytes, starts) = records.into_parts();
        let mut frame = Self::of_parts(header, Bytes::new(), bytes.into(), starts);
        extents.iter().for_each(|extent| frame.use_heap(extent.heap.clone()));
        frame
    }

    fn of_parts(header: Header, crown: Bytes, bytes: Bytes, starts: Vec<u32>) -> Self {
        let (heaps, failed_read, breaks) = Default::default();
        Self { header, crown, bytes, starts, heaps, failed_read, breaks }
    }

    pub fn records(&self) -> Records<'_> {
        Records::new(&self.bytes, &self.starts)
    }

    /// Drops the records at the positions that are not kept.
    pub fn retain(&mut self, is_kept: impl Fn(Position) -> bool) {
        self.starts.retain(|start| is_kept(Path::of(&self.bytes[*start as usize..]).position()));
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

/// What is written after a frame's records, in case some of the log or a run is lost.
#[derive(Clone, Copy)]
pub(crate) struct Spares<'a> {
    pub has_parity: bool,
    /// So many zeros lie between a frame's only slice and its parity.
    pub gap: usize,
    /// Empty if there is none.
    pub crown: &'a [u8],
}

/// The bytes of the frame that has this header, these records, and its cells in these extents.
pub(crate) fn encode(
    header: Header,
    records: Records<'_>,
    extents: &[Extent],
    Spares { has_parity, gap, crown }: Spares<'_>,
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
    // No slice is shorter than a sector, unless it is the only one, so a sector hits at most two.
    if has_parity && body.len() - start < SLICE_BYTES {
        ends.pop();
    }
    ends.push(body.len());

    let (attempt, count, mut start) = (XxHash3_64::oneshot(&body), ends.len() as u32, 0);
    let mut slices = Vec::from_iter((0..).zip(ends).map(|(number, end)| {
        let spans = if number == 0 { extents.len() as u32 } else { 0 };
        (number, (spans, &body[std::mem::replace(&mut start, end)..end]))
    }));
    let parity = |number| parity::of(number, count, slices.iter().copied());
    let after_parity = count + parity::groups(count);
    let parity = Vec::from_iter((count..after_parity).filter(|_| has_parity).map(parity));
    slices.extend((count..).zip(parity.iter().map(|body| (0, &body[..]))));
    slices.extend((!crown.is_empty()).then_some((after_parity, (0, crown))));

    let spares = (slices.len() - count as usize) as u8;
    // A lone slice's parity is a copy of it, and one sector must not hit both. Readers pass over the gap.
    let gap = if has_parity && count == 1 && !body.is_empty() { gap } else { 0 };
    let bytes: usize = slices.iter().map(|(_, (_, body))| SLICE_HEADER_BYTES + body.len()).sum();
    let mut out = Vec::with_capacity(bytes + gap);
    for (number, (spans, body)) in slices {
        out.put_bytes(0, if number == count { gap } else { 0 });
        Slice { header, attempt, number, count, spares, spans }.encode(body, &mut out);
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
    /// It is this one, from 0, of so many. The spare ones are numbered on from there.
    number: u32,
    count: u32,
    spares: u8,
    /// Its body starts with so many extents.
    spans: u32,
}

impl Slice {
    fn encode(&self, body: &[u8], out: &mut Vec<u8>) {
        let (Self { header, attempt, number, count, spares, spans }, start) = (*self, out.len());
        out.put_u64_le(0);
        for field in [header.sequence, header.synced, header.restore, header.start, header.height] {
            out.put_u64_le(field);
        }
        out.put_slice(&header.root.0);
        out.put_u8(
            (STALE_STATE * u8::from(header.has_stale_state))
                | (SUSPECT * u8::from(header.suspect))
                | (spares << SPARES_SHIFT),
        );
        for field in [header.missing.to_bits(), number, count, spans, body.len() as u32] {
            out.put_u32_le(field);
        }
        out.put_u64_le(attempt);
        out.put_u64_le(XxHash3_64::oneshot(body));
        let checksum = XxHash3_64::oneshot_with_seed(u64::from(number >= count), &out[start + 8..]);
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
        let spares = (flags >> SPARES_SHIFT) & 3;
        if count > u32::MAX / 2
            || number > count + parity::groups(count)
            || checksum != XxHash3_64::oneshot_with_seed(u64::from(number >= count), checked)
        {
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
        };
        let slice = Self { header, attempt: bytes.get_u64_le(), number, count, spares, spans };
        Some((slice, length as usize, bytes.get_u64_le()))
    }

    fn follows(&self, other: &Self) -> bool {
        let frame = |it: &Self| (it.header, it.attempt, it.count, it.spares);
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

/// As much of a frame as was found in a segment.
pub(crate) struct Found {
    pub header: Header,
    /// Whether no slice is lost.
    pub is_whole: bool,
    /// Whether all its records are there or rebuilt, or else its crown tells which parts lack some.
    pub is_usable: bool,
    /// Where its cells were written.
    pub spans: Vec<Span>,
    /// Where in the segment its last intact slice ends.
    pub end: u64,
    /// The segment, or a copy of the frame if slices are lost.
    bytes: Bytes,
    /// The parts of the bytes that are its records.
    records: Vec<Range<usize>>,
    /// Slices are lost before the parts with these numbers, or after the last.
    breaks: Vec<usize>,
    /// Only a block has parity. Another frame of one slice that has lost its crown passes for one.
    is_block: bool,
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
        let Slice { header, count, spares, .. } = slices[0].0;
        let end = slices[slices.len() - 1].1.end as u64;
        let is_whole = slices.len() as u64 == u64::from(count) + u64::from(spares);
        let after_parity = count + parity::groups(count);
        let (slices, crown) =
            slices.split_at(slices.partition_point(|it| it.0.number < after_parity));
        let crown = crown.first().map_or(Bytes::new(), |(_, body)| segment.slice(body.clone()));

        let own = slices.iter().take_while(|(slice, _)| slice.number < count);
        let mut parts = Vec::from_iter(own.map(|(slice, body)| (slice.spans, body.clone())));
        let (mut bytes, mut breaks) = (segment.clone(), Vec::new());
        if parts.len() != count as usize {
            (bytes, parts) = rebuilt(segment, slices, count, &mut breaks);
        }
        let is_usable = parts.len() == count as usize || !crown.is_empty();
        let listed = parts.first().map_or(Some(&[][..]), |(spans, body)| {
            bytes[body.clone()].get(..SPAN_BYTES * *spans as usize)
        })?;
        let span = |mut bytes: &[u8]| {
            let [heap, offset, length] = [(); 3].map(|()| bytes.get_u32_le());
            Span { heap, offset, length, checksum: bytes.get_u64_le() }
        };
        let mut records = Vec::from_iter(parts.into_iter().map(|(_, body)| body));
        records.first_mut().into_iter().for_each(|first| first.start += listed.len());
        let spans = listed.chunks(SPAN_BYTES).map(span).collect();
        let is_block = spares > 1 || (spares == 1 && count == 1 && crown.is_empty());
        Some(Self {
            header,
            is_whole,
            is_usable,
            spans,
            end,
            bytes,
            records,
            breaks,
            is_block,
            crown,
        })
    }

    /// Whether each record is there or rebuilt.
    pub fn has_all_records(&self) -> bool {
        self.breaks.is_empty()
    }

    /// `None` if a record is malformed.
    pub fn frame(self, files: &Files) -> Option<Frame> {
        let (mut starts, mut heaps) = (Vec::new(), Vec::new());
        let mut firsts = Vec::new();
        for range in self.records {
            firsts.push(starts.len());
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
        firsts.push(starts.len());
        let Self { header, bytes, crown, breaks, is_block, .. } = self;
        let mut frame = Frame::of_parts(header, crown, bytes, starts);
        frame.breaks = is_block.then(|| breaks.iter().map(|part| firsts[*part]).collect());
        let heaps = heaps.into_iter().filter_map(|number| files.get(Name::Heap(number)));
        heaps.for_each(|heap| frame.use_heap(heap));
        Some(frame)
    }
}

/// The bodies of a frame's `count` slices, as far as they are `intact` or can be rebuilt. Each is
/// given by its number of extents and its place in the bytes. It notes the `breaks` between them.
fn rebuilt(
    segment: &[u8],
    intact: &[(Slice, Range<usize>)],
    count: u32,
    breaks: &mut Vec<usize>,
) -> (Bytes, Vec<(u32, Range<usize>)>) {
    let intact = intact.iter().map(|(it, body)| (it.number, (it.spans, &segment[body.clone()])));
    let intact = Vec::from_iter(intact);
    let (mut bytes, mut parts) = (Vec::new(), Vec::new());
    let mut expected = 0;
    let mut push = |number: u32, spans, body: &[u8]| {
        breaks.extend((number != expected).then_some(parts.len()));
        expected = number + 1;
        parts.push((spans, bytes.len()..bytes.len() + body.len()));
        bytes.extend_from_slice(body);
    };
    let mut next = 0;
    for &(number, (spans, body)) in &intact {
        // A longer gap has two slices of each group.
        for lost in (next..number.min(count)).take(2) {
            parity::rebuild(lost, count, &intact).inspect(|(spans, body)| push(lost, *spans, body));
        }
        if number < count {
            push(number, spans, body);
        }
        next = number + 1;
    }
    breaks.extend((expected != count).then_some(parts.len()));
    (bytes.into(), parts)
}
