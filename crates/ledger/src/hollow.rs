//! The ledger of a *hollow* validator, of which hundreds fit one machine. Never for a real chain.
//!
//! Such a node checks no transfer's signature and never changes its state. That work only takes
//! its time, on the virtual cores that `kestrel-lab model` gives the node. Nothing here has any
//! effect until [`begin`] is called.

use std::{
    collections::HashSet,
    fs::File,
    hash::{BuildHasher, RandomState},
    io,
    os::unix::fs::FileExt,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use kestrel_trie::{Paths, Update, side_by_side, threads_for};
use serde::{Deserialize, Serialize};

/// Of the filter of spent nonces. After 1.5 million transfers it errs about once in 3,000.
const WORDS: usize = 1 << 19;
const PROBES: usize = 8;

/// A sender's address, and one of its nonces.
pub type Nonce = ([u8; 32], u64);

/// What the work that is not done would take on one core, in microseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Costs {
    /// To check a signature in a batch.
    pub signature_us: f64,
    /// To read a key's path from the store, or to verify it if a peer has sent it.
    pub read_us: f64,
    /// To gather it into a block's proof.
    pub gather_us: f64,
    /// To change its account and hash its path.
    pub hash_us: f64,
    /// To store the change.
    pub store_us: f64,
    /// For a joiner's link to carry the path.
    pub fetch_us: f64,
    /// For the first path of a request to arrive.
    pub round_trip_us: f64,
}

impl Default for Costs {
    fn default() -> Self {
        Self {
            signature_us: 3.5,
            read_us: 16.0,
            gather_us: 3.5,
            hash_us: 4.5,
            store_us: 4.0,
            fetch_us: 3.6,
            round_trip_us: 110_000.0,
        }
    }
}

/// What stands in for signatures and accounts.
pub struct Hollow {
    /// As given to [`begin`].
    pub costs: Costs,
    cores: File,
    /// A Bloom filter. Each node has its own hash, so what one leader passes over, the next takes.
    spent: Vec<AtomicU64>,
    hasher: RandomState,
}

static HOLLOW: OnceLock<Hollow> = OnceLock::new();

/// Makes this process hollow for good.
pub fn begin(costs: Costs) -> io::Result<()> {
    let (cores, spent) = (File::open("/dev/null")?, (0..WORDS).map(|_| 0.into()).collect());
    HOLLOW.get_or_init(|| Hollow { costs, cores, spent, hasher: RandomState::new() });
    Ok(())
}

/// `None` unless this process is hollow.
pub fn get() -> Option<&'static Hollow> {
    HOLLOW.get()
}

impl Hollow {
    /// Takes the time of so many `items` of work on this thread.
    pub fn charge(&self, each_us: f64, items: usize) {
        // The lab's library takes an empty read of this device for as many nanoseconds of work.
        let _ = self.cores.read_at(&mut [], (each_us * 1e3 * items as f64) as u64);
    }

    /// The same on as many threads as the trie would use.
    pub fn charge_shared(&self, each_us: f64, keys: usize) {
        let threads = threads_for(keys);
        side_by_side(0..threads, |_| self.charge(each_us, keys / threads));
    }

    /// In place of checking so many signatures.
    pub(crate) fn all_signed(&self, count: usize) -> bool {
        self.charge(self.costs.signature_us, count);
        true
    }

    /// In place of changing so many `keys`.
    pub(crate) fn execute(&self, before: Paths, keys: usize) -> Update {
        self.charge_shared(self.costs.hash_us, keys);
        Update::new(before, &[]).expect("no change meets a hole")
    }

    /// In place of judging by accounts: the first of the `candidates` for each `nonce` that no final
    /// block has spent.
    pub fn select<T: Copy>(
        &self,
        candidates: &[T],
        nonce: fn(&T) -> Nonce,
    ) -> impl Iterator<Item = T> {
        let mut seen = HashSet::with_capacity(candidates.len());
        candidates.iter().copied().filter(move |it| {
            self.bits(nonce(it)).any(|(word, bit)| word.load(Relaxed) & bit == 0)
                && seen.insert(nonce(it))
        })
    }

    /// These are in a final block.
    pub fn spend(&self, nonces: impl Iterator<Item = Nonce>) {
        for (word, bit) in nonces.flat_map(|nonce| self.bits(nonce)) {
            word.fetch_or(bit, Relaxed);
        }
    }

    /// All are in one cache line.
    fn bits(&self, nonce: Nonce) -> impl Iterator<Item = (&AtomicU64, u64)> {
        let hash = self.hasher.hash_one(nonce);
        let line = hash as usize % (WORDS / PROBES) * PROBES;
        let words = self.spent[line..].iter().zip(0..PROBES);
        words.map(move |(word, probe)| (word, 1 << (hash >> (16 + 6 * probe) & 63)))
    }
}
