//! The runbook's recipes that remove data leave a copy of every block, and a node that cannot keep
//! its blocks says so.

use std::{
    fs, ops::RangeInclusive, os::unix::fs::FileExt, path::PathBuf, sync::mpsc, thread,
    time::Duration,
};

use rustix::process::Signal;

use crate::{
    backups::faults::hide,
    runbook::Machine,
    shell::{Running, Shell, eventually},
};

/// The follower on which the recipes are run.
const NODE: u16 = 4;
const ALL_BLOCKS: &str = "#history_blocks = 604800";
const TWO_BLOCKS: &str = "history_blocks = 2";

/// The four validators, with a shell of their own so that another thread can restart them.
struct Validators {
    running: Vec<Running>,
    net: PathBuf,
    shell: Shell,
    put_back: Vec<Box<dyn Fn() + Send>>,
}

impl Validators {
    /// So short a history is one file, which no bound deletes. So a bound hides blocks, and loses none.
    fn restart(&mut self, from: &str, to: &str) {
        self.running.drain(..).for_each(|node| assert!(node.stop(Signal::TERM).success()));
        for node in 0..4 {
            let home = self.net.join(format!("node{node}")).display().to_string();
            let config = format!("{home}/config.toml");
            self.shell.write(&config, self.shell.read(&config).replace(from, to));
            self.running.push(self.shell.start_node(&home, ""));
            self.shell.await_status(&home, |_| true);
        }
    }

    /// No validator has these blocks until ten seconds into the next [`Self::show_history_late`]. A bound
    /// alone would not do, since peers get all blocks above the oldest piece of the state.
    fn hide_history(&mut self, heights: RangeInclusive<u64>) {
        for node in 0..4 {
            let file = format!("{}/node{node}/data/chain/0000000000.blocks-v1", self.net.display());
            self.put_back.push(Box::new(hide(&self.shell, &file, heights.clone())));
        }
        self.restart(ALL_BLOCKS, TWO_BLOCKS);
    }

    fn show_history_late(&mut self, recipe: impl FnOnce()) {
        let (has_ended, end) = mpsc::channel::<()>();
        thread::scope(|scope| {
            scope.spawn(move || {
                if end.recv_timeout(Duration::from_secs(10)) == Err(mpsc::RecvTimeoutError::Timeout)
                {
                    self.put_back.iter().for_each(|it| it());
                    self.restart(TWO_BLOCKS, ALL_BLOCKS);
                }
            });
            recipe();
            drop(has_ended);
        });
    }
}

/// A running chain, and a follower that has stopped with the blocks up to `height` at least.
fn network(shell: &mut Shell, height: u64) -> (Validators, Machine) {
    let mut validators = Validators {
        running: Vec::new(),
        net: shell.path("net"),
        shell: Shell::new(),
        put_back: Vec::new(),
    };
    validators.restart(TWO_BLOCKS, ALL_BLOCKS);
    let mut machine = Machine::start(shell, NODE.into());
    shell.await_status("net/node4", |status| {
        status["height"].as_u64() >= Some(height) && status["history_blocks_left"] == 0
    });
    assert!(machine.process().stop(Signal::TERM).success());
    (validators, machine)
}

#[track_caller]
fn assert_serves(shell: &Shell, top: u64) {
    for height in 1..=top {
        let (status, _) = shell.text(NODE, "GET", &format!("/v1/blocks/{height}"));
        assert_eq!(status, 200, "block {height}");
    }
}

#[test]
fn the_test_for_a_safe_history_waits_for_the_gap_of_a_node_that_was_away() {
    let mut shell = Shell::with_testnet("--followers 1");
    let (mut validators, mut machine) = network(&mut shell, 3);
    // Peers give the newest twelve blocks whatever their history.
    let top = shell.get(0, "/v1/status").1["height"].as_u64().unwrap_or(3) + 24;
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(top));

    validators.hide_history(top - 20..=top - 16);
    machine.restart(&mut shell);
    eventually(|| shell.get(NODE, "/v1/blocks/1").0 == 200);
    shell.await_status("net/node4", |status| status["height"].as_u64() > Some(top));
    validators.show_history_late(|| {
        let said = machine.follow(&mut shell, "See that the history is safe", &[]);
        assert!(said.contains("history is here"));
        assert_serves(&shell, top);
    });
}

