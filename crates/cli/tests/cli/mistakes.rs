//! Mistakes that could not be undone are refused.

use std::{fs, os::unix::fs::PermissionsExt};

use kestrel_ledger::Address;

use crate::{shell::Shell, testnet::records};

#[test]
fn an_address_with_a_wrong_character_is_not_paid() {
    let shell = Shell::with_testnet("");
    let _nodes = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["ready"] == true);
    let pay = |to: &str| {
        shell.output(&format!("send --home net/node0 --key net/spenders/0.key --amount 5 {to}"))
    };
    let friend = shell.ok("keygen friend.key");
    let wrong = if &friend[20..21] == "2" { "3" } else { "2" };
    let mistyped = [&friend[..20], wrong, &friend[21..]].concat();
    assert!(!pay(&format!("--to {mistyped}")).status.success());
    assert_eq!(shell.get(0, &format!("/v1/accounts/{mistyped}")).0, 400);

    let bare = shell.ok("address friend.key --hex");
    assert!(!pay(&format!("--to {bare}")).status.success());
    assert!(pay(&format!("--to {friend}")).status.success());
    assert!(pay(&format!("--to-hex {bare} --name second")).status.success());
    for form in [&friend, &bare] {
        assert!(shell.ok(&format!("balance {form} --home net/node0")).contains("balance  10\n"));
        assert_eq!(shell.get(0, &format!("/v1/accounts/{form}?stale=true")).1["balance"], "10");
    }
}

#[test]
fn text_is_not_taken_for_binary_accounts() {
    let shell = Shell::new();
    let line = format!("{},10000000000000\n", "ab".repeat(32));
    let wide = "\u{feff}address,balance\r\na,".encode_utf16().flat_map(u16::to_le_bytes);
    let with_end_mark = line.replace('\n', "\x1a");
    for text in [line.into_bytes(), with_end_mark.into_bytes(), wide.collect()] {
        assert_eq!(text.len() % 40, 0);
        shell.write("accounts", text);
        shell.fails("testnet net --validators 4 --accounts-file accounts", "*.csv");
    }
}

#[test]
fn csv_gives_the_same_genesis_as_records_and_names_a_bad_line() {
    let shell = Shell::new();
    let [a, b] = [Address([1; 32]), Address([2; 32])];
    let testnet = |file: &str| format!("testnet {file}.d --validators 4 --accounts-file {file}");
    let csv = format!("\u{feff}address,balance\r\n{a},7\r\n{}, 5\r\n", b.to_hex());
    shell.write("good.csv", &csv);
    shell.write("good", records([(a, 7), (b, 5)]));
    let [from_csv, from_records] = ["good.csv", "good"].map(|file| {
        assert!(shell.ok(&testnet(file)).contains("2 accounts, with a supply of 12"));
        shell.json(&format!("{file}.d/genesis.json"))["state_root"].clone()
    });
    assert_eq!(from_csv, from_records);

    for (right, wrong, advice) in [
        ("address,balance", "balance,address", "line 2"),
        ("address,balance", "account,balance", "first line"),
        ("kes1qy", "kes1qz", "checksum"),
        (" 5", "5.5", "whole number"),
        (" 5", "5.000", "whole number"),
        (" 5", "5,000", "3 fields"),
    ] {
        shell.write("bad.csv", csv.replace(right, wrong));
        shell.fails(&testnet("bad.csv"), advice);
    }
    shell.write("bad.csv", format!("address,balance\n{a},1\n{b},-1\n"));
    shell.fails(&testnet("bad.csv"), "line 3");
}

