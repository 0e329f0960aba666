//! Making a part: its records are written to memory that stays in the processor's cache, and hashed there.

use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, PoisonError};

use super::part::{End, Pair, Part, Record, Slot, set_hash};
use crate::hash::{LANES, Preimage, side_by_side};
use crate::params::{LARGEST_ARENA_BYTES, SPARE_WRITERS};
use crate::{Hash, Leaf};

/// Threads that share a block's work are started for it, so they have no memory of their own to keep.
static SPARE: Mutex<Vec<Lists>> = Mutex::new(Vec::new());

pub(super) struct Writer(Lists);

#[derive(Default)]
pub(super) struct Lists {
    pub pairs: Vec<Pair>,
    pub records: Vec<Record>,
    starts: Vec<u64>,
    /// The records that make up the last path.
    path: Vec<u32>,
    /// For each depth, the pairs there and where their hashes go. The same for leaves and their records.
    levels: Vec<Vec<(u32, Slot)>>,
    leaves: Vec<(u32, Slot)>,
}

impl Default for Writer {
    fn default() -> Self {
        Self(SPARE.lock().unwrap_or_else(PoisonError::into_inner).pop().unwrap_or_default())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.clear();
        let mut spare = SPARE.lock().unwrap_or_else(PoisonError::into_inner);
        if spare.len() < SPARE_WRITERS
            && self.pairs.capacity() * size_of::<Pair>() <= LARGEST_ARENA_BYTES
        {
            spare.push(std::mem::take(&mut self.0));
        }
    }
}

impl Lists {
    /// Makes a slot for a node whose parent is not in this part.
    #[inline]
    pub fn own_slot(&mut self, hash: Hash) -> Slot {
        self.pairs.push(Pair([hash, Hash::EMPTY]));
        2 * (self.pairs.len() as u32 - 1)
    }

    /// Begins the next record of the tree, at a node that has this depth and hash. Its pairs are to follow.
    #[inline]
    pub fn begin(&mut self, from: usize, hash: &Hash) -> (Slot, u32) {
        let records = &self.records;
        while self.path.pop_if(|it| usize::from(records[*it as usize].from) >= from).is_some() {}
        let top = match self.path.last() {
            Some(parent) => 2 * records[*parent as usize].pair(from - 1) as u32 + 1,
            None => self.own_slot(*hash),
        };
        self.path.push(self.records.len() as u32);
        (top, self.pairs.len() as u32)
    }

    /// Ends the record that has this `top` and these pairs.
    #[inline]
    pub fn end(&mut self, (top, first): (Slot, u32), from: usize, leaf: &Leaf, end: End) {
        let depth = (from + self.pairs.len() - first as usize) as u16;
        self.starts.push(leaf.key.start());
        let (leaf, is_root, from) = (*leaf, from == 0, from as u16);
        self.records.push(Record { leaf, end, is_root, from, depth, first, top });
    }

    /// Computes the hash of every leaf and branch, a level at a time.
    pub fn hash(&mut self) {
        let Self { pairs, records, levels, leaves, .. } = self;
        let deepest = records.iter().map(|record| usize::from(record.depth)).max().unwrap_or(0);
        levels.resize_with(levels.len().max(deepest), Vec::new);
        for (record, number) in records.iter().zip(0..) {
            let (from, mut slot) = (usize::from(record.from), record.top);
            let depths = levels[from..record.depth.into()].iter_mut().zip(from..);
            for ((level, depth), pair) in depths.zip(record.first..) {
                level.push((pair, slot));
                slot = 2 * pair + super::part::side_of(&record.leaf.key, depth) as u32;
            }
            if record.end != End::Bare {
                leaves.push((number, slot));
            }
        }
        for group in leaves.chunks(LANES) {
            let hashes = side_by_side(group, |it| Preimage::of_leaf(&records[it.0 as usize].leaf));
            group.iter().zip(hashes).for_each(|((_, slot), hash)| set_hash(pairs, *slot, hash));
        }
        leaves.clear();
        for level in levels[..deepest].iter_mut().rev() {
            for group in level.chunks(LANES) {
                let hashes = side_by_side(group, |(pair, _)| {
                    let [left, right] = &pairs[*pair as usize].0;
                    Preimage::of_branch(left, right)
                });
                group.iter().zip(&hashes).for_each(|((_, slot), it)| set_hash(pairs, *slot, *it));
            }
            level.clear();
        }
    }

    /// All that was written. It then starts afresh.
    pub fn take(&mut self, follows: bool) -> Part {
        let part = Part::new(&self.starts, &self.records, &self.pairs, follows);
        self.clear();
        part
    }

    fn clear(&mut self) {
        self.pairs.clear();
        self.records.clear();
        self.starts.clear();
        self.path.clear();
    }
}

impl Deref for Writer {
    type Target = Lists;

    #[inline]
    fn deref(&self) -> &Lists {
        &self.0
    }
}

impl DerefMut for Writer {
    #[inline]
    fn deref_mut(&mut self) -> &mut Lists {
        &mut self.0
    }
}
