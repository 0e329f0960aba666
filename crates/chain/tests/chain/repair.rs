//! A node knows which blocks its own disk lacks or has lost, says so, and gets them back.

use std::{fs, os::unix::fs::FileExt, path::Path, pin::pin, sync::Arc, task::Poll, time::Duration};

use futures::FutureExt;
use kestrel_chain::{Folders, verify_archive};
use kestrel_disk::{Disk, MemoryDisk};
use kestrel_ledger::{Action, Checkpoint, testing};
use tempfile::TempDir;

use crate::{
    history::holds_all,
    world::{FOLLOWER, Node, Options, World, eventually},
};

pub fn missing(node: &Node) -> Option<u64> {
    node.chain.missing_history().map(|(blocks, _)| blocks)
}

pub fn flip(path: &Path, at: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ 1], at).unwrap();
}

/// Flips one bit in a block's record.
pub fn rot(dir: &Path, height: u64) {
    let (path, mut slot) = (dir.join("0000000000.blocks-v1"), [0; 8]);
    fs::File::open(&path).unwrap().read_exact_at(&mut slot, height * 16).unwrap();
    flip(&path, (u64::from_be_bytes(slot) >> 8) + 100);
}

/// Overwrites a block's record and its slot with zeros.
pub fn erase(dir: &Path, height: u64) {
    let (path, mut slot) = (dir.join("0000000000.blocks-v1"), [0; 16]);
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    file.read_exact_at(&mut slot, height * 16).unwrap();
    let slot = u128::from_be_bytes(slot);
    file.write_all_at(&vec![0; (slot >> 32) as u32 as usize], (slot >> 72) as u64).unwrap();
    file.write_all_at(&[0; 16], height * 16).unwrap();
}

#[tokio::test]
async fn rot_in_an_old_block_is_reported_and_repaired_although_nobody_reads_it() {
    let mut world = World::new();
    world.grow(60);
    let dir = world.start_full(FOLLOWER).await.stop();
    rot(dir.path(), 30);
    assert_eq!(verify_archive(dir.path(), None).unwrap().damaged, [30]);
    let stays = world.start(FOLLOWER, Options { dir: Some(dir), ..Options::default() });
    assert!(!stays.chain.lacks_any(31..=60).await);
    assert_eq!(missing(&stays), None, "it has not read the older ones");
    stays.chain.allow_backfill(true);
    eventually(async || missing(&stays).is_some()).await;
    assert_eq!(missing(&stays), Some(1));

    let old = world.start_full(0).await;
    eventually(async || missing(&stays) == Some(0)).await;
    drop(old);
    assert!(holds_all(&stays, &world).await);
}

/// The node counts as durable on this answer.
#[tokio::test]
async fn rot_is_found_in_a_block_that_is_kept_only_for_the_state() {
    let mut world = World::new();
    world.grow(60);
    let dir = world.start_full(FOLLOWER).await.stop();
    rot(dir.path(), 30);
    let (dir, keep_blocks, needed_from) = (Some(dir), Some(10), Some(20));
    let node =
        world.start(FOLLOWER, Options { dir, keep_blocks, needed_from, ..Options::default() });
    node.chain.allow_backfill(true);
    eventually(async || node.chain.highest_lacking(20..=60).await == Some(30)).await;
}

/// Consensus deletes its own copies on this answer.
#[tokio::test]
async fn a_damaged_block_from_before_the_start_does_not_pass_for_held() {
    let mut world = World::new();
    world.grow(20);
    let dir = world.start_full(FOLLOWER).await.stop();
    rot(dir.path(), 18);
    let node = world.start(FOLLOWER, Options { dir: Some(dir), ..Options::default() });
    assert!(node.chain.lacks_any(10..=19).await);
}

#[tokio::test]
async fn one_damaged_byte_in_the_handovers_costs_nothing_and_is_repaired() {
    let mut world = World::new();
    world.change(Action::Add(testing::candidate(4)));
    world.grow(5);
    let dir = world.start_full(FOLLOWER).await.stop();
    flip(&dir.path().join("handovers-v1"), 70);
    let is_sound = || verify_archive(dir.path(), None).unwrap().damaged_files.is_empty();
    assert!(!is_sound());
    let node = world.start(FOLLOWER, Options { dir: Some(dir.clone()), ..Options::default() });
    assert_eq!(node.height(), world.height());
    node.chain.allow_backfill(true);
    eventually(async || is_sound()).await;
}

