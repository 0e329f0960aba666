//! Hints, from a leader to the applications of the other validators.

use std::{collections::HashSet, sync::atomic::Ordering::SeqCst};

use kestrel_consensus::{
    MAX_HINT_KEYS,
    adversary::{Behaviour, Plan},
};

use crate::{UNHURRIED, network::Network};

#[tokio::test]
async fn a_hint_reaches_every_validator_once_through_the_relays() {
    let mut network = Network::new(9, 0, 1000);
    network.block_time = UNHURRIED;
    network.behaviour(0).hints.store(true, SeqCst);
    network.start(0..9);
    network.until("hints everywhere", |log| log.hinted.len() == 8).await;
    for (node, keys) in &network.record.lock().hinted {
        assert!(*node != 0 && keys.iter().collect::<HashSet<_>>().len() == keys.len());
    }
}

#[tokio::test]
async fn of_a_flood_of_hints_only_a_turns_quota_is_read() {
    let mut network = Network::new(4, 0, 1000);
    network.block_time = UNHURRIED;
    network.start(0..4);
    // The quota follows the size of blocks, and these are empty.
    network.all_vote(0..4).await;
    network.kill([0]).await;
    let plan = Plan::fixed(0, vec![Behaviour::HintFlood], 1.0);
    network.corrupt(0, &plan);
    network.start([0]);
    network.until("a hint that is read", |log| !log.hinted.is_empty()).await;
    network.blocks(2).await;

    let log = network.record.lock();
    let turns = plan.counts()[&Behaviour::HintFlood];
    assert!(log.hinted.values().all(|keys| keys.len() <= turns * MAX_HINT_KEYS));
}

#[tokio::test]
async fn an_early_hint_is_read_although_its_turn_never_gets_a_block() {
    let mut network = Network::new(4, 0, 1000);
    network.block_time = UNHURRIED;
    network.behaviour(0).hints_early.store(true, SeqCst);
    network.behaviour(0).stalls.store(true, SeqCst);
    network.start(0..4);
    network.until("hints everywhere", |log| log.hinted.len() == 3).await;
}
