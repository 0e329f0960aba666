//! The trie as `docs/protocol.md` states it, as plainly as it can be written. It shares no code
//! with the crate.

use std::collections::BTreeMap;

use sha2::{Digest, Sha256};

pub type Map = BTreeMap<[u8; 32], Vec<u8>>;

pub fn root(map: &Map) -> [u8; 32] {
    subtree(map.iter().collect(), 0)
}

fn subtree(entries: Vec<(&[u8; 32], &Vec<u8>)>, depth: usize) -> [u8; 32] {
    match entries[..] {
        [] => [0; 32],
        [(key, value)] => Sha256::digest([&[0], &key[..], value].concat()).into(),
        _ => {
            let (left, right) = entries
                .into_iter()
                .partition(|(key, _)| key[depth / 8] >> (7 - depth % 8) & 1 == 0);
            let (left, right) = (subtree(left, depth + 1), subtree(right, depth + 1));
            Sha256::digest([&[1], &left[..], &right].concat()).into()
        }
    }
}
