//! A disk that fails for a while, and harms no byte, costs no data.

use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use rustix::process::Signal;

use crate::{
    load::Load,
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
    let report = shell.ok(&format!("db verify --home {HOME}"));
    assert!(report.contains("holes     0\n"), "{report}");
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

#[test]
fn a_node_stops_rather_than_give_up_a_state_that_it_cannot_read() {
    let (shell, mut node, _peers, _load) = network();
    shell.write("outage", "");
    eventually(|| {
        let output = shell.output(&format!("status --json --home {HOME}"));
        let status = serde_json::from_slice(&output.stdout).unwrap_or(serde_json::Value::Null);
        assert!(status["complete"] != false, "it has given up cells");
        !node.is_running()
    });
    assert!(shell.read("net/node0.log").contains("reads of different places"));
    assert_whole(&shell);
}

#[test]
fn read_errors_cost_nothing_at_a_start_or_in_a_check() {
    let mut shell = stopped();
    shell.write("outage", "");
    for ending in ["", ".run", ".log"] {
        shell.variables.push(("ENDING", ending.into()));
        preload(&mut shell, LIBRARY);
        shell.fails(&format!("db verify --home {HOME}"), "reads of different places");
        assert_eq!(shell.start_node(HOME, "").wait().code(), Some(1));

        // Too few for an outage, and too brief for a bad sector.
        shell.variables.push(("FAILURES", "3".into()));
        assert_whole(&shell);
        shell.variables.clear();
    }
    assert_whole(&shell);
}

/// On ext4, one bad sector among its extents makes all of a segment unreadable.
#[test]
fn a_segment_whose_map_is_lost_is_given_up_only_while_the_runs_can_be_read() {
    let (mut shell, node, _peers, _load) = network();
    assert!(node.stop(Signal::TERM).success());
    let segment = last_log(&shell).file_name().unwrap().to_str().unwrap().to_owned();
    shell.write("outage", "");
    shell.variables.extend([("NO_MAPS", "1".into()), ("ENDING", String::new())]);
    preload(&mut shell, LIBRARY);
    shell.fails(&format!("db verify --home {HOME}"), "reads of different places");

    shell.variables.push(("ENDING", segment));
    let mut node = shell.start_node(HOME, "");
    eventually(|| {
        assert!(node.is_running(), "one bad sector ended the start");
        let output = shell.output(&format!("status --json --home {HOME}"));
        let status = serde_json::from_slice(&output.stdout).unwrap_or(serde_json::Value::Null);
        status["complete"] == true && status["ready"] == true
    });
}

#[test]
fn a_run_of_which_over_half_stays_unreadable_counts_as_damaged() {
    let (mut shell, node, _peers, _load) = network();
    assert!(node.stop(Signal::TERM).success());
    let files = fs::read_dir(shell.path(HOME).join("data/state")).unwrap();
    let files = files.map(|entry| entry.unwrap().path());
    let runs = files.filter(|it| it.extension().is_some_and(|it| it == "run"));
    let (bytes, run) = runs.map(|it| (it.metadata().unwrap().len(), it)).max().unwrap();
    let name = run.file_name().unwrap().to_str().unwrap().to_owned();
    shell.write("outage", "");
    shell.variables.extend([("ENDING", name.clone()), ("BELOW", (bytes * 3 / 5).to_string())]);
    preload(&mut shell, LIBRARY);
    let error = shell.output(&format!("db verify --home {HOME}")).stderr;
    let is_refused = String::from_utf8_lossy(&error).contains("reads of different places");
    assert!(!is_refused, "lasting damage is taken for an outage");

    shell.variables.extend(only(&[run]));
    let _node = shell.start_node(HOME, "");
    // That comes once the node is whole again.
    eventually(|| shell.path(HOME).join("data/state/damaged").join(&name).exists());
    shell.await_status(HOME, |it| it["complete"] == true && it["ready"] == true);
}

/// Each validator guesses wrongly that the same run is lost, and the chain goes on meanwhile.
#[test]
fn a_file_that_every_validator_has_set_aside_is_used_again_once_it_can_be_read() {
    let (mut shell, runs) = founders(50_000);
    let (homes, run) = ([0, 1, 2, 3].map(|node| format!("net/node{node}")), &runs[0]);
    shell.write("outage", "");
    // The run's outline is at its end, so opening the store does not notice the loss.
    shell.variables.push(("BELOW", (run.metadata().unwrap().len() * 3 / 5).to_string()));
    preload(&mut shell, LIBRARY);
    let state = |shell: &Shell, home: &str| shell.path(home).join("data/state");
    let name = run.file_name().unwrap();
    let mut nodes = homes.each_ref().map(|home| {
        let run = state(&shell, home).join(name);
        shell.variables.extend(only(&[run]));
        shell.fails(&format!("db verify --home {home}"), "");
        shell.start_node(home, "")
    });
    for (node, home) in nodes.iter_mut().zip(&homes) {
        eventually(|| {
            assert!(node.is_running(), "one file ended the start");
            let output = shell.output(&format!("status --json --home {home}"));
            let status = serde_json::from_slice(&output.stdout).unwrap_or(serde_json::Value::Null);
            status["height"].as_u64() > Some(2) && status["complete"] == false
        });
    }

    fs::remove_file(shell.path("outage")).unwrap();
    for home in &homes {
        shell.await_status(home, |it| it["complete"] == true && it["ready"] == true);
        let is_kept = |it: fs::DirEntry| it.path().is_dir();
        eventually(|| !fs::read_dir(state(&shell, home)).unwrap().flatten().any(is_kept));
    }
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    assert_whole(&shell);
}

const HOMES: [&str; 4] = [HOME, "net/node1", "net/node2", "net/node3"];

fn status(shell: &Shell, home: &str) -> serde_json::Value {
    let output = shell.output(&format!("status --json --home {home}"));
    serde_json::from_slice(&output.stdout).unwrap_or(serde_json::Value::Null)
}

/// Starts every validator while a file fails below an offset, and waits until each has gone on without.
fn all_lose(shell: &mut Shell, pick: fn(&Shell, &str) -> (PathBuf, u64)) -> [Running; 4] {
    shell.write("outage", "");
    preload(shell, LIBRARY);
    let nodes = HOMES.map(|home| {
        let (file, below) = pick(shell, home);
        shell.variables.extend(only(&[file]));
        shell.variables.push(("BELOW", below.to_string()));
        shell.start_node(home, "")
    });
    for home in HOMES {
        eventually(|| {
            let status = status(shell, home);
            let has_hole = status["fill"].as_f64().is_some_and(|fill| fill < 1.0);
            let log = shell.read(&format!("{home}.log"));
            has_hole && (log.contains("a part of the state is lost") || status["ready"] == true)
        });
    }
    nodes
}

fn all_recover(shell: &Shell, nodes: [Running; 4]) {
    fs::remove_file(shell.path("outage")).unwrap();
    for home in HOMES {
        eventually(|| status(shell, home)["complete"] == true);
        eventually(|| !files_of(shell, home).any(|it| it.is_dir()));
    }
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
fn most_of_a_segment_that_every_validator_has_given_up_is_used_again_once_it_can_be_read() {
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
    let nodes = all_lose(&mut shell, pick);
    all_recover(&shell, nodes);
}

/// The nodes are running by the time that they meet the loss.
#[test]
fn one_sector_that_every_validator_has_given_up_is_used_again_once_it_can_be_read() {
    let (mut shell, _) = founders(10_000);
    let nodes = all_lose(&mut shell, first_sector_of_the_run);
    all_recover(&shell, nodes);
}

/// As on a file system without hard links, or if a file of the state belongs to another user.
#[test]
fn no_sector_is_given_up_if_the_state_cannot_be_linked() {
    let (mut shell, runs) = founders(10_000);
    shell.write("outage", "");
    shell.write("no-links", "");
    shell.variables.extend(only(&runs));
    shell.variables.push(("BELOW", "4096".into()));
    preload(&mut shell, LIBRARY);
    let refusal = shell.output(&format!("db verify --home {HOME}")).stderr;
    shell.variables.clear();
    assert_whole(&shell);
    assert!(String::from_utf8_lossy(&refusal).contains("cannot be kept as hard links"));

    shell.variables.extend(only(&runs));
    shell.variables.push(("BELOW", "4096".into()));
    preload(&mut shell, LIBRARY);
    let node = shell.start_node(HOME, "");
    shell.variables.clear();
    let _peers = [1, 2, 3].map(|node| shell.start_node(HOMES[node], ""));
    assert_eq!(node.wait().code(), Some(1));
    assert!(shell.read("net/node0.log").contains("cannot be kept as hard links"));
    assert_whole(&shell);
}

/// An earlier build does not know that the kept state needs the blocks since, and may delete them.
#[test]
fn a_kept_state_is_not_put_back_without_the_blocks_since() {
    let mut shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!(
        "testnet net --validators 4 --accounts 10000 --copy-state --epoch-blocks 4 \
         --repair-patience-s 30 --base-port {port}"
    ));
    let nodes = all_lose(&mut shell, first_sector_of_the_run);
    for home in HOMES {
        eventually(|| shell.path(home).join("data/state/unread-sectors").exists());
    }
    let mut lost = 0;
    for home in HOMES {
        eventually(|| {
            let height = status(&shell, home)["height"].as_u64();
            height.map(|height| lost = lost.max(height + 2)).is_some()
        });
    }
    for home in HOMES {
        shell.await_status(home, |it| it["height"].as_u64() > Some(lost + 8));
    }
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    for home in HOMES {
        // Consensus has its own copies of recent blocks.
        for entry in fs::read_dir(shell.path(home).join("data/consensus")).unwrap().flatten() {
            if entry.file_name().to_string_lossy().starts_with("recent-") {
                fs::remove_dir_all(entry.path()).unwrap();
            }
        }
        let path = shell.path(home).join("data/chain/0000000000.blocks-v1");
        let file = fs::File::options().read(true).write(true).open(path).unwrap();
        let mut slot = [0; 8];
        file.read_exact_at(&mut slot, 16 * lost).unwrap();
        file.write_all_at(b"rot", (u64::from_be_bytes(slot) >> 8) + 100).unwrap();
    }

    fs::remove_file(shell.path("outage")).unwrap();
    let _nodes = HOMES.map(|home| shell.start_node(home, ""));
    eventually(|| {
        let log = shell.read("net/node0.log");
        assert!(!log.contains("can be read again"), "it put back a state that it cannot replay");
        log.contains("until a peer has given it every block since")
    });
}

#[derive(PartialEq)]
enum Damage {
    Unlisted,
    Listed,
}

/// The first sector recovers, and the sixth of node 0's kept run goes bad. Returns once that is refused.
fn another_sector_fails(damage: Damage) -> (Shell, [Running; 4]) {
    let (mut shell, _) = founders(10_000);
    let nodes = all_lose(&mut shell, first_sector_of_the_run);
    for home in HOMES {
        eventually(|| shell.path(home).join("data/state/unread-sectors").exists());
    }
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    let (run, kept) =
        (largest(&shell, HOME, "run").1, shell.path(HOME).join("data/state/unread-sectors"));
    let name = run.file_name().unwrap().to_str().unwrap();
    // Only a copy fails, so the state in use never meets that sector, as if blocks had replaced its cells.
    let copy = kept.join(name);
    fs::copy(&copy, kept.join("copy")).unwrap();
    fs::rename(kept.join("copy"), &copy).unwrap();
    if damage == Damage::Listed {
        let list = fs::read_to_string(kept.join("lost-sectors")).unwrap();
        fs::write(kept.join("lost-sectors"), format!("{list}\n{name} 5 6")).unwrap();
    }
    // The others go on failing as before, so none of them becomes complete.
    let [one, two, three] = [1, 2, 3].map(|node| {
        shell.variables.extend(only(&[largest(&shell, HOMES[node], "run").1]));
        shell.start_node(HOMES[node], "")
    });
    shell.variables.extend(only(&[copy]));
    shell.variables.extend([("FROM", (5 * 4096).to_string()), ("BELOW", (6 * 4096).to_string())]);
    let node = shell.start_node(HOME, "");
    eventually(|| {
        let log = shell.read("net/node0.log");
        assert!(!log.contains("can be read again"), "it put back a state with new damage");
        log.contains("while it has new bad sectors")
    });
    (shell, [node, one, two, three])
}

#[test]
fn a_kept_state_is_not_put_back_while_it_has_new_bad_sectors() {
    let (shell, nodes) = another_sector_fails(Damage::Unlisted);
    all_recover(&shell, nodes);
}

#[test]
fn a_kept_state_is_not_put_back_with_a_new_bad_sector_that_the_node_has_met() {
    another_sector_fails(Damage::Listed);
}

#[test]
fn accounts_that_recovered_are_used_although_the_kept_state_has_a_new_bad_sector() {
    let (shell, _nodes) = another_sector_fails(Damage::Unlisted);
    let refusals = || shell.read("net/node0.log").matches("while it has new bad sectors").count();
    eventually(|| refusals() > 2 || status(&shell, HOME)["complete"] == true);
    assert!(refusals() <= 2, "the accounts that recovered stay unavailable");
}

/// Stopped validators, each with a folder `kept` that has the state of genesis, of which most has
/// rotted. Also returns a height that all have passed.
fn with_rotten_kept_states(flags: &str) -> (Shell, u64) {
    let shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!(
        "testnet net --validators 4 --accounts 10000 --copy-state --repair-patience-s 20 \
         --base-port {port} {flags}"
    ));
    for home in HOMES {
        let kept = shell.path(home).join("kept");
        fs::create_dir(&kept).unwrap();
        for file in files_of(&shell, home) {
            fs::copy(&file, kept.join(file.file_name().unwrap())).unwrap();
        }
        let (bytes, run) = largest(&shell, home, "run");
        let run = fs::File::options().write(true).open(kept.join(run.file_name().unwrap()));
        run.unwrap().write_all_at(&vec![0; bytes as usize * 3 / 5], 0).unwrap();
    }
    let nodes = HOMES.map(|home| shell.start_node(home, ""));
    let load = Load::start(&shell, 1, 50);
    // So many payments are sure to need an account that has rotted.
    let has_paid = |home| largest_log(&shell, home) > 20_000;
    eventually(|| HOMES.into_iter().all(has_paid));
    let mut height = 0;
    eventually(|| status(&shell, HOME)["height"].as_u64().map(|it| height = it).is_some());
    for home in HOMES {
        shell.await_status(home, |it| it["height"].as_u64() > Some(height + 2));
    }
    drop(load);
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    (shell, height)
}

