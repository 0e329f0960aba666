//! A set of keys, each known by its first 8 bytes, as a hint or a request names them.

use std::sync::Arc;

use kestrel_trie::Key;

use crate::params::load::FILTER_BITS_A_KEY;

/// Where many keys are in a set, the next is mostly among so many prefixes after the last.
const NEAR: usize = 32;

/// Every load tries its keys on a few dozen sets, and nearly all of them are in none. So a filter
/// of four bits in one word comes before the search. Cloning is cheap.
#[derive(Clone, Default)]
pub(crate) struct Prefixes {
    sorted: Arc<[u64]>,
    /// Each word is for a stretch of prefixes, so that sorted keys read the words in order. A prefix's
    /// low bits choose four bits of its word.
    filter: Arc<[u64]>,
    /// A stretch has 2 to this power prefixes.
    stretch: u32,
}

impl Prefixes {
    pub fn of<'a>(sorted: impl Iterator<Item = &'a Key>) -> Self {
        Self::of_starts(sorted.map(Key::start).collect())
    }

    pub fn union<'a>(sets: impl Iterator<Item = &'a Self>) -> Self {
        let mut all = Vec::from_iter(sets.flat_map(|set| &*set.sorted).copied());
        all.sort();
        Self::of_starts(all.into())
    }

    fn of_starts(sorted: Arc<[u64]>) -> Self {
        let [first, last] = [sorted.first(), sorted.last()].map(|it| *it.unwrap_or(&0));
        let words = (FILTER_BITS_A_KEY * sorted.len() / 64).max(2) as u64;
        let stretch = ((last - first) / words).max(1).ilog2();
        let mut filter = vec![0; ((last - first) >> stretch) as usize + 1];
        sorted.iter().for_each(|it| filter[((it - first) >> stretch) as usize] |= bits(*it));
        Self { sorted, filter: filter.into(), stretch }
    }

    pub fn len(&self) -> usize {
        self.sorted.len()
    }

    /// In order, each padded with zeros.
    pub fn keys(&self) -> Vec<Key> {
        let padded = |prefix: &u64| {
            let mut key = Key([0; 32]);
            key.0[..8].copy_from_slice(&prefix.to_be_bytes());
            key
        };
        self.sorted.iter().map(padded).collect()
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        let mut has = other.finder();
        self.sorted.iter().all(|prefix| has(*prefix))
    }

    /// How many of the sorted `keys` are among these.
    pub fn count_in(&self, keys: &[Key]) -> usize {
        let mut has = self.finder();
        keys.iter().filter(|key| has(key.start())).count()
    }

    /// Removes from the sorted `keys` those that are among these, and returns them.
    pub fn take_from(&self, keys: &mut Vec<Key>) -> Vec<Key> {
        let (Some(first), Some(last)) = (self.sorted.first(), self.sorted.last()) else {
            return Vec::new();
        };
        let within = keys.partition_point(|key| key.start() < *first)
            ..keys.partition_point(|key| key.start() <= *last);
        let mut has = self.finder();
        keys.extract_if(within, |key| has(key.start())).collect()
    }

    /// For each of the sorted `keys`, the depth of the first node on its path that is on none of theirs.
    pub fn depths_beside(&self, keys: &[Key]) -> impl Iterator<Item = usize> {
        let mut after = 0;
        keys.iter().map(move |key| {
            after += self.sorted[after..].iter().take_while(|it| **it < key.start()).count();
            let neighbours = self.sorted.iter().skip(after.saturating_sub(1)).take(2);
            neighbours.map(|it| (it ^ key.start()).leading_zeros() as usize + 1).max().unwrap_or(0)
        })
    }

    /// Says whether prefixes are among these. It must be asked in ascending order.
    fn finder(&self) -> impl FnMut(u64) -> bool {
        let (mut rest, filter) = (&self.sorted[..], &self.filter[..]);
        let (first, stretch) = (*rest.first().unwrap_or(&0), self.stretch);
        move |wanted| {
            let word = filter.get((wanted.wrapping_sub(first) >> stretch) as usize);
            word.is_some_and(|word| word & bits(wanted) == bits(wanted)) && {
                let near = rest.get(..NEAR).filter(|near| near[NEAR - 1] >= wanted);
                rest = &rest[near.unwrap_or(rest).partition_point(|it| *it < wanted)..];
                rest.first() == Some(&wanted)
            }
        }
    }
}

#[inline]
fn bits(prefix: u64) -> u64 {
    (0..4).fold(0, |bits, number| bits | 1 << ((prefix >> (6 * number)) % 64))
}
