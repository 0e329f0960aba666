//! Asks the other validators what they had signed when this process started, and answers them.
//!
//! Each validator is asked as soon as it is connected, and again until it answers. While this node
//! is stuck in a view where it may not sign, it keeps asking who else has timed out there. It also
//! spreads the certificate that let it into that view, since the engine does so only along with a
//! vote, and validators that lack it would never join the timeout.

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
use kestrel_safety::{Claim, Moment};
use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::{guard::Guard, watermarks::Watermarks};
use crate::{
    error::Error,
    params::{CLOCK_RATE_MARGIN, RETRY, TICK},
    progress::Progress,
    status::Status,
    transport::{
        channel::{Inlet, Outlet},
        routes::Routes,
    },
};

/// The nonce names the asking process, so that no answer to an earlier one is taken for fresh. Both
/// messages carry the sender's age, so that of two validators each knows whether the other is new.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Message {
    Ask { nonce: u128, age_ms: u64 },
    Answer { nonce: u128, age_ms: u64, claim: Claim, is_complete: bool },
}

impl Message {
    pub fn encode(self) -> IoBuf {
        match self {
            Self::Ask { nonce, age_ms } => (0u8, nonce, age_ms).encode(),
            Self::Answer { nonce, age_ms, claim, is_complete } => {
                let Claim { signed, ever_signed, timed_out } = claim;
                (1u8, nonce, age_ms, signed, ever_signed, timed_out, is_complete).encode()
            }
        }
        .into()
    }

    pub fn decode(bytes: IoBuf) -> Option<Self> {
        match bytes.as_ref().first()? {
            0 => {
                let (_, nonce, age_ms) = <(u8, u128, u64)>::decode(bytes).ok()?;
                Some(Self::Ask { nonce, age_ms })
            }
            1 => {
                let (_, nonce, age_ms, signed, ever_signed, timed_out, is_complete) =
                    <(u8, u128, u64, Round, Option<Round>, Round, bool)>::decode(bytes).ok()?;
                Some(Self::Answer {
                    nonce,
                    age_ms,
                    claim: Claim { signed, ever_signed, timed_out },
                    is_complete,
                })
            }
            _ => None,
        }
    }
}

/// Puts the same question to everyone only to see who answers in time. It has a nonce of its own, so
/// the fence never hears those answers.
pub(crate) struct Ping {
    outlet: Outlet,
    started: Instant,
    /// The latest nonce, and who has answered it.
    answered: Mutex<(u128, HashSet<PublicKey>)>,
}

impl Ping {
    pub fn new(outlet: Outlet, started: Instant) -> Self {
        Self { outlet, started, answered: Mutex::default() }
    }

    /// Returns after `time`, with the peers that have answered.
    pub async fn answers_within(&self, time: Duration) -> HashSet<PublicKey> {
        let (nonce, age_ms) = (rand::random(), self.started.elapsed().as_millis() as u64);
        *self.answered.lock() = (nonce, HashSet::new());
        self.outlet.clone().send(Recipients::All, Message::Ask { nonce, age_ms }.encode(), true);
        sleep(time).await;
        std::mem::take(&mut *self.answered.lock()).1
    }

    fn hear(&self, peer: PublicKey, nonce: u128) {
        let (latest, peers) = &mut *self.answered.lock();
        peers.extend((nonce == *latest).then_some(peer));
    }
}

pub(crate) struct Prober {
    pub started: Instant,
    pub guard: Arc<Guard>,
    pub marks: Arc<Watermarks>,
    pub progress: Arc<Progress>,
    pub routes: Arc<Routes>,
    pub certificates: Outlet,
    pub ping: Arc<Ping>,
    pub status: Arc<Status>,
}

impl Prober {
    pub async fn run(self, (outlet, inlet): (Outlet, Inlet)) -> Error {
        let nonce = rand::random();
        tokio::select! {
            failed = self.listen(nonce, outlet.clone(), inlet) => failed,
            Err(failed) = self.ask(nonce, outlet) => failed,
        }
    }

    async fn listen(&self, ours: u128, mut outlet: Outlet, inlet: Inlet) -> Error {
        let take = |peer, bytes| match Message::decode(bytes) {
            Some(Message::Ask { nonce, age_ms }) => {
                let claim = self.guard.read().claim(Duration::from_millis(age_ms), Moment::now());
                self.record_age(&peer, age_ms);
                let age_ms = self.started.elapsed().as_millis() as u64;
                let is_complete = !self.status.filling.load(Relaxed);
                let answer = Message::Answer { nonce, age_ms, claim, is_complete };
                outlet.send(Recipients::One(peer), answer.encode(), true);
            }
            Some(Message::Answer { nonce, age_ms, claim, is_complete }) if nonce == ours => {
                let complete = &self.status.peers_complete;
                complete.send_if_modified(|peers| is_complete && peers.insert((&peer).into()));
                self.record_age(&peer, age_ms);
                self.guard.update(|rule| rule.fence.hear(peer, claim));
            }
            Some(Message::Answer { nonce, .. }) => self.ping.hear(peer, nonce),
            None => {}
        };
        inlet.serve(take).await
    }

    fn record_age(&self, peer: &PublicKey, age_ms: u64) {
        if let Some(started) = Instant::now().checked_sub(Duration::from_millis(age_ms)) {
            self.routes.started(peer.clone(), started);
        }
    }

    async fn ask(&self, nonce: u128, mut outlet: Outlet) -> Result<Infallible, Error> {
        let mut asked: HashMap<PublicKey, Instant> = HashMap::new();
        let mut next_spread = Instant::now();
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let connected = self.routes.connected.borrow().clone();
            let Some((roster, round)) = self.progress.current() else { continue };
            let now = Instant::now();
            asked.retain(|_, at| now - *at < RETRY);
            let peers: Vec<_> = (connected.iter())
                .filter(|peer| {
                    self.guard.read().wants_answer(peer, round) && !asked.contains_key(peer)
                })
                .cloned()
                .collect();
            if !peers.is_empty() {
                asked.extend(peers.iter().map(|peer| (peer.clone(), now)));
                let age = (now - self.started).mul_f64(1.0 - CLOCK_RATE_MARGIN);
                let ask = Message::Ask { nonce, age_ms: age.as_millis() as u64 };
                outlet.send(Recipients::Some(peers), ask.encode(), true);
            }

            if !self.guard.read().is_stuck(round) {
                continue;
            }
            if self.guard.permission(round, roster.voters()).admits_nullify() {
                self.marks.mark(round).await?;
                self.guard.update(|rule| rule.marked(round));
            } else if let Some(entry) = self.progress.entry().filter(|_| now >= next_spread) {
                next_spread = now + RETRY;
                self.certificates.in_epoch(round.epoch()).send(self.routes.gossip(), entry, true);
            }
        }
    }
}
