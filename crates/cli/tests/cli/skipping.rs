//! A node that holds little of the state does not execute the blocks for which it signs nothing.

use crate::{load::Load, shell::Shell};

const HOME: &str = "net/node4";

#[test]
fn a_blank_follower_fetches_no_witnesses_and_keeps_the_paths_that_it_was_asked_for() {
    let shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!(
        "testnet net --validators 4 --followers 1 --accounts 50000 --base-port {port}"
    ));
    let _validators = [0, 1, 2, 3].map(|n| shell.start_node(&format!("net/node{n}"), ""));
    let _load = Load::start(&shell, 1, 50);
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(1));
    let _follower = shell.start_node(HOME, "--fill off");
    let after_three_blocks = |shell: &Shell| {
        shell.await_status(HOME, |status| status["ready"] == true);
        let goal = shell.get(4, "/v1/status").1["height"].as_u64().map(|it| it + 3);
        shell.await_status(HOME, |status| status["height"].as_u64() >= goal);
        shell.get(4, "/v1/status").1
    };
    let status = after_three_blocks(&shell);
    // To execute a block would take several times its bytes.
    let received =
        |purpose: &str| status["bytes_by_purpose"][purpose]["received"].as_u64().unwrap();
    assert!(received("witness") < received("blocks") / 2, "{status}");

    let friend = shell.ok("keygen friend.key");
    for balance in [7, 14] {
        let pay =
            format!("send --home net/node0 --key net/spenders/0.key --to {friend} --amount 7");
        shell.ok(&format!("{pay} --name {balance}"));
        let before = after_three_blocks(&shell)["fill"].as_f64();
        let shown = shell.ok(&format!("balance {friend} --home {HOME}"));
        assert!(shown.contains(&format!("balance  {balance}\n")), "{shown}");
        shell.await_status(HOME, |status| status["fill"].as_f64() > Some(0.0));
        assert!(after_three_blocks(&shell)["fill"].as_f64() >= before);
    }
}
