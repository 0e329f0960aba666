//! Behind a backlog that never ends, blocks fit the quorum, and nobody else.

use std::sync::atomic::Ordering::SeqCst;

use kestrel_consensus::adversary::{Behaviour, Plan};

use crate::network::Network;

/// Three quick leaders fill every block. The fourth validator finishes only small ones, and one of the three asks for those.
#[tokio::test]
async fn blocks_do_not_shrink_for_a_slow_joiner_whose_vote_is_not_needed() {
    const FULL: usize = 4000;
    let mut network = Network::new(4, 0, 1000);
    network.block_time = crate::UNHURRIED;
    (0..3).for_each(|node| network.behaviour(node).transfers.store(FULL, SeqCst));
    network.behaviour(3).passes.store(true, SeqCst);
    network.behaviour(3).executes_at_most.store(1000, SeqCst);
    network.corrupt(0, &Plan::fixed(0, vec![Behaviour::SmallWishes], 1.0));
    network.start(0..4);
    network.handle(3).set_filling(true);
    network.blocks(12).await;
    let limits = network.record.lock().limits.clone();
    assert!(limits[limits.len() - 6..].iter().all(|it| *it >= FULL), "held back: {limits:?}");
}

/// Only node 0 makes large blocks, so it learns from its own that they are too large.
#[tokio::test]
async fn blocks_shrink_to_fit_a_slow_validator_whose_vote_is_needed() {
    let mut network = Network::new(4, 0, 1000);
    network.behaviour(0).transfers.store(20_000, SeqCst);
    network.behaviour(1).passes.store(true, SeqCst);
    network.behaviour(2).passes.store(true, SeqCst);
    let cost = network.block_time.as_micros() as u64 / 4000;
    network.behaviour(2).micros_a_transfer.store(cost, SeqCst);
    network.start(0..3);
    network.until("a block that fits", |log| log.limits.iter().any(|it| *it < 4000)).await;
    network.all_vote([2]).await;
}

/// A known issue. With exactly a quorum up, every block waits for the slowest. This one takes as long
/// for any block, so smaller ones only carry less.
#[tokio::test]
#[should_panic(expected = "the slowest sets the size")]
async fn one_slow_validator_does_not_lower_the_load_while_a_third_is_down() {
    const LOAD: usize = 3000;
    let mut network = Network::new(4, 0, 1000);
    network.block_time = crate::UNHURRIED;
    let delay = network.block_time.as_millis() as u64 * 5 / 4;
    (0..3).for_each(|node| network.behaviour(node).transfers.store(LOAD, SeqCst));
    network.behaviour(2).execution_ms.store(delay, SeqCst);
    // Or its own blocks would be samples that it has not delayed.
    network.behaviour(2).passes.store(true, SeqCst);
    network.start(0..3);
    network.blocks(16).await;
    let log = network.record.lock();
    let sizes = Vec::from_iter(log.finals.values().map(|it| it.0.records().len()));
    assert!(sizes[12..].iter().all(|it| *it == LOAD), "the slowest sets the size: {sizes:?}");
}
