//! A set of keys, each known by its first 8 bytes, as a hint or a request names them.

use std::sync::Arc;

use kestrel_trie::Key;

use crate::params::load::FILTER_BITS_A_KEY;

/// Every load tries its keys on a few dozen sets, and nearly all of them are in none. So a filter
/// of three bits in one word comes before the search. Cloning is cheap.
#[derive(Clone)]
pub(crate) struct Prefixes {
    sorted: Arc<[u64]>,
    /// A prefix's low bits choose a word, and three bits in it. Its length is a power of two.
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
        self.sorted.iter().all(|prefix| other.has(*prefix))
    }

    /// How many of `keys` are among these.
    pub fn count_in(&self, keys: &[Key]) -> usize {
        keys.iter().filter(|key| self.has(prefix(key))).count()
    }

    /// Removes from the sorted `keys` those that are among these, and returns them.
    pub fn take_from(&self, keys: &mut Vec<Key>) -> Vec<Key> {
        let (Some(first), Some(last)) = (self.sorted.first(), self.sorted.last()) else {
            return Vec::new();
        };
        let within = keys.partition_point(|key| prefix(key) < *first)
            ..keys.partition_point(|key| prefix(key) <= *last);
        // Both are sorted, so each search can begin where the last has ended.
        let mut rest = &self.sorted[..];
        let is_taken =
            |key: &mut Key| self.may_have(prefix(key)) && skip_to(&mut rest, prefix(key));
        keys.extract_if(within, is_taken).collect()
    }

    #[inline]
    fn has(&self, prefix: u64) -> bool {
        self.may_have(prefix) && self.sorted.binary_search(&prefix).is_ok()
    }

    #[inline]
    fn may_have(&self, prefix: u64) -> bool {
        let (word, bits) = place(prefix, self.filter.len());
        self.filter[word] & bits == bits
    }
}

/// Drops the prefixes before `wanted`, and returns whether that is the next.
#[inline]
fn skip_to(sorted: &mut &[u64], wanted: u64) -> bool {
    if sorted.first().is_some_and(|first| *first < wanted) {
        let is_next = sorted.get(1) == Some(&wanted);
        *sorted = &sorted[if is_next { 1 } else { sorted.partition_point(|it| *it < wanted) }..];
    }
    sorted.first() == Some(&wanted)
}

fn prefix(key: &Key) -> u64 {
    u64::from_be_bytes(key.0.as_chunks().0[0])
}

fn place(prefix: u64, words: usize) -> (usize, u64) {
    let bit = |number: u32| 1 << ((prefix >> (6 * number)) % 64);
    ((prefix >> 18) as usize & (words - 1), bit(0) | bit(1) | bit(2))
}
