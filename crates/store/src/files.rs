//! The files that hold cells.
//!
//! A *run* is written whole by a merge or a load. A *heap* takes, one after another, the cells that
//! come between merges, such as those of a fill. Either is deleted once no piece and nothing else in
//! memory refers to it, and recovery no longer needs it. No file is written again after the store has
//! been closed, so a hard link is as good as a copy.

mod device;
mod name;
mod snapshot;
mod unopened;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use kestrel_disk::{Disk, File};
use kestrel_trie::Position;
use parking_lot::Mutex;
use twox_hash::XxHash3_64;

pub(crate) use self::device::Trust;
pub(crate) use self::name::{Name, SealName};
pub use self::snapshot::{snapshot, snapshot_files};
pub(crate) use self::unopened::or_unopened;
use crate::config::Config;
use crate::error::{Error, Result};
use crate::params::{LEAST_CHUNK_BYTES, MAX_STRIPE_LEVELS};

/// A run, a heap or a part of the log of paths. While a clone of its `Arc` lives, it stays on the disk.
pub(crate) struct CellFile {
    pub name: Name,
    pub handle: Arc<dyn File>,
    bytes: AtomicU64,
    /// The newest frame that put cells into it.
    last_frame: AtomicU64,
    /// Recovery needs it in order to bring back any version before this frame.
    last_use: AtomicU64,
    bypasses_page_cache: AtomicBool,
    is_rotten: AtomicBool,
}

impl CellFile {
    pub fn new(name: Name, handle: Arc<dyn File>) -> Arc<Self> {
        let (size, sequence) =
            (handle.size(), if let Name::Run { sequence, .. } = name { sequence } else { 0 });
        Arc::new(Self {
            name,
            handle,
            is_rotten: size.is_err().into(),
            bytes: size.unwrap_or(0).into(),
            last_frame: 0.into(),
            last_use: sequence.into(),
            bypasses_page_cache: false.into(),
        })
    }

    /// Whether the device has lost some of it. Each range that still needs it is then merged anew.
    pub fn is_rotten(&self) -> bool {
        self.is_rotten.load(Relaxed)
    }

    pub fn mark_rotten(&self) {
        self.is_rotten.store(true, Relaxed);
    }

    pub fn bypasses_page_cache(&self) -> bool {
        self.bypasses_page_cache.load(Relaxed)
    }

    fn bypass_page_cache(&self) {
        self.handle.bypass_cache();
        self.bypasses_page_cache.store(true, Relaxed);
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// The frame `sequence` has its cells here.
    pub fn use_for(&self, sequence: u64) {
        self.last_frame.fetch_max(sequence, Relaxed);
        self.keep_for(sequence);
    }

    pub fn keep_for(&self, sequence: u64) {
        self.last_use.fetch_max(sequence, Relaxed);
    }
}

/// How long cells are likely to stay of use. Only those that are alike share a heap.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lifetime {
    /// They have holes, so the next path through them or the fill replaces them.
    Short,
    /// They are complete, and stay until their range is merged.
    Long,
    /// The same, and they are a chunk of a state that is too large for the page cache.
    Uncached,
}

/// Cells that were written to a heap together, or a record of the log of paths.
#[derive(Clone)]
pub(crate) struct Extent {
    pub heap: Arc<CellFile>,
    pub span: Span,
}

impl Extent {
    fn new(heap: Arc<CellFile>, offset: u64, bytes: &[u8]) -> Self {
        let end = u32::try_from(offset + bytes.len() as u64).expect("such a file has under 4 GB");
        let (length, checksum) = (bytes.len() as u32, XxHash3_64::oneshot(bytes));
        let number = if let Name::Paths(number) = heap.name { !number } else { heap.name.number() };
        let span = Span { heap: number, offset: end - length, length, checksum };
        Self { heap, span }
    }
}

/// What the log says of an extent.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    /// For a file of paths, its number inverted. That file may go before the frame does, and a heap
    /// may then get its number.
    pub heap: u32,
    pub offset: u32,
    pub length: u32,
    pub checksum: u64,
}

