//! Long halts, most of them with a quorum that goes from view to view while nothing becomes final.

use std::{cell::Cell, fs, sync::atomic::Ordering::SeqCst, time::Instant};

use kestrel_consensus::adversary::{Behaviour, Plan};

use crate::{
    UNHURRIED,
    network::{BLOCK_TIME, Network},
    record::Log,
    running,
};

/// With this share a rest outlasts any test, so only a validator that wakes the others can end it.
const FOR_EVER: Option<f64> = Some(1e6);

fn view(network: &Network) -> u64 {
    network.handle(0).turn().borrow().map_or(0, |turn| turn.view)
}

/// How many files the first node has open.
fn open_files(network: &Network) -> usize {
    let (open, folder) = (fs::read_dir("/proc/self/fd").expect("Linux"), network.directory(0));
    let paths = open.flatten().filter_map(|entry| fs::read_link(entry.path()).ok());
    paths.filter(|path| path.starts_with(&folder)).count()
}

/// Four validators, of which the last is down.
async fn just_without_one(rest_share: Option<f64>, prepare: impl FnOnce(&mut Network)) -> Network {
    let mut network = Network::new(4, 0, 1000);
    network.rest_share = rest_share;
    prepare(&mut network);
    network.start(0..4);
    network.all_vote([0, 1, 3]).await;
    network.kill([3]).await;
    network
}

/// The same, once every block needs all the others. One that then abstains has executed every notarized
/// block. It could not leave the view of any other, and no more views would pass.
async fn without_one(rest_share: Option<f64>, prepare: impl FnOnce(&mut Network)) -> Network {
    let network = just_without_one(rest_share, prepare).await;
    network.blocks(3).await;
    network
}

/// For validators that restart, since those may have to execute a notarized block again.
fn pass_turns(network: &Network, passes: bool) {
    (0..3).for_each(|node| network.behaviour(node).passes.store(passes, SeqCst));
}

fn abstain(network: &Network, nodes: impl IntoIterator<Item = usize>, abstains: bool) {
    nodes.into_iter().for_each(|node| network.behaviour(node).lacks_data.store(abstains, SeqCst));
}

/// Waits until one view has lasted twenty block times. Returns that view.
async fn rests(network: &Network) -> u64 {
    for goal in [32, 64] {
        network.until("views to pass", |_| view(network) >= goal).await;
    }
    let entered = Cell::new((0, Instant::now()));
    let is_resting = |_: &_| {
        if entered.get().0 != view(network) {
            entered.set((view(network), Instant::now()));
        }
        let (view, since) = entered.get();
        view % 8 == 0 && since.elapsed() > 20 * BLOCK_TIME
    };
    network.until("the views to rest", is_resting).await;
    entered.get().0
}

async fn wakes(network: &Network, rest: u64) {
    network.until(&format!("the views to go on from {rest}"), |_| view(network) > rest).await;
}

#[tokio::test]
async fn views_come_to_rest_beside_one_that_abstains_and_go_on_when_it_recovers() {
    let network = without_one(FOR_EVER, |_| {}).await;
    abstain(&network, [2], true);
    let rest = rests(&network).await;
    abstain(&network, [2], false);
    wakes(&network, rest).await;
}

/// The first rest is then the 64th view without finality, the earliest that it can be.
#[tokio::test]
async fn views_rest_and_go_on_beside_a_validator_that_has_abstained_since_the_first_view() {
    let mut network = Network::new(4, 0, 1000);
    network.rest_share = FOR_EVER;
    abstain(&network, [2], true);
    network.start(0..3);
    let rest = rests(&network).await;
    abstain(&network, [2], false);
    wakes(&network, rest).await;
}

#[tokio::test]
async fn views_come_to_rest_beside_a_liar_that_withholds_finality_and_go_on_when_one_returns() {
    let plan = Plan::fixed(0, vec![Behaviour::StallFinality], 1.0);
    let mut network = just_without_one(FOR_EVER, |network| network.corrupt(2, &plan)).await;
    let rest = rests(&network).await;
    network.start([3]);
    wakes(&network, rest).await;
}

