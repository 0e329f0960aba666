//! The handle through which a node reads state that it may not hold.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kestrel_store::{Store, Version};
use kestrel_trie::{Fragment, Hash, Key, NodeId, Paths, Update};
use kestrel_work::Pause;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::allowances::{Asker, ColdKeys};
use crate::changes::{Skipping, logged_share};
use crate::command::Command;
use crate::driver;
use crate::load::{Load, Phase};
use crate::local::prefixes::Prefixes;
use crate::local::reading::Read;
use crate::params::load::{IN_TIME, UNWRITTEN_HEIGHTS};
use crate::params::queries::SHORT_LIST;
use crate::priority::Priority;
use crate::shared::Shared;
use crate::wire::{Purpose, Target};
use crate::{Config, Haste, Stats, Transport, Unavailable};

/// Loads proofs from the store and from peers, and fills the store. It stops with its last clone.
#[derive(Clone)]
pub struct Syncer {
    commands: mpsc::UnboundedSender<Command>,
    complete: watch::Receiver<bool>,
    pub(crate) shared: Arc<Shared>,
}

impl Syncer {
    /// Starts on the current tokio runtime. The fill follows the store's head by itself.
    pub fn spawn(store: Store, transport: impl Transport, config: Config) -> io::Result<Self> {
        let (completion, complete) = watch::channel(store.is_complete());
        let shared = Arc::new(Shared::new(store, &config)?);
        let (commands, inbox) = mpsc::unbounded_channel();
        tokio::spawn(driver::run(
            shared.clone(),
            transport,
            config,
            (commands.downgrade(), inbox),
            completion,
        ));
        Ok(Self { commands, complete, shared })
    }

    /// The least proof of `keys` under `version`, with no hole on any of their paths.
    ///
    /// What recent loads and blocks have left in memory is used first. What the store holds is
    /// read from it, whatever the deadline, or taken from peers if the disk is too slow. The rest is
    /// asked of peers in one round trip, and verified. If the deadline passes or the future is
    /// dropped, whatever still arrives is stored. Only a query's deadline
    /// passes while replies are coming [as fast as the link allows](Transport::flow).
    ///
    /// A key may be the first 8 bytes of one, padded with zeros. Its path is the whole key's.
    pub async fn load(
        &self,
        version: &Version,
        keys: &[Key],
        priority: Priority,
        deadline: impl Into<Instant>,
    ) -> Result<Arc<Fragment>, Unavailable> {
        if priority == Priority::Query {
            return self.query(version, keys, None, deadline.into()).await;
        }
        let load = self.prepare(version.clone(), priority, deadline.into());
        proof(&load, load.for_block(keys.to_vec(), |_| {}).await).await
    }

    /// [`Self::load`] for a block, in the form in which that is executed. It calls `enter` as each phase begins.
    ///
    /// `version` may be [bare](Store::bare). If the blocks before it have been [passed over](Self::pass_over),
    /// peers send only what those changed of the paths that were read ahead. An error has no partial proof.
    pub async fn witness(
        &self,
        version: &Version,
        keys: Vec<Key>,
        deadline: Instant,
        enter: impl Fn(Phase),
    ) -> Result<Paths, Unavailable> {
        let load = self.prepare(version.clone(), Priority::Witness, deadline);
        match load.for_block(keys, enter).await.map_err(Unavailable::Store)? {
            (paths, 0) => Ok(paths),
            (_, missing) => Err(late(version, missing)),
        }
    }

    /// Notes that a block which this node has not executed made this `height` and `root`, by changing
    /// the sorted `keys`. It blocks.
    pub fn pass_over(&self, height: u64, root: Hash, keys: impl FnOnce() -> Vec<Key>) {
        let (recent, target) = (&self.shared.local.recent, Target { height, root });
        if !recent.lock().has_block(target) {
            let keys = Prefixes::of(keys().iter());
            recent.lock().add_passed(target, keys);
        }
    }

    /// The least with which the head can [jump](Store::jump_with) to its `child` and lose nothing, given the
    /// sorted `keys` that this changed.
    pub async fn changes(
        &self,
        child: &Version,
        keys: Vec<Key>,
        deadline: Instant,
    ) -> Result<(Vec<Arc<Fragment>>, Skipping), Unavailable> {
        let load = self.prepare(child.clone(), Priority::Witness, deadline);
        load.changes(keys).await?.ok_or_else(|| late(child, 1))
    }

