//! Pages on disk: an append-only log of batches, cut into segment files. It knows no trie.
//!
//! A page is stored under its node's position and hash, in the hash table of the batch that wrote
//! it. The batch's [`Stamp`] says which table to look in, so no index of the whole log exists, in
//! memory or to be rebuilt, and a key is never written twice.
//!
//! A batch is atomic, and survives the death of the process once [`Log::append`] returns. It
//! survives a power cut once a [`Log::checkpoint`] covers it. Recovery reads the newest checkpoint
//! and the batches after it, and nothing else.

mod batch;
mod checkpoint;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use kestrel_trie::NodeId;
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;

use self::batch::Header;
pub(crate) use self::batch::{Batch, PAGE_OVERHEAD};
use self::checkpoint::{Checkpoint, FORMAT};
use crate::disk::{Disk, File};
use crate::error::{Error, Result};

/// Batches start on a sector, so that writing one cannot tear the one before.
const SECTOR: u64 = 512;
/// A long log gets longer segments, to keep to about so many open files.
const SEGMENTS: u64 = 256;
const CACHED_HEADERS: usize = 1 << 14;
/// A buffer for batches is used again unless it has grown past this.
const SPARE_BYTES: usize = 32 << 20;

/// Names a batch by the sector at which it starts, counted from the log's first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Stamp(pub u64);

impl Stamp {
    /// How much was written from `earlier` to here.
    pub fn bytes_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0) * SECTOR
    }

    /// The stamp from which so much was written to here, or the first.
    pub fn before(self, bytes: u64) -> Self {
        Self(self.0.saturating_sub(bytes.div_ceil(SECTOR)))
    }

    fn after(self, bytes: u64) -> Self {
        Self(self.0 + bytes.div_ceil(SECTOR))
    }
}

/// What a page is stored under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PageKey {
    pub id: NodeId,
    pub stamp: Stamp,
}

/// The end of the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Tail {
    pub stamp: Stamp,
    /// The last batch's checksum.
    chain: u64,
}

pub(crate) struct Log {
    disk: Box<dyn Disk>,
    segment_bytes: u64,
    /// By the stamp of their first batch.
    segments: RwLock<BTreeMap<Stamp, Arc<dyn File>>>,
    headers: Cache<Stamp, Header>,
    tail: Mutex<Tail>,
    /// The newest checkpoint's sequence number and tail.
    durable: Mutex<(u64, Stamp)>,
    spare: Mutex<Vec<u8>>,
    poisoned: AtomicBool,
    /// Where the log started when it was opened.
    opened_from: Stamp,
}

impl Log {
    /// Also returns the notes of the newest checkpoint and of every batch after it, back to back.
    pub fn open(disk: Box<dyn Disk>, segment_bytes: u64) -> Result<(Self, Vec<u8>)> {
        let names = disk.list()?;
        let mut segments = BTreeMap::new();
        for name in &names {
            if let Some(Ok(start)) = name.strip_suffix(".log").map(|n| u64::from_str_radix(n, 16)) {
                segments.insert(Stamp(start), disk.open(name)?);
            }
        }
        let start = Tail { stamp: Stamp(0), chain: FORMAT.into() };
        let pruned = segments.keys().next().is_some_and(|first| *first > start.stamp);
        let Checkpoint { sequence, mut tail, mut notes } = match Checkpoint::read(&*disk, &names)? {
            Some(checkpoint) => checkpoint,
            None if pruned && names.iter().any(|name| checkpoint::is_file(name)) => {
                return Err(Error::NoCheckpoint);
            }
            None => Checkpoint { sequence: 0, tail: start, notes: Vec::new() },
        };
        let durable = (sequence, tail.stamp);

        while let Some((file, offset)) = locate(&segments, tail.stamp)
            && let Some(batch) = batch::recover(&*file, offset, tail.chain)?
        {
            notes.extend(batch.note);
            tail = Tail { stamp: tail.stamp.after(batch.length), chain: batch.checksum };
        }
        // These must be gone for good before the last segment grows over their stamps.
        let torn_off = segments.split_off(&Stamp(tail.stamp.0 + 1));
        torn_off.keys().try_for_each(|start| disk.remove(&segment_name(*start)))?;
        if !names.is_empty() {
            disk.sync()?;
        }
        let log = Self {
            disk,
            segment_bytes,
            opened_from: segments.keys().next().copied().unwrap_or(tail.stamp),
            segments: RwLock::new(segments),
            headers: Cache::new(CACHED_HEADERS),
            tail: Mutex::new(tail),
            durable: Mutex::new(durable),
            spare: Mutex::default(),
            poisoned: AtomicBool::new(false),
        };
        Ok((log, notes))
    }

