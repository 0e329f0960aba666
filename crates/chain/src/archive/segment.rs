//! One file of the archive: a table with a slot for each of its heights, then records in the order
//! in which they came.
//!
//! A slot is 16 bytes: the record's offset (7), whether it has a certificate (1), its length (4),
//! and a CRC-32 of the height and the record (4). All zeros means absent. Nothing read is believed
//! until the checksum holds, so a torn write needs no recovery: it reads as damage.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use bytes::Bytes;
use kestrel_disk::{File, SECTOR_BYTES};
use kestrel_ledger::{Header, Wire};

use super::{drive::Drive, mend::mended};
use crate::record::Record;

pub(crate) const HEIGHTS: u64 = 1024;
const SLOT_SIZE: usize = 16;
const TABLE_SIZE: u64 = HEIGHTS * SLOT_SIZE as u64;
/// A search for records reads about so many bytes at once.
const SEARCH_BYTES: usize = 1 << 20;

pub(super) fn heights_of(file: u64) -> RangeInclusive<u64> {
    file * HEIGHTS..=file * HEIGHTS + (HEIGHTS - 1)
}

/// A record, with what its slot says of it.
pub(super) struct Entry {
    pub(super) height: u64,
    pub(super) bytes: Bytes,
    /// False if it lacks a certificate that it might gain.
    pub(super) is_certified: bool,
}

impl Entry {
    pub(super) fn of_block(record: &Record) -> Self {
        let is_certified = record.certificate.is_some();
        Self { height: record.height(), bytes: record.bytes().clone(), is_certified }
    }

    pub(super) fn of_header(header: &Header) -> Self {
        Self { height: header.height, bytes: header.to_bytes().into(), is_certified: true }
    }

    fn slot_at(&self, offset: u64) -> Slot {
        let (len, checksum) = (self.bytes.len() as u32, checksum(self.height, &self.bytes));
        Slot { offset, certified: self.is_certified, len, checksum }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Slot {
    offset: u64,
    pub(super) certified: bool,
    len: u32,
    checksum: u32,
}

impl Slot {
    pub(super) fn is_empty(self) -> bool {
        self == Self::default()
    }

    pub(super) fn len(self) -> usize {
        self.len as usize
    }

    fn end(self) -> u64 {
        self.offset.saturating_add(self.len.into())
    }

    fn encode(self) -> [u8; SLOT_SIZE] {
        let place = u128::from(self.offset << 8 | u64::from(self.certified));
        (place << 64 | u128::from(self.len) << 32 | u128::from(self.checksum)).to_be_bytes()
    }

    fn decode(bytes: [u8; SLOT_SIZE]) -> Self {
        // A record has an offset and a length, so a byte that is alone is rot in an empty slot. No peer
        // could replace that above the tip.
        if bytes.iter().filter(|byte| **byte != 0).count() <= 1 {
            return Self::default();
        }
        let bits = u128::from_be_bytes(bytes);
        Self {
            offset: (bits >> 72) as u64,
            certified: bytes[7] != 0,
            len: (bits >> 32) as u32,
            checksum: bits as u32,
        }
    }
}

fn checksum(height: u64, record: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&height.to_be_bytes());
    hasher.update(record);
    hasher.finalize()
}

/// The slots of a file. The default is that of a file that cannot be opened.
#[derive(Default)]
pub(super) struct Table(Vec<Option<Slot>>);

impl Table {
    /// `None` if it is damaged: it cannot be read, or points past the end of the file.
    pub(super) fn slot(&self, height: u64) -> Option<Slot> {
        *self.0.get((height % HEIGHTS) as usize)?
    }
}

pub(super) struct Segment<'a> {
    drive: &'a Drive,
    file: Arc<dyn File>,
    found: Option<&'a Found>,
}

/// Slots for records that have none, by their place in the table.
pub(super) type Found = BTreeMap<u64, Slot>;

impl<'a> Segment<'a> {
    pub(super) fn of(drive: &'a Drive, file: Arc<dyn File>) -> Self {
        Self { drive, file, found: None }
    }

    /// Reads those in the place of empty slots.
    pub(super) fn with(self, found: Option<&'a Found>) -> Self {
        Self { found, ..self }
    }

    fn or_found(&self, height: u64, slot: Slot) -> Slot {
        let found = self.found.filter(|_| slot.is_empty());
        found.and_then(|it| it.get(&(height % HEIGHTS)).copied()).unwrap_or(slot)
    }

    /// `None` if the file is absent, or cannot be opened now.
    pub(super) fn new(drive: &'a Drive, opened: io::Result<Arc<dyn File>>) -> Option<Self> {
        Some(Self::of(drive, drive.or_missing(opened)?))
    }

