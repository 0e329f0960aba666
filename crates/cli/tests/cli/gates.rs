//! No gate lets the last copy go or the chain halt, and each opens once that is sure.

use std::{
    fs,
    ops::Range,
    os::unix::fs::FileExt,
    thread,
    time::{Duration, Instant},
};

use kestrel_client::{Phase, Status};
use serde_json::json;

use crate::{
    fleet::{Fleet, home},
    proxy::Proxy,
    shell::eventually,
};

const SCARCE: &str = "name two under keepers";

/// Four validators and some followers, of which only `keepers` keep more than two blocks.
fn with_keepers(followers: u16, keepers: &[u16]) -> Fleet {
    let fleet = Fleet::new(4, followers, "--accounts 300 --history-blocks 2");
    keepers.iter().for_each(|node| fleet.set(*node, "history_blocks", None));
    fleet
}

/// New disks spare the wait for the seal after which they would.
fn drop_old_blocks(fleet: &mut Fleet, nodes: Range<u16>) {
    for node in nodes {
        fleet.wipe(node);
        fleet.await_ready(node);
        fleet.wait(node, "--for durable");
    }
}

/// On a busy machine a wait may end for another reason at first. It must never succeed.
#[track_caller]
pub fn assert_refuses(fleet: &Fleet, node: u16, gate: &str, reason: &str) {
    let wait = format!("wait --for {gate} --timeout 15s --home {}", home(node));
    eventually(|| {
        let output = fleet.shell.output(&wait);
        assert!(!output.status.success(), "{gate} has passed");
        String::from_utf8_lossy(&output.stderr).lines().last().is_some_and(|it| it.contains(reason))
    });
}

#[test]
fn a_keeper_is_not_ready_without_its_blocks_until_it_finds_them_or_they_are_declared_lost() {
    let mut fleet = with_keepers(2, &[4, 5]);
    fleet.start(0..5);
    fleet.wait(4, "--for durable --height 8");
    drop_old_blocks(&mut fleet, 0..4);
    let await_search = |fleet: &Fleet| {
        eventually(|| {
            let (code, reason) = fleet.shell.text(5, "GET", "/health/ready");
            assert_eq!(code, 503, "it is ready without block 1");
            reason.contains("is looking for a node with")
        });
    };
    fleet.stop(4);
    fleet.start([5]);
    await_search(&fleet);

    let unfound = format!("[[1, {}]]", fleet.height(0));
    fleet.stop(5);
    fleet.set(5, "lost_blocks", Some(&unfound));
    fleet.start([5]);
    fleet.await_ready(5);
    fleet.wait(5, "--for durable");
    fleet.shell.fails("wait --for history --timeout 0s --home net/node5", "gave up");

    fleet.set(5, "lost_blocks", None);
    fleet.wipe(5);
    await_search(&fleet);
    fleet.start([4]);
    fleet.await_ready(5);
    assert!(fleet.serves(5, 1));
}

#[test]
fn the_wait_for_a_first_vote_ends_only_once_the_validator_has_the_scarce_blocks() {
    let mut fleet = with_keepers(1, &[0, 4]);
    fleet.start(0..5);
    fleet.wait(4, "--for durable --height 8");
    drop_old_blocks(&mut fleet, 1..4);
    fleet.stop(4);
    fleet.wipe(0);
    eventually(|| fleet.status(0)["voting"] == true && fleet.status(0)["first_vote"].is_null());
    fleet.shell.fails("wait --for voting --timeout 0s --home net/node0", "gave up");
    fleet.start([4]);
    fleet.wait(0, "--for voting");
    assert!(fleet.serves(0, 1));
}

