//! The leases on which [tenure](kestrel_safety::Tenure) rests. No I/O.
//!
//! Bytes from a peer do not show that it still hears this process. Its answer to a question does, and so each
//! answer is a lease that runs from the moment of *asking*. Until it is over, the peer answers no other
//! process with that key, even if it has hung up.
//!
//! A restart must not wait for that. So a lease is taken as given back if the next process has its holder's
//! [seat](crate::seat()), and nothing suggests that it ran beside it.
//!
//! A lease lasts as long in any set. In a large one the questions are spread over time, so that enough leases are always young.
//! A process of `728ee5cb` asks all at once instead, and counts on its answers for longer.
//!
//! A process cannot know which leases were given before its start. It answers all the same, and says so until
//! those are over. All times are on the [clock](kestrel_work::clock) that counts a suspension.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use kestrel_ledger::Genesis;
use kestrel_safety::PAUSE;

use crate::{
    params::{ANSWER_TIMEOUT, CLOCK_RATE_MARGIN, PEER_TIMEOUT},
    roster::Roster,
    transport::links::Loss,
};

/// For how long the asker counts on an answer.
pub(super) const LEASE: Duration = RENEWAL.saturating_add(ANSWER_TIMEOUT);
/// No lease is renewed sooner.
const RENEWAL: Duration = PEER_TIMEOUT;
/// `728ee5cb` stops at the switch to this protocol.
const WITHOUT_LONG_LEASES: u32 = 3;

/// For how long `728ee5cb` counts on an answer, in a set of so many.
pub(super) fn long_lease(members: usize) -> Duration {
    LEASE.max(Duration::from_millis(25) * members as u32 + ANSWER_TIMEOUT)
}

/// A process of `728ee5cb` may hold any key, unheard, until an epoch after the last one whose protocol it speaks.
pub(super) fn longest_lease(roster: &Roster, genesis: &Genesis) -> Duration {
    let before = genesis.epochs().first(roster.epoch.get()).saturating_sub(1);
    let rules = roster.set.rules(before, genesis);
    let is_gone = rules.is_some_and(|it| it.protocol() >= WITHOUT_LONG_LEASES);
    if is_gone { LEASE } else { long_lease(roster.set.len()) }
}

/// From one renewal to the next, whichever peers they go to. Each second so has as many as tenure needs.
pub(super) fn spacing(members: usize, has_twin: bool) -> Duration {
    let needed = members.div_ceil(3) * if has_twin { 2 } else { 1 };
    RENEWAL / needed.max(40) as u32
}

/// For how long the answerer keeps its word. The holder may sign for a [`PAUSE`] after it last looked at its leases.
fn promise(lease: Duration) -> Duration {
    (lease + PAUSE).mul_f64(1.0 + CLOCK_RATE_MARGIN)
}

/// Whose leases to renew at `now`, of peers that were `asked` at these times: those that have waited longest, one for each
/// `spacing` since `next`.
pub(super) fn renewals<K>(
    asked: impl Iterator<Item = (K, Instant)>,
    (next, spacing): (&mut Instant, Duration),
    now: Instant,
) -> Vec<K> {
    let mut due = Vec::from_iter(asked.filter(|(_, at)| now - *at >= RENEWAL));
    due.sort_by_key(|(_, at)| *at);
    *next = now.checked_sub(RENEWAL).map_or(*next, |earliest| earliest.max(*next));
    due.truncate((now - *next).div_duration_f64(spacing) as usize);
    *next += spacing * due.len() as u32;
    due.into_iter().map(|(peer, _)| peer).collect()
}

/// What a question says of itself, in the 128 bits that every release echoes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Nonce {
    /// Its seat and a random number.
    pub process: u64,
    /// Whether it has been a standby or has stood aside, and has not had tenure since.
    pub takes_over: bool,
    /// The low bits of the [question's](kestrel_safety::Question) number.
    pub question: u16,
    /// The age of the process when it asked.
    pub age_ms: u64,
    /// In an echo: the answerer [may owe](Grants::may_owe) another process a lease. In a question: it is only
    /// the copy, for a release without terms, of one that has them.
    pub may_owe: bool,
}

