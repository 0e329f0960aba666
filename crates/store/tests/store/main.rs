//! Promises that the model test does not reach: costs, real files, threads, and the bytes on disk.

#![allow(clippy::unwrap_used)]

mod cache;
mod old_versions;
mod races;
mod recovery;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use kestrel_store::{Config, Error, Folder, Limit, MemoryDisk, Store, Version};
use kestrel_trie::{Fragment, Hash, Key, Leaf, Lookup, NodeId, Position, Value};
use sha2::{Digest, Sha256};

const ALL: Limit = Limit::Leaves(usize::MAX);
const SMALL: Config =
    Config { retain: 3, memory_bytes: 1 << 24, page_cache_bytes: 0, file_bytes: 64 << 10 };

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

fn files(folder: &Path, kind: &str) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(folder).unwrap().map(|e| e.unwrap().path()).collect();
    files.retain(|file| file.extension().is_some_and(|extension| extension == kind));
    files.sort();
    files
}

/// Flips a bit in the middle of the newest copy of `bytes` in a file of this kind.
fn spoil(folder: &Path, kind: &str, bytes: &[u8]) {
    for file in files(folder, kind).iter().rev() {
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
fn a_lost_log_leaves_no_head_but_the_state_still_counts() {
    let (source, folder) = (loaded(5000), tempfile::tempdir().unwrap());
    let store = Store::open(folder.path(), SMALL).unwrap();
    store.load(genesis(5000)).unwrap();
    let head = [&store, &source].map(|store| commit(store, 1))[1].clone();
    drop(store);
    files(folder.path(), "log").iter().for_each(|log| fs::write(log, [7; 1000]).unwrap());

    let store = Store::open(folder.path(), SMALL).unwrap();
    assert!(store.head().is_none() && !store.is_complete());
    store.jump(head.height(), head.root()).unwrap();
    assert!(fill(&store, &head) < 20);
    assert_eq!(store.check().unwrap().leaves, 5000);
}

#[test]
fn a_load_that_is_cut_short_leaves_no_head() {
    for changes in 0..10 {
        let disk = MemoryDisk::new();
        let store = Store::open_on(disk.clone(), SMALL).unwrap();
        disk.fail_after(Some(changes));
        let loaded = store.load(genesis(500)).is_ok();
        let store = Store::open_on(disk.after_power_loss(changes), SMALL).unwrap();
        if !loaded && store.head().is_none() {
            store.load(genesis(500)).unwrap();
        }
        assert_eq!(store.check().unwrap().leaves, 500);
    }
}

#[test]
fn any_node_of_a_kept_version_is_found_by_position_and_hash() {
    let (store, mut versions) = (loaded(30_000), Vec::new());
    // Enough blocks for merges to come between the versions.
    for _ in 0..40 {
        versions.push(commit(&store, 300).prove(&[leaf(0, 0).key, leaf(77, 0).key]).unwrap());
        maintain(&store);
    }
    assert!(store.stats().merged_bytes > 0);
    for (proof, key) in versions[36..].iter().flat_map(|it| [0, 77].map(|n| (it, leaf(n, 0).key))) {
        for node in (0..).map_while(|depth| proof.subtree(Position::of(&key, depth))) {
            let found = store.node(node.id(), Limit::Levels(1)).unwrap();
            assert_eq!(found.map(|found| found.id()), Some(node.id()));
            let all = store.node(node.id(), ALL).unwrap().unwrap();
            assert!(all.id() == node.id() && all.root().is_whole());
            assert_eq!(store.node(NodeId { hash: Hash([9; 32]), ..node.id() }, ALL).unwrap(), None);
        }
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
fn every_kept_version_survives_merges_and_power_cuts() {
    let mut disk = MemoryDisk::new();
    let (unmerged, mut store) = (loaded(30_000), Store::open_on(disk.clone(), SMALL).unwrap());
    store.load(genesis(30_000)).unwrap();
    for block in 1..=400 {
        assert_eq!(commit(&unmerged, 70), commit(&store, 70));
        maintain(&store);
        if block % 50 == 0 {
            assert!(store.stats().merged_bytes > 0);
            disk = disk.after_power_loss(block);
            store = Store::open_on(disk.clone(), SMALL).unwrap();
            assert!(store.check().unwrap().is_sound() && !store.is_suspect());
            let all =
                |store: &Store| store.version_at(block - 3).unwrap().subtree(Position::ROOT, ALL);
            assert_eq!(all(&store).unwrap(), all(&unmerged).unwrap());
        }
    }
}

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

fn apply(store: &Store, changes: &[Leaf]) {
    let (head, keys) = (store.head().unwrap(), Vec::from_iter(changes.iter().map(|leaf| leaf.key)));
    let update = head.prove(&keys).unwrap().update(changes).unwrap();
    store.finalize(&store.stage(&head, update).unwrap()).unwrap();
    maintain(store);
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
    assert!(after.written_bytes - before.written_bytes < 5000 * 200);
    assert!(after.memory_bytes - before.memory_bytes < 5000 * 25);
    assert!(store.check().unwrap().is_sound());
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
    assert!(joiner.stats().written_bytes < full.stats().head_bytes * 6 / 5);
}

#[test]
fn blocks_are_executed_from_witnesses_while_the_store_is_opening() {
    let (source, disk) = (loaded(5000), MemoryDisk::new());
    let store = Store::open_on(disk.clone(), SMALL).unwrap();
    store.load(genesis(5000)).unwrap();
    assert_eq!(commit(&store, 10), commit(&source, 10));
    drop(store);

    let (store, opening) = Store::begin_open(disk.clone(), SMALL).unwrap();
    assert!(store.is_opening() && store.saved().complete && !store.is_complete());
    let key = leaf(4000, 0).key;
    assert_eq!(store.head().unwrap().prove(&[key]).unwrap().get(&key), Lookup::Missing);
    for _ in 0..2 {
        let parent = source.head().unwrap();
        store.import(&[parent.prove(&[key]).unwrap()]).unwrap();
        assert_eq!(execute(&store, &parent, 10), commit(&source, 10));
    }
    let early = store.head().unwrap();
    assert_eq!(
        early.prove(&[leaf(0, 0).key]).unwrap().get(&leaf(0, 0).key),
        Lookup::Present(leaf(0, 3).value)
    );

    opening.finish().unwrap();
    assert!(store.is_complete() && store.heights() == Some(0..=3));
    let all = |version: Version| version.subtree(Position::ROOT, ALL).unwrap();
    assert_eq!(all(early), all(source.head().unwrap()));
    assert_eq!(
        all(Store::open_on(disk, SMALL).unwrap().head().unwrap()),
        all(source.head().unwrap())
    );
}

#[test]
fn a_jump_while_the_store_is_opening_ends_its_claim_to_be_complete() {
    let (source, disk) = (loaded(5000), MemoryDisk::new());
    Store::open_on(disk.clone(), SMALL).unwrap().load(genesis(5000)).unwrap();
    commit(&source, 10);
    let (store, opening) = Store::begin_open(disk, SMALL).unwrap();
    store.jump(1, source.head().unwrap().root()).unwrap();
    assert_eq!((store.saved().complete, store.saved().share), (false, 0.0));
    opening.finish().unwrap();
    assert!(!store.saved().complete);
}

#[test]
fn a_snapshot_shares_its_files_and_goes_its_own_way() {
    let folder = tempfile::tempdir().unwrap();
    let (one, other) = (folder.path().join("one"), folder.path().join("other"));
    let store = Store::open(&one, SMALL).unwrap();
    store.load(genesis(20_000)).unwrap();
    commit(&store, 10);
    assert!(matches!(kestrel_store::snapshot(&one, &other), Err(Error::InUse(_))));
    drop(store);
    kestrel_store::snapshot(&one, &other).unwrap();
    assert!(files(&other, "run").iter().all(|run| run.metadata().unwrap().nlink() == 2));

    let heads = [(&one, 100), (&other, 101)].map(|(path, count)| {
        let store = Store::open_on(Folder::open(path).unwrap(), SMALL).unwrap();
        for _ in 0..100 {
            commit(&store, count);
            maintain(&store);
        }
        store.head().unwrap().root()
    });
    for (path, root) in [one, other].iter().zip(heads) {
        let store = Store::open(path, SMALL).unwrap();
        assert!(store.check().unwrap().is_sound() && store.is_complete());
        assert_eq!(store.head().unwrap().root(), root);
    }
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
    assert!(store.stats().reads - before.reads <= 1);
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
    let stale = store.head().unwrap().region(Position::ROOT).unwrap();
    let stale = stale.leaves(&[Position::ROOT], usize::MAX).unwrap().unwrap();
    assert_eq!(stale.len(), 20_000);
    assert!(stale.contains(&leaf(0, 10)), "the newest value is the guess");
    assert!(fill(&store, &source.head().unwrap()) < 200);
    assert!(store.is_complete() && !store.has_salvage());
}

#[test]
fn damage_costs_little_more_than_the_cell_that_it_hit() {
    let (source, folder) = (loaded(20_000), tempfile::tempdir().unwrap());
    let (head, key) = (commit(&source, 10), leaf(7777, 0).key);
    let open = || Store::open(folder.path(), SMALL).unwrap();
    let store = open();
    store.load(genesis(20_000)).unwrap();
    commit(&store, 10);
    store.flush().unwrap();
    spoil(folder.path(), "run", &key.0[4..]);

    assert_eq!(store.head().unwrap().prove(&[key]).unwrap().get(&key), Lookup::Missing);
    assert!(!store.is_complete());
    maintain(&store);
    drop(store);

    let store = open();
    assert!(!store.is_complete(), "the loss is durable");
    assert!(fill(&store, &head) < 100);
    assert_eq!(store.check().unwrap().leaves, 20_000);
}

#[test]
fn a_rotten_hash_in_a_run_or_frame_in_the_log_costs_little() {
    for kind in ["run", "log"] {
        let (source, folder) = (loaded(20_000), tempfile::tempdir().unwrap());
        let store = Store::open(folder.path(), SMALL).unwrap();
        let first = store.load(genesis(20_000)).unwrap().prove(&[leaf(7777, 0).key]).unwrap();
        let roots: Vec<_> =
            (0..9).map(|_| [&store, &source].map(|it| commit(it, 10))[0].root()).collect();
        store.flush().unwrap();
        commit(&store, 10);
        drop(store);
        let runs: Vec<u8> =
            files(folder.path(), "run").iter().flat_map(|it| fs::read(it).unwrap()).collect();
        let is_filed = |id: &NodeId| runs.windows(32).any(|bytes| bytes == id.hash.0);
        let of_cell = first.stubs().into_iter().find(is_filed).unwrap().hash;
        spoil(folder.path(), kind, &if kind == "run" { of_cell } else { roots[3] }.0);

        let (store, head) = (Store::open(folder.path(), SMALL).unwrap(), commit(&source, 10));
        assert_eq!((store.head(), store.is_suspect()), (Some(head.clone()), kind == "log"));
        maintain(&store);
        assert!(fill(&store, &head) < 100);
        let report = store.check().unwrap();
        assert_eq!((report.leaves, report.damaged_files.len()), (20_000, 1));
        for _ in 0..=SMALL.retain + 1 {
            maintain(&store);
            commit(&store, 1);
        }
        drop(store);
        let store = Store::open(folder.path(), SMALL).unwrap();
        assert!(!store.is_suspect() && store.check().unwrap().is_sound());
    }
}

#[test]
fn one_damaged_cell_sets_off_a_search_for_the_others() {
    let source = loaded(50_000);
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), SMALL).unwrap();
    store.load(genesis(50_000)).unwrap();
    store.flush().unwrap();
    drop(store);
    let hit = [7777, 123, 19_000, 42_000].map(|index| leaf(index, 0).key);
    hit.iter().for_each(|key| spoil(folder.path(), "run", &key.0[4..]));

    let store = Store::open(folder.path(), SMALL).unwrap();
    assert!(!store.is_suspect());
    store.head().unwrap().prove(&hit[..1]).unwrap();
    assert!(store.is_suspect());
    maintain(&store);
    assert!(!store.is_suspect());
    fill(&store, &source.head().unwrap());
    let report = store.check().unwrap();
    assert_eq!((report.damaged_cells, report.leaves), (0, 50_000));
}

#[test]
fn a_patrol_finds_damage_that_nobody_reads_wherever_it_starts() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), SMALL).unwrap();
    store.load(genesis(20_000)).unwrap();
    store.flush().unwrap();
    let patrol = |from| (0..100).fold(from, |from, _| store.patrol(from, 10_000).unwrap());
    patrol(leaf(1, 0).key);
    assert!(!store.is_suspect());
    spoil(folder.path(), "run", &leaf(7777, 0).key.0[4..]);
    patrol(kestrel_trie::Key([0xff; 32]));
    assert!(store.is_suspect() && !store.is_complete());
}

