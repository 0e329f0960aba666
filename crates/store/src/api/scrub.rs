//! Damage: a slow scrub at all times, a quick search once any has been met, and its repair.
//!
//! A disk that spoiled one cell has usually spoiled others, and those stay unnoticed until they are
//! read. So the whole head is read, a slice at a time, until a lap ends without any damage. A
//! damaged cell becomes a hole, which the fill then fetches like any other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use kestrel_trie::{Key, Position};
use parking_lot::Mutex;

use super::Store;
use crate::cores::Cores;
use crate::draft::{Draft, Target, collides};
use crate::error::{Error, Result};
use crate::files::{CellFile, Name, or_unopened};
use crate::keys::{Edge, Keys, below};
use crate::log::Segment;
use crate::params::SCRUB_SLICE_BYTES;
use crate::path_log::has_damaged_head;
use crate::piece::Piece;
use crate::read::audit::{Report, audit};
use crate::run::Outline;
use crate::tree::{CellRef, Reach, Shape, Snapshot};

#[derive(Default)]
pub(super) struct Scrub {
    /// The damaged reads that came before the last whole lap began.
    settled: AtomicU64,
    lap: Mutex<Option<Lap>>,
    /// Counts the files that the slow scrub has read.
    scrubbed_files: AtomicUsize,
    /// The keys that the slow scrub has passed since they were last sealed. It read only their pieces from
    /// the device, so their other cells are checked once they are sealed.
    pub passed: Mutex<Keys>,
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
    fn name(&self) -> String {
        match self {
            Self::Segment(segment, _) => segment.name(),
            Self::Run(run) => run.name.to_string(),
        }
    }
}

impl Store {
    /// Whether damage was met, and the search for more has yet to end. Until then
    /// [`Self::is_complete`] speaks only of what is known.
    pub fn is_suspect(&self) -> bool {
        self.0.cells.damaged_reads.load(Relaxed) != self.0.scrub.settled.load(Relaxed)
    }

    /// Hashes about so many bytes of the head's cells, starting at the key `from`. From the device it also
    /// reads the pieces that begin among those keys or have lost a file, and one file that a restart would
    /// read. So rot is found where nobody else reads. Returns where to go on next time, which wraps round.
    pub fn scrub(&self, from: Key, bytes: usize) -> Result<Key> {
        let Some(head) = self.snapshot().filter(|_| !self.is_opening()) else { return Ok(from) };
        let next = audit(&self.0.cells, &head, from, bytes, &mut Report::default());
        let passed = Edge::Before(from)..next.map_or(Edge::End, Edge::Before);
        self.0.scrub.passed.lock().extend(Some(passed).filter(|it| !it.is_empty()));
        let (pieces, listed) = (self.pieces(Position::ROOT), self.0.files.disk.list()?);
        let listed = BTreeSet::from_iter(listed);
        for piece in pieces {
            let first = piece.position().first_key();
            let has_its_turn = from <= first && next.is_none_or(|next| first < next);
            // No read would show that, since the store still has the file open.
            let has_lost_a_file = piece.sound() == piece.claimed()
                && piece.files().iter().any(|name| !listed.contains(name));
            if has_its_turn || has_lost_a_file {
                self.check_if_kept(&piece)?;
            }
        }

        let _maintenance = self.0.maintenance.lock();
        let (needed, turn) = (self.needed(), self.0.scrub.scrubbed_files.fetch_add(1, Relaxed));
        if let Some(at) = turn.checked_rem(needed.len()) {
            self.check_file(&needed[at])?;
        }
        Ok(next.unwrap_or(Position::ROOT.first_key()))
    }

    /// Reads and hashes all of the head. From the device it also reads every piece, and all else that a
    /// restart needs. [`Self::maintain`] then repairs at once what this has found.
    pub fn check(&self) -> Result<Report> {
        let (mut report, mut next) = (Report::default(), Some(Position::ROOT.first_key()));
        let Some(head) = self.snapshot().filter(|_| !self.is_opening()) else { return Ok(report) };
        while let Some(from) = next {
            next = audit(&self.0.cells, &head, from, 16 * SCRUB_SLICE_BYTES, &mut report);
        }
        let mut damaged = BTreeSet::new();
        for piece in self.pieces(Position::ROOT) {
            damaged.extend(self.check_if_kept(&piece)?);
        }
        damaged.extend(self.check_logged_paths()?);
        let _maintenance = self.0.maintenance.lock();
        for file in self.needed() {
            damaged.extend((!self.check_file(&file)?).then(|| file.name()));
        }
        damaged.extend(self.check_unsealed_heaps()?);
        if !damaged.is_empty() {
            self.0.writer.lock().hurry();
        }
        Ok(Report { damaged_files: Vec::from_iter(damaged), ..report })
    }

