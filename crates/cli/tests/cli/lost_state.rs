//! A state that nobody holds any more, and one that belongs to another chain.

use std::fs;
use std::os::unix::fs::FileExt;

use kestrel_client::Client;
use kestrel_ledger::{Block, Population, Transition, fees_key};
use kestrel_node::home::read_json;
use kestrel_store::{Config, Limit, Store, Version};
use kestrel_trie::{Key, Position};
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::load::Load;
use crate::runbook::Machine;
use crate::shell::{Running, Shell, eventually};

fn home(node: usize) -> String {
    format!("net/node{node}")
}

fn await_copies(shell: &Shell, node: usize, count: u64) {
    shell.await_status(&home(node), |status| status["complete_validators"] == count);
}

/// Pays a new account, and returns its address.
fn pay_a_friend(shell: &Shell) -> String {
    shell.await_status("net/node0", |status| status["ready"] == true);
    let friend = shell.ok("keygen friend.key");
    shell.ok(&format!("send --home net/node0 --key net/spenders/0.key --to {friend} --amount 777"));
    friend
}

#[test]
fn a_lost_state_shows_in_the_status_and_the_runbook_brings_it_back_from_a_snapshot() {
    let mut shell = Shell::with_testnet("--copy-state");
    shell.ok("db snapshot --home net/node0 kept");
    let mut machines = [0, 1, 2, 3].map(|node| Machine::start(&mut shell, node));
    let friend = pay_a_friend(&shell);
    await_copies(&shell, 0, 4);
    assert!(shell.text(0, "GET", "/metrics").1.contains("\nkestrel_complete_validators 4"));
    assert!(machines[3].process().stop(Signal::TERM).success());
    await_copies(&shell, 0, 3);

    machines[..3].iter_mut().for_each(|it| assert!(it.process().stop(Signal::TERM).success()));
    for (node, machine) in machines.iter_mut().enumerate() {
        fs::remove_dir_all(shell.path(&format!("{}/data/state", home(node)))).unwrap();
        machine.restart(&mut shell);
    }
    await_copies(&shell, 1, 0);
    shell.await_status("net/node1", |it| it["state_unavailable"] == true && it["ready"] == false);
    let (code, refusal) = shell.get(1, "/health/ready");
    assert!(code == 503 && refusal.to_string().contains("no peer supplies"), "{refusal}");

    machines[0].follow(&mut shell, "Bring back a lost state", &[("SNAPSHOT", "kept")]);
    await_copies(&shell, 1, 4);
    shell.await_status("net/node1", |it| it["state_unavailable"] == false && it["ready"] == true);
    assert!(shell.ok(&format!("balance {friend} --home net/node1")).contains("balance  777\n"));
}

/// Jumps to `version`, and fetches all of it but the subtrees at that `depth` which have these keys.
fn fetch_all_but(store: &Store, version: &Version, depth: u8, lost: &[Key]) {
    store.jump(version.height(), version.root()).unwrap();
    let part = |at, limit| version.subtree(at, limit).unwrap().unwrap();
    let mut pieces = vec![part(Position::ROOT, Limit::Levels(depth.into()))];
    let position = |key: &Key| Position::of(key, depth.into());
    for at in pieces[0].stubs().into_iter().map(|stub| stub.position) {
        if !lost.iter().any(|key| position(key) == at) {
            pieces.push(part(at, Limit::Leaves(usize::MAX)));
        }
    }
    store.import(&pieces).unwrap();
    store.seal_from(version.height());
    while store.maintain().unwrap() {}
    store.flush().unwrap();
}

/// Stops the chain at a block that has transfers, and returns all blocks.
fn halt_under_load(shell: &Shell) -> Vec<Block> {
    let (runtime, client) = (Runtime::new().unwrap(), Client::new(&shell.api(0)).unwrap());
    let (_load, mut blocks) = (Load::start(shell, 0, 5), Vec::<Block>::new());
    while blocks.last().is_none_or(|tip| tip.records().is_empty()) {
        let nodes = [0, 1, 2, 3].map(|node| shell.start_node(&home(node), ""));
        let known = blocks.len() as u64;
        shell.await_status(&home(0), |it| it["height"].as_u64() > Some(known + 2));
        nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));

        let _alone = shell.start_node(&home(0), "");
        shell.await_status(&home(0), |it| it["height"].is_u64() && it["lag"] == 0);
        let tip = shell.get(0, "/v1/status").1["height"].as_u64().unwrap();
        blocks.extend((known + 1..=tip).map(|at| runtime.block_on(client.raw_block(at)).unwrap()));
    }
    blocks
}

