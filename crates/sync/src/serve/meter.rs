//! How much this node has been serving, as each reply tells its caller. Told the time; does no I/O.

use std::time::Instant;

use crate::wire::Demand;

/// Long enough that evening out the rate evens out the total, although callers hear of it late.
const MEMORY_SECONDS: f64 = 8.0;
/// Callers are told apart by a few bits, so the meter has a fixed size however many there are.
const BINS: usize = 16;
/// Bytes a second to others, from which a caller has company. Probes and queries stay below it.
const COMPANY: f64 = 100_000.0;

#[derive(Default)]
pub(super) struct Meter {
    /// Bytes a second, fading.
    rates: [f64; BINS],
    updated: Option<Instant>,
}

impl Meter {
    /// Counts a reply, and returns what it should say.
    pub fn sent(&mut self, now: Instant, caller: u64, bytes: usize) -> Demand {
        let since = now - self.updated.replace(now).unwrap_or(now);
        let kept = (-since.as_secs_f64() / MEMORY_SECONDS).exp();
        self.rates.iter_mut().for_each(|rate| *rate *= kept);
        let own = caller as usize % BINS;
        self.rates[own] += bytes as f64 / MEMORY_SECONDS;
        let all: f64 = self.rates.iter().sum();
        Demand { rate: (all / Demand::UNIT) as u16, shared: all - self.rates[own] > COMPANY }
    }
}
