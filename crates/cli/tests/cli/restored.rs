//! Data that was copied, with no recipe followed. Most nodes have no marks in memory, so that only their disks can tell.

use std::process::Command;

use rustix::process::Signal;

use crate::{runbook::await_refusal_of_the_last_three, shell::Shell, slow_disk::start_with};

pub fn without_memory(flags: &str) -> Shell {
    let mut shell = Shell::with_testnet(flags);
    shell.wipe_memory();
    shell.variables.push((kestrel_node::home::RUNTIME_DIR, "/nowhere".into()));
    shell
}

/// Runs `script` in each of these homes.
pub fn in_homes(shell: &Shell, nodes: impl IntoIterator<Item = u16>, script: &str) {
    for node in nodes {
        let home = shell.path(&format!("net/node{node}"));
        let status = Command::new("sh").args(["-c", script]).current_dir(home).status();
        assert!(status.unwrap().success(), "{script}");
    }
}

/// Runs all four until each has voted for a few more blocks.
pub fn run_for_a_while(shell: &Shell) {
    run_after(shell, || ());
}

/// The same, and does `job` while they run, before those blocks.
fn run_after(shell: &Shell, job: impl FnOnce()) {
    let homes = [0, 1, 2, 3].map(|node| format!("net/node{node}"));
    let nodes = homes.each_ref().map(|home| shell.start_node(home, ""));
    homes.iter().for_each(|home| shell.await_status(home, |it| it["voting"] == true));
    job();
    let goal = shell.get(0, "/v1/status").1["height"].as_u64().unwrap_or(0) + 3;
    homes.iter().for_each(|home| shell.await_status(home, |it| it["height"].as_u64() > Some(goal)));
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
}

fn with_three_restored(back_up: &str, restore: &str) -> Shell {
    let shell = without_memory("--copy-state");
    run_for_a_while(&shell);
    in_homes(&shell, 1..4, back_up);
    run_for_a_while(&shell);
    in_homes(&shell, 1..4, restore);
    shell
}

fn three_restored_validators_wait_for_the_fourth(back_up: &str, restore: &str) {
    start_three_that_wait(&with_three_restored(back_up, restore));
}

pub fn start_three_that_wait(shell: &Shell) {
    let _nodes = [1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    await_refusal(shell);
}

fn await_refusal(shell: &Shell) {
    (1..4).for_each(|node| shell.await_status(&format!("net/node{node}"), |_| true));
    await_refusal_of_the_last_three(shell);
}

// Where a test removes `trust`, the rest of the home is as old as its data, so that only the data can tell.

#[test]
fn plain_copies_of_old_data_do_not_take_the_chain_back() {
    three_restored_validators_wait_for_the_fourth(
        "cp -a data backup",
        "rm -rf data trust && cp -a backup data",
    );
}

/// Without its stamps a copy is like an image of the disk.
#[test]
fn images_that_are_declared_restored_do_not_take_the_chain_back() {
    three_restored_validators_wait_for_the_fourth(
        "cp -a data image && rm image/*/origin-*",
        "rm -rf data trust && mv image data && touch data/restored",
    );
}

/// The stamps of the start are the same in the backup, so they stay as they are.
#[test]
fn copies_of_running_validators_that_are_put_back_in_place_do_not_take_the_chain_back() {
    let shell = without_memory("--copy-state");
    run_for_a_while(&shell);
    // Files may vanish under `cp`.
    run_after(&shell, || in_homes(&shell, 1..4, "until cp -a data backup; do rm -r backup; done"));
    let delete_newer = "for file in $(cd data && find . -type f); do \
                        test -e backup/$file || rm data/$file; done";
    in_homes(&shell, 1..4, &format!("rm -rf trust && {delete_newer} && cp -a backup/. data"));
    start_three_that_wait(&shell);
}

#[test]
fn backups_of_hard_links_do_not_take_the_chain_back() {
    three_restored_validators_wait_for_the_fourth(
        "cp -al data backup",
        "rm -rf data trust && mv backup data",
    );
}

/// A move keeps all that a snapshot does, and the blocks are current.
#[test]
fn old_votes_whose_stamps_hold_count_as_restored() {
    let shell = without_memory("--copy-state");
    run_for_a_while(&shell);
    in_homes(&shell, [3], "mv data/consensus votes");
    run_for_a_while(&shell);
    for (script, is_restored) in
        [("rm -r data/consensus && mv votes data/consensus", true), ("true", false)]
    {
        in_homes(&shell, [3], script);
        assert_eq!(start_says_restored(&shell, 3), is_restored);
    }
}

#[test]
fn data_from_before_the_first_start_does_not_begin_the_chain_again() {
    let shell = without_memory("--copy-state");
    in_homes(&shell, 1..4, "cp -a data new");
    run_for_a_while(&shell);
    in_homes(&shell, 1..4, "rm -r data && mv new data");
    // These two are like wiped founders that have loaded genesis again.
    in_homes(&shell, 2..4, "rm -rf data/chain");
    start_three_that_wait(&shell);
}

pub const FAILING_STATS: &str = r#"
    #include <errno.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int statx(int folder, const char *path, int flags, unsigned mask, void *found) {
        if (path && strstr(path, "origin-")) return errno = EIO, -1;
        return syscall(SYS_statx, folder, path, flags, mask, found);
    }"#;

