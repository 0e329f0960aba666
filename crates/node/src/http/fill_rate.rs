//! The fill's speed, for the status. No I/O, and time is an argument.
//!
//! The fill gives way to votes for seconds at a time, so its speed over the last few says little.
//! Its start is slow for reasons that do not come back. So the speed is the mean over the latest
//! half of what has been fetched, and at most over the latest quarter of the state.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// The times at which the fill had reached certain shares of the state, oldest first.
#[derive(Default)]
pub(super) struct FillRate {
    marks: VecDeque<(Instant, f64)>,
    /// The share at which this fill began.
    began: f64,
    /// The newest share, and since when it has been that.
    newest: Option<(Instant, f64)>,
}

impl FillRate {
    const SPACING: f64 = 0.001;
    const LONGEST: f64 = 0.25;
    /// A fill that has not grown for so long has no speed.
    const STALLED: Duration = Duration::from_secs(15);

    /// Notes the share that is held now, and returns its growth a second.
    pub fn observe(&mut self, now: Instant, fill: f64) -> f64 {
        // After a jump it begins again.
        let newest = self.newest.filter(|(_, before)| fill >= before - Self::SPACING);
        if newest.is_none() {
            (self.marks, self.began) = ([(now, fill)].into(), fill);
        }
        let (grew, _) =
            *self.newest.insert(newest.filter(|(_, it)| fill <= *it).unwrap_or((now, fill)));
        if self.marks.back().is_some_and(|(_, last)| fill >= last + Self::SPACING) {
            self.marks.push_back((now, fill));
        }
        let from = fill - ((fill - self.began) / 2.0).min(Self::LONGEST);
        while self.marks.get(1).is_some_and(|(_, share)| *share <= from) {
            self.marks.pop_front();
        }
        let (then, before) = self.marks[0];
        let is_growing = now > then && now < grew + Self::STALLED;
        if is_growing { (fill - before).max(0.0) / (now - then).as_secs_f64() } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each second, the share that is held and the speed that is reported.
    fn observe(growth: impl Iterator<Item = f64>) -> Vec<(f64, f64)> {
        let (start, mut rate, mut fill) = (Instant::now(), FillRate::default(), 0.0);
        let look = |(second, growth)| {
            fill += growth;
            (fill, rate.observe(start + Duration::from_secs(second), fill))
        };
        (0..).zip(growth).map(look).collect()
    }

    #[test]
    fn neither_a_slow_start_nor_short_pauses_spoil_the_speed() {
        let growth = |second| if second < 20 || second % 10 < 4 { 0.0 } else { 0.002 };
        let seen = observe((0..800).map(growth));
        let mut after_a_tenth = seen.iter().filter(|(fill, _)| *fill > 0.1);
        assert!(after_a_tenth.all(|(_, rate)| (0.0011..0.0013).contains(rate)));
    }

    #[test]
    fn a_fill_that_has_stalled_has_no_speed_and_one_after_a_jump_has_its_own() {
        let growth = [&[0.01; 50][..], &[0.0; 20], &[-0.5], &[0.1; 5]].concat();
        let seen = observe(growth.into_iter());
        assert_eq!(seen[69].1, 0.0);
        assert!((seen[75].1 - 0.1).abs() < 1e-9);
    }
}
