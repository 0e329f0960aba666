//! Promises that the model test does not reach: costs, real files, threads, and the bytes on disk.

#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use kestrel_store::{Config, Error, Limit, MemoryDisk, Store, Version};
use kestrel_trie::{Fragment, Hash, Key, Leaf, Lookup, NodeId, Position, Value};
use sha2::{Digest, Sha256};

const ALL: Limit = Limit::Leaves(usize::MAX);
const SMALL: Config = Config { retain: 3, cache_bytes: 0, segment_bytes: 64 << 10 };

fn leaf(account: u64, value: u64) -> Leaf {
    Leaf { key: Key::of(&account.to_le_bytes()), value: Value::new(&value.to_le_bytes()).unwrap() }
}

fn genesis(accounts: u64) -> Vec<Leaf> {
    let mut leaves: Vec<_> = (0..accounts).map(|account| leaf(account, 0)).collect();
    leaves.sort_by_key(|leaf| leaf.key);
    leaves
}

fn blank() -> Store {
    Store::open_on(MemoryDisk::new(), SMALL).unwrap()
}

fn loaded(accounts: u64) -> Store {
    let store = blank();
    store.load(genesis(accounts)).unwrap();
    store
}

/// Sets account 0, and `count` others that differ from block to block, to the new height.
fn changes(parent: &Version, count: u64) -> Vec<Leaf> {
    let height = parent.height() + 1;
    (height * count..(height + 1) * count).chain([0]).map(|n| leaf(n, height)).collect()
}

fn commit(store: &Store, count: u64) -> Version {
    execute(store, &store.head().unwrap(), count)
}

fn execute(store: &Store, prover: &Version, count: u64) -> Version {
    let changes = changes(prover, count);
    let keys: Vec<_> = changes.iter().map(|leaf| leaf.key).collect();
    let update = prover.prove(&keys).unwrap().update(&changes).unwrap();
    let version = store.stage(&store.head().unwrap(), update).unwrap();
    store.finalize(&version).unwrap();
    version
}

fn maintain(store: &Store) {
    while store.maintain().unwrap() {}
}

/// Fills a level at a time, so that it fetches only what is really missing. Returns the leaves.
fn fill(store: &Store, from: &Version) -> usize {
    let mut fetched = 0;
    loop {
        let holes = store.missing(Position::ROOT, 256, usize::MAX).unwrap().unwrap().subtrees;
        if holes.is_empty() {
            return fetched;
        }
        let fetch = |id: &NodeId| from.subtree(id.position, Limit::Levels(1)).unwrap().unwrap();
        let pieces: Vec<_> = holes.iter().map(fetch).collect();
        fetched += pieces.iter().map(|piece| piece.leaves().len()).sum::<usize>();
        store.import(&pieces).unwrap();
    }
}

/// Overwrites the middle of the newest stored copy of `bytes`.
fn spoil(folder: &Path, bytes: &[u8]) {
    let mut files: Vec<_> = fs::read_dir(folder).unwrap().map(|e| e.unwrap().path()).collect();
    files.retain(|file| file.extension().is_some_and(|extension| extension == "log"));
    files.sort();
    for file in files.iter().rev() {
        let mut content = fs::read(file).unwrap();
        if let Some(at) = content.windows(bytes.len()).rposition(|window| window == bytes) {
            content[at + bytes.len() / 2] ^= 1;
            return fs::write(file, content).unwrap();
        }
    }
    panic!("those bytes are not stored");
}

#[test]
fn misuse_is_refused() {
    let store = blank();
    assert!(matches!(store.load([leaf(1, 0), leaf(1, 0)]), Err(Error::Unsorted(_))));
    assert!(store.head().is_none() && !store.is_complete());
    let head = store.load(genesis(10)).unwrap();
    assert!(matches!(store.load([]), Err(Error::NotEmpty)));

    let foreign = Fragment::stub(NodeId::root(Hash([1; 32]))).update(&[]).unwrap();
    assert!(matches!(store.stage(&head, foreign), Err(Error::WrongParent(_))));
    let nothing = || head.prove(&[]).unwrap().update(&[]).unwrap();
    let grandchild = store.stage(&store.stage(&head, nothing()).unwrap(), nothing()).unwrap();
    assert!(matches!(store.finalize(&grandchild), Err(Error::NotChildOfHead(2))));
}

