//! How a set of keys becomes a verified proof.
//!
//! Each key's path comes from the first of these that has it:
//!
//! 1. Memory (`local::recent`), or another load that is under way (`local`).
//! 2. The store (`local::reading`), unless its disk would be late (`local::source`).
//! 3. Peers, which are asked for the rest of each path in one round trip (`lookup`).
//!
//! One walk then gathers the proof from all those pieces.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use kestrel_store::{Reads, Version};
use kestrel_trie::{Fragment, Hole, Key, NodeId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::command::{Command, Delivery};
use crate::local::Needs;
use crate::local::prefixes::Prefixes;
use crate::local::reading::{KeyGroup, Read, Reading};
use crate::local::source::{Outcome, Plan};
use crate::lookup;
use crate::params::load::{AHEAD_IN_TIME, FEW_KEYS, PEERS_PATIENCE, WATCH};
use crate::priority::Priority;
use crate::shared::Shared;
use crate::wire::Target;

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

/// Verified fragments, in the batches in which they came.
pub(crate) struct Pieces {
    read: Vec<Arc<Fragment>>,
    fetched: Vec<Arc<Vec<Fragment>>>,
}

impl Pieces {
    pub fn all(&self) -> Vec<&Fragment> {
        let fetched = self.fetched.iter().flat_map(|batch| batch.iter());
        self.read.iter().map(Arc::as_ref).chain(fetched).collect()
    }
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
        self.reading = Reading::new(load.groups(keys), load.priority, self.doubted);
        self.unasked = self.reading.groups.to_vec();
    }

    /// What has been read.
    pub fn pieces(&self) -> Pieces {
        let held = self.reading.groups.iter().filter_map(|group| group.held());
        Pieces { read: held.map(|held| held.paths.clone()).collect(), fetched: Vec::new() }
    }
}

impl Load {
    /// The least proof of `keys`, and how many of them it leaves unsettled. Calls `enter` as each
    /// phase begins. Unless it `needs_proof`, that lacks the keys whose paths are kept as they were read.
    pub async fn run(
        &self,
        mut keys: Vec<Key>,
        needs_proof: bool,
        enter: impl Fn(Phase),
    ) -> Read<(Arc<Fragment>, usize)> {
        let (began, local, target) = (Instant::now(), &self.shared.local, self.target());
        let load = self.clone();
        let (keys, needs, groups, _announced) = self
            .compute(keys.len(), move || {
                keys.sort_unstable();
                keys.dedup();
                let (mut needs, announced) = load.shared.local.begin(target, &keys, load.priority);
                // What another load is bringing will be in memory, and need not be there twice.
                if load.priority == Priority::Ahead {
                    let awaited = std::mem::take(&mut needs.awaited);
                    keys.retain(|key| awaited.binary_search(key).is_err());
                }
                let groups = load.groups_for(&needs.keys, load.first_reads());
                announced.iter().for_each(|it| it.share(&groups));
                (Arc::<[Key]>::from(keys), needs, groups, announced)
            })
            .await;
        let is_kept = self.priority != Priority::Query && !keys.is_empty();
        let Needs { keys: lacking, kept, awaited, others, their_groups } = needs;

        let others = others.into_iter().map(|mut load| async move { load.changed().await });
        let others = async {
            tokio::select! {
                biased;
                _ = join_all(others) => Vec::new(),
                paths = self.take_over(their_groups) => paths,
            }
        };
        let obtain = async |groups, then| {
            enter(Phase::Reading);
            let begun = self.begin(groups).await?;
            enter(Phase::Fetching);
            self.finish(begun).await.inspect(|_| enter(then))
        };
        let own = obtain(groups.clone(), Phase::Sharing);
        let waiting =
            (self.priority == Priority::Witness).then(|| self.shared.turns.wait_for_paths());
        let (pieces, theirs) = tokio::join!(biased; own, timeout_at(self.deadline, others));
        drop(waiting);
        enter(Phase::Gathering);
        let (mut pieces, obtained) = (pieces?, began.elapsed());
        pieces.read.extend(kept.into_iter().chain(theirs.unwrap_or_default()));
        let waited_for = awaited.len();
        let (whole, to_gather) =
            if needs_proof { (Vec::new(), keys.clone()) } else { set_apart(&groups, &keys) };
        let (mut proof, mut unsettled) = self.gather(&to_gather, pieces, awaited).await;

        // Memory or another load may have had less than it seemed, or the reading has met damage or skipped cells.
        let may_settle = Instant::now() < self.deadline
            || lacking.len() < keys.len()
            || self.first_reads() != Reads::All;
        let again = if may_settle { unsettled.len() } else { 0 };
        if again > 0 {
            let mut pieces = obtain(self.groups(&unsettled), Phase::Gathering).await?;
            pieces.read.push(proof);
            (proof, unsettled) = self.gather(&to_gather, pieces, Vec::new()).await;
        }
        if self.priority == Priority::Ahead && !local.store.is_complete() {
            // These are the first to feel the fill, a second before a vote would.
            let pressure = obtained.div_duration_f64(AHEAD_IN_TIME).min(1.0);
            self.shared.turns.report_pressure(pressure);
        }
        if is_kept {
            let settled = keys.iter().filter(|key| unsettled.binary_search(key).is_err());
            let settled = Prefixes::of(settled);
            let paths = whole.into_iter().chain([proof.clone()]).collect();
            local.recent.lock().add_paths(target.height, settled, paths);
            tracing::debug!(
                height = target.height, priority = ?self.priority, keys = keys.len(),
                lacking = lacking.len(), awaited = waited_for, again, ?obtained, took = ?began.elapsed(),
                "loaded paths"
            );
        }
        Ok((proof, unsettled.len()))
    }

