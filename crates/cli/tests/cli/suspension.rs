//! A machine that wakes from suspension before its link does.

use std::{
    fs::File,
    thread,
    time::{Duration, Instant},
};

use kestrel_client::{AccountQuery, Address, Client, ClockReading, ErrorCode};
use kestrel_ledger::unix_ms;
use rustix::process::Signal;
use tokio::{runtime::Runtime, task::JoinSet};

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

/// Pauses the follower so that its steady clocks miss it, and calls `ask` as soon as it has woken without peers.
fn after_hidden_pauses(times: usize, is_wall_clock_set: bool, ask: impl Fn(&Shell)) {
    let (shell, node) = wake_after(0, "");
    let hidden = File::create(shell.path("hidden")).unwrap();
    if !is_wall_clock_set {
        shell.write("unset", "");
    }
    for _ in 0..times {
        let validators = start_validators(&shell);
        shell.await_status("net/node0", |it| it["voting"] == true);
        eventually(|| shell.get(4, QUERY).0 == 200);
        node.signal(Signal::STOP);
        let paused = Instant::now();
        thread::sleep(Duration::from_millis(9500));
        drop(validators);
        hidden.set_len(hidden.metadata().unwrap().len() + paused.elapsed().as_secs()).unwrap();
        node.signal(Signal::CONT);
        ask(&shell);
    }
}

fn assert_refuses_a_bare_query(shell: &Shell) {
    assert_eq!(shell.get(4, QUERY).0, 503, "it answers as if no time had passed");
}

#[test]
fn a_node_refuses_after_a_pause_that_only_its_wall_clock_shows() {
    after_hidden_pauses(1, true, assert_refuses_a_bare_query);
}

#[test]
fn a_node_refuses_after_a_pause_that_only_its_clients_clock_shows() {
    after_hidden_pauses(1, false, |shell| {
        let (client, anyone) = (Client::new(&shell.api(4)).unwrap(), Address([7; 32]));
        let multiplexed = client.clone().with_http2_queries().unwrap();
        let codes = Runtime::new().unwrap().block_on(async {
            let query = AccountQuery::default();
            let (set, one, other, fate) = tokio::join!(
                client.validators(),
                client.account(&anyone, query),
                multiplexed.account(&anyone, query),
                client.transfer(&kestrel_ledger::TransferId([7; 32])),
            );
            [set.err(), one.err(), other.err(), fate.err()].map(|it| it?.code())
        });
        assert_eq!(codes, [Some(ErrorCode::NotYetAvailable); 4]);
    });
}

/// Expected to fail: see `docs/known-issues.md`. On a busy machine the lease may run out anyway, so it is tried again.
#[test]
#[should_panic(expected = "it answers as if no time had passed")]
fn a_node_refuses_after_a_pause_that_no_clock_shows() {
    after_hidden_pauses(10, false, assert_refuses_a_bare_query);
}

/// They are more than a poll has places for.
#[test]
fn clients_with_wrong_clocks_are_all_answered() {
    let shell = Shell::with_testnet("");
    let _validators = start_validators(&shell);
    shell.await_status("net/node0", |it| it["ready"] == true);
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let url = format!("{}/v1/accounts/{}", shell.api(0), Address([7; 32]));
    let times = [0, unix_ms() + 3_600_000, u64::MAX];
    let statuses = |http: &reqwest::Client| {
        let ask = |nth: usize| {
            let reading = ClockReading { unix_ms: times[nth % 3], clock: None };
            let request = http.get(&url).header("accept", reading.to_string());
            async { request.send().await.unwrap().status().as_u16() }
        };
        JoinSet::from_iter((0..450).map(ask)).join_all()
    };
    // A busy machine can put the node out of touch.
    let runtime = Runtime::new().unwrap();
    eventually(|| runtime.block_on(async { statuses(&http).await }) == [200; 450]);
}
