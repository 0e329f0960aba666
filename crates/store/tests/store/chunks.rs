//! Subtrees that are hashed for an import, without the branches inside their cells.

use kestrel_trie::Fringe;

use super::*;

fn chunk(joiner: &Store, from: &Version) -> Fragment {
    let all = from.subtree(Position::ROOT, ALL).unwrap().unwrap();
    joiner.hash_chunk(Position::ROOT, Fringe { leaves: all.leaves(), stubs: &[] }).unwrap()
}

fn assert_same(joiner: &Store, full: &Store) {
    let all = |store: &Store| store.head().unwrap().subtree(Position::ROOT, ALL).unwrap();
    assert!(joiner.is_complete());
    assert_eq!(all(joiner), all(full));
}

#[test]
fn a_chunk_has_few_nodes_and_takes_no_key_for_absent() {
    let (full, joiner) = (loaded(4000), blank());
    let head = full.head().unwrap();
    joiner.jump(0, head.root()).unwrap();
    let chunk = chunk(&joiner, &head);
    assert!(chunk.hash() == head.root() && chunk.root().node_count() < 1000);
    assert!(genesis(4000).iter().all(|leaf| chunk.get(&leaf.key) != Lookup::Absent));
    joiner.import(&[chunk]).unwrap();
    assert_same(&joiner, &full);
}

#[test]
fn a_chunk_completes_a_head_that_has_moved_before_it_was_hashed_or_after() {
    for is_hashed_first in [false, true] {
        let (full, joiner) = (loaded(4000), blank());
        let old = full.head().unwrap();
        joiner.jump(0, old.root()).unwrap();
        let early = is_hashed_first.then(|| chunk(&joiner, &old));
        execute(&joiner, &old, 20);
        commit(&full, 20);
        joiner.import(&[early.unwrap_or_else(|| chunk(&joiner, &old))]).unwrap();
        assert_same(&joiner, &full);
    }
}

#[test]
fn a_state_too_large_for_the_page_cache_is_filled_merged_and_reopened_without_it() {
    // The folder for temporary files may be in memory, which has no direct writes.
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let open = || Store::open(folder.path(), SMALL).unwrap();
    let (full, joiner) = (loaded(20_000), open());
    let head = full.head().unwrap();
    let top = head.subtree(Position::ROOT, Limit::Levels(2)).unwrap().unwrap();
    joiner.jump(0, head.root()).unwrap();
    joiner.import(&[&top]).unwrap();
    for id in top.stubs() {
        joiner.import(&[head.subtree(id.position, ALL).unwrap().unwrap()]).unwrap();
    }
    joiner.head().unwrap().prove(&[leaf(7, 0).key]).unwrap();
    assert!(joiner.stats().cache_bytes > 0, "its heaps are read through the page cache");

    drop(joiner);
    let joiner = open();
    assert_same(&joiner, &full);
    while joiner.stats().merged_bytes == 0 {
        [&full, &joiner].into_iter().for_each(|store| _ = commit(store, 500));
        maintain(&joiner);
    }
    drop(joiner);
    let joiner = open();
    assert_same(&joiner, &full);
    assert!(joiner.check().unwrap().is_sound());
}
