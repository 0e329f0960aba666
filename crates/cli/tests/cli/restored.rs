//! Data that was copied, with no recipe followed.

use std::process::Command;

use rustix::process::Signal;

use crate::{runbook::await_refusal_of_the_last_three, shell::Shell};

/// Runs `script` in each of these homes.
fn in_homes(shell: &Shell, nodes: impl IntoIterator<Item = u16>, script: &str) {
    for node in nodes {
        let home = shell.path(&format!("net/node{node}"));
        let status = Command::new("sh").args(["-c", script]).current_dir(home).status();
        assert!(status.unwrap().success(), "{script}");
    }
}

/// Runs all four until each has voted for a few more blocks.
fn run_for_a_while(shell: &Shell) {
    let homes = [0, 1, 2, 3].map(|node| format!("net/node{node}"));
    let nodes = homes.each_ref().map(|home| shell.start_node(home, ""));
    homes.iter().for_each(|home| shell.await_status(home, |it| it["voting"] == true));
    let goal = shell.get(0, "/v1/status").1["height"].as_u64().unwrap_or(0) + 3;
    homes.iter().for_each(|home| shell.await_status(home, |it| it["height"].as_u64() > Some(goal)));
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
}

fn three_restored_validators_wait_for_the_fourth(back_up: &str, restore: &str) {
    let shell = Shell::with_testnet("--copy-state");
    run_for_a_while(&shell);
    in_homes(&shell, 1..4, back_up);
    run_for_a_while(&shell);
    in_homes(&shell, 1..4, restore);
    let _nodes = [1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    (1..4).for_each(|node| shell.await_status(&format!("net/node{node}"), |_| true));
    await_refusal_of_the_last_three(&shell);
}

#[test]
fn plain_copies_of_old_data_do_not_take_the_chain_back() {
    three_restored_validators_wait_for_the_fourth(
        "cp -a data backup",
        "rm -r data && cp -a backup data",
    );
}

/// Without its stamps a copy is like an image of the disk.
#[test]
fn images_that_are_declared_restored_do_not_take_the_chain_back() {
    three_restored_validators_wait_for_the_fourth(
        "cp -a data image && rm image/*/origin-*",
        "rm -r data && mv image data && touch data/restored",
    );
}

#[test]
fn old_data_that_is_swapped_back_counts_as_restored() {
    let shell = Shell::with_testnet("--copy-state");
    let was_noticed = || shell.read("net/node3.log").contains("copied or restored");
    run_for_a_while(&shell);
    for (script, is_restored) in [
        ("mv data data.old", false),
        ("mv data data.new && mv data.old data", true),
        ("true", false),
    ] {
        in_homes(&shell, [3], script);
        run_for_a_while(&shell);
        assert_eq!(was_noticed(), is_restored, "{script}");
    }
}

#[test]
fn new_homes_may_be_copied_and_data_without_stamps_goes_on() {
    let shell = Shell::with_testnet("--copy-state --blank 3");
    in_homes(&shell, 0..4, "mv data made && cp -a made data && rm -r made");
    run_for_a_while(&shell);
    in_homes(&shell, 0..4, "rm data/*/origin-*");
    run_for_a_while(&shell);
}
