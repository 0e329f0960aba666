//! A ceiling on the fill's rate, which leaves the link room for bursts. Told the time; does no I/O.
//!
//! The window keeps the *usual* queue short, but it does so on a link that is full. There every
//! burst of urgent replies, and every server that sends late, makes a queue that takes long to
//! drain. So each such spike lowers a ceiling, which rises again while there is none.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// An answer that waits longer in the link's queue is in danger of its round trip plus 100 ms.
const SPIKE: Duration = Duration::from_millis(60);
/// The rate is measured over so long, and the ceiling lowered once in that time.
const PERIOD: Duration = Duration::from_secs(1);
const LOWERED_TO: f64 = 0.88;
const GROWTH_A_SECOND: f64 = 0.03;
/// Spikes that go on below this share of the best rate are not the fill's doing.
const LEAST_OF_BEST: f64 = 0.6;
/// The best rate fades, in case the link has become slower.
const FADING_A_SECOND: f64 = 0.002;

#[derive(Default)]
pub(super) struct Headroom {
    /// When each chunk of the last [`PERIOD`] came, and its bytes.
    arrivals: VecDeque<(Instant, usize)>,
    bytes: usize,
    /// Like all rates here, in bytes a second.
    best: f64,
    /// When the ceiling was last lowered, and to what.
    lowered: Option<(Instant, f64)>,
}

impl Headroom {
    /// A chunk has come, and the link's queue is now so long.
    pub fn arrived(&mut self, now: Instant, bytes: usize, queue: Duration) {
        let since = self.arrivals.back().map_or(Duration::ZERO, |(last, _)| now - *last);
        self.arrivals.push_back((now, bytes));
        self.bytes += bytes;
        while let Some((_, old)) = self.arrivals.pop_front_if(|(at, _)| now > *at + PERIOD) {
            self.bytes -= old;
        }
        let rate = self.bytes as f64 / PERIOD.as_secs_f64();
        self.best = rate.max(self.best * (-FADING_A_SECOND * since.as_secs_f64()).exp());
        if queue > SPIKE && self.lowered.is_none_or(|(at, _)| now > at + PERIOD) {
            let from = self.ceiling(now).map_or(self.best, |ceiling| ceiling.min(self.best));
            self.lowered = Some((now, (LOWERED_TO * from).max(LEAST_OF_BEST * self.best)));
        }
    }

    /// `None` while there has been no spike.
    pub fn ceiling(&self, now: Instant) -> Option<f64> {
        let (at, rate) = self.lowered?;
        Some(rate * (GROWTH_A_SECOND * (now - at).as_secs_f64()).exp())
    }

    /// How long after one request the next may go.
    pub fn spacing(&self, now: Instant) -> Duration {
        let chunk = self.bytes as f64 / self.arrivals.len().max(1) as f64;
        let seconds = self.ceiling(now).map_or(0.0, |ceiling| chunk / ceiling.max(1.0));
        Duration::from_secs_f64(seconds)
    }
}