pub(super) fn draw_process(seat: u32) -> u64 {
    u64::from(seat) << 32 | u64::from(rand::random::<u32>())
}

fn have_other_seats(one: u64, other: u64) -> bool {
    one >> 32 != other >> 32
}

impl Nonce {
    const AGE_BITS: u32 = 46;

    pub fn encode(self) -> u128 {
        let flags = u64::from(self.takes_over) << 1 | u64::from(self.may_owe);
        let low = (u64::from(self.question) << 2 | flags) << Self::AGE_BITS;
        u128::from(self.process) << 64 | u128::from(low | self.age_ms)
    }

    pub fn decode(bits: u128) -> Self {
        Self {
            process: (bits >> 64) as u64,
            may_owe: bits >> Self::AGE_BITS & 1 == 1,
            takes_over: bits >> (Self::AGE_BITS + 1) & 1 == 1,
            question: (bits >> (Self::AGE_BITS + 2)) as u16,
            age_ms: bits as u64 % (1 << Self::AGE_BITS),
        }
    }
}

/// The leases that this process has given.
pub(super) struct Grants<K> {
    /// An earlier process may have given any lease until then.
    started: Instant,
    /// Whether this is the first process of its disk, on a chain that has no block. Founders need not wait for each other.
    pub is_founder: bool,
    /// The longest that any process may count on a lease.
    pub longest: Duration,
    keys: BTreeMap<K, Grant>,
}

struct Grant {
    process: Option<u64>,
    until: Instant,
    /// When the lease of the process before it ran out.
    shared_until: Option<Instant>,
}

impl<K: Ord> Grants<K> {
    pub fn new(started: Instant) -> Self {
        Self { started, is_founder: false, longest: LEASE, keys: BTreeMap::new() }
    }

    /// Whether a lease that an earlier process gave may have run in the last `time`.
    pub fn may_owe(&self, time: Duration, now: Instant) -> bool {
        !self.is_founder && now - self.started < promise(self.longest).saturating_add(time)
    }

    /// For how long an asker counts on an answer. One of `728ee5cb` asks for a lease `without_terms`.
    pub fn lease(&self, without_terms: bool) -> Duration {
        if without_terms { self.longest } else { LEASE }
    }

    /// Whether the question may be answered now, for a `lease` of that length. `loss` is how the last connection with that key ended.
    pub fn grant(
        &mut self,
        (key, asker): (K, Nonce),
        loss: Option<Loss>,
        lease: Duration,
        now: Instant,
    ) -> bool {
        let first = Grant { process: None, until: self.started, shared_until: None };
        let grant = self.keys.entry(key).or_insert(first);
        let owed = grant.until.max(self.started + promise(self.longest));
        let ran_beside =
            |loss: Loss| now - loss.at + PEER_TIMEOUT < Duration::from_millis(asker.age_ms);
        let may_be_twin = asker.takes_over
            || grant.process.is_some_and(|holder| have_other_seats(holder, asker.process))
            || loss.is_some_and(|it| it.was_silent || ran_beside(it));
        if grant.process != Some(asker.process) && may_be_twin {
            if now < owed {
                return false;
            }
            grant.shared_until = Some(owed);
        }
        (grant.process, grant.until) = (Some(asker.process), grant.until.max(now + promise(lease)));
        true
    }

    /// Whether another process with `key` has had a lease in the last `time`.
    pub fn was_shared_within(&self, key: &K, time: Duration, now: Instant) -> bool {
        self.keys.get(key).and_then(|it| it.shared_until).is_some_and(|until| now - until < time)
    }
}

#[cfg(test)]
mod tests {
    use commonware_utils::NZU32;
    use kestrel_ledger::testing::Committee;
    use kestrel_trie::Hash;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const HOLDER: Nonce =
        Nonce { process: 1, takes_over: false, question: 0, age_ms: 90_000, may_owe: false };