#[tokio::test]
async fn views_come_to_rest_beside_a_liar_that_withholds_finality_and_go_on_when_it_relents() {
    let plan = Plan::fixed(0, vec![Behaviour::StallFinality], 1.0);
    let mut network = Network::new(7, 0, 1000);
    (network.rest_share, network.direct_up_to) = (FOR_EVER, 20);
    // With two down and two liars, not even a liar sees a block become final.
    (3..5).for_each(|node| network.corrupt(node, &plan));
    network.start(0..5);
    rests(&network).await;
    plan.relent();
    network.blocks(3).await;
}

#[tokio::test]
async fn views_come_to_rest_beside_a_slow_disk_and_go_on_only_when_it_is_quick_again() {
    let network = without_one(FOR_EVER, |it| it.block_time = BLOCK_TIME / 2).await;
    network.behaviour(2).sync_ms.store(8 * network.block_time.as_millis() as u64, SeqCst);
    let first = view(&network);
    let rest = rests(&network).await;
    network.behaviour(2).sync_ms.store(0, SeqCst);
    wakes(&network, rest).await;
    assert!(rest < first + 80, "a disk that stayed slow has woken the others");
}

#[tokio::test]
async fn views_come_to_rest_when_nobody_can_propose_and_go_on_when_a_node_says_that_it_can() {
    let network = without_one(FOR_EVER, |_| {}).await;
    abstain(&network, 0..3, true);
    network.handle(1).set_hindered(true);
    let rest = rests(&network).await;
    network.handle(1).set_hindered(false);
    wakes(&network, rest).await;
}

#[tokio::test]
async fn views_come_to_rest_when_nobody_can_propose_and_go_on_when_a_validator_connects() {
    let mut network = without_one(FOR_EVER, |_| {}).await;
    abstain(&network, 0..3, true);
    let rest = rests(&network).await;
    network.start([3]);
    wakes(&network, rest).await;
}

#[tokio::test]
async fn views_come_to_rest_and_go_on_when_a_validator_catches_up_long_after_it_connected() {
    let mut network = without_one(FOR_EVER, |network| network.direct_up_to = 20).await;
    abstain(&network, 0..4, true);
    // Its high water is then above the tip, and stays so while nothing becomes final.
    let later = view(&network) + 8;
    network.until("views to pass", |_| view(&network) >= later).await;
    network.behaviour(3).is_out_of_touch.store(true, SeqCst);
    network.start([3]);
    let has_reached = |goal| network.handle(3).turn().borrow().is_some_and(|it| it.view >= goal);
    network.until("it to connect", |_| has_reached(later)).await;
    let rest = rests(&network).await;
    network.until("it to follow the views", |_| has_reached(rest)).await;
    network.behaviour(3).is_out_of_touch.store(false, SeqCst);
    wakes(&network, rest).await;
}

/// The delay is the only fault. Every proposal then comes after its view has timed out.
#[tokio::test]
async fn views_come_to_rest_on_a_congested_network_and_go_on_when_it_clears() {
    let mut network = Network::new(4, 0, 1000);
    (network.block_time, network.rest_share) = (BLOCK_TIME / 2, FOR_EVER);
    network.direct_up_to = 20;
    let delay_ms = network.delay_links().await;
    network.start(0..4);
    network.all_vote(0..4).await;
    delay_ms.store(2 * network.block_time.as_millis() as u64, SeqCst);
    let rest = rests(&network).await;
    delay_ms.store(0, SeqCst);
    wakes(&network, rest).await;
}

#[tokio::test]
async fn a_chain_that_has_come_to_rest_makes_blocks_again_with_nobody_to_wake_it() {
    let network = without_one(None, |_| {}).await;
    abstain(&network, 0..3, true);
    rests(&network).await;
    abstain(&network, 0..3, false);
    network.blocks(3).await;
}

#[tokio::test]
async fn the_chain_goes_on_when_a_validator_returns_after_hundreds_of_views_without_a_block() {
    let mut network = without_one(Some(0.0), |network| network.direct_up_to = 20).await;
    network.kill(0..3).await;
    network.block_time = BLOCK_TIME / 6;
    network.start(0..3);
    // Every leader passes at once, which makes the views of a halt of months in seconds.
    pass_turns(&network, true);
    for goal in [100, 200, 300, 400, 500] {
        network.until("views to time out", |_| network.handle(0).views_kept() > goal).await;
    }
    assert!(open_files(&network) < 200);

    // One gets a new disk. All four are then honest, healthy and connected.
    network.kill(0..3).await;
    network.wipe([2]);
    pass_turns(&network, false);
    (network.block_time, network.rest_share) = (UNHURRIED, None);
    network.start(0..2);
    network.until("them to read their journals", |_| view(&network) > 500).await;
    assert!(open_files(&network) < 200);
    network.start(2..4);
    network.blocks(3).await;
}

