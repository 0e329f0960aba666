//! What a disk vouches for once its key may have had another home: after changes of the set, and beside standbys.

use std::{fs, thread};

use rustix::process::Signal;

use crate::{
    fleet::{Fleet, home},
    shell::eventually,
};

const GOVERNORS: &str = "--key net/governance/0.key --key net/governance/1.key";
const RESUME: &str = "validator promote --resume";

fn await_blocks(fleet: &Fleet, node: u16, count: u64) {
    let goal = fleet.height(node) + count;
    eventually(|| fleet.height(node) >= goal);
}

fn await_vote(fleet: &Fleet, node: u16) {
    eventually(|| fleet.status(node)["voting"] == true);
    await_blocks(fleet, node, 2);
}

/// The node must not vote before its status has named the command.
fn await_advice(fleet: &Fleet, node: u16, peers: u64) {
    eventually(|| {
        let status = fleet.status(node);
        assert!(status["voting"] != true, "it goes on unasked");
        status["connected_validators"] == peers && status.to_string().contains(RESUME)
    });
}

/// For all that it can tell, its standby was promoted before the change, and none of the two others has heard of that.
#[test]
fn a_validator_that_has_missed_a_handover_vouches_only_on_its_operators_word() {
    let mut fleet = Fleet::new(4, 0, "--accounts 1000 --copy-state --epoch-blocks 4");
    fleet.start(0..3);
    let paused = fleet.shell.start_node(&home(3), "");
    fleet.shell.await_status(&home(3), |it| it["voting"] == true);
    await_blocks(&fleet, 3, 3);
    paused.signal(Signal::STOP);
    await_blocks(&fleet, 0, 2);
    fleet.shell.ok(&format!("validator block-limit 6000 --home net/node0 {GOVERNORS}"));
    await_blocks(&fleet, 0, 6);
    fleet.kill(1);
    fleet.wipe(2);

    paused.signal(Signal::CONT);
    eventually(|| fleet.height(3) == fleet.height(0) && fleet.status(3)["voting"] != true);
    await_advice(&fleet, 3, 2);
    paused.stop(Signal::KILL);
    fleet.start([3]);
    await_advice(&fleet, 3, 2);
    fleet.shell.ok(&format!("{RESUME} --home net/node3"));
    await_vote(&fleet, 3);
}

/// Their primaries may have made any number of blocks.
#[test]
fn the_standbys_of_newcomers_are_no_newcomers() {
    let mut fleet = Fleet::new(4, 0, "--accounts 1000 --copy-state");
    fleet.flags.extend((1..4).map(|node| (node, "--standby")));
    fleet.start(0..4);
    for node in 1..4 {
        fleet.shell.await_status(&home(node), |it| it["standby"] == true);
        fleet.shell.write(&format!("{}/data/promote", home(node)), "");
    }
    crate::runbook::await_refusal_of_the_last_three(&fleet.shell);
}

/// The new set makes no block without it, and has only one other disk that vouches.
#[test]
fn a_former_standby_with_a_new_key_is_a_newcomer_though_it_is_down_at_the_handover() {
    let mut fleet = Fleet::new(4, 1, "--accounts 1000 --copy-state --epoch-blocks 5");
    let [primarys, key, own] = ["node3/node.key", "node4/node.key", "own.key"]
        .map(|it| fleet.shell.path(&format!("net/{it}")));
    fs::rename(&key, &own).and_then(|()| fs::copy(primarys, &key)).unwrap();
    fleet.flags.insert(4, "--standby");
    let is_whole = |it: &serde_json::Value| it["ready"] == true && it["complete"] == true;
    fleet.start([0, 1, 3]);
    await_blocks(&fleet, 0, 2);
    fleet.start([4]);
    fleet.shell.await_status(&home(4), is_whole);
    eventually(|| fleet.shell.path("net/node4/data/chain/wiped").exists());
    fleet.stop(4);

    fs::rename(own, key).unwrap();
    fleet.flags.clear();
    fleet.start([4]);
    fleet.shell.await_status(&home(4), is_whole);
    eventually(|| !fleet.shell.path("net/node4/data/chain/blank").exists());
    fleet.shell.write("new.json", fleet.shell.ok("validator candidate --home net/node4"));
    fleet.stop(4);
    let old = fleet.shell.ok("validator candidate --home net/node3");
    let old = old.split('"').skip_while(|it| *it != "mesh_key").nth(2).unwrap();
    let replace = format!("validator replace {old} new.json --force --home net/node0");
    fleet.shell.ok(&format!("{replace} {GOVERNORS}"));
    fleet.shell.await_status(&home(3), |it| it["role"] == "follower");
    eventually(|| fleet.height(0) == fleet.height(3));
    fleet.wipe(1);
    fleet.start([4]);
    await_vote(&fleet, 4);
}

#[test]
fn a_flag_that_was_left_on_costs_no_sound_disk() {
    let mut fleet = Fleet::new(4, 0, "--accounts 1000 --copy-state");
    fleet.start(0..4);
    (1..4).for_each(|node| await_vote(&fleet, node));
    let restart = |fleet: &mut Fleet, flags| {
        (1..4).for_each(|node| fleet.kill(node));
        fleet.flags.extend((1..4).map(|node| (node, flags)));
        fleet.start(1..4);
    };
    let stand_by = |fleet: &mut Fleet| {
        restart(fleet, "--standby");
        (1..4).for_each(|node| fleet.shell.await_status(&home(node), |it| it["standby"] == true));
    };
    stand_by(&mut fleet);
    restart(&mut fleet, "");
    (1..4).for_each(|node| await_vote(&fleet, node));

    // A forced promotion does not say that no other home has signed, and neither does a restart after it.
    stand_by(&mut fleet);
    for node in 1..4 {
        for request in ["promote-by-force", "promote"] {
            fleet.shell.write(&format!("{}/data/{request}", home(node)), "");
        }
    }
    (1..4).for_each(|node| await_advice(&fleet, node, 3));
    for node in 1..4 {
        let marks = fleet.shell.path(&format!("{}/data/consensus/marks", home(node)));
        let is_doubt = |it: fs::DirEntry| it.file_name().to_string_lossy().contains("missed");
        eventually(|| fs::read_dir(&marks).unwrap().flatten().any(is_doubt));
    }
    restart(&mut fleet, "");
    (1..4).for_each(|node| await_advice(&fleet, node, 3));

    stand_by(&mut fleet);
    thread::scope(|scope| {
        for node in 1..4 {
            let shell = &fleet.shell;
            scope.spawn(move || shell.ok(&format!("{RESUME} --home {}", home(node))));
        }
    });
    await_vote(&fleet, 0);
}
