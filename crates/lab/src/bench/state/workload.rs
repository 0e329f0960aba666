//! Accounts, and blocks of skewed changes to them. `benches/peers` includes this file too.

use kestrel_trie::{Key, Leaf, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const NEW_SHARE: f64 = 0.02;
const HOT_SHARE: f64 = 0.9;
/// One account in so many is hot.
const HOT_ONE_IN: u32 = 20;
/// A balance near a billion and a small nonce, as the ledger encodes them.
const VALUE_BYTES: usize = 6;

pub struct Workload {
    rng: ChaCha8Rng,
    /// At genesis.
    accounts: u32,
    next_new: u32,
    keys_per_block: usize,
}

impl Workload {
    pub fn new(accounts: u32, keys_per_block: usize, seed: u64) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), accounts, next_new: accounts, keys_per_block }
    }

    /// The first state, in key order. The sorting is done before this returns.
    pub fn genesis(&self) -> impl Iterator<Item = Leaf> + use<> {
        let prefix = |Key([a, b, c, d, ..]): Key| u32::from_be_bytes([a, b, c, d]);
        let mut order: Vec<_> = (0..self.accounts).map(|n| (prefix(key(n)), n)).collect();
        order.sort_unstable();
        for tied in order.chunk_by_mut(|a, b| a.0 == b.0).filter(|tied| tied.len() > 1) {
            tied.sort_unstable_by_key(|(_, n)| key(*n));
        }
        order.into_iter().map(|(_, n)| leaf(n, n.into()))
    }

    /// The next block's changes, in key order. An account that is picked twice counts once.
    pub fn block(&mut self) -> Vec<Leaf> {
        let mut changes: Vec<_> =
            (0..self.keys_per_block).map(|_| leaf(self.pick(), self.rng.random())).collect();
        changes.sort_unstable_by_key(|leaf| leaf.key);
        changes.dedup_by_key(|leaf| leaf.key);
        changes
    }

    fn pick(&mut self) -> u32 {
        if self.rng.random_bool(NEW_SHARE) {
            self.next_new += 1;
            return self.next_new - 1;
        }
        let hot = self.rng.random_bool(HOT_SHARE);
        self.rng.random_range(0..self.accounts.div_ceil(if hot { HOT_ONE_IN } else { 1 }))
    }
}

fn key(account: u32) -> Key {
    Key::of(&account.to_le_bytes())
}

fn leaf(account: u32, value: u64) -> Leaf {
    let value = Value::new(&value.to_le_bytes()[..VALUE_BYTES]).expect("it is short enough");
    Leaf { key: key(account), value }
}
