//! The one rule for how many transfers a leader puts in a block. No I/O.
//!
//! **A block holds what the best of the last four proposals shows can be done in a block time.**
//! Each proposal that reaches this node is a sample: its transfers, over the time that it took the
//! chain. That is the longer of the time until a quorum had voted for it, and twice the time that
//! this node took to execute it, since a leader executes the parent and then its own block.
//!
//! - A faulty leader can make only its own block slow, and the best of four ignores that. A leader
//!   that sends no block, and a halt, give no sample at all.
//! - Validators that are too slow for their blocks make every sample low, also if the views fail.
//! - A slow leader goes by its own speed, and a fast one by the quorum's.
//! - Until there is a sample, a block may be full.

use std::{collections::BTreeMap, time::Duration};

use commonware_consensus::types::Round;
use kestrel_ledger::MAX_TRANSFERS;

use crate::config::Timing;

/// With a third of the leaders faulty, all of so many samples are theirs for one block in 81.
const SAMPLES: usize = 4;
/// The share of a block time to fill. The best of several samples errs on the high side.
const UTILIZATION: f64 = 0.9;
/// Added to each sample for what even an empty block costs. Without it, slow links or slow syncs
/// alone would shrink blocks to nothing.
const OVERHEAD: usize = 1000;
/// Little enough for any machine that can execute an empty block.
const LEAST: usize = 250;

/// How one proposal fared. What had not happened when its review ended counts until then.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub transfers: usize,
    /// How long this node took to execute it.
    pub execution: Duration,
    /// From its first sight until a quorum had voted for it.
    pub notarization: Duration,
}

#[derive(Debug)]
pub(crate) struct BlockSize {
    timing: Timing,
    /// The size that each of the latest samples suggests. A leader has one for each turn at most.
    sizes: BTreeMap<Round, usize>,
    /// Views that have timed out since a block last reached this node.
    timeouts: u32,
}

impl BlockSize {
    pub fn new(timing: Timing) -> Self {
        Self { timing, sizes: BTreeMap::new(), timeouts: 0 }
    }

    /// Notes that a leader's block has reached this node.
    pub fn saw_block(&mut self) {
        self.timeouts = 0;
    }

    /// Notes that a view was given up after so long. One whose leader was skipped is shorter than a
    /// timeout, and a halt is longer.
    pub fn view_failed(&mut self, took: Duration) {
        self.timeouts += u32::from((self.timing.block..self.timing.halt()).contains(&took));
    }

    /// Learns from the proposal of `round`.
    pub fn record(&mut self, round: Round, sample: Sample) {
        // A prompt notarization is mostly latency, and understates what the quorum can do. The best
        // of several samples makes up for that, but a new chain would begin with small blocks.
        let quorum_counts = self.sizes.len() == SAMPLES || sample.notarization > self.timing.block;
        let quorum = if quorum_counts { sample.notarization } else { Duration::ZERO };
        let took = quorum.max(2 * sample.execution);
        let speedup = UTILIZATION * self.timing.block.div_duration_f64(took);
        let size = ((sample.transfers + OVERHEAD) as f64 * speedup) as usize;
        // A block that is mostly overhead can show that more would fit, but not that less would.
        if sample.transfers >= OVERHEAD || size.min(MAX_TRANSFERS) > self.best() {
            self.sizes.insert(round, size);
        }
        if self.sizes.len() > SAMPLES {
            self.sizes.pop_first();
        }
    }

    /// The size that the best of the samples suggests.
    pub fn best(&self) -> usize {
        self.sizes.values().max().map_or(MAX_TRANSFERS, |&best| best.clamp(LEAST, MAX_TRANSFERS))
    }

