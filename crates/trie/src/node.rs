//! A cursor at one node of a fragment.
//!
//! A fragment is two flat arrays: its nodes in post-order, and its leaves in key order. Every
//! subtree is then one slice of each, so a cursor is two slices and copying a subtree is two
//! `memcpy`s.

use std::hint::select_unpredictable;

use prefetch_index::prefetch_index;

use crate::{Hash, Leaf, Side};

/// So many nodes can be on their way from memory at once.
const SMALL_NODES: usize = 256;

/// How a node is stored: its hash, and counts over its subtree, itself included.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Slot {
    pub hash: Hash,
    pub nodes: u32,
    pub leaves: u32,
    pub stubs: u32,
}

impl Slot {
    #[inline]
    pub fn branch(hash: Hash, left: &Self, right: &Self) -> Self {
        Self {
            hash,
            nodes: left.nodes + right.nodes + 1,
            leaves: left.leaves + right.leaves,
            stubs: left.stubs + right.stubs,
        }
    }
}

/// A cursor at one node of a [`Fragment`](crate::Fragment).
#[derive(Clone, Copy)]
pub struct Node<'a> {
    /// In post-order: never empty, with this node last.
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
    pub(crate) fn slot(&self) -> &'a Slot {
        &self.slots[self.slots.len() - 1]
    }

    /// The hash of its subtree.
    #[inline]
    pub fn hash(&self) -> Hash {
        self.slot().hash
    }

    /// What it is.
    #[inline(always)]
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
            (_, []) if self.is_whole() => View::Empty,
            _ => View::Stub,
        }
    }

    /// One step down, if this is a branch. It takes no turn that the processor would have to guess.
    #[inline]
    pub fn child(&self, side: Side) -> Option<Self> {
        let View::Branch(left, right) = self.view() else { return None };
        let is_left = side == Side::Left;
        Some(Node {
            slots: select_unpredictable(is_left, left.slots, right.slots),
            leaves: select_unpredictable(is_left, left.leaves, right.leaves),
        })
    }

    /// The leaves revealed below it, in key order.
    #[inline]
    pub fn leaves(&self) -> &'a [Leaf] {
        self.leaves
    }

    /// How many nodes of any kind its subtree has here, itself included.
    #[inline]
    pub fn node_count(&self) -> usize {
        self.slot().nodes as usize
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

    /// Brings all of a small subtree into the cache at once. A walk would wait for each line in turn.
    /// The nodes are really read, which measured quicker than asking for them.
    #[inline]
    pub fn prefetch(&self) {
        std::hint::black_box(self.slots.iter().fold(0, |sum, slot| sum ^ slot.nodes));
        (0..self.leaves.len()).for_each(|index| prefetch_index(self.leaves, index));
    }

    #[inline]
    pub(crate) fn prefetch_if_small(&self) {
        if self.node_count() <= SMALL_NODES {
            self.prefetch();
        }
    }

    /// For a walk that will visit most of a large fragment: prefetches the sides of this branch
    /// if they are the first on the way down to be small. The processor cannot guess such a walk.
    #[inline]
    pub fn look_ahead(&self) {
        if self.slots.len() > SMALL_NODES
            && let View::Branch(left, right) = self.view()
        {
            [left, right].iter().for_each(Self::prefetch_if_small);
        }
    }

    /// Whether only its hash is known.
    #[inline]
    pub fn is_stub(&self) -> bool {
        self.node_count() == 1 && !self.is_whole()
    }
}
