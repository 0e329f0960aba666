//! The store: opening it, and what can be asked of it without waiting for a writer.
//!
//! Locks are taken in the order `checkpoint`, `writer`, `catalog`. The catalog's is held only to
//! look at or change a few pointers, never across I/O.

mod commit;
mod load;
mod scrub;
mod upkeep;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kestrel_trie::{Fragment, Hash, Leaf, NodeId, Position};
use parking_lot::{Mutex, RwLock};

use crate::catalog::{Catalog, Note};
use crate::cursor::{Cursors, Origin};
use crate::disk::{Disk, Folder};
use crate::error::{Error, Result};
use crate::layout::index;
use crate::log::Log;
use crate::pages::Pages;
use crate::read::check::{Report, check};
use crate::read::cut::cut;
use crate::read::mark::mark;
use crate::root::{Pins, Root};
use crate::version::Version;
use crate::want::{Limit, Want};

/// How much a store keeps.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Final versions kept behind the head.
    pub retain: usize,
    /// Memory for verified pages and the log's tables. 20 million leaves can use 200 MB.
    pub cache_bytes: u64,
    /// The least size of a file of the log, which is the unit in which disk is given back.
    pub segment_bytes: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self { retain: 120, cache_bytes: 256 << 20, segment_bytes: 32 << 20 }
    }
}

/// Sizes now, and counts since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// The size of the log.
    pub disk_bytes: u64,
    /// The part of it that is the head's pages.
    pub head_bytes: u64,
    /// Memory that cached pages and tables take.
    pub cache_bytes: u64,
    /// Everything appended to the log.
    pub written_bytes: u64,
    /// The part of that which only moved pages, to free the start of the log.
    pub moved_bytes: u64,
    /// Disk that pruning gave back.
    pub freed_bytes: u64,
    /// Pages read from the log.
    pub page_reads: u64,
    /// Reads that met a damaged page.
    pub damaged_reads: u64,
}

/// How much of the head would still be held after a power cut.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Saved {
    /// Like [`Store::progress`].
    pub share: f64,
    /// Like [`Store::is_complete`].
    pub complete: bool,
}

/// What [`Store::missing`] found.
#[derive(Clone, Debug)]
pub struct Missing {
    /// The head when it ran.
    pub head: Version,
    /// Incomplete subtrees of that version, in order.
    pub subtrees: Vec<NodeId>,
}

/// Versions of a partly present trie. Clones share one store.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    config: Config,
    pages: Arc<Pages>,
    /// Whoever holds this may take a checkpoint, and so prune.
    checkpoint: Mutex<Option<Synced>>,
    /// It has a lock of its own, so that reading it never waits for a sync.
    saved: Mutex<Saved>,
    writer: Mutex<Writer>,
    catalog: RwLock<Catalog>,
    scrub: scrub::Scrub,
    written_bytes: AtomicU64,
    moved_bytes: AtomicU64,
}

/// The head at the last checkpoint.
#[derive(Clone, Copy)]
struct Synced {
    height: u64,
    complete: bool,
}

/// Whoever holds this may append to the log.
#[derive(Default)]
struct Writer {
    pins: Pins,
    /// Bytes that pruning may move, earned by the bytes that blocks and imports wrote.
    credit: i64,
}

impl Store {
    /// Opens the folder, which is created if need be, at the newest version that was written whole.
    pub fn open(path: impl AsRef<Path>, config: Config) -> Result<Self> {
        let store = Self::recover(Box::new(Folder::open(path.as_ref())?), config)?;
        #[cfg(feature = "filler")]
        if let path = path.as_ref().join(crate::Filler::NAME)
            && path.exists()
        {
            let _ = store.0.pages.filler.set(crate::Filler::open(&path)?);
        }
        Ok(store)
    }

    /// The same on a simulated disk.
    #[cfg(feature = "sim")]
    pub fn open_on(disk: crate::MemoryDisk, config: Config) -> Result<Self> {
        Self::recover(Box::new(disk), config)
    }

    fn recover(disk: Box<dyn Disk>, config: Config) -> Result<Self> {
        let table_bytes = config.cache_bytes / 6;
        let (log, notes) = Log::open(disk, config.segment_bytes, table_bytes)?;
        let store = Self(Arc::new(Shared {
            config,
            pages: Arc::new(Pages::new(log, config.cache_bytes - table_bytes)),
            checkpoint: Mutex::default(),
            saved: Mutex::default(),
            writer: Mutex::default(),
            catalog: RwLock::default(),
            scrub: scrub::Scrub::default(),
            written_bytes: AtomicU64::new(0),
            moved_bytes: AtomicU64::new(0),
        }));
        let mut notes = &notes[..];
        while !notes.is_empty() {
            let note = Note::decode(&mut notes).ok_or(Error::NoCheckpoint)?;
            store.publish(&mut store.0.writer.lock(), note, None);
        }
        // A process that was killed may have left writes unsynced. Upkeep tries again if this fails.
        if store.head().is_some()
            && let Err(error) = store.flush()
        {
            tracing::warn!(%error, "cannot sync the state that was found");
        }
        Ok(store)
    }

    /// The newest final version. `None` until a load or a jump.
    pub fn head(&self) -> Option<Version> {
        self.0.catalog.read().head().cloned()
    }

    /// The newest kept version with this root, or else a staged one.
    pub fn version(&self, root: Hash) -> Option<Version> {
        self.0.catalog.read().versions().find(|version| version.root() == root).cloned()
    }

    /// The kept final version at this height.
    pub fn version_at(&self, height: u64) -> Option<Version> {
        let catalog = self.0.catalog.read();
        let index = height.checked_sub(catalog.kept.front()?.0.height())?;
        catalog.kept.get(usize::try_from(index).ok()?).map(|(version, _)| version.clone())
    }

