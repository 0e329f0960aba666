//! Restarts that find other settings, lost files or a rotten end of the log, and what they report.

use kestrel_store::Disk;

use super::*;

/// Every edit is merged at once.
const EAGER: Config = Config { memory_bytes: 0, ..SMALL };

fn open(disk: &MemoryDisk, config: Config) -> Store {
    Store::open_on(disk.clone(), config).unwrap()
}

fn names(disk: &MemoryDisk, kind: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.ends_with(kind)).collect()
}

fn part(of: &Version, number: u8, depth: usize) -> Fragment {
    of.subtree(Position::of(&Key([number << (8 - depth); 32]), depth), ALL).unwrap().unwrap()
}

/// Jumps to `full` and imports it in 32 parts.
fn join(store: &Store, full: &Version, after_each: impl Fn()) {
    store.jump(full.height(), full.root()).unwrap();
    store.import(&[full.subtree(Position::ROOT, Limit::Levels(5)).unwrap().unwrap()]).unwrap();
    for number in 0..32 {
        store.import(&[part(full, number, 5)]).unwrap();
        after_each();
    }
}

fn spoil_last_frame(disk: &MemoryDisk) {
    let (log, mut byte) = (disk.open(&names(disk, "log").pop().unwrap()).unwrap(), [0]);
    let last = log.size().unwrap() - 1;
    log.read(last, &mut byte).unwrap();
    log.write(last, &[byte[0] ^ 1]).unwrap();
}

#[test]
fn a_merge_right_after_the_window_was_shortened_loses_nothing() {
    let disk = MemoryDisk::new();
    let store = open(&disk, SMALL);
    store.load(genesis(5000)).unwrap();
    (0..5).for_each(|_| drop(commit(&store, 10)));
    drop(store);
    for _ in 0..2 {
        let store = open(&disk, Config { retain: 0, ..EAGER });
        assert!(store.is_complete() && store.check().unwrap().leaves == 5000);
        maintain(&store);
    }
}

#[test]
fn a_rotten_last_frame_does_not_cost_the_files_that_it_let_go() {
    let (source, disk) = (loaded(20_000), MemoryDisk::new());
    let store = open(&disk, EAGER);
    store.load(genesis(20_000)).unwrap();
    for _ in 0..10 {
        assert_eq!(commit(&store, 10), commit(&source, 10));
        maintain(&store);
    }
    drop(store);
    spoil_last_frame(&disk);

    let (store, head) = (open(&disk, EAGER), source.head().unwrap());
    store.jump(head.height(), head.root()).unwrap();
    maintain(&store);
    let fetched = fill(&store, &head);
    assert!(fetched < 200, "{fetched} leaves were fetched again");
    assert_eq!(store.check().unwrap().leaves, 20_000);
}

#[test]
fn a_lost_heap_is_damage_like_any_other() {
    let (source, disk) = (loaded(5000), MemoryDisk::new());
    let store = open(&disk, SMALL);
    join(&store, &source.head().unwrap(), || ());
    store.flush().unwrap();
    // New keys, whose edits make sense without the cells that they belong to.
    let new: Vec<_> = (0..20).map(|n| leaf((1 << 30) + n, 1)).collect();
    for changes in [&new[..], &[]] {
        [&source, &store].iter().for_each(|store| apply(store, changes));
    }
    drop(store);
    names(&disk, "heap").iter().for_each(|heap| disk.remove(heap).unwrap());
    // Otherwise the power cut below may bring the heap back.
    disk.sync().unwrap();

    let head = source.head().unwrap();
    let store = open(&disk.after_power_loss(0), EAGER);
    maintain(&store);
    let served = open(&disk, SMALL).head().unwrap().export(NodeId::root(head.root()), usize::MAX);
    assert!(served.unwrap().is_none(), "an honest peer sends no wrong bytes");
    assert!(!store.is_complete());
    fill(&store, &head);
    assert_eq!(store.check().unwrap().leaves, 5020);
}

#[test]
fn a_store_that_is_opening_reports_just_what_was_saved() {
    let (full, disk) = (loaded(5000).head().unwrap(), MemoryDisk::new());
    let store = open(&disk, SMALL);
    let agrees = || {
        store.flush().unwrap();
        let (restarted, _) = Store::begin_open(disk.after_power_loss(0), SMALL).unwrap();
        assert_eq!(restarted.saved(), store.saved());
    };
    join(&store, &full, agrees);
    disk.open(&names(&disk, "heap")[0]).unwrap().write(20_000, &[7; 8]).unwrap();
    store.check().unwrap();
    maintain(&store);
    assert!(!store.is_complete());
    agrees();
}

