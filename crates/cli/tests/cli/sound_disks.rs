//! What must leave no lasting mark on a sound disk: a late mount, a passing error, and whatever else is in the home.

use std::{fs::File, os::unix::fs::MetadataExt, thread, time::Duration};

use rustix::process::Signal;

use crate::{
    reboots::await_advice,
    restored::{FAILING_STATS, in_homes, run_for_a_while, start_says_restored, without_memory},
    shell::{Running, Shell, eventually},
    slow_disk::{preload, start_with},
};

const NO_MARK: &str = "! ls data/chain data/consensus/marks | grep -e blank -e 626c";

fn start(shell: &Shell, node: u16) -> Running {
    shell.start_node(&format!("net/node{node}"), "")
}

/// Three of four start on empty folders, and learn of the chain from the fourth. Two disks alone could not go on.
fn mount_late(folder: &str) {
    let shell = Shell::with_testnet("--copy-state");
    run_for_a_while(&shell);
    in_homes(&shell, 1..4, &format!("mv {folder} unmounted && mkdir {folder}"));
    let mut nodes = Vec::from_iter((0..4).map(|node| start(&shell, node)));
    for node in 1..4 {
        let has_a_block = || shell.get(node, "/v1/blocks/1").0 == 200;
        shell.await_status(&format!("net/node{node}"), |it| {
            it["connected_validators"] == 3 && (folder != "data" || has_a_block())
        });
    }
    nodes.drain(..).for_each(|node| assert!(node.stop(Signal::TERM).success()));
    in_homes(&shell, 1..4, &format!("mv {folder} beneath && mv unmounted {folder}"));
    assert!((1..4).all(|node| !start_says_restored(&shell, node)), "the true disk counts as old");
    in_homes(&shell, 1..4, NO_MARK);
    run_for_a_while(&shell);
}

#[test]
fn a_start_before_the_data_is_mounted_costs_nothing() {
    mount_late("data");
}

#[test]
fn a_start_before_the_votes_are_mounted_costs_nothing() {
    mount_late("data/consensus");
}

#[test]
fn a_start_before_the_blocks_are_mounted_costs_nothing() {
    mount_late("data/chain");
}

/// A move keeps all that a snapshot does, and the votes are current.
#[test]
fn old_blocks_count_as_restored_once_the_node_has_voted_with_others() {
    let shell = without_memory("--copy-state");
    run_for_a_while(&shell);
    in_homes(&shell, [3], "mv data/chain old");
    run_for_a_while(&shell);
    in_homes(&shell, [3], "rm -r data/chain && mv old data/chain");
    assert!(start_says_restored(&shell, 3));
    assert!(shell.path("net/node3/data/chain/blank").exists());
}

