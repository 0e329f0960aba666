//! An operator wipes a machine whenever a gate allows it, beside rot, hangs, failed reads, a liar and declared losses.
//! Nothing may be lost, and each gate must open once the faults have ended.

mod world;

use std::time::Duration;

use kestrel_gates::{
    Reliance, StateOrigin,
    copies::{LastReading, Set, without},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use self::world::{Disk, Node, STATE, Stored, TOP, World, items};

const SEEDS: u64 = 400;
const WIPES: usize = 8;
/// Hangs and failed reads end after so many seconds of a wait.
const FAULTS_LAST: u32 = 40;
const PATIENCE: u32 = 1000;

fn draw(seed: u64) -> World {
    let (mut rng, now) = (ChaCha8Rng::seed_from_u64(seed), Instant::now());
    let validators = if rng.random_ratio(1, 4) { 7 } else { 4 };
    let count = validators + rng.random_range(0..3);
    let (has_a_liar, has_one_without_fill) = (rng.random_ratio(1, 3), rng.random());
    let node = |index| {
        let lies = index == 0 && has_a_liar;
        let is_off = index == 1 && has_one_without_fill || index == validators + 1;
        Node {
            disk: [if lies { Stored::Absent } else { Stored::Sound }; _],
            confirmed: Set::from([0..=TOP]),
            read: LastReading::Never,
            reliance: Reliance::inherited(now),
            fetches: !lies && !is_off,
            hangs: false,
            lies,
        }
    };
    let mut archive: Disk = [Stored::Sound; _];
    archive[STATE as usize] = Stored::Absent;
    let mut world = World {
        nodes: (0..count).map(node).collect(),
        validators,
        archives: vec![archive; rng.random_range(0..4_usize).saturating_sub(1)],
        keeper: rng.random_range(3..count.min(validators + 1)),
        declared_lost: Set::from_iter(rng.random_ratio(1, 3).then_some(1..=3)),
        now,
        rng,
    };
    (0..count).for_each(|node| _ = world.report(node));
    world
}

/// Rot takes most copies of an `item`, but never the last. No gate can guard against rot that comes after its reading,
/// so it comes before a wait.
fn add_faults(world: &mut World, awaited: usize, item: u64) {
    let mut rng = ChaCha8Rng::from_rng(&mut world.rng);
    let mut copies = Vec::from_iter(world.disks().map(|disk| &mut disk[item as usize]));
    copies.retain(|it| **it == Stored::Sound);
    if !copies.is_empty() {
        copies.swap_remove(rng.random_range(0..copies.len()));
    }
    copies.into_iter().filter(|_| rng.random_ratio(5, 6)).for_each(|it| *it = Stored::Rotten);
    for (index, node) in world.nodes.iter_mut().enumerate() {
        node.hangs = index != awaited && rng.random_ratio(1, 10);
    }
    world.now += Duration::from_millis(1);
}

fn end_faults(world: &mut World) {
    world.nodes.iter_mut().for_each(|node| node.hangs = false);
    let hidden = world.disks().flatten();
    hidden
        .filter(|it| matches!(it, Stored::Unreadable | Stored::Unmounted))
        .for_each(|it| *it = Stored::Sound);
}

/// Returns once the gate `passes`, or says that it has stayed shut.
fn wait(world: &mut World, mut passes: impl FnMut(&mut World) -> bool) -> bool {
    (0..PATIENCE).any(|second| {
        if second == FAULTS_LAST {
            end_faults(world);
        }
        passes(world) || (world.step(), false).1
    })
}

/// The disk is one that the operator has found bad, and may have more than it shows.
fn wait_until_safe_to_wipe(world: &mut World, node: usize) -> bool {
    let item = world.rng.random_range(0..=TOP);
    add_faults(world, node, item);
    let hidden =
        [Stored::Sound, Stored::Unreadable, Stored::Unmounted][world.rng.random_range(0..3)];
    let blocks = world.nodes[node].disk.iter_mut().skip(1);
    blocks.filter(|it| **it == Stored::Sound).for_each(|it| *it = hidden);
    let (since, mut read) = (world.now, None);
    wait(world, |world| {
        if world.rng.random_ratio(1, 10) {
            read = Some(world.read_back(node));
        }
        world.is_safe_to_wipe(node, since, read.clone())
    })
}

fn wait_until_ready(world: &mut World, node: usize) -> bool {
    wait(world, |world| {
        let is_ready = world.report(node).ready().is_ok();
        if !is_ready && world.rng.random_ratio(1, 10) {
            let read = world.read_back(node);
            world.nodes[node].reliance.count_archives(read);
        }
        is_ready
    })
}

/// The node that has passed its `gate` is the one to go, or else the one that was replaced last.
fn wipe(world: &mut World, node: usize, gate: usize, seed: u64) {
    let (offered, before) = (world.offers(gate).all(), world.existing());
    let shown = &offered | &items(&world.nodes[gate].disk, |it| it == Stored::Sound);
    let given_up = without(world.declared_lost.clone(), &shown);
    let (disk, confirmed) = ([Stored::Absent; _], Set::new());
    let reliance = Reliance::of_a_new_disk(0, StateOrigin::Empty, world.now);
    let old = &mut world.nodes[node];
    *old = Node { disk, confirmed, reliance, read: LastReading::Never, ..*old };
    let lost = without(without(before, &world.existing()), &given_up);
    assert!(
        lost.is_empty(),
        "seed {seed}: the wipe of node {node} has taken the last copy of {lost:?}"
    );
    end_faults(world);
}

/// Some machines start from another's snapshot, with all its rot.
fn may_start_from_a_snapshot(world: &mut World, node: usize) {
    let source = world.rng.random_range(0..3 * world.nodes.len());
    if let Some(disk) = world.nodes.get(source).map(|it| it.disk) {
        world.nodes[node].disk = disk;
        world.nodes[node].reliance = Reliance::of_a_new_disk(TOP, StateOrigin::Copied, world.now);
    }
}

/// A node that was ready fetches all that it can, and loses the state. It is then waited for again.
fn lose_the_state(world: &mut World, node: usize) {
    end_faults(world);
    for _ in 0..60 {
        world.step();
        world.report(node);
    }
    let before = world.existing();
    let state = std::mem::replace(&mut world.nodes[node].disk[STATE as usize], Stored::Absent);
    if state != Stored::Sound || world.existing() != before {
        world.nodes[node].disk[STATE as usize] = state;
    } else {
        add_faults(world, node, STATE);
    }
}

fn restart(world: &mut World, node: usize) {
    let node = &mut world.nodes[node];
    (node.confirmed, node.read) = (Set::new(), LastReading::Never);
    node.reliance = node.reliance.clone().resumed(TOP, StateOrigin::Kept);
}

fn follow_the_runbook(seed: u64) {
    let world = &mut draw(seed);
    let mut last_ready = None;
    for _ in 0..WIPES {
        let node = world.rng.random_range(1..world.nodes.len());
        match last_ready.filter(|last| *last != node && world.rng.random_ratio(2, 3)) {
            Some(last) => wipe(world, node, last, seed),
            // Only its own archives could stand in for a keeper, and it has none.
            None if node == world.keeper && !world.archives.is_empty() => continue,
            None => {
                assert!(wait_until_safe_to_wipe(world, node), "seed {seed}: never safe to wipe");
                wipe(world, node, node, seed);
            }
        }
        let item = world.rng.random_range(0..=TOP);
        add_faults(world, node, item);
        may_start_from_a_snapshot(world, node);
        assert!(wait_until_ready(world, node), "seed {seed}: never ready");
        if world.rng.random_ratio(1, 4) {
            lose_the_state(world, node);
            assert!(wait_until_ready(world, node), "seed {seed}: never ready again");
        }

        let before = world.report(node).unread;
        restart(world, node);
        assert_eq!(world.report(node).unread, before, "seed {seed}: a restart has cost a reading");
        last_ready = Some(node);
    }
}

#[test]
fn whoever_follows_the_gates_loses_nothing_and_is_never_stuck() {
    (0..SEEDS).for_each(follow_the_runbook);
}