#[test]
fn a_folder_has_one_store_and_keeps_its_window() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), SMALL).unwrap();
    assert!(matches!(Store::open(folder.path(), SMALL), Err(Error::InUse(_))));
    store.load(genesis(1000)).unwrap();
    let roots: Vec<_> = (0..6).map(|_| commit(&store, 20).root()).collect();
    drop(store);

    let store = Store::open(folder.path(), SMALL).unwrap();
    assert_eq!(store.heights(), Some(3..=6));
    assert!(store.version(roots[1]).is_none());
    let old = store.version(roots[2]).unwrap().prove(&[leaf(0, 0).key]).unwrap();
    assert_eq!(old.get(&leaf(0, 0).key), Lookup::Present(leaf(0, 3).value));
}

#[test]
fn lost_checkpoints_are_an_error_and_not_an_empty_store() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), SMALL).unwrap();
    store.load(genesis(10)).unwrap();
    let root = commit(&store, 1).root();
    store.flush().unwrap();
    drop(store);
    fs::write(folder.path().join("checkpoint.0"), [7; 100]).unwrap();
    assert_eq!(Store::open(folder.path(), SMALL).unwrap().head().unwrap().root(), root);
    // That start wrote the lost one again.
    for name in ["checkpoint.0", "checkpoint.1"] {
        fs::write(folder.path().join(name), [7; 100]).unwrap();
    }
    assert!(matches!(Store::open(folder.path(), SMALL), Err(Error::NoCheckpoint)));
}

#[test]
fn a_load_that_is_cut_short_leaves_no_head() {
    for changes in 0..10 {
        let disk = MemoryDisk::new();
        disk.fail_after(Some(changes));
        let loaded = Store::open_on(disk.clone(), SMALL).unwrap().load(genesis(500)).is_ok();
        let store = Store::open_on(disk.after_power_loss(changes), SMALL).unwrap();
        if !loaded && store.head().is_none() {
            store.load(genesis(500)).unwrap();
        }
        assert_eq!(store.check().unwrap().leaves, 500);
    }
}

#[test]
fn any_node_of_a_kept_version_is_found_by_position_and_hash() {
    let store = loaded(3000);
    let old = store.head().unwrap().subtree(Position::ROOT, ALL).unwrap().unwrap();
    commit(&store, 100);
    for depth in 0..10 {
        let subtree = old.subtree(Position::of(&leaf(0, 0).key, depth)).unwrap();
        assert_eq!(store.node(subtree.id(), ALL).unwrap().as_ref(), Some(&subtree));
        assert_eq!(store.node(NodeId { hash: Hash([9; 32]), ..subtree.id() }, ALL).unwrap(), None);
    }
}

#[test]
fn an_export_is_the_subtree_or_nothing() {
    let store = loaded(20_000);
    let head = commit(&store, 100);
    for depth in 0..14 {
        let position = Position::of(&leaf(0, 0).key, depth);
        let subtree = head.subtree(position, ALL).unwrap().unwrap();
        assert_eq!(head.export(subtree.id(), usize::MAX).unwrap(), Some(subtree.encode()));
        assert_eq!(head.export(NodeId { position, hash: Hash([9; 32]) }, 100).unwrap(), None);
    }
    let joiner = blank();
    let id = NodeId::root(joiner.jump(1, head.root()).unwrap().root());
    joiner.import(&[head.prove(&[leaf(0, 0).key]).unwrap()]).unwrap();
    assert_eq!(joiner.head().unwrap().export(id, usize::MAX).unwrap(), None);
    // Holes at every depth, and not only where pages start.
    for depth in 1..12 {
        let id = head.subtree(Position::of(&leaf(0, 0).key, depth), ALL).unwrap().unwrap().id();
        assert_eq!(joiner.head().unwrap().export(id, usize::MAX).unwrap(), None);
    }
}

