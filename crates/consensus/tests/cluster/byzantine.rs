//! Networks with Byzantine validators.

use std::time::{Duration, SystemTime};

use kestrel_consensus::adversary::{Behaviour, Plan};
use kestrel_ledger::{Header, testing::node_key};

use crate::{UNHURRIED, network::Network, record::Log};

fn is_by(header: &Header, node: usize) -> bool {
    node_key(node).mesh_key() == (&header.context.leader).into()
}

/// Node 0 uses an edge stamp in every turn, until it has had so many `turns`.
async fn edge_stamps(validators: usize, turns: usize) -> Network {
    let mut network = Network::new(validators, 0, 1000);
    (network.block_time, network.direct_up_to) = (UNHURRIED, 20);
    let plan = Plan::fixed(0, vec![Behaviour::EdgeStamp], 1.0);
    network.corrupt(0, &plan);
    network.start(0..validators);
    for turn in 1..=turns {
        let attacks = || plan.counts().get(&Behaviour::EdgeStamp).copied();
        network.until("its next turn", |_| attacks() >= Some(turn)).await;
    }
    network.blocks(3).await;
    network
}

#[tokio::test]
async fn a_timestamp_that_only_some_voters_accept_does_not_halt_the_chain() {
    edge_stamps(4, 3).await;
}

#[tokio::test]
#[ignore = "a measurement"]
async fn views_lost_to_edge_stamps() {
    for (validators, turns) in [(4, 30), (22, 6)] {
        let network = edge_stamps(validators, turns).await;
        let log = network.record.lock();
        let leaders = log.tip.as_ref().expect("a tip").set.leaders(0);
        let attacker = log.tip.as_ref().and_then(|tip| tip.set.index_of(&node_key(0).mesh_key()));
        let finals: Vec<_> = log.finals.values().map(|(block, _)| block.header().view()).collect();
        let views = finals[0]..=finals[finals.len() - 1];
        let (own, others): (Vec<_>, Vec<_>) =
            views.partition(|&view| Some(leaders.of(view)) == attacker);
        let lost = |views: &[u64]| views.iter().filter(|view| !finals.contains(view)).count();
        let took = log.finals[&log.height()].1 - log.finals[&1].1;
        println!(
            "{validators} validators, {took:.1?}: lost {} of the attacker's {} views and {} of the other {}",
            lost(&own),
            own.len(),
            lost(&others),
            others.len(),
        );
        assert_eq!(lost(&others), 0);
    }
}

#[tokio::test]
async fn a_false_timestamp_stays_in_its_own_block() {
    let mut network = Network::new(4, 0, 1000);
    network.corrupt(0, &Plan::fixed(0, vec![Behaviour::FalseStamp], 1.0));
    network.start(0..4);
    let is_ahead = |header: &Header, by| {
        SystemTime::UNIX_EPOCH + Duration::from_millis(header.timestamp) > SystemTime::now() + by
    };
    let has_one_ahead = |log: &Log, by, chosen: &dyn Fn(&Header) -> bool| {
        let mut headers = log.finals.values().map(|(block, _)| block.header());
        headers.any(|header| chosen(header) && is_ahead(header, Duration::from_secs(by)))
    };
    network.until("a final block from the future", |log| has_one_ahead(log, 20, &|_| true)).await;
    network.blocks(3).await;
    let log = network.record.lock();
    assert!(!has_one_ahead(&log, 1, &|header| !is_by(header, 0)));
    assert!(!has_one_ahead(&log, 3601, &|_| true));
}

#[tokio::test]
async fn two_of_seven_that_do_everything_neither_fork_nor_halt_the_chain() {
    let mut network = Network::new(7, 0, 10);
    (0..2).for_each(|node| network.corrupt(node, &Plan::mixed(node as u64)));
    network.start(0..7);
    network.blocks(15).await;
    network.kill([6]).await;
    network.start([6]);
    network.blocks(15).await;
    network.all_vote(2..7).await;
}
