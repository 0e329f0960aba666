//! Finding transfers by id: across restarts, gaps, damage and the edge of the window.

use std::{fs, ops::RangeInclusive, path::PathBuf, time::Duration};

use kestrel_chain::{Search, TransferIndex};
use kestrel_ledger::{Address, Signature, Transfer};
use kestrel_trie::Hash;
use tokio::{
    runtime::{Builder, Handle},
    task::JoinHandle,
};

use crate::world::{FOLLOWER, Node, Options, World};

/// Enough for a table to have several buckets.
const PER_BLOCK: u64 = 20;

fn transfer(height: u64, nonce: u64) -> Transfer {
    let (from, to) = (Address([1; 32]), Address([2; 32]));
    Transfer { from, to, amount: height, nonce, signature: Signature([0; 64]) }
}

fn world(blocks: u64) -> World {
    let mut world = World::new();
    for height in 1..=blocks {
        let transfers = (0..PER_BLOCK).map(|nonce| transfer(height, nonce)).collect();
        world.tips.push(world.committee.extend(Hash([1; 32]), transfers, Vec::new()));
    }
    world
}

struct Running(TransferIndex, JoinHandle<()>);

impl Running {
    fn start(node: &Node, window: u64) -> Self {
        Self::start_on(node, window, Handle::current())
    }

    fn start_on(node: &Node, window: u64, background: Handle) -> Self {
        let index = TransferIndex::new(node.chain.clone(), node.dir.path().join("index"), window);
        Self(index.clone(), tokio::spawn(index.run(background)))
    }

    async fn find(&self, height: u64, nonce: u64) -> Search {
        self.0.catch_up(Duration::from_secs(90)).await;
        self.0.find(transfer(height, nonce).id(), Duration::from_secs(90)).await
    }

