//! A node keeps no payment that it cannot pass on.

use kestrel_client::{Client, ErrorCode};
use kestrel_ledger::{Address, Genesis, Population};
use kestrel_node::home::read_json;
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::shell::{Shell, eventually};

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
