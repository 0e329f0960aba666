//! Forged histories that outrun the true handover, have gaps of their own, or meet a restart.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use bytes::{Buf, Bytes};
use futures::{FutureExt, future::join_all};
use kestrel_chain::Absent;
use kestrel_ledger::{Action, Block, Checkpoint, Handover, Header, Tip, Wire, testing};
use kestrel_net::ServiceId;
use tempfile::TempDir;
use tokio::time::timeout;

use crate::{
    repair::{erase, missing, rot},
    sources::{
        exposes, one_keeps_the_history, start_without, validator_that_lost, validator_without,
    },
    world::{FOLLOWER, Node, Options, World, eventually, happens, via},
};

/// A true chain of 50 blocks, whose first set ends with block 29, and the `count` blocks that those keys
/// made on top of block `fork`, with no handover.
fn forked(fork: u64, count: usize) -> (World, Vec<Tip>) {
    let mut world = World::new();
    world.grow(fork);
    let mut forger = world.committee.clone();
    let root = kestrel_trie::Hash([9; 32]);
    let forged = (0..count).map(|_| forger.extend(root, Vec::new(), Vec::new())).collect();
    world.grow(20 - fork);
    world.change(Action::Add(testing::candidate(4)));
    world.grow(21);
    (world, forged)
}

/// The disk of a follower that has the true blocks below the `forged` ones, and those but for one that it `lacks`.
async fn disk_with(world: &mut World, forged: &[Tip], lacks: u64) -> Option<Arc<TempDir>> {
    let node = world.start(FOLLOWER, Options::default());
    node.add(&world.tips[..forged[0].height() as usize - 1]).await;
    node.add(&Vec::from_iter(forged.iter().filter(|it| it.height() != lacks).cloned())).await;
    Some(node.stop())
}

async fn validators_without(world: &mut World, lacks: impl Fn(u64) -> bool) -> Vec<Node> {
    let mut nodes = Vec::new();
    for index in 0..4 {
        nodes.push(validator_without(world, index, &lacks).await);
    }
    nodes
}

/// The forged tip is 33 or, above the true one, 60. After the restart no peer is left to tell the node.
#[tokio::test(flavor = "multi_thread")]
async fn a_forged_history_that_runs_past_the_true_handover_stops_the_node_for_good() {
    for count in [23, 50] {
        let (mut world, forged) = forked(10, count);
        let dir = disk_with(&mut world, &forged, 0).await;
        let validators = validators_without(&mut world, |height| height == 34).await;
        let joiner = world.start(FOLLOWER, Options { dir, ..Options::default() });
        exposes(&joiner, &forged).await;
        joiner.chain.flush().await.unwrap();
        drop(validators);

        let dir = Some(joiner.stop_unmarked());
        let joiner = world.start(FOLLOWER, Options { dir, ..Options::default() });
        assert_eq!(joiner.chain.block(11).await, Err(Absent::NotYet));
        exposes(&joiner, &forged).await;
    }
}

/// Only the validator's headers expose block 18, and it is gone after the restart.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_stopped_over_a_forgery_serves_nothing_at_its_next_start() {
    let (mut world, forged) = forked(10, 8);
    let dir = disk_with(&mut world, &forged, 0).await;
    let validators =
        validator_that_lost(&mut world, 0, |height| height == 19 || height == 20).await;
    let mut node = world.start(FOLLOWER, Options { dir, ..Options::default() });
    node.chain.allow_old_headers();
    exposes(&node, &forged).await;
    let conflict = node.chain.halted().await;
    node.chain.flush().await.unwrap();
    drop(validators);

    for _ in 0..2 {
        node = world.start(FOLLOWER, Options { dir: Some(node.stop()), ..Options::default() });
        assert!(node.chain.block(18).await.is_err(), "the forged block is served as final");
        assert_eq!(node.chain.halted().now_or_never(), Some(conflict));
    }
    let dir = Some(node.stop_unmarked());
    let node = world.start(FOLLOWER, Options { dir, ..Options::default() });
    assert_eq!(node.chain.block(50).await.as_ref(), Ok(&world.tips[49].block));
}