impl Span {
    /// Its heap, if the cells reached the device. A power cut may keep a frame and lose them.
    pub fn intact_in(&self, files: &Files) -> Option<Arc<CellFile>> {
        let end = u64::from(self.offset) + u64::from(self.length);
        let heap = files.get(Name::Heap(self.heap)).or_else(|| files.get(Name::Paths(!self.heap)));
        let heap = heap.filter(|heap| end <= heap.bytes())?;
        let on_device = files.disk.open_on_device(&heap.name.to_string()).ok()?;
        let mut cells = vec![0; self.length as usize];
        on_device.read_what_is_left(self.offset.into(), &mut cells);
        (XxHash3_64::oneshot(&cells) == self.checksum).then_some(heap)
    }
}

pub(crate) struct Files {
    pub disk: Arc<dyn Disk>,
    list: Mutex<List>,
    is_away: AtomicBool,
    /// Whether a file was created since the folder was last synced.
    has_new_names: AtomicBool,
    pub written_bytes: AtomicU64,
}

/// A range of keys, a kind of cell, and a number that tells apart the chunks that are written at once.
type Stripe = (Position, Lifetime, usize);

#[derive(Default)]
struct List {
    files: BTreeMap<Name, Arc<CellFile>>,
    /// The size of them all.
    bytes: u64,
    last_number: u32,
    /// The numbers of the heaps that take new cells.
    open_heaps: BTreeMap<Stripe, u32>,
    /// Those to which a chunk is being written.
    taken: BTreeSet<Stripe>,
    /// Every [`Name::Synced`] that is on the disk.
    synced: Vec<Name>,
}

impl Files {
    /// Takes in the runs and heaps among the `listed` files of the disk.
    pub fn new(disk: Arc<dyn Disk>, listed: &[String]) -> Self {
        let mut list = List::default();
        for text in listed {
            let (name, seal) = (Name::parse(text), SealName::parse(text));
            match name {
                Some(name @ (Name::Run { .. } | Name::Heap(_) | Name::Paths(_))) => {
                    list.add(name, or_unopened(disk.open(text)));
                }
                Some(name @ Name::Synced(_)) => list.synced.push(name),
                _ => {}
            }
            let number = name.map(Name::number).or(seal.map(|seal| seal.number));
            list.last_number = list.last_number.max(number.unwrap_or(0));
        }
        let (is_away, has_new_names, written_bytes) = Default::default();
        Self { disk, list: Mutex::new(list), is_away, has_new_names, written_bytes }
    }

    /// The runs and heaps whose numbers are lower.
    pub fn before(&self, number: u32) -> Vec<Arc<CellFile>> {
        let list = self.list.lock();
        let of_cells = list.files.range(..Name::Paths(0)).map(|(_, file)| file);
        of_cells.filter(|file| file.name.number() < number).cloned().collect()
    }

    pub fn next_number(&self) -> u32 {
        self.list.lock().next_number()
    }

    pub fn is_any_rotten(&self) -> bool {
        self.list.lock().files.values().any(|file| file.is_rotten())
    }

    pub fn get(&self, name: Name) -> Option<Arc<CellFile>> {
        self.list.lock().files.get(&name).cloned()
    }

    pub fn create(&self, name: Name) -> Result<Arc<dyn File>> {
        let handle = kestrel_disk::through_an_outage(|| self.disk.create(&name.to_string()))?;
        self.has_new_names.store(true, Relaxed);
        Ok(handle)
    }

    pub fn write(&self, file: &dyn File, offset: u64, bytes: &[u8]) -> Result<()> {
        file.write(offset, bytes)?;
        self.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(())
    }

    /// Makes every file that was created before this call survive a power cut by name.
    pub fn sync_names(&self) -> Result<()> {
        if self.has_new_names.swap(false, Relaxed) {
            self.disk.sync()?;
        }
        Ok(())
    }

