//! Asks the other validators what they had signed when this process started, and answers them.
//! The same messages show whether this process has its key [to itself](kestrel_safety::Tenure), and carry the [terms](super::terms).
//!
//! Each validator is asked as soon as it is connected, again until it answers, and from then on to
//! renew its [lease](super::leases). While this node is stuck in a view where it may not sign, it keeps asking
//! who else has timed out there. It also spreads the certificate that let it into that view, since the
//! engine does so only along with a vote, and validators that lack it would never join the timeout.

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use commonware_consensus::types::Round;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Recipients, Sender};
use kestrel_ledger::Genesis;
use kestrel_safety::{Answer, Connection, Moment, PAUSE, Question, Sharing};
use kestrel_work::clock;
use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::{
    guard::Guard,
    inquiry::{Message, Reply, Request},
    leases::{Grants, LEASE, Nonce, draw_process, long_lease, longest_lease, renewals, spacing},
    terms::{Asking, Exchange, Telling},
};
use crate::{
    error::Error,
    event::Event,
    params::{CLOCK_RATE_MARGIN, RETRY, TICK},
    progress::Progress,
    status::Status,
    transport::{
        channel::{Inlet, Outlet},
        links::Links,
        routes::Routes,
    },
    vote_store::VoteStore,
};

/// The number of the questions of a [`Ping`].
const PING: u16 = u16::MAX;

/// Puts the same question to everyone only to see who answers in time. It has a number of its own, so
/// the fence never hears those answers.
pub(crate) struct Ping {
    outlet: Outlet,
    process: u64,
    started: Instant,
    /// The latest nonce, and who has answered it.
    answered: Mutex<(u128, HashSet<PublicKey>)>,
}

impl Ping {
    pub fn new(outlet: Outlet, seat: u32, started: Instant) -> Self {
        Self { outlet, process: draw_process(seat), started, answered: Mutex::default() }
    }

    /// Returns after `time`, with the peers that have answered.
    pub async fn answers_within(&self, time: Duration) -> HashSet<PublicKey> {
        let (process, age_ms) = (self.process, millis_since(self.started));
        let nonce =
            Nonce { process, takes_over: false, question: PING, age_ms, may_owe: false }.encode();
        *self.answered.lock() = (nonce, HashSet::new());
        self.outlet.clone().send(
            Recipients::All,
            Message::Ask(Request { nonce, age_ms, ago_ms: 0 }, None).encode(),
            true,
        );
        sleep(time).await;
        std::mem::take(&mut *self.answered.lock()).1
    }

    fn hear(&self, peer: PublicKey, nonce: u128) {
        let (latest, peers) = &mut *self.answered.lock();
        peers.extend((nonce == *latest).then_some(peer));
    }
}

pub(crate) struct Inquirer {
    /// On the [`clock`] of leases, as are all times here.
    pub started: Instant,
    pub genesis: Genesis,
    pub guard: Arc<Guard>,
    pub votes: Arc<VoteStore>,
    pub progress: Arc<Progress>,
    pub routes: Arc<Routes>,
    pub certificates: Outlet,
    pub links: Arc<Links>,
    pub ping: Arc<Ping>,
    pub status: Arc<Status>,
    pub observe: Box<dyn Fn(Event) + Send + Sync>,
    pub terms: Arc<Exchange>,
    /// The peers whose last question or answer spoke of terms. Any other is asked in both ways.
    pub knows_terms: Mutex<HashSet<PublicKey>>,
    /// See [`Config::takes_over`](crate::Config::takes_over).
    pub takes_over: bool,
    /// When each peer's lease ends.
    pub leases: Mutex<HashMap<PublicKey, Instant>>,
}

impl Inquirer {
    pub async fn run(self, (outlet, inlet): (Outlet, Inlet)) -> Error {
        let process = self.ping.process;
        tokio::select! {
            failed = self.listen(process, outlet.clone(), inlet) => failed,
            Err(failed) = self.ask(process, outlet) => failed,
            never = self.review_connections() => match never {},
            never = self.terms.keep_saved() => match never {},
            never = self.warn_of_blank_disks() => match never {},
        }
    }

    async fn listen(&self, process: u64, mut outlet: Outlet, inlet: Inlet) -> Error {
        let mut grants = Grants::new(self.started);
        let take = |peer: PublicKey, bytes| {
            match Message::decode(bytes) {
                Some(Message::Ask(request, asking)) => {
                    if let Some(answer) = self.answer(&peer, request, asking, &mut grants) {
                        outlet.send(Recipients::One(peer), answer.encode(), true);
                    }
                }
                Some(Message::Answer(reply, telling)) => {
                    let (question, ours) =
                        (self.guard.read().question(), Nonce::decode(reply.nonce));
                    if (ours.process, ours.question) != (process, number_of(question)) {
                        self.ping.hear(peer, reply.nonce);
                    } else if self.believes(&peer, reply, telling) && self.renew(&peer, ours) {
                        self.hear(peer, question, reply);
                    }
                }
                Some(Message::Refusal(higher)) => self.terms.book.learn_of_twin(higher),
                None => {}
            };
        };
        inlet.serve(take).await
    }

