//! Old blocks are believed only if headers link them to the newest set or to a pin.

use std::{fs, ops::RangeInclusive, path::Path, time::Duration};

use bytes::{Buf, Bytes};
use futures::future::join_all;
use kestrel_chain::{Absent, Search, TransferIndex, verify_archive};
use kestrel_ledger::{Action, Header, Trust, Wire, testing};
use kestrel_net::{Lane, ServiceId};
use kestrel_trie::Hash;
use tokio::time::{sleep, timeout};

use crate::{
    history::holds_all,
    repair::{missing, rot},
    sources::{join_above_lost_block, one_keeps_the_history, three_sets, validator_that_lost},
    world::{EPOCH, FOLLOWER, Node, Options, World, eventually, via},
};

const FIRST_HEADERS: &str = "0000000000.headers-v1";

fn has_sound_headers(dir: &Path) -> bool {
    dir.join(FIRST_HEADERS).exists() && verify_archive(dir, None).unwrap().damaged_files.is_empty()
}

async fn assert_serves(node: &Node, world: &World, heights: RangeInclusive<u64>) {
    for height in heights {
        let expected = &world.tips[height as usize - 1].block;
        assert_eq!(node.chain.block(height).await.as_ref(), Ok(expected));
    }
}

#[tokio::test]
async fn a_retired_sets_block_that_was_proven_is_served_at_once_after_a_start() {
    serves_a_retired_sets_block_at_once(FOLLOWER).await;
}

/// Expected to fail: see `docs/known-issues.md`.
#[tokio::test]
#[should_panic(expected = "the block is refused after a start")]
async fn a_retired_sets_block_is_served_at_once_after_a_start_with_a_new_key() {
    serves_a_retired_sets_block_at_once(FOLLOWER + 1).await;
}

/// On this one thread, the walk over the headers has not begun when the block is asked for.
async fn serves_a_retired_sets_block_at_once(key_after_the_start: usize) {
    let mut world = World::new();
    world.hand_over(&[], 1);
    world.grow(300);
    let node = world.start_full(FOLLOWER).await;
    assert_serves(&node, &world, 1..=1).await;
    let options = Options { dir: Some(node.stop()), ..Options::default() };
    let node = world.start(key_after_the_start, options);
    node.chain.close();
    assert!(node.chain.block(1).await.is_ok(), "the block is refused after a start");
}

/// In each history, the blocks of the retired set lie in two files.
#[tokio::test]
async fn waymarks_prove_every_file_and_only_for_their_own_key_and_history() {
    let mut worlds = [World::new(), World::new()];
    worlds[1].committee = worlds[0].committee.clone();
    let mut dirs = Vec::new();
    for (root, world) in (0..).zip(&mut worlds) {
        world.tips.push(world.committee.extend(Hash([root; 32]), Vec::new(), Vec::new()));
        world.grow(1100);
        world.hand_over(&[], 1);
        world.grow(300);
        dirs.push(world.start_full(FOLLOWER).await.stop());
    }
    let [world, _] = &mut worlds;
    let mut serves = async |key| {
        let node = world.start(key, Options { dir: Some(dirs[0].clone()), ..Options::default() });
        node.chain.close();
        let served = join_all([1, 1023, 1024].map(|height| node.chain.block(height))).await;
        served.iter().flatten().count()
    };
    assert_eq!([serves(FOLLOWER).await, serves(FOLLOWER + 1).await], [3, 0]);
    for file in ["waymarks-v1", FIRST_HEADERS, "0000000000.blocks-v1"] {
        fs::copy(dirs[1].path().join(file), dirs[0].path().join(file)).unwrap();
    }
    assert_eq!(serves(FOLLOWER).await, 0);
}

/// One validator keeps the history, and no other is up.
#[tokio::test(flavor = "multi_thread")]
async fn lost_blocks_of_a_retired_set_do_not_keep_the_older_ones_from_a_joiner() {
    let with = async |lost: RangeInclusive<u64>| {
        let mut world = three_sets();
        let _keeper = validator_that_lost(&mut world, 0, |it| lost.contains(&it)).await;
        let joiner = join_above_lost_block(&mut world, None).await;
        eventually(async || missing(&joiner) == Some(lost.clone().count() as u64)).await;
        assert_serves(&joiner, &world, 1..=lost.start() - 1).await;
    };
    join_all([15..=15, 14..=15, 5..=15].map(with)).await;
}

