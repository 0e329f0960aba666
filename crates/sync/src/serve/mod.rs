//! Serving what this node holds to any caller, within a budget.
//!
//! Every request gets data or a typed refusal. One that names a version this node is about to have
//! waits for it a moment. What callers can make it hold or spend is bounded, and nothing that they
//! send is stored.

#[cfg(feature = "adversary")]
mod adversary;
pub(crate) mod answer;
mod budget;
mod cache;
mod meter;
mod offers;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_store::{Store, Version};
use kestrel_trie::Key;
use kestrel_work::Urgency;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

#[cfg(feature = "adversary")]
pub use self::adversary::{Misbehave, Spoil};
use self::budget::{Budget, Cost, Ticket};
use self::cache::{Cache, Question};
use self::meter::Meter;
use self::offers::Offers;
use crate::stats::ServerStats;
use crate::wire::{Body, HeldMap, Purpose, Refusal, Reply, Request, Tag, Target};
use crate::workers::{Threads, Workers};

/// A caller can be this many blocks ahead of this node's final height and still be waited for.
const PARK_BLOCKS: u64 = 4;
const PARK_FOR: Duration = Duration::from_millis(300);
const PARK_POLL: Duration = Duration::from_millis(4);
/// The deposits. The real cost is charged afterwards.
const A_KEY: Cost = Cost { bytes: 400, cpu: Duration::from_micros(10) };
const A_CHUNK: Cost = Cost { bytes: 200_000, cpu: Duration::from_millis(2) };

/// What serving may take.
#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// Bytes of replies a second.
    pub bytes_a_second: u64,
    /// CPU time, in cores.
    pub cores: f64,
    /// Where the store is read.
    pub threads: Threads,
    /// How replies are spoiled.
    #[cfg(feature = "adversary")]
    pub misbehave: Misbehave,
}

impl Default for ServerConfig {
    /// Two fifths of the machine, and 100 Mbit/s for each tenth of a core.
    fn default() -> Self {
        let cores = 0.4 * std::thread::available_parallelism().map_or(1, usize::from).min(8) as f64;
        Self {
            bytes_a_second: (cores * 125e6) as u64,
            cores,
            threads: Threads::default(),
            #[cfg(feature = "adversary")]
            misbehave: Misbehave::default(),
        }
    }
}

/// Answers other nodes' requests from a store, complete or not. Clones share one budget.
#[derive(Clone)]
pub struct Server(Arc<Inner>);

struct Inner {
    store: Store,
    workers: Workers,
    budget: Mutex<Budget>,
    cache: Mutex<Cache>,
    meter: Mutex<Meter>,
    offers: Offers,
    stats: Mutex<ServerStats>,
    #[cfg(feature = "adversary")]
    adversary: adversary::Adversary,
}

impl Server {
    /// Fails only if it cannot start its threads.
    pub fn new(store: Store, config: ServerConfig) -> io::Result<Self> {
        Ok(Self(Arc::new(Inner {
            store,
            workers: Workers::start("serve", config.threads, Urgency::Soon)?,
            budget: Mutex::new(Budget::new(config.bytes_a_second, config.cores)),
            cache: Mutex::default(),
            meter: Mutex::default(),
            offers: Offers::default(),
            stats: Mutex::default(),
            #[cfg(feature = "adversary")]
            adversary: adversary::Adversary::new(config.misbehave),
        })))
    }

    /// Answers one request. The budget is shared fairly between different `caller`s.
    pub async fn handle(&self, caller: impl Hash, request: Bytes) -> Bytes {
        self.handle_as(Purpose::Witness, caller, request).await
    }

    /// The same, but as no more urgent than `at_most`, whatever the request says.
    pub async fn handle_as(&self, at_most: Purpose, caller: impl Hash, request: Bytes) -> Bytes {
        let started = Instant::now();
        let mut hasher = DefaultHasher::new();
        caller.hash(&mut hasher);
        let caller = hasher.finish();
        let body = match Request::decode(&request) {
            Ok(decoded) => self.0.respond(caller, at_most, decoded, &request).await,
            Err(_) => Body::Refused(Refusal::NotUnderstood),
        };
        let demand = self.0.meter.lock().sent(Instant::now().into_std(), caller, body.data().len());
        Reply { complete: self.0.store.is_complete(), took: started.elapsed(), demand, body }
            .encode()
    }

    /// Says that `tag` names these sorted keys under `version`. Call it as soon as a block is here:
    /// others are waiting for its [witness](crate::Syncer::witness).
    pub fn offer(&self, tag: Tag, version: &Version, keys: Arc<[Key]>) {
        self.0.offers.add(tag, Target::of(version), keys);
    }

    /// The reply to a request that its transport has no room for.
    pub fn busy(&self, retry_after: Duration) -> Bytes {
        self.0.stats.lock().busy += 1;
        let (complete, body) = (self.0.store.is_complete(), Refusal::Busy { retry_after });
        let (took, demand) = Default::default();
        Reply { complete, took, demand, body: Body::Refused(body) }.encode()
    }