    fn answer(
        &self,
        peer: &PublicKey,
        Request { nonce, age_ms, ago_ms }: Request,
        asking: Option<Asking>,
        grants: &mut Grants<PublicKey>,
    ) -> Option<Message> {
        let asker = Nonce::decode(nonce);
        if asker.may_owe {
            return None;
        }
        if asker.question != PING {
            self.note_release(peer, asking.is_some());
        }
        self.record_age(peer, age_ms);
        let telling = asking.map(|it| self.terms.answer(peer, it)).transpose();
        self.disbelieve_the_deposed();
        let telling = match telling {
            Ok(telling) => telling,
            Err(higher) => return higher.map(Message::Refusal),
        };
        let (ago, now) = (Duration::from_millis(ago_ms), clock::now());
        let loss = self.links.last_loss(peer);
        grants.longest = self.longest_lease();
        let lease = grants.lease(asking.is_none() && asker.question != PING);
        grants.is_founder = self.guard.is_founder() && self.votes.marks.is_first_start;
        grants.grant((peer.clone(), asker), loss, lease, now).then_some(())?;
        let reply = Reply {
            nonce: Nonce { may_owe: grants.may_owe(Duration::ZERO, now), ..asker }.encode(),
            age_ms: millis_since(self.started),
            claim: self
                .guard
                .read()
                .claim(ago.mul_f64(1.0 - CLOCK_RATE_MARGIN), Moment::at(clock::now())),
            was_shared: loss.is_some_and(|it| now - it.at < ago)
                || grants.was_shared_within(peer, ago, now)
                || grants.may_owe(ago, now),
            is_complete: !self.status.is_filling(),
        };
        Some(Message::Answer(reply, telling))
    }

    fn believes(&self, peer: &PublicKey, reply: Reply, telling: Option<Telling>) -> bool {
        self.note_release(peer, telling.is_some());
        let is_believed = self.terms.hear(peer, telling, reply.claim.ever_signed.is_none());
        self.disbelieve_the_deposed();
        is_believed
    }

    fn disbelieve_the_deposed(&self) {
        for peer in self.terms.forget_deposed() {
            self.guard.update(|rule| rule.disbelieve(&peer));
        }
    }

    fn note_release(&self, peer: &PublicKey, knows_terms: bool) {
        let peers = &mut self.knows_terms.lock();
        let _ = if knows_terms { peers.insert(peer.clone()) } else { peers.remove(peer) };
    }

    fn longest_lease(&self) -> Duration {
        match self.progress.current() {
            Some((roster, _)) => longest_lease(&roster, &self.genesis),
            None => long_lease(self.routes.connected.borrow().len() + 1),
        }
    }

    /// False if the answer has been under way for so long that it shows nothing.
    fn renew(&self, peer: &PublicKey, ours: Nonce) -> bool {
        let now = clock::now();
        let asked = now.min(self.started + Duration::from_millis(ours.age_ms));
        let until = asked + LEASE;
        self.leases.lock().insert(peer.clone(), until);
        now < until
    }

    fn hear(&self, peer: PublicKey, question: Question, reply: Reply) {
        let complete = &self.status.peers_complete;
        complete.send_if_modified(|peers| reply.is_complete && peers.insert((&peer).into()));
        self.record_age(&peer, reply.age_ms);
        let sharing = match (Nonce::decode(reply.nonce).may_owe, reply.was_shared) {
            (true, _) => Sharing::MayGoOn,
            (false, true) => Sharing::Over,
            (false, false) => Sharing::Never,
        };
        if let Some(((roster, round), connection)) =
            self.progress.current().zip(self.links.id_of(&peer))
            && self.wants_answer(&peer, round)
        {
            let answer = Answer { question, connection, sharing, claim: reply.claim };
            self.guard.update(|rule| {
                rule.hear(peer, answer, roster.voters().as_ref(), Moment::at(clock::now()))
            });
        }
    }

    fn wants_answer(&self, peer: &PublicKey, round: Round) -> bool {
        self.guard.read().wants_answer(peer, round)
    }

    fn has_twin(&self) -> bool {
        self.takes_over || self.status.has_twin.load(Relaxed)
    }

