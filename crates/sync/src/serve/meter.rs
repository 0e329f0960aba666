//! How much this node has been serving, as each reply tells its caller. Told the time; does no I/O.

use std::time::Instant;

use crate::params::serve::{METER_BINS, METER_SECONDS, SHARED_RATE};
use crate::wire::Demand;

#[derive(Default)]
pub(super) struct Meter {
    /// Bytes a second, fading.
    rates: [f64; METER_BINS],
    updated: Option<Instant>,
}

impl Meter {
    /// Counts a reply, and returns what it should say.
    pub fn sent(&mut self, now: Instant, caller: u64, bytes: usize) -> Demand {
        let since = now - self.updated.replace(now).unwrap_or(now);
        let kept = (-since.as_secs_f64() / METER_SECONDS).exp();
        self.rates.iter_mut().for_each(|rate| *rate *= kept);
        let own = caller as usize % METER_BINS;
        self.rates[own] += bytes as f64 / METER_SECONDS;
        let all: f64 = self.rates.iter().sum();
        Demand { rate: (all / Demand::UNIT) as u16, shared: all - self.rates[own] > SHARED_RATE }
    }
}