    /// Tells the server that this node's own vote was late. The budget is halved, and grows back
    /// over some seconds.
    pub fn back_off(&self) {
        self.0.budget.lock().back_off(Instant::now().into_std());
    }

    /// Counters since the start.
    pub fn stats(&self) -> ServerStats {
        *self.0.stats.lock()
    }
}

impl Inner {
    async fn respond(&self, caller: u64, at_most: Purpose, request: Request, raw: &[u8]) -> Body {
        let Some(purpose) = request.purpose() else { return self.status().await };
        let purpose = purpose.max(at_most);
        let unit = if matches!(request, Request::Subtree { .. }) { A_CHUNK } else { A_KEY };
        let items = request.items().max(1);
        let estimate = Cost { bytes: unit.bytes * items, cpu: unit.cpu * items as u32 };
        let now = Instant::now().into_std();
        let admitted = self.budget.lock().admit(now, caller, purpose, estimate);
        let mut bill = match admitted {
            // A caller that hangs up pays the estimate, or hanging up would be free.
            Ok(ticket) => Bill { budget: &self.budget, ticket, cost: estimate },
            Err(retry_after) => {
                self.stats.lock().busy += 1;
                return Body::Refused(Refusal::Busy { retry_after });
            }
        };

        let request = match request {
            Request::Named { tag, range } => match self.offers.spell_out(tag, range).await {
                Ok(request) => request,
                Err(refusal) => return Body::Refused(refusal),
            },
            request => request,
        };

        #[cfg(feature = "adversary")]
        if let Some(spoil) = self.adversary.draw() {
            let honest = async |request| self.build(purpose, request).await.0;
            return self.adversary.answer(spoil, request, honest).await;
        }

        let slot = self.cache.lock().slot(now, Question::of(&request, raw), estimate.bytes);
        let mut cpu = None;
        let built = slot.get_or_try_init(async || {
            let (body, spent) = self.build(purpose, request).await;
            cpu = Some(spent);
            // A refusal, or an incomplete store's answer, may be better a moment later.
            let lasts = !matches!(body, Body::Refused(_)) && self.store.is_complete();
            if lasts && body.data().len() <= 4 * estimate.bytes { Ok(body) } else { Err(body) }
        });
        let body = built.await.cloned().unwrap_or_else(|body| body);
        bill.cost = Cost { bytes: body.data().len(), cpu: cpu.unwrap_or_default() };
        self.stats.lock().count(purpose, raw.len(), &body, cpu);
        body
    }

    async fn build(&self, purpose: Purpose, request: Request) -> (Body, Duration) {
        let version = match &request {
            Request::Paths { target, .. } | Request::Subtree { target, .. } => {
                self.await_version(*target).await
            }
            _ => Err(Refusal::NotHeld),
        };
        let store = self.store.clone();
        let work = move || answer::answer(&store, &request, version);
        let (body, cpu) = self.workers.run_metered(purpose, work).await;
        let body = body.inspect_err(|error| tracing::warn!(%error, "cannot serve state"));
        (body.unwrap_or(Body::Refused(Refusal::NotHeld)), cpu)
    }

    async fn await_version(&self, target: Target) -> Result<Version, Refusal> {
        let give_up = Instant::now() + PARK_FOR;
        loop {
            // Read first, so that a version that becomes final meanwhile is not taken for lost.
            let kept = self.store.heights();
            if let Some(version) = self.store.version(target.root) {
                return Ok(version);
            }
            let (oldest, newest) = kept.ok_or(Refusal::NotHeld)?.into_inner();
            if target.height < oldest {
                return Err(Refusal::Pruned { oldest, newest });
            }
            let is_next = (1..=PARK_BLOCKS).contains(&target.height.saturating_sub(newest));
            if !is_next || Instant::now() >= give_up {
                return Err(Refusal::NotHeld);
            }
            sleep(PARK_POLL).await;
        }
    }

    async fn status(&self) -> Body {
        if self.store.is_complete() {
            return Body::Status(HeldMap([0xff; 32]));
        }
        // Probes cost their callers nothing, so the store is read at most once for a second's worth.
        let slot = self.cache.lock().slot(Instant::now().into_std(), Question::Status, 0);
        let read = async || {
            let store = self.store.clone();
            let shares =
                self.workers.run(Purpose::Query, move || store.held_map(HeldMap::DEPTH)).await;
            Body::Status(HeldMap::new(shares.unwrap_or_default().iter().map(|held| *held >= 1.0)))
        };
        slot.get_or_init(read).await.clone()
    }
}

/// Settles a ticket however its request ends.
struct Bill<'a> {
    budget: &'a Mutex<Budget>,
    ticket: Ticket,
    cost: Cost,
}

impl Drop for Bill<'_> {
    fn drop(&mut self) {
        self.budget.lock().settle(Instant::now().into_std(), self.ticket, self.cost);
    }
}
