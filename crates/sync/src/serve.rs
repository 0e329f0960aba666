//! Serving what this node holds to any caller, within a budget.
//!
//! Every request gets data or a typed refusal. One that names a version this node is about to have
//! waits for it a moment. What callers can make it hold or spend is bounded, and nothing that they
//! send is stored. Work is charged on the thread that does it, step by step, so a caller that hangs
//! up pays for the step under way, and no other is begun.

#[cfg(feature = "adversary")]
mod adversary;
pub(crate) mod answer;
mod budget;
mod cache;
mod meter;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_store::{Store, Version};
use kestrel_work::{Urgency, busy_time, cpu_time};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

#[cfg(feature = "adversary")]
pub use self::adversary::{Misbehave, Spoil};
use self::answer::Draft;
use self::budget::{Budget, Class, Cost, Payer, Ticket};
use self::cache::{Cache, Question};
use self::meter::Meter;
use crate::Syncer;
use crate::local::Local;
use crate::params::serve::{
    A_LONG_READ, A_SLOW_READ, DISK_SHARE, MEMBERS_FREE_WAIT, PARK_BLOCKS, PARK_FOR, PARK_POLL, STEP,
};
use crate::stats::ServerStats;
use crate::wire::{Body, HeldMap, Purpose, Refusal, Reply, Request, Target};
use crate::workers::{Threads, Workers};

