//! Clients' queries for single keys, answered in batches.
//!
//! A query costs little, but handing it to a thread, asking a peer and waking for the reply cost a
//! lot. So all that wait share one walk of the store, one request and one proof. A held key never
//! waits for a peer because its neighbour does, and a lone query waits for nothing.

use std::cell::LazyCell;
use std::pin::pin;
use std::sync::Arc;

use kestrel_limit::{ConcurrencyLimiter, Permit, Ties};
use kestrel_store::Version;
use kestrel_trie::{Fragment, Key, Lookup, LoosePaths, Paths};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::local::reading::Read;
use crate::params::lookup::LAST_CALL;
use crate::params::queries::{
    FULL_BATCH, GATHER_A_KEY, LONGEST_GATHER, MAX_BATCH, MAX_FETCHES, MAX_WAITING,
};
use crate::wire::Extent;
use crate::{Asker, Priority, Syncer, Unavailable};

/// Answers clients. It stops with its last clone.
#[derive(Clone)]
pub struct Queries {
    waiting: mpsc::UnboundedSender<Query>,
    places: ConcurrencyLimiter<Asker>,
}

struct Query {
    version: Version,
    key: Key,
    asker: Asker,
    /// Until its batch begins.
    place: Option<Permit<Asker>>,
    deadline: Instant,
    reply: oneshot::Sender<Result<Arc<Fragment>, Unavailable>>,
}

impl Queries {
    /// Starts on `runtime`. If that is the callers' own, a query wakes no other thread by itself.
    pub fn spawn(syncer: Syncer, runtime: &Handle) -> Self {
        let (waiting, inbox) = mpsc::unbounded_channel();
        let fetches = ConcurrencyLimiter::new(MAX_FETCHES, Ties::RefuseNewcomer);
        runtime.spawn(Batches { syncer, fetches }.run(inbox));
        Self { waiting, places: ConcurrencyLimiter::new(MAX_WAITING, Ties::RefuseNewcomer) }
    }

    /// A proof under `version` that settles `key`, and may hold other callers' keys too.
    ///
    /// What the store holds is read from it, or taken from peers if the disk is too slow. In a flood it is refused.
    pub async fn get(
        &self,
        version: Version,
        key: Key,
        asker: Asker,
        deadline: Instant,
    ) -> Result<Arc<Fragment>, Unavailable> {
        let (reply, answer) = oneshot::channel();
        let place = Some(self.places.acquire(asker, 1, ()).ok_or(Unavailable::Overloaded)?);
        let _ = self.waiting.send(Query { version, key, asker, place, deadline, reply });
        answer.await.unwrap_or(Err(Unavailable::Overloaded))
    }
}

struct Batches {
    syncer: Syncer,
    /// A batch counts against that one of its askers who has the fewest.
    fetches: ConcurrencyLimiter<Asker, oneshot::Sender<()>>,
}

impl Batches {
    async fn run(self, mut inbox: mpsc::UnboundedReceiver<Query>) {
        let (mut waiting, mut due) = (Vec::new(), Instant::now());
        while inbox.recv_many(&mut waiting, MAX_BATCH).await > 0 {
            if due > Instant::now() {
                let fill_up = async {
                    while waiting.len() < FULL_BATCH {
                        if inbox.recv_many(&mut waiting, FULL_BATCH).await == 0 {
                            break;
                        }
                    }
                };
                let _ = timeout_at(due, fill_up).await;
            }
            // To drop a query refuses it.
            waiting.retain_mut(|query| query.place.take().is_some_and(|it| !it.is_evicted()));
            let (began, mut asked) = (Instant::now(), 0);
            while let Some(version) = waiting.first().map(|query| query.version.clone()) {
                let batch = waiting.extract_if(.., |query| query.version == version).collect();
                asked += self.answer(version, batch).await;
            }
            due = began + LONGEST_GATHER.min(GATHER_A_KEY * asked as u32);
        }
    }

