//! Which peers to dial, and when. No I/O.
//!
//! The transport refuses a peer's connection while it is dialing that peer itself. If both sides
//! kept dialing, they would keep refusing each other, for longer the longer the round trip. So
//! each side makes a few quick attempts at a peer that is new or was just lost, and after those
//! only the side with the lower key goes on, slowly. A starting validator thus finds its peers idle.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use rand::{Rng, RngExt as _};

/// The attempts that both sides make.
const EAGER_ATTEMPTS: u32 = 3;
/// The mean pause after an eager attempt, and after a later one.
const EAGER_PAUSE: Duration = Duration::from_millis(400);
const PATIENT_PAUSE: Duration = Duration::from_millis(1200);
/// With many absent each waits longer, so that dialing them all costs no more.
const PATIENT_PAUSE_PER_PEER: Duration = Duration::from_millis(40);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// A turn lasts long enough for the transport to notice it and to work through its queue.
const TURN: Duration = Duration::from_millis(70);
const TURN_PER_PEER: Duration = Duration::from_millis(2);
/// A node that has just started is busy, and all of its dials lead to a handshake.
const FIRST_TURN_PER_PEER: Duration = Duration::from_millis(5);

#[derive(Debug)]
pub(super) struct Dialing<P> {
    me: P,
    absent: BTreeMap<P, Attempts>,
    has_dialed: bool,
}

#[derive(Clone, Copy, Debug)]
struct Attempts {
    made: u32,
    turn_ends: Instant,
    next_turn: Instant,
}

impl<P: Ord + Clone> Dialing<P> {
    pub fn new(me: P) -> Self {
        Self { me, absent: BTreeMap::new(), has_dialed: false }
    }

    /// Of the peers that are not connected, those to be dialed now, in order.
    pub fn poll(
        &mut self,
        absent: impl IntoIterator<Item = P>,
        now: Instant,
        rng: &mut impl Rng,
    ) -> Vec<P> {
        let fresh = Attempts { made: 0, turn_ends: now, next_turn: now };
        let carry_over = |peer| {
            let attempts = self.absent.get(&peer).copied().unwrap_or(fresh);
            (peer, attempts)
        };
        self.absent = absent.into_iter().map(carry_over).collect();

        let patient_pause =
            (PATIENT_PAUSE_PER_PEER * self.absent.len() as u32).clamp(PATIENT_PAUSE, LONGEST_PAUSE);
        let due: Vec<_> = (self.absent.iter_mut())
            .filter(|(peer, attempts)| attempts.made < EAGER_ATTEMPTS || self.me < **peer)
            .filter_map(|(_, attempts)| (attempts.next_turn <= now).then_some(attempts))
            .collect();
        let per_peer = if self.has_dialed { TURN_PER_PEER } else { FIRST_TURN_PER_PEER };
        self.has_dialed |= !due.is_empty();
        let turn_ends = now + TURN + per_peer * due.len() as u32;
        for attempts in due {
            let made = attempts.made.saturating_add(1);
            let pause = if made < EAGER_ATTEMPTS { EAGER_PAUSE } else { patient_pause };
            let next_turn = turn_ends + pause.mul_f64(rng.random_range(0.5..1.5));
            *attempts = Attempts { made, turn_ends, next_turn };
        }

        let in_turn = self.absent.iter().filter(|(_, attempts)| now < attempts.turn_ends);
        in_turn.map(|(peer, _)| peer.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn everyone_is_dialed_at_first_and_only_higher_keys_in_the_end() {
        let (start, mut dialing, mut rng) = (Instant::now(), Dialing::new(2), rand::rng());
        let mut poll = |absent: &[u8], ms| {
            dialing.poll(absent.iter().copied(), start + Duration::from_millis(ms), &mut rng)
        };
        assert_eq!(poll(&[1, 3], 0), [1, 3]);

        let polls: Vec<_> = (1..400).map(|tick| poll(&[1, 3], tick * 50)).collect();
        let late = polls[200..].concat();
        assert!(late.contains(&3) && !late.contains(&1));
        assert!(late.len() < 50, "mostly idle, so that the peer's own attempt is accepted");

        assert_eq!(poll(&[], 20_000), [0u8; 0]);
        assert_eq!(poll(&[1], 20_050), [1], "a peer that was just lost is dialed at once");
    }
}
