//! The bytes of cells that were recently read for a key, from files that bypass the page cache.
//!
//! A file's bytes never change, so nothing here is ever out of date: edits are laid over a cached
//! base as over one from the disk, and the result is checked in the same way. Scans neither fill
//! the cache nor look in it. So a fill or a merge evicts nothing, and an audit sees the real disk.

use std::sync::Arc;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};

use crate::files::Name;
use crate::tree::Ticket;

/// The part of the cache for cells that were used more than once, which cold keys cannot evict.
/// The rest keeps each new cell from the reading ahead of its block until that block is stored.
const HOT_SHARE: f64 = 0.5;
const USUAL_CELL_BYTES: u64 = 1600;
/// What the cache and the allocator add to a cell.
const OVERHEAD_BYTES: u64 = 200;
const SHARDS: usize = 16;

/// A file, and an offset in it.
type Location = (Name, u32);

pub(crate) struct CellCache(Cache<Location, Arc<[u8]>, ByLength>);

#[derive(Clone)]
struct ByLength;

impl Weighter<Location, Arc<[u8]>> for ByLength {
    fn weight(&self, _: &Location, base: &Arc<[u8]>) -> u64 {
        base.len() as u64 + OVERHEAD_BYTES
    }
}

impl CellCache {
    pub fn new(bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .weight_capacity(bytes)
            .estimated_items_capacity((bytes / USUAL_CELL_BYTES).max(1) as usize)
            .hot_allocation(HOT_SHARE)
            .shards(SHARDS)
            .build()
            .expect("these options are valid for any size");
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        Self(Cache::with_options(options, ByLength, hasher, lifecycle))
    }

    pub fn get(&self, ticket: &Ticket) -> Option<Arc<[u8]>> {
        self.0.get(&location(ticket)?)
    }

    /// `base` was read for this ticket, and its checksum was right.
    pub fn offer(&self, ticket: &Ticket, base: &[u8]) {
        if let Some(location) = location(ticket) {
            self.0.insert(location, base.into());
        }
    }

    pub fn bytes(&self) -> u64 {
        self.0.weight()
    }
}

/// `None` for a cell that is not for this cache.
fn location(ticket: &Ticket) -> Option<Location> {
    let base = ticket.base.as_ref().filter(|_| ticket.is_for_key)?;
    base.file.bypasses_page_cache().then_some((base.file.name, base.offset))
}
