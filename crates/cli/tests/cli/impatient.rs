//! An operator who stops or wipes each machine of a drawn network as soon as a gate allows it.
//!
//! `IMPATIENT_SEED=N` draws another network, of up to 31 validators and 40 followers.

use std::{
    env,
    time::{Duration, Instant},
};

use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    fleet::{Fleet, home},
    load::Load,
    shell::eventually,
};

/// By then the nodes with a short history have ceased to serve the first blocks.
const OLD_CHAIN: u64 = 80;

struct Drawn {
    fleet: Fleet,
    honest: Vec<u16>,
    keepers: Vec<u16>,
    newcomer: Option<u16>,
}

fn draw(dice: &mut StdRng, most_validators: u16, most_followers: u16) -> Drawn {
    let mut size =
        |least: u16, most| dice.random_range(least..=most).min(dice.random_range(least..=most));
    let (validators, followers) = (size(4, most_validators), size(2, most_followers));
    let flags = "--accounts 5000 --history-blocks 10 --epoch-blocks 10 --memory-mb 64";
    let mut fleet = Fleet::new(validators, followers, flags);
    let liars = if dice.random_bool(0.7) { (validators - 1) / 3 } else { 0 };
    fleet.flags.extend((0..liars).map(|node| (node, "--misbehave false_copies,missing")));
    let honest = Vec::from_iter(liars..validators + followers);
    let keepers = Vec::from_iter(honest.sample(dice, 3).copied());
    for &keeper in &keepers {
        fleet.set(keeper, "history_blocks", None);
        let mut alias = || fleet.alias(keeper, Duration::from_millis(dice.random_range(0..40)));
        if keeper >= validators {
            fleet.set(keeper, "advertise", Some(&format!("\"{}\"", alias())));
        }
        let second = format!("[\"{}\"]", alias());
        fleet.set(*keepers.choose(dice).unwrap(), "peers", Some(&second));
    }
    fleet.name_keepers(&keepers);
    let newcomer = dice.random_bool(0.5).then_some(validators);
    eprintln!(
        "{validators} validators, {liars} liars, {followers} followers, keepers {keepers:?}, \
         newcomer {newcomer:?}"
    );
    Drawn { fleet, honest, keepers, newcomer }
}

/// Returns once the `last` machine is ready, or the `next` is safe to wipe.
fn await_either_gate(fleet: &Fleet, last: Option<u16>, next: u16) -> &'static str {
    let wait = format!("wait --for safe-to-wipe --home {}", home(next));
    let (mut wait, mut is_ready) = (fleet.shell.start(&wait, "wait.log"), false);
    eventually(|| {
        is_ready = last.is_some_and(|node| fleet.shell.get(node, "/health/ready").0 == 200);
        is_ready || !wait.is_running()
    });
    assert!(is_ready || wait.wait().success());
    if is_ready { "ready" } else { "safe-to-wipe" }
}

#[test]
fn an_impatient_operator_loses_nothing_and_every_replacement_ends() {
    let seed = env::var("IMPATIENT_SEED").ok().map(|seed| seed.parse().unwrap());
    let mut dice = StdRng::seed_from_u64(seed.unwrap_or(1));
    let (most_validators, most_followers) = if seed.is_some() { (31, 40) } else { (5, 3) };
    let Drawn { mut fleet, honest, keepers, newcomer } =
        draw(&mut dice, most_validators, most_followers);
    fleet.start(0..=*honest.last().unwrap());
    let load = Load::start(&fleet.shell, honest[0], 2);
    let age = if seed.is_some() && dice.random() { OLD_CHAIN } else { 15 };
    honest.iter().for_each(|node| fleet.wait(*node, &format!("--for durable --height {age}")));

    // With so short a history a node can always be wiped, so the first turn is of that gate alone.
    let mut others = honest.clone();
    others.retain(|node| !keepers.contains(node));
    others.shuffle(&mut dice);
    others.truncate(4);
    let mut turns = [others, keepers.clone()].concat();
    turns[1..].shuffle(&mut dice);
    let (change_at, mut last) = (dice.random_range(0..turns.len()), None);
    for (turn, &node) in turns.iter().enumerate() {
        let began = Instant::now();
        let gate = await_either_gate(&fleet, last, node);
        eprintln!("node {node} is wiped by {gate} after {:.1?}", began.elapsed());
        fleet.wipe(node);
        last = Some(node);
        if turn == change_at {
            fleet.await_ready(node);
            newcomer.into_iter().for_each(|node| drop(fleet.shell.ok(&fleet.addition_of(node))));
            let stopped = newcomer.unwrap_or(honest[0]);
            fleet.wait(stopped, "--for safe-to-stop");
            fleet.stop(stopped);
            let witness = *honest.iter().find(|node| **node != stopped).unwrap();
            fleet.wait(witness, &format!("--height {}", fleet.height(witness) + 3));
            fleet.start([stopped]);
            last = Some(stopped);
        }
    }

    drop(load);
    turns.iter().for_each(|node| fleet.await_ready(*node));
    let top = fleet.height(keepers[0]);
    for &node in &honest {
        fleet.wait(node, &format!("--for durable --height {top}"));
        // The first is proven only by all above it.
        eventually(|| fleet.shell.get(node, "/v1/headers/1").0 == 200);
    }
    for keeper in keepers {
        let lost = Vec::from_iter((1..=top).filter(|height| !fleet.serves(keeper, *height)));
        assert!(lost.is_empty(), "node {keeper} lacks {lost:?}");
    }
}