/// Starts the follower one block behind a halted chain. Returns it, the tip's height, and the share that it holds.
fn one_block_behind(shell: &Shell) -> (Running, u64, f64) {
    shell.ok("db snapshot --home net/node0 whole");
    let blocks = halt_under_load(shell);
    let (tip, earlier) = blocks.split_last().unwrap();

    let open = |folder: &str| Store::open(shell.path(folder), Config::default()).unwrap();
    let whole = open("whole");
    let genesis = fs::read(shell.path("net/node0/genesis.json")).unwrap();
    let genesis: kestrel_ledger::Genesis = serde_json::from_slice(&genesis).unwrap();
    let execute = |block: &Block| {
        let head = whole.head().unwrap();
        let rules = genesis.validators().rules(block.height(), &genesis).unwrap();
        let before = head.prove(&block.keys(rules.chain_id())).unwrap();
        let (_, update) = Transition::compute(before, block, rules).unwrap();
        whole.finalize(&whole.stage(&head, update).unwrap()).unwrap();
    };
    // The follower lacks a sender of the tip, and its only peer has no state from before the tip.
    earlier.iter().for_each(execute);
    fs::create_dir_all(shell.path("net/node4/data")).unwrap();
    let sender = tip.records()[0].from.key();
    fetch_all_but(&open("net/node4/data/state"), &whole.head().unwrap(), 2, &[sender]);
    execute(tip);
    fs::remove_dir_all(shell.path("net/node0/data/state")).unwrap();
    fetch_all_but(&open("net/node0/data/state"), &whole.head().unwrap(), 2, &[]);

    let follower = shell.start_node(&home(4), "--fill off");
    shell.await_status(&home(4), |it| it["height"] == tip.height() - 1 && it["opening"] == false);
    let held = held_by_follower(shell);
    assert!(held > 0.5, "{held}");
    (follower, tip.height(), held)
}

fn held_by_follower(shell: &Shell) -> f64 {
    shell.get(4, "/v1/status").1["fill"].as_f64().unwrap()
}

#[test]
fn a_node_that_cannot_replay_the_one_block_that_it_missed_still_holds_what_it_held() {
    let shell = Shell::with_testnet("--followers 1 --copy-state");
    let (_follower, tip, held) = one_block_behind(&shell);
    let _peer = shell.start_node(&home(0), "");
    shell.await_status(&home(4), |it| it["height"] == tip);
    assert!(has_said(&shell, 4, "jumping to the head"));
    let now = held_by_follower(&shell);
    assert!(now >= held, "it went from holding {held} to {now}");
}

#[test]
fn paths_that_come_only_after_a_jump_over_one_block_bring_back_what_was_held() {
    let shell = Shell::with_testnet("--followers 1 --copy-state");
    let (_follower, tip, held) = one_block_behind(&shell);
    let teasing = shell.start_node(&home(0), "--misbehave tease");
    shell.await_status(&home(4), |it| it["height"] == tip);
    // What was asked before the jump goes on for 3 s after it.
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(held_by_follower(&shell) < held);
    drop(teasing);
    let _peer = shell.start_node(&home(0), "");
    shell.await_status(&home(4), |it| it["fill"].as_f64() >= Some(held));
}

