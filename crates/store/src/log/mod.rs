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
#[cfg(feature = "fuzzing")]
pub(crate) mod fuzzing;
mod segments;
mod stamp;
mod tables;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};

use self::batch::Table;
pub(crate) use self::batch::{Batch, PAGE_OVERHEAD};
use self::checkpoint::Checkpoint;
use self::segments::Segments;
pub(crate) use self::stamp::{MOST_BYTES, PageKey, Stamp, Tail};
use self::tables::Tables;
use crate::disk::{Disk, File};
use crate::error::{Error, Result};

/// Stands for the checksum of the batch before the first.
const FIRST_CHAIN: u64 = 1;
/// A buffer for batches is used again unless it has grown past this.
const BUFFER_BYTES: usize = 32 << 20;

pub(crate) struct Log {
    segments: Segments,
    tables: RwLock<Tables>,
    tail: Mutex<Tail>,
    /// The newest checkpoint's sequence number and tail.
    durable: Mutex<(u64, Stamp)>,
    buffer: Mutex<Vec<u8>>,
    poisoned: AtomicBool,
    /// Where the log started when it was opened.
    opened_from: Stamp,
}

impl Log {
    /// Also returns the notes of the newest checkpoint and of every batch after it, back to back.
    pub fn open(
        disk: Box<dyn Disk>,
        segment_bytes: u64,
        table_bytes: u64,
    ) -> Result<(Self, Vec<u8>)> {
        let names = disk.list()?;
        let checkpoint = Checkpoint::read(&*disk, &names)?;
        let mut segments = Segments::open(disk, &names, segment_bytes)?;
        let start = Tail { stamp: Stamp(0), chain: FIRST_CHAIN };
        let Checkpoint { sequence, mut tail, mut notes } = match checkpoint {
            Some(checkpoint) => checkpoint,
            None if Checkpoint::ever_finished(&*segments.disk, &names)? => {
                return Err(Error::NoCheckpoint);
            }
            None => Checkpoint { sequence: 0, tail: start, notes: Vec::new() },
        };
        let durable = (sequence, tail.stamp);

        while let Some((file, offset)) = segments.locate(tail.stamp)
            && let Some(batch) = batch::recover(&*file, offset, tail.chain)?
        {
            notes.extend(batch.note);
            tail = Tail { stamp: tail.stamp.after(batch.length), chain: batch.checksum };
        }
        if !names.is_empty() {
            segments.cut_at(tail.stamp)?;
        }
        let log = Self {
            opened_from: segments.first().unwrap_or(tail.stamp),
            segments,
            tables: RwLock::new(Tables::new(table_bytes as usize)),
            tail: Mutex::new(tail),
            durable: Mutex::new(durable),
            buffer: Mutex::default(),
            poisoned: AtomicBool::new(false),
        };
        Ok((log, notes))
    }

    /// `None` if the page is lost or fails its checksum.
    pub fn get(&self, key: &PageKey) -> io::Result<Option<Bytes>> {
        let Some((file, start)) = self.segments.locate(key.stamp) else { return Ok(None) };
        self.table(&*file, start, key.stamp)?
            .map_or(Ok(None), |table| table.find(&*file, start, key))
    }

    /// [`Self::get`] for each key. Those that must come from the disk are asked for together.
    pub fn get_many(&self, keys: &[PageKey]) -> io::Result<Vec<Option<Bytes>>> {
        let tables: Vec<_> = {
            let tables = self.tables.read();
            keys.iter()
                .map(|key| tables.get(key.stamp).inspect(|table| table.prefetch_in_memory(key)))
                .collect()
        };
        let (mut found, mut slow) = (Vec::with_capacity(keys.len()), Vec::new());
        for (key, table) in keys.iter().zip(tables) {
            let page = match table.zip(self.segments.locate(key.stamp)) {
                Some((table, (file, start))) => {
                    table.find_with(&|at, buffer| file.read_at_once(start + at, buffer), key)?
                }
                None => None,
            };
            slow.extend(page.is_none().then_some(*key));
            found.push(page);
        }
        if slow.len() > 1 {
            self.prefetch(&slow)?;
        }
        for (page, key) in found.iter_mut().filter(|page| page.is_none()).zip(&slow) {
            *page = self.get(key)?;
        }
        Ok(found)
    }

