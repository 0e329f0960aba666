//! Making pieces, checking them, and deleting those that newer ones have replaced.
//!
//! All but the public calls need the lock of maintenance, or a store that is opening.

use std::collections::BTreeSet;

use kestrel_trie::{Fragment, Lookup, Position};

use super::{Shared, Store};
use crate::commit::Restorable;
use crate::cores::Cores;
use crate::error::Result;
use crate::files::{Name, SealName, Trust};
use crate::keys::{self, Keys, without};
use crate::params::{MOST_FILES_A_STATE, SEALS_A_THREAD};
use crate::piece::Piece;
use crate::seal::{self, pages};
use crate::share::Share;
use crate::shelf::schedule::{complete_keys, is_worth_sealing};
use crate::shelf::{Sealed, Shelved};
use crate::tree::Snapshot;

impl Store {
    /// Its pieces that overlap `within`, newest first. They are there while it opens, and without a head.
    pub fn pieces(&self, within: Position) -> Vec<Piece> {
        self.0.shelf.lock().pieces(within).cloned().collect()
    }

    /// What its pieces come to. While it opens, only their heights are known.
    pub fn sealed(&self) -> Sealed {
        self.0.shelf.lock().sealed
    }

    /// Whether some piece may be less sound than [`Self::sealed`] says, and is about to be checked.
    pub fn doubts_its_pieces(&self) -> bool {
        self.is_suspect() || self.0.shelf.lock().pieces(Position::ROOT).any(Piece::is_doubted)
    }

    /// What a check has found is not saved. But if the head lacks keys that a piece has, it may
    /// have lost them to damage in that piece's files. With no head, that goes for every piece.
    pub(super) fn doubt_pieces_beyond(&self, head: Option<&Snapshot>) {
        for piece in self.pieces(Position::ROOT) {
            let held = head.map(|it| complete_keys(it, piece.position())).unwrap_or_default();
            piece.doubt_for(&without(&piece.claimed(), &held));
        }
    }

    /// The first subtrees of which no piece is known to have a sound copy.
    pub fn unsealed(&self, limit: usize) -> Vec<Position> {
        let mut found = Vec::new();
        keys::list(&self.0.shelf.lock().lacking_from(0), Position::ROOT, limit, &mut found);
        found
    }

    /// Says that the owner has synced its blocks up to this height. A piece above it replaces none.
    ///
    /// Until the first call the owner is taken to keep no blocks. So one that does must call this
    /// before any maintenance, if only with 0.
    pub fn set_synced_blocks(&self, height: u64) {
        self.0.shelf.lock().set_synced_blocks(height);
    }

    /// Has [`Self::maintain`] seal at once whatever the head holds of the keys that have no piece at
    /// this height or above, or at the head's if that is lower. The last call counts.
    pub fn seal_from(&self, height: u64) {
        let head = self.head().map_or(0, |head| head.height());
        self.0.sealing.lock().wanted_height = height.min(head);
    }

    /// Reads the summaries of the seals that the opening found, so that each keeps its files.
    pub(super) fn read_seals(&self) {
        let (files, pieces) = (&self.0.files, self.pieces(Position::ROOT));
        let read_all = |cores: Cores| cores.map(&pieces, Piece::read_summary);
        let sizes = Cores::share(pieces.len() / SEALS_A_THREAD, read_all);
        let mut newer = Keys::new();
        let shelve = |(piece, seal_bytes): (Piece, u64)| {
            let its_files = match piece.cell_files() {
                Some(names) => names.iter().filter_map(|name| files.get(*name)).collect(),
                None => files.before(piece.name().number),
            };
            let sound_files = its_files.iter().filter(|file| !file.is_rotten()).count();
            let has_its_files = piece.cell_files().is_some_and(|names| names.len() == sound_files);
            if !has_its_files {
                piece.set_sound(Keys::new());
            }
            // One that outlasts a newer piece may do so because it was found damaged.
            let claimed = piece.claimed();
            if !has_its_files || without(&claimed, &newer) != claimed {
                piece.doubt();
            }
            newer.extend(claimed);
            Shelved { piece, files: its_files, seal_bytes }
        };
        let shelved = Vec::from_iter(pieces.into_iter().zip(sizes).map(shelve));
        self.0.shelf.lock().extend(shelved);
    }

