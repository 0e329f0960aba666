//! Paying on a chain whose genesis has expired, and across a change of its set.

use std::{fs, os::unix::fs::symlink, process::Command};

use kestrel_client::Payment;
use kestrel_ledger::{Genesis, Trust};
use kestrel_node::home::{Secret, read_json};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    payers_chain::last_payment,
    proxy::Proxy,
    shell::{Running, Shell, eventually},
};

/// Four validators, each of which has a checkpoint of its own, and a follower.
fn old_chain() -> (Shell, [Running; 5]) {
    let shell =
        Shell::with_testnet("--followers 1 --epoch-blocks 4 --trusting-period 1d --founded 1000");
    let start = |node| shell.start_node(&format!("net/node{node}"), "--accept-expired");
    let nodes = [0, 1, 2, 3, 4].map(start);
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(0));
    eventually(|| shell.path("net/node0/data/chain/checkpoint.json").exists());
    shell.write("first.json", shell.ok("validator checkpoint --home net/node0"));
    (shell, nodes)
}

fn edit(shell: &Shell, name: &str, change: impl Fn(&mut Value)) {
    let mut json = shell.json(name);
    change(&mut json);
    shell.write(name, json.to_string());
}

#[test]
fn a_payment_from_before_a_change_of_the_set_is_settled_and_never_blocks_its_key() {
    let (mut shell, _nodes) = old_chain();
    shell.variables = vec![
        ("KESTREL_GENESIS", "net/genesis.json".into()),
        ("KESTREL_CHECKPOINT", "first.json".into()),
        ("KESTREL_API", shell.api(0)),
    ];
    let friend = shell.ok("keygen friend.key");
    let send = |record: &str, rest: &str| {
        format!("send --key net/spenders/0.key --record {record} --to {friend} --amount {rest}")
    };
    let copy = |from: &str, to: &str| fs::copy(shell.path(from), shell.path(to)).unwrap();

    // One payment is reported as paid. The other is paid, but no command has seen that.
    shell.ok(&send("record", "1 --once paid"));
    let sent = shell.ok(&send("record", "10 --no-wait"));
    let id = sent.split_whitespace().nth(1).unwrap();
    let balance = format!("balance {friend}");
    eventually(|| shell.ok(&balance).starts_with("balance  11\n"));
    // The file of `--once`, as a command leaves it that is killed while it waits.
    let payment = last_payment(&shell, "record");
    shell.write("killed", payment.to_string());
    shell.write("expired", json!({"payment": payment, "stage": "accepted"}).to_string());
    edit(&shell, "expired", |it| it["payment"]["checkpoint"]["in_office_ms"] = 1.into());
    copy("expired", "named");
    edit(&shell, "named", |it| it["stage"] = "named".into());

    shell.write("new.json", shell.ok("validator candidate --home net/node4"));
    shell
        .ok("validator add new.json --force --key net/governance/0.key --key net/governance/1.key");
    eventually(|| {
        shell.write("next.json", shell.ok("validator checkpoint"));
        shell.json("next.json")["set"]["serial"] == 1
    });
    copy("next.json", "first.json");

    shell.ok(&send("record", "100"));
    shell.ok(&send("record", "10 --once killed"));
    shell.ok(&send("record", "1 --once paid"));

    // Once the payment's own set has expired, the headers link its block to the newest set.
    copy("expired", "resumed");
    shell.write("open", shell.json("expired")["payment"].to_string());
    let paid = shell.ok(&send("record", "10 --once open"));
    shell.ok(&send("expired", "1000"));
    let resume = format!("send --key net/spenders/0.key --record resumed --resume {id}");
    let receipt = format!("final at {}", shell.json("killed")["paid_at"]);
    assert!(paid.ends_with(&receipt) && shell.ok(&resume).ends_with(&receipt));
    // A payment with a file of its own needs no word from another command.
    shell.ok(&send("named", "10000"));
    assert!(shell.ok(&balance).starts_with("balance  11111\n"));
}

/// Adds the fifth node to the set, and waits until the first one's home has the handover.
fn add_a_validator(shell: &Shell) {
    shell.write("new.json", shell.ok("validator candidate --home net/node4"));
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!("validator add new.json --force {keys} --home net/node0"));
    eventually(|| !kestrel_chain::saved_handovers(&shell.path("net/node0/data/chain")).is_empty());
}

