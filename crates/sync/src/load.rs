//! Getting the paths of some keys from the store, and below its holes from peers.
//!
//! The store is read (`local::reading`) unless its disk would be late (`local::source`). Peers are asked
//! for the rest of each path in one round trip (`lookup`), from as deep as the store or the newest blocks
//! know it. A query needs no more than this, and `blocks` builds on it.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use kestrel_store::{Reads, Version};
use kestrel_trie::{Hole, Key, LoosePaths, Paths};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

use crate::command::{Command, Delivery};
use crate::local::reading::{KeyGroup, Read, Reading};
use crate::local::source::{Outcome, Plan};
use crate::lookup;
use crate::overtaken::Queried;
use crate::params::load::{FEW_KEYS, PEERS_PATIENCE, WATCH};
use crate::priority::Priority;
use crate::shared::Shared;
use crate::wire::{Extent, Target};

/// What a load is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// The store.
    Reading,
    /// Peers.
    Fetching,
    /// Other loads, which are bringing some of its paths.
    Sharing,
    /// The walk that puts its proof together.
    Gathering,
}

/// One caller's wish for paths under one version.
#[derive(Clone)]
pub(crate) struct Load {
    pub shared: Arc<Shared>,
    pub commands: mpsc::UnboundedSender<Command>,
    pub version: Version,
    pub priority: Priority,
    /// No slow peer is waited for beyond this.
    pub deadline: Instant,
    /// How many keys it has asked of peers.
    pub asked: Arc<AtomicUsize>,
}

/// A load that has read what the store holds, or has found the disk too slow.
pub(crate) struct Begun {
    reading: Reading,
    /// What memory has of the version.
    known: Vec<LoosePaths>,
    /// The groups whose holes have yet to be asked for, and the answers for the others.
    unasked: Vec<Arc<KeyGroup>>,
    asked: Vec<oneshot::Receiver<Delivery>>,
    /// Whether the disk was tried, and seen to be late.
    was_late: bool,
    /// Whether it has lately lost to peers.
    doubted: bool,
}

impl Begun {
    pub fn is_read(&self) -> bool {
        self.reading.unread().next().is_none()
    }

    /// Leaves only the sorted `keys` to be finished.
    pub fn narrow(&mut self, load: &Load, keys: &[Key]) {
        self.reading = Reading::new(load.groups(keys, Reads::All), load.priority, self.doubted);
        self.unasked = self.reading.groups.to_vec();
    }

    /// What is known or has been read.
    pub fn pieces(&self) -> Vec<LoosePaths> {
        let held = self.reading.groups.iter().filter_map(|group| group.held());
        self.known.iter().cloned().chain(held.map(|held| held.paths.clone().into())).collect()
    }
}

impl Load {
    /// The paths of `keys`, and how many of them they leave unsettled. Nothing is kept in memory.
    pub async fn for_query(&self, mut keys: Vec<Key>) -> Read<(Paths, usize)> {
        let (load, count) = (self.clone(), keys.len());
        let sort = move || {
            keys.sort_unstable();
            keys.dedup();
            (load.groups(&keys, Reads::All), Arc::from(keys))
        };
        let (groups, keys) = self.compute(count, sort).await;
        let pieces = self.obtain(groups, self.tops(), |_| {}).await?;
        let (paths, unsettled) = self.gather(&keys, pieces).await;
        Ok((paths, unsettled.len()))
    }

    /// Has the paths of these `keys` kept through skips, if it has fetched any. It was their lookup after so many `tries`.
    pub fn keep(&self, keys: &[Key], tries: u32) {
        if self.asked.load(Relaxed) > 0 {
            let queried = Queried { keys: keys.to_vec(), height: self.version.height(), tries };
            let _ = self.commands.send(Command::Keep(queried));
        }
    }

    /// What is `known`, and what the store and peers add to it for `groups` by the deadline.
    pub async fn obtain(
        &self,
        groups: Arc<[Arc<KeyGroup>]>,
        known: Vec<LoosePaths>,
        enter: impl Fn(Phase),
    ) -> Read<Vec<LoosePaths>> {
        enter(Phase::Reading);
        let begun = self.begin(groups, known).await?;
        enter(Phase::Fetching);
        self.finish(begun).await
    }

    /// What the newest blocks reveal of the version, unless the store has all of it.
    pub fn tops(&self) -> Vec<LoosePaths> {
        let Shared { store, local, .. } = &*self.shared;
        if store.is_complete() {
            return Vec::new();
        }
        local.recent.lock().tops(self.target(), self.priority != Priority::Ahead)
    }

