//! A rate limit, kept as the time that it will take to pay off what has been spent.

use std::time::{Duration, Instant};

/// Paid off at one second a second.
#[derive(Clone, Copy, Default)]
pub(crate) struct Debt {
    until: Option<Instant>,
}

impl Debt {
    pub fn owed(&self, now: Instant) -> Duration {
        self.until.map_or(Duration::ZERO, |until| until.saturating_duration_since(now))
    }

    pub fn add(&mut self, now: Instant, cost: Duration) {
        self.until = Some(now + self.owed(now) + cost);
    }

    pub fn refund(&mut self, now: Instant, cost: Duration) {
        self.until = Some(now + self.owed(now).saturating_sub(cost));
    }
}
