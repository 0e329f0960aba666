//! A chain of random updates, the full stores that follow it, and a plain model to check against.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_store::{Config, MemoryDisk, Store};
use kestrel_trie::{Hash, Key, Leaf, Lookup, Value};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Clone)]
pub struct Block {
    pub height: u64,
    pub root: Hash,
    pub changes: Arc<[Leaf]>,
}

impl Block {
    pub fn keys(&self) -> Vec<Key> {
        self.changes.iter().map(|leaf| leaf.key).collect()
    }
}

pub struct Chain {
    /// Makes each block. Any number of servers may share it.
    pub store: Store,
    /// Gets each block a little later.
    pub lagging: Store,
    state: Mutex<State>,
}

struct State {
    rng: ChaCha8Rng,
    genesis: Vec<Leaf>,
    history: BTreeMap<Key, Vec<(u64, Value)>>,
    blocks: Vec<Block>,
    /// The share of new keys that are ground to share a long prefix with an old one.
    ground: f64,
}

pub fn open(disk: MemoryDisk, retain: usize) -> Store {
    Store::open_on(
        disk,
        Config { retain, memory_bytes: 256 << 20, page_cache_bytes: 0, file_bytes: 256 << 10 },
    )
    .unwrap()
}

pub fn maintain(store: &Store) {
    while store.maintain().unwrap() {}
}

fn value(rng: &mut ChaCha8Rng) -> Value {
    Value::new(&rng.random::<[u8; 6]>()).unwrap()
}

impl Chain {
    pub fn new(seed: u64, leaves: usize, retain: usize, ground: f64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let leaf = |_| Leaf { key: Key(rng.random()), value: value(&mut rng) };
        let mut genesis: Vec<_> = (0..leaves).map(leaf).collect();
        genesis.sort_unstable_by_key(|leaf| leaf.key);
        let [store, lagging] = [(); 2].map(|()| open(MemoryDisk::new(), retain));
        lagging.load(genesis.iter().copied()).unwrap();
        let root = store.load(genesis.iter().copied()).unwrap().root();
        let blocks = vec![Block { height: 0, root, changes: Arc::new([]) }];
        let state = State { rng, genesis, history: BTreeMap::new(), blocks, ground };
        Self { store, lagging, state: Mutex::new(state) }
    }

    /// A disk with all of the state before the first block.
    pub fn first_state(&self) -> MemoryDisk {
        let disk = MemoryDisk::new();
        open(disk.clone(), 4).load(self.state.lock().genesis.iter().copied()).unwrap();
        disk
    }

    pub fn tip(&self) -> Block {
        self.state.lock().blocks.last().unwrap().clone()
    }

    pub fn block(&self, height: u64) -> Option<Block> {
        self.state.lock().blocks.get(height as usize).cloned()
    }

    /// Mostly a key that exists.
    pub fn random_key(&self) -> Key {
        let State { rng, genesis, ground, .. } = &mut *self.state.lock();
        let old = genesis.get(rng.random_range(0..genesis.len().max(1))).map(|leaf| leaf.key);
        let mut new = Key(rng.random());
        match old {
            Some(old) if rng.random_bool(0.98) => return old,
            Some(_) if rng.random_bool(*ground) => {
                let shared = rng.random_range(6..32);
                new.0[..shared].copy_from_slice(&genesis[0].key.0[..shared]);
            }
            _ => {}
        }
        new
    }

    /// Adds a block that changes so many keys.
    pub fn grow(&self, keys: usize) -> Block {
        let keys: Vec<_> = (0..keys).map(|_| self.random_key()).collect();
        let mut state = self.state.lock();
        let changes: Arc<[Leaf]> =
            keys.iter().map(|&key| Leaf { key, value: value(&mut state.rng) }).collect();
        let (height, root) = (state.blocks.len() as u64, apply(&self.store, &changes));
        for leaf in changes.iter() {
            state.history.entry(leaf.key).or_default().push((height, leaf.value));
        }
        state.blocks.push(Block { height, root, changes });
        state.blocks[height as usize].clone()
    }

    pub fn catch_up_lagging(&self) {
        while let Some(block) = self.block(self.lagging.head().unwrap().height() + 1) {
            apply(&self.lagging, &block.changes);
        }
    }

    /// The right answer, by the model alone.
    pub fn get(&self, key: &Key, height: u64) -> Lookup {
        let state = self.state.lock();
        let mut changes = state.history.get(key).into_iter().flatten();
        let changed = changes.rfind(|(at, _)| *at <= height).map(|(_, value)| *value);
        let first = state.genesis.binary_search_by_key(key, |leaf| leaf.key).ok();
        changed.or(first.map(|at| state.genesis[at].value)).map_or(Lookup::Absent, Lookup::Present)
    }

    /// Every key that exists at the tip.
    pub fn keys(&self) -> Vec<Key> {
        let state = self.state.lock();
        state.genesis.iter().map(|leaf| leaf.key).chain(state.history.keys().copied()).collect()
    }
}

/// Executes a block on a complete store, and returns the new root.
pub fn apply(store: &Store, changes: &[Leaf]) -> Hash {
    let (head, keys) = (store.head().unwrap(), changes.iter().map(|leaf| leaf.key));
    let update = head.prove(&keys.collect::<Vec<_>>()).unwrap().update(changes).unwrap();
    let next = store.stage(&head, update).unwrap();
    store.finalize(&next).unwrap();
    maintain(store);
    next.root()
}
