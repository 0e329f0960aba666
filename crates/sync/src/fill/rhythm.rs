//! When the fill keeps off the link for the sake of a block that is coming.
//!
//! To stop when a witness is asked for is too late: a whole window of chunks is then on its way.
//! Worse, servers put the fill aside while they execute the same block, and then send all of it
//! together with the witness. Blocks come at a steady rate, so the fill can stop beforehand.
//!
//! It also stops for a while after a slow vote, and in a herd it keeps to a modest rate.

use std::time::{Duration, Instant};

use crate::debt::Debt;

/// From the first sight of a proposal until its witness is asked for.
const AFTER: Duration = Duration::from_millis(150);
/// On either side of when the next proposal is expected.
const AROUND: Duration = Duration::from_millis(100);
/// Proposals that come faster are not made way for, or the fill would never run.
const LEAST_PERIOD: Duration = Duration::from_millis(600);
const MOST_PERIOD: Duration = Duration::from_secs(5);
/// After a slow vote the core is short too, and even a chunk that is only being received takes
/// from it. For so long the fill then also sits out this share of each period, in which votes fall.
const WARY: Duration = Duration::from_secs(8);
const WARY_SHARE: f64 = 0.6;
/// And for so long it stops outright: the next two votes have the node to themselves.
const STOP: Duration = Duration::from_millis(2500);
/// Where votes are always slow, the fill must still end. It may stop for 20 s on end, and then for
/// a third of the time: each second counts three, and one is forgiven each second.
const STOP_COSTS: u32 = 3;
const MOST_OWED_FOR_STOPS: Duration = Duration::from_secs(40);
/// How much of a herd's rate may be taken at once, to make up for the pause around a block.
const BURST: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Rhythm {
    last: Option<Instant>,
    period: Option<Duration>,
    wary_until: Option<Instant>,
    stopped: Debt,
    stops: Debt,
    taken: Debt,
}

impl Rhythm {
    pub fn on_proposal(&mut self, now: Instant) {
        let gap = self.last.map(|last| now - last);
        if gap.is_some_and(|gap| gap < LEAST_PERIOD) {
            return;
        }
        self.last = Some(now);
        if let Some(gap) = gap.filter(|gap| *gap <= MOST_PERIOD) {
            self.period = Some(self.period.map_or(gap, |old| (3 * old + gap.min(old * 3 / 2)) / 4));
        }
    }

    pub fn on_slow_vote(&mut self, now: Instant) {
        self.wary_until = Some(now + WARY);
        if self.stops.owed(now) < MOST_OWED_FOR_STOPS {
            let longer = STOP.saturating_sub(self.stopped.owed(now));
            self.stopped.add(now, longer);
            self.stops.add(now, longer * STOP_COSTS);
        }
    }

    /// A chunk has come that takes so long at the rate for a herd.
    pub fn on_chunk_in_a_herd(&mut self, now: Instant, takes: Duration) {
        self.taken.add(now, takes);
    }

    /// The end of the pause that the fill is in, if it is in one.
    pub fn held_until(&self, now: Instant) -> Option<Instant> {
        let wait = self.stopped.owed(now).max(self.taken.owed(now).saturating_sub(BURST));
        self.made_way_until(now).max((!wait.is_zero()).then(|| now + wait))
    }

    fn made_way_until(&self, now: Instant) -> Option<Instant> {
        let last = self.last?;
        let wary = self.period.filter(|_| Some(now) < self.wary_until);
        let after = wary.map_or(AFTER, |period| period.mul_f64(WARY_SHARE));
        let around = self.period.filter(|period| (now - last).abs_diff(*period) < AROUND);
        Some(last + around.map_or(after, |period| period + AROUND)).filter(|end| now < *end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds of the last 2 s in which the fill is held, with a proposal every `gap`
    /// until `until`.
    fn held(gap: u64, until: u64) -> Vec<u64> {
        let (start, mut rhythm) = (Instant::now(), Rhythm::default());
        let holds = |&tick: &u64| {
            let now = start + Duration::from_millis(tick);
            if tick % gap == 0 && tick < until {
                rhythm.on_proposal(now);
            }
            tick >= 8000 && rhythm.held_until(now).is_some()
        };
        (0..10_000).filter(holds).collect()
    }

    #[test]
    fn the_fill_stops_shortly_before_and_after_each_proposal() {
        let held = held(1000, 10_000);
        assert!([8000, 8149, 8901, 9000].iter().all(|tick| held.contains(tick)));
        assert!(![8150, 8500, 8900].iter().any(|tick| held.contains(tick)));
    }

    #[test]
    fn neither_a_rush_of_proposals_nor_a_halt_stops_the_fill() {
        assert!(held(50, 10_000).len() < 1000);
        assert!(held(1000, 6000).is_empty());
    }

    #[test]
    fn a_slow_vote_stops_the_fill_for_two_blocks_and_then_widens_the_pause_for_a_while() {
        let (start, mut rhythm) = (Instant::now(), Rhythm::default());
        let at = |millis| start + Duration::from_millis(millis);
        rhythm.on_proposal(start);
        rhythm.on_slow_vote(start);
        for second in 1..12 {
            rhythm.on_proposal(at(1000 * second));
            assert_eq!(rhythm.held_until(at(1000 * second + 500)).is_some(), second < 8);
            assert_eq!(rhythm.held_until(at(1000 * second + 700)).is_some(), second < 2);
        }
    }

    #[test]
    fn votes_that_are_always_slow_leave_the_fill_most_of_its_time() {
        let (start, mut rhythm) = (Instant::now(), Rhythm::default());
        let is_stopped = |second| {
            let now = start + Duration::from_secs(second);
            rhythm.on_slow_vote(now);
            rhythm.held_until(now + Duration::from_millis(700)).is_some()
        };
        let stopped: Vec<_> = (0..300).map(is_stopped).collect();
        assert!(!stopped[..15].contains(&false));
        assert!(stopped.iter().filter(|stopped| **stopped).count() < 130);
    }
}
