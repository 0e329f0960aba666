//! The messages of shared reads, as `docs/sync.md` gives them. Decoding is bounded and never panics.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use kestrel_trie::{Key, LoosePaths, Paths, PathsVerifier, Position};

use crate::params::serve::USUAL_PATH_BYTES;
use crate::wire::{NOT_HELD, VERSION};

/// The most keys in one request.
pub const MAX_KEYS: usize = 2048;
/// Only keys that were made to be alike have longer tails. Those are not sent.
const MAX_TAIL_BYTES: usize = 1024;
const MAX_TAIL_NODES: usize = 64;
const REPLY_HEAD_BYTES: usize = 7;
pub const MAX_REQUEST_BYTES: usize = 2 + 8 * MAX_KEYS;
pub const MAX_REPLY_BYTES: usize = REPLY_HEAD_BYTES + MAX_TAIL_BYTES * MAX_KEYS;

/// So many parts can be dealt out evenly to 2, 3, 4, 6 or 8.
pub const RANGES: usize = 24;

/// Some of the equal parts of the key space, with the first in the lowest bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ranges(pub u32);

impl Ranges {
    pub const NONE: Self = Self(0);

    #[inline]
    pub fn covers(self, key: &Key) -> bool {
        self.has((((key.start() >> 32) * RANGES as u64) >> 32) as usize)
    }

    pub fn with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Their part of all keys.
    pub fn share(self) -> f64 {
        f64::from(self.0.count_ones()) / RANGES as f64
    }

    pub fn has(self, range: usize) -> bool {
        self.0 >> range & 1 == 1
    }
}

/// Asks for the tails of some keys. Without keys, it asks only what the server offers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Request {
    /// Where they begin.
    pub depth: usize,
    /// Zero after 8 bytes, in order, and each at another position.
    pub keys: Arc<[Key]>,
}

/// Everything in it is a claim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    pub offer: Ranges,
    /// How long the server kept the request.
    pub took: Duration,
    /// A fragment or [`NOT_HELD`] for each key, or nothing if the server will not.
    pub tails: Bytes,
}

impl Request {
    pub fn new(depth: usize, sorted: &[Key]) -> Self {
        let mut keys = Vec::from_iter(sorted.iter().map(|key| Position::of(key, 64).first_key()));
        keys.dedup_by(|key, before| key.shared_bits(before) >= depth);
        Self { depth, keys: keys.into() }
    }

    pub fn encode(&self) -> Bytes {
        let keys = self.keys.iter().flat_map(|key| key.start().to_be_bytes());
        [VERSION, self.depth as u8].into_iter().chain(keys).collect()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&[VERSION, depth @ ..=64], keys) = bytes.split_first_chunk()? else { return None };
        let (starts, []) = keys.as_chunks::<8>() else { return None };
        let key = |start: &[u8; 8]| Some(Position::from_prefix(start, 64)?.first_key());
        let is_apart = |a: &Key, b: &Key| a < b && a.shared_bits(b) < depth.into();
        let keys: Arc<[Key]> = starts.iter().take(MAX_KEYS + 1).filter_map(key).collect();
        (keys.len() <= MAX_KEYS && keys.is_sorted_by(is_apart))
            .then_some(Self { depth: depth.into(), keys })
    }

    pub fn max_reply(&self) -> usize {
        REPLY_HEAD_BYTES + MAX_TAIL_BYTES * self.keys.len()
    }

    /// The tail of each of its keys, from the paths that have it.
    pub fn encode_tails(&self, keys: &[(Key, Option<&Paths>)]) -> Bytes {
        let (mut out, mut start) = (Vec::with_capacity(USUAL_PATH_BYTES * keys.len()), 0);
        Paths::encode_tails(self.depth, keys, &mut out, |out| {
            if !(1..=MAX_TAIL_BYTES).contains(&(out.len() - start)) {
                out.truncate(start);
                out.push(NOT_HELD);
            }
            start = out.len();
        });
        out.into()
    }

    /// Hashes them. Whether they are of any use shows only below a trusted hash.
    pub fn decode_tails(&self, mut bytes: &[u8]) -> Option<LoosePaths> {
        let mut verifier = PathsVerifier::default();
        for key in &*self.keys {
            verifier.read_any(&mut bytes, Position::of(key, self.depth), MAX_TAIL_NODES).ok()?;
        }
        verifier.finish().ok().filter(|_| bytes.is_empty())
    }
}

impl Reply {
    pub fn encode(&self) -> Bytes {
        let mut out = Vec::with_capacity(REPLY_HEAD_BYTES + self.tails.len());
        out.put_u8(VERSION);
        out.put_u32(self.offer.0);
        out.put_u16(self.took.as_millis().try_into().unwrap_or(u16::MAX));
        out.put_slice(&self.tails);
        out.into()
    }

    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        bytes.try_get_u8().ok().filter(|version| *version == VERSION)?;
        let offer = Ranges(bytes.try_get_u32().ok()?);
        let took = Duration::from_millis(bytes.try_get_u16().ok()?.into());
        Some(Self { offer, took, tails: bytes })
    }
}
