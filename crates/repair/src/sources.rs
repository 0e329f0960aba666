//! Gathers pieces from every disk in reach: the node's own, its backups, and then its peers'.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use kestrel_trie::{Fragment, Hash, NodeId, Position};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::cover::Cover;
use crate::params::{BUSY_REST, CALL_TIME, CALLS_A_PEER, SURVEY_TIME};
use crate::shared::{Call, Shared};
use crate::shelves::{Found, Scope};
use crate::wire::{MAX_REPLY_BYTES, Pieces, Reply};

/// An honest reply has more than ten bytes a node. A false one could ask for four hashes a byte.
const MAX_REPLY_NODES: usize = MAX_REPLY_BYTES / 10;

/// The disks that one roll draws on.
pub(crate) struct Sources<'a> {
    shared: &'a Shared,
    tip: u64,
    /// Those that have any piece. They are looked for only if the local disks will not do.
    peers: OnceCell<Vec<Peer>>,
    /// The highest height of a piece whose header could not be had.
    pub undated: Mutex<Option<u64>>,
}

struct Peer {
    call: Call,
    places: Semaphore,
    /// What its last reply took, and more if that was of no use. `None` once it has failed or lied.
    cost: Mutex<Option<Duration>>,
}

impl<'a> Sources<'a> {
    pub fn new(shared: &'a Shared, tip: u64) -> Self {
        Self { shared, tip, peers: OnceCell::new(), undated: Mutex::default() }
    }

    /// The same, with no peer known or ruled out.
    pub fn afresh(&self) -> Self {
        Self::new(self.shared, self.tip)
    }

    /// Whether some disk says that it has a piece of one of these `heights`.
    pub async fn offer_any(&self, heights: RangeInclusive<u64>) -> bool {
        !self.read_locally(self.any(heights.clone()), Scope::All).await.is_empty()
            || !self.survey(heights).await.is_empty()
    }

    /// Whether some disk has a piece up to `height` of keys that its own node lacks. To be busy does not count.
    pub async fn may_fill_holes(&self, height: u64) -> bool {
        let request = Pieces { tip: 0, ..self.any(0..=height) };
        if !self.read_locally(request, Scope::Unheld).await.is_empty() {
            return true;
        }
        let answers = async |peer: &Peer| {
            let found = self.ask(peer, &self.any(0..=height)).await;
            peer.cost.lock().take_if(|_| found.is_none());
            found.is_some()
        };
        let peers = self.peers.get_or_init(|| self.survey(0..=height)).await;
        FuturesUnordered::from_iter(peers.iter().map(answers)).any(std::future::ready).await
    }

    fn any(&self, heights: RangeInclusive<u64>) -> Pieces {
        Pieces { position: Position::ROOT, heights, tip: self.tip, most_leaves: 1 }
    }

    /// Adds pieces up to the last of the `good` heights, until all `wanted` keys have a copy of such a
    /// height, or the cover has too many leaves for a chunk, or every disk was asked.
    pub async fn improve(&self, cover: &mut Cover, wanted: &[Position], good: RangeInclusive<u64>) {
        let (position, most_leaves) = (cover.position, self.shared.chunk_leaves);
        let next_request = |cover: &Cover| {
            let newer = cover.heights(wanted).map_or(Some(0), |it| Some(it.first()? + 1))?;
            let request =
                Pieces { position, heights: newer..=*good.end(), tip: self.tip, most_leaves };
            (newer <= *good.start() && cover.leaves() < most_leaves).then_some(request)
        };
        let Some(request) = next_request(cover) else { return };
        for (height, fragment) in self.read_locally(request, Scope::All).await {
            cover.take(height, &fragment);
        }
        if next_request(cover).is_none() {
            return;
        }
        let mut peers =
            Vec::from_iter(self.peers.get_or_init(|| self.survey(0..=*good.end())).await);
        peers.sort_by_cached_key(|peer| *peer.cost.lock());
        for peer in peers {
            let Some(request) = next_request(cover) else { return };
            let began = Instant::now();
            let found = self.ask(peer, &request).await;
            found.iter().flatten().for_each(|(height, fragment)| _ = cover.take(*height, fragment));
            let spent = began.elapsed() + CALL_TIME * next_request(cover).is_some().into();
            let mut cost = peer.cost.lock();
            *cost = cost.and(found).map(|_| spent);
        }
    }

    /// The peers that have any piece of these `heights`, or are too busy to say.
    async fn survey(&self, heights: RangeInclusive<u64>) -> Vec<Peer> {
        let request = self.any(heights).encode();
        let (mut calls, patience) = ((self.shared.peers)(), *self.shared.survey_time.lock());
        if patience > SURVEY_TIME {
            calls.extend(self.shared.far_peers.get().into_iter().flat_map(|list| list()));
        }
        let replies = join_all(calls.iter().map(|it| timeout(patience, it(request.clone())))).await;
        let nothing = Reply::default().encode();
        let peer = |call| {
            let (places, cost) = (Semaphore::new(CALLS_A_PEER), Some(Duration::ZERO).into());
            Peer { call, places, cost }
        };
        (calls.into_iter().zip(replies))
            .filter(|(_, reply)| matches!(reply, Ok(Ok(reply)) if *reply != nothing))
            .map(|(call, _)| peer(call))
            .collect()
    }

    async fn read_locally(&self, request: Pieces, scope: Scope) -> Found {
        let Shared { shelves, worker, .. } = self.shared;
        shelves.find((request, scope), worker, |height| self.root(height)).await
    }

    /// `None` if the peer fails or lies, or has done so before.
    async fn ask(&self, peer: &Peer, request: &Pieces) -> Option<Found> {
        let _place = peer.places.acquire().await;
        peer.cost.lock().as_ref()?;
        let claims = timeout(CALL_TIME, self.claims(peer, request)).await.ok()??;
        let mut nodes = MAX_REPLY_NODES;
        let verify = move |(height, root, bytes): (u64, Hash, Bytes)| {
            let fragment =
                Fragment::verify_next(&mut &bytes[..], NodeId::root(root), nodes).ok()?;
            nodes -= fragment.root().node_count();
            Some((height, fragment))
        };
        self.shared.worker.run(move || claims.into_iter().map(verify).collect()).await
    }

    /// What a peer sends, with the root that each piece must have.
    async fn claims(&self, peer: &Peer, request: &Pieces) -> Option<Vec<(u64, Hash, Bytes)>> {
        let reply = loop {
            match (peer.call)(request.encode()).await.ok()? {
                busy if busy.is_empty() => sleep(BUSY_REST).await,
                reply => break Reply::decode(reply)?,
            }
        };
        let mut claims = Vec::new();
        for (height, bytes) in reply.0 {
            if !request.heights.contains(&height) {
                return None;
            }
            claims.extend(self.root(height).await.map(|root| (height, root, bytes)));
        }
        Some(claims)
    }

    async fn root(&self, height: u64) -> Option<Hash> {
        let root = timeout(CALL_TIME, self.shared.blocks.root(height)).await.ok().flatten();
        if root.is_none() {
            let mut undated = self.undated.lock();
            *undated = (*undated).max(Some(height));
        }
        root
    }
}
