//! The bytes of the log of paths. A record is a head with a checksum, and then its slices.
//!
//! | Record | After the mark (8 bytes), the stamp (8) and a count (2) |
//! |---|---|
//! | Paths | for each slice: its slot, whether it follows the last, its length (4), the slot's hash |
//! | Note | for each slot, the address (8) below which its slices have been folded |
//! | Opening | as for paths, with no slices |
//!
//! A slice is fragments, each after its depth (2), the bits of its position and its hash. It has no
//! checksum, since every fragment is verified again.

use bytes::{Buf, BufMut};
use kestrel_trie::{Fragment, Hash, MAX_NODES, NodeId, Position};
use twox_hash::XxHash3_64;

use crate::slots::SLOTS;

const PATHS: [u8; 8] = *b"\xfekpaths1";
const NOTE: [u8; 8] = *b"\xfekfolds1";
const OPENING: [u8; 8] = *b"\xfekopens1";
const START_BYTES: usize = 18;
const ENTRY_BYTES: usize = 38;
const CHECKSUM_BYTES: usize = 8;
pub(super) const MAX_HEAD_BYTES: usize = START_BYTES + SLOTS * ENTRY_BYTES + CHECKSUM_BYTES;

/// What a head says of one slice.
#[derive(Clone, Copy)]
pub(crate) struct Entry {
    pub slot: u8,
    /// Whether its paths lead from `hash` to all that has not changed since the slot's last slice.
    pub follows: bool,
    pub length: u32,
    /// That of the slot's top node, once the change that brought these paths was made.
    pub hash: Hash,
}

pub(crate) enum Head {
    /// They came while the store's head was, or became, that of this height.
    Paths { height: u64, entries: Vec<Entry> },
    /// It is true once the frame `sequence` is.
    Note { sequence: u64, folded: Vec<u64> },
    /// The store opened at this height, so the slices before it that are of a greater one are void. The cells
    /// of each entry's slot were newer than its slices, and had that hash.
    Opening { height: u64, entries: Vec<Entry> },
}

impl Head {
    /// How long the head of so many slices is.
    pub fn bytes_for(slices: usize) -> usize {
        START_BYTES + slices * ENTRY_BYTES + CHECKSUM_BYTES
    }

    /// How many bytes follow it in its record.
    pub fn bytes_of_slices(&self) -> u64 {
        let Self::Paths { entries, .. } = self else { return 0 };
        entries.iter().map(|entry| u64::from(entry.length)).sum()
    }

    pub fn encode(&self) -> Vec<u8> {
        let (mark, stamp, count) = match self {
            Self::Paths { height, entries } => (PATHS, height, entries.len()),
            Self::Note { sequence, folded } => (NOTE, sequence, folded.len()),
            Self::Opening { height, entries } => (OPENING, height, entries.len()),
        };
        let mut out = mark.to_vec();
        out.put_u64_le(*stamp);
        out.put_u16_le(count as u16);
        match self {
            Self::Paths { entries, .. } | Self::Opening { entries, .. } => {
                entries.iter().for_each(|entry| {
                    out.put_slice(&[entry.slot, entry.follows.into()]);
                    out.put_u32_le(entry.length);
                    out.put_slice(&entry.hash.0);
                })
            }
            Self::Note { folded, .. } => folded.iter().for_each(|it| out.put_u64_le(*it)),
        }
        out.put_u64_le(XxHash3_64::oneshot(&out));
        out
    }

    /// The head at the front of `bytes`, and its length.
    pub fn decode(bytes: &[u8]) -> Option<(Self, usize)> {
        let (mark, mut rest) = bytes.split_first_chunk::<8>()?;
        let (stamp, count) = (rest.try_get_u64_le().ok()?, rest.try_get_u16_le().ok()?.into());
        let each = match (*mark, count) {
            (PATHS, 1..=SLOTS) | (OPENING, 0..=SLOTS) => ENTRY_BYTES,
            (NOTE, SLOTS) => size_of::<u64>(),
            _ => return None,
        };
        let (mut list, mut rest) = rest.split_at_checked(count * each)?;
        let end = START_BYTES + list.len();
        (rest.try_get_u64_le().ok()? == XxHash3_64::oneshot(&bytes[..end])).then_some(())?;
        let head = if *mark == NOTE {
            Self::Note { sequence: stamp, folded: (0..count).map(|_| list.get_u64_le()).collect() }
        } else {
            let entry = |_| {
                let (slot, follows, length) =
                    (list.get_u8(), list.get_u8() != 0, list.get_u32_le());
                let mut hash = Hash::EMPTY;
                list.copy_to_slice(&mut hash.0);
                Entry { slot, follows, length, hash }
            };
            let (height, entries) = (stamp, (0..count).map(entry).collect());
            if *mark == PATHS {
                Self::Paths { height, entries }
            } else {
                Self::Opening { height, entries }
            }
        };
        Some((head, end + CHECKSUM_BYTES))
    }

    /// How far on in `bytes`, which do not begin with a head, the next may begin.
    pub fn next_in(bytes: &[u8]) -> usize {
        let is_mark = |window: &[u8]| [PATHS, NOTE, OPENING].iter().any(|mark| mark == window);
        let found = bytes.windows(PATHS.len()).skip(1).position(is_mark);
        1 + found.unwrap_or(bytes.len().saturating_sub(PATHS.len()))
    }
}

/// Begins a fragment of a slice.
pub(crate) fn encode_id(NodeId { position, hash }: NodeId, out: &mut Vec<u8>) {
    out.put_u16_le(position.depth() as u16);
    out.put_slice(position.prefix());
    out.put_slice(&hash.0);
}

/// The fragments of a slice. `None` unless each has the hash that it is filed under.
pub(crate) fn verify_slice(mut bytes: &[u8]) -> Option<Vec<Fragment>> {
    let mut pieces = Vec::new();
    while !bytes.is_empty() {
        let depth = usize::from(bytes.try_get_u16_le().ok()?);
        let position = Position::from_prefix(bytes.split_off(..depth.div_ceil(8))?, depth)?;
        let hash = Hash(bytes.split_off(..size_of::<Hash>())?.try_into().ok()?);
        pieces.push(Fragment::verify_next(&mut bytes, NodeId { position, hash }, MAX_NODES).ok()?);
    }
    Some(pieces)
}
