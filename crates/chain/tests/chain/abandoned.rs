//! Nodes with final blocks that the validators have abandoned.

use std::time::Duration;

use futures::{
    FutureExt,
    future::{join_all, select_all},
};
use kestrel_ledger::{Block, Header, Tip};
use kestrel_net::ServiceId;
use kestrel_safety::LEASE;
use tokio::time::{sleep, timeout};

use crate::world::{FOLLOWER, Node, Options, World, eventually};

/// The height to which the validators have gone back.
const KEPT: usize = 3;

/// Three of the four validators, once they are current.
async fn restored(world: &mut World) -> Vec<Node> {
    let mut validators = Vec::new();
    for index in 0..3 {
        validators.push(world.start_founder(index).await);
        validators[index].add(&world.tips[..KEPT]).await;
    }
    eventually(async || validators.iter().all(|node| node.chain.is_current())).await;
    validators
}

/// Keeps the validators from taking this node's blocks back.
fn hiding_its_head(node: Node) -> Node {
    node.network.register(ServiceId::new("head"), |_, _, _| std::future::pending());
    node
}

/// The first block of the new history.
fn rival(world: &mut World) -> [Tip; 1] {
    let Tip { block, set, .. } = world.tips[KEPT].clone();
    let header = Header { timestamp: 1, ..block.header().clone() };
    [world.certify(Block::seal(header, Vec::new()), &set)]
}

async fn stays_out(node: &Node, patience: Duration) {
    let caught_up = timeout(patience, node.chain.caught_up()).await;
    assert!(caught_up.is_err(), "it is current on an abandoned block");
}

fn world_of(blocks: u64) -> World {
    let mut world = World::new();
    world.grow(blocks);
    world
}

#[tokio::test]
async fn a_follower_is_not_current_on_blocks_that_the_validators_have_abandoned() {
    is_not_current_on_abandoned_blocks(FOLLOWER).await;
}

#[tokio::test]
async fn a_member_is_not_current_on_blocks_that_the_others_have_abandoned() {
    is_not_current_on_abandoned_blocks(3).await;
}

async fn is_not_current_on_abandoned_blocks(stale: usize) {
    let mut world = world_of(4);
    let dir = Some(world.start_full(stale).await.stop());
    let validators = restored(&mut world).await;
    let node = hiding_its_head(world.start(stale, Options { dir, ..Options::default() }));
    stays_out(&node, if stale == FOLLOWER { LEASE } else { 10 * LEASE }).await;
    if stale != FOLLOWER {
        // It cannot tell this from a halt in which it alone has the newest certificate.
        timeout(10 * LEASE, node.chain.may_vote()).await.unwrap();
    }

    join_all(validators.iter().map(|node| node.add(&world.tips[KEPT..]))).await;
    eventually(async || node.chain.is_current()).await;
}

#[tokio::test]
async fn a_follower_is_not_current_on_an_abandoned_handover() {
    let mut world = world_of(4);
    world.hand_over(&[3], 1);
    assert!(world.tips.last().unwrap().handover().is_some());
    let dir = Some(world.start_full(FOLLOWER).await.stop());
    let _validators = restored(&mut world).await;
    let node = world.start(FOLLOWER, Options { dir, ..Options::default() });
    stays_out(&hiding_its_head(node), LEASE).await;
}

#[tokio::test]
async fn a_follower_that_gets_more_abandoned_blocks_does_not_become_current() {
    let mut world = world_of(6);
    let earlier = world.start_founder(FOLLOWER).await;
    earlier.add(&world.tips[..=KEPT]).await;
    let options = Options { dir: Some(earlier.stop()), ..Options::default() };
    let _validators = restored(&mut world).await;
    let node = hiding_its_head(world.start(FOLLOWER, options));
    node.add(&world.tips[KEPT..]).await;
    stays_out(&node, LEASE).await;
}

