//! Keys and leaves for the property tests.

use kestrel_trie::{Fragment, Key, Leaf, Position, Value};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::reference::Map;

/// Few enough to repeat. A third share prefixes of every length, up to 255 bits.
pub fn key() -> impl Strategy<Value = Key> {
    let ground = (0..256usize).prop_map(|bit| {
        let mut key = [0x5a; 32];
        key[bit / 8] ^= 0x80 >> (bit % 8);
        Key(key)
    });
    prop_oneof![6 => any::<u8>().prop_map(|n| Key::of(&[n])), 3 => ground, 1 => Just(Key([0x5a; 32]))]
}

pub fn leaves(most: usize) -> impl Strategy<Value = Vec<Leaf>> {
    let value = vec(any::<u8>(), 0..=Value::MAX_LEN).prop_map(|bytes| Value::new(&bytes).unwrap());
    vec((key(), value).prop_map(|(key, value)| Leaf { key, value }), 0..most)
}

pub fn extend(map: &mut Map, leaves: &[Leaf]) {
    map.extend(leaves.iter().map(|leaf| (leaf.key.0, leaf.value.as_bytes().to_vec())));
}

pub fn both(leaves: &[Leaf]) -> (Fragment, Map) {
    let mut map = Map::new();
    extend(&mut map, leaves);
    (Fragment::from_leaves(Position::ROOT, leaves).unwrap(), map)
}

pub fn keys_of(leaves: &[Leaf]) -> Vec<Key> {
    leaves.iter().map(|leaf| leaf.key).collect()
}
