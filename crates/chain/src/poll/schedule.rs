//! When to poll, and through whom. No I/O: time is an argument. Nothing here bears on safety.
//!
//! A node acts on the lease that it has left, and blocks play no part:
//!
//! - At [`RENEW_AT`] it asks a relay that was on time before. An aggregator asks the members.
//! - At [`HEDGE_AT`], or if it has no such relay, it *hedges*: it asks a third of the aggregators and
//!   a few other peers, and as many more at each step.
//! - One step later it also draws again in the [`lottery`](super::lottery) for aggregators.
//!
//! An answer that comes late leaves little lease, so it calls off none of this. Callers make a node
//! poll sooner, and if they are kept waiting it hedges and draws again for them, whatever its own lease.
//!
//! Three rules bound the load, however late the network is. A node takes one step in each [`STEP`],
//! but for a few quick retries. It never has two calls open to one relay. And only aggregators ask a
//! large set directly, but for validators that may not vote yet.

use std::{collections::BTreeMap, time::Duration};

use kestrel_safety::LEASE;
use rand::{Rng, seq::SliceRandom};
use tokio::time::Instant;

use super::lottery::Draw;
use crate::params::{
    FIRST_PEERS, FIRST_RETRY, HEDGE_AT, MEMORY, OTHER_PEERS, PATIENCE, RENEW_AT, SMALL_SET, STEP,
};

/// A way to get the validators' attestation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Source<P> {
    /// From the validators themselves.
    Direct,
    /// Through this peer.
    Relay(P),
}

/// What is known of a possible relay, the most promising first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    /// A validator that has lately asked for this node's attestation. Any liar can do that.
    Aggregator,
    Validator,
    Follower,
    /// Still being dialled.
    Unconnected,
}

/// How a relay did when it was last asked, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Record {
    OnTime,
    /// It was late, but no other relay did better.
    Slow,
    /// It gave no answer of any use, or none in time.
    Failed,
}

/// The polls of one node while one validator set is the newest. `P` names a peer.
pub(super) struct Schedule<P, R> {
    members: usize,
    /// `None` for a follower.
    draw: Option<Draw>,
    /// The end of the lease. It is the start, until a poll has succeeded.
    expires: Instant,
    last_step: Option<Instant>,
    /// Whether a call of that step has failed.
    has_failed: bool,
    /// Since when calls have been open or failing with no success.
    trying_since: Option<Instant>,
    /// The calls that are open, oldest first, each with the time of its step.
    calls: Vec<(Source<P>, Instant)>,
    /// Each with the time when it was made.
    records: BTreeMap<P, (Record, Instant)>,
    rng: R,
}

impl<P: Clone + Ord, R: Rng> Schedule<P, R> {
    pub(super) fn new(members: usize, is_member: bool, now: Instant, mut rng: R) -> Self {
        Self {
            members,
            draw: is_member.then(|| Draw::new(members, now, &mut rng)),
            expires: now,
            last_step: None,
            has_failed: false,
            trying_since: None,
            calls: Vec::new(),
            records: BTreeMap::new(),
            rng,
        }
    }

    pub(super) fn is_aggregator(&self) -> bool {
        self.draw.is_some_and(|draw| draw.has_won)
    }

    /// When to take the next [`Self::step`]. Callers are new if they came since the last.
    pub(super) fn due(&self, has_new_callers: bool) -> Instant {
        let Some(last) = self.last_step else { return self.expires };
        let wanted = match self.trying_since {
            Some(since) if self.has_failed || self.calls.is_empty() => {
                return last + ((last - since) / 2).clamp(FIRST_RETRY, STEP);
            }
            _ if has_new_callers => last,
            Some(since) => self.late_from(since),
            None => self.when_left(RENEW_AT),
        };
        wanted.max(last + STEP)
    }

