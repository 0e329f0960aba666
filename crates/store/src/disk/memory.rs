//! A disk in memory that fills up, rots, and loses unsynced writes. A seed replays every fault.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, File};

const SECTOR: usize = 512;

/// A folder for [`Store::open_on`](crate::Store::open_on). Clones share it.
///
/// Opening a second store on it, once the first is dropped, is a restart after `kill -9`.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    files: BTreeMap<String, Shared>,
    synced_files: BTreeMap<String, Shared>,
    capacity: Option<u64>,
    read_time: Duration,
    changes_left: Option<u64>,
    stranding_sync: Option<u64>,
    fails_device_reads: bool,
}

type Shared = Arc<Mutex<Content>>;

#[derive(Default)]
struct Content {
    bytes: Vec<u8>,
    synced: Vec<u8>,
    /// The sectors whose sync has failed, or that have rotted under the cache. As on Linux, only a
    /// new write gets one to the disk.
    stranded: BTreeSet<usize>,
}

impl Content {
    /// What the disk has once all is synced.
    fn written(&self) -> Vec<u8> {
        let mut bytes = self.bytes.clone();
        for at in self.stranded.iter().flat_map(|sector| sector * SECTOR..(sector + 1) * SECTOR) {
            if let Some(byte) = bytes.get_mut(at) {
                *byte = self.synced.get(at).copied().unwrap_or(0);
            }
        }
        bytes
    }
}

impl MemoryDisk {
    /// An empty disk without limits.
    pub fn new() -> Self {
        Self::default()
    }

