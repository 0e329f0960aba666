//! One batch of holes on its way: striped, hedged when a peer is late, and asked elsewhere at once
//! when one fails, until the deadline.
//!
//! A call that [keeps pace](Flow::keeps_pace) with the link is not hedged, raced or given up, and
//! unless a client is waiting, it puts the deadline off.

use std::collections::{BTreeMap, BTreeSet};
use std::ops;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_limit::Flow;
use kestrel_trie::{Hole, LoosePaths};

use super::{Action, Call, Load, stripe};
use crate::check::{Failure, Found};
use crate::params::lookup::{
    GIVE_UP, LOOK_AGAIN, MANY_KEYS, MAX_CALLS_A_STRIPE, OVERDUE, PATIENCE, PATIENCE_A_KEY,
    RACE_AFTER, RACE_EVERY, RETRY_SAME_PEER,
};
use crate::peers::{CallId, Choice, Fault, PeerId, Peers};
use crate::priority::Priority;
use crate::wire::{Extent, Refusal, Target};

pub(super) struct Job<W> {
    pub priority: Priority,
    pub started: Instant,
    pub keys: usize,
    pub target: Target,
    id: u64,
    /// `None` for a trial, and once it has been told.
    waiter: Option<W>,
    /// No call is made after this. Those in flight may still bring something worth keeping.
    deadline: Instant,
    /// When to race the next stripe.
    race_at: Option<Instant>,
    extent: Extent,
    by_hash: bool,
    is_trial: bool,
    /// One key of it, for a suspect's trial.
    sample: Option<Hole>,
    /// Those not yet delivered.
    stripes: Vec<Stripe>,
    /// Who brought each of the others.
    delivered: Vec<PeerId>,
    next_call: u32,
    pieces: Vec<LoosePaths>,
    /// Peers that disown the root. They are blamed only once another has served it.
    refusers: BTreeSet<PeerId>,
    root_served: bool,
}

struct Stripe {
    holes: Arc<[Hole]>,
    calls: Vec<Pending>,
    /// For each peer that failed it, how often, and when it may be asked again.
    failed: BTreeMap<PeerId, (u32, Instant)>,
}

struct Pending {
    id: CallId,
    choice: Choice,
    holes: Arc<[Hole]>,
    by_hash: bool,
    sent: Instant,
    /// When it is late. `None` once its reply is here, since verifying that is our own time.
    due: Option<Instant>,
    late: bool,
    /// From then on another peer may be asked too, though this one is not yet to blame.
    overdue: Instant,
    flow: Flow,
}

impl<W> Job<W> {
    pub fn start(
        id: u64,
        now: Instant,
        mut load: Load<Option<W>>,
        by_hash: bool,
        peers: &mut Peers,
        actions: &mut Vec<Action<W>>,
    ) -> Self {
        let holes = std::mem::take(&mut load.holes);
        let mut job = Self::new(id, now, load, &holes);
        job.by_hash = by_hash;
        let is_witness = job.priority == Priority::Witness;
        let choices = if is_witness { peers.for_witness(now) } else { peers.for_lookup(now) };
        let shares = stripe::share(choices, job.keys, job.priority);
        let mut requests = Vec::new();
        for &(choice, share) in &shares {
            let has_room = |index| index < choice.outlook.room || job.priority == Priority::Query;
            let all = stripe::requests(share).enumerate();
            requests.extend(
                all.map(|(index, keys)| (has_room(index).then_some((choice, share)), keys)),
            );
        }
        if shares.is_empty() {
            requests.extend(stripe::requests(job.keys).map(|keys| (None, keys)));
        }
        let runs = stripe::cut(holes, requests.iter().map(|(_, keys)| *keys));
        job.stripes = runs.into_iter().map(Stripe::new).collect();
        for (index, (share, _)) in requests.into_iter().enumerate() {
            if let Some((choice, share)) = share {
                job.call(now, index, (choice, share), peers, actions);
            }
        }
        job
    }

