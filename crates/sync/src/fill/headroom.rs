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
/// After so long without a spike the ceiling has doubled. It rises slowly at first: by 4% in 2 s.
const DOUBLING: Duration = Duration::from_secs(8);
/// Spikes that go on below this share of the best rate are not the fill's doing.
const LEAST_OF_BEST: f64 = 0.6;
/// The ceiling is then lifted for so long, and the best rate is measured anew.
const LIFTED: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Headroom {
    /// When each chunk of the last [`PERIOD`] came, and its bytes.
    arrivals: VecDeque<(Instant, usize)>,
    bytes: usize,
    /// Like all rates here, in bytes a second.
    best: f64,
    /// When the ceiling was last lowered, and to what.
    lowered: Option<(Instant, f64)>,
    lifted_until: Option<Instant>,
}

impl Headroom {
    /// A chunk has come, and the link's queue is now so long.
    pub fn arrived(&mut self, now: Instant, bytes: usize, queue: Duration) {
        // After a rest the rate is not known, and connections are slow to start.
        if self.arrivals.back().is_none_or(|(last, _)| now > *last + PERIOD) {
            self.lift(now);
        }
        self.arrivals.push_back((now, bytes));
        self.bytes += bytes;
        while let Some((_, old)) = self.arrivals.pop_front_if(|(at, _)| now > *at + PERIOD) {
            self.bytes -= old;
        }
        self.best = self.best.max(self.bytes as f64 / PERIOD.as_secs_f64());
        let is_due = self.lowered.is_none_or(|(at, _)| now > at + PERIOD);
        if queue <= SPIKE || !is_due || self.lifted_until > Some(now) {
            return;
        }
        let ceiling = LOWERED_TO * self.ceiling(now).map_or(self.best, |it| it.min(self.best));
        if ceiling >= LEAST_OF_BEST * self.best {
            self.lowered = Some((now, ceiling));
        } else {
            self.lift(now);
        }
    }

    fn lift(&mut self, now: Instant) {
        (self.lowered, self.lifted_until, self.best) = (None, Some(now + LIFTED), 0.0);
    }

    /// `None` if there is none.
    pub fn ceiling(&self, now: Instant) -> Option<f64> {
        let (at, rate) = self.lowered?;
        Some(rate * (now - at).div_duration_f64(DOUBLING).powi(2).min(64.0).exp2())
    }

    /// How long after one request the next may go.
    pub fn spacing(&self, now: Instant) -> Duration {
        let chunk = self.bytes as f64 / self.arrivals.len().max(1) as f64;
        let seconds = self.ceiling(now).map_or(0.0, |ceiling| chunk / ceiling.max(1.0));
        Duration::from_secs_f64(seconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: f64 = 100e6;
    const CHUNK: usize = 200_000;

    /// The share of a link that is used in 200 s, and the share of those seconds that have a spike.
    /// There is one whenever more than `calm` of the link is used.
    fn run(calm: f64) -> (f64, f64) {
        let (mut headroom, start) = (Headroom::default(), Instant::now());
        let (mut now, mut bytes, mut spikes) = (start, 0, std::collections::BTreeSet::new());
        while now < start + 200 * PERIOD {
            let gap = headroom.spacing(now).as_secs_f64().max(CHUNK as f64 / LINK);
            let is_spike = CHUNK as f64 / gap > calm * LINK;
            (now, bytes) = (now + Duration::from_secs_f64(gap), bytes + CHUNK);
            headroom.arrived(now, CHUNK, 2 * SPIKE * u32::from(is_spike));
            spikes.extend(is_spike.then(|| (now - start).as_secs()));
        }
        (bytes as f64 / 200.0 / LINK, spikes.len() as f64 / 200.0)
    }

    #[test]
    fn the_fill_stays_just_below_the_rate_at_which_spikes_begin() {
        let (used, spikes) = run(0.8);
        assert!((0.7..0.8).contains(&used) && spikes < 0.35, "{used} {spikes}");
    }

    #[test]
    fn spikes_that_have_another_cause_cost_the_fill_little() {
        assert!(run(0.0).0 > 0.85, "{:?}", run(0.0));
    }
}
