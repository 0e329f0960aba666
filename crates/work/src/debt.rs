//! A rate limit, kept as the time that it will take to pay off what has been spent.

use std::time::{Duration, Instant};

/// Paid off at one second a second.
#[derive(Clone, Copy, Default)]
pub struct Debt {
    until: Option<Instant>,
}

impl Debt {
    /// How long it will take to pay off.
    pub fn owed(&self, now: Instant) -> Duration {
        self.until.map_or(Duration::ZERO, |until| until.saturating_duration_since(now))
    }

    /// Adds to it.
    pub fn add(&mut self, now: Instant, cost: Duration) {
        self.until = Some(now + self.owed(now) + cost);
    }

    /// Takes back up to so much.
    pub fn refund(&mut self, now: Instant, cost: Duration) {
        self.until = Some(now + self.owed(now).saturating_sub(cost));
    }
}

/// So many keys a second, of which half a second's worth may come at once.
#[derive(Clone, Copy)]
pub struct RateLimit {
    cost: Duration,
    debt: Debt,
}

impl RateLimit {
    const BURST: Duration = Duration::from_millis(500);

    /// One of which nothing is used yet.
    pub fn new(a_second: u32) -> Self {
        Self { cost: Duration::from_secs(1) / a_second.max(1), debt: Debt::default() }
    }

    /// Takes all of `keys` unless it is used up.
    pub fn take(&mut self, now: Instant, keys: usize) -> bool {
        let has_room = self.debt.owed(now) <= Self::BURST;
        if has_room {
            self.debt.add(now, self.cost * keys as u32);
        }
        has_room
    }
}
