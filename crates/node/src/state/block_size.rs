//! How many waiting transfers a proposer can afford to look at.
//!
//! Consensus shrinks blocks once the chain has stalled. This keeps it from stalling: behind a
//! backlog, a proposer takes no more than it has lately been able to read and execute in good time.

use std::time::Duration;

use kestrel_ledger::MAX_TRANSFERS;

/// Twice a block, since some will turn out not to apply.
const MOST: usize = 2 * MAX_TRANSFERS;
/// Before anything is measured. After a start the disk is cold.
const FIRST: usize = 6000;
const LEAST: usize = 2000;
/// About half of the time that a leader has.
const BUDGET: Duration = Duration::from_millis(500);
/// Smaller blocks measure fixed costs.
const LEAST_SAMPLE: usize = 1000;

/// The recent cost of a transfer on this machine.
#[derive(Debug, Default)]
pub struct BlockSize {
    per_transfer: Option<Duration>,
}

impl BlockSize {
    /// Notes how long so many transfers took to read and execute.
    pub fn executed(&mut self, transfers: usize, took: Duration) {
        if transfers >= LEAST_SAMPLE {
            let sample = took / transfers as u32;
            self.per_transfer = Some(self.per_transfer.map_or(sample, |old| (old + sample) / 2));
        }
    }

    /// A node with a partial state spends much of that time waiting for peers, which its voters do
    /// not, and so allows itself half as long again.
    pub fn affordable(&self, complete: bool) -> usize {
        let budget = if complete { BUDGET } else { BUDGET * 3 / 2 };
        let within = |cost| budget.div_duration_f64(cost) as usize;
        self.per_transfer.map_or(FIRST, within).clamp(LEAST, MOST)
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
    fn a_fast_machine_fills_its_blocks_and_a_slow_one_does_not() {
        assert!(after(3000, 50).affordable(true) >= MAX_TRANSFERS);
        assert_eq!(after(4000, 250).affordable(true), 8000);
        assert_eq!(after(4000, 250).affordable(false), 12_000);
        assert_eq!(after(3000, 3000).affordable(true), LEAST);
    }

    #[test]
    fn small_blocks_say_nothing() {
        assert_eq!(after(3, 500).affordable(true), FIRST);
    }
}