#[test]
fn copies_whose_stamps_cannot_be_examined_do_not_take_the_chain_back() {
    let mut shell = with_three_restored("cp -a data backup", "rm -rf data trust && mv backup data");
    let _nodes =
        [1, 2, 3].map(|node| start_with(&mut shell, FAILING_STATS, &format!("net/node{node}"), ""));
    await_refusal(&shell);
}

#[test]
fn old_data_that_is_swapped_back_counts_as_restored() {
    let shell = without_memory("--copy-state");
    let was_noticed = || shell.read("net/node3.log").contains("copied or restored");
    run_for_a_while(&shell);
    for (script, is_restored) in [
        ("mv data data.old", false),
        ("rm -rf trust && mv data data.new && mv data.old data", true),
        ("true", false),
        ("rm -r data && mv data.new data", true),
    ] {
        in_homes(&shell, [3], script);
        run_for_a_while(&shell);
        assert_eq!(was_noticed(), is_restored, "{script}");
    }
}

#[test]
fn new_homes_may_be_copied_and_data_without_stamps_goes_on() {
    let shell = without_memory("--copy-state --blank 3");
    in_homes(&shell, 0..4, "mv data made && cp -a made data && rm -r made");
    run_for_a_while(&shell);
    in_homes(&shell, 0..4, "rm -rf data/*/origin-* trust");
    run_for_a_while(&shell);
}

/// A move keeps all that a snapshot does. Two are kept, since a start stamps the one that it finds.
#[test]
fn old_votes_are_noticed_after_a_start_on_an_empty_disk_and_after_other_old_ones() {
    let shell = without_memory("--copy-state");
    for name in ["first", "second", "newest"] {
        run_for_a_while(&shell);
        in_homes(&shell, [3], &format!("mv data/consensus {name}"));
    }
    for (script, is_restored) in [
        ("true", false),
        ("rm -r data/consensus && mv first data/consensus", true),
        ("rm -r data/consensus && mv second data/consensus", true),
        ("rm data/consensus/marks/626c616e6b", false),
    ] {
        in_homes(&shell, [3], script);
        assert_eq!(start_says_restored(&shell, 3), is_restored, "{script}");
    }
}

pub fn start_says_restored(shell: &Shell, node: u16) -> bool {
    let home = format!("net/node{node}");
    let node = shell.start_node(&home, "");
    shell.await_status(&home, |_| true);
    assert!(node.stop(Signal::TERM).success());
    shell.read(&format!("{home}.log")).contains("copied or restored")
}