    /// Writes cells that all lie below `position` to the end of a heap. Callers do not wait for each
    /// other's writes.
    ///
    /// A heap stays until its last cell has been replaced or merged, and until then the others take
    /// their room twice. So a large store keeps a heap open for each of several ranges. The kernel lets
    /// one thread at a time write to a file, so chunks that come together go to different heaps.
    pub fn append(
        &self,
        cells: &[u8],
        position: Position,
        lifetime: Lifetime,
        config: &Config,
    ) -> Result<Extent> {
        let mut list = self.list.lock();
        let heaps = (list.bytes / config.heap_bytes() / 4).max(1);
        let depth = heaps.ilog2().min(MAX_STRIPE_LEVELS) as usize;
        let range = position.ancestor(if position.depth() >= depth { depth } else { 0 });
        let is_chunk = lifetime == Lifetime::Long && cells.len() >= LEAST_CHUNK_BYTES;
        let state_bytes = cells.len() as f64 * (position.depth() as f64).exp2();
        let is_uncached = is_chunk && state_bytes > config.page_cache_bytes as f64;
        let mut stripe = (range, if is_uncached { Lifetime::Uncached } else { lifetime }, 0);
        while is_chunk && list.taken.contains(&stripe) {
            stripe.2 += 1;
        }
        let with_room = |number: &u32| {
            let heap = list.files.get(&Name::Heap(*number))?;
            (heap.bytes() < config.heap_bytes() && !heap.is_rotten()).then(|| heap.clone())
        };
        let heap = match list.open_heaps.get(&stripe).and_then(with_room) {
            Some(open) => open,
            None => {
                let number = list.next_number();
                list.open_heaps.insert(stripe, number);
                let heap = list.add(Name::Heap(number), self.create(Name::Heap(number))?);
                is_uncached.then(|| heap.bypass_page_cache());
                heap
            }
        };
        let room = cells.len().next_multiple_of(heap.handle.write_unit()) as u64;
        let offset = heap.bytes.fetch_add(room, Relaxed);
        list.bytes += room;
        list.taken.extend(is_chunk.then_some(stripe));
        drop(list);
        let written = self.write(&*heap.handle, offset, cells);
        if is_chunk {
            self.list.lock().taken.remove(&stripe);
        }
        match written.inspect_err(|_| self.close_heaps()) {
            // Nothing can be added to a sector that cannot be read.
            Err(Error::Io(_)) if offset > 0 => {
                return self.append(cells, position, lifetime, config);
            }
            written => written?,
        }
        Ok(Extent::new(heap, offset, cells))
    }

    /// An empty file for the log of paths.
    pub fn begin_paths(&self) -> Result<Arc<CellFile>> {
        let name = Name::Paths(self.next_number());
        let handle = self.create(name)?;
        Ok(self.list.lock().add(name, handle))
    }

    /// Writes to the end of such a file.
    pub fn extend(&self, file: Arc<CellFile>, bytes: &[u8]) -> Result<Extent> {
        let offset = file.bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.list.lock().bytes += bytes.len() as u64;
        self.write(&*file.handle, offset, bytes)?;
        Ok(Extent::new(file, offset, bytes))
    }

    /// The next cells go to new heaps, so that the present ones can be deleted once they are merged.
    pub fn close_heaps(&self) {
        self.list.lock().open_heaps.clear();
    }

    /// Writes a run durably. `None` if it did not read back.
    pub fn write_run(
        &self,
        sequence: u64,
        bytes: &[u8],
        trust: Trust,
        config: &Config,
    ) -> Result<Option<Arc<CellFile>>> {
        let number = self.next_number();
        let name = Name::Run { sequence, number };
        let handle =
            self.write_whole(Name::Draft(number), &name.to_string(), bytes, trust, config)?;
        Ok(handle.map(|handle| self.list.lock().add(name, handle)))
    }

