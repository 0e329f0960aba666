//! What is written, read and kept in memory, as blocks come and merges follow them.

use super::*;

#[test]
fn merging_follows_the_change_and_the_disk_levels_off() {
    let store = loaded(300_000);
    let (size, mut peak) = (store.stats().head_bytes, 0);
    for block in 0..300 {
        let before = store.stats();
        commit(&store, 500);
        assert!(store.stats().reads - before.reads <= 505, "a key costs one read");
        maintain(&store);
        let after = store.stats();
        assert!(
            after.merged_bytes - before.merged_bytes < size / 16,
            "a block merges only a slice"
        );
        assert!(block < 100 || after.log_bytes < size / 6, "{after:?}");
        peak = peak.max(after.disk_bytes);
    }
    let stats = store.stats();
    assert!(stats.merged_bytes > 4 * size && peak < size * 3 / 2, "{peak} {stats:?}");
    assert!(store.check().unwrap().is_sound());
}

#[test]
fn merging_can_be_put_off_but_not_for_ever() {
    let blocks_before_a_merge = |is_put_off| {
        let store = loaded(100_000);
        store.put_off_merging(is_put_off);
        let is_unmerged = |_: &u32| {
            commit(&store, 500);
            maintain(&store);
            store.stats().merged_bytes == 0
        };
        (0..200).take_while(is_unmerged).count()
    };
    let [usual, put_off] = [false, true].map(blocks_before_a_merge);
    assert!((4 * usual..200).contains(&put_off), "{usual} {put_off}");
}

#[test]
fn keys_ground_into_one_cell_divide_it_and_its_file() {
    for memory_bytes in [1 << 24, 1 << 16] {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path(), Config { memory_bytes, ..SMALL }).unwrap();
        store.load(genesis(10_000)).unwrap();
        for block in 0..100 {
            let mut ground: Vec<_> =
                (0..1000).map(|n| leaf((1 << 30) + 1000 * block + n, 1)).collect();
            ground.iter_mut().for_each(|leaf| leaf.key.0[..6].fill(0x5a));
            apply(&store, &ground);
        }
        let report = store.check().unwrap();
        assert!(report.is_sound() && report.leaves == 110_000 && report.cells > 110_000 / 160);
        let largest =
            files(folder.path(), "run").iter().map(|it| it.metadata().unwrap().len()).max();
        assert!(largest.unwrap() < store.stats().head_bytes / 4);
    }
}

#[test]
fn an_account_that_changes_in_every_block_costs_little() {
    let store =
        Store::open_on(MemoryDisk::new(), Config { retain: 3, ..Config::default() }).unwrap();
    store.load(genesis(10_000)).unwrap();
    let before = store.stats();
    (1..=5000).for_each(|value| apply(&store, &[leaf(0, value)]));
    let after = store.stats();
    // The records take under 200 bytes, the crown under 400, and a new seal for each 64 blocks under
    // 800. Writing the cell again would take 1,600 more.
    let logged = after.written_bytes - before.written_bytes - after.merged_bytes;
    assert!(logged < 5000 * 1400, "{logged}");
    assert!(after.merged_bytes < 2 * before.disk_bytes, "that log is worth one merge: {after:?}");
    assert!(after.memory_bytes - before.memory_bytes < 5000 * 25);
    assert!(store.check().unwrap().is_sound());
}

/// So a complete node can store blocks from its peers' witnesses while its disk gives no reads.
#[test]
fn storing_blocks_reads_nothing_however_often_their_accounts_change() {
    let (source, disk) = (loaded(10_000), MemoryDisk::new());
    let store = Store::open_on(disk.clone(), Config { retain: 3, ..Config::default() }).unwrap();
    store.load(genesis(10_000)).unwrap();
    let reads = store.stats().reads;
    for height in 1..=500 {
        // One after another, they stop changing.
        let changes: Vec<_> = (height..600).map(|account| leaf(account, height)).collect();
        let keys: Vec<_> = changes.iter().map(|leaf| leaf.key).collect();
        let update = source.head().unwrap().prove(&keys).unwrap().update(&changes).unwrap();
        store.finalize(&store.stage(&store.head().unwrap(), update).unwrap()).unwrap();
        apply(&source, &changes);
    }
    assert_eq!(store.stats().reads, reads);
    for store in [store, Store::open_on(disk, SMALL).unwrap()] {
        assert!(store.check().unwrap().is_sound() && store.head() == source.head());
    }
}

