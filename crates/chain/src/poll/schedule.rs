//! When to poll, and through whom. No I/O: time is an argument.
//!
//! Polls follow each other on a timer, well before the lease runs out, and blocks play no part. So
//! a late block starts no poll and ends no lease. Nothing here bears on safety.

use std::time::Duration;

use kestrel_net::Peer;
use tokio::time::Instant;

/// How many members of a set ask the others directly, on behalf of all nodes.
const AGGREGATORS: usize = 16;
/// From a poll that succeeded to the next.
const RENEWAL: Duration = Duration::from_millis(1500);
/// The same while callers wait. It bounds the work that they can cause.
const GATHERING: Duration = Duration::from_millis(500);
/// From a poll that is still unanswered to the next.
const HEDGE: Duration = Duration::from_secs(1);
/// From a poll that failed to the next. It grows to [`HEDGE`], so that a crowd of nodes that are
/// not current does not bury the few validators that are up.
const FIRST_RETRY: Duration = Duration::from_millis(100);
/// Hundreds of followers that start together may take seconds to connect, and then to dial a third
/// of a large set is the worst that they can do.
const FOLLOWER_PATIENCE: Duration = Duration::from_secs(12);

/// The aggregators' indices in a set of this size.
pub(super) fn aggregators(members: usize) -> impl Iterator<Item = usize> {
    let count = members.min(AGGREGATORS);
    (0..count).map(move |place| place * members / count)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Aggregator,
    Validator,
    Follower,
}

impl Role {
    pub(super) fn of(members: usize, index: Option<usize>) -> Self {
        match index {
            Some(index) if aggregators(members).any(|it| it == index) => Self::Aggregator,
            Some(_) => Self::Validator,
            None => Self::Follower,
        }
    }
}

/// A way to get the validators' word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Source {
    /// From the validators themselves.
    Direct,
    /// Through this peer.
    Relay(Peer),
    /// Through an aggregator that is drawn at random.
    AnyAggregator,
    /// Through a connected peer that is drawn at random, for a node that can reach few others.
    AnyPeer,
}

pub(super) struct Schedule {
    role: Role,
    is_small_set: bool,
    started: Instant,
    /// When the newest poll began, and the newest that succeeded.
    began: Option<Instant>,
    succeeded: Option<Instant>,
    /// Whether a source of the newest poll has failed.
    has_failed: bool,
    /// Polls begun since any source succeeded.
    failures: u32,
    /// Polls begun since a source of the preferred kind succeeded.
    misses: u32,
    /// The relay that last succeeded, until it is tried again.
    relay: Option<Peer>,
    is_asking_directly: bool,
}

impl Schedule {
    /// `started` is when the node did.
    pub(super) fn new(role: Role, is_small_set: bool, started: Instant) -> Self {
        Self {
            role,
            is_small_set,
            started,
            began: None,
            succeeded: None,
            has_failed: false,
            failures: 0,
            misses: 0,
            relay: None,
            is_asking_directly: false,
        }
    }

    /// When the next poll is to begin.
    pub(super) fn due(&self, has_callers: bool) -> Instant {
        let Some(began) = self.began else { return self.started };
        let wait = match self.succeeded {
            Some(asked) if asked == began && has_callers => GATHERING,
            Some(asked) if asked == began => RENEWAL,
            _ if self.has_failed => {
                HEDGE.min(FIRST_RETRY.mul_f64(1.5f64.powi(self.failures.min(8) as i32 - 1)))
            }
            _ => HEDGE,
        };
        began + wait
    }

    /// Begins a poll, and returns the sources to try at once. Each must be [`Self::ended`].
    pub(super) fn begin(&mut self, is_current: bool, now: Instant) -> Vec<Source> {
        let relay = self.relay.take().map(Source::Relay);
        let mut sources = Vec::new();
        let directly = if self.role == Role::Aggregator {
            if self.misses > 0 {
                sources.push(relay.unwrap_or(Source::AnyPeer));
            }
            true
        } else {
            sources.push(relay.unwrap_or(Source::AnyAggregator));
            if self.misses >= 2 || (self.misses == 1 && self.is_small_set) {
                sources.push(Source::AnyPeer);
            } else if !is_current && !self.is_small_set {
                sources.push(Source::AnyAggregator);
            }
            let is_patient = self.role == Role::Follower && now < self.started + FOLLOWER_PATIENCE;
            if self.is_small_set {
                !is_current || self.misses > 0
            } else {
                self.misses >= 3 && !is_patient
            }
        };
        if directly && !std::mem::replace(&mut self.is_asking_directly, true) {
            sources.push(Source::Direct);
        }
        (self.began, self.has_failed) = (Some(now), false);
        self.failures = self.failures.saturating_add(1);
        self.misses = self.misses.saturating_add(1);
        sources
    }

    /// A source of the poll that began at `asked` has given evidence, or has failed.
    pub(super) fn ended(&mut self, source: Source, asked: Instant, succeeded: bool) {
        let is_direct = source == Source::Direct;
        self.is_asking_directly &= !is_direct;
        if !succeeded {
            self.has_failed |= self.began == Some(asked);
            return;
        }
        (self.succeeded, self.failures) = (self.succeeded.max(Some(asked)), 0);
        if is_direct == (self.role == Role::Aggregator) {
            self.misses = 0;
        }
        if let Source::Relay(peer) = source {
            self.relay.get_or_insert(peer);
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_safety::LEASE;

    use super::*;

    fn relay() -> Source {
        Source::Relay("127.0.0.1:1".parse().unwrap())
    }

    #[test]
    fn a_node_keeps_to_one_relay_and_has_time_for_another_before_its_lease_ends() {
        let start = Instant::now();
        let mut schedule = Schedule::new(Role::Validator, false, start);
        schedule.begin(false, start);
        schedule.ended(relay(), start, true);
        assert_eq!(schedule.begin(true, schedule.due(false)), [relay()]);
        let hedge = schedule.due(false);
        assert_eq!(schedule.begin(true, hedge), [Source::AnyAggregator]);
        assert!(hedge + HEDGE <= start + LEASE);
    }

    #[test]
    fn a_node_asks_directly_only_while_relays_fail() {
        let start = Instant::now();
        let mut schedule = Schedule::new(Role::Validator, false, start);
        let mut asks_directly = |relays_work: bool| {
            let now = schedule.due(false);
            let is_direct = schedule.begin(true, now).contains(&Source::Direct);
            schedule.ended(relay(), now, relays_work);
            schedule.ended(Source::Direct, now, is_direct);
            is_direct
        };
        let asked = [false, false, false, false, true, true].map(&mut asks_directly);
        assert_eq!(asked, [false, false, false, true, true, false]);
    }

    #[test]
    fn callers_cannot_make_an_aggregator_poll_more_than_twice_a_second() {
        let start = Instant::now();
        let mut schedule = Schedule::new(Role::Aggregator, false, start);
        assert_eq!(schedule.begin(true, start), [Source::Direct]);
        schedule.ended(Source::Direct, start, true);
        assert_eq!(schedule.due(true), start + GATHERING);
    }
}