/// Four nodes on a file system without birth times, which `has` `GENERATIONS`, `HANDLES` or `NEITHER`.
fn without_birth_times(has: &str) -> Shell {
    let mut shell = without_memory("--copy-state");
    let code = format!("#define {has}\n{}", include_str!("no_birth_times.c"));
    crate::slow_disk::preload(&mut shell, &code);
    shell
}

#[test]
fn without_birth_times_a_running_nodes_copy_is_noticed_and_a_change_of_owner_is_no_copy() {
    tells_a_copy_from_a_change_of_owner(without_birth_times("GENERATIONS"));
}

#[test]
fn with_only_file_handles_a_running_nodes_copy_is_noticed_and_a_change_of_owner_is_no_copy() {
    tells_a_copy_from_a_change_of_owner(without_birth_times("HANDLES"));
}

#[test]
fn birth_times_that_appear_or_vanish_are_no_copy() {
    let mut shell = without_birth_times("GENERATIONS");
    let hiding = shell.variables.pop().unwrap();
    for (is_hidden, script) in
        [(true, "true"), (false, "chmod -R u+w ."), (true, "chmod -R u+w ."), (true, "true")]
    {
        shell.variables.extend(is_hidden.then(|| hiding.clone()));
        in_homes(&shell, [3], script);
        assert!(!start_says_restored(&shell, 3), "hidden: {is_hidden}");
        shell.variables.retain(|it| *it != hiding);
    }
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "the change of owner")]
fn a_change_of_owner_is_no_copy_where_files_have_no_identity() {
    let shell = without_birth_times("NEITHER");
    assert_eq!([(); 2].map(|()| start_says_restored(&shell, 3)), [false; 2]);
    assert_survives_a_change_of_owner(&shell);
}

fn tells_a_copy_from_a_change_of_owner(shell: Shell) {
    let back_up = "until cp -a data/consensus backup; do rm -r backup; done";
    run_after(&shell, || in_homes(&shell, 2..4, back_up));
    // As `rsync` does, this leaves the stamps of the start alone.
    in_homes(&shell, 2..4, "rm backup/origin-1*");
    in_homes(&shell, 2..4, "rm -r trust data/consensus/vote* && cp -a backup/. data/consensus");
    // One copy in 4,093 passes by chance.
    assert_ne!([2, 3].map(|node| start_says_restored(&shell, node)), [false; 2], "the copies");
    assert_survives_a_change_of_owner(&shell);
}

fn assert_survives_a_change_of_owner(shell: &Shell) {
    in_homes(shell, [3], "chown -R $(id -u) . && chmod -R u+w .");
    assert!(!start_says_restored(shell, 3), "the change of owner");
}

#[test]
fn a_disk_vouches_for_no_votes_of_another_key() {
    let shell = without_memory("--copy-state");
    run_for_a_while(&shell);
    in_homes(&shell, [3], "cp ../node2/node.key .");
    assert!(start_says_restored(&shell, 3));
    assert!(shell.path("net/node3/data/consensus/marks/626c616e6b").exists());
    assert!(!start_says_restored(&shell, 3));
}

#[test]
fn founders_keys_that_are_copied_into_new_homes_do_not_begin_the_chain_again() {
    let shell = without_memory("--copy-state");
    run_for_a_while(&shell);
    for node in 1..4 {
        shell.ok(&format!("init --home new{node} --genesis net/genesis.json"));
        in_homes(&shell, [node], &format!("rm -r data trust && mv ../../new{node}/data ."));
    }
    start_three_that_wait(&shell);
}

