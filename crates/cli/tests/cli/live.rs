//! The runbook's paths, on running chains.

use std::{
    fs,
    net::{Ipv4Addr, TcpStream},
};

use kestrel_ledger::{Address, NodeKey, Wire};
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    shell::{Shell, eventually},
    testnet::records,
};

fn balance(shell: &Shell, flags: &str) -> Value {
    serde_json::from_str(&shell.ok(&format!("balance --json {flags}"))).unwrap()
}

#[test]
fn a_devnet_takes_payments_and_stops_on_ctrl_c() {
    let shell = Shell::new();
    let flags = format!("--accounts 300 --followers 1 --base-port {}", shell.base_port);
    let devnet = shell.start(&format!("devnet net {flags}"), "devnet.log");
    eventually(|| shell.read("devnet.log").contains("making blocks"));
    assert!(shell.ok("status --home net/node4").contains("follower"));
    shell.await_status("net/node0", |status| status["connected_validators"] == 3);

    let friend = shell.ok("keygen friend.key");
    assert_eq!(balance(&shell, &format!("{friend} --home net/node4"))["exists"], false);
    let pay = format!("send --home net/node4 --key net/spenders/0.key --to {friend} --amount");
    assert!(shell.ok(&format!("{pay} 5")).contains("final at"));
    shell.fails_with(2, &format!("{pay} 6 --nonce 0"), "next nonce is 1");
    shell.fails(&format!("{pay} 1000000000"), "holds only 999999995");
    let answer = balance(&shell, &format!("{friend} --home net/node4"));
    assert_eq!((&answer["balance"], &answer["verified"]), (&"5".into(), &true.into()));

    let api = format!("--api http://127.0.0.1:{}", shell.base_port + 12);
    shell.fails(&format!("balance {friend} {api}"), "--genesis");
    assert_eq!(balance(&shell, &format!("{friend} {api} --no-verify"))["verified"], false);
    shell.ok("testnet other --validators 4 --accounts 1");
    shell.fails(&format!("balance {friend} {api} --genesis other/genesis.json"), "another chain");

    assert!(devnet.stop(Signal::INT).success());
    for port in shell.base_port..shell.base_port + 15 {
        assert!(TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err());
    }
}

