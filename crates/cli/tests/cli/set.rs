//! Who is signing, and changes of the validators and the governors.

use std::sync::{
    OnceLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    proxy::Proxy,
    runbook::{await_log, await_margin, network},
    shell::{Shell, eventually},
};

const GOVERNORS: &str = "--home net/node0 --key alice.key --key bob.key";

fn mesh_key(shell: &Shell, node: usize) -> String {
    shell.json("net/genesis.json")["validators"][node]["mesh_key"].as_str().unwrap().into()
}

fn changes_so_far(shell: &Shell) -> u64 {
    shell.validators(0)["next_serial"].as_u64().unwrap()
}

#[test]
fn every_node_knows_who_is_missing_while_the_chain_runs_and_when_it_has_halted() {
    let (mut shell, mut machines) = network(4, 1);
    let address = format!("127.0.0.1:{}", shell.base_port + 3 * 3 + 1);
    let hung = machines[3].process();
    hung.signal(Signal::STOP);
    await_margin(&shell, [0, 1, 2, 4], 0);
    let are_unreachable = |shell: &Shell, node: usize, count: usize| {
        let overview = shell.get(node as u16, "/v1/overview").1;
        let missing = overview["missing"].as_array().unwrap();
        missing.len() == count && missing.iter().all(|it| it["connected"] == false)
    };
    for node in [0, 4] {
        eventually(|| are_unreachable(&shell, node, 1));
        let list = machines[node].follow(&mut shell, "Watch the quorum", &[]);
        let missing: Vec<_> = list.lines().filter(|line| line.contains("UNREACHABLE")).collect();
        assert!(missing.len() == 1 && missing[0].contains(&mesh_key(&shell, 3)), "{list}");
        let status = shell.ok(&format!("status --home net/node{node}"));
        assert!(status.contains("one more failure halts") && status.contains(&address), "{status}");
        let metrics = shell.text(node as u16, "GET", "/metrics").1;
        assert!(metrics.contains("\nkestrel_quorum_margin 0"), "{metrics}");
        assert!(metrics.contains(&format!("address=\"{address}\"}} 1")), "{metrics}");
        await_log(&shell, node, &format!("({address}); one more failure halts the chain"));
    }

    machines[2].process().stop(Signal::KILL);
    await_margin(&shell, [0, 1, 4], -1);
    eventually(|| are_unreachable(&shell, 4, 2));
    assert_eq!(shell.ok("validator list --home net/node4").matches("UNREACHABLE").count(), 2);

    hung.signal(Signal::CONT);
    machines[2].restart(&mut shell);
    await_margin(&shell, 0..5, 1);
    await_log(&shell, 0, "all validators are signing");
}

/// Two copies are enough among six validators, and three are needed among seven.
#[test]
fn an_addition_that_would_leave_too_few_complete_validators_is_refused() {
    let shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!("testnet net --validators 6 --blank 4 --accounts 50000 --base-port {port}"));
    let _nodes =
        [0, 1, 2, 3, 4, 5].map(|it| shell.start_node(&format!("net/node{it}"), "--fill off"));
    await_margin(&shell, 0..6, 1);
    shell.ok("init --home absent --genesis net/genesis.json --host 127.0.0.1 --base-port 1");
    shell.write("absent.json", shell.ok("validator candidate --home absent"));
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    let add = format!("validator add absent.json --home net/node0 {keys}");
    shell.fails(&add, "hold the whole state, and 3 must");
}

#[test]
fn an_addition_with_too_few_complete_validators_is_refused_after_a_removal_in_the_same_epoch() {
    let shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!("testnet net --validators 7 --blank 5 --accounts 50000 --base-port {port}"));
    let _nodes =
        [0, 1, 2, 3, 4, 5, 6].map(|it| shell.start_node(&format!("net/node{it}"), "--fill off"));
    await_margin(&shell, 0..7, 2);
    shell.ok("init --home absent --genesis net/genesis.json --host 127.0.0.1 --base-port 1");
    shell.write("absent.json", shell.ok("validator candidate --home absent"));
    let keys = "--home net/node0 --key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!("validator remove {} {keys} --force", mesh_key(&shell, 6)));
    shell.fails(&format!("validator add absent.json {keys}"), "hold the whole state, and 3 must");
}

