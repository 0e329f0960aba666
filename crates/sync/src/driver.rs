//! One task that feeds events to the lookups and the fill, and starts a task for each action that
//! they ask for. It makes no protocol decisions, and never blocks.

mod chunk;
mod tasks;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use kestrel_trie::{Key, Position};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{AbortHandle, JoinSet};

use self::tasks::Remote;
use crate::check::{Failure, Found};
use crate::command::{Command, Delivery, Reach, Waiter};
use crate::fill::{self, Arrival, Fill, Scan, Stored};
use crate::load::Load;
use crate::lookup::{self, Lookups};
use crate::overtaken::Overtaken;
use crate::params::driver::{
    COMPLETE_TICK, INCOMPLETE_TICK, REFRESH_PEERS, SIZE_DEADLINE, SIZE_SAMPLE,
};
use crate::params::queries::KEEP_DEADLINE;
use crate::peers::{CallId, PeerId, Peers, Probe, Served};
use crate::priority::Priority;
use crate::shared::Shared;
use crate::wire::Purpose;
use crate::{Config, Contact, Transport};

/// A scan is short, and behind the chunks that wait to be stored it would leave the link idle.
const SCANS: Purpose = Purpose::Query;

enum Event {
    Probed(PeerId, Option<Probe>),
    /// One of the fill's probes.
    Timed(PeerId, fill::Queue, Option<Probe>),
    /// With whether the peer says that it is complete, and what it served unless it refused.
    Replied(CallId, PeerId, bool, Option<Served>),
    Looked(CallId, Result<Found, Failure>),
    Sized(Option<f64>),
    Scanned(Option<Scan>),
    ScannedOffers(Option<Scan>),
    Calling(Position, Option<Instant>),
    Arrived(Position, Arrival),
    Fetched(Position, Result<Stored, Failure>),
    Imported,
    SkipEnded,
    /// Of a chunk, or else of the waiting pieces.
    CannotStore(Option<Position>, kestrel_store::Error),
}

struct Driver<T: Transport> {
    shared: Arc<Shared>,
    transport: Arc<T>,
    events: mpsc::UnboundedSender<Event>,
    /// For loads of its own. It must not keep the driver running.
    commands: mpsc::WeakUnboundedSender<Command>,
    /// Dropped with the driver, which ends them all.
    tasks: JoinSet<()>,
    calls: BTreeMap<CallId, AbortHandle>,
    names: BTreeMap<PeerId, T::Peer>,
    next_name: u64,
    next_refresh: Option<Instant>,
    peers: Peers,
    lookups: Lookups<Waiter>,
    fill: Option<Fill>,
    is_importing: bool,
    /// How many skips are under way. The fill then scans for nothing, and what queries fetched waits.
    skips: usize,
    /// Those that are told the fill's reach once no scan or import is under way.
    untold: Vec<oneshot::Sender<Reach>>,
    /// The height of the last. Nothing leads from there to an older version.
    skipped_to: u64,
    overtaken: Overtaken,
    rng: ChaCha8Rng,
}

/// Runs until every handle is gone.
pub(crate) async fn run<T: Transport>(
    shared: Arc<Shared>,
    transport: T,
    config: Config,
    (own, mut commands): (mpsc::WeakUnboundedSender<Command>, mpsc::UnboundedReceiver<Command>),
    complete: watch::Sender<bool>,
) {
    let (events, mut inbox) = mpsc::unbounded_channel();
    let mut driver = Driver::new(shared, transport, &config, events, own);
    loop {
        let is_complete = driver.shared.store.is_complete();
        complete.send_if_modified(|was| std::mem::replace(was, is_complete) != is_complete);
        let due = driver.poll(now(), is_complete);
        tokio::select! {
            biased;
            Some(event) = inbox.recv() => driver.on_event(now(), event),
            command = commands.recv() => match command {
                Some(command) => driver.on_command(now(), command),
                None => return,
            },
            () = tokio::time::sleep_until(due.into()) => {}
        }
        while let Some(ended) = driver.tasks.try_join_next() {
            assert!(!ended.is_err_and(|error| error.is_panic()), "a task of the syncer panicked");
        }
    }
}

