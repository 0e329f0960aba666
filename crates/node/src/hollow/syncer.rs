//! The syncer as the node's state sees it. In a hollow node, the paths of blocks only take their time.
//!
//! It keeps track of which keys would be in memory, and charges for the others as the real syncer
//! would: in short runs, on all cores, and with reading ahead giving way to votes. Every proof is
//! a stub. Queries, the fill and all methods that are not named here are the real syncer's.

use std::{num::NonZero, ops::Deref, sync::Arc, thread, time::Duration};

use futures::{StreamExt, stream};
use kestrel_ledger::{Block, hollow::Hollow};
use kestrel_store::{Store, Version};
use kestrel_sync::{Haste, Phase, Priority, Unavailable};
use kestrel_trie::{Key, Paths};
use kestrel_work::{Background, Pool, Urgency, finished};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::pools::Pools;

const KEYS_A_RUN: usize = 256;
/// Paths stay in memory for so many blocks.
const KEPT_HEIGHTS: u32 = 5;
/// Those that are read ahead must stay for so many more.
const AHEAD_HEIGHTS: u32 = 3;

#[derive(Clone)]
pub struct Syncer {
    real: kestrel_sync::Syncer,
    model: Option<Arc<Model>>,
}

impl Deref for Syncer {
    type Target = kestrel_sync::Syncer;

    fn deref(&self) -> &Self::Target {
        &self.real
    }
}

impl Syncer {
    pub fn new(real: kestrel_sync::Syncer, store: &Store, pools: &Pools) -> Self {
        let is_modelled = super::SETTINGS.get().is_some_and(|it| !it.has_real_paths);
        let model = kestrel_ledger::hollow::get().filter(|_| is_modelled).map(|hollow| {
            let cores = thread::available_parallelism().unwrap_or(NonZero::<usize>::MIN);
            let pool = |name, urgency| Pool::start(name, urgency, cores).expect("threads start");
            Arc::new(Model {
                hollow,
                store: store.clone(),
                turns: pools.background.clone(),
                cores: cores.get(),
                voting: pool("hollow-witness", Urgency::Vote),
                yielding: pool("hollow-ahead", Urgency::Soon),
                line: Default::default(),
                paths: Default::default(),
                link_free_at: Instant::now().into(),
            })
        });
        Self { real, model }
    }

    pub async fn witness(
        &self,
        version: &Version,
        keys: Vec<Key>,
        deadline: Instant,
        enter: impl Fn(Phase),
    ) -> Result<Paths, Unavailable> {
        match &self.model {
            Some(model) => Ok(model.load(version, keys.into(), Priority::Witness, enter).await),
            None => self.real.witness(version, keys, deadline, enter).await,
        }
    }

    pub async fn read_with(
        &self,
        haste: Haste,
        version: &Version,
        keys: Vec<Key>,
        deadline: Instant,
    ) {
        let Some(model) = &self.model else {
            return self.real.read_with(haste, version, keys, deadline).await;
        };
        let (this, under) = (self.clone(), version.clone());
        let keys = model.run(Priority::Ahead, move |_| this.to_read_ahead(&under, keys)).await;
        model.load(version, keys.into(), Priority::Ahead, |_| {}).await;
    }

    pub fn to_read_ahead(&self, version: &Version, mut keys: Vec<Key>) -> Vec<Key> {
        let Some(model) = &self.model else { return self.real.to_read_ahead(version, keys) };
        keys.sort_unstable();
        model.lacking(version.height() as u32 + AHEAD_HEIGHTS, &keys)
    }

    pub async fn in_memory(&self, version: &Version, keys: &[Key]) -> Paths {
        let Some(model) = &self.model else { return self.real.in_memory(version, keys).await };
        model.gather(version, keys.into(), Priority::Witness).await
    }

    /// Takes the time of storing the state after `block`.
    pub(super) fn store(&self, block: &Block) {
        let Some(model) = &self.model else { return };
        let (hollow, keys) = (model.hollow, 2 * block.records().len());
        let store = move || hollow.charge_shared(hollow.costs.store_us, keys);
        model.yielding.handle().spawn_blocking(store);
    }
}

struct Model {
    hollow: &'static Hollow,
    store: Store,
    turns: Background,
    cores: usize,
    voting: Pool,
    yielding: Pool,
    /// Held by the load ahead that is reading.
    line: tokio::sync::Mutex<()>,
    paths: Mutex<Known>,
    link_free_at: Mutex<Instant>,
}

/// By the first 8 bytes of their keys.
#[derive(Default)]
struct Known {
    known: foldhash::HashMap<[u8; 8], Path>,
    swept_at: u32,
}

#[derive(Clone, Copy)]
struct Path {
    /// The last height at which it is in memory.
    until: u32,
    /// False while the load that has paid for it is under way.
    is_gathered: bool,
}

