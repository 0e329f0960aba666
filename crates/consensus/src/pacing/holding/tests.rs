use std::time::Duration;

use super::*;
use crate::{pacing::wish::Wish, params::Timing};

const LIMIT: usize = 32_000;
const SECOND: Duration = Duration::from_secs(1);

fn vote_time(transfers: usize, pace: u32) -> Duration {
    SECOND / 5 + SECOND * transfers as u32 / pace
}

/// A chain whose leaders take turns. Those that are faulty make empty blocks.
struct Chain {
    holding: Holding,
    validators: usize,
    /// So many faulty leaders follow each other, and then twice as many honest ones.
    liars_in_a_row: usize,
    lie: Ending,
    load: usize,
    waiting: usize,
    height: usize,
}

impl Chain {
    fn carrying(load: usize) -> Self {
        let (holding, lie) = (Holding::default(), Ending::Drained);
        let mut chain =
            Self { holding, validators: 4, liars_in_a_row: 0, lie, load, waiting: 0, height: 0 };
        chain.run(100, LIMIT);
        chain
    }

    fn block(&mut self, wish: usize) -> usize {
        (self.height, self.waiting) = (self.height + 1, self.waiting + self.load);
        let wished = self.holding.limit(wish);
        let size = self.waiting.min(wished).min(LIMIT);
        let (size, ending) = match self.height.checked_div(self.liars_in_a_row) {
            Some(group) if group % 3 == 0 => (0, self.lie),
            _ => (size, Ending::of(size, size < self.waiting, wished)),
        };
        self.waiting -= size;
        self.holding.record(size, ending, (self.validators - 1) / 3);
        size
    }

    /// Returns the transfers of so many blocks.
    fn run(&mut self, blocks: usize, wish: usize) -> usize {
        (0..blocks).map(|_| self.block(wish)).sum()
    }

    /// The blocks before the first of 30 in a row that a joiner votes for on time, if `pace` transfers take it a second.
    fn blocks_to_duty(&mut self, pace: u32) -> usize {
        self.blocks_to_duty_at(|size| vote_time(size, pace))
    }

    fn blocks_to_duty_at(&mut self, mut vote_time: impl FnMut(usize) -> Duration) -> usize {
        let (mut wish, mut timely) = (Wish::new(Timing { block: SECOND }), 0);
        let is_on_duty = |_: &usize| {
            let size = self.block(wish.size(true).unwrap());
            let took = vote_time(size);
            wish.record(Some(size), Some(took));
            timely = if took < SECOND { timely + 1 } else { 0 };
            timely == 30
        };
        (1..1000).find(is_on_duty).expect("never on duty") - 30
    }
}

/// Each way to place a third of the leaders, with each thing that they can say.
fn among_liars(load: usize) -> impl Iterator<Item = Chain> {
    let lies = [Ending::Drained, Ending::Held, Ending::Full];
    [(4, 1), (31, 10), (300, 1), (300, 20)].into_iter().flat_map(
        move |(validators, liars_in_a_row)| {
            lies.map(|lie| Chain { validators, liars_in_a_row, lie, ..Chain::carrying(load) })
        },
    )
}

#[test]
fn a_joiner_that_can_follow_the_usual_load_is_on_duty_at_once_behind_each_backlog() {
    let mut chain = Chain::carrying(3000);
    for halt in [15, 600, 15] {
        chain.waiting += halt * chain.load;
        assert_eq!(chain.blocks_to_duty(6000), 0);
        chain.run(80, LIMIT);
    }
}

#[test]
fn a_joiner_that_comes_in_the_middle_of_a_drain_is_on_duty_at_once() {
    let mut chain = Chain { waiting: 5_000_000, ..Chain::carrying(3000) };
    chain.run(40, usize::MAX);
    assert_eq!(chain.blocks_to_duty(6000), 0);
}

#[test]
fn an_overload_that_never_ends_keeps_no_joiner_out() {
    for mut chain in among_liars(15_000).chain([Chain::carrying(15_000)]) {
        chain.load = 2 * LIMIT;
        for wait in [0, 17, 50, 111] {
            chain.run(wait, 0);
            assert!(chain.blocks_to_duty(4000) <= 200);
        }
    }
}

/// A known issue. Were blocks held for each wish in turn, liars could hold them for ever.
#[test]
#[should_panic(expected = "waits for the next hold")]
fn a_joiner_is_on_duty_within_15_blocks_behind_a_backlog_that_was_held_for_another() {
    let mut chain = Chain { waiting: 5_000_000, ..Chain::carrying(3000) };
    chain.run(HELD, 0);
    assert!(chain.blocks_to_duty(6000) <= 15, "it waits for the next hold");
}

