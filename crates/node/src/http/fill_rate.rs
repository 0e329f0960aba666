//! The fill's speed, for the status. No I/O, and time is an argument.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// How fast the fill grows, judged from the times at which somebody looked.
#[derive(Default)]
pub(super) struct FillRate(VecDeque<(Instant, f64)>);

impl FillRate {
    const WINDOW: Duration = Duration::from_secs(5);
    const SPACING: Duration = Duration::from_millis(250);

    /// Notes the share that is held now, and returns its growth a second.
    pub fn observe(&mut self, now: Instant, fill: f64) -> f64 {
        if self.0.back().is_none_or(|(at, _)| now >= *at + Self::SPACING) {
            self.0.push_back((now, fill));
        }
        while self.0.get(1).is_some_and(|(at, _)| now >= *at + Self::WINDOW) {
            self.0.pop_front();
        }
        let (then, before) = self.0[0];
        let elapsed = now.saturating_duration_since(then).max(Self::SPACING);
        (fill - before).max(0.0) / elapsed.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fill_rate_forgets_the_distant_past() {
        let (start, mut rate) = (Instant::now(), FillRate::default());
        let at = |second| start + Duration::from_secs(second);
        let growing = (0..=10).map(|second| rate.observe(at(second), second as f64 / 100.0));
        assert!((growing.collect::<Vec<_>>()[10] - 0.01).abs() < 1e-9);
        let stalled: Vec<_> = (11..20).map(|second| rate.observe(at(second), 0.1)).collect();
        assert_eq!(stalled.last(), Some(&0.0));
    }
}
