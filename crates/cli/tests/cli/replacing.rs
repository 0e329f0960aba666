//! Stopping and replacing machines, and the figures that say when that is safe.

use std::{fs, io, io::Write, process::Stdio, time::Instant};

use rustix::{
    fs::{OFlags, fcntl_setfl},
    process::Signal,
};

use crate::{
    runbook::await_margin,
    shell::{Running, Shell, eventually},
};

fn home(node: usize) -> String {
    format!("net/node{node}")
}

fn wipe(shell: &Shell, node: usize, process: Running, flags: &str) -> Running {
    assert!(process.stop(Signal::TERM).success());
    fs::remove_dir_all(shell.path(&format!("{}/data", home(node)))).unwrap();
    shell.start_node(&home(node), flags)
}

#[test]
fn validators_that_are_wiped_in_turn_each_once_the_last_votes_become_complete_again() {
    let shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!("testnet net --validators 4 --accounts 100000 --base-port {port}"));
    let mut nodes = Vec::from_iter((0..4).map(|node| shell.start_node(&home(node), "")));
    shell.await_status("net/node0", |status| status["complete_validators"] == 4);
    // The fill is off in place of one that takes minutes. The third finds only one complete validator.
    for (node, flags) in ["--fill off", "--fill off", "", "--fill off"].into_iter().enumerate() {
        let process = wipe(&shell, node, nodes.remove(0), flags);
        nodes.push(process);
        shell.await_status(&home(node), |it| it["voting"] == true && it["first_vote"].is_null());
        let status = shell.get(node as u16, "/v1/status").1;
        assert_eq!(status["complete"], node == 2, "node {node} at its first vote");
    }
    nodes.drain(..).for_each(|node| assert!(node.stop(Signal::TERM).success()));
    let _nodes = [0, 1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    shell.await_status("net/node0", |it| it["complete"] == true || it["state_unavailable"] == true);
    assert_eq!(shell.get(0, "/v1/status").1["complete"], true, "the state is lost");
}

#[test]
fn wait_ends_once_its_condition_holds_and_otherwise_gives_the_reason() {
    let shell = Shell::with_testnet("--blank 2");
    let wait = |node, goal: &str| format!("wait --home {} {goal}", home(node));
    shell.fails(&wait(0, "--for voting --timeout 1s"), "no answer from");
    let full = [0, 1].map(|node| shell.start_node(&home(node), ""));
    let [second, third] = [2, 3].map(|node| shell.start_node(&home(node), "--fill off"));
    for goal in ["--for voting", "--for complete --height 3", "--for durable", "--for safe-to-stop"]
    {
        shell.ok(&wait(0, &format!("{goal} --timeout 2m")));
    }
    eventually(|| shell.get(0, "/health/durable").0 == 200);
    let scarce = "its fill is off, it holds";
    eventually(|| shell.text(2, "GET", "/health/ready").1.contains(scarce));
    assert_eq!(shell.get(2, "/health/durable").0, 503);
    shell.fails(&wait(2, "--for complete --timeout 0s"), "% of the state");
    shell.fails(&wait(0, "--height 99999 --timeout 0s"), "its state is at height");
    shell.fails(&wait(0, "--for safe-to-wipe --timeout 0s"), "only 1 other validators hold");

    drop(second);
    await_margin(&shell, [0], 0);
    shell.fails(&wait(0, "--for safe-to-stop --timeout 0s"), "the margin is 0");
    let _rest = (full, third, shell.start_node(&home(2), ""));
    shell.ok(&wait(0, "--for safe-to-wipe --timeout 2m"));
    eventually(|| shell.get(3, "/health/ready").0 == 200);
}

