//! Damage to the files of votes, where three validators run and all are needed. They would wait for ever
//! if each had to say that its disk is blank.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use rustix::process::Signal;

use crate::{
    shell::{Running, Shell, eventually},
    slow_disk::start_with,
};

const HOMES: [&str; 3] = ["net/node0", "net/node1", "net/node2"];

/// The two files of a validator's newest log.
pub fn logs(shell: &Shell, home: &str) -> [PathBuf; 2] {
    let folder = shell.path(home).join("data/consensus");
    let names =
        fs::read_dir(&folder).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    let number =
        |name: String| name.strip_prefix("votes.")?.strip_suffix(".b")?.parse::<u64>().ok();
    let newest = names.filter_map(number).max().unwrap();
    ["a", "b"].map(|copy| folder.join(format!("votes.{newest}.{copy}")))
}

fn inode(path: &Path) -> u64 {
    fs::metadata(path).unwrap().ino()
}

/// Kills them once each is past `height`. Returns a height that none has reached.
fn kill_above(shell: &Shell, nodes: [Running; 3], height: u64) -> u64 {
    for home in HOMES {
        shell.await_status(home, |status| status["height"].as_u64() > Some(height));
    }
    let height = shell.get(0, "/v1/status").1["height"].as_u64().unwrap();
    nodes.iter().for_each(|node| node.signal(Signal::STOP));
    nodes.into_iter().for_each(|node| _ = node.stop(Signal::KILL));
    height + 2
}

/// `harm` is given the first file of each validator's log, and after a start the second. It returns the
/// value of `variable` for `bad_sectors.c`.
fn keeps_votes(variable: &'static str, harm: impl Fn(&Path) -> String) {
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    let (mut nodes, mut height) = (HOMES.map(|home| shell.start_node(home, "")), 1);
    // They are kept open, so that no other file gets a bad inode.
    let mut held = Vec::new();
    for copy in 0..2 {
        height = kill_above(&shell, nodes, height);
        nodes = HOMES.map(|home| {
            let log = &logs(&shell, home)[copy];
            held.extend([log, &mark_beside(log)].map(|file| fs::File::open(file).unwrap()));
            shell.variables.push((variable, harm(log)));
            start_with(&mut shell, include_str!("bad_sectors.c"), home, "")
        });
    }
    kill_above(&shell, nodes, height + 2);
    for log in HOMES.map(|home| shell.read(&format!("{home}.log"))) {
        assert!(!log.contains("votes may be lost") && !log.contains("panicked"), "{log}");
    }
}

fn mark_beside(log: &Path) -> PathBuf {
    let mut names = fs::read_dir(log.with_file_name("marks")).unwrap().map(Result::unwrap);
    names.find(|it| !it.file_name().as_encoded_bytes().starts_with(b"term-")).unwrap().path()
}

fn last_sector(file: &Path) -> String {
    format!("{}:{} ", inode(file), fs::metadata(file).unwrap().len() - 512)
}

#[test]
fn a_file_of_votes_that_cannot_be_opened_costs_no_vote() {
    keeps_votes("BAD_INODE", |log| inode(log).to_string());
}

#[test]
fn a_mark_that_cannot_be_opened_costs_no_vote() {
    keeps_votes("BAD_INODE", |log| inode(&mark_beside(log)).to_string());
}

#[test]
fn a_bad_sector_in_one_file_of_votes_costs_no_vote() {
    keeps_votes("BAD_SECTORS", last_sector);
}

#[test]
fn files_that_have_grown_by_a_terabyte_end_no_start_and_cost_no_vote() {
    keeps_votes("BAD_SECTORS", |log| {
        let data = log.ancestors().nth(2).unwrap();
        let files = |folder| fs::read_dir(data.join(folder)).unwrap().map(|it| it.unwrap().path());
        let of_state = files("state").filter(|it| it.extension().is_some_and(|it| it == "log"));
        for file in of_state.chain(files("chain/voted")).chain([log.into()]) {
            fs::File::options().write(true).open(file).unwrap().set_len(1 << 40).unwrap();
        }
        String::new()
    });
}

