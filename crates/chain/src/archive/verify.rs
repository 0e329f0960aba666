//! Reads all of the archive of a node that is stopped.

use std::{collections::BTreeSet, io, path::Path, sync::Arc};

use super::{
    Archive,
    handovers::COPIES,
    inventory::length,
    segment::{HEIGHTS, Segment, Slot, heights_of},
    shelf::Shelf,
};
use crate::{folders::Subfolder, record::Record};

/// What [`verify_archive`] found.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ArchiveReport {
    /// How many blocks are intact.
    pub blocks: u64,
    /// How many are absent or damaged, of those up to the newest that the node is to keep.
    pub missing: u64,
    /// The height of the newest block or header.
    pub newest: u64,
    /// The last height of the newest file that has a block. Any higher block was in a file that is lost.
    pub files_end: u64,
    /// The heights whose slots or records are damaged, ascending.
    pub damaged: Vec<u64>,
    /// The names of the damaged files of headers and handovers.
    pub damaged_files: Vec<String>,
}

/// Checks every header in `dir`, and every block or the newest `keep_blocks`, against its checksum.
/// Changes nothing.
pub fn verify_archive(dir: &Path, keep_blocks: Option<u64>) -> io::Result<ArchiveReport> {
    Archive::open(Arc::new(Subfolder::new(dir.into())))?.verify(keep_blocks)
}

impl Archive {
    pub(super) fn verify(&self, keep_blocks: Option<u64>) -> io::Result<ArchiveReport> {
        let copies = COPIES.into_iter().zip(self.copies_of_handovers());
        let handovers = copies.filter(|it| it.1.is_none()).map(|it| it.0.to_owned());
        let (mut damaged, wiped) = damaged_slots(&self.blocks);
        // That search makes gaps of the damage that it meets, which is yet to be reported.
        let newest = Self::open(self.drive.disk.clone())?
            .newest_height()
            .max(wiped.last().copied().unwrap_or(0));
        damaged.extend(wiped);

        let kept = keep_blocks.map_or(0, |keep| newest.saturating_sub(keep)) + 1..=newest;
        self.blocks.gaps(kept.clone());
        let unchecked = || self.blocks.inventory().unchecked(kept.clone()).pop();
        while let Some(range) = unchecked() {
            damaged.extend(self.blocks.check(range)?.damaged);
        }
        // What could not be read may hide the newest blocks.
        let top = if self.failed_reads() > 0 { u64::MAX } else { newest };
        damaged.retain(|height| (*kept.start()..=top).contains(height));
        let blocks = self.blocks.inventory().held(kept.clone()).iter().map(length).sum();
        let newest_block = self.blocks.newest(|it| Record::header_in(&it));
        Ok(ArchiveReport {
            blocks,
            newest,
            files_end: newest_block.map_or(0, |it| *heights_of(it.height / HEIGHTS).end()),
            missing: newest + 1 - kept.start() - blocks,
            damaged: damaged.into_iter().collect(),
            damaged_files: handovers.chain(damaged_files(&self.headers, newest)).collect(),
        })
    }

    /// That of the highest intact header or block. Whatever a slot above it holds is rot.
    fn newest_height(&self) -> u64 {
        let header = self.headers.newest(|it| kestrel_ledger::Header::at_start_of(&it));
        let block = self.blocks.newest(|it| Record::header_in(&it));
        let intact = header.into_iter().chain(block).map(|it| it.height).max().unwrap_or(0);
        // A crash can take the newest headers, and an earlier release wrote none.
        let is_begun = |it: &u64| self.header_in_block(*it).is_some_and(|its| its.height == *it);
        (intact + 1..).take_while(is_begun).last().unwrap_or(intact)
    }
}

/// The heights whose slots cannot be read, and those whose slots were wiped.
fn damaged_slots(blocks: &Shelf) -> (BTreeSet<u64>, BTreeSet<u64>) {
    let (mut damaged, mut wiped) = (BTreeSet::new(), BTreeSet::new());
    for number in blocks.numbers() {
        let (segment, heights) = (blocks.segment(&blocks.name(number)), heights_of(number));
        let table = segment.as_ref().map(Segment::table).unwrap_or_default();
        // Zeros in a table pass for blocks that were never here, but their records give them away.
        let unnamed = segment.map(|it| it.unnamed(number, &table)).unwrap_or_default();
        let is_wiped =
            |it: &u64| heights.contains(it) && table.slot(*it).is_some_and(Slot::is_empty);
        wiped.extend(unnamed.into_iter().filter(is_wiped));
        damaged.extend(heights.filter(|it| table.slot(*it).is_none()));
    }
    (damaged, wiped)
}

/// The names of the files in which a record up to `newest` is damaged.
fn damaged_files(shelf: &Shelf, newest: u64) -> impl Iterator<Item = String> {
    let is_sound = move |number: &u64| {
        let Some(segment) = shelf.segment(&shelf.name(*number)) else { return false };
        let table = segment.table();
        heights_of(*number).filter(|it| (1..=newest).contains(it)).all(|height| {
            table.slot(height).is_some_and(Slot::is_empty)
                || segment.entry(height, &table).is_some()
        })
    };
    shelf.numbers().into_iter().filter(move |it| !is_sound(it)).map(|it| shelf.name(it))
}