/// A copy of a stopped node's files but for its checkpoints, which name the set as the handovers do.
/// To delete them is not enough: a write that began before the stop can still put them there.
fn without_checkpoints(dir: &Path) -> Arc<TempDir> {
    let copy = TempDir::new().unwrap();
    for file in fs::read_dir(dir).unwrap().map(Result::unwrap) {
        if !file.file_name().to_string_lossy().starts_with("checkpoint")
            && let Err(error) = fs::copy(file.path(), copy.path().join(file.file_name()))
        {
            assert!(!file.path().exists(), "{error}");
        }
    }
    Arc::new(copy)
}

/// Three founders lose both copies, and know of a block more than the fourth, which has them.
async fn three_without_handovers(were_blank: bool) -> Vec<Node> {
    let mut world = World::new();
    world.hand_over(&[], 1);
    world.grow(3);
    let mut disks = Vec::new();
    for index in 0..3 {
        let dir = without_checkpoints(world.start_full(FOLLOWER + index).await.stop().path());
        for copy in ["handovers-v1", "handovers-copy-v1"] {
            flip(&dir.path().join(copy), 70);
        }
        if were_blank {
            fs::write(dir.path().join("blank"), "").unwrap();
        }
        disks.push(dir);
    }
    let keeper = world.start_founder(FOLLOWER + 3).await;
    keeper.add(&world.tips[..world.tips.len() - 1]).await;
    disks.push(keeper.stop());
    let start = |(index, dir)| {
        let node = world.start(index, Options { dir: Some(dir), ..Options::default() });
        assert!(index == 3 || node.height() == 0, "some file still proves its tip");
        node
    };
    let nodes = Vec::from_iter(disks.into_iter().enumerate().map(start));
    for node in &nodes {
        node.reaches(world.height()).await;
    }
    nodes
}

