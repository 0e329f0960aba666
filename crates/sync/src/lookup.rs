//! Fetching the paths that a block or a query is waiting for. Told the time; does no I/O.
//!
//! Each load is a [`Job`], which starts at once.

mod job;
mod stripe;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use kestrel_limit::Flow;
use kestrel_trie::{Hole, LoosePaths};

use self::job::Job;
use crate::check::{Failure, Found};
use crate::peers::{CallId, PeerId, Peers, Served};
use crate::priority::Priority;
use crate::wire::{Extent, Target};

/// The holes that one caller wants filled.
pub(crate) struct Load<W> {
    /// Comes back in [`Action::Deliver`].
    pub waiter: W,
    pub target: Target,
    pub priority: Priority,
    pub holes: Vec<Hole>,
    pub extent: Extent,
    pub deadline: Instant,
}

/// A request to send. Its outcome goes to [`Lookups::on_reply`], unless it is cancelled.
pub(crate) struct Call {
    pub id: CallId,
    pub peer: PeerId,
    pub priority: Priority,
    pub target: Target,
    pub holes: Arc<[Hole]>,
    pub extent: Extent,
    /// Ask for nodes by position and hash, which needs no root but takes several round trips.
    pub by_hash: bool,
    /// Another call for the same holes is late.
    pub hedge: bool,
}

pub(crate) enum Action<W> {
    Call(Call),
    Cancel(CallId),
    /// Verified pieces, which fill all of a job's holes if `whole`. A job that misses its deadline
    /// delivers what it has by then, and what comes later to no waiter.
    Deliver {
        waiter: Option<W>,
        priority: Priority,
        pieces: Vec<LoosePaths>,
        whole: bool,
    },
}

pub(crate) struct Lookups<W> {
    jobs: BTreeMap<u64, Job<W>>,
    next_job: u64,
    by_hash: bool,
    actions: Vec<Action<W>>,
}

impl<W> Lookups<W> {
    pub fn new(by_hash: bool) -> Self {
        Self { jobs: BTreeMap::new(), next_job: 0, by_hash, actions: Vec::new() }
    }

    /// When to [poll](Self::poll) again, if nothing happens before.
    pub fn due(&self, now: Instant) -> Option<Instant> {
        self.jobs.values().filter_map(|job| job.due(now)).min()
    }

    pub fn on_load(&mut self, now: Instant, load: Load<W>, peers: &mut Peers) {
        let Load { waiter, target, priority, holes, extent, deadline } = load;
        let holes = stripe::combine(holes);
        let (id, load) = (
            self.job_id(),
            Load { waiter: Some(waiter), target, priority, holes, extent, deadline },
        );
        self.jobs.insert(id, Job::start(id, now, load, self.by_hash, peers, &mut self.actions));
    }

    /// Ends the jobs whose waiters have gone and whose results are `useless` without them.
    pub fn abandon(&mut self, useless: impl Fn(Priority, u64, &W) -> bool) {
        let is_useless = |job: &Job<W>| {
            job.waiter().is_some_and(|waiter| useless(job.priority, job.target.height, waiter))
        };
        for (_, job) in self.jobs.extract_if(.., |_, job| is_useless(job)) {
            job.cancel(&mut self.actions);
        }
    }

    /// For a node that can read everything itself: once every peer has said that it is busy, asking
    /// again would only add to their work, so jobs deliver what they have.
    pub fn yield_to_busy_peers(&mut self, now: Instant, peers: &mut Peers) {
        if !self.jobs.is_empty() && peers.for_lookup(now).is_empty() {
            self.jobs.values_mut().for_each(|job| job.stop_asking(now));
        }
    }

    /// The reply to this call will come on `flow`.
    pub fn on_sent(&mut self, call: CallId, flow: Flow) {
        self.jobs.entry(call.0).and_modify(|job| job.on_sent(call, flow));
    }

    /// A reply is here, and is being checked. `None` if it has no paths.
    pub fn on_arrival(
        &mut self,
        now: Instant,
        call: CallId,
        served: Option<Served>,
        peers: &mut Peers,
    ) {
        peers.call_ended(now, call, served);
        self.jobs.entry(call.0).and_modify(|job| job.on_arrival(call));
    }

    pub fn on_reply(
        &mut self,
        now: Instant,
        call: CallId,
        outcome: Result<Found, Failure>,
        peers: &mut Peers,
    ) {
        peers.call_ended(now, call, None);
        if let Some(job) = self.jobs.get_mut(&call.0) {
            job.on_reply(now, call, outcome, peers, &mut self.actions);
        }
    }

    /// What to do now. Call it after every event, and when it is [due](Self::due).
    pub fn poll(&mut self, now: Instant, peers: &mut Peers) -> Vec<Action<W>> {
        let over: Vec<_> = self.jobs.extract_if(.., |_, job| job.is_over(now)).collect();
        for (_, job) in over {
            // A root that has just been served is a fair one to try a suspect on.
            if let Some(sample) = job.sample()
                && let Some(suspect) = peers.take_trial(now)
            {
                let id = self.job_id();
                self.jobs
                    .insert(id, Job::trial(id, now, sample, suspect, peers, &mut self.actions));
            }
            job.finish(now, peers, &mut self.actions);
        }
        for job in self.jobs.values_mut() {
            job.poll(now, peers, &mut self.actions);
        }
        for action in &self.actions {
            if let Action::Cancel(call) = action {
                peers.call_ended(now, *call, None);
            }
        }
        std::mem::take(&mut self.actions)
    }

    fn job_id(&mut self) -> u64 {
        self.next_job += 1;
        self.next_job
    }
}