    /// Returns the sources to ask now, on one new nonce. `relays` names each peer once.
    pub(super) fn step(&mut self, mut relays: Vec<(P, Kind)>, now: Instant) -> Vec<Source<P>> {
        let aggregators = relays.iter().filter(|(_, kind)| *kind == Kind::Aggregator).count();
        let trying_since = *self.trying_since.get_or_insert(now);
        let late_from = self.late_from(trying_since);
        let stalled = now.checked_duration_since(late_from + STEP);
        if self
            .draw
            .is_some_and(|draw| draw.has_expired(aggregators, stalled, now < self.expires, now))
        {
            self.draw = Some(Draw::new(self.members, now, &mut self.rng));
        }
        let is_late = now >= late_from;

        self.rank(&mut relays, now);
        let is_first = self.last_step.is_none();
        // Followers may be thousands, so they ask even a small set only once.
        let may_ask_all = self.members <= SMALL_SET && (self.draw.is_some() || is_first);
        let is_direct = self.is_aggregator() || (is_late && may_ask_all);
        let best = relays.first().and_then(|(peer, _)| self.records.get(peer));
        if !is_late && is_direct {
            relays.clear();
        } else if !is_late && matches!(best, Some((Record::OnTime, _))) {
            relays.truncate(1);
        } else {
            let (mut others, mut claimed): (Vec<_>, _) =
                relays.into_iter().partition(|(_, kind)| *kind != Kind::Aggregator);
            // Liars may be most of those that claim to aggregate, so no fixed number would do.
            claimed.truncate(aggregators.div_ceil(3));
            others.truncate(if is_first { FIRST_PEERS } else { OTHER_PEERS });
            relays = [claimed, others].concat();
        }

        let relays = relays.into_iter().map(|(peer, _)| Source::Relay(peer));
        let sources: Vec<_> =
            is_direct.then_some(Source::Direct).into_iter().chain(relays).collect();
        self.calls.extend(sources.iter().map(|source| (source.clone(), now)));
        (self.last_step, self.has_failed) = (Some(now), false);
        sources
    }

    /// A call of the step at `asked` has given evidence. That ends every call of that step and
    /// of earlier ones.
    pub(super) fn succeeded(&mut self, source: &Source<P>, asked: Instant, now: Instant) {
        self.expires = self.expires.max(asked + LEASE);
        for (ended, asked) in self.calls.extract_if(.., |(_, it)| *it <= asked) {
            let record = match (ended == *source, now < asked + PATIENCE) {
                (true, true) => Record::OnTime,
                (true, false) => Record::Slow,
                (false, true) => continue,
                (false, false) => Record::Failed,
            };
            if let Source::Relay(peer) = ended {
                self.records.insert(peer, (record, now));
            }
        }
        self.trying_since = (!self.calls.is_empty()).then_some(now);
    }

    /// A call of the step at `asked` has ended without evidence.
    pub(super) fn failed(&mut self, source: &Source<P>, asked: Instant, now: Instant) {
        let ended = self.calls.extract_if(.., |it| (&it.0, it.1) == (source, asked)).next();
        self.has_failed |= self.last_step == Some(asked);
        if let Some((Source::Relay(peer), _)) = ended {
            self.records.insert(peer, (Record::Failed, now));
        }
    }

    /// Leaves the relays that may be asked, the best first, and equals in a random order. Those that
    /// were slow or failed come after the others, and take turns. One that was on time comes before the
    /// untried of its kind, most of which may be liars.
    fn rank(&mut self, relays: &mut Vec<(P, Kind)>, now: Instant) {
        self.records.retain(|_, (_, since)| now < *since + MEMORY);
        let is_open =
            |peer: &P| self.calls.iter().any(|it| matches!(&it.0, Source::Relay(to) if to == peer));
        relays.retain(|(peer, _)| !is_open(peer));
        relays.shuffle(&mut self.rng);
        relays.sort_by_cached_key(|(peer, kind)| {
            let record = self.records.get(peer);
            let setback = record.filter(|it| it.0 != Record::OnTime).copied();
            (*kind == Kind::Unconnected, setback, *kind, record.is_none())
        });
    }

    /// When polls that have had no success `since` then count as late, whatever the lease, or the
    /// moment before that at which the lease runs short.
    fn late_from(&self, since: Instant) -> Instant {
        self.when_left(HEDGE_AT).min(since + PATIENCE)
    }

