//! What a node says of a transfer after a restart.

use std::{fs, net::TcpStream, thread};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::shell::{Shell, eventually};

#[test]
fn a_final_transfer_is_found_after_a_stop_a_kill_and_a_join() {
    let shell = Shell::with_testnet("--followers 1");
    let _peers = [1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let mut node = shell.start_node("net/node0", "");
    shell.await_status("net/node0", |status| status["ready"] == true);
    let friend = shell.ok("keygen friend.key");
    let pay = format!("send --home net/node0 --key net/spenders/0.key --to {friend} --amount 5");
    let printed = shell.ok(&pay);
    let words: Vec<_> = printed.split_whitespace().collect();
    let (path, height) = (format!("/v1/transfers/{}", words[1]), words.last().unwrap());
    let height: u64 = height.parse().unwrap();
    // Until it has an answer, a node may only ask for patience.
    let answer = |node| {
        shell.await_status(&format!("net/node{node}"), |_| true);
        let mut reply = (503, Value::Null);
        eventually(|| {
            reply = shell.get(node, &path);
            assert!(reply.0 != 503 || reply.1["searched"].is_array(), "{reply:?}");
            reply.0 != 503
        });
        reply
    };

    let is_final = (200, json!({"status": "final", "height": height, "place": 0, "fee": "0"}));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(height + 2));
    for signal in [Signal::TERM, Signal::KILL] {
        node.stop(signal);
        node = shell.start_node("net/node0", "");
        assert_eq!(answer(0), is_final);
    }
    let _joiner = shell.start_node("net/node4", "");
    assert_eq!(answer(4), is_final);

    node.stop(Signal::TERM);
    let config = shell.read("net/node0/config.toml");
    shell.write(
        "net/node0/config.toml",
        config.replace("#indexed_blocks = 3600", "indexed_blocks = 2"),
    );
    let _node = shell.start_node("net/node0", "");
    let (status, error) = answer(0);
    let from = error["searched"][0]["from"].as_u64().unwrap();
    assert_eq!((status, &error["searched"]), (404, &json!([{"from": from, "to": from + 1}])));
    assert!(from > height);
    let (status, error) = shell.get(0, &format!("{path}?min_height={}", from + 1000));
    assert_eq!(status, 503, "it denies the transfer in blocks that it lacks: {error}");
}

#[test]
fn a_node_that_catches_up_during_a_search_does_not_deny_a_final_transfer() {
    let shell = Shell::with_testnet("--followers 1");
    let _peers = [0, 1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["ready"] == true);
    let friend = shell.ok("keygen friend.key");
    let pay = format!("send --home net/node0 --key net/spenders/0.key --to {friend} --amount 5");
    let path = format!("/v1/transfers/{}", shell.ok(&pay).split_whitespace().nth(1).unwrap());

    // The moment is short, so many ask without a pause, at each of several joins.
    let ask = || {
        let mut replies = std::iter::repeat_with(|| shell.get(4, &path));
        let reply = replies.find(|(status, _)| *status != 503).unwrap();
        assert_eq!(reply.1["status"], "final", "{reply:?}");
    };
    for _ in 0..5 {
        let joiner = shell.start_node("net/node4", "");
        while TcpStream::connect(shell.api(4).trim_start_matches("http://")).is_err() {
            assert!(!shell.read("net/node4.log").contains("error:"));
        }
        thread::scope(|scope| (0..32).for_each(|_| drop(scope.spawn(ask))));
        joiner.stop(Signal::KILL);
        fs::remove_dir_all(shell.path("net/node4/data")).unwrap();
    }
}
