//! How many queries, held or cold, a node takes while its own votes are getting late. Told the
//! time; does no I/O.
//!
//! No fixed rate suits every machine. So there is no limit until a vote is slow. Each slow vote then
//! cuts the rate to a third of what was being served, and it creeps back from there.

use std::time::{Duration, Instant};

use crate::debt::Debt;

/// Queries a second. So few are not what makes a vote late.
const LEAST_RATE: f64 = 150.0;
const GROWTH_A_SECOND: f64 = 0.04;
const BURST: Duration = Duration::from_millis(250);
/// By then the limit is out of reach.
const LASTS: Duration = Duration::from_secs(180);

#[derive(Default)]
pub(crate) struct Throttle {
    /// The rate that was set, and when.
    limit: Option<(f64, Instant)>,
    debt: Debt,
    /// Admitted queries, fading over a second, and when that was last worked out.
    lately: Option<(f64, Instant)>,
}

impl Throttle {
    pub fn admit(&mut self, now: Instant) -> bool {
        if let Some(rate) = self.rate(now) {
            if self.debt.owed(now) > BURST {
                return false;
            }
            self.debt.add(now, Duration::from_secs_f64(1.0 / rate));
        }
        self.lately = Some((self.served(now) + 1.0, now));
        true
    }

    pub fn back_off(&mut self, now: Instant) {
        let served = self.served(now);
        if served > LEAST_RATE {
            let rate = self.rate(now).map_or(served, |rate| rate.min(served));
            self.limit = Some(((rate / 3.0).max(LEAST_RATE), now));
        }
    }

    fn rate(&self, now: Instant) -> Option<f64> {
        let (rate, set) = self.limit.filter(|(_, set)| now < *set + LASTS)?;
        Some(rate * (GROWTH_A_SECOND * (now - set).as_secs_f64()).exp())
    }

    fn served(&self, now: Instant) -> f64 {
        self.lately.map_or(0.0, |(count, at)| count * (-(now - at).as_secs_f64()).exp())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is admitted in each second, with a slow vote at the start of those in `slow`.
    fn admitted(a_second: u32, seconds: u32, slow: std::ops::Range<u32>) -> Vec<usize> {
        let (start, mut throttle) = (Instant::now(), Throttle::default());
        let second = |second| {
            let begins = start + Duration::from_secs(1) * second;
            if slow.contains(&second) {
                throttle.back_off(begins);
            }
            let times = (0..a_second).map(|tick| begins + Duration::from_secs(1) * tick / a_second);
            times.filter(|now| throttle.admit(*now)).count()
        };
        (0..seconds).map(second).collect()
    }

    #[test]
    fn slow_votes_shed_a_flood_and_the_rate_then_comes_back() {
        let got = admitted(2000, 90, 5..8);
        assert_eq!(got[4], 2000);
        assert!((150..200).contains(&got[8]), "{got:?}");
        assert_eq!(got[89], 2000);
    }

    #[test]
    fn a_trickle_is_never_shed() {
        assert_eq!(admitted(100, 20, 0..20), [100; 20]);
    }
}
