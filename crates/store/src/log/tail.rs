//! Finding where the log ends, which is the quick first part of recovery.
//!
//! A frame that is lost after the last known sync was torn by a crash, and ends the log. One that
//! is lost before it has rotted, and the log goes on.
//!
//! What comes after that sync is read from the disk. The kernel keeps the pages of a sync that has
//! failed, and never writes them, so frames that were built on those would be lost at the next boot.
//! What comes before it stays in the cache, which may have the last good copy, unless nothing else
//! could show that it has rotted. But an opening uses no end that the device lacks. A boot mends a
//! lost end by going back, and a frame on top of it would make it a gap, which loses accounts.

use std::collections::BTreeMap;

use super::frame::{Found, Header};
use super::{Log, Segment};
use crate::disk::File;
use crate::error::{Error, Result};
use crate::files::{Files, Name, Span, keep_if_lost};

impl Log {
    /// The log among the sorted `names`, made durable. Segments after its end are deleted. Also
    /// says whether the last frames were lost although they had been synced.
    ///
    /// What the frames before those needed may have been deleted. So the log then ends with a header
    /// that asks for every run, and has the height and root of the last frame that is left. Ranges that
    /// were merged since then do not have the hashes of that root.
    pub fn open(files: &Files, names: &[Name]) -> Result<(Self, bool)> {
        let (mut log, mut synced) = (Self::default(), 0);
        for &name in names {
            match name {
                Name::Segment(first) => {
                    log.segments.back_mut().into_iter().for_each(|last| last.end = first);
                    let bytes = files.disk.open(&name.to_string())?.size()?;
                    log.segments.push_back(Segment { first, end: u64::MAX, bytes });
                }
                // A merge syncs the log before it names its run.
                Name::Run { sequence, .. } | Name::Synced(sequence) => {
                    synced = synced.max(sequence)
                }
                _ => {}
            }
        }

        let merged = names.iter().fold(0, |newest, name| match name {
            Name::Run { sequence, .. } => newest.max(*sequence),
            _ => newest,
        });
        let noted = synced;
        if let Some(last) = log.find_end(files, &mut synced, None)? {
            let gap = log.secure_end(files, last, noted, merged)?;
            log.find_end(files, &mut synced, gap)?;
        }

        let has_lost_its_end = log.last.map_or(0, |last| last.sequence) < synced;
        let first_lost = log.last.filter(|_| has_lost_its_end).map(|last| last.sequence + 1);
        if has_lost_its_end {
            log.last = log.last.map(|last| Header { sequence: synced, restore: synced, ..last });
        }
        log.synced = log.last.map_or(synced, |last| last.sequence);
        files.delete_anchors_from(log.synced)?;
        while let Some(torn) = log.segments.pop_back_if(|segment| segment.first > log.synced) {
            files.remove(Name::Segment(torn.first), torn.bytes)?;
        }
        first_lost.map_or(Ok(()), |first| log.end_before(files, first))?;
        log.segments.back_mut().into_iter().for_each(|last| last.end = log.synced + 1);
        for Segment { first, .. } in log.segments.clone() {
            log.hold(first, files.disk.open(&Name::Segment(first).to_string())?);
        }
        Ok((log, has_lost_its_end))
    }

