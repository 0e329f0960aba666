//! The notes that end a body: its time, and which of its transfers made an account.

use crate::{
    Transfer,
    payments::note::{data_of, notes},
    wire::{array, tagged_hash},
};

/// What a body says of itself, so that each transfer's fee can be read off the block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trailer {
    /// The header's.
    pub timestamp: u64,
    /// One for each record of the units, from the least significant bit of the first byte.
    pub(super) bits: Vec<u8>,
}

impl Trailer {
    /// For records of which each `made` an account or not.
    pub fn new(timestamp: u64, made: &[bool]) -> Self {
        let pack = |bits: &[bool]| bits.iter().rfold(0, |byte, bit| byte << 1 | u8::from(*bit));
        Self { timestamp, bits: made.chunks(8).map(pack).collect() }
    }

    /// Whether the record at `place` made an account.
    pub fn made_account(&self, place: usize) -> bool {
        self.bits.get(place / 8).is_some_and(|byte| byte >> (place % 8) & 1 == 1)
    }

    /// Its notes in the block at `height`. A body without units has none.
    pub fn records(&self, height: u64) -> Vec<Transfer> {
        let tag = tagged_hash("kestrel/trailer/v1", &height.to_be_bytes());
        let data = [&self.timestamp.to_be_bytes()[..], &self.bits].concat();
        notes(tag, if self.bits.is_empty() { &[] } else { &data }).collect()
    }

    /// The records of a final block's units, and its trailer if it has one. It needs no protocol, and checks
    /// nothing: [`Body::read`](super::Body::read) does.
    pub fn split(body: &[Transfer]) -> (&[Transfer], Option<Self>) {
        let split = || {
            let last = body.last().filter(|it| it.is_note())?;
            let count = (body.len() - 1).checked_sub(last.nonce.try_into().ok()?)?;
            let (records, data) = (&body[..count], data_of(&body[count..]));
            let (timestamp, bits) = (array(&data[..8]), data[8..].get(..count.div_ceil(8))?.into());
            Some((records, Some(Self { timestamp: u64::from_be_bytes(timestamp), bits })))
        };
        split().unwrap_or((body, None))
    }
}
