//! Reads all of the archive of a node that is stopped.

use std::{collections::BTreeSet, io, path::Path};

use super::{Archive, HEIGHTS, handovers::COPIES, heights_of, length};

/// What [`verify_archive`] found.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ArchiveReport {
    /// How many blocks are intact.
    pub blocks: u64,
    /// How many are absent or damaged, of those up to the newest that the node is to keep.
    pub missing: u64,
    /// The heights whose slots or records are damaged, ascending.
    pub damaged: Vec<u64>,
    /// The names of the damaged files of handovers.
    pub damaged_files: Vec<&'static str>,
}

/// Checks every block in `dir`, or the newest `keep_blocks`, against its checksum. Changes nothing.
pub fn verify_archive(dir: &Path, keep_blocks: Option<u64>) -> io::Result<ArchiveReport> {
    let mut report = ArchiveReport::default();
    if !dir.try_exists()? {
        return Ok(report);
    }
    let archive = Archive::open(dir)?;
    let copies = COPIES.into_iter().zip(archive.copies_of_handovers()?);
    report.damaged_files.extend(copies.filter(|it| it.1.is_none()).map(|it| it.0));

    let (present, mut wiped) = (archive.files.lock().present.clone(), BTreeSet::new());
    for &number in &present {
        let unreadable = || Ok(vec![None; HEIGHTS as usize]);
        let segment = archive.segment(number)?;
        let table = segment.as_ref().map_or_else(unreadable, |it| it.table())?;
        // Zeros in a table pass for blocks that were never here, but their records give them away.
        let unnamed = segment.map_or(Ok(Vec::new()), |it| it.unnamed(&table))?;
        wiped.extend(unnamed.into_iter().filter(|height| {
            let slot = table[(height % HEIGHTS) as usize];
            height / HEIGHTS == number && slot.is_some_and(|slot| slot.is_empty())
        }));
        let slots = heights_of(number).zip(table);
        report.damaged.extend(slots.filter(|it| it.1.is_none()).map(|it| it.0));
        archive.list(number)?;
    }
    let newest = archive.inventory().held(1..=u64::MAX - 1).pop().map_or(0, |run| *run.end());
    let newest = wiped.last().map_or(newest, |&height| newest.max(height));
    report.damaged.extend(wiped);
    let floor = keep_blocks.map_or(0, |keep| newest.saturating_sub(keep)) + 1;
    let unchecked = || archive.inventory().unchecked(floor..=newest).pop();
    while let Some(run) = unchecked() {
        report.damaged.extend(archive.check(run)?.damaged);
    }
    report.damaged.retain(|&height| height >= floor);
    report.damaged.sort_unstable();
    report.blocks = archive.inventory().held(floor..=newest).iter().map(length).sum();
    report.missing = newest + 1 - floor - report.blocks;
    Ok(report)
}
