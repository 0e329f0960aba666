//! The trie against a naive reference, on random and on ground keys.
#![allow(clippy::unwrap_used)]

mod reference;
mod strategies;

use std::collections::BTreeSet;

use kestrel_trie::stream::{self, Unsorted};
use kestrel_trie::{
    Fragment, Fringe, Hash, Key, Leaf, Lookup, LoosePaths, NodeId, Paths, PathsVerifier, Position,
    Value, Verifier, VerifyError, View,
};
use proptest::collection::vec;
use proptest::prelude::*;
use reference::Map;
use strategies::{both, extend, key, keys_of, leaves};

fn expected(map: &Map, key: &Key) -> Lookup {
    map.get(&key.0).map_or(Lookup::Absent, |bytes| Lookup::Present(Value::new(bytes).unwrap()))
}

fn over_the_wire(fragment: &Fragment) -> Fragment {
    Fragment::verify(&fragment.encode(), fragment.id()).unwrap()
}

fn node_ids(fragment: &Fragment) -> BTreeSet<NodeId> {
    let (mut ids, mut open) = (BTreeSet::new(), vec![(fragment.root(), fragment.position())]);
    while let Some((node, position)) = open.pop() {
        if let View::Branch(left, right) = node.view() {
            let (at_left, at_right) = position.children();
            open.extend([(left, at_left), (right, at_right)]);
        }
        if node.hash() != Hash::EMPTY {
            ids.insert(NodeId { position, hash: node.hash() });
        }
    }
    ids
}

#[test]
fn a_trie_too_large_to_be_hashed_at_once_has_the_same_root() {
    let leaf = |n: u32, length: u32| Leaf {
        key: Key::of(&n.to_le_bytes()),
        value: Value::new(&vec![n as u8; length as usize % 33]).unwrap(),
    };
    let (full, mut map) = both(&Vec::from_iter((0..12_000).map(|n| leaf(n, n))));
    assert_eq!(over_the_wire(&full).hash().0, reference::root(&map));
    let changes = Vec::from_iter((6000..15_000).map(|n| leaf(n, n / 7)));
    extend(&mut map, &changes);
    let (keys, halves) = (keys_of(&changes), changes.chunks(5000).map(keys_of));
    let halves: Vec<_> = halves.filter_map(|keys| full.prove(Position::ROOT, &keys)).collect();
    assert_eq!(
        Some(
            Paths::gather(full.hash(), &keys, &Vec::from_iter(halves.iter().map(LoosePaths::from)))
                .0
                .to_fragment()
        ),
        full.prove(Position::ROOT, &keys)
    );
    assert_eq!(full.update(&changes).unwrap().after().hash().0, reference::root(&map));
}