#[test]
fn an_open_payment_whose_own_set_has_expired_is_settled() {
    let (shell, _nodes) = old_chain();
    let friend = shell.ok("keygen friend.key");
    let send = format!("send --key net/spenders/0.key --to {friend} --amount 10 --home net/node0");
    shell.ok(&format!("{send} --record record --no-wait"));
    eventually(|| shell.ok(&format!("balance {friend} --home net/node0")).contains("balance  10"));
    shell.write("open", last_payment(&shell, "record").to_string());
    edit(&shell, "open", |it| it["checkpoint"]["in_office_ms"] = 1.into());
    add_a_validator(&shell);
    shell.write("next.json", shell.ok("validator checkpoint --home net/node0"));
    shell.ok(&format!("{send} --once open --checkpoint next.json"));
}

#[test]
fn a_payment_is_found_on_a_chain_that_has_halted_on_the_last_block_of_a_set() {
    let shell = Shell::with_testnet("--followers 1 --epoch-blocks 4");
    // They are a quorum of four, and not of five.
    let _nodes = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let fourth = shell.start_node("net/node3", "");
    (0..3).for_each(|node| drop(shell.ok(&format!("wait --for voting --home net/node{node}"))));
    let friend = shell.ok("keygen friend.key");
    let send = format!("send --key net/spenders/0.key --to {friend} --amount 10 --home net/node0");
    let id = shell.ok(&send).split_whitespace().nth(1).unwrap().to_owned();
    let find = format!("transfer {id} --home net/node0");
    shell.ok(&find);
    drop(fourth);
    add_a_validator(&shell);
    let found = shell.output(&format!("{find} --stale"));
    assert!(found.status.success(), "a final payment is not found: {found:?}");
}

/// A node that cannot get its state refuses every account, and still has the blocks.
#[test]
fn a_stale_checkpoint_has_the_time_of_the_newest_block_though_no_account_can_be_had() {
    let (shell, _nodes) = old_chain();
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(3));
    let time_of_block_3 = shell.get(0, "/v1/blocks/3").1["timestamp"].as_u64();
    let command = |node: &Proxy| {
        let trust = "--genesis net/genesis.json --checkpoint old.json";
        format!("validator checkpoint --stale {trust} --api {}", node.url)
    };
    fs::copy(shell.path("first.json"), shell.path("old.json")).unwrap();
    edit(&shell, "old.json", |it| it["in_office_ms"] = (time_of_block_3.unwrap() - 60_000).into());

    let without_state = Proxy::lying(&shell.api(0), "/accounts", |_| Vec::new());
    shell.write("new.json", shell.ok(&command(&without_state)));
    assert!(shell.json("new.json")["in_office_ms"].as_u64() >= time_of_block_3);

    let without_blocks = Proxy::lying(&without_state.url, "/blocks", |_| Vec::new());
    shell.fails(&command(&without_blocks), "no node shows its newest block");
}

/// Genesis is no block that a set has signed, and dates nothing.
#[test]
fn a_node_that_claims_height_0_gets_no_undated_checkpoint_printed() {
    let (shell, _nodes) = old_chain();
    let liar = Proxy::lying(&shell.api(0), "/status", |status| {
        let mut status: Value = serde_json::from_slice(&status).unwrap();
        (status["height"], status["lag"]) = (0.into(), 0.into());
        status.to_string().into()
    });
    let trust = "--genesis net/genesis.json --accept-expired";
    let command = format!("validator checkpoint --stale {trust} --api {}", liar.url);
    shell.fails(&command, "no node shows its newest block");
}

/// The runbook has it run by the user whose home folder is the node's.
#[test]
fn the_runbooks_command_for_a_checkpoint_leaves_the_nodes_own_alone() {
    let (shell, _nodes) = old_chain();
    let (peer, port) = (shell.base_port + 2, shell.base_port + 15);
    shell.ok(&format!(
        "init --home new --genesis net/genesis.json --checkpoint first.json --base-port {port} \
         --peer 127.0.0.1:{peer}"
    ));
    let is_ready = |status: &Value| status["ready"] == true;
    let node = shell.start_node("new", "");
    shell.await_status("new", is_ready);

    let lines = include_str!("../../../../docs/runbook.md").lines();
    let mut recipes = lines.filter_map(|it| it.strip_prefix("    kestrel validator checkpoint"));
    let line = format!("\"$0\" validator checkpoint {}", recipes.next().unwrap());
    let mut sh = Command::new("sh");
    sh.args(["-c", &line, env!("CARGO_BIN_EXE_kestrel")]).current_dir(shell.path("new"));
    let output = sh.env_clear().env("KESTREL_HOME", ".").output().unwrap();
    assert!(output.status.success(), "{output:?}");

    node.stop(Signal::TERM);
    let _node = shell.start_node("new", "");
    shell.await_status("new", is_ready);
}