    /// Asks `suspect` alone, once, for something that nobody waits for.
    pub fn trial(
        id: u64,
        now: Instant,
        (target, hole): (Target, Hole),
        suspect: Choice,
        peers: &mut Peers,
        actions: &mut Vec<Action<W>>,
    ) -> Self {
        let (waiter, holes, priority) = (None, Vec::new(), Priority::Query);
        let load = Load { waiter, target, priority, holes, extent: Extent::Whole, deadline: now };
        let mut job = Self::new(id, now, load, &[]);
        (job.is_trial, job.root_served) = (true, true);
        job.stripes.push(Stripe::new(vec![hole]));
        job.call(now, 0, (suspect, 1), peers, actions);
        job
    }

    fn new(id: u64, now: Instant, load: Load<Option<W>>, holes: &[Hole]) -> Self {
        let sample = |hole: &Hole| Hole { id: hole.id, keys: hole.keys[..1].to_vec() };
        let keys = stripe::count_keys(holes);
        let is_raced = load.priority == Priority::Witness && keys > MANY_KEYS;
        Self {
            priority: load.priority,
            started: now,
            keys,
            race_at: is_raced.then_some(now + RACE_AFTER),
            id,
            target: load.target,
            waiter: load.waiter,
            deadline: load.deadline,
            extent: load.extent,
            by_hash: false,
            is_trial: false,
            sample: holes.first().map(sample),
            stripes: Vec::new(),
            delivered: Vec::new(),
            next_call: 0,
            pieces: Vec::new(),
            refusers: BTreeSet::new(),
            root_served: false,
        }
    }

    /// Something that a good peer is now known to be able to serve.
    pub fn sample(&self) -> Option<(Target, Hole)> {
        let served = self.root_served && self.stripes.is_empty();
        Some((self.target, self.sample.clone().filter(|_| served)?))
    }

    pub fn waiter(&self) -> Option<&W> {
        self.waiter.as_ref()
    }

    /// Gives up its calls, and blames nobody.
    pub fn cancel(self, actions: &mut Vec<Action<W>>) {
        let calls = self.stripes.iter().flat_map(|stripe| &stripe.calls);
        actions.extend(calls.map(|call| Action::Cancel(call.id)));
    }

    pub fn stop_asking(&mut self, now: Instant) {
        self.deadline = self.deadline.min(now);
    }

    pub fn is_over(&self, now: Instant) -> bool {
        self.stripes.iter().all(|stripe| now >= self.deadline && stripe.calls.is_empty())
    }

    /// When a call is next late or given up, or the deadline passes.
    pub fn due(&self, now: Instant) -> Option<Instant> {
        let calls = self.stripes.iter().flat_map(|stripe| &stripe.calls);
        let look = |call: &Pending| Some(call.due?.min(call.overdue.max(now + LOOK_AGAIN)));
        let on_time = calls.filter(|call| !call.late).filter_map(look);
        let troubled = self.stripes.iter().any(|it| it.calls.iter().all(|call| call.late));
        let again = (troubled || self.stripes.is_empty()).then_some(now + LOOK_AGAIN);
        let deadline = (now < self.deadline).then_some(self.deadline);
        on_time.chain(again).chain(deadline).chain(self.race_at).min()
    }

    pub fn finish(mut self, now: Instant, peers: &mut Peers, actions: &mut Vec<Action<W>>) {
        for &peer in self.refusers.iter().filter(|_| self.root_served) {
            peers.blame(now, peer, Fault::Miss);
        }
        if !self.is_trial {
            self.hand_over(actions);
        }
    }

    fn hand_over(&mut self, actions: &mut Vec<Action<W>>) {
        actions.push(Action::Deliver {
            waiter: self.waiter.take(),
            priority: self.priority,
            pieces: std::mem::take(&mut self.pieces),
            whole: self.stripes.is_empty(),
        });
    }

