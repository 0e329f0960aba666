//! When to ask whether a peer is still there, and when to hang up on it. No I/O.
//!
//! Any message is a sign of life, so only a quiet connection is ever asked. The more connections a
//! node has, the longer each may be quiet, which keeps down the cost of asking. Peers need not agree
//! on that time.
//!
//! Questions and answers also carry their sender's [`Standing`], so that costs no message of its own
//! unless it changes or the connection is never quiet.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use crate::params::{ANSWER_TIMEOUT, PEER_TIMEOUT};

const QUIET_PER_PEER: Duration = Duration::from_millis(25);
const LEAST_QUIET: Duration = Duration::from_secs(2);
const MOST_QUIET: Duration = Duration::from_secs(8);
/// The side with the higher key waits this much longer, so that one question serves both.
const DEFERENCE: Duration = Duration::from_millis(750);
/// Anyone can cast doubt on a connection, so that counts only after it has been quiet for this long.
const QUIET_IN_DOUBT: Duration = Duration::from_millis(250);
/// A connection that is never quiet repeats this node's standing so often, in case it was dropped.
const REPEAT: Duration = MOST_QUIET.saturating_mul(2);
/// For a connection that has ended to be replaced, and for the peer to say its standing on the new one.
const RECONNECT: Duration = PEER_TIMEOUT.saturating_mul(2);

const _: () =
    assert!(LEAST_QUIET.as_millis() + PEER_TIMEOUT.as_millis() <= ANSWER_TIMEOUT.as_millis());

/// What a validator says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Standing {
    pub signing: bool,
    pub filling: bool,
    pub outdated: bool,
    /// It lets its turns to lead go by. Only a validator of a small set says so.
    pub resting: bool,
}

/// What is known of one connection.
#[derive(Debug)]
pub(super) struct Keepalive {
    defers: bool,
    opened: Instant,
    heard: Instant,
    pub has_spoken: bool,
    in_doubt: bool,
    /// The bytes that have come, whole messages or not, and when they were last seen to grow.
    received: u64,
    grew: Instant,
    /// When a question was sent, and how many had come by then.
    asked: Option<(Instant, u64)>,
    /// What this node last said of itself, and when.
    told: Option<(Standing, Instant)>,
    /// What the peer last said of itself, if it has yet on this connection.
    pub peer: Option<Standing>,
}

/// Which peers are signing. One does not stop because its connection is being replaced.
pub(super) struct Signers<K>(BTreeMap<K, Instant>);

