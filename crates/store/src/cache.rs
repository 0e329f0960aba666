//! Pages in memory.
//!
//! Every path goes through the top levels, and blocks walk them from left to right. So the newest
//! small page at each of their positions sits in an array, in that order, which costs far fewer
//! trips to memory than a hash table. All other pages share a general cache, where a bucket without
//! holes is kept as its bytes: they are a fifth the size, and all that its successor needs.

use std::slice::from_ref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use kestrel_trie::{Hash, Position};
use parking_lot::Mutex;
use prefetch_index::prefetch_index;
use quick_cache::{Weighter, sync};

use crate::layout::{FANOUT, LEVELS, index};
use crate::log::{PageKey, Stamp};
use crate::page::Page;

/// The heap that a full inner page takes.
const INNER_PAGE_BYTES: u64 = 2200;
const CACHE_LINE: usize = 64;

type Entry = Option<(Stamp, Arc<Page>)>;
/// A branch's hash fixes its position.
type Key = (Stamp, Hash);

/// A page as it is kept in memory.
#[derive(Clone)]
pub(crate) enum Held {
    /// Verified.
    Page(Arc<Page>),
    /// A bucket without holes, whose checksum held.
    Bucket(Bytes),
}

pub(crate) struct Cache {
    /// For each level of pages, an entry for each position.
    top: Vec<Box<[Mutex<Entry>]>>,
    top_bytes: AtomicU64,
    rest: sync::Cache<Key, Held, HeapBytes>,
}

#[derive(Clone)]
struct HeapBytes;

impl Weighter<Key, Held> for HeapBytes {
    fn weight(&self, _: &Key, held: &Held) -> u64 {
        let bytes = match held {
            Held::Page(page) => page.heap_bytes(),
            Held::Bucket(bytes) => bytes.len(),
        };
        (2 * size_of::<Key>() + bytes) as u64
    }
}

impl Held {
    pub fn bucket(&self) -> Option<&[u8]> {
        if let Self::Bucket(bytes) = self { Some(bytes) } else { None }
    }

    fn prefetch(&self) {
        match self {
            Self::Page(page) => page.prefetch(),
            Self::Bucket(bytes) => {
                (0..bytes.len()).step_by(CACHE_LINE).for_each(|at| prefetch_index(bytes, at));
            }
        }
    }

    /// The array knows a page only by its position and stamp, so its hash must be compared too.
    fn may_be(&self, key: &PageKey) -> bool {
        !matches!(self, Self::Page(page) if page.fragment.hash() != key.id.hash)
    }
}

impl Cache {
    /// The array gets as many levels as fit in three quarters of `bytes`.
    pub fn new(bytes: u64) -> Self {
        let (mut top, mut width, mut rest) = (Vec::new(), 1, bytes);
        while let Some(left) = rest.checked_sub(width as u64 * INNER_PAGE_BYTES)
            && left >= bytes / 4
        {
            top.push((0..width).map(|_| Mutex::default()).collect());
            (width, rest) = (width * FANOUT, left);
        }
        let pages = (rest / INNER_PAGE_BYTES) as usize;
        Self { top, top_bytes: 0.into(), rest: sync::Cache::with_weighter(pages, rest, HeapBytes) }
    }

    pub fn get(&self, key: &PageKey) -> Option<Arc<Page>> {
        match self.look_up(key).filter(|held| held.may_be(key))? {
            Held::Page(page) => Some(page),
            Held::Bucket(_) => None,
        }
    }

    /// Each step is taken for all the keys before the next, so that the trips to memory overlap.
    pub fn get_many(&self, keys: &[PageKey]) -> Vec<Option<Held>> {
        let entries = || keys.iter().filter_map(|key| self.entry(key));
        entries().for_each(|entry| prefetch_index(from_ref(entry), 0));
        for entry in entries() {
            if let Some((_, page)) = &*entry.lock() {
                (0..2).for_each(|end| prefetch_index(from_ref::<Page>(page), end));
            }
        }
        let found: Vec<_> = keys.iter().map(|key| self.look_up(key)).collect();
        found
            .into_iter()
            .zip(keys)
            .map(|(held, key)| held.filter(|held| held.may_be(key)))
            .collect()
    }

    fn look_up(&self, key: &PageKey) -> Option<Held> {
        let in_top = self.entry(key).and_then(|entry| {
            let entry = entry.lock();
            let (_, page) = entry.as_ref().filter(|(stamp, _)| *stamp == key.stamp)?;
            Some(Held::Page(page.clone()))
        });
        in_top.or_else(|| self.rest.get(&(key.stamp, key.id.hash))).inspect(Held::prefetch)
    }

    pub fn insert_bucket(&self, key: &PageKey, bytes: Bytes) {
        self.rest.insert((key.stamp, key.id.hash), Held::Bucket(bytes));
    }

    pub fn insert(&self, stamp: Stamp, page: Arc<Page>) {
        let key = PageKey { id: page.fragment.id(), stamp };
        let fits = !page.is_bucket() || page.heap_bytes() as u64 <= INNER_PAGE_BYTES;
        if let Some(mut entry) = self.entry(&key).filter(|_| fits).map(Mutex::lock)
            && entry.as_ref().is_none_or(|(old, _)| *old <= stamp)
        {
            self.top_bytes.fetch_add(page.heap_bytes() as u64, Relaxed);
            if let Some((_, old)) = entry.replace((stamp, page)) {
                self.top_bytes.fetch_sub(old.heap_bytes() as u64, Relaxed);
            }
        } else {
            self.rest.insert((stamp, key.id.hash), Held::Page(page));
        }
    }

    /// Forgets a page that is getting a successor.
    pub fn retire(&self, key: &PageKey) {
        match self.entry(key).and_then(|entry| entry.lock().take_if(|(at, _)| *at == key.stamp)) {
            Some((_, page)) => _ = self.top_bytes.fetch_sub(page.heap_bytes() as u64, Relaxed),
            None => drop(self.rest.remove(&(key.stamp, key.id.hash))),
        }
    }

    /// Forgets every page of one batch.
    pub fn discard(&self, stamp: Stamp) {
        for entry in self.top.iter().flatten() {
            if let Some((_, page)) = entry.lock().take_if(|(at, _)| *at == stamp) {
                self.top_bytes.fetch_sub(page.heap_bytes() as u64, Relaxed);
            }
        }
        self.rest.retain(|(at, _), _| *at != stamp);
    }

    /// Whether the array reaches that deep.
    pub fn has_place(&self, position: Position) -> bool {
        position.depth() / LEVELS < self.top.len()
    }

    pub fn bytes(&self) -> u64 {
        self.top_bytes.load(Relaxed) + self.rest.weight()
    }

    fn entry(&self, key: &PageKey) -> Option<&Mutex<Entry>> {
        let position = key.id.position;
        self.top.get(position.depth() / LEVELS)?.get(index(position, position.depth()))
    }
}