    /// Seals one range of the head where it lies if that is due, and returns whether it did.
    pub(super) fn seal_next(&self) -> Result<bool> {
        let Shared { config, shelf, sealing, .. } = &*self.0;
        let writer = self.0.writer.lock();
        let (head, imports, synced) = (writer.trusted_head(), writer.imports, writer.log.synced);
        drop(writer);
        let Some(head) = head else { return Ok(false) };

        let mut sealing = sealing.lock();
        let mut due = sealing.begin_turn(head.height, imports, &shelf.lock());
        due.extend(self.keys_that_keep_garbage(&head));
        let Some(range) = sealing.choose(&head.snapshot.top, &due, config) else {
            return Ok(false);
        };
        drop(sealing);
        let keys = complete_keys(&head.snapshot, range);
        if !is_worth_sealing(&keys, &due, range, &shelf.lock()) {
            return Ok(false);
        }
        if *head.snapshot.sequence > synced {
            self.sync()?;
        }
        let is_sealed = self.seal(&head, range, keys, Trust::Sync)?;
        self.0.sealing.lock().note_attempt(is_sealed);
        Ok(is_sealed)
    }

    /// A piece keeps whole files for the sake of a few cells. Once the files far outweigh a complete head,
    /// these are the keys whose newest piece is older and keeps a file that the head does not use.
    fn keys_that_keep_garbage(&self, head: &Restorable) -> Keys {
        let (top, files) = (&head.snapshot.top, &self.0.files);
        let allowed = MOST_FILES_A_STATE * top.sizes.bases + self.0.config.file_bytes;
        if top.missing != Share::NONE || files.bytes() <= allowed {
            return Keys::new();
        }
        let mut used = BTreeSet::new();
        top.each_range(Position::ROOT, &mut |_, index| {
            used.extend(index.files().map(|it| it.name))
        });
        let keeps_garbage = |piece: &Piece| {
            piece.height() < head.height
                && piece.cell_files().is_some_and(|names| names.iter().any(|it| !used.contains(it)))
        };
        let (pieces, mut keys) = (self.pieces(Position::ROOT), Keys::new());
        for piece in pieces.into_iter().filter(keeps_garbage) {
            let not_renewed = self.0.shelf.lock().lacking_from(piece.height() + 1);
            keys.extend(without(&piece.claimed(), &without(&piece.claimed(), &not_renewed)));
        }
        keys
    }

    /// Makes these `keys` of a version a piece. They lie in `range`, and their cells are complete and
    /// have earned this `trust`. False if the seal did not read back.
    pub(super) fn seal(
        &self,
        version: &Restorable,
        range: Position,
        keys: Keys,
        trust: Trust,
    ) -> Result<bool> {
        let Shared { config, files, shelf, .. } = &*self.0;
        let number = files.next_number();
        let name = SealName { height: version.height, number, position: range };
        let (summary, content) = seal::encode(&version.snapshot, keys);
        let (draft, bytes) =
            (Name::Scratch(number), pages::encode(name, content, config.seal_copies_apart()));
        if files.write_whole(draft, &name.to_string(), &bytes, Trust::ReadBack, config)?.is_none() {
            return Ok(false);
        }
        let its_files = summary.files.iter().filter_map(|name| files.get(*name)).collect();
        let piece = Piece::new(files.disk.clone(), name);
        piece.believe(summary);
        let mut passed = self.0.scrub.passed.lock();
        let others = without(&passed, &piece.claimed());
        let was_passed = std::mem::replace(&mut *passed, others) != *passed;
        drop(passed);
        // What has damaged an older piece may have hit these cells too, so they count only once checked.
        let was_hit = shelf.lock().pieces(range).any(|old| old.sound() != old.claimed());
        let mut is_readable = true;
        if trust == Trust::Sync && (was_passed || was_hit) {
            piece.set_sound(Keys::new());
            piece.doubt();
            let damaged = self.check_piece(&piece).unwrap_or_default();
            is_readable = !piece.sound().is_empty() || !damaged.contains(&name.to_string());
        }
        shelf.lock().add(Shelved { piece, files: its_files, seal_bytes: bytes.len() as u64 });
        Ok(is_readable)
    }

