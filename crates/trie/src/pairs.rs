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

/// So many branches of a path are noted at once, whether it has them or not. Most leaves of a whole
/// subtree have none or a few, and the processor could not guess when a loop over just those ends.
const AT_ONCE: usize = 8;
/// In place of a depth: a pair that is no branch, or has been hashed.
const DONE: u16 = 256;

/// The leaves and the pairs that wait to be hashed.
#[derive(Default)]
pub(crate) struct Unhashed {
    /// The number of each leaf, and the slot for its hash.
    pub leaves: Vec<(u32, Slot)>,
    /// For each of so many pairs, its depth and the slot for its hash. The lists are longer.
    pub count: usize,
    depths: Vec<u16>,
    slots: Vec<Slot>,
    /// The pairs and their slots, by depth.
    sorted: Vec<(u32, Slot)>,
}

impl Unhashed {
    /// The next so many pairs need no hashing.
    #[inline]
    pub fn skip(&mut self, pairs: usize) {
        let first = self.grow(pairs);
        self.depths[first..first + pairs].fill(DONE);
    }

    /// The next pairs are so many `branches` on the path of `key`, from the depth `from` down. Takes the slot
    /// of the top one, and returns that of the node below the last.
    #[inline(always)]
    pub fn add_path(&mut self, key: &Key, from: usize, branches: usize, top: Slot) -> Slot {
        let (first, mut done) = (self.grow(branches), 0);
        self.slots[first] = top;
        loop {
            let (pair, depth) = (first + done, from + done);
            let byte = |at: usize| u32::from(key.0[at.min(31)]);
            let turns = (byte(depth / 8) << 8 | byte(depth / 8 + 1)) << (depth % 8);
            let slot = |at: usize| 2 * (pair + at) as u32 + u32::from(turns & 0x8000 >> at != 0);
            let slots: [Slot; AT_ONCE] = std::array::from_fn(slot);
            let depths: [u16; AT_ONCE] = std::array::from_fn(|at| depth as u16 + at as u16);
            self.slots[pair + 1..][..AT_ONCE].copy_from_slice(&slots);
            self.depths[pair..][..AT_ONCE].copy_from_slice(&depths);
            done += AT_ONCE;
            if done >= branches {
                return self.slots[first + branches];
            }
        }
    }

    /// Returns the number of the first of so many more pairs.
    #[inline(always)]
    fn grow(&mut self, pairs: usize) -> usize {
        let first = self.count;
        self.count += pairs;
        if self.slots.len() <= self.count + AT_ONCE {
            self.slots.resize(2 * (self.count + AT_ONCE), 0);
            self.depths.resize(2 * (self.count + AT_ONCE), 0);
        }
        first
    }

    /// Each branch that has been hashed, by its number and with its slot.
    pub fn branches(&self) -> &[(u32, Slot)] {
        &self.sorted
    }

    /// Sorts the branches by their depths, and returns where each depth's end.
    fn sort(&mut self) -> [u32; DONE as usize + 1] {
        let (depths, mut next, mut sum) = (&self.depths[..self.count], [0; DONE as usize + 1], 0);
        depths.iter().for_each(|depth| next[usize::from(*depth)] += 1);
        next.iter_mut().for_each(|count| (*count, sum) = (sum, sum + *count));
        self.sorted.resize(self.count, (0, 0));
        for ((depth, slot), pair) in depths.iter().zip(&self.slots).zip(0..) {
            let at = &mut next[usize::from(*depth)];
            self.sorted[*at as usize] = (pair, *slot);
            *at += 1;
        }
        self.sorted.truncate(next[usize::from(DONE) - 1] as usize);
        next
    }

    /// Hashes them, from the deepest up.
    pub fn hash(&mut self, pairs: &mut [Pair], leaves: &[impl AsRef<Leaf>]) {
        hash_each(
            &self.leaves,
            &mut (&mut *pairs, leaves),
            |(_, leaves), (leaf, _)| Preimage::of_leaf(leaves[*leaf as usize].as_ref()),
            |(pairs, _), (_, slot), hash| set_hash(pairs, *slot, hash),
        );
        let ends = self.sort();
        let mut rest = &self.sorted[..];
        for start in ends[..usize::from(DONE) - 1].iter().rev().chain(&[0]) {
            let level = rest.split_off(*start as usize..).unwrap_or_default();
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
    }

    pub fn clear(&mut self) {
        self.leaves.clear();
        self.count = 0;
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
