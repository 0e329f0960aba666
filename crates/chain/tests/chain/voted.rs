//! The blocks that a validator voted for, and that are in no archive.

use std::{collections::BTreeSet, fs, path::Path, slice, time::Duration};

use kestrel_ledger::{Action, Block, Header, testing};

use crate::world::{FOLLOWER, Node, Options, World, eventually, via};

/// Of how many blocks any file is left.
fn voted_files(node: &Node) -> usize {
    let files = fs::read_dir(node.dir.path().join("voted")).into_iter().flatten().flatten();
    BTreeSet::from_iter(files.map(|it| it.path().with_extension(""))).len()
}

#[tokio::test]
async fn a_voted_block_outlasts_any_flipped_bit_and_the_loss_of_either_file() {
    let mut world = World::new();
    let block = world.grow(1)[0].block.clone();
    let node = world.start(FOLLOWER, Options::default());
    node.chain.keep_voted(block.clone()).await.unwrap();
    let file = node.dir.path().join(format!("voted/1-{}", block.digest()));
    let is_kept = async || node.chain.voted_block(block.digest()).await.as_ref() == Some(&block);
    let flip_each_byte = async |file: &Path| {
        let sound = fs::read(file).unwrap();
        for at in 0..sound.len() {
            let mut bytes = sound.clone();
            bytes[at] ^= 1 << (at % 8);
            fs::write(file, bytes).unwrap();
            assert!(is_kept().await, "byte {at} of {}", file.display());
        }
        fs::write(file, sound).unwrap();
    };
    flip_each_byte(&file).await;
    let mut files = file.parent().unwrap().read_dir().unwrap().map(|it| it.unwrap().path());
    let parity = files.find(|it| *it != file).unwrap();
    flip_each_byte(&parity).await;
    for lost in [&file, &parity] {
        fs::remove_file(lost).unwrap();
        assert!(is_kept().await, "without {}", lost.display());
        node.chain.keep_voted(block.clone()).await.unwrap();
    }
    // As a power cut can leave it.
    fs::write(parity, "").unwrap();
    flip_each_byte(&file).await;
}

/// No consensus runs here, and no backfill is allowed to the voters, as in a node that is retired,
/// incomplete, or has set the files of consensus aside.
#[tokio::test]
async fn the_only_copies_of_final_blocks_are_had_from_their_voters_after_a_restart() {
    let mut world = World::new();
    let tips = world.grow(30).to_vec();
    let mut disks = Vec::new();
    // Each has every other block, and first a rival of it, as from a leader that sent two.
    for voter in 0..2 {
        let node = world.start(FOLLOWER + voter, Options::default());
        node.add(&tips[..5]).await;
        for tip in tips[5..9].iter().skip(voter).step_by(2) {
            let rival = Header { timestamp: 7, ..tip.block.header().clone() };
            node.chain.keep_voted(Block::seal(rival, Vec::new()).into()).await.unwrap();
            node.chain.keep_voted(tip.block.clone()).await.unwrap();
        }
        disks.push(node.stop());
    }
    let other = world.start(0, Options::default());
    other.add(&tips[9..]).await;

    let one = world.start(FOLLOWER, Options { dir: disks.pop(), ..via(&[&other]) });
    let two = world.start(FOLLOWER + 1, Options { dir: disks.pop(), ..via(&[&other, &one]) });
    one.network.add_peers([two.network.address().clone()]);
    other.network.add_peers([&one, &two].map(|voter| voter.network.address().clone()));
    let expected: Vec<_> = tips.iter().map(|tip| tip.block.clone()).collect();
    eventually(async || other.chain.fetch(1..=30).await.as_ref() == Ok(&expected)).await;
    eventually(async || voted_files(&one) + voted_files(&two) == 0).await;
}

#[tokio::test]
async fn a_voted_block_stays_while_its_height_is_missing_and_goes_once_it_is_held() {
    let mut world = World::new();
    let tips = world.grow(9).to_vec();
    let node = world.start(0, Options::default());
    for tip in [&tips[1], &tips[4], &tips[8]] {
        node.chain.keep_voted(tip.block.clone()).await.unwrap();
    }
    // Nobody has block 6, so nothing shows that block 5 is final.
    node.add(&tips[..3]).await;
    node.add(&tips[6..8]).await;
    eventually(async || voted_files(&node) < 3).await;
    node.add(&tips[8..]).await;
    eventually(async || voted_files(&node) < 2).await;
    node.add(slice::from_ref(&tips[5])).await;
    eventually(async || node.chain.block(5).await == Ok(tips[4].block.clone())).await;
    eventually(async || voted_files(&node) == 0).await;
}

/// Consensus hands over nothing that lies so far below the blocks that the archive has.
#[tokio::test]
async fn a_long_run_of_voted_blocks_is_archived_after_a_restart_however_far_below_the_tip() {
    let mut world = World::new();
    let tips = world.grow(150).to_vec();
    let voter = world.start(FOLLOWER, Options::default());
    for tip in &tips[..75] {
        voter.chain.keep_voted(tip.block.clone()).await.unwrap();
    }
    voter.add(&tips[75..]).await;
    let voter = world.start(FOLLOWER, Options { dir: Some(voter.stop()), ..Options::default() });
    eventually(async || !voter.chain.lacks_any(1..=150).await).await;
}