#[tokio::test]
async fn a_validator_that_is_long_in_fetching_the_views_that_it_missed_wakes_the_others_again() {
    let mut network = without_one(Some(0.0), |network| network.direct_up_to = 20).await;
    network.kill(0..3).await;
    network.block_time = BLOCK_TIME / 6;
    network.start(0..3);
    pass_turns(&network, true);
    abstain(&network, [3], true);
    for goal in [100, 200, 300, 400, 500] {
        network.until("views to time out", |_| network.handle(0).views_kept() > goal).await;
    }
    network.kill(0..3).await;
    (network.block_time, network.rest_share) = (BLOCK_TIME / 4, FOR_EVER);
    network.start(0..3);
    rests(&network).await;

    network.start([3]);
    network.until("most of the fetch", |_| network.handle(3).views_kept() > 350).await;
    // By then its connection keeps nobody awake any more.
    let (asleep, last) = (Instant::now() + 30 * network.block_time, Cell::new(view(&network)));
    let is_over = |_: &_| {
        let (view, is_over) = (view(&network), Instant::now() > asleep);
        last.set(if is_over { last.get() } else { view });
        is_over
    };
    network.until("the first wake to end", is_over).await;
    wakes(&network, last.get()).await;
}

#[tokio::test]
async fn a_joiner_of_an_old_chain_that_restarts_before_its_first_blocks_votes_at_once() {
    restart_after_a_leap(true).await;
}

#[tokio::test]
async fn a_joiner_of_an_old_chain_that_restarts_before_marking_its_epoch_votes_at_once() {
    restart_after_a_leap(false).await;
}

async fn restart_after_a_leap(has_marked: bool) {
    // No machine could look for the files of so many epochs in the time that a test waits.
    let epoch = 1_000_000_000;
    let mut network = running(4, 60).await;
    network.blocks(5).await;
    network.kill(0..4).await;
    network.wipe([0]);
    network.age(epoch);
    network.start(0..2);
    let folder = network.directory(0);
    let has_leapt = |_: &Log| network.handle(0).turn().borrow().is_some_and(|it| it.epoch == epoch);
    network.until("the leap", has_leapt).await;
    network.kill([0]).await;
    if !has_marked {
        fs::remove_dir_all(folder.join("marks")).expect("a folder");
    }
    network.start([0, 2]);
    network.all_vote([0]).await;
}

#[tokio::test]
async fn an_epoch_is_not_marked_until_the_last_block_of_the_one_before_is_on_disk() {
    let mut network = Network::new(4, 0, 10);
    network.behaviour(0).archive_sticks_at.store(9, SeqCst);
    network.start(0..4);
    network
        .until("it to see the epoch end", |log| log.given.iter().any(|it| it.0 == 0 && it.1 >= 9))
        .await;
    network.blocks(8).await;
    // A mark's name is "blank" or a round, in hex, or a term.
    let marks = fs::read_dir(network.directory(0).join("marks")).unwrap().flatten();
    let names = Vec::from_iter(marks.filter_map(|mark| mark.file_name().into_string().ok()));
    assert!(
        names.iter().all(|name| name == "626c616e6b"
            || name.starts_with("00")
            || name.starts_with("term-")),
        "{names:?}"
    );

    network.behaviour(0).archive_sticks_at.store(0, SeqCst);
    network.all_vote([0]).await;
}

/// Four validators, of which the first `stuck` sync no final block and hear of none from their peers.
async fn with_stuck_archives(stuck: usize) -> Network {
    let mut network = Network::new(4, 0, 1000);
    for node in 0..stuck {
        network.behaviour(node).archive_sticks_at.store(1, SeqCst);
        network.behaviour(node).is_uninformed.store(true, SeqCst);
    }
    network.start(0..4);
    // An engine starts from no tip that is not on disk, so none may hear of one before it runs.
    network.all_vote(0..4).await;
    network
}