#[tokio::test(flavor = "multi_thread")]
async fn validators_that_have_lost_only_their_handovers_go_on_once_a_peer_has_given_them() {
    let nodes = three_without_handovers(false).await;
    eventually(async || nodes.iter().all(|node| node.chain.is_current())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn blank_validators_stay_so_when_a_peer_gives_them_their_handovers() {
    let nodes = three_without_handovers(true).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(nodes.iter().all(|node| !node.chain.is_current()));
}

/// Three founders have missed a change of the set, and are given a checkpoint of the new one.
async fn three_below_their_checkpoint(were_blank: bool) -> Vec<Node> {
    let mut world = World::new();
    world.grow(2);
    let mut disks = Vec::new();
    for index in 0..3 {
        let dir = world.start_full(FOLLOWER + index).await.stop();
        if were_blank {
            fs::write(dir.path().join("blank"), "").unwrap();
        }
        disks.push(dir);
    }
    world.hand_over(&[], 1);
    world.grow(3);
    disks.push(world.start_full(FOLLOWER + 3).await.stop());
    let (chain_id, set) = (*world.committee.genesis().chain_id(), world.committee.set().clone());
    let checkpoint = Some(Checkpoint { chain_id, set, in_office_ms: 0 });
    let start = |(index, dir)| {
        let checkpoint = checkpoint.clone();
        world.start(index, Options { dir: Some(dir), checkpoint, ..Options::default() })
    };
    let nodes = Vec::from_iter(disks.into_iter().enumerate().map(start));
    for node in &nodes {
        node.reaches(world.height()).await;
    }
    nodes
}

#[tokio::test(flavor = "multi_thread")]
async fn a_checkpoint_above_their_blocks_does_not_make_validators_blank() {
    let nodes = three_below_their_checkpoint(false).await;
    eventually(async || nodes.iter().all(|node| node.chain.is_current())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_checkpoint_above_their_blocks_does_not_end_the_blankness_of_validators() {
    let nodes = three_below_their_checkpoint(true).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(nodes.iter().all(|node| !node.chain.is_current()));
}

/// Three founders whose blocks end with a handover. The fourth had the next block, made the checkpoint
/// that they are given, and is gone.
async fn three_at_a_handover(world: &mut World) -> Vec<Node> {
    let (chain_id, set) = (*world.genesis().chain_id(), world.committee.set().clone());
    let checkpoint = Some(Checkpoint { chain_id, set, in_office_ms: 0 });
    let mut disks = Vec::new();
    for index in 0..3 {
        disks.push(world.start_full(FOLLOWER + index).await.stop());
    }
    let start = |(index, dir)| {
        let checkpoint = checkpoint.clone();
        world.start(index, Options { dir: Some(dir), checkpoint, ..Options::default() })
    };
    disks.into_iter().enumerate().map(start).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_checkpoint_above_all_blocks_that_are_left_does_not_halt_the_chain() {
    let mut world = World::new();
    world.hand_over(&[3], 1);
    let nodes = three_at_a_handover(&mut world).await;
    let votes = futures::future::join_all(nodes.iter().map(|node| node.chain.may_vote()));
    let waited = tokio::time::timeout(Duration::from_secs(10), votes).await;
    assert!(waited.is_ok(), "three sound disks of four may not vote");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_validator_with_a_checkpoint_above_all_blocks_gets_the_handover_from_the_others() {
    let mut world = World::new();
    world.hand_over(&[3], 1);
    let (chain_id, set) = (*world.genesis().chain_id(), world.committee.set().clone());
    let checkpoint = Some(Checkpoint { chain_id, set, in_office_ms: 0 });
    let _others = [world.start_full(0).await, world.start_full(1).await];
    let wiped = world.start(2, Options { checkpoint, ..Options::default() });
    eventually(async || wiped.chain.is_current()).await;
    assert_eq!(wiped.chain.block(world.height()).await.as_ref(), Ok(&world.tips[8].block));
}

#[tokio::test(flavor = "multi_thread")]
async fn validators_may_vote_once_a_checkpoint_above_all_blocks_is_taken_away() {
    let mut world = World::new();
    world.hand_over(&[3], 1);
    let mut disks = Vec::new();
    for (index, node) in three_at_a_handover(&mut world).await.into_iter().enumerate() {
        let (address, dir) = (node.network.address().clone(), node.stop());
        world.reserve(index, &address).await;
        disks.push(dir);
    }
    let start = |(index, dir)| world.start(index, Options { dir: Some(dir), ..Options::default() });
    for node in &Vec::from_iter(disks.into_iter().enumerate().map(start)) {
        tokio::time::timeout(Duration::from_secs(90), node.chain.may_vote()).await.unwrap();
    }
}

/// A folder in the place of the file refuses to be unlinked, as a file with a bad inode does.
#[tokio::test]
async fn a_file_of_old_blocks_that_cannot_be_deleted_fails_no_write_and_no_start() {
    let mut world = World::new();
    world.grow(2060);
    let short = |dir| Options { dir, keep_blocks: Some(3), ..Options::default() };
    let node = world.start(FOLLOWER, Options::default());
    node.add(&[world.tips[0].clone(), world.tips[1024].clone()]).await;
    let dir = node.stop();
    let [first, second] = [0, 1].map(|it| dir.path().join(format!("{it:010}.blocks-v1")));
    fs::remove_file(&first).unwrap();
    fs::create_dir(&first).unwrap();

    let node = world.start(FOLLOWER, short(Some(dir)));
    node.add(&world.tips[2059..]).await;
    assert!(!second.exists());
    let node = world.start(FOLLOWER, short(Some(node.stop())));
    node.chain.sync_tip().await.unwrap();
}

/// The process that wrote it may have ended before its sync.
#[tokio::test]
async fn the_tip_that_a_start_has_found_is_synced_before_a_jump() {
    let mut world = World::new();
    world.grow(3);
    let dir = Some(world.start_full(FOLLOWER).await.stop());
    let node = world.start(FOLLOWER, Options { dir, ..Options::default() });
    node.chain.close();
    assert_eq!(node.chain.sync_time(), Duration::ZERO);
    node.chain.sync_tip().await.unwrap();
    assert!(node.chain.sync_time() > Duration::ZERO);
}

/// A node with blocks 1 to 5, whose writes fail until the result is called. Its reads fail too, so the
/// backfill is not allowed yet: the scrub would rightly count the five as missing.
async fn with_failing_disk(world: &mut World) -> (Node, impl FnOnce() + use<>) {
    world.grow(5);
    let node = world.start_full(FOLLOWER).await;
    eventually(async || missing(&node) == Some(0)).await;
    let (dir, aside) = (node.dir.path().to_owned(), tempfile::tempdir().unwrap());
    fs::rename(&dir, aside.path().join("chain")).unwrap();
    (node, move || fs::rename(aside.path().join("chain"), dir).unwrap())
}

#[tokio::test]
async fn a_block_whose_write_failed_is_reported_and_written_again_without_any_peer() {
    let mut world = World::new();
    let (node, fix_disk) = with_failing_disk(&mut world).await;
    let tip = world.grow(1)[0].clone();
    node.chain.add(tip.block, Some(tip.certificate)).await.unwrap_err();
    assert!(missing(&node).is_some_and(|blocks| blocks > 0), "memory is not the disk");
    fix_disk();
    eventually(async || missing(&node) == Some(0)).await;
    assert_eq!(verify_archive(node.dir.path(), None).unwrap().blocks, 6);
}

#[tokio::test]
async fn a_block_that_left_the_memory_unwritten_is_fetched_again() {
    let mut world = World::new();
    let (node, fix_disk) = with_failing_disk(&mut world).await;
    for tip in world.grow(20).to_vec() {
        node.chain.add(tip.block, Some(tip.certificate)).await.unwrap_err();
    }
    assert_eq!(missing(&node), Some(20));
    fix_disk();
    // Twelve are written from memory, and more if a write that began earlier gets through only now.
    eventually(async || missing(&node).is_some_and(|blocks| blocks <= 8)).await;
    let _source = world.start_full(0).await;
    node.chain.allow_backfill(true);
    eventually(async || missing(&node) == Some(0)).await;
    assert_eq!(verify_archive(node.dir.path(), None).unwrap().blocks, 25);
}

/// The fetch is dropped after one step, then after two, and so on until it gets through.
#[tokio::test]
async fn a_cancelled_fetch_leaves_no_block_that_is_only_in_memory() {
    let mut world = World::new();
    world.grow(10);
    let _source = world.start_full(0).await;
    let node = world.start(FOLLOWER, Options::default());
    node.reaches(10).await;
    for steps in 1.. {
        let is_done = {
            let (mut fetch, mut left) = (pin!(node.chain.fetch(1..=10)), steps);
            let fetch = std::future::poll_fn(|context| {
                left -= 1;
                match fetch.as_mut().poll(context) {
                    Poll::Pending if left > 0 => Poll::Pending,
                    outcome => Poll::Ready(matches!(outcome, Poll::Ready(Ok(_)))),
                }
            });
            fetch.await
        };
        // Lets the work that it had begun on other threads end.
        tokio::time::sleep(Duration::from_millis(20)).await;
        for height in 1..10 {
            if node.chain.block(height).await.is_ok() {
                let report = verify_archive(node.dir.path(), None).unwrap();
                assert!(report.blocks >= 10 - height, "block {height}, after {steps} steps");
            }
        }
        if is_done {
            break;
        }
    }
}

#[tokio::test]
async fn a_node_whose_disk_keeps_refusing_a_block_says_so_and_then_must_stop() {
    let mut world = World::new();
    let (node, _fix_disk) = with_failing_disk(&mut world).await;
    assert!(!node.chain.has_failing_writes());
    let tip = world.grow(1)[0].clone();
    node.chain.add(tip.block, Some(tip.certificate)).await.unwrap_err();
    assert!(node.chain.has_failing_writes() && node.chain.unwritable().now_or_never().is_none());
    eventually(async || node.chain.unwritable().now_or_never().is_some()).await;
}

/// No peer can help, since each has the same fault.
#[tokio::test(flavor = "multi_thread")]
async fn validators_that_all_start_while_no_read_works_go_on_once_that_has_passed() {
    start_while_no_read_works(false).await;
}

#[tokio::test]
async fn so_do_validators_that_then_begin_at_their_own_checkpoints() {
    start_while_no_read_works(true).await;
}

/// The disk has every handover, and its blocks end in the time of a retired set.
#[tokio::test(flavor = "multi_thread")]
async fn read_errors_at_a_start_make_no_block_below_the_checkpoint_the_tip() {
    let mut world = World::new();
    world.grow(2);
    let disk = Arc::new(MemoryDisk::new());
    let folders = Some(Folders { voted: Arc::new(disk.folder("voted")), archive: disk.clone() });
    let node = world.start(FOLLOWER, Options { folders: folders.clone(), ..Options::default() });
    node.add(&world.tips).await;
    drop(node);
    world.hand_over(&[], 1);
    world.grow(3);
    let newer = world.start_full(FOLLOWER).await.stop();
    let handovers = fs::read(newer.path().join("handovers-v1")).unwrap();
    disk.create("handovers-v1").unwrap().write(0, &handovers).unwrap();

    let (chain_id, set) = (*world.genesis().chain_id(), world.committee.set().clone());
    let checkpoint = Some(Checkpoint { chain_id, set, in_office_ms: 0 });
    disk.fail_reads(1.0, 0);
    let node = world.start(FOLLOWER, Options { folders, checkpoint, ..Options::default() });
    disk.fail_reads(0.0, 0);
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(node.height(), 0);
}

async fn start_while_no_read_works(has_checkpoint: bool) {
    let mut world = World::new();
    world.hand_over(&[], 1);
    world.grow(3);
    let (device, mut stopped) = (MemoryDisk::new(), Vec::new());
    for index in 0..4 {
        let disk = device.folder(&index.to_string());
        let folders =
            Some(Folders { voted: Arc::new(disk.folder("voted")), archive: Arc::new(disk) });
        let node =
            world.start(FOLLOWER, Options { folders: folders.clone(), ..Options::default() });
        node.chain.holds_genesis().await;
        node.add(&world.tips).await;
        let files = ["checkpoint-copy", "checkpoint.json", "checkpoint-copy2"]
            .map(|it| node.dir.path().join(it));
        eventually(async || files[1].exists()).await;
        if !has_checkpoint {
            files.iter().for_each(|file| std::fs::remove_file(file).unwrap());
        }
        stopped.push(Options { dir: Some(node.stop()), folders, ..Options::default() });
    }
    device.fail_reads(1.0, 0);
    let nodes = Vec::from_iter(stopped.into_iter().enumerate().map(|(i, it)| world.start(i, it)));
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(nodes.iter().all(|node| node.height() == 0 && !node.chain.is_current()));
    device.fail_reads(0.0, 0);
    for node in &nodes {
        node.chain.allow_backfill(true);
        eventually(async || node.chain.is_current() && missing(node) == Some(0)).await;
        assert!(holds_all(node, &world).await);
    }
}

#[tokio::test]
async fn a_fetch_of_old_blocks_waits_once_it_has_used_up_its_room() {
    let mut world = World::new();
    world.grow(120);
    let _keeper = world.start_full(0).await;
    let node = world.start(
        FOLLOWER,
        Options { keep_blocks: Some(5), needed_from: Some(1), ..Options::default() },
    );
    node.reaches(120).await;
    let [_, room] = node.chain.rooms();
    room.allow(1);
    let mut fetch = pin!(node.chain.download_in_background(1..=120));
    tokio::select! {
        () = &mut fetch => panic!("it did not wait"),
        () = room.used_up().then(|()| tokio::time::sleep(Duration::from_secs(1))) => {}
    }
    assert!(node.chain.highest_lacking(1..=120).await > Some(50));
    room.allow(u64::MAX);
    fetch.await;
    assert!(holds_all(&node, &world).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_blocks_below_more_gaps_than_one_reply_lists_are_fetched() {
    let mut world = World::new();
    world.grow(560);
    let is_lost = |height: u64| (20..560).contains(&height) && height.is_multiple_of(2);
    let keeper = crate::sources::validator_that_lost(&mut world, 0, is_lost).await;
    keeper.chain.allow_backfill(true);
    let node = world.start(FOLLOWER, Options::default());
    node.chain.allow_backfill(true);
    eventually(async || missing(&node) == Some(270)).await;
}