#[test]
fn what_was_saved_before_a_jump_does_not_vouch_for_the_fill_after_it() {
    let (source, disk) = (loaded(5000), MemoryDisk::new());
    let store = open(&disk, SMALL);
    store.load(genesis(5000)).unwrap();
    commit(&source, 500);
    join(&store, &commit(&source, 500), || ());
    for seed in 0..20 {
        let restarted = open(&disk.after_power_loss(seed), SMALL);
        assert!(restarted.saved().share >= store.saved().share);
    }
}

#[test]
fn keys_ground_into_one_cell_between_jumps_can_be_merged() {
    let long = |first: u8, n: u64| {
        let mut key = Key::of(&n.to_le_bytes());
        key.0[0] = first;
        Leaf { key, value: Value::new(&[7; 32]).unwrap() }
    };
    let (source, store) = (blank(), open(&MemoryDisk::new(), Config { file_bytes: 16, ..EAGER }));
    source.load([]).unwrap();
    // Each jump finds a new crowd beside the old ones, which are then stale below one stub.
    for (height, first) in (1..).zip([0x00, 0x10, 0x20, 0x40, 0x80]) {
        let count = if first == 0x10 { 35 } else { 76 };
        let crowd: Vec<_> = (0..count).map(|n| long(first, n)).collect();
        apply(&source, &[&crowd[..], &[long(0, 100 + height)]].concat());
        let head = source.head().unwrap();
        store.jump(2 * height, head.root()).unwrap();
        let keys: Vec<_> = crowd.iter().map(|leaf| leaf.key).collect();
        store.import(&[head.prove(&keys).unwrap()]).unwrap();
        maintain(&store);
    }
    assert!(store.check().unwrap().is_sound());
}

#[test]
fn a_joiner_that_keeps_jumping_gives_back_the_cells_that_it_replaces() {
    let (source, store) = (loaded(5000), blank());
    for value in 1..=30 {
        apply(&source, &Vec::from_iter((0..5000).map(|account| leaf(account, value))));
        let head = source.head().unwrap();
        store.jump(2 * value, head.root()).unwrap();
        store
            .import(&[head.subtree(Position::ROOT, Limit::Leaves(4500)).unwrap().unwrap()])
            .unwrap();
        maintain(&store);
        let stats = store.stats();
        assert!(stats.disk_bytes - stats.log_bytes < 5 * stats.head_bytes, "{stats:?}");
    }
}

#[test]
fn keys_that_share_every_length_of_prefix_are_stored_filled_and_merged() {
    let tooth = |bit: usize, value: u8| {
        let mut key = Key([0; 32]);
        key.0.get_mut(bit / 8).into_iter().for_each(|byte| *byte = 0x80 >> (bit % 8));
        Leaf { key, value: Value::new(&[value; 32]).unwrap() }
    };
    let comb = |value| Vec::from_iter((0..=256).rev().map(|bit| tooth(bit, value)));
    for config in [SMALL, Config { file_bytes: 16, ..EAGER }] {
        let disks = [MemoryDisk::new(), MemoryDisk::new()];
        let [full, joiner] = disks.each_ref().map(|disk| open(disk, config));
        full.load(comb(0)).unwrap();
        for value in 1..4 {
            apply(&full, &comb(value)[..if value == 2 { 257 } else { 2 }]);
            let head = full.head().unwrap();
            joiner.jump(2 * u64::from(value), head.root()).unwrap();
            joiner.import(&[head.prove(&[tooth(256, 0).key]).unwrap()]).unwrap();
            maintain(&joiner);
        }
        fill(&joiner, &full.head().unwrap());
        for report in disks.map(|disk| open(&disk, config).check().unwrap()) {
            assert!(report.is_sound() && report.leaves == 257);
        }
    }
}

#[test]
fn a_lost_run_whose_cells_all_gained_keys_is_not_served_without_it() {
    let disk = MemoryDisk::new();
    let store = open(&disk, SMALL);
    store.load(genesis(10)).unwrap();
    apply(&store, &[leaf(10, 1)]);
    drop(store);
    names(&disk, "run").iter().for_each(|run| disk.remove(run).unwrap());
    let store = open(&disk, SMALL);
    let head = store.head().unwrap();
    assert_eq!(head.export(NodeId::root(head.root()), usize::MAX).unwrap(), None);
    assert!(!store.is_complete());
}

