//! What a bank asks of its accounts: statements, the total, sweeps, and why a transfer waits.

mod successive;

use std::{
    fs,
    time::{Duration, Instant},
};

use kestrel_client::{Client, Order, PaymentsQuery, TransferFate, WaitsFor};
use kestrel_ledger::{Address, Genesis, Population};
use kestrel_node::home::{Secret, read_json};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::{
    fleet::Fleet,
    load::Load,
    proxy::Proxy,
    shell::{Shell, eventually},
};

const FOLLOWER: u16 = 4;

/// Four validators, and a follower with the index.
fn network(flags: &str) -> Fleet {
    let mut fleet = Fleet::new(4, 1, &format!("--accounts 2000 --index {flags}"));
    fleet.start(0..=FOLLOWER);
    fleet.shell.variables.push(("KESTREL_HOME", "net/node0".into()));
    fleet
        .shell
        .await_status("net/node4", |it| it["ready"] == true && it["height"].as_u64() > Some(0));
    fleet
}

fn balance(shell: &Shell, address: &str) -> u64 {
    let answer: Value = shell.ok(&format!("balance {address} --json")).parse().unwrap();
    answer["balance"].as_str().unwrap().parse().unwrap()
}

/// The columns `credit`, `debit`, `fee` and `balance` of a statement, and its remarks.
fn statement(shell: &Shell, line: &str) -> (Vec<String>, String) {
    let output = shell.output(&format!("statement {line} --csv"));
    assert!(output.status.success(), "{output:?}");
    let (rows, remarks) = (String::from_utf8(output.stdout).unwrap(), output.stderr);
    assert!(
        rows.starts_with("time,height,place,counterparty,credit,debit,fee,balance,id,reference\n")
    );
    let money = |row: &str| Vec::from_iter(row.split(','))[4..8].join(",");
    (rows.lines().skip(1).map(money).collect(), String::from_utf8(remarks).unwrap())
}

/// Each row's height, place and record, by the route of whole blocks.
fn truth(shell: &Shell, address: &Address, last: u64) -> Vec<Value> {
    let rows = (1..=last).flat_map(|height| {
        let (_, block) = shell.get(0, &format!("/v1/blocks/{height}"));
        let all = block["transfers"].as_array().unwrap().clone().into_iter().enumerate();
        let own =
            all.filter(|(_, it)| it["from"] == address.to_hex() || it["to"] == address.to_hex());
        own.map(move |(place, it)| {
            json!([height, place, it["from"], it["to"], it["amount"], it["nonce"]])
        })
    });
    rows.collect()
}

