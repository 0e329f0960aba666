//! A home that an earlier build wrote. See `tests/pins/README.md`.

use std::{env, panic, process::Command};

use rustix::process::Signal;

use crate::{
    runbook::{await_log, network},
    shell::{Shell, eventually},
};

const HOME: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/pins/home.tar.gz");
/// It has no account in genesis.
const FRIEND: &str = "7777777777777777777777777777777777777777777777777777777777777777";

fn tar(shell: &Shell, arguments: &[&str]) {
    assert!(
        Command::new("tar").args(arguments).current_dir(shell.path("")).status().unwrap().success()
    );
}

fn write_home() {
    let (mut shell, mut machines) = network(4, 0);
    let pay =
        format!("send --home net/node0 --key net/spenders/0.key --to-hex {FRIEND} --amount 5");
    shell.ok(&pay);
    let governor = shell.ok("address alice.key");
    shell.ok(&format!("validator governors --governor {governor} --threshold 1 --home net/node0 --key alice.key --key bob.key"));
    await_log(&shell, 0, "a new validator set is in office");
    // The clean stop makes all so far durable, and the crash leaves the files as they are in use.
    machines[0].restart(&mut shell);
    shell.await_status("net/node0", |status| status["voting"] == true);
    machines[0].process().stop(Signal::KILL);
    tar(&shell, &["-czf", HOME, "--owner=0", "--group=0", "--numeric-owner", "net/node0"]);
}

fn use_home() {
    let shell = Shell::new();
    tar(&shell, &["-xzf", HOME, "--no-same-owner"]);
    let ports = ["api", "mesh", "state"].iter().zip(shell.base_port..);
    let listen: String =
        ports.map(|(name, port)| format!("{name} = \"127.0.0.1:{port}\"\n")).collect();
    shell.write("net/node0/config.toml", format!("[listen]\n{listen}"));
    assert!(shell.ok("db verify --home net/node0").contains("accounts  301"));

    // It is alone, so all that it serves is from its disk.
    let node = shell.start_node("net/node0", "");
    shell.await_status("net/node0", |status| {
        status["complete"] == true && status["connected_validators"] == 0
    });
    let answer = shell.ok(&format!("balance {FRIEND} --home net/node0 --stale --json"));
    assert!(answer.contains(r#""balance":"5""#), "{answer}");
    assert_eq!(shell.get(0, "/v1/handovers").1["handovers"].as_array().unwrap().len(), 1);
    let blocks = (1..=shell.get(0, "/v1/status").1["height"].as_u64().unwrap())
        .map(|height| shell.get(0, &format!("/v1/blocks/{height}")).1);
    assert_eq!(blocks.map(|block| block["transfers"].as_array().unwrap().len()).sum::<usize>(), 1);

    // The engine has replayed its votes by the time that the node misses the others.
    eventually(|| shell.get(0, "/v1/status").1["quorum_margin"].is_i64());
    assert!(node.stop(Signal::TERM).success());
    let log = shell.read("net/node0.log");
    assert!(!["damage", "corrupt", "ERROR"].iter().any(|word| log.contains(word)), "{log}");
}

#[test]
fn a_node_serves_all_that_is_in_the_pinned_home() {
    if env::var_os("UPDATE_PINS").is_some() && panic::catch_unwind(use_home).is_err() {
        write_home();
    }
    use_home();
}