    /// Finds the last frame, which lies before any `gap`, and raises `synced` to what the frames say.
    /// Returns that frame if the page cache has it, or the last that vouches for `synced`, otherwise than the device.
    fn find_end(
        &mut self,
        files: &Files,
        synced: &mut u64,
        gap: Option<u64>,
    ) -> Result<Option<Header>> {
        let (mut headers, mut voucher) = (BTreeMap::new(), None);
        for segment in self.segments.iter().rev() {
            let file = files.disk.open(&Name::Segment(segment.first).to_string())?;
            let (mut frames, is_all_read) = segment.read_tail(files, *synced)?;
            // What a frame says of earlier ones is true, even if it has not reached the disk itself.
            let known = frames.iter().map(|it| it.header.synced).fold(*synced, u64::max);
            let durable = frames.iter().rfind(|it| it.header.sequence <= known);
            let unsynced = durable.map_or(0, |it| it.end)..segment.bytes;
            if !unsynced.is_empty() || !is_all_read || file.lacks_direct_reads() {
                file.uncache_unwritten(unsynced);
                (frames, _) = segment.read_tail(files, *synced)?;
            }
            let mut start = 0;
            for Found { header, is_whole, is_usable, spans, end, .. } in frames {
                let place = (Name::Segment(segment.first), std::mem::replace(&mut start, end)..end);
                if header.synced >= *synced {
                    (*synced, voucher) = (header.synced, Some(place.clone()));
                }
                let found = (header.sequence, (header, spans, place, is_whole));
                let is_kept = is_usable && gap.is_none_or(|gap| header.sequence < gap);
                headers.extend(is_kept.then_some(found));
            }
            // A process that was killed may have left it in the kernel's cache alone.
            file.sync()?;
            if headers.first_key_value().is_some_and(|(first, _)| *first <= *synced) {
                break;
            }
        }
        self.last = headers.range(..=*synced).next_back().map(|(_, (header, ..))| *header);
        let spans = headers.range(*synced + 1..).flat_map(|(_, (_, spans, ..))| spans);
        uncache_unwritten(files, spans);
        let mut heaps = BTreeMap::new();
        let whole = |sequence| headers.get(&sequence).filter(|(.., is_whole)| *is_whole);
        for (header, spans, ..) in (*synced + 1..).map_while(whole) {
            let intact = spans.iter().map(|span| span.intact_in(files));
            let Some(intact) = intact.collect::<Result<Option<Vec<_>>>>()? else { break };
            heaps.extend(intact.into_iter().map(|heap| (heap.name, heap)));
            self.last = Some(*header);
        }
        heaps.values().try_for_each(|heap| heap.handle.sync())?;
        keep_if_lost(&*files.disk, || ())?;

        let Some(last) = self.last else { return Ok(None) };
        let mut differs = false;
        for (name, bytes) in voucher.iter().chain([&headers[&last.sequence].2]) {
            differs |= files.disk.hides_rot(&name.to_string(), bytes.clone())?;
        }
        Ok(differs.then_some(last))
    }

    /// Makes the device and the cache agree on the frames up to `last`, from the newest that they
    /// agree on. Their segments are copied, oldest first, so that a crash leaves an end and no gap.
    /// On a full disk those frames are dropped from the cache instead.
    ///
    /// Returns the first frame that lacks a record and that a boot need not use, since going on past it
    /// would spoil a version that a boot gives whole. The files' names say that the frame `noted` was
    /// synced. The log must not end before the frame `merged`, since a run has that one.
    fn secure_end(
        &self,
        files: &Files,
        last: Header,
        noted: u64,
        merged: u64,
    ) -> Result<Option<u64>> {
        // A boot uses the frames up to `certain` even if they are damaged, and takes later ones for torn.
        let (mut cached, mut gap, mut certain) = (Vec::new(), None, None);
        for segment in self.segments.iter().rev().filter(|it| it.first <= last.sequence) {
            let segment = Segment { end: segment.end.min(last.sequence + 1), ..*segment };
            let frames = segment.read(files)?;
            if certain.is_none() {
                let agreed = segment.last_on_the_device(files, &frames)?;
                let (first, offset) =
                    agreed.map_or((segment.first, 0), |it| (it.header.sequence + 1, it.end));
                cached.push((segment, first, offset));
                certain = agreed.map(|it| segment.last_that_a_boot_uses(&frames, it, noted));
            }
            let from = segment.first.max(last.start).max(certain.unwrap_or(0).max(merged) + 1);
            let complete = frames.iter().filter(|it| it.has_all_records());
            let mut complete = complete.map(|it| it.header.sequence).skip_while(|it| *it < from);
            gap = (from..segment.end).find(|sequence| complete.next() != Some(*sequence)).or(gap);
            if certain.is_some_and(|it| it + 1 >= segment.first) {
                break;
            }
        }
        // A copy has zeros for the sectors that fail, and those may work again.
        keep_if_lost(&*files.disk, || ())?;

        let mut has_room = true;
        for (mut segment, first, offset) in cached.into_iter().rev() {
            // A gap may lie before `first`, and the frames before that gap may have rotted too.
            let has_nothing_new = first >= segment.end || gap == Some(first);
            segment.end = gap.map_or(segment.end, |gap| gap.min(segment.end));
            if has_nothing_new || segment.first >= segment.end {
                continue;
            }
            let name = Name::Segment(segment.first);
            tracing::warn!(file = %name, "the disk has lost the end of the state's log; check the disk");
            let file = files.disk.open(&name.to_string())?;
            has_room = has_room && segment.copy_if_there_is_room(files, &*file)?;
            if !has_room {
                file.uncache_unwritten(offset..segment.bytes);
            }
        }
        Ok(gap)
    }

