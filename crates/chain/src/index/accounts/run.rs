//! The index of some consecutive blocks, in memory or in a file that never changes.
//!
//! It is four [sections](super::section). All numbers are big-endian.
//!
//! ```text
//! header   the salt, the seed of the checksums, the first height, and the length of each other section
//! blocks   the place of its first group, its timestamp, its records without and with the trailer
//! groups   the hash of 64 records, as in the tree of receipts, and their bits
//! entries  44 bits of the salted hash of an address, 36 of a height and 16 of a place, ascending
//! ```

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    io,
    ops::RangeInclusive,
    sync::Arc,
};

use kestrel_disk::Disk;
use kestrel_ledger::{Address, Block, ChainId, Digest, Group, Trailer};
use sha2::{Digest as _, Sha256};
use twox_hash::XxHash3_64;

use super::section::{Medium, PAGE_BYTES, Section, Writer, intact};

/// Carries the format's version.
const EXTENSION: &str = ".accounts-v1";
/// The bits of a height and a place. Those heights last for 2,000 years.
pub(super) const POSITION_BITS: u32 = 52;
/// A search guesses so many pages from the keys, which are spread evenly but for busy accounts. Then it halves.
const GUESSES: u32 = 6;

/// Secret, so that nobody can make up addresses whose rows a search for another must read.
pub(super) type Salt = [u8; 16];

/// The entry for the position 0 of `address`.
pub(super) fn first_entry(salt: &Salt, address: &Address) -> u128 {
    let hash = Sha256::new_with_prefix(salt).chain_update(address.0).finalize();
    u128::from(number(&hash[..8]) >> 20) << POSITION_BITS
}

/// What is kept of a block, so that a part of it can be read and checked.
#[derive(Clone, Copy)]
pub(super) struct Outline {
    first_group: u64,
    pub timestamp: u64,
    /// The records of its units.
    pub records: usize,
    /// The same with its trailer.
    pub all_records: usize,
}

impl Outline {
    fn encode(self) -> [u8; 32] {
        words([self.first_group, self.timestamp, self.records as u64, self.all_records as u64])
    }

    fn decode(bytes: [u8; 32]) -> Self {
        let word = |at: usize| number(&bytes[8 * at..][..8]);
        let (records, all_records) = (word(2) as usize, word(3) as usize);
        Self { first_group: word(0), timestamp: word(1), records, all_records }
    }
}

#[derive(Clone, Copy)]
struct Layout {
    salt: Salt,
    first_height: u64,
    blocks: Section<32>,
    groups: Section<40>,
    entries: Section<12>,
}

impl Layout {
    fn new(salt: Salt, seed: u64, first_height: u64, [blocks, groups, entries]: [u64; 3]) -> Self {
        let blocks = Section { first: 1, count: blocks, seed };
        let groups = blocks.then(groups);
        Self { salt, first_height, blocks, groups, entries: groups.then(entries) }
    }

    /// That of another chain reads as damaged.
    fn header(chain: &ChainId) -> Section<56> {
        Section { first: 0, count: 1, seed: XxHash3_64::oneshot(&chain.0) }
    }

    fn write_header(&self, chain: &ChainId, writer: &mut Writer) -> io::Result<()> {
        let Self { salt, first_height, blocks, groups, entries } = *self;
        let [high, low] = [&salt[..8], &salt[8..]].map(number);
        let all = [high, low, blocks.seed, first_height, blocks.count, groups.count, entries.count];
        writer.write(Self::header(chain), [Ok(words(all))].into_iter())
    }
}

pub(super) struct Run {
    layout: Layout,
    medium: Medium,
    /// Of its file.
    pub name: Option<String>,
}

impl Run {
    /// That of one block, in memory.
    pub fn of(block: &Block, chain: &ChainId, salt: Salt) -> Self {
        let (records, trailer) = Trailer::split(block.records());
        let mut entries = Vec::with_capacity(2 * records.len());
        for (place, it) in (0..).zip(records).filter(|(_, it)| !it.is_note()) {
            let position = u128::from(block.height() << 16 | place);
            entries.extend([it.from, it.to].map(|it| first_entry(&salt, &it) | position));
        }
        entries.sort_unstable();
        entries.dedup();
        let counts = [1, records.len().div_ceil(Group::SIZE), entries.len()].map(|it| it as u64);
        let layout = Layout::new(salt, 0, block.height(), counts);
        let (timestamp, all_records) = (block.header().timestamp, block.records().len());
        let outline = Outline { first_group: 0, timestamp, records: records.len(), all_records };
        let group = |it: Group<'_>| Ok(array(&[&it.hash().0[..], &it.bits].concat()));
        let mut writer = Writer::new(None);
        let write = || {
            layout.write_header(chain, &mut writer)?;
            writer.write(layout.blocks, [Ok(outline.encode())].into_iter())?;
            writer.write(layout.groups, Group::all(records, trailer.as_ref()).map(group))?;
            writer.write(layout.entries, entries.into_iter().map(|it| Ok(encode_entry(it))))?;
            writer.finish()
        };
        Self { layout, medium: write().expect("memory takes every write"), name: None }
    }

