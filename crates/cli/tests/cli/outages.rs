//! A disk that fails for a while, and harms no byte, costs no data.

use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
};

use rustix::process::Signal;

use crate::{
    load::Load,
    lost_state::flip_block,
    shell::{Running, Shell, eventually},
    slow_disk::{preload, start_with},
};

const HOME: &str = "net/node0";
const LIBRARY: &str = include_str!("outages.c");

/// Four validators under load. An outage of node 0 will hit all files of its state.
fn network() -> (Shell, Running, [Running; 3], Load) {
    let mut shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!(
        "testnet net --validators 4 --accounts 50000 --epoch-blocks 1000 --base-port {port}"
    ));
    shell.variables.push(("ENDING", String::new()));
    let node = start_with(&mut shell, LIBRARY, HOME, "");
    let peers = [1, 2, 3].map(|n| shell.start_node(&format!("net/node{n}"), ""));
    let load = Load::start(&shell, 1, 150);
    shell.await_status(HOME, |it| it["complete"] == true && it["height"].as_u64() > Some(3));
    eventually(|| last_log(&shell).metadata().unwrap().len() > 50_000);
    (shell, node, peers, load)
}

fn assert_whole(shell: &Shell) {
    let output = shell.output(&format!("db verify --home {HOME}"));
    let has_no_hole = String::from_utf8_lossy(&output.stdout).contains("holes     0\n");
    let files = Vec::from_iter(files_of(shell, HOME));
    assert!(output.status.success() && has_no_hole, "{output:?} for {files:#?}");
}

/// The homes of that network, after all have stopped.
fn stopped() -> Shell {
    let (shell, node, _peers, _load) = network();
    assert!(node.stop(Signal::TERM).success());
    shell
}

/// Has these files fail under any name, as bad sectors do, and no new file that takes such a name.
fn only(files: &[PathBuf]) -> [(&'static str, String); 2] {
    let inodes = files.iter().map(|file| format!(",{},", file.metadata().unwrap().ino()));
    [("ENDING", String::new()), ("INODES", inodes.collect())]
}

/// Four validators that have yet to start, and the runs of node 0.
fn founders(accounts: u64) -> (Shell, Vec<PathBuf>) {
    let shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!(
        "testnet net --validators 4 --accounts {accounts} --copy-state --base-port {port}"
    ));
    let files = fs::read_dir(shell.path(HOME).join("data/state")).unwrap();
    let files = files.map(|entry| entry.unwrap().path());
    let runs = files.filter(|it| it.extension().is_some_and(|it| it == "run")).collect();
    (shell, runs)
}

fn last_log(shell: &Shell) -> PathBuf {
    let files = fs::read_dir(shell.path(HOME).join("data/state")).unwrap();
    let files = files.map(|entry| entry.unwrap().path());
    files.filter(|it| it.extension().is_some_and(|it| it == "log")).max().unwrap()
}

/// The fault is over, and no peer is up. So all that node 0 had must come back from its own disk.
fn assert_recovers_alone(shell: &mut Shell) {
    shell.variables.clear();
    let node = shell.start_node(HOME, "");
    shell.await_status(HOME, |it| it["complete"] == true && it["lag"] == 0);
    assert!(node.stop(Signal::TERM).success());
    assert_whole(shell);
}

fn await_duty(shell: &Shell, node: &mut Running) {
    eventually(|| {
        assert!(node.is_running(), "the damage ended the node");
        let status = status(shell, HOME);
        status["complete"] == true && status["ready"] == true
    });
}

#[test]
fn a_running_node_gives_up_nothing_while_its_whole_disk_is_away() {
    let (shell, mut node, _peers, _load) = network();
    let goal = status(&shell, HOMES[1])["height"].as_u64().unwrap() + 15;
    shell.write("outage", "");
    eventually(|| {
        assert!(node.is_running(), "the outage ended the node");
        let status = status(&shell, HOME);
        assert!(status["fill"].as_f64().is_none_or(|it| it == 1.0), "it has given up cells");
        status["height"].as_u64() > Some(goal)
    });
    node.stop(Signal::KILL);
    assert_whole(&shell);
}

