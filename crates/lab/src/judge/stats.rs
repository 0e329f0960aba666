//! Percentiles, and series of timed samples.

use serde::Serialize;

use crate::record::Time;

/// Stands for a wait that never ended, in milliseconds.
pub const NEVER_MS: f64 = 999_999.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Spread {
    pub fn of(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values: Vec<f64> = values.into_iter().collect();
        values.sort_by(f64::total_cmp);
        let max = *values.last()?;
        let rank = |percent: usize| values[(values.len() * percent).div_ceil(100) - 1];
        Some(Self { p50: rank(50), p99: rank(99), max })
    }
}

pub fn max(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    values.into_iter().reduce(f64::max)
}

pub fn mean(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    let (count, sum) =
        values.into_iter().fold((0.0, 0.0), |(n, sum), value| (n + 1.0, sum + value));
    ratio(sum, count)
}

pub fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}

/// The samples from `from` to `to` of a series in order of time.
pub fn between<T>(series: &[(Time, T)], from: Time, to: Time) -> &[(Time, T)] {
    let start = series.partition_point(|(time, _)| *time < from);
    &series[start..series.partition_point(|(time, _)| *time <= to).max(start)]
}

/// How much a counter grew, where a restart sets it back to zero.
pub fn growth<T>(series: &[(Time, T)], counter: impl Fn(&T) -> u64) -> f64 {
    let step = |pair: &[(Time, T)]| {
        let (old, new) = (counter(&pair[0].1), counter(&pair[1].1));
        new.checked_sub(old).unwrap_or(new)
    };
    series.windows(2).map(step).sum::<u64>() as f64
}
