//! Accounts, and blocks of skewed changes to them. `benches/peers` includes this file too.

use kestrel_trie::{Key, Leaf, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const NEW_SHARE: f64 = 0.02;
const HOT_SHARE: f64 = 0.9;
/// One account in so many is hot.
const HOT_ONE_IN: u32 = 20;
/// A balance near a billion and a small nonce, as the ledger encodes them.
pub const VALUE_BYTES: usize = 6;

/// About so many accounts share the first bits of their keys, and are sorted together.
const BUCKET_ACCOUNTS: u32 = 16_384;
const BUCKETS_AT_ONCE: u32 = 32;

pub struct Workload {
    rng: ChaCha8Rng,
    keys: Keys,
    /// At genesis.
    accounts: u32,
    next_new: u32,
    keys_per_block: usize,
}

/// A key is a hash, but for its first bits, which deal the accounts out among buckets. So billions
/// can be listed in key order with no memory for them.
#[derive(Clone, Copy)]
struct Keys {
    bucket_bits: u32,
    /// Those of the slice. All others are empty.
    buckets: u32,
}

impl Workload {
    /// The first of so many equal parts of the key space, with its share of the accounts and of
    /// each block. `parts` is a power of two.
    pub fn new(accounts: u32, keys_per_block: usize, seed: u64, parts: u32) -> Self {
        let bucket_bits = (accounts / BUCKET_ACCOUNTS).max(parts).ilog2();
        let keys = Keys { bucket_bits, buckets: (1 << bucket_bits) / parts };
        let (accounts, keys_per_block) = (accounts / parts, keys_per_block / parts as usize);
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { rng, keys, accounts, next_new: accounts, keys_per_block }
    }

    /// The first state, in key order.
    pub fn genesis(&self) -> impl Iterator<Item = Leaf> + use<> {
        let Self { keys, accounts, .. } = *self;
        let bucket = move |first: u32| {
            let members = (first..accounts).step_by(keys.buckets as usize);
            let mut leaves: Vec<_> = members.map(|n| keys.leaf(n, n.into())).collect();
            leaves.sort_unstable_by_key(|leaf| leaf.key);
            leaves
        };
        let some = move |first: u32| {
            let end = keys.buckets.min(first + BUCKETS_AT_ONCE);
            (first..end).into_par_iter().map(bucket).collect::<Vec<_>>()
        };
        (0..keys.buckets).step_by(BUCKETS_AT_ONCE as usize).flat_map(some).flatten()
    }

    /// The next block's changes, in key order. An account that is picked twice counts once.
    pub fn block(&mut self) -> Vec<Leaf> {
        let keys = self.keys;
        let mut changes: Vec<_> =
            (0..self.keys_per_block).map(|_| keys.leaf(self.pick(), self.rng.random())).collect();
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

impl Keys {
    fn leaf(self, account: u32, value: u64) -> Leaf {
        let mut key = Key::of(&account.to_le_bytes());
        let hashed = u64::from(u32::from_be_bytes(key.0.as_chunks().0[0]));
        let start = (u64::from(account % self.buckets) << 32 | hashed) >> self.bucket_bits;
        key.0[..4].copy_from_slice(&(start as u32).to_be_bytes());
        let value = Value::new(&value.to_le_bytes()[..VALUE_BYTES]).expect("it is short enough");
        Leaf { key, value }
    }
}
