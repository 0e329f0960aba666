//! Blocks and imports that are committed while another is being drafted. The store must end up with
//! exactly what it was shown, whichever parts of the drafts were kept.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kestrel_store::{Config, MemoryDisk, Store};
use kestrel_trie::{Fragment, Key, Leaf, Position, Value};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::disk::{BadSectors, HOOK, HookedDisk};
use crate::world::{ALL, config, value};

struct Joiner {
    rng: RefCell<ChaCha8Rng>,
    keys: Vec<Key>,
    store: Store,
    /// The true state at the store's head, and all that the store has been shown of it.
    full: RefCell<Fragment>,
    shown: RefCell<Fragment>,
    /// Whether the next write of cells is the first of its draft, and so holds no lock.
    may_nest: Cell<bool>,
    is_in_block: Cell<bool>,
    depth: Cell<usize>,
}

impl Joiner {
    fn some_keys(&self) -> Vec<Key> {
        let rng = &mut *self.rng.borrow_mut();
        let count = *[1, 5, 40, 150].choose(rng).unwrap();
        self.keys.sample(rng, count).copied().collect()
    }

    fn step(&self) {
        self.depth.update(|depth| depth + 1);
        let is_block = self.rng.borrow_mut().random_bool(0.4) && !self.is_in_block.get();
        if is_block {
            self.block()
        } else {
            self.import()
        }
        self.may_nest.set(false);
        self.depth.update(|depth| depth - 1);
    }

    fn block(&self) {
        let keys = self.some_keys();
        let leaf = |key: &Key| Leaf { key: *key, value: value(&mut self.rng.borrow_mut()) };
        let changes = Vec::from_iter(keys.iter().map(leaf));
        let witness = self.full.borrow().prove(Position::ROOT, &keys).unwrap();
        let update = witness.update(&changes).unwrap();
        let version = self.store.stage(&self.store.head().unwrap(), update.clone()).unwrap();
        self.is_in_block.set(true);
        self.may_nest.set(true);
        self.store.finalize(&version).unwrap();
        self.is_in_block.set(false);
        self.full.replace_with(|full| update.after().to_fragment().merge(&[full]));
        self.shown.replace_with(|shown| update.after().to_fragment().merge(&[shown]));
    }

    /// Paths from the root, and perhaps a whole subtree at the end of one.
    fn import(&self) {
        let keys = self.some_keys();
        let position = Position::of(&keys[0], self.rng.borrow_mut().random_range(4..14));
        let full = self.full.borrow().clone();
        let pieces = [full.prove(Position::ROOT, &keys), full.subtree(position)];
        let pieces = Vec::from_iter(pieces.into_iter().flatten());
        self.may_nest.set(true);
        self.store.import(&pieces).unwrap();
        self.shown.replace_with(|shown| shown.merge(&pieces));
    }

    fn on_disk(&self, op: &str, name: &str) {
        let writes_cells = op == "write" && name.ends_with("heap");
        if writes_cells && self.may_nest.replace(false) && self.depth.get() < 3 {
            let steps = self.rng.borrow_mut().random_range(0..3);
            (0..steps).for_each(|_| self.step());
        }
    }
}

fn held(store: &Store) -> Fragment {
    store.head().unwrap().subtree(Position::ROOT, ALL).unwrap().unwrap()
}

#[test]
fn changes_that_overtake_a_draft_cost_nothing_that_was_verified() {
    for seed in crate::seeds(0..12) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let keys = Vec::from_iter((0..6000).map(|_| Key(rng.random())));
        let leaves = keys[..5500].iter().map(|key| Leaf { key: *key, value: value(&mut rng) });
        let full = Fragment::from_leaves(Position::ROOT, &Vec::from_iter(leaves)).unwrap();
        let (disk, config) =
            (HookedDisk(MemoryDisk::new(), BadSectors::default()), config(&mut rng));
        let store = Store::open_on(disk.clone(), config).unwrap();
        store.jump(0, full.hash()).unwrap();
        let (shown, (may_nest, is_in_block, depth)) =
            (Fragment::stub(full.id()), Default::default());
        let (rng, full, shown) = (rng.into(), full.into(), shown.into());
        let joiner =
            Rc::new(Joiner { rng, keys, store, full, shown, may_nest, is_in_block, depth });
        let hooked = joiner.clone();
        HOOK.set(Some(Rc::new(move |op, name| {
            hooked.on_disk(op, name);
            Ok(())
        })));
        for step in 0..25 {
            joiner.step();
            assert!(held(&joiner.store) == *joiner.shown.borrow(), "seed {seed}, step {step}");
            joiner.store.maintain().unwrap();
        }
        HOOK.take();
        let restarted = Store::open_on(disk.0.after_power_loss(seed), config).unwrap();
        assert!(held(&restarted) == *joiner.shown.borrow(), "seed {seed}");
        assert!(restarted.check().unwrap().is_sound());
    }
}

#[test]
fn a_chunk_that_a_block_overtakes_is_still_written_once() {
    let leaf = |n: u32, value| Leaf {
        key: Key::of(&n.to_le_bytes()),
        value: Value::new(&[value]).unwrap(),
    };
    let leaves = Vec::from_iter((0..10_000).map(|n| leaf(n, 0)));
    let full = Fragment::from_leaves(Position::ROOT, &leaves).unwrap();
    let disk = HookedDisk(MemoryDisk::new(), BadSectors::default());
    let store = Store::open_on(disk, Config::default()).unwrap();
    let (head, change) = (store.jump(0, full.hash()).unwrap(), leaf(7, 1));
    let update = full.prove(Position::ROOT, &[change.key]).unwrap().update(&[change]).unwrap();
    let (block, other) = (Cell::new(Some(store.stage(&head, update).unwrap())), store.clone());
    HOOK.set(Some(Rc::new(move |op, _| {
        if op == "write" {
            block.take().inspect(|block| other.finalize(block).unwrap());
        }
        Ok(())
    })));
    store.import(&[full]).unwrap();
    HOOK.take();
    let stats = store.stats();
    assert!(store.is_complete() && store.head().unwrap().height() == 1);
    assert!(stats.written_bytes < stats.head_bytes * 6 / 5, "{stats:?}");
}
