//! Sending paths to the [log of paths](crate::path_log), and folding that into the cells.

use std::borrow::Borrow;
use std::sync::Arc;
use std::time::Instant;

use kestrel_trie::{Fragment, Position};
use parking_lot::Mutex;

use super::{Shared, Store};
use crate::commit::Writer;
use crate::cores::Cores;
use crate::cut::{BySlot, cut, top_from};
use crate::draft::{Target, collides};
use crate::error::{Error, Result};
use crate::files::{CellFile, Name};
use crate::merge::Caller;
use crate::params::{DRAFTS_A_FOLD, SPARSE_CELL_SHARE, TURNS_WITHOUT_PATHS};
use crate::path_log::recurrence::Recurrence;
use crate::path_log::{PathLog, Written};
use crate::read::extract;
use crate::read::region::stored_share;
use crate::selection::Limit;
use crate::share::Share;
use crate::slots::{SLOT_DEPTH, SLOTS, Slots, each_top, slots_at, top_of};
use crate::tree::{Cursor, Reach, Snapshot};

/// The log, and all that decides what goes into it.
pub(super) struct Logged {
    /// Whoever holds this may close a slot, and holds it until the frame that does so is written.
    pub log: Mutex<Held>,
    roles: Mutex<Roles>,
    /// Whoever holds one of these may fold that slot.
    folding: Vec<Mutex<()>>,
    /// The parts that an opening has had to leave out, oldest first.
    pub unread: Mutex<Vec<Arc<CellFile>>>,
}

/// No slot has both.
#[derive(Clone, Copy, Default)]
struct Roles {
    /// An import has opened them for good.
    claimed: Slots,
    /// They are closed, or a change under way may be closing them.
    closing: Slots,
}

#[derive(Default)]
pub(super) struct Held {
    pub log: PathLog,
    /// For how many idle turns folding may yet be put off, unless another large change comes.
    patience: u32,
    recurrence: Recurrence,
    /// Kept from record to record, since fresh memory costs more than to fill it.
    buffer: Vec<u8>,
}

impl Default for Logged {
    fn default() -> Self {
        let (log, roles, unread) = Default::default();
        Self { log, roles, unread, folding: (0..SLOTS).map(|_| Mutex::default()).collect() }
    }
}

/// What is left of a change for the cells, once the rest is written to the log.
pub(super) struct Cut {
    pub pieces: Vec<Fragment>,
    pub logged: Slots,
    pub written: Written,
}

impl Store {
    /// [`Self::import`] for the paths of queries, which has no effect on later blocks. Where the log of paths
    /// has others they go there too, and then count only once they are [folded](Self::fold).
    pub fn keep_paths<P: Borrow<Fragment>>(&self, pieces: &[P]) -> Result<()> {
        self.keep(pieces, false)
    }

    /// The same for those of a block that was not executed. If they are many, they are logged like any block's.
    pub fn keep_witness<P: Borrow<Fragment>>(&self, pieces: &[P]) -> Result<()> {
        self.keep(pieces, true)
    }

    fn keep<P: Borrow<Fragment>>(&self, pieces: &[P], may_close: bool) -> Result<()> {
        let pieces: Vec<&Fragment> = pieces.iter().map(Borrow::borrow).collect();
        if self.defer(&pieces) {
            return Ok(());
        }
        self.make_room(Caller::Import)?;
        loop {
            let mut held = self.0.logged.log.lock();
            let Some(head) = self.head() else { return Ok(()) };
            let target = Target { pieces: &pieces, ..Target::bare(head.root()) };
            let mut logged = Slots::default();
            if let Some(cut) = self.log_paths(&mut held, head.height(), target, may_close)? {
                let mut writer = self.0.writer.lock();
                writer.log.sync_too(&cut.written.extent.heap.handle);
                writer.has_paths = true;
                drop(writer);
                self.add_paths(&mut held, cut.written);
                drop(held);
                logged = cut.logged;
                self.add_to_head(&Vec::from_iter(&cut.pieces), logged)?;
            } else {
                drop(held);
                self.add_to_head(&pieces, logged)?;
            }
            // A block may have closed a slot meanwhile, and so have hidden the holes that these fill.
            let closed = self.0.logged.log.lock().log.closed();
            let was_missed = |slot| closed.contains(slot) && !logged.contains(slot);
            if !BySlot::new(target).touched().iter().any(was_missed) {
                return Ok(());
            }
        }
    }

