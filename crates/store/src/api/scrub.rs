//! Damage: a slow scrub at all times, a quick search once any has been met, and its repair.
//!
//! A disk that spoiled one cell has usually spoiled others, and those stay unnoticed until they are
//! read. So the whole head is read, a slice at a time, until a lap ends without any damage. A
//! damaged cell becomes a hole, which the fill then fetches like any other.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use kestrel_trie::{Key, Position};
use parking_lot::Mutex;

use super::Store;
use crate::cores::Cores;
use crate::disk::keeper::Keeper;
use crate::draft::{Target, collides};
use crate::error::{Error, Result};
use crate::files::{CellFile, Name};
use crate::gap::Gap;
use crate::log::Segment;
use crate::params::SCRUB_SLICE_BYTES;
use crate::read::audit::{Report, audit, slice_of};
use crate::rewrites::Rewrites;
use crate::run::Outline;
use crate::tree::{CellRef, Reach, Shape, Snapshot};

#[derive(Default)]
pub(super) struct Scrub {
    /// The damaged reads that came before the last whole lap began.
    settled: AtomicU64,
    lap: Mutex<Option<Lap>>,
    /// Counts the files that the slow scrub has read.
    scrubbed_files: AtomicUsize,
    /// The file for which [`Store::has_sound_files`] last said no.
    unsound: Mutex<Option<Name>>,
}

struct Lap {
    damaged_before: u64,
    next: Key,
}

/// A file with a part that only recovery reads.
enum Needed {
    /// With the first frame that is needed.
    Segment(Segment, u64),
    Run(Arc<CellFile>),
}

impl Needed {
    fn name(&self) -> Name {
        match self {
            Self::Segment(segment, _) => Name::Segment(segment.first),
            Self::Run(run) => run.name,
        }
    }
}

impl Store {
    /// Whether damage was met, and the search for more has yet to end. Until then
    /// [`Self::is_complete`] speaks only of what is known.
    pub fn is_suspect(&self) -> bool {
        self.0.cells.damaged_reads.load(Relaxed) != self.0.scrub.settled.load(Relaxed)
    }

    /// Starts that search, for an owner that knows of damage which no read has met yet.
    pub fn suspect(&self) {
        self.0.cells.damaged_reads.fetch_add(1, Relaxed);
    }

    /// The changes that its log has been found to have lost since it was last complete, in order. They
    /// may overlap.
    pub fn gaps(&self) -> Vec<Gap> {
        self.0.files.gaps()
    }

    /// The subtrees that have such changes all the same. It may read a file.
    pub fn rewrites(&self) -> Rewrites {
        self.0.files.rewrites()
    }

    /// What keeps the state from before sectors were lost, if the disk has one.
    pub fn keeper(&self) -> Option<&Keeper> {
        self.0.files.disk.keeper()
    }

    /// Hashes about so many bytes of the head's cells, starting at the key `from`, and checks one
    /// of the files that a restart would read. So rot is found where nobody else reads. Returns
    /// where to go on next time, which wraps round at the end.
    ///
    /// It looks at the device too, and writes anew the cells that only the page cache still has.
    pub fn scrub(&self, from: Key, bytes: usize) -> Result<Key> {
        let Some(head) = self.snapshot() else { return Ok(from) };
        let next = audit(&self.0.cells, &head, from, bytes, &mut Report::default())?;
        self.rescue(&slice_of(&head, from, bytes).0)?;

        let _maintenance = self.0.maintenance.lock();
        let (needed, turn) = (self.needed(), self.0.scrub.scrubbed_files.fetch_add(1, Relaxed));
        if let Some(file) = turn.checked_rem(needed.len()).map(|at| &needed[at])
            && let Some(name) = self.damage_in(file)?
        {
            tracing::warn!(file = %name, "a file of the state is damaged, and will be replaced");
            self.replace(name);
        }
        Ok(next.unwrap_or(Position::ROOT.first_key()))
    }

