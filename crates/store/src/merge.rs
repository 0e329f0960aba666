//! The merge: writing one subtree as a new run, with its edits folded into its cells.
//!
//! It keeps every cell's position and hash, so the log's later records fit the run as they fitted
//! what it replaces. It hashes nothing: it cannot make a wrong cell pass for right, since the next
//! read compares that cell with the same hash as before. The older piece stays until the new one
//! has been hashed.

mod schedule;

use std::sync::Arc;

use kestrel_trie::{Hash, Position};

pub(crate) use self::schedule::{Aim, Caller, Schedule};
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
        cells.entries(&outline.cell_refs, &mut |number, entries| {
            while let Some((_, mask)) = branches.next_if(|(before, _)| *before == number) {
                run.push_branch(mask);
            }
            let CellRef { id, missing, .. } = outline.cell_refs[number];
            is_sound &= entries.inspect(|it| run.push_entries(id, missing, it)).is_some();
        });
        is_sound.then(|| run.finish())
    }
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
