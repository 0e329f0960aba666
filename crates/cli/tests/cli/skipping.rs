//! A node that holds little of the state does not execute the blocks for which it signs nothing.

use kestrel_ledger::Population;
use kestrel_node::home::read_json;

use crate::{
    fleet::Fleet,
    load::Load,
    shell::{Shell, eventually},
};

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

#[test]
fn db_fold_stores_the_paths_that_a_killed_joiner_had_only_logged() {
    let mut fleet = Fleet::new(4, 0, "--accounts 1000000 --blank 1");
    fleet.flags.insert(3, "--fill off");
    fleet.start(0..4);
    fleet.wait(3, "--for voting");
    let logs = |fleet: &Fleet| {
        let files = fleet.shell.path("net/node3/data/state").read_dir().unwrap().flatten();
        files.filter(|it| it.path().extension().is_some_and(|it| it == "paths")).count()
    };
    // Over 1,024 paths a block.
    let load = Load::start(&fleet.shell, 0, 400);
    eventually(|| logs(&fleet) > 0);
    let logged_at = fleet.height(3);
    eventually(|| fleet.height(3) > logged_at + 1);
    fleet.kill(3);
    drop(load);
    assert!(logs(&fleet) > 0);

    for _ in 0..2 {
        assert!(fleet.shell.ok("db fold --home net/node3").contains("no paths are left"));
        assert_eq!(logs(&fleet), 0);
    }
    fleet.shell.ok("db verify --home net/node3");
    // Alone, it has only its cells to answer from.
    (0..3).for_each(|it| fleet.stop(it));
    fleet.start([3]);
    let people: Population = read_json(&fleet.shell.path("net/accounts.json")).unwrap();
    for sender in (2..402).step_by(20) {
        let path = format!("/v1/accounts/{}?stale=true", people.address(sender));
        eventually(|| fleet.shell.get(3, &path).0 == 200);
    }
}