#[test]
fn pages_have_just_the_rows_of_the_blocks_through_a_kill_and_a_wipe_and_validators_keep_no_index() {
    let mut fleet = network("--transfer-fee 1");
    fleet.set(1, "accounts", Some("true"));
    fleet.crash(1);
    let _load = Load::start(&fleet.shell, 0, 20);
    let people: Population = read_json(&fleet.shell.path("net/accounts.json")).unwrap();
    let (runtime, address) = (Runtime::new().unwrap(), people.address(5));
    let read = |shell: &Shell, node, order| {
        let (client, mut rows, mut top) = (Client::new(&shell.api(node)).unwrap(), Vec::new(), 0);
        let mut next =
            Some(PaymentsQuery { order: Some(order), limit: Some(7), ..Default::default() });
        while let Some(query) = next {
            let ask = || client.account_payments(&address, query);
            let page =
                runtime.block_on(kestrel_client::retry(Duration::from_secs(90), ask)).unwrap();
            // A block that is split between pages is in the `searched` of none.
            let heights = page.payments.iter().map(|it| it.height);
            top = heights.chain(page.searched.iter().map(|it| it.to)).fold(top, u64::max);
            next = query.next(&page);
            rows.extend(page.payments.iter().map(|it| json!(it)));
        }
        rows.sort_by_key(|it| {
            (order == Order::Newest).then(|| (it["height"].as_u64(), it["place"].as_u64()))
        });
        assert!(rows.iter().all(|it| it["fee"] == "1"));
        let fields = ["height", "place", "from", "to", "amount", "nonce"];
        let rows = Vec::from_iter(rows.iter().map(|it| json!(fields.map(|field| &it[field]))));
        shell.await_status("net/node0", |it| it["height"].as_u64() >= Some(top));
        assert_eq!(rows, truth(shell, &address, top));
        rows.len()
    };
    eventually(|| read(&fleet.shell, FOLLOWER, Order::Newest) > 10);
    fleet.crash(FOLLOWER);
    read(&fleet.shell, FOLLOWER, Order::Oldest);
    fleet.wipe(FOLLOWER);
    read(&fleet.shell, 0, Order::Newest);
    read(&fleet.shell, 1, Order::Oldest);

    let path = format!("/v1/accounts/{address}/payments");
    assert_eq!(fleet.shell.get(1, &format!("{path}?own=true")).0, 404);
    for query in ["limit=0", "limit=1001", "after=1.65536", "before=x", "order=up", "proof=1"] {
        assert_eq!(fleet.shell.get(FOLLOWER, &format!("{path}?{query}")).0, 400, "{query}");
    }
    for query in ["after=99999", "before=99999", "before=18446744073709551615.65535"] {
        assert_eq!(fleet.shell.get(FOLLOWER, &format!("{path}?{query}")).0, 503, "{query}");
    }
    fleet.stop(FOLLOWER);
    assert_eq!(fleet.shell.get(0, &path).0, 503);
}

#[test]
fn a_statement_has_each_payment_with_the_balance_and_says_what_is_proven() {
    let fleet = network("--transfer-fee 2");
    let (shell, rich) = (&fleet.shell, fleet.shell.ok("address net/spenders/0.key"));
    let shop = shell.ok("keygen shop.key");
    let pay = |key: &str, to: &str, amount| {
        let printed = shell.ok(&format!("send --key {key} --to {to} --amount {amount}"));
        printed.split_whitespace().last().unwrap().parse::<u64>().unwrap()
    };
    pay("net/spenders/0.key", &shop, 100);
    let height = pay("shop.key", &rich, 30);
    pay("shop.key", &shop, 5);

    let all = ["100,,,100", ",30,2,68", "5,5,2,66"];
    let (rows, remarks) = statement(shell, &shop);
    assert_eq!(rows, all);
    assert!(remarks.contains("Proven: the balance is 66") && remarks.contains("none is missing"));
    let (rows, remarks) = statement(shell, &format!("{shop} --last 2"));
    assert!(rows == all[1..] && remarks.contains("before them was 100"), "{remarks}");
    assert!(remarks.contains("Not proven: that no credit is missing"), "{remarks}");
    assert_eq!(
        statement(shell, &format!("{shop} --from-height {height} --to-height {height}")).0,
        all[1..2]
    );

    let table = shell.ok(&format!("statement {shop}"));
    assert!(table.contains(&rich) && table.contains("Proven"), "{table}");
    let mut months = Vec::from_iter(table.lines().skip(1).take(3).map(|it| &it[..7]));
    months.dedup();
    let monthly = months.iter().flat_map(|it| statement(shell, &format!("{shop} --month {it}")).0);
    assert_eq!(Vec::from_iter(monthly), all);
    for month in ["2001-02", "2999-12"] {
        let (rows, remarks) = statement(shell, &format!("{shop} --month {month}"));
        assert!(rows.is_empty() && remarks.contains("no block in that period"), "{remarks}");
    }
    shell.rejects(&format!("statement {shop} --month 2027-13"), "such as 2027-01");

    let liar = Proxy::lying(&shell.api(FOLLOWER), "/payments", |reply| {
        let mut page: Value = serde_json::from_slice(&reply).unwrap();
        page["payments"].as_array_mut().unwrap().retain(|it| it["amount"] != "30");
        page.to_string().into_bytes()
    });
    shell.fails(&format!("statement {shop} --api {}", liar.url), "do not fit");
    assert_eq!(statement(shell, &format!("{shop} --api {},{}", liar.url, shell.api(1))).0, all);
}

