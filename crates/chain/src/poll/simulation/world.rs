//! Nodes that run the real [`Schedule`] and [`Queue`], on a simulated clock and network.
//!
//! A message takes half a round trip and some jitter. A call on a cold connection takes a round trip
//! more, and replies queue on their sender's uplink. A direct poll is one event, at the time when
//! the last attestation of a quorum is back. There are no signatures and no blocks.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    time::Duration,
};

use kestrel_net::Origin;
use kestrel_safety::LEASE;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::index::sample};
use tokio::time::Instant;

use crate::{
    params::AGGREGATOR_SILENCE,
    poll::{
        answers::{ATTESTATION_BYTES, MAX_LEVELS, may_pass_on},
        queue::{Queue, Ticket},
        schedule::{Kind, Schedule, Source},
    },
};

pub const VALIDATORS: usize = 300;
pub const NODES: usize = 1000;
pub const FAULTS: usize = (VALIDATORS - 1) / 3;
const QUORUM: usize = VALIDATORS - FAULTS;
/// As in `kestrel-net`: the working set, and how long any other connection outlives its last call.
const VALIDATOR_PEERS: usize = 16;
const FOLLOWER_PEERS: usize = 8;
const IDLE: Duration = Duration::from_secs(30);
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(150);
const JITTER: Duration = Duration::from_millis(20);
/// 100 Mbit/s.
const TIME_A_BYTE: Duration = Duration::from_nanos(80);

/// A node's number. The validators come first.
pub type Id = usize;

/// What a node does with calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Honest,
    /// Answers nothing, while its connections look alive.
    Hung,
    /// Claims to aggregate, gives no attestation, and answers one poll in three after 3.3 s.
    Late,
    /// Claims to aggregate, and gives no attestation. It answers at once if the caller has asked others
    /// too, so as to be asked again, and never if the caller relies on it alone.
    Luring,
    /// Claims to aggregate, and gives no attestation. All such answer every poll at once for 4 s,
    /// and then none for as long.
    Flapping,
    /// Claims to aggregate, and gives no attestation. It answers at once, with levels added to the limit.
    Padding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Call {
    from: Id,
    /// `None` for a direct poll.
    to: Option<Id>,
    asked: Instant,
    /// The caller's own callers, and the size of its level.
    ticket: Ticket,
    nonces: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Step(Id),
    Arrive(Call),
    /// With the number of levels, and their bytes.
    Answer(Call, usize, usize),
    Fail(Call),
}

pub struct Node {
    pub conduct: Conduct,
    pub peers: Vec<Id>,
    /// Whether it can reach only its `peers`, and nobody else can reach it.
    pub is_cut_off: bool,
    /// When each of its polls succeeded, and the end of the lease that this gave.
    pub leases: Vec<(Instant, Instant)>,
    /// How many calls it has got, which colluders can see.
    pub asked: u64,
    pub sent_bytes: u64,
    /// When it began to ask the members directly, and when it last did.
    pub aggregating: Option<(Instant, Instant)>,
    schedule: Schedule<Id, SmallRng>,
    /// A stranger's flood has no call.
    queue: Queue<Option<Call>>,
    open: Vec<Call>,
    due: Instant,
    place: f64,
    uplink_free: Instant,
    started: Instant,
    /// When it last called each node that is not in its working set.
    called: BTreeMap<Id, Instant>,
}

/// What the honest nodes have done so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub calls: u64,
    pub dials: u64,
}

pub struct World {
    pub now: Instant,
    pub nodes: Vec<Node>,
    pub load: Load,
    /// Multiplies every round trip.
    pub slowness: u32,
    /// The nodes at which a stranger with one address takes every place that comes free.
    pub flooded: Vec<Id>,
    began: Instant,
    rng: SmallRng,
    events: BinaryHeap<Reverse<(Instant, Event)>>,
}

impl Node {
    fn new(id: Id, started: Instant, rng: &mut SmallRng) -> Self {
        let validators = sample(rng, VALIDATORS, VALIDATOR_PEERS).into_iter();
        let followers = sample(rng, NODES - VALIDATORS, FOLLOWER_PEERS).into_iter();
        let peers = validators.chain(followers.map(|it| VALIDATORS + it));
        Self {
            conduct: Conduct::Honest,
            peers: peers.filter(|peer| *peer != id).collect(),
            is_cut_off: false,
            leases: Vec::new(),
            asked: 0,
            sent_bytes: 0,
            aggregating: None,
            schedule: Schedule::new(VALIDATORS, id < VALIDATORS, started, rng.fork()),
            queue: Queue::default(),
            open: Vec::new(),
            due: started,
            place: rng.random(),
            uplink_free: started,
            started,
            called: BTreeMap::new(),
        }
    }