/// Every validator puts that state back at the same moment.
#[test]
fn the_chain_goes_on_if_the_state_that_all_have_put_back_has_rotted() {
    let (shell, height) = with_rotten_kept_states("");
    for home in HOMES.map(|home| shell.path(home)) {
        fs::rename(home.join("kept"), home.join(format!("data/state/put-back-{height}"))).unwrap();
    }
    let _nodes = HOMES.map(|home| shell.start_node(home, ""));
    for home in HOMES {
        eventually(|| {
            let status = status(&shell, home);
            let has_gone_on = status["height"].as_u64() > Some(height + 3);
            has_gone_on && status["complete"] == true && status["ready"] == true
        });
    }
    let has_returned = |home| shell.read(&format!("{home}.log")).contains("returns to the one");
    assert!(HOMES.into_iter().any(has_returned));
}

#[test]
fn no_account_stays_unavailable_if_validators_put_a_rotten_state_back_one_after_another() {
    put_rotten_states_back_in_turn("");
}

/// The store is allowed all memory, which leaves none to open a kept state beside it.
#[test]
fn nor_does_one_if_they_cannot_borrow_from_the_states_that_worked() {
    let shell = put_rotten_states_back_in_turn("--memory-mb 100000000");
    let has_borrowed = |home| shell.read(&format!("{home}.log")).contains("took missing accounts");
    assert!(!HOMES.into_iter().any(has_borrowed));
}