/// An empty list would tell a client that its own set is the newest, and the node's answers lies.
#[test]
fn a_node_from_a_checkpoint_refuses_the_earlier_handovers_until_it_has_fetched_them() {
    let (shell, nodes) = old_chain();
    shell.write("new.json", shell.ok("validator candidate --home net/node4"));
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!("validator add new.json --force --home net/node0 {keys}"));
    eventually(|| {
        shell.write("next.json", shell.ok("validator checkpoint --home net/node0"));
        shell.json("next.json")["set"]["serial"] == 1
    });
    let port = shell.base_port + 15;
    shell.ok(&format!(
        "init --home new --genesis net/genesis.json --checkpoint next.json --base-port {port}"
    ));

    nodes.iter().for_each(|node| node.signal(Signal::STOP));
    let _node = shell.start_node("new", "--fill off");
    let epoch = &shell.json("next.json")["set"]["first_epoch"];
    let from = |epoch: &Value| shell.get(5, &format!("/v1/handovers?from_epoch={epoch}"));
    shell.await_status("new", |_| true);
    eventually(|| from(epoch).0 == 200);
    assert_eq!(from(&0.into()).0, 503);
    nodes.iter().for_each(|node| node.signal(Signal::CONT));
    eventually(|| from(&0.into()).1["handovers"].as_array().is_some_and(|all| all.len() == 1));
}

/// Also returns the first height of the new set, and the nodes 0, 1 and 3.
fn halted_on_a_handover() -> (Shell, u64, [Running; 3]) {
    let (shell, [one, other, down, leaver, newcomer]) = old_chain();
    // Three of the old set are up, and two of the new one.
    down.stop(Signal::KILL);
    newcomer.stop(Signal::KILL);
    shell.write("new.json", shell.ok("validator candidate --home net/node4"));
    let old = Secret::read(&shell.path("net/node3/node.key")).unwrap().node_key().mesh_key();
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    let printed =
        shell.ok(&format!("validator replace {old} new.json --force --home net/node0 {keys}"));
    let first: u64 = printed.split_whitespace().last().unwrap().parse().unwrap();
    shell.await_status("net/node0", |status| status["height"] == first - 1);
    (shell, first, [one, other, leaver])
}

fn start_with_checkpoint(shell: &Shell, home: &str) -> Running {
    fs::copy(shell.path("halted.json"), shell.path(&format!("{home}/checkpoint.json"))).unwrap();
    let name = format!("{home}/config.toml");
    let config = shell.read(&name);
    assert!(config.contains("#checkpoint ="));
    shell.write(&name, config.replace("#checkpoint =", "checkpoint ="));
    shell.start_node(home, "")
}

#[test]
fn a_chain_whose_blocks_end_on_a_handover_goes_on_with_checkpoints_of_the_next_set() {
    let (shell, first, nodes) = halted_on_a_handover();
    for node in nodes {
        node.stop(Signal::TERM);
    }
    let mut trust = Trust::new(&read_json(&shell.path("net/genesis.json")).unwrap());
    for handover in kestrel_chain::saved_handovers(&shell.path("net/node0/data/chain")) {
        trust.advance(&handover).unwrap();
    }
    shell.write("halted.json", json!(trust.checkpoint()).to_string());
    let _nodes = [0, 1, 4].map(|node| start_with_checkpoint(&shell, &format!("net/node{node}")));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(first));
}

#[test]
fn a_chain_that_halts_on_the_last_block_of_a_set_is_restarted_with_a_new_checkpoint() {
    let (shell, first, _nodes) = halted_on_a_handover();
    shell.write("halted.json", shell.ok("validator checkpoint --stale --home net/node0"));
    fs::remove_dir_all(shell.path("net/node4/data")).unwrap();
    let _newcomer = start_with_checkpoint(&shell, "net/node4");
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(first));
}

