//! Flat paths against fragments and a naive reference, on random and on ground keys, and on partial states.
#![allow(clippy::unwrap_used)]

mod reference;
mod strategies;

use kestrel_trie::{
    Fragment, Hash, Hole, Key, Leaf, Lookup, LoosePaths, MAX_NODES, Malformed, NodeId, Paths,
    PathsBuilder, PathsVerifier, Position, Side, Value, VerifyError,
};
use proptest::collection::vec;
use proptest::prelude::*;
use strategies::{both, extend, key, keys_of, leaves};

fn sorted(mut keys: Vec<Key>) -> Vec<Key> {
    keys.sort();
    keys.dedup();
    keys
}

/// What a peer that has `full` gives for these nodes and keys, through the encoding.
fn fetched(full: &Paths, asked: &[(NodeId, &[Key])]) -> LoosePaths {
    let (mut bytes, mut verifier) = (Vec::new(), PathsVerifier::default());
    asked.iter().for_each(|(id, keys)| assert!(full.encode_below(id.position, keys, &mut bytes)));
    let mut rest = &bytes[..];
    asked.iter().for_each(|(id, _)| verifier.read(&mut rest, *id, MAX_NODES).unwrap());
    assert!(rest.is_empty());
    verifier.finish().unwrap()
}

/// Executes `blocks` as a node that holds nothing does: from the last block's paths and older ones, and from
/// a peer that is asked for the holes. Each step must give what fragments give.
fn follow_as_a_joiner(first: &[Leaf], blocks: &[Vec<Leaf>]) {
    let ((mut full, mut map), mut kept) = (both(first), Vec::<LoosePaths>::new());
    for changes in blocks {
        let (root, keys) = (full.hash(), sorted(keys_of(changes)));
        let fragments = Vec::from_iter(kept.iter().flat_map(LoosePaths::fragments));
        let (held, missed) = Paths::gather(root, &keys, &kept);
        let expected =
            Fragment::stub(full.id()).merge(&fragments).prove(Position::ROOT, &keys).unwrap();
        assert_eq!(held.to_fragment(), expected);
        assert_eq!(held.get_many(&keys), expected.get_many(&keys));
        let holes = held.holes(&keys);
        assert_eq!(holes, expected.holes(&keys));
        assert!(holes.iter().flat_map(|hole| &hole.keys).eq(&missed));
        assert_eq!(held.update(changes).err().map_or(Vec::new(), |it| it.0), holes);

        let asked = Vec::from_iter(holes.iter().map(|hole| (hole.id, &hole.keys[..])));
        kept.push(fetched(&Paths::from(&full), &asked));
        let (before, missed) = Paths::gather(root, &keys, &kept);
        let proof = full.prove(Position::ROOT, &keys).unwrap();
        assert_eq!((before.to_fragment(), missed), (proof.clone(), Vec::new()));

        let update = before.update(changes).unwrap();
        let differs = |leaf: &&Leaf| proof.get(&leaf.key) != Lookup::Present(leaf.value);
        let after = proof.updated(changes).unwrap();
        assert_eq!(update.after().to_fragment(), after);
        assert!(
            update
                .changes(Position::ROOT)
                .map(|it| it.leaf)
                .eq(after.leaves().iter().filter(differs))
        );
        for change in update.changes(Position::ROOT) {
            assert_eq!(change.depth, after.root().follow(&change.leaf.key, 0).1);
            assert_eq!(change.is_new, proof.get(&change.leaf.key) == Lookup::Absent);
        }
        extend(&mut map, changes);
        assert_eq!(update.after().hash().0, reference::root(&map));
        full = full.updated(changes).unwrap();
        kept.insert(0, update.after().clone().into());
        kept.truncate(4);
    }
}

#[test]
fn blocks_of_many_parts_give_the_same_roots() {
    // Each fifth key has the first 12 bytes of 3,000 others.
    let leaf = |n: u32, value: u32| {
        let mut key = Key::of(&n.to_le_bytes());
        key.0[..if n.is_multiple_of(5) { 12 } else { 0 }].fill(0x5a);
        Leaf { key, value: Value::new(&value.to_le_bytes()[..n as usize % 5]).unwrap() }
    };
    let block = |height: u32| {
        Vec::from_iter((0..16_000).step_by(height as usize + 2).map(|n| leaf(n, height)))
    };
    for count in [0, 1, 40, 12_000] {
        let first = Vec::from_iter((0..count).map(|n| leaf(n, 0)));
        follow_as_a_joiner(&first, &[block(1), block(2), block(3), Vec::new(), block(30)]);
    }
}

#[test]
#[should_panic = "a leaf is off its key's path"]
fn a_builder_takes_no_leaf_at_another_position() {
    let mut builder = PathsBuilder::default();
    builder.push_turn(Side::Right, &Hash([1; 32]));
    builder.push_leaf(&Leaf { key: Key([0; 32]), value: Value::new(&[]).unwrap() });
}