#[test]
fn a_change_that_would_halt_the_chain_is_refused_unless_forced() {
    let (shell, mut machines) = network(5, 1);
    shell.ok("init --home absent --genesis net/genesis.json --host 127.0.0.1 --base-port 1");
    shell.write("absent.json", shell.ok("validator candidate --home absent"));
    let candidate = "validator candidate --home net/node5";
    shell.write("walled.json", shell.ok(&format!("{candidate} --mesh-address 127.0.0.1:1")));
    shell.write("good.json", shell.ok(candidate));
    machines[4].process().stop(Signal::KILL);
    await_margin(&shell, 0..4, 0);

    shell.fails(
        &format!("validator add absent.json {GOVERNORS}"),
        "only 4 of 6 validators would sign, and 5 must",
    );
    shell
        .fails(&format!("validator add walled.json {GOVERNORS}"), "nothing listens at 127.0.0.1:1");
    let elsewhere = "--mesh-address 127.0.0.1:1 --state-address 127.0.0.1:2";
    shell.fails(
        &format!("validator move {} {elsewhere} {GOVERNORS}", mesh_key(&shell, 1)),
        "would halt",
    );
    assert_eq!(changes_so_far(&shell), 0);

    let added = shell.output(&format!("validator add good.json {GOVERNORS}"));
    let warning = String::from_utf8(added.stderr).unwrap();
    assert!(added.status.success() && warning.contains("one more failure"), "{warning}");
    await_log(&shell, 5, "this node is now a validator");
    await_log(&shell, 0, "change 0: add");
    await_log(&shell, 0, "6 validators, of which 5 must sign");

    // Five of seven are a quorum, and five of eight are not.
    shell.await_status("net/node5", |status| status["voting"] == true);
    shell.ok(&format!("validator add absent.json {GOVERNORS}"));
    shell.ok("init --home other --genesis net/genesis.json --host 127.0.0.1 --base-port 4");
    shell.write("other.json", shell.ok("validator candidate --home other"));
    shell.fails(&format!("validator add other.json {GOVERNORS}"), "--force");
    shell.ok(&format!("validator add other.json {GOVERNORS} --force"));
    await_margin(&shell, [0], -1);
}

#[test]
fn a_leader_marks_the_last_block_of_its_set_as_undecided() {
    // With one of four down, each of the others votes for that block, and one of them has built it.
    let (shell, mut machines) = network(4, 0);
    machines[3].process().stop(Signal::KILL);
    let heir = shell.ok("keygen heir.key");
    let change = format!("validator governors --governor {heir} --threshold 1 {GOVERNORS}");
    shell.ok(&change);
    eventually(|| shell.validators(0)["current"]["governance"]["threshold"] == 1);
    for node in 0..3 {
        let mark = shell.path(&format!("net/node{node}/data/chain/undecided"));
        assert!(mark.exists(), "node {node} voted with no mark");
    }
}

#[test]
fn the_governors_change_the_limit_on_blocks() {
    let (shell, _machines) = network(4, 0);
    let list = || shell.ok("validator list --home net/node0");
    assert!(list().contains("block limit: 32000 transfers"));
    let refused = shell.output(&format!("validator block-limit 65536 {GOVERNORS}"));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("from 1 to 65535"));
    shell.ok(&format!("validator block-limit 1 {GOVERNORS}"));
    eventually(|| shell.validators(0)["current"]["block_limit"] == 1);
    assert!(list().contains("block limit: 1 transfers"));
    let friend = shell.ok("keygen friend.key");
    shell.ok(&format!("send --home net/node3 --key net/spenders/0.key --to {friend} --amount 5"));
}

#[test]
fn a_key_is_rotated_as_the_runbook_says() {
    let (mut shell, mut machines) = network(4, 0);
    let old = mesh_key(&shell, 3);
    shell.write("same.json", shell.ok("validator candidate --home net/node3"));
    shell.fails(&format!("validator replace {old} same.json {GOVERNORS}"), "already has");

    let printed = machines[3].follow(&mut shell, "Rotate a validator's key", &[("MESH_KEY", &old)]);
    assert!(shell.path("net/node3/node.key~").exists(), "the old key may still be in office");
    assert!(printed.contains("another node answers"), "{printed}");
    shell
        .await_status("net/node3", |status| status["voting"] == true && status["complete"] == true);
    await_margin(&shell, 0..4, 1);
    assert!(!shell.ok("validator list --home net/node0").contains(&old));

    // No block is final without the new key now.
    machines[1].process().stop(Signal::KILL);
    let friend = shell.ok("keygen friend.key");
    shell.ok(&format!("send --home net/node3 --key net/spenders/0.key --to {friend} --amount 5"));
}

