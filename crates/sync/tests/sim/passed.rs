//! Blocks that a node does not execute: voting on their children, and moving the head over them.

use std::time::Duration;

use kestrel_sync::Priority;
use kestrel_trie::{Key, Paths, Update};
use tokio::time::{Instant, sleep, timeout};

use crate::chain::{self, Block, Chain};
use crate::world::{Joiner, SECOND, World, config, millis, simulate};

fn world(leaves: usize, ground: f64) -> World {
    let world = World::new(1, Chain::new(1, leaves, 8, ground));
    (0..3).for_each(|_| _ = world.honest(millis(100)));
    world
}

pub fn sorted(block: &Block) -> Vec<Key> {
    let mut keys = block.keys();
    keys.sort_unstable();
    keys.dedup();
    keys
}

fn received(node: &Joiner) -> u64 {
    node.syncer.stats().witness.received
}

async fn read_ahead(node: &Joiner, block: &Block) {
    node.syncer.read_ahead(&node.store.head().unwrap(), block.keys(), Instant::now() + SECOND).await
}

async fn witness_on(node: &Joiner, parent: &Block, block: &Block) -> Paths {
    node.syncer.pass_over(parent.height, parent.root, || sorted(parent));
    let (bare, deadline) = (node.store.bare(parent.height, parent.root), Instant::now() + SECOND);
    node.syncer.witness(&bare, block.keys(), deadline, |_| {}).await.unwrap()
}

#[test]
fn the_child_of_unexecuted_blocks_takes_one_round_trip_for_what_they_changed() {
    for passed in [1, 2] {
        simulate(async {
            let world = world(500_000, 0.0);
            let joiner = world.join(config(1, false));
            let blocks = Vec::from_iter((0..=passed).map(|_| world.chain.grow(200)));
            let [earlier @ .., parent, block] = &blocks[..] else { unreachable!() };
            read_ahead(&joiner, block).await;
            earlier
                .iter()
                .for_each(|it| joiner.syncer.pass_over(it.height, it.root, || sorted(it)));
            let (whole, began) = (received(&joiner), Instant::now());
            let paths = witness_on(&joiner, parent, block).await;
            assert_eq!(paths.update(&block.changes).unwrap().after().hash(), block.root);
            assert!(began.elapsed() < millis(150) && received(&joiner) - whole < whole / 4);
        });
    }
}

#[test]
fn keys_that_are_ground_or_recur_are_right_after_an_unexecuted_block() {
    simulate(async {
        let world = world(300, 1.0);
        let joiner = world.join(config(1, false));
        for _ in 0..20 {
            let [parent, block] = [(); 2].map(|()| world.chain.grow(300));
            read_ahead(&joiner, &block).await;
            let paths = witness_on(&joiner, &parent, &block).await;
            assert_eq!(paths.update(&block.changes).unwrap().after().hash(), block.root);
            joiner.store.jump(block.height, block.root).unwrap();
        }
        assert_eq!(joiner.syncer.stats().suspect_peers, 0);
    });
}

#[test]
fn a_child_stops_waiting_for_peers_once_its_parent_is_executed_here() {
    simulate(async {
        let world = world(20_000, 0.0);
        let joiner = world.join(config(1, false));
        let [parent, block] = [(); 2].map(|()| world.chain.grow(500));
        tokio::join!(read_ahead(&joiner, &parent), read_ahead(&joiner, &block));
        let execute = async {
            sleep(millis(10)).await;
            joiner.execute(&parent).await.unwrap();
        };
        let child = timeout(millis(20), witness_on(&joiner, &parent, &block));
        let paths = tokio::join!(child, execute).0.expect("it waited for a peer");
        assert_eq!(paths.update(&block.changes).unwrap().after().hash(), block.root);
    });
}

async fn skip(node: &Joiner, block: &Block) {
    let child = node.store.bare(block.height, block.root);
    let changes = node.syncer.changes(&child, sorted(block), Instant::now() + 2 * SECOND);
    let (paths, _skipping) = changes.await.unwrap();
    let held = node.store.progress();
    node.store.jump_with(block.height, block.root, paths).unwrap();
    assert!(node.store.progress() >= held, "a skip lost what was held");
    chain::maintain(&node.store);
}

/// They are answered just before a skip, during it, and just after.
#[test]
fn the_paths_of_queries_are_kept_whenever_a_skip_comes() {
    simulate(async {
        let world = world(200_000, 0.0);
        let joiner = world.join(config(1, false));
        let asked = Vec::from_iter((0..200).map(|_| world.chain.random_key()));
        let queries = asked.iter().zip(0..).map(async |(key, index)| {
            sleep(millis(20 * index)).await;
            joiner.query(*key).await.unwrap();
        });
        let skips = async {
            for _ in 0..8 {
                sleep(millis(700)).await;
                skip(&joiner, &world.chain.grow(2000)).await;
            }
        };
        tokio::join!(futures::future::join_all(queries), skips);
        sleep(2 * SECOND).await;
        let head = joiner.store.head().unwrap();
        let mut asked = asked;
        asked.sort_unstable();
        let lost = head.holes(&asked).unwrap().iter().map(|hole| hole.keys.len()).sum::<usize>();
        assert_eq!(lost, 0);
    });
}

