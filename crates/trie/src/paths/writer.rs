//! Making a part: its records are written to memory that stays in the processor's cache, and hashed there.

use std::sync::Mutex;

use super::part::{End, Part, Record};
use crate::pairs::{Pair, Slot, Unhashed, set_hash};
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
    /// For some records, the depth from which their hashes are right.
    hashed: Vec<(u32, u16)>,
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
        self.hashed.clear();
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

    /// The last record's node at `depth` has this hash, and all below it has been hashed.
    #[inline]
    pub fn mark_hashed(&mut self, depth: usize, hash: &Hash) {
        let number = self.records.len() - 1;
        set_hash(&mut self.pairs, self.records[number].slot(depth), *hash);
        self.hashed.push((number as u32, depth as u16));
    }

    /// Computes the hash of every other leaf and branch, a level at a time.
    pub fn hash(&mut self) {
        let Self { pairs, records, unhashed, hashed, .. } = self;
        let mut hashed = hashed.iter().peekable();
        unhashed.clear();
        for (Record { leaf, end, from, depth, first, top, .. }, number) in records.iter().zip(0..) {
            let hashed = hashed.next_if(|it| it.0 == number).map(|it| it.1);
            unhashed.skip(*first as usize - unhashed.count);
            let branches = hashed.unwrap_or(*depth) - from;
            let slot = unhashed.add_path(&leaf.key, (*from).into(), branches.into(), *top);
            unhashed
                .leaves
                .extend((*end != End::Bare && hashed.is_none()).then_some((number, slot)));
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
