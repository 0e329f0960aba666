//! Nodes whose hashing is put off, so that many can be hashed side by side.
//!
//! One SHA-256 is a chain of dependent rounds, but sixteen independent ones fit a vector register.
//! So new nodes are sorted into *waves*: a wave's inputs have one length, and need only the hashes
//! of earlier waves.

use crate::fragment::Slot;
use crate::hash::Preimage;
use crate::{Leaf, Value};

/// Enough for wide waves, and few enough to be hashed while they are still in the cache.
const CAPACITY: usize = 2048;
/// A narrower wave is no faster side by side.
const NARROW: usize = 8;
/// The waves up to here are the leaves', by the length of their values.
const LAST_LEAF_WAVE: u32 = Value::MAX_LEN as u32;

#[derive(Clone, Copy)]
struct Entry {
    wave: u32,
    slot: u32,
    leaf: u32,
}

#[derive(Default)]
pub(crate) struct Unhashed {
    entries: Vec<Entry>,
    /// Those that have no parent yet.
    tops: Vec<Entry>,
}

impl Unhashed {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= CAPACITY
    }

    #[inline]
    pub fn add_leaf(&mut self, slot: usize, index: usize, leaf: &Leaf) {
        let wave = leaf.value.as_bytes().len() as u32;
        self.add(Entry { wave, slot: slot as u32, leaf: index as u32 });
    }

    /// Adds the last of `slots`.
    #[inline]
    pub fn add_branch(&mut self, slots: &[Slot]) {
        let slot = slots.len() - 1;
        let (left, _) = Slot::children(slots, slot);
        let mut after = LAST_LEAF_WAVE;
        while let Some(child) = self.tops.pop_if(|top| top.slot as usize >= left) {
            after = after.max(child.wave);
        }
        self.add(Entry { wave: after + 1, slot: slot as u32, leaf: 0 });
    }

    #[inline]
    fn add(&mut self, entry: Entry) {
        self.entries.push(entry);
        self.tops.push(entry);
    }

    /// Gives every waiting node its hash.
    pub fn hash(&mut self, slots: &mut [Slot], leaves: &[Leaf]) {
        let preimage = |entry: &Entry, slots: &[Slot]| {
            if entry.wave <= LAST_LEAF_WAVE {
                return Preimage::leaf(&leaves[entry.leaf as usize]);
            }
            let (left, right) = Slot::children(slots, entry.slot as usize);
            Preimage::branch(&slots[left].hash, &slots[right].hash)
        };
        self.entries.sort_unstable_by_key(|entry| entry.wave);
        let mut preimages = Vec::new();
        for wave in self.entries.chunk_by(|a, b| a.wave == b.wave) {
            if wave.len() < NARROW {
                for entry in wave {
                    slots[entry.slot as usize].hash = preimage(entry, slots).hash();
                }
                continue;
            }
            preimages.clear();
            preimages.extend(wave.iter().map(|entry| preimage(entry, slots)));
            for (entry, hash) in wave.iter().zip(Preimage::hash_all(&preimages)) {
                slots[entry.slot as usize].hash = hash;
            }
        }
        self.entries.clear();
        self.tops.clear();
    }
}