    /// Returns the files of the log of paths that are damaged, or cannot be opened.
    fn check_logged_paths(&self) -> Result<Vec<String>> {
        let (mut slices, mut buffer) = (self.0.logged.log.lock().log.slices(), Vec::new());
        slices.retain(|(file, slice)| slice.read(file, &mut buffer).is_none());
        let mut damaged = Vec::from_iter(self.0.logged.log.lock().log.files().cloned());
        damaged.retain(|file| has_damaged_head(file));
        damaged.extend(slices.into_iter().map(|(file, _)| file));
        let mut unread = self.0.logged.unread.lock().clone();
        unread.retain(|file| self.0.files.disk.open(&file.name.to_string()).is_err());
        damaged.extend(unread);
        if !damaged.is_empty() && self.0.files.is_away() {
            return Err(Error::DiskAway);
        }
        Ok(damaged.iter().map(|file| file.name.to_string()).collect())
    }

    /// Cells that no piece has are checked by the checksums in their frames. Returns the heaps that fail.
    fn check_unsealed_heaps(&self) -> Result<Vec<String>> {
        let (files, mut used, mut damaged) = (&self.0.files, BTreeMap::new(), Vec::new());
        let top = self.0.writer.lock().stored.top.clone();
        top.each_range(Position::ROOT, &mut |_, index| {
            used.extend(index.files().map(|file| (file.name, file.clone())))
        });
        let of_paths = Vec::from_iter(self.0.logged.log.lock().log.files().map(|file| file.name));
        for needed in self.needed() {
            let Needed::Segment(segment, _) = needed else { continue };
            let frames = segment.read(&*or_unopened(files.disk.open(&segment.name())));
            for span in frames.iter().flat_map(|frame| &frame.spans) {
                if let Some(heap) = used.get(&Name::Heap(span.heap)).filter(|it| !it.is_rotten())
                    && span.intact_in(files).is_none()
                {
                    if files.is_away() {
                        return Err(Error::DiskAway);
                    }
                    heap.mark_rotten();
                    damaged.push(heap.name.to_string());
                }
                // A frame shows that the last record of such a file was not just torn.
                let name = Name::Paths(!span.heap);
                if of_paths.contains(&name)
                    && span.intact_in(files).is_none()
                    && files.get(name).is_some()
                {
                    damaged.push(name.to_string());
                }
            }
        }
        Ok(damaged)
    }

    /// Returns the files of a piece that are found damaged. It may have been replaced since it was listed.
    fn check_if_kept(&self, piece: &Piece) -> Result<BTreeSet<String>> {
        let _maintenance = self.0.maintenance.lock();
        let is_kept = self.0.shelf.lock().has(piece);
        if is_kept { self.check_piece(piece).ok_or(Error::DiskAway) } else { Ok(BTreeSet::new()) }
    }

    fn needed(&self) -> Vec<Needed> {
        let writer = self.0.writer.lock();
        let (start, top) =
            (writer.log.last.map_or(0, |last| last.start), writer.stored.top.clone());
        let segments = writer.log.segments.iter().filter(|segment| segment.end > start);
        let segments: Vec<_> = segments.map(|segment| Needed::Segment(*segment, start)).collect();
        drop(writer);
        let mut runs = BTreeMap::new();
        top.each_range(Position::ROOT, &mut |_, index| {
            runs.extend(index.origin.clone().map(|run| (run.name, run)))
        });
        segments.into_iter().chain(runs.into_values().map(Needed::Run)).collect()
    }

