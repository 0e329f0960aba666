//! Which leaves the first state has.
//!
//! The range of keys is cut into equal *buckets* of 16 to 32 keys on average. Each has a Poisson
//! number of random keys, so that the trie has the shape that so many hashed addresses would give.

use bytes::Buf;
use kestrel_trie::{Key, Leaf, Position, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

/// A load computes the leaves in parts of 2^this many buckets.
const PART_LEVELS: usize = 8;
const PARTS_AT_ONCE: usize = 16;

/// All that a first state follows from, but for the real keys among the random ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recipe {
    /// Gives the random keys. It should differ whenever the real keys do.
    pub seed: [u8; 32],
    /// How many random keys to expect.
    pub random: u64,
    /// What every leaf holds.
    pub value: Value,
}

impl Recipe {
    pub(crate) fn encode(&self) -> Vec<u8> {
        [&self.seed[..], &self.random.to_le_bytes(), self.value.as_bytes()].concat()
    }

    pub(crate) fn decode(mut bytes: &[u8]) -> Option<Self> {
        let seed = bytes.split_off(..32)?.try_into().ok()?;
        Some(Self { seed, random: bytes.try_get_u64_le().ok()?, value: Value::new(bytes)? })
    }

    /// The leaves below `position`, in order. `real` is sorted, and may have other keys too.
    pub(crate) fn leaves(&self, position: Position, real: &[Key]) -> Vec<Leaf> {
        let depth = self.bucket_depth();
        let first = path(position) >> (64 - depth);
        let buckets = first..first + (1 << depth.saturating_sub(position.depth()));
        let mut keys = position.select(real).to_vec();
        keys.extend(buckets.flat_map(|it| self.bucket(it)).filter(|key| position.covers(key)));
        keys.sort_unstable();
        keys.into_iter().map(|key| Leaf { key, value: self.value }).collect()
    }

    /// Every leaf, in order, computed on all cores.
    pub(crate) fn all_leaves(self, real: &[Key]) -> impl Iterator<Item = Leaf> {
        let depth = self.bucket_depth().saturating_sub(PART_LEVELS).max(1);
        let (count, part) = (1 << depth, move |n: usize| at((n as u64) << (64 - depth), depth));
        (0..count).step_by(PARTS_AT_ONCE).flat_map(move |first| {
            let parts = (first..count.min(first + PARTS_AT_ONCE)).into_par_iter();
            parts.map(|n| self.leaves(part(n), real)).collect::<Vec<_>>().into_iter().flatten()
        })
    }

    fn bucket_depth(&self) -> usize {
        (self.random / 16).max(2).ilog2() as usize
    }

    fn bucket(&self, number: u64) -> impl Iterator<Item = Key> {
        let (depth, mut rng) = (self.bucket_depth(), ChaCha8Rng::from_seed(self.seed));
        rng.set_stream(number);
        let count = poisson(self.random as f64 / (1u64 << depth) as f64, rng.random());
        (0..count).map(move |_| {
            let path = number << (64 - depth) | rng.random::<u64>() >> depth;
            let mut key = at(path, 64).first_key();
            rng.fill(&mut key.0[8..]);
            key
        })
    }
}

/// The first 64 turns of a position, from the high bit on.
pub(crate) fn path(position: Position) -> u64 {
    (&position.first_key().0[..]).get_u64()
}

/// The position at `depth` on such a path.
pub(crate) fn at(path: u64, depth: usize) -> Position {
    let mut key = Key([0; 32]);
    key.0[..8].copy_from_slice(&path.to_be_bytes());
    Position::of(&key, depth)
}

/// The Poisson count at this quantile, from 0 to 1.
fn poisson(mean: f64, mut quantile: f64) -> usize {
    let (mut count, mut chance) = (0, (-mean).exp());
    while quantile > chance && chance > 0.0 {
        quantile -= chance;
        count += 1;
        chance *= mean / count as f64;
    }
    count
}
