//! A leaky bucket, used as a meter.

use std::time::{Duration, Instant};

/// Measures how far its user is ahead of a rate. Told the time.
///
/// Work is measured by the time that it takes at that rate, so the bucket drains at one second a
/// second: at 1,000 requests a second, a request adds 1 ms. Work may be added after it is done, when
/// its cost is known. The owner decides at which level to hold its user back.
#[derive(Clone, Copy, Debug, Default)]
pub struct LeakyBucket {
    empty_at: Option<Instant>,
}

impl LeakyBucket {
    /// How long it will take to drain.
    pub fn level(&self, now: Instant) -> Duration {
        self.empty_at.map_or(Duration::ZERO, |at| at.saturating_duration_since(now))
    }

    /// Raises the level.
    pub fn add(&mut self, now: Instant, cost: Duration) {
        self.empty_at = Some(now + self.level(now) + cost);
    }

    /// Adds all of `cost` if the level is at most `burst`, and says whether it did.
    pub fn try_add(&mut self, now: Instant, cost: Duration, burst: Duration) -> bool {
        let has_room = self.level(now) <= burst;
        if has_room {
            self.add(now, cost);
        }
        has_room
    }

    /// Lowers the level, at most to zero.
    pub fn refund(&mut self, now: Instant, cost: Duration) {
        self.empty_at = Some(now + self.level(now).saturating_sub(cost));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_cost_above_the_burst_is_taken_once_and_paid_in_full() {
        let (mut bucket, start) = (LeakyBucket::default(), Instant::now());
        let taken = [0, 8, 9].map(|at| bucket.try_add(start + at * SECOND, 10 * SECOND, SECOND));
        assert_eq!(taken, [true, false, true]);
    }

    #[test]
    fn idle_time_and_refunds_earn_no_credit() {
        let (mut bucket, start) = (LeakyBucket::default(), Instant::now());
        bucket.add(start, SECOND);
        let now = start + 60 * SECOND;
        bucket.refund(now, SECOND);
        bucket.add(now, 5 * SECOND);
        assert_eq!(bucket.level(now), 5 * SECOND);
    }
}