#[tokio::test]
#[ignore = "timed: `cargo xtask faults` runs it"]
async fn timed_the_blocks_below_a_lost_one_come_within_20_seconds() {
    for is_certified in [true, false] {
        let (joiner, _keeper) = join_one_keeper(&mut three_sets(), is_certified).await;
        sleep(Duration::from_secs(20)).await;
        assert!(joiner.chain.block(14).await.is_ok(), "the blocks below the lost one did not come");
    }
}

/// Block 15 is lost, and the first validator keeps all others.
async fn join_one_keeper(world: &mut World, is_14_certified: bool) -> (Node, Node) {
    let keeper = validator_that_lost(world, 0, |height| height == 14 || height == 15).await;
    let tip = world.tips[13].clone();
    keeper.chain.add(tip.block, is_14_certified.then_some(tip.certificate)).await.unwrap();
    (join_above_lost_block(world, None).await, keeper)
}

#[tokio::test]
async fn a_block_that_became_final_through_a_lost_one_can_be_proven() {
    let mut world = three_sets();
    let (joiner, _keeper) = join_one_keeper(&mut world, false).await;
    eventually(async || missing(&joiner) == Some(1)).await;
    assert_serves(&joiner, &world, 1..=14).await;
    let proof = joiner.chain.proof(14).await.expect("the block cannot be proven to a client");
    let mut trust = Trust::new(world.genesis());
    trust.advance(&world.tips[8].handover().unwrap()).unwrap();
    assert_eq!(trust.verify_final(&proof), Ok(world.tips[13].block.header()));
    assert_eq!(joiner.chain.proof(15).await, Err(Absent::NotYet));
}

#[tokio::test]
async fn a_block_below_a_lost_one_gets_its_certificate_from_any_peer_that_has_it() {
    let mut world = three_sets();
    let (joiner, _keeper) = join_one_keeper(&mut world, false).await;
    eventually(async || missing(&joiner) == Some(1)).await;
    let _other = validator_that_lost(&mut world, 1, |height| height < 29 && height != 14).await;
    eventually(async || joiner.chain.proof(14).await.is_ok_and(|it| it.headers.len() == 1)).await;
}

/// No node has ever had the headers of the lost blocks. The first pin is a slip of the hand.
#[tokio::test(flavor = "multi_thread")]
async fn below_lost_headers_a_retired_sets_blocks_are_refused_until_one_is_pinned() {
    let with = async |lost: RangeInclusive<u64>| {
        let (mut world, top) = (three_sets(), lost.start() - 1);
        let [keeper, _others @ ..] =
            one_keeps_the_history(&mut world, |it| lost.contains(&it)).await;
        let joiner = join_above_lost_block(&mut world, None).await;
        for node in [&joiner, &keeper] {
            node.chain.pin(top, world.tips[0].block.digest());
            sleep(Duration::from_secs(3)).await;
            assert_eq!(node.chain.block(top).await, Err(Absent::NotYet));
            eventually(async || missing(node) == Some(15)).await;

            node.chain.pin(top, world.tips[top as usize - 1].block.digest());
            eventually(async || missing(node) == Some(15 - top)).await;
            assert_serves(node, &world, 1..=top).await;
        }
    };
    join_all([15..=15, 14..=15].map(with)).await;
}

#[tokio::test]
async fn a_node_with_a_short_history_keeps_every_header_and_passes_them_on() {
    let mut world = World::new();
    world.grow(1100);
    let short = Options { keep_blocks: Some(3), ..Options::default() };
    let pruned = world.start(0, short);
    pruned.add(&world.tips).await;
    assert!(!pruned.dir.path().join("0000000000.blocks-v1").exists());

    let joiner = world.start(FOLLOWER, Options::default());
    joiner.reaches(1100).await;
    for tip in &world.tips {
        assert_eq!(joiner.chain.header(tip.height()).await.as_ref(), Ok(tip.block.header()));
    }
    assert_eq!(joiner.chain.header(1101).await, Err(Absent::NotYet));
}