#[test]
fn read_errors_cost_nothing_at_a_start_or_in_a_check() {
    let mut shell = stopped();
    shell.write("outage", "");
    for ending in ["", ".run", ".log", ".seal"] {
        shell.variables.push(("ENDING", ending.into()));
        preload(&mut shell, LIBRARY);
        assert!(!shell.output(&format!("db verify --home {HOME}")).status.success(), "{ending}");
        let mut node = shell.start_node(HOME, "");
        eventually(|| !node.is_running() || shell.read("net/node0.log").contains("started"));
        drop(node);

        shell.variables.push(("FAILURES", "3".into()));
        shell.output(&format!("db verify --home {HOME}"));
        assert_recovers_alone(&mut shell);
    }
}

/// On ext4, one bad sector among its extents makes all of a segment unreadable.
#[test]
fn a_segment_whose_map_is_lost_ends_no_start() {
    let (mut shell, node, _peers, _load) = network();
    assert!(node.stop(Signal::TERM).success());
    let segment = last_log(&shell).file_name().unwrap().to_str().unwrap().to_owned();
    shell.write("outage", "");
    shell.variables.extend([("NO_MAPS", "1".into()), ("ENDING", String::new())]);
    preload(&mut shell, LIBRARY);
    shell.fails(&format!("db verify --home {HOME}"), "");

    shell.variables.push(("ENDING", segment));
    let mut node = shell.start_node(HOME, "");
    await_duty(&shell, &mut node);
}

#[test]
fn a_run_of_which_over_half_stays_unreadable_counts_as_damaged() {
    let (mut shell, node, _peers, _load) = network();
    assert!(node.stop(Signal::TERM).success());
    let (bytes, run) = largest(&shell, HOME, "run");
    shell.write("outage", "");
    shell.variables.extend(only(&[run]));
    shell.variables.push(("BELOW", (bytes * 3 / 5).to_string()));
    assert_damaged_and_fetched_again(&mut shell);
}

/// The fault that the variables describe lasts, and the peers are up.
fn assert_damaged_and_fetched_again(shell: &mut Shell) {
    // They stay open, so that no new file gets an inode that fails.
    let _files = Vec::from_iter(files_of(shell, HOME).map(fs::File::open));
    preload(shell, LIBRARY);
    shell.fails(&format!("db verify --home {HOME}"), "damaged");
    await_duty(shell, &mut shell.start_node(HOME, ""));
}

#[test]
fn most_of_a_run_that_fails_on_every_validator_is_used_again_once_it_can_be_read() {
    let (mut shell, _) = founders(50_000);
    // The run's outline is at its end, so opening the store does not notice the loss.
    let nodes = all_lose(&mut shell, |shell, home| {
        let (bytes, run) = largest(shell, home, "run");
        (run, bytes * 3 / 5)
    });
    for home in HOMES {
        shell.await_status(home, |it| it["height"].as_u64() > Some(2) && it["complete"] == false);
    }
    all_recover(&shell, nodes);
}

const HOMES: [&str; 4] = [HOME, "net/node1", "net/node2", "net/node3"];

fn status(shell: &Shell, home: &str) -> serde_json::Value {
    let output = shell.output(&format!("status --json --home {home}"));
    serde_json::from_slice(&output.stdout).unwrap_or(serde_json::Value::Null)
}

/// Starts every validator while a file fails below an offset.
fn all_fail(shell: &mut Shell, pick: fn(&Shell, &str) -> (PathBuf, u64)) -> [Running; 4] {
    shell.write("outage", "");
    preload(shell, LIBRARY);
    HOMES.map(|home| {
        let (file, below) = pick(shell, home);
        shell.variables.extend(only(&[file]));
        shell.variables.push(("BELOW", below.to_string()));
        shell.start_node(home, "")
    })
}

/// The same, and waits until each has gone on without some accounts.
fn all_lose(shell: &mut Shell, pick: fn(&Shell, &str) -> (PathBuf, u64)) -> [Running; 4] {
    let nodes = all_fail(shell, pick);
    for home in HOMES {
        shell.await_status(home, |it| it["to_restore"][0].is_string());
    }
    nodes
}

