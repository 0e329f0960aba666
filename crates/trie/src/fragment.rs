//! The fragment, and a cursor into one.
//!
//! A fragment is two flat arrays: its nodes in post-order, and its leaves in key order. Every
//! subtree is then one slice of each, so a cursor is two slices and copying a subtree is two
//! `memcpy`s.

use std::fmt;

use prefetch_index::prefetch_index;

use crate::leaf::in_key_order;
use crate::waves::Waves;
use crate::{Builder, Hash, Leaf, NodeId, Position, Side};

/// So many nodes can be on their way from memory at once.
const SMALL_NODES: usize = 256;

/// A node's hash, and what its subtree reveals.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Slot {
    pub hash: Hash,
    pub nodes: u32,
    pub leaves: u32,
    pub stubs: u32,
}

/// An immutable piece of a trie, hanging from one position.
///
/// Every revealed node hashes to the hash that it carries, since only this crate computes those.
/// Bytes become a fragment through [`Fragment::verify`] alone, so to hold one is to hold verified
/// or self-computed nodes under [`Fragment::id`].
#[derive(Clone, PartialEq, Eq)]
pub struct Fragment {
    pub(crate) position: Position,
    pub(crate) slots: Vec<Slot>,
    pub(crate) leaves: Vec<Leaf>,
}

/// A leaf was given for a subtree that its key does not pass through.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a leaf's key is not below {0}")]
pub struct OutsidePosition(pub Position);

impl Fragment {
    /// The fragment that knows a hash and nothing else.
    pub fn stub(id: NodeId) -> Self {
        let mut builder = Builder::new(id.position);
        builder.push_hash(id.hash);
        builder.finish()
    }

    /// The whole subtree at `position` that holds just these leaves. Of equal keys the last wins.
    pub fn from_leaves(position: Position, leaves: &[Leaf]) -> Result<Self, OutsidePosition> {
        let leaves = in_key_order(leaves);
        if position.select(&leaves).len() != leaves.len() {
            return Err(OutsidePosition(position));
        }
        // Random keys make 2.9 nodes a leaf, empty ones included.
        let mut waves = Waves::new(position, 3 * leaves.len() + 1, leaves.len());
        waves.push_leaves(&leaves, position.depth());
        Ok(waves.finish().finish())
    }

    /// Its top node's position and hash.
    pub fn id(&self) -> NodeId {
        NodeId { position: self.position, hash: self.hash() }
    }

    /// Where it hangs.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Its top node's hash.
    pub fn hash(&self) -> Hash {
        self.root().hash()
    }

    /// A cursor at its top node.
    #[inline]
    pub fn root(&self) -> Node<'_> {
        Node { slots: &self.slots, leaves: &self.leaves }
    }

    /// The leaves that it reveals, in key order.
    pub fn leaves(&self) -> &[Leaf] {
        &self.leaves
    }

    /// A cursor at `position`, if the fragment has a node there, be it a stub.
    pub fn node(&self, position: Position) -> Option<Node<'_>> {
        if !self.position.contains(&position) {
            return None;
        }
        let path = position.first_key();
        (self.position.depth()..position.depth())
            .try_fold(self.root(), |node, depth| node.child(path.side(depth)))
    }

    /// All that it reveals from `position` down.
    pub fn subtree(&self, position: Position) -> Option<Self> {
        let Node { slots, leaves } = self.node(position)?;
        Some(Self { position, slots: slots.to_vec(), leaves: leaves.to_vec() })
    }

    /// Its top `levels` of branches, with stubs for the branches below.
    #[must_use]
    pub fn top(&self, levels: usize) -> Self {
        let mut builder = Builder::new(self.position);
        builder.push_top(self.root(), levels);
        builder.finish()
    }

    /// Every stub, in order.
    pub fn stubs(&self) -> Vec<NodeId> {
        fn walk(node: Node<'_>, position: Position, stubs: &mut Vec<NodeId>) {
            match node.view() {
                View::Stub => stubs.push(NodeId { position, hash: node.hash() }),
                View::Branch(left, right) if !node.is_whole() => {
                    walk(left, position.child(Side::Left), stubs);
                    walk(right, position.child(Side::Right), stubs);
                }
                _ => {}
            }
        }
        let mut stubs = Vec::with_capacity(self.root().stub_count());
        walk(self.root(), self.position, &mut stubs);
        stubs
    }

    /// The heap memory that it holds, for caches to count.
    pub fn heap_bytes(&self) -> usize {
        self.slots.capacity() * size_of::<Slot>() + self.leaves.capacity() * size_of::<Leaf>()
    }

    /// Gives back spare capacity, before being kept for long.
    pub fn shrink_to_fit(&mut self) {
        self.slots.shrink_to_fit();
        self.leaves.shrink_to_fit();
    }
}