#[test]
fn a_reply_with_a_wrong_hash_a_stray_leaf_or_too_many_levels_is_refused() {
    let fault = |mut bytes: &[u8], trusted| {
        let mut verifier = PathsVerifier::default();
        verifier.read(&mut bytes, trusted, MAX_NODES).and_then(|()| verifier.finish()).err()
    };
    let leaf = Leaf { key: Key([0; 32]), value: Value::new(&[]).unwrap() };
    let left = Fragment::from_leaves(Position::of(&leaf.key, 1), &[leaf]).unwrap();
    let (bytes, id) = (left.encode(), left.id());
    assert_eq!(fault(&bytes, id), None);
    assert_eq!(fault(&bytes, NodeId { hash: Hash([1; 32]), ..id }), Some(VerifyError::WrongHash));
    let right = NodeId { position: Position::of(&Key([0x80; 32]), 1), ..id };
    assert_eq!(fault(&bytes, right), Some(VerifyError::Malformed(Malformed::MisplacedLeaf)));
    let deep = [vec![0xff; 100], vec![0; 101]].concat();
    assert_eq!(fault(&deep, id), Some(VerifyError::Malformed(Malformed::DeepBranch)));
}

proptest! {
    #[test]
    fn blocks_give_the_same_roots(first in leaves(120), blocks in vec(leaves(30), 1..6)) {
        follow_as_a_joiner(&first, &blocks);
    }

    #[test]
    fn any_fragment_has_the_same_nodes_and_bytes_as_paths(
        all in leaves(120), shown in vec(key(), 0..20), levels in 0..12usize,
        keys in vec(key(), 0..10), at in key(), depth in prop_oneof![0..8usize, 0..=256usize],
    ) {
        let full = both(&all).0;
        let fragment = full.top(levels).merge(&[full.prove(Position::ROOT, &shown).unwrap()]);
        let (paths, position) = (Paths::from(&fragment), Position::of(&at, depth));
        prop_assert_eq!(paths.get_many(&keys), fragment.get_many(&keys));
        prop_assert_eq!(paths.holes(&keys), fragment.holes(&keys));
        let changes = Vec::from_iter(shown.iter().step_by(2).map(|key| Leaf { key: *key, value: Value::new(&[1]).unwrap() }));
        prop_assert_eq!(paths.update(&changes).map(|it| it.after().to_fragment()), fragment.updated(&changes));
        prop_assert!(paths.leaves().eq(fragment.leaves()));
        prop_assert_eq!(paths.cut(levels, |_| true), fragment.clone());
        prop_assert_eq!(paths.cut(depth, |_| false).hash(), fragment.hash());
        prop_assert_eq!(paths.hash_at(position), fragment.node(position).map(|it| it.hash()));

        let (subtree, mut bytes) = (fragment.subtree(position), vec![7]);
        prop_assert_eq!(&paths.fragment(position), &subtree);
        let encoded = paths.encode_all_below(position, &mut bytes).then(|| bytes.split_off(1));
        prop_assert_eq!(encoded, subtree.map(|it| it.encode()));
        let encoded = paths.encode_below(position, &keys, &mut bytes).then(|| bytes.split_off(1));
        prop_assert_eq!(encoded, fragment.prove(position, &keys).map(|it| it.encode()));
    }

    #[test]
    fn nested_and_repeated_trees_of_one_reply_are_all_used(
        all in leaves(120), asked in vec((key(), 0..6usize), 1..12),
    ) {
        let full = both(&all).0;
        let id = |(key, depth): &(Key, usize)| {
            let position = Position::of(key, *depth);
            Some(NodeId { position, hash: full.node(position)?.hash() })
        };
        let asked = Vec::from_iter(asked.iter().filter_map(|it| Some((id(it)?, std::slice::from_ref(&it.0)))));
        let loose = fetched(&Paths::from(&full), &asked);
        let holes = Vec::from_iter(asked.iter().map(|(id, keys)| Hole { id: *id, keys: keys.to_vec() }));
        prop_assert_eq!(loose.holes_below(&holes), []);
        prop_assert_eq!(LoosePaths::default().holes_below(&holes), Vec::from_iter(holes.into_iter().filter(|it| it.id.hash != Hash::EMPTY)));
    }

    #[test]
    fn a_reply_of_any_true_shape_or_with_a_flipped_bit_gives_no_wrong_path(
        all in leaves(120), changes in leaves(20), keys in vec(key(), 0..30),
        trees in vec((any::<bool>(), key(), prop_oneof![0..6usize, 0..=256usize], 0..4usize, vec(key(), 0..4)), 1..12),
        flip in proptest::option::of(any::<usize>()),
    ) {
        let old = both(&all).0;
        let new = old.updated(&changes).unwrap();
        let tree = |(is_new, at, depth, levels, shown): &(bool, Key, usize, usize, Vec<Key>)| {
            let (full, position) = (if *is_new { &new } else { &old }, Position::of(at, *depth));
            Some(full.subtree(position)?.top(*levels).merge(&[full.prove(position, shown)?]))
        };
        let trees = Vec::from_iter(trees.iter().filter_map(tree));
        let mut bytes = Vec::from_iter(trees.iter().flat_map(Fragment::encode));
        if let Some(bit) = flip.and_then(|bit| bit.checked_rem(8 * bytes.len())) {
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
        let (mut rest, mut verifier) = (&bytes[..], PathsVerifier::default());
        trees.iter().for_each(|tree| _ = verifier.read(&mut rest, tree.id(), MAX_NODES));
        let Ok(loose) = verifier.finish() else {
            prop_assert!(flip.is_some());
            return Ok(());
        };
        let (paths, pieces) = (Paths::gather(new.hash(), &keys, &[&loose]).0, loose.fragments());
        let expected = Fragment::stub(new.id()).merge(if flip.is_some() { &pieces } else { &trees });
        prop_assert_eq!(Some(paths.to_fragment()), expected.prove(Position::ROOT, &keys));
        prop_assert_eq!(&paths.to_fragment().merge(&[&new]), &new);
    }
}