fn await_all_on_duty(shell: &Shell) {
    for home in HOMES {
        shell.await_status(home, |it| it["complete"] == true && it["ready"] == true);
    }
}

fn all_recover(shell: &Shell, nodes: [Running; 4]) {
    fs::remove_file(shell.path("outage")).unwrap();
    await_all_on_duty(shell);
    // An empty segment stands for an end of the log that was cut off, until the node has merged past it.
    let is_cut = |it: PathBuf| {
        it.extension().is_some_and(|it| it == "log") && it.metadata().is_ok_and(|it| it.len() == 0)
    };
    eventually(|| !files_of(shell, HOME).any(is_cut));
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    assert_whole(shell);
}

fn first_sector_of_the_run(shell: &Shell, home: &str) -> (PathBuf, u64) {
    (largest(shell, home, "run").1, 4096)
}

fn files_of(shell: &Shell, home: &str) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(shell.path(home).join("data/state")).unwrap().map(|entry| entry.unwrap().path())
}

/// The size and the path of the largest file of that kind.
fn largest(shell: &Shell, home: &str, kind: &str) -> (u64, PathBuf) {
    let files = files_of(shell, home).filter(|it| it.extension().is_some_and(|it| it == kind));
    files.map(|it| (it.metadata().unwrap().len(), it)).max().unwrap()
}

#[test]
fn most_of_a_segment_that_fails_on_every_validator_costs_no_account() {
    let (mut shell, node, peers, load) = network();
    for home in HOMES {
        eventually(|| largest(&shell, home, "log").0 > 50_000);
    }
    drop(load);
    peers.into_iter().chain([node]).for_each(|node| assert!(node.stop(Signal::TERM).success()));
    let pick = |shell: &Shell, home: &str| {
        let (bytes, segment) = largest(shell, home, "log");
        (segment, bytes * 3 / 4)
    };
    let nodes = all_fail(&mut shell, pick);
    for home in HOMES {
        shell.await_status(home, |it| it["ready"] == true);
    }
    all_recover(&shell, nodes);
}

/// The nodes are running by the time that they meet the loss.
#[test]
fn one_sector_that_fails_on_every_validator_is_used_again_once_it_can_be_read() {
    let (mut shell, _) = founders(10_000);
    let nodes = all_lose(&mut shell, first_sector_of_the_run);
    all_recover(&shell, nodes);
}

/// As on a file system without hard links, or if a file of the state belongs to another user.
#[test]
fn a_bad_sector_is_made_up_for_although_no_file_can_be_linked() {
    let (mut shell, runs) = founders(10_000);
    let _peers = [1, 2, 3].map(|node| shell.start_node(HOMES[node], ""));
    shell.write("outage", "");
    shell.write("no-links", "");
    shell.variables.extend(only(&runs));
    shell.variables.push(("BELOW", "4096".into()));
    assert_damaged_and_fetched_again(&mut shell);
}

#[test]
fn unchanged_accounts_that_can_be_read_again_are_used_although_a_block_since_is_lost() {
    let shell = &mut Shell::new();
    let (flags, port) = ("--accounts 10000 --copy-state --epoch-blocks 4", shell.base_port);
    shell.ok(&format!("testnet net --validators 4 {flags} --base-port {port}"));
    let nodes = all_lose(shell, first_sector_of_the_run);
    let heights = HOMES.map(|home| status(shell, home)["height"].as_u64().unwrap());
    let lost = heights.into_iter().max().unwrap() + 2;
    for home in HOMES {
        shell.await_status(home, |it| it["height"].as_u64() > Some(lost + 8));
    }
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    HOMES.into_iter().for_each(|home| flip_block(shell, home, lost));

    fs::remove_file(shell.path("outage")).unwrap();
    let _nodes = HOMES.map(|home| shell.start_node(home, ""));
    await_all_on_duty(shell);
}