/// Whether a follower that is current stays so when it is given the abandoned tip.
async fn stays_current_at(tip: u64) -> bool {
    let mut world = world_of(tip);
    let _validators = restored(&mut world).await;
    // On a busy machine, a lease may happen to end just then.
    for index in FOLLOWER..FOLLOWER + 5 {
        let node = hiding_its_head(world.start(index, Options::default()));
        eventually(async || node.chain.is_current()).await;
        node.add(&world.tips[tip as usize - 1..]).await;
        if node.chain.is_current() {
            return true;
        }
    }
    false
}

#[tokio::test]
async fn a_follower_is_no_longer_current_once_it_gets_an_abandoned_block_far_ahead() {
    assert!(!stays_current_at(14).await);
}

/// Expected to fail: see `docs/known-issues.md`.
#[tokio::test]
#[should_panic(expected = "it is current on an abandoned block")]
async fn a_follower_is_no_longer_current_once_it_gets_an_abandoned_block_just_ahead() {
    assert!(!stays_current_at(13).await, "it is current on an abandoned block");
}

#[tokio::test]
async fn a_follower_does_not_become_current_when_the_new_chain_reaches_its_height() {
    let mut world = world_of(4);
    let dir = Some(world.start_full(FOLLOWER).await.stop());
    let validators = restored(&mut world).await;
    let node = hiding_its_head(world.start(FOLLOWER, Options { dir, ..Options::default() }));
    // Only its first poll asks the validators themselves.
    sleep(Duration::from_secs(1)).await;
    let rival = rival(&mut world);
    join_all(validators.iter().map(|node| node.add(&rival))).await;
    stays_out(&node, LEASE).await;
    eventually(async || node.chain.halted().now_or_never().is_some()).await;
}

#[tokio::test]
async fn a_follower_that_was_cut_off_is_not_current_on_another_block_at_its_height() {
    let mut world = world_of(4);
    let validators = restored(&mut world).await;
    let abandoned = &world.tips[KEPT..];
    join_all(validators.iter().map(|node| node.add(abandoned))).await;
    let node = hiding_its_head(world.start_full(FOLLOWER).await);
    eventually(async || node.chain.is_current()).await;
    let addresses = Vec::from_iter(validators.into_iter().map(|it| it.network.address().clone()));
    for (index, address) in addresses.iter().enumerate() {
        world.reserve(index, address).await;
    }
    eventually(async || !node.chain.is_current()).await;

    // No poll may find them below its tip, so they get their blocks under another key and address.
    let rival = rival(&mut world);
    let history = [&world.tips[..KEPT], &rival].concat();
    let mut dirs = Vec::new();
    for index in FOLLOWER + 1..FOLLOWER + 4 {
        let node = world.start_founder(index).await;
        node.add(&history).await;
        dirs.push(Some(node.stop()));
    }
    let start = |(index, dir)| world.start(index, Options { dir, ..Options::default() });
    let _validators = Vec::from_iter(dirs.into_iter().enumerate().map(start));
    let has_halted = || node.chain.halted().now_or_never().is_some();
    eventually(async || has_halted() || node.chain.is_current()).await;
    assert!(has_halted(), "it is current on an abandoned block");
}

/// Expected to fail: see `docs/known-issues.md`.
#[tokio::test]
#[should_panic(expected = "a restored validator has halted")]
async fn validators_outlast_a_member_with_blocks_that_they_have_abandoned() {
    let mut world = world_of(5);
    let member = world.start_full(3).await;
    let (address, dir) = (member.network.address().clone(), Some(member.stop()));
    world.reserve(3, &address).await;
    let validators = restored(&mut world).await;
    let rival = rival(&mut world);
    join_all(validators.iter().map(|node| node.add(&rival))).await;
    let _member = world.start(3, Options { dir, ..Options::default() });
    let halts = validators.iter().map(|node| Box::pin(node.chain.halted()));
    let halted = timeout(Duration::from_secs(90), select_all(halts)).await;
    assert!(halted.is_err(), "a restored validator has halted");
}
