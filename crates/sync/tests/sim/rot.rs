//! Rot in the log of every disk, beyond what parity repairs. No store can confirm the parts that it hit.

use kestrel_store::{Config, Disk, MemoryDisk, Store};
use kestrel_sync::{Misbehave, Server, ServerConfig, Spoil, Syncer};
use kestrel_trie::{Fragment, Key, Leaf, Position, Value};
use tokio::time::{sleep, timeout};

use crate::chain::{apply, maintain};
use crate::net::Net;
use crate::world::{SECOND, config, millis, server_config, simulate};

const ACCOUNTS: u64 = 40_000;
const SECTOR: u64 = 4096;
/// Its cells are small, and its log is one file.
const ROOMY: Config =
    Config { retain: 3, memory_bytes: 1 << 32, page_cache_bytes: 0, file_bytes: 128 << 10 };

/// The value is the height of the block that set it.
fn leaf(account: u64, value: u64) -> Leaf {
    Leaf { key: Key::of(&account.to_le_bytes()), value: Value::new(&value.to_le_bytes()).unwrap() }
}

fn recency(value: &Value) -> u128 {
    value.as_bytes().try_into().map_or(0, u64::from_le_bytes).into()
}

fn at_genesis() -> (MemoryDisk, Store) {
    let (disk, mut leaves) = (MemoryDisk::new(), Vec::from_iter((0..ACCOUNTS).map(|n| leaf(n, 0))));
    leaves.sort_by_key(|leaf| leaf.key);
    let store = Store::open_on(disk.clone(), ROOMY).unwrap();
    store.load(leaves).unwrap();
    (disk, store)
}

/// Executes a block, and merges nothing.
fn set(store: &Store, changes: &[Leaf]) {
    let (head, keys) = (store.head().unwrap(), Vec::from_iter(changes.iter().map(|leaf| leaf.key)));
    let update = head.prove(&keys).unwrap().update(changes).unwrap();
    store.finalize(&store.stage(&head, update).unwrap()).unwrap();
}

/// Sets account 0, and `count` others that differ from block to block, to the new height.
fn commit(store: &Store, count: u64) {
    let height = store.head().unwrap().height() + 1;
    let accounts = (height * count..(height + 1) * count).chain([0]);
    set(store, &Vec::from_iter(accounts.map(|n| leaf(n, height))));
}

fn first_log(disk: &MemoryDisk) -> String {
    disk.list().unwrap().into_iter().filter(|name| name.ends_with("log")).min().unwrap()
}

fn log_bytes(disk: &MemoryDisk) -> u64 {
    disk.open(&first_log(disk)).unwrap().size().unwrap()
}

/// Opens a copy of the disk, in whose log these `(offset, length)` are inverted.
fn with_rotten_log(disk: &MemoryDisk, places: &[(u64, u64)]) -> Store {
    let disk = disk.after_power_loss(0);
    let log = disk.open(&first_log(&disk)).unwrap();
    for &(offset, length) in places {
        let mut bytes = vec![0; length.min(log_bytes(&disk) - offset) as usize];
        assert!(log.read(offset, &mut bytes).unwrap());
        log.write(offset, &Vec::from_iter(bytes.iter().map(|byte| !byte))).unwrap();
    }
    let store = Store::open_on(disk, ROOMY).unwrap();
    maintain(&store);
    store
}

/// Says that all frames so far were synced, and returns their size.
fn idle(disk: &MemoryDisk, store: &Store) -> u64 {
    store.flush().unwrap();
    let bytes = log_bytes(disk);
    (0..30).for_each(|_| _ = apply(store, &[]));
    bytes
}

/// Four stores that have each lost three other sectors among ten small blocks.
fn after_small_blocks() -> [Store; 4] {
    let (disk, store) = at_genesis();
    (0..10).for_each(|_| commit(&store, 30));
    let bytes = idle(&disk, &store);
    [0, 1, 2, 3].map(|quarter| with_rotten_log(&disk, &[(quarter * bytes / 4, 3 * SECTOR)]))
}

/// Lets the stores fill each other, and then each salvage once, beside `liars` that know all that the
/// first of them does. Returns the share that each then holds.
fn pool(stores: &[Store], liars: &[Spoil]) -> Vec<f64> {
    pool_with(stores, liars, true)
}

fn pool_with(stores: &[Store], liars: &[Spoil], fill: bool) -> Vec<f64> {
    simulate(async {
        let (net, modes) = (Net::new(1), liars.iter().map(|mode| vec![*mode]));
        let hosts =
            stores.iter().map(|it| (it, Vec::new())).chain(modes.map(|it| (&stores[0], it)));
        for (index, (store, modes)) in hosts.enumerate() {
            let misbehave = Misbehave { modes, share: 1.0, seed: index as u64 };
            let server = Server::new(store.clone(), ServerConfig { misbehave, ..server_config() });
            net.host(index, |host| (host.server, host.delay) = (server.ok(), millis(10)));
        }
        let syncers = Vec::from_iter(stores.iter().enumerate().map(|(index, store)| {
            Syncer::spawn(store.clone(), net.link(index), config(index as u64, fill)).unwrap()
        }));
        syncers.iter().for_each(Syncer::release_fill);
        sleep(30 * SECOND).await;
        assert!(!stores.iter().any(Store::is_complete), "the fill alone was enough");
        for syncer in &syncers {
            syncer.salvage(recency).await.unwrap();
        }
        for syncer in &syncers {
            let _ = timeout(60 * SECOND, syncer.completed()).await;
        }
    });
    stores.iter().map(Store::progress).collect()
}

