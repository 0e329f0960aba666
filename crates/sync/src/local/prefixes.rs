//! A set of keys, each known by its first 8 bytes, as a hint or a request names them.

use std::sync::Arc;

use kestrel_trie::Key;

use crate::params::load::FILTER_BITS_A_KEY;

/// Where many keys are in a set, the next is mostly among so many prefixes after the last.
const NEAR: usize = 32;

/// Every load tries its keys on a few dozen sets, and nearly all of them are in none. So a filter
/// of four bits in one word comes before the search. Cloning is cheap.
#[derive(Clone)]
pub(crate) struct Prefixes {
    sorted: Arc<[u64]>,
    /// A prefix's low bits choose a word, and four bits in it. Its length is a power of two.
    filter: Arc<[u64]>,
}

impl Prefixes {
    pub fn of<'a>(sorted: impl Iterator<Item = &'a Key>) -> Self {
        let sorted: Arc<[u64]> = sorted.map(prefix).collect();
        let mut filter = vec![0; (FILTER_BITS_A_KEY * sorted.len() / 64).next_power_of_two()];
        for &prefix in sorted.iter() {
            let (word, bits) = place(prefix, filter.len());
            filter[word] |= bits;
        }
        Self { sorted, filter: filter.into() }
    }

    pub fn len(&self) -> usize {
        self.sorted.len()
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        let mut has = other.finder();
        self.sorted.iter().all(|prefix| has(*prefix))
    }

    /// How many of the sorted `keys` are among these.
    pub fn count_in(&self, keys: &[Key]) -> usize {
        let mut has = self.finder();
        keys.iter().filter(|key| has(prefix(key))).count()
    }

    /// Removes from the sorted `keys` those that are among these, and returns them.
    pub fn take_from(&self, keys: &mut Vec<Key>) -> Vec<Key> {
        let (Some(first), Some(last)) = (self.sorted.first(), self.sorted.last()) else {
            return Vec::new();
        };
        let within = keys.partition_point(|key| prefix(key) < *first)
            ..keys.partition_point(|key| prefix(key) <= *last);
        let mut has = self.finder();
        keys.extract_if(within, |key| has(prefix(key))).collect()
    }

    /// Says whether prefixes are among these. It must be asked in ascending order.
    fn finder(&self) -> impl FnMut(u64) -> bool {
        let (mut rest, filter) = (&self.sorted[..], &self.filter[..]);
        move |wanted| {
            let (word, bits) = place(wanted, filter.len());
            filter[word] & bits == bits && {
                let near = rest.get(..NEAR).filter(|near| near[NEAR - 1] >= wanted);
                rest = &rest[near.unwrap_or(rest).partition_point(|it| *it < wanted)..];
                rest.first() == Some(&wanted)
            }
        }
    }
}

fn prefix(key: &Key) -> u64 {
    u64::from_be_bytes(key.0.as_chunks().0[0])
}

fn place(prefix: u64, words: usize) -> (usize, u64) {
    let bit = |number: u32| 1 << ((prefix >> (6 * number)) % 64);
    ((prefix >> 24) as usize & (words - 1), bit(0) | bit(1) | bit(2) | bit(3))
}
