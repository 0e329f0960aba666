//! Verified pages: the log, with a cache in front.
//!
//! Whatever comes from the disk is hashed before it is used. A page that is lost or fails counts
//! as missing, and is remembered until a writer cuts the links to it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use kestrel_trie::{MAX_NODES, NodeId, Position, Verifier};
use parking_lot::Mutex;

use crate::cache::{Cache, Held};
use crate::delta;
use crate::error::Result;
use crate::link::Link;
use crate::log::{Log, PageKey};
use crate::page::{Base, Page};

/// Pages to ask for at once: enough to keep a disk busy, few enough for the processor's cache.
pub(crate) const STRIDE: usize = 64;
/// Damaged pages remembered at once. Any more are found again when they are next read.
const MOST_DAMAGED: usize = 4096;

/// Whether a read is likely to be followed by another of the same bucket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    /// A block's keys are read to execute it, and again to write it.
    Again,
    /// A scan must not push those out of the cache.
    Once,
}

/// A page's bytes in full, whose checksums held.
struct Stored {
    bytes: Bytes,
    base: Base,
}

pub(crate) struct Pages {
    pub log: Log,
    pub cache: Cache,
    damaged: Mutex<BTreeSet<PageKey>>,
    pub reads: AtomicU64,
    pub damaged_reads: AtomicU64,
    #[cfg(feature = "filler")]
    pub filler: std::sync::OnceLock<crate::Filler>,
}

impl Pages {
    pub fn new(log: Log, cache_bytes: u64) -> Self {
        Self {
            log,
            cache: Cache::new(cache_bytes),
            damaged: Mutex::default(),
            reads: AtomicU64::new(0),
            damaged_reads: AtomicU64::new(0),
            #[cfg(feature = "filler")]
            filler: std::sync::OnceLock::new(),
        }
    }

    /// `None` if the page is damaged.
    pub fn get(&self, key: &PageKey, access: Access) -> Result<Option<Arc<Page>>> {
        if let Some(page) = self.cached(key) {
            return Ok(Some(page));
        }
        let page = self.read(key, Log::get)?.map(Arc::new);
        Ok(page.inspect(|page| self.keep(key, page, access)))
    }

    /// These pages, or `None` for one that is damaged. All that are not cached are read together,
    /// and hashed together, but for the buckets without holes, which are left as their bytes.
    pub fn get_many(&self, links: &[(NodeId, Link)], access: Access) -> Result<Vec<Option<Held>>> {
        let keys: Vec<PageKey> = links.iter().map(|(id, link)| link.key(*id)).collect();
        let mut found = self.cache.get_many(&keys);
        let uncached: Vec<usize> = (0..keys.len()).filter(|at| found[*at].is_none()).collect();
        if uncached.is_empty() {
            return Ok(found);
        }
        let wanted: Vec<PageKey> = uncached.iter().map(|at| keys[*at]).collect();
        let read = self.read_with(&wanted, |keys| self.log.get_many(keys))?;
        let (mut verifier, mut unverified) = (Verifier::with_capacity(0), Vec::new());
        for (at, stored) in uncached.into_iter().zip(&read) {
            let (Some(Stored { bytes: read, base }), (id, link)) = (stored, links[at]) else {
                continue;
            };
            let mut bytes = &read[..];
            if link.is_complete() && link.is_bucket(bytes) {
                if access == Access::Again {
                    self.cache.insert_bucket(&keys[at], read.clone());
                }
                found[at] = Some(Held::Bucket(read.clone()));
            } else {
                unverified.push((at, verifier.read(&mut bytes, id, MAX_NODES).ok(), bytes, *base));
            }
        }
        let forest = verifier.finish();
        for (at, number, rest, base) in unverified {
            let (key, fragment) = (&keys[at], number.and_then(|number| forest.fragment(number)));
            let page = fragment.and_then(|fragment| Page::with_links(fragment, rest, base, key));
            let page = page.or_else(|| self.report(key)).map(Arc::new);
            found[at] = page.inspect(|page| self.keep(key, page, access)).map(Held::Page);
        }
        Ok(found)
    }

