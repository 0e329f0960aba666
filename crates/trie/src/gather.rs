//! Putting the proof of some keys together from whatever fragments are at hand, in one walk.
//!
//! The walk starts from a trusted hash and follows the keys. At each position it goes on with any
//! piece that has a node of the hash that the parent names. So a path that was read under an older
//! root is used from where the blocks since have left it alone, and nothing is hashed.

use std::borrow::Borrow;
use std::hint::select_unpredictable;
use std::sync::{Mutex, PoisonError};

use crate::leaf::{in_key_order, split};
use crate::params::{KEYS_WORTH_LOOKING_AHEAD, NODES_A_KEY};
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
            gather.push(Place { depth: position.depth(), hash, keys, pieces }, 0);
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
        let pieces = divided(below, position.depth());
        let side = |side, pieces| {
            let nodes = nodes.clone().filter_map(|it| it.child(side)).filter(|it| !it.is_stub());
            Some(Self { hash: branch.child(side)?.hash(), nodes: nodes.collect(), pieces })
        };
        Some([side(Side::Left, pieces.0)?, side(Side::Right, pieces.1)?])
    }
}

/// The sorted `pieces` on the left of their branch, which is at `depth`, and the others.
#[inline]
fn divided<'a, 'f>(
    pieces: &'a [&'f Fragment],
    depth: usize,
) -> (&'a [&'f Fragment], &'a [&'f Fragment]) {
    pieces.split_at(pieces.partition_point(|piece| piece.position.bits.side(depth) == Side::Left))
}

/// A node of the proof that is yet to be built.
#[derive(Clone, Copy)]
struct Place<'a> {
    depth: usize,
    hash: &'a Hash,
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
            && piece.position.depth() == place.depth
        {
            piece.root().prefetch_if_small();
            self.nodes.push(piece.root());
            place.pieces = rest;
        }
        let (Place { depth, hash, keys, pieces }, end) = (place, self.nodes.len());
        let is_alone = end == run + 1 && pieces.is_empty();
        let reveals = |node: &&Node<'_>| node.slot().hash == *hash && !node.is_stub();
        match self.nodes[run..].iter().find(reveals).map(|node| (*node, node.view())) {
            None => {
                self.missed.extend(keys.iter().filter(|_| *hash != Hash::EMPTY));
                self.builder.push_hash(*hash);
            }
            Some(_) if keys.is_empty() => self.builder.push_hash(*hash),
            Some((node, _)) if is_alone && node.is_path(depth, keys) => self.builder.push(node),
            Some((_, View::Branch(left, right))) => {
                if keys.len() >= KEYS_WORTH_LOOKING_AHEAD {
                    self.nodes[run..].iter().for_each(Node::look_ahead);
                }
                let (keys, pieces) = (split(keys, depth), divided(pieces, depth));
                let child = |node: Node<'a>, keys, pieces| Place {
                    depth: depth + 1,
                    hash: &node.slot().hash,
                    keys,
                    pieces,
                };
                self.push_sides(
                    [child(left, keys.0, pieces.0), child(right, keys.1, pieces.1)],
                    run,
                );
                self.builder.push_branch(*hash);
            }
            Some((node, _)) => self.builder.push(node),
        }
        self.nodes.truncate(run);
    }

    #[inline(always)]
    fn push_sides(&mut self, sides: [Place<'a>; 2], run: usize) {
        let [only_right, only_left] = sides.each_ref().map(|side| side.keys.is_empty());
        self.builder.push_hash_if(only_right, *sides[0].hash);
        let first = select_unpredictable(only_right, Side::Right, Side::Left);
        self.descend(sides[usize::from(only_right)], first, run);
        self.builder.push_hash_if(only_left, *sides[1].hash);
        if only_left == only_right {
            self.descend(sides[1], Side::Right, run);
        }
    }

    /// Pushes the proof at `place`, which is on this `side` of `nodes[run..]`.
    #[inline(always)]
    fn descend(&mut self, place: Place<'a>, side: Side, run: usize) {
        let end = self.nodes.len();
        for index in run..end {
            if let Some(child) = self.nodes[index].child(side).filter(|child| !child.is_stub()) {
                self.nodes.push(child);
            }
        }
        self.push(place, end);
    }
}