    pub fn poll(&mut self, now: Instant, peers: &mut Peers, actions: &mut Vec<Action<W>>) {
        if now >= self.deadline && self.waiter.is_some() {
            let mut calls = self.stripes.iter().flat_map(|stripe| &stripe.calls);
            if self.priority != Priority::Query && calls.any(|call| call.flow.keeps_pace(now)) {
                self.deadline = now + GIVE_UP;
            } else {
                self.hand_over(actions);
            }
        }
        for index in 0..self.stripes.len() {
            let stripe = &mut self.stripes[index];
            stripe.watch(now, peers, actions);
            if now < self.deadline
                && let Some(choice) = self.another_peer(now, index, peers)
            {
                let keys = stripe::count_keys(&self.stripes[index].holes);
                self.call(now, index, (choice, keys), peers, actions);
            }
        }
        if self.race_at.take_if(|at| now >= *at).is_some() && now < self.deadline {
            self.race(now, peers, actions);
        }
    }

    /// Whom to ask for a stripe whose calls are all late. One that is only overdue goes to a peer that should
    /// take less time than has passed, so a stall that all peers share doubles nothing.
    fn another_peer(&mut self, now: Instant, index: usize, peers: &mut Peers) -> Option<Choice> {
        let stripe = &self.stripes[index];
        let are_late = stripe.calls.iter().all(|call| call.late && call.due.is_some());
        if are_late && stripe.calls.len() < MAX_CALLS_A_STRIPE {
            return self.next_peer(now, index, peers).filter(|_| !stripe.has_recovered(now));
        }
        let [call @ Pending { due: Some(_), .. }] = &stripe.calls[..] else { return None };
        if now < call.overdue || self.priority == Priority::Query {
            return None;
        }
        let keys = stripe::count_keys(&stripe.holes);
        let is_better = |it: &Choice| {
            it.rank <= call.choice.rank && it.outlook.time_for(keys) < now - call.sent
        };
        let choice = self.next_peer(now, index, peers).filter(is_better);
        let choice = choice.filter(|_| !call.flow.keeps_pace(now));
        self.stripes[index].calls[0].overdue = now + LOOK_AGAIN;
        choice
    }

    /// The rival is drawn at random, since any number of liars may be the nearest.
    fn race(&mut self, now: Instant, peers: &mut Peers, actions: &mut Vec<Action<W>>) {
        self.race_at = Some(now + RACE_EVERY);
        let all = 0..self.stripes.len();
        let is_awaited = |index: &usize| {
            let calls = &self.stripes[*index].calls;
            (1..MAX_CALLS_A_STRIPE).contains(&calls.len())
                && calls.iter().all(|it| it.due.is_some())
        };
        if let Some(index) = peers.draw(all.clone().filter(is_awaited))
            && let rivals = self.candidates(now, index, all, peers)
            && let Some(choice) = peers.draw(rivals.into_iter())
            && !self.stripes[index].calls[0].flow.keeps_pace(now)
        {
            let keys = stripe::count_keys(&self.stripes[index].holes);
            self.call(now, index, (choice, keys), peers, actions);
        }
    }

    pub fn on_sent(&mut self, id: CallId, flow: Flow) {
        self.pending(id).for_each(|call| call.flow = flow.clone());
    }

    pub fn on_arrival(&mut self, id: CallId) {
        self.pending(id).for_each(|call| call.due = None);
    }

    fn pending(&mut self, id: CallId) -> impl Iterator<Item = &mut Pending> {
        let calls = self.stripes.iter_mut().flat_map(|stripe| &mut stripe.calls);
        calls.filter(move |call| call.id == id)
    }

    pub fn on_reply(
        &mut self,
        now: Instant,
        id: CallId,
        outcome: Result<Found, Failure>,
        peers: &mut Peers,
        actions: &mut Vec<Action<W>>,
    ) {
        let place = self.stripes.iter().enumerate().find_map(|(index, stripe)| {
            Some((index, stripe.calls.iter().position(|call| call.id == id)?))
        });
        let Some((index, call)) = place else { return };
        let stripe = &mut self.stripes[index];
        let call = stripe.calls.remove(call);
        let peer = call.choice.peer;

        let found = match outcome {
            Ok(found) => found,
            Err(failure) => {
                stripe.fail(now, peer);
                return self.on_failure(now, peer, failure, peers);
            }
        };
        self.root_served |= !call.by_hash && !found.short;
        self.pieces.extend(Some(found.paths).filter(|paths| !paths.is_empty()));
        if found.short {
            stripe.fail(now, peer);
            // A peer that had admitted to being incomplete was ranked low for that already.
            if !call.by_hash && !call.choice.partial {
                peers.blame(now, peer, Fault::Miss);
            }
        } else if self.is_trial && call.late {
            peers.blame(now, peer, Fault::Miss);
        } else if !call.by_hash {
            peers.delivered(now, peer, !call.late);
        }
        if found.rest.is_empty() {
            self.delivered.push(peer);
            self.deliver(now, index, call.sent, peers, actions);
        } else if Arc::ptr_eq(&call.holes, &stripe.holes) {
            stripe.holes = found.rest.into();
        }
    }

