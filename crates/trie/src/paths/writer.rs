//! Making a part: its records are written to memory that stays in the processor's cache, and hashed there.

use std::sync::Mutex;

use super::part::{End, Part, Record};
use crate::pairs::{Pair, Slot, Unhashed};
use crate::scratch::{Reusable, Scratch};
use crate::{Hash, Leaf};

pub(super) type Writer = Scratch<Lists>;

#[derive(Default)]
pub(super) struct Lists {
    pub pairs: Vec<Pair>,
    pub records: Vec<Record>,
    starts: Vec<u64>,
    /// The records that make up the last path.
    path: Vec<u32>,
    unhashed: Unhashed,
}

impl Reusable for Lists {
    fn spare() -> &'static Mutex<Vec<Self>> {
        static SPARE: Mutex<Vec<Lists>> = Mutex::new(Vec::new());
        &SPARE
    }

    fn clear(&mut self) -> usize {
        self.pairs.clear();
        self.records.clear();
        self.starts.clear();
        self.path.clear();
        self.pairs.capacity() * size_of::<Pair>()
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
        let Self { pairs, records, unhashed, .. } = self;
        for (Record { leaf, end, from, depth, first, top, .. }, number) in records.iter().zip(0..) {
            let depths = usize::from(*from)..usize::from(*depth);
            let slot = unhashed.add_path(&leaf.key, depths, *first, *top, |_, _, _| ());
            unhashed.leaves.extend((*end != End::Bare).then_some((number, slot)));
        }
        unhashed.hash(pairs, records);
    }

    /// All that was written. It then starts afresh.
    pub fn take(&mut self, follows: bool) -> Part {
        let part = Part::new(&self.starts, &self.records, &self.pairs, follows);
        self.clear();
        part
    }
}