/// The node never follows the handover, and its only peer has no block below 50.
#[tokio::test(flavor = "multi_thread")]
async fn a_forged_history_that_runs_into_the_time_of_a_pinned_set_stops_the_node() {
    let (mut world, forged) = forked(10, 33);
    let dir = disk_with(&mut world, &forged, 0).await;
    let (chain_id, set) = (*world.genesis().chain_id(), world.committee.set().clone());
    let checkpoint = Some(Checkpoint { chain_id, set, in_office_ms: 0 });
    let joiner = world.start(FOLLOWER, Options { dir, checkpoint, ..Options::default() });
    joiner.add(&world.tips[49..]).await;
    exposes(&joiner, &forged).await;
}

/// One member of the new set lies, and one knows nothing. The forgery leads to the same set.
#[tokio::test(flavor = "multi_thread")]
async fn a_forged_handover_to_a_pinned_set_is_not_built_on_though_no_later_block_is_left() {
    let mut world = World::new();
    world.hand_over(&[3], 1);
    let last = world.tips[8].clone();
    let header = Header { state_root: kestrel_trie::Hash([9; 32]), ..last.block.header().clone() };
    let forged = world.certify(Block::seal(header, Vec::new()), &last.set);
    let mut disk = async || Some(world.start_full(FOLLOWER).await.stop());
    let disks = [(4, None), (1, disk().await), (2, disk().await)];
    let liar = world.start_founder(0).await;
    liar.add(&world.tips[..8]).await;
    liar.add(&[forged]).await;
    assert_eq!(liar.chain.validators(), last.next_set);
    // It only answers from now on, so it does not stop over the true block.
    liar.chain.close();

    let (chain_id, set) = (*world.genesis().chain_id(), last.next_set);
    let checkpoint = Some(Checkpoint { chain_id, set, in_office_ms: 0 });
    let mut nodes = Vec::new();
    for (index, dir) in disks {
        let checkpoint = checkpoint.clone();
        nodes.push(world.start(index, Options { dir, checkpoint, ..Options::default() }));
        if index != 2 {
            tokio::time::sleep(Duration::from_secs(3)).await;
            assert!(nodes.iter().all(|node| node.height() == 0), "no quorum has named a block");
        }
    }
    for node in &nodes {
        node.reaches(9).await;
        assert_eq!(node.chain.block(9).await.as_ref(), Ok(&last.block));
    }
}

/// A node holds the forged blocks above `fork` but for one that it `lacks`. One validator keeps the true
/// history but for the blocks that are `lost`, whose headers it may still have.
async fn serves_no_forgery((fork, count, lacks, lost): Forgery, has_headers: bool) {
    let (mut world, forged) = forked(fork, count);
    let dir = disk_with(&mut world, &forged, lacks).await;
    let keeper = match has_headers {
        true => validator_that_lost(&mut world, 0, |height| lost.contains(&height)).await,
        false => validator_without(&mut world, 0, |height| lost.contains(&height)).await,
    };
    let mut node = world.start(FOLLOWER, Options { dir, ..Options::default() });
    node.reaches(50).await;
    let assert_serves_none = async |node: &Node| {
        for height in forged.iter().map(Tip::height) {
            let is_served =
                node.chain.block(height).await.is_ok() || node.chain.proof(height).await.is_ok();
            assert!(!is_served, "the forged block is served as final");
        }
    };
    assert_serves_none(&node).await;
    node.chain.allow_backfill(true);
    if has_headers {
        return exposes(&node, &forged).await;
    }
    eventually(async || node.chain.block(lost.end() + 1).await.is_ok()).await;
    assert_eq!(node.chain.download(1..=50).await, Err(Absent::NotYet));
    assert_serves_none(&node).await;
    node.chain.flush().await.unwrap();
    drop(keeper);
    node = world.start(FOLLOWER, Options { dir: Some(node.stop()), ..Options::default() });
    assert_serves_none(&node).await;
}

type Forgery = (u64, usize, u64, RangeInclusive<u64>);