    pub fn is_aggregator(&self) -> bool {
        self.conduct == Conduct::Honest && self.schedule.is_aggregator()
    }
}

impl World {
    /// Every node starts within a second.
    pub fn new(seed: u64) -> Self {
        let (now, mut rng) = (Instant::now(), SmallRng::seed_from_u64(seed));
        let node = |id| Node::new(id, now + Duration::from_secs_f64(rng.random()), &mut rng);
        let nodes: Vec<_> = (0..NODES).map(node).collect();
        let events = (0..NODES).map(|id| Reverse((nodes[id].due, Event::Step(id)))).collect();
        Self {
            now,
            nodes,
            load: Load::default(),
            slowness: 1,
            flooded: Vec::new(),
            began: now,
            rng,
            events,
        }
    }

    /// Starts a node again, knowing nothing.
    pub fn restart(&mut self, id: Id) {
        self.nodes[id] = Node::new(id, self.now, &mut self.rng);
        self.at(self.now, Event::Step(id));
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(Reverse((time, event))) = self.events.peek().copied()
            && time <= end
        {
            self.events.pop();
            self.now = time;
            match event {
                Event::Step(id) => self.step(id),
                Event::Arrive(call) => self.arrive(call),
                Event::Answer(call, levels, bytes) => self.end(call, Some((levels, bytes))),
                Event::Fail(call) => self.end(call, None),
            }
        }
        self.now = end;
    }

    fn step(&mut self, id: Id) {
        let now = self.now;
        if self.nodes[id].due != now || self.nodes[id].conduct != Conduct::Honest {
            return;
        }
        self.free_places(id);
        let (relays, node) = (self.relays(id), &mut self.nodes[id]);
        let (ticket, callers) = node.queue.begin();
        let nonces = 1 + callers.count();
        for source in node.schedule.step(relays, now) {
            let to = if let Source::Relay(to) = source { Some(to) } else { None };
            let call = Call { from: id, to, asked: now, ticket, nonces };
            self.nodes[id].open.push(call);
            self.at(now + LEASE, Event::Fail(call));
            match to {
                Some(to) => {
                    let arrives = now + self.dial(id, to) + self.one_way(id, to);
                    self.at(arrives, Event::Arrive(call));
                }
                None => self.ask_members(call),
            }
        }
        self.wake(id);
    }

    /// The working set, and for a validator those whose direct polls have reached it.
    fn relays(&self, id: Id) -> Vec<(Id, Kind)> {
        let node = &self.nodes[id];
        let is_heard = |other: &Id| match self.nodes[*other] {
            Node { conduct, .. } if !matches!(conduct, Conduct::Honest | Conduct::Hung) => true,
            Node { aggregating: Some((first, last)), .. } => {
                self.now >= first.max(node.started) + self.round_trip(id, *other) * 3 / 2
                    && last >= node.started
                    && self.now < last + AGGREGATOR_SILENCE
            }
            _ => false,
        };
        let members = if id < VALIDATORS && !node.is_cut_off { VALIDATORS } else { 0 };
        let aggregators: Vec<_> = (0..members).filter(|it| *it != id && is_heard(it)).collect();
        let others = node.peers.iter().filter(|it| aggregators.binary_search(it).is_err());
        let kind = |peer| if peer < VALIDATORS { Kind::Validator } else { Kind::Follower };
        let others = others.map(|peer| (*peer, kind(*peer)));
        others.chain(aggregators.iter().map(|it| (*it, Kind::Aggregator))).collect()
    }

    fn ask_members(&mut self, call: Call) {
        let (id, now) = (call.from, self.now);
        let earlier = self.nodes[id].aggregating.filter(|it| now < it.1 + AGGREGATOR_SILENCE);
        self.nodes[id].aggregating = Some((earlier.map_or(now, |it| it.0), now));
        let mut attestations = vec![Duration::ZERO];
        for member in (0..VALIDATORS).filter(|member| *member != id) {
            let back = self.dial(id, member) + self.one_way(id, member) + self.one_way(member, id);
            attestations.extend((self.nodes[member].conduct == Conduct::Honest).then_some(back));
        }
        if attestations.len() >= QUORUM {
            self.at(
                now + *attestations.select_nth_unstable(QUORUM - 1).1,
                Event::Answer(call, 0, 0),
            );
        }
    }

