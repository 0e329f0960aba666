//! Finding where the log ends, which is the quick first part of recovery.
//!
//! After the last known sync, the log ends before its first bad frame, which a crash has torn. Without
//! any such frame it ends with the last one that has all of its records.
//!
//! For frames after that sync, only the device is asked. The kernel keeps the pages of a sync that has failed,
//! and never writes them, so frames that were built on those would be lost at the next boot.

use std::collections::BTreeMap;

use super::frame::{Header, sound_end};
use super::{Log, Segment};
use crate::error::Result;
use crate::files::{Files, Name, or_unopened};

/// What lies beyond the end that an opening has found. It stays as it is until the next frame is
/// written, so a later opening may yet read it.
#[derive(Default)]
pub(super) struct Rest {
    segments: Vec<Segment>,
    /// The first of the frames that were synced and are lost, if an earlier one is left.
    first_lost: Option<u64>,
}

impl Log {
    /// The log among the sorted `names`, made durable. It changes no file.
    ///
    /// If the last frames are lost although they were synced, what the frames before those needed may
    /// have been deleted. So the log then ends with a header that asks for every run, and has the height
    /// and root of the last frame that is left. Ranges that were merged since then do not have the
    /// hashes of that root. The lost frames' numbers are not used again, since runs may bear them.
    pub fn open(files: &Files, names: &[Name]) -> Result<Self> {
        let mut log = Self::default();
        for &name in names {
            match name {
                Name::Segment(first) => {
                    log.segments.back_mut().into_iter().for_each(|last| last.end = first);
                    let bytes = or_unopened(files.disk.open(&name.to_string()))
                        .size_to_read(&sound_end)
                        .unwrap_or(0);
                    log.segments.push_back(Segment { first, end: u64::MAX, bytes });
                }
                // A merge syncs the log before it names its run.
                Name::Run { sequence, .. } | Name::Synced(sequence) => {
                    log.synced = log.synced.max(sequence)
                }
                _ => {}
            }
        }
        log.find_end(files)?;
        log.find_cached_end(files);

        let end = log.last.map_or(log.synced, |last| last.sequence) + 1;
        log.has_lost_its_end = log.last.map_or(0, |last| last.sequence) < log.synced;
        log.synced = log.synced.max(end - 1);
        if let Some(last) = log.last.as_mut().filter(|_| log.has_lost_its_end) {
            *last = Header { sequence: log.synced, restore: log.synced, ..*last };
            log.rest.first_lost = Some(end);
        }
        while let Some(beyond) = log.segments.pop_back_if(|segment| segment.first >= end) {
            log.rest.segments.push(beyond);
        }
        log.segments.back_mut().into_iter().for_each(|last| last.end = end);
        Ok(log)
    }

    /// Finds the last frame, and raises `synced` to what the frames say.
    fn find_end(&mut self, files: &Files) -> Result<()> {
        let mut frames = BTreeMap::new();
        for segment in self.segments.iter().rev() {
            let file = or_unopened(files.disk.open_on_device(&segment.name()));
            let found = segment.read(&*file);
            if !found.is_empty() {
                // A process that was killed may not have synced it.
                file.sync()?;
            }
            for frame in found {
                // What a frame says of earlier ones is true, even if it is torn itself.
                self.synced = self.synced.max(frame.header.synced);
                frames.extend(frame.has_all_records.then_some((frame.header.sequence, frame)));
            }
            if frames.first_key_value().is_some_and(|(first, _)| *first <= self.synced) {
                break;
            }
        }
        self.last = frames.range(..=self.synced).next_back().map(|(_, frame)| frame.header);
        let mut heaps = BTreeMap::new();
        let whole = |sequence| frames.get(&sequence).filter(|frame| frame.is_whole);
        for frame in (self.synced + 1..).map_while(whole) {
            let intact = frame.spans.iter().map(|span| span.intact_in(files));
            let Some(intact) = intact.collect::<Option<Vec<_>>>() else { break };
            heaps.extend(intact.into_iter().map(|heap| (heap.name, heap)));
            self.last = Some(frame.header);
        }
        Ok(heaps.values().try_for_each(|heap| heap.handle.sync())?)
    }

    /// Synced frames that the device has lost may still be in the page cache. They count only if that has the
    /// whole log. Else the opening would write a frame on top of them, before any merge could save them.
    fn find_cached_end(&mut self, files: &Files) -> Option<()> {
        let synced = self.synced;
        self.last.is_none_or(|last| last.sequence < synced).then_some(())?;
        let open = |it: &Segment| or_unopened(files.disk.open(&it.name()));
        let segments = self.segments.iter().rev().filter(|it| it.first <= synced);
        let segments = segments.map(|it| Segment { end: it.end.min(synced + 1), ..*it });
        let newest = segments.clone().next()?;
        let last = newest.read(&*open(&newest)).pop()?.header;
        let mut needed = segments.take_while(|it| it.end > last.start);
        needed.all(|it| it.is_whole(&*open(&it), last.start)).then_some(())?;
        (self.last, self.cached_end) = (Some(last), Some(newest.first));
        Some(())
    }

    /// Comes before the first new frame, which whatever is left beyond the end would spoil. An empty
    /// segment with the name of the first lost frame ends the one in which that lies.
    pub(super) fn drop_rest(&mut self, files: &Files) -> Result<()> {
        if self.rest.segments.is_empty() && self.rest.first_lost.is_none() {
            return Ok(());
        }
        self.rest.segments.iter().try_for_each(|segment| files.disk.remove(&segment.name()))?;
        let lost = |first| Segment { first, end: self.synced + 1, bytes: 0 };
        let lost = self.rest.first_lost.map(lost);
        lost.iter().try_for_each(|segment| files.disk.create(&segment.name()).map(drop))?;
        files.disk.sync()?;
        self.segments.extend(lost);
        self.rest = Rest::default();
        Ok(())
    }
}
