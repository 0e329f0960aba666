//! Bundles are made from a stranger's fringe, before its hash is known to be right.

use kestrel_trie::{Fragment, Fringe, Hash, Key, Leaf, NodeId, Position, Value};
use proptest::{collection::btree_set, prelude::*};

/// Many share all but their last bits.
fn key() -> impl Strategy<Value = Key> {
    (0..16u8, 0..4u8).prop_map(|(first, last)| {
        let mut key = Key([0; 32]);
        (key.0[0], key.0[31]) = (first << 4, last);
        key
    })
}

proptest! {
    #[test]
    fn bundles_hide_branches_and_change_nothing_else(
        keys in btree_set(key(), 0..20),
        others in btree_set(key(), 0..20),
        holes in btree_set((key(), prop_oneof![0..7usize, 253..=256usize]), 0..5),
        bundled_below in any::<u8>(),
    ) {
        let leaves = Vec::from_iter(keys.iter().map(|key| Leaf { key: *key, value: Value::new(&[1]).unwrap() }));
        let mut stubs = Vec::from_iter(holes.iter().map(|(key, depth)| {
            NodeId { position: Position::of(key, *depth), hash: Hash([7; 32]) }
        }));
        stubs.sort();
        let fringe = Fringe { leaves: &leaves, stubs: &stubs };
        let plain = Fragment::from_fringe(Position::ROOT, fringe);
        prop_assert_eq!(&Fragment::bundled(Position::ROOT, fringe, |_, _| false), &plain);

        let bundled = Fragment::bundled(Position::ROOT, fringe, |id, _| id.hash.0[0] < bundled_below);
        let outside = |it: &Fragment| (it.id(), it.leaves().to_vec(), it.stubs());
        prop_assert_eq!(bundled.as_ref().map(outside), plain.as_ref().map(outside));
        for (bundled, plain) in bundled.iter().zip(&plain) {
            let asked = Vec::from_iter(keys.union(&others).copied());
            let answers = |it: &Fragment| {
                (Vec::from_iter(asked.iter().map(|key| it.get(key))), it.get_many(&asked), it.holes(&asked))
            };
            prop_assert_eq!(answers(bundled), answers(plain));
        }
    }
}
