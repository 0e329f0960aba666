//! The merge: writing one subtree as a new run, with its edits folded into its cells.
//!
//! It keeps every cell's position and hash, so the log's later records fit the run as they fitted
//! what it replaces. It hashes nothing: it cannot make a wrong cell pass for right, since the next
//! read compares that cell with the same hash as before. The older piece stays until the new one
//! has been hashed.

mod schedule;

use std::sync::Arc;

use kestrel_trie::{Hash, Position, Verifier};

pub(crate) use self::schedule::{Aim, Caller, Schedule};
use crate::cell::{Cell, Eighths, eighth_at};
use crate::read::cells::Cells;
use crate::run::RunWriter;
use crate::tree::top::{Kind, Sizes, Top};
use crate::tree::{CellRef, Cursor, Reach, Shape, Snapshot};

/// A subtree to merge.
pub(crate) struct Unit {
    pub position: Position,
    /// Those of the branches above it.
    masks: Vec<Option<Hash>>,
    pub bytes: u64,
}

impl Unit {
    /// A range, or a larger subtree of at most `most` bytes.
    pub fn choose(mut top: &Arc<Top>, aim: Aim, most: u64) -> Self {
        let size = |Sizes { bases, overlay, .. }| bases + overlay;
        let density = |top: &Top| top.sizes.overlay as f64 / size(top.sizes).max(1) as f64;
        let (mut position, mut masks) = (Position::ROOT, Vec::new());
        while let Kind::Branch { children: [left, right], .. } = &top.kind
            && size(top.sizes) > most
        {
            masks.push(top.mask());
            let goes_right = match aim {
                Aim::Log => right.unmerged < left.unmerged,
                Aim::Memory => density(right) > density(left),
                Aim::Rot(key) => position.children().1.covers(&key),
            };
            let at = position.children();
            (top, position) = if goes_right { (right, at.1) } else { (left, at.0) };
        }
        Self { position, masks, bytes: size(top.sizes) }
    }

    /// The bytes of the run. `None` if a cell is damaged, which has to be repaired first.
    pub fn run(&self, cells: &Cells, snapshot: &Snapshot) -> Option<Vec<u8>> {
        let mut outline = Outline::default();
        snapshot.root().seek(self.position, Reach::Stale, &mut |cursor| outline.add(cursor));
        let mut run = RunWriter::new(self.position, &self.masks, self.bytes as usize);
        let (mut branches, mut is_sound) = (outline.branches.into_iter().peekable(), true);
        let mut batch = Vec::new();
        cells.decoded(&outline.cell_refs, &mut |number, cell| {
            is_sound &= cell.is_some();
            batch.extend(cell.map(|cell| (number, &outline.cell_refs[number], cell.clone())));
            if batch.len() < CELLS_A_BATCH && number + 1 < outline.cell_refs.len() {
                return;
            }
            for (eighths, (number, cell_ref, cell)) in eighths(&batch).iter().zip(batch.drain(..)) {
                while let Some((_, mask)) = branches.next_if(|(before, _)| *before == number) {
                    run.push_branch(mask);
                }
                run.push_cell(cell_ref.id, cell_ref.missing, cell.fringe(), eighths);
            }
        });
        is_sound.then(|| run.finish())
    }
}

const CELLS_A_BATCH: usize = 48;
/// Smaller cells, and smaller eighths, are not worth the hashes.
const LEAST_LEAVES: [usize; 2] = [28, 3];

/// Those worth keeping of each whole cell that has the right hash. Only the outdated are computed.
fn eighths(batch: &[(usize, &CellRef, Cell)]) -> Vec<Eighths> {
    let (mut verifier, mut stubs) = (Verifier::with_capacity(50 * batch.len()), Vec::new());
    let trees = Vec::from_iter(batch.iter().map(|(_, CellRef { id, .. }, cell)| {
        (cell.stubs.is_empty() && cell.leaves.len() >= LEAST_LEAVES[0]).then_some(())?;
        verifier.read(cell.fringe_for(id.position, 0, &mut stubs), *id)
    }));
    let forest = verifier.finish();
    Vec::from_iter(batch.iter().zip(trees).map(|((_, cell_ref, cell), tree)| {
        let (tree, mut counts) = (tree.and_then(|tree| forest.tree(tree)), [0; 8]);
        let top = cell_ref.id.position;
        cell.leaves.iter().for_each(|it| counts[crate::cell::eighth_of(&it.key, top.depth())] += 1);
        std::array::from_fn(|at| {
            tree.filter(|_| counts[at] >= LEAST_LEAVES[1])?.hash_at(eighth_at(top, at))
        })
    }))
}

#[derive(Default)]
struct Outline {
    /// Each branch's mask, with the number of the first cell below it.
    branches: Vec<(usize, Option<Hash>)>,
    cell_refs: Vec<CellRef>,
}

impl Outline {
    fn add(&mut self, cursor: Cursor<'_>) {
        cursor.open(|cursor, shape| match shape {
            Shape::Branch { children, masked } => {
                self.branches.push((self.cell_refs.len(), masked.then(|| cursor.hash())));
                children.into_iter().for_each(|child| self.add(child));
            }
            Shape::Cell(cell) => self.cell_refs.push(cell.cell_ref()),
        });
    }
}