    /// Starts reading these pages side by side, and returns whether any was not in memory.
    pub fn prefetch(&self, keys: &[PageKey]) -> io::Result<bool> {
        let locate = |key: &PageKey| Some((*key, self.segments.locate(key.stamp)?));
        let places: Vec<_> = keys.iter().filter_map(locate).collect();
        let mut cold = false;
        // Each round needs what the one before asked for.
        for (key, (file, start)) in &places {
            let known = self.tables.read().get(key.stamp).is_some();
            cold |= !known && Table::prefetch_header(&**file, *start);
        }
        let mut tables = Vec::new();
        for (key, (file, start)) in &places {
            if let Some(table) = self.table(&**file, *start, key.stamp)? {
                cold |= table.prefetch_entry(&**file, *start, key);
                tables.push((table, &**file, *start, key));
            }
        }
        for (table, file, start, key) in tables {
            cold |= table.prefetch_page(file, start, key)?;
        }
        Ok(cold)
    }

    /// The same as a restarted store would find it, without any table that is in memory.
    pub fn get_afresh(&self, key: &PageKey) -> io::Result<Option<Bytes>> {
        let Some((file, start)) = self.segments.locate(key.stamp) else { return Ok(None) };
        Table::open(&*file, start)?.map_or(Ok(None), |table| table.find(&*file, start, key))
    }

    /// Starts the next batch. There is one writer, with one batch at a time.
    pub fn batch(&self) -> Batch {
        Batch::new(self.tail().stamp, std::mem::take(&mut self.buffer.lock()))
    }

    /// If this fails, the next batch takes its place.
    pub fn append(&self, batch: Batch, note: &[u8]) -> Result<()> {
        self.check_poison()?;
        let tail = self.tail();
        assert_eq!(batch.stamp(), tail.stamp, "another batch got in between");
        let (file, offset) = self.segments.extend(tail.stamp)?;
        let (bytes, chain, table) = batch.seal(note, tail.chain);
        file.write(offset, &bytes)?;
        *self.tail.lock() = Tail { stamp: tail.stamp.after(bytes.len() as u64), chain };
        self.tables.write().insert(tail.stamp, Arc::new(table));
        if bytes.capacity() <= BUFFER_BYTES {
            *self.buffer.lock() = bytes;
        }
        Ok(())
    }

    /// Makes the log durable up to `tail`, records `notes` in place of all those before it, and
    /// gives up the segments that lie wholly before `floor`. One at a time, but beside appends.
    pub fn checkpoint(&self, tail: Tail, notes: Vec<u8>, floor: Stamp) -> Result<()> {
        self.check_poison()?;
        let (disk, (sequence, previous)) = (&*self.segments.disk, *self.durable.lock());
        for file in self.segments.files_from(previous) {
            file.sync().inspect_err(|_| self.poisoned.store(true, Ordering::Relaxed))?;
        }
        Checkpoint { sequence: sequence + 1, tail, notes }.write(disk)?;
        *self.durable.lock() = (sequence + 1, tail.stamp);
        self.tables.write().remove_before(floor);
        // Should this checkpoint rot, the one before needs the batches between the two.
        Ok(self.segments.remove_before(floor.min(previous))?)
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
        self.segments.first().map_or(0, |first| self.tail().stamp.bytes_since(first))
    }

    pub fn freed_bytes(&self) -> u64 {
        self.segments.first().map_or(0, |first| first.bytes_since(self.opened_from))
    }

    pub fn table_bytes(&self) -> u64 {
        self.tables.read().bytes() as u64
    }

    pub fn warm_up(&self, most: u64) -> Result<()> {
        Ok(self.segments.warm_up(most)?)
    }

    /// Whether checkpoints with this floor would free a segment.
    pub fn has_segment_before(&self, floor: Stamp) -> bool {
        self.segments.any_before(floor)
    }

    fn table(&self, file: &dyn File, start: u64, stamp: Stamp) -> io::Result<Option<Arc<Table>>> {
        if let Some(table) = self.tables.read().get(stamp) {
            return Ok(Some(table));
        }
        let table = Table::open(file, start)?.map(Arc::new);
        Ok(table.inspect(|table| self.tables.write().insert(stamp, table.clone())))
    }

    fn check_poison(&self) -> Result<()> {
        if self.poisoned.load(Ordering::Relaxed) { Err(Error::Poisoned) } else { Ok(()) }
    }
}