/// A month in which `address` has a payment.
fn a_month_of(shell: &Shell, address: &str) -> String {
    shell.ok(&format!("statement {address}")).lines().nth(1).unwrap()[..7].into()
}

/// The address of a new key, `shop.key`, that holds 100.
fn shop(shell: &Shell) -> String {
    let shop = shell.ok("keygen shop.key");
    shell.ok(&format!("send --key net/spenders/0.key --to {shop} --amount 100"));
    shop
}

#[test]
fn a_month_to_come_has_no_payment_although_the_chain_grows_between_two_questions() {
    let fleet = network("");
    let (shell, shop) = (&fleet.shell, shop(&fleet.shell));
    let growing = Proxy::inventing(|path| {
        let is_end = path.strip_prefix("/v1/heights?at=")?.starts_with("32503680000000");
        let height = if is_end { 1000 } else { 1 };
        Some(json!({"height": height, "exists": false}).to_string().into_bytes())
    });
    let line = format!("{shop} --month 2999-12 --api {},{}", growing.url, shell.api(FOLLOWER));
    let (rows, remarks) = statement(shell, &line);
    assert!(rows.is_empty() && remarks.contains("no block in that period"), "{remarks}");
}

#[test]
fn the_month_in_which_a_chain_has_halted_has_a_statement_only_with_stale() {
    let mut fleet = network("");
    let shop = shop(&fleet.shell);
    let month = a_month_of(&fleet.shell, &shop);
    [2, 3].into_iter().for_each(|it| fleet.stop(it));
    eventually(|| fleet.shell.get(0, &format!("/v1/heights?at={}", u64::MAX)).0 == 503);
    assert_eq!(
        statement(&fleet.shell, &format!("{shop} --month {month} --stale")).0,
        ["100,,,100"]
    );
}

#[test]
fn a_statement_is_whole_although_a_node_behind_the_balancer_has_dropped_its_blocks() {
    let fleet = network("");
    let (shell, shop) = (&fleet.shell, shop(&fleet.shell));
    let gone = r#"{"code":"gone","message":"dropped","retryable":false}"#;
    let pruned = move |path: &str| path.ends_with("/payments").then_some(gone);
    let balancer = Proxy::balancing(pruned, &shell.api(FOLLOWER));
    assert_eq!(statement(shell, &format!("{shop} --api {}", balancer.url)).0, ["100,,,100"]);
}

#[test]
fn a_sweep_takes_no_other_payments_file_or_path_for_its_own() {
    let fleet = network("");
    let (shell, shop) = (&fleet.shell, shop(&fleet.shell));
    let send = format!("send --key shop.key --to {}", shell.ok("keygen safe.key"));
    shell.ok(&format!("{send} --amount 9 --once part.json"));
    shell.rejects(&format!("{send} --all --once part.json"), "holds another payment");
    // A second try would not find a sweep that shares its name.
    fs::remove_file(shell.path("part.json")).unwrap();
    shell.rejects(&format!("{send} --all --once part.json"), "holds another payment");
    for flag in ["--total 5", "--repeats part.json"] {
        shell.rejects(&format!("{send} --all {flag}"), "cannot be used with");
    }
    assert_eq!(balance(shell, &shop), 91);
}

