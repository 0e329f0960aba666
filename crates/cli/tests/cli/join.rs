//! `kestrel join`, and a wiped validator on a chain that is older than its trusting period.

use std::{fs, thread::sleep, time::Duration};

use rustix::process::Signal;

use crate::{load::Load, shell::Shell};

#[test]
fn on_an_old_chain_a_wiped_validator_votes_again_unaided_and_a_new_one_joins() {
    let shell = Shell::with_testnet("--trusting-period 60s --epoch-blocks 30");
    let start = |node| shell.start_node(&format!("net/node{node}"), "");
    let mut nodes: Vec<_> = (0..4).map(start).collect();
    let _load = Load::start(&shell, 0, 20);
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(0));
    let digest = || shell.ok("validator checkpoint --digest --home net/node0");
    let (port, urls) = (shell.base_port + 21, [shell.api(6), shell.api(1)].join(","));
    let join = |home: &str, digest: &str| {
        format!(
            "join --home {home} --from {urls} --trust {digest} --host 127.0.0.1 --base-port {port}"
        )
    };
    let chain_id = shell.json("net/genesis.json")["chain_id"].as_str().unwrap().to_owned();
    let early_digest = digest();
    shell.ok(&join("early", &early_digest));
    sleep(Duration::from_mins(2));

    nodes.pop().unwrap().stop(Signal::KILL);
    fs::remove_dir_all(shell.path("net/node3/data")).unwrap();
    nodes.push(start(3));
    shell.await_status("net/node3", |status| status["voting"] == true);

    shell.fails(&join("new", &early_digest), "Get a newer checkpoint");
    let foreign = early_digest.replace(&chain_id, &"00".repeat(32));
    shell.fails(&join("new", &foreign), "another chain");
    shell.fails(&join("new", &format!("{chain_id}-1-{chain_id}")), "do not match --trust");
    assert!(!shell.path("new").exists());

    // A home that was never run has expired, and the same command renews it.
    shell.fails("run --home early", "kestrel join");
    shell.ok(&join("early", &digest()));
    let early = shell.start_node("early", "");
    shell.await_status("early", |status| status["ready"] == true);
    early.stop(Signal::TERM);

    let digest = digest();
    shell.ok(&join("new", &digest));
    let files =
        || ["node.key", "config.toml", "candidate.json"].map(|it| shell.read(&format!("new/{it}")));
    let first = files();
    shell.ok(&join("new", &digest));
    shell.fails(&join("new", &foreign), "another chain");
    assert_eq!(files(), first);

    let _new = shell.start_node("new", "");
    // Early in an epoch, so that the newcomer has most of it to wait.
    shell.await_status("new", |status| {
        status["ready"] == true && status["height"].as_u64().is_some_and(|it| it % 30 < 8)
    });
    shell.ok("validator add new/candidate.json --home net/node0 --key net/governance/0.key --key net/governance/1.key");
    shell.await_status("new", |status| {
        status["votes_from_height"].as_u64().is_some_and(|height| height % 30 == 0)
    });
    assert!(shell.ok("status --home new").contains("votes from height"));
    shell.await_status("new", |status| {
        status["voting"] == true && status["votes_from_height"].is_null()
    });
}
