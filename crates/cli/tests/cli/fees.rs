//! Fees on a running chain.

use kestrel_client::{Client, TransferFate};
use kestrel_ledger::{Fees, Genesis, Rules};
use kestrel_node::home::Secret;
use serde_json::Value;

use crate::shell::{Running, Shell, eventually};

/// Validator 3 has no state and validator 2 is down, so every block needs a vote that was
/// computed from a witness.
#[test]
fn fees_are_burned_and_what_cannot_pay_them_is_parked() {
    let mut shell = Shell::with_testnet("--blank 1 --transfer-fee 3 --account-fee 50");
    let _nodes = [(0, ""), (1, ""), (3, "--fill off")]
        .map(|(node, flags)| shell.start_node(&format!("net/node{node}"), flags));
    shell.variables.push(("KESTREL_HOME", "net/node0".into()));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(0));
    let balance = |address: &str| -> u64 {
        let answer: Value = shell.ok(&format!("balance {address} --json")).parse().unwrap();
        answer["balance"].as_str().unwrap().parse().unwrap()
    };
    let rich = shell.ok("address net/spenders/0.key");
    let [poor, stranger] = ["poor", "stranger"].map(|name| shell.ok(&format!("keygen {name}.key")));

    let before = balance(&rich);
    for name in 0..2 {
        shell.ok(&format!("send --key net/spenders/0.key --to {poor} --amount 20 --name {name}"));
    }
    assert_eq!((before - balance(&rich), balance(&poor)), (2 * 23 + 50, 40));
    shell.fails(&format!("send --key poor.key --to {rich} --amount 38"), "holds only 40");
    shell.fails(&format!("send --key poor.key --to {stranger} --amount 1"), "holds only 40");

    // A client that does not check first.
    let genesis: Genesis = serde_json::from_value(shell.json("net/genesis.json")).unwrap();
    let key = Secret::read(&shell.path("poor.key")).unwrap().account_key();
    let short = key.transfer(genesis.chain_id(), stranger.parse().unwrap(), 1, 0);
    let (runtime, client) =
        (tokio::runtime::Runtime::new().unwrap(), Client::new(&shell.api(1)).unwrap());
    assert_eq!(runtime.block_on(client.submit(&[short])).unwrap().accepted, 1);
    eventually(|| {
        matches!(runtime.block_on(client.transfer(&short.id())), Ok(TransferFate::Parked))
    });

    shell.ok(&format!("send --key poor.key --to {rich} --amount 37"));
    assert_eq!((before - balance(&rich), balance(&poor), balance(&stranger)), (59, 0, 0));
}

#[test]
fn a_founder_is_shown_the_accounts_and_the_fees_of_a_new_genesis() {
    let shell = Shell::with_testnet("");
    for node in 0..4 {
        shell.write(
            &format!("c{node}"),
            shell.ok(&format!("validator candidate --home net/node{node}")),
        );
    }
    let owner = shell.ok("keygen owner.key");
    shell.write("accounts.csv", format!("address,balance\n{owner},500\n"));
    let line = format!(
        "genesis c0 c1 c2 c3 --accounts-file accounts.csv --total 500 --governor {owner} --threshold 1"
    );
    let output = shell.output(&format!("{line} --transfer-fee 1 --account-fee 100"));
    let told = "1 accounts, with a supply of 500\nfees: 1 a transfer, and 100 more if it makes an account\n";
    assert!(output.stderr.starts_with(told.as_bytes()), "{output:?}");
    let genesis: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(genesis["fees"], serde_json::json!({"transfer": "1", "account": "100"}));
    shell.fails(&format!("{line} --account-fee 500"), "the fees leave nothing");

    shell.write(
        "accounts.csv",
        format!("address_hex,balance\n{owner},500\n{},0\n", "ab".repeat(32)),
    );
    shell.fails(&format!("{line} --account-fee 100"), "no account may be empty, and 1 are");
}

#[test]
fn fees_are_part_of_the_chain_id_and_must_be_payable() {
    let shell = Shell::with_testnet("--transfer-fee 3");
    let mut genesis = shell.json("net/genesis.json");
    genesis["fees"]["transfer"] = "2".into();
    shell.write("cheaper.json", genesis.to_string());
    shell.fails("init --home home --genesis cheaper.json", "chain_id is not the hash");

    let flags = format!("--validators 4 --accounts 9 --account-fee {}", u64::MAX);
    shell.fails(&format!("testnet dear {flags}"), "the fees leave nothing");
    assert!(!shell.path("dear/node0").exists() && !shell.path("home").exists());
}

/// A chain as `385e602` made it, with an account fee of 50 beside the accounts in `accounts.csv`.
fn found_in_protocol_1(shell: &Shell) {
    let (flags, port) = ("--accounts-file accounts.csv --epoch-blocks 4", shell.base_port);
    shell.ok(&format!("testnet net --validators 4 {flags} --base-port {port}"));
    let mut file = shell.json("net/genesis.json");
    (file["protocol"], file["block_limit"]) = (Value::Null, Value::Null);
    let free: Genesis = serde_json::from_value(file).unwrap();
    let genesis = free.with_fees(Fees { transfer: 0, account: 50 });
    let identity = serde_json::json!({"format": 2, "chain_id": genesis.chain_id()});
    for home in (0..4).map(|node| format!("net/node{node}")) {
        shell.write(&format!("{home}/genesis.json"), serde_json::to_string(&genesis).unwrap());
        shell.write(&format!("{home}/data/identity.json"), identity.to_string());
    }
}

