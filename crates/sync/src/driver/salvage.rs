//! Filling holes that no peer holds, from the leaves that the disks have there but cannot confirm.
//!
//! A store that has lost some of its log still has most of the leaves below the resulting holes. It
//! cannot tell which are out of date, so it counts none. Other stores have lost other changes. Keys
//! are never deleted, so the most recent value of each key on any disk gives the subtree, if every
//! last change is left somewhere. The hole's hash says whether that is so, and nothing else is stored.
//!
//! A small hole is stored whole. A large one is hashed a chunk at a time, and only its top is stored.
//! That leaves smaller holes whose hashes are known, in the chunks where this store is wrong.
//!
//! One false leaf spoils a hole, and the hash does not tell whose it was. So smaller groups of peers
//! are tried next, drawn at random from those that had anything to add.
//!
//! Peers that are still filling hold whole runs of holes, and each of them would send all the leaves.
//! So a peer that has helped with one small hole is first asked alone for the next.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use kestrel_store::{Error, Store};
use kestrel_trie::{Fragment, Fringe, Hash, Key, Leaf, NodeId, Position};
use kestrel_work::busy_time;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout};

use super::tasks::Remote;
use crate::Transport;
use crate::check::{self, Failure};
use crate::command::Recency;
use crate::params::salvage::{
    CHUNK_BYTES, CHUNK_LEAVES, DIGESTS, GROUPS, PATIENCE, RETRY, TOP_LEVELS,
};
use crate::shared::Shared;
use crate::wire::{Digest, Purpose, Refusal, Request};

/// Peers, by their places in the list.
type Group = BTreeSet<usize>;

/// One attempt at every hole.
pub(super) struct Salvage<T: Transport> {
    shared: Arc<Shared>,
    peers: Vec<Remote<T>>,
    /// Those that have not failed to answer.
    alive: Group,
    /// Those that have added a leaf to this hole.
    sources: Group,
    /// The last smaller group whose leaves were right.
    proven: Option<Group>,
    /// A peer that added a leaf to the last hole, if that was stored.
    favourite: Option<usize>,
    recency: Recency,
    /// No chunk lies higher. This store may have nothing where its peers have much.
    least_depth: usize,
    rng: ChaCha8Rng,
}

impl<T: Transport> Salvage<T> {
    pub fn new(shared: Arc<Shared>, peers: Vec<Remote<T>>, recency: Recency, seed: u64) -> Self {
        let least_depth = (shared.store.stats().head_bytes / CHUNK_BYTES).max(1).ilog2() as usize;
        let (alive, sources, proven) = ((0..peers.len()).collect(), Group::new(), None);
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { shared, peers, alive, sources, proven, favourite: None, recency, least_depth, rng }
    }

    /// Goes once round the keys from a random place, so that an attempt that is cut short does not
    /// always leave out the same holes.
    pub async fn run(mut self) -> Result<usize, Error> {
        let start = Position::of(&Key(self.rng.random()), Position::MAX_DEPTH);
        let (mut salvaged, mut tried) = (0, None);
        for (first, end) in [(start, None), (Position::ROOT, Some(start))] {
            let mut from = Some(first);
            while let Some(at) = from.filter(|_| !self.alive.is_empty()) {
                let list = move |store: &Store| store.missing(at, Position::MAX_DEPTH, 1);
                let hole = self.on_worker(list).await?.and_then(|it| it.subtrees.first().copied());
                let is_due = |hole: &NodeId| end.is_none_or(|end| !reaches(hole.position, end));
                let Some(hole) = hole.filter(is_due) else { break };
                let is_new = tried.replace(hole) != Some(hole);
                if is_new && self.salvage(hole).await? {
                    (salvaged, from) = (salvaged + 1, Some(hole.position));
                } else {
                    from = hole.position.next();
                }
            }
        }
        Ok(salvaged)
    }

