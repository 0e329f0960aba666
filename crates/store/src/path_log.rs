//! The log of paths: what a partial store has verified, and has not yet put into cells.
//!
//! To store a scattered path is to read, hash and write a cell, and to log it is to copy its bytes.
//! So a large change stores only the top of each [slot](crate::slots) that holds next to nothing, and
//! appends the rest here, as one *slice* for each slot. The head then has holes there. *Folding* brings
//! the stale state below those holes up to date, oldest slice first, until it counts again.
//!
//! A slot is *closed* while it has slices. Nothing but folding writes below its top then, so what its
//! cells have is never newer than they are.

pub(crate) mod record;
pub(crate) mod recurrence;

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_trie::{Fragment, Hash};

use self::record::{Entry, Head, MAX_HEAD_BYTES, verify_slice};
use crate::error::{Error, Result};
use crate::files::{CellFile, Extent, Files};
use crate::slots::{SLOTS, Slots};

/// The paths that one change brought in one slot.
#[derive(Clone, Copy)]
pub(crate) struct Slice {
    /// Its file's number, and in the low half its offset.
    address: u64,
    height: u64,
    pub entry: Entry,
}

impl Slice {
    /// Its fragments, unless it is damaged.
    pub fn read(&self, file: &CellFile, buffer: &mut Vec<u8>) -> Option<Vec<Fragment>> {
        buffer.resize(self.entry.length as usize, 0);
        file.handle.read_what_is_left((self.address as u32).into(), buffer);
        verify_slice(buffer)
    }
}

/// A slot's oldest slices, of which each follows the one before.
pub(crate) struct Batch {
    slices: Vec<(Arc<CellFile>, Slice)>,
    /// The slot's hash after the last.
    pub hash: Hash,
}

impl Batch {
    /// Its fragments, newest first, and whether that is all. A slice that is damaged gives none.
    pub fn read(&self) -> (Vec<Fragment>, bool) {
        let (mut pieces, mut is_whole, mut bytes) = (Vec::new(), true, Vec::new());
        for (file, slice) in self.slices.iter().rev() {
            match slice.read(file, &mut bytes) {
                Some(more) => pieces.extend(more),
                None => is_whole = false,
            }
        }
        (pieces, is_whole)
    }
}

/// A record that is in its file, and does not count until it is [added](PathLog::add).
pub(crate) struct Written {
    pub extent: Extent,
    height: u64,
    entries: Vec<Entry>,
}

/// What an opening has met besides the slices that count.
#[derive(Default)]
pub(crate) struct Flaws {
    /// A note or a slice tells of a frame that was lost, and must be overruled.
    pub has_void_record: bool,
    /// A part of a file is missing for now, or was torn.
    pub has_gap: bool,
}

pub(crate) struct PathLog {
    /// Oldest first. A file is deleted once it has left this list, and the frames so far are synced.
    files: VecDeque<Arc<CellFile>>,
    /// Whether this process began the last, and may add to it.
    is_open: bool,
    /// For each slot, the slices that have not been folded, oldest first.
    slots: Vec<VecDeque<Slice>>,
    /// For each slot, the address below which all have been.
    folded: Vec<u64>,
}

impl Default for PathLog {
    fn default() -> Self {
        let (slots, folded) = (vec![VecDeque::new(); SLOTS], vec![0; SLOTS]);
        Self { files: VecDeque::new(), is_open: false, slots, folded }
    }
}

impl PathLog {
    /// Reads the heads in the sorted `files`, for a store that has recovered this frame and height.
    pub fn open(files: Vec<Arc<CellFile>>, sequence: u64, height: u64) -> (Self, Flaws) {
        let (mut log, mut has_void_note, mut has_gap) = (Self::default(), false, false);
        for file in files {
            has_gap |= !each_head(&file, |head, offset| match head {
                Head::Paths { height, entries } => log.index(&file, offset, height, &entries),
                Head::Opening { height, entries } => {
                    log.drop_above(height);
                    entries.iter().for_each(|entry| log.redirect(entry.slot, entry.hash));
                }
                Head::Note { sequence: at, folded } if at <= sequence => {
                    (log.folded, has_void_note) = (folded, false)
                }
                Head::Note { .. } => has_void_note = true,
            });
            log.files.push_back(file);
        }
        for (slices, folded) in log.slots.iter_mut().zip(&log.folded) {
            slices.retain(|slice| slice.address >= *folded);
        }
        let has_void_record = log.drop_above(height) | has_void_note;
        log.release_files();
        (log, Flaws { has_void_record, has_gap })
    }

