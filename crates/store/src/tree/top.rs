//! The top of one version: immutable branches down to the ranges, each with a summary of what is
//! below it. A change makes new nodes along its paths and shares the rest.

use std::sync::Arc;

use kestrel_trie::{Hash, Position, Side};
use parking_lot::RwLock;

use super::index::{self, Index};
use crate::config::Config;
use crate::cores::Cores;
use crate::params::MAX_ENTRY_BYTES;
use crate::share::Share;

/// Stands for "no frame" where the oldest of some frames is meant.
pub(crate) const CLEAN: u64 = u64::MAX;

#[derive(Clone)]
pub(crate) struct Top {
    pub hash: Hash,
    pub missing: Share,
    pub sizes: Sizes,
    /// The oldest frame with a change, here or below, that no run has.
    pub unmerged: u64,
    pub(super) own: Age,
    pub kind: Kind,
}

#[derive(Clone)]
pub(crate) enum Kind {
    Branch { children: [Arc<Top>; 2], masked: bool },
    Range(Arc<RwLock<Index>>),
}

/// In bytes.
#[derive(Clone, Copy)]
pub(crate) struct Sizes {
    pub bases: u64,
    pub overlay: u64,
    pub nodes: u64,
}

/// How a branch's mask, or all of a range, stands to the log.
#[derive(Clone, Copy)]
pub(crate) struct Age {
    /// It has the changes of every frame up to this one, so a replay passes over those.
    pub as_of: u64,
    /// The oldest of them that no run has.
    pub unmerged: u64,
}

impl Age {
    pub fn of_run(sequence: u64) -> Self {
        Self { as_of: sequence, unmerged: CLEAN }
    }

    /// Takes on a frame, unless it has that one already.
    pub(super) fn admit(&mut self, sequence: u64) -> bool {
        let is_new = sequence > self.as_of;
        if is_new {
            *self = Self { as_of: sequence, unmerged: self.unmerged.min(sequence) };
        }
        is_new
    }
}

impl Top {
    /// Whether it is empty, or one hole with nothing below it.
    pub fn is_bare(&self) -> bool {
        let bytes = self.sizes.bases + self.sizes.overlay;
        self.hash == Hash::EMPTY || self.missing == Share::ALL && bytes <= MAX_ENTRY_BYTES as u64
    }

    /// The empty trie, before any frame.
    pub fn empty() -> Arc<Self> {
        Self::of_index(Index::new(None, 1), Age::of_run(0))
    }

    pub fn of_index(index: Index, own: Age) -> Arc<Self> {
        Self::of_range(Arc::new(RwLock::new(index)), own)
    }

    pub(super) fn of_range(range: Arc<RwLock<Index>>, own: Age) -> Arc<Self> {
        let index = range.read();
        let index::Node { hash, missing, .. } = index.nodes[0];
        let sizes = Sizes {
            bases: index.base_bytes,
            overlay: index.overlay_bytes() as u64,
            nodes: size_of_val(&index.nodes[..]) as u64,
        };
        drop(index);
        Arc::new(Self {
            hash,
            missing,
            sizes,
            unmerged: own.unmerged,
            own,
            kind: Kind::Range(range),
        })
    }

    pub fn of_branch(children: [Arc<Self>; 2], mask: Option<Hash>, own: Age) -> Arc<Self> {
        let [left, right] = &children;
        Arc::new(Self {
            hash: mask.unwrap_or_else(|| Hash::of_branch(&left.hash, &right.hash)),
            missing: mask.map_or(Share::mean(left.missing, right.missing), |_| Share::ALL),
            sizes: Sizes {
                bases: left.sizes.bases + right.sizes.bases,
                overlay: left.sizes.overlay + right.sizes.overlay,
                nodes: left.sizes.nodes + right.sizes.nodes,
            },
            unmerged: own.unmerged.min(left.unmerged).min(right.unmerged),
            own,
            kind: Kind::Branch { children, masked: mask.is_some() },
        })
    }

    pub fn mask(&self) -> Option<Hash> {
        matches!(self.kind, Kind::Branch { masked: true, .. }).then_some(self.hash)
    }

    /// The subtree `at` of `index`, which is at `depth`, as ranges that are small enough.
    pub(super) fn divided(
        index: &Index,
        at: u32,
        depth: usize,
        own: Age,
        config: &Config,
    ) -> Arc<Self> {
        let node = index.nodes[at as usize];
        match node.kind {
            index::Kind::Branch(branch) if index.count(at) > config.range_nodes(depth) => {
                let index::Branch { children, masked, .. } = branch;
                let side = |at| Self::divided(index, at, depth + 1, own, config);
                Self::of_branch(
                    [side(children), side(children + 1)],
                    masked.then_some(node.hash),
                    own,
                )
            }
            _ => Self::of_index(index.subtree(at), own),
        }
    }

    /// The same tree with every hash computed.
    pub fn rehashed(&self, cores: Cores) -> Arc<Self> {
        match &self.kind {
            Kind::Range(range) => {
                range.write().rehash();
                Self::of_range(range.clone(), self.own)
            }
            Kind::Branch { children, .. } => {
                let children = cores.both(|at| children[at].rehashed(cores));
                Self::of_branch(children, self.mask(), self.own)
            }
        }
    }

    /// This node at `depth`, with a run's `subtree` in place of what it has at `position`. The run
    /// also says which of the branches above it were masked.
    pub fn with_run(
        &self,
        depth: usize,
        position: Position,
        subtree: Arc<Self>,
        masks: &[Option<Hash>],
    ) -> Arc<Self> {
        if depth == position.depth() {
            return subtree;
        }
        let (mut children, mask) = self.halves();
        let (mask, own) = match subtree.own.as_of >= self.own.as_of {
            true => (masks[depth], subtree.own),
            false => (mask, self.own),
        };
        let side = &mut children[usize::from(position.first_key().side(depth) == Side::Right)];
        *side = side.with_run(depth + 1, position, subtree, masks);
        Self::of_branch(children, mask, own)
    }

    /// Its children and its mask. Only recovery finds a range here, and divides it.
    fn halves(&self) -> ([Arc<Self>; 2], Option<Hash>) {
        let index = match &self.kind {
            Kind::Branch { children, .. } => return (children.clone(), self.mask()),
            Kind::Range(range) => range.read(),
        };
        let (halves, masked) = match index.nodes[0].kind {
            index::Kind::Branch(index::Branch { children, masked, .. }) => {
                ([index.subtree(children), index.subtree(children + 1)], masked)
            }
            index::Kind::Cell(_) => ([(); 2].map(|()| Index::new(index.origin.clone(), 1)), false),
        };
        (halves.map(|half| Self::of_index(half, self.own)), masked.then_some(self.hash))
    }

    /// Calls `visit` with each range and its position, from left to right. This node is at `position`.
    pub fn each_range(&self, position: Position, visit: &mut impl FnMut(Position, &Index)) {
        match &self.kind {
            Kind::Range(range) => visit(position, &range.read()),
            Kind::Branch { children: [left, right], .. } => {
                left.each_range(position.child(Side::Left), visit);
                right.each_range(position.child(Side::Right), visit);
            }
        }
    }
}