#[test]
fn a_sweep_pays_once_under_its_name_and_the_total_falls_by_just_the_fees() {
    let mut fleet = network("--transfer-fee 1 --account-fee 10");
    let total = |fleet: &mut Fleet| {
        let height = fleet.height(0);
        eventually(|| fleet.height(3) >= height);
        fleet.stop(3);
        let printed = fleet.shell.ok("db total --home net/node3");
        fleet.start([3]);
        let figure = |name| {
            printed.lines().find_map(|it| it.strip_prefix(name)?.trim().parse::<u128>().ok())
        };
        (figure("accounts").unwrap(), figure("total").unwrap())
    };
    let (accounts, supply) = total(&mut fleet);
    assert_eq!(accounts, 2000);

    let shell = &fleet.shell;
    let [till, safe] = ["till", "safe"].map(|it| shell.ok(&format!("keygen {it}.key")));
    let deposit = |name| {
        shell.ok(&format!("send --key net/spenders/0.key --to {till} --amount 100 --name {name}"))
    };
    let sweep = |flags| format!("send --key till.key --to {safe} --all {flags}");
    deposit("first");
    assert!(shell.ok(&sweep("--name monday")).contains("amount   89\n"));
    shell.fails(&sweep(""), "nothing beyond the fees");
    deposit("second");
    assert!(shell.ok(&sweep("--name monday")).contains("amount   89\n"));
    assert_eq!([&till, &safe].map(|it| balance(shell, it)), [100, 89]);
    shell.ok(&format!("send --key till.key --to {safe} --amount 9 --name part"));
    shell.rejects(&sweep("--name part"), "holds another payment");
    (0..2).for_each(|_| assert!(shell.ok(&sweep("--once tuesday.json")).contains("amount   89\n")));
    assert_eq!([&till, &safe].map(|it| balance(shell, it)), [0, 187]);

    let (rows, remarks) = statement(shell, &format!("{till} --last 1"));
    assert!(rows == [",89,1,0"] && remarks.contains("before them was 90"), "{rows:?} {remarks}");
    assert_eq!(total(&mut fleet), (accounts + 2, supply - 5 - 2 * 10));

    fleet.flags.insert(FOLLOWER, "--fill off");
    fleet.wipe(FOLLOWER);
    fleet.shell.await_status("net/node4", |it| it["ready"] == true);
    fleet.stop(FOLLOWER);
    assert!(!fleet.shell.output("db total --home net/node4").status.success());
}

#[test]
fn a_transfer_says_what_it_waits_for_and_a_request_waits_until_it_is_final() {
    let fleet = network("--transfer-fee 1");
    let (shell, poor) = (&fleet.shell, fleet.shell.ok("keygen poor.key"));
    let deposit =
        |amount| shell.ok(&format!("send --key net/spenders/0.key --to {poor} --amount {amount}"));
    deposit(10);
    let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
    let key = Secret::read(&shell.path("poor.key")).unwrap().account_key();
    let sent =
        [(15, 0), (1, 1)].map(|it| key.transfer(genesis.chain_id(), Address([7; 32]), it.0, it.1));
    let (runtime, client) = (Runtime::new().unwrap(), Client::new(&shell.api(0)).unwrap());
    assert_eq!(runtime.block_on(client.submit(&sent)).unwrap().accepted, 2);
    for (transfer, lack) in sent.iter().zip([WaitsFor::Funds(6), WaitsFor::Nonce(0)]) {
        eventually(|| {
            let (began, wait) = (Instant::now(), Duration::from_millis(300));
            let report = runtime.block_on(client.transfer_report(&transfer.id(), wait));
            assert!(began.elapsed() >= wait);
            report.is_ok_and(|it| it.waits_for == Some(lack))
        });
    }
    let path = format!("/v1/transfers/{}", sent[0].id());
    eventually(|| shell.get(0, &path).1["waits_for"] == json!({"funds": "6"}));
    assert_eq!(shell.get(0, &format!("{path}?wait_ms=30001")).0, 400);

    // That node has never heard of it.
    let other = Client::new(&shell.api(FOLLOWER)).unwrap();
    let waiting = runtime
        .spawn(async move { other.transfer_report(&sent[1].id(), Duration::from_secs(30)).await });
    deposit(8);
    let report = runtime.block_on(waiting).unwrap().unwrap();
    let TransferFate::Final { height } = report.fate else { panic!("{report:?}") };
    let block = runtime
        .block_on(kestrel_client::retry(Duration::from_secs(60), || client.raw_block(height)))
        .unwrap();
    assert_eq!(
        (block.records()[usize::from(report.place.unwrap())], report.fee),
        (sent[1], Some(1))
    );
}
