//! *Tails*: the path of one key from some depth down, which spares a store the reading of a small subtree.

use super::source::{Found, Source};
use super::{LoosePaths, Paths, PathsBuilder};
use crate::pairs::{Pair, side_of};
use crate::{Hash, Key, Leaf, NodeId, Position};

/// About how many branches a tail has.
const PAIRS_A_TAIL: usize = 8;

/// The whole path of a key below a node whose hash it has been found to have.
#[derive(Clone, Copy)]
pub struct Tail<'a> {
    key: &'a Key,
    /// The depth and the hash of that node.
    top: usize,
    hash: &'a Hash,
    pairs: &'a [Pair],
    /// Without one, it ends in an empty subtree.
    leaf: Option<&'a Leaf>,
}

impl Tail<'_> {
    /// Pushes it where that node is.
    pub fn push(self, builder: &mut PathsBuilder) {
        let Self { key, top, hash, pairs, leaf } = self;
        assert!(builder.position() == Position::of(key, top), "a tail hangs where it was found");
        pairs.iter().zip(top..).for_each(|(pair, depth)| builder.push_pair(key.side(depth), pair));
        match leaf {
            Some(leaf) => builder.push_hashed_leaf(leaf, top, hash),
            None => builder.push_hash(&Hash::EMPTY),
        }
    }
}

/// Finds tails among some paths.
pub struct Tails<'a>(Vec<Source<'a>>);

impl LoosePaths {
    /// Their tails, which must be asked for in order.
    pub fn tails(&self) -> Tails<'_> {
        Tails(self.sources().collect())
    }
}

impl<'a> Tails<'a> {
    /// That of `key` below the node `id`, if one record has all of it.
    #[inline]
    pub fn find(&mut self, id: NodeId, key: &'a Key) -> Option<Tail<'a>> {
        let top = Some(id.position.depth()).filter(|_| id.position.covers(key))?;
        let is_it = |found: &Found<'_>| *found.hash(top) == id.hash;
        let found = self.0.iter_mut().find_map(|source| source.find(key, top).filter(is_it))?;
        let (record, hash) = (found.record, found.hash(top));
        let (end, shared) = (usize::from(record.depth), record.leaf.key.shared_bits(key));
        let pairs = &found.pairs[record.pair(top)..record.pair(end.min(shared + 1))];
        let leaf = record.leaf().filter(|_| shared >= end);
        let last = pairs.last().map_or(hash, |pair| &pair.0[side_of(key, top + pairs.len() - 1)]);
        (leaf.is_some() || *last == Hash::EMPTY).then_some(Tail { key, top, hash, pairs, leaf })
    }
}

impl Paths {
    /// For each key, appends its path from `depth` down in the paths beside it. Calls `end` after each, also
    /// if there was nothing to append.
    pub fn encode_tails(
        depth: usize,
        keys: &[(Key, Option<&Self>)],
        out: &mut Vec<u8>,
        mut end: impl FnMut(&mut Vec<u8>),
    ) {
        for keys in keys.chunks(16) {
            let found =
                keys.iter().filter_map(|(key, paths)| paths.as_ref()?.source().find(key, depth));
            found.for_each(|it| it.prefetch(depth.saturating_sub(1), PAIRS_A_TAIL));
            for (key, paths) in keys {
                paths.map(|it| it.encode_below(Position::of(key, depth), &[*key], out));
                end(out);
            }
        }
    }
}
