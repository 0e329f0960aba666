//! Asks the other validators what they had signed when this process started, and answers them.
//! The same messages show whether this process has its key [to itself](kestrel_safety::Tenure).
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

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::types::Round;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::IoBuf;
use kestrel_safety::{Answer, Claim, Moment, Question, Sharing};
use kestrel_work::clock;
use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::{
    guard::Guard,
    leases::{Grants, Nonce, draw_process, renewal, term},
};
use crate::{
    error::Error,
    params::{CLOCK_RATE_MARGIN, JOINING, RETRY, TICK},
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

/// The [`Nonce`] names the asking process and its question, so that no earlier answer is taken for fresh. Both
/// messages carry the sender's age, so that of two validators each knows whether the other is new.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Message {
    /// About the moment `ago_ms` ago.
    Ask {
        nonce: u128,
        age_ms: u64,
        ago_ms: u64,
    },
    Answer(Reply),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Reply {
    pub nonce: u128,
    pub age_ms: u64,
    pub claim: Claim,
    /// Whether an earlier connection with the asker's key has ended since the moment asked about.
    pub was_shared: bool,
    pub is_complete: bool,
}

impl Message {
    pub fn encode(self) -> IoBuf {
        match self {
            Self::Ask { nonce, age_ms, ago_ms } => (0u8, nonce, age_ms, ago_ms).encode(),
            Self::Answer(Reply { nonce, age_ms, claim, was_shared, is_complete }) => {
                let claim = (claim.signed, claim.ever_signed, claim.timed_out);
                (1u8, nonce, age_ms, claim, was_shared, is_complete).encode()
            }
        }
        .into()
    }

    pub fn decode(bytes: IoBuf) -> Option<Self> {
        match bytes.as_ref().first()? {
            0 => {
                let (_, nonce, age_ms, ago_ms) = <(u8, u128, u64, u64)>::decode(bytes).ok()?;
                Some(Self::Ask { nonce, age_ms, ago_ms })
            }
            1 => {
                let (_, nonce, age_ms, signed, ever_signed, timed_out, was_shared, is_complete) =
                    <(u8, u128, u64, Round, Option<Round>, Round, bool, bool)>::decode(bytes)
                        .ok()?;
                let claim = Claim { signed, ever_signed, timed_out };
                Some(Self::Answer(Reply { nonce, age_ms, claim, was_shared, is_complete }))
            }
            _ => None,
        }
    }
}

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
            Message::Ask { nonce, age_ms, ago_ms: 0 }.encode(),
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
    pub guard: Arc<Guard>,
    pub votes: Arc<VoteStore>,
    pub progress: Arc<Progress>,
    pub routes: Arc<Routes>,
    pub certificates: Outlet,
    pub links: Arc<Links>,
    pub ping: Arc<Ping>,
    pub status: Arc<Status>,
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
            never = self.warn_of_blank_disks() => match never {},
        }
    }

    async fn listen(&self, process: u64, mut outlet: Outlet, inlet: Inlet) -> Error {
        let mut grants = Grants::new(self.started);
        let take = |peer: PublicKey, bytes| match Message::decode(bytes) {
            Some(Message::Ask { nonce, age_ms, ago_ms }) => {
                self.record_age(&peer, age_ms);
                let (ago, now) = (Duration::from_millis(ago_ms), clock::now());
                let (loss, members) = (self.links.last_loss(&peer), self.members());
                grants.is_founder = self.guard.is_founder() && self.votes.marks.is_first_start;
                let may_owe = grants.may_owe(Duration::ZERO, members, now);
                let (asker, nonce) = Nonce::of_asker(nonce, age_ms, may_owe);
                if !grants.grant((peer.clone(), asker), loss, members, now) {
                    return;
                }
                let reply = Reply {
                    nonce,
                    age_ms: millis_since(self.started),
                    claim: self
                        .guard
                        .read()
                        .claim(ago.mul_f64(1.0 - CLOCK_RATE_MARGIN), Moment::at(clock::now())),
                    was_shared: loss.is_some_and(|it| now - it.at < ago)
                        || grants.was_shared_within(&peer, ago, now)
                        || grants.may_owe(ago, members, now),
                    is_complete: !self.status.is_filling(),
                };
                outlet.send(Recipients::One(peer), Message::Answer(reply).encode(), true);
            }
            Some(Message::Answer(reply)) => {
                let (question, ours) = (self.guard.read().question(), Nonce::decode(reply.nonce));
                if (ours.process, ours.question) != (process, number_of(question)) {
                    self.ping.hear(peer, reply.nonce);
                } else if self.renew(&peer, ours) {
                    self.hear(peer, question, reply);
                }
            }
            None => {}
        };
        inlet.serve(take).await
    }

    fn members(&self) -> usize {
        let connected = || self.routes.connected.borrow().len() + 1;
        self.progress.current().map_or_else(connected, |(roster, _)| roster.set.len())
    }

    /// False if the answer has been under way for so long that it shows nothing.
    fn renew(&self, peer: &PublicKey, ours: Nonce) -> bool {
        let now = clock::now();
        let asked = now.min(self.started + Duration::from_millis(ours.age_ms));
        let until = asked + term(self.members());
        self.leases.lock().insert(peer.clone(), until);
        now < until
    }

    fn hear(&self, peer: PublicKey, question: Question, reply: Reply) {
        let complete = &self.status.peers_complete;
        complete.send_if_modified(|peers| reply.is_complete && peers.insert((&peer).into()));
        self.record_age(&peer, reply.age_ms);
        // A release without leases does not say that it has forgotten whom it was with before its start. If that
        // counted from the first, validators that join together would all have to ask twice.
        let is_younger = reply.age_ms < millis_since(question.about);
        let was_shared = reply.was_shared || (is_younger && clock::now() - self.started > JOINING);
        let sharing = match (Nonce::decode(reply.nonce).may_owe, was_shared) {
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

    /// This waits for no disk, since a gap between reviews is taken for a pause of the process.
    async fn review_connections(&self) -> Infallible {
        loop {
            if let Some((roster, round)) = self.progress.current() {
                let (mut open, now) = (self.links.connections(), clock::now());
                for (peer, connection) in &mut open {
                    connection.is_overdue |= self.leases.lock().get(peer) <= Some(&now);
                }
                let has_twin = self.takes_over || self.status.has_twin.load(Relaxed);
                self.guard.review(open, has_twin, round, roster.voters());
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
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let connected = self.routes.connected.borrow().clone();
            let Some((roster, round)) = self.progress.current() else { continue };
            let (now, question) = (clock::now(), self.guard.read().question());
            asked
                .retain(|_, (what, at)| *what == question && now - *at < renewal(roster.set.len()));
            takes_over &= !self.guard.read().has_tenure();
            let peers: Vec<_> = (connected.iter())
                .filter(|peer| {
                    asked
                        .get(peer)
                        .is_none_or(|(_, at)| now - *at >= RETRY && self.wants_answer(peer, round))
                })
                .cloned()
                .collect();
            if !peers.is_empty() {
                asked.extend(peers.iter().map(|peer| (peer.clone(), (question, now))));
                let [age_ms, ago_ms] = [self.started, question.about].map(millis_since);
                let question = number_of(question);
                let nonce = Nonce { process, takes_over, question, age_ms, may_owe: false };
                let ask = Message::Ask { nonce: nonce.encode(), age_ms, ago_ms };
                outlet.send(Recipients::Some(peers), ask.encode(), true);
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
}

/// A number comes again only long after its answers have run out.
fn number_of(question: Question) -> u16 {
    (question.number % u64::from(PING)) as u16
}

fn millis_since(moment: Instant) -> u64 {
    (clock::now() - moment).as_millis() as u64
}