    /// This waits for no disk, since a gap between reviews is taken for a pause of the process.
    async fn review_connections(&self) -> Infallible {
        loop {
            if let Some((roster, round)) = self.progress.current() {
                let (open, now) = (self.links.connections(), clock::now());
                // In a large set a lease may run out before its turn to be renewed.
                let lap = spacing(roster.set.len(), false) * roster.set.len() as u32;
                let answers =
                    |it: &&_| self.leases.lock().get(*it).is_some_and(|it| now < *it + lap);
                let answering = open.iter().map(|(peer, _)| peer).filter(answers).map(Into::into);
                *self.status.peers_answering.lock() = answering.collect();
                let open = Vec::from_iter(open.into_iter().map(|(peer, id)| {
                    let is_overdue = self.leases.lock().get(&peer) <= Some(&now);
                    (peer, Connection { id, is_overdue })
                }));
                self.guard.review(open, self.has_twin(), round, roster.voters());
                if self.guard.knows_all_votes() {
                    (self.observe)(Event::HasKeyUntil(now + PAUSE));
                }
            }
            sleep(TICK).await;
        }
    }

    /// Polls see only who has lost blocks, and a standby has all of those.
    async fn warn_of_blank_disks(&self) -> Infallible {
        let mut seconds = 0_u64;
        loop {
            let waits = self.progress.current().is_some_and(|(roster, round)| {
                let fence = &self.guard.read().fence;
                !fence.is_clear(round.epoch()) && fence.is_too_blank(roster.voters().as_ref())
            });
            seconds = if waits { seconds + 1 } else { 0 };
            if seconds % 30 == 5 {
                tracing::warn!(
                    "too many validators have empty disks, or have been standbys, to tell what was \
                     signed; waiting for the others (see \"Restart a halted chain\" in the runbook)"
                );
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    fn record_age(&self, peer: &PublicKey, age_ms: u64) {
        if let Some(started) = Instant::now().checked_sub(Duration::from_millis(age_ms)) {
            self.routes.started(peer.clone(), started);
        }
    }

    async fn ask(&self, process: u64, mut outlet: Outlet) -> Result<Infallible, Error> {
        let mut asked: HashMap<PublicKey, (Question, Instant)> = HashMap::new();
        let (mut next_spread, mut takes_over) = (clock::now(), self.takes_over);
        let (mut shown, mut next_renewal, mut had_twin) = (None, clock::now(), false);
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let connected = self.routes.connected.borrow().clone();
            let Some((roster, round)) = self.progress.current() else { continue };
            let (now, question) = (clock::now(), self.guard.read().question());
            asked.retain(|peer, (what, _)| *what == question && self.routes.is_connected(peer));
            had_twin |= self.has_twin();
            let pace = (&mut next_renewal, spacing(roster.set.len(), had_twin));
            for peer in renewals(asked.iter().map(|(peer, it)| (peer.clone(), it.1)), pace, now) {
                asked.remove(&peer);
            }
            // A new term goes to everybody at once.
            if std::mem::replace(&mut shown, self.terms.book.shown()) != shown {
                asked.clear();
            }
            let is_wanted = |peer| self.wants_answer(peer, round) || self.terms.lacks_answer(peer);
            takes_over &= !self.guard.read().has_tenure();
            let peers: Vec<_> = (connected.iter())
                .filter(|peer| {
                    asked.get(peer).is_none_or(|(_, at)| now - *at >= RETRY && is_wanted(peer))
                })
                .cloned()
                .collect();
            if !peers.is_empty() {
                asked.extend(peers.iter().map(|peer| (peer.clone(), (question, now))));
                let [age_ms, ago_ms] = [self.started, question.about].map(millis_since);
                let question = number_of(question);
                let nonce = Nonce { process, takes_over, question, age_ms, may_owe: false };
                self.put(&mut outlet, peers, nonce, ago_ms);
            }

            if !self.guard.read().is_stuck(round) {
                continue;
            }
            if self.guard.permission(round, roster.voters()).admits_nullify() {
                self.votes.mark(round).await?;
                self.guard.update(|rule| rule.marked(round));
            } else if let Some(entry) = self.progress.entry().filter(|_| now >= next_spread) {
                next_spread = now + RETRY;
                self.certificates.in_epoch(round.epoch()).send(self.routes.gossip(), entry, true);
            }
        }
    }

    fn put(&self, outlet: &mut Outlet, mut peers: Vec<PublicKey>, nonce: Nonce, ago_ms: u64) {
        let request = |it: Nonce| Request { nonce: it.encode(), age_ms: it.age_ms, ago_ms };
        let ask = Message::Ask(request(nonce), Some(self.terms.ask()));
        outlet.send(Recipients::Some(peers.clone()), ask.encode(), true);
        peers.retain(|peer| !self.knows_terms.lock().contains(peer));
        if !peers.is_empty() {
            let copy = Message::Ask(request(Nonce { may_owe: true, ..nonce }), None);
            outlet.send(Recipients::Some(peers), copy.encode(), true);
        }
    }
}

/// A number comes again only long after its answers have run out.
fn number_of(question: Question) -> u16 {
    (question.number % u64::from(PING)) as u16
}

fn millis_since(moment: Instant) -> u64 {
    (clock::now() - moment).as_millis() as u64
}