#[test]
fn a_rotation_does_not_move_a_validator_to_where_nothing_listens() {
    let (shell, _machines) = network(4, 0);
    let old = mesh_key(&shell, 3);
    shell.ok("keygen new.key");
    let candidate = "validator candidate --home net/node3 --key new.key --mesh-address 127.0.0.1:1";
    shell.write("new.json", shell.ok(candidate));
    let replace = format!("validator replace {old} new.json {GOVERNORS}");
    shell.fails(&replace, "to 127.0.0.1:1, where nothing listens");

    // Nor if the node is also given another name at its state port.
    let port = shell.base_port + 3 * 3 + 2;
    shell.write("new.json", shell.ok(&format!("{candidate} --state-address localhost:{port}")));
    shell.fails(&replace, "to 127.0.0.1:1, where nothing listens");

    // Nor if nothing answers there, as when the node has been stopped.
    shell.write("new.json", shell.ok(&format!("{candidate} --state-address 127.0.0.1:2")));
    shell.fails(&replace, "to 127.0.0.1:1, where nothing listens");
    assert_eq!(changes_so_far(&shell), 0);
    shell.ok(&format!("{replace} --force"));
}

#[test]
fn the_governors_are_replaced_as_the_runbook_says() {
    let (mut shell, mut machines) = network(4, 0);
    let [x, y, z] = ["x", "y", "z"].map(|name| shell.ok(&format!("keygen {name}.key")));
    let by = |keys: &str| {
        format!("validator governors --governor {x} --threshold 1 --home net/node0 {keys}")
    };
    shell.fails(&by("--key alice.key"), "1 of the 2 approvals");
    shell.fails(&by("--key x.key --key y.key"), "not a governance key");
    shell.fails(
        &format!("validator governors --governor {x} --threshold 2 {GOVERNORS}"),
        "threshold",
    );
    shell.ok(&by("--key alice.key --key bob.key --out stale.json"));
    assert_eq!(changes_so_far(&shell), 0);

    let blanks = [("ADDRESS1", &*x), ("ADDRESS2", &*y), ("ADDRESS3", &*z)];
    machines[0].follow(&mut shell, "Replace the governors", &blanks);
    assert!(shell.ok("validator list --home net/node0").contains(&format!("any 2 of {x} {y} {z}")));
    shell.fails(&by("--key alice.key --key bob.key"), "not a governance key");
    shell.fails("validator submit stale.json --home net/node0", "already used");
    // The old governors sign for the right number and base, with a file that calls them the governors.
    shell.ok(&by("--out forged.json"));
    let mut forged = shell.json("forged.json");
    forged.as_object_mut().unwrap().remove("governors_in_office");
    shell.write("forged.json", forged.to_string());
    shell.ok("validator sign forged.json --home net/node0 --key alice.key --key bob.key");
    shell.fails("validator submit forged.json --home net/node0", "does not hold");

    // Every node is restarted after the handover, and the new governors sign with no network.
    await_log(&shell, 3, "a new validator set is in office");
    machines.iter_mut().for_each(|machine| machine.restart(&mut shell));
    shell.ok(&by("--out change.json"));
    for key in ["z.key", "y.key"] {
        shell.ok(&format!("validator sign change.json --genesis net/genesis.json --key {key}"));
    }
    shell.ok("validator submit change.json --home net/node2");
    assert!(shell.ok("validator list --home net/node2").contains(&format!("any 1 of {x}\n")));
    shell.ok(&format!("balance {x} --home net/node1"));
}

/// The first node passes the change on and never says so, and the second then calls its number used.
#[test]
fn a_change_whose_acceptance_was_lost_is_still_seen_to_be_final() {
    static IS_SENT: AtomicBool = AtomicBool::new(false);
    static IS_FINAL: AtomicBool = AtomicBool::new(false);
    let (shell, _machines) = network(5, 0);
    let silent = Proxy::inventing(|path| {
        if path == "/v1/validators/changes" {
            IS_SENT.store(true, Relaxed);
            eventually(|| IS_FINAL.load(Relaxed));
        }
        serde_json::to_vec(&kestrel_client::ApiError::not_yet("silent")).ok()
    });
    let last = shell.validators(0)["next"]["validators"][4]["mesh_key"].clone();
    shell.ok(&format!("validator remove {} {GOVERNORS} --out it.json", last.as_str().unwrap()));
    let submit =
        |api: &str| format!("validator submit it.json --force --home net/node0 --api {api}");
    let command = shell.start(&submit(&format!("{},{}", silent.url, shell.api(1))), "submit.log");
    eventually(|| IS_SENT.load(Relaxed));
    // The command itself may have given up on the first node by now, and be quicker.
    shell.output(&submit(&shell.api(1)));
    IS_FINAL.store(true, Relaxed);
    assert!(command.wait().success());
}

