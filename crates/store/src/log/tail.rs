//! Finding where the log ends, which is the quick first part of recovery.
//!
//! A frame that is lost after the last known sync was torn by a crash, and ends the log. One that
//! is lost before it has rotted, and the log goes on.
//!
//! What comes after that sync is read from the disk. The kernel keeps the pages of a sync that has
//! failed, and never writes them, so frames that were built on those would be lost at the next boot.

use std::collections::{BTreeMap, BTreeSet};

use super::frame::{Found, Header};
use super::{Log, Segment};
use crate::error::{Error, Result};
use crate::files::{Files, Name, keep_if_lost};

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

        let mut headers = BTreeMap::new();
        for segment in log.segments.iter().rev() {
            let file = files.disk.open(&Name::Segment(segment.first).to_string())?;
            file.uncache();
            for Found { header, is_whole, is_usable, spans, .. } in
                segment.read_tail(files, synced)?
            {
                synced = synced.max(header.synced);
                let found = (header.sequence, (header, spans, is_whole));
                headers.extend(is_usable.then_some(found));
            }
            // A process that was killed may have left it in the kernel's cache alone.
            file.sync()?;
            if headers.first_key_value().is_some_and(|(first, _)| *first <= synced) {
                break;
            }
        }
        log.last = headers.range(..=synced).next_back().map(|(_, (header, ..))| *header);
        let spans = headers.range(synced + 1..).flat_map(|(_, (_, spans, _))| spans);
        let unsynced = BTreeSet::from_iter(spans.map(|span| Name::Heap(span.heap)));
        unsynced.into_iter().filter_map(|name| files.get(name)).for_each(|it| it.handle.uncache());
        let mut heaps = BTreeMap::new();
        let whole = |sequence| headers.get(&sequence).filter(|(.., is_whole)| *is_whole);
        for (header, spans, _) in (synced + 1..).map_while(whole) {
            let intact = spans.iter().map(|span| span.intact_in(files));
            let Some(intact) = intact.collect::<Result<Option<Vec<_>>>>()? else { break };
            heaps.extend(intact.into_iter().map(|heap| (heap.name, heap)));
            log.last = Some(*header);
        }
        heaps.values().try_for_each(|heap| heap.handle.sync())?;
        keep_if_lost(&*files.disk, || ())?;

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
        Ok((log, has_lost_its_end))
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
