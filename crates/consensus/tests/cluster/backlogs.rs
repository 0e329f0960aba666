//! Behind a backlog that never ends, blocks leave time for a slow validator, but not for ever.

use std::sync::atomic::Ordering::SeqCst;

use kestrel_ledger::MAX_TRANSFERS;

use crate::{network::Network, record::Log};

/// Three quick leaders fill every block. The fourth validator finishes only small ones.
fn overloaded() -> Network {
    let mut network = Network::new(4, 0, 1000);
    (0..3).for_each(|node| network.behaviour(node).transfers.store(MAX_TRANSFERS, SeqCst));
    network.behaviour(3).passes.store(true, SeqCst);
    network.behaviour(3).executes_at_most.store(1000, SeqCst);
    network.start(0..4);
    network
}

#[tokio::test]
async fn blocks_shrink_until_a_slow_validator_votes_and_grow_again_though_it_still_asks() {
    let network = overloaded();
    network.handle(3).set_filling(true);
    let votes = |log: &Log| (1..=log.height()).filter(|height| log.voted_at(3, *height)).count();
    network.until("its votes", |log| votes(log) >= 30).await;
    let from = network.height();
    let has_grown =
        |log: &Log| log.finals.range(from..).any(|(_, (block, _))| block.records().len() > 1500);
    network.until("a larger block", has_grown).await;
}

#[tokio::test]
async fn a_complete_validator_that_is_late_gets_smaller_blocks_too() {
    overloaded().all_vote([3]).await;
}

#[tokio::test]
async fn leaders_that_restart_behind_a_backlog_still_know_the_usual_load() {
    const USUAL: usize = 3000;
    let mut network = Network::new(4, 0, 1000);
    let offer = |network: &Network, load| {
        (0..3).for_each(|node| network.behaviour(node).transfers.store(load, SeqCst));
    };
    offer(&network, USUAL);
    network.start(0..3);
    let usual = |log: &Log| log.finals.values().filter(|it| it.0.records().len() == USUAL).count();
    network.until("a usual load", |log| usual(log) >= 16).await;
    network.kill(0..3).await;

    offer(&network, MAX_TRANSFERS);
    network.behaviour(3).passes.store(true, SeqCst);
    network.behaviour(3).executes_at_most.store(1000, SeqCst);
    network.start(0..4);
    network.handle(3).set_filling(true);
    network.until("a block at the floor", |log| log.limits.contains(&(USUAL * 5 / 4))).await;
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