#[test]
fn the_log_stays_short_although_no_start_outlasts_the_window() {
    let (disk, config) = (MemoryDisk::new(), Config { file_bytes: 4 << 10, ..SMALL });
    open(&disk, config).load(genesis(2000)).unwrap();
    for value in 1..=200 {
        let store = open(&disk, config);
        apply(&store, &Vec::from_iter((0..50).map(|account| leaf(account, value))));
        let stats = store.stats();
        assert!(stats.log_bytes < 2 * stats.head_bytes, "{stats:?}");
    }
}

#[test]
fn after_a_failed_sync_nothing_more_is_written_or_called_saved() {
    let full = loaded(5000).head().unwrap();
    // The heap, the segment and the folder are synced in turn.
    for syncs in 0..3 {
        let disk = MemoryDisk::new();
        let store = open(&disk, SMALL);
        join(&store, &full, || ());
        disk.fail_after(Some(syncs));
        assert!(matches!(store.maintain(), Err(Error::Io(_))));
        disk.fail_after(None);
        assert!(matches!(store.flush(), Err(Error::Poisoned)));
        assert!(matches!(store.jump(1, Hash([9; 32])), Err(Error::Poisoned)));
        assert_eq!(store.saved().share, 0.0);
    }
}

#[test]
fn what_a_failed_sync_left_in_the_cache_is_not_taken_for_durable() {
    let full = loaded(5000).head().unwrap();
    // The heaps and then the segment are synced in turn.
    for syncs in 0.. {
        let disk = MemoryDisk::new();
        let store = open(&disk, SMALL);
        join(&store, &full, || ());
        disk.fail_one_sync_after(syncs);
        if store.flush().is_ok() {
            return assert!(syncs >= 2);
        }
        drop(store);

        let store = open(&disk, SMALL);
        store.jump(full.height(), full.root()).unwrap();
        fill(&store, &full);
        commit(&store, 1);
        store.flush().unwrap();
        assert!(store.saved().complete);
        let report = open(&disk.after_power_loss(0), SMALL).check().unwrap();
        assert!(report.is_sound() && report.leaves == 5000, "sync {syncs}: {report:?}");
    }
}

#[test]
fn once_a_cell_has_the_right_checksum_and_the_wrong_hash_nothing_is_sent_unhashed() {
    let (disk, config) = (MemoryDisk::new(), Config { retain: 0, ..EAGER });
    let store = open(&disk, config);
    store.load(genesis(10)).unwrap();
    let (name, first) = (names(&disk, "run").remove(0), disk.after_power_loss(0));
    apply(&store, &[leaf(1, 1)]);
    commit(&store, 0);
    drop(store);
    // The first run is back in place of the second, and the log goes on from the second.
    names(&disk, "run").iter().for_each(|run| disk.remove(run).unwrap());
    let old = first.open(&name).unwrap();
    let mut bytes = vec![0; old.size().unwrap() as usize];
    old.read(0, &mut bytes).unwrap();
    disk.create(&name).unwrap().write(0, &bytes).unwrap();

    let head = open(&disk, config).head().unwrap();
    assert!(head.subtree(Position::ROOT, ALL).unwrap().unwrap().root().is_stub());
    assert_eq!(head.export(NodeId::root(head.root()), usize::MAX).unwrap(), None);
}

/// Zeros at a multiple of 32 MiB once passed for the end of a file, and any other junk for a part of it.
#[test]
fn a_segment_is_read_past_zeros_and_not_far_into_junk() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), SMALL).unwrap();
    store.load(genesis(100)).unwrap();
    let mut frames = Vec::new();
    for _ in 0..3 {
        commit(&store, 1);
        let segment = fs::read(files(folder.path(), "log").pop().unwrap()).unwrap();
        frames.push(segment[frames.iter().map(Vec::len).sum()..].to_vec());
    }
    store.flush().unwrap();
    drop(store);
    let mut bytes = Vec::new();
    for (frame, (end, padding)) in frames.iter().zip([(30, 0), (34, 0), (140, 0x5a)]) {
        bytes.extend(frame);
        bytes.resize(end << 20, padding);
    }
    fs::write(files(folder.path(), "log").pop().unwrap(), bytes).unwrap();
    let store = Store::open(folder.path(), SMALL).unwrap();
    assert_eq!(store.head().unwrap().height(), 3);
    assert!(store.is_complete() && store.stats().disk_bytes < 130 << 20);
}