/// It closes no connection, so the others notice only its silence.
#[test]
fn no_validator_is_safe_to_stop_just_after_another_has_been_switched_off() {
    let shell = Shell::with_testnet("");
    let nodes = [0, 1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    await_margin(&shell, 0..3, 1);
    let began = Instant::now();
    shell.ok("wait --for safe-to-stop --timeout 2m --home net/node0");
    assert!(began.elapsed().as_secs() >= 10, "silence can take that long to show");
    nodes[3].signal(Signal::STOP);
    let wait = |node| format!("wait --for safe-to-stop --timeout 0s --home {}", home(node));
    let waits = [0, 1, 2].map(|node| shell.start(&wait(node), &format!("wait{node}.log")));
    assert_eq!(waits.map(|it| it.wait().code()), [Some(1); 3]);
}

/// It listens on another port than the set names, and so can only call out.
#[test]
fn a_validator_that_cannot_be_called_is_warned_and_left_out_of_the_margin_and_the_copies() {
    let shell = Shell::with_testnet("--followers 1");
    let config = shell.read("net/node3/config.toml");
    let listens = |offset| format!("state = \"127.0.0.1:{}\"", shell.base_port + offset);
    assert!(config.contains(&listens(11)), "{config}");
    shell.write("net/node3/config.toml", config.replace(&listens(11), &listens(20)));
    let _others = [0, 1, 2, 4].map(|node| shell.start_node(&home(node), ""));
    let hidden = shell.start_node(&home(3), "");
    shell.await_status(&home(3), |it| {
        it["voting"] == true && it["host_warnings"].to_string().contains("closed_state_port")
    });
    for (node, copies) in [(0, 2), (4, 3)] {
        shell.await_status(&home(node), |it| {
            it["quorum_margin"] == 0 && it["other_copies"] == copies
        });
    }
    assert!(shell.ok("validator list --home net/node0").contains("STATE PORT CLOSED"));

    drop(hidden);
    shell.write("net/node3/config.toml", config);
    let _open = shell.start_node(&home(3), "");
    await_margin(&shell, 0..5, 1);
}

#[test]
fn a_validator_whose_log_is_not_read_votes_answers_and_stops() {
    let shell = Shell::with_testnet("");
    let (_unread, mut log) = io::pipe().unwrap();
    fcntl_setfl(&log, OFlags::NONBLOCK).unwrap();
    while log.write(b"x").is_ok() {}
    fcntl_setfl(&log, OFlags::empty()).unwrap();
    let start = |line| shell.start_with_stderr(line, Stdio::from(log.try_clone().unwrap()));

    // The chain needs its vote.
    let _others = [0, 1].map(|node| shell.start_node(&home(node), ""));
    let node = start("run --home net/node2");
    shell.ok("wait --for voting --height 3 --timeout 2m --home net/node2");
    assert_eq!(start("run --home net/node2").wait().code(), Some(1), "its home is in use");
    assert!(node.stop(Signal::TERM).success());
}

#[test]
fn one_of_the_last_copies_of_the_state_is_reset_only_by_force() {
    let shell = Shell::with_testnet("--blank 2");
    let _others = [(1, ""), (2, "--fill off")].map(|(node, it)| shell.start_node(&home(node), it));
    let joiner = shell.start_node(&home(3), "--fill off");
    let stopped = shell.start_node(&home(0), "");
    await_margin(&shell, [1], 1);
    drop(stopped);
    shell.fails("db reset --home net/node0", "one of the last copies");
    assert!(shell.path("net/node0/data/state").exists());
    assert!(shell.ok("db reset --force --home net/node0").contains("state.old1"));

    fs::rename(shell.path("net/node0/data/state.old1"), shell.path("net/node0/data/state"))
        .unwrap();
    drop(joiner);
    let _filling = shell.start_node(&home(3), "");
    eventually(|| shell.output("db reset --home net/node0").status.success());
}

/// Without a trusting period, a node keeps no checkpoint.
#[test]
fn a_reset_counts_the_copies_of_the_present_validators_and_not_of_the_founders() {
    let shell = Shell::with_testnet("--blank 2 --followers 1 --epoch-blocks 5");
    let flags = ["", "", "--fill off", "--fill off", ""];
    let [stopped, _others @ ..] = [0, 1, 2, 3, 4].map(|it| shell.start_node(&home(it), flags[it]));
    shell.ok("wait --for complete --timeout 2m --home net/node4");
    await_margin(&shell, [0], 1);
    shell.write("new.json", shell.ok("validator candidate --home net/node4"));
    shell.ok("validator add new.json --home net/node0 --key net/governance/0.key --key net/governance/1.key");
    shell.await_status(&home(0), |it| it["other_copies"] == 2 && it["quorum_margin"] == 1);
    assert!(stopped.stop(Signal::TERM).success());
    eventually(|| shell.output("db reset --home net/node0").status.success());
}