    /// Whether the device has all the segments and outlines without which a restart would lose part of
    /// the head. If not, the state is written anew at the usual pace. It does not look at the cells.
    pub fn has_sound_files(&self) -> Result<bool> {
        let (mut needed, mut unsound) = (self.needed(), self.0.scrub.unsound.lock());
        // An owner that waits for a rewrite asks again and again, which then reads only one file.
        needed.sort_by_key(|file| Some(file.name()) != *unsound);
        for file in needed {
            let _maintenance = self.0.maintenance.lock();
            if !self.is_merged(&file)
                && let Some(name) = self.damage_in(&file)?
            {
                if unsound.replace(name) != Some(name) {
                    tracing::warn!(file = %name, "a file of the state is damaged, so no kept state is deleted yet");
                }
                self.replace(name);
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Pays for one run of a pending rewrite, as a block does. What that run replaces keeps its room
    /// until blocks come, so the owner must see to it that the disk has room.
    pub fn pay_for_rewrite(&self) {
        self.0.writer.lock().pay_for_rewrite();
    }

    /// Whether it is a segment whose changes are all in runs, and which a durable frame follows. Only older
    /// versions need it then, and on a halted chain they do so for ever.
    fn is_merged(&self, file: &Needed) -> bool {
        let writer = self.0.writer.lock();
        let merged = writer.stored.top.unmerged.min(writer.log.synced);
        matches!(file, Needed::Segment(segment, _) if segment.end <= merged)
    }

    fn replace(&self, damaged: Name) {
        self.save_segment(damaged);
        if !self.is_in_runs(damaged) {
            self.rewrite_all(false);
        }
    }

    /// Whether it is a segment whose changes are all in runs. Another copy of the state would then free
    /// nothing, and until blocks come each start or check would write one.
    fn is_in_runs(&self, name: Name) -> bool {
        let writer = self.0.writer.lock();
        let mut merged =
            writer.log.segments.iter().filter(|it| it.end <= writer.stored.top.unmerged);
        merged.any(|it| Name::Segment(it.first) == name)
    }

    /// No later frame goes into a damaged segment. It is copied at once if it can be, since a rewrite
    /// takes blocks. Any other file is left alone.
    pub(super) fn save_segment(&self, damaged: Name) {
        let Name::Segment(first) = damaged else { return };
        if let Err(error) = self.rescue_segment(first) {
            tracing::warn!(file = %damaged, %error, "cannot copy a damaged segment of the log");
        }
    }

    /// Reads and hashes all of the head, and all else that a restart needs. What it finds damaged
    /// is then repaired like any other damage.
    pub fn check(&self) -> Result<Report> {
        let (mut report, mut next) = (Report::default(), Some(Position::ROOT.first_key()));
        let Some(head) = self.snapshot() else { return Ok(report) };
        while let Some(from) = next {
            next = audit(&self.0.cells, &head, from, 16 * SCRUB_SLICE_BYTES, &mut report)?;
        }
        drop(head);
        let mut damaged = self.rescue_all()?;
        let _maintenance = self.0.maintenance.lock();
        for file in self.needed() {
            damaged.extend(self.damage_in(&file)?);
        }
        damaged.iter().for_each(|name| self.save_segment(*name));
        report.damaged_files = damaged.iter().map(Name::to_string).collect();
        if !damaged.iter().all(|name| self.is_in_runs(*name)) {
            self.rewrite_all(true);
        }
        Ok(report)
    }

    /// Each slice is of the newest head, so that what was just saved is not saved again.
    fn rescue_all(&self) -> Result<BTreeSet<Name>> {
        let (mut rotten, mut next) = (BTreeSet::new(), Some(Position::ROOT.first_key()));
        while let Some((from, head)) = next.zip(self.snapshot()) {
            let (cell_refs, after) = slice_of(&head, from, 16 * SCRUB_SLICE_BYTES);
            rotten.extend(self.rescue(&cell_refs)?);
            next = after;
        }
        Ok(rotten)
    }

    fn rewrite_all(&self, is_urgent: bool) {
        let mut writer = self.0.writer.lock();
        writer.rewrite_all(is_urgent);
        self.publish_head(&writer);
    }

    fn needed(&self) -> Vec<Needed> {
        let writer = self.0.writer.lock();
        let (start, top) =
            (writer.log.last.map_or(0, |last| last.start), writer.stored.top.clone());
        let segments = writer.log.segments.iter().filter(|segment| segment.end > start);
        let segments: Vec<_> = segments.map(|segment| Needed::Segment(*segment, start)).collect();
        drop(writer);
        let mut runs = BTreeMap::new();
        top.each_range(&mut |index| runs.extend(index.origin.clone().map(|run| (run.name, run))));
        segments.into_iter().chain(runs.into_values().map(Needed::Run)).collect()
    }

    fn damage_in(&self, file: &Needed) -> Result<Option<Name>> {
        let hides_rot = |name: Name, bytes| self.0.files.disk.hides_rot(&name.to_string(), bytes);
        Ok(match file {
            Needed::Segment(segment, start) => {
                let name = file.name();
                let frames = match segment.read(&self.0.files) {
                    Err(Error::Io(it)) if it.kind() == io::ErrorKind::NotFound => {
                        return Ok(Some(name));
                    }
                    frames => frames?,
                };
                let is_whole = segment.is_whole(&frames, *start);
                (!is_whole || hides_rot(name, 0..segment.bytes)?).then_some(name)
            }
            Needed::Run(run) => match Outline::read(run)?.filter(|it| it.has_sound_hashes) {
                // It has just been read from the device.
                Some(_) if run.handle.alignment() > 1 => None,
                Some(outline) => hides_rot(run.name, outline.place())?.then_some(run.name),
                None => Some(run.name),
            },
        })
    }

    /// Does a slice of the search, and returns whether there was one to do.
    pub(super) fn search_for_damage(&self) -> Result<bool> {
        let (cells, mut lap) = (&self.0.cells, self.0.scrub.lap.lock());
        let Some(head) = self.snapshot().filter(|_| self.is_suspect()) else { return Ok(false) };
        let Lap { damaged_before, next } = lap.take().unwrap_or_else(|| Lap {
            damaged_before: cells.damaged_reads.load(Relaxed),
            next: Position::ROOT.first_key(),
        });
        match audit(cells, &head, next, SCRUB_SLICE_BYTES, &mut Report::default())? {
            Some(next) => *lap = Some(Lap { damaged_before, next }),
            None => self.0.scrub.settled.store(damaged_before, Relaxed),
        }
        if !self.is_suspect() {
            self.0.writer.lock().is_suspect = false;
            let _ = cells.trusted_from.compare_exchange(u64::MAX, *head.sequence, Relaxed, Relaxed);
        }
        Ok(true)
    }

    /// Turns the damaged cells that readers met into holes, so that the fill sees them.
    pub(super) fn damage_to_holes(&self) -> Result<()> {
        let cells = &self.0.cells;
        while !cells.damaged.lock().is_empty() && !self.is_opening() && self.head().is_some() {
            // Two statements, so that the first lock is released before the writer's is taken.
            let damaged = cells.damaged.lock().clone();
            let watch = self.0.writer.lock().watch();
            let lost = self.still_damaged(&watch.snapshot, &damaged)?;
            let draft = self.drafter(Cores::ONE).holes(&lost)?;

            let mut writer = self.0.writer.lock();
            let Some(head) = self.head() else { break };
            if !collides(&draft.records, &watch.frames()) {
                let target = Target::bare(head.root());
                self.write_frame(&mut writer, head.height(), target, draft, Cores::ONE)?;
                self.publish_head(&writer);
                cells.damaged.lock().retain(|position| !damaged.contains(position));
                break;
            }
        }
        Ok(())
    }

    /// The damage may have been in an old version, so the head's cells there are read again.
    fn still_damaged(&self, head: &Snapshot, at: &BTreeSet<Position>) -> Result<Vec<CellRef>> {
        let (mut cell_refs, mut is_lost) = (Vec::new(), Vec::new());
        for &position in at {
            head.root().seek(position, Reach::Stale, &mut |cursor| {
                cursor.open(|_, shape| match shape {
                    Shape::Cell(cell) if cell.id.position == position => {
                        cell_refs.push(cell.cell_ref())
                    }
                    _ => {}
                })
            });
        }
        self.0.cells.verified(&cell_refs, &mut |_, node| is_lost.push(node.is_none()))?;
        Ok(cell_refs.into_iter().zip(is_lost).filter(|it| it.1).map(|it| it.0).collect())
    }
}