    #[test]
    fn only_its_holder_and_a_restart_are_answered_while_a_lease_runs() {
        let other = Nonce { process: 2, age_ms: 500, ..HOLDER };
        for (asker, was_silent, is_answered) in [
            (HOLDER, true, true),
            (other, false, true),
            (other, true, false),
            (Nonce { process: draw_process(9), ..other }, false, false),
            (Nonce { takes_over: true, ..other }, false, false),
            (Nonce { age_ms: 60_000, ..other }, false, false),
        ] {
            assert_eq!(Nonce::decode(asker.encode()), asker);
            for lease in [LEASE, long_lease(300)] {
                let started = Instant::now();
                let (mut grants, asked) = (Grants::new(started), started + 60 * SECOND);
                assert!(grants.grant((7, HOLDER), None, lease, asked));
                let loss = Some(Loss { at: asked + lease, was_silent });
                let last_signature = asked + lease + PAUSE;
                assert_eq!(grants.grant((7, asker), loss, lease, last_signature), is_answered);
                let later = last_signature + SECOND;
                assert!(grants.grant((7, asker), loss, lease, later));
                assert_eq!(grants.was_shared_within(&7, SECOND, later), !is_answered);
            }
        }
    }

    #[test]
    fn a_peer_that_has_restarted_waits_out_the_longer_leases_of_728ee5cb_while_that_may_run() {
        let (started, standby) = (Instant::now(), Nonce { takes_over: true, ..HOLDER });
        let last_signature = started + Duration::from_millis(10_500) + PAUSE;
        let committee = Committee::new(300, 100, Hash([0; 32]));
        for (protocol, owes) in [(NZU32!(2), true), (NZU32!(3), false)] {
            let genesis = committee.genesis().clone().with_protocol(protocol);
            let longest = longest_lease(&Roster::first_of(&committee), &genesis);
            let mut grants = Grants { longest, ..Grants::new(started) };
            assert_eq!([true, false].map(|it| grants.lease(it)), [longest, LEASE]);
            assert_eq!(grants.may_owe(Duration::ZERO, last_signature), owes);
            assert_eq!(grants.grant((7, standby), None, LEASE, last_signature), !owes);
        }
    }

    /// All were first asked at once. A third never answers, and the others take `delay`.
    #[test]
    fn a_large_set_always_has_enough_leases_for_few_questions() {
        for (members, has_twin, delay) in [
            (4, false, 29),
            (40, true, 29),
            (300, false, 20),
            (1000, false, 20),
            (300, true, 20),
            (1000, true, 20),
        ] {
            let (start, faults) = (Instant::now(), (members - 1) / 3);
            let (mut next, spacing) = (start, spacing(members, has_twin));
            let mut asked = vec![vec![start]; members - 1];
            for now in (1..400).map(|tick| start + tick * SECOND / 20) {
                let latest = asked.iter().map(|it| it[it.len() - 1]).enumerate();
                for peer in renewals(latest, (&mut next, spacing), now) {
                    asked[peer].push(now);
                }
                let runs = |at: &Instant| (delay * SECOND / 10..LEASE).contains(&(now - *at));
                let live = asked[faults..].iter().filter(|it| it.iter().any(runs)).count();
                let needed = if has_twin { 2 * faults } else { faults + 1 };
                assert!(live >= needed || now < start + LEASE, "{live} of {members}");
            }
            let a_second = asked.iter().map(|it| it.len() - 1).sum::<usize>() / 20;
            assert!(a_second <= (2 * faults + 2).max(40) / if has_twin { 1 } else { 2 });
        }
    }

    #[test]
    fn a_peer_that_has_restarted_lets_nobody_take_over_from_a_holder_that_it_has_forgotten() {
        let (started, standby) = (Instant::now(), Nonce { takes_over: true, ..HOLDER });
        let mut grants = Grants::new(started);
        assert!(!grants.grant((7, standby), None, LEASE, started + LEASE));
        assert!(grants.grant((8, HOLDER), None, LEASE, started));
    }

    #[test]
    fn a_peer_that_has_restarted_says_so_while_a_holder_that_it_has_forgotten_may_sign() {
        let started = Instant::now();
        let echo = |now| {
            let may_owe = Grants::<u8>::new(started).may_owe(Duration::ZERO, now);
            Nonce::decode(Nonce { may_owe, ..HOLDER }.encode())
        };
        let last_signature = started + LEASE + PAUSE;
        assert_eq!(echo(last_signature), Nonce { may_owe: true, ..HOLDER });
        assert_eq!(echo(last_signature + SECOND), HOLDER);
    }
}