impl<K: Ord + Clone> Signers<K> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Takes what each connected peer has said. Returns the peers that are there, each with whether it signs.
    pub fn update(&mut self, open: &[(K, Option<Standing>)], now: Instant) -> BTreeMap<K, bool> {
        self.0.retain(|_, said| now - *said < RECONNECT);
        for (peer, standing) in open {
            match standing.map(|it| it.signing) {
                Some(true) => drop(self.0.insert(peer.clone(), now)),
                Some(false) => drop(self.0.remove(peer)),
                None => {}
            }
        }
        let connected = open.iter().map(|(peer, _)| (peer.clone(), false));
        connected.chain(self.0.keys().map(|peer| (peer.clone(), true))).collect()
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Action {
    Ask,
    /// Send an answer that nobody asked for.
    Tell,
    HangUp,
}

/// How long each of so many connections may be quiet.
fn usual_quiet(connections: usize) -> Duration {
    (QUIET_PER_PEER * connections as u32).clamp(LEAST_QUIET, MOST_QUIET)
}

/// How long after its start a node has connected to those who are there, and heard from each.
pub(super) fn settling_time(connections: usize) -> Duration {
    2 * usual_quiet(connections) + DEFERENCE
}

impl Keepalive {
    pub fn new(defers: bool, now: Instant) -> Self {
        Self {
            defers,
            opened: now,
            heard: now,
            has_spoken: false,
            in_doubt: false,
            received: 0,
            grew: now,
            asked: None,
            told: None,
            peer: None,
        }
    }

    pub fn heard(&mut self, now: Instant) {
        (self.heard, self.in_doubt, self.asked) = (now, false, None);
        self.has_spoken = true;
    }

    pub fn count(&mut self, received: u64, now: Instant) {
        if std::mem::replace(&mut self.received, received) != received {
            self.grew = now;
        }
    }

    pub fn told(&mut self, own: Standing, now: Instant) {
        self.told = Some((own, now));
    }

    /// Someone is connecting in this peer's name, so it may have restarted without a goodbye.
    pub fn doubt(&mut self) {
        self.in_doubt = true;
    }

    pub fn poll(&mut self, connections: usize, own: Standing, now: Instant) -> Option<Action> {
        match self.asked {
            Some((asked, _)) if now - asked < ANSWER_TIMEOUT => return None,
            Some((_, received)) if received == self.received => return Some(Action::HangUp),
            // The answer is behind a long message. So is the peer's own question, which another of ours answers.
            _ => {}
        }
        let usual = usual_quiet(connections) + DEFERENCE * u32::from(self.defers);
        let allowed = if self.in_doubt { QUIET_IN_DOUBT } else { usual };
        self.asked = (now - self.heard >= allowed).then_some((now, self.received));
        // A node that is hurrying to its first vote leaves a new connection alone. One that is signing says
        // so at once, for until then the peer counts it as missing.
        let is_due = own.signing || now - self.opened >= usual;
        let has_news = self.told.map_or(is_due, |(told, at)| told != own || now - at >= REPEAT);
        let action = self.asked.map(|_| Action::Ask).or(has_news.then_some(Action::Tell));
        action.inspect(|_| self.told(own, now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIGNING: Standing =
        Standing { signing: true, filling: false, outdated: false, resting: false };

    #[test]
    fn only_a_quiet_peer_is_asked_and_only_a_silent_one_is_dropped() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut keepalive = Keepalive::new(false, start);
        keepalive.heard(at(1));
        keepalive.told(SIGNING, at(1));
        assert_eq!(keepalive.poll(6, SIGNING, at(2)), None);
        assert_eq!(keepalive.poll(6, SIGNING, at(3)), Some(Action::Ask));
        keepalive.heard(at(4));
        // However long this node itself has been held up, the peer gets its time to answer.
        assert_eq!(keepalive.poll(6, SIGNING, at(60)), Some(Action::Ask));
        assert_eq!(keepalive.poll(6, SIGNING, at(62)), None);
        assert_eq!(keepalive.poll(6, SIGNING, at(63)), Some(Action::HangUp));
    }

    #[test]
    fn a_peer_whose_long_message_is_still_arriving_is_asked_again_and_not_dropped() {
        let start = Instant::now();
        let mut keepalive = Keepalive::new(false, start);
        let actions = [(2, 1), (5, 2), (8, 3), (11, 3)].map(|(seconds, megabytes)| {
            keepalive.count(megabytes << 20, start);
            keepalive.poll(6, SIGNING, start + Duration::from_secs(seconds))
        });
        assert_eq!(actions, [Action::Ask, Action::Ask, Action::Ask, Action::HangUp].map(Some));
    }

    #[test]
    fn a_busy_peer_is_told_once_this_node_signs_and_then_of_every_change() {
        let start = Instant::now();
        let mut keepalive = Keepalive::new(false, start);
        let mut poll = |seconds, signing| {
            let now = start + Duration::from_secs(seconds);
            keepalive.heard(now);
            keepalive.poll(299, Standing { signing, ..SIGNING }, now) == Some(Action::Tell)
        };
        let told: Vec<_> =
            (0..40).filter(|&second| poll(second, (2..12).contains(&second))).collect();
        assert_eq!(told, [2, 12, 28]);
    }

    #[test]
    fn a_node_that_does_not_sign_yet_leaves_a_new_connection_alone() {
        let start = Instant::now();
        let mut keepalive = Keepalive::new(false, start);
        let told = (0..12).filter(|&second| {
            let now = start + Duration::from_secs(second);
            keepalive.heard(now);
            keepalive.poll(299, Standing::default(), now) == Some(Action::Tell)
        });
        assert_eq!(told.collect::<Vec<_>>(), [8]);
    }

    #[test]
    fn a_peer_goes_on_signing_while_its_connection_is_replaced_but_not_for_longer() {
        let (start, mut signers) = (Instant::now(), Signers::new());
        let mut signs = |millis, link: Option<Option<Standing>>| {
            let open: Vec<_> = link.map(|said| (7, said)).into_iter().collect();
            signers.update(&open, start + Duration::from_millis(millis)).get(&7).copied()
        };
        assert_eq!(signs(0, Some(None)), Some(false));
        assert_eq!(signs(200, Some(Some(SIGNING))), Some(true));
        assert_eq!([signs(400, None), signs(1400, Some(None))], [Some(true); 2]);
        assert_eq!(signs(1600, Some(Some(Standing::default()))), Some(false), "it has restarted");
        assert_eq!(signs(1800, Some(Some(SIGNING))), Some(true));
        assert_eq!([signs(3600, None), signs(3800, None)], [Some(true), None], "it has crashed");
    }

    #[test]
    fn in_a_large_set_a_peer_is_asked_early_only_if_it_seems_to_have_restarted() {
        let start = Instant::now();
        let (mut keepalive, later) = (Keepalive::new(true, start), start + Duration::from_secs(4));
        keepalive.told(SIGNING, start);
        assert_eq!(keepalive.poll(299, SIGNING, later), None);
        keepalive.doubt();
        assert_eq!(keepalive.poll(299, SIGNING, later), Some(Action::Ask));
    }
}
