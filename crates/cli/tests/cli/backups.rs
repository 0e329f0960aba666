//! `kestrel db backup`, `kestrel db restore`, and a node that is given such a folder.

mod disaster;
#[cfg(target_os = "linux")]
pub mod faults;
#[cfg(target_os = "linux")]
mod refounding;
#[cfg(target_os = "linux")]
mod restores;
mod small_damage;
mod with_archives;

use std::{collections::BTreeMap, fs, os::unix::fs::FileExt, path::PathBuf};

use kestrel_ledger::Population;
use kestrel_node::home::{read_config, read_json};
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    load::Load,
    runbook::await_refusal_of_the_last_three,
    shell::{Running, Shell, eventually},
};

fn home(node: u16) -> String {
    format!("net/node{node}")
}

fn start_validators(shell: &Shell) -> [Running; 4] {
    let nodes = [0, 1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    (0..4).for_each(|node| shell.await_status(&home(node), |it| it["ready"] == true));
    nodes
}

fn height(shell: &Shell) -> u64 {
    shell.get(0, "/v1/status").1["height"].as_u64().unwrap()
}

fn await_height(shell: &Shell, node: u16, height: u64) {
    shell.await_status(&home(node), |it| it["height"].as_u64() >= Some(height));
}

/// A node that has started late fetches the first blocks afterwards.
fn await_history(shell: &Shell, node: u16) {
    shell.await_status(&home(node), |it| it["durable"] == true);
}

fn height_of(shell: &Shell, backup: &str) -> Option<u64> {
    let names = fs::read_dir(shell.path(backup)).ok()?.flatten().map(|it| it.file_name());
    names.filter_map(|it| it.to_str()?.strip_prefix("height-")?.parse().ok()).max()
}

/// Without its certificate, whose signers differ from node to node.
fn block(shell: &Shell, node: u16, height: u64) -> Value {
    let mut reply = (0, Value::Null);
    eventually(|| {
        reply = shell.get(node, &format!("/v1/blocks/{height}"));
        reply.0 == 200
    });
    reply.1["certificate"].take();
    reply.1
}

/// Returns the new account.
fn pay_a_friend(shell: &Shell, name: &str) -> String {
    let friend = shell.ok(&format!("keygen {name}.key"));
    let key = format!("--key net/spenders/0.key --record {name}.json");
    shell.ok(&format!("send --home net/node0 {key} --to {friend} --amount 777"));
    friend
}

fn balance(shell: &Shell, node: u16, address: &str) -> String {
    let answer = shell.ok(&format!("balance {address} --json --home {}", home(node)));
    serde_json::from_str::<Value>(&answer).unwrap()["balance"].as_str().unwrap().into()
}

fn files(folder: PathBuf) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let contents = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => BTreeMap::from([(path, bytes)]),
        Err(_) => files(path),
    };
    paths.flat_map(contents).collect()
}

/// On a busy machine, lines of progress may come before the error.
#[track_caller]
fn fails(shell: &Shell, line: &str, advice: &str) {
    let output = shell.output(line);
    let said = String::from_utf8(output.stderr).unwrap();
    let is_advice = |it: &str| it.starts_with("error: ") && it.contains(advice);
    assert!(
        output.status.code() == Some(1) && said.lines().last().is_some_and(is_advice),
        "{said}"
    );
}