/// What it costs to wake and look for a version again.
const A_POLL: Cost = Cost { bytes: 0, cpu: Duration::from_micros(10) };
/// The deposits. The real cost is charged as it arises.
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
    /// Two fifths of the machine, and 20 MB a second for each tenth of a core.
    fn default() -> Self {
        let cores = 0.4 * std::thread::available_parallelism().map_or(1, usize::from).min(8) as f64;
        Self {
            bytes_a_second: (cores * 200e6) as u64,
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
    local: Arc<Local>,
    budget: Mutex<Budget>,
    /// One for each class, so that a member never waits for work that a stranger asked for.
    builders: [Builder; 2],
    meter: Mutex<Meter>,
    stats: Mutex<ServerStats>,
    #[cfg(feature = "adversary")]
    adversary: adversary::Adversary,
}

struct Builder {
    workers: Workers,
    cache: Mutex<Cache>,
}

impl Server {
    /// Fails only if it cannot start its threads.
    pub fn new(store: Store, config: ServerConfig) -> io::Result<Self> {
        Self::of(Local::new(store, 0), config)
    }

    /// A server of the store that `syncer` loads from. Paths that the syncer has in memory or is
    /// reading are not read again, and a disk that is too slow for the syncer is spared.
    pub fn beside(syncer: &Syncer, config: ServerConfig) -> io::Result<Self> {
        Self::of(syncer.shared.local.clone(), config)
    }

    fn of(local: Arc<Local>, config: ServerConfig) -> io::Result<Self> {
        let builder = |name| {
            let workers = Workers::start(name, config.threads, Urgency::Soon)?;
            io::Result::Ok(Builder { workers, cache: Mutex::default() })
        };
        Ok(Self(Arc::new(Inner {
            store: local.store.clone(),
            local,
            budget: Mutex::new(Budget::new(config.bytes_a_second, config.cores)),
            builders: [builder("serve")?, builder("guest")?],
            meter: Mutex::default(),
            stats: Mutex::default(),
            #[cfg(feature = "adversary")]
            adversary: adversary::Adversary::new(config.misbehave),
        })))
    }

    /// Answers one request of a `caller` that has shown who it is. The budget is shared fairly
    /// between different ones.
    pub async fn handle(&self, caller: impl Hash, request: Bytes) -> Bytes {
        self.0.reply(payer(Class::Member, caller, Purpose::Witness), request).await
    }

    /// The same for a caller that could be anyone, which takes nothing from those. Its request is
    /// no more urgent than `at_most`, whatever it says.
    pub async fn handle_stranger(
        &self,
        at_most: Purpose,
        caller: impl Hash,
        request: Bytes,
    ) -> Bytes {
        self.0.reply(payer(Class::Stranger, caller, at_most), request).await
    }

    /// The reply to a request that its transport has no room for.
    pub fn busy(&self, retry_after: Duration) -> Bytes {
        let (complete, (took, demand)) = (self.0.store.is_complete(), Default::default());
        Reply { complete, took, demand, body: self.0.refuse(retry_after) }.encode()
    }

    /// Like [`Syncer::report_pressure`](crate::Syncer::report_pressure), for the budget of serving.
    pub fn report_pressure(&self, pressure: f64) {
        self.0.budget.lock().on_pressure(now(), pressure);
    }

    /// For the next few blocks, sends askers of the fill elsewhere. It is for a node whose own vote was late.
    pub fn withhold_fill(&self) {
        self.0.budget.lock().withhold_fill(now());
    }

    /// Counters since the start.
    pub fn stats(&self) -> ServerStats {
        *self.0.stats.lock()
    }
}

fn payer(class: Class, caller: impl Hash, purpose: Purpose) -> Payer {
    let mut hasher = DefaultHasher::new();
    caller.hash(&mut hasher);
    Payer { class, caller: hasher.finish(), purpose }
}

impl Inner {
    /// The payer's purpose is the most urgent that it may have.
    async fn reply(self: &Arc<Self>, payer: Payer, raw: Bytes) -> Bytes {
        let started = Instant::now();
        let body = match Request::decode(&raw).map(|request| (request.purpose(), request)) {
            Ok((None, _)) => self.status(payer.class).await,
            Ok((Some(purpose), request)) => {
                let payer = Payer { purpose: purpose.max(payer.purpose), ..payer };
                self.respond(payer, request, &raw).await
            }
            Err(_) => Body::Refused(Refusal::NotUnderstood),
        };
        let demand = self.meter.lock().sent(now(), payer.caller, body.data().len());
        #[cfg(feature = "adversary")]
        let demand = self.adversary.claim(demand);
        Reply { complete: self.store.is_complete(), took: started.elapsed(), demand, body }.encode()
    }

    async fn respond(self: &Arc<Self>, payer: Payer, request: Request, raw: &[u8]) -> Body {
        let withheld = self.budget.lock().withholds_fill(now());
        if let Some(retry_after) = withheld.filter(|_| request.purpose() == Some(Purpose::Fill)) {
            return self.refuse(retry_after);
        }
        let unit = match request {
            Request::Subtree { .. } => A_CHUNK,
            _ => A_KEY,
        };
        let items = request.items().max(1);
        let least = if matches!(request, Request::Nodes { .. }) { STEP } else { unit.cpu };
        let estimate = Cost { bytes: unit.bytes * items, cpu: least.max(unit.cpu * items as u32) };
        let admitted = self.budget.lock().admit(now(), payer, estimate);
        let bill = match admitted {
            Ok(ticket) => Arc::new(Bill { server: self.clone(), payer, ticket: ticket.into() }),
            Err(retry_after) => return self.refuse(retry_after),
        };

        #[cfg(feature = "adversary")]
        if let Some(spoil) = self.adversary.draw() {
            let honest = async |request| self.build(&bill, request).await.unwrap_or_else(|it| it);
            return self.adversary.answer(spoil, request, honest).await;
        }

        let cache = &self.builders[payer.class as usize].cache;
        let slot = cache.lock().slot(now(), Question::of(&request, raw), estimate.bytes);
        let mut shared = true;
        let built = slot.get_or_try_init(async || {
            shared = false;
            let body = self.build(&bill, request).await?;
            // A refusal, or an incomplete store's answer, may be better a moment later.
            let lasts = !matches!(body, Body::Refused(_)) && self.store.is_complete();
            if lasts && body.data().len() <= 4 * estimate.bytes { Ok(body) } else { Err(body) }
        });
        let body = built.await.cloned().unwrap_or_else(|body| body);
        bill.settle(body.data().len());
        self.stats.lock().count(payer.purpose, raw.len(), &body, shared);
        body
    }

    /// The answer, or as an error, what there is to send when the work had to stop.
    async fn build(&self, bill: &Arc<Bill>, request: Request) -> Result<Body, Body> {
        let version = match &request {
            Request::Paths { target, .. } | Request::Subtree { target, .. } => {
                self.await_version(bill, *target).await
            }
            _ => Err(Refusal::NotHeld),
        };
        let (workers, mut draft) = (bill.workers(), Draft::new(request, version));
        loop {
            // Each step goes to the back of the queue, so a long request holds up no short one.
            let (purpose, bill) = (bill.payer.purpose, bill.clone());
            match workers.run(purpose, move || (bill.step(&mut draft), draft)).await {
                (Some(outcome), _) => return outcome,
                (None, unfinished) => draft = unfinished,
            }
        }
    }

    fn refuse(&self, retry_after: Duration) -> Body {
        self.stats.lock().busy += 1;
        Body::Refused(Refusal::Busy { retry_after })
    }

    async fn await_version(&self, bill: &Bill, target: Target) -> Result<Version, Refusal> {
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
            bill.charge(A_POLL);
            sleep(PARK_POLL).await;
        }
    }

    async fn status(&self, class: Class) -> Body {
        if self.store.is_complete() {
            return Body::Status(HeldMap([0xff; 32]));
        }
        // Probes cost their callers nothing, so the store is read at most once for a second's worth.
        let Builder { workers, cache } = &self.builders[class as usize];
        let slot = cache.lock().slot(now(), Question::Status, 0);
        let read = async || {
            let store = self.store.clone();
            let shares = workers.run(Purpose::Query, move || store.held_map(HeldMap::DEPTH)).await;
            Body::Status(HeldMap::new(shares.unwrap_or_default().iter().map(|held| *held >= 1.0)))
        };
        slot.get_or_init(read).await.clone()
    }
}

