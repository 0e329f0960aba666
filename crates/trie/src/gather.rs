//! Putting the proof of some keys together from whatever fragments are at hand, in one walk.
//!
//! The walk starts from a trusted hash and follows the keys. At each position it goes on with any
//! piece that has a node of the hash that the parent names. So a path that was read under an older
//! root is used from where the blocks since have left it alone, and nothing is hashed.

use std::borrow::Borrow;

use crate::cores::{both, threads_for};
use crate::leaf::{in_key_order, split};
use crate::params::NODES_A_KEY;
use crate::reserve::Memory;
use crate::{Builder, Fragment, Hash, Key, Node, NodeId, Position, View};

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
        Self::gather_from(Memory::Allocated, id, keys, pieces)
    }

    /// [`Self::gather_or_miss`], in the memory from [`reserve_after_update`](crate::reserve_after_update).
    pub fn gather_to_update<P: Borrow<Self>>(
        id: NodeId,
        keys: &[Key],
        pieces: &[P],
    ) -> (Self, Vec<Key>) {
        Self::gather_from(Memory::Reserved, id, keys, pieces)
    }

    fn gather_from<P: Borrow<Self>>(
        memory: Memory,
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
        let place = Place { position: id.position, hash: id.hash, keys, pieces: &below };
        gathered(place, nodes, threads_for(keys.len()), memory)
    }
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
    memory: Memory,
    /// A stack with a run for each level being walked: the pieces' nodes at that position, less
    /// their stubs.
    nodes: Vec<Node<'a>>,
    missed: Vec<Key>,
}

/// `nodes` are those at `place` of the pieces that hang above it.
fn gathered<'a>(
    place: Place<'a>,
    nodes: Vec<Node<'a>>,
    threads: usize,
    memory: Memory,
) -> (Fragment, Vec<Key>) {
    let (position, keys) = (place.position, place.keys.len());
    let builder = memory.builder(position, NODES_A_KEY * keys, keys);
    let mut gather = Gather { builder, memory, nodes, missed: Vec::new() };
    gather.push(place, 0, threads);
    (gather.builder.finish(), gather.missed)
}

impl<'a> Gather<'a> {
    /// Pushes the proof at `place`. `nodes[run..]` are at its position, and are popped.
    fn push(&mut self, mut place: Place<'a>, run: usize, threads: usize) {
        while let [piece, rest @ ..] = place.pieces
            && piece.position == place.position
        {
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
                self.push_sides(place.children([left.hash(), right.hash()]), run, threads);
                self.builder.push_branch(place.hash);
            }
            Some((node, _)) => self.builder.push(node),
        }
        self.nodes.truncate(run);
    }

    /// The right side goes to another thread for as long as there are `threads` to spare.
    fn push_sides(&mut self, [left, right]: [Place<'a>; 2], run: usize, threads: usize) {
        let end = self.nodes.len();
        if threads < 2 {
            for (side, place) in [left, right].into_iter().enumerate() {
                if place.keys.is_empty() {
                    self.builder.push_hash(place.hash);
                } else {
                    self.descend(run..end, side);
                    self.push(place, end, 1);
                }
            }
            return;
        }
        self.descend(run..end, 1);
        let nodes = self.nodes.split_off(end);
        self.descend(run..end, 0);
        let memory = self.memory;
        let ((), (right, missed)) = both(
            || self.push(left, end, threads.div_ceil(2)),
            || gathered(right, nodes.clone(), threads / 2, memory),
        );
        self.builder.push(right.root());
        memory.release(right);
        self.missed.extend(missed);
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
        let middle = self.pieces.partition_point(|piece| piece.position < positions.1);
        let pieces = self.pieces.split_at(middle);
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