/// The node's first reply is lost. When it is asked again, the change is final and so is refused.
#[test]
fn a_change_whose_acceptance_was_lost_once_is_still_seen_to_be_final() {
    static IS_SENT: AtomicBool = AtomicBool::new(false);
    static IS_FINAL: AtomicBool = AtomicBool::new(false);
    let (shell, _machines) = network(5, 0);
    let lossy = Proxy::inventing(|path| {
        if path == "/v1/validators/changes" {
            if IS_SENT.swap(true, Relaxed) {
                return None;
            }
            eventually(|| IS_FINAL.load(Relaxed));
        }
        serde_json::to_vec(&kestrel_client::ApiError::not_yet("silent")).ok()
    });
    let last = shell.validators(0)["next"]["validators"][4]["mesh_key"].clone();
    shell.ok(&format!("validator remove {} {GOVERNORS} --out it.json", last.as_str().unwrap()));
    let submit =
        |api: &str| format!("validator submit it.json --force --home net/node0 --api {api}");
    let command = shell.start(&submit(&format!("{},{}", lossy.url, shell.api(1))), "submit.log");
    eventually(|| IS_SENT.load(Relaxed));
    // The command must not give up on the first node, and so be quicker, however long this takes.
    command.signal(Signal::STOP);
    shell.output(&submit(&shell.api(1)));
    eventually(|| shell.get(1, "/v1/validators").1["next"]["serial"] == 1);
    IS_FINAL.store(true, Relaxed);
    command.signal(Signal::CONT);
    assert!(command.wait().success(), "a final change was reported as failed");
}

#[test]
fn a_node_cannot_block_changes_by_showing_one_as_pending_that_was_never_sent() {
    static UNSENT: OnceLock<Value> = OnceLock::new();
    let (shell, _machines) = network(5, 0);
    let [kept, removed] = [3, 4].map(|node| mesh_key(&shell, node));
    shell.ok(&format!("validator remove {kept} {GOVERNORS} --out unsent.json"));
    UNSENT.set(shell.json("unsent.json")).unwrap();
    let liar = Proxy::lying(&shell.api(0), "/v1/validators", |reply| {
        let Ok(mut known) = serde_json::from_slice::<Value>(&reply) else { return reply };
        if known.get("pending").is_some() {
            known["pending"] = vec![UNSENT.get().unwrap().clone()].into();
        }
        known.to_string().into()
    });
    let nodes = format!("--api {},{}", liar.url, shell.api(1));
    shell.ok(&format!("validator remove {removed} {GOVERNORS} --force {nodes}"));
    eventually(|| shell.validators(0)["next"]["serial"] == 1);
    let next = shell.validators(0)["next"].to_string();
    assert!(next.contains(&kept) && !next.contains(&removed), "{next}");
}

#[test]
fn a_node_that_swallows_a_change_cannot_pass_it_off_as_final() {
    let (shell, _machines) = network(5, 0);
    // After the first question, its set is the one that the removal of the last member would give.
    let liar = Proxy::lying(&shell.api(0), "/v1/validators", |reply| {
        static IS_SENT: AtomicBool = AtomicBool::new(false);
        let Ok(mut known) = serde_json::from_slice::<Value>(&reply) else {
            IS_SENT.store(true, Relaxed);
            return r#"{"serial":0}"#.into();
        };
        if IS_SENT.load(Relaxed) {
            known["next"]["serial"] = 1.into();
            known["next"]["validators"].as_array_mut().unwrap().pop();
        }
        known.to_string().into()
    });
    let last = shell.validators(0)["next"]["validators"][4]["mesh_key"].clone();
    // The command would otherwise ask the validators first, and warn of any that a busy machine holds up.
    let remove = format!("validator remove {} {GOVERNORS} --force", last.as_str().unwrap());
    shell.fails(&format!("{remove} --api {}", liar.url), "the change may still apply");
    assert_eq!(changes_so_far(&shell), 0);
    shell.ok(&format!("{remove} --api {},{}", liar.url, shell.api(1)));
    eventually(|| changes_so_far(&shell) == 1);
}

/// To the node, it looks like a halt of the set that it knows.
#[test]
fn a_validator_with_old_data_is_not_called_a_follower_beside_another_that_is_as_old() {
    let shell = Shell::with_testnet("--followers 1 --epoch-blocks 8");
    let start = |node: u16| shell.start_node(&format!("net/node{node}"), "");
    let (old, others) = ([0, 4].map(start), [1, 2, 3].map(start));
    for home in ["net/node0", "net/node4"] {
        shell.await_status(home, |it| it["complete"] == true && it["height"].as_u64() > Some(1));
    }
    // From here on, their data is like a backup from before the change.
    drop(old);
    shell.write("new.json", shell.ok("validator candidate --home net/node4"));
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!("validator add new.json --force --home net/node1 {keys}"));
    eventually(|| shell.read("net/node1.log").contains("a new validator set is in office"));
    drop(others);

    let _old = [0, 4].map(start);
    shell.await_status("net/node4", |it| it["height"].is_u64());
    let mut shown = String::new();
    eventually(|| {
        shown = String::from_utf8(shell.output("status --home net/node4").stdout).unwrap();
        shown.contains("missing")
    });
    assert!(!shown.contains("role     follower"), "a validator in office is called a follower");
}
