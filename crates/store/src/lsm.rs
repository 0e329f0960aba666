//! The rival to the log: the same pages in an LSM tree (fjall), keyed by position, hash and stamp.
//!
//! Each batch also stores the list of the pages that it replaced, and a checkpoint deletes those of
//! the batches that no held root precedes. Nothing is ever moved: compaction does that.
//!
//! It exists to be measured. It does not sweep what a jump or a repair leaves behind.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fjall::config::CompressionPolicy;
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use kestrel_trie::NodeId;

use crate::error::Result;

pub(crate) const PAGE_OVERHEAD: usize = 45;

const CHECKPOINT: &[u8] = b"c";
const NOTE: u8 = b'n';
const STALE: u8 = b's';

/// The batch's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Stamp(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PageKey {
    pub id: NodeId,
    pub stamp: Stamp,
}

#[derive(Clone, Copy)]
pub(crate) struct Tail {
    pub stamp: Stamp,
}

pub(crate) struct Batch {
    stamp: Stamp,
    pages: Vec<(Vec<u8>, Vec<u8>)>,
    stale: Vec<u8>,
    size: usize,
}

impl Batch {
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn put(&mut self, id: &NodeId, encode: impl FnOnce(&mut Vec<u8>)) -> usize {
        let mut page = Vec::with_capacity(1024);
        encode(&mut page);
        let length = page.len();
        self.size += length + PAGE_OVERHEAD;
        self.pages.push((page_key(&PageKey { id: *id, stamp: self.stamp }), page));
        length
    }

    pub fn retire(&mut self, key: &PageKey) {
        let key = page_key(key);
        self.stale.push(key.len() as u8);
        self.stale.extend(key);
    }
}

pub(crate) struct Log {
    database: Database,
    pages: Keyspace,
    records: Keyspace,
    tail: AtomicU64,
    pruned: AtomicU64,
    unsynced: AtomicU64,
    freed: AtomicU64,
}

impl Log {
    pub fn open(path: &Path) -> Result<(Self, Vec<u8>)> {
        let builder = Database::builder(path).worker_threads(1).cache_size(64 << 20);
        let database = builder.journal_compression(CompressionType::None).open().map_err(other)?;
        let options = || {
            KeyspaceCreateOptions::default()
                .data_block_compression_policy(CompressionPolicy::disabled())
                .expect_point_read_hits(true)
        };
        let pages = database.keyspace("pages", options).map_err(other)?;
        let records = database.keyspace("records", options).map_err(other)?;
        let (mut tail, mut notes) = (0, Vec::new());
        if let Some(checkpoint) = records.get(CHECKPOINT).map_err(other)? {
            (tail, notes) = (number(&checkpoint), checkpoint[8..].to_vec());
        }
        for entry in records.range(record(NOTE, tail)..=record(NOTE, u64::MAX)) {
            let (key, note) = entry.into_inner().map_err(other)?;
            tail = number(&key[1..]) + 1;
            notes.extend_from_slice(&note);
        }
        let [pruned, unsynced, freed] = Default::default();
        Ok((Self { database, pages, records, tail: tail.into(), pruned, unsynced, freed }, notes))
    }

    pub fn get(&self, key: &PageKey) -> io::Result<Option<Vec<u8>>> {
        Ok(self.pages.get(page_key(key)).map_err(other)?.map(|page| page.to_vec()))
    }

    pub fn batch(&self) -> Batch {
        Batch { stamp: self.tail().stamp, pages: Vec::new(), stale: Vec::new(), size: 0 }
    }

    pub fn append(&self, batch: Batch, note: &[u8]) -> Result<()> {
        let mut write = self.database.batch();
        for (key, page) in batch.pages {
            write.insert(&self.pages, key, page);
        }
        write.insert(&self.records, record(NOTE, batch.stamp.0), note);
        write.insert(&self.records, record(STALE, batch.stamp.0), batch.stale);
        write.commit().map_err(other)?;
        self.tail.fetch_add(1, Relaxed);
        self.unsynced.fetch_add(batch.size as u64, Relaxed);
        Ok(())
    }

    /// `floor` is the stamp of the oldest top page that is held.
    pub fn checkpoint(&self, tail: Tail, notes: Vec<u8>, floor: Stamp) -> Result<()> {
        let mut write = self.database.batch();
        write.insert(&self.records, CHECKPOINT, [&tail.stamp.0.to_be_bytes()[..], &notes].concat());
        let dead = self.pruned.load(Relaxed)..floor.0;
        for stamp in dead.clone() {
            let list = self.records.get(record(STALE, stamp)).map_err(other)?;
            let mut list = list.as_deref().unwrap_or_default();
            while let Some((length, rest)) = list.split_first() {
                let (key, rest) = rest.split_at(usize::from(*length));
                write.remove_weak(&self.pages, key);
                self.freed.fetch_add(key.len() as u64, Relaxed);
                list = rest;
            }
            write.remove(&self.records, record(STALE, stamp));
            write.remove(&self.records, record(NOTE, stamp));
        }
        write.commit().map_err(other)?;
        self.pruned.fetch_max(dead.end, Relaxed);
        self.unsynced.store(0, Relaxed);
        Ok(self.database.persist(PersistMode::SyncData).map_err(other)?)
    }

    pub fn tail(&self) -> Tail {
        Tail { stamp: Stamp(self.tail.load(Relaxed)) }
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.unsynced.load(Relaxed)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.pages.disk_space()
    }

    /// Of keys alone.
    pub fn freed_bytes(&self) -> u64 {
        self.freed.load(Relaxed)
    }

    pub fn table_bytes(&self) -> u64 {
        0
    }

    /// Pruning rides on the regular checkpoints.
    pub fn has_segment_before(&self, _: Stamp) -> bool {
        false
    }
}

/// Four bytes of path put a subtree's pages together.
fn page_key(key: &PageKey) -> Vec<u8> {
    let (position, stamp) = (key.id.position, key.stamp.0.to_be_bytes());
    [&position.first_key().0[..4], &[position.depth() as u8], &key.id.hash.0, &stamp].concat()
}

fn record(kind: u8, stamp: u64) -> Vec<u8> {
    [&[kind][..], &stamp.to_be_bytes()].concat()
}

fn number(bytes: &[u8]) -> u64 {
    bytes[..8].iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

fn other(error: fjall::Error) -> io::Error {
    io::Error::other(error)
}
