//! Following sorted keys down from a trusted hash, through the records of any versions.
//!
//! A walk goes on with any record that has a node of the position and hash that the parent names, and takes
//! as much of it as lies on the key's path. So a path that was read under an older root is used from
//! where the blocks since have left it alone, and nothing is hashed.

use prefetch_index::prefetch_index;
use smallvec::SmallVec;

use super::LoosePaths;
use super::part::{Part, Record};
use crate::pairs::{Pair, hash_in, side_of};
use crate::{Hash, Key, Leaf, Position};

/// About how many branches a key has to itself, among the keys of a block.
const PAIRS_A_PATH: usize = 20;

/// A walk meets most records of a source that has at most so many for each of its keys.
const DENSE: usize = 2;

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
    fn count_within(self, [least, most]: [u64; 2]) -> usize {
        let parts = &self.parts[self.parts.partition_point(|it| it.starts.last() < Some(&least))..];
        let count = |Part { starts, .. }: &Part| {
            (0..starts.len()).step_by(8).for_each(|at| prefetch_index(&**starts, at));
            starts.partition_point(|it| *it <= most) - starts.partition_point(|it| *it < least)
        };
        parts.iter().take_while(|part| part.starts[0] <= most).map(count).sum()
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
    fn look_ahead(mut self, keys: &[impl AsRef<Key>]) {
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
        let found = self.peek()?;
        let Record { leaf, from, depth: end, .. } = found.record;
        let has_it = (usize::from(*from)..=usize::from(*end)).contains(&depth)
            && (depth <= 64 || leaf.key.shared_bits(key) >= depth);
        has_it.then_some(found)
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
fn below(depth: usize) -> u64 {
    u64::MAX.unbounded_shr(depth as u32)
}

/// Some branches of a path, and the depth of the first.
pub(super) type Stretch<'a> = (usize, &'a [Pair]);

/// The node at which a path ends.
#[derive(Clone, Copy)]
pub(super) struct Bottom<'a> {
    pub depth: usize,
    pub hash: &'a Hash,
    pub leaf: Option<&'a Leaf>,
}

impl Bottom<'_> {
    #[inline]
    pub fn is_stub(&self) -> bool {
        self.leaf.is_none() && *self.hash != Hash::EMPTY
    }
}

/// The part of a key's path that the key before it did not take.
pub(super) struct Step<'a, 'f> {
    pub from: usize,
    /// That of the node there.
    pub hash: &'a Hash,
    pub stretches: &'f [Stretch<'a>],
}

pub(super) struct Follower<'a> {
    sources: SmallVec<[Source<'a>; 1]>,
    /// Only so many of the first have any key whose start is in this span.
    near: usize,
    span: [u64; 2],
    /// The last key, and its path.
    key: Option<Key>,
    path: SmallVec<[Stretch<'a>; 8]>,
    pub bottom: Bottom<'a>,
}

impl<'a> Follower<'a> {
    /// For keys that pass through the node of this depth and hash.
    pub fn new(
        sources: impl IntoIterator<Item = Source<'a>>,
        depth: usize,
        hash: &'a Hash,
    ) -> Self {
        let bottom = Bottom { depth, hash, leaf: None };
        let (sources, path) = (SmallVec::from_iter(sources), SmallVec::new());
        Self { near: sources.len(), span: [0, u64::MAX], sources, key: None, path, bottom }
    }

    /// The same from the root, mostly for these sorted `keys`.
    pub fn within(sources: &[Source<'a>], root: &'a Hash, keys: &[impl AsRef<Key>]) -> Self {
        let span = [0, keys.len() - 1].map(|at| keys[at].as_ref().start());
        let mut counted = Vec::from_iter(sources.iter().map(|it| (it.count_within(span), *it)));
        let is_large = |count: usize| count > DENSE * keys.len();
        // A large source is slow to search, and not needed where a small one has the same nodes.
        counted.sort_by_key(|(count, _)| (*count == 0, is_large(*count)));
        let near = counted.partition_point(|(count, _)| *count > 0);
        let small: usize = counted.iter().map(|it| it.0).filter(|it| !is_large(*it)).sum();
        for &(count, mut source) in &counted[..near] {
            if !is_large(count) {
                source.seek(keys[0].as_ref(), 64);
                source.take(count).for_each(|it| it.prefetch(0, 3));
            } else if 2 * small < keys.len() {
                source.look_ahead(keys);
            }
        }
        Self { near, span, ..Self::new(counted.into_iter().map(|it| it.1), 0, root) }
    }

    /// The next keys pass through this node, which comes after all that it has been to.
    pub fn restart(&mut self, depth: usize, hash: &'a Hash) {
        (self.key, self.bottom) = (None, Bottom { depth, hash, leaf: None });
        self.path.clear();
    }

    /// Moves to the end of the path of the next key. `None` if it is there already.
    #[inline]
    pub fn follow(&mut self, key: &Key) -> Option<Step<'a, '_>> {
        let Bottom { mut depth, mut hash, .. } = self.bottom;
        if let Some(last) = self.key.replace(*key) {
            debug_assert!(last <= *key, "keys are followed in order");
            let fork = Some(last.shared_bits(key)).filter(|shared| *shared < depth)?;
            let kept = self.path.iter().rposition(|(from, _)| *from <= fork);
            let kept = kept.expect("all keys pass through the top");
            let (from, pairs) = self.path[kept];
            self.path.truncate(kept + 1);
            (depth, hash) = (fork + 1, &pairs[fork - from].0[1]);
        }
        let (from, top, kept, mut leaf) = (depth, hash, self.path.len(), None);
        while *hash != Hash::EMPTY
            && let Some(Found { record, pairs }) = self.find(key, depth, hash)
        {
            let (end, shared) = (usize::from(record.depth), record.leaf.key.shared_bits(key));
            let to = end.min(shared + 1);
            let stretch = &pairs[record.pair(depth)..record.pair(to)];
            if let Some(last) = stretch.last() {
                self.path.push((depth, stretch));
                (depth, hash) = (to, &last.0[side_of(key, to - 1)]);
            }
            leaf = record.leaf().filter(|_| shared >= end);
            if leaf.is_some() {
                // The next path of these is likely to be taken whole too.
                (0..PAIRS_A_PATH).for_each(|at| prefetch_index(pairs, record.pair(end) + at));
                break;
            }
        }
        self.bottom = Bottom { depth, hash, leaf };
        Some(Step { from, hash: top, stretches: &self.path[kept..] })
    }

    /// A record that reveals the node of this hash at `depth` on the path of `key`.
    #[inline]
    fn find(&mut self, key: &Key, depth: usize, hash: &Hash) -> Option<Found<'a>> {
        let reveals = |it: &Found<'_>| {
            (depth < it.record.depth.into() || it.record.leaf().is_some()) && it.hash(depth) == hash
        };
        let is_inside = self.span[0] <= key.start() & !below(depth)
            && key.start() | below(depth) <= self.span[1];
        let count = if is_inside { self.near } else { self.sources.len() };
        self.sources[..count].iter_mut().find_map(|source| source.find(key, depth).filter(reveals))
    }
}
