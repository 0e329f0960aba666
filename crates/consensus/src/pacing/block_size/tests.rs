//! The cases that any rule for a block's size must meet, in [the model](super::model).

use kestrel_ledger::engine::round;

use super::{
    BlockSize,
    model::{Chain, Lie, Machine, Rule, TIMING, View, quorum_of, slowness_of},
};

impl Rule for BlockSize {
    fn limit(&self) -> usize {
        self.limit()
    }

    fn learn(&mut self, chain: &[Machine], view: &View) {
        let up = chain.iter().filter(|it| !it.is_down).count();
        self.record(
            round(0, self.latest.view().get() + 1),
            view.transfers,
            view.took,
            up > quorum_of(chain.len()),
        );
    }
}

struct LimitAlone;

impl Rule for LimitAlone {
    fn limit(&self) -> usize {
        usize::MAX
    }

    fn learn(&mut self, _: &[Machine], _: &View) {}
}

const ENDLESS: f64 = 1e9;

/// A rule and a seed.
#[derive(Clone, Copy)]
struct Trial(fn() -> Box<dyn Rule>, u64);

/// A figure, and the range that it must be in.
type Check = (&'static str, f64, std::ops::RangeInclusive<f64>);

fn at_least(name: &'static str, figure: f64, least: f64) -> Check {
    (name, figure, least..=f64::INFINITY)
}

fn at_most(name: &'static str, figure: f64, most: f64) -> Check {
    (name, figure, 0.0..=most)
}

impl Trial {
    fn chain(self, validators: usize, capacity: f64) -> Chain {
        Chain::new(self.0(), validators, capacity, self.1)
    }

    /// Exactly a quorum is up, and its last member is like this.
    fn needing(self, validators: usize, change: impl Fn(&mut Machine)) -> Chain {
        let mut chain = self.chain(validators, 50_000.0);
        chain.third().iter_mut().for_each(|it| it.is_down = true);
        change(chain.last());
        chain
    }

    /// What an endless backlog gets, as a share of the slowest member's `capacity`.
    fn settled(mut chain: Chain, capacity: f64, most_failed: f64) -> Vec<Check> {
        chain.waiting = ENDLESS;
        chain.run(40);
        let run = chain.run(400);
        vec![
            at_least("of capacity", run.rate() / capacity, 0.85),
            at_least("blocks/s", run.pace(), 0.8),
            at_most("failed", run.failed as f64 / 400.0, most_failed),
        ]
    }

    /// What honest leaders carry beside a third of liars, over what they do when those are absent.
    fn among(self, lie: Lie, capacity: f64, starved: bool) -> Vec<Check> {
        let [lying, absent] = [Some(lie), None].map(|lie| {
            let mut chain = self.chain(100, capacity);
            chain.third().iter_mut().for_each(|it| (it.lie, it.is_down) = (lie, lie.is_none()));
            if starved {
                chain.last().slowness = slowness_of(5400.0);
            }
            chain.waiting = ENDLESS;
            chain.run(40);
            let run = chain.run(1000);
            // A block is due every second, and a skipped view costs the absent set's leaders nothing.
            run.honest_size() / (run.honest_seconds / run.sizes.len() as f64).max(1.0)
        });
        vec![at_least("of the absent", lying / absent, if starved { 0.9 } else { 0.95 })]
    }
}

fn starved(stalls: f64) -> impl Fn(&mut Machine) {
    move |it| (it.slowness, it.stalls) = (slowness_of(5400.0), stalls)
}

fn thin_joiner(it: &mut Machine) {
    (it.link, it.is_joiner) = (1.0 / 2500.0, true);
}

fn surge(trial: Trial, calm: f64, delay: f64) -> Vec<Check> {
    let mut chain = trial.chain(4, 120_000.0);
    chain.machines.iter_mut().for_each(|it| it.delay = delay);
    (chain.limit, chain.load) = (65_000, calm);
    chain.run(30);
    chain.waiting = ENDLESS;
    let least = chain.run(10).sizes.into_iter().min().unwrap_or(0);
    vec![at_least("least block", least as f64, 50_000.0)]
}

/// No view succeeds for a while, through no fault of the blocks. Votes wait for a `delay` before and after.
fn outage(trial: Trial, delay: f64) -> Vec<Check> {
    let mut chain = trial.chain(22, 80_000.0);
    chain.load = 15_000.0;
    let runs = [(delay, 30), (4.0, 12), (delay, 15)].map(|(delay, views)| {
        chain.machines.iter_mut().for_each(|it| it.delay = delay);
        chain.run(views)
    });
    vec![at_least("the fifteenth block", runs[2].sizes[14] as f64, 30_000.0)]
}

/// A surge after a light load, where `joiners` rest and votes take 0.55 s.
fn surge_among(trial: Trial, lie: Lie, validators: usize, joiners: usize) -> Vec<Check> {
    let mut chain = trial.chain(validators, 80_000.0);
    chain.machines.iter_mut().for_each(|it| it.delay = 0.4);
    chain.machines.iter_mut().rev().take(joiners).for_each(|it| it.is_joiner = true);
    chain.third().iter_mut().for_each(|it| it.lie = Some(lie));
    chain.load = 1500.0;
    chain.run(60);
    chain.waiting = ENDLESS;
    vec![at_least("of the limit", chain.run(60).honest_size() / chain.limit as f64, 0.75)]
}

macro_rules! cases {
    ($($(#[$also:meta])* $name:ident: $case:expr,)*) => {
        $(#[test]
        $(#[$also])*
        fn $name() {
            let case: fn(Trial) -> Vec<Check> = $case;
            for seed in 0..3 {
                for (name, figure, range) in case(Trial(|| Box::new(BlockSize::new(TIMING)), seed)) {
                    assert!(range.contains(&figure), "{name}: {figure} with seed {seed}");
                }
            }
        })*
    };
}

cases! {
    a_chain_with_tiny_blocks_takes_a_surge_at_once: |it| surge(it, 20.0, 0.0),
    a_chain_at_2000_a_second_takes_a_surge_at_once: |it| surge(it, 2000.0, 0.0),
    a_chain_at_15000_a_second_with_slow_syncs_takes_a_surge_at_once: |it| surge(it, 15_000.0, 0.3),
    machines_that_are_alike_carry_what_the_limit_alone_would: |it| {
        let rate = |trial: Trial, capacity| {
            let mut chain = trial.chain(22, capacity);
            (chain.limit, chain.waiting) = (65_000, ENDLESS);
            chain.machines.iter_mut().for_each(|it| it.stalls = 0.3);
            chain.run(300).rate()
        };
        let share = |capacity| rate(it, capacity) / rate(Trial(|| Box::new(LimitAlone), it.1), capacity);
        [18_000.0, 70_000.0].map(|it| at_least("share", share(it), 0.98)).into()
    },
    a_needed_machine_with_a_fifth_more_than_the_load_drains_a_backlog: |it| {
        let mut chain = it.needing(31, |it| it.slowness = slowness_of(18_000.0));
        chain.waiting = ENDLESS;
        vec![at_least("a second", chain.run(300).rate(), 16_500.0)]
    },
    a_starved_machine_that_is_needed_sets_the_size: |it| Trial::settled(it.needing(300, starved(0.3)), 5400.0, 0.01),
    /// A known issue. Half of its blocks are in time, and the others take far longer.
    #[should_panic(expected = "blocks/s")]
    so_does_one_that_stalls_at_random: |it| {
        let mut checks = Trial::settled(it.needing(300, starved(0.8)), 5400.0, 0.1);
        checks[0].2 = 0.6..=f64::INFINITY;
        checks
    },
    so_does_a_joiner_on_a_thin_link: |it| Trial::settled(it.needing(4, thin_joiner), 2500.0, 0.01),
    so_does_a_complete_validator_on_a_thin_link: |it| Trial::settled(it.needing(31, |it| it.link = 1.0 / 4000.0), 4000.0, 0.01),
    a_quorum_that_takes_5_ms_a_transfer_does_not_halt: |it| {
        let mut chain = it.needing(31, |it| it.slowness = slowness_of(200.0));
        chain.waiting = ENDLESS;
        chain.run(40);
        vec![at_most("failed", chain.run(200).failed as f64, 5.0)]
    },
    a_delay_that_no_smaller_block_ends_does_not_lower_the_load_for_good: |it| {
        let mut chain = it.needing(4, |it| it.delay = 1.1);
        chain.load = 3000.0;
        chain.run(100);
        vec![at_least("a second", chain.run(100).rate(), 2950.0)]
    },
    a_joiner_whose_vote_is_not_needed_slows_nobody: |it| {
        let rate = |is_down| {
            let mut chain = it.chain(4, 50_000.0);
            thin_joiner(chain.last());
            (chain.last().is_down, chain.load) = (is_down, 2000.0);
            chain.run(50);
            chain.waiting = ENDLESS;
            chain.run(100).rate()
        };
        vec![at_least("share", rate(false) / rate(true), 0.98)]
    },
    a_crash_that_makes_a_slow_joiner_needed_stops_the_chain_only_briefly: |it| {
        let mut chain = it.chain(4, 50_000.0);
        thin_joiner(chain.last());
        chain.waiting = ENDLESS;
        chain.run(200);
        chain.machines[0].is_down = true;
        vec![at_most("gap", chain.run(40).longest_gap, 15.0)]
    },
    a_burst_does_not_stop_a_chain_that_needs_a_starved_machine: |it| {
        let mut chain = it.needing(31, starved(0.3));
        chain.load = 2000.0;
        chain.run(50);
        chain.waiting = ENDLESS;
        vec![at_most("gap", chain.run(40).longest_gap, 6.0)]
    },
    blocks_grow_again_when_the_slow_one_is_no_longer_needed: |it| {
        let mut chain = it.needing(31, starved(0.3));
        chain.waiting = ENDLESS;
        chain.run(50);
        chain.third().iter_mut().for_each(|it| it.is_down = false);
        chain.run(10);
        vec![at_least("size", chain.run(10).honest_size(), 20_000.0)]
    },
    blocks_are_soon_full_again_after_an_outage: |it| outage(it, 0.0),
    also_where_votes_take_long: |it| outage(it, 0.5),
    late_leaders_do_not_hold_a_surge_at_the_load_before_it: |it| surge_among(it, Lie::Dawdles, 100, 0),
    nor_do_they_with_half_of_the_turns: |it| surge_among(it, Lie::Dawdles, 7, 3),
    nor_does_one_of_two_whose_blocks_fail: |it| surge_among(it, Lie::Fails, 4, 2),
    liars_that_vote_late_gain_nothing: |it| it.among(Lie::VotesLate, 40_000.0, false),
    nor_do_they_beside_a_starved_machine: |it| it.among(Lie::VotesLate, 40_000.0, true),
    nor_do_their_quick_empty_blocks_there: |it| it.among(Lie::Idles, 40_000.0, true),
    nor_do_their_late_blocks: |it| it.among(Lie::Dawdles, 80_000.0, false),
    nor_do_their_failed_blocks: |it| it.among(Lie::Fails, 80_000.0, false),
    nor_do_their_late_blocks_beside_a_starved_machine: |it| it.among(Lie::Dawdles, 40_000.0, true),
    /// A known issue. The starved machine works on their blocks in vain, and each failure is a step down.
    #[should_panic(expected = "of the absent")]
    nor_do_their_failed_blocks_beside_a_starved_machine: |it| it.among(Lie::Fails, 40_000.0, true),
    /// A known issue. Their blocks say nothing of the starved machine, and yet each is a step up.
    #[should_panic(expected = "of the absent")]
    nor_do_their_quick_full_blocks_beside_a_starved_machine: |it| it.among(Lie::Boasts, 40_000.0, true),
}

/// After some blocks of 30,000 in time.
fn in_time() -> BlockSize {
    let mut size = BlockSize::new(TIMING);
    (1..=4).for_each(|view| size.record(round(0, view), 30_000, Some(TIMING.block / 2), true));
    size
}

#[test]
fn a_few_leaders_that_send_no_block_do_not_shrink_the_next_nor_do_absent_ones_or_a_halt() {
    let mut size = in_time();
    let views = [[TIMING.leader(); 3], [TIMING.block * 15; 3], [TIMING.block / 5; 3]];
    views.as_flattened().iter().for_each(|&took| size.view_failed(took));
    assert_eq!(size.limit(), usize::MAX);
}

#[test]
fn blocks_shrink_while_none_arrives() {
    let mut size = in_time();
    let after = |views| {
        (0..views).for_each(|_| size.view_failed(TIMING.leader()));
        size.limit()
    };
    assert_eq!([4, 1, 1000].map(after), [32_767, 16_383, 250]);
}

#[test]
fn neither_three_failed_proposals_nor_many_of_one_turn_shrink_the_next_block() {
    let mut size = in_time();
    for view in [5, 6, 7, 7, 7, 7, 6] {
        size.record(round(0, view), 30_000, None, true);
        assert!(size.limit() >= 30_000);
    }
    size.record(round(0, 8), 30_000, None, true);
    assert_eq!(size.limit(), 15_000);
}

#[test]
fn empty_blocks_between_failed_proposals_do_not_keep_the_next_from_shrinking() {
    let mut size = in_time();
    for view in [5, 7, 9, 11] {
        size.record(round(0, view), 0, Some(TIMING.block / 10), true);
        size.record(round(0, view + 1), 30_000, None, true);
    }
    assert_eq!(size.limit(), 15_000);
}

#[test]
fn the_block_that_waited_out_a_halt_and_a_late_one_after_it_leave_room_for_the_backlog() {
    let mut size = in_time();
    size.record(round(0, 5), 31_000, Some(TIMING.block * 60), false);
    size.record(round(0, 6), 31_000, Some(TIMING.block), false);
    assert_eq!(size.limit(), usize::MAX);
}

#[test]
fn each_further_late_proposal_is_a_step_down_from_twice_the_largest_block() {
    let mut size = in_time();
    let after = |view| {
        size.record(round(0, view), 30_000, Some(TIMING.block), true);
        size.limit()
    };
    assert_eq!([5, 6, 7].map(after), [usize::MAX, 54_545, 49_586]);
}