#[test]
fn readers_see_whole_versions_while_others_write_and_prune() {
    let source = loaded(5000);
    let folder = tempfile::tempdir().unwrap();
    let config = Config { retain: 0, memory_bytes: 100_000, page_cache_bytes: 0, file_bytes: 4096 };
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
    let store = Store::open(folder.path(), SMALL).unwrap();
    store.load(genesis(300)).unwrap();
    commit(&store, 5);
    let tip = loaded(3000).head().unwrap();
    store.jump(9, tip.root()).unwrap();
    store.import(&[tip.subtree(Position::ROOT, Limit::Leaves(200)).unwrap().unwrap()]).unwrap();
    store.flush().unwrap();
    let paths = ["format", "run", "heap", "log"].map(|kind| files(folder.path(), kind)).concat();
    let names: Vec<_> =
        paths.iter().map(|path| path.file_name().unwrap().to_str().unwrap()).collect();
    let run = "0000000000000001-00000001.run";
    assert_eq!(names, ["4.format", run, "00000002.heap", "0000000000000001.log"]);
    let bytes: Vec<u8> = paths.iter().flat_map(|path| fs::read(path).unwrap()).collect();
    assert_eq!(
        Hash(Sha256::digest(bytes).into()).to_string(),
        "b45a36acc8018bd005726c3539a77db103982ce142d0b1a0bb8c4e89231aa9af"
    );
}

#[test]
fn a_folder_of_another_format_is_refused_by_name_and_left_as_it_is() {
    for (name, format) in [("checkpoint.0", 2), ("99.format", 99)] {
        let folder = tempfile::tempdir().unwrap();
        let names = [name, "0000000000000000.log"].map(|name| folder.path().join(name));
        names.iter().for_each(|path| fs::write(path, [7; 100]).unwrap());
        let error = Store::open(folder.path(), SMALL).err().unwrap();
        assert!(matches!(error, Error::Format { found, .. } if found == format), "{error}");
        assert!(names.iter().all(|path| fs::read(path).unwrap() == [7; 100]));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2);
    }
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