fn assert_whole(stores: &[Store], held: &[f64], leaves: u64) {
    assert!(stores.iter().all(Store::is_complete), "the state is lost: {held:?}");
    for report in stores.iter().map(|store| store.check().unwrap()) {
        assert_eq!((report.leaves, report.damaged_cells), (leaves, 0));
    }
}

/// Between them the two have every cell, but neither has the hashes in that part.
#[test]
fn stores_that_lost_different_hashes_within_one_part_of_the_crown_complete_each_other() {
    let (disk, store) = at_genesis();
    // All the new keys lie in one part, and so do all the records of the frame.
    let crowd = Vec::from_iter((0..30_000).map(|n| {
        let mut leaf = leaf(ACCOUNTS + n, 1);
        leaf.key.0[0] = 0;
        leaf
    }));
    set(&store, &crowd);
    store.flush().unwrap();
    commit(&store, 0);
    store.flush().unwrap();
    let stores = [2, 10].map(|sector| with_rotten_log(&disk, &[(sector * SECTOR, 4 * SECTOR)]));
    // A repair can stumble on these leaves, since all are new and its chunk is larger than the hole.
    assert_whole(&stores, &pool_with(&stores, &[], false), ACCOUNTS + 30_000);
}

/// A digest hides about three of the 100,000 leaves that each lacks.
#[test]
fn stores_that_differ_in_very_many_leaves_of_one_hole_complete_each_other() {
    const LEAVES: u64 = 200_000;
    let leaves = |value: &dyn Fn(u64) -> u64| {
        let mut leaves = Vec::from_iter((0..LEAVES).map(|n| leaf(n, value(n))));
        leaves.sort_by_key(|leaf| leaf.key);
        leaves
    };
    let root = Fragment::from_leaves(Position::ROOT, &leaves(&|_| 1)).unwrap().hash();
    let stores = [0, 1].map(|half| {
        let store = Store::open_on(MemoryDisk::new(), ROOMY).unwrap();
        store.load(leaves(&|n| (n + half) % 2)).unwrap();
        store.jump(1, root).unwrap();
        store
    });
    assert_whole(&stores, &pool_with(&stores, &[], false), LEAVES);
}

/// The rot is at different places, but each lost block had keys in many parts.
#[test]
fn stores_that_each_lost_three_sectors_with_other_small_blocks_complete_each_other() {
    let stores = after_small_blocks();
    assert_whole(&stores, &pool(&stores, &[]), ACCOUNTS);
}

#[test]
fn peers_that_make_up_leaves_or_never_answer_do_not_keep_the_others_from_pooling_theirs() {
    let (stores, liars) = (after_small_blocks(), [Spoil::Junk, Spoil::Corrupt, Spoil::Stall]);
    assert_whole(&stores, &pool(&stores, &liars), ACCOUNTS);
}

/// Three blocks change one cell: two make an account each, and the last changes the first of those.
/// Each store has lost the frame of one of them.
fn each_without_one_of_three_changes(lost: [usize; 2]) -> [Store; 2] {
    let (disk, store) = at_genesis();
    let beside = |number: u8, value| {
        let mut leaf = leaf(0, value);
        leaf.key.0[3] ^= number;
        leaf
    };
    let mut ends = vec![log_bytes(&disk)];
    for change in [beside(1, 1), beside(2, 2), beside(1, 3)] {
        set(&store, &[change]);
        ends.push(log_bytes(&disk));
    }
    idle(&disk, &store);
    lost.map(|at| with_rotten_log(&disk, &[(ends[at], ends[at + 1] - ends[at])]))
}

/// Each has a later change of that cell than the one that it lost, so its copy fails its check.
#[test]
fn a_cell_that_is_damaged_on_every_disk_is_put_together_from_what_is_left_of_it() {
    let stores = each_without_one_of_three_changes([0, 1]);
    // In so small a hole a repair can stumble on these leaves too.
    assert_whole(&stores, &pool_with(&stores, &[], false), ACCOUNTS + 2);
}

/// The rot takes a block's frame with its crown, and the frames that would have repeated that.
#[test]
fn stores_that_each_lost_the_crown_complete_each_other() {
    let (disk, store) = at_genesis();
    let mut ends = vec![log_bytes(&disk)];
    for _ in 0..3 {
        commit(&store, 30);
        ends.push(log_bytes(&disk));
    }
    store.flush().unwrap();
    (0..5).for_each(|_| _ = apply(&store, &[]));
    // The last block's records and their parity come before its crown.
    let lost = |at: usize| [(ends[at], ends[at + 1] - ends[at]), (ends[3] - 100, 100)];
    let stores = [0, 1].map(|at| with_rotten_log(&disk, &lost(at)));
    assert_eq!(stores.each_ref().map(Store::progress), [0.0; 2]);
    assert_whole(&stores, &pool(&stores, &[]), ACCOUNTS);
}

#[test]
fn a_change_that_every_disk_has_lost_leaves_its_part_missing() {
    let (disk, store) = at_genesis();
    let start = log_bytes(&disk);
    set(&store, &[leaf(1, 1)]);
    let lost = [(start, log_bytes(&disk) - start)];
    idle(&disk, &store);
    let stores = [(); 2].map(|()| with_rotten_log(&disk, &lost));
    let before = Vec::from_iter(stores.iter().map(Store::progress));
    assert_eq!(pool(&stores, &[Spoil::Junk]), before);
}
