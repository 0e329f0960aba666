//! Streams of payments have no gap and no repeat, whatever becomes of their nodes.

use std::{fs, sync::mpsc, thread, time::Duration};

use kestrel_client::{Address, BlockPayments, Client, ErrorCode};
use kestrel_ledger::{Block, Population, ProvenBlock, Wire};
use kestrel_node::home::read_json;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::{
    load::Load,
    proxy::Proxy,
    shell::{Shell, eventually},
};

/// Leaves a block's first transfer out, and changes the header to match.
fn hide_a_transfer(reply: Vec<u8>) -> Vec<u8> {
    let ProvenBlock { proof, block } = Wire::from_bytes(&reply).unwrap();
    let block =
        Block::seal(block.header().clone(), block.records().iter().skip(1).copied().collect());
    ProvenBlock { proof, block }.to_bytes()
}

/// Reads the API's stream as a caller would: from one node until that fails, and then from the next.
fn read_streams(urls: Vec<String>, addresses: Vec<Address>) -> mpsc::Receiver<BlockPayments> {
    let (heard, events) = mpsc::channel();
    let read = async move {
        let mut next = 1;
        for url in urls.iter().cycle() {
            if let Ok(mut stream) = Client::new(url).unwrap().payments(&addresses, next).await {
                while let Ok(Some(block)) = stream.next().await {
                    next = block.height + 1;
                    heard.send(block).ok()?;
                }
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Some(())
    };
    thread::spawn(|| Runtime::new().unwrap().block_on(read));
    events
}

/// The whole lines that a `kestrel watch` has printed.
fn printed(shell: &Shell, log: &str) -> Vec<BlockPayments> {
    shell.read(log).lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
}

/// Each block's height, hash and watched transfers, by the route of whole blocks.
fn truth(shell: &Shell, watched: &[Address], last: u64) -> Vec<Value> {
    let is_watched = |field: &Value| watched.iter().any(|it| *field == it.to_hex());
    let block = |height| {
        let (_, block) = shell.get(0, &format!("/v1/blocks/{height}"));
        let all = block["transfers"].as_array().unwrap().iter();
        summary(&block, all.filter(|it| is_watched(&it["from"]) || is_watched(&it["to"])))
    };
    (1..=last).map(block).collect()
}

fn summary<'a>(block: &Value, transfers: impl Iterator<Item = &'a Value>) -> Value {
    let transfers = transfers.map(|it| json!([it["from"], it["to"], it["amount"], it["nonce"]]));
    json!([block["height"], block["hash"], Value::from_iter(transfers)])
}

#[test]
fn streams_outlive_a_liar_a_wiped_node_a_short_history_and_their_own_restart() {
    let shell = Shell::with_testnet("--followers 1 --transfer-fee 1 --epoch-blocks 4");
    let config = shell.read("net/node4/config.toml");
    shell.write(
        "net/node4/config.toml",
        config.replace("#history_blocks = 604800", "history_blocks = 3"),
    );
    let start = |node: u16, flags| shell.start_node(&format!("net/node{node}"), flags);
    let [_first, doomed, _third, _fourth, _pruning] = [0, 1, 2, 3, 4].map(|node| start(node, ""));
    let _load = Load::start(&shell, 0, 50);
    let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
    let watched: Vec<_> = (0..300).step_by(3).map(|index| people.address(index)).collect();
    shell.write("watched", watched.iter().map(|it| format!("{it}\n")).collect::<String>());
    let events = read_streams([1, 4, 2].map(|node| shell.api(node)).into(), watched.clone());

    let liar = Proxy::lying(&shell.api(0), "/raw", hide_a_transfer);
    let urls = [liar.url.clone(), shell.api(1), shell.api(4), shell.api(2)].join(",");
    let watch = format!("watch --addresses-file watched --genesis net/genesis.json --api {urls}");
    shell.await_status("net/node0", |status| status["ready"] == true);
    let first_run = shell.start(&format!("{watch} --from-height 1"), "first.log");
    eventually(|| printed(&shell, "first.log").len() >= 6);
    doomed.stop(Signal::KILL);
    eventually(|| printed(&shell, "first.log").len() >= 9);
    first_run.stop(Signal::KILL);
    let mut verified = printed(&shell, "first.log");

    // Without its fill it stores no old blocks. It must fetch them, and not begin where it can.
    let next = verified.last().unwrap().height + 1;
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(next + 5));
    fs::remove_dir_all(shell.path("net/node1/data")).unwrap();
    let _wiped = start(1, "--fill off");
    shell.await_status("net/node1", |status| status["ready"] == true);
    shell.await_status("net/node4", |status| status["height"].as_u64() > Some(4));
    let first = |node| {
        let client = Client::new(&shell.api(node)).unwrap();
        let read = async { client.payments(&watched, 1).await?.next().await };
        Runtime::new().unwrap().block_on(read).map_err(|it| it.code())
    };
    eventually(|| first(1).inspect(|it| assert_eq!(it.as_ref(), verified.first())).is_ok());
    assert_eq!(first(4), Err(Some(ErrorCode::Gone)));
    let only_pruning = format!("watch {} --home net/node4 --from-height 1", watched[0]);
    shell.fails(&only_pruning, "cannot get block 1");

    let last = next + 12;
    let second_run =
        shell.start(&format!("{watch} --from-height {next} --to-height {last}"), "second.log");
    assert!(second_run.wait().success());
    verified.extend(printed(&shell, "second.log"));
    assert!(
        shell.read("second.log").contains(&format!("{}: the node's answer does not", liar.url))
    );

    let hear = |_| events.recv_timeout(Duration::from_secs(120)).unwrap();
    assert_eq!((1..=last).map(hear).collect::<Vec<_>>(), verified);
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(last));
    let said = verified.iter().map(|it| json!(it));
    let said = said.map(|it| summary(&it, it["transfers"].as_array().unwrap().iter()));
    assert_eq!(said.collect::<Vec<_>>(), truth(&shell, &watched, last));
    assert!(verified.iter().map(|it| it.transfers.len()).sum::<usize>() > 100);
}

#[test]
fn a_node_that_is_out_of_touch_ends_its_streams() {
    let shell = Shell::with_testnet("");
    let [_kept, others @ ..] =
        [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["ready"] == true);
    let (runtime, client) = (Runtime::new().unwrap(), Client::new(&shell.api(0)).unwrap());
    let mut stream = runtime.block_on(client.payments(&[Address([7; 32])], 1)).unwrap();
    drop(others);
    let refusal = async {
        loop {
            if let Err(error) = stream.next().await {
                return error.code();
            }
        }
    };
    let refusal =
        runtime.block_on(async { tokio::time::timeout(Duration::from_secs(120), refusal).await });
    assert_eq!(refusal, Ok(Some(ErrorCode::NotYetAvailable)));
}
