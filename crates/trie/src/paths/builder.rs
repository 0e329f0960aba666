//! Writing paths from the top down, given only the hashes beside them.

use std::hint::select_unpredictable;

use super::part::End;
use super::writer::Writer;
use super::{LoosePaths, Paths};
use crate::pairs::{Pair, Slot, hash_in, set_hash};
use crate::{Hash, Key, Leaf, Position, Side};

/// Takes the nodes of some paths in pre-order, and computes every hash on them. So no sequence of calls
/// gives a revealed node a hash that is not its own: misuse panics.
pub struct PathsBuilder {
    pub(super) writer: Writer,
    /// The way to the next node, and where its hash goes.
    way: Key,
    depth: usize,
    slot: Slot,
    /// The record that it will be in: its depth, its top and first pair, and whether it begins the tree.
    from: usize,
    begun: (Slot, u32),
    is_root: bool,
    /// The depth and the pair of each branch whose right side is still to come.
    forks: Vec<(u32, u32)>,
    is_done: bool,
}

impl Default for PathsBuilder {
    fn default() -> Self {
        let mut builder = Self::without_tree();
        builder.begin_tree(Position::ROOT);
        builder
    }
}

impl PathsBuilder {
    pub(super) fn without_tree() -> Self {
        let (writer, way) = (Writer::default(), Key([0; 32]));
        let (depth, slot, from, begun, is_root, forks) = Default::default();
        Self { writer, way, depth, slot, from, begun, is_root, forks, is_done: true }
    }

    /// Returns the slot of its top.
    pub(super) fn begin_tree(&mut self, position: Position) -> Slot {
        self.slot = self.writer.own_slot(Hash::EMPTY);
        (self.way, self.depth, self.is_done) = (position.first_key(), position.depth(), false);
        self.begin_record(true);
        self.slot
    }

    #[inline]
    fn begin_record(&mut self, is_root: bool) {
        (self.from, self.is_root) = (self.depth, is_root);
        self.begun = (self.slot, self.writer.pairs.len() as u32);
    }

    /// Whether the tree lacks no node.
    #[inline]
    pub(super) fn is_done(&self) -> bool {
        self.is_done
    }

    /// The depth of the next node.
    #[inline]
    pub fn depth(&self) -> usize {
        self.depth
    }

    /// The position of the next node.
    #[inline]
    pub(super) fn position(&self) -> Position {
        Position::of(&self.way, self.depth)
    }

    /// A branch that has the next subtree on one `side`, and on the other only a hash.
    #[inline]
    pub fn push_turn(&mut self, side: Side, other: &Hash) {
        self.push_pair(side, &Pair([*other; 2]));
    }

    #[inline]
    pub(crate) fn push_pair(&mut self, side: Side, pair: &Pair) {
        self.go_down(self.depth, self.writer.pairs.len() as u32, side);
        self.writer.pairs.push(*pair);
    }

    /// The branch of the next two subtrees.
    #[inline]
    pub fn push_branch(&mut self) {
        self.forks.push((self.depth as u32, self.writer.pairs.len() as u32));
        self.push_turn(Side::Left, &Hash::EMPTY);
    }

    #[inline]
    fn go_down(&mut self, depth: usize, pair: u32, side: Side) {
        let (byte, bit, is_right) =
            (&mut self.way.0[depth / 8], 0x80 >> (depth % 8), side == Side::Right);
        *byte = *byte & !bit | select_unpredictable(is_right, bit, 0);
        (self.depth, self.slot) = (depth + 1, 2 * pair + u32::from(is_right));
    }

    /// A stub, or the empty subtree for [`Hash::EMPTY`].
    #[inline]
    pub fn push_hash(&mut self, hash: &Hash) {
        set_hash(&mut self.writer.pairs, self.slot, *hash);
        if self.depth > self.from {
            self.end_record(&Leaf::bare(self.way), End::Bare);
        }
        self.go_up();
    }

    /// A leaf.
    ///
    /// # Panics
    /// If its key does not lead here.
    #[inline]
    pub fn push_leaf(&mut self, leaf: &Leaf) {
        assert!(leaf.key.shared_bits(&self.way) >= self.depth, "a leaf is off its key's path");
        self.end_record(leaf, End::Leaf);
        self.go_up();
    }

    /// [`Self::push_leaf`], where the pairs from the depth `top` down came with both of their hashes, and
    /// make this `hash`. They need not be hashed again.
    #[inline]
    pub(crate) fn push_hashed_leaf(&mut self, leaf: &Leaf, top: usize, hash: &Hash) {
        self.push_leaf(leaf);
        self.writer.mark_hashed(top, hash);
    }

    #[inline]
    fn end_record(&mut self, leaf: &Leaf, end: End) {
        self.writer.end(self.begun, self.from, leaf, end);
        self.writer.records.last_mut().into_iter().for_each(|it| it.is_root = self.is_root);
    }

    #[inline]
    fn go_up(&mut self) {
        assert!(!self.is_done, "a tree has one top node");
        let Some((depth, pair)) = self.forks.pop() else { return self.is_done = true };
        self.go_down(depth as usize, pair, Side::Right);
        self.begin_record(false);
    }

    /// Hashes what was pushed.
    ///
    /// # Panics
    /// If a branch lacks a child.
    pub fn finish(mut self) -> Paths {
        assert!(self.is_done, "a branch lacks a child");
        self.writer.hash();
        let root = *hash_in(&self.writer.pairs, 0);
        Paths { root, records: LoosePaths::of([self.writer.take(false)]) }
    }
}
