//! A node keeps no payment that it cannot pass on.

use std::ops::Range;

use kestrel_client::{Client, ErrorCode};
use kestrel_ledger::{Address, Genesis, Population, unix_ms};
use kestrel_node::home::read_json;
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::{
    fleet::Fleet,
    shell::{Shell, eventually},
};

#[test]
fn a_node_takes_payments_in_a_halt_and_leaves_them_to_a_peer_when_it_stops_but_takes_none_alone() {
    let shell = Shell::with_testnet("--followers 1");
    let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
    let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
    let pay =
        |nonce| people.key(2).unwrap().transfer(genesis.chain_id(), Address([7; 32]), 1, nonce);
    let (runtime, client) = (Runtime::new().unwrap(), Client::new(&shell.api(4)).unwrap());
    let submit = || runtime.block_on(client.submit(&Vec::from_iter((0..20).map(pay))));
    let start = |node: u16| shell.start_node(&format!("net/node{node}"), "");

    let follower = start(4);
    shell.await_status("net/node4", |status| status["peers"] == 0);
    // While it opens its data it cannot tell yet, and what it takes then is gone with the crash.
    eventually(|| submit().is_err_and(|it| it.code() == Some(ErrorCode::NotYetAvailable)));
    follower.stop(Signal::KILL);

    let [_first, _second, third, fourth, follower] = [0, 1, 2, 3, 4].map(start);
    (0..5).for_each(|it| shell.await_status(&format!("net/node{it}"), |s| s["ready"] == true));
    [third, fourth].into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    shell.await_status("net/node4", |status| status["ready"] == false);
    assert_eq!(submit().unwrap().accepted, 20);
    assert!(follower.stop(Signal::TERM).success());
    let held = r#"kestrel_mempool_transfers{kind="outbox"} 20"#;
    assert!((0..2).any(|node| shell.text(node, "GET", "/metrics").1.contains(held)));

    let _rest = [2, 3].map(start);
    eventually(|| shell.get(0, &format!("/v1/accounts/{}", people.address(2))).1["nonce"] == "20");
}

#[test]
fn a_start_soon_after_a_clean_stop_takes_up_a_backlog_and_a_gap_and_a_late_one_does_not() {
    let mut fleet = Fleet::new(4, 1, "--accounts 300 --copy-state");
    let people: Population = read_json(&fleet.shell.path("net/accounts.json")).unwrap();
    let genesis: Genesis = read_json(&fleet.shell.path("net/genesis.json")).unwrap();
    let (runtime, client) = (Runtime::new().unwrap(), Client::new(&fleet.shell.api(4)).unwrap());
    let submit = |sender, nonces: Range<u64>| {
        let key = people.key(sender).unwrap();
        let pay = |nonce| key.transfer(genesis.chain_id(), Address([7; 32]), 1, nonce);
        let batch = Vec::from_iter(nonces.map(pay));
        assert_eq!(runtime.block_on(client.submit(&batch)).unwrap().accepted, batch.len());
    };
    let await_nonce = |fleet: &Fleet, sender, nonce: &str| {
        let path = format!("/v1/accounts/{}", people.address(sender));
        eventually(|| fleet.shell.get(0, &path).1["nonce"] == nonce);
    };
    fleet.start(0..5);
    fleet.await_ready(4);
    // No peer adopts these, since their first nonce is missing.
    [1..4000, 4000..6000].into_iter().for_each(|nonces| submit(2, nonces));
    fleet.stop(4);
    let stopped_at = fleet.height(0);
    fleet.start([4]);
    fleet.await_ready(4);
    // A leader keeps what it was sent for eight blocks.
    eventually(|| fleet.height(0) > stopped_at + 9);
    submit(2, 0..1);
    await_nonce(&fleet, 2, "6000");

    submit(3, 1..9);
    fleet.stop(4);
    let file = "net/node4/unsettled-transfers";
    let mut saved = std::fs::read(fleet.shell.path(file)).unwrap();
    saved[..8].copy_from_slice(&(unix_ms() - 11 * 60_000).to_be_bytes());
    fleet.shell.write(file, saved);
    fleet.start([4]);
    eventually(|| !fleet.shell.path(file).exists());
    let metrics = fleet.shell.text(4, "GET", "/metrics").1;
    for kind in ["outbox", "parked"] {
        assert!(metrics.contains(&format!("kestrel_mempool_transfers{{kind=\"{kind}\"}} 0")));
    }
}