    fn on_failure(&mut self, now: Instant, peer: PeerId, failure: Failure, peers: &mut Peers) {
        match failure {
            Failure::Unreachable => {
                // Or a peer could answer every probe and hang up on every request, for nothing.
                peers.blame(now, peer, Fault::Miss);
                peers.unreachable(now, peer);
            }
            Failure::Lie | Failure::Mismatch => peers.blame(now, peer, Fault::Lie),
            Failure::Refused(Refusal::Pruned { .. } | Refusal::NotHeld) => {
                self.refusers.insert(peer);
                peers.doubt(now, peer);
            }
            Failure::Refused(Refusal::Busy { retry_after }) => {
                peers.busy(now, peer, retry_after);
                peers.blame(now, peer, Fault::Miss);
            }
            Failure::TimedOut | Failure::Refused(Refusal::NotUnderstood) => {
                peers.blame(now, peer, Fault::Miss);
            }
        }
    }

    fn deliver(
        &mut self,
        now: Instant,
        index: usize,
        sent: Instant,
        peers: &mut Peers,
        actions: &mut Vec<Action<W>>,
    ) {
        for loser in self.stripes.remove(index).calls {
            actions.push(Action::Cancel(loser.id));
            let is_outrun = self.priority != Priority::Ahead
                && loser.due.is_some()
                && sent >= loser.sent + RACE_AFTER.max(now - sent);
            if loser.late || is_outrun {
                peers.blame(now, loser.choice.peer, Fault::Miss);
            }
            if is_outrun && !loser.late {
                let calls = self.stripes.iter_mut().flat_map(|stripe| &mut stripe.calls);
                for call in calls.filter(|call| call.sent <= loser.sent) {
                    call.due = call.due.min(Some(now));
                }
            }
        }
        // Half the stripes are in, and show better than any estimate how long one should take.
        if self.delivered.len() >= self.stripes.len() {
            let usual = (now - self.started).mul_f64(1.5) + PATIENCE / 2;
            for call in self.stripes.iter_mut().flat_map(|stripe| &mut stripe.calls) {
                call.due = call.due.min(Some(call.sent + usual.max(2 * call.choice.round_trip)));
            }
        }
    }

    /// The peers with the best record for one stripe, of those that have no call open for any of the stripes
    /// `besides`. A liar passes its trials, so old strikes count too.
    fn candidates(
        &self,
        now: Instant,
        index: usize,
        besides: ops::Range<usize>,
        peers: &mut Peers,
    ) -> Vec<Choice> {
        let (stripe, mut free) = (&self.stripes[index], peers.for_lookup(now));
        let open = || self.stripes[besides.clone()].iter().flat_map(|stripe| &stripe.calls);
        free.retain(|choice| {
            open().all(|call| call.choice.peer != choice.peer)
                && stripe.failed.get(&choice.peer).is_none_or(|(_, until)| *until <= now)
        });
        let record = |choice: &Choice| {
            let failures = stripe.failed.get(&choice.peer).map_or(0, |(times, _)| *times);
            let refused = u32::from(self.refusers.contains(&choice.peer));
            // One that disowns the root can only be asked by hash, which is slow, so it comes last.
            (choice.rank + 4 * failures + 16 * refused, choice.strikes)
        };
        let best = free.iter().map(record).min();
        let has_room =
            |choice: &Choice| choice.outlook.room > 0 || self.priority == Priority::Query;
        free.retain(|choice| Some(record(choice)) == best && has_room(choice));
        free
    }

