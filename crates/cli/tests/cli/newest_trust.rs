//! Commands that are given a home begin at the newest validator set that it knows.

use std::fs;

use kestrel_chain::save_own_checkpoint;
use kestrel_ledger::{Checkpoint, unix_ms};
use kestrel_node::home::{read_config, read_json};
use rustix::process::Signal;

use crate::{
    proxy::Proxy,
    shell::{Shell, eventually},
};

#[test]
fn a_home_never_goes_back_to_the_founders_though_genesis_has_not_expired() {
    let shell = Shell::with_testnet("--followers 2 --epoch-blocks 4 --trusting-period 1d");
    let [_a, _b, _c, _d, follower] =
        [0, 1, 2, 3, 4].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(0));
    let digest = || shell.ok("validator checkpoint --digest --home net/node0");
    let of_founders = digest();
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!("validator block-limit 5000 --force --home net/node0 {keys}"));
    let serial = |node: u8| {
        let file = format!("net/node{node}/trust/checkpoint.json");
        shell.path(&file).exists().then(|| shell.json(&file)["set"]["serial"].as_u64())?
    };
    eventually(|| serial(4) == Some(1));
    follower.stop(Signal::TERM);

    // As after a start with a clock that was far ahead.
    let files =
        ["trust", "data/chain"].map(|it| shell.path(&format!("net/node4/{it}/checkpoint.json")));
    let ahead = Checkpoint { in_office_ms: 2 * unix_ms(), ..read_json(&files[0]).unwrap() };
    files.iter().for_each(|it| save_own_checkpoint(it.parent().unwrap(), &ahead).unwrap());
    shell.ok(&format!("join --home net/node4 --from {} --trust {}", shell.api(0), digest()));
    assert!(files.iter().all(|it| read_json::<Checkpoint>(it).unwrap().in_office_ms <= unix_ms()));

    // This node hides the handover, so a command that began at genesis could verify nothing new.
    let node = Proxy::lying(&shell.api(0), "/handovers", |_| br#"{"handovers":[]}"#.into());
    let (who, remote) = (shell.ok("keygen a.key"), format!("--home net/node4 --api {}", node.url));
    shell.ok(&format!("watch {who} --from-height 1 --to-height 1 {remote}"));
    shell.ok(&format!("balance {who} {remote}"));
    fs::remove_dir_all(shell.path("net/node4/data")).unwrap();
    shell.ok(&format!("balance {who} {remote}"));

    for word in [&digest(), &of_founders] {
        shell.ok(&format!("join --home net/node5 --from {} --trust {word}", shell.api(0)));
        assert_eq!(serial(5), Some(1));
    }
    let join = format!("join --home net/node5 --from {} --trust {of_founders}", node.url);
    shell.fails(&join, "knows later validators");
}

#[test]
fn a_home_from_an_older_digest_is_given_the_validators_that_have_come_since() {
    let shell = Shell::with_testnet("--followers 1 --epoch-blocks 4");
    let _nodes = [0, 1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(0));
    let digest = shell.ok("validator checkpoint --digest --home net/node0");
    shell.write("new.json", shell.ok("validator candidate --home net/node4"));
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!("validator add new.json --force --home net/node0 {keys}"));
    eventually(|| shell.validators(0)["current"]["serial"] == 1);

    shell.ok(&format!("join --home new --from {} --trust {digest}", shell.api(0)));
    let [new, added] = ["new", "net/node4"].map(|it| read_config(&shell.path(it)).unwrap().network);
    assert_eq!(new.peers, [added.advertise.unwrap()]);
}

#[test]
fn handovers_are_asked_for_again_at_another_node_than_the_one_that_has_none() {
    let shell = Shell::with_testnet("--epoch-blocks 4");
    let _nodes = [0, 1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(0));
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!("validator block-limit 5000 --force --home net/node0 {keys}"));
    eventually(|| shell.validators(0)["current"]["serial"] == 1);
    let digest = shell.ok("validator checkpoint --digest --home net/node0");

    let cut_off = |path: &str| {
        ["/v1/handovers", "/v1/validators"].contains(&path).then_some(r#"{"handovers":[]}"#)
    };
    let [one, other] = [(); 2].map(|()| Proxy::balancing(cut_off, &shell.api(0)));
    let who = shell.ok("keygen a.key");
    shell.ok(&format!("balance {who} --genesis net/genesis.json --api {}", one.url));
    shell.ok(&format!("join --home new --from {} --trust {digest}", other.url));
}

#[test]
fn a_stale_balance_is_given_on_a_chain_that_has_halted_on_a_sets_last_block() {
    let shell = crate::shell::Shell::with_testnet("--followers 1 --epoch-blocks 6");
    let _nodes = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["ready"] == true);
    shell.write("new.json", shell.ok("validator candidate --home net/node4"));
    // Three of five are no quorum. The command may wait for a block that never comes.
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    let _adding =
        shell.start(&format!("validator add new.json --home net/node0 {keys} --force"), "add");
    crate::shell::eventually(|| {
        shell.get(0, "/v1/handovers?from_epoch=0").1["handovers"][0].is_object()
    });
    let address = shell.ok("address net/spenders/0.key");
    shell.ok(&format!("balance --stale {address} --home net/node0"));
}