#[tokio::test]
async fn validators_whose_archives_were_stuck_bring_back_every_block_after_a_restart() {
    let mut network = with_stuck_archives(3).await;
    // Their tips move in memory, one block at a time, until several files of blocks are old.
    while network.height() < 48 {
        network.blocks(1).await;
        (0..3).for_each(|node| network.inform(node, &network.tip()));
    }
    let top = network.height();
    network.blocks(4).await;
    network.kill(0..4).await;

    network.record.lock().given.clear();
    for node in 0..3 {
        network.forget_tip(node);
        network.behaviour(node).archive_sticks_at.store(0, SeqCst);
    }
    network.start(0..3);
    let has_all = |log: &Log, node| (1..=top).all(|height| log.given.contains(&(node, height)));
    network.until("every block", |log| (0..3).any(|node| has_all(log, node))).await;
    (0..3).for_each(|node| network.behaviour(node).is_uninformed.store(false, SeqCst));
    network.blocks(3).await;
}

/// Delivery is stuck at the first block, so only the leap can hand this one over.
#[tokio::test]
async fn a_validator_that_is_behind_has_the_tip_archived_to_which_it_would_skip() {
    let network = with_stuck_archives(1).await;
    network.behaviour(0).archive_works_from.store(2, SeqCst);
    network.blocks(12).await;
    let tip = network.tip();
    network.inform(0, &tip);
    network.until("the tip to be archived", |log| log.given.contains(&(0, tip.height()))).await;
}

#[tokio::test]
async fn a_validator_that_skips_to_a_tip_hands_over_its_certificates_too() {
    let network = with_stuck_archives(1).await;
    network.blocks(10).await;
    // It has voted for the blocks just below the tip, and so holds them.
    let (tip, below) = loop {
        network.blocks(1).await;
        let tip = network.tip();
        let below = tip.height() - 3..tip.height();
        if below.clone().all(|height| network.record.lock().voted_at(0, height)) {
            break (tip, below);
        }
    };
    network.blocks(2).await;
    network.all_vote([0]).await;
    network.inform(0, &tip);
    let has_one = |log: &Log| below.clone().any(|it| log.given_certified.contains(&(0, it)));
    network.until("the certificate of a skipped block", has_one).await;
}

/// Repairs the first node's archive, which must then get the blocks that consensus has kept for it.
async fn hands_over_up_to(network: &Network, height: u64) {
    network.behaviour(0).archive_sticks_at.store(0, SeqCst);
    let has_all = |log: &Log| (1..=height).all(|it| log.given.contains(&(0, it)));
    network.until("the blocks that the archive lacks", has_all).await;
}

#[tokio::test]
async fn a_validator_that_cannot_archive_some_old_blocks_keeps_them_and_votes_in_later_epochs() {
    let mut network = Network::new(4, 0, 40);
    network.behaviour(0).archive_sticks_at.store(1, SeqCst);
    network.behaviour(0).is_uninformed.store(true, SeqCst);
    // Every quorum needs it, so the others cannot leave it behind.
    network.start(0..3);
    network.blocks(10).await;
    let tip = network.tip();
    network.behaviour(0).archive_works_from.store(tip.height() + 1, SeqCst);
    network.inform(0, &tip);
    let waits =
        |log: &Log| (tip.height() - 1..=tip.height()).any(|it| log.given.contains(&(0, it)));
    network.until("it to wait for the archive", waits).await;
    network.behaviour(0).is_uninformed.store(false, SeqCst);

    network.until("a block of the second epoch", |log| log.height() > 40).await;
    network.until("a block of the third epoch", |log| log.height() > 80).await;

    hands_over_up_to(&network, tip.height()).await;
    network.all_vote([0]).await;
}