#[test]
fn a_chain_that_loses_all_data_comes_back_from_a_backup_but_only_as_a_new_chain() {
    let shell = Shell::with_testnet("--epoch-blocks 4 --transfer-fee 1 --account-fee 100");
    let (nodes, load) = (start_validators(&shell), Load::start(&shell, 1, 10));
    shell.ok("db backup --home net/node0 kept");
    let following = shell.start("db backup --home net/node1 kept --follow", "backup.log");
    eventually(|| shell.read("backup.log").contains("has the state"));
    fails(&shell, "db backup --home net/node0 kept", "another backup is writing");
    let saved = pay_a_friend(&shell, "saved");
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!(
        "validator governors --home net/node0 --governor {saved} --threshold 1 {keys}"
    ));
    let in_the_new_set = height(&shell) + 5;
    eventually(|| height_of(&shell, "kept") > Some(in_the_new_set));
    assert!(following.stop(Signal::TERM).success());

    let top = height_of(&shell, "kept").unwrap();
    await_height(&shell, 0, top + 1);
    let taken_back = pay_a_friend(&shell, "taken-back");
    shell.ok("db backup --home net/node0 later");
    let blocks = Vec::from_iter((1..=top).map(|height| block(&shell, 0, height)));
    drop(load);
    nodes.into_iter().for_each(|node| _ = node.stop(Signal::KILL));
    (0..4).for_each(|node| fs::remove_dir_all(shell.path(&home(node)).join("data")).unwrap());

    // Restored validators are blank, and do not by themselves take the chain back.
    (1..4).for_each(|node| _ = shell.ok(&format!("db restore --home {} kept", home(node))));
    let verified = shell.ok("db verify --home net/node1");
    assert!(verified.contains(blocks[top as usize - 1]["state_root"].as_str().unwrap()));
    assert!(verified.contains("holes     0\n") && verified.contains("missing   0 blocks"));
    let blank = [1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    (1..4).for_each(|node| await_height(&shell, node, top));
    await_refusal_of_the_last_three(&shell);
    drop(blank);

    // One operator has a newer backup than the height that all have agreed on.
    shell.write("new.json", shell.ok("genesis --continue kept"));
    for (node, folder) in (0..).zip(["kept", "kept", "later", "kept"]) {
        let data = shell.path(&home(node)).join("data");
        let _ = fs::rename(&data, data.with_extension("old"));
        let refound = format!("db refound --home {} --genesis new.json", home(node));
        let output = shell.output(&format!("{refound} {folder}"));
        // On a slow machine, the state of `later` has by then been sealed above that height.
        if !output.status.success() {
            assert!(String::from_utf8(output.stderr).unwrap().contains("no state from height"));
            shell.ok(&format!("{refound} kept"));
        }
    }
    let (old, new) = (shell.json("net/genesis.json"), shell.json("new.json"));
    assert_eq!(new["state_root"], blocks[top as usize - 1]["state_root"]);
    assert_eq!((&new["fees"], &new["governance"]["threshold"]), (&old["fees"], &1.into()));
    let _nodes = start_validators(&shell);
    let new = pay_a_friend(&shell, "fresh");
    assert_eq!([&saved, &taken_back, &new].map(|it| balance(&shell, 0, it)), ["777", "0", "777"]);
    let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
    for address in (0..people.accounts).map(|index| people.address(index)) {
        let path = format!("/v1/accounts/{}", hex::encode(address.0));
        eventually(|| shell.get(3, &path).1["exists"] == true);
    }
    await_history(&shell, 0);
    fails(&shell, "db backup --home net/node0 kept", "another chain");
    assert!(shell.ok("db backup --home net/node0 next").contains("every block"));
}

#[test]
fn a_backup_of_a_home_from_before_there_were_seals_asks_for_the_upgrade() {
    let shell = Shell::with_testnet("--copy-state");
    let nodes = start_validators(&shell);
    await_height(&shell, 0, 3);
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    let state = files(shell.path("net/node0/data/state")).into_keys();
    let seals = state.filter(|it| it.extension().is_some_and(|it| it == "seal"));
    seals.for_each(|seal| fs::remove_file(seal).unwrap());
    let (back_up, identity) = ("db backup --home net/node0 kept", "net/node0/data/identity.json");
    fails(&shell, back_up, "of the state has a sound copy");
    let old = serde_json::json!({"format": 2, "chain_id": shell.json(identity)["chain_id"]});
    shell.write(identity, old.to_string());
    fails(&shell, back_up, "no seals: upgrade the node");
}

#[test]
fn bad_input_changes_nothing_and_a_second_backup_repairs_the_first() {
    let (shell, other) =
        (Shell::with_testnet("--followers 1"), Shell::with_testnet("--seed other"));
    let nodes = start_validators(&shell);
    await_height(&shell, 0, 3);
    await_history(&shell, 0);
    drop(nodes);
    let (back_up, restore) =
        ("db backup --home net/node0 kept", "db restore --home net/node4 kept");
    let homes = files(shell.path("net"));
    fails(&shell, restore, "No such file");
    fails(&shell, "db restore --home net/node4 net", "no backup");
    fails(&shell, "db backup --home net/node0 net", "has other files");
    fails(&shell, "db backup --home net/node4 kept", "has no state");
    shell.ok(back_up);
    let kept = shell.path("kept");
    fails(&other, &format!("db backup --home net/node0 {}", kept.display()), "another chain");
    fails(&other, &format!("db restore --home net/node0 {}", kept.display()), "another chain");
    fails(&shell, "db restore --home net/node1 kept", "was left as it is");
    fails(&shell, &format!("{restore} --abandon-above 100000"), "kestrel db refound");

    for (extension, offset, advice) in
        [("run", 100, "no sound copy of"), ("blocks-v1", 16 + 15, "block 1 is damaged")]
    {
        let is_hit = |(path, _): &(PathBuf, _)| path.extension().is_some_and(|it| it == extension);
        let (path, mut bytes) = files(kept.clone()).into_iter().find(is_hit).unwrap();
        match extension {
            "run" => bytes[offset..].fill(0),
            _ => bytes[offset] ^= 1,
        }
        fs::write(path, bytes).unwrap();
        fails(&shell, restore, advice);
        assert!(files(shell.path("net")) == homes, "{extension}");
        shell.ok(back_up);
    }
    assert_eq!(fs::read_dir(kept.join("pieces")).unwrap().count(), 1);

    // As after a restore that was killed.
    fs::create_dir_all(shell.path("net/node4/data/state")).unwrap();
    shell.write("net/node4/data/restoring", "");
    shell.write("net/node4/data/state/restoring", "");
    shell.write("net/node4/data/state/00000001.heap", "half");
    fails(&shell, "run --home net/node4", "was cut short");
    assert!(shell.ok(restore).contains("every block"));
    assert!(shell.ok("db verify --home net/node4").contains("accounts  300"));
}

