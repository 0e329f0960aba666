//! One file of the archive: a table with a slot for each of its heights, then records in the order
//! in which they came.
//!
//! A slot is 16 bytes: the record's offset (7), whether it has a certificate (1), its length (4),
//! and a CRC-32 of the height and the record (4). All zeros means absent. Nothing read is believed
//! until the checksum holds, so a torn write needs no recovery: it reads as damage.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
};

use bytes::Bytes;
use kestrel_ledger::Header;

use crate::{disk, record::Record};

pub(crate) const HEIGHTS: u64 = 1024;
const SLOT_SIZE: usize = 16;
const TABLE_SIZE: u64 = HEIGHTS * SLOT_SIZE as u64;
/// What a disk loses at once.
const SECTOR: usize = 4096;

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
        // could mend that above the tip.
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

pub(super) struct Segment(pub(super) File);

impl Segment {
    /// Every slot, or `None` for one that is damaged: it lies in a bad sector, or points past the
    /// end of the file.
    pub(super) fn table(&self) -> io::Result<Vec<Option<Slot>>> {
        let (len, mut slots) = (self.0.metadata()?.len(), Vec::new());
        for offset in (0..TABLE_SIZE).step_by(SECTOR) {
            let mut bytes = [0; SECTOR];
            let held = len.saturating_sub(offset).min(SECTOR as u64) as usize;
            let is_read = match disk::read_at(&self.0, &mut bytes[..held], offset) {
                Err(error) if disk::is_lost(&error) => false,
                result => result.map(|()| true)?,
            };
            let sector = bytes.as_chunks().0.iter().copied().map(Slot::decode);
            slots.extend(sector.map(|slot| (is_read && slot.end() <= len).then_some(slot)));
        }
        Ok(slots)
    }

    pub(super) fn slot(&self, height: u64) -> io::Result<Slot> {
        let mut bytes = [0; SLOT_SIZE];
        let held = self.read(&mut bytes, height % HEIGHTS * SLOT_SIZE as u64)?;
        Ok(if held { Slot::decode(bytes) } else { Slot::default() })
    }

    pub(super) fn set_slot(&self, height: u64, slot: Slot) -> io::Result<()> {
        self.0.write_all_at(&slot.encode(), height % HEIGHTS * SLOT_SIZE as u64)
    }

    /// The record that a slot points at, or `None` if either is damaged or the slot is empty.
    pub(super) fn record(&self, height: u64, slot: Slot) -> io::Result<Option<Bytes>> {
        let is_possible = (1..=Record::MAX_SIZE).contains(&(slot.len as usize));
        if !is_possible || slot.end() > self.0.metadata()?.len() {
            return Ok(None);
        }
        let mut bytes = vec![0; slot.len as usize];
        let is_read = match self.read(&mut bytes, slot.offset) {
            Err(error) if disk::is_lost(&error) => false,
            result => result?,
        };
        Ok((is_read && checksum(height, &bytes) == slot.checksum).then(|| bytes.into()))
    }

    /// The header of the record that a slot points at, with no check of any kind.
    pub(super) fn unchecked_header(&self, slot: Slot) -> Option<Header> {
        // The first 1,024 bytes allow for the certificate.
        let mut bytes = vec![0; slot.len().min(1024 + Header::MAX_SIZE)];
        self.read(&mut bytes, slot.offset).ok()?.then(|| Record::header_in(&bytes))?
    }

    /// The heights of the records that no slot of `table` points at: those that were replaced, and
    /// those whose slots were wiped. The file's last record is left out, as after a crash it may never
    /// have had a slot. Only records of protocol 1 are found.
    pub(super) fn unnamed(&self, table: &[Option<Slot>]) -> io::Result<Vec<u64>> {
        let (len, mut heights) = (self.0.metadata()?.len(), Vec::new());
        let named = || table.iter().flatten().filter(|slot| !slot.is_empty());
        let starts: BTreeSet<_> = named().map(|slot| slot.offset).collect();
        for mut offset in named().map(|slot| slot.end()).chain([TABLE_SIZE]) {
            while !starts.contains(&offset) {
                let record = match self.record_at(offset) {
                    Err(error) if disk::is_lost(&error) => None,
                    result => result?,
                };
                let Some(record) = record else { break };
                offset += record.bytes().len() as u64;
                heights.extend((offset < len).then_some(record.height()));
            }
        }
        Ok(heights)
    }

    /// A record is two fields, each after its length.
    fn record_at(&self, offset: u64) -> io::Result<Option<Record>> {
        let (mut size, mut field) = (0, [0; 4]);
        for _ in 0..2 {
            if !self.read(&mut field, offset + size)? {
                return Ok(None);
            }
            size += 4 + u64::from(u32::from_be_bytes(field));
        }
        if size > Record::MAX_SIZE as u64 {
            return Ok(None);
        }
        let mut bytes = vec![0; size as usize];
        Ok(self.read(&mut bytes, offset)?.then(|| Record::decode(bytes.into()).ok()).flatten())
    }

    /// Makes the next reads of the table and of these records come from the disk.
    pub(super) fn uncache(&self, slots: impl Iterator<Item = Slot> + Clone) {
        let slots = slots.filter(|slot| !slot.is_empty());
        let start = slots.clone().map(|slot| slot.offset).min().unwrap_or(0);
        let end = slots.map(Slot::end).max().unwrap_or(0);
        disk::uncache(&self.0, 0, TABLE_SIZE);
        disk::uncache(&self.0, start, end - start);
    }

    /// Adds a record, and returns the slot that is to name it. Only one writer at a time.
    pub(super) fn append(&self, height: u64, record: &[u8], certified: bool) -> io::Result<Slot> {
        let offset = self.0.metadata()?.len().max(TABLE_SIZE);
        self.0.write_all_at(record, offset)?;
        Ok(Slot { offset, certified, len: record.len() as u32, checksum: checksum(height, record) })
    }

    /// Writes a record over itself, so that the next sync covers it whatever became of the last.
    pub(super) fn rewrite(&self, slot: Slot, record: &[u8]) -> io::Result<()> {
        self.0.write_all_at(record, slot.offset)
    }

    pub(super) fn is_same_file(&self, other: &Self) -> io::Result<bool> {
        Ok(self.0.metadata()?.ino() == other.0.metadata()?.ino())
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        disk::sync(&self.0)
    }

    /// False if the file ends too soon.
    fn read(&self, into: &mut [u8], offset: u64) -> io::Result<bool> {
        match disk::read_at(&self.0, into, offset) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
            result => result.map(|()| true),
        }
    }
}