/// A known issue. Until most blocks have long been full, the floor is a load that this joiner cannot follow.
#[test]
#[should_panic(expected = "waits for the floor to fall")]
fn a_joiner_is_on_duty_within_15_blocks_on_a_chain_that_has_just_become_overloaded() {
    let mut chain = Chain { load: 2 * LIMIT, ..Chain::carrying(15_000) };
    assert!(chain.blocks_to_duty(4000) <= 15, "it waits for the floor to fall");
}

/// A known issue. What has queued up on its link between two holds takes over half of the next.
#[test]
#[should_panic(expected = "never on duty")]
fn an_overload_keeps_no_joiner_out_whose_link_falls_behind_the_full_blocks() {
    let (mut chain, mut queued) = (Chain { load: 2 * LIMIT, ..Chain::carrying(15_000) }, SECOND);
    chain.blocks_to_duty_at(|size| {
        queued = queued.saturating_sub(SECOND) + SECOND * size as u32 / 22_000;
        SECOND / 5 + queued
    });
}

/// A known issue. The small backlog of each failed turn counts towards the same 60 held blocks. After
/// those, the next block has the load of both turns.
#[test]
#[should_panic(expected = "a vote is late")]
fn a_leader_whose_turns_all_fail_makes_no_vote_of_a_joiner_late() {
    let (mut chain, mut wish) = (Chain::carrying(10_000), Wish::new(Timing { block: SECOND }));
    for view in 1..300 {
        if view % 7 == 0 {
            chain.waiting += chain.load;
            continue;
        }
        let size = chain.block(wish.size(true).unwrap());
        let took = vote_time(size, 20_000);
        assert!(took < SECOND, "a vote is late: view {view} has {size} transfers");
        wish.record(Some(size), Some(took));
    }
}

/// A known issue, against P43. A liar's wish looks the same as that of a joiner, which P19 says to heed.
#[test]
#[should_panic(expected = "blocks are held")]
fn blocks_behind_a_backlog_fill_the_limit_beside_a_slow_joiner() {
    let mut chain = Chain { waiting: 5_000_000, ..Chain::carrying(3000) };
    assert_eq!(chain.run(30, 4000), 30 * LIMIT, "blocks are held");
}

/// A known issue, against P43. After such a lull the load cannot be told from a burst.
#[test]
#[should_panic(expected = "the load is held")]
fn a_wish_for_nothing_does_not_hold_a_load_that_returns_after_a_minute() {
    let mut chain = Chain { load: 10, ..Chain::carrying(2000) };
    chain.run(60, 0);
    chain.load = 2000;
    assert_eq!(chain.run(30, 0), 30 * 2000, "the load is held");
}

#[test]
fn a_restart_does_not_lower_the_floor_after_a_short_lull_or_before_a_long_drain() {
    for (lull, full_blocks) in [(0, 0), (12, 0), (25, 0), (0, 44)] {
        let mut chain = Chain { holding: Holding::default(), ..Chain::carrying(0) };
        // The mempools are empty after a restart, and so is the first block.
        chain.block(0);
        (chain.load, chain.waiting) = (2000, 5_000_000);
        chain.run(full_blocks, usize::MAX);
        chain.block(0);
        for age in 0..chain.holding.to_recall() {
            chain.holding.recall(if age < lull { 0 } else { 2000 });
        }
        assert_eq!(chain.run(50, 0), 50 * 2500, "{lull} empty blocks, {full_blocks} full");
    }
}

#[test]
fn a_quick_joiner_soon_lets_blocks_reach_the_limit() {
    let mut chain = Chain { waiting: 300_000, ..Chain::carrying(15_000) };
    assert_eq!((chain.blocks_to_duty(200_000), chain.waiting), (0, 0));
}

#[test]
fn a_wish_for_nothing_leaves_none_of_a_steady_load_waiting() {
    let mut chain = Chain::carrying(15_000);
    assert!((0..1000).all(|_| chain.block(0) == 15_000));
}

#[test]
fn a_wish_for_nothing_delays_a_rise_of_the_load_only_once() {
    let mut chain = Chain { load: 15_000, ..Chain::carrying(100) };
    chain.run(150, 0);
    assert!((0..1000).all(|_| chain.block(0) == 15_000));
}

#[test]
fn liars_that_wish_for_nothing_do_not_lower_the_load_that_is_carried() {
    for mut chain in among_liars(6000) {
        for _ in 0..3000 {
            chain.block(0);
            assert!(chain.waiting < 90 * chain.load);
        }
    }
}

#[test]
fn liars_leave_an_overloaded_chain_over_half_of_its_honest_blocks() {
    for mut chain in among_liars(3000) {
        chain.load = 2 * LIMIT;
        assert!(chain.run(3000, 0) > 1000 * LIMIT);
    }
}
