//! A machine that wakes from suspension before its link does.

use std::{
    fs::File,
    thread,
    time::{Duration, Instant},
};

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

/// Its peers renew them at once, so it is suspended again and again until a status shows the gap.
#[test]
fn a_validator_that_wakes_counts_on_none_of_its_leases() {
    let mut shell = Shell::with_testnet("");
    let _others = start_validators(&shell);
    let _node = start_with(&mut shell, include_str!("suspension.c"), "net/node3", "");
    shell.await_status("net/node3", |it| it["voting"] == true);
    let slept = File::create(shell.path("slept")).unwrap();
    thread::scope(|scope| {
        let watch = scope.spawn(|| shell.await_status("net/node3", |it| it["voting"] == false));
        for times in (1..).take_while(|_| !watch.is_finished()) {
            slept.set_len(6 * times).unwrap();
            thread::sleep(Duration::from_millis(20));
        }
    });
    shell.await_status("net/node3", |it| it["voting"] == true);
}

/// Expected to fail: see `docs/known-issues.md`. On a busy machine the lease may run out anyway, so it is tried again.
#[test]
#[should_panic(expected = "it answers as if no time had passed")]
fn a_node_refuses_after_a_pause_that_no_clock_shows() {
    let (shell, node) = wake_after(0, "");
    let hidden = File::create(shell.path("hidden")).unwrap();
    for _ in 1..=10 {
        let validators = start_validators(&shell);
        shell.await_status("net/node0", |it| it["voting"] == true);
        eventually(|| shell.get(4, QUERY).0 == 200);
        node.signal(Signal::STOP);
        let paused = Instant::now();
        thread::sleep(Duration::from_millis(9500));
        drop(validators);
        hidden.set_len(hidden.metadata().unwrap().len() + paused.elapsed().as_secs()).unwrap();
        node.signal(Signal::CONT);
        assert_eq!(shell.get(4, QUERY).0, 503, "it answers as if no time had passed");
    }
}
