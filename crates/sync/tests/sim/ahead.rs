//! Witnesses that are asked for by name, before their keys are known.

use std::time::Duration;

use kestrel_sync::Spoil;
use kestrel_sync::wire::Tag;
use tokio::time::{Instant, sleep, sleep_until};

use crate::chain::Chain;
use crate::world::{Joiner, SECOND, World, config, simulate};

const ROUND_TRIP: Duration = Duration::from_millis(100);
/// From the first sight of a proposal until everyone has its block.
const SPREADING: Duration = Duration::from_millis(80);

fn world(honest: usize) -> World {
    let world = World::new(1, Chain::new(1, 100_000, 8, 0.0));
    (0..honest).for_each(|_| _ = world.honest(ROUND_TRIP));
    world
}

async fn join(world: &World, fill: bool) -> Joiner {
    let joiner = world.join(config(1, fill));
    sleep(SECOND).await;
    joiner
}

/// Makes a block, of which the hosts that are `told` get to hear, and has the joiner execute it.
/// Returns how long its witness took once the block was there.
async fn block(world: &World, joiner: &Joiner, told: impl Fn(usize) -> bool) -> Duration {
    let (head, block) = (joiner.store.head().unwrap(), world.chain.grow(800));
    let (tag, mut keys, ends) = (Tag(block.root.0), block.keys(), Instant::now() + SECOND);
    keys.sort_unstable();
    keys.dedup();
    joiner.syncer.expect_block(Some(tag));
    sleep(SPREADING).await;
    for host in (0..world.net.hosts()).filter(|host| told(*host)) {
        let server = world.net.host(host, |host| host.server.clone()).unwrap();
        server.offer(tag, &head, keys.as_slice().into());
    }
    let arrived = Instant::now();
    let proof = joiner.syncer.witness(tag, &head, &keys, arrived + SECOND).await.unwrap();
    let took = arrived.elapsed();
    assert_eq!(proof, world.chain.store.version(head.root()).unwrap().prove(&keys).unwrap());
    let next = joiner.store.stage(&head, proof.update(&block.changes).unwrap()).unwrap();
    joiner.store.finalize(&next).unwrap();
    sleep_until(ends).await;
    took
}

#[test]
fn it_comes_in_less_than_a_round_trip_and_no_key_is_sent() {
    simulate(async {
        let world = world(4);
        let joiner = join(&world, false).await;
        for _ in 0..3 {
            assert!(block(&world, &joiner, |_| true).await < ROUND_TRIP * 3 / 4);
        }
        let traffic = joiner.syncer.stats().witness;
        assert_eq!((traffic.calls, traffic.sent), (3 * 16, 3 * 16 * 35));
    });
}

#[test]
fn peers_that_never_hear_of_the_block_are_asked_by_key() {
    simulate(async {
        let world = world(4);
        let joiner = join(&world, false).await;
        assert!(block(&world, &joiner, |host| host != 0).await < 4 * ROUND_TRIP);
        for _ in 0..3 {
            assert!(block(&world, &joiner, |_| false).await < 5 * ROUND_TRIP);
        }
    });
}

#[test]
fn one_spoiling_peer_costs_no_block_and_is_then_avoided() {
    for spoil in Spoil::ALL {
        simulate(async {
            let world = world(3);
            world.liar(ROUND_TRIP, &[spoil], 1.0);
            let joiner = join(&world, false).await;
            assert!(block(&world, &joiner, |_| true).await < 4 * ROUND_TRIP, "{spoil:?}");
            for _ in 0..5 {
                assert!(block(&world, &joiner, |_| true).await < ROUND_TRIP, "{spoil:?}");
            }
        });
    }
}

#[test]
fn a_proposal_whose_block_never_comes_is_held_against_nobody() {
    simulate(async {
        let world = world(4);
        let joiner = join(&world, false).await;
        (0..10).for_each(|index| joiner.syncer.expect_block(Some(Tag([index; 32]))));
        sleep(5 * SECOND).await;
        assert_eq!(joiner.syncer.stats().suspect_peers, 0);
        assert!(block(&world, &joiner, |_| true).await < ROUND_TRIP);
    });
}

#[test]
fn ranges_that_the_fill_has_brought_are_not_asked_for() {
    simulate(async {
        let world = world(4);
        let joiner = world.join(config(1, true));
        world.net.host(joiner.host, |host| host.bytes_a_second = 1_000_000);
        let mut calls = Vec::new();
        while !joiner.store.is_complete() {
            let before = joiner.syncer.stats().witness.calls;
            block(&world, &joiner, |_| true).await;
            calls.push(joiner.syncer.stats().witness.calls - before);
        }
        assert!(calls[0] >= 16 && calls.last() < Some(&10), "{calls:?}");
        joiner.audit();
    });
}
