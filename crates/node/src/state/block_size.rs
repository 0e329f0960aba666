//! How many waiting transfers a proposer can afford to look at.
//!
//! Consensus shrinks blocks once the chain has stalled. This keeps it from stalling, and keeps
//! joiners on time: a proposer takes no more than it has lately been able to read and execute in
//! good time, and spreads a burst over a few blocks unless it and the voters are fast enough not
//! to notice.

use std::time::Duration;

use kestrel_ledger::MAX_TRANSFERS;

/// Twice a block, since some will turn out not to apply.
const MOST: usize = 2 * MAX_TRANSFERS;
/// Before anything is measured. After a start the disk is cold.
const FIRST: usize = 4000;
const LEAST: usize = 2000;
/// A joiner takes over twice as long as a full node, and has a second with the round trips.
const BURST_BUDGET: Duration = Duration::from_millis(250);
/// For a load that lasts, the chain must keep up even if joiners then do not. Within a second a
/// leader receives one block, executes it and builds the next, so more would only space them out.
const LASTING_BUDGET: Duration = Duration::from_millis(400);
/// How far above the recent mean a block counts as a lasting load.
const HEADROOM: f64 = 1.3;
/// Smaller blocks measure fixed costs.
const LEAST_SAMPLE: usize = 1000;

/// Recent blocks' sizes, and their cost on this machine.
#[derive(Debug, Default)]
pub struct BlockSize {
    per_transfer: Option<Duration>,
    mean: Option<f64>,
}

impl BlockSize {
    /// Notes how long so many transfers took to read and execute.
    pub fn executed(&mut self, transfers: usize, took: Duration) {
        let size = transfers as f64;
        self.mean = Some(self.mean.map_or(size, |mean| mean + (size - mean) / 8.0));
        if transfers >= LEAST_SAMPLE {
            let sample = took / transfers as u32;
            self.per_transfer = Some(self.per_transfer.map_or(sample, |old| (old + sample) / 2));
        }
    }

    /// `prompt` is what the other validators can take in a burst.
    pub fn affordable(&self, prompt: usize) -> usize {
        let (Some(cost), Some(mean)) = (self.per_transfer, self.mean) else { return FIRST };
        let lasting = LASTING_BUDGET.div_duration_f64(cost).min(HEADROOM * mean);
        let burst = prompt.min(BURST_BUDGET.div_duration_f64(cost) as usize);
        burst.max(lasting as usize).clamp(LEAST, MOST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(transfers: usize, millis: u64) -> BlockSize {
        let mut size = BlockSize::default();
        size.executed(transfers, Duration::from_millis(millis));
        size
    }

    #[test]
    fn a_fast_machine_takes_a_burst_whole_and_a_slow_one_spreads_it() {
        assert!(after(3000, 30).affordable(MOST) >= MAX_TRANSFERS);
        assert_eq!(after(4000, 250).affordable(MOST), 5200);
        assert_eq!(after(3000, 3000).affordable(MOST), LEAST);
    }

    #[test]
    fn slow_voters_spread_a_burst_but_cannot_hold_blocks_below_the_load() {
        assert_eq!(after(3000, 30).affordable(5000), 5000);
        assert_eq!(after(3000, 30).affordable(100), 3900);
    }

    #[test]
    fn behind_a_lasting_backlog_blocks_grow_to_what_the_machine_can_do() {
        let (mut size, cost) = (after(1000, 50), Duration::from_micros(50));
        for _ in 0..60 {
            let transfers = size.affordable(MOST);
            size.executed(transfers, cost * transfers as u32);
        }
        assert_eq!(size.affordable(MOST), 8000);
    }

    #[test]
    fn small_blocks_say_nothing_of_the_cost() {
        assert_eq!(after(3, 500).affordable(MOST), FIRST);
    }
}
