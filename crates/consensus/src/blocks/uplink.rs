//! How many transfers a leader's link can carry in its turn. No I/O.
//!
//! What has been sent cannot be taken back, and every vote waits behind it. So a leader has no more on
//! its way than a *window*, which follows from how soon its relays have confirmed earlier slices. In a
//! large set it leads too seldom for that, so unless a slice has lately been late, it goes by the others' blocks.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use commonware_consensus::types::Round;
use commonware_cryptography::ed25519::PublicKey;

use crate::params::Timing;

/// In transfers, which a link of 3 Mbit/s carries before a view times out.
const LEAST_WINDOW: usize = 256;
const FIRST_WINDOW: usize = 512;
/// A link whose window has been cut below this is thin.
const THIN: usize = 4096;
/// For so many blocks a late slice is remembered.
const WARY_BLOCKS: usize = 32;
/// A window is at most so many times what has been confirmed in one round trip.
const GROWTH: f64 = 8.0;

pub(crate) struct Uplink {
    timing: Timing,
    window: usize,
    wary_for: usize,
    /// The transfers of the last block that another leader got notarized.
    usual: usize,
    /// The latest turn, the transfers that have been confirmed in it, and its other slices.
    round: Round,
    confirmed: usize,
    unconfirmed: Vec<Sent>,
    /// When the link began on those that are not confirmed.
    busy_since: Option<Instant>,
    /// The quickest confirmation since a turn last began with a small slice.
    round_trip: Duration,
}

struct Sent {
    number: u8,
    transfers: usize,
    at: Instant,
    /// What had been confirmed by then. All that is confirmed since has shared the link with it.
    confirmed: usize,
    /// When the link began on all that.
    since: Instant,
    awaited: HashSet<PublicKey>,
    /// So many need not confirm it. A majority shows that the link has carried it, and needs no faulty relay.
    spare: usize,
}

impl Uplink {
    pub fn new(timing: Timing) -> Self {
        Self {
            timing,
            window: FIRST_WINDOW,
            wary_for: 0,
            usual: 0,
            round: Round::zero(),
            confirmed: 0,
            unconfirmed: Vec::new(),
            busy_since: None,
            round_trip: timing.confirmation(),
        }
    }

    /// The most transfers that the turn in `round` should have in all by `now`.
    pub fn allows(&mut self, round: Round, now: Instant) -> usize {
        if std::mem::replace(&mut self.round, round) != round {
            self.confirmed = 0;
            if !std::mem::take(&mut self.unconfirmed).is_empty() {
                (self.window, self.wary_for) = (LEAST_WINDOW, WARY_BLOCKS);
            }
        }
        let is_behind = self.unconfirmed.iter().any(|it| now - it.at > self.timing.confirmation());
        let usual = if self.wary_for == 0 { self.usual } else { 0 };
        if is_behind { 0 } else { usual.max(self.confirmed + self.window) }
    }

    /// The most transfers that it is worth being sent for a turn. They come by the same link. Where blocks
    /// are large, a late slice was more likely a stall, and the window grows again within the turn.
    pub fn limit(&self) -> usize {
        let is_thin = self.wary_for > 0 && self.window.max(self.usual) < THIN;
        if is_thin { self.window } else { usize::MAX }
    }

    /// Another leader's block of so many `transfers` has been notarized.
    pub fn saw(&mut self, transfers: usize) {
        (self.wary_for, self.usual) = (self.wary_for.saturating_sub(1), transfers);
    }

    pub fn sent(
        &mut self,
        (round, number): (Round, u8),
        transfers: usize,
        to: Vec<PublicKey>,
        at: Instant,
    ) {
        if round == self.round {
            let spare = to.len().saturating_sub(1) / 2;
            self.busy_since.take_if(|_| self.unconfirmed.is_empty());
            self.unconfirmed.push(Sent {
                number,
                transfers,
                at,
                confirmed: self.confirmed,
                since: *self.busy_since.get_or_insert(at),
                awaited: to.into_iter().collect(),
                spare,
            });
        }
    }

