//! Peers that serve old blocks badly, and blocks that no peer has.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::{Buf, BufMut, Bytes};
use kestrel_chain::{Absent, Misbehave, verify_archive};
use kestrel_ledger::{Action, Block, Checkpoint, Header, Tip, Wire, testing};
use kestrel_net::{Lane, ServiceId};
use tokio::time::{sleep, timeout};

use crate::{
    history::holds_all,
    repair::{erase, missing},
    world::{FOLLOWER, Node, Options, World, eventually, via},
};

const BLOCKS: ServiceId = ServiceId::new("blocks");
/// A list with one record of junk.
const JUNK: &[u8] = b"\0\0\0\x01\0\0\0\x04junk";

/// Makes `liar` pass on the true blocks of `source` without their certificates, which needs no key.
fn strip_certificates(liar: &Node, source: &Node) {
    let (network, source) = (liar.network.clone(), source.network.address().clone());
    liar.network.register(BLOCKS, move |_, _, request| {
        let (network, source) = (network.clone(), source.clone());
        async move {
            let reply = network.call(&source, BLOCKS, Lane::Urgent, request).await;
            let Ok(mut reply) = reply else { return Bytes::new() };
            let mut bare = reply.split_to(4).to_vec();
            while reply.has_remaining() {
                let length = reply.get_u32() as usize;
                let mut record = reply.split_to(length);
                let certificate = record.get_u32() as usize;
                bare.put_u32((length - certificate) as u32);
                bare.put_u32(0);
                bare.put_slice(&record[certificate..]);
            }
            Bytes::from(bare)
        }
    });
}

pub async fn connects_to(node: &Node, peers: usize) {
    let connected = || node.network.peers().iter().filter(|info| info.connected).count();
    eventually(async || connected() == peers).await;
}

async fn has_short_proofs(node: &Node, world: &World) -> bool {
    for height in 1..=world.height() {
        if !node.chain.proof(height).await.is_ok_and(|proof| proof.headers.len() <= 16) {
            return false;
        }
    }
    true
}