/// Each jumps on the word of the others. With the fill off, none has fetched much when the last does.
fn put_rotten_states_back_in_turn(flags: &str) -> Shell {
    let (shell, height) = with_rotten_kept_states(flags);
    let mut nodes = Vec::from(HOMES.map(|home| shell.start_node(home, "--fill off")));
    for name in HOMES {
        eventually(|| status(&shell, name)["height"].as_u64() > Some(height));
        // A request to stop could get lost while the node starts itself again.
        nodes.remove(0).stop(Signal::KILL);
        let home = shell.path(name);
        fs::write(home.join("kept/replaces"), "1").unwrap();
        fs::rename(home.join("kept"), home.join(format!("data/state/put-back-{height}"))).unwrap();
        nodes.push(shell.start_node(name, "--fill off"));
        eventually(|| status(&shell, name)["height"].as_u64() > Some(height));
    }
    for node in nodes {
        node.stop(Signal::KILL);
    }
    let _nodes = HOMES.map(|home| shell.start_node(home, ""));
    for home in HOMES {
        eventually(|| {
            let status = status(&shell, home);
            let has_gone_on = status["height"].as_u64() > Some(height + 3);
            has_gone_on && status["complete"] == true && status["ready"] == true
        });
    }
    shell
}

/// Four validators that have yet to start. Node 0 keeps a copy of its state under this `name`.
fn with_a_kept_copy(name: &str, flags: &str) -> (Shell, PathBuf) {
    let shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!(
        "testnet net --validators 4 --accounts 200000 --copy-state --base-port {port} {flags}"
    ));
    let files = Vec::from_iter(files_of(&shell, HOME).filter(|it| it.is_file()));
    let kept = shell.path(HOME).join("data/state").join(name);
    fs::create_dir(&kept).unwrap();
    for file in &files {
        fs::copy(file, kept.join(file.file_name().unwrap())).unwrap();
    }
    (shell, kept)
}

