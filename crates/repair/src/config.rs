//! What the owner chooses, and the sizes that follow from it.

use std::sync::Arc;
use std::thread::available_parallelism;

use kestrel_ledger::{ChainId, Fees};
use kestrel_store::Piece;
use kestrel_sync::Threads;
use kestrel_work::{Background, Job};

use crate::params::{FEW_HOLES, WIDTH};
use crate::wire::MAX_LEAVES;

/// Lists the pieces in some folders. It blocks.
pub type Backups = Arc<dyn Fn() -> Vec<Piece> + Send + Sync>;

/// How a [`Repair`](crate::Repair) works.
#[derive(Clone)]
pub struct Config {
    /// The chain, which the keys of its blocks' leaves name.
    pub chain_id: ChainId,
    /// The chain's fees.
    pub fees: Fees,
    /// Whether the node is to hold the whole state. If not, it never rolls.
    pub fill: bool,
    /// How many old versions of the state peers can be expected to keep.
    pub retain: u64,
    /// About the most memory for the changes that a roll adds. With less, it reads the blocks more often.
    pub memory_bytes: usize,
    /// Where disks are read and hashes computed.
    pub threads: Threads,
    /// What that work gives way to.
    pub background: Background,
    /// Further pieces of this chain's state. Peers are given those too.
    pub backups: Backups,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            chain_id: ChainId([0; 32]),
            fees: Fees::ZERO,
            fill: true,
            retain: kestrel_store::Config::default().retain as u64,
            memory_bytes: 512 << 20,
            threads: Threads::default(),
            background: Background::default(),
            backups: Arc::new(Vec::new),
        }
    }
}

impl Config {
    /// A subtree with so many leaves is rolled in parts.
    pub(crate) fn chunk_leaves(&self) -> usize {
        (self.memory_bytes >> 12).clamp(64, MAX_LEAVES)
    }

    /// So many holes share a reading of the blocks, in a roll that has stored so many `accounts`. Any peer
    /// can claim pieces, so only what they yield makes the list long.
    pub(crate) fn most_holes(&self, accounts: u64) -> usize {
        let earned = (self.memory_bytes >> 15).max(FEW_HOLES).max(64 * accounts as usize);
        earned.min(self.memory_bytes >> 9).max(1)
    }

    /// So many accounts are followed along lines of payments. Each takes about 150 bytes.
    pub(crate) fn most_links(&self) -> usize {
        self.memory_bytes >> 10
    }

    /// Further pieces are expected within so many blocks of one that was used.
    pub(crate) fn piece_spread(&self) -> u64 {
        (self.memory_bytes as u64 >> 18).min(2048)
    }

    pub(crate) fn worker(&self) -> Worker {
        let threads = available_parallelism().map_or(1, usize::from).min(WIDTH / 2);
        Worker((self.threads == Threads::Dedicated).then(|| self.background.job(threads)))
    }
}

/// Does blocking work in background turns, or in a simulation at once.
pub(crate) struct Worker(Option<Job>);

impl Worker {
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match &self.0 {
            Some(job) => job.run(work).await,
            None => work(),
        }
    }
}