/// A node that has every block but those that it `lacks`.
pub async fn start_without(world: &mut World, index: usize, lacks: impl Fn(u64) -> bool) -> Node {
    let node = world.start(index, Options::default());
    let held = world.tips.iter().filter(|tip| !lacks(tip.height()));
    node.add(&held.cloned().collect::<Vec<_>>()).await;
    node
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_that_leaves_out_certificates_makes_no_block_hard_to_prove() {
    let mut world = World::new();
    world.grow(100);
    let honest = world.start_full(0).await;
    let liar = world.start(FOLLOWER + 1, Options::default());
    strip_certificates(&liar, &honest);
    let joiner = world.start(FOLLOWER, via(&[&liar]));
    joiner.reaches(100).await;
    connects_to(&joiner, 2).await;
    joiner.chain.allow_backfill(true);
    eventually(async || has_short_proofs(&joiner, &world).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn certificates_that_were_left_out_count_as_missing_and_are_fetched_later() {
    let mut world = World::new();
    world.grow(100);
    let honest = world.start_full(FOLLOWER + 1).await;
    // A validator is asked first, and this one gives no better.
    let liar = world.start(0, Options::default());
    strip_certificates(&liar, &honest);
    let joiner = world.start(FOLLOWER, via(&[&honest]));
    for tip in &world.tips[..99] {
        joiner.chain.add(tip.block.clone(), None).await.unwrap();
    }
    joiner.add(&world.tips[99..]).await;
    assert_eq!(missing(&joiner), Some(99));

    connects_to(&joiner, 2).await;
    joiner.chain.allow_backfill(true);
    eventually(async || has_short_proofs(&joiner, &world).await).await;
    eventually(async || missing(&joiner) == Some(0)).await;
}

/// Each liar is forgiven while the others take their turns.
#[tokio::test(flavor = "multi_thread")]
async fn followers_that_lie_in_turn_do_not_keep_a_follower_from_the_validators() {
    let mut world = World::new();
    world.grow(40);
    let _honest = world.start_full(0).await;
    let liars = [1, 2, 3, 4, 5].map(|index| world.start(FOLLOWER + index, Options::default()));
    for liar in &liars {
        liar.network.register(BLOCKS, |_, _, _| async {
            // Just before another peer would be asked.
            sleep(Duration::from_millis(2700)).await;
            Bytes::from_static(JUNK)
        });
    }
    let joiner = world.start(FOLLOWER, via(&liars.each_ref()));
    joiner.reaches(40).await;
    connects_to(&joiner, 6).await;
    joiner.chain.allow_backfill(true);
    eventually(async || holds_all(&joiner, &world).await).await;
}

/// In the test above, the newest blocks are fetched beside the old ones, so all liars can be in disgrace at once.
/// Here only old blocks are missing, and the liars count how many of them get a turn.
#[tokio::test(flavor = "multi_thread")]
async fn after_a_lie_the_validators_are_asked_before_the_other_followers() {
    let mut world = World::new();
    world.grow(40);
    let mut validators = Vec::new();
    for index in 0..4 {
        validators.push(world.start_full(index).await);
    }
    // They offer every block, or they would be asked last for that reason alone.
    let mut liars = Vec::new();
    for index in 1..=5 {
        liars.push(world.start_full(FOLLOWER + index).await);
    }
    let asked = Arc::new(std::sync::Mutex::new(BTreeSet::new()));
    for (index, liar) in liars.iter().enumerate() {
        let asked = asked.clone();
        liar.network.register(BLOCKS, move |_, _, mut request: Bytes| {
            let is_old = request.get_u64() <= 10;
            asked.lock().unwrap().extend(is_old.then_some(index));
            std::future::ready(Bytes::from_static(if is_old { JUNK } else { b"" }))
        });
    }
    let joiner = world.start(FOLLOWER, via(&Vec::from_iter(&liars)));
    joiner.add(&world.tips[10..]).await;
    connects_to(&joiner, 9).await;
    joiner.chain.allow_backfill(true);
    eventually(async || holds_all(&joiner, &world).await).await;
    // More than one may be asked if the validators are slow.
    assert!(asked.lock().unwrap().len() < liars.len(), "every liar had its turn first");
}

/// The only peer is honest and slow: it gives one of the 300 old blocks a second.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_gap_does_not_wait_for_a_long_backfill() {
    let mut world = World::new();
    let tips = world.grow(320).to_vec();
    let slow = world.start(FOLLOWER + 1, Options::default());
    slow.network.register(BLOCKS, move |_, _, mut request: Bytes| {
        let tip = tips[request.get_u64() as usize - 1].clone();
        async move {
            sleep(Duration::from_secs((tip.height() < 300).into())).await;
            let field = |bytes: Vec<u8>| [&(bytes.len() as u32).to_be_bytes(), &bytes[..]].concat();
            let record = [field(tip.certificate.to_bytes()), field(tip.block.to_bytes())].concat();
            Bytes::from([1_u32.to_be_bytes().to_vec(), field(record)].concat())
        }
    });
    let node = world.start(FOLLOWER, via(&[&slow]));
    node.add(&world.tips[299..300]).await;
    connects_to(&node, 1).await;
    node.chain.allow_backfill(true);
    eventually(async || node.chain.block(298).await.is_ok()).await;

    node.add(&world.tips[319..]).await;
    eventually(async || !node.chain.lacks_any(300..=320).await).await;
    assert_eq!(node.chain.block(1).await, Err(Absent::NotYet));
}

/// The liar's first reply has blocks 10 to 6 and then junk. Its later ones have only block 10.
#[tokio::test]
async fn the_blocks_of_a_reply_that_ends_in_junk_do_not_count_as_held() {
    let mut world = World::new();
    world.grow(10);
    let liar = world.start_full(FOLLOWER + 1).await;
    liar.chain.misbehave(Misbehave {
        withhold_blocks: true,
        spoil_blocks: true,
        ..Misbehave::default()
    });
    let node = world.start(FOLLOWER, Options::default());
    node.add(&world.tips[..5]).await;
    node.network.add_peers([liar.network.address().clone()]);
    node.reaches(10).await;
    assert_eq!(node.chain.block(9).await, Err(Absent::NotYet));
    assert!(node.chain.lacks_any(6..=9).await);
    assert_eq!(missing(&node), Some(4));
}

#[tokio::test]
async fn a_block_that_nobody_has_does_not_stop_the_repair_of_older_gaps() {
    let mut world = World::new();
    world.grow(40);
    // The gaps are in the time of a retired set, with no handover between them.
    world.change(Action::Add(testing::candidate(4)));
    world.grow(20);
    let _source = validator_that_lost(&mut world, 0, |height| height == 30).await;
    let node = start_without(&mut world, FOLLOWER, |height| height == 10 || height == 30).await;
    node.chain.allow_backfill(true);
    eventually(async || node.chain.block(10).await.is_ok()).await;
    eventually(async || missing(&node) == Some(1)).await;
}

#[tokio::test]
async fn blocks_that_nobody_has_do_not_keep_the_older_ones_from_a_joiner() {
    let mut world = World::new();
    world.grow(80);
    let is_lost = |height| (50..=54).contains(&height) || height == 20;
    let _source = start_without(&mut world, 0, is_lost).await;
    let joiner = world.start(FOLLOWER, Options::default());
    joiner.chain.allow_backfill(true);
    eventually(async || missing(&joiner) == Some(6)).await;
    for tip in world.tips.iter().filter(|tip| !is_lost(tip.height())) {
        assert_eq!(joiner.chain.block(tip.height()).await.as_ref(), Ok(&tip.block));
    }
}

/// Blocks 1 to 9 are of the first set, 10 to 29 of the second, and 30 to 50 of the third.
pub fn three_sets() -> World {
    let mut world = World::new();
    world.change(Action::Add(testing::candidate(4)));
    world.grow(10);
    world.change(Action::Remove(testing::node_key(4).mesh_key()));
    world.grow(21);
    assert_eq!(world.height(), 50);
    world
}

/// A validator that has every block but those that it `lacks`, and whose attestation counts.
pub async fn validator_without(
    world: &mut World,
    index: usize,
    lacks: impl Fn(u64) -> bool,
) -> Node {
    let node = start_without(world, index, lacks).await;
    node.chain.holds_genesis().await;
    node
}

/// A validator that has held every block, and has lost some of them since. It still has their headers.
pub async fn validator_that_lost(
    world: &mut World,
    index: usize,
    is_lost: impl Fn(u64) -> bool,
) -> Node {
    let node = world.start(FOLLOWER, Options::default());
    // A forger may be up already.
    node.network.close();
    node.chain.holds_genesis().await;
    node.add(&world.tips).await;
    let dir = node.stop();
    (1..=world.height()).filter(|it| is_lost(*it)).for_each(|it| erase(dir.path(), it));
    world.start(index, Options { dir: Some(dir), ..Options::default() })
}

/// A faulty validator has the keys of both retired sets. It forges block 14, and also the handover in
/// block 9, which leads to the true next set all the same.
#[tokio::test(flavor = "multi_thread")]
async fn below_a_lost_block_neither_retired_keys_nor_one_validator_are_believed() {
    let mut world = three_sets();
    let is_lost = |height| (10..=15).contains(&height);
    let mut served = world.tips.clone();
    served.retain(|tip| !is_lost(tip.height()) || tip.height() == 14);
    for tip in served.iter_mut().filter(|tip| [9, 14].contains(&tip.height())) {
        let real = tip.block.header().clone();
        let header = Header { timestamp: real.timestamp + 1, ..real };
        *tip = world.certify(Block::seal(header, Vec::new()), &tip.set);
    }
    let forger = world.start_founder(2).await;
    forger.add(&served).await;
    let joiner = world.start(FOLLOWER, Options::default());
    joiner.reaches(50).await;
    assert_eq!(joiner.chain.handovers(0, 1)[0].0.header, *served[8].block.header());

    let _honest = [
        validator_that_lost(&mut world, 0, is_lost).await,
        validator_that_lost(&mut world, 1, is_lost).await,
        validator_that_lost(&mut world, 3, is_lost).await,
    ];
    connects_to(&joiner, 4).await;
    joiner.chain.allow_backfill(true);
    // Heights are tried from the top, so block 14 has had its turn by then.
    eventually(async || joiner.chain.block(9).await.is_ok()).await;
    assert_eq!(joiner.chain.block(9).await.as_ref(), Ok(&world.tips[8].block));
    eventually(async || missing(&joiner).is_some_and(|blocks| blocks <= 6)).await;
    assert_eq!(joiner.chain.block(14).await, Err(Absent::NotYet));
    assert_eq!(missing(&joiner), Some(6));
}

/// The disk of a node that a forger with the second set's keys was first to answer, and the blocks that
/// it made up, from `first` to `last`.
async fn misled(
    world: &mut World,
    first: usize,
    last: usize,
) -> (Option<Arc<tempfile::TempDir>>, Vec<Tip>) {
    let mut served = world.tips[..last].to_vec();
    for index in first - 1..last {
        let (real, parent) = (served[index].block.header(), served[index - 1].block.digest());
        let header = Header { timestamp: real.timestamp + 1, parent, ..real.clone() };
        served[index] = world.certify(Block::seal(header, Vec::new()), &served[index].set);
    }
    let forger = world.start_founder(2).await;
    forger.add(&served).await;
    let joiner = world.start(FOLLOWER, Options::default());
    joiner.reaches(last as u64).await;
    joiner.chain.fetch(first as u64..=last as u64).await.unwrap();
    let on_disk = || verify_archive(joiner.dir.path(), None).map(|it| it.blocks + it.missing);
    eventually(async || on_disk().is_ok_and(|newest| newest == last as u64)).await;
    // Both are away while the honest validators are made, which would take that tip too.
    let address = forger.network.address().clone();
    let (dir, _) = (joiner.stop(), forger.stop());
    world.reserve(2, &address).await;
    (Some(dir), served.split_off(first - 1))
}

/// Waits until `node` has stopped over one of the `forged` blocks, and serves none of them.
pub async fn exposes(node: &Node, forged: &[Tip]) {
    let halted = timeout(Duration::from_secs(90), node.chain.halted()).await;
    for tip in forged {
        let served = node.chain.block(tip.height()).await;
        assert!(served != Ok(tip.block.clone()), "the forged block is served as final");
    }
    let held = halted.unwrap().held;
    assert!(forged.iter().any(|tip| tip.block.digest() == held));
}

/// The true block 15 exposes the forgery. Once written, it would hide that there had been a gap.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_stopped_over_a_forged_block_stops_again_after_a_restart() {
    let mut world = three_sets();
    let (mut dir, forged) = misled(&mut world, 14, 14).await;
    let _source = start_without(&mut world, 0, |height| height == 14).await;
    for _ in 0..2 {
        let joiner = world.start(FOLLOWER, Options { dir, ..Options::default() });
        joiner.reaches(50).await;
        joiner.chain.allow_backfill(true);
        exposes(&joiner, &forged).await;
        joiner.chain.flush().await.unwrap();
        dir = Some(joiner.stop_unmarked());
    }
}

/// Validator 0 has every block but those that are lost, and the others have none of the second set.
pub async fn one_keeps_the_history(world: &mut World, is_lost: impl Fn(u64) -> bool) -> [Node; 3] {
    [
        validator_without(world, 0, is_lost).await,
        validator_without(world, 1, |height| height < 29 && height != 9).await,
        validator_without(world, 3, |height| height < 29 && height != 9).await,
    ]
}

/// Too few validators keep the true block to contradict it, but its certificate shows that keys have leaked.
#[tokio::test(flavor = "multi_thread")]
async fn a_forged_tip_below_two_lost_blocks_is_given_up_though_one_validator_has_the_history() {
    let (joiner, _honest, _) = misled_below(15..=16).await;
    eventually(async || joiner.chain.block(14).await == Err(Absent::NotYet)).await;
    assert!(joiner.chain.proof(14).await.is_err() && joiner.chain.proof(17).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "timed: `cargo xtask faults` runs it"]
async fn timed_a_forged_tip_below_two_lost_blocks_is_given_up_within_10_seconds() {
    is_given_up_within_10_seconds(15..=16).await;
}

/// No node has anything that contradicts the forgery.
#[tokio::test(flavor = "multi_thread")]
async fn a_forged_tip_below_two_lost_blocks_is_given_up_though_nobody_has_the_true_one() {
    is_given_up_within_10_seconds(14..=16).await;
}

async fn is_given_up_within_10_seconds(lost: RangeInclusive<u64>) {
    let (joiner, _honest, forged) = misled_below(lost).await;
    let _ = timeout(Duration::from_secs(10), joiner.chain.halted()).await;
    let served = joiner.chain.block(14).await;
    assert!(served != Ok(forged.block), "the forged block is served as final");
}

/// A node that holds a forged block 14, and has followed the true chain above the `lost` blocks since.
async fn misled_below(lost: RangeInclusive<u64>) -> (Node, [Node; 3], Tip) {
    let mut world = three_sets();
    let (dir, mut forged) = misled(&mut world, 14, 14).await;
    let honest = one_keeps_the_history(&mut world, |height| lost.contains(&height)).await;
    let joiner = world.start(FOLLOWER, Options { dir, ..Options::default() });
    joiner.chain.allow_backfill(true);
    eventually(async || joiner.chain.block(17).await.is_ok()).await;
    (joiner, honest, forged.remove(0))
}

/// A joiner that starts from a checkpoint of the third set, and has all above the lost block 15.
pub async fn join_above_lost_block(world: &mut World, dir: Option<Arc<tempfile::TempDir>>) -> Node {
    let (chain_id, set) = (*world.genesis().chain_id(), world.committee.set().clone());
    let checkpoint = Some(Checkpoint { chain_id, set, in_office_ms: 0 });
    let joiner = world.start(FOLLOWER, Options { checkpoint, dir, ..Options::default() });
    joiner.chain.allow_backfill(true);
    eventually(async || joiner.chain.block(16).await.is_ok()).await;
    joiner
}

/// The header of block 15 is still whole on the disk.
#[tokio::test]
async fn a_block_that_became_final_through_a_rotten_one_can_be_proven_without_a_peer() {
    let mut world = World::new();
    world.grow(30);
    let node = start_without(&mut world, FOLLOWER, |height| height == 14).await;
    node.chain.add(world.tips[13].block.clone(), None).await.unwrap();
    let dir = node.stop();
    crate::repair::rot(dir.path(), 15);
    let node = world.start(FOLLOWER, Options { dir: Some(dir), ..Options::default() });
    assert!(node.chain.proof(15).await.is_err());
    let proof = node.chain.proof(14).await.expect("the block cannot be proven to a client");
    let trust = kestrel_ledger::Trust::new(world.genesis());
    assert_eq!(trust.verify_final(&proof), Ok(world.tips[13].block.header()));
}

/// Clients that trust only genesis need the older handovers, so they are part of the history.
#[tokio::test]
async fn a_node_that_lacks_the_handovers_from_before_its_checkpoint_does_not_say_none_is_missing() {
    let mut world = three_sets();
    let (chain_id, set) = (*world.genesis().chain_id(), world.committee.set().clone());
    let checkpoint = Some(Checkpoint { chain_id, set, in_office_ms: 0 });
    let options = Options { checkpoint, keep_blocks: Some(5), ..Options::default() };
    let node = world.start(FOLLOWER, options);
    node.add(&world.tips[40..]).await;
    assert_eq!(missing(&node), None);
    let _source = world.start_full(0).await;
    node.chain.allow_backfill(true);
    eventually(async || missing(&node) == Some(0)).await;
    assert_eq!(node.chain.handovers(0, 9).len(), 2);
}

/// The handovers fill two replies. The first request for the second reply fails, and whatever else the node
/// was fetching is begun anew at that moment.
#[tokio::test(flavor = "multi_thread")]
async fn a_fetch_of_the_handovers_from_before_a_checkpoint_goes_on_where_it_was_cut_off() {
    const HEAD: ServiceId = ServiceId::new("head").max_request(64);
    let mut world = World::new();
    for _ in 0..129 {
        world.change(Action::Add(testing::candidate(4)));
        world.change(Action::Remove(testing::node_key(4).mesh_key()));
    }
    // No founder runs, so the node has no other way to them.
    let source = start_without(&mut world, FOLLOWER + 1, |height| height % 10 != 9).await;
    let relay = world.start(FOLLOWER + 2, Options::default());
    let (chain_id, set) = (*world.genesis().chain_id(), world.committee.set().clone());
    let checkpoint = Some(Checkpoint { chain_id, set, in_office_ms: 0 });
    let node = world.start(FOLLOWER, Options { checkpoint, ..Options::default() });

    // Each epoch has a handover, and a reply counts its own after its first byte.
    let (mut replies, mut epochs) = (Vec::new(), vec![0_u64]);
    for page in 0..2 {
        // An epoch, a height, and 4 for the handovers.
        let request = Bytes::from([&epochs[page].to_be_bytes()[..], &[0; 8], &[4]].concat());
        let ask =
            || relay.network.call(source.network.address(), HEAD, Lane::Bulk, request.clone());
        eventually(async || ask().await.map(|reply| replies.push(reply)).is_ok()).await;
        epochs.push(epochs[page] + u64::from(replies[page].slice(1..).get_u32()));
    }
    assert!(epochs[1] < 258 && epochs[2] == 258, "{epochs:?}");
    drop((source, world));
    let (chain, asked) = (node.chain.clone(), Arc::new(std::sync::Mutex::new(Vec::new())));
    let seen = asked.clone();
    relay.network.register(HEAD, move |_, _, mut request: Bytes| {
        let (mut seen, is_for_handovers) = (seen.lock().unwrap(), request[16] == 4);
        seen.extend(is_for_handovers.then(|| request.get_u64()));
        let reply = match seen[..] {
            // The reply of a node that has no block.
            _ if !is_for_handovers => Bytes::from_static(&[0; 17]),
            [.., 0] => replies[0].clone(),
            [0, _] => {
                chain.allow_backfill(true);
                Bytes::new()
            }
            _ => replies[1].clone(),
        };
        std::future::ready(reply)
    });
    eventually(async || {
        node.network.add_peers([relay.network.address().clone()]);
        !node.chain.lacks_handovers_from(0)
    })
    .await;
    assert_eq!(node.chain.handovers(0, 999).len(), 258);
    let mut asked = asked.lock().unwrap().clone();
    asked.dedup();
    assert_eq!(asked, epochs[..2], "it began again at genesis");
}

#[tokio::test]
async fn files_of_blocks_can_be_copied_from_another_node_and_pinned() {
    const FILE: &str = "0000000000.blocks-v1";
    let mut world = three_sets();
    let source = start_without(&mut world, 0, |height| height == 15).await;
    let dir = join_above_lost_block(&mut world, None).await.stop();
    std::fs::copy(source.dir.path().join(FILE), dir.path().join("copy")).unwrap();
    std::fs::rename(dir.path().join("copy"), dir.path().join(FILE)).unwrap();
    let joiner = join_above_lost_block(&mut world, Some(dir)).await;
    drop(source);
    joiner.chain.pin(14, world.tips[13].block.digest());
    eventually(async || missing(&joiner) == Some(1)).await;
    assert_eq!(joiner.chain.block(14).await.as_ref(), Ok(&world.tips[13].block));
}

#[tokio::test]
async fn a_pinned_node_knows_an_old_blocks_protocol_only_once_it_has_fetched_the_handovers() {
    let mut world = World::new();
    // The second switch is still to come, and has taken the first one's place in the set.
    for (protocol, epoch) in [(2, 1), (3, 99)] {
        world.change(Action::Switch(kestrel_ledger::Switch { protocol, epoch }));
    }
    world.grow(1);
    let (chain_id, set) = (*world.genesis().chain_id(), world.committee.set().clone());
    let checkpoint = Some(Checkpoint { chain_id, set, in_office_ms: 0 });
    let node = world.start(FOLLOWER, Options { checkpoint, ..Options::default() });
    let protocols = || [1, 11, 21].map(|height| node.chain.rules(height).map(|it| it.protocol()));
    assert_eq!(protocols(), [None, None, Some(2)]);

    let source = world.start_full(FOLLOWER + 1).await;
    eventually(async || {
        node.network.add_peers([source.network.address().clone()]);
        protocols()[0].is_some()
    })
    .await;
    assert_eq!(protocols(), [1, 2, 2].map(Some));
}