    /// The heights of the kept final versions.
    pub fn heights(&self) -> Option<RangeInclusive<u64>> {
        let catalog = self.0.catalog.read();
        Some(catalog.kept.front()?.0.height()..=catalog.head()?.height())
    }

    /// Whether all of the head is held, and no damage is waiting to be looked at.
    pub fn is_complete(&self) -> bool {
        #[cfg(feature = "filler")]
        if self.0.pages.filler.get().is_some() {
            return true;
        }
        self.0.pages.damaged().is_empty() && self.note().is_some_and(|note| note.head.is_complete())
    }

    /// The part of the range of keys that is held under the head, from 0 to 1.
    pub fn progress(&self) -> f64 {
        self.note().map_or(0.0, |note| note.head.missing().held())
    }

    /// The part of that which is synced. Only this may be reported to an operator as held.
    pub fn saved(&self) -> Saved {
        let Saved { share, complete } = *self.0.saved.lock();
        #[cfg(feature = "filler")]
        let complete = complete || self.0.pages.filler.get().is_some();
        Saved { share: share.min(self.progress()), complete: complete && self.is_complete() }
    }

    /// [`Self::progress`] for each of the subtrees at `depth`, at most 16, from left to right. Exactly 1
    /// means complete.
    pub fn held_map(&self, depth: usize) -> Result<Vec<f64>> {
        let depth = depth.min(16);
        let Some(note) = self.note() else { return Ok(vec![0.0; 1 << depth]) };
        let mut map = vec![1.0; 1 << depth];
        mark(&self.0.pages, &note.head, Position::ROOT, depth, &mut |id, missing| {
            let first = index(id.position, depth);
            map[first..][..1 << (depth - id.position.depth())].fill(missing.held());
            true
        })?;
        Ok(map)
    }

    /// What there is left to fetch: the head's incomplete subtrees at `depth` and its holes above
    /// that depth, from `from` on and at most `limit`. `None` if there is no head.
    ///
    /// It waits for the writer only if damage has been found, to turn that into holes.
    pub fn missing(&self, from: Position, depth: usize, limit: usize) -> Result<Option<Missing>> {
        if !self.0.pages.damaged().is_empty() {
            self.mend(&mut self.0.writer.lock())?;
        }
        let Some((head, root)) = self.0.catalog.read().kept.back().cloned() else {
            return Ok(None);
        };
        let mut subtrees = Vec::new();
        mark(&self.0.pages, &root, from, depth, &mut |id, _| {
            subtrees.extend((subtrees.len() < limit).then_some(id));
            subtrees.len() < limit
        })?;
        Ok(Some(Missing { head, subtrees }))
    }

    /// What is held from a node down, within `limit`, under whichever version has that node.
    pub fn node(&self, id: NodeId, limit: Limit) -> Result<Option<Fragment>> {
        let versions: Vec<Version> = self.0.catalog.read().versions().cloned().collect();
        let is_it = |found: &Fragment| found.hash() == id.hash && !found.root().is_stub();
        for version in versions {
            if version.subtree(id.position, Limit::Levels(1))?.is_some_and(|top| is_it(&top)) {
                return version.subtree(id.position, limit);
            }
        }
        Ok(None)
    }

    /// Whether pages from before a jump are kept, for [`Store::salvage`] to draw on.
    pub fn has_salvage(&self) -> bool {
        !self.0.catalog.read().salvage.is_empty()
    }

    /// The newest value held of each key below `position`, from before a jump or after it, in
    /// order.
    ///
    /// These are guesses at the head's leaves, so that a peer need send only those that differ.
    /// Each head gives up to about `most`. Empty unless [`Store::has_salvage`].
    pub fn salvage(&self, position: Position, most: usize) -> Result<Vec<Leaf>> {
        let mut leaves = BTreeMap::new();
        for root in self.note().iter().filter(|note| !note.salvage.is_empty()).flat_map(Note::roots)
        {
            let (cursors, hash) = (Cursors(vec![root.cursor(Origin::Own)]), root.id().hash);
            let held =
                cut(&self.0.pages, cursors, hash, position, Want::Limit(Limit::Leaves(most)))?;
            for leaf in held.iter().flat_map(Fragment::leaves) {
                leaves.entry(leaf.key).or_insert(*leaf);
            }
        }
        Ok(leaves.into_values().collect())
    }

    /// Reads and hashes everything that is kept. What it finds damaged is then mended like any
    /// other damage.
    pub fn check(&self) -> Result<Report> {
        let roots: Vec<Root> = {
            let catalog = self.0.catalog.read();
            let newest_first = catalog.kept.iter().rev().map(|(_, root)| root);
            newest_first.chain(&catalog.salvage).cloned().collect()
        };
        check(&self.0.pages, &roots)
    }

    /// Never waits for the disk.
    pub fn stats(&self) -> Stats {
        let pages = &self.0.pages;
        Stats {
            disk_bytes: pages.log.disk_bytes(),
            head_bytes: self.note().map_or(0, |note| note.head.bytes()),
            cache_bytes: pages.cache_bytes() + pages.log.table_bytes(),
            written_bytes: self.0.written_bytes.load(Relaxed),
            moved_bytes: self.0.moved_bytes.load(Relaxed),
            freed_bytes: pages.log.freed_bytes(),
            page_reads: pages.reads.load(Relaxed),
            damaged_reads: pages.damaged_reads.load(Relaxed),
        }
    }

    fn note(&self) -> Option<Note> {
        self.0.catalog.read().note()
    }
}
