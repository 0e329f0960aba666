//! `kestrel db reset` and `kestrel db snapshot`, on running chains.

use std::{fs, os::unix::fs::MetadataExt, process::Command};

use rustix::process::Signal;

use crate::shell::{Shell, eventually};

const RESET: &str = "db reset --home net/node0";

/// The identity of a data folder as the release before this one wrote it.
fn mark_as_previous_format(shell: &Shell) {
    let identity = "net/node0/data/identity.json";
    shell.write(identity, shell.read(identity).replace("\"format\": 2", "\"format\": 1"));
}

#[test]
fn a_state_of_the_old_format_is_set_aside_by_one_command_and_the_blocks_stay() {
    let shell = Shell::with_testnet("");
    let mut nodes: Vec<_> = (0..4).map(|n| shell.start_node(&format!("net/node{n}"), "")).collect();
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(2));
    assert_eq!(shell.get(0, "/v1/status").1["version"], kestrel_net::Build::this().version);
    let first_block = shell.get(0, "/v1/blocks/1");
    shell.fails(RESET, "in use");
    nodes.drain(..).for_each(|node| assert!(node.stop(Signal::TERM).success()));

    // The store knows its old format by this file, and then the data folder says so too.
    shell.write("net/node0/data/state/checkpoint.0", "old");
    shell.fails("run --home net/node0", &format!("`kestrel {RESET}`"));
    shell.fails("db stats --home net/node0", &format!("`kestrel {RESET}`"));
    mark_as_previous_format(&shell);
    shell.fails("run --home net/node0", &format!("`kestrel {RESET}`"));
    assert!(shell.ok(RESET).contains("rm -r net/node0/data/state.old1"));
    assert_eq!(shell.read("net/node0/data/state.old1/checkpoint.0"), "old");
    assert!(shell.ok(RESET).contains("no state"));

    // With no peer up, the block can only be its own.
    let node = shell.start_node("net/node0", "");
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(2));
    assert_eq!((first_block.0, shell.get(0, "/v1/blocks/1")), (200, first_block));
    let _peers = [1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["complete"] == true);
    let friend = shell.ok("keygen friend.key");
    shell.ok(&format!("send --home net/node0 --key net/spenders/0.key --to {friend} --amount 5"));
    assert!(node.stop(Signal::TERM).success());
    assert!(shell.ok(RESET).contains("state.old2"));
}

#[test]
fn an_old_history_with_changes_of_the_validators_is_refused_and_left_as_it_is() {
    let shell = Shell::with_testnet("");
    mark_as_previous_format(&shell);
    fs::create_dir(shell.path("net/node0/data/chain")).unwrap();
    shell.write("net/node0/data/chain/handovers-v1", "a handover");
    for command in ["run --home net/node0", RESET] {
        shell.fails(command, "cannot verify those changes");
    }
    assert!(shell.path("net/node0/data/state").exists());
}

#[test]
fn a_snapshot_shares_its_files_and_starts_another_node_complete() {
    let shell = Shell::with_testnet("--followers 1 --copy-state");
    shell.fails("db snapshot --home net/node4 copy", "empty");
    let _peers = [1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let node = shell.start_node("net/node0", "");
    shell.await_status("net/node0", |status| status["ready"] == true);
    let friend = shell.ok("keygen friend.key");
    let pay = format!("send --home net/node0 --key net/spenders/0.key --to {friend} --amount 5");
    shell.ok(&pay);
    shell.fails("db snapshot --home net/node0 copy", "in use");
    assert!(node.stop(Signal::TERM).success());

    assert!(shell.ok("db snapshot --home net/node0 copy").contains("at height"));
    shell.fails("db snapshot --home net/node0 copy", "already exists");
    let mut files = fs::read_dir(shell.path("copy")).unwrap();
    assert!(files.all(|file| file.unwrap().metadata().unwrap().nlink() == 2));
    shell.ok("db reset --home net/node4");
    fs::rename(shell.path("copy"), shell.path("net/node4/data/state")).unwrap();

    let nodes = [0, 4].map(|node| shell.start_node(&format!("net/node{node}"), "--fill off"));
    shell.await_status("net/node0", |status| status["ready"] == true);
    shell.ok(&pay);
    shell.await_status("net/node4", |status| status["ready"] == true);
    eventually(|| {
        shell.ok(&format!("balance {friend} --home net/node4")).contains("balance  10\n")
    });
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    for node in [0, 4] {
        let report = shell.ok(&format!("db verify --home net/node{node}"));
        assert!(report.contains("accounts  301\nholes     0\n"), "{report}");
    }
}

/// A state of 1.5 billion accounts has four times as many files as the usual soft limit allows.
#[test]
fn a_state_with_more_files_than_the_soft_limit_is_opened() {
    let shell = Shell::with_testnet("");
    for number in 100..200 {
        shell.write(&format!("net/node0/data/state/{number:08x}.heap"), "");
    }
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -Sn 64 && exec "$0" db stats --home "$1""#]);
    limited.arg(env!("CARGO_BIN_EXE_kestrel")).arg(shell.path("net/node0"));
    let output = limited.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_state_whose_log_is_lost_is_called_damaged_and_the_node_takes_it_up_again() {
    let shell = Shell::with_testnet("--copy-state");
    let files = fs::read_dir(shell.path("net/node0/data/state")).unwrap();
    let mut paths = files.map(|file| file.unwrap().path());
    fs::write(paths.find(|path| path.extension().unwrap() == "log").unwrap(), [7; 200]).unwrap();
    shell.fails("db verify --home net/node0", "damaged");
    let _nodes = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |it| it["complete"] == true && it["height"].as_u64() > Some(1));
}