impl fmt::Debug for Fragment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Fragment")
            .field("id", &self.id())
            .field("nodes", &self.slots.len())
            .field("leaves", &self.leaves.len())
            .field("stubs", &self.root().stub_count())
            .finish()
    }
}

/// A cursor at one node of a [`Fragment`].
#[derive(Clone, Copy)]
pub struct Node<'a> {
    /// The subtree, never empty, with this node last.
    pub(crate) slots: &'a [Slot],
    pub(crate) leaves: &'a [Leaf],
}

/// What a node is.
#[derive(Clone, Copy)]
pub enum View<'a> {
    /// Known to hold no leaf.
    Empty,
    /// Known to hold this leaf and no other.
    Leaf(&'a Leaf),
    /// Holds two leaves or more, between a left and a right child.
    Branch(Node<'a>, Node<'a>),
    /// Holds something, of which only the hash is known.
    Stub,
}

impl<'a> Node<'a> {
    #[inline]
    fn slot(&self) -> &'a Slot {
        &self.slots[self.slots.len() - 1]
    }

    /// The hash of its subtree.
    #[inline]
    pub fn hash(&self) -> Hash {
        self.slot().hash
    }

    /// What it is.
    #[inline]
    pub fn view(&self) -> View<'a> {
        match (self.slots, self.leaves) {
            ([below @ .., right, _], leaves) => {
                let left_nodes = below.len() + 1 - right.nodes as usize;
                let (left_slots, right_slots) = self.slots[..=below.len()].split_at(left_nodes);
                let (left_leaves, right_leaves) =
                    leaves.split_at(leaves.len() - right.leaves as usize);
                View::Branch(
                    Node { slots: left_slots, leaves: left_leaves },
                    Node { slots: right_slots, leaves: right_leaves },
                )
            }
            (_, [leaf]) => View::Leaf(leaf),
            _ if self.is_whole() => View::Empty,
            _ => View::Stub,
        }
    }

    /// One step down, if this is a branch.
    #[inline]
    pub fn child(&self, side: Side) -> Option<Self> {
        match self.view() {
            View::Branch(left, right) => Some(if side == Side::Left { left } else { right }),
            _ => None,
        }
    }

    /// The leaves revealed below it, in key order.
    #[inline]
    pub fn leaves(&self) -> &'a [Leaf] {
        self.leaves
    }

    /// How many nodes of any kind its subtree has here, itself included.
    #[inline]
    pub fn node_count(&self) -> usize {
        self.slots.len()
    }

    /// How many stubs its subtree has here.
    #[inline]
    pub fn stub_count(&self) -> usize {
        self.slot().stubs as usize
    }

    /// Whether nothing below it is left out.
    #[inline]
    pub fn is_whole(&self) -> bool {
        self.slot().stubs == 0
    }

    /// Asks the processor for all of a small subtree at once. A walk would wait for each cache
    /// line in turn.
    #[inline]
    pub fn prefetch(&self) {
        (0..self.slots.len()).for_each(|index| prefetch_index(self.slots, index));
        (0..self.leaves.len()).for_each(|index| prefetch_index(self.leaves, index));
    }

    /// For a walk that will visit most of a large fragment: prefetches the sides of this branch
    /// if they are the first on the way down to be small. The processor cannot guess such a walk.
    #[inline]
    pub fn look_ahead(&self) {
        if self.node_count() > SMALL_NODES
            && let View::Branch(left, right) = self.view()
        {
            [left, right]
                .iter()
                .filter(|side| side.node_count() <= SMALL_NODES)
                .for_each(Self::prefetch);
        }
    }

    /// Whether only its hash is known.
    #[inline]
    pub fn is_stub(&self) -> bool {
        self.slots.len() == 1 && !self.is_whole()
    }
}
