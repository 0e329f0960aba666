//! A machine that wakes from suspension before its link does.

use std::fs::File;

use rustix::process::Signal;

use crate::{
    shell::{Running, Shell, eventually},
    slow_disk::start_with,
};

const QUERY: &str = "/v1/validators";

fn start_validators(shell: &Shell) -> [Running; 3] {
    [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""))
}

/// The follower, node 4, was current until it slept, and now has no peers.
fn wake_after(seconds: u64, flags: &str) -> (Shell, Running) {
    let mut shell = Shell::with_testnet(&format!("--followers 1 {flags}"));
    let validators = start_validators(&shell);
    let node = start_with(&mut shell, include_str!("suspension.c"), "net/node4", "");
    shell.await_status("net/node4", |it| it["ready"] == true && it["height"].as_u64() > Some(1));
    validators.into_iter().for_each(|it| _ = it.stop(Signal::KILL));
    File::create(shell.path("slept")).unwrap().set_len(seconds).unwrap();
    (shell, node)
}

#[test]
fn a_node_that_wakes_refuses_until_it_has_polled_again() {
    let (shell, _node) = wake_after(20, "");
    assert_eq!(shell.get(4, QUERY).0, 503);
    let _validators = start_validators(&shell);
    eventually(|| shell.get(4, QUERY).0 == 200);
}

#[test]
fn a_node_that_has_slept_through_the_trusting_period_ends() {
    let (shell, node) = wake_after(2 * 86_400, "--trusting-period 1d");
    assert_eq!(node.wait().code(), Some(1));
    assert!(shell.read("net/node4.log").contains("the chain's trusting period is"));
}
