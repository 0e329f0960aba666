//! Which subtrees were written anew after a [gap](crate::gap) in the log, and at which heights.
//!
//! Such a subtree has the changes that the gap has lost, and nothing in its cells shows that. An owner
//! that works those changes out must not apply them again. Like the gaps, this is only a hint.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use kestrel_trie::{Key, Position};
use twox_hash::XxHash3_64;

use crate::params::MAX_REWRITES;

/// A position's depth and first eight bytes, and a height.
const ENTRY_BYTES: usize = 17;
/// Only keys that were made to be alike have deeper cells.
const MAX_DEPTH: usize = 64;

/// The heights up to which subtrees are known to have all changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rewrites(BTreeMap<(u8, u64), u64>);

impl Rewrites {
    /// The store has all changes of `key` up to this height, whatever its log has lost.
    pub fn height_of(&self, key: &Key) -> u64 {
        let deepest = self.0.last_key_value().map_or(0, |((depth, _), _)| usize::from(*depth));
        let heights = (0..=deepest).filter_map(|it| self.0.get(&name(Position::of(key, it))?));
        heights.copied().max().unwrap_or(0)
    }

    /// Whether none is known.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn add(&mut self, position: Position, height: u64) {
        name(position).into_iter().for_each(|name| self.raise(name, height));
    }

    fn raise(&mut self, name: (u8, u64), height: u64) {
        if let Some(known) = self.0.get_mut(&name) {
            *known = height.max(*known);
        } else if self.0.len() < MAX_REWRITES {
            self.0.insert(name, height);
        }
    }

    /// No encoding is longer.
    pub(crate) const MAX_BYTES: usize = MAX_REWRITES * ENTRY_BYTES + 8;

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        for ((depth, prefix), height) in &self.0 {
            out.put_u8(*depth);
            out.put_u64_le(*prefix);
            out.put_u64_le(*height);
        }
        out.put_u64_le(XxHash3_64::oneshot(&out));
        out
    }

    /// Adds what was encoded, unless that is damaged.
    pub(crate) fn add_encoded(&mut self, bytes: &[u8]) {
        let Some((entries, sum)) = bytes.split_last_chunk() else { return };
        if XxHash3_64::oneshot(entries) == u64::from_le_bytes(*sum) {
            for mut entry in entries.chunks_exact(ENTRY_BYTES) {
                self.raise((entry.get_u8(), entry.get_u64_le()), entry.get_u64_le());
            }
        }
    }
}

fn name(position: Position) -> Option<(u8, u64)> {
    let prefix = u64::from_be_bytes(*position.first_key().0.first_chunk()?);
    (position.depth() <= MAX_DEPTH).then_some((position.depth() as u8, prefix))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_has_the_latest_height_above_it_and_a_damaged_file_gives_none() {
        let (key, other, mut rewrites) = (Key([7; 32]), Key([135; 32]), Rewrites::default());
        for (depth, height) in [(3, 9), (12, 5), (3, 4), (200, 20)] {
            rewrites.add(Position::of(&key, depth), height);
        }
        assert_eq!([key, other].map(|key| rewrites.height_of(&key)), [9, 0]);

        let (bytes, mut read) = (rewrites.encode(), Rewrites::default());
        for at in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[at] ^= 1;
            read.add_encoded(&damaged);
            read.add_encoded(&bytes[..at]);
        }
        assert!(read.is_empty());
        read.add_encoded(&bytes);
        assert_eq!(read, rewrites);
    }

    /// A known issue: see `journal/bug-repeated-leaves.md`.
    #[test]
    #[should_panic(expected = "its changes may be applied twice")]
    fn a_rewrite_is_known_after_a_million_others() {
        let others = (0..MAX_REWRITES as u64).map(|prefix| ((64, prefix), 5));
        let (key, mut rewrites) = (Key([7; 32]), Rewrites(others.collect()));
        rewrites.add(Position::of(&key, 24), 9);
        assert_eq!(rewrites.height_of(&key), 9, "its changes may be applied twice");
    }
}