#[test]
fn a_block_large_enough_for_several_cores_is_stored_whole() {
    let (full, joiner) = (loaded(40_000), blank());
    let mut truth = Fragment::from_leaves(Position::ROOT, &genesis(40_000)).unwrap();
    joiner.jump(0, truth.hash()).unwrap();
    for _ in 0..2 {
        let parent = full.head().unwrap();
        let changes = changes(&parent, 17_000);
        let keys: Vec<_> = changes.iter().map(|leaf| leaf.key).collect();
        assert_eq!(parent.prove(&keys).ok(), truth.prove(Position::ROOT, &keys));
        truth = truth.update(&changes).unwrap().into_parts().1;
        commit(&full, 17_000);
        assert_eq!(execute(&joiner, &parent, 17_000).holes(&keys).unwrap(), []);
    }
    assert_eq!(full.head().unwrap().subtree(Position::ROOT, ALL).unwrap(), Some(truth));
    assert!(full.check().unwrap().is_sound() && joiner.check().unwrap().is_sound());
}

#[test]
fn pages_written_as_deltas_survive_pruning_and_power_cuts() {
    let (mut disk, config) = (MemoryDisk::new(), Config { cache_bytes: 1 << 24, ..SMALL });
    let (plain, mut store) = (loaded(30_000), Store::open_on(disk.clone(), config).unwrap());
    store.load(genesis(30_000)).unwrap();
    let written = |store: &Store| store.stats().written_bytes;
    let (mut in_full, mut with_deltas) = (0, 0);
    for block in 1..=400 {
        let before = (written(&plain), written(&store));
        assert_eq!(commit(&plain, 20), commit(&store, 20));
        in_full += written(&plain) - before.0;
        with_deltas += written(&store) - before.1;
        maintain(&store);
        if block % 50 == 0 {
            store.flush().unwrap();
            disk = disk.after_power_loss(block);
            store = Store::open_on(disk.clone(), config).unwrap();
            assert!(store.check().unwrap().is_sound());
            let all =
                |store: &Store| store.version_at(block - 3).unwrap().subtree(Position::ROOT, ALL);
            assert_eq!(all(&store).unwrap(), all(&plain).unwrap());
        }
    }
    assert!(with_deltas < in_full * 9 / 10, "{with_deltas} of {in_full}");
}

#[test]
fn a_damaged_base_is_missing_data() {
    let (source, folder) = (loaded(5000), tempfile::tempdir().unwrap());
    let open = || Store::open(folder.path(), Config { cache_bytes: 1 << 24, ..SMALL }).unwrap();
    let store = open();
    store.load(genesis(5000)).unwrap();
    let head = [&store, &source].map(|store| commit(store, 0))[1].clone();
    drop(store);
    let top = head.subtree(Position::ROOT, Limit::Levels(4)).unwrap().unwrap();
    let untouched = top.stubs().into_iter().find(|id| !id.position.covers(&leaf(0, 0).key));
    spoil(folder.path(), &untouched.unwrap().hash.0);

    let (store, key) = (open(), leaf(0, 0).key);
    assert_eq!(store.head().unwrap().prove(&[key]).unwrap().get(&key), Lookup::Missing);
    fill(&store, &head);
    assert_eq!(store.check().unwrap().leaves, 5000);
}

#[test]
fn upkeep_follows_the_change_and_the_disk_levels_off() {
    let store = loaded(300_000);
    let (size, mut peak) = (store.stats().head_bytes, 0);
    while store.stats().written_bytes < 8 * size {
        let before = store.stats();
        commit(&store, 500);
        maintain(&store);
        let after = store.stats();
        assert!(after.moved_bytes - before.moved_bytes < size / 4, "a block moves only a slice");
        peak = peak.max(after.disk_bytes);
    }
    let stats = store.stats();
    assert!(stats.moved_bytes < stats.written_bytes / 2 && peak < 4 * size, "{peak} {stats:?}");
    assert!(store.check().unwrap().is_sound());
}

