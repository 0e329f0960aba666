//! The one rule for how many transfers a leader puts in a block. No I/O.
//!
//! **A block holds what the best of the last four proposals suggests.** Each proposal that reaches
//! this node suggests its own size, scaled by how well it kept three deadlines: to follow its
//! parent, for this node to execute it, and for a quorum to vote for it.
//!
//! A block that was early is weak evidence for a much larger one, since time grows faster than size
//! once machines are busy. So it suggests half as much again at most, and only a tenth more while
//! any of the four was late.
//!
//! - A faulty leader can make only its own block late, since a child is not charged for the time
//!   by which its parent was. That slows growth, and shrinks nothing below the others' recent
//!   blocks. A leader that sends no block, and a halt, suggest nothing.
//! - Validators that are too slow for their blocks make every one late, also if the views fail.
//! - A slow leader goes by its own speed, and a fast one by the quorum's.
//! - A new chain may make full blocks, until one is late or it has made four.

use std::{collections::BTreeMap, time::Duration};

use commonware_consensus::types::Round;
use kestrel_ledger::MAX_TRANSFERS;

use crate::params::Timing;

/// With a third of the leaders faulty, all of so many samples are theirs for one block in 81.
const SAMPLES: usize = 4;
/// Block times from the parent's proposal. Over one, since to carry the load matters more than pace.
const INTERVAL: f64 = 1.2;
/// The share of a block time for executing. A leader executes the parent and then its own block.
const EXECUTION: f64 = 0.45;
/// The share of a block time for a quorum to vote. The rest is for the validators that are slower.
const NOTARIZATION: f64 = 0.75;
/// The same if none is slower, because the quorum needs every validator that is there.
const NOTARIZATION_BY_ALL: f64 = 0.9;
/// The most by which a sample is scaled up, and the same while any is late.
const GROWTH: f64 = 1.5;
const CAUTIOUS_GROWTH: f64 = 1.1;
/// Added to each sample for what even an empty block costs. Without it, slow links or slow syncs
/// alone would shrink blocks to nothing.
const OVERHEAD: usize = 2000;
/// Little enough for any machine that can execute an empty block.
const LEAST: usize = 250;

/// How one proposal fared. What had not happened when its review ended counts until then.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub transfers: usize,
    /// `None` if a view failed in between.
    pub after_parent: Option<AfterParent>,
    /// From its first sight until this node could begin to execute it.
    pub wait: Duration,
    /// How long this node took to execute it.
    pub execution: Duration,
    /// From its first sight until a quorum had voted for it.
    pub notarization: Duration,
    /// The validators that were absent, as a share of the most that may be.
    pub absent: f64,
}

/// How long after its parent's proposal, and after its parent's notarization, a block was proposed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AfterParent {
    pub proposal: Duration,
    pub notarization: Duration,
}

/// A size with its overhead, and by how much to scale it. Under 1, the block was late.
#[derive(Clone, Copy, Debug)]
struct Suggestion {
    size: f64,
    scale: f64,
}

#[derive(Debug)]
pub(crate) struct BlockSize {
    timing: Timing,
    /// Those of the latest samples. A leader has one for each turn at most.
    suggestions: BTreeMap<Round, Suggestion>,
    /// Views that have timed out since a block last reached this node.
    timeouts: u32,
}

impl BlockSize {
    pub fn new(timing: Timing) -> Self {
        let full = Suggestion { size: OVERHEAD as f64, scale: f64::INFINITY };
        Self { timing, suggestions: [(Round::zero(), full)].into(), timeouts: 0 }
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
        let spare = |share: f64, took| share * self.timing.block.div_duration_f64(took);
        let for_quorum = NOTARIZATION + sample.absent * (NOTARIZATION_BY_ALL - NOTARIZATION);
        let scale = spare(EXECUTION, sample.execution).min(spare(for_quorum, sample.notarization));
        // The parent's leader may have announced its block long before it sent it.
        let interval = sample.after_parent.map(|after| {
            after.proposal.min(after.notarization + self.timing.block.mul_f64(NOTARIZATION))
        });
        // A leader that is ready waits for its time, so a short interval shows nothing.
        let delayed = interval.map(|it| spare(INTERVAL, it)).filter(|scale| *scale < 1.0);
        let size = (sample.transfers + OVERHEAD) as f64;
        let scale = scale.min(delayed.unwrap_or(GROWTH));
        // A block that is mostly overhead can show that more would fit, but not that less would.
        if sample.transfers >= OVERHEAD || size * scale > self.best() as f64 {
            self.suggestions.insert(round, Suggestion { size, scale });
        }
        if self.suggestions.len() > SAMPLES {
            self.suggestions.pop_first();
        }
    }