#[tokio::test]
async fn a_joiner_fetches_no_old_header_until_that_is_allowed_and_no_old_block_with_them() {
    let mut world = World::new();
    world.grow(100);
    let _source = world.start_full(0).await;
    let joiner = world.start(FOLLOWER, Options::default());
    joiner.reaches(100).await;
    joiner.chain.sync_tip().await.unwrap();
    let size = || fs::metadata(joiner.dir.path().join(FIRST_HEADERS)).unwrap().len();
    let headers = || (size() - (16 << 10)) / world.tips[0].block.header().to_bytes().len() as u64;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(headers(), 1);
    joiner.chain.allow_old_headers();
    eventually(async || headers() == 100).await;
    assert_eq!(missing(&joiner), Some(99));
}

/// The archive of an earlier release has none. In block 20 only the certificate has rotted.
#[tokio::test]
async fn files_of_headers_that_are_absent_or_rotten_are_made_from_the_blocks_without_a_peer() {
    let mut world = three_sets();
    world.grow(300);
    let mut dir = world.start_full(FOLLOWER).await.stop();
    rot(dir.path(), 20);
    let harms: [fn(&Path); 2] = [
        |file| fs::remove_file(file).unwrap(),
        |file| fs::write(file, vec![0xaa; 100_000]).unwrap(),
    ];
    for harm in harms {
        harm(&dir.path().join(FIRST_HEADERS));
        let node = world.start(FOLLOWER, Options { dir: Some(dir), ..Options::default() });
        eventually(async || node.chain.block(1).await.is_ok()).await;
        assert_serves(&node, &world, 1..=19).await;
        assert_serves(&node, &world, 21..=350).await;
        eventually(async || has_sound_headers(node.dir.path())).await;
        dir = node.stop();
    }
}

#[tokio::test]
async fn a_rotten_header_whose_block_was_dropped_is_fetched_again() {
    let mut world = World::new();
    world.grow(30);
    let _source = world.start_full(0).await;
    let node = world.start(FOLLOWER, Options { keep_blocks: Some(3), ..Options::default() });
    eventually(async || node.chain.header(1).await.is_ok()).await;
    let file = node.dir.path().join(FIRST_HEADERS);
    crate::repair::flip(&file, 20_000);
    assert!(!has_sound_headers(node.dir.path()));
    node.chain.allow_backfill(true);
    eventually(async || has_sound_headers(node.dir.path())).await;
}

fn list_of(headers: &[Header]) -> Bytes {
    let counted = |count: usize, bytes: &[u8]| [&(count as u32).to_be_bytes(), bytes].concat();
    let items = headers.iter().map(Wire::to_bytes).flat_map(|it| counted(it.len(), &it));
    counted(headers.len(), &Vec::from_iter(items)).into()
}

/// The liar is a follower, and so is asked first.
#[tokio::test]
async fn false_headers_from_a_peer_are_not_taken() {
    let mut world = World::new();
    let tips = world.grow(20).to_vec();
    let _honest = world.start_full(0).await;
    let liar = world.start(FOLLOWER + 1, Options::default());
    let false_one = Header { timestamp: 1, ..tips[17].block.header().clone() };
    let reply = list_of(&[tips[18].block.header().clone(), false_one]);
    liar.network
        .register(ServiceId::new("headers"), move |_, _, _| std::future::ready(reply.clone()));
    let joiner = world.start(FOLLOWER, via(&[&liar]));
    joiner.reaches(20).await;
    crate::sources::connects_to(&joiner, 2).await;
    assert_eq!(joiner.chain.header(18).await.as_ref(), Ok(tips[17].block.header()));
}

#[tokio::test]
async fn no_old_block_is_withheld_for_a_moment_while_the_set_changes() {
    let mut world = three_sets();
    let node = world.start_full(FOLLOWER).await;
    world.change(Action::Add(testing::candidate(4)));
    world.grow(2);
    for tip in world.tips[50..].chunks(1) {
        node.add(tip).await;
        assert_serves(&node, &world, 1..=tip[0].height()).await;
    }
}