#[test]
fn the_mark_pass_does_not_walk_what_is_complete() {
    let (full, store) = (loaded(50_000).head().unwrap(), blank());
    store.jump(0, full.root()).unwrap();
    let gap = Position::of(&leaf(0, 0).key, 10);
    let path = full.prove(&[leaf(0, 0).key]).unwrap().top(10);
    let beside = path.stubs().into_iter().filter(|id| id.position != gap);
    let mut pieces: Vec<_> =
        beside.map(|id| full.subtree(id.position, ALL).unwrap().unwrap()).collect();
    pieces.push(path);
    store.import(&pieces).unwrap();

    let before = store.stats();
    let missing = store.missing(Position::ROOT, 256, 100).unwrap().unwrap().subtrees;
    assert!(missing.iter().map(|id| id.position).eq([gap]));
    assert!(store.stats().page_reads - before.page_reads <= 3);
    store.import(&pieces).unwrap();
    assert_eq!(
        store.stats().written_bytes,
        before.written_bytes,
        "what is held is not written again"
    );
}

#[test]
fn jumps_reuse_what_did_not_change() {
    let (source, store) = (loaded(20_000), loaded(20_000));
    for _ in 0..5 {
        // One block is skipped and one executed, so each jump leaves a mostly missing head behind.
        let head = commit(&source, 10);
        store.jump(head.height(), head.root()).unwrap();
        execute(&store, &head, 10);
        commit(&source, 10);
        maintain(&store);
    }
    let stale = store.salvage(Position::ROOT, usize::MAX).unwrap();
    assert_eq!(stale.len(), 20_000);
    assert!(stale.contains(&leaf(0, 10)), "the newest value is the guess");
    assert!(fill(&store, &source.head().unwrap()) < 200);
    assert!(store.is_complete() && !store.has_salvage());
}

#[test]
fn damage_costs_little_more_than_the_page_that_it_hit() {
    let source = loaded(20_000);
    let head = commit(&source, 10);
    let in_top_page =
        head.subtree(Position::ROOT, Limit::Levels(4)).unwrap().unwrap().stubs()[5].hash.0;
    let in_bucket = leaf(7777, 0).key.0;
    for bytes in [&in_top_page[4..], &in_bucket[4..]] {
        let folder = tempfile::tempdir().unwrap();
        let open = || Store::open(folder.path(), SMALL).unwrap();
        let store = open();
        store.load(genesis(20_000)).unwrap();
        commit(&store, 10);
        store.flush().unwrap();
        spoil(folder.path(), bytes);

        let key = leaf(7777, 0).key;
        assert_eq!(store.head().unwrap().prove(&[key]).unwrap().get(&key), Lookup::Missing);
        assert!(!store.is_complete());
        maintain(&store);
        drop(store);

        let store = open();
        assert!(!store.is_complete(), "the loss is durable");
        assert!(fill(&store, &head) < 100);
        assert_eq!(store.check().unwrap().leaves, 20_000);
    }
}

#[test]
fn one_damaged_page_sets_off_a_search_for_the_others() {
    let source = loaded(50_000);
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), SMALL).unwrap();
    store.load(genesis(50_000)).unwrap();
    store.flush().unwrap();
    drop(store);
    let hit = [7777, 123, 19_000, 42_000].map(|index| leaf(index, 0).key);
    hit.iter().for_each(|key| spoil(folder.path(), &key.0[4..]));

    let store = Store::open(folder.path(), SMALL).unwrap();
    assert!(!store.is_suspect());
    store.head().unwrap().prove(&hit[..1]).unwrap();
    assert!(store.is_suspect());
    maintain(&store);
    assert!(!store.is_suspect());
    fill(&store, &source.head().unwrap());
    let report = store.check().unwrap();
    assert_eq!((report.damaged_in_head, report.leaves), (0, 50_000));
}

