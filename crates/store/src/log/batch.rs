//! The log's unit: pages written together, with a hash table that finds each by its node's id.
//!
//! ```text
//! header  checksum u64 | table's offset u32 | home slots u32 | note's offset u32 | length u32
//! pages   each: checksum u32 | bytes
//! table   each: fingerprint u32 | page's offset u32 | page's length u16
//! note    what the batch does to the kept versions, opaque here
//! ```
//!
//! The header's checksum covers the batch and is seeded with that of the batch before, so recovery
//! stops at the first one that is torn or left from an earlier life. A page's is seeded with its
//! node's id, which settles whether a matching fingerprint is the page that was asked for.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use kestrel_trie::NodeId;
use prefetch_index::prefetch_index;
use twox_hash::XxHash3_64;

use super::stamp::{PageKey, Stamp};
use crate::disk::File;

const HEADER: usize = 24;
const CHECKSUM: usize = 4;
const ENTRY: usize = 10;
/// What is read of a table at once. With a fifth of the slots spare, a search seldom needs more.
const WINDOW: usize = 16 * ENTRY;

/// About what a page takes in the log beside its own bytes.
pub(crate) const PAGE_OVERHEAD: usize = CHECKSUM + ENTRY * 5 / 4;

/// Pages on their way to the log. It takes each node at most once.
pub(crate) struct Batch {
    stamp: Stamp,
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

#[derive(Clone, Copy)]
struct Entry {
    fingerprint: u32,
    offset: u32,
    length: u16,
}

/// Where the parts of a written batch are.
#[derive(Clone, Copy)]
struct Header {
    checksum: u64,
    table: u32,
    /// The slots that a fingerprint can map to. Entries that were pushed along may lie beyond.
    homes: u32,
    note: u32,
    length: u32,
}

/// Finds the pages of one batch.
pub(super) struct Table {
    header: Header,
    /// A copy in memory, which saves a read a page.
    entries: Option<Box<[u8]>>,
}

/// Fills a buffer from an offset in a batch, and returns whether it could.
pub(super) trait Read: Fn(u64, &mut [u8]) -> io::Result<bool> {}

impl<F: Fn(u64, &mut [u8]) -> io::Result<bool>> Read for F {}

/// A batch that recovery found whole.
pub(super) struct Recovered {
    pub checksum: u64,
    pub length: u64,
    pub note: Vec<u8>,
}

impl Batch {
    pub(super) fn new(stamp: Stamp, mut bytes: Vec<u8>) -> Self {
        bytes.clear();
        bytes.resize(HEADER, 0);
        Self { stamp, bytes, entries: Vec::new() }
    }

    /// The stamp under which its pages will be found.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Adds the page that `encode` appends, and returns its length.
    pub fn put(&mut self, id: &NodeId, encode: impl FnOnce(&mut Vec<u8>)) -> usize {
        let offset = self.bytes.len();
        self.bytes.put_u32_le(0);
        encode(&mut self.bytes);
        let (checksum, page) = self.bytes[offset..].split_at_mut(CHECKSUM);
        checksum.copy_from_slice(&page_checksum(id, page));
        self.entries.push(Entry {
            fingerprint: fingerprint(id, self.stamp),
            offset: offset as u32,
            length: u16::try_from(page.len()).expect("pages are bounded"),
        });
        page.len()
    }

    /// An empty batch with the same stamp, for another thread to fill.
    pub fn part(&self) -> Self {
        Self::new(self.stamp, Vec::new())
    }

    /// Adds the pages of a part.
    pub fn absorb(&mut self, part: Self) {
        let shift = (self.bytes.len() - HEADER) as u32;
        self.bytes.extend_from_slice(&part.bytes[HEADER..]);
        let moved = |entry: Entry| Entry { offset: entry.offset + shift, ..entry };
        self.entries.extend(part.entries.into_iter().map(moved));
    }

    /// Returns the bytes to write, their checksum, and their table.
    pub(super) fn seal(self, note: &[u8], previous: u64) -> (Vec<u8>, u64, Table) {
        let Self { mut bytes, mut entries, .. } = self;
        let (table, homes) = (bytes.len(), (entries.len() * 5 / 4) as u32);
        // In order, each at its home slot or the first free one after it.
        entries.sort_unstable_by_key(|entry| entry.fingerprint);
        for entry in entries {
            bytes.resize(bytes.len().max(table + ENTRY * home(entry.fingerprint, homes)), 0);
            bytes.put_u32_le(entry.fingerprint);
            bytes.put_u32_le(entry.offset);
            bytes.put_u16_le(entry.length);
        }
        let (note_offset, entries) = (bytes.len() as u32, Some(bytes[table..].into()));
        bytes.extend_from_slice(note);
        let length = u32::try_from(bytes.len()).expect("a batch holds one bounded change");
        let mut fields = &mut bytes[8..HEADER];
        for field in [table as u32, homes, note_offset, length] {
            fields.put_u32_le(field);
        }
        let checksum = XxHash3_64::oneshot_with_seed(previous, &bytes[8..]);
        bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        let header = Header { checksum, table: table as u32, homes, note: note_offset, length };
        (bytes, checksum, Table { header, entries })
    }
}

impl Header {
    fn read(file: &dyn File, start: u64) -> io::Result<Option<Self>> {
        let mut bytes = [0; HEADER];
        let found = file.read(start, &mut bytes)?;
        let mut bytes = &bytes[..];
        let checksum = bytes.get_u64_le();
        let [table, homes, note, length] = [(); 4].map(|()| bytes.get_u32_le());
        let ordered = HEADER as u32 <= table && table <= note && note <= length;
        Ok((found && ordered).then_some(Self { checksum, table, homes, note, length }))
    }
}

impl Table {
    /// The table of the batch at `start`, left on the disk.
    pub fn open(file: &dyn File, start: u64) -> io::Result<Option<Self>> {
        Ok(Header::read(file, start)?.map(|header| Self { header, entries: None }))
    }

