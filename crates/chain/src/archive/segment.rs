//! One file of the archive: a table with a slot for each of its heights, then records in the order
//! in which they came.
//!
//! A slot is 16 bytes: the record's offset (7), whether it has a certificate (1), its length (4),
//! and a CRC-32 of the height and the record (4). All zeros means absent. Nothing read is believed
//! until the checksum holds, so a torn write needs no recovery: it reads as damage.

use std::{
    fs::File,
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
};

use bytes::Bytes;

use crate::record::Record;

pub(super) const HEIGHTS: u64 = 1024;
const SLOT_SIZE: usize = 16;
const TABLE_SIZE: u64 = HEIGHTS * SLOT_SIZE as u64;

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

    fn encode(self) -> [u8; SLOT_SIZE] {
        let place = u128::from(self.offset << 8 | u64::from(self.certified));
        (place << 64 | u128::from(self.len) << 32 | u128::from(self.checksum)).to_be_bytes()
    }

    fn decode(bytes: [u8; SLOT_SIZE]) -> Self {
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
    pub(super) fn table(&self) -> io::Result<Vec<Slot>> {
        let mut bytes = vec![0; TABLE_SIZE as usize];
        let held = self.0.metadata()?.len().min(TABLE_SIZE) as usize / SLOT_SIZE * SLOT_SIZE;
        self.0.read_exact_at(&mut bytes[..held], 0)?;
        Ok(bytes.as_chunks().0.iter().copied().map(Slot::decode).collect())
    }

    pub(super) fn slot(&self, height: u64) -> io::Result<Slot> {
        let mut bytes = [0; SLOT_SIZE];
        let held = self.read(&mut bytes, height % HEIGHTS * SLOT_SIZE as u64)?;
        Ok(if held { Slot::decode(bytes) } else { Slot::default() })
    }

    pub(super) fn set_slot(&self, height: u64, slot: Slot) -> io::Result<()> {
        self.0.write_all_at(&slot.encode(), height % HEIGHTS * SLOT_SIZE as u64)
    }

    /// The record that a slot points at, or `None` if either is damaged.
    pub(super) fn record(&self, height: u64, slot: Slot) -> io::Result<Option<Bytes>> {
        let end = slot.offset.saturating_add(slot.len.into());
        if slot.len as usize > Record::MAX_SIZE || end > self.0.metadata()?.len() {
            return Ok(None);
        }
        let mut bytes = vec![0; slot.len as usize];
        let intact =
            self.read(&mut bytes, slot.offset)? && checksum(height, &bytes) == slot.checksum;
        Ok(intact.then(|| bytes.into()))
    }

    /// Only one writer at a time.
    pub(super) fn append(&self, record: &Record) -> io::Result<()> {
        let (height, bytes) = (record.height(), record.bytes());
        let slot = Slot {
            offset: self.0.metadata()?.len().max(TABLE_SIZE),
            certified: record.certificate.is_some(),
            len: bytes.len() as u32,
            checksum: checksum(height, bytes),
        };
        self.0.write_all_at(bytes, slot.offset)?;
        self.set_slot(height, slot)
    }

    /// False if the file ends too soon.
    fn read(&self, into: &mut [u8], offset: u64) -> io::Result<bool> {
        match self.0.read_exact_at(into, offset) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
            result => result.map(|()| true),
        }
    }
}
