//! A home that an earlier build wrote. See `tests/pins/README.md`.

use std::{env, fs, panic, process::Command};

use rustix::process::Signal;

use crate::{
    runbook::{await_log, network},
    shell::{Shell, eventually},
};

const HOME: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/pins/home.tar.gz");
const UNSEALED: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/pins/unsealed-network.tar.xz");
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

/// Validators 0 and 1 were stopped, and 2 and 3 killed. Follower 4 had jumped from height 4, and follower 5
/// was half filled. Genesis names the ports, so the file keeps other tests off them.
fn unsealed_network() -> (fs::File, Shell) {
    let (ports, mut shell) =
        (fs::File::create(env::temp_dir().join("kestrel-cli-12100.lock")).unwrap(), Shell::new());
    ports.lock().unwrap();
    shell.base_port = 12_100;
    tar(&shell, &["-xJf", UNSEALED, "--no-same-owner"]);
    (ports, shell)
}

fn assert_goes_on_and_is_sealed(shell: &Shell, nodes: usize) {
    let homes = Vec::from_iter((0..nodes).map(|node| format!("net/node{node}")));
    // The step of an upgrade that stops all validators at once.
    homes.iter().for_each(|home| drop(shell.ok(&format!("validator vouch --home {home}"))));
    let nodes = Vec::from_iter(homes.iter().map(|home| shell.start_node(home, "")));
    for home in &homes {
        shell.await_status(home, |it| it["complete"] == true && it["ready"] == true);
    }
    shell.ok(&format!(
        "send --home net/node0 --key net/spenders/0.key --to-hex {FRIEND} --amount 5"
    ));
    let paid = shell.get(0, "/v1/status").1["height"].as_u64();
    homes.iter().for_each(|home| shell.await_status(home, |it| it["height"].as_u64() > paid));
    for (node, home) in nodes.into_iter().zip(&homes) {
        assert!(node.stop(Signal::TERM).success());
        let report = shell.ok(&format!("db verify --home {home}"));
        assert!(report.contains("accounts  2018\nholes     0\n"), "{home}: {report}");
        assert!(shell.ok(&format!("db stats --home {home}")).contains("sealed    all of it"));
    }
}

#[test]
fn states_from_before_sealing_open_with_all_that_they_held() {
    let (_ports, shell) = unsealed_network();
    for (node, held) in [1.0, 1.0, 1.0, 1.0, 0.9, 0.626].into_iter().enumerate() {
        let home = format!("net/node{node}");
        let alone = shell.start_node(&home, "--fill off");
        shell.await_status(&home, |it| {
            it["opening"] == false
                && it["height"].as_u64() >= Some(55)
                && it["fill"].as_f64() >= Some(held)
        });
        assert!(alone.stop(Signal::TERM).success());
    }
    assert_goes_on_and_is_sealed(&shell, 6);
}

#[test]
fn the_state_that_an_earlier_build_kept_from_before_a_jump_brings_back_all_others() {
    let (_ports, shell) = unsealed_network();
    (0..4).for_each(|node| drop(shell.ok(&format!("db reset --force --home net/node{node}"))));
    assert_goes_on_and_is_sealed(&shell, 5);
}

#[test]
fn the_votes_of_format_2_are_put_away_under_another_key_and_come_back_to_their_own() {
    let (_ports, shell) = unsealed_network();
    let (file, votes) = ("net/node0/node.key", shell.path("net/node0/data/consensus"));
    let away = votes.join(format!("key-{}.votes/votes-0", "0".repeat(64)));
    for (key, is_away) in [(shell.read("net/node1/node.key"), true), (shell.read(file), false)] {
        shell.write(file, key);
        let node = shell.start_node("net/node0", "");
        shell.await_status("net/node0", |it| it["connected_validators"] == 0);
        assert!(node.stop(Signal::TERM).success());
        assert_eq!(away.exists(), is_away);
    }
}