#[test]
fn validators_with_the_fill_off_that_are_wiped_each_once_the_last_votes_keep_the_state() {
    let mut fleet = Fleet::new(4, 0, "--accounts 100000");
    fleet.start(0..4);
    eventually(|| fleet.status(0)["complete_validators"] == 4);
    for node in 0..4 {
        fleet.flags.insert(node, "--fill off");
        fleet.wipe(node);
        eventually(|| {
            let status = fleet.status(node);
            status["first_vote"].is_null() && status["history_copies"].is_object()
        });
        let wait = format!("wait --for voting --timeout 5s --home {}", home(node));
        if !fleet.shell.output(&wait).status.success() {
            let said = fleet.shell.ok(&format!("status --home {}", home(node)));
            assert!(said.contains("DO NOT REPLACE THE NEXT: its fill is off"), "{said}");
            let log = fleet.shell.read(&format!("{}.log", home(node)));
            assert!(log.contains("do not replace the next"));
            break;
        }
    }
    fleet.flags.clear();
    (0..4).for_each(|node| fleet.stop(node));
    fleet.start(0..4);
    fleet
        .shell
        .await_status(&home(0), |it| it["complete"] == true || it["state_unavailable"] == true);
    assert_eq!(fleet.status(0)["complete"], true, "the state is lost");
}

#[test]
fn blocks_that_their_holders_are_set_to_drop_are_no_copies() {
    let mut fleet = Fleet::new(4, 0, "--accounts 300 --history-blocks 86400");
    fleet.set(0, "history_blocks", None);
    fleet.start(0..4);
    fleet.wait(0, "--for durable --height 3");
    assert_refuses(&fleet, 0, "safe-to-wipe", SCARCE);
    fleet.wait(0, "--for history");
    assert_refuses(&fleet, 1, "history", "it has history_blocks");
    fleet.wait(1, "--for safe-to-wipe");
}

#[test]
fn a_keeper_with_three_addresses_is_one_copy() {
    let mut fleet = with_keepers(3, &[4, 5, 6]);
    let aliases = [(); 2].map(|()| fleet.alias(5, Duration::ZERO).to_string());
    fleet.set(4, "peers", Some(&format!("{aliases:?}")));
    let named = [&aliases[..], &[fleet.alias(6, Duration::ZERO).to_string()]].concat();
    fleet.set(4, "keepers", Some(&format!("{named:?}")));
    fleet.start(0..6);
    fleet.wait(5, "--for durable --height 3");
    eventually(|| fleet.status(4)["peers"] == 7);
    assert_refuses(&fleet, 4, "safe-to-wipe", SCARCE);
    fleet.start([6]);
    fleet.wait(4, "--for safe-to-wipe");
}

#[test]
fn the_only_sound_state_is_wiped_only_after_the_others_have_found_and_mended_their_rot() {
    let mut fleet = Fleet::new(4, 0, "--accounts 400000 --copy-state");
    fleet.start(0..4);
    (0..4).for_each(|node| fleet.wait(node, "--for durable --height 1"));
    (1..4).for_each(|node| rot(&fleet, node));
    fleet.wait(0, "--for safe-to-wipe");
    fleet.wipe(0);
    (0..4).for_each(|node| fleet.wait(node, "--for complete"));
}

/// Against P7. No node can know of damage before it has read it.
#[test]
#[should_panic(expected = "it says that it is complete")]
fn a_node_does_not_say_complete_over_rot_that_it_has_not_read() {
    let mut fleet = Fleet::new(4, 0, "--accounts 400000 --copy-state");
    fleet.start(0..4);
    fleet.wait(0, "--for complete --height 1");
    rot(&fleet, 0);
    assert!(fleet.status(0)["complete"] == false, "it says that it is complete");
}

pub fn rot(fleet: &Fleet, node: u16) {
    let files = fs::read_dir(fleet.shell.path(&format!("{}/data/state", home(node)))).unwrap();
    let files = files.map(|file| file.unwrap().path());
    let runs = files.filter(|path| path.extension().is_some_and(|it| it == "run"));
    let (size, path) = runs.map(|path| (path.metadata().unwrap().len(), path)).max().unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0; 8192], size / 3).unwrap();
}