    /// [`Self::begin`] for sorted keys.
    pub async fn begin_with(&self, keys: &[Key]) -> Read<Begun> {
        self.begin(self.groups(keys, Reads::All), self.tops()).await
    }

    /// Reads `groups`, unless the disk is or becomes too slow.
    async fn begin(&self, groups: Arc<[Arc<KeyGroup>]>, known: Vec<LoosePaths>) -> Read<Begun> {
        let (mut began, Shared { local, reader, .. }) = (Instant::now(), &*self.shared);
        let plan = local.sources.lock().plan(began.into_std(), self.priority);
        let doubted = self.doubts_disk();
        let (unasked, reading) = (groups.to_vec(), Reading::new(groups, self.priority, doubted));
        let mut begun =
            Begun { reading, known, unasked, asked: Vec::new(), was_late: false, doubted };
        if plan == Plan::PeersFirst || begun.is_read() {
            return Ok(begun);
        }
        let (reading, spent) = (&begun.reading, reader.spent());
        let is_late = |began: Instant| {
            plan == Plan::DiskFirst
                && reading.progress().is_late(began.elapsed(), reader.spent().since(spent))
        };
        begun.was_late = self.unless(|| is_late(began), reading.first(reader)).await?.is_none();
        // Reading what is held of a block takes about as long as a round trip, so they overlap.
        let waiting = Instant::now();
        begun.asked.extend(self.ask_for_read(&mut begun.unasked, &mut begun.known).await);
        if !begun.was_late {
            let _first = reader.first_in_line(self.priority).await;
            began += waiting.elapsed();
            begun.was_late =
                self.unless(|| is_late(began), reading.finish(reader)).await?.is_none();
        }
        Ok(begun)
    }

    /// The result of `read`, or `None` once it `is_late`.
    async fn unless<T>(
        &self,
        is_late: impl Fn() -> bool,
        read: impl Future<Output = Read<T>>,
    ) -> Read<Option<T>> {
        let mut read = pin!(read);
        loop {
            match timeout(WATCH, &mut read).await {
                Ok(read) => return read.map(Some),
                Err(_) if self.priority == Priority::Ahead && self.shared.turns.is_hashing() => {}
                Err(_) if is_late() => return Ok(None),
                Err(_) => {}
            }
        }
    }

    /// Gets whatever was not read or not held, as far as peers deliver it by the deadline.
    pub async fn finish(&self, mut begun: Begun) -> Read<Vec<LoosePaths>> {
        begun.asked.extend(self.ask_for_read(&mut begun.unasked, &mut begun.known).await);
        let raced = if begun.is_read() { None } else { self.race(&begun).await? };
        if raced.is_none() {
            begun.asked.extend(self.ask_for_read(&mut begun.unasked, &mut begun.known).await);
        }
        let mut pieces = [begun.pieces(), raced.unwrap_or_default()].concat();
        for asked in begun.asked {
            pieces.extend(delivered(Some(asked)).await);
        }
        Ok(pieces)
    }

    /// Asks for the holes of those of the `groups` that have been read, and takes them off the list.
    /// The paths down to those holes are `known` from then on.
    async fn ask_for_read(
        &self,
        groups: &mut Vec<Arc<KeyGroup>>,
        known: &mut Vec<LoosePaths>,
    ) -> Option<oneshot::Receiver<Delivery>> {
        let read = Vec::from_iter(groups.extract_if(.., |group| group.held().is_some()));
        let held = read.iter().flat_map(|it| it.held()).filter(|held| !held.missed.is_empty());
        let keys = Vec::from_iter(held.clone().flat_map(|held| &held.missed).copied());
        let pieces = known.iter().cloned().chain(held.map(|held| held.paths.clone().into()));
        let (root, count, pieces) = (self.version.root(), keys.len(), Vec::from_iter(pieces));
        let find_holes = move || {
            let (top, missed) = Paths::gather(root, &keys, &pieces);
            (top.holes(&missed), top)
        };
        let (holes, top) = self.compute(count, find_holes).await;
        known.splice(..0, (count > 0).then(|| top.into()));
        self.ask(holes, Extent::Whole)
    }

    /// What peers deliver of `holes` by the deadline.
    pub async fn fetch(&self, holes: Vec<Hole>, extent: Extent) -> Vec<LoosePaths> {
        delivered(self.ask(holes, extent)).await
    }

