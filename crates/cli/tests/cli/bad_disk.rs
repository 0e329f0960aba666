//! A node whose disk fails repairs its data, stops, or says that it has fallen behind.

use rustix::io::Errno;
use serde_json::Value;

use crate::{
    load::Load,
    shell::{Running, Shell, eventually},
    slow_disk::{Gate, start_gated},
};

const HOME: &str = "net/node0";

/// Four validators under load. The disk of node 0 has not failed yet.
fn network() -> (Shell, Running, [Running; 3], Load) {
    let mut shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!("testnet net --validators 4 --accounts 50000 --base-port {port}"));
    let node = start_gated(&mut shell, HOME, "");
    let peers = [1, 2, 3].map(|n| shell.start_node(&format!("net/node{n}"), ""));
    let load = Load::start(&shell, 1, 150);
    shell.await_status(HOME, |status| is_on_duty(status) && status["height"].as_u64() > Some(0));
    (shell, node, peers, load)
}

fn is_on_duty(status: &Value) -> bool {
    status["voting"] == true && status["ready"] == true
}

fn fail_with(shell: &Shell, errno: Errno) {
    shell.write("errno", errno.raw_os_error().to_string());
}

/// Returns the node's log, once it has fetched what the sector held.
fn lose_a_sector_to(errno: Errno) -> String {
    let (shell, _node, _peers, _load) = network();
    fail_with(&shell, errno);
    shell.await_status(HOME, |status| status["fill_bytes"] != 0 || status["complete"] == false);
    let tip = shell.get(1, "/v1/status").1["height"].as_u64().unwrap();
    shell.await_status(HOME, |status| {
        is_on_duty(status) && status["complete"] == true && status["height"].as_u64() > Some(tip)
    });
    eventually(|| shell.read("net/node0.log").contains("damaged"));
    shell.read("net/node0.log")
}

#[test]
fn a_sector_with_a_medium_error_is_fetched_again() {
    lose_a_sector_to(Errno::NODATA);
}

#[test]
fn any_other_error_that_lasts_counts_as_damage_and_the_log_names_the_file() {
    let log = lose_a_sector_to(Errno::TIMEDOUT);
    assert!(log.lines().any(|line| line.contains("damaged") && line.contains(".run")), "{log}");
}

/// It can take its blocks' paths from peers for a while. It must never stand still in silence.
#[test]
fn a_node_whose_reads_hang_follows_the_chain_or_says_that_it_does_not() {
    let (shell, _node, _peers, _load) = network();
    let gate = Gate::on_reads(&shell);
    let status = |node| shell.get(node, "/v1/status").1;
    let goal = status(1)["height"].as_u64().unwrap() + 20;
    eventually(|| {
        let status = status(0);
        let says_so = status["voting"] == false && status["ready"] == false;
        status["height"].as_u64() > Some(goal) || (status["behind_ms"].is_u64() && says_so)
    });
    drop(gate);
    shell.await_status(HOME, |status| is_on_duty(status) && status["behind_ms"].is_null());
}

#[test]
fn a_node_whose_writes_hang_says_that_it_does_not_follow_the_chain() {
    let (shell, _node, _peers, _load) = network();
    let gate = Gate::on_writes(&shell);
    let status = || shell.get(0, "/v1/status").1;
    eventually(|| status()["behind_ms"].is_u64());
    assert_eq!((&status()["voting"], &status()["ready"]), (&false.into(), &false.into()));
    let (code, refusal) = shell.get(0, "/health/ready");
    assert!(code == 503 && refusal.to_string().contains("has not followed"), "{refusal}");
    drop(gate);
    shell.await_status(HOME, |status| is_on_duty(status) && status["behind_ms"].is_null());
}