/// The first stays away while the other two sign, and so only they know of its successor.
#[test]
fn primaries_that_were_away_while_their_keys_signed_do_not_take_the_chain_back() {
    let shell = without_memory("--copy-state");
    run_for_a_while(&shell);
    for nodes in [1..2, 2..4] {
        in_homes(&shell, nodes, "mkdir away && mv data trust away");
        run_for_a_while(&shell);
    }
    in_homes(&shell, 1..4, "rm -r data trust && mv away/* .");
    let _nodes = [1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    (1..4).for_each(|node| shell.await_status(&format!("net/node{node}"), |_| true));
    crate::shell::eventually(|| {
        let [first, second, third] = [1, 2, 3].map(|node| shell.get(node, "/v1/status").1);
        let is_voting = [&first, &second, &third].iter().any(|it| it["voting"] == true);
        assert!(!is_voting, "they go on from their backups");
        first["standby"] == true && [second, third].iter().all(|it| it["connected_validators"] == 1)
    });
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "the copies halt the chain")]
fn validators_that_are_all_copied_at_one_stop_go_on() {
    let shell = without_memory("--copy-state");
    run_for_a_while(&shell);
    in_homes(&shell, 0..4, "cp -a data new && rm -r data && mv new data");
    let _nodes = [0, 1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node3", |status| {
        let waits = shell.read("net/node3.log").contains("too many validators have empty disks");
        assert!(!waits, "the copies halt the chain");
        status["voting"] == true
    });
}

#[test]
fn a_start_on_an_empty_disk_keeps_what_would_show_an_old_snapshot() {
    let shell = without_memory("");
    let nodes = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let has_note = || {
        let mut files =
            std::fs::read_dir(shell.path("net/node0/trust")).into_iter().flatten().flatten();
        files.any(|it| it.file_name().to_string_lossy().starts_with("origin-voted-"))
    };
    crate::shell::eventually(has_note);
    drop(nodes);
    std::fs::remove_dir_all(shell.path("net/node0/data")).unwrap();
    let _alone = shell.start_node("net/node0", "");
    shell.await_status("net/node0", |it| it["chain_id"].is_string());
    assert!(has_note(), "the home has forgotten its votes");
}

#[test]
fn a_start_with_a_wrong_key_costs_a_sound_disk_nothing_and_leaves_a_blank_one_blank() {
    let shell = Shell::with_testnet("--copy-state");
    run_for_a_while(&shell);
    shell.ok("keygen wrong.key");
    in_homes(&shell, [3], "touch data/restored");
    assert!(start_says_restored(&shell, 3));
    for (node, key) in (0..).zip(["net/node1/node.key", "wrong.key", "wrong.key", "wrong.key"]) {
        in_homes(&shell, [node], &format!("mv node.key own && cp ../../{key} node.key"));
        assert!(start_says_restored(&shell, node));
        in_homes(&shell, [node], if node == 2 { "touch data/restored" } else { "true" });
        start_says_restored(&shell, node);
        in_homes(&shell, [node], "mv own node.key");
        start_says_restored(&shell, node);
        let mark = shell.path(&format!("net/node{node}/data/consensus/marks/626c616e6b"));
        assert_eq!(mark.exists(), node >= 2, "node {node}");
    }
    run_for_a_while(&shell);
}

/// Earlier releases named no key in the data.
#[test]
fn votes_that_name_no_key_count_only_for_the_one_that_signed_them() {
    let shell = without_memory("--copy-state");
    run_for_a_while(&shell);
    in_homes(&shell, 0..4, "rm data/*/key-*");
    assert!(!start_says_restored(&shell, 0), "its own key");
    in_homes(&shell, 1..4, "mv node.key own && cp ../node0/node.key .");
    assert!((1..4).all(|node| start_says_restored(&shell, node)), "another key");
    in_homes(&shell, 1..4, "mv own node.key");
    run_for_a_while(&shell);
}