#[test]
fn a_disk_is_checked_and_replaced_without_the_loss_of_a_block() {
    let mut shell = Shell::with_testnet("--followers 1");
    let (mut validators, mut machine) = network(&mut shell, 8);
    assert!(machine.follow(&mut shell, "Check a disk", &[]).contains("\nsound\n"));

    let path = shell.path("net/node4/data/chain/0000000000.blocks-v1");
    let (file, mut slot) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0; 8]);
    file.read_exact_at(&mut slot, 16 * 3).unwrap();
    file.write_all_at(b"rot", (u64::from_be_bytes(slot) >> 8) + 100).unwrap();
    shell.fails("db verify --home net/node4", "1 blocks and 0 files of handovers are damaged");

    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(20));
    validators.hide_history(3..=3);
    machine.restart(&mut shell);
    validators.show_history_late(|| {
        // The first wait would outlast the hiding, and leave the second untested.
        machine.follow(&mut shell, "Replace a disk", &[("kestrel wait --for safe-to-wipe", ":")]);
        assert_serves(&shell, 8);
    });
    assert!(!shell.path("net/node4/data/chain/aside-old").exists());
}

/// The crate `chain` tests that a safety violation leaves this mark.
#[test]
fn a_node_that_is_marked_with_a_safety_violation_exits_with_3_before_it_opens_its_state() {
    let shell = Shell::with_testnet("");
    let mark = format!("safety-violation-14-{}", "ab".repeat(32));
    fs::create_dir_all(shell.path("net/node0/data/chain")).unwrap();
    shell.write(&format!("net/node0/data/chain/{mark}"), "");
    assert_eq!(shell.start_node("net/node0", "").wait().code(), Some(3));
    let log = shell.read("net/node0.log");
    assert!(log.contains(&mark) && log.contains("both final at height 14"), "{log}");
    assert!(!log.contains("stopping"), "it had begun to answer: {log}");
}

#[test]
fn a_stop_is_not_clean_if_the_archive_has_refused_a_final_block() {
    let (shell, home) = (Shell::with_testnet("--followers 1"), "net/node4");
    let follower = shell.start_node(home, "");
    let has_said = |words| shell.read("net/node4.log").contains(words);
    eventually(|| has_said("started"));
    // With a folder in the place of its first file, the archive can write nothing.
    let file = shell.path("net/node4/data/chain/0000000000.blocks-v1");
    fs::create_dir(&file).unwrap();
    let _validators = [0, 1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    eventually(|| has_said("cannot write to the block archive"));
    assert_eq!(follower.stop(Signal::TERM).code(), Some(1), "it passed for a clean stop");
    assert!(has_said("the archive could not take final block"));

    fs::remove_dir(file).unwrap();
    let follower = shell.start_node(home, "");
    shell.await_status(home, |status| status["ready"] == true);
    assert!(follower.stop(Signal::TERM).success());
}

#[test]
fn a_validator_that_cannot_archive_says_that_it_is_not_voting_stops_and_votes_once_it_can() {
    let (shell, home) = (Shell::with_testnet(""), "net/node0");
    let node = shell.start_node(home, "");
    eventually(|| shell.read("net/node0.log").contains("started"));
    let file = shell.path("net/node0/data/chain/0000000000.blocks-v1");
    fs::create_dir(&file).unwrap();
    let _others = [1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    eventually(|| shell.read("net/node0.log").contains("cannot keep a final block"));
    assert_eq!(shell.get(0, "/v1/status").1["voting"], false);
    assert_eq!(node.wait().code(), Some(1));
    assert!(shell.read("net/node0.log").contains("cannot write final blocks to data/chain"));

    fs::remove_dir(file).unwrap();
    let _node = shell.start_node(home, "");
    shell.await_status(home, |it| it["voting"] == true && it["history_blocks_left"] == 0);
}