    /// `None` if the page is lost or fails its checksum.
    pub fn get(&self, key: &PageKey) -> io::Result<Option<Vec<u8>>> {
        let Some((file, start)) = locate(&self.segments.read(), key.stamp) else { return Ok(None) };
        let header = match self.headers.get(&key.stamp) {
            Some(header) => header,
            None => {
                let Some(header) = Header::read(&*file, start)? else { return Ok(None) };
                self.headers.insert(key.stamp, header);
                header
            }
        };
        header.find(&*file, start, &key.id, key.stamp)
    }

    /// Starts the next batch. There is one writer, with one batch at a time.
    pub fn batch(&self) -> Batch {
        Batch::new(self.tail().stamp, std::mem::take(&mut self.spare.lock()))
    }

    /// If this fails, the next batch takes its place.
    pub fn append(&self, batch: Batch, note: &[u8]) -> Result<()> {
        self.check_poison()?;
        let tail = self.tail();
        assert_eq!(batch.stamp(), tail.stamp, "another batch got in between");
        let (file, offset) = self.place(tail.stamp)?;
        let (bytes, chain) = batch.seal(note, tail.chain);
        file.write(offset, &bytes)?;
        *self.tail.lock() = Tail { stamp: tail.stamp.after(bytes.len() as u64), chain };
        if bytes.capacity() <= SPARE_BYTES {
            *self.spare.lock() = bytes;
        }
        Ok(())
    }

    /// Makes the log durable up to `tail`, records `notes` in place of all those before it, and
    /// removes the segments that lie wholly before `floor`. One at a time, but beside appends.
    pub fn checkpoint(&self, tail: Tail, notes: Vec<u8>, floor: Stamp) -> Result<()> {
        self.check_poison()?;
        let (sequence, previous) = *self.durable.lock();
        for file in self.segments_from(previous) {
            file.sync().inspect_err(|_| self.poisoned.store(true, Ordering::Relaxed))?;
        }
        self.disk.sync()?;
        Checkpoint { sequence: sequence + 1, tail, notes }.write(&*self.disk)?;
        *self.durable.lock() = (sequence + 1, tail.stamp);
        // Should this checkpoint rot, the one before needs the batches between the two.
        self.remove_before(floor.min(previous))
    }

    pub fn tail(&self) -> Tail {
        *self.tail.lock()
    }

    /// What a power cut could take, and recovery would have to read.
    pub fn unsynced_bytes(&self) -> u64 {
        let (_, durable) = *self.durable.lock();
        self.tail().stamp.bytes_since(durable)
    }

    pub fn disk_bytes(&self) -> u64 {
        let first = self.segments.read().keys().next().copied();
        first.map_or(0, |first| self.tail().stamp.bytes_since(first))
    }

    pub fn freed_bytes(&self) -> u64 {
        self.segments.read().keys().next().map_or(0, |first| first.bytes_since(self.opened_from))
    }

    /// Whether checkpoints with this floor would free a segment.
    pub fn has_segment_before(&self, floor: Stamp) -> bool {
        self.segments.read().keys().nth(1).is_some_and(|second| *second <= floor)
    }

    /// Where the batch with this stamp goes: the last segment, or a new one if that is long enough.
    fn place(&self, stamp: Stamp) -> io::Result<(Arc<dyn File>, u64)> {
        let most = self.segment_bytes.max(self.disk_bytes() / SEGMENTS).max(SECTOR);
        let last = locate(&self.segments.read(), stamp);
        if let Some(place) = last.filter(|(_, offset)| *offset < most) {
            return Ok(place);
        }
        let file = self.disk.open(&segment_name(stamp))?;
        self.segments.write().insert(stamp, file.clone());
        Ok((file, 0))
    }

    fn segments_from(&self, stamp: Stamp) -> Vec<Arc<dyn File>> {
        let segments = self.segments.read();
        let first = segments.range(..=stamp).next_back().map_or(stamp, |(start, _)| *start);
        segments.range(first..).map(|(_, file)| file.clone()).collect()
    }

    fn remove_before(&self, floor: Stamp) -> Result<()> {
        let mut dead: Vec<Stamp> = self.segments.read().range(..=floor).map(|(s, _)| *s).collect();
        dead.pop();
        for start in dead {
            self.disk.remove(&segment_name(start))?;
            // Closing frees the file's blocks, which is slow, so it is done outside the lock.
            let file = self.segments.write().remove(&start);
            drop(file);
        }
        Ok(())
    }

    fn check_poison(&self) -> Result<()> {
        if self.poisoned.load(Ordering::Relaxed) { Err(Error::Poisoned) } else { Ok(()) }
    }
}

fn locate(segments: &BTreeMap<Stamp, Arc<dyn File>>, stamp: Stamp) -> Option<(Arc<dyn File>, u64)> {
    let (start, file) = segments.range(..=stamp).next_back()?;
    Some((file.clone(), stamp.bytes_since(*start)))
}

fn segment_name(start: Stamp) -> String {
    format!("{:016x}.log", start.0)
}