#[tokio::test]
async fn a_validator_that_cannot_archive_old_blocks_keeps_them_while_removed_and_added_again() {
    let mut network = Network::new(5, 0, 20);
    network.behaviour(0).archive_sticks_at.store(1, SeqCst);
    network.behaviour(0).is_uninformed.store(true, SeqCst);
    // Every quorum needs it, so the others cannot leave it behind.
    network.start(0..4);
    network.blocks(8).await;
    let tip = network.tip();
    network.behaviour(0).archive_works_from.store(tip.height() + 1, SeqCst);
    network.inform(0, &tip);
    let waits =
        |log: &Log| (tip.height() - 1..=tip.height()).any(|it| log.given.contains(&(0, it)));
    network.until("it to wait for the archive", waits).await;
    network.behaviour(0).is_uninformed.store(false, SeqCst);

    let is_in_office =
        |serial| move |log: &Log| log.tip.as_ref().is_some_and(|tip| tip.set.serial() == serial);
    network.remove_validator(0);
    network.until("its removal", is_in_office(1)).await;
    network.inform(0, &network.tip());
    network.until("it to stand down", |_| !network.handle(0).voting()).await;
    network.add_validator(0);
    network.until("a block of the set that has it again", is_in_office(2)).await;
    network.all_vote([0]).await;

    hands_over_up_to(&network, tip.height()).await;
    network.all_vote([0]).await;
}

#[tokio::test]
async fn a_validator_that_restarts_with_blocks_that_it_cannot_archive_votes_once_it_can() {
    let mut network = with_stuck_archives(1).await;
    network.blocks(10).await;
    // It has voted for the block below the tip, and so holds it.
    let tip = loop {
        network.blocks(1).await;
        let tip = network.tip();
        if network.record.lock().voted_at(0, tip.height() - 1) {
            break tip;
        }
    };
    network.kill([0]).await;
    network.behaviour(0).archive_works_from.store(tip.height(), SeqCst);
    network.inform(0, &tip);
    network.start([0]);
    let waits = |log: &Log| log.given.contains(&(0, tip.height() - 1));
    network.until("it to wait for a skipped block", waits).await;
    network.behaviour(0).is_uninformed.store(false, SeqCst);
    assert_votes_after_a_repair(&mut network).await;
}

#[tokio::test]
async fn a_validator_that_cannot_archive_its_first_tip_votes_once_it_can() {
    let mut network = running(4, 1000).await;
    network.blocks(3).await;
    network.kill([0]).await;
    network.blocks(3).await;
    let tip = network.tip();
    network.behaviour(0).archive_sticks_at.store(tip.height(), SeqCst);
    network.behaviour(0).archive_works_from.store(tip.height() + 1, SeqCst);
    network.behaviour(0).is_uninformed.store(true, SeqCst);
    network.inform(0, &tip);
    network.start([0]);
    network.until("it to wait for the tip", |log| log.given.contains(&(0, tip.height()))).await;
    network.behaviour(0).is_uninformed.store(false, SeqCst);
    assert_votes_after_a_repair(&mut network).await;
}

/// A node whose archive keeps failing stops, and is started again with one that works.
async fn assert_votes_after_a_repair(network: &mut Network) {
    network.blocks(5).await;
    network.kill([0]).await;
    network.behaviour(0).archive_sticks_at.store(0, SeqCst);
    network.start([0]);
    let from = network.height() + 1;
    network.blocks(20).await;
    let log = network.record.lock();
    assert!((from..=log.height()).any(|height| log.voted_at(0, height)), "it stays off duty");
}

#[tokio::test]
async fn a_validator_that_is_shown_only_a_header_gets_the_block_from_its_voters() {
    let mut network = Network::new(4, 0, 1000);
    let mut nodes = [0, 1, 2, 3];
    nodes.sort_by_key(|&node| network.address(node).port());
    let [voter, other_voter, absent, liar] = nodes;
    network.corrupt(liar, &Plan::fixed(0, vec![Behaviour::HideFinality], 1.0));
    network.start(0..4);
    network.all_vote([voter, other_voter, absent]).await;
    for node in [voter, other_voter, absent] {
        network.behaviour(node).is_uninformed.store(true, SeqCst);
    }
    network.kill([absent]).await;
    network.blocks(4).await;
    network.kill([liar]).await;

    // Only the liar has seen that block become final. Without it the absent one cannot catch up.
    let head = network.record.lock().tip.as_ref().unwrap().certified();
    network.behaviour(absent).shown.set(head).unwrap();
    network.start([absent]);
    network.blocks(3).await;
}
