//! Finding where the log ends, which is the quick first part of recovery.
//!
//! A frame that is lost after the last known sync was torn by a crash, and ends the log. One that
//! is lost before it has rotted, and the log goes on.

use std::collections::BTreeMap;

use super::frame::{Found, Header};
use super::{Log, Segment};
use crate::error::Result;
use crate::files::{Files, Name};

impl Log {
    /// The log among the sorted `names`, made durable. Segments after its end are deleted. Also
    /// says whether the last frames were lost although they had been synced.
    ///
    /// What the frames before those needed may have been deleted. So the log then ends with a header
    /// that asks for every run, and its height and root name no version.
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
            for Found { header, is_whole, spans, .. } in segment.read(files)? {
                synced = synced.max(header.synced);
                headers.extend(is_whole.then_some((header.sequence, (header, spans))));
            }
            // A process that was killed may have left it in the kernel's cache alone.
            files.disk.open(&Name::Segment(segment.first).to_string())?.sync()?;
            if headers.first_key_value().is_some_and(|(first, _)| *first <= synced) {
                break;
            }
        }
        log.last = headers.range(..=synced).next_back().map(|(_, (header, _))| *header);
        let mut heaps = BTreeMap::new();
        for (header, spans) in (synced + 1..).map_while(|sequence| headers.get(&sequence)) {
            let intact = spans.iter().map(|span| span.intact_in(files));
            let Some(intact) = intact.collect::<Result<Option<Vec<_>>>>()? else { break };
            heaps.extend(intact.into_iter().map(|heap| (heap.name, heap)));
            log.last = Some(*header);
        }
        heaps.values().try_for_each(|heap| heap.handle.sync())?;

        let has_lost_its_end = log.last.map_or(0, |last| last.sequence) < synced;
        if has_lost_its_end {
            log.last = log.last.map(|last| Header { sequence: synced, restore: synced, ..last });
        }
        log.synced = log.last.map_or(synced, |last| last.sequence);
        while let Some(torn) = log.segments.pop_back_if(|segment| segment.first > log.synced) {
            files.remove(Name::Segment(torn.first), torn.bytes)?;
        }
        log.segments.back_mut().into_iter().for_each(|last| last.end = log.synced + 1);
        Ok((log, has_lost_its_end))
    }
}
