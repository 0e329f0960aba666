//! A gate that lets a copy go counts only what has been read back, and still opens.

use std::{fs, os::unix::fs::FileExt, path::Path, process::Command};

use crate::{
    fleet::{Fleet, home},
    gates::{assert_refuses, rot},
    shell::eventually,
};

const FIRST_FILE: &str = "data/chain/0000000000.blocks-v1";

/// Where a block's record begins in the node's first file.
fn record_of(fleet: &Fleet, node: u16, height: u64) -> (fs::File, u64) {
    let path = fleet.shell.path(&format!("{}/{FIRST_FILE}", home(node)));
    let (file, mut slot) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0; 8]);
    file.read_exact_at(&mut slot, height * 16).unwrap();
    (file, u64::from_be_bytes(slot) >> 8)
}

fn flip(file: &fs::File, at: u64) {
    let mut byte = [0];
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ 1], at).unwrap();
}

fn rot_block(fleet: &Fleet, node: u16, height: u64) {
    let (file, at) = record_of(fleet, node, height);
    flip(&file, at + 100);
}

/// Block 2 is then no longer in any node's memory.
fn start_all(fleet: &mut Fleet, nodes: u16) {
    fleet.start(0..nodes);
    (0..nodes).for_each(|node| fleet.wait(node, "--for durable --height 16"));
}

#[test]
fn a_follower_with_its_fill_off_is_ready_only_after_the_others_have_mended_their_rot() {
    let mut fleet = Fleet::new(4, 1, "--accounts 300");
    start_all(&mut fleet, 5);
    (1..4).for_each(|node| rot_block(&fleet, node, 2));
    fleet.flags.insert(4, "--fill off");
    fleet.wipe(4);
    fleet.await_ready(4);
    fleet.stop(0);
    assert!((1..4).filter(|node| fleet.serves(*node, 2)).count() >= 2, "block 2 is lost");
}

#[test]
fn a_restart_needs_no_new_reading_and_a_new_disk_does() {
    let mut fleet = Fleet::new(4, 1, "--accounts 20000");
    fleet.start(0..4);
    fleet.wait(0, "--height 5");
    fleet.flags.insert(4, "--fill off");
    fleet.start([4]);
    let unread = |fleet: &Fleet| {
        let mut unread = serde_json::Value::Null;
        eventually(|| (unread = fleet.status(4)["unread"].clone(), unread.is_object()).1);
        (unread["state"] == true, unread["blocks"] != 0)
    };
    assert_eq!(unread(&fleet), (true, true));
    fleet.await_ready(4);
    fleet.stop(4);
    // They forget their readings, and the follower misses blocks.
    for node in 0..4 {
        fleet.stop(node);
        fleet.start([node]);
        fleet.wait(node, "--for voting");
    }
    fleet.start([4]);
    assert_eq!(unread(&fleet), (false, false));
    fleet.wipe(4);
    assert_eq!(unread(&fleet), (true, true));
}

#[test]
fn the_wait_for_the_history_finds_rot_that_has_come_since_the_start() {
    let mut fleet = Fleet::new(4, 0, "--accounts 300");
    start_all(&mut fleet, 4);
    rot_block(&fleet, 0, 2);
    fleet.wait(0, "--for history");
    (1..4).for_each(|node| fleet.stop(node));
    assert!(fleet.serves(0, 2), "it has passed without block 2");
}

#[test]
fn a_node_is_not_ready_until_it_has_read_a_state_that_was_copied_to_it() {
    let mut fleet = Fleet::new(4, 1, "--accounts 400000 --copy-state");
    let copy =
        "rm -rf node4/data/state && mkdir -p node4/data && cp -a node0/data/state node4/data";
    let copied =
        Command::new("sh").args(["-c", copy]).current_dir(fleet.shell.path("net")).status();
    assert!(copied.unwrap().success());
    // All but one come from the same snapshot.
    (1..5).for_each(|node| rot(&fleet, node));
    fleet.start(0..5);
    fleet.await_ready(4);
    fleet.wipe(0);
    fleet.wait(0, "--for complete");
}

#[test]
fn blocks_that_a_node_cannot_read_or_does_not_see_keep_it_from_being_wiped() {
    let mut fleet = Fleet::new(4, 1, "--accounts 300");
    start_all(&mut fleet, 5);
    // Nobody has block 2, unless the follower's fault passes.
    (0..5).for_each(|node| rot_block(&fleet, node, 2));
    (0..5).for_each(|node| assert!(!fleet.serves(node, 2)));
    assert_refuses(&fleet, 4, "safe-to-wipe", "it may hold 1 blocks");

    // So it is on a machine that boots without that disk.
    fleet.stop(4);
    fs::rename(fleet.shell.path("net/node4/data/chain"), fleet.shell.path("unmounted")).unwrap();
    fleet.start([4]);
    assert_refuses(&fleet, 4, "safe-to-wipe", "it may hold 1 blocks");

    fleet.stop(4);
    fleet.set(4, "lost_blocks", Some("[[2, 2]]"));
    fleet.start([4]);
    fleet.wait(4, "--for safe-to-wipe");
}

/// The first object of the only chain in an archive.
fn first_object(archive: &Path) -> Option<fs::File> {
    let chain = archive.read_dir().ok()?.next()?.ok()?.path();
    let path = chain.join("000000000000/000000000000.pack-v1");
    fs::File::options().read(true).write(true).open(path).ok()
}

#[test]
fn a_node_that_leaves_blocks_to_an_archive_is_ready_only_once_that_is_read_and_mended() {
    let mut fleet = Fleet::new(4, 1, "--accounts 300 --retain-blocks 1");
    // On another file system than the node's disk.
    let archive = tempfile::tempdir_in("/dev/shm").unwrap();
    fleet.set(4, "archive", Some(&format!("[{:?}]", archive.path())));
    fleet.set(4, "keepers", Some(&format!("[\"127.0.0.1:{}\"]", fleet.shell.base_port + 2)));
    fleet.set(4, "indexed_blocks", Some("1"));
    fleet.start(0..5);
    fleet.wait(4, "--height 50");
    eventually(|| first_object(archive.path()).is_some());
    let object = first_object(archive.path()).unwrap();
    let contents = || {
        let object = first_object(archive.path()).unwrap();
        let mut bytes = vec![0; object.metadata().unwrap().len() as usize];
        object.read_exact_at(&mut bytes, 0).map(|()| bytes).unwrap()
    };
    let sound = contents();
    flip(&object, sound.len() as u64 / 2);
    let rotten = contents();
    fleet.wipe(4);
    fleet.await_ready(4);
    assert!(contents() != rotten, "it is ready beside a rotten archive");
    fleet.wait(4, "--for durable");
}