    /// Moves the oldest paths from their log into cells, for up to about 0.1 s, and returns whether there may
    /// be more. [`Self::maintain`] does that while the log is long, and once large changes have stopped.
    pub fn fold(&self) -> Result<bool> {
        self.fold_at(Position::ROOT)
    }

    /// Folds on all cores until the log is empty, or up to about the `deadline`. A release without that log
    /// finds only what has been folded.
    pub fn fold_all(&self, deadline: Option<Instant>) -> Result<()> {
        let fold = |slot: &u8| {
            while deadline.is_none_or(|it| Instant::now() < it) && self.fold_at(top_of(*slot))? {}
            Ok(())
        };
        let closed = Vec::from_iter(self.0.logged.log.lock().log.closed().iter());
        Cores::share(closed.len(), |cores| cores.map(&closed, fold)).into_iter().collect()
    }

    /// Whether the log may have paths below `position`. It never waits.
    pub fn is_logging_paths_at(&self, position: Position) -> bool {
        let closing = self.0.logged.roles.lock().closing;
        slots_at(position).any(|slot| closing.contains(slot))
    }

    /// [`Self::fold`] for the 256ths of the keys that reach below `position`.
    pub fn fold_at(&self, position: Position) -> Result<bool> {
        let oldest = self.0.logged.log.lock().log.oldest(slots_at(position));
        let Some(slot) = oldest else { return Ok(false) };
        if self.is_opening() || self.head().is_none() {
            return Ok(false);
        }
        match self.make_room(Caller::Import).and_then(|()| self.fold_slot(slot)) {
            Err(Error::DiskAway) => Ok(false),
            folded => folded,
        }
    }

    /// Counts a turn of maintenance that had nothing else to do.
    pub(super) fn is_folding_due(&self) -> bool {
        let stored = self.snapshot().map_or(0, |head| head.top.sizes.bases);
        let Held { log, patience, recurrence, .. } = &mut *self.0.logged.log.lock();
        let is_due = *patience == 0
            || log.bytes() > self.0.config.most_logged_bytes(stored, recurrence.is_high());
        *patience -= u32::from(!is_due);
        is_due
    }