fn prefix(key: &Key) -> [u8; 8] {
    key.0.as_chunks().0[0]
}

impl Model {
    async fn load(
        self: &Arc<Self>,
        version: &Version,
        keys: Arc<[Key]>,
        priority: Priority,
        enter: impl Fn(Phase),
    ) -> Paths {
        let is_ahead = priority == Priority::Ahead;
        let (height, waiting) =
            (version.height() as u32, (!is_ahead).then(|| self.turns.wait_for_paths()));
        if self.store.is_complete() {
            enter(Phase::Reading);
            let _first = if is_ahead { Some(self.line.lock().await) } else { None };
            let starts = (0..keys.len()).step_by(KEYS_A_RUN);
            self.read(starts, priority, {
                let keys = keys.clone();
                move |model, at| {
                    model.claim(height, priority, &keys[at..keys.len().min(at + KEYS_A_RUN)])
                }
            })
            .await;
        } else {
            enter(Phase::Fetching);
            let count = self.fetch(height, keys.clone(), priority).await;
            let starts = (0..count).step_by(KEYS_A_RUN);
            self.read(starts, priority, move |_, at| KEYS_A_RUN.min(count - at)).await;
        }
        drop(waiting);
        enter(Phase::Gathering);
        self.gather(version, keys, priority).await
    }

    /// Pays for each of the `runs`, for as many keys as `unread` says when its turn has come.
    async fn read(
        self: &Arc<Self>,
        runs: impl Iterator<Item = usize>,
        priority: Priority,
        unread: impl Fn(&Self, usize) -> usize + Clone + Send + 'static,
    ) {
        let read = |run| {
            let unread = unread.clone();
            async move {
                if priority == Priority::Ahead && !self.store.is_complete() {
                    self.turns.after_hashing().await;
                }
                let pay =
                    move |it: &Self| it.hollow.charge(it.hollow.costs.read_us, unread(it, run));
                self.run(priority, pay).await;
            }
        };
        stream::iter(runs).for_each_concurrent(2 * self.cores, read).await;
    }

    /// Waits as for peers, though no link or server is used. Returns how many paths came.
    async fn fetch(self: &Arc<Self>, height: u32, keys: Arc<[Key]>, priority: Priority) -> usize {
        let count = move |model: &Self| {
            (model.lacking(height, &keys).len(), model.claim(height, priority, &keys))
        };
        let (lacking, asked) = self.run(priority, count).await;
        let (costs, micros) = (self.hollow.costs, |us: f64| Duration::from_secs_f64(us / 1e6));
        let mut arrival = *self.link_free_at.lock();
        if asked > 0 {
            let mut free_at = self.link_free_at.lock();
            let first = Instant::now() + micros(costs.round_trip_us);
            *free_at = first.max(*free_at) + micros(costs.fetch_us * asked as f64);
            arrival = *free_at;
        }
        if lacking > 0 {
            sleep_until(arrival).await;
        }
        asked
    }

    /// How many of `keys` nobody has paid for. The caller is to do so.
    fn claim(&self, height: u32, priority: Priority, keys: &[Key]) -> usize {
        let needed = height + if priority == Priority::Ahead { AHEAD_HEIGHTS } else { 0 };
        let (mut paths, until) = (self.paths.lock(), height + KEPT_HEIGHTS);
        let is_new = |key: &&Key| {
            let is_new = paths.known.get(&prefix(key)).is_none_or(|it| it.until < needed);
            if is_new {
                paths.known.insert(prefix(key), Path { until, is_gathered: false });
            }
            is_new
        };
        keys.iter().filter(is_new).count()
    }

    async fn gather(self: &Arc<Self>, under: &Version, keys: Arc<[Key]>, why: Priority) -> Paths {
        let height = under.height() as u32;
        let gather = move |model: &Self| {
            model.hollow.charge_shared(model.hollow.costs.gather_us, keys.len());
            let mut paths = model.paths.lock();
            if height > paths.swept_at {
                paths.swept_at = height;
                paths.known.retain(|_, path| path.until >= height);
            }
            let path = Path { until: height + KEPT_HEIGHTS, is_gathered: true };
            paths.known.extend(keys.iter().map(|key| (prefix(key), path)));
        };
        self.run(why, gather).await;
        Paths::stub(under.root())
    }

    /// Those of `keys` whose paths are not in memory at `height`.
    fn lacking(&self, height: u32, keys: &[Key]) -> Vec<Key> {
        let paths = self.paths.lock();
        let is_held = |it: &Path| it.is_gathered && it.until >= height;
        keys.iter()
            .filter(|key| !paths.known.get(&prefix(key)).is_some_and(is_held))
            .copied()
            .collect()
    }

    async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        priority: Priority,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let pool = if priority == Priority::Ahead { &self.yielding } else { &self.voting };
        let this = self.clone();
        finished(pool.handle().spawn(async move { work(&this) })).await
    }
}
