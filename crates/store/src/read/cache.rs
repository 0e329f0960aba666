//! The bytes of cells that were recently read for a key, from files that bypass the page cache.
//!
//! A file's bytes never change, so nothing here is ever out of date: edits are laid over a cached
//! base as over one from the disk, and the result is checked in the same way. Scans neither fill
//! the cache nor look in it. So a fill or a merge evicts nothing, and an audit sees the real disk.
//!
//! Most cells are wanted once, and to keep one takes a tenth as long as to read it. So if its reader keeps the
//! path, a cell is kept only from its second read on. The least recently used goes first.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use lru::LruCache;
use parking_lot::Mutex;

use crate::files::Name;
use crate::tree::CellRef;

/// What the cache and the allocator add to a cell.
const OVERHEAD_BYTES: u64 = 200;
/// About as many reads are remembered as the cache holds cells of this size.
const USUAL_BYTES: u64 = 1800;
/// Each has a lock of its own.
const SHARDS: usize = 16;

/// A file, and an offset in it.
type Location = (Name, u32);

pub(crate) struct CellCache {
    shards: [Mutex<Shard>; SHARDS],
    bytes_a_shard: u64,
    /// Marks of the cells that were lately read, each in the place that its hash gives.
    seen: Box<[AtomicU16]>,
}

struct Shard {
    bases: LruCache<Location, Arc<[u8]>>,
    bytes: u64,
}

impl CellCache {
    pub fn new(bytes: u64) -> Self {
        let shard = |_| Mutex::new(Shard { bases: LruCache::unbounded(), bytes: 0 });
        let seen = (0..=bytes / USUAL_BYTES).map(|_| AtomicU16::default()).collect();
        Self { shards: std::array::from_fn(shard), bytes_a_shard: bytes / SHARDS as u64, seen }
    }

    pub fn get(&self, cell_ref: &CellRef) -> Option<Arc<[u8]>> {
        let location = location(cell_ref)?;
        self.shard(location).lock().bases.get(&location).cloned()
    }

    /// `base` was read for this reference, and its checksum was right.
    pub fn offer(&self, cell_ref: &CellRef, base: &[u8]) {
        let Some(location) = location(cell_ref) else { return };
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(location);
        let (place, mark) = (hash as u32 as usize % self.seen.len(), (hash >> 48) as u16);
        if cell_ref.is_path_kept && self.seen[place].swap(mark, Relaxed) != mark {
            return;
        }
        let (base, weight) = (Arc::from(base), |base: &[u8]| base.len() as u64 + OVERHEAD_BYTES);
        let shard = &mut *self.shard(location).lock();
        shard.bytes += weight(&base);
        shard.bytes -= shard.bases.put(location, base).map_or(0, |same| weight(&same));
        while shard.bytes > self.bytes_a_shard
            && let Some((_, oldest)) = shard.bases.pop_lru()
        {
            shard.bytes -= weight(&oldest);
        }
    }

    pub fn bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.lock().bytes).sum()
    }

    fn shard(&self, (_, offset): Location) -> &Mutex<Shard> {
        // Cells may all have lengths that are multiples of 16, so the offset's bits are mixed.
        &self.shards[(offset.wrapping_mul(0x9e37_79b9) >> 16) as usize % SHARDS]
    }
}

/// `None` for a cell that is not for this cache.
fn location(cell_ref: &CellRef) -> Option<Location> {
    let base = cell_ref.base.as_ref().filter(|_| cell_ref.is_for_key)?;
    base.file.bypasses_page_cache().then_some((base.file.name, base.offset))
}