    /// Reads, on a block's own threads, the `groups` of the loads that it waits for. Their threads give
    /// way to most other work, and on a busy core take several times as long.
    ///
    /// Returns the paths if the store had them all. Otherwise it never ends, since those loads are
    /// already asking peers for the rest. If peers are slow, the cells that were skipped are read too.
    async fn take_over(&self, groups: Vec<Arc<KeyGroup>>) -> Vec<Arc<Fragment>> {
        if self.priority == Priority::Witness && !groups.is_empty() && !self.doubts_disk() {
            let reading = Reading::new(groups.into(), self.priority, false);
            // A group keeps its error for the load that it belongs to.
            let _ = reading.finish(&self.shared.reader).await;
            if let Some(paths) = reading.groups.iter().map(|group| group.whole()).collect() {
                return paths;
            }
            sleep(PEERS_PATIENCE).await;
            if let Some(paths) = self.read_skipped(&reading.groups).await {
                return paths;
            }
        }
        std::future::pending().await
    }

    /// The paths of `groups`, with no cell skipped. It gives up at the first that needs a peer after all.
    async fn read_skipped(&self, groups: &[Arc<KeyGroup>]) -> Option<Vec<Arc<Fragment>>> {
        let mut paths = Vec::from_iter(groups.iter().filter_map(|group| group.whole()));
        for group in groups.iter().filter(|group| group.whole().is_none()) {
            let again = Reading::new(self.groups(&group.keys), self.priority, false);
            again.finish(&self.shared.reader).await.ok()?;
            for group in again.groups.iter() {
                paths.push(group.whole()?);
            }
        }
        Some(paths)
    }

    /// [`Self::begin`] for sorted keys.
    pub async fn begin_with(&self, keys: &[Key]) -> Read<Begun> {
        self.begin(self.groups(keys)).await
    }

