//! When the blocks will have filled the disk. No I/O.

use std::time::Duration;

use kestrel_chain::HistoryReport;
use kestrel_ledger::BLOCK_TIME;

/// The mean size of blocks is taken over about so long, so that a night does not hide the day's traffic.
const MEMORY: Duration = Duration::from_hours(24);
/// Fewer blocks than those of this time say nothing of days.
const LEAST: Duration = Duration::from_mins(5);

#[derive(Debug, Default)]
pub(super) struct Forecast {
    watched: Duration,
    block_bytes: f64,
}

impl Forecast {
    /// Takes what is seen after a further `period`. `None` at first, and while a bound that works leaves room.
    pub(super) fn full_in(
        &mut self,
        history: &HistoryReport,
        free_bytes: u64,
        period: Duration,
    ) -> Option<Duration> {
        self.watched += period;
        let weight = period.div_duration_f64(self.watched.min(MEMORY));
        self.block_bytes += weight * (history.block_bytes as f64 - self.block_bytes);
        let fits = history.bound.is_some_and(|it| it.saturating_sub(history.bytes) < free_bytes);
        // Far beyond it, either the archives or the blocks that must stay keep the bound from working.
        let holds = !history.is_stuck && history.bound.is_some_and(|it| history.bytes / 2 <= it);
        (self.watched >= LEAST && !(fits && holds)).then_some(())?;
        Duration::try_from_secs_f64(BLOCK_TIME.as_secs_f64() * free_bytes as f64 / self.block_bytes)
            .ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    #[test]
    fn it_names_the_time_unless_a_bound_works_and_fits() {
        let hours = |bound, bytes, is_stuck| {
            let history = HistoryReport {
                bound,
                bytes,
                is_stuck,
                block_bytes: 2_000_000,
                archives: Vec::new(),
            };
            let mut forecast = Forecast::default();
            assert_eq!(forecast.full_in(&history, 720 * GB, LEAST / 2), None);
            forecast.full_in(&history, 720 * GB, LEAST / 2).map(|it| it.as_secs() / 3600)
        };
        assert_eq!(hours(None, 0, false), Some(100));
        assert_eq!(hours(Some(100 * GB), 101 * GB, false), None);
        assert_eq!(hours(Some(100 * GB), 101 * GB, true), Some(100));
        assert_eq!(hours(Some(100 * GB), 300 * GB, false), Some(100));
        assert_eq!(hours(Some(900 * GB), 100 * GB, false), Some(100));
    }
}