    pub fn confirm(&mut self, (round, number): (Round, u8), peer: &PublicKey, now: Instant) {
        let completes = |it: &mut Sent| {
            (self.round, it.number) == (round, number)
                && it.awaited.remove(peer)
                && it.awaited.len() <= it.spare
        };
        let Some(sent) = self.unconfirmed.extract_if(.., completes).next() else { return };
        self.confirmed += sent.transfers;
        let (took, carried) = (now - sent.at, self.confirmed - sent.confirmed);
        if number == 0 && sent.transfers <= FIRST_WINDOW {
            self.round_trip = self.timing.confirmation();
        }
        (self.round_trip, self.busy_since) = (self.round_trip.min(took), Some(now));
        // The link may hold what it carries in a round trip, and in the time for which a slice may wait.
        let held = self.round_trip + self.timing.pieces();
        let carried_in = |time: Duration| {
            (carried as f64 * time.div_duration_f64(now - sent.since).min(GROWTH)) as usize
        };
        let mut fitting = LEAST_WINDOW.max(carried_in(held));
        // What is being read, or waits for the next slice, takes room in the window too. Without more for
        // that, a window that binds would see only its own rate on an idle link, and never grow.
        let has_queued = took > self.round_trip + self.timing.pieces() / 2;
        if number > 0 && fitting >= THIN && !has_queued {
            fitting = carried_in(held + 2 * self.timing.slices());
        }
        // A slice that only lost a packet does not show that the link is slow.
        if took > 2 * self.timing.confirmation() {
            (self.window, self.wary_for) = (fitting, WARY_BLOCKS);
        }
        self.window = self.window.max(fitting);
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::{Signer, ed25519::PrivateKey};
    use kestrel_ledger::engine::round;

    use super::*;

    const TIMING: Timing = Timing { block: Duration::from_secs(1) };

    fn relays() -> Vec<PublicKey> {
        (0..3).map(|seed| PrivateKey::from_seed(seed).public_key()).collect()
    }

    /// A leader behind a backlog, whose link takes so many microseconds to carry a transfer to its three relays.
    /// Returns the transfers of each of its turns, and the milliseconds until the last had arrived.
    fn turns(cost: usize, round_trip: usize, validators: u64) -> Vec<(usize, usize)> {
        let (start, mut link, relays) = (Instant::now(), Uplink::new(TIMING), relays());
        let turn = |turn| {
            let view = round(0, turn * validators);
            let at = |ms| start + Duration::from_millis(turn * validators * 1000 + ms as u64);
            let (mut sent, mut idle_at, mut confirmations) = (0, 0, Vec::new());
            for now in 0..20_000 {
                for (_, number, relay) in confirmations.extract_if(.., |(due, _, _)| *due <= now) {
                    link.confirm((view, number), relay, at(now));
                }
                let more = link.allows(view, at(now)).min(32_000).saturating_sub(sent);
                if now % 100 == 0 && now <= 700 && more > 0 {
                    let number = (now / 100) as u8;
                    link.sent((view, number), more, relays.clone(), at(now));
                    for relay in &relays {
                        idle_at = idle_at.max(now) + more * cost / 3000;
                        confirmations.push((idle_at + round_trip, number, relay));
                    }
                    sent += more;
                }
            }
            (1..validators).for_each(|_| link.saw(sent));
            (sent, idle_at + round_trip / 2)
        };
        (1..20).map(turn).collect()
    }

    #[test]
    fn no_turn_outlasts_its_view_on_a_link_of_3_to_25_mbit_s() {
        for (cost, validators) in [1152, 432, 138].into_iter().flat_map(|it| [(it, 4), (it, 100)]) {
            for (_, took) in turns(cost, 50, validators) {
                assert!((took as u128) < TIMING.leader().as_millis(), "{took} ms at {cost}");
            }
        }
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "a view fails")]
    fn no_turn_outlasts_its_view_on_a_link_of_1_mbit_s() {
        let longest = turns(3456, 50, 4).into_iter().map(|(_, took)| took as u128).max();
        assert!(longest < Some(TIMING.leader().as_millis()), "a view fails");
    }

    #[test]
    fn a_fast_link_soon_carries_full_blocks_however_far_its_relays_are() {
        for round_trip in [1, 50, 150, 330] {
            assert!(turns(3, round_trip, 4)[4..].iter().all(|(sent, _)| *sent == 32_000));
        }
    }

    /// A known issue. Distance alone then counts as a queue.
    #[test]
    #[should_panic(expected = "blocks stay small")]
    fn a_fast_link_carries_large_blocks_to_relays_with_a_round_trip_of_500_ms() {
        assert!(turns_with_reading(3, 500)[18].0 > 15_000, "blocks stay small");
    }

    /// A known issue. A relay that has stalled cannot be told from a thin link.
    #[test]
    #[should_panic(expected = "the link counts as thin")]
    fn a_halt_in_a_leaders_turn_does_not_shrink_its_next_block() {
        let (start, mut link, relays) = (Instant::now(), Uplink::new(TIMING), relays());
        let (halted, at) = (round(0, 1), |ms| start + Duration::from_millis(ms));
        link.allows(halted, at(0));
        link.sent((halted, 0), FIRST_WINDOW, relays.clone(), at(0));
        link.confirm((halted, 0), &relays[0], at(100));
        link.confirm((halted, 0), &relays[1], at(20_000));
        link.saw(30_000);
        assert!(link.allows(round(0, 5), at(22_000)) >= 30_000, "the link counts as thin");
    }