    pub fn without_entries(&self) -> Self {
        Self { header: self.header, entries: None }
    }

    pub fn heap_bytes(&self) -> usize {
        self.entries.as_ref().map_or(0, |entries| entries.len())
    }

    /// Looks a page up in the batch at `start`. `None` if it is not there or not intact.
    pub fn find(&self, file: &dyn File, start: u64, key: &PageKey) -> io::Result<Option<Bytes>> {
        self.find_with(&|offset, buffer| file.read(start + offset, buffer), key)
    }

    /// The same with another way to read, from the start of the batch.
    pub fn find_with(&self, read: &impl Read, key: &PageKey) -> io::Result<Option<Bytes>> {
        self.search(read, key, |offset, length| {
            let mut page = vec![0; length];
            let intact = read(offset, &mut page)?
                && page[..CHECKSUM] == page_checksum(&key.id, &page[CHECKSUM..]);
            let mut page = Bytes::from(page);
            page.advance(CHECKSUM);
            Ok(intact.then_some(page))
        })
    }

    /// Asks the processor for the part of the table that a search will need.
    pub fn prefetch_in_memory(&self, key: &PageKey) {
        if let Some(entries) = &self.entries {
            let at = ENTRY * home(fingerprint(&key.id, key.stamp), self.header.homes);
            prefetch_index(entries, at);
            prefetch_index(entries, at + 4 * ENTRY);
        }
    }

    /// Starts reading the header of the batch at `start`. These three return whether they had to.
    pub fn prefetch_header(file: &dyn File, start: u64) -> bool {
        file.prefetch(start, HEADER)
    }

    pub fn prefetch_entry(&self, file: &dyn File, start: u64, key: &PageKey) -> bool {
        let at = ENTRY * home(fingerprint(&key.id, key.stamp), self.header.homes);
        self.entries.is_none()
            && file.prefetch(start + u64::from(self.header.table) + at as u64, WINDOW)
    }

    pub fn prefetch_page(&self, file: &dyn File, start: u64, key: &PageKey) -> io::Result<bool> {
        let prefetch = |offset, length| Ok(Some(file.prefetch(start + offset, length)));
        let read = |offset, buffer: &mut [u8]| file.read(start + offset, buffer);
        Ok(self.search(&read, key, prefetch)? == Some(true))
    }

    /// Gives `visit` the offset and length of each page that may be the one, until it gives `Some`.
    fn search<T>(
        &self,
        read: &impl Read,
        key: &PageKey,
        mut visit: impl FnMut(u64, usize) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let Header { table, homes, note, .. } = self.header;
        let (wanted, size) = (fingerprint(&key.id, key.stamp), (note - table) as usize);
        for at in (ENTRY * home(wanted, homes)..size).step_by(WINDOW) {
            let mut buffer = [0; WINDOW];
            let buffer = &mut buffer[..(size - at).min(WINDOW)];
            let window = match &self.entries {
                Some(entries) => &entries[at..][..buffer.len()],
                None if read(u64::from(table) + at as u64, buffer)? => buffer,
                None => break,
            };
            for mut entry in window.chunks_exact(ENTRY) {
                let (fingerprint, offset) = (entry.get_u32_le(), entry.get_u32_le());
                if offset == 0 || fingerprint > wanted {
                    return Ok(None);
                }
                if fingerprint == wanted {
                    let length = CHECKSUM + usize::from(entry.get_u16_le());
                    if let Some(found) = visit(offset.into(), length)? {
                        return Ok(Some(found));
                    }
                }
            }
        }
        Ok(None)
    }
}

/// Reads the batch at `start`, if it is whole and follows the one whose checksum is `previous`.
pub(super) fn recover(file: &dyn File, start: u64, previous: u64) -> io::Result<Option<Recovered>> {
    let Some(Header { checksum, note, length, .. }) = Header::read(file, start)? else {
        return Ok(None);
    };
    if start + u64::from(length) > file.size()? {
        return Ok(None);
    }
    let mut bytes = vec![0; length as usize];
    let whole = file.read(start, &mut bytes)?
        && XxHash3_64::oneshot_with_seed(previous, &bytes[8..]) == checksum;
    let note = bytes[note as usize..].to_vec();
    Ok(whole.then_some(Recovered { checksum, length: length.into(), note }))
}

/// Salted with the stamp, so that nobody can search in advance for hashes that crowd one slot.
fn fingerprint(id: &NodeId, stamp: Stamp) -> u32 {
    XxHash3_64::oneshot_with_seed(stamp.0, &id.hash.0) as u32
}

fn home(fingerprint: u32, homes: u32) -> usize {
    ((u64::from(fingerprint) * u64::from(homes)) >> 32) as usize
}

fn page_checksum(id: &NodeId, page: &[u8]) -> [u8; CHECKSUM] {
    let seed = (&id.hash.0[..]).get_u64_le() ^ id.position.depth() as u64;
    (XxHash3_64::oneshot_with_seed(seed, page) as u32).to_le_bytes()
}
