//! A network whose full nodes compute most of their state.

use rustix::process::Signal;

use crate::{load::Load, shell::Shell};

#[test]
fn a_joiner_without_the_seed_gets_the_whole_of_a_computed_state() {
    let flags = "--blank 1 --seed s --filler 100000 --filler-file kept";
    let shell = Shell::with_testnet(flags);
    let again = |flags: &str| format!("testnet again --validators 4 --accounts 300 {flags}");
    shell.fails(&again(&flags.replace("100000", "100001")), "another seed or size");
    assert!(!shell.ok(&again(flags)).contains("hashed"));
    let root = |net| shell.json(&format!("{net}/genesis.json"))["state_root"].clone();
    assert!(root("net").is_string() && root("net") == root("again"));

    let nodes = [0, 1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let load = Load::start(&shell, 1, 50);
    shell.await_status("net/node3", |status| {
        status["complete"] == true
            && status["voting"] == true
            && status["height"].as_u64() > Some(4)
    });
    drop(load);
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    let [computed, real] = [0, 3].map(|node| {
        let report = shell.ok(&format!("db verify --home net/node{node}"));
        let accounts = report.lines().find_map(|line| line.strip_prefix("accounts  "));
        assert!(report.contains("holes     0\n"), "{report}");
        accounts.unwrap().parse::<u64>().unwrap()
    });
    assert!(computed == real && real.abs_diff(100_300) < 2000, "{computed} and {real}");
    assert!(!shell.path("net/node3/data/state/recipe").exists());
}
