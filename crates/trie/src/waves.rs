//! Building first and hashing afterwards, so that many nodes can be hashed side by side.
//!
//! One hash after another, each waits for the last. Here new leaves are the first *wave*, and a
//! branch is in the wave after its later child's, so no node of a wave needs another of it.
//! Nodes leave this module only once all are hashed.

use crate::grouped::grouped;
use crate::hash::{Preimage, hash_each};
use crate::leaf::split;
use crate::node::Slot;
use crate::params::MAX_WAITING_BRANCHES;
use crate::{Builder, Checked, Fragment, Hash, Leaf, Node, Position};

/// A subtree's hash is known once so many waves are done.
#[derive(Clone, Copy)]
pub(crate) struct Wave(u32);

/// A [`Builder`] whose new leaves and branches carry a placeholder until they are hashed.
pub(crate) struct Waves {
    builder: Builder,
    /// The slot and the leaf of each that waits.
    leaves: Vec<(u32, u32)>,
    /// The wave and the slot of each that waits.
    branches: Vec<(u32, u32)>,
}

impl Waves {
    pub fn new(position: Position, nodes: usize, leaves: usize) -> Self {
        let builder = Builder::with_capacity(position, nodes, leaves);
        Self { builder, leaves: Vec::new(), branches: Vec::new() }
    }

    #[inline]
    pub fn push(&mut self, node: Node<'_>) -> Wave {
        self.builder.push(node);
        Wave(0)
    }

    #[inline]
    pub fn push_hash(&mut self, hash: Hash) -> Wave {
        self.builder.push_hash(hash);
        Wave(0)
    }

    #[inline]
    pub fn push_leaf(&mut self, leaf: Leaf) -> Wave {
        self.leaves.push((self.builder.slots.len() as u32, self.builder.leaves.len() as u32));
        self.builder.push_leaf(leaf, Hash::EMPTY);
        Wave(0)
    }

    /// Pushes the subtree at `depth` that holds these sorted, distinct leaves.
    pub fn push_leaves(&mut self, leaves: &[Leaf], depth: usize) -> Wave {
        match leaves {
            [] => self.push_hash(Hash::EMPTY),
            [leaf] => self.push_leaf(*leaf),
            _ => {
                let (left, right) = split(leaves, depth);
                let left = self.push_leaves(left, depth + 1);
                let right = self.push_leaves(right, depth + 1);
                self.join(left, right)
            }
        }
    }

    /// Replaces the top two subtrees, whose waves these are, by their branch.
    #[inline]
    pub fn join(&mut self, left: Wave, right: Wave) -> Wave {
        let wave = left.0.max(right.0);
        self.branches.push((wave, self.builder.slots.len() as u32));
        self.builder.push_branch(Hash::EMPTY);
        if self.branches.len() < MAX_WAITING_BRANCHES {
            return Wave(wave + 1);
        }
        self.hash();
        Wave(0)
    }

    pub fn finish(mut self) -> Builder {
        self.hash();
        self.builder
    }

    /// Hashes all that waits: the leaves, and then the branches wave by wave.
    fn hash(&mut self) {
        let Builder { slots, leaves, .. } = &mut self.builder;
        hash_each(
            &self.leaves,
            &mut (&mut *slots, &*leaves),
            |(_, leaves), (_, leaf)| Preimage::of_leaf(&leaves[*leaf as usize]),
            |(slots, _), (at, _), hash| slots[*at as usize].hash = hash,
        );
        let (waiting, ends) = grouped(&self.branches, |(wave, _)| *wave as usize);
        let mut start = 0;
        for end in ends {
            hash_each(
                &waiting[std::mem::replace(&mut start, end)..end],
                slots,
                |slots, (_, branch)| preimage(slots, *branch),
                |slots, (_, at), hash| slots[*at as usize].hash = hash,
            );
        }
        self.leaves.clear();
        self.branches.clear();
    }
}

/// Builds a fragment from the top, with branches whose hashes are not known yet. It hashes many of
/// them side by side, which takes less than half as long.
pub struct HashingBuilder {
    waves: Waves,
    /// The branches above the next node.
    open: Vec<Open>,
}

/// What a branch is waiting for.
enum Open {
    Left,
    Right { left: Wave },
}

impl HashingBuilder {
    /// As [`Builder::with_capacity`].
    pub fn with_capacity(position: Position, nodes: usize, leaves: usize) -> Self {
        Self { waves: Waves::new(position, nodes, leaves), open: Vec::new() }
    }

    /// Pushes the branch of the next two subtrees.
    #[inline]
    pub fn push_branch(&mut self) {
        self.open.push(Open::Left);
    }

    /// As [`Builder::push_hash`].
    #[inline]
    pub fn push_hash(&mut self, hash: Hash) {
        self.waves.push_hash(hash);
        self.close();
    }

    /// Pushes the top `levels` of branches of `subtree`, with stubs for the branches below.
    pub fn push_top(&mut self, subtree: Checked<'_>, levels: usize) {
        subtree.push_top(&mut self.waves.builder, levels);
        self.close();
    }

    /// A subtree has been pushed. Joins each branch that it completes.
    fn close(&mut self) {
        let mut wave = Wave(0);
        while let Some(open) = self.open.last_mut() {
            wave = match open {
                Open::Right { left } => self.waves.join(*left, wave),
                Open::Left => return *open = Open::Right { left: wave },
            };
            self.open.pop();
        }
    }

    /// As [`Builder::finish`].
    pub fn finish(self) -> Fragment {
        assert!(self.open.is_empty(), "a branch lacks a child");
        self.waves.finish().finish()
    }
}

#[inline]
fn preimage(slots: &[Slot], branch: u32) -> Preimage<'_> {
    let right = branch as usize - 1;
    Preimage::of_branch(&slots[right - slots[right].nodes as usize].hash, &slots[right].hash)
}
