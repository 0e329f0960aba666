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
