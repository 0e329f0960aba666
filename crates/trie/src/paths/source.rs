//! Searching the records of some paths, in pre-order.

use prefetch_index::prefetch_index;

use super::LoosePaths;
use super::part::{Part, Record};
use crate::pairs::{Pair, hash_in};
use crate::{Hash, Key, Position};

/// A place among records in pre-order, which moves only forward.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    parts: &'a [Part],
    /// In the first of them.
    at: usize,
    /// The start of the key there.
    start: u64,
}

/// A record, and the pairs of its part.
#[derive(Clone, Copy)]
pub(super) struct Found<'a> {
    pub record: &'a Record,
    pub pairs: &'a [Pair],
}

impl<'a> Found<'a> {
    #[inline]
    pub fn hash(self, depth: usize) -> &'a Hash {
        hash_in(self.pairs, self.record.slot(depth))
    }

    /// Whether it has the node at `depth` on the path of `key`, given that their starts agree so far.
    #[inline]
    pub fn has(self, key: &Key, depth: usize) -> bool {
        let Record { leaf, from, depth: end, .. } = self.record;
        (usize::from(*from)..=usize::from(*end)).contains(&depth)
            && (depth <= 64 || leaf.key.shared_bits(key) >= depth)
    }

    /// Asks memory for so many of its pairs, from `depth` on if it begins higher.
    #[inline]
    pub fn prefetch(self, depth: usize, pairs: usize) {
        let first = self.record.pair(depth.max(self.record.from.into()));
        (first..first + pairs).for_each(|at| prefetch_index(self.pairs, at));
    }

    /// Its branch at `depth`, unless it ends there.
    #[inline]
    pub fn branch(self, depth: usize) -> Option<&'a Pair> {
        (depth < self.record.depth.into()).then(|| &self.pairs[self.record.pair(depth)])
    }
}

impl LoosePaths {
    /// One for each stretch of parts whose trees do not overlap.
    pub(super) fn sources(&self) -> impl Iterator<Item = Source<'_>> {
        self.parts.chunk_by(|_, next| next.follows).map(Source::new)
    }
}

impl<'a> Source<'a> {
    pub fn new(parts: &'a [Part]) -> Self {
        Self { parts, at: 0, start: parts.first().map_or(u64::MAX, |part| part.starts[0]) }
    }

    /// How many records it has whose starts are from `least` to `most`.
    pub fn count_within(self, [least, most]: [u64; 2]) -> usize {
        let parts = &self.parts[self.parts.partition_point(|it| it.starts.last() < Some(&least))..];
        let count = |Part { starts, .. }: &Part| {
            (0..starts.len()).step_by(8).for_each(|at| prefetch_index(&**starts, at));
            starts.partition_point(|it| *it <= most) - starts.partition_point(|it| *it < least)
        };
        parts.iter().take_while(|part| part.starts[0] <= most).map(count).sum()
    }

    /// Whether it begins with this root.
    pub fn is_under(&self, root: &Hash) -> bool {
        self.peek().is_some_and(|it| it.record.from == 0 && it.hash(0) == root)
    }

    /// Calls `visit` with each of the next so many records whose start `is_wanted`. It reads no record.
    pub fn each_of(
        self,
        mut count: usize,
        is_wanted: impl Fn(u64) -> bool,
        mut visit: impl FnMut(u64, Found<'a>),
    ) {
        let mut first = self.at;
        for Part { starts, records, pairs, .. } in self.parts {
            let some = starts[first..].iter().zip(&records[first..]).take(count);
            (count, first) = (count - some.len(), 0);
            for (start, record) in some.filter(|(start, _)| is_wanted(**start)) {
                visit(*start, Found { record, pairs });
            }
            if count == 0 {
                return;
            }
        }
    }

    /// Moves to the first record at or after the position at `depth` on the path of `key`.
    #[inline]
    pub fn seek(&mut self, key: &Key, depth: usize) {
        let start = key.start() & !below(depth);
        if self.start < start {
            self.skip(|part, at| part.starts[at] < start);
        }
        if depth > 64 {
            let least = Position::of(key, depth).first_key();
            self.skip(|part, at| part.records[at].leaf.key < least);
        }
    }

    #[inline]
    fn skip(&mut self, is_before: impl Fn(&Part, usize) -> bool) {
        /// So many are passed without a turn that the processor would have to guess.
        const NEAR: usize = 4;
        let is_past = |part: &Part| is_before(part, part.starts.len() - 1);
        if self.parts.first().is_some_and(is_past) {
            (self.parts, self.at) = (&self.parts[self.parts.partition_point(is_past)..], 0);
        }
        let Some(part) = self.parts.first() else { return self.start = u64::MAX };
        let last = part.starts.len() - 1;
        let near = (0..NEAR).filter(|it| is_before(part, (self.at + it).min(last))).count();
        self.at += near;
        let mut left = if near == NEAR { last - self.at } else { 0 };
        while left > 0 {
            let half = left.div_ceil(2);
            self.at += half * usize::from(is_before(part, self.at + half - 1));
            left -= half;
        }
        self.start = part.starts[self.at];
    }

    /// Asks memory for what a walk along the sorted `keys` will compare, if they are much fewer than its
    /// records. The walk itself would wait for one line after another.
    pub fn look_ahead(mut self, keys: &[impl AsRef<Key>]) {
        // A key meets the first record below where it leaves the key before, and its own neighbours.
        let mut met = Vec::with_capacity(3 * keys.len());
        for pair in keys.windows(2) {
            let [before, key] = [0, 1].map(|at| pair[at].as_ref());
            let from = (before.shared_bits(key) + 1).min(64);
            for (depth, back) in [(from, 0), (64, 1)] {
                self.seek(key, depth);
                let Some(part) = self.parts.first() else { break };
                for at in self.at.saturating_sub(back)..=self.at {
                    prefetch_index(&*part.records, at);
                    prefetch_index(&*part.records, at + 1);
                    met.push((Found { record: &part.records[at], pairs: &part.pairs }, from));
                }
            }
        }
        met.into_iter().for_each(|(it, from)| it.prefetch(from - 1, 4));
    }

    /// The record that has the node at `depth` on the path of `key`.
    #[inline]
    pub fn find(&mut self, key: &Key, depth: usize) -> Option<Found<'a>> {
        self.seek(key, depth);
        if self.start > key.start() | below(depth) {
            return None;
        }
        self.peek().filter(|found| found.has(key, depth))
    }

    #[inline]
    pub fn peek(&self) -> Option<Found<'a>> {
        let part = self.parts.first()?;
        Some(Found { record: &part.records[self.at], pairs: &part.pairs })
    }
}

impl<'a> Iterator for Source<'a> {
    type Item = Found<'a>;

    #[inline]
    fn next(&mut self) -> Option<Found<'a>> {
        let found = self.peek()?;
        self.at += 1;
        match self.parts[0].starts.get(self.at) {
            Some(start) => self.start = *start,
            None => *self = Self::new(&self.parts[1..]),
        }
        Some(found)
    }
}

/// The bits of a key's start that a position at `depth` leaves open.
#[inline]
pub(super) fn below(depth: usize) -> u64 {
    u64::MAX.unbounded_shr(depth as u32)
}
