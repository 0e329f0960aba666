//! A short summary of a set of leaves, from which a server can tell which of its own are new.
//!
//! Each leaf is hashed, with a salt, into a range [`SPREAD`] times as large as the set, and the
//! gaps between the sorted marks are sent: 2.3 bytes a leaf. A changed leaf hits an old mark once
//! in [`SPREAD`] times. That costs a second try and never a wrong leaf, since what the asker
//! rebuilds must still hash to what it trusts.

use bytes::{Buf, BufMut};
use kestrel_trie::Leaf;
use twox_hash::XxHash3_64;

use super::{MAX_LEAVES, WireError};

const SPREAD: u32 = 1 << 15;
/// A gap of this much or more continues in the next two bytes.
const LONG_GAP: u16 = u16::MAX;

/// The marks of some leaves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Digest {
    salt: u64,
    /// Sorted, and each below `SPREAD` times their number.
    marks: Vec<u32>,
}

impl Digest {
    /// Summarizes the first [`MAX_LEAVES`] of `leaves`.
    pub fn new(salt: u64, leaves: &[Leaf]) -> Self {
        let count = leaves.len().min(MAX_LEAVES);
        let mut marks: Vec<_> =
            leaves[..count].iter().map(|leaf| mark(salt, count, leaf)).collect();
        marks.sort_unstable();
        Self { salt, marks }
    }

    /// True for every leaf that went into it, and for very few others.
    pub fn contains(&self, leaf: &Leaf) -> bool {
        self.marks.binary_search(&mark(self.salt, self.marks.len(), leaf)).is_ok()
    }

    pub(super) fn encode_into(&self, out: &mut Vec<u8>) {
        out.put_u64(self.salt);
        out.put_u16(self.marks.len() as u16);
        let mut last = 0;
        for &mark in &self.marks {
            let gap = mark - std::mem::replace(&mut last, mark);
            (0..gap / u32::from(LONG_GAP)).for_each(|_| out.put_u16(LONG_GAP));
            out.put_u16((gap % u32::from(LONG_GAP)) as u16);
        }
    }

    pub(super) fn decode(bytes: &mut &[u8]) -> Result<Self, WireError> {
        let (salt, count) = (bytes.try_get_u64()?, bytes.try_get_u16()?);
        if usize::from(count) > MAX_LEAVES {
            return Err(WireError::Malformed("too many marks"));
        }
        let (mut marks, mut mark) = (Vec::new(), 0);
        while marks.len() < count.into() {
            let gap = bytes.try_get_u16()?;
            mark += u32::from(gap);
            if mark >= u32::from(count) * SPREAD {
                return Err(WireError::Malformed("a mark is out of range"));
            }
            marks.extend((gap != LONG_GAP).then_some(mark));
        }
        Ok(Self { salt, marks })
    }
}

fn mark(salt: u64, count: usize, leaf: &Leaf) -> u32 {
    let (value, mut bytes) = (leaf.value.as_bytes(), [0; 64]);
    bytes[..32].copy_from_slice(&leaf.key.0);
    bytes[32..32 + value.len()].copy_from_slice(value);
    let hash = XxHash3_64::oneshot_with_seed(salt, &bytes[..32 + value.len()]);
    ((u128::from(hash) * count as u128 * u128::from(SPREAD)) >> 64) as u32
}