    /// The size that the best of the samples suggests.
    pub fn best(&self) -> usize {
        let is_any_late = self.suggestions.values().any(|it| it.scale < 1.0);
        let most = if is_any_late { CAUTIOUS_GROWTH } else { f64::INFINITY };
        let sizes = self.suggestions.values().map(|it| (it.size * it.scale.min(most)) as usize);
        sizes.max().unwrap_or(0).clamp(LEAST, MAX_TRANSFERS)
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
        leader_cost: u32,
        latency: Duration,
        absent: f64,
        /// How long the last block took to be notarized.
        parent_took: Duration,
    }

    impl Chain {
        fn new(own_cost: u32, quorum_cost: u32) -> Self {
            let latency = Duration::from_millis(200);
            Self {
                size: BlockSize::new(TIMING),
                view: 0,
                own_cost,
                quorum_cost,
                leader_cost: 0,
                latency,
                absent: 0.0,
                parent_took: Duration::ZERO,
            }
        }

        /// A proposal that its leader held back by `delay`. Returns whether it was notarized.
        fn propose(&mut self, transfers: usize, delay: Duration) -> bool {
            let work = |cost| Duration::from_micros(transfers as u64) * cost;
            let needed = delay + self.latency + work(self.quorum_cost);
            let [execution, notarization] =
                [work(self.own_cost), needed].map(|it| it.min(TIMING.certification()));
            let parent_took = std::mem::replace(&mut self.parent_took, notarization);
            let proposal = TIMING.block.max(work(self.leader_cost)).max(parent_took);
            let after_parent = Some(AfterParent { proposal, notarization: proposal - parent_took });
            self.view += 1;
            let (wait, absent) = (self.latency, self.absent);
            let sample = Sample { transfers, after_parent, wait, execution, notarization, absent };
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
        (0..100).for_each(|view| assert!(chain.propose(view * 19, Duration::ZERO)));
        assert_eq!(chain.size.best(), MAX_TRANSFERS);
    }

    #[test]
    fn the_first_small_block_of_a_new_chain_does_not_hold_back_the_second() {
        let mut chain = Chain::new(10, 10);
        chain.propose(2 * OVERHEAD, Duration::ZERO);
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
    fn nor_do_leaders_whose_late_blocks_come_just_before_each_honest_one() {
        let mut chain = Chain::new(5, 5);
        for _ in 0..99 {
            chain.propose(OVERHEAD, Duration::from_secs(2));
            chain.drain(1);
        }
        assert_eq!(chain.size.best(), MAX_TRANSFERS);
    }

    #[test]
    fn a_longer_run_of_them_is_forgotten_within_ten_blocks() {
        let mut chain = Chain::new(5, 5);
        (0..10).for_each(|_| assert!(!chain.propose(OVERHEAD, Duration::from_secs(9))));
        assert!(chain.size.best() < OVERHEAD);
        chain.drain(10);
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
    fn a_burst_is_spread_over_blocks_that_grow_by_half() {
        let mut chain = Chain::new(1, 1);
        (0..10).for_each(|_| assert!(chain.propose(3000, Duration::ZERO)));
        let next = |_| {
            let size = chain.size.best();
            chain.drain(1);
            size
        };
        assert_eq!([0; 4].map(next), [7500, 14_250, 24_375, 39_562]);
    }

    #[test]
    fn a_small_block_that_was_early_does_not_outweigh_a_large_one_that_was_late() {
        let mut chain = Chain::new(1, 1);
        chain.propose(38_000, Duration::from_millis(1262));
        chain.propose(16_000, Duration::ZERO);
        assert_eq!(chain.size.best(), 20_000);
    }

    #[test]
    fn a_fast_leader_goes_by_a_slow_quorum_and_a_slow_leader_by_itself() {
        let settled = |own, quorum| {
            let mut chain = Chain::new(own, quorum);
            chain.drain(100);
            chain.size.best()
        };
        assert!((12_000..14_500).contains(&settled(5, 50)));
        assert!((10_000..11_500).contains(&settled(50, 5)));
    }

    #[test]
    fn blocks_stop_growing_when_leaders_take_too_long_to_build_them() {
        let mut chain = Chain { leader_cost: 60, ..Chain::new(5, 5) };
        chain.drain(100);
        assert!((21_000..23_000).contains(&chain.size.best()));
    }

    #[test]
    fn a_quorum_that_needs_everyone_gets_the_time_that_slower_validators_would_have() {
        let settled = |absent| {
            let mut chain = Chain { absent, ..Chain::new(5, 50) };
            chain.drain(100);
            chain.size.best()
        };
        assert!(settled(0.0) < 15_000 && (15_000..18_000).contains(&settled(1.0)));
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