    /// Joins `runs` of consecutive heights into a file, which is durable on return. An error names the run that
    /// is damaged, if that is the cause.
    pub fn merge(
        runs: &[Arc<Self>],
        chain: &ChainId,
        disk: &dyn Disk,
    ) -> Result<Self, (io::Error, Option<Arc<Self>>)> {
        let (first, seed) = (runs[0].layout, rand::random());
        let sum = |count: fn(&Layout) -> u64| runs.iter().map(|it| count(&it.layout)).sum();
        let counts =
            [sum(|it| it.blocks.count), sum(|it| it.groups.count), sum(|it| it.entries.count)];
        let layout = Layout::new(first.salt, seed, first.first_height, counts);
        let name = format!("{seed:016x}{EXTENSION}");
        let (draft, damaged) = (format!("{name}.new"), std::cell::Cell::new(None));
        let blame = |at: usize, error| {
            damaged.set(Some(at));
            error
        };
        let write = || {
            let mut writer = Writer::new(Some(disk.create(&draft)?));
            layout.write_header(chain, &mut writer)?;
            let blocks = runs.iter().enumerate().flat_map(|(at, run)| {
                let before: u64 = runs[..at].iter().map(|it| it.layout.groups.count).sum();
                run.layout.blocks.all(&run.medium).map(move |it| {
                    let it = Outline::decode(it.map_err(|error| blame(at, error))?);
                    Ok(Outline { first_group: before + it.first_group, ..it }.encode())
                })
            });
            writer.write(layout.blocks, blocks)?;
            let groups = runs.iter().enumerate().flat_map(|(at, run)| {
                run.layout.groups.all(&run.medium).map(move |it| it.map_err(|it| blame(at, it)))
            });
            writer.write(layout.groups, groups)?;
            let lists = runs.iter().enumerate().map(|(at, run)| {
                run.layout.entries.all(&run.medium).map(move |it| it.map_err(|it| blame(at, it)))
            });
            writer.write(layout.entries, merged(lists.collect())?)?;
            writer.finish()?;
            disk.rename(&draft, &name)?;
            disk.sync()?;
            disk.open(&name)
        };
        match write() {
            Ok(file) => Ok(Self { layout, medium: Medium::File(file), name: Some(name) }),
            Err(error) => {
                [draft, name].iter().for_each(|it| drop(disk.remove(it)));
                Err((error, damaged.get().map(|at| runs[at].clone())))
            }
        }
    }

    /// Whether a run or its draft may have this name. The folder has other files too.
    pub fn is_name(name: &str) -> bool {
        name.split_once(".accounts-v").is_some_and(|(it, _)| u64::from_str_radix(it, 16).is_ok())
    }

    pub fn open(disk: &dyn Disk, name: &str, chain: &ChainId) -> io::Result<Self> {
        intact(name.ends_with(EXTENSION))?;
        let file = disk.open(name)?;
        let (size, medium) = (file.size()?, Medium::File(file));
        let header = Layout::header(chain).get(&medium, 0)?;
        let word = |at: usize| number(&header[8 * at..][..8]);
        let layout = Layout::new(array(&header[..16]), word(2), word(3), [4, 5, 6].map(word));
        let run = Self { layout, medium, name: Some(name.into()) };
        intact(size == run.bytes()).map(|()| run)
    }

    pub fn salt(&self) -> Salt {
        self.layout.salt
    }

    pub fn heights(&self) -> RangeInclusive<u64> {
        self.layout.first_height..=self.layout.first_height + self.layout.blocks.count - 1
    }

    pub fn bytes(&self) -> u64 {
        (self.layout.entries.first + self.layout.entries.pages()) * PAGE_BYTES as u64
    }

    pub fn outline(&self, height: u64) -> io::Result<Outline> {
        self.layout.blocks.get(&self.medium, height - self.layout.first_height).map(Outline::decode)
    }