    /// Deletes some pieces that newer ones have replaced, and returns whether there may be more.
    pub(super) fn delete_replaced(&self) -> Result<bool> {
        let replacements = self.0.shelf.lock().replacements();
        if replacements.is_empty() || replacements.iter().any(|it| self.check_piece(it).is_none()) {
            return Ok(false);
        }
        // A later write to a heap may have put a rotten sector right, but only until a power cut.
        let names = replacements.iter().filter_map(Piece::cell_files).flatten();
        let heaps = BTreeSet::from_iter(names.filter(|name| matches!(name, Name::Heap(_))));
        for heap in heaps.into_iter().filter_map(|name| self.0.files.get(*name)) {
            heap.handle.sync().inspect_err(|_| self.0.writer.lock().is_poisoned = true)?;
        }
        let replaced = self.0.shelf.lock().take_replaced(&replacements);
        for Shelved { piece, files, .. } in replaced {
            self.0.files.remove(piece.name());
            drop(files);
        }
        Ok(true)
    }

    /// Checks one piece that may be less sound than is thought, and returns whether it did.
    pub(super) fn check_doubted(&self) -> bool {
        let doubted =
            self.0.shelf.lock().pieces(Position::ROOT).find(|it| it.is_doubted()).cloned();
        doubted.is_some_and(|piece| self.check_piece(&piece).is_some())
    }

    /// Reads a piece from the device and hashes it. What is lost no longer counts, and is merged anew
    /// if the head has it. Returns the files in which more was lost, or `None` if the device is away.
    pub(super) fn check_piece(&self, piece: &Piece) -> Option<BTreeSet<String>> {
        let Shared { files, cells, shelf, .. } = &*self.0;
        let (before, mut finding) = (piece.sound(), piece.check());
        if finding.sound != piece.claimed() {
            // An error that has passed is not worth a merge.
            (!files.is_away()).then_some(())?;
            finding = Some(piece.check()).filter(|_| !files.is_away())?;
        }
        let lost = without(&before, &finding.sound);
        piece.set_sound(finding.sound);
        shelf.lock().refresh(piece.position());

        let mut newly_lost = finding.lost_cells.clone();
        newly_lost.retain(|cell| before.is_empty() || lost.overlaps(&keys::below(*cell)));
        if self.may_gain_by_a_merge(piece, &newly_lost) {
            let rotten = finding.rotten_files.iter().filter_map(|name| files.get(*name));
            rotten.for_each(|file| file.mark_rotten());
        }
        finding.lost_cells.into_iter().for_each(|cell| cells.doubt(cell));
        let mut damaged = BTreeSet::from_iter(finding.rotten_files.iter().map(Name::to_string));
        damaged.extend((!finding.has_whole_seal).then(|| piece.name().to_string()));
        damaged.retain(|_| !lost.is_empty() || before.is_empty());
        for file in &damaged {
            tracing::warn!(file, "a file of the state is damaged, and will be replaced");
        }
        Some(damaged)
    }

    /// Where rot has struck again before an older piece was replaced, each merge may only add another
    /// damaged run. One is then made only for `lost` cells that the head can still read.
    fn may_gain_by_a_merge(&self, piece: &Piece, lost: &[Position]) -> bool {
        let is_damaged = |old: &Piece| old.name() < piece.name() && old.sound() != old.claimed();
        let keys = Vec::from_iter(lost.iter().map(|cell| cell.first_key()));
        let can_read_any = |paths: Fragment| keys.iter().any(|it| paths.get(it) != Lookup::Missing);
        !self.pieces(piece.position()).iter().any(is_damaged)
            || self.head().and_then(|head| head.prove(&keys).ok()).is_some_and(can_read_any)
    }
}