    /// About the share of a block's paths that [`Self::changes`] would fetch, after the store has folded its
    /// log of paths for up to this `time`. It blocks.
    pub fn cost_of_a_skip(&self, time: Duration) -> Result<f64, kestrel_store::Error> {
        let (store, began) = (&self.shared.store, std::time::Instant::now());
        while logged_share(store)? > 0.0 && began.elapsed() < time && store.fold()? {}
        Ok(store.progress() + logged_share(store)?)
    }

    /// [`Self::load`] as a query. The keys that must be asked of peers count against the asker's share.
    pub async fn query(
        &self,
        version: &Version,
        keys: &[Key],
        asker: Asker,
        deadline: Instant,
    ) -> Result<Arc<Fragment>, Unavailable> {
        let allowance = self.shared.allowances.for_list(keys.len());
        if keys.len() <= SHORT_LIST || self.shared.store.is_complete() {
            return self.load_within(allowance, version, keys, asker, deadline).await;
        }
        let (root, mut keys) = (NodeId::root(version.root()), keys.to_vec());
        let (pool, earlier) = (self.shared.pool(Priority::Query), self.shared.lists.under(root));
        let recall = move || {
            keys.sort_unstable();
            keys.dedup();
            let earlier = Vec::from_iter(earlier.into_iter().map(Paths::from));
            let (held, rest) = Paths::gather(root.hash, &keys, &earlier);
            (held.to_fragment(), rest)
        };
        let (held, rest) = pool.run(recall).await;
        if rest.is_empty() {
            return Ok(held.into());
        }
        let mut result = self.load_within(allowance, version, &rest, asker, deadline).await;
        if let Ok(paths) | Err(Unavailable::Late { partial: paths, .. }) = &mut result {
            let fetched = paths.clone();
            *paths = pool.run(move || held.merge(&[fetched])).await.into();
            self.shared.lists.keep(asker, paths.clone());
        }
        result
    }

    /// [`Self::query`] for a check of the node's own. Clients' queries cannot use up its allowance.
    pub async fn sample(
        &self,
        version: &Version,
        keys: &[Key],
        asker: Asker,
        deadline: Instant,
    ) -> Result<Arc<Fragment>, Unavailable> {
        self.load_within(&self.shared.allowances.samples, version, keys, asker, deadline).await
    }

    async fn load_within(
        &self,
        allowance: &ColdKeys,
        version: &Version,
        keys: &[Key],
        asker: Asker,
        deadline: Instant,
    ) -> Result<Arc<Fragment>, Unavailable> {
        let load = self.prepare(version.clone(), Priority::Query, deadline);
        if keys.is_empty() || self.shared.store.is_complete() {
            return proof(&load, load.for_query(keys.to_vec()).await).await;
        }
        self.shared.admit_cold(allowance, asker, keys.len())?;
        let proof = proof(&load, load.for_query(keys.to_vec()).await).await;
        load.keep(keys, 0);
        allowance.refund(asker, keys.len().saturating_sub(load.asked.load(Relaxed)));
        proof
    }

    /// Brings the paths of `keys` into memory, as far as the deadline allows, for a block that may
    /// come a few heights after `version`. Those that have just been loaded cost nothing.
    pub async fn read_ahead(&self, version: &Version, keys: Vec<Key>, deadline: Instant) {
        self.read_with(Haste::Patient, version, keys, deadline).await;
    }

    /// The same, where the `haste` says whether to wait for [partners](crate::Lender).
    pub async fn read_with(
        &self,
        haste: Haste,
        version: &Version,
        keys: Vec<Key>,
        deadline: Instant,
    ) {
        let (syncer, under) = (self.clone(), version.clone());
        let lacking = move || syncer.to_read_ahead(&under, keys);
        let keys = self.shared.pool(Priority::Ahead).run(lacking).await;
        if !self.shared.store.is_complete() {
            let load = self.prepare(version.clone(), Priority::Ahead, deadline);
            return drop(load.for_block(keys, |_| {}).await);
        }
        // Under a version that is not written yet, each path would be put together twice.
        let leads = |it: &Version| {
            version.height() <= it.height() + UNWRITTEN_HEIGHTS
                && self.shared.local.recent.lock().leads(Target::of(it), Target::of(version))
        };
        let version = self.shared.store.head().filter(leads).unwrap_or_else(|| version.clone());
        let _ = self.prepare(version, Priority::Ahead, deadline).ahead(keys, Some(haste)).await;
    }

    /// Peers get a fair race against a slow disk, since the winner is then used for blocks too.
    pub(crate) async fn read_for_partner(&self, sorted: Vec<Key>) {
        if let Some(head) = self.shared.store.head() {
            let load = self.prepare(head, Priority::Ahead, Instant::now() + IN_TIME);
            let _ = load.ahead(sorted, None).await;
        }
    }

