//! Blank nodes on a chain that has no block yet, for all they can tell.

use std::fs;

use rustix::process::Signal;

use crate::shell::{Running, Shell, eventually};

fn home(node: u16) -> String {
    format!("net/node{node}")
}

fn start_and_complete(shell: &Shell, node: u16) -> Running {
    let running = shell.start_node(&home(node), "");
    shell.await_status(&home(node), |status| status["complete"] == true);
    running
}

/// The node's `state/params.rs` asserts that its waits for this add up to 10 s at most.
#[test]
fn a_blank_node_completes_from_one_peer_before_the_first_block() {
    let shell = Shell::with_testnet("--blank 1");
    let _nodes = [0, 3].map(|node| start_and_complete(&shell, node));
    let status = shell.get(3, "/v1/status").1;
    assert!(status["height"] == 0 && status["ready"] == false, "{status}");
    let path = format!("/v1/accounts/{}", shell.ok("address net/spenders/0.key"));
    assert_eq!(shell.get(3, &path).0, 503, "no quorum has said that genesis is current");
    assert_eq!(shell.get(3, &format!("{path}?stale=true")).0, 200);
}

#[test]
#[ignore = "timed: `cargo xtask faults` runs it"]
fn timed_a_blank_node_takes_genesis_from_one_peer_within_10_seconds() {
    let shell = Shell::with_testnet("--blank 1");
    let _nodes = [0, 3].map(|node| shell.start_node(&home(node), ""));
    shell.await_status(&home(3), |status| status["peers"].as_u64() > Some(0));
    std::thread::sleep(std::time::Duration::from_secs(10));
    let status = shell.get(3, "/v1/status").1;
    assert!(status["height"] == 0, "it has not taken the state of genesis");
}

#[test]
fn a_new_chain_starts_with_a_quorum_of_which_one_has_the_state() {
    let shell = Shell::with_testnet("--blank 3");
    let _nodes = [0, 1, 2].map(|node| shell.start_node(&home(node), ""));
    shell.await_status(&home(2), |status| status["height"].as_u64() > Some(0));
}

/// Their one peer may have slept since genesis.
#[test]
fn wiped_founders_that_fetched_genesis_from_one_peer_do_not_vouch_that_the_chain_has_not_begun() {
    let shell = Shell::with_testnet("--blank 3");
    for node in 1..4 {
        fs::remove_dir_all(shell.path(&format!("{}/data", home(node)))).unwrap();
    }
    let holder = start_and_complete(&shell, 0);
    for node in [1, 2] {
        assert!(start_and_complete(&shell, node).stop(Signal::TERM).success());
    }
    assert!(holder.stop(Signal::TERM).success());

    let _nodes = [0, 1, 2, 3].map(|node| start_and_complete(&shell, node));
    let has_begun = || shell.get(3, "/v1/status").1["height"].as_u64() > Some(0);
    let waits = |node| shell.read(&format!("{}.log", home(node))).contains("have empty disks");
    eventually(|| has_begun() || [1, 2, 3].into_iter().any(waits));
    assert!(!has_begun(), "a quorum of blank founders began the chain");
}

/// Starts a validator alone on a marked backup, whose state is that of genesis once it has been opened.
fn a_marked_backup_stays_blank(prepare: fn(&Shell)) {
    let shell = Shell::with_testnet("--copy-state");
    prepare(&shell);
    fs::create_dir_all(shell.path("net/node0/data/chain")).unwrap();
    shell.write("net/node0/data/chain/blank", "");
    let _alone = shell.start_node(&home(0), "");
    eventually(|| shell.read("net/node0.log").contains("started"));
    assert!(shell.path("net/node0/data/chain/blank").exists(), "the mark is gone");
}

#[test]
fn a_marked_backup_with_blocks_and_the_state_of_genesis_stays_blank() {
    a_marked_backup_stays_blank(|shell| {
        shell.ok("db snapshot --home net/node0 first");
        let nodes = [0, 1, 2].map(|node| shell.start_node(&home(node), ""));
        shell.await_status(&home(0), |status| status["height"].as_u64() > Some(2));
        nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
        shell.ok("db reset --force --home net/node0");
        fs::rename(shell.path("first"), shell.path("net/node0/data/state")).unwrap();
    });
}

#[test]
fn a_founders_standby_advertises_the_port_on_which_it_listens() {
    let shell = Shell::with_testnet("");
    shell.ok("init --home twin --genesis net/genesis.json --key net/node0/node.key --host v0.test");
    let advertised = format!("advertise = \"v0.test:{}\"", shell.base_port + 2);
    assert!(shell.read("twin/config.toml").contains(&advertised));
}

#[test]
fn a_founder_with_another_limit_or_protocol_is_named_and_ends_once_a_quorum_differs() {
    let shell = Shell::with_testnet("");
    let start_with = |setting: &str, value: u32| {
        let mut genesis = shell.json("net/genesis.json");
        genesis[setting] = value.into();
        shell.write("net/node3/genesis.json", genesis.to_string());
        shell.start_node(&home(3), "")
    };
    let (_first, mut odd) = (shell.start_node(&home(0), ""), start_with("block_limit", 999));
    eventually(|| shell.read("net/node0.log").contains("protocol 3 and block_limit 999"));
    eventually(|| shell.read("net/node3.log").contains("protocol 3 and block_limit 32000"));
    assert!(odd.is_running(), "one validator has ended another");
    odd.stop(Signal::TERM);

    let _others = [1, 2].map(|node| shell.start_node(&home(node), ""));
    assert_eq!(start_with("protocol", 1).wait().code(), Some(1));
    assert!(shell.read("net/node3.log").contains("genesis.json has protocol 1 and block_limit"));
}
