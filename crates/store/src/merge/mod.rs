//! The merge: writing one subtree as a new run, with its edits folded into its cells.
//!
//! It keeps every cell's position and hash, so the log's later records fit the run as they fitted
//! what it replaces. It hashes nothing: it cannot make a wrong cell pass for right, since the next
//! read compares that cell with the same hash as before.

mod due;

use std::sync::Arc;

use kestrel_trie::{Hash, Position};

pub(crate) use self::due::{Aim, Caller, Schedule};
use crate::error::Result;
use crate::read::cells::Cells;
use crate::run::RunWriter;
use crate::tree::top::{Kind, Sizes, Top};
use crate::tree::{Place, Reach, Shape, Snapshot, Ticket};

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
            };
            let at = position.children();
            (top, position) = if goes_right { (right, at.1) } else { (left, at.0) };
        }
        Self { position, masks, bytes: size(top.sizes) }
    }

    /// The bytes of the run. `None` if a cell is damaged, which has to be mended first.
    pub fn run(&self, cells: &Cells, snapshot: &Snapshot) -> Result<Option<Vec<u8>>> {
        let mut outline = Outline::default();
        snapshot.root().seek(self.position, Reach::Stale, &mut |place| outline.add(place));
        let mut run = RunWriter::new(self.position, &self.masks, self.bytes as usize);
        let (mut branches, mut is_sound) = (outline.branches.into_iter().peekable(), true);
        cells.decoded(&outline.tickets, &mut |number, cell| {
            while let Some((_, mask)) = branches.next_if(|(before, _)| *before == number) {
                run.push_branch(mask);
            }
            let Ticket { id, missing, .. } = outline.tickets[number];
            is_sound &= cell.inspect(|cell| run.push_cell(id, missing, cell.fringe())).is_some();
        })?;
        Ok(is_sound.then(|| run.finish()))
    }
}

#[derive(Default)]
struct Outline {
    /// Each branch's mask, with the number of the first cell below it.
    branches: Vec<(usize, Option<Hash>)>,
    tickets: Vec<Ticket>,
}

impl Outline {
    fn add(&mut self, place: Place<'_>) {
        place.open(|place, shape| match shape {
            Shape::Branch { children, masked } => {
                self.branches.push((self.tickets.len(), masked.then(|| place.hash())));
                children.into_iter().for_each(|child| self.add(child));
            }
            Shape::Cell(cell) => self.tickets.push(cell.ticket()),
        });
    }
}