#[test]
fn a_skipped_block_costs_only_the_part_that_is_held_and_all_of_that_still_counts() {
    simulate(async {
        let world = world(200_000, 0.0);
        let joiner = world.join(config(1, false));
        skip(&joiner, &world.chain.grow(2000)).await;
        assert_eq!(received(&joiner), 0);

        let held = Vec::from_iter(world.chain.keys().into_iter().filter(|key| key.0[0] < 16));
        joiner.store.import(&[world.chain.store.head().unwrap().prove(&held).unwrap()]).unwrap();
        let progress = joiner.store.progress();
        for _ in 0..3 {
            skip(&joiner, &world.chain.grow(2000)).await;
        }
        assert!(progress >= 1.0 / 16.0 && joiner.store.progress() >= progress);
        let (head, skipped) = (joiner.store.head().unwrap(), received(&joiner));
        let found = head.prove(&held).unwrap();
        assert!(held.iter().all(|key| found.get(key) == world.chain.get(key, head.height())));

        joiner.execute(&world.chain.grow(2000)).await.unwrap();
        assert!(skipped / 3 < (received(&joiner) - skipped) / 8);
    });
}

/// The time and the bytes that a fill takes beside a block a second.
fn fill_beside(skips: bool, leaves: usize, keys: usize, rate: u32, delay: u64) -> (Duration, u64) {
    simulate(async {
        let world = World::new(1, Chain::new(1, leaves, 20, 0.0));
        (0..3).for_each(|_| _ = world.honest(millis(delay)));
        let (joiner, began) = (world.join(config(1, true)), Instant::now());
        world.net.host(joiner.host, |host| host.bytes_a_second = rate);
        joiner.syncer.release_fill();
        while !joiner.store.is_complete() {
            assert!(began.elapsed() < 200 * SECOND, "the fill never ends");
            let (block, next) = (world.chain.grow(keys), sleep(SECOND));
            if skips && joiner.store.progress() < 0.5 {
                skip(&joiner, &block).await;
            } else {
                while joiner.execute(&block).await.is_err() {}
            }
            next.await;
        }
        joiner.audit();
        (began.elapsed(), joiner.syncer.stats().fill.received)
    })
}

#[test]
fn a_fill_beside_skipped_blocks_fetches_nothing_twice() {
    let [executing, skipping] =
        [false, true].map(|it| fill_beside(it, 200_000, 400, 1_000_000, 300));
    assert!(skipping.1 < executing.1 * 21 / 20, "{skipping:?} against {executing:?}");
    assert!(skipping.0 < executing.0 * 5 / 4, "{skipping:?} against {executing:?}");
}

#[test]
fn what_queries_fetch_during_a_skip_is_not_first_counted_and_then_lost() {
    simulate(async {
        let world = world(50_000, 0.0);
        let joiner = world.join(config(1, false));
        let (asker, chain) = (joiner.clone(), world.chain.clone());
        tokio::spawn(async move {
            loop {
                let (asker, key) = (asker.clone(), chain.random_key());
                tokio::spawn(async move { asker.query(key).await });
                sleep(millis(20)).await;
            }
        });
        for _ in 0..20 {
            sleep(millis(930)).await;
            skip(&joiner, &world.chain.grow(500)).await;
        }
        assert!(joiner.store.progress() > 0.0);
    });
}

#[test]
fn nor_is_older_state_that_a_top_of_the_fill_makes_count_again() {
    simulate(async {
        let world = world(50_000, 0.0);
        let (disk, missed) = (world.chain.first_state(), world.chain.grow(100));
        let joiner = world.start(world.net.hosts(), disk, config(1, true));
        joiner.store.jump(missed.height, missed.root).unwrap();
        joiner.syncer.release_fill();
        while joiner.syncer.stats().fill.sent == 0 {
            sleep(millis(1)).await;
        }
        let block = world.chain.grow(100);
        let child = joiner.store.bare(block.height, block.root);
        let changes = joiner.syncer.changes(&child, sorted(&block), Instant::now() + SECOND);
        assert_eq!(joiner.syncer.stats().fill.received, 0);
        let (paths, skipping) = changes.await.unwrap();
        sleep(SECOND).await;
        assert!(joiner.syncer.stats().fill.received > 0, "the top has not come");
        let held = joiner.store.progress();
        joiner.store.jump_with(block.height, block.root, paths).unwrap();
        let left = joiner.store.progress();
        assert!(left >= held, "it went from {held} to {left}");

        drop(skipping);
        sleep(millis(10)).await;
        assert!(joiner.store.progress() > left, "the top was not stored after the skip");
    });
}

