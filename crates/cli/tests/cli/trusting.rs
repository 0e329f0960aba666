//! The trusting period.

use std::{thread::sleep, time::Duration};

use rustix::process::Signal;

use crate::{
    runbook::{Machine, await_log},
    shell::{Shell, eventually},
};

const PERIOD: Duration = Duration::from_secs(40);
const ADVICE: &str = "Get a newer checkpoint from a node that you trust";

#[test]
fn a_test_network_has_no_period_and_a_real_chain_has_two_weeks() {
    let shell = Shell::with_testnet("");
    assert!(shell.json("net/genesis.json").get("trusting").is_none());
    for node in 0..4 {
        shell.write(
            &format!("c{node}"),
            shell.ok(&format!("validator candidate --home net/node{node}")),
        );
    }
    let governor = shell.ok("keygen governor");
    shell.write("a.csv", format!("address,balance\n{governor},5\ntotal,5\n"));
    let genesis =
        format!("genesis c0 c1 c2 c3 --accounts-file a.csv --governor {governor} --threshold 1");
    let period = |flags| {
        let made: serde_json::Value =
            serde_json::from_str(&shell.ok(&format!("{genesis} {flags}"))).unwrap();
        made["trusting"]["period_s"].as_u64()
    };
    assert_eq!(
        ["", "--trusting-period 36h", "--trusting-period off"].map(period),
        [Some(14 * 86_400), Some(129_600), None]
    );
    for bad in ["14", "1s", "-1d", "99999999999999999d", "d", "1ä"] {
        let output = shell.output(&format!("{genesis} --trusting-period={bad}"));
        assert!(output.status.code() == Some(2) && output.stdout.is_empty(), "{bad}");
    }
    // Milliseconds in place of seconds would keep genesis young for ever.
    shell.fails(&format!("{genesis} --founded 1800000000000"), "in the future");
}

#[test]
fn old_trust_is_refused_until_it_is_renewed_and_recent_state_never_is() {
    let mut shell = Shell::with_testnet("--followers 3 --trusting-period 40s --founded 1000");
    // Nothing is written before the refusal.
    shell.fails("run --home net/node0", ADVICE);
    let init = format!("init --genesis net/genesis.json --base-port {}", shell.base_port + 21);
    shell.fails(&format!("{init} --home new"), ADVICE);
    assert!(!shell.path("new").exists());

    let start =
        |shell: &Shell, node| shell.start_node(&format!("net/node{node}"), "--accept-expired");
    let mut nodes: Vec<_> = (0..6).map(|node| start(&shell, node)).collect();
    let is_renewed =
        |node| shell.path(&format!("net/node{node}/data/chain/checkpoint.json")).exists();
    eventually(|| (0..6).all(is_renewed));
    // A node can be current before the first block, and only a block has a recent time.
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(0));
    assert!(nodes.pop().unwrap().stop(Signal::TERM).success());
    let cut_off = nodes.pop().unwrap();
    cut_off.signal(Signal::STOP);

    let address = shell.ok("address net/spenders/0.key");
    let balance = format!("balance {address} --api {} --genesis net/genesis.json", shell.api(0));
    shell.fails(&balance, ADVICE);
    shell.ok(&format!("{balance} --accept-expired"));
    shell.write("old.json", shell.ok("validator checkpoint --home net/node0"));
    shell.ok(&format!("{balance} --checkpoint old.json"));
    sleep(PERIOD + Duration::from_secs(2));
    shell.fails(&format!("{balance} --checkpoint old.json"), ADVICE);
    shell.fails(&format!("{init} --home new --checkpoint old.json"), ADVICE);

    // A node that was out of touch for the whole period stops, whether it ran meanwhile or not.
    cut_off.signal(Signal::CONT);
    assert_eq!(cut_off.wait().code(), Some(1));
    await_log(&shell, 4, ADVICE);
    shell.fails("run --home net/node5", ADVICE);

    // One that was in touch starts with no flag, even after a crash, and its commands work.
    nodes.remove(0).stop(Signal::KILL);
    let _restarted = shell.start_node("net/node0", "");
    shell.await_status("net/node0", |status| status["voting"] == true);
    shell.ok(&format!("balance {address} --home net/node0"));

    // The recipe, for a node with old data and for one with none.
    for node in [5, 6] {
        shell.write("new-checkpoint.json", shell.ok("validator checkpoint --home net/node1"));
        let mut machine = Machine::stopped(node);
        machine.follow(&mut shell, "Renew an expired node", &[]);
        shell.await_status(&format!("net/node{node}"), |status| status["ready"] == true);
    }
    shell.ok(&format!("{init} --home new --accept-expired"));
    let _new = shell.start_node("new", "");
    shell.await_status("new", |status| status["ready"] == true);
}