#[test]
fn a_patrol_finds_damage_that_nobody_reads_wherever_it_starts() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), SMALL).unwrap();
    store.load(genesis(20_000)).unwrap();
    store.flush().unwrap();
    let patrol = |from| (0..100).fold(from, |from, _| store.patrol(from, 128).unwrap());
    patrol(leaf(1, 0).key);
    assert!(!store.is_suspect());
    spoil(folder.path(), &leaf(7777, 0).key.0[4..]);
    patrol(kestrel_trie::Key([0xff; 32]));
    assert!(store.is_suspect() && !store.is_complete());
}

#[test]
fn readers_see_whole_versions_while_others_write_and_prune() {
    let source = loaded(5000);
    let folder = tempfile::tempdir().unwrap();
    let config = Config { retain: 0, cache_bytes: 200_000, ..SMALL };
    let store = Store::open(folder.path(), config).unwrap();
    store.jump(0, source.head().unwrap().root()).unwrap();
    let (done, key) = (AtomicBool::new(false), leaf(0, 0).key);
    let repeat = |work: &dyn Fn()| {
        while !done.load(Relaxed) {
            work();
            std::thread::yield_now();
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| repeat(&|| maintain(&store)));
        scope.spawn(|| {
            repeat(&|| {
                let missing = store.missing(Position::ROOT, 6, 1).unwrap().unwrap().subtrees;
                let fetch = |id: NodeId| source.head().unwrap().subtree(id.position, ALL).unwrap();
                store.import(&missing.into_iter().filter_map(fetch).collect::<Vec<_>>()).unwrap();
            });
        });
        scope.spawn(|| {
            repeat(&|| {
                let (complete, head) = (store.is_complete(), store.head().unwrap());
                let all = head.subtree(Position::ROOT, ALL).unwrap().unwrap();
                assert!(all.root().is_whole() || !complete);
                let expected = Lookup::Present(leaf(0, head.height()).value);
                assert!(head.height() == 0 || all.get(&key) == expected);
            });
        });
        let blocks = scope.spawn(|| {
            for _ in 0..150 {
                execute(&store, &source.head().unwrap(), 30);
                commit(&source, 30);
            }
        });
        let result = blocks.join();
        done.store(true, Relaxed);
        result.unwrap();
    });
    fill(&store, &source.head().unwrap());
    assert!(store.check().unwrap().is_sound() && store.stats().damaged_reads == 0);
}

/// If this fails, the format has changed: raise its number, so that old folders get a clear error.
#[test]
fn the_bytes_on_disk_are_pinned() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), Config { cache_bytes: 1 << 20, ..SMALL }).unwrap();
    store.load(genesis(300)).unwrap();
    commit(&store, 5);
    store.jump(9, Hash([3; 32])).unwrap();
    store.flush().unwrap();
    let names = ["0000000000000000.log", "checkpoint.0", "checkpoint.1"];
    let bytes = names.map(|name| fs::read(folder.path().join(name)).unwrap()).concat();
    assert_eq!(
        Hash(Sha256::digest(bytes).into()).to_string(),
        "9c93f6aa911a88ac08d53776f305ee446ec5712afb2b71a08e8d448d98c110dc"
    );
}

/// A copy of a folder that the last build of format 1 wrote: `genesis(100)`, and twice
/// `commit(_, 1)`, of which the second came after the last checkpoint.
fn folder_of_format_1() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    for file in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1")).unwrap()
    {
        let file = file.unwrap();
        fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
    }
    folder
}

#[test]
fn a_folder_of_the_first_format_is_read_and_written_on() {
    let (folder, twin) = (folder_of_format_1(), loaded(100));
    (0..2).for_each(|_| drop(commit(&twin, 1)));
    for _ in 0..2 {
        let store = Store::open(folder.path(), SMALL).unwrap();
        assert_eq!(store.head(), twin.head());
        let report = store.check().unwrap();
        assert!(report.is_sound() && store.is_complete());
        assert_eq!(report.leaves, 100);
        assert_eq!(commit(&store, 1), commit(&twin, 1));
        store.flush().unwrap();
    }
}

