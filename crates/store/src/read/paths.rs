//! Reading the paths of some keys from a stored trie, which every vote waits for.
//!
//! What is not held, or is damaged, comes out as a stub. It takes two passes, so that no lock is held
//! while the disk is read. A [`Plan`] lists the nodes in memory in pre-order. Then all of its cells
//! are read at once, and the paths go on as each cell arrives. For a key in `d`:
//!
//! ```text
//!        R          plan:   Turn(Left, B)  Turn(Right, c)  Cell(d)
//!      /   \
//!     A     B
//!    / \
//!   c   d
//! ```
//!
//! A cell is not read if the caller has been handed the path of its key, below the cell's hash.

use kestrel_trie::{
    Hash, Key, LoosePaths, Paths, PathsBuilder, Position, Side, Tail, Tails, shared_out,
    threads_for,
};

use super::cells::Cells;
use crate::params::{MOST_PREFETCHED_KEYS, SMALL_CELL_BYTES};
use crate::selection::Reads;
use crate::tree::{CellRef, Cursor, Reach, Shape, Snapshot};

/// About how many branches above the cells a key adds to the paths of a few hundred among billions.
const STEPS_A_KEY: usize = 20;

/// So many cells tell how deep and how large all are.
const SAMPLED_CELLS: usize = 12;

/// The paths of each few hundred of the sorted `keys`, and how many of those end in a tail that was `handed`.
/// Every hash on them has been computed again.
pub(crate) fn read(
    cells: &Cells,
    snapshot: &Snapshot,
    keys: &[Key],
    reads: Reads,
    handed: Option<&LoosePaths>,
) -> Vec<(Paths, usize)> {
    let parts = Vec::from_iter(keys.chunks(MOST_PREFETCHED_KEYS));
    let read = |keys: &&[Key]| Plan::new(snapshot, keys, reads, handed).run(cells);
    shared_out(&parts, threads_for(keys.len()), read)
}

/// The least depth of some cells, if they are large.
pub(crate) fn depth_of_large_cells(snapshot: &Snapshot) -> Option<usize> {
    let sample = (0..SAMPLED_CELLS as u8).map(|n| {
        let bottom = Position::of(&Key::of(&[n]), Position::MAX_DEPTH);
        snapshot.root().seek(bottom, Reach::Current, &mut |cell| {
            cell.open(|_, shape| match shape {
                Shape::Cell(cell) => Some((cell.id.position.depth(), cell.base_bytes())),
                Shape::Branch { .. } => None,
            })
        })?
    });
    let (depths, bytes): (Vec<_>, Vec<_>) = sample.collect::<Option<_>>()?;
    let are_large = bytes.iter().sum::<usize>() > SAMPLED_CELLS * SMALL_CELL_BYTES;
    depths.into_iter().min().filter(|_| are_large)
}

/// How long [`read`] would take if it only read.
#[cfg(feature = "bench")]
pub(crate) fn time_bare_reads(
    cells: &Cells,
    snapshot: &Snapshot,
    keys: &[Key],
) -> std::time::Duration {
    let cell_refs = Plan::new(snapshot, keys, Reads::All, None).cell_refs;
    let parts = cell_refs.chunks(cell_refs.len().div_ceil(threads_for(keys.len())).max(1));
    let began = std::time::Instant::now();
    kestrel_trie::side_by_side(parts, |cell_refs| cells.read_and_discard(cell_refs));
    began.elapsed()
}

struct Plan<'k> {
    steps: Vec<Step<'k>>,
    cell_refs: Vec<CellRef>,
    reads: Reads,
    tails: Option<Tails<'k>>,
    found: Vec<Tail<'k>>,
}

enum Step<'k> {
    Branch,
    /// A branch of which only this side is wanted, and the hash of the other.
    Turn(Side, Hash),
    Hash(Hash),
    /// That of the next reference, and the keys that pass through it.
    Cell(&'k [Key]),
    /// The number of one that was found.
    Tail(usize),
}

impl<'k> Plan<'k> {
    fn new(
        snapshot: &Snapshot,
        keys: &'k [Key],
        reads: Reads,
        handed: Option<&'k LoosePaths>,
    ) -> Self {
        let steps = Vec::with_capacity(STEPS_A_KEY * keys.len());
        let (tails, found) = (handed.map(LoosePaths::tails), Vec::new());
        let mut plan =
            Self { steps, cell_refs: Vec::with_capacity(keys.len()), reads, tails, found };
        snapshot.root().prefetch(keys);
        plan.add(snapshot.root(), keys);
        plan
    }

    fn add(&mut self, cursor: Cursor<'_>, keys: &'k [Key]) {
        if keys.is_empty() {
            return self.steps.push(Step::Hash(cursor.hash()));
        }
        let cursor = cursor.follow(keys, |side, other| self.steps.push(Step::Turn(side, *other)));
        cursor.open(|cursor, shape| match shape {
            Shape::Branch { children: [left, right], masked: false } => {
                let keys = cursor.position.split(keys);
                self.steps.push(Step::Branch);
                self.add(left, keys.0);
                self.add(right, keys.1);
            }
            Shape::Cell(cell) if !self.reads.skips(cell.id.position, cell.missing) => {
                if let ([key], Some(tails)) = (keys, &mut self.tails)
                    && let Some(tail) = tails.find(cell.id, key)
                {
                    self.steps.push(Step::Tail(self.found.len()));
                    return self.found.push(tail);
                }
                self.steps.push(Step::Cell(keys));
                let is_path_kept = self.tails.is_some();
                self.cell_refs.push(CellRef { is_for_key: true, is_path_kept, ..cell.cell_ref() });
            }
            _ => self.steps.push(Step::Hash(cursor.hash())),
        });
    }

    fn run(&self, cells: &Cells) -> (Paths, usize) {
        let (mut steps, mut builder) = (self.steps.iter(), PathsBuilder::default());
        cells.verified(&self.cell_refs, &mut |number, cell| match cell
            .zip(self.next_cell(&mut steps, &mut builder))
        {
            Some((cell, keys)) => cell.push_paths(&mut builder, keys),
            None => builder.push_hash(&self.cell_refs[number].id.hash),
        });
        self.next_cell(&mut steps, &mut builder);
        (builder.finish(), self.found.len())
    }

    /// Takes the steps up to the next cell, and returns its keys.
    fn next_cell(
        &self,
        steps: &mut std::slice::Iter<'_, Step<'k>>,
        builder: &mut PathsBuilder,
    ) -> Option<&'k [Key]> {
        loop {
            match steps.next()? {
                Step::Branch => builder.push_branch(),
                Step::Turn(side, other) => builder.push_turn(*side, other),
                Step::Hash(hash) => builder.push_hash(hash),
                Step::Tail(number) => self.found[*number].push(builder),
                Step::Cell(keys) => return Some(keys),
            }
        }
    }
}