fn rot_a_sector(shell: &Shell, home: &str) {
    let (bytes, run) = largest(shell, home, "run");
    let file = fs::File::options().write(true).open(run).unwrap();
    file.write_all_at(&[0x5a; 4096], bytes / 2).unwrap();
}

fn await_the_rot_beside(shell: &Shell, kept: &Path) {
    let lacks_some = || status(shell, HOME)["fill"].as_f64().is_some_and(|it| 0.5 < it && it < 1.0);
    eventually(|| !kept.exists() || lacks_some());
    assert!(kept.exists(), "the only sound state was deleted");
}

fn start_with_rot_beside(name: &str) {
    let (shell, kept) = with_a_kept_copy(name, "");
    rot_a_sector(&shell, HOME);
    // With no peer and no client, nothing else reads that place.
    let _node = shell.start_node(HOME, "");
    eventually(|| {
        let status = status(&shell, HOME);
        assert!(status["complete"] != true, "it passes for whole unread");
        !kept.exists() || status["fill"].as_f64().is_some_and(|it| 0.5 < it && it < 1.0)
    });
    assert!(kept.exists(), "the only sound state was deleted");
}

#[test]
fn a_replaced_state_stays_until_the_one_that_was_put_back_has_been_read() {
    start_with_rot_beside("replaced-0");
}