#[test]
fn a_state_that_grows_from_nothing_gets_the_cells_of_a_load() {
    let (grown, all) = (blank(), genesis(100_000));
    grown.load([]).unwrap();
    (0..100).for_each(|block| {
        apply(&grown, &Vec::from_iter((0..1000).map(|n| leaf(1000 * block + n, 0))))
    });
    let fresh = blank();
    assert_eq!(fresh.load(all).unwrap().root(), grown.head().unwrap().root());
    assert!(2 * grown.check().unwrap().cells > fresh.check().unwrap().cells);
}

#[test]
fn a_fill_is_written_once() {
    let (full, joiner) = (loaded(200_000), blank());
    let head = full.head().unwrap();
    joiner.jump(0, head.root()).unwrap();
    joiner.import(&[head.subtree(Position::ROOT, Limit::Levels(6)).unwrap().unwrap()]).unwrap();
    while let Some(id) = joiner.missing(Position::ROOT, 6, 1).unwrap().unwrap().subtrees.pop() {
        assert_eq!(joiner.stats().merged_bytes, 0);
        joiner.import(&[head.subtree(id.position, ALL).unwrap().unwrap()]).unwrap();
        maintain(&joiner);
    }
    let (stats, state) = (joiner.stats(), full.stats().head_bytes);
    assert!(stats.written_bytes - stats.seal_bytes < state * 6 / 5, "{stats:?}");
    assert!(joiner.sealed().share == 1.0 && stats.seal_bytes < state / 7, "{stats:?}");
}

fn random_changes(accounts: u64, count: u64, height: u64) -> Vec<Leaf> {
    let draw = |n: u64| Key::of(&(height << 32 | n).to_le_bytes()).0.as_chunks().0[0];
    (0..count).map(|n| leaf(u64::from_le_bytes(draw(n)) % accounts, height)).collect()
}

/// Stores the same block in each, from the first one's witness, and does no maintenance.
fn finalize_in_all(stores: &[&Store], changes: &[Leaf]) {
    let keys = Vec::from_iter(changes.iter().map(|leaf| leaf.key));
    let update = stores[0].head().unwrap().prove(&keys).unwrap().update(changes).unwrap();
    for store in stores {
        store.finalize(&store.stage(&store.head().unwrap(), update.clone()).unwrap()).unwrap();
    }
}

/// The blocks change the same share of the keys as those of ten minutes do of 1.5 billion.
#[test]
fn a_fill_beside_blocks_needs_little_more_room_than_the_state() {
    let config = Config { retain: 12, file_bytes: 2 << 10, ..SMALL };
    let (full, disk) = (loaded(300_000), MemoryDisk::new());
    let (joiner, mut peak) = (Store::open_on(disk.clone(), config).unwrap(), 0);
    joiner.jump(0, full.head().unwrap().root()).unwrap();
    for height in 1..=128 {
        finalize_in_all(&[&full, &joiner], &random_changes(300_000, 30, height));
        let head = full.head().unwrap();
        joiner.import(&[head.subtree(Position::ROOT, Limit::Levels(9)).unwrap().unwrap()]).unwrap();
        for id in joiner.missing(Position::ROOT, 9, 4).unwrap().unwrap().subtrees {
            maintain(&joiner);
            joiner.import(&[head.subtree(id.position, ALL).unwrap().unwrap()]).unwrap();
        }
        // With files this small, a seal is mostly its path.
        peak = peak.max(joiner.stats().disk_bytes - joiner.stats().seal_bytes);
        // The oldest version still has cells with holes that the fill has replaced since.
        let then = height.saturating_sub(12).max(1);
        let changes = random_changes(300_000, 30, then);
        let keys = Vec::from_iter(changes.iter().map(|leaf| leaf.key));
        assert_eq!(joiner.version_at(then).unwrap().prove(&keys).unwrap().holes(&keys), []);
    }
    let stats = joiner.stats();
    assert!(joiner.is_complete() && peak < stats.head_bytes * 6 / 5, "{peak} {stats:?}");
    assert_eq!(stats.merged_bytes, 0);
    joiner.flush().unwrap();
    let restarted = Store::open_on(disk.after_power_loss(1), config).unwrap();
    assert!(restarted.is_complete() && restarted.check().unwrap().is_sound());
}

