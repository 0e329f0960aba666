//! Nothing that the store does takes a key's newest sealed copy away, and each copy has its true date.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_store::{Disk, MemoryDisk, Store, pieces_in};
use kestrel_trie::Key;
use rand::RngExt;

use super::World;

/// The height of the newest sound copy of each key.
pub(super) type Copies = BTreeMap<Key, u64>;

impl World {
    pub(super) fn copies_on(&self, disk: MemoryDisk) -> Copies {
        let mut copies = Copies::new();
        for piece in pieces_in(Arc::new(disk)).unwrap().iter().rev() {
            let (height, Some(held)) = (piece.height(), piece.read(piece.position())) else {
                continue;
            };
            let root = self.chain.blocks.get(height as usize).map(|block| block.root);
            let is_replaced = self.rotten && self.replaced.contains(&(height, held.hash()));
            assert!(root == Some(held.hash()) || is_replaced, "{piece:?} has a false date");
            copies.extend(held.leaves().iter().map(|leaf| (leaf.key, height)));
        }
        copies
    }

    pub(super) fn assert_still_has(&self, copies: &Copies) {
        let now = self.copies_on(self.disk.clone());
        let lost = copies.iter().find(|(key, height)| now.get(key) < Some(height));
        assert_eq!(lost, None, "a sealed copy is gone");
    }

    /// The disk had the files with these sorted `names`, and the `earlier` copy has what was synced of them.
    pub(super) fn audit_deletions(&self, names: &[String], earlier: MemoryDisk) {
        if names.iter().any(|name| self.disk.open(name).is_err()) {
            let mut gone_before = earlier.list().unwrap();
            gone_before.retain(|name| names.binary_search(name).is_err());
            gone_before.iter().for_each(|name| earlier.remove(name).unwrap());
            self.assert_still_has(&self.copies_on(earlier));
        }
    }

    /// Now and then seals the head, with crashes at any write of that and of the next openings.
    pub(super) fn seal_and_crash(&mut self) {
        if !self.rng.random_bool(0.1) {
            return;
        }
        self.flush().unwrap();
        let copies = self.copies_on(self.disk.clone());
        self.store.seal_from(self.head().height());
        self.disk.fail_after(Some(self.rng.random_range(0..20)));
        drop(self.maintain());
        for _ in 0..3 {
            self.disk = self.crashed();
            self.disk.fail_after(Some(self.rng.random_range(0..10)));
            drop(Store::open_on(self.disk.clone(), self.config));
        }
        self.disk = self.crashed();
        self.assert_still_has(&copies);
        (self.stale, self.older) = Default::default();
        self.restart(false);
        self.audit();
    }

    /// The disk after the process was killed, or the power was cut.
    fn crashed(&mut self) -> MemoryDisk {
        self.disk.fail_after(None);
        if self.rng.random() {
            self.disk.after_power_loss(self.rng.random())
        } else {
            self.disk.clone()
        }
    }
}