#[test]
fn a_state_is_not_complete_beside_one_that_was_set_aside_until_it_has_been_read() {
    start_with_rot_beside("unread-stalled");
}

#[test]
fn a_rewound_state_stays_until_the_one_that_was_gone_back_to_has_been_read() {
    let (shell, rewound) = with_a_kept_copy("rewound-0", "");
    rot_a_sector(&shell, HOME);
    let _node = shell.start_node(HOME, "");
    await_the_rot_beside(&shell, &rewound);
}

/// No peer is there to supply them.
#[test]
fn accounts_that_only_a_rewound_state_has_are_taken_from_it() {
    let (shell, rewound) = with_a_kept_copy("rewound-0", "--repair-patience-s 4");
    rot_a_sector(&shell, HOME);
    let node = shell.start_node(HOME, "");
    eventually(|| !rewound.exists());
    assert!(node.stop(Signal::TERM).success());
    assert_whole(&shell);
}

/// The kept states are due at height 3, which takes peers. The start has read the state long before.
#[test]
fn no_kept_state_is_deleted_over_rot_that_came_after_the_start() {
    for name in ["replaced-3", "rewound-3"] {
        let (shell, kept) = with_a_kept_copy(name, "");
        let node = shell.start_node(HOME, "--fill off");
        eventually(|| status(&shell, HOME)["complete"] == true);
        rot_a_sector(&shell, HOME);
        let _peers = [1, 2, 3].map(|node| shell.start_node(HOMES[node], ""));
        await_the_rot_beside(&shell, &kept);

        drop(node);
        let _node = shell.start_node(HOME, "");
        eventually(|| !kept.exists());
    }
}

/// A start makes up for rot in the hashes of a run's outline, so the state is complete. No block comes
/// to pay for the new run.
#[test]
fn a_kept_state_goes_only_after_a_damaged_file_has_been_replaced_though_the_chain_is_halted() {
    let (shell, kept) = with_a_kept_copy("rewound-0", "");
    let (bytes, run) = largest(&shell, HOME, "run");
    let (file, mut cells) = (fs::File::options().read(true).write(true).open(run).unwrap(), [0; 4]);
    // The footer begins with the length of the cells, and the hashes follow those.
    file.read_exact_at(&mut cells, bytes - 32).unwrap();
    file.write_all_at(&[0x5a; 32], u32::from_le_bytes(cells).into()).unwrap();

    let node = shell.start_node(HOME, "");
    eventually(|| !kept.exists());
    assert!(node.stop(Signal::TERM).success());
    assert_whole(&shell);
}

