//! A jump can be undone: the anchor is there for as long as it is owed, and has all that was held.

use kestrel_store::{Error, MemoryDisk, Store};
use kestrel_trie::Position;
use rand::RngExt;

use super::{ALL, Owed, World};
use crate::chain::Block;
use crate::reference::revealed;

impl World {
    pub(super) fn jump_to(&mut self, block: &Block) -> Result<(), Error> {
        let (old, held) = (self.owed(), self.store.progress());
        self.left.insert(old.block.height, old.clone());
        self.store.jump(block.height, block.root)?;
        if block.root != old.block.root && held >= 0.01 && !self.rotten {
            let anchor = self.store.anchor().expect("the jump left no anchor");
            assert!(anchor.held() >= held.min(0.99));
        }
        Ok(())
    }

    /// A power cut now leaves an anchor unless the head makes up for it, and a rewind gives it whole.
    pub(super) fn audit_anchor(&mut self) {
        let Some(anchor) = self.store.anchor().filter(|_| !self.rotten) else { return };
        // Not drawn, so that the steps of a seed do not depend on it.
        let seed = self.disk.used_bytes();
        let disk = self.disk.after_power_loss(seed);
        let store = Store::open_on(disk.clone(), self.config).unwrap();
        let height = store.head().unwrap().height();
        assert!(height <= anchor.height() || store.anchor() == Some(anchor), "it was lost");
        let Some(found) = store.anchor() else { return };
        assert!(store.rewind().unwrap());
        drop(store);
        let store = Store::open_on(disk, self.config).unwrap();
        assert!(store.is_rewound() && store.anchor().is_none_or(|older| older < found));
        self.audit_rewound(&store, found.height());
        assert!(store.progress() >= found.held());
    }

    fn audit_rewound(&self, store: &Store, height: u64) {
        let (head, Owed { block, nodes }) = (store.head().unwrap(), &self.left[&height]);
        assert_eq!((head.height(), head.root()), (block.height, block.root));
        assert!(nodes.is_subset(&revealed(&head.subtree(Position::ROOT, ALL).unwrap().unwrap())));
        assert!(!store.is_suspect() && store.check().unwrap().is_sound());
    }

    /// Now and then drops the anchor or goes back to it, with crashes at any write of either.
    pub(super) fn use_anchor(&mut self) {
        if !self.rng.random_bool(0.1) {
            return;
        }
        self.flush().unwrap();
        let Some(anchor) = self.store.anchor() else { return };
        let drops = self.rng.random_bool(0.3);
        println!("at {anchor:?}, drops: {drops}");
        self.disk.fail_after(Some(self.rng.random_range(0..6)));
        let is_asked = !drops && self.store.rewind().unwrap_or(false);
        if drops {
            drop(self.store.drop_anchor());
        }
        for _ in 0..3 {
            self.disk = self.crashed();
            self.disk.fail_after(Some(self.rng.random_range(0..10)));
            drop(Store::open_on(self.disk.clone(), self.config));
        }
        self.disk = self.crashed();
        let (head, store) = (self.head(), Store::open_on(self.disk.clone(), self.config).unwrap());
        if !self.rotten && store.head().unwrap().height() < head.height() {
            assert!(!drops);
            self.audit_rewound(&store, anchor.height());
            self.history = vec![self.left[&anchor.height()].clone()];
        } else {
            assert!(self.rotten || !is_asked, "the rewind was forgotten");
        }
        (self.stale, self.older) = Default::default();
        // The next start must show as much as this one.
        self.store = if store.head().is_some() { store } else { self.store.clone() };
        self.restart(false);
        self.audit();
        self.audit_anchor();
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
