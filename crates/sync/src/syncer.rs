//! The handle through which a node reads state that it may not hold.

use std::io;
use std::sync::Arc;

use kestrel_store::{Store, Version};
use kestrel_trie::{Fragment, Key, Position};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, timeout_at};

use crate::driver::{self, Command, Delivery};
use crate::lookup::Load;
use crate::wire::{Purpose, Target};
use crate::workers::{Threads, Workers};
use crate::{Stats, Transport};

/// Queries waiting for a thread to look at the store. More would only be answered late.
const MAX_LOCAL_QUERIES: usize = 4096;
/// Putting together the proof of so few keys takes less than handing it to a thread.
const FEW_KEYS: usize = 8;

/// How a [`Syncer`] works.
#[derive(Clone, Debug)]
pub struct Config {
    /// Whether to fetch, in the background, what nothing has asked for.
    pub fill: bool,
    /// Beyond this rate, queries that need a peer are refused.
    pub cold_queries_a_second: u32,
    /// Where the store is read and replies are verified.
    pub threads: Threads,
    /// Decides the choice between peers, and where the fill starts. Random by default.
    pub seed: u64,
    /// Fetch paths by hash, a few levels in each round trip.
    #[cfg(feature = "baselines")]
    pub node_by_node: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            fill: true,
            cold_queries_a_second: 4000,
            threads: Threads::default(),
            seed: rand::random(),
            #[cfg(feature = "baselines")]
            node_by_node: false,
        }
    }
}

/// Who waits for a load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A block. The caller will stage the result, so it is not stored here unless it comes too late.
    Witness,
    /// A proposal that is being put together. As urgent as a witness, and stored.
    Prefetch,
    /// A client. Batched with others, refused in a flood, and stored.
    Query,
}

impl Priority {
    pub(crate) fn purpose(self) -> Purpose {
        if self == Self::Query { Purpose::Query } else { Purpose::Witness }
    }
}

/// Why a load has no proof. None of these says anything of the keys, and all may pass.
#[derive(Debug, thiserror::Error)]
pub enum Unavailable {
    /// No peer delivered in time.
    #[error("no peer delivered the paths of {missing} keys in time")]
    Late {
        /// How many keys are not settled.
        missing: usize,
        /// The proof as far as it is known.
        partial: Fragment,
    },
    /// Too many queries are waiting.
    #[error("too many queries are waiting")]
    Overloaded,
    /// The store cannot be read.
    #[error(transparent)]
    Store(#[from] kestrel_store::Error),
}

/// Loads proofs from the store and from peers, and fills the store. It stops with its last clone.
#[derive(Clone)]
pub struct Syncer {
    commands: mpsc::UnboundedSender<Command>,
    complete: watch::Receiver<bool>,
    shared: Arc<Shared>,
}

/// What the handle and the driver's tasks have in common.
pub(crate) struct Shared {
    pub store: Store,
    pub workers: Workers,
    pub stats: Mutex<Stats>,
    local_queries: Semaphore,
}

impl Syncer {
    /// Starts on the current tokio runtime. The fill follows the store's head by itself.
    pub fn spawn(store: Store, transport: impl Transport, config: Config) -> io::Result<Self> {
        let (completion, complete) = watch::channel(store.is_complete());
        let shared = Arc::new(Shared {
            store,
            workers: Workers::start("sync", config.threads)?,
            stats: Mutex::default(),
            local_queries: Semaphore::new(MAX_LOCAL_QUERIES),
        });
        let (commands, inbox) = mpsc::unbounded_channel();
        tokio::spawn(driver::run(shared.clone(), transport, config, inbox, completion));
        Ok(Self { commands, complete, shared })
    }

    /// The least proof of `keys` under `version`, with no hole on any of their paths.
    ///
    /// What the store holds is read from it, whatever the deadline. The rest is asked of peers in
    /// one round trip, and verified. If the deadline passes or the future is dropped, whatever
    /// still arrives is stored.
    pub async fn load(
        &self,
        version: &Version,
        keys: &[Key],
        priority: Priority,
        deadline: impl Into<Instant>,
    ) -> Result<Fragment, Unavailable> {
        let (deadline, purpose) = (deadline.into(), priority.purpose());
        let (target, started) = (Target::of(version), Instant::now());
        let place = (priority == Priority::Query).then(|| self.shared.local_queries.try_acquire());
        let place = place.transpose().map_err(|_| self.overloaded())?;
        let (version, mut keys) = (version.clone(), keys.to_vec());
        let read = self.shared.workers.run(purpose, move || {
            keys.sort_unstable();
            keys.dedup();
            version.prove(&keys).map(|local| (local.holes(&keys), local, keys))
        });
        let (holes, local, keys) = read.await?;
        drop(place);
        if holes.is_empty() {
            return Ok(local);
        }

        let read = started.elapsed();
        let (waiter, delivery) = oneshot::channel();
        let load = Load { waiter, target, priority, holes, deadline: deadline.into_std() };
        let _ = self.commands.send(Command::Load(load));
        let pieces = match timeout_at(deadline + driver::LAST_CALL, delivery).await {
            Ok(Ok(Delivery::Pieces(pieces))) => pieces,
            Ok(Ok(Delivery::Refused)) => return Err(self.overloaded()),
            _ => Arc::default(),
        };
        let (fetch, count) = (started.elapsed() - read, keys.len());
        let is_small = count <= FEW_KEYS;
        let assemble = move || assemble(&local, &pieces, &keys);
        let proof =
            if is_small { assemble() } else { self.shared.workers.run(purpose, assemble).await };
        if priority != Priority::Query {
            let (height, whole, all) = (target.height, proof.is_ok(), started.elapsed());
            tracing::debug!(height, keys = count, whole, ?read, ?fetch, ?all, "loaded a witness");
        }
        proof.inspect_err(|_| self.shared.stats.lock().late_loads += 1)
    }

    /// Lets the fill go past its first 40 MB. Call it once the node votes and answers.
    pub fn release_fill(&self) {
        let _ = self.commands.send(Command::Release);
    }

    /// Waits until the store holds the whole state.
    pub async fn completed(&self) {
        if !self.shared.store.is_complete() {
            let mut complete = self.complete.clone();
            complete.mark_unchanged();
            while !self.shared.store.is_complete() && complete.changed().await.is_ok() {}
        }
    }

    /// Counters since the start.
    pub fn stats(&self) -> Stats {
        *self.shared.stats.lock()
    }

    fn overloaded(&self) -> Unavailable {
        self.shared.stats.lock().shed_queries += 1;
        Unavailable::Overloaded
    }
}

/// The proof of `keys` from the store's part and from pieces, which may serve other keys too.
fn assemble(local: &Fragment, pieces: &[Fragment], keys: &[Key]) -> Result<Fragment, Unavailable> {
    let own = pieces.iter().filter(|piece| !piece.position().select(keys).is_empty());
    let merged = if keys.len() <= FEW_KEYS {
        local
            .merge(&own.filter_map(|piece| piece.prove(piece.position(), keys)).collect::<Vec<_>>())
    } else {
        local.merge(&own.collect::<Vec<_>>())
    };
    let proof = merged.prove(Position::ROOT, keys).unwrap_or(merged);
    match proof.holes(keys).iter().map(|hole| hole.keys.len()).sum() {
        0 => Ok(proof),
        missing => Err(Unavailable::Late { missing, partial: proof }),
    }
}
