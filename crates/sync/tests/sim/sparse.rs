//! Fills whose peers are all incomplete, and hold scattered accounts.

use kestrel_store::{Config, MemoryDisk, Store};
use kestrel_sync::Syncer;
use kestrel_trie::Key;
use tokio::time::{sleep, timeout};

use crate::chain::{self, Block, Chain};
use crate::world::{Joiner, SECOND, World, config, millis, server_config, simulate};

/// Adds a peer that holds the paths of `keys` under the tip, and nothing else.
fn peer_with(world: &World, keys: impl Iterator<Item = Key>, delay_ms: u64) {
    let (head, store) = (world.chain.store.head().unwrap(), chain::open(MemoryDisk::new(), 4));
    store.jump(head.height(), head.root()).unwrap();
    store.import(&[head.prove(&Vec::from_iter(keys)).unwrap()]).unwrap();
    world.serve(&store, millis(delay_ms), server_config());
}

fn join(world: &World) -> Joiner {
    let joiner = world.join(config(7, true));
    joiner.syncer.release_fill();
    joiner
}

/// How many holes hide some of `keys`.
fn lacking(joiner: &Joiner, keys: &[Key]) -> usize {
    joiner.store.head().unwrap().holes(keys).unwrap().len()
}

#[test]
fn a_fill_with_only_sparse_peers_fetches_no_more_than_the_state() {
    simulate(async {
        let leaves = 50_000;
        let world = World::new(2, Chain::new(2, leaves, 8, 0.0));
        let tenth = Vec::from_iter(world.chain.keys().into_iter().step_by(10));
        (0..4).for_each(|_| peer_with(&world, tenth.iter().copied(), 10));
        let joiner = join(&world);
        sleep(600 * SECOND).await;
        let (held, fill) = (joiner.store.progress(), joiner.syncer.stats().fill);
        let (received, most) = (fill.received, 40 * leaves as u64 + 1_000_000);
        assert!(received <= most, "{received} bytes for {held}, more than the whole state");
        assert!(fill.sent <= most, "{} bytes of requests", fill.sent);
        assert_eq!(lacking(&joiner, &tenth), 0);
    });
}

/// No chunk can be completed, so the sweep has to get past those at which it begins.
#[test]
fn a_sweep_that_completes_no_chunk_still_comes_round_to_each() {
    simulate(async {
        let world = World::new(2, Chain::new(2, 50_000, 8, 0.0));
        let keys = world.chain.keys();
        (0..4).for_each(|_| peer_with(&world, keys.iter().copied().step_by(100), 10));
        let joiner = join(&world);
        sleep(100 * SECOND).await;
        let more = Vec::from_iter(keys.into_iter().skip(1).step_by(100));
        peer_with(&world, more.iter().copied(), 10);
        sleep(200 * SECOND).await;
        assert_eq!(lacking(&joiner, &more), 0, "the new peer's accounts were not all fetched");
    });
}

/// No two of them have an account in common, and none has a whole cell.
#[test]
fn sparse_peers_that_hold_the_state_between_them_are_enough_to_complete() {
    simulate(async {
        let world = World::new(2, Chain::new(2, 50_000, 8, 0.0));
        for (peer, delay_ms) in [10, 50, 100, 150].into_iter().enumerate() {
            peer_with(&world, world.chain.keys().into_iter().skip(peer).step_by(4), delay_ms);
        }
        let joiner = join(&world);
        timeout(600 * SECOND, joiner.syncer.completed()).await.unwrap();
        joiner.audit();
    });
}

/// The others are nearer, and say of that account that they lack it.
#[test]
fn the_one_peer_that_holds_the_last_account_is_found() {
    simulate(async {
        let world = World::new(2, Chain::new(2, 50_000, 8, 0.0));
        let keys = world.chain.keys();
        (0..6).for_each(|_| peer_with(&world, keys[1..].iter().copied(), 10));
        peer_with(&world, keys[..1].iter().copied(), 150);
        let joiner = join(&world);
        timeout(120 * SECOND, joiner.syncer.completed()).await.unwrap();
        joiner.audit();
    });
}

/// One peer has most of the state, but not what the last block changed. The other has only that.
#[test]
fn a_repair_does_not_fetch_whole_chunks_from_a_peer_that_lacks_some_changes() {
    simulate(async {
        let world = World::new(2, Chain::new(2, 200_000, 8, 0.0));
        let full = world.honest(millis(50));
        let node = join(&world);
        node.syncer.completed().await;
        let blocks: Vec<Block> = (0..5).map(|_| world.chain.grow(200)).collect();
        let mut last = blocks[4].keys();
        last.sort_unstable();
        let others = world.chain.keys().into_iter().filter(|key| last.binary_search(key).is_err());
        peer_with(&world, others, 10);
        peer_with(&world, last.into_iter(), 50);
        world.net.host(full, |host| host.cut_off = true);
        let before = node.syncer.stats().fill.received;
        node.step().await.unwrap();
        timeout(600 * SECOND, node.syncer.completed()).await.unwrap();
        let received = node.syncer.stats().fill.received - before;
        assert!(received < 1_000_000, "{received} bytes for a thousand changes");
        node.audit();
    });
}