    pub(super) fn table(&self) -> Table {
        let Some(len) = self.size() else { return Table::default() };
        let mut slots = Vec::new();
        for offset in (0..TABLE_SIZE).step_by(SECTOR_BYTES) {
            let mut bytes = [0; SECTOR_BYTES];
            let held = len.saturating_sub(offset).min(SECTOR_BYTES as u64) as usize;
            let is_read = held == 0 || self.read(&mut bytes[..held], offset) == Some(true);
            let sector = bytes.as_chunks().0.iter().copied().map(Slot::decode);
            let may_fit = |slot: Slot| slot.end() <= len || self.drive.mends;
            slots.extend(sector.map(|slot| (is_read && may_fit(slot)).then_some(slot)));
        }
        Table((0..).zip(slots).map(|(at, slot)| Some(self.or_found(at, slot?))).collect())
    }

    /// `None` if it cannot be read.
    pub(super) fn slot(&self, height: u64) -> Option<Slot> {
        let mut bytes = [0; SLOT_SIZE];
        let held = self.read(&mut bytes, height % HEIGHTS * SLOT_SIZE as u64)?;
        Some(self.or_found(height, if held { Slot::decode(bytes) } else { Slot::default() }))
    }

    pub(super) fn has_readable_end(&self) -> bool {
        self.size().and_then(|size| self.read(&mut [0], size.saturating_sub(1))).is_some()
    }

    pub(super) fn set_slot(&self, height: u64, slot: Slot) -> io::Result<()> {
        self.file.write(height % HEIGHTS * SLOT_SIZE as u64, &slot.encode())
    }

    /// The record that a slot points at, or `None` if either is damaged or the slot is empty.
    pub(super) fn record(&self, height: u64, slot: Slot) -> Option<Bytes> {
        let read = |slot: Slot| {
            let is_possible = (1..=Record::MAX_SIZE).contains(&slot.len());
            (is_possible && slot.end() <= self.size()?).then_some(())?;
            let bytes = self.unchecked_start(slot, slot.len())?;
            let difference = checksum(height, &bytes) ^ slot.checksum;
            Some((bytes, difference))
        };
        let found = match read(slot) {
            Some((bytes, 0)) => return Some(bytes.into()),
            found => (self.drive.mends && !slot.is_empty()).then_some(found)?,
        };
        let flipped = |bit: u32| (u128::from_be_bytes(slot.encode()) ^ (1 << bit)).to_be_bytes();
        let mut elsewhere =
            (u32::BITS..u128::BITS).filter_map(|bit| read(Slot::decode(flipped(bit))));
        let (bytes, difference) = elsewhere.find(|it| it.1 == 0).or(found)?;
        mended(bytes, difference).map(Into::into)
    }

    pub(super) fn get(&self, height: u64) -> Option<Bytes> {
        self.record(height, self.slot(height)?)
    }

    /// The same for a caller that has read the `table`.
    pub(super) fn entry(&self, height: u64, table: &Table) -> Option<Entry> {
        let slot = table.slot(height)?;
        Some(Entry { height, bytes: self.record(height, slot)?, is_certified: slot.certified })
    }

    /// Up to so many of the first `bytes` that a slot points at.
    pub(super) fn unchecked_start(&self, slot: Slot, bytes: usize) -> Option<Vec<u8>> {
        let mut start = vec![0; slot.len().min(bytes)];
        (!start.is_empty() && self.read(&mut start, slot.offset)?).then_some(start)
    }

    /// `length` bytes that begin so far `back` from the end of what a slot points at.
    pub(super) fn unchecked_part(&self, slot: Slot, back: usize, length: usize) -> Option<Vec<u8>> {
        let (offset, mut part) =
            (slot.offset + slot.len().checked_sub(back)? as u64, vec![0; length]);
        self.read(&mut part, offset)?.then_some(part)
    }

    /// The heights of the blocks that no slot of `table` points at: those that were replaced, and
    /// those whose slots were wiped. The file's last record is left out, as after a crash it may never
    /// have had a slot. Only records in the encoding of protocol 1 are found.
    pub(super) fn unnamed(&self, number: u64, table: &Table) -> Vec<u64> {
        let (unnamed, len) = (self.without_slots(number, table), self.size().unwrap_or(0));
        unnamed.into_iter().filter(|(_, slot)| slot.end() < len).map(|(height, _)| height).collect()
    }

    /// Each block that no slot of `table` points at, with the slot that would. The file has that `number`.
    pub(super) fn without_slots(&self, number: u64, table: &Table) -> Vec<(u64, Slot)> {
        self.records_between(number, &Vec::from_iter(table.0.iter().flatten().copied())).0
    }