    /// [`turns`] for a leader that goes by its window alone. It reads 64 transfers a millisecond, and has each
    /// 150 ms after taking it.
    fn turns_with_reading(cost: usize, round_trip: usize) -> Vec<(usize, usize)> {
        let (start, mut link, relays) = (Instant::now(), Uplink::new(TIMING), relays());
        let turn = |turn: u64| {
            let view = round(0, 4 * turn);
            let at = |ms| start + Duration::from_millis(4000 * turn + ms as u64);
            let (mut taken, mut sent, mut idle_at, mut confirmations) = (vec![0], 0, 0, Vec::new());
            for now in 0..4000 {
                for (_, number, relay) in confirmations.extract_if(.., |(due, _, _)| *due <= now) {
                    link.confirm((view, number), relay, at(now));
                }
                let most = taken[now] + if now < 650 { 64 } else { 0 };
                taken.push(link.allows(view, at(now)).clamp(taken[now], most));
                let more = taken[now.saturating_sub(150)] - sent;
                if now % 100 == 0 && more > 0 {
                    let number = (now / 100) as u8;
                    link.sent((view, number), more, relays.clone(), at(now));
                    for relay in &relays {
                        idle_at = idle_at.max(now) + more * cost / 3000;
                        confirmations.push((idle_at + round_trip, number, relay));
                    }
                    sent += more;
                }
            }
            (sent, idle_at + round_trip / 2)
        };
        (1..20).map(turn).collect()
    }

    #[test]
    fn a_fast_link_soon_carries_all_that_its_leader_can_read() {
        for round_trip in [1, 50, 100, 150] {
            let turns = turns_with_reading(3, round_trip);
            assert!(
                turns[4..].iter().all(|(sent, _)| *sent == 64 * 650),
                "{round_trip}: {turns:?}"
            );
        }
    }

    #[test]
    fn no_turn_outlasts_its_view_on_a_link_of_25_to_300_mbit_s() {
        for cost in [138, 69, 46, 35, 23, 12] {
            for (_, took) in [turns(cost, 50, 4), turns_with_reading(cost, 50)].concat() {
                assert!((took as u128) < TIMING.leader().as_millis(), "{took} ms at {cost}");
            }
        }
    }

    #[test]
    fn a_turn_gets_what_most_relays_have_shown_the_link_to_carry() {
        let (start, mut link, relays) = (Instant::now(), Uplink::new(TIMING), relays());
        let at = |ms| start + Duration::from_millis(ms);
        let [first, second, third] = [1, 5, 9].map(|view| round(0, view));
        assert_eq!(link.allows(first, at(0)), FIRST_WINDOW);

        link.sent((first, 0), 2000, relays.clone(), at(0));
        let allowed = [0, 0, 1].map(|relay| {
            link.confirm((first, 0), &relays[relay], at(100));
            link.allows(first, at(100))
        });
        assert_eq!(allowed, [FIRST_WINDOW, FIRST_WINDOW, 2000 + 6000]);

        link.sent((first, 1), 256, relays.clone(), at(100));
        relays.iter().for_each(|relay| link.confirm((first, 1), relay, at(550)));
        assert_eq!((link.allows(second, at(4000)), link.limit()), (6000, usize::MAX));
        link.sent((second, 0), 4000, relays.clone(), at(4000));
        assert_eq!(link.allows(second, at(4400)), 0);
        link.sent((second, 1), 0, relays.clone(), at(5900));
        for number in [0, 1] {
            relays.iter().for_each(|relay| link.confirm((second, number), relay, at(6000)));
        }
        assert_eq!((link.allows(third, at(8000)), link.limit()), (600, 600));

        link.sent((third, 0), 2000, relays, at(8000));
        assert_eq!(link.allows(round(0, 13), at(12_000)), LEAST_WINDOW);

        (1..WARY_BLOCKS).for_each(|_| link.saw(15_000));
        assert_eq!(link.allows(round(0, 95), at(95_000)), LEAST_WINDOW);
        assert_eq!(link.limit(), usize::MAX);
        link.saw(15_000);
        assert_eq!((link.allows(round(0, 99), at(99_000)), link.limit()), (15_000, usize::MAX));
    }
}
