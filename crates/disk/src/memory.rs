//! A disk in memory that fills up, rots, fails reads, and loses unsynced writes. A seed replays every
//! fault. This file sets the faults, and `calls` meets them.

mod calls;
mod content;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::content::{Content, sectors};

/// A [`Disk`](crate::Disk) for tests: one folder of a simulated device. Clones share it.
///
/// Using it again once its user is dropped is a restart after `kill -9`. A method that names a file
/// panics if there is none, and any other acts on the whole device.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    device: Arc<Mutex<Device>>,
    /// Empty, or a path that ends with a slash.
    folder: String,
}

#[derive(Default)]
struct Device {
    /// By their paths.
    files: BTreeMap<String, Shared>,
    synced_files: BTreeMap<String, Shared>,
    capacity: Option<u64>,
    read_time: Duration,
    changes_left: Option<u64>,
    stranding_sync: Option<u64>,
    fails_device_reads: bool,
    /// The share of reads that fail, and what draws them.
    read_errors: Option<(f64, ChaCha8Rng)>,
    on_remove: Option<Hook>,
}

type Shared = Arc<Mutex<Content>>;
type Hook = Arc<dyn Fn(&str) + Send + Sync>;

impl Device {
    fn used_bytes(&self) -> u64 {
        self.files.values().map(|content| content.lock().bytes.len() as u64).sum()
    }
}

impl MemoryDisk {
    /// An empty disk without limits.
    pub fn new() -> Self {
        Self::default()
    }

    /// A folder within this one. It is always there, and is not listed.
    #[must_use]
    pub fn folder(&self, name: &str) -> Self {
        Self { device: self.device.clone(), folder: self.path(name) + "/" }
    }

    /// The disk as the machine finds it after a power cut now. This one is left as it is.
    ///
    /// Each unsynced sector, length, creation and removal may or may not have got there. Damage to
    /// files stays, and all other faults and settings end.
    #[must_use]
    pub fn after_power_loss(&self, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let luck = [0.0, 0.5, 0.9, 0.99][rng.random_range(0..4)];
        self.copy(|| rng.random_bool(luck))
    }

    /// The same if nothing that was not synced got there.
    #[must_use]
    pub fn synced_copy(&self) -> Self {
        self.copy(|| false)
    }

    fn copy(&self, mut is_lucky: impl FnMut() -> bool) -> Self {
        let device = self.device.lock();
        let paths = BTreeSet::from_iter(device.files.keys().chain(device.synced_files.keys()));
        let mut files = BTreeMap::new();
        for path in paths {
            let listing = if is_lucky() { &device.files } else { &device.synced_files };
            let Some(content) = listing.get(path) else { continue };
            let content = content.lock().after_power_loss(&mut is_lucky);
            files.insert(path.clone(), Arc::new(Mutex::new(content)));
        }
        let device = Device { synced_files: files.clone(), files, ..Device::default() };
        Self { device: Arc::new(Mutex::new(device)), folder: self.folder.clone() }
    }

    /// Lets so many more writes, syncs, creations and removals through, and fails the rest, as if
    /// the process had died there. `None` lifts it.
    pub fn fail_after(&self, changes: Option<u64>) {
        self.device.lock().changes_left = changes;
    }

    /// Lets so many more syncs of files through, and fails the next. What that one was to write can
    /// still be read, but no later sync writes it.
    pub fn fail_one_sync_after(&self, syncs: u64) {
        self.device.lock().stranding_sync = Some(syncs);
    }

    /// Cuts short any write that would take the files past so many bytes. `None` lifts it.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.device.lock().capacity = bytes;
    }

    /// Makes each read sleep for so long.
    pub fn set_read_time(&self, time: Duration) {
        self.device.lock().read_time = time;
    }

    /// The size of all files.
    pub fn used_bytes(&self) -> u64 {
        self.device.lock().used_bytes()
    }

    /// Flips one bit, drawn evenly from all that are stored in this folder and below it.
    pub fn flip_bit(&self, seed: u64) {
        let (mut rng, device) = (ChaCha8Rng::seed_from_u64(seed), self.device.lock());
        let files = device.files.iter().filter(|(path, _)| path.starts_with(&self.folder));
        let files = Vec::from_iter(files.map(|(_, content)| content.lock()));
        let bytes: u64 = files.iter().map(|content| content.bytes.len() as u64).sum();
        let mut at = rng.random_range(0..bytes.max(1)) as usize;
        let bit = 1 << rng.random_range(0..8);
        for mut content in files {
            if at < content.bytes.len() {
                return content.rot(at, bit);
            }
            at -= content.bytes.len();
        }
    }

    /// Flips a bit of this byte.
    pub fn rot(&self, name: &str, offset: usize) {
        self.content(name).lock().rot(offset, 1);
    }

    /// Flips a bit of this synced byte on the device alone. Reads give the old byte until the power
    /// is lost, or the cache is dropped.
    pub fn rot_under_cache(&self, name: &str, offset: usize) {
        self.content(name).lock().rot_under_cache(offset);
    }

    /// Has later reads show what the device has, but for bytes that have yet to be written to it.
    pub fn drop_cache(&self) {
        self.device.lock().files.values().for_each(|content| content.lock().drop_cache());
    }

    /// Fails every read of the sectors that have these bytes, until they are written again. An empty
    /// range heals the whole file.
    pub fn set_bad_sectors(&self, name: &str, bytes: Range<u64>) {
        let content = self.content(name);
        let mut content = content.lock();
        if bytes.is_empty() {
            content.bad_sectors.clear();
        }
        let end = bytes.end.min(content.bytes.len() as u64);
        content.bad_sectors.extend(sectors(bytes.start as usize..end as usize));
    }

    /// Fails every write to the file, as Linux fails an append if it cannot read the last sector.
    pub fn refuse_writes(&self, name: &str) {
        self.content(name).lock().refuses_writes = true;
    }

    /// While this is set, the file is listed and cannot be opened.
    pub fn set_unopenable(&self, name: &str, fails: bool) {
        self.content(name).lock().is_unopenable = fails;
    }

    /// From now on this share of all reads fails, at random: 1 is an outage, and 0 ends it.
    pub fn fail_reads(&self, share: f64, seed: u64) {
        self.device.lock().read_errors = Some((share, ChaCha8Rng::seed_from_u64(seed)));
    }

    /// While this is set, the device takes writes and gives nothing back. The cache has every file.
    pub fn fail_reads_under_cache(&self, fails: bool) {
        self.device.lock().fails_device_reads = fails;
    }

    /// Has `hook` called with the path of each file that is about to be removed or replaced. It may
    /// use the disk.
    pub fn on_remove(&self, hook: impl Fn(&str) + Send + Sync + 'static) {
        self.device.lock().on_remove = Some(Arc::new(hook));
    }

    fn path(&self, name: &str) -> String {
        format!("{}{name}", self.folder)
    }

    fn content(&self, name: &str) -> Shared {
        self.device.lock().files[&self.path(name)].clone()
    }
}
