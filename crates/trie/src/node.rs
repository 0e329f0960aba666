//! A cursor at one node of a fragment.
//!
//! A fragment is two flat arrays: its nodes in post-order, and its leaves in key order. Every
//! subtree is then one slice of each, so a cursor is two slices and copying a subtree is two
//! `memcpy`s. A large one has its nodes in [several arrays](crate::parts), by ranges of keys.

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
    /// Whether it is a stub or empty.
    #[inline]
    pub fn is_bare(&self) -> bool {
        self.nodes == 1 && self.leaves == 0
    }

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

/// The nodes of a subtree.
#[derive(Clone)]
pub(crate) struct Slots {
    /// In post-order. If it has `sides`, this is only the branch above those.
    pub own: Vec<Slot>,
    pub sides: Option<Box<[Slots; 2]>>,
}

impl Slots {
    #[inline]
    pub fn node<'a>(&'a self, leaves: &'a [Leaf]) -> Node<'a> {
        Node { slots: &self.own, sides: self.sides.as_deref(), leaves }
    }

    #[inline]
    pub fn top(&self) -> &Slot {
        &self.own[self.own.len() - 1]
    }

    pub fn capacity(&self) -> usize {
        self.own.capacity()
            + self.sides.iter().flat_map(|it| &**it).map(Self::capacity).sum::<usize>()
    }
}

/// A cursor at one node of a [`Fragment`](crate::Fragment).
#[derive(Clone, Copy)]
pub struct Node<'a> {
    /// As in [`Slots`]: never empty, with this node last.
    pub(crate) slots: &'a [Slot],
    pub(crate) sides: Option<&'a [Slots; 2]>,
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
                    Node { slots: left_slots, sides: None, leaves: left_leaves },
                    Node { slots: right_slots, sides: None, leaves: right_leaves },
                )
            }
            (_, leaves) => match (self.sides, leaves) {
                (Some([left, right]), _) => {
                    let leaves = leaves.split_at(left.top().leaves as usize);
                    View::Branch(left.node(leaves.0), right.node(leaves.1))
                }
                (_, [leaf]) => View::Leaf(leaf),
                (_, []) if self.is_whole() => View::Empty,
                _ => View::Stub,
            },
        }
    }

    /// Calls `visit` with the stretches that make up the subtree's nodes in post-order.
    pub(crate) fn each_array(&self, visit: &mut impl FnMut(&'a [Slot])) {
        self.sides.into_iter().flatten().for_each(|side| side.node(&[]).each_array(visit));
        visit(self.slots);
    }

    /// The subtree's nodes in post-order.
    pub(crate) fn all_slots(&self) -> impl DoubleEndedIterator<Item = &'a Slot> {
        let mut below = Vec::new();
        for side in self.sides.into_iter().flatten() {
            side.node(&[]).each_array(&mut |slots| below.push(slots));
        }
        below.into_iter().flatten().chain(self.slots)
    }

    /// One step down, if this is a branch.
    #[inline]
    pub fn child(&self, side: Side) -> Option<Self> {
        self.turn(side).map(|(child, _)| child)
    }

    /// The same with the top of the other child. It takes no turn that the processor would have to guess.
    #[inline(always)]
    pub(crate) fn turn(&self, side: Side) -> Option<(Self, &'a Slot)> {
        let View::Branch(left, right) = self.view() else { return None };
        let is_left = side == Side::Left;
        let child = Node {
            slots: select_unpredictable(is_left, left.slots, right.slots),
            sides: select_unpredictable(is_left, left.sides, right.sides),
            leaves: select_unpredictable(is_left, left.leaves, right.leaves),
        };
        Some((child, select_unpredictable(is_left, right.slot(), left.slot())))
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
