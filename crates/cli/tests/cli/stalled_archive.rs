//! Crashes of nodes whose archive has yet to write a block that they know to be final.

use std::{thread, time::Duration};

use rustix::process::Signal;

use crate::{
    shell::{Running, Shell, eventually},
    slow_disk::preload,
};

const STALLED: &str = include_str!("stalled_archive.c");

fn home(node: u16) -> String {
    format!("net/node{node}")
}

/// Kills the nodes once their files show all that they would do without the archive. On a machine that is too
/// busy for that, a test proves less, and still passes.
fn crash(nodes: impl IntoIterator<Item = Running>) {
    thread::sleep(Duration::from_secs(3));
    let nodes = Vec::from_iter(nodes);
    nodes.iter().for_each(|node| node.signal(Signal::KILL));
    nodes.into_iter().for_each(|node| _ = node.wait());
}

#[test]
fn founders_that_crash_with_the_state_of_the_first_block_and_no_block_go_on() {
    let mut shell = Shell::with_testnet("");
    preload(&mut shell, STALLED);
    let nodes = [0, 1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    shell.variables.clear();
    eventually(|| shell.path("stalled").exists());
    crash(nodes);

    let _nodes = [0, 1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    shell.await_status(&home(0), |status| status["height"].as_u64() > Some(4));
}

/// It could not vote for that block again, since that takes the state before it.
#[test]
fn a_node_does_not_jump_to_a_block_that_a_crash_can_take_from_it() {
    let mut shell = Shell::with_testnet("--blank 1");
    let others = [0, 1, 2].map(|node| shell.start_node(&home(node), ""));
    shell.await_status(&home(0), |status| status["height"].as_u64() > Some(1));
    preload(&mut shell, STALLED);
    let joiner = shell.start_node(&home(3), "");
    shell.variables.clear();
    eventually(|| shell.path("stalled").exists());
    crash([joiner]);
    let log = shell.read("net/node3.log");
    let is_past_genesis = |line: &str| line.contains("jumping") && !line.contains("to=0");
    assert!(!log.lines().any(is_past_genesis), "the state is ahead of the archive:\n{log}");

    let _joiner = shell.start_node(&home(3), "");
    shell.await_status(&home(3), |it| it["complete"] == true && it["height"].as_u64() > Some(1));
    drop(others);
}