fn now() -> std::time::Instant {
    Instant::now().into_std()
}

/// An open request. Its task and the thread that works on it both hold this, and the last of them
/// closes it. One that ends unsettled loses its deposit, or hanging up would be free.
struct Bill {
    server: Arc<Inner>,
    payer: Payer,
    ticket: Mutex<Ticket>,
}

impl Bill {
    fn workers(&self) -> &Workers {
        &self.server.builders[self.payer.class as usize].workers
    }

    /// Does a step of the work, if the caller can pay. Returns as [`Inner::build`], unless more
    /// steps are needed.
    fn step(&self, draft: &mut Draft) -> Option<Result<Body, Body>> {
        let Inner { local, budget, stats, .. } = &*self.server;
        let allowed = budget.lock().may_go_on(now(), &self.ticket.lock());
        if let Err(wait) = allowed {
            return Some(Err(draft.cut_short().unwrap_or_else(|| self.server.refuse(wait))));
        }
        let began = [cpu_time, busy_time].map(|clock| self.workers().time(clock));
        let body =
            draft.step(now(), local).inspect_err(|error| tracing::warn!(%error, "cannot serve"));
        let cpu = self.workers().time(cpu_time).saturating_sub(began[0]);
        let mut disk = A_SLOW_READ * draft.slow_reads as u32;
        let is_long = matches!(&body, Ok(Some(body)) if body.data().len() >= A_LONG_READ);
        if draft.has_caused_its_waits(local, is_long) {
            let waited = self.workers().time(busy_time).saturating_sub(began[1] + cpu);
            let waited = match self.payer.class {
                Class::Member => waited.saturating_sub(MEMBERS_FREE_WAIT),
                Class::Stranger => waited,
            };
            disk = disk.max(waited.div_f64(DISK_SHARE));
        }
        let reads = budget.lock().as_cpu(disk);
        self.charge(Cost { bytes: 0, cpu: cpu + reads });
        stats.lock().cpu += cpu;
        body.or(Err(Body::Refused(Refusal::NotHeld))).transpose()
    }

    fn charge(&self, cost: Cost) {
        self.server.budget.lock().charge(now(), &mut self.ticket.lock(), cost);
    }

    /// The reply has so many bytes.
    fn settle(&self, bytes: usize) {
        self.charge(Cost { bytes, cpu: Duration::ZERO });
        self.server.budget.lock().refund(now(), &mut self.ticket.lock());
    }
}