/// Through tokio, so that a simulation can move it.
fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

impl<T: Transport> Driver<T> {
    fn new(
        shared: Arc<Shared>,
        transport: T,
        config: &Config,
        events: mpsc::UnboundedSender<Event>,
        commands: mpsc::WeakUnboundedSender<Command>,
    ) -> Self {
        #[cfg(feature = "baselines")]
        let by_hash = config.node_by_node;
        #[cfg(not(feature = "baselines"))]
        let by_hash = false;
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        let job = shared.fill.clone();
        Self {
            shared,
            transport: Arc::new(transport),
            events,
            commands,
            tasks: JoinSet::new(),
            calls: BTreeMap::new(),
            names: BTreeMap::new(),
            next_name: 0,
            next_refresh: None,
            peers: Peers::new(rng.random()),
            lookups: Lookups::new(by_hash),
            fill: config.fill.then(|| Fill::new(now(), Key(rng.random()), job)),
            is_importing: false,
            skips: 0,
            untold: Vec::new(),
            skipped_to: 0,
            overtaken: Overtaken::default(),
            rng,
        }
    }

    fn on_command(&mut self, now: Instant, command: Command) {
        match command {
            Command::Load(load) => {
                self.refresh(now);
                let upstream = self.transport.upstream();
                let named = self.names.iter().find(|(_, peer)| Some(*peer) == upstream.as_ref());
                self.peers.set_upstream(named.map(|(id, _)| *id));
                self.lookups.on_load(now, load, &mut self.peers);
            }
            Command::Release => self.fill.iter_mut().for_each(Fill::release),
            Command::Keep(queried) => self.overtaken.watch(now, queried),
            Command::Skip { height, reply, ended } => {
                (self.skips, self.skipped_to) = (self.skips + 1, height);
                self.untold.push(reply);
                self.spawn(ended.map(|_| Event::SkipEnded));
            }
        }
    }

    fn on_event(&mut self, now: Instant, event: Event) {
        if let Event::CannotStore(_, error) = &event {
            tracing::warn!(%error, "cannot keep fetched state");
        }
        let peers = &mut self.peers;
        match (event, &mut self.fill) {
            (Event::Probed(peer, answer), _) => peers.probed(now, peer, answer),
            (Event::Replied(call, peer, complete, served), _) => {
                peers.claims(peer, complete);
                self.lookups.on_arrival(now, call, served, peers);
            }
            (Event::Looked(call, outcome), _) => {
                self.calls.remove(&call);
                self.lookups.on_reply(now, call, outcome, peers);
            }
            (Event::Imported | Event::CannotStore(None, _), _) => self.is_importing = false,
            (Event::SkipEnded, _) => self.skips -= 1,
            (Event::Timed(peer, queue, Some(probe)), Some(fill)) => {
                fill.on_probe(now, peer, queue, &probe)
            }
            // Such a store counts none of its bytes, and would be taken for a small one.
            (Event::Sized(None), Some(fill)) if self.shared.store.is_opening() => {
                fill.ask_size_later(now)
            }
            (Event::Sized(size), Some(fill)) => {
                fill.on_size(now, size, self.shared.store.stats().head_bytes)
            }
            (Event::Scanned(scan), Some(fill)) => fill.on_scan(now, scan),
            (Event::ScannedOffers(scan), Some(fill)) => fill.on_offers(now, scan),
            (Event::Calling(at, sent), Some(fill)) => fill.on_call(at, sent),
            (Event::Arrived(at, arrival), Some(fill)) => fill.on_arrival(now, at, &arrival, peers),
            (Event::Fetched(at, outcome), Some(fill)) => fill.on_done(now, at, outcome, peers),
            (Event::CannotStore(Some(at), _), Some(fill)) => fill.on_store_error(now, at),
            (Event::Timed(.., None), _) | (_, None) => {}
        }
    }