proptest! {
    #[test]
    fn a_fringe_gives_the_fragment_and_its_size(all in leaves(80), read in vec(key(), 0..6)) {
        let full = both(&all).0;
        let branches = Fringe { leaves: full.leaves(), stubs: &[] }.branches_among_leaves(Position::ROOT);
        prop_assert_eq!(2 * branches + 1, full.root().node_count());
        let proof = full.prove(Position::ROOT, &read).unwrap();
        // The stubs hide the leaves that the proof leaves out.
        let fringe = Fringe { leaves: full.leaves(), stubs: &proof.stubs() };
        prop_assert_eq!(Fragment::from_fringe(Position::ROOT, fringe), Some(proof));
    }

    #[test]
    fn verifying_together_judges_each_as_if_alone(
        all in leaves(150), asked in vec((key(), 0..6usize, proptest::option::of(any::<usize>())), 0..40),
    ) {
        let (full, mut verifier, mut verdicts) = (both(&all).0, Verifier::default(), Vec::new());
        for (key, depth, flip) in asked {
            let Some(piece) = full.subtree(Position::of(&key, depth)) else { continue };
            let mut leaves = piece.leaves().to_vec();
            if let Some(bit) = flip.filter(|_| !leaves.is_empty()) {
                let leaf = &mut leaves[bit / 512 % piece.leaves().len()];
                match leaf.key.0.get_mut(bit % 512 / 8) {
                    Some(byte) => *byte ^= 1 << (bit % 8),
                    None => leaf.value = Value::new(&[bit as u8]).unwrap(),
                }
            }
            let alone = (leaves == piece.leaves()).then(|| piece.clone());
            verdicts.push((verifier.read(Fringe { leaves: &leaves, stubs: &[] }, piece.id()), alone));
        }
        let forest = verifier.finish();
        for (number, alone) in verdicts {
            let found = number.and_then(|number| forest.tree(number));
            prop_assert_eq!(found.map(|tree| tree.to_fragment()), alone);
        }
    }

    #[test]
    fn witnesses_alone_reach_the_same_roots(first in leaves(150), blocks in vec(leaves(20), 1..12)) {
        let (mut full, mut map) = both(&first);
        let mut partial = Fragment::stub(full.id());
        for changes in blocks {
            let holes = partial.holes(&keys_of(&changes));
            if !holes.is_empty() {
                prop_assert_eq!(&partial.update(&changes).unwrap_err().0, &holes);
            }
            let fill = |hole: &kestrel_trie::Hole| full.prove(hole.id.position, &hole.keys).unwrap();
            let pieces: Vec<_> = holes.iter().map(|hole| over_the_wire(&fill(hole))).collect();

            partial = partial.merge(&pieces).updated(&changes).unwrap();
            full = full.updated(&changes).unwrap();
            extend(&mut map, &changes);
            prop_assert_eq!(partial.hash().0, reference::root(&map));
            prop_assert_eq!(&full, &Fragment::from_leaves(Position::ROOT, full.leaves()).unwrap());
            prop_assert_eq!(&partial.merge(&[&full]), &full);
        }
    }

    #[test]
    fn not_held_is_never_taken_for_absent(
        all in leaves(150), proven in vec(key(), 0..10), mut asked in vec(key(), 0..40),
    ) {
        let (full, map) = both(&all);
        let proof = over_the_wire(&full.prove(Position::ROOT, &proven).unwrap());
        for key in &proven {
            prop_assert_eq!(proof.get(key), expected(&map, key));
        }
        asked.sort();
        let hidden: BTreeSet<Key> = proof.holes(&asked).into_iter().flat_map(|h| h.keys).collect();
        for (key, found) in asked.iter().zip(proof.get_many(&asked)) {
            prop_assert_eq!(found, proof.get(key));
            prop_assert_eq!(found, if hidden.contains(key) { Lookup::Missing } else { expected(&map, key) });
        }
    }

    #[test]
    fn a_proof_reveals_only_its_keys_paths(all in leaves(150), keys in vec(key(), 0..10), held in 0..12usize) {
        let (full, _) = both(&all);
        let proof = full.prove(Position::ROOT, &keys).unwrap();
        for id in node_ids(&proof) {
            let on_a_path = keys.iter().any(|key| id.position.covers(key));
            prop_assert_eq!(proof.node(id.position).unwrap().is_stub(), !on_a_path);
        }
        let holes = full.top(held).holes(&keys);
        let pieces: Vec<_> = holes.iter().map(|hole| full.prove(hole.id.position, &hole.keys).unwrap()).collect();
        prop_assert!(pieces.iter().all(|piece| piece.position().depth() == held));
        prop_assert_eq!(full.top(held).merge(&pieces).prove(Position::ROOT, &keys).unwrap(), proof);
    }

    #[test]
    fn merging_proofs_proves_the_union(all in leaves(150), sets in vec(vec(key(), 0..6), 0..6)) {
        let (full, _) = both(&all);
        let proofs: Vec<_> = sets.iter().map(|keys| full.prove(Position::ROOT, keys).unwrap()).collect();
        let union = full.prove(Position::ROOT, &sets.concat()).unwrap();
        prop_assert_eq!(Fragment::stub(full.id()).merge(&proofs), union);
    }

    #[test]
    fn gathering_is_merging_and_then_cutting(
        all in leaves(150),
        changes in leaves(20),
        sets in vec((any::<bool>(), 0..6usize, vec(key(), 1..12)), 0..8),
        keys in vec(key(), 0..30),
    ) {
        let old = both(&all).0;
        let new = old.updated(&changes).unwrap();
        let piece = |(is_new, depth, keys): &(bool, usize, Vec<Key>)| {
            if *is_new { &new } else { &old }.prove(Position::of(&keys[0], *depth), keys)
        };
        let mut pieces: Vec<_> = sets.iter().filter_map(piece).collect();
        pieces.extend(new.prove(Position::ROOT, &keys_of(&changes)));
        let keys = [keys, sets.iter().flat_map(|set| set.2.iter().step_by(2).copied()).collect()].concat();
        let merged = Fragment::stub(new.id()).merge(&pieces);
        let (proof, missed) = Paths::gather(new.hash(), &keys, &Vec::from_iter(pieces.iter().map(LoosePaths::from)));
        prop_assert_eq!(missed, Vec::from_iter(proof.holes(&keys).into_iter().flat_map(|hole| hole.keys)));
        prop_assert_eq!(Some(proof.to_fragment()), merged.prove(Position::ROOT, &keys));
    }

    #[test]
    fn an_older_version_fills_just_what_did_not_change(all in leaves(150), changes in leaves(20)) {
        let (old, _) = both(&all);
        let new = old.updated(&changes).unwrap();
        let touched = new.prove(Position::ROOT, &keys_of(&changes)).unwrap();
        let merged = touched.merge(&[&old]);
        prop_assert_eq!(&over_the_wire(&merged), &merged);
        prop_assert!(merged.stubs().iter().all(|stub| !node_ids(&old).contains(stub)));
    }

    #[test]
    fn a_streamed_build_gives_the_same_trie(all in leaves(300), most in 1..20usize) {
        let (full, map) = both(&all);
        let subtree = |position, leaves: Vec<Leaf>| {
            assert!(leaves.len() <= most);
            Fragment::from_leaves(position, &leaves).unwrap().hash()
        };
        let branch = |left, right| Hash::of_branch(&left, &right);
        let root = stream::fold(full.leaves().to_vec(), most, subtree, branch).unwrap();
        prop_assert_eq!(root.0, reference::root(&map));
        prop_assert_eq!(stream::root(full.leaves().to_vec()), Ok(root));
    }

    #[test]
    fn no_random_bytes_verify(all in leaves(20), bytes in vec(any::<u8>(), 0..200)) {
        let (full, _) = both(&all);
        prop_assert!(Fragment::verify(&bytes, full.id()).is_err() || bytes == full.encode());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn no_flipped_dropped_or_added_byte_verifies(all in leaves(30), keys in vec(key(), 0..4), extra: u8) {
        let proof = both(&all).0.prove(Position::ROOT, &keys).unwrap();
        let bytes = proof.encode();
        for at in 0..=bytes.len() {
            let (front, back) = bytes.split_at(at);
            let mut spoiled = vec![[front, &[extra], back].concat()];
            if let Some((byte, rest)) = back.split_first() {
                spoiled.extend([front.to_vec(), [front, rest].concat()]);
                spoiled.extend((0..8).map(|bit| [front, &[byte ^ 1 << bit], rest].concat()));
            }
            prop_assert!(spoiled.iter().all(|bytes| Fragment::verify(bytes, proof.id()).is_err()));
        }
    }
}

#[test]
fn a_streamed_build_refuses_disorder_wherever_it_is() {
    let all: Vec<_> =
        (0..100).map(|n| Leaf { key: Key::of(&[n]), value: Value::new(&[]).unwrap() }).collect();
    let sorted = both(&all).0.leaves().to_vec();
    for at in 1..sorted.len() {
        let mut leaves = sorted.clone();
        leaves[at] = leaves[at - 1];
        let result = stream::fold(leaves, 1, |_, _| (), |(), ()| ());
        assert_eq!(result, Err(Unsorted(sorted[at - 1].key)));
    }
}

#[test]
fn a_large_trie_with_mixed_values_has_the_reference_root() {
    let leaf = |n: u32, salt: u32| {
        let key = Key::of(&n.to_le_bytes());
        Leaf { key, value: Value::new(&key.0[..((n + salt) % 33) as usize]).unwrap() }
    };
    let (full, mut map) = both(&(0..20_000).map(|n| leaf(n, 0)).collect::<Vec<_>>());
    let changes: Vec<_> = (17_000..23_000).map(|n| leaf(n, 1)).collect();
    let witness = over_the_wire(&full.prove(Position::ROOT, &keys_of(&changes)).unwrap());
    extend(&mut map, &changes);
    assert_eq!(witness.update(&changes).unwrap().after().hash().0, reference::root(&map));
}

#[test]
fn an_update_large_enough_for_several_threads_is_the_same_update() {
    let leaf = |number: u32, value: u8| Leaf {
        key: Key::of(&number.to_be_bytes()),
        value: Value::new(&[value]).unwrap(),
    };
    let old: Vec<Leaf> = (0..30_000).map(|number| leaf(number, 1)).collect();
    let changes: Vec<Leaf> = (20_000..40_000).map(|number| leaf(number, 2)).collect();
    let before = Fragment::from_leaves(Position::ROOT, &old).unwrap();
    let after = Fragment::from_leaves(Position::ROOT, &[old, changes.clone()].concat()).unwrap();

    let mut keys: Vec<Key> = changes.iter().map(|leaf| leaf.key).collect();
    keys.sort_unstable();
    for short in [&keys[100..], &keys[..keys.len() - 100]] {
        let proof = before.prove(Position::ROOT, short).unwrap();
        assert_eq!(proof.holes(&keys), proof.update(&changes).unwrap_err().0);
    }
    assert_eq!(before.updated(&changes).unwrap(), after);
}

#[test]
fn paths_in_parts_are_like_a_fragment_also_where_keys_crowd() {
    // A third of the keys share their first 40 bits, so some parts are deep and many are empty.
    let leaf = |number: u32, value: u8| {
        let mut key = Key::of(&number.to_be_bytes());
        key.0[..5 * usize::from(number.is_multiple_of(3))].fill(0x5a);
        Leaf { key, value: Value::new(&[value]).unwrap() }
    };
    let (full, mut map) = both(&Vec::from_iter((0..6000).map(|number| leaf(number, 1))));
    let changes = Vec::from_iter((4000..8000).map(|number| leaf(number, 2)));
    let (keys, flat) = (keys_of(&changes), full.prove(Position::ROOT, &keys_of(&changes)).unwrap());
    let top = full.top(3);
    let mut pieces = Vec::from_iter(top.stubs().iter().filter_map(|id| flat.subtree(id.position)));
    pieces.push(top);

    let mut pieces = Vec::from_iter(pieces.iter().map(LoosePaths::from));
    let parted = Paths::gather(full.hash(), &keys, &pieces).0;
    let mut bytes = Vec::new();
    parted.encode_into(&mut bytes);
    assert_eq!((&parted.to_fragment(), bytes), (&flat, flat.encode()));
    assert_eq!(parted.get_many(&keys), Vec::from_iter(keys.iter().map(|it| expected(&map, it))));
    extend(&mut map, &changes);
    let after = parted.update(&changes).unwrap().after().to_fragment();
    assert_eq!(over_the_wire(&after).hash().0, reference::root(&map));

    let lost = pieces.remove(2).fragments()[0].position();
    let mut missed = Vec::from_iter(keys.iter().copied().filter(|key| lost.covers(key)));
    missed.sort_unstable();
    assert_eq!(Paths::gather(full.hash(), &keys, &pieces).1, missed);
}

#[test]
fn paths_that_are_verified_together_fail_for_any_wrong_one() {
    let leaf = |n: u32| Leaf { key: Key::of(&n.to_be_bytes()), value: Value::new(&[1]).unwrap() };
    let full = both(&Vec::from_iter((0..2000).map(leaf))).0;
    let path = |leaf: &Leaf| full.prove(Position::of(&leaf.key, 2), &[leaf.key]).unwrap();
    let paths = Vec::from_iter(full.leaves().iter().step_by(5).map(path));
    let verified = |wrong: Option<usize>| {
        let mut verifier = PathsVerifier::default();
        for (number, path) in paths.iter().enumerate() {
            let hash = if wrong == Some(number) { full.hash() } else { path.hash() };
            let trusted = NodeId { hash, ..path.id() };
            verifier.read(&mut &path.encode()[..], trusted, 100)?;
        }
        verifier.finish().map(|paths| paths.fragments())
    };
    assert_eq!(verified(None).as_ref(), Ok(&paths));
    for wrong in (0..paths.len()).step_by(19) {
        assert_eq!(verified(Some(wrong)), Err(VerifyError::WrongHash));
    }
}