    /// The most transfers for a block that is begun now.
    ///
    /// Leaders that are too slow to finish any block give no sample. So from the fourth in a row that
    /// lets its view time out, each halves the size, until a block comes.
    pub fn limit(&self) -> usize {
        let halvings = self.timeouts.saturating_sub(SAMPLES as u32 - 1).min(MAX_TRANSFERS.ilog2());
        (self.best() >> halvings).max(LEAST)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::engine::round;

    use super::*;

    const TIMING: Timing = Timing { block: Duration::from_secs(1) };

    /// A chain as one validator sees it. Costs are in microseconds a transfer.
    struct Chain {
        size: BlockSize,
        view: u64,
        own_cost: u32,
        quorum_cost: u32,
        latency: Duration,
    }

    impl Chain {
        fn new(own_cost: u32, quorum_cost: u32) -> Self {
            let latency = Duration::from_millis(200);
            Self { size: BlockSize::new(TIMING), view: 0, own_cost, quorum_cost, latency }
        }

        /// A proposal that its leader held back by `delay`. Returns whether it was notarized.
        fn propose(&mut self, transfers: usize, delay: Duration) -> bool {
            let work = |cost| Duration::from_micros(transfers as u64) * cost;
            let needed = delay + self.latency + work(self.quorum_cost);
            let [execution, notarization] =
                [work(self.own_cost), needed].map(|it| it.min(TIMING.certification()));
            self.view += 1;
            let sample = Sample { transfers, execution, notarization };
            self.size.record(round(0, self.view), sample);
            notarization == needed
        }

        /// So many views behind a backlog. Returns how many failed.
        fn drain(&mut self, views: usize) -> usize {
            (0..views).filter(|_| !self.propose(self.size.best(), Duration::ZERO)).count()
        }
    }

    #[test]
    fn a_new_or_idle_chain_takes_a_full_block() {
        let mut chain = Chain::new(5, 5);
        assert_eq!(chain.size.best(), MAX_TRANSFERS);
        (0..100).for_each(|view| assert!(chain.propose(view * 9, Duration::ZERO)));
        assert_eq!(chain.size.best(), MAX_TRANSFERS);
    }

    #[test]
    fn the_first_small_block_of_a_new_chain_does_not_hold_back_the_second() {
        let mut chain = Chain::new(10, 10);
        chain.propose(OVERHEAD, Duration::ZERO);
        assert_eq!(chain.size.best(), MAX_TRANSFERS);
    }

    #[test]
    fn a_few_leaders_that_send_no_block_do_not_shrink_the_next_nor_do_absent_ones_or_a_halt() {
        let mut chain = Chain::new(5, 5);
        chain.drain(1);
        let halt = TIMING.block * 15;
        let views = [[TIMING.leader(); 3], [halt; 3], [TIMING.block / 5; 3]];
        views.as_flattened().iter().for_each(|&took| chain.size.view_failed(took));
        assert_eq!(chain.size.limit(), MAX_TRANSFERS);
    }

    #[test]
    fn nor_do_three_in_four_whose_blocks_are_late_or_fail() {
        let mut chain = Chain::new(5, 5);
        for _ in 0..10 {
            chain.drain(1);
            for (transfers, seconds) in [(OVERHEAD, 2), (OVERHEAD, 9), (MAX_TRANSFERS, 9)] {
                chain.propose(transfers, Duration::from_secs(seconds));
                assert_eq!(chain.size.best(), MAX_TRANSFERS);
            }
        }
    }

    #[test]
    fn a_longer_run_of_them_is_forgotten_within_four_blocks() {
        let mut chain = Chain::new(5, 5);
        (0..10).for_each(|_| assert!(!chain.propose(OVERHEAD, Duration::from_secs(9))));
        assert!(chain.size.best() < OVERHEAD);
        chain.drain(4);
        assert_eq!(chain.size.best(), MAX_TRANSFERS);
    }

    #[test]
    fn a_chain_too_slow_for_full_blocks_settles_at_a_size_that_does_not_fail() {
        for cost in [100, 300, 1000] {
            let mut chain = Chain::new(cost, cost);
            chain.drain(12);
            assert_eq!(chain.drain(100), 0);
            assert!(chain.size.best() * cost as usize > 400_000, "and it keeps the machines busy");
        }
    }

    #[test]
    fn one_block_that_fails_is_enough_to_teach_a_new_chain() {
        assert_eq!(Chain::new(100, 100).drain(100), 1);
    }

    #[test]
    fn a_fast_leader_goes_by_a_slow_quorum_and_a_slow_leader_by_itself() {
        let settled = |own, quorum| {
            let mut chain = Chain::new(own, quorum);
            chain.drain(100);
            chain.size.best()
        };
        assert!((14_000..16_000).contains(&settled(5, 50)));
        assert!((9_000..10_000).contains(&settled(50, 5)));
    }

    #[test]
    fn latency_alone_does_not_shrink_blocks_to_nothing() {
        let mut chain = Chain { latency: Duration::from_millis(1100), ..Chain::new(5, 5) };
        chain.drain(1000);
        assert!(chain.size.best() > 4000);
    }

    #[test]
    fn blocks_shrink_while_no_leader_finishes_one_and_only_so_long() {
        let mut size = BlockSize::new(TIMING);
        let after = |views| {
            (0..views).for_each(|_| size.view_failed(TIMING.leader()));
            size.limit()
        };
        assert_eq!([4, 1, 1000].map(after), [MAX_TRANSFERS / 2, MAX_TRANSFERS / 4, LEAST]);
        size.saw_block();
        assert_eq!(size.limit(), MAX_TRANSFERS);
    }
}