    /// Returns when to call it again, if no event comes first.
    fn poll(&mut self, now: Instant, is_complete: bool) -> Instant {
        // A node that holds everything sends nothing.
        if !is_complete {
            self.refresh(now);
        }
        self.lookups.abandon(|priority, height, waiter| {
            let is_past = || self.shared.store.heights().is_some_and(|kept| height < *kept.end());
            waiter.is_closed() && (is_complete || priority == Priority::Ahead || is_past())
        });
        if is_complete {
            self.lookups.yield_to_busy_peers(now, &mut self.peers);
        }
        for action in self.lookups.poll(now, &mut self.peers) {
            self.do_lookup(action);
        }
        let must_wait = self.shared.fill_must_wait();
        self.fill.iter_mut().for_each(|fill| fill.may_scan = self.skips == 0);
        let actions = match &mut self.fill {
            Some(_) if !is_complete && must_wait => Vec::new(),
            Some(fill) if !is_complete => fill.poll(now, self.shared.room.left(), &mut self.peers),
            Some(fill) => {
                fill.on_complete();
                Vec::new()
            }
            None => Vec::new(),
        };
        for action in actions {
            self.do_fill(action);
        }
        // A store that is opening would only keep them in memory, where nothing counts them.
        if !self.is_importing
            && self.skips == 0
            && !self.shared.store.is_opening()
            && (self.shared.imports.begin_write(now)
                || !self.shared.local.recent.lock().leftovers.is_empty())
        {
            self.is_importing = true;
            let shared = self.shared.clone();
            self.on_worker(Purpose::Fill, move |_| match shared.write_imports() {
                Ok(_) => Event::Imported,
                Err(error) => Event::CannotStore(None, error),
            });
        }
        if !self.is_importing
            && self.skips == 0
            && let Some((keys, tries)) =
                self.overtaken.take(now, self.shared.imports.is_empty(), self.skipped_to)
        {
            self.look_up_again(keys, tries + 1);
        }
        if !self.untold.is_empty()
            && !self.is_importing
            && let Some(reach) = self.fill.as_ref().map_or(Some(Reach::new()), Fill::reach)
        {
            self.untold.drain(..).for_each(|skip| _ = skip.send(reach.clone()));
        }
        let tick = now + if is_complete { COMPLETE_TICK } else { INCOMPLETE_TICK };
        let fill = self.fill.as_ref().filter(|_| !is_complete && !must_wait);
        let fill = fill.and_then(|fill| fill.due(now));
        [self.lookups.due(now), fill].into_iter().flatten().fold(tick, Instant::min)
    }

    /// Reads the transport's list of peers, and probes those that are due.
    fn refresh(&mut self, now: Instant) {
        if self.next_refresh > Some(now) {
            return;
        }
        self.next_refresh = Some(now + REFRESH_PEERS);
        for peer in self.peers.useless(now).iter().filter_map(|id| self.names.get(id)) {
            self.transport.exchange(peer);
        }
        let old = std::mem::take(&mut self.names).into_iter();
        let mut known: BTreeMap<_, _> = old.map(|(id, peer)| (peer, id)).collect();
        self.peers.set(self.transport.peers().into_iter().map(|contact| {
            let Contact { peer, round_trip, spared } = contact;
            self.next_name += 1;
            let id = known.remove(&peer).unwrap_or(PeerId(self.next_name));
            self.names.insert(id, peer);
            Contact { peer: id, round_trip, spared }
        }));
        for peer in self.peers.probes(now) {
            let probe = self.remote(peer).probe();
            self.spawn(async move { Event::Probed(peer, probe.await) });
        }
        self.fill.iter_mut().for_each(|fill| fill.tidy(now, &mut self.peers));
        let mut stats = self.shared.stats.lock();
        (stats.good_peers, stats.suspect_peers) = self.peers.census(now);
    }