/// Three validators. The `trust/` of node 0 is on another disk, which is slow, and hangs while there is a file `gate`.
fn with_a_home_apart() -> (Shell, [crate::shell::Running; 3]) {
    const HOME_APART: &str = r#"
        #include <linux/stat.h>
        #include <stdio.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
            int failed = syscall(SYS_statx, folder, path, flags, mask, found);
            if (!failed && path && strstr(path, "/trust")) found->stx_dev_minor++;
            return failed;
        }
        int fsync(int file) {
            char link[32], path[4096] = {0};
            sprintf(link, "/proc/self/fd/%d", file);
            int length = readlink(link, path, sizeof path - 1);
            if (length > 6 && !strcmp(path + length - 6, "/trust"))
                do usleep(60000); while (!access("gate", F_OK));
            return syscall(SYS_fsync, file);
        }"#;
    let mut shell = without_memory("--copy-state");
    let [one, two] = [1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let node = start_with(&mut shell, HOME_APART, "net/node0", "");
    shell.await_status("net/node1", |it| it["height"].as_u64() > Some(2));
    (shell, [node, one, two])
}

#[test]
fn a_node_warns_if_its_votes_wait_for_a_slow_disk_under_its_home() {
    let (shell, _nodes) = with_a_home_apart();
    crate::shell::eventually(|| shell.read("net/node0.log").contains("slow_home"));
}

/// A power cut would undo that note, and a snapshot without the vote would pass.
#[test]
fn no_vote_leaves_before_its_note_on_another_disk_is_durable() {
    let (shell, _nodes) = with_a_home_apart();
    shell.write("gate", "");
    let limit = shell.get(1, "/v1/status").1["height"].as_u64().map(|it| it + 8);
    shell.await_status("net/node1", |it| {
        assert!(it["height"].as_u64() <= limit, "it votes on");
        it["block_age_ms"].as_u64() > Some(5000)
    });
    std::fs::remove_file(shell.path("gate")).unwrap();
    shell.await_status("net/node1", |it| it["height"].as_u64() > limit);
}

#[test]
fn a_disk_that_has_voted_and_shows_neither_a_key_nor_a_vote_counts_as_lost() {
    let shell = without_memory("--copy-state");
    run_for_a_while(&shell);
    in_homes(&shell, [3], "rm data/*/key-* data/consensus/votes.*");
    assert!(start_says_restored(&shell, 3));
}

/// Expected to fail: see `docs/known-issues.md`. An earlier release named no key.
#[test]
#[should_panic(expected = "it counts as lost")]
fn a_home_that_an_earlier_release_restored_as_the_whole_chain_has_lost_no_vote() {
    let shell = without_memory("--copy-state");
    run_for_a_while(&shell);
    let chain = kestrel_chain::BlockFolder::open(&shell.path("net/node3/data/chain")).unwrap();
    let last = chain.certificate(chain.height()).unwrap();
    assert!(last.view() < 128, "a mark's name has a byte for each 7 bits");
    let mark = format!("data/consensus/marks/{:02x}{:02x}", last.epoch(), last.view());
    in_homes(&shell, [3], "rm -r data/*/key-* data/consensus/votes.* data/consensus/marks");
    in_homes(&shell, [3], &format!("mkdir data/consensus/marks && touch {mark}"));
    assert!(!start_says_restored(&shell, 3), "it counts as lost");
}

/// The steps are those of such a start, in their order. Node 0 gets no further than the first.
#[test]
fn a_start_with_a_wrong_key_costs_nothing_wherever_it_is_killed() {
    const STEPS: [&str; 4] = [
        "cd data/consensus && key=$(ls -d key-*[!s]) && mkdir -p $key.votes && touch $key.votes/sound",
        "touch marks/626c616e6b",
        "touch ../chain/blank",
        "mv votes.*.a $key.votes",
    ];
    let shell = Shell::with_testnet("--copy-state");
    run_for_a_while(&shell);
    let earlier = format!("rm -r data/*/key-* && touch data/consensus/key-{}", "0".repeat(64));
    for origin in ["true", &earlier] {
        for node in 0..4 {
            in_homes(&shell, [node], &[&[origin], &STEPS[..=node.into()]].concat().join(" && "));
            start_says_restored(&shell, node);
            in_homes(
                &shell,
                [node],
                "! ls data/chain data/consensus/marks | grep -e blank -e 626c",
            );
        }
    }
    run_for_a_while(&shell);
}

