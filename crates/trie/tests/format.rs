//! Pins the bytes that `docs/protocol.md` promises, and the decoder's bounds.
#![allow(clippy::unwrap_used)]

use kestrel_trie::{Fragment, Hash, Key, Leaf, NodeId, Position, Value, VerifyError};

fn leaf(first: u8, value: &[u8]) -> Leaf {
    let mut key = [0x11; 32];
    key[0] = first;
    Leaf { key: Key(key), value: Value::new(value).unwrap() }
}

#[test]
fn the_documented_vectors_hold() {
    let leaves = [leaf(0x00, b"a"), leaf(0x20, b"bc"), leaf(0x80, b"")];
    let trie = Fragment::from_leaves(Position::ROOT, &leaves).unwrap();
    let proof = |first| trie.prove(Position::ROOT, &[leaf(first, b"").key]).unwrap().encode();
    let hashes = leaves.iter().map(Hash::of_leaf).chain([trie.hash()]).map(|hash| hash.0.to_vec());

    let document = include_str!("../../../docs/protocol.md");
    let document: String = document.split_whitespace().collect();
    for bytes in hashes.chain([trie.encode(), proof(0x20), proof(0x40)]) {
        let vector = hex::encode(bytes);
        assert!(document.contains(&vector), "{vector} is not in the document");
    }
}

#[test]
fn decoding_is_bounded() {
    let id = NodeId::root(Hash([1; 32]));
    let branches = vec![0xff; 2 << 20];
    assert_eq!(Fragment::verify(&branches, id), Err(VerifyError::TooLarge));
    assert_eq!(Fragment::verify_next(&mut &branches[..9], id, 20), Err(VerifyError::TooLarge));

    let deep = [vec![0xff; 100_000], vec![0; 100_001]].concat();
    assert!(matches!(Fragment::verify(&deep, id), Err(VerifyError::Malformed(_))));
}

#[test]
fn keys_that_differ_in_their_last_bit_cost_little_and_fit_a_small_stack() {
    let work = || {
        let mut pair = [leaf(0, b"a"); 2];
        pair[1].key.0[31] ^= 1;
        let one = Fragment::from_leaves(Position::ROOT, &pair[..1]).unwrap();
        let trie = one.updated(&pair[1..]).unwrap();
        let bytes = trie.prove(Position::ROOT, &[pair[0].key]).unwrap().encode();
        let proof = Fragment::verify(&bytes, trie.id()).unwrap();
        assert_eq!(proof.merge(&[&trie]), trie);
        bytes.len()
    };
    let thread = std::thread::Builder::new().stack_size(512 << 10).spawn(work).unwrap();
    assert_eq!(thread.join().unwrap(), 129 + 32 + 2);
}

#[test]
fn branches_that_are_hashed_together_get_the_same_hashes() {
    let hashes: Vec<_> = (0..40).map(|byte| Hash([byte; 32])).collect();
    let pairs = || hashes.windows(2).map(|pair| [&pair[0], &pair[1]]);
    let singly: Vec<_> = pairs().map(|[left, right]| Hash::of_branch(left, right)).collect();
    assert_eq!(Hash::of_branches(pairs()), singly);
}