#[tokio::test]
async fn a_voter_that_learns_only_the_header_of_its_block_makes_the_block_its_tip() {
    let mut world = World::new();
    world.change(Action::Add(testing::candidate(4)));
    let (last, earlier) = world.tips.split_last().map(|(a, b)| (a.clone(), b.to_vec())).unwrap();
    let voter = world.start(FOLLOWER, Options::default());
    voter.add(&earlier).await;
    voter.chain.keep_voted(last.block.clone()).await.unwrap();

    // A peer that has lost its blocks still passes on the handover.
    let peer = world.start_full(FOLLOWER + 1).await.stop();
    for entry in fs::read_dir(peer.path()).unwrap().flatten() {
        if entry.file_name().to_string_lossy().contains(".blocks") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    let peer = world.start(FOLLOWER + 1, Options { dir: Some(peer), ..Options::default() });
    voter.network.add_peers([peer.network.address().clone()]);
    voter.reaches(last.height()).await;
}

#[tokio::test]
async fn a_sets_last_block_is_not_archived_while_its_handover_cannot_be_saved() {
    let mut world = World::new();
    world.change(Action::Add(testing::candidate(4)));
    let (last, earlier) = world.tips.split_last().map(|(a, b)| (a.clone(), b.to_vec())).unwrap();
    let voter = world.start(FOLLOWER, Options::default());
    voter.add(&earlier).await;
    voter.chain.keep_voted(last.block.clone()).await.unwrap();
    fs::create_dir(voter.dir.path().join("handovers-v1.new")).unwrap();
    voter.chain.add(last.block.clone(), Some(last.certificate.clone())).await.unwrap_err();

    // The voted blocks are settled every three seconds.
    tokio::time::sleep(Duration::from_secs(8)).await;
    assert_eq!(voted_files(&voter), 1);
    let mut left = fs::read_dir(voter.dir.path().join("voted")).unwrap().flatten();
    assert!(left.any(|it| it.path().extension().is_none()), "only the parity is left");
    let voter = world.start(FOLLOWER, Options { dir: Some(voter.stop()), ..Options::default() });
    assert_eq!(voter.height(), last.height() - 1);
}

/// An earlier build has left such disks.
#[tokio::test]
async fn a_sets_last_block_stands_in_for_its_handover_with_no_peer() {
    let mut world = World::new();
    world.change(Action::Add(testing::candidate(4)));
    let dir = world.start_full(FOLLOWER).await.stop();
    let copies = ["handovers-v1", "handovers-copy-v1"].map(|name| dir.path().join(name));
    copies.iter().for_each(|copy| fs::remove_file(copy).unwrap());

    let node = world.start(FOLLOWER, Options { dir: Some(dir), ..Options::default() });
    node.reaches(world.height()).await;
    eventually(async || copies.iter().all(|copy| copy.exists())).await;
    assert!(!node.dir.path().join("blank").exists());
}

#[tokio::test]
async fn a_block_that_consensus_has_is_fetched_only_if_that_does_not_bring_it() {
    let mut world = World::new();
    world.grow(3);
    let nodes = [world.start_full(0).await, world.start_full(1).await, world.start_full(2).await];
    eventually(async || nodes[0].chain.is_current()).await;
    // As after a failed turn, consensus has been silent for so long that peers are asked.
    tokio::time::sleep(Duration::from_millis(2500)).await;
    let tip = world.grow(1).last().unwrap().clone();
    nodes[0].chain.keep_voted(tip.block.clone()).await.unwrap();
    let received = || nodes[0].height() == 4;
    let began = std::time::Instant::now();
    for node in &nodes[1..] {
        node.add(slice::from_ref(&tip)).await;
    }
    eventually(async || received()).await;
    assert!(began.elapsed() > Duration::from_secs(1), "it was fetched at once");
}

/// Consensus begins with the tip that peers have brought, and hands that back. It may never hear of the next block.
#[tokio::test]
async fn peers_are_asked_for_the_next_block_until_consensus_has_had_one_of_its_own() {
    let mut world = World::new();
    world.grow(3);
    let full = [world.start_full(0).await, world.start_full(1).await, world.start_full(2).await];
    let joiner = world.start(3, Options::default());
    joiner.reaches(3).await;
    // These three keep each other current, so that the joiner has no other reason to ask.
    let (behind, next) = ([&full[1], &full[2], &joiner], world.grow(1).to_vec());
    eventually(async || behind.iter().all(|node| node.chain.is_current())).await;
    let is_fetched = async || {
        for node in behind {
            node.add(&world.tips[2..3]).await;
        }
        full[0].add(&next).await;
        joiner.height() == 4
    };
    eventually(is_fetched).await;
}
