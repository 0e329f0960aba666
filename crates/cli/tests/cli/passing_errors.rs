//! An error that passes may end a validator, but must not cost it the record of its votes.

use std::fs;

use rustix::process::Signal;

use crate::{shell::Shell, slow_disk::start_with};

#[test]
fn a_refused_open_is_not_taken_for_damage() {
    keeps_its_votes("open", 2);
}

#[test]
fn reads_that_fail_for_a_moment_are_not_taken_for_damage() {
    keeps_its_votes("read", 10);
}

#[test]
fn an_outage_that_the_cache_hides_is_not_taken_for_damage() {
    keeps_its_votes("outage", 0);
}

#[test]
fn no_folder_is_set_aside_while_the_disk_is_away() {
    let mut shell = Shell::with_testnet("");
    let [node, _others @ ..] = [0, 1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(0));
    node.stop(Signal::KILL);
    shell.variables.extend([("FAILING", "folders".to_owned()), ("FAILURES", "0".to_owned())]);
    let node = start_with(&mut shell, include_str!("passing_errors.c"), "net/node0", "");
    assert!(!node.wait().success());
    assert!(!shell.path("net/node0/data/chain.damaged1").exists(), "a sound folder was set aside");
}

#[test]
fn a_failed_sync_of_the_votes_ends_the_node_with_an_error_and_not_with_a_crash() {
    const FAILING_SYNCS: &str = r#"
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        #include <unistd.h>
        int fdatasync(int file) {
            char link[64], path[4096] = {0};
            snprintf(link, sizeof link, "/proc/self/fd/%d", file);
            int is_vote = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/votes.");
            return is_vote && !access("failing", F_OK) ? (errno = EIO, -1) : 0;
        }
        int fsync(int file) { return fdatasync(file); }"#;
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    let _others = [1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    let node = start_with(&mut shell, FAILING_SYNCS, "net/node0", "");
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(1));
    shell.write("failing", "");
    assert_eq!(node.wait().code(), Some(1));
    let log = shell.read("net/node0.log");
    assert!(log.contains("error: consensus cannot use") && !log.contains("panicked"), "{log}");
}

#[test]
fn a_disk_that_refuses_the_first_calls_of_consensus_ends_the_node_with_an_error() {
    let shell = Shell::with_testnet("");
    fs::create_dir_all(shell.path("net/node0/data/consensus")).unwrap();
    shell.write("net/node0/data/consensus/marks", "no folder");
    assert_eq!(shell.start_node("net/node0", "").wait().code(), Some(1));
    let log = shell.read("net/node0.log");
    assert!(log.contains("error: consensus cannot use") && !log.contains("panicked"), "{log}");
}

/// All other writes find room, as they do if some has just been freed. So damage could be recorded.
#[test]
fn starts_that_find_no_room_for_the_votes_lose_none() {
    const FULL: &str = r#"
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        #include <unistd.h>
        int fdatasync(int file) {
            char link[64], path[4096] = {0};
            snprintf(link, sizeof link, "/proc/self/fd/%d", file);
            int is_vote = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/votes.");
            return is_vote ? (errno = ENOSPC, -1) : 0;
        }
        int fsync(int file) { return fdatasync(file); }"#;
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    let [node, _others @ ..] = [0, 1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(1));
    node.stop(Signal::KILL);
    for _ in 0..3 {
        assert!(!start_with(&mut shell, FULL, "net/node0", "").wait().success());
    }
    goes_on_with_its_votes(&shell);
}

/// Starts the first validator on a sound disk.
fn goes_on_with_its_votes(shell: &Shell) {
    shell.write("net/node0.log", "");
    let height = shell.get(1, "/v1/status").1["height"].as_u64().unwrap();
    // The name is "damaged" in hex.
    assert!(!shell.path("net/node0/data/consensus/marks/64616d61676564").exists());
    let _node = shell.start_node("net/node0", "");
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(height + 2));
    assert!(!shell.read("net/node0.log").contains("votes may be lost"));
}

fn keeps_its_votes(call: &str, failures: u32) {
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    // With one validator down, no block is final without this one's vote.
    let [node, _second, third] = [0, 1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(1));
    node.stop(Signal::KILL);
    // With a quorum it could go on as a blank validator before the error has passed.
    third.stop(Signal::KILL);

    shell.variables.extend([("FAILING", call.to_owned()), ("FAILURES", failures.to_string())]);
    let node = start_with(&mut shell, include_str!("passing_errors.c"), "net/node0", "");
    shell.await_status("net/node0", |status| status["connected_validators"] == 1);
    assert!(shell.read("net/node0.log").contains("a copy of the votes is damaged"));
    node.stop(Signal::KILL);

    let _third = shell.start_node("net/node2", "");
    goes_on_with_its_votes(&shell);
}