    fn arrive(&mut self, call: Call) {
        let (id, now) = (call.to.expect("only relayed calls travel"), self.now);
        let (back, answer) = (self.one_way(id, call.from), Event::Answer(call, 1, 32));
        self.nodes[id].asked += 1;
        match self.nodes[id].conduct {
            Conduct::Honest if !self.nodes[id].is_cut_off => {
                self.free_places(id);
                let origin = if call.from < VALIDATORS {
                    let mut key = [0; 32];
                    key[..8].copy_from_slice(&(call.from as u64).to_be_bytes());
                    Origin::Validator(key)
                } else {
                    Origin::Stranger((call.from as u32).to_be_bytes().into())
                };
                if let Some(Some(displaced)) = self.nodes[id].queue.join(origin, Some(call)) {
                    self.at(now + back, Event::Fail(displaced));
                }
                self.wake(id);
            }
            Conduct::Late if self.rng.random_ratio(1, 3) => {
                self.at(call.asked + Duration::from_millis(3300) + back, answer);
            }
            Conduct::Luring if self.nodes[call.from].open.len() > 1 => {
                self.at(now + LONGEST_ROUND_TRIP + back, answer);
            }
            Conduct::Flapping if ((now - self.began).as_secs() / 4).is_multiple_of(2) => {
                self.at(now + LONGEST_ROUND_TRIP + back, answer);
            }
            Conduct::Padding => {
                self.at(now + LONGEST_ROUND_TRIP + back, Event::Answer(call, MAX_LEVELS, 32));
            }
            _ => {}
        }
    }

    fn end(&mut self, call: Call, answer: Option<(usize, usize)>) {
        let (id, now, node) = (call.from, self.now, &mut self.nodes[call.from]);
        if node.conduct != Conduct::Honest || !node.open.contains(&call) {
            return;
        }
        let source = call.to.map_or(Source::Direct, Source::Relay);
        node.leases.extend(answer.map(|_| (now, call.asked + LEASE)));
        let serves_all =
            |(levels, _): &_| call.nonces == 1 || may_pass_on(*levels, id < VALIDATORS);
        let Some((levels, bytes)) = answer.filter(serves_all) else {
            node.open.retain(|it| *it != call);
            node.schedule.failed(&source, call.asked, now);
            return self.wake(id);
        };
        node.open.retain(|it| it.asked > call.asked);
        node.schedule.succeeded(&source, call.asked, now);
        self.free_places(id);
        let bytes = bytes + 32 * call.nonces;
        for caller in self.nodes[id].queue.finish(call.ticket).into_iter().flatten() {
            let (size, node) = (bytes + QUORUM * (4 + ATTESTATION_BYTES), &mut self.nodes[id]);
            node.uplink_free = node.uplink_free.max(now) + TIME_A_BYTE * size as u32;
            node.sent_bytes += size as u64;
            let arrives = node.uplink_free + self.one_way(id, caller.from);
            self.at(arrives, Event::Answer(caller, levels + 1, bytes));
        }
        if self.flooded.contains(&id) {
            while self.nodes[id].queue.join(Origin::Stranger([255; 4].into()), None).is_none() {}
        }
        self.wake(id);
    }

    /// Drops the callers that have hung up.
    fn free_places(&mut self, id: Id) {
        let mut queue = std::mem::take(&mut self.nodes[id].queue);
        queue.retain(|it| it.is_none_or(|call| self.nodes[call.from].open.contains(&call)));
        self.nodes[id].queue = queue;
    }

    fn wake(&mut self, id: Id) {
        let node = &mut self.nodes[id];
        let due = node.schedule.due(node.queue.has_new_callers()).max(self.now);
        if std::mem::replace(&mut node.due, due) != due {
            self.at(due, Event::Step(id));
        }
    }

    /// Counts a call, and returns the time that it waits for a connection.
    fn dial(&mut self, from: Id, to: Id) -> Duration {
        let (now, round_trip) = (self.now, self.round_trip(from, to));
        let node = &mut self.nodes[from];
        let is_open = if node.peers.contains(&to) {
            now > node.started
        } else {
            node.called.insert(to, now).is_some_and(|last| now < last + IDLE)
        };
        self.load.calls += 1;
        self.load.dials += u64::from(!is_open);
        if is_open { Duration::ZERO } else { round_trip }
    }

    fn round_trip(&self, from: Id, to: Id) -> Duration {
        let distance = (self.nodes[from].place - self.nodes[to].place).abs();
        LONGEST_ROUND_TRIP.mul_f64(distance) * self.slowness
    }

    fn one_way(&mut self, from: Id, to: Id) -> Duration {
        self.round_trip(from, to) / 2 + JITTER.mul_f64(self.rng.random()) * self.slowness
    }

    fn at(&mut self, time: Instant, event: Event) {
        self.events.push(Reverse((time, event)));
    }
}