const FORGERIES: [Forgery; 9] = [
    (10, 8, 0, 19..=20),
    (10, 8, 0, 11..=20),
    (10, 8, 14, 14..=20),
    (13, 5, 14, 15..=20),
    (13, 1, 0, 15..=15),
    (13, 1, 0, 14..=15),
    (13, 1, 0, 14..=16),
    (11, 3, 0, 13..=15),
    (17, 1, 0, 19..=19),
];

#[tokio::test(flavor = "multi_thread")]
async fn the_headers_of_lost_blocks_expose_a_forged_history_below_or_among_them() {
    join_all(FORGERIES.map(|it| serves_no_forgery(it, true))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forged_history_is_not_served_though_nothing_is_left_that_contradicts_it() {
    join_all(FORGERIES.map(|it| serves_no_forgery(it, false))).await;
}

/// Here the node fetches the forged blocks while it still takes the forger's set to be in office.
#[tokio::test(flavor = "multi_thread")]
async fn what_a_set_has_certified_is_open_to_doubt_once_it_has_retired() {
    let (mut world, forged) = forked(10, 8);
    let dir = disk_with(&mut world, &forged, 14).await;
    let keeper =
        start_without(&mut world, FOLLOWER + 1, |height| (14..=20).contains(&height)).await;
    let true_disk = Some(keeper.stop());
    let forger = world.start(2, Options { dir, ..Options::default() });
    let joiner = world.start(FOLLOWER, Options::default());
    joiner.chain.allow_backfill(true);
    eventually(async || joiner.chain.block(1).await.is_ok()).await;
    drop(forger);

    let _keeper = world.start(0, Options { dir: true_disk, ..Options::default() });
    eventually(async || joiner.chain.block(13).await == Err(Absent::NotYet)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn forged_blocks_stay_withheld_after_a_restart() {
    let (mut world, forged) = forked(10, 8);
    let dir = disk_with(&mut world, &forged, 0).await;
    let honest = one_keeps_the_history(&mut world, |height| height == 19 || height == 20).await;
    let joiner = world.start(FOLLOWER, Options { dir, ..Options::default() });
    joiner.reaches(50).await;
    assert_eq!(joiner.chain.block(11).await, Err(Absent::NotYet));
    joiner.chain.flush().await.unwrap();
    drop(honest);

    let joiner = world.start(FOLLOWER, Options { dir: Some(joiner.stop()), ..Options::default() });
    assert_eq!(joiner.chain.block(11).await, Err(Absent::NotYet));
    assert_eq!(joiner.chain.block(50).await.as_ref(), Ok(&world.tips[49].block));
}

/// The node has the true blocks, and the rival is the forger's.
#[tokio::test(flavor = "multi_thread")]
async fn true_blocks_below_a_gap_are_served_again_once_that_is_filled() {
    let (mut world, forged) = forked(10, 8);
    let dir = disk_with(&mut world, &forged, 0).await;
    let node = validator_without(&mut world, 0, |height| height == 19 || height == 20).await;
    let _forger = world.start(2, Options { dir, ..Options::default() });
    eventually(async || node.chain.block(11).await == Err(Absent::NotYet)).await;
    node.add(&world.tips[18..20]).await;
    eventually(async || node.chain.block(11).await.is_ok()).await;
    node.chain.flush().await.unwrap();

    let node = world.start(FOLLOWER, Options { dir: Some(node.stop()), ..Options::default() });
    assert_eq!(node.chain.block(11).await.as_ref(), Ok(&world.tips[10].block));
}

/// A node that has followed a peer which has the handover and no block but 50, and that peer.
async fn beside_the_handover(world: &mut World, options: Options) -> [Node; 2] {
    let source = start_without(world, FOLLOWER + 1, |height| height < 29).await;
    let peer = world.start(FOLLOWER + 2, via(&[&source]));
    peer.reaches(50).await;
    drop(source);
    let joiner = world.start(FOLLOWER, Options { seeds: via(&[&peer]).seeds, ..options });
    joiner.reaches(50).await;
    joiner.chain.allow_backfill(true);
    [joiner, peer]
}

/// Blocks 27 to 29 are lost, but every node has the header of block 29 as a handover.
#[tokio::test(flavor = "multi_thread")]
async fn a_forged_block_two_below_a_lost_handover_is_withheld() {
    let (mut world, forged) = forked(20, 7);
    let dir = disk_with(&mut world, &forged, 0).await;
    let [joiner, _peer] = beside_the_handover(&mut world, Options { dir, ..via(&[]) }).await;
    eventually(async || joiner.chain.block(27).await.is_err()).await;
    assert!(joiner.chain.block(21).await.is_err() && joiner.chain.block(50).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "timed: `cargo xtask faults` runs it"]
async fn timed_a_forged_block_two_below_a_lost_handover_is_withheld_within_10_seconds() {
    let (mut world, forged) = forked(20, 7);
    let dir = disk_with(&mut world, &forged, 0).await;
    let [joiner, _peer] = beside_the_handover(&mut world, Options { dir, ..via(&[]) }).await;
    let _ = timeout(Duration::from_secs(10), joiner.chain.halted()).await;
    assert!(joiner.chain.block(27).await.is_err(), "the forged block is served as final");
}

/// A node that is pinned to the next set gets the handover late, when its tip is far above the forgery.
#[tokio::test(flavor = "multi_thread")]
async fn a_pinned_node_withholds_a_forged_block_at_or_just_below_a_lost_handover() {
    let with = async |count| {
        let (mut world, forged) = forked(20, count);
        let dir = disk_with(&mut world, &forged, 0).await;
        let (chain_id, set) = (*world.genesis().chain_id(), world.committee.set().clone());
        let checkpoint = Some(Checkpoint { chain_id, set, in_office_ms: 0 });
        let options = Options { dir, checkpoint, ..via(&[]) };
        let [joiner, _peer] = beside_the_handover(&mut world, options).await;
        eventually(async || joiner.chain.block(21).await.is_err()).await;
    };
    tokio::join!(with(8), with(9));
}

/// The damaged records are those of the forged blocks 15 and 16, and the rival is the true block 14.
#[tokio::test(flavor = "multi_thread")]
async fn the_headers_of_damaged_forgeries_confirm_nothing() {
    let (mut world, forged) = forked(10, 6);
    let dir = disk_with(&mut world, &forged, 0).await.unwrap();
    [15, 16].into_iter().for_each(|height| rot(dir.path(), height));
    let node = world.start(FOLLOWER, Options { dir: Some(dir), ..Options::default() });
    node.add(&world.tips[16..]).await;
    let real = world.tips[13].clone();
    let _honest = offers(&mut world, &real);
    eventually(async || node.chain.block(14).await == Err(Absent::NotYet)).await;
    let is_served = happens(async || node.chain.block(14).await.is_ok());
    assert!(timeout(Duration::from_secs(10), is_served).await.is_err());
}

/// A disk with every block. A node that began without them could learn forged handovers from its peers.
async fn true_disk(world: &mut World) -> Option<Arc<TempDir>> {
    Some(world.start_full(FOLLOWER + 2).await.stop())
}

/// A node that is pinned to the newest set, and has its handovers from a peer that held the `forged` blocks.
async fn with_handovers_from(world: &mut World, forged: &[Tip]) -> (Node, Option<Checkpoint>) {
    let forger = world.start(FOLLOWER + 1, Options::default());
    forger.add(forged).await;
    let (chain_id, set) = (*world.genesis().chain_id(), world.committee.set().clone());
    let checkpoint = Some(Checkpoint { chain_id, set, in_office_ms: 0 });
    let node = world.start(FOLLOWER, Options { checkpoint: checkpoint.clone(), ..via(&[&forger]) });
    eventually(async || !node.chain.lacks_handovers_from(0)).await;
    (node, checkpoint)
}

/// The forged handover leads to the true next set.
#[tokio::test(flavor = "multi_thread")]
async fn a_pinned_node_gives_up_a_forged_handover_once_it_has_the_true_block() {
    let (mut world, _) = forked(20, 0);
    let real = world.tips[28].clone();
    let header = Header { timestamp: 1, ..real.block.header().clone() };
    let forged = world.certify(Block::seal(header, Vec::new()), &real.set);
    let dir = true_disk(&mut world).await;
    let (node, checkpoint) = with_handovers_from(&mut world, &[forged]).await;
    node.add(&world.tips[49..]).await;
    let validator = world.start(0, Options { dir, ..Options::default() });
    node.chain.allow_backfill(true);
    eventually(async || node.chain.block(29).await.as_ref() == Ok(&real.block)).await;
    let handovers = [real.handover().unwrap()];
    assert!(node.chain.handovers(0, 9) == handovers, "the forged handover is served as final");
    drop(validator);

    let node = world.start(FOLLOWER, Options { dir: Some(node.stop()), checkpoint, ..via(&[]) });
    assert_eq!(node.chain.handovers(0, 9), handovers);
}

/// The node holds a forged block 30 of the second set, which has retired too, and is offered its parent.
#[tokio::test(flavor = "multi_thread")]
async fn a_forged_block_does_not_replace_a_true_handover() {
    let (mut world, _) = forked(20, 0);
    world.change(Action::Remove(testing::node_key(4).mesh_key()));
    world.grow(1);
    let [last, first] = [28, 29].map(|index| world.tips[index].clone());
    let header = Header { timestamp: 1, ..last.block.header().clone() };
    let forged = world.certify(Block::seal(header, Vec::new()), &last.set);
    let header = Header { parent: forged.block.digest(), ..first.block.header().clone() };
    let child = world.certify(Block::seal(header, Vec::new()), &first.set);

    let source = start_without(&mut world, FOLLOWER + 1, |height| (30..59).contains(&height)).await;
    let dir = source.stop();
    erase(dir.path(), 29);
    std::fs::remove_file(dir.path().join("0000000000.headers-v1")).unwrap();
    let node = world.start(FOLLOWER, Options { dir: Some(dir), ..Options::default() });
    assert!(node.chain.block(29).await.is_err());
    node.add(&[child]).await;
    let _faulty = offers(&mut world, &forged);
    node.chain.allow_backfill(true);
    let is_taken = happens(async || !node.chain.lacks_any(29..=29).await);
    assert!(timeout(Duration::from_secs(10), is_taken).await.is_err());
    assert_eq!(node.chain.handovers(0, 1), [last.handover().unwrap()]);
}

/// A true chain of 24 blocks with handovers at 9 and 19, and 19 forged blocks. The forger adds and removes
/// another validator than the true chain did, and so arrives at the true set.
fn with_a_detour() -> (World, Vec<Tip>) {
    let mut world = World::new();
    let founders = world.committee.clone();
    let mut with_a_guest = |guest| {
        (world.committee, world.tips) = (founders.clone(), Vec::new());
        world.change(Action::Add(testing::candidate(guest)));
        world.grow(1);
        world.change(Action::Remove(testing::node_key(guest).mesh_key()));
        world.tips.clone()
    };
    let [forged, _] = [5, 4].map(&mut with_a_guest);
    world.grow(5);
    (world, forged)
}

fn handovers_of(tips: &[Tip]) -> Vec<Handover> {
    tips.iter().filter_map(Tip::handover).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pinned_node_gives_up_forged_handovers_that_pass_through_a_made_up_set() {
    let (mut world, forged) = with_a_detour();
    let dir = true_disk(&mut world).await;
    let (node, checkpoint) = with_handovers_from(&mut world, &forged).await;
    assert_eq!(node.chain.handovers(0, 9), handovers_of(&forged));
    let validator = world.start(0, Options { dir, ..Options::default() });
    node.chain.allow_backfill(true);
    let is_replaced =
        happens(async || node.chain.handovers(0, 9) == handovers_of(&world.tips)).await;
    assert!(is_replaced, "the forged handover is served as final");
    eventually(async || !node.chain.lacks_any(1..=24).await).await;
    eventually(async || !node.chain.lacks_handovers_from(0)).await;
    drop(validator);

    let node = world.start(FOLLOWER, Options { dir: Some(node.stop()), checkpoint, ..via(&[]) });
    assert_eq!(node.chain.handovers(0, 9), handovers_of(&world.tips));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "timed: `cargo xtask faults` runs it"]
async fn timed_handovers_that_pass_through_a_made_up_set_are_given_up_within_20_seconds() {
    let (mut world, forged) = with_a_detour();
    let dir = true_disk(&mut world).await;
    let (node, _) = with_handovers_from(&mut world, &forged).await;
    let _validator = world.start(0, Options { dir, ..Options::default() });
    node.chain.allow_backfill(true);
    let is_true = async || node.chain.handovers(0, 1).first() == world.tips[8].handover().as_ref();
    let is_replaced = timeout(Duration::from_secs(20), happens(is_true)).await;
    assert!(is_replaced == Ok(true), "the forged handover is served as final");
}

/// A node that keeps three blocks and has the forged handovers, and validators with the true ones. Those
/// have `lost` some blocks.
async fn started_beside_true_lists(
    validators: usize,
    lost: Range<u64>,
) -> (World, Node, Vec<Node>) {
    let (mut world, forged) = with_a_detour();
    let mut dirs = Vec::new();
    for _ in 0..validators {
        let dir = true_disk(&mut world).await;
        lost.clone().for_each(|height| rot(dir.as_ref().unwrap().path(), height));
        dirs.push(dir);
    }
    let (node, checkpoint) = with_handovers_from(&mut world, &forged).await;
    node.chain.flush().await.unwrap();
    let options = Options { dir: Some(node.stop()), checkpoint, keep_blocks: Some(3), ..via(&[]) };
    let node = world.start(FOLLOWER, options);
    assert_eq!(node.chain.handovers(0, 9), handovers_of(&forged));
    let start = |(index, dir)| world.start(index, Options { dir, ..Options::default() });
    let validators = Vec::from_iter(dirs.into_iter().enumerate().map(start));
    (world, node, validators)
}

/// The same once the node has caught up, and may fetch old blocks.
async fn beside_true_lists(validators: usize, lost: Range<u64>) -> (World, Node, Vec<Node>) {
    let (world, node, validators) = started_beside_true_lists(validators, lost).await;
    node.reaches(world.height()).await;
    node.chain.allow_backfill(true);
    (world, node, validators)
}

async fn gets_the_true_list(node: &Node, world: &World) -> bool {
    happens(async || node.chain.handovers(0, 9) == handovers_of(&world.tips)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_keeps_no_old_blocks_gives_up_forged_handovers() {
    let (mut world, node, validators) = beside_true_lists(1, 0..0).await;
    assert!(gets_the_true_list(&node, &world).await, "the forged handover is served as final");
    node.chain.flush().await.unwrap();
    drop(validators);

    let node = world.start(FOLLOWER, Options { dir: Some(node.stop()), ..via(&[]) });
    assert_eq!(node.chain.handovers(0, 9), handovers_of(&world.tips));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "timed: `cargo xtask faults` runs it"]
async fn timed_a_node_that_keeps_no_old_blocks_gives_up_forged_handovers_within_20_seconds() {
    let (world, node, _validators) = started_beside_true_lists(1, 0..0).await;
    node.chain.allow_backfill(true);
    let is_replaced = timeout(Duration::from_secs(20), gets_the_true_list(&node, &world)).await;
    assert!(is_replaced == Ok(true), "the forged handover is served as final");
}

/// Such a node, as one with the fill off, is never allowed to fetch old blocks.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_state_is_never_complete_gives_up_forged_handovers() {
    let (world, node, _validators) = started_beside_true_lists(1, 0..0).await;
    node.chain.allow_old_headers();
    assert!(gets_the_true_list(&node, &world).await, "the forged handover is served as final");
}

/// Blocks 11 to 13 are lost everywhere.
#[tokio::test(flavor = "multi_thread")]
async fn forged_handovers_are_given_up_though_blocks_between_them_are_lost() {
    let (world, node, _validators) = beside_true_lists(4, 11..14).await;
    assert!(gets_the_true_list(&node, &world).await, "the forged handover is served as final");
}

#[tokio::test(flavor = "multi_thread")]
async fn forged_handovers_are_given_up_though_no_peer_has_the_blocks_of_their_time() {
    let (world, node, _validators) = beside_true_lists(1, 1..22).await;
    let is_replaced = timeout(Duration::from_secs(20), gets_the_true_list(&node, &world)).await;
    assert!(is_replaced == Ok(true), "the forged handover is served as final");
}

/// The peer has the forged list, and sends its forged blocks for the true ones. At first nobody has those.
#[tokio::test(flavor = "multi_thread")]
async fn a_peers_forged_list_does_not_replace_the_true_one() {
    let (mut world, forged) = with_a_detour();
    let (dir, full) = (true_disk(&mut world).await, true_disk(&mut world).await);
    let forger = world.start(FOLLOWER + 1, Options::default());
    forger.add(&forged).await;
    let options = Options { dir, keep_blocks: Some(5), ..via(&[&forger]) };
    let node = world.start(FOLLOWER, options);
    node.chain.allow_backfill(true);
    let is_replaced = async || node.chain.handovers(0, 9) != handovers_of(&world.tips);
    assert!(timeout(Duration::from_secs(8), happens(is_replaced)).await.is_err());

    let _validator = world.start(0, Options { dir: full, ..Options::default() });
    let is_replaced = async || node.chain.handovers(0, 9) != handovers_of(&world.tips);
    assert!(timeout(Duration::from_secs(12), happens(is_replaced)).await.is_err());
}

/// A node without a checkpoint has the forged list. At first it can get the true block 19 and no other list.
#[tokio::test(flavor = "multi_thread")]
async fn handovers_that_are_known_to_be_forged_are_withheld_until_the_true_ones_come() {
    let (mut world, forged) = with_a_detour();
    let dir = true_disk(&mut world).await;
    let (pinned, _) = with_handovers_from(&mut world, &forged).await;
    pinned.add(&world.tips[19..]).await;
    let node = world.start(FOLLOWER + 3, via(&[&pinned]));
    node.reaches(24).await;
    node.add(&world.tips[19..]).await;
    let last = world.tips[18].clone();
    let _source = offers(&mut world, &last);
    node.chain.allow_backfill(true);
    eventually(async || node.chain.lacks_handovers_from(0)).await;
    assert!(!node.chain.lacks_handovers_from(2));

    let _validator = world.start(0, Options { dir, ..Options::default() });
    eventually(async || !node.chain.lacks_handovers_from(0)).await;
    assert_eq!(node.chain.handovers(0, 9), handovers_of(&world.tips));
}

/// The node has the true list, and holds a forged block 15 whose parent names the made-up set.
#[tokio::test(flavor = "multi_thread")]
async fn a_forged_block_does_not_discredit_the_true_handovers() {
    let (mut world, forged) = with_a_detour();
    let real = world.tips[14].clone();
    let header = Header { parent: forged[13].block.digest(), ..real.block.header().clone() };
    let child = world.certify(Block::seal(header, Vec::new()), &real.set);
    let node = start_without(&mut world, FOLLOWER, |height| (10..=18).contains(&height)).await;
    node.add(&[child]).await;
    let _faulty = offers(&mut world, &forged[13]);
    node.chain.allow_backfill(true);
    let is_discredited = happens(async || node.chain.lacks_handovers_from(0));
    assert!(timeout(Duration::from_secs(10), is_discredited).await.is_err());
}

/// Waits until `node` serves the true block 14, and sees it stay so.
async fn keeps_serving(node: &Node, world: &World) {
    let is_served = async || node.chain.block(14).await.as_ref() == Ok(&world.tips[13].block);
    eventually(is_served).await;
    assert!(timeout(Duration::from_secs(10), node.chain.halted()).await.is_err());
    assert!(is_served().await, "a true block is withheld");
}

/// Blocks 15 and 16 meet with damage. The set changes, and a peer offers another block 14.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_held_the_whole_chain_withholds_none_of_it_for_a_forgery() {
    let with = async |damage: fn(&std::path::Path, u64)| {
        let (mut world, forged) = forked(13, 1);
        let dir = world.start_full(FOLLOWER).await.stop();
        [15, 16].into_iter().for_each(|height| damage(dir.path(), height));
        let node = world.start(FOLLOWER, Options { dir: Some(dir), ..Options::default() });
        assert!(node.chain.block(15).await.is_err() && node.chain.block(16).await.is_err());
        world.change(Action::Remove(testing::node_key(4).mesh_key()));
        world.grow(1);
        node.add(&world.tips[50..]).await;
        let _faulty = offers(&mut world, &forged[0]);
        keeps_serving(&node, &world).await;
    };
    tokio::join!(with(rot), with(erase));
}

/// A faulty validator offers another block 14, with the retired set's certificate, with that of the true
/// block, or with one by a single key.
#[tokio::test(flavor = "multi_thread")]
async fn below_lost_blocks_no_forgery_has_a_true_block_withheld_or_stops_a_node() {
    let with = async |signers: Option<usize>| {
        let (mut world, mut forged) = forked(13, 1);
        let Tip { block, certificate, set, .. } = &mut forged[0];
        *certificate = match signers {
            Some(count) => world.committee.certify(block.header(), set, 0..count),
            None => world.tips[13].certificate.clone(),
        };
        let keeper = validator_that_lost(&mut world, 0, |height| (15..=20).contains(&height)).await;
        let _faulty = offers(&mut world, &forged[0]);
        let joiner = world.start(FOLLOWER, Options::default());
        joiner.chain.allow_backfill(true);
        tokio::join!(keeps_serving(&keeper, &world), keeps_serving(&joiner, &world));
    };
    join_all([Some(3), Some(1), None].map(with)).await;
}

/// Blocks 14 and 15 are lost. A faulty validator has its own block 14, with or without a certificate.
#[tokio::test(flavor = "multi_thread")]
async fn a_joiner_takes_no_forgery_in_place_of_a_lost_block() {
    let with = async |(is_certified, has_headers): (bool, bool)| {
        let ((mut world, forged), is_lost) = (forked(13, 1), |height| height == 14 || height == 15);
        let Tip { block, certificate, .. } = forged[0].clone();
        let liar = validator_without(&mut world, 2, is_lost).await;
        liar.chain.add(block, is_certified.then_some(certificate)).await.unwrap();
        let _honest = match has_headers {
            true => validator_that_lost(&mut world, 0, is_lost).await,
            false => validator_without(&mut world, 0, is_lost).await,
        };
        let joiner = world.start(FOLLOWER, Options::default());
        crate::sources::connects_to(&joiner, 2).await;
        joiner.chain.allow_backfill(true);
        eventually(async || missing(&joiner) == Some(if has_headers { 2 } else { 15 })).await;
        assert_eq!(joiner.chain.download(1..=50).await, Err(Absent::NotYet));
        assert!(joiner.chain.lacks_any(14..=14).await && joiner.chain.block(14).await.is_err());
    };
    join_all([(true, true), (true, false), (false, true), (false, false)].map(with)).await;
}

fn reply_with(tip: &Tip) -> Bytes {
    let field = |bytes: Vec<u8>| [&(bytes.len() as u32).to_be_bytes(), &bytes[..]].concat();
    let record = [field(tip.certificate.to_bytes()), field(tip.block.to_bytes())].concat();
    Bytes::from([1_u32.to_be_bytes().to_vec(), field(record)].concat())
}

/// A faulty validator that has no block but `tip`, whose certificate it does not check.
fn offers(world: &mut World, tip: &Tip) -> Node {
    let (node, height, reply) = (world.start(2, Options::default()), tip.height(), reply_with(tip));
    node.network.register(ServiceId::new("blocks"), move |_, _, mut request: Bytes| {
        std::future::ready(if request.get_u64() == height { reply.clone() } else { Bytes::new() })
    });
    node
}
