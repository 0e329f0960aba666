//! Branches as pairs of hashes, and hashing them in place, a level at a time.
//!
//! One hash after another, each waits for the last. No branch needs another of its own depth, so all
//! of those are hashed side by side, and each result goes straight into the pair above it.

use crate::hash::{Preimage, hash_each};
use crate::{Hash, Key, Leaf, Side};

/// A branch: the hashes of its left child and its right.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct Pair(pub [Hash; 2]);

impl Pair {
    pub const EMPTY: Self = Self([Hash::EMPTY; 2]);
}

/// A place for a hash among some pairs: twice the number of the pair, and one more on its right.
pub(crate) type Slot = u32;

/// The leaves and the pairs that wait to be hashed, each by its number and with the slot for its hash.
#[derive(Default)]
pub(crate) struct Unhashed {
    pub leaves: Vec<(u32, Slot)>,
    /// By their depth.
    levels: Vec<Vec<(u32, Slot)>>,
}

impl Unhashed {
    /// Adds the branches at these `depths` on the path of `key`, whose pairs are numbered from `first` on.
    /// Takes the slot of the top one, and returns that of the node below the last.
    #[inline(always)]
    pub fn add_path(
        &mut self,
        key: &Key,
        depths: std::ops::Range<usize>,
        first: u32,
        mut slot: Slot,
        mut each: impl FnMut(usize, u32, Slot),
    ) -> Slot {
        if self.levels.len() < depths.end {
            self.levels.resize_with(depths.end, Vec::new);
        }
        for ((level, depth), pair) in
            self.levels[depths.clone()].iter_mut().zip(depths).zip(first..)
        {
            level.push((pair, slot));
            each(depth, pair, slot);
            slot = 2 * pair + side_of(key, depth) as u32;
        }
        slot
    }

    /// Hashes them, from the deepest up.
    pub fn hash(&mut self, pairs: &mut [Pair], leaves: &[impl AsRef<Leaf>]) {
        hash_each(
            &self.leaves,
            &mut (&mut *pairs, leaves),
            |(_, leaves), (leaf, _)| Preimage::of_leaf(leaves[*leaf as usize].as_ref()),
            |(pairs, _), (_, slot), hash| set_hash(pairs, *slot, hash),
        );
        for level in self.levels.iter().rev().filter(|level| !level.is_empty()) {
            hash_each(
                level,
                pairs,
                |pairs, (pair, _)| {
                    let Pair([left, right]) = &pairs[*pair as usize];
                    Preimage::of_branch(left, right)
                },
                |pairs, (_, slot), hash| set_hash(pairs, *slot, hash),
            );
        }
        self.clear();
    }

    pub fn clear(&mut self) {
        self.leaves.clear();
        self.levels.iter_mut().for_each(Vec::clear);
    }
}

#[inline]
pub(crate) fn hash_in(pairs: &[Pair], slot: Slot) -> &Hash {
    &pairs[slot as usize / 2].0[slot as usize % 2]
}

#[inline]
pub(crate) fn set_hash(pairs: &mut [Pair], slot: Slot, hash: Hash) {
    pairs[slot as usize / 2].0[slot as usize % 2] = hash;
}

/// [`Key::side`] as a place in a pair.
#[inline]
pub(crate) fn side_of(key: &Key, depth: usize) -> usize {
    usize::from(key.side(depth) == Side::Right)
}
