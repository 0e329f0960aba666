//! Keeps a limit on blocks that is too high for the machines from halting the chain. No I/O.
//!
//! The chain's limit is the rule for a block's size. But a view fails if its quorum is too slow, and so
//! would every later one. So **a block holds no more than the quorum could vote for in a block time**, going
//! by the best of the last four proposals. A faulty leader can make only its own proposal late.

use std::{collections::BTreeMap, time::Duration};

use commonware_consensus::types::Round;
use kestrel_ledger::MAX_TRANSFERS;

use crate::params::Timing;

/// With a third of the leaders faulty, all of so many samples are theirs for one block in 81.
const SAMPLES: usize = 4;
/// A block of up to this size may take twice as long. Its delay is mostly that of links and syncs,
/// which a smaller one would have too.
const SMALL: usize = 2000;
/// Little enough for any machine that can execute an empty block.
const LEAST: usize = 250;

#[derive(Debug)]
pub(crate) struct BlockSize {
    timing: Timing,
    /// Those of the latest proposals.
    samples: BTreeMap<Round, Sample>,
    /// Views that have timed out since a block last reached this node.
    timeouts: usize,
}

#[derive(Debug)]
struct Sample {
    /// The size that it suggests.
    size: usize,
    /// A small block that was in time, and far from full, does not show that a large one would be late.
    limits: bool,
}

impl BlockSize {
    pub fn new(timing: Timing) -> Self {
        Self { timing, samples: BTreeMap::new(), timeouts: 0 }
    }

    /// Notes that a leader's block has reached this node.
    pub fn saw_block(&mut self) {
        self.timeouts = 0;
    }

    /// Notes that a view was given up after so long. One whose leader was skipped is shorter than a
    /// timeout, and a halt is longer. Blocks that never arrive give no sample, so from the fourth
    /// timeout in a row each halves the size.
    pub fn view_failed(&mut self, took: Duration) {
        if (self.timing.block..self.timing.halt()).contains(&took) {
            self.timeouts += 1;
            if self.timeouts >= SAMPLES {
                let half = Sample { size: self.limit() / 2, limits: true };
                self.samples = [(Round::zero(), half)].into();
            }
        }
    }

    /// Learns from a proposal for which a quorum `took` so long to vote. One that failed counts as twice too late.
    pub fn record(&mut self, round: Round, transfers: usize, took: Option<Duration>) {
        let took = took.unwrap_or(2 * self.timing.certification());
        let fitting = transfers as f64 * self.timing.block.div_duration_f64(took);
        let size = (fitting as usize).max(SMALL.min((2.0 * fitting) as usize));
        let was_too_large = transfers > size.max(LEAST);
        let limits = was_too_large || transfers >= SMALL.min(self.limit() / 2);
        self.samples.insert(round, Sample { size, limits });
        if self.samples.len() > SAMPLES {
            self.samples.pop_first();
        }
    }