    /// Whether the device has what a restart needs of it. If not, merges will make it needless.
    fn check_file(&self, needed: &Needed) -> Result<bool> {
        let (files, file) = (&self.0.files, needed.name());
        let on_device = or_unopened(files.disk.open_on_device(&file));
        let is_sound = match needed {
            Needed::Segment(segment, start) => segment.is_whole(&*on_device, *start),
            Needed::Run(run) => Outline::read(&CellFile::new(run.name, on_device))
                .is_some_and(|outline| outline.has_sound_hashes),
        };
        if is_sound {
            return Ok(true);
        }
        if files.is_away() {
            return Err(Error::DiskAway);
        }
        tracing::warn!(file, "a file of the state is damaged, and will be replaced");
        match needed {
            Needed::Run(run) => run.mark_rotten(),
            Needed::Segment(segment, _) => self.0.writer.lock().merge_past(segment.first),
        }
        Ok(false)
    }

    /// Does a slice of the search, and returns whether there was one to do.
    pub(super) fn search_for_damage(&self) -> bool {
        let (cells, mut lap) = (&self.0.cells, self.0.scrub.lap.lock());
        let Some(head) = self.snapshot().filter(|_| self.is_suspect()) else { return false };
        let Lap { damaged_before, next } = lap.take().unwrap_or_else(|| {
            // They keep files that the head no longer reads. One that is known to be damaged is left
            // out, since each check of it would begin another lap.
            let pieces = self.pieces(Position::ROOT);
            pieces.iter().filter(|it| it.sound() == it.claimed()).for_each(Piece::doubt);
            let damaged_before = cells.damaged_reads.load(Relaxed);
            Lap { damaged_before, next: Position::ROOT.first_key() }
        });
        match audit(cells, &head, next, SCRUB_SLICE_BYTES, &mut Report::default()) {
            Some(next) => *lap = Some(Lap { damaged_before, next }),
            None => self.0.scrub.settled.store(damaged_before, Relaxed),
        }
        if !self.is_suspect() {
            self.0.writer.lock().is_suspect = false;
            let _ = cells.trusted_from.compare_exchange(u64::MAX, *head.sequence, Relaxed, Relaxed);
        }
        true
    }

    /// Writes an empty frame if the last one is out of date. On a halted chain no other would come.
    pub(super) fn renew_header(&self) -> Result<()> {
        let mut writer = self.0.writer.lock();
        let Some(head) = self.head().filter(|_| writer.has_stale_header()) else {
            return Ok(());
        };
        let target = Target::bare(head.root());
        self.write_frame(&mut writer, head.height(), target, Draft::default(), Cores::ONE)?;
        self.publish_head(&writer);
        Ok(())
    }

    /// Turns the damaged cells that readers met into holes, so that the fill sees them. While
    /// the device is away they wait, and are tried again once it is back.
    pub(super) fn damage_to_holes(&self) -> Result<()> {
        let (files, cells) = (&self.0.files, &self.0.cells);
        while !cells.damaged.lock().is_empty() && !self.is_opening() && self.head().is_some() {
            if files.was_away() || files.is_away() {
                break;
            }
            // Two statements, so that the first lock is released before the writer's is taken.
            let damaged = cells.damaged.lock().clone();
            let watch = self.0.watches.begin(|| self.0.writer.lock().stored.clone());
            let lost = self.still_damaged(&watch.snapshot, &damaged);
            if !lost.is_empty() && files.is_away() {
                break;
            }
            let keys = Keys::from_iter(lost.iter().map(|cell_ref| below(cell_ref.id.position)));
            self.pieces(Position::ROOT).iter().for_each(|piece| piece.doubt_for(&keys));
            cells.damaged_reads.fetch_add(lost.len() as u64, Relaxed);
            let draft = self.drafter(Cores::ONE).holes(&lost)?;

            let mut writer = self.0.writer.lock();
            let Some(head) = self.head() else { break };
            if !collides(&draft.records, &watch.frames()) {
                let target = Target::bare(head.root());
                writer.backed = None;
                self.write_frame(&mut writer, head.height(), target, draft, Cores::ONE)?;
                self.publish_head(&writer);
                cells.damaged.lock().retain(|position| !damaged.contains(position));
                break;
            }
        }
        Ok(())
    }

    /// The damage may have been in an old version, so the head's cells there are read again.
    fn still_damaged(&self, head: &Snapshot, at: &BTreeSet<Position>) -> Vec<CellRef> {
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
        self.0.cells.verified(&cell_refs, &mut |_, node| is_lost.push(node.is_none()));
        cell_refs.into_iter().zip(is_lost).filter(|it| it.1).map(|it| it.0).collect()
    }
}