#[test]
fn a_replaced_validator_is_ready_only_after_the_others_have_found_and_mended_their_rot() {
    let mut fleet = Fleet::new(4, 0, "--accounts 400000 --copy-state");
    fleet.start(0..4);
    (0..4).for_each(|node| fleet.wait(node, "--for durable --height 1"));
    (1..3).for_each(|node| rot(&fleet, node));
    // Its fill waits, and so meets no rot.
    crate::slow_disk::preload(&mut fleet.shell, &crate::bad_disk::quota_with_room(4));
    fleet.wipe(0);
    fleet.shell.variables.clear();
    fleet.await_ready(0);
    assert_eq!(fleet.status(0)["complete"], false);
    fleet.wipe(3);
    fleet.wait(3, "--for complete");
}

/// No node that is up has a block, so nothing names the root of the state.
#[test]
fn a_state_that_its_holder_does_not_call_complete_is_no_copy_to_its_peers() {
    let mut fleet = Fleet::new(4, 0, "--accounts 300");
    fleet.start([0, 2, 3]);
    fleet.wait(0, "--for complete --height 3");
    [0, 2, 3].into_iter().for_each(|node| fleet.stop(node));
    fs::remove_dir_all(fleet.shell.path("net/node0/data/chain")).unwrap();
    fleet.start([0, 1]);
    eventually(|| fleet.status(0)["other_copies"] == 1 && fleet.status(1)["other_copies"].is_u64());
    for _ in 0..30 {
        assert_eq!(fleet.status(0)["complete"], false);
        assert_ne!(fleet.status(1)["other_copies"], 1);
        thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn the_only_files_of_handovers_are_wiped_only_after_others_have_written_theirs_again() {
    let mut fleet = Fleet::new(4, 1, "--accounts 300 --epoch-blocks 5");
    fleet.start(0..5);
    (0..5).for_each(|node| fleet.await_ready(node));
    fleet.shell.ok(&fleet.addition_of(4));
    let files = |node| {
        ["handovers-v1", "handovers-copy-v1"]
            .map(|name| fleet.shell.path(&format!("{}/data/chain/{name}", home(node))))
    };
    (1..5).flat_map(files).for_each(|file| eventually(|| fs::remove_file(&file).is_ok()));
    fleet.wait(0, "--for safe-to-wipe");
    assert!((1..5).filter(|node| files(*node).iter().all(|it| it.exists())).count() >= 2);
}

#[test]
fn a_newcomer_that_the_chain_will_need_may_neither_be_a_standby_nor_stop() {
    let mut fleet = Fleet::new(4, 1, "--accounts 300 --epoch-blocks 600");
    fleet.flags.insert(4, "--standby");
    fleet.start([0, 1, 2, 4]);
    [0, 1, 2].into_iter().for_each(|node| fleet.wait(node, "--for voting"));
    fleet.wait(4, "--for complete");
    fleet.shell.fails(&fleet.addition_of(4), "this would halt the chain");
    fleet.flags.clear();
    fleet.stop(4);
    fleet.start([4]);
    fleet.wait(4, "--for complete");
    fleet.shell.ok(&fleet.addition_of(4));
    assert_refuses(&fleet, 4, "safe-to-stop", "the validators change at height 600");
}

#[test]
fn a_wait_goes_by_the_node_of_the_home_too_if_the_environment_names_another() {
    let mut fleet = Fleet::new(4, 0, "--accounts 300");
    fleet.start(0..3);
    fleet.wait(0, "--height 1");
    fleet.shell.variables = vec![("KESTREL_API", fleet.shell.api(0)), ("KESTREL_HOME", home(3))];
    fleet.shell.fails("wait --height 1 --timeout 0s", &fleet.shell.api(3));
    fleet.start([3]);
    fleet.shell.ok("wait --height 1 --timeout 2m");
}

#[test]
fn a_wait_takes_no_other_node_at_the_address_of_its_home_for_its_own() {
    let mut fleet = Fleet::new(4, 0, "--accounts 300");
    fleet.start(0..3);
    fleet.wait(0, "--height 1");
    fleet.shell.ok("testnet other --validators 4 --accounts 301");
    for (home, reason) in [("net/node3", "another key"), ("other/node0", "another chain")] {
        fleet
            .shell
            .write(&format!("{home}/config.toml"), fleet.shell.read("net/node0/config.toml"));
        fleet.shell.fails(&format!("wait --height 1 --timeout 0s --home {home}"), reason);
        fleet.shell.fails(&format!("validator promote --home {home}"), reason);
    }
}

#[test]
fn a_wait_knows_the_node_of_its_home_also_if_the_key_is_encrypted() {
    let mut fleet = Fleet::new(4, 0, "--accounts 300");
    fleet.shell.write("passphrase", "open sesame");
    fleet.shell.variables = vec![("KESTREL_PASSPHRASE_FILE", "passphrase".into())];
    [0, 3].into_iter().for_each(|it| _ = fleet.shell.ok(&format!("encrypt {}/node.key", home(it))));
    fleet.start(0..3);
    fleet.shell.variables.clear();
    fleet.wait(0, "--height 1");
    fleet.shell.write("net/node3/config.toml", fleet.shell.read("net/node0/config.toml"));
    fleet.shell.fails("wait --height 1 --timeout 0s --home net/node3", "another key");
}

#[test]
fn a_wait_goes_by_every_node_of_a_list() {
    let mut fleet = Fleet::new(4, 0, "--accounts 300");
    fleet.start(0..3);
    fleet.wait(0, "--height 1");
    let wait = format!("wait --height 1 --api {},{}", fleet.shell.api(0), fleet.shell.api(3));
    fleet.shell.fails(&format!("{wait} --timeout 0s"), &fleet.shell.api(3));
    fleet.start([3]);
    fleet.shell.ok(&format!("{wait} --timeout 2m"));
}

/// Waits on both nodes at once. One must pass, and the other must say that it waits for that one.
fn assert_one_passes(fleet: &Fleet, nodes: [u16; 2], gate: &str) {
    let log = |node| format!("wait{node}.log");
    let wait = |node| format!("wait --for {gate} --home {}", home(node));
    let mut waits = nodes.map(|node| (node, fleet.shell.start(&wait(node), &log(node))));
    eventually(|| waits.iter_mut().any(|(_, wait)| !wait.is_running()));
    if waits[0].1.is_running() {
        waits.reverse();
    }
    let [(_, first), (node, mut second)] = waits;
    assert!(first.wait().success());
    eventually(|| {
        let has_waited = fleet.shell.read(&log(node)).contains("another node is about to go");
        assert!(has_waited || second.is_running(), "both have passed");
        has_waited
    });
}

#[test]
fn of_two_validators_that_cannot_both_be_spared_one_at_a_time_is_safe_to_stop() {
    let mut fleet = Fleet::new(4, 0, "--accounts 300");
    fleet.start(0..4);
    (0..4).for_each(|node| fleet.await_ready(node));
    assert_one_passes(&fleet, [0, 1], "safe-to-stop");
}

#[test]
fn a_turn_outlasts_a_crash_and_ends_with_a_stop() {
    let mut fleet = Fleet::new(4, 0, "--accounts 300");
    fleet.start(0..4);
    let is_noted = |fleet: &Fleet| {
        let mut files = fs::read_dir(fleet.shell.path("net/node0/data/chain")).unwrap();
        files.any(|it| it.unwrap().file_name().to_string_lossy().starts_with("turn-to-stop-"))
    };
    fleet.wait(0, "--for safe-to-stop");
    let passed = Instant::now();
    fleet.crash(0);
    // A refusal early on proves nothing, since it may rest on the word of the first process.
    eventually(|| {
        let said = fleet.shell.text(1, "POST", "/v1/leave").1;
        let is_over = passed.elapsed() >= Duration::from_secs(30);
        assert!(is_over || !said.contains(r#""granted":true"#), "both have leave");
        is_over
    });
    assert!(is_noted(&fleet));
    fleet.stop(0);
    assert!(!is_noted(&fleet));
}

#[test]
fn of_three_keepers_one_at_a_time_is_safe_to_wipe() {
    let mut fleet = with_keepers(3, &[4, 5, 6]);
    fleet.name_keepers(&[4, 5, 6]);
    fleet.start(0..7);
    (4..7).for_each(|node| fleet.wait(node, "--for durable --height 3"));
    assert_one_passes(&fleet, [4, 5], "safe-to-wipe");
}

#[test]
fn a_validator_can_be_wiped_once_it_is_told_which_followers_keep_its_old_blocks() {
    let mut fleet = with_keepers(2, &[0, 4, 5]);
    let keepers = [4, 5].map(|node| fleet.alias(node, Duration::ZERO).to_string());
    fleet.set(0, "keepers", Some(&format!("{keepers:?}")));
    fleet.start(0..6);
    fleet.wait(0, "--for safe-to-wipe --height 8");
}

#[test]
fn a_follower_may_stop_during_a_halt_but_not_while_it_reaches_too_few_validators() {
    let mut fleet = Fleet::new(4, 1, "--accounts 300");
    fleet.start(0..5);
    fleet.wait(4, "--for complete --height 3");
    [2, 3].into_iter().for_each(|node| fleet.stop(node));
    eventually(|| fleet.status(4)["ready"] == false);
    fleet.wait(4, "--for safe-to-stop");
    fleet.stop(1);
    fleet.shell.fails("wait --for safe-to-stop --timeout 0s --home net/node4", "not in touch");
}

/// The first has passed by itself long before the second is up.
#[test]
fn a_wait_on_two_nodes_ends_only_if_the_condition_holds_on_both_at_once() {
    let mut fleet = Fleet::new(4, 2, "--accounts 300");
    fleet.start(0..5);
    fleet.wait(4, "--height 1");
    let wait = format!("wait --height 1 --api {},{}", fleet.shell.api(4), fleet.shell.api(5));
    let mut wait = fleet.shell.start(&wait, "wait.log");
    eventually(|| fleet.shell.read("wait.log").contains(&fleet.shell.api(5)));
    fleet.stop(4);
    fleet.start([5]);
    fleet.wait(5, &format!("--height {}", fleet.height(0) + 3));
    assert!(wait.is_running(), "it has passed with a node down");
    fleet.start([4]);
    assert!(wait.wait().success());
}

#[test]
fn commands_refuse_a_node_that_like_441817a2_names_no_key() {
    let node = Proxy::inventing(|path| {
        let status = json!(Status { phase: Phase::Complete, ready: true, ..Status::default() });
        let overview =
            json!({ "status": status, "held": [], "votes": [], "peers": [], "missing": [] });
        Some(if path == "/v1/overview" { overview } else { status }.to_string().into())
    });
    for command in ["wait --for safe-to-stop --timeout 0s", "status"] {
        crate::shell::Shell::new().fails(&format!("{command} --api {}", node.url), "441817a2");
    }
}

#[test]
fn a_standby_waits_for_no_votes_before_it_fetches_the_history() {
    let fleet = standby_without_its_primary();
    let log = || fleet.shell.read("net/node4.log");
    eventually(|| log().contains("the state is complete"));
    assert!(log().contains("on duty"), "it has waited in vain for its own votes");
}

fn standby_without_its_primary() -> Fleet {
    let mut fleet = Fleet::new(4, 1, "--accounts 300");
    fs::copy(fleet.shell.path("net/node0/node.key"), fleet.shell.path("net/node4/node.key"))
        .unwrap();
    fleet.flags.insert(4, "--standby");
    fleet.start(1..4);
    fleet.wait(1, "--height 1");
    fleet.start([4]);
    fleet.wait(4, "--for complete");
    fleet
}

#[test]
fn a_standby_does_not_count_itself_as_a_complete_validator() {
    let fleet = standby_without_its_primary();
    eventually(|| {
        fleet.status(1)["complete_validators"] == 3 && fleet.status(4)["other_copies"] == 3
    });
    assert_eq!(fleet.status(4)["complete_validators"].as_u64(), None);
}
