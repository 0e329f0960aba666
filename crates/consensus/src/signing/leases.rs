//! The leases on which [tenure](kestrel_safety::Tenure) rests. No I/O.
//!
//! Bytes from a peer do not show that it still hears this process. Its answer to a question does, and so each
//! answer is a lease that runs from the moment of *asking*. Until it is over, the peer answers no other
//! process with that key, even if it has hung up.
//!
//! A restart must not wait for that. So a lease is taken as given back if the next process has its holder's
//! [seat](crate::seat()), and nothing suggests that it ran beside it.
//!
//! A process cannot know which leases were given before its start. It answers all the same, and says so until
//! those are over. All times are on the [clock](kestrel_work::clock) that counts a suspension.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use kestrel_safety::PAUSE;

use crate::{
    params::{ANSWER_TIMEOUT, CLOCK_RATE_MARGIN, PEER_TIMEOUT},
    transport::links::Loss,
};

/// How often each lease is renewed in a set of so many. That keeps a validator to 40 questions a second.
pub(super) fn renewal(members: usize) -> Duration {
    (Duration::from_millis(25) * members as u32).max(PEER_TIMEOUT)
}

/// For how long the asker counts on an answer.
pub(super) fn lease_time(members: usize) -> Duration {
    renewal(members) + ANSWER_TIMEOUT
}

/// For how long the answerer keeps its word. The holder may sign for a [`PAUSE`] after it last looked at its leases.
fn promise(members: usize) -> Duration {
    (lease_time(members) + PAUSE).mul_f64(1.0 + CLOCK_RATE_MARGIN)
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
        Self { started, is_founder: false, keys: BTreeMap::new() }
    }

    /// Whether a lease that an earlier process gave may have run in the last `time`.
    pub fn may_owe(&self, time: Duration, members: usize, now: Instant) -> bool {
        !self.is_founder && now - self.started < promise(members).saturating_add(time)
    }

    /// Whether the question may be answered now. `loss` is how the last connection with that key ended.
    pub fn grant(
        &mut self,
        (key, asker): (K, Nonce),
        loss: Option<Loss>,
        members: usize,
        now: Instant,
    ) -> bool {
        let until = self.started + promise(members);
        let grant =
            self.keys.entry(key).or_insert(Grant { process: None, until, shared_until: None });
        let ran_beside =
            |loss: Loss| now - loss.at + PEER_TIMEOUT < Duration::from_millis(asker.age_ms);
        let may_be_twin = asker.takes_over
            || grant.process.is_some_and(|holder| have_other_seats(holder, asker.process))
            || loss.is_some_and(|it| it.was_silent || ran_beside(it));
        if grant.process != Some(asker.process) && may_be_twin {
            if now < grant.until {
                return false;
            }
            grant.shared_until = Some(grant.until);
        }
        (grant.process, grant.until) =
            (Some(asker.process), grant.until.max(now + promise(members)));
        true
    }

    /// Whether another process with `key` has had a lease in the last `time`.
    pub fn was_shared_within(&self, key: &K, time: Duration, now: Instant) -> bool {
        self.keys.get(key).and_then(|it| it.shared_until).is_some_and(|until| now - until < time)
    }
}

#[cfg(test)]
mod tests {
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
            for members in [4, 300] {
                let started = Instant::now();
                let (mut grants, asked) = (Grants::new(started), started + 60 * SECOND);
                assert!(grants.grant((7, HOLDER), None, members, asked));
                let loss = Some(Loss { at: asked + lease_time(members), was_silent });
                let last_signature = asked + lease_time(members) + PAUSE;
                assert_eq!(grants.grant((7, asker), loss, members, last_signature), is_answered);
                let later = last_signature + SECOND;
                assert!(grants.grant((7, asker), loss, members, later));
                assert_eq!(grants.was_shared_within(&7, SECOND, later), !is_answered);
            }
        }
    }

    #[test]
    fn a_peer_that_has_restarted_lets_nobody_take_over_from_a_holder_that_it_has_forgotten() {
        let (started, standby) = (Instant::now(), Nonce { takes_over: true, ..HOLDER });
        let mut grants = Grants::new(started);
        assert!(!grants.grant((7, standby), None, 4, started + lease_time(4)));
        assert!(grants.grant((8, HOLDER), None, 4, started));
    }

    #[test]
    fn a_peer_that_has_restarted_says_so_while_a_holder_that_it_has_forgotten_may_sign() {
        let started = Instant::now();
        let echo = |now| {
            let may_owe = Grants::<u8>::new(started).may_owe(Duration::ZERO, 4, now);
            Nonce::decode(Nonce { may_owe, ..HOLDER }.encode())
        };
        let last_signature = started + lease_time(4) + PAUSE;
        assert_eq!(echo(last_signature), Nonce { may_owe: true, ..HOLDER });
        assert_eq!(echo(last_signature + SECOND), HOLDER);
    }
}