fn largest_log(shell: &Shell, home: &str) -> u64 {
    let logs = files_of(shell, home).filter(|it| it.extension().is_some_and(|it| it == "log"));
    logs.filter_map(|it| it.metadata().ok()).map(|it| it.len()).max().unwrap_or(0)
}

#[test]
fn a_state_that_was_put_back_in_vain_is_tried_again() {
    let mut shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!(
        "testnet net --validators 4 --accounts 10000 --copy-state --repair-patience-s 2 \
         --base-port {port}"
    ));
    // With no peer, nothing else can happen to it.
    shell.write("outage", "");
    shell.variables.extend(only(&[largest(&shell, HOME, "run").1]));
    shell.variables.push(("BELOW", "4096".into()));
    preload(&mut shell, LIBRARY);
    shell.fails(&format!("db verify --home {HOME}"), "damaged");
    let state = shell.path(HOME).join("data/state");
    fs::rename(state.join("unread-sectors"), state.join("unread-stalled")).unwrap();
    fs::remove_file(state.join("unread-stalled/lost-sectors")).unwrap();
    fs::remove_file(shell.path("outage")).unwrap();

    let _node = shell.start_node(HOME, "");
    eventually(|| shell.read("net/node0.log").contains("tries the kept state again"));
    eventually(|| status(&shell, HOME)["complete"] == true);
}

/// No peer is there to supply what the node gives up, so all must come back from its own disk.
#[test]
fn two_runs_of_four_are_set_aside_and_used_again_once_they_can_be_read() {
    let (mut shell, runs) = founders(1_200_000);
    assert_eq!(runs.len(), 4);
    shell.write("outage", "");
    shell.variables.extend(only(&runs[..2]));
    let mut node = start_with(&mut shell, LIBRARY, HOME, "");
    eventually(|| {
        assert!(node.is_running(), "two files ended the start");
        shell.read("net/node0.log").matches("set the state aside").count() == 2
            && status(&shell, HOME)["complete"] == false
    });
    fs::remove_file(shell.path("outage")).unwrap();
    eventually(|| status(&shell, HOME)["complete"] == true);
    assert!(node.stop(Signal::TERM).success());
    assert_whole(&shell);
}

/// The first bad sector lasts, so the state that was kept for it is of no help.
#[test]
fn a_newer_file_that_was_set_aside_is_used_again_once_it_can_be_read() {
    let (mut shell, runs) = founders(10_000);
    let kept = shell.path(HOME).join("data/state/unread-sectors");
    fs::create_dir(&kept).unwrap();
    shell.write("outage", "");
    shell.variables.extend(only(&runs));
    shell.variables.push(("BELOW", (runs[0].metadata().unwrap().len() * 3 / 5).to_string()));
    let mut node = start_with(&mut shell, LIBRARY, HOME, "");
    eventually(|| {
        assert!(node.is_running(), "the newer file ended the start");
        shell.read("net/node0.log").contains("set the state aside")
            && status(&shell, HOME)["fill"].as_f64().is_some_and(|it| 0.0 < it && it < 1.0)
    });
    fs::remove_file(shell.path("outage")).unwrap();
    eventually(|| status(&shell, HOME)["complete"] == true);
    assert!(node.stop(Signal::TERM).success());
    assert_whole(&shell);
}

/// A known issue: see `journal/bug-bad-inode-in-the-state.md`.
#[test]
#[should_panic(expected = "the bad inode ended the start")]
fn a_file_of_the_state_that_cannot_be_opened_ends_no_start() {
    let (mut shell, runs) = founders(10_000);
    let _peers = [1, 2, 3].map(|node| shell.start_node(HOMES[node], ""));
    shell.variables.push(("BAD_INODE", runs[0].metadata().unwrap().ino().to_string()));
    let mut node = start_with(&mut shell, include_str!("bad_sectors.c"), HOME, "");
    eventually(|| {
        assert!(node.is_running(), "the bad inode ended the start");
        status(&shell, HOME)["complete"] == true
    });
}

