//! What a node learns of the copies on other disks.

use std::time::{Duration, Instant};

use kestrel_chain::Misbehave;
use kestrel_gates::HistoryCopies;
use kestrel_ledger::{Action, testing};

use crate::{
    sources::validator_without,
    world::{FOLLOWER, Node, Options, World, eventually},
};

async fn validators_without(
    world: &mut World,
    indices: std::ops::Range<usize>,
    lacks: impl Fn(u64) -> bool,
) -> Vec<Node> {
    let mut nodes = Vec::new();
    for index in indices {
        nodes.push(validator_without(world, index, &lacks).await);
    }
    nodes
}

/// What it lacks, whatever it holds.
fn shortfall(node: &Node) -> Option<HistoryCopies> {
    node.chain.history_copies(true).map(|it| HistoryCopies { scarce_blocks_held: 0, ..it })
}

/// Has each say that it holds the state, and find that sound.
fn hold_the_state(nodes: &[Node]) {
    for chain in nodes.iter().map(|node| node.chain.clone()) {
        tokio::spawn(async move {
            let say = async {
                loop {
                    chain.set_has_state(true);
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
            };
            tokio::select! {
                never = chain.read_state_on_request(|| async { true }) => never,
                () = say => {}
            }
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_joiner_finds_the_only_keeper_among_more_followers_than_its_working_set_holds() {
    let mut world = World::new();
    world.grow(40);
    let _validators = validators_without(&mut world, 0..4, |it| it <= 10).await;
    let _others = validators_without(&mut world, FOLLOWER + 2..FOLLOWER + 22, |it| it < 40).await;
    let joiner = world.start(FOLLOWER, Options::default());
    joiner.chain.allow_backfill(true);
    let shortfall = || shortfall(&joiner);
    let followers =
        || joiner.network.peers().into_iter().filter(|it| it.connected && !it.validator);
    eventually(async || followers().count() == 8).await;
    let unfound = HistoryCopies {
        lost_blocks: 10,
        first_lost_range: Some([1, 10]),
        scarce_headers_left: 10,
        ..HistoryCopies::default()
    };
    eventually(async || shortfall() == Some(unfound)).await;

    let keeper = world.start_full(FOLLOWER + 1).await;
    eventually(async || {
        // So it never gets a place in the working set.
        joiner.network.shun(keeper.network.address());
        shortfall() == Some(HistoryCopies::default())
    })
    .await;
    assert!(joiner.chain.block(1).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_that_a_node_holds_and_cannot_prove_count_as_its_own() {
    let mut world = World::new();
    world.grow(20);
    world.change(Action::Add(testing::candidate(4)));
    world.grow(20);
    let _validators = validators_without(&mut world, 0..4, |it| it <= 12).await;
    let holder = validator_without(&mut world, FOLLOWER, |it| (9..=12).contains(&it)).await;
    let holder = world.start(FOLLOWER, Options { dir: Some(holder.stop()), ..Options::default() });
    let scarce = || Some(holder.chain.scarce_history()?.into_iter().map(|it| it.heights).collect());
    eventually(async || scarce() == Some(vec![1..=8])).await;
    assert!(holder.chain.block(1).await.is_err(), "it is proven");
}

#[tokio::test(flavor = "multi_thread")]
async fn fewer_keepers_than_may_lie_count_only_once_they_are_named() {
    let mut world = World::of(13);
    world.grow(40);
    let keeper = world.start_full(0).await;
    let mut others = validators_without(&mut world, 1..3, |it| it == 5).await;
    let lie = Misbehave { false_copies: true, ..Misbehave::default() };
    others.iter().for_each(|liar| liar.chain.misbehave(lie));
    others.extend(validators_without(&mut world, 3..13, |it| it <= 10).await);
    hold_the_state(&others);
    let began = Instant::now();
    let left = || keeper.chain.after_wipe(began.elapsed(), &[]).unwrap();
    eventually(async || {
        assert_ne!(left().scarce_blocks, 0, "nobody else has block 5");
        (left().state_copies, left().scarce_blocks) == (12, 10)
    })
    .await;

    keeper.chain.name_keepers(others[2..4].iter().map(|it| it.network.address().clone()).collect());
    for honest in &others[2..4] {
        honest.chain.allow_backfill(true);
    }
    eventually(async || left().scarce_blocks == 0).await;
    assert_eq!(left().scarce_headers, 10, "four claims may all be false");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_asks_as_many_validators_for_the_state_as_it_needs_and_each_speaks_for_itself() {
    let mut world = World::of(49);
    world.grow(1);
    let validators = validators_without(&mut world, 0..49, |_| false).await;
    hold_the_state(&validators[..18]);
    let follower = world.start_full(FOLLOWER).await;
    eventually(async || {
        follower.chain.set_has_state(false);
        follower.chain.state_copies() == Some(18)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_headers_of_blocks_that_are_declared_lost_are_still_needed_while_a_validator_has_them()
{
    let mut world = World::new();
    world.grow(40);
    let _others = validators_without(&mut world, 1..4, |it| it <= 10).await;
    let joiner = world.start(FOLLOWER, Options::default());
    joiner.chain.declare_lost(1..=10);
    eventually(async || shortfall(&joiner) == Some(HistoryCopies::default())).await;
    let _holder = world.start_full(0).await;
    let wanted =
        HistoryCopies { scarce_headers_left: 10, scarce_blocks_left: 10, ..<_>::default() };
    eventually(async || shortfall(&joiner) == Some(wanted)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_that_are_declared_lost_are_needed_again_once_a_peer_offers_them() {
    let mut world = World::new();
    world.grow(40);
    let _others = validators_without(&mut world, 0..4, |it| it <= 10).await;
    let joiner = world.start(FOLLOWER, Options::default());
    joiner.chain.declare_lost(1..=10);
    let blocks_left = || shortfall(&joiner).map(|it| it.scarce_blocks_left);
    eventually(async || blocks_left() == Some(0)).await;
    let _holder = world.start_full(FOLLOWER + 1).await;
    eventually(async || blocks_left() == Some(10)).await;
}