/// With no note in `trust/`, a start searches the home for later votes.
#[test]
fn a_mount_in_the_home_that_is_dead_or_hangs_neither_marks_the_disk_nor_stops_the_start() {
    const MOUNTS: &str = r#"
        #define _GNU_SOURCE
        #include <dirent.h>
        #include <dlfcn.h>
        #include <errno.h>
        #include <string.h>
        #include <unistd.h>
        DIR *opendir(const char *path) {
            while (strstr(path, "/hung/")) pause();
            if (strstr(path, "/dead/")) return errno = ENOTCONN, NULL;
            return ((DIR *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
        }"#;
    let mut shell = Shell::with_testnet("--copy-state");
    run_for_a_while(&shell);
    preload(&mut shell, MOUNTS);
    for mount in ["dead", "hung"] {
        let script = format!("mkdir -p {mount}/chain {mount}/consensus");
        in_homes(&shell, 2..4, &script);
        in_homes(&shell, [3], "rm -r trust");
        assert!((2..4).all(|node| !start_says_restored(&shell, node)), "{mount}");
    }
    in_homes(&shell, 2..4, NO_MARK);
}

#[test]
fn the_data_of_another_chain_or_node_in_the_home_is_no_evidence() {
    let shell = Shell::with_testnet("--copy-state");
    run_for_a_while(&shell);
    let port = shell.base_port;
    let flags = format!("--validators 4 --accounts 301 --base-port {port} --copy-state");
    std::fs::rename(shell.path("net"), shell.path("rehearsal")).unwrap();
    shell.ok(&format!("testnet net {flags}"));
    for node in 0..4 {
        in_homes(&shell, [node], &format!("mv ../../rehearsal/node{node}/data data.rehearsal"));
    }
    assert!(!start_says_restored(&shell, 3), "another chain");
    run_for_a_while(&shell);

    let nodes = [0, 1, 2].map(|node| start(&shell, node));
    shell.await_status("net/node0", |it| it["voting"] == true);
    let goal = shell.get(0, "/v1/status").1["height"].as_u64().map(|it| it + 2);
    shell.await_status("net/node0", |it| it["height"].as_u64() > goal);
    drop(nodes);
    in_homes(&shell, [3], "rm -r trust && mv ../node0/data data.neighbour");
    assert!(!start_says_restored(&shell, 3), "another node");
}

#[test]
fn copies_beside_the_files_of_the_data_are_no_evidence() {
    let shell = Shell::with_testnet("--copy-state");
    run_for_a_while(&shell);
    in_homes(&shell, [3], "for it in $(find data/c* trust -type f); do cp $it $it.bak; done");
    assert!(!start_says_restored(&shell, 3));
    in_homes(&shell, [3], NO_MARK);
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "it counts as lost")]
fn a_cleaner_of_empty_files_costs_no_disk() {
    let shell = Shell::with_testnet("--copy-state");
    run_for_a_while(&shell);
    in_homes(&shell, [3], "find data -type f -empty -delete");
    assert!(!start_says_restored(&shell, 3), "it counts as lost");
}

#[test]
fn disks_whose_stamps_could_not_be_examined_wait_for_their_operators_word() {
    let mut shell = Shell::with_testnet("--copy-state");
    run_for_a_while(&shell);
    for home in (0..3).map(|node| format!("net/node{node}")) {
        let _node = start_with(&mut shell, FAILING_STATS, &home, "");
        shell.await_status(&home, |_| true);
    }
    let _nodes = [0, 1, 2].map(|node| start(&shell, node));
    (0..3).for_each(|node| shell.await_status(&format!("net/node{node}"), |_| true));
    for node in 0..2 {
        shell.ok(&await_advice(&shell, node, &[0, 1, 2]));
    }
    shell.await_status("net/node2", |it| it["voting"] == true);
}

#[test]
fn a_start_waits_for_a_command_that_has_the_lock() {
    let shell = Shell::with_testnet("");
    shell.ok("validator vouch --home net/node0");
    let lock = File::open(shell.path("net/node0/data/lock")).unwrap();
    lock.lock().unwrap();
    let mut node = start(&shell, 0);
    // A node holds its home from just before it asks for the lock.
    let home = format!(":{} ", shell.path("net/node0").metadata().unwrap().ino());
    let holds_home = || std::fs::read_to_string("/proc/locks").unwrap().contains(&home);
    eventually(|| holds_home() || !node.is_running());
    thread::sleep(Duration::from_millis(200));
    drop(lock);
    eventually(|| {
        assert!(node.is_running(), "{}", shell.read("net/node0.log"));
        !shell.output("status --json --home net/node0").stdout.is_empty()
    });
}

#[test]
fn the_operators_word_needs_no_passphrase() {
    let mut shell = Shell::with_testnet("--copy-state");
    in_homes(&shell, [0], "sed -i /^trust_disk/d config.toml");
    shell.write("passphrase", "made up\n");
    let passphrase = ("KESTREL_PASSPHRASE_FILE", "passphrase".to_owned());
    shell.variables.push(passphrase.clone());
    shell.ok("encrypt net/node0/node.key");
    for is_running in [false, true] {
        shell.wipe_memory();
        shell.variables = vec![passphrase.clone()];
        let node = is_running.then(|| start(&shell, 0));
        node.iter().for_each(|_| shell.await_status("net/node0", |_| true));
        shell.variables.clear();
        shell.ok("validator vouch --home net/node0");
        assert_eq!(shell.memory().1.read_dir().unwrap().count(), 1, "it has set no mark");
    }
}
