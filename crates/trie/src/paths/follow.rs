//! Following sorted keys down from a trusted hash, through the records of any versions.
//!
//! A walk goes on with any record that has a node of the position and hash that the parent names, and takes
//! as much of it as lies on the key's path. So a path that was read under an older root is used from
//! where the blocks since have left it alone, and nothing is hashed.

use std::cmp::Reverse;

use prefetch_index::prefetch_index;

use super::source::{Found, Source, below};
use crate::pairs::{Pair, side_of};
use crate::{Hash, Key, Leaf};

/// A walk meets most records of a source that has at most so many for each of its keys.
const DENSE: usize = 2;
/// The newest blocks come first among the sources. To look ahead in more of them costs more than it saves.
const BLOCKS: usize = 2;
/// About how many branches a key has to itself, among the keys of a block.
const PAIRS_A_PATH: usize = 20;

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
    sources: Vec<Source<'a>>,
    /// Only so many of the first have any key whose start is in this span.
    near: usize,
    span: [u64; 2],
    /// Records that may be those of the keys to come, by their starts, the next last. They are tried first, so
    /// that a key need not ask each of dozens of sources.
    own: Vec<(u64, Found<'a>)>,
    /// The last key, and its path.
    key: Option<Key>,
    path: Vec<Stretch<'a>>,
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
        let (sources, path) = (Vec::from_iter(sources), Vec::new());
        Self {
            near: sources.len(),
            span: [0, u64::MAX],
            sources,
            own: Vec::new(),
            key: None,
            path,
            bottom,
        }
    }

    /// The same from the root, mostly for these sorted `keys`.
    pub fn within(sources: &[Source<'a>], root: &'a Hash, keys: &[impl AsRef<Key>]) -> Self {
        let span = [0, keys.len() - 1].map(|at| keys[at].as_ref().start());
        let mut counted = Vec::from_iter(sources.iter().map(|it| (it.count_within(span), *it)));
        counted.sort_by_key(|(count, _)| *count == 0);
        let near = counted.partition_point(|(count, _)| *count > 0);
        let from_span = |mut source: Source<'a>| {
            source.seek(keys[0].as_ref(), 64);
            source
        };

        let (mut filter, place) = ([false; 1 << 13], |start: u64| start as usize % (1 << 13));
        keys.iter().for_each(|key| filter[place(key.as_ref().start())] = true);
        let (mut own, mut current) = (Vec::with_capacity(keys.len()), 0);
        for &(count, source) in counted[..near].iter().filter(|it| it.0 <= DENSE * keys.len()) {
            let before = own.len();
            from_span(source).each_of(
                count,
                |start| filter[place(start)],
                |start, found| {
                    prefetch_index(std::slice::from_ref(found.record), 0);
                    own.push((start, found));
                },
            );
            current += if source.is_under(root) { own.len() - before } else { 0 };
        }
        own.sort_unstable_by_key(|(start, _)| Reverse(*start));

        // Keys whose own records are under this root need nothing else.
        for &(count, source) in
            counted[..near].iter().take(BLOCKS).filter(|_| 2 * current < keys.len())
        {
            match count <= DENSE * keys.len() {
                true => from_span(source).take(count).for_each(|it| it.prefetch(0, 3)),
                false => source.look_ahead(keys),
            }
        }
        Self { near, span, own, ..Self::new(counted.into_iter().map(|it| it.1), 0, root) }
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
        while self.own.pop_if(|(start, _)| *start < key.start()).is_some() {}
        if let Some((_, next)) = self.own.iter().nth_back(2) {
            next.prefetch(depth.saturating_sub(2), PAIRS_A_PATH);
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
        let own = self.own.iter().rev().take_while(|(start, _)| *start == key.start());
        if let Some(found) = own.map(|it| it.1).find(|it| it.has(key, depth) && reveals(it)) {
            return Some(found);
        }
        let is_inside = self.span[0] <= key.start() & !below(depth)
            && key.start() | below(depth) <= self.span[1];
        let count = if is_inside { self.near } else { self.sources.len() };
        self.sources[..count].iter_mut().find_map(|source| source.find(key, depth).filter(reveals))
    }
}