    /// Hides for good what is left of the frames from `first` on, which would spoil the version
    /// before them. An empty segment of that name ends the one in which they lie.
    fn end_before(&mut self, files: &Files, first: u64) -> Result<()> {
        while let Some(lost) = self.segments.pop_back_if(|segment| segment.first >= first) {
            files.remove(Name::Segment(lost.first), lost.bytes)?;
        }
        match files.create(Name::Segment(first)) {
            // A store must open on a full disk. The crown then confines what they spoil.
            Err(Error::DiskFull) => return Ok(()),
            created => drop(created?),
        }
        self.segments.back_mut().into_iter().for_each(|last| last.end = first);
        self.segments.push_back(Segment { first, end: first, bytes: 0 });
        Ok(())
    }
}

impl Segment {
    /// The last usable one of its `frames` that is the same on the device.
    fn last_on_the_device<'a>(
        &self,
        files: &Files,
        frames: &'a [Found],
    ) -> Result<Option<&'a Found>> {
        let name = Name::Segment(self.first).to_string();
        for (at, frame) in frames.iter().enumerate().rev().filter(|(_, it)| it.is_usable) {
            let start = frames[..at].last().map_or(0, |before| before.end);
            if !files.disk.hides_rot(&name, start..frame.end)? {
                return Ok(Some(frame));
            }
        }
        Ok(None)
    }

    /// The last of its `frames` that a boot uses even if it is damaged, if the device has them up to
    /// `agreed`. A synced frame that is lost counts only if a whole one follows.
    fn last_that_a_boot_uses(&self, frames: &[Found], agreed: &Found, noted: u64) -> u64 {
        let synced = agreed.header.synced.max(noted).min(agreed.header.sequence);
        if agreed.is_whole {
            return synced;
        }
        let usable = frames.iter().rfind(|it| it.is_usable && it.header.sequence <= synced);
        usable.map_or(synced.min(self.first.saturating_sub(1)), |it| it.header.sequence)
    }

    /// Durably replaces its `file` by a copy of the same size, with zeros after its own frames.
    fn copy_if_there_is_room(&self, files: &Files, file: &dyn File) -> Result<bool> {
        let mut bytes = self.bytes_of(file)?;
        let end = self.frames_in(bytes.clone().into()).last().map_or(0, |last| last.end);
        bytes[end as usize..].fill(0);
        match files.replace_segment(self.first, &bytes) {
            // A store must open on a full disk. Any other error ends the opening, and keeps the cache.
            Err(Error::DiskFull) => Ok(false),
            copied => copied.and_then(|_| files.sync_names()).map(|()| true),
        }
    }
}

/// Has those cells come from the disk. Each heap is asked once, from the first of them to its end.
fn uncache_unwritten<'a>(files: &Files, spans: impl Iterator<Item = &'a Span>) {
    let mut starts = BTreeMap::new();
    for span in spans {
        let start = starts.entry(span.heap).or_insert(span.offset);
        *start = span.offset.min(*start);
    }
    for (heap, start) in starts {
        if let Some(heap) = files.get(Name::Heap(heap)).filter(|it| u64::from(start) < it.bytes()) {
            heap.handle.uncache_unwritten(start.into()..heap.bytes());
        }
    }
}