    fn keep(&self, key: &PageKey, page: &Arc<Page>, access: Access) {
        if access == Access::Again || !page.is_bucket() {
            self.cache.insert(key.stamp, page.clone());
        }
    }

    pub fn cached(&self, key: &PageKey) -> Option<Arc<Page>> {
        self.cache.get(key)
    }

    /// Whether the cache would hold a page there for good, so that it is seldom read.
    pub fn is_resident(&self, position: Position) -> bool {
        self.cache.has_place(position)
    }

    /// The page, from nothing but the disk.
    pub fn audit(&self, key: &PageKey) -> Result<Option<Page>> {
        self.read(key, Log::get_afresh)
    }

    fn read(
        &self,
        key: &PageKey,
        get: fn(&Log, &PageKey) -> io::Result<Option<Bytes>>,
    ) -> Result<Option<Page>> {
        let stored =
            self.read_with(&[*key], |keys| keys.iter().map(|key| get(&self.log, key)).collect())?;
        let stored = stored.into_iter().flatten().next();
        Ok(stored.and_then(|Stored { bytes, base }| {
            Page::decode(&bytes, base, key).or_else(|| self.report(key))
        }))
    }

    /// Reads the pages with `get`, and then the bases of those that are deltas, and expands those.
    fn read_with(
        &self,
        keys: &[PageKey],
        get: impl Fn(&[PageKey]) -> io::Result<Vec<Option<Bytes>>>,
    ) -> Result<Vec<Option<Stored>>> {
        let read = get(keys)?;
        let base_of =
            |(key, bytes): (_, &Option<Bytes>)| Some(delta::base_of(key, bytes.as_ref()?)?.0);
        let bases: Vec<PageKey> = keys.iter().zip(&read).filter_map(base_of).collect();
        self.reads.fetch_add((keys.len() + bases.len()) as u64, Relaxed);
        let mut bases = get(&bases)?.into_iter();
        let mut whole = |key, bytes: Bytes| {
            if delta::base_of(key, &bytes).is_none() {
                return Some(Stored { base: Base::itself(key, bytes.len()), bytes });
            }
            let (bytes, base) = delta::expand(key, &bytes, &bases.next()??)?;
            Some(Stored { bytes: bytes.into(), base })
        };
        let stored = |(key, bytes): (_, Option<Bytes>)| {
            bytes.and_then(|bytes| whole(key, bytes)).or_else(|| self.report(key))
        };
        Ok(keys.iter().zip(read).map(stored).collect())
    }

    /// Decodes and hashes a bucket.
    pub fn verify(&self, key: &PageKey, bytes: &[u8]) -> Option<Page> {
        Page::decode(bytes, Base::itself(key, bytes.len()), key).or_else(|| self.report(key))
    }

    /// Remembers that a page is damaged. Always `None`, which is what the read then gives.
    pub fn report<T>(&self, key: &PageKey) -> Option<T> {
        self.damaged_reads.fetch_add(1, Relaxed);
        let mut damaged = self.damaged.lock();
        if damaged.len() < MOST_DAMAGED && damaged.insert(*key) && damaged.len() == 1 {
            let NodeId { position, hash } = key.id;
            tracing::error!(%position, %hash, "a page of the state is damaged; it counts as missing");
        }
        None
    }

    /// The damaged pages to which links may still lead.
    pub fn damaged(&self) -> Vec<PageKey> {
        self.damaged.lock().iter().copied().collect()
    }

    /// `keys` are sorted.
    pub fn forget_damaged(&self, keys: &[PageKey]) {
        self.damaged.lock().retain(|key| keys.binary_search(key).is_err());
    }

    pub fn cache_bytes(&self) -> u64 {
        self.cache.bytes()
    }
}
