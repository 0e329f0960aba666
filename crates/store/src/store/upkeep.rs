//! Durability, pruning and repair.
//!
//! Every link knows the oldest batch below it, so the start of the log can go as soon as no held
//! root reaches back to it. Pages that stay alive are moved to the end a slice at a time, at a
//! pace set by how much is written. Nothing keeps a list of dead pages, so none can be forgotten,
//! and a mistake in the pace costs disk but never data.

use std::sync::atomic::Ordering::Relaxed;

use parking_lot::MutexGuard;

use super::{Saved, Store, Synced, Writer};
use crate::catalog::Note;
use crate::error::Result;
use crate::log::{PageKey, Stamp};
use crate::root::Root;
use crate::write::draft::Draft;
use crate::write::rewrite::{mend, relocate};

/// Bytes moved for every hundred written. The head then spreads over three times its size.
const PACE_PERCENT: i64 = 50;
/// Nothing is moved while the head spreads over less than this percentage of its size.
const EASY_PERCENT: u64 = 125;
/// The same while it has holes, and its node has better things to do.
const FILLING_PERCENT: u64 = 250;
/// Past this, pages are moved whatever the pace.
const URGENT_PERCENT: u64 = 400;
/// Blocks between checkpoints. They are durable elsewhere, and replayed after a power cut.
const CHECKPOINT_BLOCKS: u64 = 2;
/// Recovery never has to read much more than so many segments' worth.
const UNSYNCED_SEGMENTS: u64 = 8;

impl Writer {
    pub(super) fn earn(&mut self, written: usize) {
        self.credit += written as i64 * PACE_PERCENT / 100;
    }
}

impl Store {
    /// Does a slice of syncing, pruning and repair, of a few milliseconds' CPU, and returns whether
    /// there may be more. Call it until it says no, at least once a block, on a thread that can
    /// wait.
    pub fn maintain(&self) -> Result<bool> {
        {
            let mut last = self.0.checkpoint.lock();
            if self.is_checkpoint_due(*last) {
                return self.checkpoint(&mut last).map(|()| true);
            }
        }
        let mut writer = self.0.writer.lock();
        let more = self.mend(&mut writer).and_then(|()| self.move_oldest(&mut writer));
        // A caller in a loop must not overtake a finalization that is waiting.
        MutexGuard::unlock_fair(writer);
        let more = more? | self.scrub()?;
        // Unlike blocks, what a fill brought is not durable anywhere else on this machine.
        if !more && self.progress() > self.saved().share {
            self.checkpoint(&mut self.0.checkpoint.lock())?;
        }
        Ok(more)
    }

    /// Has the kernel cache the newest `most` bytes of the store, and returns when it has.
    ///
    /// After a power cut every page of every block is a read of its own, for hundreds of blocks.
    /// Read in order, the same pages take seconds. It holds no lock, and is cheap if they are
    /// cached.
    pub fn warm_up(&self, most: u64) -> Result<()> {
        self.0.pages.log.warm_up(most)
    }

    /// Makes everything so far survive a power cut.
    pub fn flush(&self) -> Result<()> {
        let staged = self.0.catalog.read().staged.clone();
        let witnesses: Vec<_> = staged.iter().filter_map(|it| Some(it.staged()?.before)).collect();
        if !witnesses.is_empty() && !self.is_complete() {
            self.import(&witnesses)?;
        }
        self.checkpoint(&mut self.0.checkpoint.lock())
    }