    /// A `file` has been left out. What came before it is then folded by itself, and stays as stale state.
    pub fn break_at(&mut self, file: &CellFile) {
        let first_after = |slice: &&mut Slice| slice.address > start_of(file);
        let slices = self.slots.iter_mut().filter_map(|it| it.iter_mut().find(first_after));
        slices.for_each(|slice| slice.entry.follows = false);
    }

    /// Notes for all later openings what this one has found: that no record counts which is beyond this frame
    /// and height, and that the cells of the `newer` slots are newer than their slices, and have these hashes.
    pub fn overrule(
        &mut self,
        files: &Files,
        (sequence, height): (u64, u64),
        newer: &[(u8, Hash)],
    ) -> Result<()> {
        newer.iter().for_each(|&(slot, hash)| self.redirect(slot, hash));
        let entry = |&(slot, hash): &(u8, Hash)| Entry { slot, follows: true, length: 0, hash };
        let entries = newer.iter().map(entry).collect();
        let first = self.append(files, &Head::Opening { height, entries }.encode())?.heap;
        [first, self.note(files, sequence)?].iter().try_for_each(|file| file.handle.sync())?;
        files.sync_names()
    }

    pub fn closed(&self) -> Slots {
        (0..=u8::MAX).filter(|slot| self.newest_hash(*slot).is_some()).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.iter().all(VecDeque::is_empty)
    }

    /// The hash of `slot` after its last slice, if it is closed.
    pub fn newest_hash(&self, slot: u8) -> Option<Hash> {
        Some(self.slots[usize::from(slot)].back()?.entry.hash)
    }

    /// That one of these `slots` which has the oldest slice.
    pub fn oldest(&self, slots: impl Iterator<Item = u8>) -> Option<u8> {
        let fronts = slots.filter_map(|slot| self.slots[usize::from(slot)].front());
        let first = fronts.min_by_key(|it| it.address);
        first.map(|slice| slice.entry.slot)
    }

    pub fn files(&self) -> impl Iterator<Item = &Arc<CellFile>> {
        self.files.iter()
    }

    /// The size of its files.
    pub fn bytes(&self) -> u64 {
        self.files().map(|file| file.bytes()).sum()
    }

    /// Writes a record whose slices are in `bytes`, after [room for its head](Head::bytes_for).
    pub fn write(
        &mut self,
        files: &Files,
        height: u64,
        entries: Vec<Entry>,
        bytes: &mut [u8],
        file_bytes: u64,
    ) -> Result<Written> {
        let head = Head::Paths { height, entries: entries.clone() }.encode();
        bytes[..head.len()].copy_from_slice(&head);
        self.is_open &= self.files.back().is_some_and(|file| file.bytes() < file_bytes);
        Ok(Written { extent: self.append(files, bytes)?, height, entries })
    }

    pub fn add(&mut self, Written { extent, height, entries }: Written) {
        let offset = u64::from(extent.span.offset) + Head::bytes_for(entries.len()) as u64;
        self.index(&extent.heap, offset, height, &entries);
    }

    /// About `most_bytes` of the oldest slices of `slot`, and at least one. `None` unless it is closed.
    pub fn batch(&self, slot: u8, most_bytes: u64) -> Option<Batch> {
        let (mut slices, mut bytes) = (Vec::new(), 0);
        for slice in &self.slots[usize::from(slot)] {
            if !slices.is_empty() && (bytes >= most_bytes || !slice.entry.follows) {
                break;
            }
            slices.push(self.with_file(slice));
            bytes += u64::from(slice.entry.length);
        }
        Some(Batch { hash: slices.last()?.1.entry.hash, slices })
    }

    /// All that wait to be folded.
    pub fn slices(&self) -> Vec<(Arc<CellFile>, Slice)> {
        self.slots.iter().flatten().map(|slice| self.with_file(slice)).collect()
    }

    fn with_file(&self, slice: &Slice) -> (Arc<CellFile>, Slice) {
        let at = self.files.partition_point(|file| start_of(file) <= slice.address) - 1;
        (self.files[at].clone(), *slice)
    }

    /// The fragments in a `file` that is no part of a log, for each slot, and whether that is all that it had.
    pub fn all_in(file: &Arc<CellFile>) -> impl Iterator<Item = (Vec<Fragment>, bool)> {
        let mut log = Self::default();
        each_head(file, |head, offset| {
            if let Head::Paths { height, entries } = head {
                log.index(file, offset, height, &entries);
            }
        });
        log.slots.into_iter().map(|slices| {
            let slices = slices.into_iter().map(|slice| (file.clone(), slice)).collect();
            Batch { slices, hash: Hash::EMPTY }.read()
        })
    }

