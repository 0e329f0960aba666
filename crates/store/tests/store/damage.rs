//! Files that rot or are lost cost little, and are found.

use super::*;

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
fn a_rotten_file_that_the_scrub_has_found_is_replaced_though_the_blocks_are_empty() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), SMALL).unwrap();
    store.load(genesis(20_000)).unwrap();
    let roots: Vec<_> = (0..9).map(|_| commit(&store, 10).root()).collect();
    store.flush().unwrap();
    spoil(folder.path(), "log", &roots[3].0);

    let runs = files(folder.path(), "run").len();
    store.scrub(leaf(1, 0).key, 1).unwrap();
    for _ in 0..2 * runs + SMALL.retain + 2 {
        maintain(&store);
        commit(&store, 0);
    }
    drop(store);
    let store = Store::open(folder.path(), SMALL).unwrap();
    assert!(!store.is_suspect() && store.check().unwrap().is_sound());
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
    let scrub = |from| (0..100).fold(from, |from, _| store.scrub(from, 10_000).unwrap());
    scrub(leaf(1, 0).key);
    assert!(!store.is_suspect());
    spoil(folder.path(), "run", &leaf(7777, 0).key.0[4..]);
    scrub(kestrel_trie::Key([0xff; 32]));
    assert!(store.is_suspect() && !store.is_complete());
}