    /// With time lost already, a peer that is known to deliver beats one that is a little sooner.
    fn next_peer(&self, now: Instant, index: usize, peers: &mut Peers) -> Option<Choice> {
        let keys = stripe::count_keys(&self.stripes[index].holes);
        self.candidates(now, index, index..index + 1, peers).into_iter().min_by_key(|it| {
            let doubts =
                u32::from(!self.delivered.contains(&it.peer)) + 2 * u32::from(!it.delivers);
            it.outlook.time_for(keys).mul_f64(it.jitter) + RACE_EVERY * doubts
        })
    }

    /// `share` is how many keys that peer is being asked for at once.
    fn call(
        &mut self,
        now: Instant,
        index: usize,
        (choice, share): (Choice, usize),
        peers: &mut Peers,
        actions: &mut Vec<Action<W>>,
    ) {
        self.next_call += 1;
        let (id, peer) = (CallId(self.id, self.next_call), choice.peer);
        let by_hash = self.by_hash || self.refusers.contains(&peer);
        let stripe = &mut self.stripes[index];
        let (holes, hedge) = (stripe.holes.clone(), !stripe.calls.is_empty());
        let Self { priority, target, extent, .. } = *self;
        let call = Call { id, peer, priority, target, holes, extent, by_hash, hedge };
        actions.push(Action::Call(call));

        let call = Pending::new(now, id, choice, stripe.holes.clone(), self.keys);
        let expected = choice.outlook.time_for(share);
        let overdue = now + expected.mul_f64(OVERDUE) + PATIENCE;
        stripe.calls.push(Pending { by_hash, overdue, ..call });
        if priority != Priority::Query {
            peers.called(now, &choice, id, stripe::count_keys(&stripe.holes), expected);
        }
    }
}

impl Pending {
    /// `keys` are those of the whole job.
    fn new(now: Instant, id: CallId, choice: Choice, holes: Arc<[Hole]>, keys: usize) -> Self {
        let due = Some(now + 2 * choice.round_trip + PATIENCE + PATIENCE_A_KEY * keys as u32);
        Self {
            id,
            choice,
            holes,
            by_hash: false,
            sent: now,
            due,
            late: false,
            overdue: now,
            flow: Flow::default(),
        }
    }

    fn is_past(&self, now: Instant, grace: Duration) -> bool {
        self.due.is_some_and(|due| now >= due + grace)
    }
}

impl Stripe {
    fn new(holes: Vec<Hole>) -> Self {
        Self { holes: holes.into(), calls: Vec::new(), failed: BTreeMap::new() }
    }

    /// Whether a call that was found late at an earlier look is keeping pace again.
    fn has_recovered(&self, now: Instant) -> bool {
        self.calls.iter().any(|call| call.is_past(now, PATIENCE) && call.flow.keeps_pace(now))
    }

    fn fail(&mut self, now: Instant, peer: PeerId) {
        let (times, until) = self.failed.entry(peer).or_insert((0, now));
        *until = now + RETRY_SAME_PEER * (1 << (*times).min(4));
        *times += 1;
    }

    /// Notes the calls that have become late, and gives up those that have long been. The oldest
    /// try gets longer with each that is given up, so that a slow link gets there in the end.
    fn watch<W>(&mut self, now: Instant, peers: &mut Peers, actions: &mut Vec<Action<W>>) {
        for call in
            self.calls.iter_mut().filter(|call| !call.late && call.is_past(now, Duration::ZERO))
        {
            if call.flow.keeps_pace(now) {
                call.due = Some(now + LOOK_AGAIN);
            } else {
                call.late = true;
                peers.doubt(now, call.choice.peer);
            }
        }
        let grace =
            GIVE_UP * (1 + self.failed.values().map(|(times, _)| times).sum::<u32>().min(4));
        let is_hopeless = |call: &Pending| call.is_past(now, grace) && !call.flow.keeps_pace(now);
        while let Some(index) = self.calls.iter().position(is_hopeless) {
            let call = self.calls.remove(index);
            call.flow.give_up();
            actions.push(Action::Cancel(call.id));
            peers.blame(now, call.choice.peer, Fault::Miss);
            self.fail(now, call.choice.peer);
        }
    }
}
