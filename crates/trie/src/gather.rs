//! Putting the proof of some keys together from whatever fragments are at hand, in one walk.
//!
//! The walk starts from a trusted hash and follows the keys. At each position it goes on with any
//! piece that has a node of the hash that the parent names. So a path that was read under an older
//! root is used from where the blocks since have left it alone, and nothing is hashed.

use std::borrow::Borrow;
use std::sync::{Mutex, PoisonError};

use crate::leaf::{in_key_order, split};
use crate::params::NODES_A_KEY;
use crate::{Builder, Fragment, Hash, Key, Node, NodeId, Position, Side, View};

impl Fragment {
    /// The least proof of `keys` under `id`, as far as `pieces` reveal their paths.
    ///
    /// Pieces may hang anywhere, overlap, and come from any versions of the trie. Thousands of keys
    /// are shared between cores.
    pub fn gather<P: Borrow<Self>>(id: NodeId, keys: &[Key], pieces: &[P]) -> Self {
        Self::gather_or_miss(id, keys, pieces).0
    }

    /// [`Self::gather`], and in order the keys whose paths end in a stub.
    pub fn gather_or_miss<P: Borrow<Self>>(
        id: NodeId,
        keys: &[Key],
        pieces: &[P],
    ) -> (Self, Vec<Key>) {
        let pieces = pieces.iter().map(Borrow::borrow);
        let (mut below, above): (Vec<&Self>, Vec<&Self>) =
            pieces.partition(|piece| id.position.contains(&piece.position));
        below.sort_by_key(|piece| piece.position);
        let nodes: Vec<_> = above.iter().filter_map(|piece| piece.node(id.position)).collect();
        let keys = in_key_order(keys);
        let keys = id.position.select(&keys);
        let (source, missed) =
            (Source { hash: id.hash, nodes, pieces: &below }, Mutex::new(Vec::new()));
        let part = |position, keys: &[Key], Source { hash, nodes, pieces }: &Source<'_>| {
            let builder = Builder::with_capacity(position, NODES_A_KEY * keys.len(), keys.len());
            let mut gather = Gather { builder, nodes: nodes.clone(), missed: Vec::new() };
            gather.push(Place { position, hash: *hash, keys, pieces }, 0);
            missed.lock().unwrap_or_else(PoisonError::into_inner).extend(gather.missed);
            gather.builder.finish()
        };
        let proof = Self::in_parts(id.position, keys, source, Source::sides, part);
        let mut missed = missed.into_inner().unwrap_or_else(PoisonError::into_inner);
        missed.sort();
        (proof, missed)
    }
}

/// What a part of the proof is gathered from.
struct Source<'a> {
    hash: Hash,
    /// Those at its position of the pieces that hang above it.
    nodes: Vec<Node<'a>>,
    /// Those that hang from it or below, in order.
    pieces: &'a [&'a Fragment],
}

impl Source<'_> {
    fn sides(position: Position, Self { hash, nodes, pieces }: &Self) -> Option<[Self; 2]> {
        let (here, below) = pieces.split_at(pieces.partition_point(|it| it.position == position));
        let nodes = nodes.iter().copied().chain(here.iter().map(|piece| piece.root()));
        let branch = nodes.clone().find(|node| node.hash() == *hash && !node.is_stub())?;
        let pieces = divided(below, position.child(Side::Right));
        let side = |side, pieces| {
            let nodes = nodes.clone().filter_map(|it| it.child(side)).filter(|it| !it.is_stub());
            Some(Self { hash: branch.child(side)?.hash(), nodes: nodes.collect(), pieces })
        };
        Some([side(Side::Left, pieces.0)?, side(Side::Right, pieces.1)?])
    }
}

/// The sorted `pieces` before the `right` child of their branch, and the others.
#[inline]
fn divided<'a, 'f>(
    pieces: &'a [&'f Fragment],
    right: Position,
) -> (&'a [&'f Fragment], &'a [&'f Fragment]) {
    pieces.split_at(pieces.partition_point(|piece| piece.position < right))
}

/// A node of the proof that is yet to be built.
#[derive(Clone, Copy)]
struct Place<'a> {
    position: Position,
    hash: Hash,
    /// Those that pass through it, sorted.
    keys: &'a [Key],
    /// Those that hang from it or below, in order.
    pieces: &'a [&'a Fragment],
}

struct Gather<'a> {
    builder: Builder,
    /// A stack with a run for each level being walked: the pieces' nodes at that position, less
    /// their stubs.
    nodes: Vec<Node<'a>>,
    missed: Vec<Key>,
}

impl<'a> Gather<'a> {
    /// Pushes the proof at `place`. `nodes[run..]` are at its position, and are popped.
    fn push(&mut self, mut place: Place<'a>, run: usize) {
        while let [piece, rest @ ..] = place.pieces
            && piece.position == place.position
        {
            piece.root().prefetch_if_small();
            self.nodes.push(piece.root());
            place.pieces = rest;
        }
        let reveals = |node: &&Node<'_>| node.hash() == place.hash && !node.is_stub();
        let is_alone = self.nodes.len() == run + 1 && place.pieces.is_empty();
        match self.nodes[run..].iter().find(reveals).map(|node| (*node, node.view())) {
            None => {
                self.missed.extend(place.keys.iter().filter(|_| place.hash != Hash::EMPTY));
                self.builder.push_hash(place.hash);
            }
            Some(_) if place.keys.is_empty() => self.builder.push_hash(place.hash),
            Some((node, _)) if is_alone && is_path(node, place) => self.builder.push(node),
            Some((_, View::Branch(left, right))) => {
                self.push_sides(place.children([left.hash(), right.hash()]), run);
                self.builder.push_branch(place.hash);
            }
            Some((node, _)) => self.builder.push(node),
        }
        self.nodes.truncate(run);
    }

    fn push_sides(&mut self, sides: [Place<'a>; 2], run: usize) {
        let end = self.nodes.len();
        for (side, place) in sides.into_iter().enumerate() {
            if place.keys.is_empty() {
                self.builder.push_hash(place.hash);
            } else {
                self.descend(run..end, side);
                self.push(place, end);
            }
        }
    }

    /// Adds the run of `nodes` that are the left (0) or right (1) children of those in `parents`.
    #[inline]
    fn descend(&mut self, parents: std::ops::Range<usize>, side: usize) {
        for index in parents {
            self.nodes[index].look_ahead();
            if let View::Branch(left, right) = self.nodes[index].view() {
                self.nodes.extend(Some([left, right][side]).filter(|child| !child.is_stub()));
            }
        }
    }
}

impl Place<'_> {
    #[inline]
    fn children(self, hashes: [Hash; 2]) -> [Self; 2] {
        let (positions, keys) = (self.position.children(), split(self.keys, self.position.depth()));
        let pieces = divided(self.pieces, positions.1);
        [
            Self { position: positions.0, hash: hashes[0], keys: keys.0, pieces: pieces.0 },
            Self { position: positions.1, hash: hashes[1], keys: keys.1, pieces: pieces.1 },
        ]
    }
}

/// Whether `node` settles the only key at `place` and reveals no more, so that it can be copied whole.
/// Most of a large proof is such paths.
fn is_path(node: Node<'_>, place: Place<'_>) -> bool {
    let [key] = place.keys else { return false };
    let (end, depth) = node.follow(key, place.position.depth());
    let steps = depth - place.position.depth();
    !end.is_stub()
        && node.node_count() == 2 * steps + 1
        && node.leaves().len() == end.leaves().len()
}
