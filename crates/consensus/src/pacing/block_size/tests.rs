//! The cases that any rule for a block's size must meet, in [the model](super::model).

use super::{
    BlockSize,
    model::{Chain, Lie, Machine, Rule, TIMING, View, quorum_of, slowness_of},
    rivals::{BestOfFour, Both, Held, LimitAlone, Reports},
};

impl Rule for BlockSize {
    fn limit(&self, _: &[Machine], _: usize, _: f64) -> usize {
        self.limit()
    }

    fn learn(&mut self, chain: &[Machine], view: &View) {
        let up = chain.iter().filter(|it| !it.is_down).count();
        self.record(view.transfers, view.took, up > quorum_of(chain.len()));
    }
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
        vec![at_least("of the absent", lying / absent, 0.95)]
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

macro_rules! cases {
    ($($name:ident: $case:expr,)*) => {
        const CASES: &[(&str, fn(Trial) -> Vec<Check>)] = &[$((stringify!($name), $case)),*];
        $(#[test]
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
    so_does_one_that_stalls_at_random: |it| {
        let mut checks = Trial::settled(it.needing(300, starved(0.8)), 5400.0, 0.1);
        checks[0].2 = 0.6..=f64::INFINITY;
        checks
    },
    so_does_one_of_the_last_release: |it| {
        Trial::settled(it.needing(7, |it| { starved(0.3)(it); it.is_old = true }), 5400.0, 0.01)
    },
    so_does_a_joiner_on_a_thin_link: |it| Trial::settled(it.needing(4, thin_joiner), 2500.0, 0.01),
    so_does_a_complete_validator_on_a_thin_link: |it| Trial::settled(it.needing(31, |it| it.link = 1.0 / 4000.0), 4000.0, 0.01),
    a_quorum_that_takes_5_ms_a_transfer_does_not_halt: |it| {
        let mut chain = it.needing(31, |it| it.slowness = slowness_of(200.0));
        chain.waiting = ENDLESS;
        chain.run(40);
        vec![at_most("failed", chain.run(200).failed as f64, 0.0)]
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
        vec![at_most("gap", chain.run(40).longest_gap, 18.0)]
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
    liars_that_ask_for_small_blocks_gain_nothing: |it| it.among(Lie::Asks, 40_000.0, false),
    nor_do_those_that_boast_and_vote_late: |it| it.among(Lie::Boasts, 40_000.0, false),
    nor_do_they_beside_a_starved_machine: |it| it.among(Lie::Boasts, 40_000.0, true),
    nor_do_their_quick_empty_blocks_there: |it| it.among(Lie::Idles, 40_000.0, true),
    nor_do_their_late_blocks: |it| it.among(Lie::Dawdles, 80_000.0, false),
    nor_do_their_failed_blocks: |it| it.among(Lie::Fails, 80_000.0, false),
    nor_do_their_late_blocks_beside_a_starved_machine: |it| it.among(Lie::Dawdles, 40_000.0, true),
    nor_do_their_failed_blocks_beside_a_starved_machine: |it| it.among(Lie::Fails, 40_000.0, true),
}

#[test]
#[ignore = "it prints a table, and asserts nothing"]
fn compare_the_rules() {
    let rules: [(_, fn() -> Box<dyn Rule>); 6] = [
        ("limit alone", || Box::new(LimitAlone)),
        ("held", || Box::new(Held::new())),
        ("best of four", || Box::new(BestOfFour::new())),
        ("reports", || Box::new(Reports::new())),
        ("steps", || Box::new(BlockSize::new(TIMING))),
        ("both", || Box::new(Both(Reports::new(), BlockSize::new(TIMING)))),
    ];
    println!("| | {} |", rules.map(|it| it.0).join(" | "));
    for (name, case) in CASES {
        let cell = |(_, rule)| {
            let runs = Vec::from_iter((100..110).map(|seed| case(Trial(rule, seed))));
            let figure = |index: usize| {
                let mean = runs.iter().map(|it| it[index].1).sum::<f64>() / runs.len() as f64;
                let missed = runs.iter().filter(|it| !it[index].2.contains(&it[index].1)).count();
                let digits = if mean > 99.0 { 0 } else { 2 };
                format!(
                    "{mean:.digits$}{}",
                    if missed > 0 { format!("({missed})") } else { String::new() }
                )
            };
            Vec::from_iter((0..runs[0].len()).map(figure)).join(" ")
        };
        println!("| {name} | {} |", rules.map(cell).join(" | "));
    }
}