#[test]
fn a_chain_is_founded_grows_and_loses_a_founder() {
    let shell = Shell::new();
    let port = |node: u16| shell.base_port + 3 * node;
    let [owner, first, second] =
        ["owner", "g1", "g2"].map(|name| shell.ok(&format!("keygen {name}")));
    let others = (1..=200).map(|index| (Address([index; 32]), 1));
    shell.write("accounts", records(others.chain([(owner.parse().unwrap(), 77)])));
    for node in 0..4 {
        shell.ok(&format!("keygen k{node}"));
        let [mesh, state] = [1, 2].map(|offset| format!("127.0.0.1:{}", port(node) + offset));
        let flags = format!("--key k{node} --mesh-address {mesh} --state-address {state}");
        shell.write(&format!("c{node}"), shell.ok(&format!("validator candidate {flags}")));
    }
    let rules = format!("--governor {first} --governor {second} --threshold 2 --epoch-blocks 4");
    shell.write(
        "genesis",
        shell.ok(&format!("genesis c0 c1 c2 c3 --accounts-file accounts --total 277 {rules}")),
    );

    // Only nodes 0 and 1 ever hold the whole state.
    let init = |node, flags: &str| {
        format!("init --home n{node} --genesis genesis --base-port {} {flags}", port(node))
    };
    shell.write("wrong", records([(Address([0; 32]), 1)]));
    shell.fails(&init(0, "--key k0 --accounts-file wrong"), "does not hold");
    let mut nodes = Vec::new();
    for node in 0..4 {
        let accounts = if node < 2 { "--accounts-file accounts" } else { "" };
        shell.ok(&init(node, &format!("--key k{node} {accounts}")));
        shell.ok(&format!("validator begin --home n{node}"));
        nodes.push(shell.start_node(&format!("n{node}"), "--fill off"));
    }
    shell.await_status("n1", |status| status["height"].as_u64() > Some(0));

    let governors = "--home n1 --key g1 --key g2";
    let founder = shell.json("c0")["mesh_key"].as_str().unwrap().to_owned();
    let remove = format!("validator remove {founder} {governors}");
    shell.fails(&remove, "at least 4 validators");

    let peer = format!("--peer 127.0.0.1:{}", port(1) + 2);
    shell.ok(&init(4, &format!("--host 127.0.0.1 {peer}")));
    let newcomer = shell.start_node("n4", "--fill off");
    shell.write("c4", shell.ok("validator candidate --home n4"));
    // Approved to follow another first change than the one that the chain will take.
    let elsewhere = "--mesh-address elsewhere:1 --state-address elsewhere:2";
    shell.ok(&format!("validator move {founder} {elsewhere} {governors} --out unsent"));
    shell.ok(&format!("{remove} --after unsent --out misplaced"));
    assert!(shell.ok(&format!("validator add c4 {governors}")).contains("in effect from epoch"));
    shell.fails(&format!("validator add c4 {governors}"), "already has");
    shell.fails(&format!("validator add c4 {governors} --offline"), "already used");
    shell.fails("validator submit misplaced --home n1 --force", "approved for other validators");
    shell.await_status("n4", |status| status["voting"] == true);

    shell.fails(&remove, "--force");
    assert!(newcomer.stop(Signal::TERM).success());
    let _newcomer = shell.start_node("n4", "");
    shell.await_status("n4", |status| status["complete"] == true);
    assert_eq!(shell.ok("validator list --ask --home n1").matches("complete").count(), 3);
    shell.ok(&remove);
    shell.await_status("n0", |status| status["role"] == "follower");
    assert!(nodes.remove(0).stop(Signal::TERM).success());

    // From genesis through both handovers, and from a checkpoint.
    assert_eq!(balance(&shell, &format!("{owner} --home n4"))["balance"], "77");
    shell.write("checkpoint", shell.ok("validator checkpoint --home n4"));
    shell.ok(&init(5, &format!("--checkpoint checkpoint {peer}")));
    let _follower = shell.start_node("n5", "");
    shell.await_status("n5", |status| status["ready"] == true);
    assert_eq!(balance(&shell, &format!("{owner} --home n5"))["balance"], "77");
}

#[test]
fn damage_is_found_offline_and_repaired_from_peers() {
    let shell = Shell::with_testnet("--followers 1 --copy-state");
    assert!(shell.ok("db verify --home net/node4").contains("empty"));
    let files = fs::read_dir(shell.path("net/node0/data/state")).unwrap().map(Result::unwrap);
    let largest = files.max_by_key(|file| file.metadata().unwrap().len()).unwrap().path();
    let _peers = [1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let run_until_complete = |height| {
        let node = shell.start_node("net/node0", "");
        shell.await_status("net/node0", |status| {
            status["complete"] == true && status["height"].as_u64() >= Some(height)
        });
        assert!(node.stop(Signal::TERM).success());
    };

    // Old versions then share the cell that is damaged.
    run_until_complete(2);
    let mut bytes = fs::read(&largest).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(largest, bytes).unwrap();
    shell.fails("db verify --home net/node0", "damaged");
    assert!(shell.ok("db stats --home net/node0").contains("partial"));

    run_until_complete(4);
    assert!(shell.ok("db verify --home net/node0").contains("accounts  300"));
}

#[test]
fn no_log_shows_a_secret() {
    let mut shell = Shell::with_testnet("");
    let _peers = [1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.variables.push(("RUST_LOG", "trace".into()));
    let node = shell.start_node("net/node0", "");
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(1));
    assert!(node.stop(Signal::TERM).success());

    let seed: [u8; 32] = hex::FromHex::from_hex(shell.read("net/node0/node.key").trim()).unwrap();
    let key = NodeKey::from_seed(&seed);
    let log = shell.read("net/node0.log").to_lowercase();
    assert!(log.contains("trace") && log.contains(&key.mesh_key().to_string()));
    for secret in [seed.to_vec(), key.mesh().to_bytes(), key.vote().to_bytes()] {
        let as_list = format!("{:?}", &secret[..8]).replace(']', "");
        assert!(!log.contains(&hex::encode(&secret[..8])) && !log.contains(&as_list));
    }
}