    /// The hash and the bits of one of a block's groups. Those of one block lie side by side.
    pub fn group(&self, block: &Outline, number: usize) -> io::Result<(Digest, [u8; 8])> {
        let bytes = self.layout.groups.get(&self.medium, block.first_group + number as u64)?;
        Ok((Digest(array(&bytes[..32])), array(&bytes[32..])))
    }

    /// The hashes of all of a block's groups.
    pub fn group_hashes(&self, block: &Outline) -> io::Result<Vec<Digest>> {
        let (section, count) = (self.layout.groups, block.records.div_ceil(Group::SIZE));
        let (page, skipped) = (
            block.first_group / Section::<40>::PER_PAGE,
            block.first_group % Section::<40>::PER_PAGE,
        );
        let groups = section.items(&self.medium, page..section.pages()).enumerate();
        let own = groups.filter(|(at, it)| *at as u64 >= skipped || it.is_err()).take(count);
        own.map(|(_, it)| Ok(Digest(array(&it?[..32])))).collect()
    }

    /// The entries `within`, from either end.
    pub fn entries(
        &self,
        within: RangeInclusive<u128>,
        is_descending: bool,
    ) -> io::Result<Box<dyn Iterator<Item = io::Result<u128>> + '_>> {
        let (section, (low, high)) = (self.layout.entries, within.into_inner());
        let decoded = |pages| section.items(&self.medium, pages).map(|it| it.map(decode_entry));
        let is_below = move |it: &io::Result<u128>| it.as_ref().is_ok_and(|it| *it < low);
        let is_above = move |it: &io::Result<u128>| it.as_ref().is_ok_and(|it| *it > high);
        Ok(if is_descending {
            let pages = 0..section.pages().min(self.page_of(high)? + 1);
            Box::new(decoded(pages).rev().skip_while(is_above).take_while(move |it| !is_below(it)))
        } else {
            let pages = self.page_of(low)?..section.pages();
            Box::new(decoded(pages).skip_while(is_below).take_while(move |it| !is_above(it)))
        })
    }

    /// The first page whose last entry is at least `wanted`, or the number of pages.
    fn page_of(&self, wanted: u128) -> io::Result<u64> {
        let section = self.layout.entries;
        let (mut low, mut high) = ((0, 0), (section.pages(), 1 << 96));
        for probe in 0.. {
            if low.0 == high.0 {
                break;
            }
            let even = (wanted - low.1) as f64 / (high.1 - low.1) as f64;
            let share = if probe < GUESSES { even } else { 0.5 };
            let page = (low.0 + (share * (high.0 - low.0) as f64) as u64).min(high.0 - 1);
            let entries = section.page(&self.medium, page)?;
            let [first, last] = [entries[0], entries[entries.len() - 1]].map(decode_entry);
            match wanted {
                _ if last < wanted => low = (page + 1, last),
                _ if first > wanted => high = (page, first),
                _ => return Ok(page),
            }
        }
        Ok(low.0)
    }
}

/// One ascending list of several.
fn merged(
    mut lists: Vec<impl Iterator<Item = io::Result<[u8; 12]>>>,
) -> io::Result<impl Iterator<Item = io::Result<[u8; 12]>>> {
    let head = |entry, list: usize| Reverse(decode_entry(entry) << 32 | list as u128);
    let mut heads = BinaryHeap::new();
    for (at, list) in lists.iter_mut().enumerate() {
        heads.extend(list.next().transpose()?.map(|it| head(it, at)));
    }
    Ok(std::iter::from_fn(move || {
        let mut least = heads.peek_mut()?;
        let (entry, at) = (least.0 >> 32, least.0 as u32 as usize);
        match lists[at].next() {
            Some(Ok(next)) => *least = head(next, at),
            Some(Err(error)) => return Some(Err(error)),
            None => drop(PeekMut::pop(least)),
        }
        Some(Ok(encode_entry(entry)))
    }))
}

fn encode_entry(entry: u128) -> [u8; 12] {
    array(&entry.to_be_bytes()[4..])
}

fn decode_entry(bytes: [u8; 12]) -> u128 {
    u128::from(number(&bytes[..8])) << 32 | u128::from(u32::from_be_bytes(array(&bytes[8..])))
}

fn array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.try_into().expect("the caller cuts it to length")
}

fn number(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(array(bytes))
}

fn words<const N: usize, const BYTES: usize>(words: [u64; N]) -> [u8; BYTES] {
    array(words.map(u64::to_be_bytes).as_flattened())
}
