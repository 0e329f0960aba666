//! A set of keys, each known by its first 8 bytes, as a hint or a request names them.

use std::sync::Arc;

use kestrel_trie::Key;

use crate::params::load::FILTER_BITS_A_KEY;

/// Every load tries its keys on a few dozen sets, and nearly all of them are in none. So a filter
/// of one bit comes before the search. Cloning is cheap.
#[derive(Clone)]
pub(crate) struct Prefixes {
    sorted: Arc<[u64]>,
    /// A bit for each value of a prefix's low bits. Its length is a power of two.
    filter: Arc<[u64]>,
}

impl Prefixes {
    pub fn of<'a>(sorted: impl Iterator<Item = &'a Key>) -> Self {
        let sorted: Arc<[u64]> = sorted.map(prefix).collect();
        let mut filter = vec![0; (FILTER_BITS_A_KEY * sorted.len() / 64).next_power_of_two()];
        for &prefix in sorted.iter() {
            let (word, bit) = place(prefix, filter.len());
            filter[word] |= bit;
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
        keys.extract_if(within, |key| self.has(prefix(key))).collect()
    }

    #[inline]
    fn has(&self, prefix: u64) -> bool {
        let (word, bit) = place(prefix, self.filter.len());
        self.filter[word] & bit != 0 && self.sorted.binary_search(&prefix).is_ok()
    }
}

fn prefix(key: &Key) -> u64 {
    u64::from_be_bytes(key.0.as_chunks().0[0])
}

fn place(prefix: u64, words: usize) -> (usize, u64) {
    ((prefix / 64) as usize & (words - 1), 1 << (prefix % 64))
}
