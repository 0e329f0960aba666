//! Finding partners, and sending them tails.
//!
//! A partner asks for keys that this node has read or is about to need. So they come from memory, or are read
//! now and kept. What callers can make it send or read is bounded by the keys of the blocks that it executes.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use kestrel_limit::{FairShare, Quota};
use kestrel_trie::Key;
use kestrel_work::finished;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, timeout};

use crate::local::Holder;
use crate::local::reading::Reading;
use crate::params::share::{
    AS_NEAR, BURST, FARTHEST, LEAST_CHARGED_KEYS, LEAST_PACE, LOOK_AGAIN, MOST_CANDIDATES,
    MOST_SETS, READ_FOR_OTHERS, SENT, TICK,
};
use crate::partners::{Call, Partner};
use crate::priority::Priority;
use crate::shared::Shared;
use crate::tails::{MAX_REPLY_BYTES, MAX_REQUEST_BYTES, Reply, Request};
use crate::{Lane, Syncer, Transport};

/// Lets a complete node [share its reads](Self::start) with near ones. Clones share one budget.
#[derive(Clone)]
pub struct Lender {
    syncer: Syncer,
    /// For the keys that it sends, and for those that it reads before it needs them.
    budgets: Arc<[Mutex<FairShare<u64>>; 2]>,
    #[cfg(feature = "adversary")]
    misbehave: crate::Misbehave,
}

impl Lender {
    /// No honest request is longer.
    pub const MAX_REQUEST_BYTES: usize = MAX_REQUEST_BYTES;
    /// No honest reply is longer.
    pub const MAX_REPLY_BYTES: usize = MAX_REPLY_BYTES;

    /// From now on, while its state is large and its blocks are, `syncer` divides their reading with the nearest
    /// peers of `transport` that do the same. Their requests go to [`Self::handle`].
    pub fn start(syncer: &Syncer, transport: impl Transport) -> Self {
        tokio::spawn(keep_partners(Arc::downgrade(&syncer.shared), Arc::new(transport)));
        let budget = || FairShare::new(Quota { burst: BURST, ceiling: 2 * BURST }).into();
        Self {
            syncer: syncer.clone(),
            budgets: Arc::new([budget(), budget()]),
            #[cfg(feature = "adversary")]
            misbehave: Default::default(),
        }
    }

    /// Answers one request of a `caller` that has shown who it is.
    pub async fn handle(&self, caller: impl Hash, request: Bytes) -> Bytes {
        let asked = request.len();
        let Some(request) = Request::decode(&request) else { return Bytes::new() };
        let (began, caller) =
            (Instant::now(), BuildHasherDefault::<DefaultHasher>::new().hash_one(caller));
        let tails = self.tails(caller, &request);
        #[cfg(feature = "adversary")]
        let tails = self.spoil(&request, tails);
        let tails = tails.await.unwrap_or_default();
        let offer = self.syncer.shared.partners.lock().offer;
        self.syncer.shared.stats.lock().sharing.add(0, tails.len(), asked);
        Reply { offer, took: began.elapsed(), tails }.encode()
    }

    async fn tails(&self, caller: u64, request: &Request) -> Option<Bytes> {
        let shared = &self.syncer.shared;
        let (ranges, share, pace) = {
            let partners = shared.partners.lock();
            (partners.offer.with(partners.offered), partners.offer.share(), partners.pace(now()))
        };
        // After a pause it may be next to nothing, and one request would be charged for days.
        let pace = pace.max(LEAST_PACE / 4.0);
        let keys = Vec::from_iter(request.keys.iter().filter(|it| ranges.covers(it)).copied());
        let may = |budget: usize, rate: f64, keys: usize| {
            let mut budget = self.budgets[budget].lock();
            let cost = Duration::try_from_secs_f64(keys.max(LEAST_CHARGED_KEYS) as f64 / rate);
            let cost = cost.ok().filter(|_| budget.admits(now(), caller, Duration::ZERO));
            cost.map(|cost| budget.charge(now(), caller, cost, 1)).is_some()
        };
        (!keys.is_empty() && shared.may_share() && may(0, SENT * pace, keys.len())).then_some(())?;

        let pool = shared.pool(Priority::Ahead);
        let search = |keys| {
            let local = shared.local.clone();
            pool.run(move || local.holders(keys))
        };
        let (mut holders, mut rest) = search(keys).await;
        if !rest.is_empty()
            && shared.local.sets() < MOST_SETS
            && may(1, READ_FOR_OTHERS * share * pace, rest.len())
        {
            // This node's own loads count on it, even if the caller hangs up.
            let (syncer, keys) = (self.syncer.clone(), rest.clone());
            finished(tokio::spawn(async move { syncer.read_for_partner(keys).await })).await;
        }
        // Its own load of the rest may be about to begin.
        for pause in LOOK_AGAIN.into_iter().map(Duration::from_millis) {
            if rest.is_empty() {
                break;
            } else if !pause.is_zero() {
                sleep(pause).await;
            }
            let found;
            (found, rest) = search(rest).await;
            holders.extend(found);
        }
        let groups = holders.iter().filter_map(|(_, holder)| holder.group().cloned()).collect();
        Reading::new(groups, Priority::Ahead, false).finish(&shared.reader).await.ok()?;
        let request = request.clone();
        Some(pool.run(move || encode(&request, &holders)).await)
    }