#[tokio::test]
async fn a_range_far_below_the_tip_is_downloaded_without_the_blocks_between() {
    let mut world = three_sets();
    let _source = validator_that_lost(&mut world, 0, |height| height == 7).await;
    let node = world.start(FOLLOWER, Options::default());
    node.reaches(50).await;
    assert_eq!(node.chain.download(10..=12).await, Ok(()));
    assert_eq!(node.chain.download(3..=12).await, Err(Absent::NotYet));
    assert_serves(&node, &world, 3..=6).await;
    let lacking = [3..=6, 3..=12, 3..=50].map(|it| node.chain.highest_lacking(it));
    assert_eq!(join_all(lacking).await, [None, Some(7), Some(49)]);
    assert!(!holds_all(&node, &world).await);
}

#[tokio::test]
async fn a_node_that_has_missed_a_change_of_the_set_serves_its_own_blocks_before_it_is_on_duty() {
    let mut world = three_sets();
    let away = crate::sources::start_without(&mut world, FOLLOWER, |height| height > 5).await;
    let dir = Some(away.stop());
    let _source = world.start_full(0).await;
    let node = world.start(FOLLOWER, Options { dir, ..Options::default() });
    node.reaches(50).await;
    eventually(async || node.chain.block(1).await.is_ok()).await;
    assert_eq!(node.chain.block(6).await, Err(Absent::NotYet));
}

#[tokio::test]
async fn a_node_that_jumps_past_a_change_of_the_set_finds_its_old_transfers_without_the_bulk_lane()
{
    finds_its_old_transfer_after_a_jump(true).await;
}

/// Expected to fail: see `docs/known-issues.md`.
#[tokio::test]
#[should_panic(expected = "the lookup is refused")]
async fn a_node_that_is_cut_off_just_after_a_missed_change_of_the_set_finds_its_old_transfers() {
    finds_its_old_transfer_after_a_jump(false).await;
}

async fn finds_its_old_transfer_after_a_jump(gets_headers: bool) {
    let (mut world, key) = (World::new(), testing::account_key(0));
    let transfer = key.transfer(world.genesis().chain_id(), key.address(), 1, 0);
    world.tips.push(world.committee.extend(Hash([1; 32]), vec![transfer], Vec::new()));
    world.grow(3);
    let away = world.start_full(FOLLOWER).await.stop();
    world.change(Action::Add(testing::candidate(4)));
    world.grow(EPOCH);
    let source = world.start_full(0).await;
    let headers = Vec::from_iter(world.tips.iter().map(|it| it.block.header().clone()));
    source.network.register(ServiceId::new("blocks"), |_, _, _| std::future::pending());
    let (release, released) = tokio::sync::watch::channel(false);
    source.network.register(ServiceId::new("headers"), move |_, lane, mut span: Bytes| {
        let [top, bottom] = [(); 2].map(|()| span.get_u64() as usize);
        let reply = list_of(&Vec::from_iter(headers[bottom - 1..top].iter().rev().cloned()));
        let mut released = released.clone();
        async move {
            drop(released.wait_for(|it| *it && lane != Lane::Bulk).await);
            reply
        }
    });
    let node = world.start(FOLLOWER, Options { dir: Some(away), ..Options::default() });
    node.reaches(world.height()).await;
    let index = TransferIndex::new(node.chain.clone(), node.dir.path().join("index"), 100);
    tokio::spawn(index.clone().run(tokio::runtime::Handle::current()));
    let patience = Duration::from_secs(90);
    index.catch_up(patience).await;
    if !gets_headers {
        let search = index.find(transfer.id(), Duration::from_millis(200)).await;
        return assert_eq!(search, Search::Found(1, 0), "the lookup is refused");
    }
    let turn = tokio::sync::Mutex::new(());
    let mut search = std::pin::pin!(index.find_in_turns(transfer.id(), patience, || turn.lock()));
    assert!(timeout(Duration::from_millis(200), &mut search).await.is_err());
    tokio::select! {
        biased;
        _ = &mut search => panic!("it held its turn while it waited for the headers"),
        _ = turn.lock() => {}
    }
    release.send_replace(true);
    assert_eq!(search.await, Search::Found(1, 0));
}