fn switch_to_protocol_2(shell: &Shell) {
    let epoch = shell.validators(0)["epoch"].as_u64().unwrap() + 3;
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!(
        "validator switch --home net/node0 --protocol 2 --epoch {epoch} {keys} --force"
    ));
    shell.await_status("net/node0", |status| status["protocol"] == 2);
}

#[test]
fn an_empty_account_costs_the_fee_from_the_switch_on_for_votes_replays_and_restores() {
    let shell = Shell::new();
    let [rich, early, late] = ["rich", "early", "late"].map(|it| shell.ok(&format!("keygen {it}")));
    shell.write("accounts.csv", format!("address,balance\n{rich},500\n{early},0\n{late},0\n"));
    found_in_protocol_1(&shell);
    let _nodes = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(0));
    let balance = |node: u16| {
        let answer = shell.ok(&format!("balance {rich} --json --home net/node{node}"));
        answer.parse::<Value>().unwrap()["balance"].take()
    };
    let send = |to, amount| format!("send --home net/node0 --key rich --to {to} --amount {amount}");
    shell.ok(&send(&early, 1));
    assert_eq!(balance(0), "499");

    switch_to_protocol_2(&shell);
    shell.fails(&send(&late, 450), "holds only 499");
    (0..2).for_each(|name| _ = shell.ok(&format!("{} --name {name}", send(&late, 1))));
    assert_eq!(balance(0), "447");

    let height = shell.get(0, "/v1/status").1["height"].as_u64();
    let last = shell.start_node("net/node3", "");
    shell.await_status("net/node3", |it| it["durable"] == true && it["height"].as_u64() > height);
    assert_eq!(balance(3), "447");
    drop(last);
    shell.ok("db backup --home net/node0 kept");
    std::fs::remove_dir_all(shell.path("net/node3/data")).unwrap();
    shell.ok("db restore --home net/node3 kept");
}

/// A running chain of protocol 1, on which `poor` holds less than the account fee, and its two empty accounts.
fn poor_beside_empty_accounts(shell: &Shell) -> ([String; 2], [Running; 4]) {
    let [poor, early, late] = ["poor", "early", "late"].map(|it| shell.ok(&format!("keygen {it}")));
    shell.write("accounts.csv", format!("address,balance\n{poor},2\n{early},0\n{late},0\n"));
    found_in_protocol_1(shell);
    let nodes = [0, 1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(0));
    ([early, late], nodes)
}

#[test]
fn nodes_pay_an_empty_account_without_the_fee_in_hand_until_the_switch_and_then_park_that() {
    let shell = Shell::new();
    let ([early, late], _nodes) = poor_beside_empty_accounts(&shell);
    let genesis: Genesis = serde_json::from_value(shell.json("net/node0/genesis.json")).unwrap();
    let key = Secret::read(&shell.path("poor")).unwrap().account_key();
    let (runtime, client) =
        (tokio::runtime::Runtime::new().unwrap(), Client::new(&shell.api(0)).unwrap());
    let pay = |to: &str, nonce, fate: &str| {
        let transfer = key.transfer(genesis.chain_id(), to.parse().unwrap(), 1, nonce);
        assert_eq!(runtime.block_on(client.submit(&[transfer])).unwrap().accepted, 1);
        eventually(|| {
            shell.get(0, &format!("/v1/transfers/{}", transfer.id())).1["status"] == fate
        });
    };
    pay(&early, 0, "final");
    switch_to_protocol_2(&shell);
    pay(&late, 1, "parked");
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "holds only 2")]
fn until_the_switch_send_pays_an_empty_account_without_the_fee_in_hand() {
    let shell = Shell::new();
    let ([empty, _], _nodes) = poor_beside_empty_accounts(&shell);
    shell.ok(&format!("send --home net/node0 --key poor --to {empty} --amount 1"));
}

#[test]
fn until_the_switch_the_height_of_a_payment_tells_an_empty_account_from_a_new_one() {
    let shell = Shell::new();
    let [rich, empty, new] = ["rich", "empty", "new"].map(|it| shell.ok(&format!("keygen {it}")));
    shell.write("accounts.csv", format!("address,balance\n{rich},500\n{empty},0\n"));
    found_in_protocol_1(&shell);
    let _nodes = [0, 1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(0));

    let genesis: Genesis = serde_json::from_value(shell.json("net/node0/genesis.json")).unwrap();
    let key = Secret::read(&shell.path("rich")).unwrap().account_key();
    let both = [(empty, 0), (new, 1)]
        .map(|(to, nonce)| key.transfer(genesis.chain_id(), to.parse().unwrap(), 1, nonce));
    let (runtime, client) =
        (tokio::runtime::Runtime::new().unwrap(), Client::new(&shell.api(0)).unwrap());
    assert_eq!(runtime.block_on(client.submit(&both)).unwrap().accepted, 2);
    let is_for_empty = both.map(|transfer| {
        let height =
            || shell.get(0, &format!("/v1/transfers/{}", transfer.id())).1["height"].as_u64();
        eventually(|| height().is_some());
        height().map(Rules::is_for_empty_accounts)
    });
    assert_eq!(is_for_empty, [Some(true), Some(false)]);
}