    /// Has it spoil its replies.
    #[cfg(feature = "adversary")]
    #[must_use]
    pub fn misbehaving(self, misbehave: crate::Misbehave) -> Self {
        Self { misbehave, ..self }
    }

    /// Its offers stay true, to draw requests.
    #[cfg(feature = "adversary")]
    async fn spoil(
        &self,
        request: &Request,
        honest: impl Future<Output = Option<Bytes>>,
    ) -> Option<Bytes> {
        use crate::Spoil::*;
        use crate::params::share::PATIENCE;
        let crate::Misbehave { modes, share, seed } = &self.misbehave;
        let Some(first) = request.keys.first() else { return honest.await };
        let mut rng = ChaCha8Rng::seed_from_u64(seed ^ first.start());
        let spoil = rand::seq::IndexedRandom::choose(&modes[..], &mut rng);
        match spoil.filter(|_| rng.random_bool(*share)) {
            None => honest.await,
            Some(Stall) => std::future::pending().await,
            Some(Drip) => tokio::join!(honest, sleep(3 * PATIENCE)).0,
            Some(Lure) => tokio::join!(honest, sleep(PATIENCE.mul_f64(0.9))).0,
            Some(Missing | Busy | Tease) => None,
            Some(Omit) => Some(vec![crate::wire::NOT_HELD; request.keys.len()].into()),
            Some(Junk) => {
                let leaf = |key: &Key| {
                    let leaf =
                        kestrel_trie::Leaf { key: *key, value: kestrel_trie::Value::new(&[])? };
                    let position = kestrel_trie::Position::of(key, request.depth);
                    Some(kestrel_trie::Fragment::from_leaves(position, &[leaf]).ok()?.encode())
                };
                Some(request.keys.iter().filter_map(leaf).flatten().collect())
            }
            Some(Corrupt) => {
                let mut bytes = Vec::from(honest.await?);
                let at = rng.random_range(0..bytes.len());
                bytes[at] ^= 1;
                Some(bytes.into())
            }
        }
    }
}

fn encode(request: &Request, holders: &[(Vec<Key>, Holder)]) -> Bytes {
    let mut keys = Vec::from_iter(request.keys.iter().map(|key| (*key, None)));
    let starts = Vec::from_iter(request.keys.iter().map(Key::start));
    for (held, holder) in holders {
        let places = held.iter().filter_map(|key| starts.binary_search(&key.start()).ok());
        places.for_each(|at| keys[at].1 = holder.paths());
    }
    request.encode_tails(&keys)
}

/// Hears the offers of the nearest peers, and answers them with this node's. While its blocks or its cells
/// are small, it sends nothing.
async fn keep_partners<T: Transport>(shared: Weak<Shared>, transport: Arc<T>) {
    let Some(seed) = shared.upgrade().map(|it| it.seed) else { return };
    let (mut rng, mut known) = (ChaCha8Rng::seed_from_u64(!seed), BTreeMap::new());
    loop {
        // Nodes that chose at the same moment would all move to the same ranges.
        sleep(TICK.mul_f64(rng.random_range(0.5..1.5))).await;
        let Some(shared) = shared.upgrade() else { return };
        let is_worth_it = shared.partners.lock().has_large_blocks(now()) && shared.may_share();
        let head = shared.store.head().filter(|_| is_worth_it);
        let depth = shared.pool(Priority::Ahead).run(|| head?.depth_of_tails()).await;
        let depth = depth.filter(|depth| *depth <= 64);

        let mut peers = transport.peers();
        known.retain(|peer, _| peers.iter().any(|it| it.peer == *peer));
        peers.retain(|it| depth.is_some() && it.round_trip.is_some_and(|it| it <= FARTHEST));
        peers.sort_by_key(|it| it.round_trip);
        let candidates = Vec::from_iter(peers.into_iter().take(MOST_CANDIDATES).map(|contact| {
            let new = || Partner::new(call(transport.clone(), contact.peer.clone()), rng.random());
            let partner: &Arc<Partner> = known.entry(contact.peer.clone()).or_insert_with(new);
            partner.record.lock().round_trip = contact.round_trip.unwrap_or(FARTHEST);
            partner.clone()
        }));
        let probe =
            |it: Arc<Partner>| tokio::spawn(async move { it.call(&Request::default()).await });
        let probes = Vec::from_iter(candidates.iter().cloned().map(probe));
        // To wait for the silent would make the others' offers old.
        let farthest = candidates.iter().map(|it| it.round_trip()).max().unwrap_or_default();
        let _ = timeout(farthest + AS_NEAR, join_all(probes)).await;

        let mut partners = shared.partners.lock();
        (partners.depth, partners.candidates) = (depth, candidates);
        partners.choose_offer(now(), seed);
        if partners.offer != partners.offered {
            tracing::debug!(offer = format!("{:024b}", partners.offer.0), "offers other ranges");
        }
    }
}

fn call<T: Transport>(transport: Arc<T>, peer: T::Peer) -> Call {
    Box::new(move |request, max_reply| {
        let (transport, peer) = (transport.clone(), peer.clone());
        async move { transport.call(&peer, Lane::Urgent, request, max_reply).await }.boxed()
    })
}

fn now() -> std::time::Instant {
    Instant::now().into_std()
}
