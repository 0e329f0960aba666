//! The write-ahead log: frames, one after another, in segments that are deleted from the front.
//!
//! A store that was opened never appends to a segment that it found. So a segment ends where the
//! next one's name says that it begins, whatever a crash left after that.

pub(crate) mod frame;
pub(crate) mod record;
pub(crate) mod tail;

use std::collections::VecDeque;
use std::sync::Arc;

use self::frame::{Found, Header};
use self::record::Records;
use crate::disk::File;
use crate::error::Result;
use crate::files::{Extent, Files, Name};

/// The most that a disk loses at once.
const SECTOR_BYTES: usize = 4096;

#[derive(Clone, Copy)]
pub(crate) struct Segment {
    /// The sequence numbers of its frames are from `first` to before `end`.
    pub first: u64,
    pub end: u64,
    pub bytes: u64,
}

impl Segment {
    /// Its frames in order, or what is left of them.
    pub fn read(&self, files: &Files) -> Result<Vec<Found>> {
        let file = files.disk.open(&Name::Segment(self.first).to_string())?;
        let mut bytes = vec![0; self.bytes as usize];
        if !file.read(0, &mut bytes)? {
            for (offset, sector) in (0..).step_by(SECTOR_BYTES).zip(bytes.chunks_mut(SECTOR_BYTES))
            {
                if !file.read(offset, sector)? {
                    sector.fill(0);
                }
            }
        }
        let (mut frames, mut next) = (Found::all_in(bytes.into()), self.first);
        frames.retain(|Found { header, .. }| {
            let is_next = (next..self.end).contains(&header.sequence);
            next = if is_next { header.sequence + 1 } else { next };
            is_next
        });
        Ok(frames)
    }
}

#[derive(Default)]
pub(crate) struct Log {
    pub segments: VecDeque<Segment>,
    /// The last segment, if this process began it.
    open: Option<Arc<dyn File>>,
    /// Segments and heaps with writes that no sync has taken on.
    unsynced: Vec<Arc<dyn File>>,
    /// Every frame up to this one is durable.
    pub synced: u64,
    pub last: Option<Header>,
}

impl Log {
    /// If it fails, the next frame takes this one's place.
    pub fn append(
        &mut self,
        files: &Files,
        header: Header,
        records: Records<'_>,
        extents: &[Extent],
        segment_bytes: u64,
    ) -> Result<u64> {
        let has_room = self.segments.back().is_some_and(|last| last.bytes < segment_bytes);
        let file = match self.open.clone().filter(|_| has_room) {
            Some(file) => file,
            None => {
                let (first, end) = (header.sequence, header.sequence);
                let file = files.create(Name::Segment(first))?;
                self.segments.push_back(Segment { first, end, bytes: 0 });
                self.open.insert(file).clone()
            }
        };
        let (frame, segment) = (frame::encode(header, records, extents), self.segments.back_mut());
        let segment = segment.expect("a segment is open");
        files.write(&*file, segment.bytes, &frame)?;
        (segment.end, segment.bytes) = (header.sequence + 1, segment.bytes + frame.len() as u64);
        for file in extents.iter().map(|extent| extent.heap.handle.clone()).chain([file]) {
            if !self.unsynced.iter().any(|other| Arc::ptr_eq(other, &file)) {
                self.unsynced.push(file);
            }
        }
        self.last = Some(header);
        Ok(frame.len() as u64)
    }

    /// The files to sync, after which every frame so far is durable.
    pub fn take_unsynced(&mut self) -> Vec<Arc<dyn File>> {
        std::mem::take(&mut self.unsynced)
    }

    /// Forgets the segments that end before the frame `start`, and returns them to be deleted.
    pub fn take_before(&mut self, start: u64) -> Vec<Segment> {
        let count = self.segments.iter().skip(1).take_while(|next| next.first <= start).count();
        self.segments.drain(..count).collect()
    }

    /// The size of the segments that have frames from `sequence` on.
    pub fn bytes_from(&self, sequence: u64) -> u64 {
        let needed = self.segments.iter().rev().take_while(|segment| segment.end > sequence);
        needed.map(|segment| segment.bytes).sum()
    }
}