    fn when_left(&self, left: Duration) -> Instant {
        self.expires - left
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    fn relays() -> Vec<(usize, Kind)> {
        let kind = |peer| if peer < 9 { Kind::Aggregator } else { Kind::Validator };
        (0..25).map(|peer| (peer, kind(peer))).collect()
    }

    /// A follower of a large set whose lease began at `start`.
    fn current(start: Instant) -> Schedule<usize, StdRng> {
        let mut schedule = Schedule::new(300, false, start, StdRng::seed_from_u64(0));
        let sources = schedule.step(relays(), start);
        schedule.succeeded(&sources[0], start, start);
        schedule
    }

    #[test]
    fn a_node_asks_one_relay_and_then_several_while_it_still_has_a_lease() {
        let start = Instant::now();
        let mut schedule = current(start);
        assert_eq!(schedule.step(relays(), schedule.due(false)).len(), 1);
        let hedge = schedule.due(false);
        assert_eq!(schedule.step(relays(), hedge).len(), 3 + OTHER_PEERS);
        assert_eq!(hedge + HEDGE_AT, start + LEASE);
    }

    #[test]
    fn an_answer_that_comes_as_its_lease_ends_calls_off_no_hedge() {
        let mut schedule = current(Instant::now());
        let asked = schedule.due(false);
        let (late, now) = (schedule.step(relays(), asked).remove(0), asked + LEASE - STEP);
        schedule.succeeded(&late, asked, now);
        assert!(schedule.due(false) <= now);
        let hedge = schedule.step(relays(), now);
        assert!(hedge.len() > 1 && !hedge.contains(&late));
    }

    #[test]
    fn a_validator_whose_polls_stall_draws_again_long_before_its_lease_ends() {
        let becomes_aggregator = |seed| {
            let start = Instant::now();
            let mut schedule = Schedule::new(48, true, start, StdRng::seed_from_u64(seed));
            let renewed = start + LEASE;
            let sources = schedule.step(relays(), start);
            schedule.succeeded(&sources[0], renewed, renewed);
            let has_lost = !schedule.is_aggregator();
            (1..=4).for_each(|step| drop(schedule.step(relays(), renewed + STEP * step)));
            has_lost && schedule.is_aggregator()
        };
        assert!(4 * STEP < LEASE - HEDGE_AT && (0..40).any(becomes_aggregator));
    }

    #[test]
    fn one_slow_peer_among_silent_ones_is_soon_asked_first() {
        let peers = || (0..24).map(|peer| (peer, Kind::Validator)).collect();
        let (mut schedule, slow) = (current(Instant::now()), Source::Relay(7));
        let steps_until_asked = [(); 10].map(|()| {
            let mut step = || {
                let now = schedule.due(false);
                schedule.step(peers(), now).contains(&slow).then_some(now)
            };
            let (steps, asked) = (1..).find_map(|steps| Some((steps, step()?))).unwrap();
            schedule.succeeded(&slow, asked, asked + PATIENCE);
            steps
        });
        assert_eq!(steps_until_asked[7..], [1; 3]);
    }

    #[test]
    fn a_follower_asks_a_small_set_directly_only_at_its_start() {
        let mut schedule = Schedule::new(20, false, Instant::now(), StdRng::seed_from_u64(0));
        let step = |()| schedule.step(relays(), schedule.due(false)).contains(&Source::Direct);
        assert_eq!([(); 3].map(step), [true, false, false]);
    }

    #[test]
    fn silent_relays_are_each_asked_once_and_a_large_set_never_directly() {
        let mut schedule = current(Instant::now());
        let asked: Vec<_> =
            (0..100).flat_map(|_| schedule.step(relays(), schedule.due(true))).collect();
        assert_eq!(asked.len(), relays().len());
        assert!(!asked.contains(&Source::Direct));
    }

    #[test]
    fn callers_cannot_make_an_aggregator_poll_more_than_twice_a_second() {
        let start = Instant::now();
        let mut schedule = Schedule::new(4, true, start, StdRng::seed_from_u64(0));
        schedule.step(relays(), start);
        schedule.succeeded(&Source::Direct, start, start);
        assert_eq!(schedule.due(true), start + STEP);
        assert_eq!(schedule.step(relays(), start + STEP), [Source::Direct]);
    }
}