#[test]
fn a_payment_whose_file_is_also_named_through_a_link_is_made_once() {
    let (mut shell, _nodes) = old_chain();
    shell.variables = vec![("KESTREL_HOME", "net/node0".into())];
    let friend = shell.ok("keygen friend.key");
    let send = |rest: &str| format!("send --key net/spenders/0.key --to {friend} --amount {rest}");
    shell.ok(&send("1 --record first"));

    // The file of a command that was killed before it sent, and whose nonce that payment then took.
    let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
    let key = Secret::read(&shell.path("net/spenders/0.key")).unwrap().account_key();
    let transfer = key.transfer(genesis.chain_id(), friend.trim().parse().unwrap(), 300, 0);
    shell.write("real", json!(Payment { transfer, unused_at: 0 }).to_string());
    symlink(shell.path("real"), shell.path("link")).unwrap();
    std::fs::hard_link(shell.path("real"), shell.path("hard")).unwrap();
    std::fs::copy(shell.path("real"), shell.path("copy")).unwrap();

    for name in ["link", "real", "hard", "copy"] {
        shell.ok(&send(&format!("300 --once {name}")));
    }
    assert!(shell.path("link").is_symlink());
    assert_eq!(shell.ok(&send("2 --nonce 2")).matches("final").count(), 1);
}

#[test]
fn copies_of_a_lost_payments_file_pay_once_whatever_their_keys_and_records() {
    let (mut shell, _nodes) = old_chain();
    shell.variables = vec![("KESTREL_HOME", "net/node0".into())];
    let friend = shell.ok("keygen friend.key");
    let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
    let key = Secret::read(&shell.path("net/spenders/0.key")).unwrap().account_key();
    let transfer = key.unique_transfer(genesis.chain_id(), friend.parse().unwrap(), 300, 0);
    let lost = json!({"transfer": transfer, "unused_at": 0, "knows_successors": true});
    for machine in 0..3 {
        fs::copy(shell.path("net/spenders/0.key"), shell.path(&format!("key{machine}"))).unwrap();
        shell.write(&format!("invoice{machine}"), lost.to_string());
    }
    let send = |machine: usize| format!("send --key key{machine} --to {friend} --amount 300");
    let once = |machine: usize| {
        let said = shell.ok(&format!("{} --once invoice{machine}", send(machine)));
        said.lines().last().unwrap().to_owned()
    };

    // Equal payments take its nonce and the next, and neither may pass for its successor.
    shell.ok(&send(0));
    shell.ok(&format!("{} --name second", send(0)));
    let receipts = std::thread::scope(|scope| {
        [scope.spawn(|| once(0)), scope.spawn(|| once(1))].map(|it| it.join().unwrap())
    });
    shell.ok(&format!("{} --name third --nonce 3", send(0)));
    assert_eq!([once(2), once(2)], receipts);

    shell.ok(&format!("{} --name fourth --nonce 4", send(0)));
}

#[test]
fn an_older_copy_of_a_file_that_385e602_has_signed_anew_pays_nothing() {
    let (mut shell, _nodes) = old_chain();
    shell.variables = vec![("KESTREL_HOME", "net/node0".into())];
    let friend = shell.ok("keygen friend.key");
    let send = |rest: &str| format!("send --key net/spenders/0.key --to {friend} --amount {rest}");
    let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
    let key = Secret::read(&shell.path("net/spenders/0.key")).unwrap().account_key();
    for (file, nonce) in [("older", 0), ("also-older", 0), ("invoice", 2), ("rival", 2)] {
        let transfer = key.unique_transfer(genesis.chain_id(), friend.parse().unwrap(), 300, nonce);
        shell.write(file, json!(Payment { transfer, unused_at: 0 }).to_string());
    }
    for rest in ["1", "2", "300 --once invoice", "3"] {
        shell.ok(&send(rest));
    }

    for rest in ["older --record other", "older --record third", "also-older", "rival"] {
        let output = shell.output(&send(&format!("300 --once {rest}")));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("equal payment with nonce 2"), "{said}");
    }
    shell.ok(&send("300 --once new --nonce 4"));
}