    /// In order, those of `keys` that [`Self::read_ahead`] would have to load. It blocks.
    pub fn to_read_ahead(&self, version: &Version, mut keys: Vec<Key>) -> Vec<Key> {
        keys.sort_unstable();
        let recent = self.shared.local.recent.lock().clone();
        recent.lacking_soon(Target::of(version), &keys)
    }

    /// Those of the sorted `keys` that [`Self::in_memory`] would probably not settle. It blocks.
    pub fn not_in_memory(&self, version: &Version, keys: &[Key]) -> Vec<Key> {
        let recent = self.shared.local.recent.lock().clone();
        recent.cover(Target::of(version), keys).rest
    }

    /// The paths of `keys` under `version`, as far as recent loads and blocks have left them in
    /// memory. It waits for no disk, peer or other load.
    pub async fn in_memory(&self, version: &Version, keys: &[Key]) -> Paths {
        let (local, target, mut keys) =
            (self.shared.local.clone(), Target::of(version), keys.to_vec());
        let gather = move || {
            keys.sort_unstable();
            Paths::gather(target.root, &keys, &local.kept(target, &keys)).0
        };
        self.shared.workers.run(Purpose::Witness, gather).await
    }

    /// [`Store::stage`], which also keeps the update's paths in memory. They lead from the new root
    /// to the paths that were loaded under earlier ones, which are of no use to it otherwise.
    pub fn stage(&self, parent: &Version, update: Update) -> Result<Version, kestrel_store::Error> {
        // Before the version can be found, so that no peer's request for it goes to the disk.
        self.shared.local.add_block(parent.height() + 1, &update);
        let (now, keys) = (Instant::now().into_std(), update.after().as_ref().len());
        self.shared.partners.lock().on_block(now, keys);
        self.shared.store.stage(parent, update)
    }

    /// Whether the disk has lately been too slow for the paths of a block.
    pub fn is_disk_slow(&self) -> bool {
        self.shared.local.sources.lock().was_late(Instant::now().into_std())
    }

    /// Lets the fill begin at once, and go past its first 40 MB. Until then it is held back, and
    /// wholly so beside large blocks, so that it cannot delay what the node starts with.
    /// Call it once the node votes and answers.
    pub fn release_fill(&self) {
        self.shared.is_released.store(true, Relaxed);
        let _ = self.commands.send(Command::Release);
    }

    /// Whether the fill asks for nothing, since it lacks [room](Self::room) or awaits its release.
    pub fn is_fill_waiting(&self) -> bool {
        self.shared.fill_must_wait()
    }

    /// What the fill receives is spent from this. While that is used up it asks for nothing more, and loads go on.
    pub fn room(&self) -> &kestrel_work::Room {
        &self.shared.room
    }

    /// What the fill gives way to.
    pub fn background(&self) -> &kestrel_work::Background {
        &self.shared.turns
    }

    /// As [`Background::report_pressure`](kestrel_work::Background::report_pressure).
    pub fn report_pressure(&self, pressure: f64) {
        self.shared.turns.report_pressure(pressure);
    }

    /// Keeps background work off the cores until the result is dropped, within
    /// limits. Hold one while a block is being executed or built.
    pub fn pause_fill(&self) -> Pause {
        self.shared.turns.pause()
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
        self.shared.local.recent.lock().leave_all();
        while self.shared.write_imports()? {}
        self.shared.store.flush()
    }

    /// Counters since the start.
    pub fn stats(&self) -> Stats {
        *self.shared.stats.lock()
    }

    pub(crate) fn prepare(&self, version: Version, priority: Priority, deadline: Instant) -> Load {
        Load {
            shared: self.shared.clone(),
            commands: self.commands.clone(),
            version,
            priority,
            deadline,
            asked: Arc::default(),
        }
    }
}

async fn proof(load: &Load, loaded: Read<(Paths, usize)>) -> Result<Arc<Fragment>, Unavailable> {
    let (paths, missing) = loaded.map_err(Unavailable::Store)?;
    let partial = load.compute(paths.as_ref().len(), move || paths.to_fragment().into()).await;
    if missing == 0 { Ok(partial) } else { Err(Unavailable::Late { missing, partial }) }
}

fn late(version: &Version, missing: usize) -> Unavailable {
    Unavailable::Late { missing, partial: Fragment::stub(NodeId::root(version.root())).into() }
}
