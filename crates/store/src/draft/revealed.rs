//! What the fragments of a change know at one position, as a walk goes down the trie.

use kestrel_trie::{Fragment, Fringe, Hash, Node, Position, Side, View};
use smallvec::SmallVec;

/// A node of the paths that a block touched, as it was before the block and as it is after it.
#[derive(Clone, Copy)]
pub(super) struct BeforeAndAfter<'a> {
    pub before: Node<'a>,
    pub after: Node<'a>,
}

/// The nodes that fragments have at the walk's position. Fragments come from any version, so the
/// nodes' hashes differ. Stubs tell nothing, and are left out.
#[derive(Clone, Default)]
pub(super) struct Revealed<'a> {
    /// That of the block's paths before the block, and that after it.
    before: Option<Node<'a>>,
    after: Option<Node<'a>>,
    /// Those of the other fragments.
    others: SmallVec<[Node<'a>; 1]>,
    /// The fragments that hang further down, in order.
    below: &'a [&'a Fragment],
}

impl<'a> Revealed<'a> {
    /// At the root. `pieces` are sorted by position.
    pub fn new(pieces: &'a [&'a Fragment], update: Option<[&'a Fragment; 2]>) -> Self {
        debug_assert!(pieces.is_sorted_by_key(|piece| piece.position()));
        let [before, after] =
            update.map_or([None; 2], |both| both.map(|it| unless_stub(it.root())));
        let mut revealed = Self { before, after, others: SmallVec::new(), below: pieces };
        revealed.take_pieces_at(Position::ROOT);
        revealed
    }

    /// At `position`, from which all of the sorted `pieces` hang, or from below it.
    pub fn at(position: Position, pieces: &'a [&'a Fragment]) -> Self {
        let mut revealed = Self { below: pieces, ..Self::default() };
        revealed.take_pieces_at(position);
        revealed
    }

    /// Where the node before the block would tell nothing.
    pub fn only_after(after: Node<'a>) -> Self {
        Self { after: unless_stub(after), ..Self::default() }
    }

    pub fn of_block(BeforeAndAfter { before, after }: BeforeAndAfter<'a>) -> Self {
        Self { before: unless_stub(before), after: unless_stub(after), ..Self::default() }
    }

    /// Whether no other fragment than the block's paths has anything here or below.
    pub fn is_only_block(&self) -> bool {
        self.others.is_empty() && self.below.is_empty()
    }

    /// Those at the two children of `position`.
    #[inline]
    pub fn split(&self, position: Position) -> [Self; 2] {
        let (before, after) = (children(self.before), children(self.after));
        let mut sides =
            [0, 1].map(|side| Self { before: before[side], after: after[side], ..Self::default() });
        for node in &self.others {
            for (side, child) in sides.iter_mut().zip(children(Some(*node))) {
                child.into_iter().for_each(|child| side.others.push(child));
            }
        }
        if !self.below.is_empty() {
            let right = position.child(Side::Right);
            // `take_pieces_at` has taken those that hang here, so each belongs to one side.
            debug_assert!(self.below[0].position().depth() > position.depth());
            let middle = self.below.partition_point(|piece| piece.position() < right);
            (sides[0].below, sides[1].below) = self.below.split_at(middle);
            sides[0].take_pieces_at(position.child(Side::Left));
            sides[1].take_pieces_at(right);
        }
        sides
    }

    /// A node that has this hash, and that reveals all of its subtree if any does.
    #[inline]
    pub fn node(&self, hash: Hash) -> Option<Node<'a>> {
        let whole = self.others.iter().find(|node| node.is_whole() && node.hash() == hash);
        let mut any = [&self.after, &self.before].into_iter().flatten().chain(&self.others);
        whole.or_else(|| any.find(|node| node.hash() == hash)).copied()
    }

    /// The hashes of the children of the branch that has this hash.
    #[inline]
    pub fn children_of(&self, hash: Hash) -> Option<[Hash; 2]> {
        match self.node(hash)?.view() {
            View::Branch(left, right) => Some([left.hash(), right.hash()]),
            _ => None,
        }
    }

    /// The hash of a node that has just these leaves, if there are no stubs on either side.
    pub fn hash_of_whole(&self, Fringe { leaves, stubs }: Fringe<'_>) -> Option<Hash> {
        let mut whole = self.others.iter().filter(|node| node.is_whole() && stubs.is_empty());
        whole.find(|node| node.leaves() == leaves).map(Node::hash)
    }

    /// The block's node here, if the block turned the one hash into the other.
    #[inline]
    pub fn block_between(&self, from: Hash, to: Hash) -> Option<BeforeAndAfter<'a>> {
        let (before, after) = self.before.zip(self.after)?;
        (before.hash() == from && after.hash() == to).then_some(BeforeAndAfter { before, after })
    }

    /// The node here of the block's paths after the block.
    pub fn after_block(&self) -> Option<Node<'a>> {
        self.after
    }

    /// Whether it has nothing that could add to a subtree with this hash.
    #[inline]
    pub fn adds_nothing_to(&self, hash: Hash) -> bool {
        let mut nodes = [&self.after, &self.before].into_iter().flatten().chain(&self.others);
        self.below.is_empty() && nodes.all(|node| node.node_count() == 1 && node.hash() != hash)
    }

    /// How many fragments have anything here or below. A block's paths count as one, since those
    /// after it reveal all that those before it did.
    #[inline]
    pub fn fragment_count(&self) -> usize {
        usize::from(self.after.is_some()) + self.others.len() + self.below.len()
    }

    fn take_pieces_at(&mut self, position: Position) {
        while let [piece, rest @ ..] = self.below
            && piece.position() == position
        {
            self.others.extend(unless_stub(piece.root()));
            self.below = rest;
        }
    }
}

#[inline]
fn unless_stub(node: Node<'_>) -> Option<Node<'_>> {
    (!node.is_stub()).then_some(node)
}

#[inline]
fn children(node: Option<Node<'_>>) -> [Option<Node<'_>>; 2] {
    match node.map(|node| node.view()) {
        Some(View::Branch(left, right)) => [unless_stub(left), unless_stub(right)],
        _ => [None; 2],
    }
}