#[test]
fn root_leaves_no_file_in_the_state_of_another_user() {
    let (mut shell, runs) = founders(10_000);
    let _ = fs::remove_file(shell.path(HOME).join("data/lock"));
    if std::os::unix::fs::chown(shell.path(HOME).join("node.key"), Some(54_321), None).is_err() {
        return eprintln!("skipped: only root can give a file away");
    }
    shell.write("outage", "");
    shell.variables.extend(only(&runs));
    shell.variables.push(("BELOW", "4096".into()));
    preload(&mut shell, LIBRARY);
    let before = files_of(&shell, HOME).count();
    for command in ["verify", "stats", "snapshot copy", "reset"] {
        shell.fails(&format!("db {command} --home {HOME}"), "run this as that user");
    }
    assert_eq!(files_of(&shell, HOME).count(), before);
}

#[test]
fn a_bad_sector_in_the_list_of_withheld_blocks_ends_no_start() {
    let (mut shell, _) = founders(300);
    let _peers = [1, 2, 3].map(|node| shell.start_node(HOMES[node], ""));
    let list = shell.path(HOME).join("data/chain/disputed-v1");
    fs::create_dir_all(list.parent().unwrap()).unwrap();
    fs::write(&list, [0; 4]).unwrap();
    shell.variables.push(("BAD_SECTORS", format!("{}:0", list.metadata().unwrap().ino())));
    let mut node = start_with(&mut shell, include_str!("bad_sectors.c"), HOME, "");
    eventually(|| {
        assert!(node.is_running(), "{}", shell.read("net/node0.log"));
        status(&shell, HOME)["ready"] == true
    });
    assert!(shell.read("net/node0.log").contains("the list of withheld blocks is damaged"));
}

/// A known issue: see `journal/bug-bad-sector-taken-for-outage.md`. This state has no third run.
#[test]
#[should_panic(expected = "lasting damage is taken for an outage")]
fn two_runs_that_stay_unreadable_count_as_damaged() {
    let (mut shell, runs) = founders(600_000);
    shell.write("outage", "");
    shell.variables.extend(only(&runs[..2]));
    preload(&mut shell, LIBRARY);
    let error = shell.output(&format!("db verify --home {HOME}")).stderr;
    let is_refused = String::from_utf8_lossy(&error).contains("reads of different places");
    assert!(!is_refused, "lasting damage is taken for an outage");
}

/// Adds bytes that no sync is known to have written, and returns where they begin.
fn append_to_the_log(shell: &Shell) -> u64 {
    let log = fs::File::options().write(true).open(last_log(shell)).unwrap();
    let end = log.metadata().unwrap().len();
    log.write_all_at(&[1; 100], end).unwrap();
    end
}

#[test]
fn an_opening_leaves_a_synced_log_in_the_cache_but_hides_no_outage_behind_it() {
    let mut shell = stopped();
    let log = last_log(&shell).canonicalize().unwrap();
    preload(&mut shell, LIBRARY);
    let is_dropped = |shell: &Shell| {
        shell.write("uncached", "");
        shell.ok(&format!("db stats --home {HOME}"));
        shell.read("uncached").lines().any(|line| log == *line)
    };
    assert!(!is_dropped(&shell));

    // The device gives nothing of the segment, and its end is not in the cache.
    let synced = append_to_the_log(&shell);
    shell.write("outage", "");
    shell.variables.extend([("ENDING", ".log".into()), ("CACHED", synced.to_string())]);
    assert!(is_dropped(&shell));
}

/// After a failed sync the cache has bytes that the disk lacks. Only a real device can show that.
#[test]
fn a_start_reads_the_votes_and_the_end_of_the_log_from_the_disk() {
    let mut shell = stopped();
    let votes = fs::read_dir(shell.path(HOME).join("data/consensus/votes-0")).unwrap();
    let files = votes.map(|entry| entry.unwrap().path()).chain([last_log(&shell)]);
    let files = Vec::from_iter(files.map(|file| file.canonicalize().unwrap()));
    assert!(files.len() > 1);
    let synced = append_to_the_log(&shell);
    shell.variables.push(("STRANDED", synced.to_string()));

    shell.write("uncached", "");
    let _node = start_with(&mut shell, LIBRARY, HOME, "");
    let _peer = shell.start_node("net/node1", "");
    // Consensus has started by the time that it links to another validator.
    shell.await_status(HOME, |status| status["connected_validators"].as_u64() > Some(0));
    let uncached = shell.read("uncached");
    for file in files {
        assert!(uncached.lines().any(|line| file == *line), "{}", file.display());
    }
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