    /// Reads `groups`, unless the disk is or becomes too slow.
    async fn begin(&self, groups: Arc<[Arc<KeyGroup>]>) -> Read<Begun> {
        let (mut began, Shared { local, reader, .. }) = (Instant::now(), &*self.shared);
        let plan = local.sources.lock().plan(began.into_std(), self.priority);
        let doubted = self.doubts_disk();
        let (unasked, reading) = (groups.to_vec(), Reading::new(groups, self.priority, doubted));
        let mut begun = Begun { reading, unasked, asked: Vec::new(), was_late: false, doubted };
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
        begun.asked.extend(self.ask_for_read(&mut begun.unasked));
        if !begun.was_late {
            let waiting = Instant::now();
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
    pub async fn finish(&self, mut begun: Begun) -> Read<Pieces> {
        begun.asked.extend(self.ask_for_read(&mut begun.unasked));
        let raced = if begun.is_read() { None } else { self.race(&begun).await? };
        let mut pieces = begun.pieces();
        if let Some(raced) = raced {
            pieces.read.extend(raced.read);
            pieces.fetched.extend(raced.fetched);
        } else {
            begun.asked.extend(self.ask_for_read(&mut begun.unasked));
        }
        for asked in begun.asked {
            pieces.fetched.extend(self.delivered(Some(asked)).await);
        }
        Ok(pieces)
    }

    /// Asks for the holes of those of the `groups` that have been read, and takes them off the list.
    fn ask_for_read(&self, groups: &mut Vec<Arc<KeyGroup>>) -> Option<oneshot::Receiver<Delivery>> {
        let mut holes = Vec::new();
        groups.retain(|group| {
            group.held().map(|held| holes.extend_from_slice(&held.holes)).is_none()
        });
        holes.sort_by_key(|hole| hole.id.position);
        self.ask(holes)
    }

    /// What peers deliver of `holes` by the deadline.
    pub async fn fetch(&self, holes: Vec<Hole>) -> Pieces {
        Pieces { read: Vec::new(), fetched: Vec::from_iter(self.delivered(self.ask(holes)).await) }
    }

    async fn delivered(
        &self,
        asked: Option<oneshot::Receiver<Delivery>>,
    ) -> Option<Arc<Vec<Fragment>>> {
        Some(asked?.await.ok()?.pieces)
    }

    /// Races peers against the disk for the unread groups. `None` if the disk read them all first.
    async fn race(&self, Begun { reading, was_late, doubted, .. }: &Begun) -> Read<Option<Pieces>> {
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
    async fn fetch_below_memory(&self, keys: Vec<Key>) -> Option<Pieces> {
        let version = self.version.clone();
        let top = move || {
            let top = version.prove_with(&keys, Reads::None);
            (top.holes(&keys), top)
        };
        let (holes, top) = self.shared.pool(self.priority).run(top).await;
        let mut pieces = Pieces { read: vec![top.into()], fetched: Vec::new() };
        if !holes.is_empty() {
            let delivery = self.ask(holes)?.await.ok().filter(|delivery| delivery.whole)?;
            pieces.fetched.push(delivery.pieces);
        }
        Some(pieces)
    }

    /// Starts fetching `holes`, if there are any and there is time. The driver keeps the deadline.
    fn ask(&self, holes: Vec<Hole>) -> Option<oneshot::Receiver<Delivery>> {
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
            deadline,
        };
        self.commands.send(Command::Load(load)).ok().map(|()| delivery)
    }

    /// The proof from `pieces` and from what other loads have brought for the `awaited` keys, and
    /// the keys that it does not settle.
    async fn gather(
        &self,
        keys: &Arc<[Key]>,
        mut pieces: Pieces,
        awaited: Vec<Key>,
    ) -> (Arc<Fragment>, Vec<Key>) {
        let (shared, target, keys) = (self.shared.clone(), self.target(), keys.clone());
        self.compute(keys.len(), move || {
            for piece in shared.local.kept(target, &awaited) {
                if !pieces.read.iter().any(|known| Arc::ptr_eq(known, &piece)) {
                    pieces.read.push(piece);
                }
            }
            let (proof, unsettled) =
                Fragment::gather_or_miss(NodeId::root(target.root), &keys, &pieces.all());
            (proof.into(), unsettled)
        })
        .await
    }

    /// Does `work` on so many keys, which must not wait for the disk.
    async fn compute<T: Send + 'static>(
        &self,
        keys: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if keys <= FEW_KEYS {
            return work();
        }
        self.shared.pool(self.priority).run(work).await
    }

    fn groups(&self, sorted: &[Key]) -> Arc<[Arc<KeyGroup>]> {
        self.groups_for(sorted, Reads::All)
    }

    /// Only a load ahead has the time to ask peers for a path that the store might have had.
    fn first_reads(&self) -> Reads {
        if self.priority == Priority::Ahead { Reads::Promising } else { Reads::All }
    }

    fn groups_for(&self, sorted: &[Key], reads: Reads) -> Arc<[Arc<KeyGroup>]> {
        let sorts_out = self.priority != Priority::Query && !self.shared.store.is_complete();
        KeyGroup::split(&self.version, sorted, self.doubts_disk(), sorts_out, reads)
    }

    fn doubts_disk(&self) -> bool {
        self.shared.local.sources.lock().doubts_disk(Instant::now().into_std(), self.priority)
    }

    fn target(&self) -> Target {
        Target::of(&self.version)
    }
}

/// The paths of the `groups` that were read without a hole, and the rest of the sorted `keys`.
fn set_apart(groups: &[Arc<KeyGroup>], keys: &[Key]) -> (Vec<Arc<Fragment>>, Arc<[Key]>) {
    let (mut paths, mut settled) = (Vec::new(), Vec::<&Key>::new());
    for (group, whole) in groups.iter().filter_map(|group| Some((group, group.whole()?))) {
        paths.push(whole);
        settled.extend(&group.keys);
    }
    settled.sort();
    let mut settled = settled.into_iter().peekable();
    (paths, keys.iter().filter(|key| settled.next_if_eq(key).is_none()).copied().collect())
}