    fn do_lookup(&mut self, action: lookup::Action<Waiter>) {
        match action {
            lookup::Action::Call(call) => {
                self.shared.stats.lock().hedges += u64::from(call.hedge);
                let (id, remote) = (call.id, self.remote(call.peer));
                let keys = call.holes.iter().map(|hole| hole.keys.len()).sum();
                self.lookups
                    .on_sent(id, remote.flow(tasks::lane_of(call.priority.purpose(), keys)));
                let task = self.spawn(remote.look_up(call));
                self.calls.insert(id, task);
            }
            lookup::Action::Cancel(id) => {
                self.calls.remove(&id).iter().for_each(AbortHandle::abort)
            }
            lookup::Action::Deliver { waiter, priority, pieces, whole } => {
                let delivery = Delivery { pieces: pieces.clone(), whole };
                let taken = waiter.is_some_and(|waiter| waiter.send(delivery).is_ok());
                // What reached a block's loader is stored with the block, or else when it leaves memory.
                let is_stored_later = taken
                    && (priority == Priority::Ahead || priority == Priority::Witness && whole);
                // A store that is opening may have all of it on its disk, and just not have read it.
                let store = &self.shared.store;
                let is_held = store.is_complete() || store.saved().complete;
                if !is_stored_later && !is_held {
                    self.shared.imports.push(pieces, priority != Priority::Query);
                }
            }
        }
    }

    fn do_fill(&mut self, action: fill::Action) {
        match action {
            fill::Action::Size => self.estimate_size(),
            fill::Action::Scan { from, pass, limit, ahead } => {
                self.on_worker(SCANS, move |store| {
                    let scan = tasks::scan(store, from, pass, limit, &ahead);
                    let scan =
                        scan.inspect_err(|error| tracing::warn!(%error, "cannot list holes"));
                    Event::Scanned(scan.ok().flatten())
                })
            }
            fill::Action::ScanOffers { from, offered, depth, limit, ahead } => {
                let oldest = self.skipped_to;
                self.on_worker(SCANS, move |store| {
                    let scan =
                        tasks::scan_offers(store, from, offered, depth, limit, &ahead, oldest);
                    let scan =
                        scan.inspect_err(|error| tracing::warn!(%error, "cannot list holes"));
                    Event::ScannedOffers(scan.ok().flatten())
                })
            }
            fill::Action::Probe(peer, queue) => {
                let probe = self.remote(peer).probe();
                self.spawn(async move { Event::Timed(peer, queue, probe.await) });
            }
            fill::Action::Fetch(fetch) => {
                let task = self.remote(fetch.peer).fetch(fetch, self.rng.random());
                self.spawn(task);
            }
        }
    }

    /// Looks up random keys like any query: first in the store, and then at peers.
    fn estimate_size(&mut self) {
        let keys: Vec<_> = (0..SIZE_SAMPLE).map(|_| Key(self.rng.random())).collect();
        let load = self.query_at_the_head(SIZE_DEADLINE);
        let estimate = async move {
            let (proof, unsettled) = load?.for_query(keys.clone()).await.ok()?;
            (unsettled == 0).then(|| fill::estimate_size(&proof.to_fragment(), &keys))
        };
        self.spawn(async move { Event::Sized(estimate.await) });
    }

    fn look_up_again(&mut self, keys: Vec<Key>, tries: u32) {
        let Some(load) = self.query_at_the_head(KEEP_DEADLINE) else { return };
        self.tasks.spawn(async move {
            let _ = load.for_query(keys.clone()).await;
            load.keep(&keys, tries);
        });
    }

    fn query_at_the_head(&self, patience: Duration) -> Option<Load> {
        Some(Load {
            shared: self.shared.clone(),
            commands: self.commands.upgrade()?,
            version: self.shared.store.head()?,
            priority: Priority::Query,
            deadline: (now() + patience).into(),
            asked: Arc::default(),
        })
    }

    fn remote(&self, id: PeerId) -> Remote<T> {
        Remote {
            shared: self.shared.clone(),
            transport: self.transport.clone(),
            events: self.events.clone(),
            id,
            peer: self.names.get(&id).cloned(),
        }
    }

    fn on_worker(
        &mut self,
        purpose: Purpose,
        work: impl FnOnce(&kestrel_store::Store) -> Event + Send + 'static,
    ) {
        let shared = self.shared.clone();
        let store = shared.store.clone();
        self.spawn(async move { shared.workers.run(purpose, move || work(&store)).await });
    }

    fn spawn(&mut self, task: impl Future<Output = Event> + Send + 'static) -> AbortHandle {
        let events = self.events.clone();
        self.tasks.spawn(async move { drop(events.send(task.await)) })
    }
}
