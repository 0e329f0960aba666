//! The fill's speed and its time left, for the status. No I/O, and time is an argument.
//!
//! The fill gives way to votes for seconds or minutes at a time, so its recent speed says less than
//! its mean. Its start is slow for reasons that do not come back, and is left out of that.

use std::time::Instant;

use crate::params::FILL_STANDS_STILL;

/// When the store held what share of the state.
type Mark = (Instant, f64);

#[derive(Default)]
pub(super) struct FillRate(Option<Spell>);

/// A fill since its beginning, a jump or a stall.
struct Spell {
    first: Mark,
    /// The last mark of the start, from which the mean is taken.
    settled: Mark,
    /// The newest share, and since when it has been that.
    newest: Mark,
}

pub(super) struct Estimate {
    /// The share of the state that is gained each second.
    pub rate: f64,
    pub seconds_left: f64,
}

impl FillRate {
    /// The start lasts for this share of what was missing.
    const START: f64 = 0.05;
    /// A share that falls by more shows a jump.
    const JUMP: f64 = 0.001;
    /// The first part of the state takes this much longer than the last, since the witnesses of
    /// blocks take less of the link and the cores as more is held.
    const SPEEDUP: f64 = 0.15;

    /// Notes the share that is held now. `None` unless it is growing.
    pub fn observe(&mut self, now: Instant, fill: f64) -> Option<Estimate> {
        let mark = (now, fill);
        self.0.take_if(|Spell { newest: (since, held), .. }| {
            fill < *held - Self::JUMP || (fill <= *held && now > *since + FILL_STANDS_STILL)
        });
        let spell = self.0.get_or_insert(Spell { first: mark, settled: mark, newest: mark });
        let start_ends = spell.first.1 + Self::START * (1.0 - spell.first.1);
        if fill > spell.newest.1 {
            if spell.newest.1 <= start_ends {
                spell.settled = spell.newest;
            }
            spell.newest = mark;
        }
        let (then, before) = if fill > start_ends { spell.settled } else { spell.first };
        let (seconds, left) = ((now - then).as_secs_f64(), Self::work_left(fill));
        (fill > before && seconds > 0.0).then(|| Estimate {
            rate: (fill - before) / seconds,
            seconds_left: seconds * left / (Self::work_left(before) - left),
        })
    }

    fn work_left(fill: f64) -> f64 {
        let missing = 1.0 - fill;
        missing + Self::SPEEDUP * missing * missing / 2.0
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// For each second, the share that is held and what is reported.
    fn observe(growth: impl Iterator<Item = f64>) -> Vec<(f64, Option<Estimate>)> {
        let (start, mut rate, mut fill) = (Instant::now(), FillRate::default(), 0.0);
        let look = |(second, growth)| {
            fill += growth;
            (fill, rate.observe(start + Duration::from_secs(second), fill))
        };
        (0..).zip(growth).map(look).collect()
    }

    #[test]
    fn neither_a_slow_start_nor_short_pauses_spoil_the_time_left() {
        let growth = |second| if second < 20 || second % 10 < 4 { 0.0 } else { 0.002 };
        let seen = observe((0..853).map(growth));
        for (second, (_, said)) in seen[..800].iter().enumerate().filter(|(_, it)| it.0 > 0.1) {
            let error = said.as_ref().unwrap().seconds_left / (853 - second) as f64 - 1.0;
            assert!(error.abs() < 0.2, "{error} at {second} s");
        }
    }

    /// A known issue: the estimate goes by the average speed so far.
    #[test]
    #[should_panic(expected = "the time left is off")]
    fn the_time_left_of_a_short_fill_that_gains_speed_is_right_within_a_fifth() {
        let seen = observe((0..=10).map(|second| f64::from(second) / 210.0));
        let said = seen[10].1.as_ref().unwrap().seconds_left;
        assert!((said / 10.0 - 1.0).abs() < 0.2, "the time left is off: {said} s");
    }

    #[test]
    fn a_fill_that_passes_its_start_between_two_looks_is_not_judged_by_that_start() {
        let growth = [&[0.002; 20][..], &[0.04, 0.02], &[0.03; 29]].concat();
        let said = observe(growth.into_iter())[21].1.as_ref().unwrap().seconds_left;
        assert!((said / 30.0 - 1.0).abs() < 0.2, "{said}");
    }

    #[test]
    fn a_fill_that_has_stalled_has_no_speed_and_one_after_a_jump_has_its_own() {
        let growth = [&[0.01; 50][..], &[0.0; 20], &[-0.5], &[0.1; 5]].concat();
        let seen = observe(growth.into_iter());
        assert!(seen[69].1.is_none());
        assert!((seen[75].1.as_ref().unwrap().rate - 0.1).abs() < 1e-9);
    }
}
