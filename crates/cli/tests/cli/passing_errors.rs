//! An error that passes may end a validator, but must not cost it the record of its votes.

use std::fs;

use rustix::process::Signal;

use crate::{
    shell::{Shell, eventually},
    slow_disk::start_with,
};

#[test]
fn a_refused_open_is_not_taken_for_damage() {
    keeps_its_votes("open", 1);
}

/// The error outlasts the engine's read, and so also meets the search for a bad sector.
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
fn a_damaged_file_of_consensus_is_set_aside_without_a_panic() {
    let shell = Shell::with_testnet("--epoch-blocks 1000");
    let [node, _others @ ..] = [0, 1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(1));
    node.stop(Signal::KILL);
    let consensus = shell.path("net/node0/data/consensus");
    for file in fs::read_dir(consensus.join("votes-0")).unwrap() {
        fs::write(file.unwrap().path(), [0x5a; 8192]).unwrap();
    }
    let _node = shell.start_node("net/node0", "");
    eventually(|| consensus.join("damaged").exists());
    assert!(
        !shell.read("net/node0.log").contains("panicked"),
        "a damaged file made the engine panic"
    );
}

#[test]
fn a_file_of_consensus_that_is_damaged_while_the_node_runs_causes_no_panic() {
    let shell = Shell::with_testnet("--epoch-blocks 1000");
    let nodes = [0, 1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(1));
    let consensus = shell.path("net/node0/data/consensus");
    // The engine reads the file of a view as it enters that view, unless it makes the file itself.
    let ruined = shell.path("ruined");
    fs::write(&ruined, [0x5a; 8192]).unwrap();
    nodes[0].signal(Signal::STOP);
    let newest = fs::read_dir(consensus.join("votes-0")).unwrap().map(|it| it.unwrap().file_name());
    let newest = u64::from_str_radix(newest.max().unwrap().to_str().unwrap(), 16).unwrap();
    fs::rename(ruined, consensus.join(format!("votes-0/{:016x}", newest + 2))).unwrap();
    nodes[0].signal(Signal::CONT);
    eventually(|| consensus.join("damaged").exists());
    let height = shell.get(1, "/v1/status").1["height"].as_u64();
    shell.await_status("net/node1", |status| status["height"].as_u64() > height.map(|it| it + 1));
    assert!(!consensus.join("damaged/votes-0").exists(), "sound votes were given up");
    let has_panicked = shell.read("net/node0.log").contains("panicked");
    assert!(!has_panicked, "a damaged file made the engine panic");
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
            int is_vote = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/votes-0/");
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
fn so_does_a_disk_that_refuses_the_engines_first_calls() {
    const FAILING_SYNC: &str =
        "#include <errno.h>\nint syncfs(int file) { return errno = EIO, -1; }";
    let mut shell = Shell::with_testnet("");
    // The engine locks a file of this name.
    fs::create_dir_all(shell.path("net/node1/data/consensus/.hold")).unwrap();
    let nodes =
        [start_with(&mut shell, FAILING_SYNC, "net/node0", ""), shell.start_node("net/node1", "")];
    for (at, node) in nodes.into_iter().enumerate() {
        assert_eq!(node.wait().code(), Some(1));
        let log = shell.read(&format!("net/node{at}.log"));
        assert!(log.contains("error: consensus cannot use") && !log.contains("panicked"), "{log}");
    }
}

/// All other writes find room, as they do if some has just been freed. So damage could be recorded.
#[test]
fn a_store_of_blocks_that_finds_no_room_is_not_taken_for_damaged() {
    const FULL: &str = r#"
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        #include <unistd.h>
        int fdatasync(int file) {
            char link[64], path[4096] = {0};
            snprintf(link, sizeof link, "/proc/self/fd/%d", file);
            int is_store = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/recent-");
            return is_store ? (errno = ENOSPC, -1) : 0;
        }
        int fsync(int file) { return fdatasync(file); }"#;
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    let [node, _others @ ..] = [0, 1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(1));
    node.stop(Signal::KILL);
    for _ in 0..3 {
        assert!(!start_with(&mut shell, FULL, "net/node0", "").wait().success());
        let log = shell.read("net/node0.log");
        for entry in fs::read_dir(shell.path("net/node0/data/consensus")).unwrap() {
            let name = entry.unwrap().file_name();
            assert!(!name.to_string_lossy().starts_with("damage"), "{name:?} after {log}");
        }
    }
}

fn keeps_its_votes(call: &str, failures: u32) {
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    // With one validator down, no block is final without this one's vote.
    let [node, _others @ ..] = [0, 1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(1));
    node.stop(Signal::KILL);

    let consensus = shell.path("net/node0/data/consensus");
    let is_set_aside =
        || ["damaged", "damage-reported"].iter().any(|it| consensus.join(it).exists());
    shell.variables.extend([("FAILING", call.to_owned()), ("FAILURES", failures.to_string())]);
    let mut node = start_with(&mut shell, include_str!("passing_errors.c"), "net/node0", "");
    eventually(|| !node.is_running() || is_set_aside());
    assert!(!is_set_aside(), "sound files were set aside");
    let log = shell.read("net/node0.log");
    assert!(log.contains(if call == "outage" {
        "consensus cannot read its votes"
    } else {
        "consensus cannot read its store of blocks"
    }));

    let height = shell.get(1, "/v1/status").1["height"].as_u64().unwrap();
    let _node = shell.start_node("net/node0", "");
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(height + 2));
    assert!(!is_set_aside(), "sound files were set aside");
}
