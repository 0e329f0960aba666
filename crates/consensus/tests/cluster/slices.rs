//! Slices, from a leader to the applications of the other validators.

use std::{
    cell::Cell,
    collections::HashSet,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use kestrel_consensus::{
    Abstention,
    adversary::{Behaviour, Plan},
};
use kestrel_ledger::{Address, Block, Transfer, testing::node_key};

use crate::{UNHURRIED, byzantine::is_by, network::Network, record::Log};

/// So many transfers do not travel whole in any set.
const MANY: usize = 2400;

fn has_final(log: &Log, leader: usize, is_wanted: impl Fn(&Block) -> bool) -> bool {
    let mut blocks = log.finals.values().map(|(block, _)| block);
    blocks.any(|it| is_by(it.header(), leader) && !it.records().is_empty() && is_wanted(it))
}

/// Node 0 misbehaves in every turn, and its blocks have so many `transfers`.
fn attacked(behaviour: Behaviour, validators: usize, transfers: usize) -> (Network, Plan) {
    let mut network = Network::new(validators, 0, 1000);
    let plan = Plan::fixed(0, vec![behaviour], 1.0);
    network.corrupt(0, &plan);
    network.behaviour(0).transfers.store(transfers, SeqCst);
    network.start(0..validators);
    (network, plan)
}

#[tokio::test]
async fn every_validator_reads_a_transfer_once_and_executes_it_before_the_header_comes() {
    let mut network = Network::new(4, 0, 1000);
    network.block_time = UNHURRIED;
    network.behaviour(0).transfers.store(3, SeqCst);
    network.behaviour(0).trickles.store(true, SeqCst);
    network.start(0..4);
    let was_known_ahead = |log: &Log, block: &Block, node| {
        log.read.get(&node).is_some_and(|read| read.contains(&block.records()[0]))
            && log.executed_ahead.contains(&(node, block.header().parent, block.header().body))
    };
    let is_there =
        |log: &Log| has_final(log, 0, |it| (1..4).all(|node| was_known_ahead(log, it, node)));
    network.until("a block that all knew ahead", is_there).await;
    for (node, read) in &network.record.lock().read {
        let distinct: HashSet<_> = read.iter().map(|it| (it.nonce, it.amount)).collect();
        assert!(*node != 0 && distinct.len() == read.len());
    }
}

#[tokio::test]
async fn an_epochs_first_block_is_read_before_the_epoch_begins() {
    let mut network = Network::new(7, 0, 2);
    let set = network.genesis().validators();
    let leads =
        |node: &usize| set.index_of(&node_key(*node).mesh_key()) == Some(set.leaders(1).of(1));
    let leader = (0..7).find(leads).expect("a member");
    network.behaviour(leader).transfers.store(1, SeqCst);
    let last = network.genesis().epochs().last(0);
    (0..7).for_each(|node| network.behaviour(node).lacks_height.store(last, SeqCst));
    network.start(0..7);
    let has_it = |read: &&Vec<Transfer>| read.iter().any(|it| it.to == Address([1; 32]));
    network.until("its transfer", |log| log.read.values().filter(has_it).count() == 6).await;
    assert!(network.height() < last);
}

/// The slices of the first leader's block come just after its view has timed out. The second is then building
/// a rival, and begins the next epoch on the late block. Nobody else proposes.
#[tokio::test]
async fn a_leader_that_begins_the_next_epoch_during_its_turn_still_ends_that_turn() {
    let mut network = Network::new(7, 0, 2);
    network.direct_up_to = 20;
    let set = network.genesis().validators().clone();
    let leader = |epoch, view| {
        (0..7).find(|it| node_key(*it).mesh_key() == set.leader(epoch, view).mesh_key).unwrap()
    };
    let (late, second) = (leader(0, 1), leader(0, 2));
    assert_eq!(second, leader(1, 1));
    network.corrupt(late, &Plan::fixed(0, vec![Behaviour::LateBlock], 1.0));
    network.behaviour(second).waits_for_a_rival.store(true, SeqCst);
    for node in 0..7 {
        let proposes = node == late || node == second;
        network.behaviour(node).passes.store(!proposes, SeqCst);
        // That delays the slices by 3.3 of the others' block times, and keeps their review open.
        network.block_time = UNHURRIED.mul_f64(if proposes { 2.2 } else { 1.0 });
        network.start([node]);
    }
    let has_it =
        |node| network.behaviour(node).voted.lock().iter().any(|it| is_by(it.header(), second));
    network.until("its block", |_| (0..7).any(|node| node != second && has_it(node))).await;
}

#[tokio::test]
async fn a_large_block_reaches_every_validator_through_relays_of_which_a_third_are_bad() {
    let mut network = Network::new(10, 0, 1000);
    (1..4).for_each(|node| {
        network.corrupt(node, &Plan::fixed(node as u64, vec![Behaviour::BadRelay], 1.0))
    });
    (0..10).for_each(|node| network.behaviour(node).transfers.store(MANY, SeqCst));
    network.start(0..10);
    network.all_vote(4..10).await;
}

#[tokio::test]
async fn of_a_flood_of_slices_about_one_limit_is_read() {
    let (network, plan) = attacked(Behaviour::SliceFlood, 4, 0);
    network.until("a slice that is read", |log| !log.read.is_empty()).await;
    network.blocks(2).await;
    let limit = network.genesis().validators().block_limit(network.genesis());
    let most = plan.counts()[&Behaviour::SliceFlood] * limit * 11 / 10;
    assert!(network.record.lock().read.values().all(|read| read.len() <= most));
}

#[tokio::test]
async fn a_leader_whose_slices_came_to_nothing_is_not_read_again() {
    let (network, plan) = attacked(Behaviour::SliceFlood, 4, 0);
    while plan.counts().get(&Behaviour::SliceFlood) < Some(&6) {
        network.blocks(1).await;
    }
    // A turn of which only a little was read is forgiven.
    let most = network.genesis().validators().block_limit(network.genesis()) * 3 / 2;
    let read = Vec::from_iter(network.record.lock().read.values().map(Vec::len));
    assert!(!read.is_empty() && read.iter().all(|it| *it <= most), "{read:?}");
}

/// The others pass their turns, so each block of the one leader follows its last at once.
#[tokio::test]
async fn a_node_that_cannot_execute_in_time_still_reads_an_honest_leader_ahead() {
    let mut network = Network::new(4, 0, 1000);
    network.block_time = UNHURRIED;
    network.behaviour(0).transfers.store(2 * MANY, SeqCst);
    (1..4).for_each(|node| network.behaviour(node).passes.store(true, SeqCst));
    network.behaviour(3).lacks_data.store(true, SeqCst);
    network.start(0..4);
    let has_read_three_in_a_row = |log: &Log| {
        let was_read = |(block, _): &(Arc<Block>, _)| {
            let ahead = (3, block.header().parent, block.header().body);
            block.records().len() == 2 * MANY && log.executed_ahead.contains(&ahead)
        };
        Vec::from_iter(log.finals.values().map(was_read)).windows(3).any(|it| it == [true; 3])
    };
    network.until("three blocks in a row that it has read", has_read_three_in_a_row).await;
}

#[tokio::test]
async fn a_filling_node_does_not_execute_the_block_that_it_may_not_vote_on() {
    spares_a_block(true).await;
}

#[tokio::test]
async fn nor_does_it_before_it_has_caught_up() {
    spares_a_block(false).await;
}

/// A start may also miss that block altogether, so there are several.
async fn spares_a_block(catches_up: bool) {
    let mut network = Network::new(4, 0, 1000);
    network.block_time = UNHURRIED;
    network.start(0..4);
    network.all_vote(0..4).await;
    for _ in 0..10 {
        network.kill([3]).await;
        network.blocks(1).await;
        let from = network.height();
        network.behaviour(3).is_out_of_touch.store(!catches_up, SeqCst);
        network.start([3]);
        network.handle(3).set_filling(true);
        if !catches_up {
            let is_at_work = |log: &Log| {
                log.finals
                    .range(from + 1..)
                    .any(|(_, it)| log.executed.contains(&(3, it.0.digest())))
            };
            network.until("a block that it has executed", is_at_work).await;
            network.behaviour(3).is_out_of_touch.store(false, SeqCst);
        }
        network.all_vote([3]).await;
        let log = network.record.lock();
        let is_spared = |(block, _): &(Arc<Block>, _)| {
            let (own, header) = ((3, block.digest()), block.header());
            let is_executed = log.executed.contains(&own)
                || log.executed_ahead.contains(&(3, header.parent, header.body));
            let is_past = match catches_up {
                true => log.voted_at(3, block.height() + 1),
                false => log
                    .finals
                    .get(&(block.height() + 1))
                    .is_some_and(|it| log.executed.contains(&(3, it.0.digest()))),
            };
            block.height() > from && log.kept.contains(&own) && is_past && !is_executed
        };
        if log.finals.values().any(is_spared) {
            return;
        }
    }
    panic!("it executed every block that it had");
}

#[tokio::test]
async fn a_joiner_is_spared_the_floods_of_a_leader_that_the_others_know() {
    let mut network = Network::new(5, 0, 1000);
    let plan = Plan::fixed(0, vec![Behaviour::NoBlock, Behaviour::SliceFlood], 1.0);
    network.corrupt(0, &plan);
    network.start(0..4);
    network.until("a flood", |log| (1..4).all(|node| log.read.contains_key(&node))).await;
    let two_more_floods = async |network: &Network| {
        let floods = || plan.counts()[&Behaviour::SliceFlood];
        let enough = floods() + 2;
        while floods() < enough {
            network.blocks(1).await;
        }
    };
    two_more_floods(&network).await;
    network.start([4]);
    network.all_vote(1..5).await;
    two_more_floods(&network).await;
    assert_eq!(network.record.lock().read.get(&4).map(Vec::len), None);
}

#[tokio::test]
async fn the_reads_for_a_view_that_fails_are_cancelled() {
    let mut network = Network::new(4, 0, 1000);
    network.corrupt(0, &Plan::fixed(0, vec![Behaviour::NoBlock, Behaviour::SliceFlood], 1.0));
    network.behaviour(1).hangs_ahead.store(true, SeqCst);
    network.start(0..4);
    network.until("a slice that is read", |log| log.read.contains_key(&1)).await;
    network.kill([0]).await;
    let hung = || Arc::strong_count(&network.behaviour(1).hung_reads) - 1;
    network.until("the end of those reads", |_| hung() == 0).await;
}

#[tokio::test]
async fn a_block_gets_its_votes_whatever_false_slices_it_leaves_out() {
    let (network, _) = attacked(Behaviour::FalseSlices, 4, 5);
    let is_true = |block: &Block| block.records().iter().all(|it| it.to.0 == [0; 32]);
    network.until("its block", |log| has_final(log, 0, is_true)).await;
}

#[tokio::test]
async fn a_slice_that_the_leader_withholds_from_most_comes_from_the_few_that_have_it() {
    let (mut network, _) = attacked(Behaviour::WithholdSlice, 4, 5);
    network.all_vote(1..4).await;
    // Every vote is needed, so nobody can fetch the block as a notarized one.
    network.kill([3]).await;
    let from = network.height() + 2;
    network.until("its block", |log| has_final(log, 0, |block| block.height() > from)).await;
}

#[tokio::test]
async fn a_validator_that_was_sent_other_slices_votes_only_for_the_proposed_block() {
    let (network, _) = attacked(Behaviour::TwoSlices, 4, 5);
    let has_all_votes =
        |log: &Log, block: &Block| (1..4).all(|node| log.voted_at(node, block.height()));
    network.until("its block", |log| has_final(log, 0, |block| has_all_votes(log, block))).await;
}

#[tokio::test]
async fn slices_that_do_not_make_the_proposed_commitment_are_not_taken_for_its_block() {
    let (network, _) = attacked(Behaviour::FalseCommitment, 4, 5);
    let kept_one =
        |node| network.behaviour(node).voted.lock().iter().any(|block| is_by(block.header(), 0));
    let gave_up = |log: &Log, node| log.abstentions.contains(&(node, Abstention::NoBlock));
    network.until("all to give up", |log| (1..4).all(|it| gave_up(log, it) || kept_one(it))).await;
    network.blocks(5).await;
    assert!(!(1..4).any(kept_one));
}

#[tokio::test]
async fn a_draft_whose_parent_lost_goes_on_with_the_transfers_that_it_has_sent() {
    let mut network = Network::new(4, 0, 1000);
    (0..4).for_each(|node| network.behaviour(node).transfers.store(5, SeqCst));
    network.behaviour(0).proposes_wrong_root.store(true, SeqCst);
    network.start(0..4);
    let is_second_draft = |block: &Block| block.records().len() == 4 + 5;
    network
        .until("such a block", |log| (1..4).any(|node| has_final(log, node, is_second_draft)))
        .await;
}

/// A known issue: see `journal/bugs/joining/bug-thin-link-beside-faulty-leaders.md`. A joiner then has only
/// the vote's second for that block's pieces and paths.
#[tokio::test]
#[should_panic(expected = "nothing was sent ahead")]
async fn the_block_after_a_failed_turn_is_sent_ahead() {
    let mut network = Network::new(4, 0, 1000);
    (1..4).for_each(|node| network.behaviour(node).transfers.store(1, SeqCst));
    network.behaviour(0).stalls.store(true, SeqCst);
    network.start(0..4);
    network.all_vote(0..4).await;
    let (set, now) = (network.genesis().validators(), network.tip().certificate.view());
    let leader = |view| Some(set.leaders(0).of(view));
    let failed = (now + 3..).find(|it| leader(*it) == set.index_of(&node_key(0).mesh_key()));
    let failed = failed.expect("it has a turn");
    let is_read = |log: &Log| log.read.values().flatten().any(|it| it.nonce == failed + 1);
    let has_timed_out =
        |log: &Log| (1..4).any(|it| log.votes.contains_key(&(it, 0, failed, false)));
    let was_ahead = Cell::new(false);
    let is_decided = |log: &Log| {
        was_ahead.set(is_read(log) && !has_timed_out(log));
        was_ahead.get() || has_timed_out(log)
    };
    network.until("the failed turn's end, or the next one's transfer", is_decided).await;
    assert!(was_ahead.get(), "nothing was sent ahead");
}
