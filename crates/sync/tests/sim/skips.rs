//! A node that executes, skips and votes past blocks at random, beside its fill, queries, liars, forks and restarts.
//! `KESTREL_SEEDS` and `KESTREL_SEED` work as in `seeds`.

use kestrel_sync::Spoil;
use kestrel_trie::{Key, Leaf, Value};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::chain::{self, Block, Chain};
use crate::passed::sorted;
use crate::seeds::setting;
use crate::world::{Joiner, SECOND, World, config, millis, simulate};

/// As a node does, it executes a block that nobody helps it to skip.
async fn pass(node: &Joiner, block: &Block, skips: bool) {
    let child = node.store.bare(block.height, block.root);
    if skips
        && let Ok((paths, _skipping)) =
            node.syncer.changes(&child, sorted(block), Instant::now() + 2 * SECOND).await
    {
        let held = node.store.progress();
        node.store.jump_with(block.height, block.root, paths).unwrap();
        return assert!(node.store.progress() >= held, "a skip lost what was held");
    }
    while node.execute(block).await.is_err() {}
}

/// Executes `child` and a rival of it from the root of their `parent` alone, and then passes that.
async fn vote_past(node: &Joiner, parent: &Block, child: &Block, skips: bool) {
    node.syncer
        .read_ahead(&node.store.head().unwrap(), child.keys(), Instant::now() + SECOND)
        .await;
    node.syncer.pass_over(parent.height, parent.root, || sorted(parent));
    let spoil = |leaf: &Leaf| Leaf { value: Value::new(&[0]).unwrap(), ..*leaf };
    let rival = Vec::from_iter(child.changes.iter().step_by(2).map(spoil));
    let (bare, mut staged) = (node.store.bare(parent.height, parent.root), Vec::new());
    for changes in [&rival[..], &child.changes] {
        let keys = Vec::from_iter(changes.iter().map(|leaf| leaf.key));
        let paths = loop {
            let load =
                node.syncer.witness(&bare, keys.clone(), Instant::now() + 2 * SECOND, |_| {});
            if let Ok(paths) = load.await {
                break paths;
            }
        };
        staged.push(node.syncer.stage(&bare, paths.update(changes).unwrap()).unwrap());
    }
    assert_eq!(staged[1].root(), child.root, "a joiner computed a wrong root");
    pass(node, parent, skips).await;
    let held = node.store.progress();
    node.store.finalize(&staged[1]).unwrap();
    assert!(node.store.progress() >= held, "a block lost what was held");
}

/// Queries and upkeep, until the result is dropped.
fn background(node: &Joiner, keys: Vec<Key>) -> JoinSet<()> {
    let (node, mut tasks) = (node.clone(), JoinSet::new());
    node.syncer.release_fill();
    tasks.spawn(async move {
        for key in keys.into_iter().cycle() {
            let _ = node.query(key).await;
            chain::maintain(&node.store);
            sleep(millis(30)).await;
        }
    });
    tasks
}

async fn run(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let world = World::new(seed, Chain::new(seed, rng.random_range(300..60_000), 8, 0.3));
    (0..2).for_each(|_| _ = world.honest(millis(rng.random_range(10..200))));
    world.liar(millis(10), &Spoil::ALL, rng.random());
    let (mut node, asked) = (world.join(config(seed, rng.random())), world.chain.keys());
    world.net.host(node.host, |host| host.bytes_a_second = rng.random_range(1..8) * 500_000);
    let (mut tasks, mut held) = (background(&node, asked.clone()), 0.0);
    for step in 0..200 {
        let is_last_phase = step >= 12;
        if is_last_phase && node.store.is_complete() {
            return node.audit();
        }
        if step == 12 || (!is_last_phase && rng.random_ratio(1, 6)) {
            tasks.shutdown().await;
            node.store.flush().unwrap();
            let (disk, fills) = (node.disk.after_power_loss(seed), is_last_phase || rng.random());
            node = world.start(node.host, disk, config(rng.random(), fills));
            tasks = background(&node, asked.clone());
        }
        let sizes = if is_last_phase { &[20, 200][..] } else { &[0, 3, 200, 1300] };
        let mut grow = || world.chain.grow(*sizes.choose(&mut rng).unwrap());
        let (block, child) = (grow(), (step % 3 == 0).then(grow));
        match child {
            Some(child) => vote_past(&node, &block, &child, rng.random()).await,
            None => pass(&node, &block, rng.random()).await,
        }
        sleep(millis(rng.random_range(0..1000))).await;
        let before = std::mem::replace(&mut held, node.store.progress());
        assert!(held >= before, "it went from {before} to {held} in step {step}");
        tasks.try_join_next().into_iter().for_each(Result::unwrap);
    }
    panic!("the fill never ends");
}

#[test]
fn a_node_that_skips_at_random_loses_nothing_and_completes() {
    let all = 0..setting("KESTREL_SEEDS").unwrap_or(12);
    let seeds = setting("KESTREL_SEED").map_or(all, |seed| seed..seed + 1);
    let fails = |&seed: &u64| std::panic::catch_unwind(|| simulate(run(seed))).is_err();
    let failed = Vec::from_iter(seeds.filter(fails));
    assert!(failed.is_empty(), "replay with KESTREL_SEED: {failed:?}");
}
