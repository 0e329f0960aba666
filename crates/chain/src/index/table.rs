//! The index of up to 64 blocks: a draft in memory, and then a file that never changes.
//!
//! A transfer takes one 8-byte entry: 58 bits of a hash of its id, then its block's place in the
//! table's list of heights. The hash has a random seed, so no sender can crowd one bucket.
//!
//! A file is a header, a directory of buckets, and the entries in ascending order. A lookup is two
//! small reads. All numbers are big-endian `u64`s.
//!
//! ```text
//! header    seed, the number of buckets, 64 heights, checksum of those and the chain's id
//! bucket    the place of its first entry, how many it has, checksum of those entries
//! ```

use std::{
    io::{self, ErrorKind},
    sync::Arc,
};

use kestrel_disk::{Disk, File};
use kestrel_ledger::{ChainId, MAX_TRANSFERS, TransferId};
use twox_hash::XxHash3_64;

use crate::folders;

pub(super) const BLOCKS: usize = 64;
/// The bits of an entry that name its block.
const PLACE: u64 = BLOCKS as u64 - 1;
const ENTRIES_PER_BUCKET: usize = 256;
const HEADER_WORDS: u64 = 2 + BLOCKS as u64 + 1;
const BUCKET_WORDS: u64 = 3;
/// Carries the format's version.
const EXTENSION: &str = ".ids-v1";

/// Blocks that are not in a file yet. Cheap to clone.
#[derive(Clone)]
pub(super) struct Draft {
    seed: u64,
    /// Each height with its entries, ascending.
    blocks: Vec<(u64, Arc<[u64]>)>,
}

impl Default for Draft {
    fn default() -> Self {
        Self { seed: rand::random(), blocks: Vec::new() }
    }
}

impl Draft {
    pub fn is_full(&self) -> bool {
        self.blocks.len() == BLOCKS
    }

    pub fn push(&mut self, height: u64, ids: impl Iterator<Item = TransferId>) {
        assert!(!self.is_full(), "a full draft is written before it grows");
        let place = self.blocks.len() as u64;
        let mut entries: Vec<_> = ids.map(|id| fingerprint(self.seed, &id) | place).collect();
        entries.sort_unstable();
        self.blocks.push((height, entries.into()));
    }

    /// The heights that may hold `id`.
    pub fn candidates(&self, id: &TransferId) -> Vec<u64> {
        let wanted = fingerprint(self.seed, id);
        let holds = |entries: &[u64]| entries.binary_search_by_key(&wanted, |e| e & !PLACE).is_ok();
        self.blocks.iter().filter(|(_, it)| holds(it)).map(|(height, _)| *height).collect()
    }

    /// Writes a full draft. Durable on return.
    pub fn write(&self, disk: &dyn Disk, chain: &ChainId) -> io::Result<Table> {
        let mut entries: Vec<_> = self.blocks.iter().flat_map(|it| it.1.iter().copied()).collect();
        entries.sort_unstable();
        let table = Table {
            name: format!("{:016x}{EXTENSION}", self.seed),
            seed: self.seed,
            buckets: (entries.len() / ENTRIES_PER_BUCKET + 1) as u64,
            heights: self.blocks.iter().map(|(height, _)| *height).collect(),
        };
        let mut words = [&[table.seed, table.buckets], &table.heights[..]].concat();
        words.push(checksum(XxHash3_64::oneshot(&chain.0), &words));
        let mut first = 0;
        for bucket in 0..table.buckets {
            let count = entries[first..].partition_point(|&it| table.bucket_of(it) == bucket);
            let sum = checksum(table.seed ^ bucket, &entries[first..][..count]);
            words.extend([first as u64, count as u64, sum]);
            first += count;
        }
        folders::replace(disk, &table.name, &to_bytes(words.iter().chain(&entries)))?;
        Ok(table)
    }
}

/// A file, of which only the header is in memory.
pub(super) struct Table {
    name: String,
    seed: u64,
    buckets: u64,
    heights: Vec<u64>,
}

impl Table {
    /// Whether a table or its draft may have this name. The folder may have the operator's files too.
    pub(super) fn is_name(name: &str) -> bool {
        name.split_once(".ids-v").is_some_and(|(seed, _)| u64::from_str_radix(seed, 16).is_ok())
    }