#[test]
fn a_folder_of_a_later_format_is_refused_by_name_and_left_as_it_is() {
    let folder = folder_of_format_1();
    let mut checkpoint = fs::read(folder.path().join("checkpoint.0")).unwrap();
    checkpoint[12..16].copy_from_slice(&99u32.to_le_bytes());
    let checksum = twox_hash::XxHash3_64::oneshot(&checkpoint[12..]);
    checkpoint[..8].copy_from_slice(&checksum.to_le_bytes());
    fs::write(folder.path().join("checkpoint.0"), checkpoint).unwrap();
    let names = ["0000000000000000.log", "checkpoint.0", "checkpoint.1"];
    let files = || names.map(|name| fs::read(folder.path().join(name)).unwrap());
    let before = files();

    // The other checkpoint is readable, and must not be fallen back on.
    let error = Store::open(folder.path(), SMALL).err().unwrap();
    assert!(matches!(error, Error::Format { found: 99, .. }), "{error}");
    assert!(error.to_string().contains("format 99"));
    assert!(files() == before);
}

#[test]
fn a_power_cut_keeps_all_that_was_reported_as_saved() {
    let full = loaded(50_000).head().unwrap();
    let (disk, config) = (MemoryDisk::new(), Config::default());
    let joiner = Store::open_on(disk.clone(), config).unwrap();
    joiner.jump(0, full.root()).unwrap();
    joiner.import(&[full.subtree(Position::ROOT, Limit::Levels(5)).unwrap().unwrap()]).unwrap();
    for part in 0..32 {
        let chunk = full.subtree(Position::of(&Key([part << 3; 32]), 5), ALL).unwrap().unwrap();
        joiner.import(&[chunk]).unwrap();
        // No block comes, as on a halted chain. Upkeep alone must save the fill.
        if part % 3 == 1 {
            maintain(&joiner);
            assert_eq!(joiner.saved().share, joiner.progress());
        }
        let (saved, restarted) = (joiner.saved(), disk.after_power_loss(part.into()));
        let restarted = Store::open_on(restarted, config).unwrap().saved();
        assert!(restarted.share >= saved.share && restarted.complete >= saved.complete);
    }
    assert!(joiner.saved().complete);
}

#[test]
fn any_number_of_restarts_and_jumps_keep_all_that_was_verified() {
    let (source, disk) = (loaded(20_000), MemoryDisk::new());
    for part in 0..8 {
        (0..16).for_each(|_| drop(commit(&source, 1)));
        let tip = commit(&source, 1);
        let store = Store::open_on(disk.clone(), SMALL).unwrap();
        store.jump(tip.height(), tip.root()).unwrap();
        let pieces =
            [(Position::ROOT, Limit::Levels(3)), (Position::of(&Key([part << 5; 32]), 3), ALL)];
        store.import(&pieces.map(|(at, limit)| tip.subtree(at, limit).unwrap().unwrap())).unwrap();
        maintain(&store);
        store.flush().unwrap();
    }
    // The skipped blocks changed 120 leaves, and a leaf's neighbour may come with it.
    let store = Store::open_on(disk, SMALL).unwrap();
    assert!(fill(&store, &source.head().unwrap()) <= 240);
}

#[test]
fn a_flush_keeps_the_witness_of_a_block_that_is_not_final() {
    let (full, disk) = (loaded(2000).head().unwrap(), MemoryDisk::new());
    let joiner = Store::open_on(disk.clone(), SMALL).unwrap();
    let (head, change) = (joiner.jump(0, full.root()).unwrap(), leaf(5, 1));
    joiner.stage(&head, full.prove(&[change.key]).unwrap().update(&[change]).unwrap()).unwrap();
    joiner.flush().unwrap();
    let head = Store::open_on(disk.after_power_loss(0), SMALL).unwrap().head().unwrap();
    assert_eq!(head.holes(&[change.key]).unwrap(), []);
}