    /// The disk as the machine finds it after a power cut now. This one is left as it is.
    ///
    /// Each unsynced sector, length, creation and removal may or may not have got there.
    #[must_use]
    pub fn after_power_loss(&self, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let luck = [0.0, 0.5, 0.9, 0.99][rng.random_range(0..4)];
        let state = self.0.lock();
        let names: BTreeSet<_> = state.files.keys().chain(state.synced_files.keys()).collect();
        let mut files = BTreeMap::new();
        for name in names {
            let listing = if rng.random_bool(luck) { &state.files } else { &state.synced_files };
            let Some(content) = listing.get(name) else { continue };
            let content = content.lock();
            let mut bytes = content.synced.clone();
            if rng.random_bool(luck) {
                bytes.resize(content.bytes.len(), 0);
            }
            for (sector, written) in bytes.chunks_mut(SECTOR).zip(content.written().chunks(SECTOR))
            {
                if rng.random_bool(luck) {
                    let length = sector.len().min(written.len());
                    sector[..length].copy_from_slice(&written[..length]);
                }
            }
            let content = Content { synced: bytes.clone(), bytes, ..Content::default() };
            files.insert(name.clone(), Arc::new(Mutex::new(content)));
        }
        let state = State { synced_files: files.clone(), files, ..State::default() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Lets so many more writes, syncs, creations and removals through, and fails the rest, as if
    /// the process had died there. `None` lifts it.
    pub fn fail_after(&self, changes: Option<u64>) {
        self.0.lock().changes_left = changes;
    }

    /// Lets so many more syncs of files through, and fails the next. What that one was to write can
    /// still be read, but no later sync writes it.
    pub fn fail_one_sync_after(&self, syncs: u64) {
        self.0.lock().stranding_sync = Some(syncs);
    }

    /// Cuts short any write that would take the files past so many bytes. `None` lifts it.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity = bytes;
    }

    /// Makes each read sleep for so long.
    pub fn set_read_time(&self, time: Duration) {
        self.0.lock().read_time = time;
    }

    /// The size of all files.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// Flips one bit, drawn evenly from all that are stored.
    pub fn flip_bit(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let state = self.0.lock();
        let mut at = rng.random_range(0..state.used_bytes().max(1)) as usize;
        let bit = 1 << rng.random_range(0..8);
        for content in state.files.values() {
            let Content { bytes, synced, .. } = &mut *content.lock();
            if at < bytes.len() {
                [bytes, synced].into_iter().filter_map(|b| b.get_mut(at)).for_each(|b| *b ^= bit);
                return;
            }
            at -= bytes.len();
        }
    }

    /// Flips a bit of this synced byte on the device alone. Reads give the old byte until the power
    /// is lost, or the file is dropped from the cache.
    pub fn rot_under_cache(&self, name: &str, offset: usize) {
        let state = self.0.lock();
        let mut content = state.files[name].lock();
        content.synced[offset] ^= 1;
        content.stranded.insert(offset / SECTOR);
    }

    /// While this is set, the device takes writes and gives nothing back. The cache has every file.
    pub fn fail_reads_under_cache(&self, fails: bool) {
        self.0.lock().fails_device_reads = fails;
    }

    fn change(&self) -> io::Result<parking_lot::MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        match &mut state.changes_left {
            Some(0) => return Err(io::Error::other("the simulated disk has stopped")),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(state)
    }
}

impl State {
    fn used_bytes(&self) -> u64 {
        self.files.values().map(|content| content.lock().bytes.len() as u64).sum()
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().files.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let content = self.0.lock().files.get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        Ok(Arc::new(MemoryFile { disk: self.clone(), content }))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.change()?.files.insert(name.to_owned(), Shared::default());
        self.open(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change()?.files.remove(name);
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.change()?;
        let content = state.files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.files.insert(to.to_owned(), content);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.change()?;
        state.synced_files = state.files.clone();
        Ok(())
    }

    fn hides_rot(&self, name: &str, bytes: Range<u64>) -> io::Result<bool> {
        if self.0.lock().fails_device_reads {
            return Ok(true);
        }
        let Some(content) = self.0.lock().files.get(name).cloned() else { return Ok(false) };
        let (content, bytes) = (content.lock(), bytes.start as usize..bytes.end as usize);
        Ok(!content.stranded.is_empty()
            && content.written().get(bytes.clone()) != content.bytes.get(bytes))
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    content: Shared,
}

impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.content.lock().bytes.len() as u64)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let read_time = self.disk.0.lock().read_time;
        std::thread::sleep(read_time);
        let content = self.content.lock();
        let found = content.bytes.get(offset as usize..offset as usize + buffer.len());
        Ok(found.map(|bytes| buffer.copy_from_slice(bytes)).is_some())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = self.disk.change()?;
        let free = state.capacity.map(|most| most.saturating_sub(state.used_bytes()) as usize);
        let Content { bytes: file, stranded, .. } = &mut *self.content.lock();
        let (start, wanted) = (offset as usize, offset as usize + bytes.len());
        let end = free.map_or(wanted, |free| wanted.min(file.len() + free));
        if end > start {
            file.resize(end.max(file.len()), 0);
            file[start..end].copy_from_slice(&bytes[..end - start]);
            stranded.retain(|sector| !(start / SECTOR..end.div_ceil(SECTOR)).contains(sector));
        }
        if end == wanted { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn sync(&self) -> io::Result<()> {
        let (mut state, mut content) = (self.disk.change()?, self.content.lock());
        let left = state.stranding_sync.take();
        state.stranding_sync = left.and_then(|left| left.checked_sub(1));
        if left == Some(0) {
            let Content { bytes, synced, stranded } = &mut *content;
            let differs = |at: &usize| synced.get(*at) != Some(&bytes[*at]);
            stranded.extend((0..bytes.len()).filter(differs).map(|at| at / SECTOR));
            return Err(io::Error::other("the simulated sync has failed"));
        }
        content.synced = content.written();
        Ok(())
    }

    fn uncache(&self) {
        let mut content = self.content.lock();
        content.bytes = content.written();
        content.stranded.clear();
    }

    fn uncache_unwritten(&self, bytes: Range<u64>) {
        let mut content = self.content.lock();
        let (written, bytes) = (content.written(), bytes.start as usize..bytes.end as usize);
        if written.get(bytes.clone()) != content.bytes.get(bytes.clone()) {
            let first = bytes.start / SECTOR;
            content.bytes[first * SECTOR..].copy_from_slice(&written[first * SECTOR..]);
            content.stranded.retain(|sector| *sector < first);
        }
    }
}
