//! The stale state below holes, with the effects of some blocks laid over it.
//!
//! The store has the hash of every stale cell in memory. So only the cells that the blocks changed are
//! read, and one more block costs only the paths of its own accounts, however large a hole is.

use std::collections::{HashMap, HashSet};

use kestrel_store::{Error, Version};
use kestrel_trie::{Fragment, Fringe, Hash, Key, Leaf, NodeId, Position};

/// So many cells are stored at a time.
const CELLS_AN_IMPORT: usize = 1024;

/// The hash of a cell that its changes do not fit. No subtree has it, so the try fails. The empty hash would not do,
/// since the branches above would pass for shrunk, up to one that is too large to be read as a cell.
fn unfit() -> Hash {
    Hash::of_branch(&Hash::EMPTY, &Hash::EMPTY)
}

/// How a subtree is put together.
enum Part {
    /// The store has all of it, and no block changed it.
    Unchanged(Hash),
    Branch(Position, Position),
    Cell,
}

/// What is laid over the stale state.
pub trait Changes {
    fn has_any(&self, position: Position) -> bool;

    /// The changed leaves at `position`, where those are the `stale` ones. `None` if they do not fit.
    fn leaves(&self, position: Position, stale: &[Leaf]) -> Option<Vec<Leaf>>;

    /// The subtree of the `stale` leaves, with the `changed` ones in their places.
    fn subtree(&self, position: Position, stale: &[Leaf], changed: &[Leaf]) -> Option<Fragment> {
        Fragment::from_leaves(position, &[stale, changed].concat()).ok()
    }

    /// Whether it may remove accounts, so that a branch can become a single leaf.
    fn removes(&self) -> bool {
        false
    }
}

pub struct Overlay<C> {
    pub effects: C,
    /// It is held so that later blocks do not change the stale state.
    head: Version,
    /// Those that had to be computed. None is deeper than `deepest`.
    hashes: HashMap<Position, Hash>,
    deepest: usize,
    most_hashes: usize,
    /// Hashes below this depth did not fit in memory, and are computed again whenever they are needed.
    floor: usize,
    /// Branches of which one side has lost all its accounts. Each is taken as one cell, which is right at any age.
    shrunk: HashSet<Position>,
}

impl<C: Changes> Overlay<C> {
    pub fn new(head: Version, effects: C, most_hashes: usize) -> Self {
        Self {
            effects,
            head,
            hashes: HashMap::new(),
            deepest: 0,
            most_hashes,
            floor: Position::MAX_DEPTH,
            shrunk: HashSet::new(),
        }
    }

    pub fn head(&self) -> &Version {
        &self.head
    }

    /// The effect on this account of that `hole` has changed.
    pub fn touch(&mut self, key: &Key, hole: Position) {
        for depth in hole.depth()..=self.deepest {
            self.hashes.remove(&Position::of(key, depth));
        }
    }

    /// Forgets the hashes of subtrees whose keys are not kept.
    pub fn retain_hashes(&mut self, is_kept: impl Fn(&Key) -> bool) {
        self.hashes.retain(|position, _| is_kept(&position.first_key()));
        self.shrunk.retain(|position| is_kept(&position.first_key()));
    }

    /// The accounts that are stored at `position`. `None` if there are more than `most`.
    pub fn stale(&self, position: Position, most: usize) -> Result<Option<Vec<Leaf>>, Error> {
        self.head.region(position).map_or(Ok(None), |region| region.leaves(&[position], most))
    }

    pub fn hash(&mut self, position: Position) -> Result<Hash, Error> {
        if let Some(hash) = self.hashes.get(&position) {
            return Ok(*hash);
        }
        let hash = match self.part(position) {
            Part::Unchanged(hash) => return Ok(hash),
            Part::Branch(left, right) => match [self.hash(left)?, self.hash(right)?] {
                sides if self.effects.removes() && sides.contains(&Hash::EMPTY) => {
                    self.shrunk.insert(position);
                    return self.hash(position);
                }
                [left, right] => Hash::of_branch(&left, &right),
            },
            Part::Cell => self.cell(position)?.map_or_else(unfit, |cell| cell.hash()),
        };
        if position.depth() <= self.floor {
            self.deepest = self.deepest.max(position.depth());
            self.hashes.insert(position, hash);
        }
        while self.hashes.len() > self.most_hashes && self.deepest > 0 {
            self.deepest -= 1;
            self.floor = self.deepest;
            self.hashes.retain(|position, _| position.depth() <= self.floor);
        }
        Ok(hash)
    }

    /// Adds to `pieces` what makes the subtree whose hash was just computed, and has them stored
    /// whenever they are many. Its branches come first, since they tell the store the cells' hashes.
    pub fn reveal(
        &mut self,
        top: Position,
        pieces: &mut Vec<Fragment>,
        store: &impl Fn(&[Fragment]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (mut stubs, mut cells, mut left) = (Vec::new(), Vec::new(), vec![top]);
        // What lies below the floor comes a subtree at a time, so that it too fits in memory.
        let (floor, mut subtrees) = (self.floor, Vec::new());
        while let Some(position) = left.pop() {
            match self.part(position) {
                Part::Unchanged(_) => {}
                Part::Branch(..) if position.depth() == floor && position != top => {
                    subtrees.push(position);
                }
                Part::Branch(first, second) => {
                    left.extend([second, first]);
                    continue;
                }
                Part::Cell => cells.push(position),
            }
            stubs.push(NodeId { position, hash: self.hash(position)? });
        }
        stubs.retain(|stub| stub.hash != Hash::EMPTY);
        let top = Fragment::from_fringe(top, Fringe { leaves: &[], stubs: &stubs });
        pieces.extend(top.filter(|top| !top.root().is_stub()));
        for cell in cells {
            pieces.extend(self.cell(cell)?);
            if pieces.len() >= CELLS_AN_IMPORT {
                store(&std::mem::take(pieces))?;
            }
        }
        subtrees.into_iter().try_for_each(|subtree| self.reveal(subtree, pieces, store))
    }

    fn cell(&self, position: Position) -> Result<Option<Fragment>, Error> {
        let stale = self.stale(position, usize::MAX)?;
        Ok(stale.and_then(|stale| {
            self.effects.subtree(position, &stale, &self.effects.leaves(position, &stale)?)
        }))
    }

    /// No block deletes an account, so what was once stored as a branch is still one, unless blocks are undone.
    fn part(&self, position: Position) -> Part {
        let Some(region) = self.head.region(position) else { return Part::Cell };
        if !self.effects.has_any(position)
            && let [(_, Some(hash))] = region.parts(0)[..]
        {
            return Part::Unchanged(hash);
        }
        match region.parts(1)[..] {
            [(left, _), (right, _)] if !self.shrunk.contains(&position) => {
                Part::Branch(left, right)
            }
            _ => Part::Cell,
        }
    }
}
