//! A node's own checkpoint, through a lost disk and a wrong clock.

use std::{fs, sync::Arc};

use kestrel_chain::{own_checkpoint, save_own_checkpoint};
use kestrel_ledger::{Checkpoint, Trust, Trusting, unix_ms};
use tempfile::TempDir;

use crate::world::{FOLLOWER, Options, World, eventually};

fn world_with(period_s: Option<u64>) -> World {
    let mut world = World::new();
    if let Some(period_s) = period_s {
        let trusting = Trusting { period_s, since_ms: unix_ms() };
        world.committee = world.committee.clone().with_trusting(trusting);
    }
    world
}

fn only(checkpoint: &Checkpoint) -> Options {
    let dir = Arc::new(TempDir::new().unwrap());
    save_own_checkpoint(dir.path(), checkpoint).unwrap();
    Options { dir: Some(dir), ..Options::default() }
}

#[tokio::test]
async fn a_wiped_node_begins_at_its_own_checkpoint_though_genesis_has_not_expired() {
    for period_s in [Some(86_400), None] {
        let (mut world, mut nodes) = (world_with(period_s), Vec::new());
        world.hand_over(&[0, 1, 2, 3], 4);
        world.grow(1);
        for index in 4..8 {
            nodes.push(world.start_full(index).await);
        }
        let own = || own_checkpoint(&[nodes[0].dir.path().into()], world.genesis());
        eventually(async || own().is_some_and(|it| it.set == *world.committee.set())).await;

        // No founder runs, so only the checkpoint says whom to ask.
        let options = only(&own().unwrap());
        world.start(FOLLOWER, options).reaches(world.height()).await;
    }
}

#[tokio::test]
async fn a_clock_that_was_set_back_does_not_age_a_nodes_own_checkpoint() {
    let mut world = world_with(Some(86_400));
    let in_office_ms = unix_ms() + 365 * 86_400_000;
    let saved = Checkpoint { in_office_ms, ..Trust::new(world.genesis()).checkpoint() };
    world.grow(1);
    let mut nodes = Vec::new();
    for index in 0..4 {
        nodes.push(world.start_full(index).await);
    }
    let options = only(&saved);
    let dir = options.dir.clone().unwrap();
    // It is written last, so its return shows a renewal.
    let file = dir.path().join("checkpoint.json");
    fs::remove_file(&file).unwrap();
    let _node = world.start(FOLLOWER, options);
    eventually(async || file.exists()).await;
    assert_eq!(own_checkpoint(&[dir.path().into()], world.genesis()), Some(saved));
}