#[test]
fn nor_is_what_the_log_of_paths_has() {
    simulate(async {
        let world = world(50_000, 0.0);
        let joiner = world.join(config(1, false));
        joiner.execute(&world.chain.grow(4000)).await.unwrap();
        assert!(joiner.store.is_logging_paths());
        let block = world.chain.grow(4000);
        let maintain = async {
            sleep(millis(50)).await;
            (0..1000).for_each(|_| chain::maintain(&joiner.store));
        };
        tokio::join!(skip(&joiner, &block), maintain);
        (0..1000).for_each(|_| chain::maintain(&joiner.store));
        assert!(!joiner.store.is_logging_paths());
    });
}

#[test]
fn logged_paths_that_no_skipped_block_has_changed_are_not_fetched_again() {
    simulate(async {
        let world = world(200_000, 0.0);
        let (joiner, first) = (world.join(config(1, false)), world.chain.grow(2000));
        joiner.execute(&first).await.unwrap();
        assert!(joiner.syncer.cost_of_a_skip(Duration::ZERO).unwrap() > 0.99);
        skip(&joiner, &world.chain.grow(2000)).await;
        assert!(joiner.syncer.cost_of_a_skip(60 * SECOND).unwrap() < 0.1);
        assert_eq!(joiner.store.head().unwrap().holes(&first.keys()).unwrap().len(), 0);
        assert!(joiner.store.progress() <= joiner.store.held_map(0).unwrap()[0]);
    });
}

#[test]
fn what_is_held_beside_logged_paths_is_still_reported_after_a_skip_and_is_there_once_they_are_folded()
 {
    simulate(async {
        let world = world(200_000, 0.0);
        let joiner = world.join(config(1, false));
        let mut held = Vec::new();
        for keys in [500, 500, 500, 1100] {
            let block = world.chain.grow(keys);
            joiner.execute(&block).await.unwrap();
            held.extend(block.keys().into_iter().filter(|_| keys < 1000));
        }
        assert!(joiner.store.is_logging_paths());
        // The fill makes up for what the log hides.
        let first = Vec::from_iter(world.chain.keys().into_iter().filter(|key| key.0[0] < 16));
        for step in [2, 1] {
            let keys = Vec::from_iter(first.iter().copied().step_by(step));
            let paths = world.chain.store.head().unwrap().prove(&keys).unwrap();
            joiner.store.import(&[paths]).unwrap();
            skip(&joiner, &world.chain.grow(usize::from(step == 2))).await;
        }
        held.retain(|key| joiner.store.head().unwrap().holes(&[*key]).unwrap().is_empty());
        assert!(!held.is_empty());
        skip(&joiner, &world.chain.grow(2000)).await;
        while joiner.store.fold().unwrap() {}
        assert_eq!(joiner.store.head().unwrap().holes(&held).unwrap(), []);
    });
}

#[test]
fn what_was_read_ahead_for_a_skipped_block_leaves_the_memory() {
    simulate(async {
        let world = world(20_000, 0.0);
        let joiner = world.join(config(1, false));
        let (head, block) = (joiner.store.head().unwrap(), world.chain.grow(500));
        read_ahead(&joiner, &block).await;
        assert_eq!(joiner.syncer.not_in_memory(&head, &sorted(&block)), []);
        skip(&joiner, &block).await;
        assert_eq!(joiner.syncer.not_in_memory(&head, &sorted(&block)), sorted(&block));
    });
}

#[test]
fn many_small_blocks_give_more_of_the_top_than_two() {
    simulate(async {
        let world = world(400_000, 0.0);
        let (joiner, mut sizes) = (world.join(config(1, false)), Vec::new());
        for _ in 0..10 {
            let before = received(&joiner);
            joiner.execute(&world.chain.grow(1100)).await.unwrap();
            sizes.push(received(&joiner) - before);
        }
        assert!(joiner.store.is_logging_paths() && sizes[9] < sizes[2] * 17 / 20, "{sizes:?}");
    });
}

#[test]
fn a_filling_node_keeps_the_paths_of_two_blocks_and_those_give_the_top() {
    simulate(async {
        let world = world(200_000, 0.0);
        let joiner = world.join(config(1, false));
        let (mut version, mut sizes) = (joiner.store.head().unwrap(), Vec::new());
        let blocks = [(); 4].map(|()| world.chain.grow(1000));
        for block in &blocks {
            let (before, keys, deadline) =
                (received(&joiner), block.keys(), Instant::now() + SECOND);
            let paths = joiner.syncer.load(&version, &keys, Priority::Witness, deadline).await;
            joiner
                .syncer
                .stage(&version, Update::new(paths.unwrap(), &block.changes).unwrap())
                .unwrap();
            version = joiner.store.bare(block.height, block.root);
            sizes.push(received(&joiner) - before);
        }
        assert!(sizes[3] < sizes[0] * 19 / 20, "{sizes:?}");
        let is_kept = |block| joiner.syncer.not_in_memory(&version, &sorted(block)).len() < 100;
        assert_eq!(blocks.each_ref().map(is_kept), [false, false, true, true]);
    });
}