    /// Notes that the log is durable up to this frame, as it must before files are deleted on its word.
    /// Should the frame be lost, recovery then knows that no crash has torn it. This also syncs the
    /// folder, so no power cut brings back a seal without its files.
    pub fn note_synced(&self, sequence: u64) -> Result<()> {
        let name = Name::Synced(sequence);
        let is_noted = self.list.lock().synced.contains(&name);
        let create = || self.disk.create(&name.to_string()).map(drop);
        let noted = if is_noted { Ok(()) } else { kestrel_disk::through_an_outage(create) };
        match self.disk.sync().and(noted).map_err(Error::from) {
            // Deleting is what makes room, so it must go on.
            Err(Error::DiskFull) => return Ok(()),
            noted => noted?,
        }
        let older = std::mem::replace(&mut self.list.lock().synced, vec![name]);
        older.into_iter().filter(|older| *older != name).for_each(|name| self.remove(name));
        Ok(())
    }

    /// The files that nothing refers to, and that no frame after `sequence` needs.
    pub fn unused(&self, sequence: u64) -> Vec<Name> {
        let list = self.list.lock();
        list.files.values().filter(|file| is_unused(file, sequence)).map(|file| file.name).collect()
    }

    /// Deletes a file that [`Self::unused`] gave, unless it has come into use since.
    pub fn delete(&self, name: Name, sequence: u64) {
        let mut list = self.list.lock();
        let Some(file) = list.files.extract_if(name..=name, |_, it| is_unused(it, sequence)).next()
        else {
            return;
        };
        list.bytes -= file.1.bytes();
        drop(list);
        self.remove(name);
    }

    /// Deletes a file that nothing needs. If that fails, it only takes room until the next opening.
    pub fn remove(&self, name: impl ToString) {
        let file = name.to_string();
        if let Err(error) = self.disk.remove(&file) {
            tracing::warn!(file, %error, "cannot delete a file of the state");
        }
    }

    /// Has runs that nobody is reading bypass the cache, if the files are too large for it.
    pub fn spare_cache(&self, runs: &[Arc<CellFile>], page_cache_bytes: u64) {
        if self.bytes() > page_cache_bytes {
            runs.iter().for_each(|run| run.bypass_page_cache());
        }
    }

    /// The size of the heaps that frames from `sequence` on refer to.
    pub fn heap_bytes_from(&self, sequence: u64) -> u64 {
        let list = self.list.lock();
        let heaps = list.files.range(Name::Heap(0)..=Name::Heap(u32::MAX)).map(|(_, heap)| heap);
        heaps.filter(|it| it.last_frame.load(Relaxed) >= sequence).map(|it| it.bytes()).sum()
    }

    /// The size of all runs and heaps.
    pub fn bytes(&self) -> u64 {
        self.list.lock().bytes
    }
}

fn is_unused(file: &Arc<CellFile>, sequence: u64) -> bool {
    Arc::strong_count(file) == 1 && file.last_use.load(Relaxed) <= sequence
}

impl List {
    fn next_number(&mut self) -> u32 {
        self.last_number = self.last_number.wrapping_add(1).max(1);
        self.last_number
    }

    fn add(&mut self, name: Name, handle: Arc<dyn File>) -> Arc<CellFile> {
        let file = CellFile::new(name, handle);
        self.bytes += file.bytes();
        self.files.entry(name).insert_entry(file).get().clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn a_chunk_gets_a_heap_of_its_own_only_while_another_is_being_written() {
        let files = Files::new(Arc::new(MemoryDisk::new()), &[]);
        let heap = |bytes| {
            let cells = vec![1; bytes];
            let extent = files.append(&cells, Position::ROOT, Lifetime::Long, &Config::default());
            extent.unwrap().span.heap
        };
        let first = heap(LEAST_CHUNK_BYTES);
        assert_eq!(heap(LEAST_CHUNK_BYTES), first);
        files.list.lock().taken.insert((Position::ROOT, Lifetime::Long, 0));
        let second = heap(LEAST_CHUNK_BYTES);
        assert_ne!(second, first);
        assert_eq!([heap(LEAST_CHUNK_BYTES), heap(100)], [second, first]);
    }
}