    /// What every change starts with: bounding what is unsynced, the lock, and any repair.
    pub(super) fn begin(&self) -> Result<MutexGuard<'_, Writer>> {
        if self.is_far_from_checkpoint() {
            self.checkpoint(&mut self.0.checkpoint.lock())?;
        }
        let mut writer = self.0.writer.lock();
        self.mend(&mut writer)?;
        Ok(writer)
    }

    pub(super) fn is_far_from_checkpoint(&self) -> bool {
        self.0.pages.log.unsynced_bytes() > UNSYNCED_SEGMENTS * self.0.config.segment_bytes
    }

    fn is_checkpoint_due(&self, last: Option<Synced>) -> bool {
        let log = &self.0.pages.log;
        let worth_it = match (last, self.note()) {
            (Some(Synced { height, complete }), Some(note)) => {
                note.height.abs_diff(height) >= CHECKPOINT_BLOCKS
                    || note.head.is_complete() != complete
                    || log.unsynced_bytes() > 2 * self.0.config.segment_bytes
            }
            _ => true,
        };
        (worth_it && log.unsynced_bytes() > 0)
            || log.has_segment_before(self.floor(&mut self.0.writer.lock()))
    }

    /// Writers wait only while the state to record is picked, not while it is synced.
    fn checkpoint(&self, last: &mut Option<Synced>) -> Result<()> {
        let log = &self.0.pages.log;
        let mut writer = self.0.writer.lock();
        let (tail, floor) = (log.tail(), self.floor(&mut writer));
        let notes = self.0.catalog.read().encode();
        let head = self
            .note()
            .map(|note| Synced { height: note.height, complete: note.head.is_complete() });
        let saved = Saved { share: self.progress(), complete: head.is_some_and(|it| it.complete) };
        drop(writer);
        log.checkpoint(tail, notes, floor)?;
        *self.0.saved.lock() = saved;
        *last = head;
        Ok(())
    }

    /// No root that is held now, or can be made from those, has a page before this.
    fn floor(&self, writer: &mut Writer) -> Stamp {
        writer.pins.floor().unwrap_or(self.0.pages.log.tail().stamp)
    }

    /// Moves one slice from the start of the log to its end, if the pace allows. Returns whether
    /// it did.
    fn move_oldest(&self, writer: &mut Writer) -> Result<bool> {
        let Some(mut note) = self.note() else { return Ok(false) };
        let (tail, live) =
            (self.0.pages.log.tail().stamp, note.roots().map(Root::bytes).sum::<u64>());
        // A joiner's head is small beside the kept versions, which hold their part of the log
        // anyway.
        let (easy, least) = match note.head.is_complete() {
            true => (EASY_PERCENT, 0),
            false => (FILLING_PERCENT, self.window_bytes(tail)),
        };
        let segment = self.0.config.segment_bytes;
        let reach = |percent: u64| tail.before((live * percent / 100).max(least) + segment);
        let roots = std::iter::once(&mut note.head).chain(&mut note.salvage);
        let linked = roots.filter_map(|root| Some((root.link()?, root)));
        let oldest = linked.min_by_key(|(link, _)| link.oldest);
        let Some((link, root)) = oldest.filter(|(link, _)| link.oldest < reach(easy)) else {
            writer.credit = 0;
            return Ok(false);
        };
        if writer.credit <= 0 && link.oldest >= reach(URGENT_PERCENT) {
            return Ok(false);
        }
        let mut draft = Draft::new(&self.0.pages);
        *root = Root::new(root.id().hash, relocate(&mut draft, root.id(), link, reach(easy))?);
        let moved = draft.size();
        self.commit(writer, draft, note, None)?;
        writer.credit = (writer.credit - moved as i64).max(-(moved as i64));
        self.0.moved_bytes.fetch_add(moved as u64, Relaxed);
        Ok(true)
    }

    /// What was written since the oldest kept version.
    fn window_bytes(&self, tail: Stamp) -> u64 {
        let oldest = self.0.catalog.read().kept.iter().find_map(|(_, root)| root.link());
        oldest.map_or(0, |link| tail.bytes_since(link.stamp))
    }

    /// Turns the damaged pages that readers met into holes, durably, so that the fill sees them.
    pub(super) fn mend(&self, writer: &mut Writer) -> Result<()> {
        let damaged = self.0.pages.damaged();
        let Some(old) = self.note().filter(|_| !damaged.is_empty()) else { return Ok(()) };
        let mut note = Note { head: self.without(&old.head, &damaged)?, ..old.clone() };
        if !note.head.is_complete() && note.salvage.is_empty() {
            // The pages below a lost one are sound, and an earlier version may still lead to them.
            let catalog = self.0.catalog.read();
            let mut earlier = catalog.kept.iter().rev().map(|(_, root)| root);
            note.salvage.extend(earlier.find(|root| root.link() != old.head.link()).cloned());
        }
        for root in &mut note.salvage {
            *root = self.without(root, &damaged)?;
        }
        if !note.roots().map(Root::link).eq(old.roots().map(Root::link)) {
            self.commit(writer, Draft::new(&self.0.pages), note, None)?;
        }
        self.0.pages.forget_damaged(&damaged);
        Ok(())
    }

    /// `root` with no link to any of `damaged`.
    ///
    /// It is a batch of its own, because two roots may each make a page for the same node.
    fn without(&self, root: &Root, damaged: &[PageKey]) -> Result<Root> {
        let Some(link) = root.link() else { return Ok(root.clone()) };
        let mut draft = Draft::new(&self.0.pages);
        let mended = mend(&mut draft, root.id(), link, damaged)?;
        if mended.is_some_and(|mended| mended != link) {
            self.append(draft, &[])?;
        }
        Ok(Root::new(root.id().hash, mended))
    }
}
