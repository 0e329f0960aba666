//! Many balances at one height, from a node that holds no state.

use std::time::{Duration, Instant};

use kestrel_ledger::Population;
use kestrel_node::home::read_json;
use serde_json::Value;
use tokio::{runtime::Runtime, task::JoinSet};

use crate::{
    fleet::Fleet,
    shell::{Shell, eventually},
};

#[test]
fn a_joiner_proves_many_balances_at_the_newest_height_or_one_that_is_kept() {
    let shell = Shell::with_testnet("--followers 1 --retain-blocks 600");
    let start = |node: u16, flags| shell.start_node(&format!("net/node{node}"), flags);
    let _validators = [0, 1, 2, 3].map(|node| start(node, ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(1));
    let _joiner = start(4, "--fill off");
    shell.await_status("net/node4", |status| status["ready"] == true);
    let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
    let addresses = (0..100).chain([1 << 40, 0]).map(|index| people.address(index));
    shell.write("list", addresses.map(|it| format!("{it}\r\n")).collect::<String>());

    let ask = |flags: &str| {
        let line = format!("balance --addresses-file list --json {flags}");
        serde_json::from_str::<Value>(&shell.ok(&line)).unwrap()
    };
    let newest = ask("--home net/node4");
    assert_eq!(newest["total"], "100000000000");
    assert_eq!(newest["accounts"].as_array().unwrap().len(), 102);
    assert_eq!(newest["accounts"][100]["exists"], false);

    let height = newest["height"].as_u64().unwrap();
    shell.await_status("net/node4", |status| status["height"].as_u64() > Some(height));
    // A node that falls behind on a busy machine may jump, and then keeps no earlier state.
    let urls = [4, 0, 1, 2, 3].map(|node| shell.api(node)).join(",");
    let any = format!("--genesis net/genesis.json --api {urls}");
    assert_eq!(ask(&format!("{any} --height {height}")), newest);
    assert_eq!(ask("--home net/node0 --no-verify")["accounts"], newest["accounts"]);
    shell.write("sheet.csv", format!("\u{feff}Name;Address\r\nAnn;{}\r\n", people.address(0)));
    let table = shell.ok(&format!("balance --addresses-file sheet.csv {any} --height 0"));
    let first = format!("address,balance,nonce,exists\n{},1000000000,0,true", people.address(0));
    assert_eq!(table, first);
}

#[test]
fn a_height_whose_state_is_no_longer_kept_is_refused_for_good() {
    let shell = Shell::with_testnet("--retain-blocks 2");
    let _nodes = [0, 1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let is_past = |status: &Value| status["height"].as_u64() > Some(4);
    shell.await_status("net/node0", |status| is_past(status) && status["unwritten_blocks"] == 0);
    let line = format!("balance {} --home net/node0 --height 1", "ab".repeat(32));
    shell.fails(&line, "does not keep the state at height 1");
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "neither answered nor called gone")]
fn a_height_that_no_peer_keeps_any_more_is_answered_or_called_gone() {
    let mut fleet = Fleet::new(4, 1, "--accounts 20000 --copy-state");
    let _ = std::fs::remove_dir_all(fleet.shell.path("net/node4/data"));
    fleet.set(4, "fill", Some("false"));
    fleet.start(0..5);
    eventually(|| fleet.height(4) > 0);
    let named = fleet.height(4);
    eventually(|| fleet.height(4) > named + 8);
    let friend = fleet.shell.ok("keygen friend.key");
    let key = "--key net/spenders/0.key --record paid.json";
    fleet.shell.ok(&format!("send --home net/node0 {key} --to {friend} --amount 777"));
    let paid = fleet.height(0);
    eventually(|| fleet.height(0) > paid + 25);
    (0..4).for_each(|node| fleet.stop(node));
    fleet.start([0]);
    let ask = |node| {
        let line = format!("balance {friend} --no-verify --height {named}");
        let output = fleet.shell.output(&format!("{line} --home net/node{node}"));
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    eventually(|| ask(0).1.contains("does not keep the state"));
    let (is_answered, said) = ask(4);
    let is_gone = said.contains("does not keep the state");
    assert!(is_answered || is_gone, "neither answered nor called gone: {said}");
}

#[test]
fn one_address_cannot_take_all_places_for_queries_that_wait_for_a_height() {
    let shell = Shell::with_testnet("");
    let _nodes = [0, 1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["ready"] == true);
    let url = format!("{}/v1/accounts/{}?min_height=99999", shell.api(0), "ab".repeat(32));
    let [greedy, other] = [2, 3].map(|host| {
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        client
            .local_address(Some([127, 0, 0, host].into()))
            .http2_prior_knowledge()
            .build()
            .unwrap()
    });
    Runtime::new().unwrap().block_on(async {
        let mut flood = JoinSet::from_iter((0..300).map(|_| greedy.get(&url).send()));
        // The first reply is to one that found no place.
        assert_eq!(flood.join_next().await.unwrap().unwrap().unwrap().status(), 503);
        let began = Instant::now();
        assert_eq!(other.get(&url).send().await.unwrap().status(), 503);
        assert!(began.elapsed() >= Duration::from_millis(900), "it was not allowed to wait");
    });
}
