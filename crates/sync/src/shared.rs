//! What a syncer's handles and its driver's tasks have in common.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use kestrel_store::Store;
use kestrel_work::{Background, Job, Room, Urgency};
use parking_lot::Mutex;
use tokio::sync::RwLock;

use crate::Unavailable;
use crate::allowances::{Allowances, Asker, ColdKeys};
use crate::config::Config;
use crate::imports::Imports;
use crate::lists::Lists;
use crate::local::Local;
use crate::local::reading::Reader;
use crate::partners::Partners;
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
    /// The fill reads it while it stores a top, and a [skip](crate::changes) writes it. It is fair, so they take turns.
    pub storing_tops: Arc<RwLock<()>>,
    pub lists: Lists,
    pub room: Room,
    pub is_released: AtomicBool,
    pub stats: Mutex<Stats>,
    pub allowances: Allowances,
    pub partners: Mutex<Partners>,
    pub seed: u64,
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
            storing_tops: Arc::default(),
            lists: Lists::default(),
            room: Room::default(),
            is_released: false.into(),
            stats: Mutex::default(),
            allowances: Allowances::new(config.cold_queries_a_second),
            partners: Mutex::default(),
            seed: config.seed,
        })
    }

    /// A node whose disk is too slow takes whole paths from any peers instead.
    pub fn may_share(&self) -> bool {
        let now = tokio::time::Instant::now().into_std();
        self.store.is_complete() && !self.local.sources.lock().doubts_disk(now, Priority::Witness)
    }

    pub fn fill_must_wait(&self) -> bool {
        self.room.is_used_up() || (!self.is_released.load(Relaxed) && self.store.is_logging_paths())
    }

    /// Stores the oldest of the paths that wait for it, and returns whether there were any. It blocks.
    pub fn write_imports(&self) -> Result<bool, kestrel_store::Error> {
        let leftovers = || std::mem::take(&mut self.local.recent.lock().leftovers);
        self.imports.write(&self.store, || leftovers().iter().filter_map(|it| it.paths()).collect())
    }

    /// Counts so many keys against the asker's share of `allowance`, unless that is used up or
    /// there is no room to store what they would fetch.
    pub fn admit_cold(
        &self,
        allowance: &ColdKeys,
        asker: Asker,
        keys: usize,
    ) -> Result<(), Unavailable> {
        if !self.imports.has_room_for(asker) {
            return Err(Unavailable::Overloaded);
        }
        allowance
            .take(asker, keys)
            .then(|| self.imports.expect(asker, keys))
            .ok_or(Unavailable::OverShare)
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