#[test]
fn a_store_without_a_fill_costs_no_more_than_a_complete_one() {
    let config = Config { file_bytes: 16 << 10, ..SMALL };
    let [full, partial] = [(); 2].map(|()| Store::open_on(MemoryDisk::new(), config).unwrap());
    partial.jump(0, full.load(genesis(50_000)).unwrap().root()).unwrap();
    // A restart takes as long as the log and the tree in memory are large.
    let mut peaks = [[0; 3]; 2];
    for height in 1..=400 {
        finalize_in_all(&[&full, &partial], &random_changes(10_000, 50, height));
        for (store, peaks) in [&full, &partial].into_iter().zip(&mut peaks) {
            maintain(store);
            let stats = store.stats();
            let now = [stats.memory_bytes, stats.disk_bytes, stats.memory_bytes + stats.log_bytes];
            *peaks = std::array::from_fn(|at| peaks[at].max(now[at]));
        }
    }
    assert!(partial.progress() < 0.5);
    assert!((0..3).all(|at| peaks[1][at] <= peaks[0][at]), "{peaks:?}");
}

#[test]
fn memory_stays_bounded_although_nobody_calls_maintain() {
    let config = Config { memory_bytes: 4 << 20, retain: 0, ..SMALL };
    let store = Store::open_on(MemoryDisk::new(), config).unwrap();
    store.load(genesis(200_000)).unwrap();
    for height in 1..=80 {
        finalize_in_all(&[&store], &random_changes(200_000, 3000, height));
        let stats = store.stats();
        assert!(stats.memory_bytes < 5 << 20, "at {height}: {stats:?}");
    }
    assert!(store.stats().merged_bytes > 0 && store.check().unwrap().is_sound());
}

#[test]
fn listing_some_holes_reads_far_fewer_cells_than_it_lists() {
    let (full, joiner) = (loaded(100_000), blank());
    joiner.jump(0, full.head().unwrap().root()).unwrap();
    finalize_in_all(&[&full, &joiner], &random_changes(100_000, 8000, 1));
    while joiner.fold().unwrap() {}
    let reads = [1000, usize::MAX].map(|limit| {
        let before = joiner.stats().reads;
        assert!(
            joiner.missing(Position::ROOT, 256, limit).unwrap().unwrap().subtrees.len() >= 1000
        );
        joiner.stats().reads - before
    });
    assert!(5 * reads[0] < reads[1], "{reads:?}");
}

#[test]
fn a_store_with_holes_logs_hardly_more_for_a_block_than_a_complete_one() {
    let (full, joiner) = (loaded(20_000), blank());
    let head = full.head().unwrap();
    joiner.jump(0, head.root()).unwrap();
    joiner.import(&[head.subtree(Position::ROOT, Limit::Levels(8)).unwrap().unwrap()]).unwrap();
    let subtrees = joiner.missing(Position::ROOT, 8, 256).unwrap().unwrap().subtrees;
    for id in subtrees.chunks(4).flat_map(|four| &four[1..]) {
        joiner.import(&[head.subtree(id.position, ALL).unwrap().unwrap()]).unwrap();
    }
    let before = [&full, &joiner].map(|store| store.stats().log_bytes);
    finalize_in_all(&[&full, &joiner], &random_changes(20_000, 4000, 1));
    let logged = [full.stats().log_bytes - before[0], joiner.stats().log_bytes - before[1]];
    assert!(logged[1] < logged[0] * 11 / 10, "{logged:?}");
}

#[test]
fn jumps_leave_no_stale_state_until_something_was_held() {
    let (head, joiner) = (loaded(100).head().unwrap(), blank());
    joiner.jump(0, loaded(99).head().unwrap().root()).unwrap();
    joiner.jump(1, head.root()).unwrap();
    assert!(!joiner.has_stale_state());
    joiner.import(&[head.prove(&[leaf(0, 0).key]).unwrap()]).unwrap();
    joiner.jump(2, loaded(101).head().unwrap().root()).unwrap();
    assert!(joiner.has_stale_state());
}
