//! The handle through which a node reads state that it may not hold.

use std::io;
use std::sync::Arc;

use kestrel_store::{Store, Version};
use kestrel_trie::{Fragment, Hole, Key, NodeId};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout_at};

use crate::driver::{self, Command, Delivery};
use crate::lookup::{Load, Need};
use crate::proof::{self, Part};
use crate::shared::Shared;
use crate::wire::{Purpose, Target};
use crate::{Config, Stats, Transport};

/// Putting together the proof of so few keys takes less than handing it to a thread.
const FEW_KEYS: usize = 8;

/// Who waits for a load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A block. The caller will stage the result, so it is not stored here unless it comes too
    /// late.
    Witness,
    /// A block that has yet to be proposed. The result is kept in memory for the loads that follow.
    Ahead,
    /// A client. Refused in a flood, and otherwise stored.
    Query,
}

impl Priority {
    fn need(self) -> Need {
        match self {
            Self::Witness | Self::Ahead => Need::Witness,
            Self::Query => Need::Query,
        }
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
    Store(Arc<kestrel_store::Error>),
}

impl From<kestrel_store::Error> for Unavailable {
    fn from(error: kestrel_store::Error) -> Self {
        Self::Store(Arc::new(error))
    }
}

/// Loads proofs from the store and from peers, and fills the store. It stops with its last clone.
#[derive(Clone)]
pub struct Syncer {
    pub(crate) commands: mpsc::UnboundedSender<Command>,
    complete: watch::Receiver<bool>,
    pub(crate) shared: Arc<Shared>,
}

impl Syncer {
    /// Starts on the current tokio runtime. The fill follows the store's head by itself.
    pub fn spawn(store: Store, transport: impl Transport, config: Config) -> io::Result<Self> {
        let (completion, complete) = watch::channel(store.is_complete());
        let shared = Arc::new(Shared::new(store, &config)?);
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
        let (started, deadline, purpose) =
            (Instant::now(), deadline.into(), priority.need().purpose());
        let (workers, target) = (&self.shared.workers, Target::of(version));
        let ask = |holes| self.ask(target, priority, holes, deadline);
        if priority == Priority::Query
            && !self.shared.store.is_complete()
            && (self.shared.imports.is_full()
                || !self.shared.cold_loads.lock().take(started.into_std(), keys.len()))
        {
            return Err(self.overloaded());
        }
        let (count, keys, most) = (keys.len(), keys.to_vec(), workers.width(purpose));
        let is_small = count <= FEW_KEYS;
        let cut = move || proof::runs(keys, most);
        let runs = if is_small { cut() } else { workers.run(purpose, cut).await };

        // Reading what is held of a block takes about as long as the round trip, so they overlap.
        let mut early = None;
        if !is_small && !self.shared.store.is_complete() {
            let version = version.clone();
            let holes = workers.map(purpose, runs.clone(), move |keys| version.holes(&keys)).await;
            let holes = holes.into_iter().collect::<Result<Vec<_>, _>>()?;
            let holes: Vec<_> = holes.into_iter().flatten().collect();
            early = (!holes.is_empty()).then(|| ask(holes));
        }
        let (asked, version) = (started.elapsed(), version.clone());
        let parts = workers.map(purpose, runs, move |keys| Part::read(&version, keys)).await;
        let mut parts = parts.into_iter().collect::<Result<Vec<_>, _>>()?;
        let (read, mut arrived) = (started.elapsed(), None);

        // An early request may be followed by one more, for damage that only the read has met.
        let mut is_last = false;
        while holes(&parts).next().is_some() && !is_last {
            is_last = early.is_none();
            let delivery = early.take().unwrap_or_else(|| ask(holes(&parts).cloned().collect()));
            let delivery = timeout_at(deadline + driver::LAST_CALL, delivery).await;
            let Ok(Ok(Delivery { pieces, .. })) = delivery else { break };
            arrived = Some(started.elapsed());
            let merge = move |part: Part| part.merge(&pieces);
            parts = if is_small {
                parts.into_iter().map(merge).collect()
            } else {
                workers.map(purpose, parts, merge).await
            };
            is_last |= Instant::now() >= deadline;
        }

        let (missing, is_one) = (holes(&parts).map(|hole| hole.keys.len()).sum(), parts.len() == 1);
        let join = move || proof::join(parts);
        let proof = if is_one { join() } else { workers.run(purpose, join).await };
        if priority != Priority::Query && arrived.is_some() {
            let (height, done) = (target.height, started.elapsed());
            tracing::debug!(height, count, missing, ?asked, ?read, ?arrived, ?done, "a witness");
        }
        if missing > 0 {
            self.shared.stats.lock().late_loads += 1;
            return Err(Unavailable::Late { missing, partial: proof });
        }
        Ok(proof)
    }

    /// What is known of the paths of `keys` under `version` without asking a peer.
    pub async fn in_memory(&self, version: &Version, keys: &[Key]) -> Fragment {
        let (version, keys) = (version.clone(), keys.to_vec());
        let root = Fragment::stub(NodeId::root(version.root()));
        self.shared
            .workers
            .run(Purpose::Witness, move || version.prove(&keys))
            .await
            .unwrap_or(root)
    }

    /// Lets the fill begin at once, and go past its first 40 MB. Until then it is held back, so
    /// that it cannot delay what the node starts with. Call it once the node votes and answers.
    pub fn release_fill(&self) {
        let _ = self.commands.send(Command::Release);
    }

    /// Says what part of its deadline some urgent work used, or what part of its bound a queue has
    /// reached. Above [`TARGET_PRESSURE`](crate::TARGET_PRESSURE) the fill takes less of the cores
    /// and the disk. Report each kind about once a block.
    pub fn report_pressure(&self, pressure: f64) {
        let _ = self.commands.send(Command::Pressure(pressure));
    }

    /// Waits until the store holds the whole state.
    pub async fn completed(&self) {
        if !self.shared.store.is_complete() {
            let mut complete = self.complete.clone();
            complete.mark_unchanged();
            while !self.shared.store.is_complete() && complete.changed().await.is_ok() {}
        }
    }

    /// Stores all that has been verified, and makes it survive a power cut. It blocks.
    pub fn flush(&self) -> Result<(), kestrel_store::Error> {
        while self.shared.imports.write(&self.shared.store)? {}
        self.shared.store.flush()
    }

    /// Counters since the start.
    pub fn stats(&self) -> Stats {
        *self.shared.stats.lock()
    }

    /// Starts fetching `holes`. The result comes by `deadline`, or within [`driver::LAST_CALL`].
    pub(crate) fn ask(
        &self,
        target: Target,
        priority: Priority,
        holes: Vec<Hole>,
        deadline: Instant,
    ) -> oneshot::Receiver<Delivery> {
        let (waiter, delivery) = oneshot::channel();
        let load =
            Load { waiter, target, need: priority.need(), holes, deadline: deadline.into_std() };
        let _ = self.commands.send(Command::Load(load));
        delivery
    }

    pub(crate) fn overloaded(&self) -> Unavailable {
        self.shared.stats.lock().shed_queries += 1;
        Unavailable::Overloaded
    }
}

fn holes(parts: &[Part]) -> impl Iterator<Item = &Hole> {
    parts.iter().flat_map(|part| &part.holes)
}