    /// Refuses a file of another chain, or that a crash cut short, so that it is made again before a search needs it.
    pub fn open(disk: &dyn Disk, name: &str, chain: &ChainId) -> io::Result<Self> {
        let file = disk.open(name)?;
        let header = read(&*file, 0, HEADER_WORDS)?;
        let [seed, buckets, ref heights @ .., sum] = header[..] else { unreachable!("67 words") };
        intact(name.ends_with(EXTENSION))?;
        intact(sum == checksum(XxHash3_64::oneshot(&chain.0), &header[..header.len() - 1]))?;
        let table = Self { name: name.into(), seed, buckets, heights: heights.into() };
        // The entries of the last bucket end the file.
        table.entries(&*file, buckets - 1)?;
        Ok(table)
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn heights(&self) -> &[u64] {
        &self.heights
    }

    /// The heights that may hold `id`.
    pub fn candidates(&self, disk: &dyn Disk, id: &TransferId) -> io::Result<Vec<u64>> {
        let wanted = fingerprint(self.seed, id);
        let entries = self.entries(&*disk.open(&self.name)?, self.bucket_of(wanted))?;
        let matching = entries.into_iter().filter(|entry| entry & !PLACE == wanted);
        Ok(matching.map(|entry| self.heights[(entry & PLACE) as usize]).collect())
    }

    /// Reads one bucket, and checks it against its checksum.
    fn entries(&self, file: &dyn File, bucket: u64) -> io::Result<Vec<u64>> {
        const MOST: u64 = (BLOCKS * MAX_TRANSFERS) as u64;
        let listing = read(file, HEADER_WORDS + bucket * BUCKET_WORDS, BUCKET_WORDS)?;
        let [first, count, sum] = listing[..] else { unreachable!("three words") };
        intact(first <= MOST && count <= MOST)?;
        let entries = read(file, HEADER_WORDS + self.buckets * BUCKET_WORDS + first, count)?;
        intact(sum == checksum(self.seed ^ bucket, &entries))?;
        Ok(entries)
    }

    /// Buckets divide the range of fingerprints evenly and in order.
    fn bucket_of(&self, entry: u64) -> u64 {
        ((u128::from(entry & !PLACE) * u128::from(self.buckets)) >> 64) as u64
    }
}

fn fingerprint(seed: u64, id: &TransferId) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, &id.0) & !PLACE
}

fn checksum(seed: u64, words: &[u64]) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, &to_bytes(words.iter()))
}

fn to_bytes<'a>(words: impl Iterator<Item = &'a u64>) -> Vec<u8> {
    words.map(|word| word.to_be_bytes()).collect::<Vec<_>>().into_flattened()
}

/// `count` words from the word at `first` on.
fn read(file: &dyn File, first: u64, count: u64) -> io::Result<Vec<u64>> {
    let mut words = vec![[0; 8]; count as usize];
    intact(file.is_read(8 * first, words.as_flattened_mut()))?;
    Ok(words.into_iter().map(u64::from_be_bytes).collect())
}

fn intact(holds: bool) -> io::Result<()> {
    if holds { Ok(()) } else { Err(ErrorKind::InvalidData.into()) }
}

#[cfg(test)]
mod tests {
    use kestrel_disk::MemoryDisk;

    use super::*;

    const ID: TransferId = TransferId([7; 32]);
    const CHAIN: ChainId = ChainId([1; 32]);

    fn written() -> (MemoryDisk, Table) {
        let (disk, mut draft) = (MemoryDisk::new(), Draft::default());
        (1..=BLOCKS as u64).for_each(|height| draft.push(height, [ID].into_iter()));
        let table = draft.write(&disk, &CHAIN).unwrap();
        (disk, table)
    }

    #[test]
    fn a_full_table_survives_a_power_cut() {
        let (disk, table) = written();
        let disk = disk.synced_copy();
        let table = Table::open(&disk, &table.name, &CHAIN).unwrap();
        assert_eq!(table.candidates(&disk, &ID).unwrap().len(), BLOCKS);
    }

    /// After any error the index makes the table again.
    #[test]
    fn a_bad_sector_counts_as_damage() {
        let (disk, table) = written();
        disk.set_bad_sectors(&table.name, 8 * HEADER_WORDS..8 * HEADER_WORDS + 1);
        assert_eq!(table.candidates(&disk, &ID).unwrap_err().kind(), ErrorKind::InvalidData);
    }
}