    /// Those of the file's heights above `top` of which it has, or may have had, a block. Rot in a
    /// slot that was never used is told by the records: they fill the file, and none is for that slot.
    pub(super) fn used_above(&self, number: u64, top: u64) -> Vec<u64> {
        let table = self.table();
        let filled = heights_of(number).filter(|it| !table.slot(*it).is_some_and(Slot::is_empty));
        let (mut used, mut doubtful): (Vec<_>, Vec<_>) =
            filled.partition(|it| *it <= top || self.entry(*it, &table).is_some());
        if !doubtful.is_empty() {
            let named = Vec::from_iter(used.iter().filter_map(|it| table.slot(*it)));
            let (unnamed, is_all) = self.records_between(number, &named);
            doubtful.retain(|height| {
                let offset = self.slot(*height).map(|slot| slot.offset);
                let was_cut_off =
                    offset.is_some() && offset == self.size().map(|it| it.max(TABLE_SIZE));
                !is_all
                    || was_cut_off
                    || unnamed.iter().any(|it| it.0 == *height || Some(it.1.offset) == offset)
            });
        }
        used.retain(|it| *it > top);
        [used, doubtful].concat()
    }

    /// The height and the place of each block that is not `named`, and whether the file has nothing else.
    fn records_between(&self, number: u64, named: &[Slot]) -> (Vec<(u64, Slot)>, bool) {
        let (len, mut found, mut is_all) = (self.size(), Vec::new(), true);
        let named = || named.iter().filter(|slot| !slot.is_empty());
        let starts: BTreeSet<_> = named().map(|slot| slot.offset).collect();
        for mut offset in named().map(|slot| slot.end()).chain([TABLE_SIZE]) {
            let end = starts.range(offset..).next().copied().or(len).unwrap_or(0);
            while !starts.contains(&offset) && len.is_none_or(|len| offset < len) {
                let next = self.block_at(offset).map(|it| (offset, it));
                is_all &= next.is_some();
                let later = || self.first_block_in(number, offset + 1..end);
                let Some((start, record)) = next.or_else(later) else { break };
                let slot = Entry::of_block(&record).slot_at(start);
                found.push((record.height(), slot));
                offset = slot.end();
            }
        }
        (found, is_all)
    }

    /// Tries each of the `offsets`, since a damaged record does not say where it ends.
    fn first_block_in(&self, number: u64, offsets: Range<u64>) -> Option<(u64, Record)> {
        let (len, heights) = (self.size()?, heights_of(number));
        offsets.clone().step_by(SEARCH_BYTES).find_map(|first| {
            let wanted = (SEARCH_BYTES + Record::MAX_START) as u64;
            let mut bytes = vec![0; len.saturating_sub(first).min(wanted) as usize];
            self.file.read_what_is_left(first, &mut bytes);
            let places = (first..offsets.end).zip(0..bytes.len().min(SEARCH_BYTES));
            let mut likely = places.filter(|it| Record::may_begin(&bytes[it.1..], &heights));
            likely.find_map(|(offset, _)| Some((offset, self.block_at(offset)?)))
        })
    }

    /// The record of a block is two fields, each after its length.
    fn block_at(&self, offset: u64) -> Option<Record> {
        let (mut size, mut field) = (0, [0; 4]);
        for _ in 0..2 {
            self.read(&mut field, offset + size)?.then_some(())?;
            size += 4 + u64::from(u32::from_be_bytes(field));
        }
        let mut bytes = vec![0; Some(size as usize).filter(|it| *it <= Record::MAX_SIZE)?];
        self.read(&mut bytes, offset)?.then(|| Record::decode(bytes.into()).ok())?
    }

    /// Adds a record, and returns the slot that is to name it. Only one writer at a time.
    pub(super) fn append(&self, entry: &Entry) -> io::Result<Slot> {
        let offset = self.file.size()?.max(TABLE_SIZE);
        self.file.write(offset, &entry.bytes)?;
        Ok(entry.slot_at(offset))
    }

    /// Writes a record over itself, so that the next sync covers it whatever became of the last.
    pub(super) fn rewrite(&self, slot: Slot, record: &[u8]) -> io::Result<()> {
        self.file.write(slot.offset, record)
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    pub(super) fn size(&self) -> Option<u64> {
        self.drive.or_missing(self.file.size())
    }

    /// False if the file ends too soon.
    fn read(&self, into: &mut [u8], offset: u64) -> Option<bool> {
        self.drive.or_missing(self.file.read(offset, into))
    }
}
