//! Full nodes and joiners on the simulated network, each with a real store, syncer and server.

use std::sync::Arc;
use std::time::Duration;

use kestrel_store::{MemoryDisk, Store};
use kestrel_sync::{
    Config, Misbehave, Priority, Queries, Server, ServerConfig, Spoil, Syncer, Threads, Unavailable,
};
use kestrel_trie::{Key, Update};
use tokio::time::{Instant, sleep};

use crate::chain::{self, Block, Chain};
use crate::net::Net;

pub const SECOND: Duration = Duration::from_secs(1);
/// A joiner that is further behind jumps.
const MOST_REPLAYED: u64 = 3;

pub fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Runs on one thread and a clock that moves only when everything waits.
pub fn simulate<T>(test: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(test)
}

pub fn server_config() -> ServerConfig {
    let (threads, misbehave) = (Threads::Inline, Misbehave::default());
    ServerConfig { bytes_a_second: 50_000_000, cores: 1.0, threads, misbehave }
}

pub fn config(seed: u64, fill: bool) -> Config {
    Config { fill, seed, threads: Threads::Inline, ..Config::default() }
}

#[derive(Clone)]
pub struct World {
    pub net: Net,
    pub chain: Arc<Chain>,
}

impl World {
    pub fn new(seed: u64, chain: Chain) -> Self {
        Self { net: Net::new(seed), chain: Arc::new(chain) }
    }

    /// The world of the journal's figures: 20 million leaves, or `KESTREL_LEAVES`, and so many honest
    /// peers at 50, 100 and 150 ms. Also gives the number of leaves.
    pub fn for_figures(peers: usize) -> (Self, usize) {
        let leaves = crate::seeds::setting("KESTREL_LEAVES").unwrap_or(20_000_000) as usize;
        let world = Self::new(1, Chain::new(1, leaves, 8, 0.0));
        (0..peers as u64).for_each(|peer| _ = world.honest(millis(50 + 50 * (peer % 3))));
        (world, leaves)
    }

    /// Adds a host that serves `store` from this far away.
    pub fn serve(&self, store: &Store, delay: Duration, config: ServerConfig) -> usize {
        let (index, server) = (self.net.hosts(), Server::new(store.clone(), config).unwrap());
        self.net.host(index, |host| (host.server, host.delay) = (Some(server), delay));
        index
    }

    pub fn honest(&self, delay: Duration) -> usize {
        self.serve(&self.chain.store, delay, server_config())
    }

    pub fn liar(&self, delay: Duration, modes: &[Spoil], share: f64) -> usize {
        let misbehave = Misbehave { modes: modes.to_vec(), share, seed: self.net.hosts() as u64 };
        self.serve(&self.chain.store, delay, ServerConfig { misbehave, ..server_config() })
    }

    /// Adds a blank node that knows the tip's root, on a link of 200 Mbit/s.
    pub fn join(&self, config: Config) -> Joiner {
        let host = self.net.hosts();
        self.net.host(host, |host| host.bytes_a_second = 25_000_000);
        self.start(host, MemoryDisk::new(), config)
    }

    pub fn start(&self, host: usize, disk: MemoryDisk, config: Config) -> Joiner {
        let store = chain::open(disk.clone(), 4);
        if store.head().is_none() {
            let tip = self.chain.tip();
            store.jump(tip.height, tip.root).unwrap();
        }
        let server = Server::new(store.clone(), server_config()).unwrap();
        self.net.host(host, |host| host.server = Some(server));
        let syncer = Syncer::spawn(store.clone(), self.net.link(host), config).unwrap();
        let queries = Queries::spawn(syncer.clone(), &tokio::runtime::Handle::current());
        Joiner { host, disk, store, syncer, queries, chain: self.chain.clone() }
    }
}

#[derive(Clone)]
pub struct Joiner {
    pub host: usize,
    pub disk: MemoryDisk,
    pub store: Store,
    pub syncer: Syncer,
    pub queries: Queries,
    chain: Arc<Chain>,
}

impl Joiner {
    pub fn height(&self) -> u64 {
        self.store.head().unwrap().height()
    }

    pub fn tip_height(&self) -> u64 {
        self.chain.tip().height
    }

    /// Executes the next block from its witness, or jumps. Returns how long that took.
    pub async fn step(&self) -> Result<Duration, Unavailable> {
        let (head, tip, started) = (self.store.head().unwrap(), self.chain.tip(), Instant::now());
        if tip.height > head.height() + MOST_REPLAYED {
            self.store.jump(tip.height, tip.root).unwrap();
        } else if let Some(block) = self.chain.block(head.height() + 1) {
            return self.execute(&block).await;
        }
        chain::maintain(&self.store);
        Ok(started.elapsed())
    }

    /// Executes `block`, which follows the head. Returns how long that took.
    pub async fn execute(&self, block: &Block) -> Result<Duration, Unavailable> {
        let (head, keys, started) = (self.store.head().unwrap(), block.keys(), Instant::now());
        assert_eq!(head.holes(&keys).unwrap(), head.prove(&keys).unwrap().holes(&keys));
        let witness = self.syncer.load(&head, &keys, Priority::Witness, started + SECOND).await?;
        let next = self.syncer.stage(&head, Update::new(witness, &block.changes).unwrap()).unwrap();
        assert_eq!(next.root(), block.root, "a joiner computed a wrong root");
        self.store.finalize(&next).unwrap();
        chain::maintain(&self.store);
        Ok(started.elapsed())
    }

    /// Answers a query, which must be right if it is answered. Returns how long that took.
    pub async fn query(&self, key: Key) -> Result<Duration, Unavailable> {
        let (head, started) = (self.store.head().unwrap(), Instant::now());
        let proof = self.queries.get(head.clone(), key, None, started + SECOND).await?;
        assert_eq!(proof.get(&key), self.chain.get(&key, head.height()), "a wrong answer");
        assert_eq!(proof.hash(), head.root());
        Ok(started.elapsed())
    }

    /// Follows the chain for ever.
    pub async fn follow(self) {
        loop {
            if self.height() == self.chain.tip().height || self.step().await.is_err() {
                sleep(millis(50)).await;
            }
        }
    }

    /// Reads every key from the store alone.
    pub fn audit(&self) {
        let (head, keys) = (self.store.head().unwrap(), self.chain.keys());
        let all = head.prove(&keys).unwrap();
        for key in keys {
            assert_eq!(all.get(&key), self.chain.get(&key, head.height()), "a false `complete`");
        }
    }
}