    async fn finds_all(&self, heights: RangeInclusive<u64>) {
        for (height, nonce) in heights.flat_map(|h| (0..PER_BLOCK).map(move |nonce| (h, nonce))) {
            assert_eq!(self.find(height, nonce).await, Search::Found(height, nonce as u16));
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.1.abort();
    }
}

fn not_found<const N: usize>(searched: [(u64, u64); N], whole_window: bool) -> Search {
    Search::NotFound { searched: searched.map(|(from, to)| from..=to).into(), whole_window }
}

fn tables(node: &Node) -> Vec<PathBuf> {
    fs::read_dir(node.dir.path().join("index")).unwrap().map(|it| it.unwrap().path()).collect()
}

#[tokio::test]
async fn the_window_survives_a_restart_and_can_shrink_and_grow() {
    let mut world = world(200);
    let node = world.start_full(FOLLOWER).await;
    Running::start(&node, 150).finds_all(51..=200).await;
    let written = tables(&node);

    let node = world.start(FOLLOWER, Options { dir: Some(node.stop()), ..Options::default() });
    let index = Running::start(&node, 150);
    index.finds_all(51..=200).await;
    assert_eq!(index.find(50, 0).await, not_found([(51, 200)], true));
    assert_eq!(tables(&node), written);
    drop(index);

    assert_eq!(Running::start(&node, 10).find(190, 0).await, not_found([(191, 200)], true));
    assert_eq!(tables(&node).len(), 1);
    Running::start(&node, 1000).finds_all(1..=200).await;
}

#[tokio::test]
async fn a_search_names_the_gaps_in_a_joiners_history_until_they_are_filled() {
    let mut world = world(90);
    let node = world.start(FOLLOWER, Options::default());
    node.add(&world.tips[10..20]).await;
    node.add(&world.tips[80..]).await;
    let index = Running::start(&node, 1000);
    assert_eq!(index.find(15, 0).await, Search::Found(15, 0));
    assert_eq!(index.find(50, 0).await, not_found([(11, 20), (81, 90)], false));

    node.add(&world.tips).await;
    crate::world::eventually(async || index.find(0, 0).await == not_found([(1, 90)], true)).await;
    index.finds_all(1..=90).await;
}

#[tokio::test]
async fn a_damaged_table_is_never_reported_as_searched_and_is_made_again() {
    let mut world = world(64);
    let node = world.start_full(FOLLOWER).await;
    let damages: [fn(&mut Vec<u8>); 4] = [
        |bytes| bytes[20] ^= 1,
        |bytes| bytes[540..].fill(0),
        |bytes| bytes.truncate(5000),
        |bytes| bytes[5000] ^= 1,
    ];
    Running::start(&node, 64).finds_all(1..=64).await;
    for damage in damages {
        let [table] = &tables(&node)[..] else { panic!("64 blocks make one table") };
        let mut bytes = fs::read(table).unwrap();
        damage(&mut bytes);
        fs::write(table, bytes).unwrap();
        let index = Running::start(&node, 64);
        for (height, nonce) in (1..=64).flat_map(|h| (0..PER_BLOCK).map(move |nonce| (h, nonce))) {
            let found = index.find(height, nonce).await;
            assert!(
                found == Search::Found(height, nonce as u16) || found == not_found([], false),
                "{found:?}"
            );
        }
        index.finds_all(1..=64).await;
    }
}

#[tokio::test]
async fn a_table_that_a_crash_cut_short_is_made_again_before_a_search_misses() {
    let mut world = world(64);
    let node = world.start_full(FOLLOWER).await;
    Running::start(&node, 64).finds_all(1..=64).await;
    for lost in [1, 4096, 10_200] {
        let [table] = &tables(&node)[..] else { panic!("64 blocks make one table") };
        let bytes = fs::read(table).unwrap();
        fs::write(table, &bytes[..bytes.len() - lost]).unwrap();
        Running::start(&node, 64).finds_all(1..=64).await;
    }
}

#[tokio::test]
async fn what_a_restart_lost_is_indexed_again_although_background_threads_get_no_time() {
    let mut world = world(127);
    let node = world.start_full(FOLLOWER).await;
    Running::start(&node, 150).finds_all(1..=127).await;

    // Nothing drives this runtime.
    let starved = Builder::new_current_thread().build().unwrap();
    let index = Running::start_on(&node, 150, starved.handle().clone());
    let found = index.find(1, 0).await;
    starved.shutdown_background();
    assert_eq!(found, Search::Found(1, 0));
}

#[tokio::test]
async fn a_table_of_another_chain_hides_no_transfer() {
    let (mut other, mut world) = (World::of(5), world(64));
    other.grow(64);
    let (foreign, node) = (other.start_full(FOLLOWER).await, world.start_full(FOLLOWER).await);
    Running::start(&foreign, 100).find(1, 0).await;
    assert_eq!(tables(&foreign).len(), 1);
    fs::rename(foreign.dir.path().join("index"), node.dir.path().join("index")).unwrap();
    Running::start(&node, 100).finds_all(1..=64).await;
}

#[tokio::test]
async fn a_file_of_another_chains_blocks_is_damage_and_is_neither_served_nor_searched() {
    let (mut other, mut world) = (World::new(), world(30));
    other.grow(20);
    let (foreign, own) =
        (other.start_full(FOLLOWER).await.stop(), world.start_full(FOLLOWER).await.stop());
    let file = "0000000000.blocks-v1";
    // Its newest blocks stay, as if they were in the next file.
    let [mut mixed, true_one] = [&foreign, &own].map(|it| fs::read(it.path().join(file)).unwrap());
    let shift = (mixed.len() as u128) << 72;
    for height in 21..=30 {
        let slot = u128::from_be_bytes(true_one.as_chunks().0[height]) + shift;
        mixed.as_chunks_mut().0[height] = slot.to_be_bytes();
    }
    fs::write(own.path().join(file), [mixed, true_one].concat()).unwrap();
    let report = kestrel_chain::verify_archive(own.path(), None).unwrap();
    assert_eq!(report.damaged, Vec::from_iter(1..=20));

    let node = world.start(FOLLOWER, Options { dir: Some(own), ..Options::default() });
    let index = Running::start(&node, 100);
    let unseen = Search::NotFound { whole_window: false, searched: vec![21..=30] };
    assert_eq!(index.find(5, 0).await, unseen);

    let _peer = world.start_full(0).await;
    node.chain.allow_backfill(true);
    crate::world::eventually(async || crate::repair::missing(&node) == Some(0)).await;
    assert!(crate::history::holds_all(&node, &world).await);
    crate::world::eventually(async || index.find(5, 0).await == Search::Found(5, 0)).await;
}