/// The first sector goes on failing on the others, so each of the two must come from another disk.
#[test]
fn accounts_that_can_be_read_again_are_used_although_their_run_has_a_new_bad_sector() {
    let (mut shell, runs) = founders(10_000);
    let inode = only(&runs);
    let [node, _peers @ ..] = all_lose(&mut shell, first_sector_of_the_run);
    assert!(node.stop(Signal::TERM).success());
    shell.variables.extend(inode);
    shell.variables.extend([("FROM", (5 * 4096).to_string()), ("BELOW", (6 * 4096).to_string())]);
    let _node = shell.start_node(HOME, "");
    await_all_on_duty(&shell);
}

/// Three validators go back to copies of the first state, of which the same three fifths have rotted. With the
/// fill off, none has fetched much when the last does.
fn restore_rotten_states(is_in_turn: bool) {
    let (shell, _) = founders(10_000);
    for home in &HOMES[1..] {
        let (old, (bytes, run)) = (shell.path(home).join("old"), largest(&shell, home, "run"));
        fs::create_dir(&old).unwrap();
        for file in files_of(&shell, home) {
            fs::copy(&file, old.join(file.file_name().unwrap())).unwrap();
        }
        let run = fs::File::options().write(true).open(old.join(run.file_name().unwrap()));
        run.unwrap().write_all_at(&vec![0; bytes as usize * 3 / 5], 0).unwrap();
    }
    let [holder, others @ ..] = HOMES.map(|home| shell.start_node(home, "--fill off"));
    let load = Load::start(&shell, 0, 50);
    // So many payments are sure to need an account that has rotted.
    eventually(|| largest(&shell, HOME, "log").0 > 20_000);
    drop(load);
    let height = status(&shell, HOME)["height"].as_u64().unwrap();
    let mut running = vec![holder];
    for (node, home) in others.into_iter().zip(&HOMES[1..]) {
        node.stop(Signal::KILL);
        shell.ok(&format!("db reset --force --home {home}"));
        fs::rename(shell.path(home).join("old"), shell.path(home).join("data/state")).unwrap();
        if is_in_turn {
            running.push(shell.start_node(home, "--fill off"));
            shell.await_status(home, |it| it["height"].as_u64() > Some(height));
        }
    }
    running.into_iter().for_each(|node| _ = node.stop(Signal::KILL));
    let _nodes = HOMES.map(|home| shell.start_node(home, ""));
    for home in HOMES {
        shell.await_status(home, |it| {
            it["height"].as_u64() > Some(height + 3)
                && it["complete"] == true
                && it["ready"] == true
        });
    }
}

#[test]
fn the_chain_goes_on_if_most_validators_are_given_a_rotten_old_state_at_once() {
    restore_rotten_states(false);
}

#[test]
fn no_account_stays_unavailable_if_validators_are_given_a_rotten_old_state_in_turn() {
    restore_rotten_states(true);
}

/// A start makes up for rot in the hashes of a run's outline, so the state is complete. No block comes
/// to pay for the new run.
#[test]
fn a_damaged_run_is_replaced_although_the_chain_is_halted() {
    let (shell, _) = founders(200_000);
    let (bytes, run) = largest(&shell, HOME, "run");
    let (file, mut cells) =
        (fs::File::options().read(true).write(true).open(&run).unwrap(), [0; 4]);
    // The footer begins with the length of the cells, and the hashes follow those.
    file.read_exact_at(&mut cells, bytes - 32).unwrap();
    file.write_all_at(&[0x5a; 32], u32::from_le_bytes(cells).into()).unwrap();

    let node = shell.start_node(HOME, "");
    let is_new_run = |it: PathBuf| it != run && it.extension() == run.extension();
    eventually(|| files_of(&shell, HOME).any(is_new_run));
    assert!(node.stop(Signal::TERM).success());
    assert_whole(&shell);
}

/// No peer is there to supply what the node cannot read, so all must come back from its own disk.
fn assert_used_again_once_readable(mut shell: Shell, runs: &[PathBuf]) {
    shell.write("outage", "");
    shell.variables.extend(only(runs));
    let mut node = start_with(&mut shell, LIBRARY, HOME, "");
    eventually(|| {
        assert!(node.is_running(), "unreadable files ended the start");
        status(&shell, HOME)["fill"].as_f64().is_some_and(|it| 0.0 < it && it < 1.0)
    });
    fs::remove_file(shell.path("outage")).unwrap();
    eventually(|| status(&shell, HOME)["complete"] == true);
    assert!(node.stop(Signal::TERM).success());
    assert_whole(&shell);
}