#[test]
fn junk_in_one_file_of_votes_costs_no_vote() {
    keeps_votes("BAD_SECTORS", |log| fs::write(log, [0x5a; 8192]).map(|()| String::new()).unwrap());
}

#[test]
fn junk_in_both_files_of_a_running_validator_does_not_disturb_it() {
    let shell = Shell::with_testnet("--epoch-blocks 1000");
    let nodes = HOMES.map(|home| shell.start_node(home, ""));
    shell.await_status(HOMES[0], |status| status["height"].as_u64() > Some(1));
    logs(&shell, HOMES[0]).iter().for_each(|log| fs::write(log, [0x5a; 8192]).unwrap());
    kill_above(&shell, nodes, shell.get(0, "/v1/status").1["height"].as_u64().unwrap() + 3);
    assert!(!shell.read("net/node0.log").contains("panicked"));
}

#[test]
fn votes_that_are_all_unreadable_for_a_while_are_taken_back() {
    takes_votes_back("BAD_SECTORS", |log| {
        let sectors = (0..fs::metadata(log).unwrap().len()).step_by(512);
        sectors.map(|offset| format!("{}:{offset} ", inode(log))).collect()
    });
}

#[test]
fn votes_whose_inodes_are_unreadable_for_a_while_are_taken_back() {
    takes_votes_back("BAD_INODE", |log| format!(" {}", inode(log)));
}

#[test]
fn a_last_vote_that_is_unreadable_for_a_while_is_taken_back() {
    takes_votes_back("BAD_SECTORS", last_sector);
}

/// Two of the three give up their newest votes, so no block comes unless they take them back. Nobody
/// restarts them.
fn takes_votes_back(variable: &'static str, harm: impl Fn(&Path) -> String) {
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    let [first, second, third] = HOMES.map(|home| shell.start_node(home, ""));
    for home in HOMES {
        shell.await_status(home, |status| status["height"].as_u64() > Some(1));
    }
    third.stop(Signal::KILL);
    // A view in which one of the three has signed a `nullify` stays above the tip.
    let has_timed_out = |log: &PathBuf| {
        let round = hex::decode(mark_beside(log).file_name().unwrap().as_encoded_bytes()).unwrap();
        // The length of that record in the journal, and its kind.
        let nullify = [&[50 + round.len() as u8, 3], &round[..]].concat();
        fs::read(log).unwrap().windows(nullify.len()).any(|it| it == nullify)
    };
    eventually(|| {
        [&first, &second].iter().for_each(|node| node.signal(Signal::STOP));
        HOMES[..2].iter().all(|home| logs(&shell, home).iter().all(has_timed_out)) || {
            [&first, &second].iter().for_each(|node| node.signal(Signal::CONT));
            false
        }
    });
    for node in [first, second] {
        node.stop(Signal::KILL);
    }

    // The third stays down for now, or the second to recover might vote before it has tried its files.
    let mut nodes = Vec::new();
    for home in &HOMES[..2] {
        shell.variables.push((variable, logs(&shell, home).map(|log| harm(&log)).concat()));
        nodes.push(start_with(&mut shell, include_str!("bad_sectors.c"), home, ""));
        eventually(|| shell.read(&format!("{home}.log")).contains("votes may be lost"));
    }
    shell.write("recovered", "");
    for home in &HOMES[..2] {
        eventually(|| shell.read(&format!("{home}.log")).contains("took back the votes"));
    }
    shell.await_status(HOMES[0], |_| true);
    let height = shell.get(0, "/v1/status").1["height"].as_u64().unwrap();
    let _third = shell.start_node(HOMES[2], "");
    shell.await_status(HOMES[0], |status| status["height"].as_u64() > Some(height + 2));
}
