//! `kestrel testnet`.

use std::{fs, os::unix::fs::PermissionsExt};

use kestrel_ledger::{Address, Population};
use kestrel_node::config::Config;
use kestrel_trie::{Fragment, Position};
use serde_json::json;

use crate::shell::Shell;

pub fn records(accounts: impl IntoIterator<Item = (Address, u64)>) -> Vec<u8> {
    let record =
        |(address, balance): (Address, u64)| [&address.0[..], &balance.to_be_bytes()].concat();
    accounts.into_iter().flat_map(record).collect()
}

#[test]
fn homes_are_laid_out_as_documented() {
    let shell = Shell::with_testnet("--blank 1 --followers 1 --retain-blocks 7 --seed hush");
    let nodes = shell.json("net/nodes.json");
    assert_eq!(nodes.as_array().unwrap().len(), 5);
    for index in 0..5 {
        let (home, port) = (format!("node{index}"), shell.base_port + 3 * index);
        let role = if index < 4 { "validator" } else { "follower" };
        let api = format!("http://127.0.0.1:{port}");
        assert_eq!(nodes[usize::from(index)], json!({"home": home, "role": role, "api": api}));

        assert_eq!(shell.path(&format!("net/{home}/data/state")).exists(), index < 3);
        let key = fs::metadata(shell.path(&format!("net/{home}/node.key"))).unwrap();
        assert_eq!(key.permissions().mode() & 0o777, 0o600);
        let config: Config = shell.read(&format!("net/{home}/config.toml")).parse().unwrap();
        assert_eq!(config.state.retain_blocks.get(), 7);
        assert!(config.network.peers.len() >= 3);
        assert!(!config.network.peers.contains(&config.network.advertise.unwrap()));
        assert_eq!(shell.read(&format!("net/{home}/genesis.json")), shell.read("net/genesis.json"));
    }
    assert!(!shell.read("net/genesis.json").contains("hush"));
    for home in ["node0", "node2"] {
        assert!(shell.ok(&format!("db verify --home net/{home}")).contains("accounts  300"));
    }
    shell.fails("testnet net --validators 4 --accounts 1", "already exists");
}

#[test]
fn machines_with_one_seed_get_one_network() {
    let shell = Shell::new();
    shell.write("hosts", "a.example\n10.0.0.2\nfd00::3\na.example\n");
    let flags = "--validators 4 --blank 1 --accounts 2000 --hosts hosts --seed 5";
    shell.ok(&format!("testnet all {flags}"));
    for index in [2, 3] {
        shell.ok(&format!("testnet one{index} {flags} --only {index}"));
        for file in ["config.toml", "genesis.json", "node.key", "../nodes.json"] {
            let read = |dir: &str| shell.read(&format!("{dir}/node{index}/{file}"));
            assert_eq!(read(&format!("one{index}")), read("all"));
        }
        assert!(!shell.path(&format!("one{index}/node0")).exists());
    }
    assert!(!shell.path("one3/node3/data/state").exists());
    assert_eq!(shell.json("all/nodes.json")[2]["api"], "http://[fd00::3]:9006");
    let config: Config = shell.read("all/node1/config.toml").parse().unwrap();
    assert_eq!(config.listen.api.to_string(), "0.0.0.0:9003");

    let unseeded = |dir| shell.ok(&format!("testnet {dir} --validators 4 --accounts 1"));
    assert_ne!(unseeded("x").replace(" x", ""), unseeded("y").replace(" y", ""));
}

#[test]
fn the_description_and_a_file_of_the_same_accounts_give_the_same_root() {
    let shell = Shell::with_testnet("--spenders 10");
    let people: Population = serde_json::from_value(shell.json("net/accounts.json")).unwrap();
    assert_eq!((people.accounts, people.spenders), (300, 10));
    assert_eq!(shell.ok("address net/spenders/1.key"), people.address(1).to_string());
    let leaves: Vec<_> = (0..300).map(|index| people.leaf(index)).collect();
    let root = Fragment::from_leaves(Position::ROOT, &leaves).unwrap().hash().to_string();
    assert_eq!(shell.json("net/genesis.json")["state_root"], root);

    shell.write("accounts", records((0..300).rev().map(|i| (people.address(i), people.balance))));
    shell.ok("testnet file --validators 4 --accounts-file accounts");
    assert_eq!(shell.json("file/genesis.json")["state_root"], root);
}

#[test]
fn bad_input_is_refused_and_leaves_no_home() {
    let shell = Shell::new();
    let [a, b] = [Address([1; 32]), Address([2; 32])];
    let files = [
        (records([(a, 1), (b, 1), (a, 2)]), "listed twice"),
        (records([(a, u64::MAX), (b, 1)]), "more than 64 bits"),
        (vec![1; 41], "40 bytes"),
        (Vec::new(), "no money"),
    ];
    for (contents, advice) in files {
        shell.write("accounts", contents);
        shell.fails("testnet net --validators 4 --accounts-file accounts", advice);
    }
    shell.write("hosts", "a\nb\nc\nd:9000\n");
    for (flags, advice) in [
        ("3", "--validators"),
        ("4 --blank 4", "--blank"),
        ("4 --only 4", "--only"),
        ("4 --base-port 65530", "--base-port"),
        ("4 --hosts hosts", "without a port"),
        ("5 --hosts hosts", "each of the 5"),
    ] {
        shell.fails(&format!("testnet net --accounts 9 --validators {flags}"), advice);
    }
    assert_eq!(fs::read_dir(shell.path("net")).unwrap().count(), 0);
}

#[test]
fn a_repeated_row_is_named_by_its_line_and_its_address() {
    let (shell, [a, b]) = (Shell::new(), ["11", "22"].map(|byte| byte.repeat(32)));
    shell.write("a.csv", format!("address,balance\n{a},1\n{b},2\n{a},3\n"));
    shell.fails(
        "testnet net --validators 4 --accounts-file a.csv",
        &format!("line 4: {a} is listed twice"),
    );
}
