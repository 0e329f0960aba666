//! Runs of bad proposals, on a chain that learns from each block before it begins the next.

use std::time::Duration;

use kestrel_ledger::engine::round;

use super::{BlockSize, model::TIMING};

const LIMIT: usize = 32_000;

struct Chain {
    size: BlockSize,
    view: u64,
    /// The quorum's time for each transfer. An empty block takes it 200 ms.
    cost: Duration,
}

impl Chain {
    fn costing(microseconds: u64) -> Self {
        Self { size: BlockSize::new(TIMING), view: 0, cost: Duration::from_micros(microseconds) }
    }

    fn limit(&self) -> usize {
        self.size.limit().min(LIMIT)
    }

    /// A proposal that its leader held back by so many seconds. Returns whether it was notarized.
    fn propose(&mut self, transfers: usize, seconds: u64) -> bool {
        let needed = Duration::from_millis(1000 * seconds + 200) + self.cost * transfers as u32;
        self.view += 1;
        let took = Some(needed).filter(|it| *it <= TIMING.certification());
        self.size.record(round(0, self.view), transfers, took, true);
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
    (0..10).for_each(|_| assert!(!chain.propose(250, 9)));
    assert_eq!(chain.limit(), LIMIT);
}

#[test]
fn three_leaders_in_four_whose_blocks_are_late_or_fail_do_not_shrink_the_next() {
    let mut chain = Chain::costing(5);
    for _ in 0..10 {
        chain.drain(1);
        for (transfers, seconds) in [(2000, 2), (2000, 9), (LIMIT, 9)] {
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
            chain.propose(251, 9);
            assert!(chain.limit() > 4000);
        }
    }
}

#[test]
fn a_longer_run_of_them_is_forgotten_within_four_blocks() {
    let mut chain = Chain::costing(5);
    (0..10).for_each(|_| assert!(!chain.propose(500, 9)));
    assert!(chain.limit() < 500);
    chain.drain(4);
    assert_eq!(chain.limit(), LIMIT);
}

#[test]
fn so_is_a_run_of_views_without_a_block() {
    let mut chain = Chain::costing(5);
    (0..1000).for_each(|_| chain.size.view_failed(TIMING.leader()));
    assert!(chain.limit() < 500);
    chain.drain(4);
    assert_eq!(chain.limit(), LIMIT);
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