    /// Whether the slices of a `batch` still wait to be folded.
    pub fn has(&self, batch: &Batch) -> bool {
        batch.slices.iter().all(|(_, it)| it.address >= self.folded[usize::from(it.entry.slot)])
    }

    /// Has the slices of a slot that lacks nothing count as folded.
    pub fn forget(&mut self, slot: u8) {
        if let Some(last) = std::mem::take(&mut self.slots[usize::from(slot)]).back() {
            self.folded[usize::from(slot)] = last.address + 1;
        }
    }

    /// Takes a `batch` off the log, once a frame has it.
    pub fn remove(&mut self, batch: &Batch) {
        for (_, Slice { address, entry, .. }) in &batch.slices {
            self.slots[usize::from(entry.slot)].pop_front();
            self.folded[usize::from(entry.slot)] = address + 1;
        }
    }

    /// Has the slices of `slot` folded as mere additions to the state that has this `hash`.
    fn redirect(&mut self, slot: u8, hash: Hash) {
        for Slice { entry, .. } in &mut self.slots[usize::from(slot)] {
            (entry.hash, entry.follows) = (hash, true);
        }
    }

    /// Returns whether there were slices of a greater height.
    fn drop_above(&mut self, height: u64) -> bool {
        let had_any = self.slots.iter().flatten().any(|slice| slice.height > height);
        self.slots.iter_mut().for_each(|slices| slices.retain(|slice| slice.height <= height));
        had_any
    }

    /// Writes down what has been folded up to the frame `sequence`, and returns the file to sync.
    pub fn note(&mut self, files: &Files, sequence: u64) -> Result<Arc<CellFile>> {
        let note = Head::Note { sequence, folded: self.folded.clone() }.encode();
        let written = self.append(files, &note);
        self.release_files();
        Ok(written?.heap)
    }

    fn append(&mut self, files: &Files, bytes: &[u8]) -> Result<Extent> {
        let open = self.files.back().filter(|_| self.is_open).cloned();
        let file = open.clone().map_or_else(|| files.begin_paths(), Ok)?;
        self.is_open = false;
        let extent = match files.extend(file, bytes) {
            // Nothing can be added to a sector that cannot be read.
            Err(Error::Io(_)) if open.is_some() => return self.append(files, bytes),
            written => written?,
        };
        self.files.extend(open.is_none().then(|| extent.heap.clone()));
        self.is_open = true;
        Ok(extent)
    }

    /// The slices lie back to back from `offset` on. Any that the file is too short for are lost.
    fn index(&mut self, file: &CellFile, mut offset: u64, height: u64, entries: &[Entry]) {
        for &entry in entries {
            let address = start_of(file) + offset;
            offset += u64::from(entry.length);
            if offset <= length_of(file) {
                self.slots[usize::from(entry.slot)].push_back(Slice { address, height, entry });
            }
        }
    }

    /// Only from the front, since a note lies in a later file than the slices that it tells of.
    fn release_files(&mut self) {
        let needed = self.slots.iter().filter_map(VecDeque::front).map(|it| it.address >> 32).min();
        let needed = needed.unwrap_or(u64::MAX);
        self.files.retain(|file| u64::from(file.name.number()) >= needed);
    }
}

fn start_of(file: &CellFile) -> u64 {
    u64::from(file.name.number()) << 32
}

/// Damage can add terabytes, and no record ends beyond this.
fn length_of(file: &CellFile) -> u64 {
    file.bytes().min(u32::MAX.into())
}

/// Whether a sound head follows a damaged one. At the end, that could be a record that a crash has torn.
pub(crate) fn has_damaged_head(file: &CellFile) -> bool {
    let (mut end, mut has_gap) = (0, false);
    each_head(file, |head, offset| {
        has_gap |= offset != end + head.encode().len() as u64;
        end = offset + head.bytes_of_slices();
    });
    has_gap
}

/// Calls `visit` with each sound head, and the offset at which it ends. Returns whether that was all of the file.
fn each_head(file: &CellFile, mut visit: impl FnMut(Head, u64)) -> bool {
    let (mut offset, mut bytes, mut is_whole) = (0, Vec::new(), true);
    while offset < length_of(file) {
        bytes.resize(MAX_HEAD_BYTES.min((length_of(file) - offset) as usize), 0);
        file.handle.read_what_is_left(offset, &mut bytes);
        let Some((head, length)) = Head::decode(&bytes) else {
            (offset, is_whole) = (offset + Head::next_in(&bytes) as u64, false);
            continue;
        };
        let end = offset + length as u64;
        offset = end + head.bytes_of_slices();
        visit(head, end);
    }
    is_whole
}
