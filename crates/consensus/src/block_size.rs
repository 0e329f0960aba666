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
//! - Until there are four samples, a block may be full.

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
/// Leaders too slow to finish any block give no sample. So the limit is halved for each run of so
/// many failed views, which a third of the leaders cause once in 500,000 blocks.
const FAILED_VIEWS: u64 = 12;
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
}

impl BlockSize {
    pub fn new(timing: Timing) -> Self {
        Self { timing, sizes: BTreeMap::new() }
    }

    /// Learns from the proposal of `round`.
    pub fn record(&mut self, round: Round, sample: Sample) {
        let took = sample.notarization.max(2 * sample.execution);
        let speedup = UTILIZATION * self.timing.block.div_duration_f64(took);
        let size = ((sample.transfers + OVERHEAD) as f64 * speedup) as usize;
        // A block that is mostly overhead can show that more would fit, but not that less would.
        if sample.transfers >= OVERHEAD || size > self.limit(0) {
            self.sizes.insert(round, size);
        }
        if self.sizes.len() > SAMPLES {
            self.sizes.pop_first();
        }
    }

    /// The most transfers for a block, if so many views have failed since its parent's.
    pub fn limit(&self, failed_views: u64) -> usize {
        let best = self.sizes.values().max().filter(|_| self.sizes.len() == SAMPLES);
        let best = best.map_or(MAX_TRANSFERS, |&best| best.min(MAX_TRANSFERS));
        let halvings = u32::try_from(failed_views / FAILED_VIEWS).unwrap_or(u32::MAX);
        best.checked_shr(halvings).unwrap_or(0).max(LEAST)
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
            self.size.record(round(0, self.view), Sample { transfers, execution, notarization });
            notarization == needed
        }

        /// So many views behind a backlog. Returns how many failed.
        fn drain(&mut self, views: usize) -> usize {
            (0..views).filter(|_| !self.propose(self.size.limit(0), Duration::ZERO)).count()
        }
    }

    #[test]
    fn a_new_or_idle_chain_takes_a_full_block() {
        let mut chain = Chain::new(5, 5);
        assert_eq!(chain.size.limit(0), MAX_TRANSFERS);
        (0..100).for_each(|view| assert!(chain.propose(view * 9, Duration::ZERO)));
        assert_eq!(chain.size.limit(0), MAX_TRANSFERS);
    }

    #[test]
    fn leaders_that_send_no_block_do_not_shrink_the_next() {
        let mut chain = Chain::new(5, 5);
        for stallers in 0..FAILED_VIEWS {
            chain.view += stallers;
            assert_eq!(chain.size.limit(stallers), MAX_TRANSFERS);
            chain.drain(1);
        }
    }

    #[test]
    fn nor_do_three_in_four_whose_blocks_are_late_or_fail() {
        let mut chain = Chain::new(5, 5);
        for _ in 0..10 {
            for (transfers, seconds) in [(OVERHEAD, 2), (OVERHEAD, 9), (MAX_TRANSFERS, 9)] {
                chain.propose(transfers, Duration::from_secs(seconds));
                assert_eq!(chain.size.limit(3), MAX_TRANSFERS);
            }
            chain.drain(1);
        }
    }

    #[test]
    fn a_longer_run_of_them_is_forgotten_within_four_blocks() {
        let mut chain = Chain::new(5, 5);
        (0..10).for_each(|_| assert!(!chain.propose(OVERHEAD, Duration::from_secs(9))));
        assert!(chain.size.limit(0) < OVERHEAD);
        chain.drain(4);
        assert_eq!(chain.size.limit(0), MAX_TRANSFERS);
    }

    #[test]
    fn a_chain_too_slow_for_full_blocks_settles_at_a_size_that_does_not_fail() {
        for cost in [100, 300, 1000] {
            let mut chain = Chain::new(cost, cost);
            assert!((4..=8).contains(&chain.drain(20)));
            assert_eq!(chain.drain(100), 0);
            assert!(
                chain.size.limit(0) * cost as usize > 400_000,
                "and it keeps the machines busy"
            );
        }
    }

    #[test]
    fn a_fast_leader_goes_by_a_slow_quorum_and_a_slow_leader_by_itself() {
        let settled = |own, quorum| {
            let mut chain = Chain::new(own, quorum);
            chain.drain(100);
            chain.size.limit(0)
        };
        assert!((14_000..16_000).contains(&settled(5, 50)));
        assert!((9_000..10_000).contains(&settled(50, 5)));
    }

    #[test]
    fn latency_alone_does_not_shrink_blocks_to_nothing() {
        let mut chain = Chain { latency: Duration::from_millis(1100), ..Chain::new(5, 5) };
        chain.drain(1000);
        assert!(chain.size.limit(0) > 4000);
    }

    #[test]
    fn blocks_shrink_while_no_leader_finishes_one() {
        let size = BlockSize::new(TIMING);
        assert_eq!(size.limit(FAILED_VIEWS), MAX_TRANSFERS / 2);
        assert_eq!(size.limit(u64::MAX), LEAST);
    }
}