    /// Reads the log, for a store whose `writer` has just been recovered.
    pub(super) fn open_paths(&self, names: &[Name], writer: &mut Writer) -> Result<()> {
        let (files, last) = (&self.0.files, writer.log.last);
        let (sequence, height) = (*writer.stored.sequence, last.map_or(u64::MAX, |it| it.height));
        let is_unread =
            |it: &Arc<CellFile>| it.is_rotten() || names.contains(&Name::Unread(it.name.number()));
        let all = names.iter().filter(|name| matches!(name, Name::Paths(_)));
        let (unread, sound): (Vec<_>, _) =
            all.filter_map(|name| files.get(*name)).partition(is_unread);
        let (mut log, flaws) = PathLog::open(sound, sequence, height);
        if (flaws.has_gap || !unread.is_empty()) && files.is_away() {
            return Err(Error::DiskAway);
        }
        unread.iter().for_each(|file| log.break_at(file));
        self.set_aside(unread, names);
        // A process that was killed may not have synced them.
        log.files().for_each(|file| writer.log.sync_too(&file.handle));
        // Cells are newer than the log if a note is lost, or a build without this log has run since.
        let (closed, mut newer) = (log.closed(), Vec::new());
        let was_heeded = last.is_none_or(|last| last.heeds_paths);
        for slot in closed.iter() {
            let (reach, top) =
                (if was_heeded { Reach::Current } else { Reach::Stale }, &mut |it: Cursor<'_>| {
                    (it.id(), it.missing())
                });
            let Some((id, missing)) = writer.stored.root().seek(top_of(slot), reach, top) else {
                continue;
            };
            let is_other = Some(id.hash) != log.newest_hash(slot);
            if missing == Share::NONE {
                log.forget(slot);
            } else if is_other && (missing != Share::ALL || !was_heeded) {
                newer.push((slot, id.hash));
            }
        }
        if (flaws.has_void_record || !newer.is_empty() || log.closed() != closed)
            && let Err(error) = log.overrule(files, (sequence, height), &newer)
        {
            tracing::warn!(%error, "cannot write to the log of paths");
        }
        let reported = last.map(|last| last.missing).filter(|it| *it != Share::NONE);
        let is_hidden = |it: &Share| *it < writer.stored.top.missing && !writer.is_suspect;
        (writer.backed, writer.has_paths) = (reported.filter(is_hidden), !log.is_empty());
        let mut status = self.0.status.lock();
        (status.backed, status.path_bytes) = (writer.backed, log.bytes());
        drop(status);
        self.0.logged.roles.lock().closing = log.closed();
        *self.0.logged.log.lock() = Held { log, patience: TURNS_WITHOUT_PATHS, ..Held::default() };
        Ok(())
    }

    /// Marks the `unread` parts, since the notes to come will pass them as if they had been folded.
    fn set_aside(&self, unread: Vec<Arc<CellFile>>, names: &[Name]) {
        let files = &self.0.files;
        let marks = Vec::from_iter(unread.iter().map(|file| Name::Unread(file.name.number())));
        for mark in marks.iter().filter(|mark| !names.contains(mark)) {
            let error = files.create(*mark).and_then(|_| files.sync_names()).err();
            tracing::warn!(%mark, ?error, "some logged paths cannot be read, and will be tried again");
        }
        let is_left_over = |name: &&Name| matches!(name, Name::Unread(_)) && !marks.contains(name);
        names.iter().filter(is_left_over).for_each(|name| files.remove(name));
        *self.0.logged.unread.lock() = unread;
    }

    /// Takes the paths of the newest unread part that opens by now, and returns whether there was one.
    pub(super) fn read_unread(&self) -> Result<bool> {
        let (files, mut unread) = (&self.0.files, self.0.logged.unread.lock());
        for at in (0..unread.len()).rev() {
            let name = unread[at].name;
            // Until the older slices are folded, each opening must learn of the gap after them.
            if self.0.logged.log.lock().log.files().any(|file| file.name < name) {
                continue;
            }
            match files.disk.open(&name.to_string()).map(|handle| CellFile::new(name, handle)) {
                _ if self.is_complete() => {}
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                Ok(file) if !file.is_rotten() => {
                    for (pieces, is_whole) in PathLog::all_in(&file) {
                        if !is_whole && files.is_away() {
                            return Ok(false);
                        }
                        self.keep_paths(&pieces)?;
                    }
                    self.flush()?;
                }
                _ => continue,
            }
            // The next opening removes its mark.
            unread.remove(at);
            return Ok(true);
        }
        Ok(false)
    }

    /// Writes to the log those paths of a change that belong there. `None` if the cells are to get all.
    pub(super) fn log_paths(
        &self,
        held: &mut Held,
        height: u64,
        target: Target<'_>,
        may_close: bool,
    ) -> Result<Option<Cut>> {
        let Shared { config, files, cells, .. } = &*self.0;
        let (old, Held { log, patience, recurrence, buffer, .. }) = (self.stored(), held);
        if target.update.is_some() && old.top.missing == Share::NONE {
            // The block goes into cells, and no older slice may be folded over it.
            if !log.is_empty() {
                log.closed().iter().for_each(|slot| log.forget(slot));
                self.0.logged.roles.lock().closing = Slots::default();
                self.note_folded(log, &mut self.0.writer.lock())?;
            }
            return Ok(None);
        }
        let by_slot = BySlot::new(target);
        let (closed, claimed) = (log.closed(), self.0.logged.roles.lock().claimed);
        let (logged, is_small) =
            by_slot.to_log(closed, |slot| !may_close || is_kept(&old, claimed, slot));
        let mut roles = self.0.logged.roles.lock();
        let logged = Slots::from_iter(logged.iter().filter(|slot| !roles.claimed.contains(*slot)));
        roles.closing = closed.iter().chain(logged.iter()).collect();
        drop(roles);
        if !is_small {
            *patience = TURNS_WITHOUT_PATHS;
        }
        if logged.is_empty() {
            return Ok(None);
        }
        recurrence
            .add(target.update.into_iter().flat_map(|it| it.after().leaves()).map(|it| &it.key));
        let stored = extract::subtree(cells, &old, Position::ROOT, Limit::Levels(SLOT_DEPTH));
        let after = target.update.map(|update| update.after().cut(SLOT_DEPTH, |_| false));
        let pieces =
            target.pieces.iter().copied().chain(&after).chain(stored.iter().map(|it| &it.0));
        let entries = by_slot.encode(logged, &top_from(target.root, pieces), log, buffer);
        let written = log.write(files, height, entries, buffer, config.file_bytes)?;
        let pieces = target.pieces.iter().filter_map(|piece| cut(piece, logged)).collect();
        Ok(Some(Cut { pieces, logged, written }))
    }

    /// The record counts from now on.
    pub(super) fn add_paths(&self, held: &mut Held, written: Written) {
        held.log.add(written);
        self.0.status.lock().path_bytes = held.log.bytes();
    }

    /// Opens for good each slot in which the `pieces` reveal anything, and first folds what it has.
    pub(super) fn claim(&self, pieces: &[&Fragment]) -> Result<()> {
        let (Logged { log, roles, .. }, mut wanted) = (&self.0.logged, Slots::default());
        for piece in pieces {
            each_top(piece, &mut |at, _| slots_at(at).for_each(|slot| wanted.insert(slot)));
        }
        let try_to_claim = |slot| {
            let Roles { claimed, closing } = &mut *roles.lock();
            (!closing.contains(slot)).then(|| claimed.insert(slot)).is_some()
        };
        for slot in wanted.iter() {
            while !try_to_claim(slot) {
                if !self.fold_slot(slot)? {
                    // The change that was closing it has failed.
                    let held = log.lock();
                    roles.lock().closing = held.log.closed();
                }
            }
        }
        Ok(())
    }

    /// Folds the oldest slices of `slot`, and returns whether it had any.
    fn fold_slot(&self, slot: u8) -> Result<bool> {
        let Shared { config, files, logged, watches, .. } = &*self.0;
        let _folding = logged.folding[usize::from(slot)].lock();
        let Some(batch) = logged.log.lock().log.batch(slot, config.fold_bytes()) else {
            return Ok(false);
        };
        let (pieces, is_whole) = batch.read();
        if !is_whole && files.is_away() {
            return Err(Error::DiskAway);
        }
        let (pieces, drafter) = (Vec::from_iter(&pieces), self.drafter(Cores::ONE));
        let draft = |old: &Snapshot| drafter.fold(old, top_of(slot), batch.hash, &pieces);

        // Each block changes the slot's top. This thread may be slow, so blocks wait only for its last try.
        let mut tries = 1..DRAFTS_A_FOLD;
        let (mut held, mut writer, draft) = loop {
            let watch = watches.begin(|| self.0.writer.lock().stored.clone());
            let drafted = tries.next().map(|_| draft(&watch.snapshot)).transpose()?;
            let (held, writer) = (logged.log.lock(), self.0.writer.lock());
            match drafted {
                _ if !held.log.has(&batch) => return Ok(true),
                Some(it) if collides(&it.records, &watch.frames()) => {}
                Some(it) => break (held, writer, it),
                None => {
                    let drafted = draft(&writer.stored)?;
                    break (held, writer, drafted);
                }
            }
        };
        let head = self.head().expect("a store never loses its head");
        self.write_frame(&mut writer, head.height(), Target::bare(head.root()), draft, Cores::ONE)?;
        held.log.remove(&batch);
        logged.roles.lock().closing = held.log.closed();
        if !is_whole {
            tracing::warn!(slot, "some logged paths are damaged, and will be fetched again");
            writer.backed = None;
        }
        if held.log.is_empty() {
            held.buffer = Vec::new();
        }
        self.publish_head(&writer);
        self.note_folded(&mut held.log, &mut writer).map(|()| true)
    }

    fn note_folded(&self, log: &mut PathLog, writer: &mut Writer) -> Result<()> {
        writer.has_paths = !log.is_empty();
        let noted = log.note(&self.0.files, *writer.stored.sequence);
        self.0.status.lock().path_bytes = log.bytes();
        writer.log.sync_too(&noted?.handle);
        Ok(())
    }
}

fn is_kept(head: &Snapshot, claimed: Slots, slot: u8) -> bool {
    let held = || head.root().seek(top_of(slot), Reach::Stale, &mut |it| it.missing().held());
    let is_stored = || {
        held() >= Some(SPARSE_CELL_SHARE) || stored_share(head, top_of(slot)) >= SPARSE_CELL_SHARE
    };
    claimed.contains(slot) || !head.top.is_bare() && is_stored()
}