/// Four stopped validators, and a payment that their heads allow. Their older pieces lack the sender of an
/// earlier one. No disk has its payee at any height. Node 4 is a blank follower.
fn with_an_account_lost_everywhere() -> (Shell, String) {
    let shell = Shell::new();
    let (port, flags) = (shell.base_port, "--accounts 50000 --copy-state");
    shell.ok(&format!("testnet net --validators 4 --followers 1 --base-port {port} {flags}"));
    shell.ok("db snapshot --home net/node0 first");
    let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
    let (sender, range) = (people.address(0), |key: Key| Position::of(&key, 4));
    let mut others = (1..).map(|number| people.address(number));
    // Every block with a payment needs the leaf of fees, so its range must not be the lost one.
    let needed = [sender.key(), fees_key()].map(range);
    let payee = others.find(|it| !needed.contains(&range(it.key()))).unwrap();
    let later = others.find(|it| range(it.key()) != range(payee.key())).unwrap();
    let pay = |to| format!("send --home net/node0 --key net/spenders/0.key --to {to} --amount 5");

    let nodes = [0, 1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    shell.await_status("net/node0", |status| status["ready"] == true);
    shell.ok(&pay(payee));
    let paid = shell.get(0, "/v1/status").1["height"].as_u64();
    (0..4).for_each(|node| shell.await_status(&home(node), |it| it["height"].as_u64() > paid));
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    shell.ok("db snapshot --home net/node0 last");

    let open = |folder: &str| Store::open(shell.path(folder), Config::default()).unwrap();
    let (first, last) = (open("first"), open("last"));
    for node in 0..4 {
        let state = format!("{}/data/state", home(node));
        fs::remove_dir_all(shell.path(&state)).unwrap();
        let store = open(&state);
        fetch_all_but(&store, &first.head().unwrap(), 9, &[sender.key(), payee.key()]);
        fetch_all_but(&store, &last.head().unwrap(), 4, &[payee.key()]);
    }
    (shell, pay(later) + " --name later")
}

/// It gets the validators' newest state and no older one, less the halves that have these keys.
fn give_the_follower_all_but(shell: &Shell, lost: &[Key]) {
    let open = |folder: &str| Store::open(shell.path(folder), Config::default()).unwrap();
    fs::create_dir_all(shell.path("net/node4/data")).unwrap();
    let (last, store) = (open("last"), open("net/node4/data/state"));
    fetch_all_but(&store, &last.head().unwrap(), 1, lost);
}

fn has_said(shell: &Shell, node: usize, text: &str) -> bool {
    shell.read(&format!("{}.log", home(node))).contains(text)
}

fn await_request_to_restore(shell: &Shell, node: usize, what: &str) {
    shell.await_status(&home(node), |it| it["to_restore"].to_string().contains(what));
    eventually(|| has_said(shell, node, "no reachable disk has") && has_said(shell, node, what));
}

/// The files of a node's pieces.
fn seals(shell: &Shell, node: usize) -> Vec<std::path::PathBuf> {
    let files = fs::read_dir(shell.path(&home(node)).join("data/state")).unwrap();
    let files = files.map(|file| file.unwrap().path());
    files.filter(|file| file.extension().is_some_and(|it| it == "seal")).collect()
}

fn goes_on_without_an_account_until_a_follower_brings_it(validators: usize) {
    let (shell, pay) = with_an_account_lost_everywhere();
    let _nodes = Vec::from_iter((0..validators).map(|node| shell.start_node(&home(node), "")));
    (0..validators).for_each(|node| await_request_to_restore(&shell, node, "the keys"));
    eventually(|| shell.ok("status --home net/node0").contains("RESTORE  the keys"));
    eventually(|| shell.output(&pay).status.success());

    give_the_follower_all_but(&shell, &[]);
    let _follower = shell.start_node(&home(4), "");
    for node in 0..validators {
        shell.await_status(&home(node), |it| {
            it["complete"] == true && it["to_restore"][0].is_null()
        });
    }
}

#[test]
fn an_account_that_no_disk_has_is_named_and_stops_no_other_payment() {
    goes_on_without_an_account_until_a_follower_brings_it(4);
}

#[test]
fn an_account_that_no_disk_has_stops_no_other_payment_while_a_validator_is_away() {
    goes_on_without_an_account_until_a_follower_brings_it(3);
}

#[test]
fn a_validator_that_cannot_complete_keeps_what_it_holds_through_a_restart_beside_a_bare_peer() {
    let (shell, pay) = with_an_account_lost_everywhere();
    let [node, _others @ ..] = [0, 1, 2].map(|node| shell.start_node(&home(node), ""));
    await_request_to_restore(&shell, 0, "the keys");
    let fill = || shell.get(0, "/v1/status").1["fill"].as_f64().unwrap();
    let held = fill();
    assert!(held > 0.9, "{held}");

    // The follower serves the top of the tip, and next to no accounts.
    give_the_follower_all_but(&shell, &[Key([0; 32]), Key([255; 32])]);
    let _follower = shell.start_node(&home(4), "--fill off");
    node.stop(Signal::KILL);
    let _node = shell.start_node(&home(0), "");
    await_request_to_restore(&shell, 0, "the keys");
    eventually(|| shell.output(&pay).status.success());
    assert!(fill() >= held, "it went from holding {held} to {}", fill());
}

/// Ruins the stopped node's only copy of a block. A second call undoes that.
pub fn flip_block(shell: &Shell, home: &str, height: u64) {
    let path = shell.path(home).join("data/chain/0000000000.blocks-v1");
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let (mut slot, mut bytes) = ([0; 8], [0; 3]);
    file.read_exact_at(&mut slot, 16 * height).unwrap();
    let place = (u64::from_be_bytes(slot) >> 8) + 100;
    file.read_exact_at(&mut bytes, place).unwrap();
    file.write_all_at(&bytes.map(|byte| !byte), place).unwrap();
}

#[test]
fn a_block_that_the_only_state_needs_and_no_disk_has_is_named_and_nothing_is_deleted() {
    let shell = Shell::with_testnet("--copy-state --epoch-blocks 4");
    shell.ok("db snapshot --home net/node0 first");
    let start = || [0, 1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    let (nodes, friend) = (start(), pay_a_friend(&shell));
    let has_payment =
        |at: &u64| shell.get(0, &format!("/v1/blocks/{at}")).1["transfers"][0].is_object();
    let last = shell.get(0, "/v1/status").1["height"].as_u64().unwrap() + 8;
    (0..4)
        .for_each(|node| shell.await_status(&home(node), |it| it["height"].as_u64() > Some(last)));
    let paid = (1..last).find(has_payment).unwrap();
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    for node in 0..4 {
        flip_block(&shell, &home(node), paid);
        fs::remove_dir_all(shell.path(&home(node)).join("data/state")).unwrap();
    }
    fs::rename(shell.path("first"), shell.path("net/node0/data/state")).unwrap();
    let pieces = seals(&shell, 0);

    let [_nodes @ .., holder] = start();
    await_request_to_restore(&shell, 0, "block");
    assert!(!pieces.is_empty() && pieces.iter().all(|piece| piece.exists()));

    assert!(holder.stop(Signal::TERM).success());
    flip_block(&shell, &home(3), paid);
    let _holder = shell.start_node(&home(3), "");
    shell.await_status(&home(1), |it| it["complete"] == true && it["ready"] == true);
    assert!(shell.ok(&format!("balance {friend} --home net/node1")).contains("balance  777\n"));
}

#[test]
fn a_whole_state_that_cannot_catch_up_is_not_counted_as_a_copy() {
    let shell = Shell::with_testnet("--copy-state --history-blocks 5");
    let nodes = [0, 1, 2].map(|node| shell.start_node(&home(node), ""));
    pay_a_friend(&shell);
    for height in [10, 20, 30, 35] {
        shell.await_status("net/node0", |status| status["height"].as_u64() > Some(height));
    }
    for (node, process) in nodes.into_iter().enumerate() {
        assert!(process.stop(Signal::TERM).success());
        fs::remove_dir_all(shell.path(&format!("{}/data/state", home(node)))).unwrap();
    }
    // Until a node has taken a head, it serves the blocks that it was to drop.
    let _nodes = [0, 1, 2].map(|node| shell.start_node(&home(node), "--fill off"));
    for node in 0..3 {
        shell.await_status(&home(node), |status| status["height"].as_u64() > Some(35));
    }
    let _at_genesis = shell.start_node("net/node3", "");
    shell.await_status("net/node3", |it| {
        it["complete"] == true && it["lag"].as_u64() > Some(30) && it["complete_validators"] == 0
    });
    shell.await_status("net/node0", |it| {
        it["connected_validators"] == 3 && it["complete_validators"] == 0
    });
}

/// The state of another chain after a few blocks, in which the returned address has been paid.
fn foreign_state() -> (Shell, String) {
    let other = Shell::with_testnet("");
    let nodes = [0, 1, 2, 3].map(|node| other.start_node(&home(node), ""));
    let friend = pay_a_friend(&other);
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    other.ok("db snapshot --home net/node0 copy");
    (other, friend)
}

/// Makes the snapshot of `other` the state of `node`, with or without the mark of its chain.
fn plant(other: &Shell, shell: &Shell, node: usize, is_marked: bool) {
    let state = shell.path(&format!("{}/data/state", home(node)));
    let _ = fs::remove_dir_all(&state);
    fs::create_dir_all(&state).unwrap();
    for file in fs::read_dir(other.path("copy")).unwrap().map(|file| file.unwrap().path()) {
        if is_marked || file.extension().unwrap() != "chain" {
            fs::copy(&file, state.join(file.file_name().unwrap())).unwrap();
        }
    }
}

#[test]
fn the_state_of_another_chain_is_refused_and_never_answered_from() {
    let (other, friend) = foreign_state();
    let shell = Shell::with_testnet("--followers 1 --transfer-fee 1");
    plant(&other, &shell, 4, true);
    shell.fails("run --home net/node4", "chain");

    // Without the mark, a node that has no block cannot tell. Even a stale answer must be right.
    plant(&other, &shell, 4, false);
    let follower = shell.start_node("net/node4", "");
    shell.await_status("net/node4", |status| status["height"].as_u64() > Some(0));
    let height = shell.get(4, "/v1/status").1["height"].as_u64();
    eventually(|| {
        let (code, reply) = shell.get(4, &format!("/v1/accounts/{friend}?stale=true"));
        assert_eq!(code, 503, "{reply}");
        !reply.to_string().contains("starting")
    });
    drop(follower);

    // One that has the block at that height says what is wrong.
    let nodes = [0, 1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > height);
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    plant(&other, &shell, 0, false);
    shell.fails("run --home net/node0", "is not this chain's");
}

#[test]
fn the_last_state_comes_back_from_a_standby_whose_primary_is_down() {
    let shell = Shell::with_testnet("--copy-state");
    let (port, key) = (shell.base_port + 12, "--key net/node3/node.key");
    shell.ok(&format!("init --home net/node4 --genesis net/genesis.json {key} --base-port {port}"));
    let config = shell.read("net/node4/config.toml").replace("\nadvertise", "\n#advertise");
    let primary = format!("[network]\nadvertise = \"127.0.0.1:{}\"", shell.base_port + 11);
    shell.write("net/node4/config.toml", config.replace("[network]", &primary));
    fs::create_dir_all(shell.path("net/node4/data")).unwrap();
    shell.ok("db snapshot --home net/node3 net/node4/data/state");
    (0..3).for_each(|node| drop(shell.ok(&format!("db reset --force --home {}", home(node)))));

    let _standby = shell.start_node(&home(4), "--standby");
    let _nodes = [0, 1, 2].map(|node| shell.start_node(&home(node), ""));
    shell.ok("wait --for complete --height 1 --timeout 1m --home net/node0");
}

/// All are set to keep only recent blocks, and a snapshot needs all since its height.
#[test]
fn one_old_snapshot_makes_every_node_durable_however_short_their_history() {
    bring_an_old_snapshot(&[0, 1, 2, 4], |_| ());
}

#[test]
fn the_follower_that_brings_an_old_snapshot_gets_the_whole_history_from_its_one_keeper() {
    bring_an_old_snapshot(&[1, 2], |shell| {
        shell.await_status(&home(4), |status| status["history_blocks_left"] == 0);
        for path in (1..=20).map(|height| format!("/v1/blocks/{height}")) {
            let ((code, block), (_, kept)) = (shell.get(4, &path), shell.get(0, &path));
            assert!(code == 200 && block["hash"].is_string(), "{block}");
            assert_eq!(block["hash"], kept["hash"]);
        }
    });
}

/// Every state is lost, and a follower has a snapshot. The nodes of `forgetful` keep two blocks.
fn bring_an_old_snapshot(forgetful: &[usize], check: impl Fn(&Shell)) {
    let shell = Shell::with_testnet("--followers 1 --copy-state");
    shell.ok("db snapshot --home net/node0 kept");
    let nodes = [0, 1, 2].map(|node| shell.start_node(&home(node), ""));
    let friend = pay_a_friend(&shell);
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(20));
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    for node in 0..3 {
        shell.ok(&format!("db reset --force --home {}", home(node)));
    }
    for &node in forgetful {
        let config = format!("{}/config.toml", home(node));
        let short = shell.read(&config).replace("#history_blocks = 604800", "history_blocks = 2");
        shell.write(&config, short);
    }

    let _nodes = [0, 1, 2].map(|node| shell.start_node(&home(node), ""));
    let follower = shell.start_node(&home(4), "");
    shell.await_status("net/node4", |status| status["state_unavailable"] == true);
    assert!(follower.stop(Signal::TERM).success());
    shell.ok("db reset --force --home net/node4");
    fs::rename(shell.path("kept"), shell.path("net/node4/data/state")).unwrap();
    let _follower = shell.start_node(&home(4), "");
    for node in [4, 0, 1, 2] {
        shell.ok(&format!("wait --for durable --height 20 --timeout 2m --home {}", home(node)));
    }
    assert!(shell.ok(&format!("balance {friend} --home net/node4")).contains("balance  777\n"));
    check(&shell);
}

#[test]
fn an_old_state_is_listed_as_behind_though_the_node_that_is_asked_is_as_old() {
    let shell = Shell::with_testnet("--copy-state");
    let store = Store::open(shell.path("net/node1/data/state"), Config::default()).unwrap();
    store.jump(100, store.head().unwrap().root()).unwrap();
    store.flush().unwrap();
    drop(store);

    // Two make no quorum, and neither has a block for the other.
    let _nodes = [0, 1].map(|node| shell.start_node(&home(node), ""));
    shell.await_status("net/node0", |status| status["complete"] == true);
    shell.await_status("net/node1", |status| status["height"] == 100);
    let list = shell.ok("validator list --ask --home net/node0");
    assert!(list.contains("behind, at height 0") && list.contains("delete no data"), "{list}");
}
