//! Which peers to dial, and when. No I/O.
//!
//! The transport refuses a peer's connection while it is dialing that peer itself. If both sides
//! kept dialing, they would keep refusing each other, for longer the longer the round trip. So
//! each side makes a few quick attempts at a peer that is new or was just lost, and after those
//! both go on slowly, the higher key slowest. A starting validator thus finds its peers idle, and one
//! that cannot be dialed still gets every link.
//!
//! A collision can also leave one side with a connection that lasts a round trip. To take that for a
//! lost peer, and dial at once, would spoil the other side's attempt in the same way, and so on.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use rand::{Rng, RngExt as _};

use crate::params::RETRY;

/// The attempts that both sides make.
const EAGER_ATTEMPTS: u32 = 3;
/// The mean pause after a later attempt.
const PATIENT_PAUSE: Duration = RETRY.saturating_mul(3);
/// With many absent each waits longer, so that dialing them all costs no more.
const PATIENT_PAUSE_PER_PEER: Duration = Duration::from_millis(40);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// The higher key pauses so many times longer. Its attempts are needed only if the other's all fail.
const DEFERENCE: u32 = 3;
/// A turn lasts long enough for the transport to notice it and to work through its queue.
const TURN: Duration = Duration::from_millis(70);
const TURN_PER_PEER: Duration = Duration::from_millis(2);
/// A node that has just started is busy, and all of its dials lead to a handshake.
const FIRST_TURN_PER_PEER: Duration = Duration::from_millis(5);
/// A peer's attempts are forgotten once it has been there for this long.
const STEADY: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Dialing<P> {
    me: P,
    attempts: BTreeMap<P, Attempts>,
    has_dialed: bool,
}

#[derive(Clone, Copy, Debug)]
struct Attempts {
    made: u32,
    turn_ends: Instant,
    next_turn: Instant,
    last_absent: Instant,
}

impl<P: Ord + Clone> Dialing<P> {
    pub fn new(me: P) -> Self {
        Self { me, attempts: BTreeMap::new(), has_dialed: false }
    }

    /// Of the peers that are neither connected nor connecting, those to be dialed now, in order.
    pub fn poll(&mut self, absent: &BTreeSet<P>, now: Instant, rng: &mut impl Rng) -> Vec<P> {
        self.attempts.retain(|peer, it| absent.contains(peer) || now - it.last_absent < STEADY);
        let fresh = Attempts { made: 0, turn_ends: now, next_turn: now, last_absent: now };
        for peer in absent {
            self.attempts.entry(peer.clone()).or_insert(fresh).last_absent = now;
        }

        let patient_pause =
            (PATIENT_PAUSE_PER_PEER * absent.len() as u32).clamp(PATIENT_PAUSE, LONGEST_PAUSE);
        let mut end_turn = |peer: &P, attempts: &mut Attempts, at: Instant| {
            let pause = match attempts.made {
                ..EAGER_ATTEMPTS => RETRY,
                _ if self.me < *peer => patient_pause,
                _ => patient_pause * DEFERENCE,
            };
            attempts.turn_ends = at;
            attempts.next_turn = at + pause.mul_f64(rng.random_range(0.5..1.5));
        };
        let mut due = Vec::new();
        for (peer, attempts) in &mut self.attempts {
            if !absent.contains(peer) {
                end_turn(peer, attempts, now);
            } else if attempts.next_turn <= now {
                due.push((peer, attempts));
            }
        }
        let per_peer = if self.has_dialed { TURN_PER_PEER } else { FIRST_TURN_PER_PEER };
        self.has_dialed |= !due.is_empty();
        let turn_ends = now + TURN + per_peer * due.len() as u32;
        for (peer, attempts) in due {
            attempts.made = attempts.made.saturating_add(1);
            end_turn(peer, attempts, turn_ends);
        }

        let in_turn = self.attempts.iter().filter(|(_, attempts)| now < attempts.turn_ends);
        in_turn.map(|(peer, _)| peer.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Polls as the peer with key 2, so many milliseconds after its start.
    fn poller() -> impl FnMut(&[u8], u64) -> Vec<u8> {
        let (start, mut dialing) = (Instant::now(), Dialing::new(2));
        move |absent, ms| {
            let absent = absent.iter().copied().collect();
            dialing.poll(&absent, start + Duration::from_millis(ms), &mut rand::rng())
        }
    }

    #[test]
    fn everyone_is_dialed_at_first_and_for_ever_but_lower_keys_seldom() {
        let mut poll = poller();
        assert_eq!(poll(&[1, 3], 0), [1, 3]);

        let polls: Vec<_> = (1..2200).map(|tick| poll(&[1, 3], tick * 50)).collect();
        let late = polls[200..].concat();
        let dials = |peer| late.iter().filter(|dialed| **dialed == peer).count();
        assert!(0 < dials(1) && 2 * dials(1) < dials(3));
        assert!(late.len() < 400, "mostly idle, so that the peer's own attempt is accepted");

        assert_eq!(poll(&[], 120_000), [0u8; 0]);
        assert_eq!(poll(&[1], 120_050), [1], "a peer that was just lost is dialed at once");
    }

    #[test]
    fn a_connection_that_does_not_last_ends_the_turn_and_earns_no_more_attempts() {
        let mut poll = poller();
        let dials_of_round = |round: u64| {
            let dials = poll(&[1], round * 1000).len();
            poll(&[], round * 1000 + 20);
            assert_eq!(poll(&[1], round * 1000 + 40), [0u8; 0]);
            dials
        };
        assert_eq!((0..20).map(dials_of_round).sum::<usize>(), EAGER_ATTEMPTS as usize);
    }
}