    /// Returns whether it stored anything.
    async fn salvage(&mut self, hole: NodeId) -> Result<bool, Error> {
        // For a large hole, a further try could take longer than the attempt may.
        let is_small = hole.position.depth() >= self.least_depth;
        if let Some(peer) = self.favourite.take().filter(|_| is_small)
            && self.try_group(hole, &Group::from([peer])).await?
        {
            self.favourite = Some(peer);
            return Ok(true);
        }
        self.sources.clear();
        if self.try_group(hole, &self.alive.clone()).await? {
            self.favourite = self.sources.iter().copied().choose(&mut self.rng);
            return Ok(true);
        }
        for group in self.smaller_groups() {
            if self.try_group(hole, &group).await? {
                self.proven = Some(group);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Groups that leave out some of the sources. Small ones are the likelier, since few disks are
    /// mostly enough, and any may lie.
    fn smaller_groups(&mut self) -> Vec<Group> {
        let sources = Vec::from_iter(self.sources.iter().copied());
        if sources.is_empty() {
            return Vec::new();
        }
        let mut groups = Vec::from_iter(self.proven.clone());
        for _ in 0..4 * GROUPS {
            let most = self.rng.random_range(0..sources.len());
            let size = self.rng.random_range(0..=most);
            let group = sources.sample(&mut self.rng, size).copied().collect();
            if groups.len() < GROUPS && !groups.contains(&group) {
                groups.push(group);
            }
        }
        groups
    }

    async fn try_group(&mut self, hole: NodeId, group: &Group) -> Result<bool, Error> {
        let guess = self.guess(hole.position, TOP_LEVELS, group).await?;
        let Some(piece) = guess.filter(|guess| guess.id() == hole) else { return Ok(false) };
        self.on_worker(move |store| store.import(&[piece])).await.map(|()| true)
    }

    /// What this store and the `group` together have at `position`: all of it if that is one chunk,
    /// and else so many `levels`. `None` if their leaves cannot be right.
    async fn guess(
        &mut self,
        position: Position,
        levels: usize,
        group: &Group,
    ) -> Result<Option<Fragment>, Error> {
        let read = move |store: &Store| match store.head().and_then(|it| it.region(position)) {
            Some(region) => region.leaves(&[position], CHUNK_LEAVES),
            None => Ok(Some(Vec::new())),
        };
        if position.depth() >= self.least_depth
            && let Some(own) = self.on_worker(read).await?
        {
            return Ok(self.chunk(position, own, group).await);
        }
        let mut stubs = Vec::new();
        for child in <[_; 2]>::from(position.children()) {
            let below = Box::pin(self.guess(child, levels.saturating_sub(1), group)).await?;
            let Some(below) = below else { return Ok(None) };
            match below.stubs() {
                lower if levels > 1 && !lower.is_empty() => stubs.extend(lower),
                _ => stubs.extend(Some(below.id()).filter(|id| id.hash != Hash::EMPTY)),
            }
        }
        Ok(Fragment::from_fringe(position, Fringe { leaves: &[], stubs: &stubs }))
    }

    async fn chunk(
        &mut self,
        position: Position,
        own: Vec<Leaf>,
        group: &Group,
    ) -> Option<Fragment> {
        let mut asked = Vec::from_iter(group.intersection(&self.alive).copied());
        let mut offers: Vec<(usize, Vec<Leaf>)> = Vec::new();
        for _ in 0..DIGESTS {
            let salt = self.rng.random();
            let replies = asked.iter().map(|peer| {
                // Only what this peer has sent is left out, so that it still counts as a source.
                let sent = offers.iter().filter(|(from, _)| from == peer).flat_map(|it| &it.1);
                let digest = Digest::new(salt, &Vec::from_iter(own.iter().chain(sent).copied()));
                ask(&self.peers[*peer], Request::Remains { position, digest }, position)
            });
            let replies = join_all(replies).await;
            for (peer, reply) in std::mem::take(&mut asked).into_iter().zip(replies) {
                match reply {
                    Ok(leaves) if !leaves.is_empty() => {
                        asked.push(peer);
                        offers.push((peer, leaves));
                    }
                    Ok(_) | Err(Failure::Refused(Refusal::NotHeld)) => {}
                    Err(_) => _ = self.alive.remove(&peer),
                }
            }
        }
        let recency = self.recency;
        let (leaves, sources) = self.on_worker(move |_| pooled(own, offers, recency)).await;
        self.sources.extend(sources);
        self.on_worker(move |_| check::guess(&leaves, position)).await
    }

    /// It takes its turns as a part of the fill.
    async fn on_worker<V: Send + 'static>(
        &self,
        work: impl FnOnce(&Store) -> V + Send + 'static,
    ) -> V {
        let shared = self.shared.clone();
        let timed = move || {
            let began = shared.workers.time(busy_time);
            (work(&shared.store), shared.workers.time(busy_time).saturating_sub(began))
        };
        let turn = self.shared.fill.turn().await;
        let (value, took) = self.shared.workers.run(Purpose::Fill, timed).await;
        turn.charge(took);
        value
    }
}

/// Whether `position` lies above `end` or after it.
fn reaches(position: Position, end: Position) -> bool {
    position >= end || position.contains(&end)
}

async fn ask<T: Transport>(
    peer: &Remote<T>,
    request: Request,
    position: Position,
) -> Result<Vec<Leaf>, Failure> {
    let patiently = async {
        loop {
            match check::remains(peer.ask(&request).await?.body, position) {
                Err(Failure::Refused(Refusal::Busy { retry_after })) => {
                    sleep(retry_after.max(RETRY)).await;
                }
                outcome => return outcome,
            }
        }
    };
    peer.counted(timeout(PATIENCE, patiently).await.unwrap_or(Err(Failure::TimedOut)))
}

/// The most recent leaf of each key, in order, and the peers that offered any beyond the `own`.
fn pooled(own: Vec<Leaf>, offers: Vec<(usize, Vec<Leaf>)>, recency: Recency) -> (Vec<Leaf>, Group) {
    let is_news = |leaf: &Leaf| match own.binary_search_by_key(&leaf.key, |it| it.key) {
        Ok(at) => recency(&leaf.value) > recency(&own[at].value),
        Err(_) => true,
    };
    let (mut leaves, mut sources) = (own.clone(), Group::new());
    for (peer, mut offer) in offers {
        offer.retain(is_news);
        sources.extend((!offer.is_empty()).then_some(peer));
        leaves.extend(offer);
    }
    leaves
        .sort_by(|a, b| a.key.cmp(&b.key).then_with(|| recency(&b.value).cmp(&recency(&a.value))));
    leaves.dedup_by_key(|leaf| leaf.key);
    (leaves, sources)
}