#[test]
fn every_route_refuses_an_unknown_query_parameter() {
    let shell = Shell::with_testnet("");
    let _node = shell.start_node("net/node0", "");
    shell.await_status("net/node0", |status| status["complete"] == true);
    let account = format!("/v1/accounts/{}?stale=true", "ab".repeat(32));
    assert_eq!(shell.get(0, &format!("{account}&minheight=99999999")).0, 400);

    let description = shell.get(0, "/openapi.json").1;
    let described = description["paths"].as_object().unwrap().keys().map(String::as_str);
    for route in described.chain(["/", "/openapi.json"]) {
        let path = route.replace("{height}", "1").replace("{place}", "0");
        let path = path.replace("{address}", &"ab".repeat(32)).replace("{id}", &"ab".repeat(32));
        let method = if description["paths"][route]["post"].is_null() { "GET" } else { "POST" };
        let (status, error) = shell.request(0, method, &format!("{path}?x=1"));
        assert_eq!((status, &error["code"]), (400, &"malformed".into()), "{route}");
    }
    assert_eq!(shell.get(0, "/v1/handovers?from_epoch=0").0, 200);
}

#[test]
fn a_second_init_advises_removing_nothing() {
    let shell = Shell::with_testnet("");
    let key = shell.read("net/node0/node.key");
    for line in ["init --home net/node0 --genesis net/genesis.json", "keygen net/node0/node.key"] {
        shell.fails(line, "already exists");
        assert!(!String::from_utf8(shell.output(line).stderr).unwrap().contains("remove"));
    }
    assert_eq!(shell.read("net/node0/node.key"), key);
}

#[test]
fn a_home_that_is_typed_wins_over_the_environment() {
    let mut shell = Shell::with_testnet("");
    let _node = shell.start_node("net/node0", "");
    shell.await_status("net/node0", |_| true);
    shell.variables = vec![
        ("KESTREL_API", shell.api(0)),
        ("KESTREL_HOME", "net/node2".into()),
        ("KESTREL_GENESIS", "nowhere".into()),
    ];
    shell.ok("status");
    shell.fails("status --home net/node1", &format!("no answer from {}", shell.api(1)));
    shell.ok(&format!("validator checkpoint --stale --home net/node1 --api {}", shell.api(0)));
}

#[test]
fn no_digit_of_a_key_that_is_given_in_place_of_json_is_shown() {
    let shell = Shell::with_testnet("");
    let _nodes = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["ready"] == true);
    shell.write("secret", format!("31415926535{}\n", "a".repeat(53)));
    let friend = shell.ok("keygen friend.key");
    for line in [
        "init --home new --genesis secret",
        &format!("balance {friend} --home net/node0 --checkpoint secret"),
        &format!("send --home net/node0 --key friend.key --to {friend} --amount 5 --once secret"),
    ] {
        let said = String::from_utf8(shell.output(line).stderr).unwrap();
        assert!(!said.contains("31415") && said.contains("a key file"), "{line}: {said}");
    }
}

#[test]
fn no_error_advises_to_edit_a_key_file() {
    let shell = Shell::new();
    shell.ok("keygen my.key");
    shell.write("cut.key", &shell.read("my.key")[..63]);
    shell.fails("address cut.key", "restore the key from its backup");
    shell.fails("init --home new --genesis my.key", "keep it, and name another file");
}

/// The error of a watch of the addresses in `file`. One that accepts them stops at the heights.
fn refusal_to_watch(shell: &Shell, file: &str) -> String {
    let watch = format!("watch --addresses-file {file} --from-height 2 --to-height 1");
    String::from_utf8(shell.output(&watch).stderr).unwrap()
}

#[test]
fn a_key_file_is_not_taken_for_a_list_of_addresses() {
    let shell = Shell::new();
    let address = shell.ok("keygen my.key");
    let said = refusal_to_watch(&shell, "my.key");
    assert!(said.contains("a key file") && !said.contains(&shell.read("my.key")[..8]), "{said}");

    let hex = shell.ok("address my.key --hex");
    for (list, mode) in [(address, 0o600), (format!("{hex}\n{hex}"), 0o600), (hex, 0o644)] {
        shell.write("list", list);
        fs::set_permissions(shell.path("list"), fs::Permissions::from_mode(mode)).unwrap();
        assert!(refusal_to_watch(&shell, "list").contains("below the first block"));
    }
}