/// No peer can tell it the size of the state, and its own store cannot until it has opened.
#[test]
fn a_repair_that_begins_while_the_store_opens_does_not_take_the_state_for_a_small_one() {
    simulate(async {
        let world = World::new(2, Chain::new(2, 1_000_000, 8, 0.0));
        let blocks: Vec<Block> = (0..5).map(|_| world.chain.grow(6000)).collect();
        peer_with(&world, blocks.iter().flat_map(Block::keys), 10);
        let (disk, tip) = (world.chain.first_state(), world.chain.tip());
        let (store, opening) = Store::begin_open(disk, Config::default()).unwrap();
        store.jump(tip.height, tip.root).unwrap();
        let link = world.net.link(world.net.hosts());
        let syncer = Syncer::spawn(store.clone(), link, config(7, true)).unwrap();
        syncer.release_fill();
        sleep(5 * SECOND).await;
        opening.finish().unwrap();
        timeout(600 * SECOND, syncer.completed()).await.unwrap();
        let received = syncer.stats().fill.received;
        assert!(store.is_complete() && received < 2_000_000, "{received} bytes for 30,000 changes");
    });
}

/// A third of the accounts come from a sparse peer, and then the rest from a complete one. Returns the bytes
/// received, and the least that would do: a proof of that third, and the other accounts.
fn fill_from_a_sparse_peer_and_then_a_complete_one(leaves: usize) -> (u64, u64) {
    simulate(async {
        let world = World::new(2, Chain::new(2, leaves, 8, 0.0));
        let (head, keys) = (world.chain.store.head().unwrap(), world.chain.keys());
        let third = Vec::from_iter(keys.iter().copied().step_by(3));
        peer_with(&world, third.iter().copied(), 10);
        let joiner = join(&world);
        sleep(100 * SECOND).await;
        world.honest(millis(50));
        timeout(60 * SECOND, joiner.syncer.completed()).await.unwrap();
        let size = |keys: &[Key]| head.prove(keys).unwrap().encode().len() as u64;
        (joiner.syncer.stats().fill.received, size(&third) + size(&keys) * 2 / 3)
    })
}

#[test]
fn what_came_from_sparse_peers_is_not_fetched_again_from_a_complete_one() {
    let (received, _) = fill_from_a_sparse_peer_and_then_a_complete_one(50_000);
    assert!(received <= 40 * 50_000 + 1_000_000, "{received}, more than the whole state");
}

#[test]
fn scattered_accounts_cost_only_the_hashes_that_prove_them() {
    let (received, least) = fill_from_a_sparse_peer_and_then_a_complete_one(100_000);
    assert!(received <= least * 104 / 100, "{received}, where {least} would do");
}

/// A known issue. Those hashes grow with the state, and the megabyte that is to spare does not.
#[test]
#[should_panic(expected = "more than the whole state")]
fn the_hashes_that_prove_scattered_accounts_fit_within_the_size_of_the_state() {
    let (received, _) = fill_from_a_sparse_peer_and_then_a_complete_one(100_000);
    assert!(received <= 40 * 100_000 + 1_000_000, "{received}, more than the whole state");
}

#[test]
fn a_fill_does_not_take_scattered_accounts_while_a_complete_peer_restarts() {
    simulate(async {
        let world = World::new(2, Chain::new(2, 200_000, 8, 0.0));
        for peer in 0..3 {
            peer_with(&world, world.chain.keys().into_iter().skip(peer).step_by(20), 10);
        }
        let joiner = join(&world);
        sleep(25 * SECOND).await;
        let received = joiner.syncer.stats().fill.received;
        assert!(received < 300_000, "{received} bytes for {}", joiner.store.progress());
    });
}

/// Each lacks another account in nearly every part of the keys, and says so.
#[test]
fn peers_that_lack_only_a_few_accounts_are_not_waited_out() {
    simulate(async {
        let world = World::new(2, Chain::new(2, 50_000, 8, 0.0));
        for peer in 0..2 {
            let keys = world.chain.keys().into_iter().enumerate();
            peer_with(&world, keys.filter(|(at, _)| at % 100 != peer).map(|(_, key)| key), 10);
        }
        let joiner = join(&world);
        timeout(25 * SECOND, joiner.syncer.completed()).await.unwrap();
        joiner.audit();
    });
}
