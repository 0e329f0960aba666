//! Crashes and stops of nodes whose archive has yet to write a block that they know to be final.

use std::{fs, thread, time::Duration};

use rustix::process::Signal;

use crate::{
    shell::{Running, Shell, eventually},
    slow_disk::{preload, start_with},
};

const STALLED: &str = include_str!("stalled_archive.c");

fn home(node: u16) -> String {
    format!("net/node{node}")
}

/// Kills the nodes once their files show all that they would do without the archive. On a machine that is too
/// busy for that, a test proves less, and still passes.
fn crash(nodes: impl IntoIterator<Item = Running>) {
    thread::sleep(Duration::from_secs(3));
    let nodes = Vec::from_iter(nodes);
    nodes.iter().for_each(|node| node.signal(Signal::KILL));
    nodes.into_iter().for_each(|node| _ = node.wait());
}

#[test]
fn founders_that_crash_with_the_state_of_the_first_block_and_no_block_go_on() {
    let mut shell = Shell::with_testnet("");
    preload(&mut shell, STALLED);
    let nodes = [0, 1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    shell.variables.clear();
    eventually(|| shell.path("stalled").exists());
    crash(nodes);

    let _nodes = [0, 1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    shell.await_status(&home(0), |status| status["height"].as_u64() > Some(4));
}

/// It could not vote for that block again, since that takes the state before it.
#[test]
fn a_node_does_not_jump_to_a_block_that_a_crash_can_take_from_it() {
    let mut shell = Shell::with_testnet("--blank 1");
    let others = [0, 1, 2].map(|node| shell.start_node(&home(node), ""));
    shell.await_status(&home(0), |status| status["height"].as_u64() > Some(1));
    preload(&mut shell, STALLED);
    let joiner = shell.start_node(&home(3), "");
    shell.variables.clear();
    eventually(|| shell.path("stalled").exists());
    crash([joiner]);
    let log = shell.read("net/node3.log");
    let is_past_genesis = |line: &str| line.contains("jumping") && !line.contains("to=0");
    assert!(!log.lines().any(is_past_genesis), "the state is ahead of the archive:\n{log}");

    let _joiner = shell.start_node(&home(3), "");
    shell.await_status(&home(3), |it| it["complete"] == true && it["height"].as_u64() > Some(1));
    drop(others);
}

/// Returns a follower and the validators, once a sync of the follower's archive has hung for so long that its
/// block is no longer among the 12 in memory.
fn hang_a_sync(shell: &mut Shell) -> (Running, [Running; 4]) {
    let follower = start_with(shell, include_str!("hung_sync.c"), &home(4), "");
    let validators = [0, 1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    shell.await_status(&home(4), |it| it["complete"] == true && it["height"].as_u64() > Some(3));
    // The sync that hangs must be that of a new block, and not that of an old one.
    shell.await_status(&home(4), |it| it["history_blocks_left"] == 0);
    shell.write("hang", "");
    eventually(|| shell.path("hung").exists());
    let height = || shell.get(4, "/v1/status").1["height"].as_u64().unwrap();
    let began = height();
    eventually(|| height() > began + 15);
    (follower, validators)
}

#[test]
fn a_stop_is_not_clean_after_a_sync_that_hung_and_then_failed() {
    let mut shell = Shell::with_testnet("--followers 1");
    let (follower, validators) = hang_a_sync(&mut shell);
    // They would give it the block again.
    drop(validators);
    fs::remove_file(shell.path("hung")).unwrap();
    eventually(|| shell.read("net/node4.log").contains("cannot write to the block archive"));
    assert_eq!(follower.stop(Signal::TERM).code(), Some(1), "it passed for a clean stop");
    assert!(shell.read("net/node4.log").contains("the archive could not take final block"));
}

#[test]
fn a_stop_waits_for_the_outcome_of_a_sync_that_hangs() {
    let mut shell = Shell::with_testnet("--followers 1");
    let (follower, validators) = hang_a_sync(&mut shell);
    drop(validators);
    follower.signal(Signal::TERM);
    // A node that does not wait ends meanwhile. On a machine that is too busy for that, the test proves less.
    thread::sleep(Duration::from_secs(3));
    fs::remove_file(shell.path("hung")).unwrap();
    assert_eq!(follower.wait().code(), Some(1), "it passed for a clean stop");
    assert!(shell.read("net/node4.log").contains("the archive could not take final block"));
}

#[test]
fn a_stop_gives_up_on_a_sync_that_hangs_for_good() {
    let mut shell = Shell::with_testnet("--followers 1");
    let (follower, validators) = hang_a_sync(&mut shell);
    drop(validators);
    assert_eq!(follower.stop(Signal::TERM).code(), Some(1));
    assert!(shell.read("net/node4.log").contains("the stop has not ended"));
}

#[test]
fn a_stop_for_the_nodes_own_error_gives_up_on_a_sync_that_hangs() {
    let mut shell = Shell::with_testnet("");
    let node = start_with(&mut shell, include_str!("hung_sync.c"), &home(0), "");
    let others = [1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    shell.await_status(&home(0), |it| it["durable"] == true && it["height"].as_u64() > Some(1));
    shell.write("full", "");
    eventually(|| shell.read("net/node0.log").contains("stopping"));
    drop(others);
    assert_eq!(node.wait().code(), Some(1));
    assert!(shell.read("net/node0.log").lines().last().unwrap().contains("is full"));
}

/// Its tip stops with its disk, so only the headers that it goes on verifying show how far behind it is.
#[test]
fn a_validator_whose_disk_hangs_is_no_copy_of_the_state_and_takes_no_transfers() {
    const HUNG_SYNCS: &str = r#"
        #include <stdio.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int fdatasync(int file) {
            char link[32], path[4096] = "";
            snprintf(link, sizeof link, "/proc/self/fd/%d", file);
            int is_hit = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/chain/");
            for (int waits = 0; waits < 3000 && is_hit && !access("hang", F_OK); waits++) usleep(100000);
            return syscall(SYS_fdatasync, file);
        }"#;
    let mut shell = Shell::with_testnet("");
    let hung = start_with(&mut shell, HUNG_SYNCS, &home(0), "");
    let _others = [1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    let copies_are = |copies| shell.await_status(&home(1), |it| it["other_copies"] == copies);
    let is_refused = || {
        let batch = "Content-Type: application/octet-stream\r\n";
        shell.text_with(0, "POST", "/v1/transfers", batch).1.contains("no way to a leader")
    };
    copies_are(3);
    shell.write("hang", "");
    copies_are(2);
    shell.await_status(&home(0), |it| it["voting"] == false && it["lag"].as_u64() > Some(30));
    assert!(is_refused());

    fs::remove_file(shell.path("hang")).unwrap();
    copies_are(3);
    eventually(|| !is_refused());
    drop(hung);
}