#[test]
fn two_runs_of_four_are_used_again_once_they_can_be_read() {
    let (shell, runs) = founders(1_200_000);
    assert_eq!(runs.len(), 4);
    assert_used_again_once_readable(shell, &runs[..2]);
}

#[test]
fn most_of_the_only_run_is_used_again_once_it_can_be_read() {
    let (mut shell, runs) = founders(10_000);
    shell.variables.push(("BELOW", (runs[0].metadata().unwrap().len() * 3 / 5).to_string()));
    assert_used_again_once_readable(shell, &runs);
}

#[test]
fn a_file_of_the_state_that_cannot_be_opened_ends_no_start() {
    let (mut shell, runs) = founders(10_000);
    let _peers = [1, 2, 3].map(|node| shell.start_node(HOMES[node], ""));
    let run = fs::File::open(&runs[0]).unwrap();
    shell.variables.push(("BAD_INODE", run.metadata().unwrap().ino().to_string()));
    let mut node = start_with(&mut shell, include_str!("bad_sectors.c"), HOME, "");
    await_duty(&shell, &mut node);
}

/// This state has no third run.
#[test]
fn two_runs_that_stay_unreadable_count_as_damaged() {
    let (mut shell, runs) = founders(600_000);
    let _peers = [1, 2, 3].map(|node| shell.start_node(HOMES[node], ""));
    shell.write("outage", "");
    shell.variables.extend(only(&runs[..2]));
    assert_damaged_and_fetched_again(&mut shell);
}

/// Adds bytes that no sync is known to have written, and returns where they begin.
fn append_to_the_log(shell: &Shell) -> u64 {
    let log = fs::File::options().write(true).open(last_log(shell)).unwrap();
    let end = log.metadata().unwrap().len();
    log.write_all_at(&[1; 100], end).unwrap();
    end
}

#[test]
fn an_opening_leaves_a_synced_log_in_the_cache_and_loses_nothing_to_an_outage_behind_it() {
    let mut shell = stopped();
    let log = last_log(&shell).canonicalize().unwrap();
    preload(&mut shell, LIBRARY);
    shell.write("uncached", "");
    shell.ok(&format!("db stats --home {HOME}"));
    assert!(!shell.read("uncached").lines().any(|line| log == *line));

    // The device gives nothing of the segment, and its end is not in the cache.
    let synced = append_to_the_log(&shell);
    shell.write("outage", "");
    shell.variables.extend([("ENDING", ".log".into()), ("CACHED", synced.to_string())]);
    shell.output(&format!("db stats --home {HOME}"));
    assert_recovers_alone(&mut shell);
}

/// After a failed sync the cache has bytes that the disk lacks. Only a real device can show that.
#[test]
fn a_start_builds_on_no_cached_end_of_the_log() {
    let mut shell = stopped();
    let (log, synced) = (last_log(&shell), append_to_the_log(&shell));
    shell.variables.push(("STRANDED", synced.to_string()));

    let _node = start_with(&mut shell, LIBRARY, HOME, "");
    let _peer = shell.start_node("net/node1", "");
    let _third = shell.start_node("net/node2", "");
    eventually(|| last_log(&shell) != log);
    assert!(log.metadata().map_or(0, |it| it.len()) <= synced + 100, "it wrote after those bytes");
    shell.await_status(HOME, |status| status["complete"] == true && status["ready"] == true);
}

/// On ext4, what a sync has failed to write cannot be read until the next mount.
#[test]
fn a_segment_that_was_never_synced_ends_no_start_by_being_unreadable() {
    let mut shell = stopped();
    let unsynced = "00000000ffffffff.log";
    fs::write(last_log(&shell).with_file_name(unsynced), [1; 100_000]).unwrap();
    shell.write("outage", "");
    shell.variables.push(("ENDING", unsynced.into()));
    preload(&mut shell, LIBRARY);
    assert_whole(&shell);
}