    /// The most transfers for a block that is begun now.
    pub fn limit(&self) -> usize {
        let best = self.samples.values().map(|it| it.size).fold(LEAST, usize::max);
        if self.samples.values().any(|it| it.limits) { best } else { MAX_TRANSFERS }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::engine::round;

    use super::*;

    const TIMING: Timing = Timing { block: Duration::from_secs(1) };
    const LIMIT: usize = 32_000;

    /// A chain as one validator sees it.
    struct Chain {
        size: BlockSize,
        view: u64,
        /// The quorum's time for each transfer, and for an empty block.
        cost: Duration,
        latency: Duration,
    }

    impl Chain {
        fn costing(microseconds: u64) -> Self {
            let (cost, latency) = (Duration::from_micros(microseconds), Duration::from_millis(200));
            Self { size: BlockSize::new(TIMING), view: 0, cost, latency }
        }

        fn limit(&self) -> usize {
            self.size.limit().min(LIMIT)
        }

        /// A proposal that its leader held back by so many seconds. Returns whether it was notarized.
        fn propose(&mut self, transfers: usize, seconds: u64) -> bool {
            let needed = Duration::from_secs(seconds) + self.latency + self.cost * transfers as u32;
            self.view += 1;
            let took = Some(needed).filter(|it| *it <= TIMING.certification());
            self.size.record(round(0, self.view), transfers, took);
            took.is_some()
        }

        /// So many views behind a backlog. Returns how many failed.
        fn drain(&mut self, views: usize) -> usize {
            (0..views).filter(|_| !self.propose(self.limit(), 0)).count()
        }
    }

    #[test]
    fn a_new_or_idle_chain_takes_a_full_block_even_after_slow_empty_ones() {
        let mut chain = Chain::costing(5);
        (0..100).for_each(|view| assert!(chain.propose(view * 19, 0)));
        (0..10).for_each(|_| assert!(!chain.propose(LEAST, 9)));
        assert_eq!(chain.limit(), LIMIT);
    }

    #[test]
    fn machines_that_suit_the_limit_drain_a_backlog_at_the_limit_from_the_first_block() {
        let mut chain = Chain::costing(15);
        (0..10).for_each(|_| assert!(chain.propose(15_000, 0)));
        for _ in 0..100 {
            assert_eq!((chain.limit(), chain.drain(1)), (LIMIT, 0));
        }
    }

    #[test]
    fn a_few_leaders_that_send_no_block_do_not_shrink_the_next_nor_do_absent_ones_or_a_halt() {
        let mut chain = Chain::costing(5);
        chain.drain(1);
        let halt = TIMING.block * 15;
        let views = [[TIMING.leader(); 3], [halt; 3], [TIMING.block / 5; 3]];
        views.as_flattened().iter().for_each(|&took| chain.size.view_failed(took));
        assert_eq!(chain.limit(), LIMIT);
    }

    #[test]
    fn three_leaders_in_four_whose_blocks_are_late_or_fail_do_not_shrink_the_next() {
        let mut chain = Chain::costing(5);
        for _ in 0..10 {
            chain.drain(1);
            for (transfers, seconds) in [(SMALL, 2), (SMALL, 9), (LIMIT, 9)] {
                chain.propose(transfers, seconds);
                assert_eq!(chain.limit(), LIMIT);
            }
        }
    }

    #[test]
    fn three_such_leaders_in_four_do_not_lower_a_light_load_either() {
        let mut chain = Chain::costing(5);
        for _ in 0..10 {
            chain.propose(1000, 0);
            for _ in 0..3 {
                chain.propose(LEAST + 1, 9);
                assert!(chain.limit() > 4000);
            }
        }
    }

    #[test]
    fn a_longer_run_of_them_is_forgotten_within_four_blocks() {
        let mut chain = Chain::costing(5);
        (0..10).for_each(|_| assert!(!chain.propose(2 * LEAST, 9)));
        assert!(chain.limit() < 2 * LEAST);
        chain.drain(4);
        assert_eq!(chain.limit(), LIMIT);
    }

    #[test]
    fn a_chain_too_slow_for_full_blocks_settles_at_a_size_that_does_not_fail() {
        for cost in [100, 300, 1000, 5000] {
            let mut chain = Chain::costing(cost);
            chain.drain(16);
            assert_eq!(chain.drain(100), 0);
            assert!(chain.limit() * cost as usize > 700_000, "and it keeps the machines busy");
        }
    }

    /// A known issue. The time in flight counts against each block, so that room to spare goes unused.
    #[test]
    #[should_panic(expected = "the backlog never drains")]
    fn machines_that_execute_a_fifth_more_than_the_load_drain_a_backlog() {
        let mut chain = Chain::costing(55);
        chain.drain(100);
        assert!(chain.limit() > 15_000, "the backlog never drains");
    }

    #[test]
    fn a_faulty_leaders_quick_empty_blocks_do_not_keep_the_others_too_large() {
        let mut chain = Chain::costing(1000);
        let mut failures = |_| chain.drain(2) + usize::from(!chain.propose(0, 0));
        let failed = Vec::from_iter((0..50).map(&mut failures));
        assert_eq!(failed[12..], [0; 38]);
    }

    #[test]
    fn one_block_that_fails_is_enough_to_teach_a_new_chain() {
        assert_eq!(Chain::costing(100).drain(100), 1);
    }

    #[test]
    fn latency_alone_does_not_shrink_blocks_to_nothing() {
        let mut chain = Chain { latency: Duration::from_millis(1500), ..Chain::costing(5) };
        chain.drain(1000);
        assert_eq!(chain.limit(), SMALL);
    }

    #[test]
    fn blocks_shrink_while_none_arrives_and_grow_again_when_they_do() {
        let mut chain = Chain::costing(5);
        let after = |views| {
            (0..views).for_each(|_| chain.size.view_failed(TIMING.leader()));
            chain.size.limit()
        };
        assert_eq!([4, 1, 1000].map(after), [MAX_TRANSFERS / 2, MAX_TRANSFERS / 4, LEAST]);
        chain.drain(4);
        assert_eq!(chain.limit(), LIMIT);
    }
}
