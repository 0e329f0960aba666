//! Random interleavings of witnesses, fill, forks, jumps, pruning and faults, against a model.
//!
//! The model knows which nodes the store has been shown. After every step the store must hold at
//! least those of them that hang from its head, give nothing but the truth, and say rightly what
//! it lacks. At the end it must complete, and shrink to the size that its window needs.
//!
//! `STORE_SEEDS=100..200` runs other seeds, and replays a failure.

#![allow(clippy::unwrap_used)]

mod chain;
mod reference;
mod world;

use world::{Faults, World};

fn run_one(seed: u64, faults: Faults) {
    let mut world = World::new(seed, faults);
    (0..120).for_each(|_| world.step());
    world.settle();
}

fn run(faults: Faults) {
    let seeds = std::env::var("STORE_SEEDS").unwrap_or_else(|_| "0..12".into());
    let (first, end) = seeds.split_once("..").expect("STORE_SEEDS is FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let run = std::panic::catch_unwind(|| run_one(seed, faults));
        assert!(run.is_ok(), "replay with STORE_SEEDS={seed}..{}", seed + 1);
    }
}

#[test]
fn nothing_shown_is_lost_and_no_garbage_stays() {
    run(Faults::default());
}

#[test]
fn a_crash_at_any_write_leaves_a_version_it_once_had() {
    run(Faults { crashes: true, ..Faults::default() });
}

#[test]
fn a_full_disk_is_an_error_that_loses_nothing() {
    run(Faults { full_disk: true, ..Faults::default() });
}

#[test]
fn flipped_bits_are_never_served_and_are_refilled() {
    run(Faults { rot: true, ..Faults::default() });
}

#[test]
fn all_faults_together() {
    run(Faults { crashes: true, full_disk: true, rot: true, restarts: false, jumps: false });
}

#[test]
fn restarts_with_other_settings_that_crash_or_take_steps_lose_nothing() {
    run(Faults { crashes: true, full_disk: true, rot: false, restarts: true, jumps: false });
}

#[test]
fn restarts_with_other_settings_on_a_rotting_disk_give_nothing_wrong() {
    run(Faults { crashes: true, full_disk: true, rot: true, restarts: true, jumps: false });
}

#[test]
fn a_jump_costs_no_piece_whatever_crashes_or_fills_the_disk() {
    run(Faults { crashes: true, full_disk: true, rot: false, restarts: true, jumps: true });
}

#[test]
fn frequent_jumps_on_a_rotting_disk_give_nothing_wrong() {
    run(Faults { crashes: true, full_disk: true, rot: true, restarts: true, jumps: true });
}

/// A start with a short window deleted a file that a later start with a long one needed.
#[test]
fn old_versions_stay_whole_when_the_window_shrinks_and_grows() {
    run_one(
        3141,
        Faults { crashes: true, full_disk: true, rot: false, restarts: true, jumps: false },
    );
}

/// After a write that found no room, a jump listed a segment twice, and it was deleted while in use.
#[test]
fn a_jump_takes_over_the_segment_that_a_failed_write_left_empty() {
    run_one(
        195,
        Faults { crashes: true, full_disk: true, rot: false, restarts: true, jumps: true },
    );
}
