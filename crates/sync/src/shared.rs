//! What a syncer's handles and its driver's tasks have in common.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use kestrel_limit::LeakyBucket;
use kestrel_store::Store;
use kestrel_work::{Background, Job, Room, Urgency};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::config::Config;
use crate::imports::Imports;
use crate::local::Local;
use crate::local::reading::Reader;
use crate::params::queries::COLD_BURST;
use crate::priority::Priority;
use crate::stats::Stats;
use crate::wire::Purpose;
use crate::workers::{Pool, Workers};

pub(crate) struct Shared {
    pub store: Store,
    pub local: Arc<Local>,
    pub reader: Reader,
    pub workers: Workers,
    /// For paths that are read ahead. That takes tens of milliseconds at a time, and no query may wait for it.
    ahead: Pool,
    pub turns: Background,
    pub fill: Arc<Job>,
    pub imports: Imports,
    pub room: Room,
    pub stats: Mutex<Stats>,
    /// For keys that [`Queries`](crate::Queries) must ask of peers.
    pub cold_queries: Mutex<LeakyBucket>,
    /// For keys that are loaded as [`Priority::Query`], and for the node's own samples. Each has its own
    /// limit, so that no kind of query can use up another's.
    pub cold_loads: Mutex<LeakyBucket>,
    pub cold_samples: Mutex<LeakyBucket>,
    /// What one key adds to any of them.
    cold_key: Duration,
}

impl Shared {
    pub fn new(store: Store, config: &Config) -> io::Result<Self> {
        let workers = Workers::start("sync", config.threads, Urgency::Answer)?;
        let turns = config.background.clone();
        let threads = workers.pool(Purpose::Query).threads();
        Ok(Self {
            local: Local::new(store.clone(), config.recent_bytes),
            store,
            reader: Reader::start(config)?,
            fill: Arc::new(turns.job(workers.pool(Purpose::Fill).threads())),
            turns,
            ahead: Pool::start("sync-ahead", config.threads, threads, Urgency::Answer)?,
            workers,
            imports: Imports::default(),
            room: Room::default(),
            stats: Mutex::default(),
            cold_queries: Mutex::default(),
            cold_loads: Mutex::default(),
            cold_samples: Mutex::default(),
            cold_key: Duration::from_secs(1) / config.cold_queries_a_second.max(1),
        })
    }

    /// Counts so many keys against one of the limits on queries, unless that is used up or
    /// there is no room to store what they would fetch.
    pub fn admit_cold(&self, limit: &Mutex<LeakyBucket>, keys: usize) -> bool {
        let (now, cost) = (Instant::now().into_std(), self.cold_key * keys as u32);
        !self.imports.is_full() && limit.lock().try_add(now, cost, COLD_BURST)
    }

    /// The threads that verify and join paths for this priority.
    pub fn pool(&self, priority: Priority) -> &Pool {
        if priority == Priority::Ahead {
            &self.ahead
        } else {
            self.workers.pool(priority.purpose())
        }
    }
}