    /// Answers what is held, and returns how many keys it has begun to fetch.
    async fn answer(&self, version: Version, batch: Vec<Query>) -> usize {
        let Some(deadline) = batch.iter().map(|query| query.deadline).max() else { return 0 };
        let (keys, root) = (sorted_keys(&batch), version.root());
        let load = self.syncer.prepare(version, Priority::Query, deadline);
        let mut begun = match load.begin_with(&keys).await {
            Ok(begun) => begun,
            Err(error) => {
                batch.into_iter().for_each(|query| query.refuse(Unavailable::Store(error.clone())));
                return 0;
            }
        };
        // In this order, since a run that was given up may be read at any moment.
        let is_read = begun.is_read();
        let held = Paths::gather(root, &keys, &begun.pieces()).0;
        let (unsettled, mut cold) = (settle(batch, &held), Vec::new());
        let wanted = unsettled.len();
        let (shared, (guard, evicted)) = (&self.syncer.shared, oneshot::channel());
        let payer = unsettled.iter().map(|it| it.asker).min_by_key(|it| self.fetches.held_by(*it));
        let place = payer.and_then(|it| self.fetches.acquire(it, 1, guard));
        for query in unsettled {
            let has_place = place.as_ref().ok_or(Unavailable::Overloaded);
            match has_place.and_then(|_| shared.admit_cold(&shared.allowances.few, query.asker, 1))
            {
                Ok(()) => cold.push(query),
                Err(why) => query.refuse(why),
            }
        }

        let asked = cold.len();
        if asked > 0 {
            let fetch = async move {
                let keys = sorted_keys(&cold);
                if is_read {
                    let holes = held.holes(&keys);
                    await_rest(async { Ok(load.fetch(holes, Extent::Whole).await) }, held, cold)
                        .await;
                } else {
                    if asked < wanted {
                        begun.narrow(&load, &keys);
                    }
                    await_rest(load.finish(begun), held, cold).await;
                }
                load.keep(&keys, 0);
            };
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = fetch => {}
                    _ = evicted => {}
                }
                drop(place);
            });
        }
        asked
    }
}

/// Adds `rest` to what is `held` for `cold`, and refuses each query as its own time runs out.
async fn await_rest(
    rest: impl Future<Output = Read<Vec<LoosePaths>>>,
    mut held: Paths,
    mut cold: Vec<Query>,
) {
    cold.sort_by_key(|query| std::cmp::Reverse(query.deadline));
    let mut rest = pin!(rest);
    let late = |query: Query, held: &Paths| {
        let partial = Paths::gather(held.hash(), &[query.key], &[held]).0.to_fragment().into();
        query.refuse(Unavailable::Late { missing: 1, partial });
    };
    while let Some(soonest) = cold.last().map(|query| query.deadline) {
        match timeout_at(soonest + LAST_CALL, &mut rest).await {
            Ok(Ok(mut pieces)) => {
                pieces.insert(0, held.clone().into());
                held = Paths::gather(held.hash(), &sorted_keys(&cold), &pieces).0;
                break;
            }
            Ok(Err(error)) => {
                return cold
                    .into_iter()
                    .for_each(|it| it.refuse(Unavailable::Store(error.clone())));
            }
            Err(_) => cold.pop().into_iter().for_each(|query| late(query, &held)),
        }
    }
    settle(cold, &held).into_iter().for_each(|query| late(query, &held));
}

/// Answers those that `paths` settle, and returns the rest.
fn settle(mut queries: Vec<Query>, paths: &Paths) -> Vec<Query> {
    let proof = LazyCell::new(|| Arc::new(paths.to_fragment()));
    for query in queries.extract_if(.., |query| paths.get(&query.key) != Lookup::Missing) {
        let _ = query.reply.send(Ok(Arc::clone(&proof)));
    }
    queries
}

fn sorted_keys(queries: &[Query]) -> Vec<Key> {
    let mut keys: Vec<_> = queries.iter().map(|query| query.key).collect();
    keys.sort_unstable();
    keys.dedup();
    keys
}

impl Query {
    fn refuse(self, why: Unavailable) {
        let _ = self.reply.send(Err(why));
    }
}
