//! The window of versions, and what can be read from them.

use kestrel_store::verify_export;

use super::*;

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
        let id = subtree.id();
        let sent = head.export(id, usize::MAX).unwrap();
        let sent = sent.map(|bytes| verify_export(&bytes, id, usize::MAX, usize::MAX).unwrap());
        // The inside of a cell is not exported.
        let is_above_cells = head.region(position).unwrap().held(id.hash).is_some();
        assert_eq!(sent, is_above_cells.then_some(subtree));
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
fn an_export_is_believed_only_if_it_is_true_and_within_the_bounds() {
    let head = commit(&loaded(300), 3);
    let id = NodeId::root(head.root());
    let bytes = head.export(id, 100).unwrap().unwrap();
    let sent = verify_export(&bytes, id, 300, 900).unwrap();
    assert!((100..130).contains(&sent.leaves().len()) && !sent.root().is_whole());
    assert_eq!(verify_export(&bytes, id, 99, 900), None);
    assert_eq!(verify_export(&bytes, id, 300, 99), None);
    for at in 0..bytes.len() {
        let mut wrong = bytes.clone();
        wrong[at] ^= 1 << (at % 8);
        assert!(verify_export(&wrong, id, 300, 900).is_none_or(|believed| believed == sent));
        assert_eq!(verify_export(&bytes[..at], id, 300, 900), None);
    }
}

#[test]
fn an_export_is_shorter_than_a_fragment_however_many_edits_wait() {
    let store = loaded(5000);
    for _ in 0..10 {
        let head = commit(&store, 400);
        let sent = head.export(NodeId::root(head.root()), usize::MAX).unwrap().unwrap();
        let fragment = head.subtree(Position::ROOT, ALL).unwrap().unwrap().encode();
        assert!(sent.len() < fragment.len(), "{} {}", sent.len(), fragment.len());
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
        truth = truth.updated(&changes).unwrap();
        commit(&full, 17_000);
        let head = execute(&joiner, &parent, 17_000);
        while joiner.fold().unwrap() {}
        assert_eq!(head.holes(&keys).unwrap(), []);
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