    /// Races peers against the disk for the unread groups. `None` if the disk read them all first.
    async fn race(&self, begun: &Begun) -> Read<Option<Vec<LoosePaths>>> {
        let Begun { reading, was_late, doubted, .. } = begun;
        let Shared { local, reader, stats, .. } = &*self.shared;
        let (began, raced) = (Instant::now(), reading.unread().count());
        local.sources.lock().begin_race(began.into_std(), self.priority);
        stats.lock().disk_races += 1;
        let ended = |outcome| {
            let now = Instant::now().into_std();
            if let Some(term) = local.sources.lock().end_race(now, self.priority, outcome) {
                stats.lock().disk_losses += 1;
                tracing::warn!(?term, "the disk reads too slowly, so state is taken from peers");
            }
        };
        let keys = reading.unread().flat_map(|group| group.keys.iter().copied()).collect();
        let mut peers = pin!(self.fetch_below_memory(keys));
        let mut answer = None;
        if *doubted {
            answer = timeout(PEERS_PATIENCE, &mut peers).await.ok();
        }
        let (mut disk, disk_began) = (pin!(reading.finish(reader)), Instant::now());
        let answer = match answer {
            Some(answer) => answer,
            None => tokio::select! {
                biased;
                answer = peers => answer,
                read = &mut disk => {
                    let is_late = *was_late || disk_began.elapsed() > WATCH;
                    ended(if is_late { Outcome::DiskWon } else { Outcome::DiskRecovered });
                    return read.map(|()| None);
                }
            },
        };
        if answer.is_none() {
            ended(Outcome::DiskWon);
            disk.await?;
        } else if *was_late && 2 * reading.unread().count() >= raced {
            ended(Outcome::PeersWon);
        }
        Ok(answer)
    }

    /// The paths of sorted `keys` without any read of the disk. `None` unless peers deliver all.
    async fn fetch_below_memory(&self, mut keys: Vec<Key>) -> Option<Vec<LoosePaths>> {
        let version = self.version.clone();
        let top = move || {
            keys.sort();
            let top = version.paths(&keys, Reads::None);
            (top.holes(&keys), top)
        };
        let (holes, top) = self.shared.pool(self.priority).run(top).await;
        Some([vec![top.into()], self.whole(holes, Extent::Whole).await?].concat())
    }

    /// [`Self::fetch`], but `None` unless peers deliver all.
    pub async fn whole(&self, holes: Vec<Hole>, extent: Extent) -> Option<Vec<LoosePaths>> {
        if holes.is_empty() {
            return Some(Vec::new());
        }
        Some(self.ask(holes, extent)?.await.ok().filter(|delivery| delivery.whole)?.pieces)
    }

    /// Starts fetching `holes`, if there are any and there is time. The driver keeps the deadline.
    fn ask(&self, holes: Vec<Hole>, extent: Extent) -> Option<oneshot::Receiver<Delivery>> {
        if holes.is_empty() || Instant::now() >= self.deadline {
            return None;
        }
        self.asked.fetch_add(holes.iter().map(|hole| hole.keys.len()).sum(), Relaxed);
        let ((waiter, delivery), deadline) = (oneshot::channel(), self.deadline.into_std());
        let load = lookup::Load {
            waiter,
            target: self.target(),
            priority: self.priority,
            holes,
            extent,
            deadline,
        };
        self.commands.send(Command::Load(load)).ok().map(|()| delivery)
    }

    /// The paths of the sorted `keys` from `pieces`, and the keys that they do not settle.
    pub async fn gather(&self, keys: &Arc<[Key]>, pieces: Vec<LoosePaths>) -> (Paths, Vec<Key>) {
        let (root, keys) = (self.version.root(), keys.clone());
        self.compute(keys.len(), move || Paths::gather(root, &keys, &pieces)).await
    }

    /// Does `work` on so many keys, which must not wait for the disk.
    pub async fn compute<T: Send + 'static>(
        &self,
        keys: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if keys <= FEW_KEYS {
            return work();
        }
        self.shared.pool(self.priority).run(work).await
    }

    pub fn groups(&self, sorted: &[Key], reads: Reads) -> Arc<[Arc<KeyGroup>]> {
        let sorts_out = self.priority != Priority::Query && !self.shared.store.is_complete();
        KeyGroup::split(&self.version, sorted, self.doubts_disk(), sorts_out, reads)
    }

    pub fn doubts_disk(&self) -> bool {
        self.shared.local.sources.lock().doubts_disk(Instant::now().into_std(), self.priority)
    }

    pub fn target(&self) -> Target {
        Target::of(&self.version)
    }
}

async fn delivered(asked: Option<oneshot::Receiver<Delivery>>) -> Vec<LoosePaths> {
    let Some(asked) = asked else { return Vec::new() };
    asked.await.map(|delivery| delivery.pieces).unwrap_or_default()
}