#[test]
fn history_that_rots_in_the_folder_is_mended_from_the_node_or_else_reported() {
    let shell = Shell::with_testnet("--followers 1");
    let nodes = start_validators(&shell);
    await_height(&shell, 0, 4);
    await_history(&shell, 0);
    drop(nodes);
    // A restored state is sealed at the top, so its pieces need no block.
    shell.ok("db backup --home net/node0 first");
    shell.ok("db restore --home net/node4 first");
    let back_up = "db backup --home net/node4 kept";
    shell.ok(back_up);
    let rot = |folder: &str, kind: &str, height: usize| {
        let name = format!("{folder}/0000000000.{kind}-v1");
        let mut bytes = fs::read(shell.path(&name)).unwrap();
        let offset = u64::from_be_bytes(*bytes[16 * height..].first_chunk().unwrap()) >> 8;
        bytes[offset as usize + 20] ^= 1;
        shell.write(&name, bytes);
    };

    let follow = || {
        let _following = shell.start(&format!("{back_up} --follow"), "backup.log");
        eventually(|| shell.read("backup.log").contains("has the state"));
        eventually(|| is_sound(&shell, "kept"));
    };
    let once = || assert!(shell.ok(back_up).contains("every block") && is_sound(&shell, "kept"));
    for mend in [&once as &dyn Fn(), &follow] {
        rot("kept/blocks", "blocks", 1);
        rot("kept/blocks", "headers", 3);
        assert!(!is_sound(&shell, "kept"));
        mend();
    }

    rot("kept/blocks", "blocks", 2);
    rot("net/node4/data/chain", "blocks", 2);
    assert!(shell.ok(back_up).contains("all but 1 of the blocks"));
    assert!(shell.ok("db backup --home net/node0 kept").contains("every block"));
    assert!(is_sound(&shell, "kept"));
}

fn is_sound(shell: &Shell, backup: &str) -> bool {
    let report = kestrel_chain::verify_archive(&shell.path(backup).join("blocks"), None).unwrap();
    report.missing == 0 && report.damaged_files.is_empty()
}

#[test]
fn a_follower_with_the_folder_serves_the_state_and_the_blocks_that_every_node_has_lost() {
    let shell = Shell::with_testnet("--followers 1 --copy-state");
    let nodes = start_validators(&shell);
    let friend = pay_a_friend(&shell, "friend");
    let paid = height(&shell);
    (0..4).for_each(|node| await_height(&shell, node, paid + 5));
    (0..4).for_each(|node| await_history(&shell, node));
    shell.ok("db backup --home net/node0 kept");
    let blocks = Vec::from_iter((1..=paid).map(|height| block(&shell, 0, height)));
    drop(nodes);
    for data in (0..4).map(|node| shell.path(&home(node)).join("data")) {
        fs::remove_dir_all(data.join("state")).unwrap();
        let archive = fs::File::options().write(true).open(data.join("chain/0000000000.blocks-v1"));
        archive.unwrap().write_all_at(&vec![0; 16 * paid as usize], 16).unwrap();
    }

    let mut config = read_config(&shell.path("net/node4")).unwrap();
    (config.chain.backups, config.chain.history_blocks) =
        (vec!["../../kept".into()], 1.try_into().ok());
    shell.write("net/node4/config.toml", config.to_toml());
    let _follower = shell.start_node("net/node4", "");
    let _nodes = start_validators(&shell);
    assert_eq!(balance(&shell, 2, &friend), "777");
    for node in [4, 2] {
        shell.await_status(&home(node), |it| it["durable"] == true);
        assert!((1..=paid).map(|height| block(&shell, node, height)).eq(blocks.iter().cloned()));
    }
}

#[test]
fn a_backup_that_follows_under_load_mends_rot_at_each_renewal_and_still_restores() {
    let shell = Shell::with_testnet("--followers 1");
    let _nodes = start_validators(&shell);
    let _load = Load::start(&shell, 0, 25);
    await_history(&shell, 0);
    let backup = shell.start("db backup --home net/node0 kept --follow --renew-after 2", "log");
    eventually(|| height_of(&shell, "kept") >= Some(3));
    let blocks = shell.path("kept/blocks");
    let is_there = |at| kestrel_chain::BlockFolder::open(&blocks).unwrap().block(at).is_some();
    for height in [2, 1] {
        let file =
            fs::File::options().read(true).write(true).open(blocks.join("0000000000.blocks-v1"));
        let (file, mut slot) = (file.unwrap(), [0; 8]);
        file.read_exact_at(&mut slot, height * 16).unwrap();
        file.write_all_at(b"rotten", (u64::from_be_bytes(slot) >> 8) + 100).unwrap();
        eventually(|| is_there(height));
    }
    assert!(backup.stop(Signal::TERM).success());
    let _ = fs::remove_dir_all(shell.path("net/node4/data"));
    assert!(shell.ok("db restore --home net/node4 kept").contains("every block"));
}