/// Leaves an empty log, the mark of view 0 in epoch 1, and like an earlier release no name of a key.
fn stop_before_a_first_vote(shell: &Shell, node: u16) {
    let home = format!("net/node{node}");
    let running = shell.start_node(&home, "");
    shell.await_status(&home, |it| it["connected_validators"] == 0);
    let has_log = |it: std::fs::DirEntry| it.path().extension().is_some_and(|it| it == "b");
    let files = || shell.path(&home).join("data/consensus").read_dir().unwrap();
    crate::shell::eventually(|| files().flatten().any(has_log));
    drop(running);
    in_homes(shell, [node], "rm data/*/key-* && touch data/consensus/marks/0100");
}

#[test]
fn a_newcomer_that_is_upgraded_before_its_first_vote_is_lost_only_without_its_log() {
    let shell = without_memory("--copy-state");
    (2..4).for_each(|node| stop_before_a_first_vote(&shell, node));
    in_homes(&shell, [3], "rm data/consensus/votes.*");
    assert_eq!([2, 3].map(|node| start_says_restored(&shell, node)), [false, true]);
}

/// Leaves of its votes only the mark of view 0 in that `epoch`, in data of format 2, and starts it.
fn format_2_with_only_a_mark_is_lost(shell: &Shell, node: u16, epoch: u64) -> bool {
    let votes = "data/consensus/vote* data/consensus/marks/* trust/origin-voted-*";
    let mark = format!("data/consensus/marks/{epoch:02x}00");
    in_homes(shell, [node], &format!("rm -f data/*/key-* {votes} && touch {mark}"));
    let file = format!("net/node{node}/data/identity.json");
    let identity = serde_json::json!({ "format": 2, "chain_id": shell.json(&file)["chain_id"] });
    shell.write(&file, identity.to_string());
    start_says_restored(shell, node)
}

#[test]
fn a_disk_of_format_2_whose_votes_are_gone_counts_as_lost() {
    let shell = without_memory("--copy-state");
    stop_before_a_first_vote(&shell, 3);
    assert!(format_2_with_only_a_mark_is_lost(&shell, 3, 1));
}

/// Expected to fail: see `docs/known-issues.md`. Unlike the disk above, this one ends with the block that adds its key.
#[test]
#[should_panic(expected = "it counts as lost")]
fn a_newcomer_of_format_2_that_is_upgraded_before_its_first_vote_is_sound() {
    let shell = without_memory("--copy-state --followers 1 --epoch-blocks 6");
    let [_zero, _one, two] = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |it| it["ready"] == true);
    shell.write("new.json", shell.ok("validator candidate --home net/node4"));
    // Three of five are no quorum, so the command may wait for a block that never comes.
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    let _adding =
        shell.start(&format!("validator add new.json --home net/node0 {keys} --force"), "add");
    let has_handover =
        |node| shell.get(node, "/v1/handovers?from_epoch=0").1["handovers"][0].is_object();
    crate::shell::eventually(|| has_handover(0) && has_handover(1));
    drop(two);

    let newcomer = shell.start_node("net/node4", "");
    let last_block = |node| {
        let blocks = shell.path(&format!("net/node{node}/data/chain"));
        let blocks = kestrel_chain::BlockFolder::open(&blocks).unwrap();
        blocks.header(blocks.height())
    };
    crate::shell::eventually(|| {
        last_block(4).is_some_and(|it| !it.changes.is_empty() && Some(it) == last_block(0))
            && shell.path("net/node4/data/consensus/marks").exists()
    });
    assert!(newcomer.stop(Signal::TERM).success());
    let epoch = last_block(4).unwrap().epoch() + 1;
    assert!(!format_2_with_only_a_mark_is_lost(&shell, 4, epoch), "it counts as lost");
}
