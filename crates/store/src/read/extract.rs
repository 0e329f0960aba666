//! Cutting a fragment out of a stored trie: a proof of some keys, or a subtree up to a limit.
//!
//! What is not held, or is damaged, comes out as a stub. It takes two passes, so that no lock is held
//! while the disk is read. A [`Plan`] lists the nodes in memory in pre-order. Then all of its cells
//! are read at once, and the nodes are joined as each cell arrives. For a key in `d`:
//!
//! ```text
//!        R          plan:   Turn(Left, B)  Turn(Right, c)  Cell(d)
//!      /   \
//!     A     B       built:                 c               the key's path in d, A from c and d,
//!    / \                                                   then B, and R from A and B
//!   c   d
//! ```

use kestrel_trie::{Builder, Fragment, Hash, HashingBuilder, Key, Node, Position, Side, View};

use super::cells::Cells;
use crate::params::MAX_ENTRY_BYTES;
use crate::selection::{Limit, Reads, Selection};
use crate::share::Share;
use crate::tree::{CellRef, Cursor, Reach, Shape, Snapshot};

/// About what a key adds to the proof of a thousand among billions.
const NODES_A_KEY: usize = 48;

/// The least proof of sorted `keys`, which every vote waits for.
pub(crate) fn prove(cells: &Cells, snapshot: &Snapshot, keys: &[Key], reads: Reads) -> Fragment {
    let sides = |position, (): &()| {
        let is_branch =
            |_: Cursor<'_>, it: Shape<'_>| matches!(it, Shape::Branch { masked: false, .. });
        let is_branch =
            snapshot.root().seek(position, Reach::Current, &mut |it| it.open(is_branch));
        is_branch?.then_some([(); 2])
    };
    let part = |position, keys: &[Key], (): &()| {
        snapshot.root().prefetch(keys);
        let plan = &mut |cursor: Cursor<'_>| Plan::new(cursor, Selection::Keys(keys), reads);
        let plan = snapshot.root().seek(position, Reach::Current, plan);
        let builder = HashingBuilder::with_capacity(position, NODES_A_KEY * keys.len(), keys.len());
        let plan = plan.expect("a part begins below branches without masks");
        assemble(cells, plan.steps, &plan.cell_refs, builder)
    };
    Fragment::in_parts(Position::ROOT, keys, (), sides, part)
}

/// How long [`prove`] would take if it only read.
#[cfg(feature = "bench")]
pub(crate) fn time_bare_reads(
    cells: &Cells,
    snapshot: &Snapshot,
    keys: &[Key],
) -> std::time::Duration {
    use kestrel_trie::{side_by_side, threads_for};
    let cell_refs = Plan::new(snapshot.root(), Selection::Keys(keys), Reads::All).cell_refs;
    let parts = cell_refs.chunks(cell_refs.len().div_ceil(threads_for(keys.len())).max(1));
    let began = std::time::Instant::now();
    side_by_side(parts, |cell_refs| cells.read_and_discard(cell_refs));
    began.elapsed()
}

/// What is held from `position` down, and the limit up to which nothing held was left out. That is
/// lower than `limit` if stale leaves used it up. `None` if no node is known to be there.
pub(crate) fn subtree(
    cells: &Cells,
    snapshot: &Snapshot,
    position: Position,
    limit: Limit,
) -> Option<(Fragment, Limit)> {
    let plan = snapshot.root().seek(position, Reach::Current, &mut |cursor| {
        let is_above = cursor.position != position;
        let limit = if is_above { Limit::Leaves(usize::MAX) } else { limit };
        (cursor.position, Plan::new(cursor, Selection::Limit(limit), Reads::All))
    });
    let (top, plan) = plan?;
    let left_out = plan.left_out;
    let found =
        assemble(cells, plan.steps, &plan.cell_refs, HashingBuilder::with_capacity(top, 0, 0));
    let read = found.leaves().len() + found.root().stub_count() - left_out;
    match limit {
        Limit::Leaves(most) if top == position && found.leaves().len() <= most => {
            Some((found, Limit::Leaves(if left_out > 0 { read.min(most) } else { most })))
        }
        _ => found.node(position).map(|node| (limited(node, position, limit), limit)),
    }
}

/// The part of `node`, which is at `position`, that is within `limit`.
pub(crate) fn limited(node: Node<'_>, position: Position, limit: Limit) -> Fragment {
    fn first(builder: &mut Builder, node: Node<'_>, left_over: &mut usize) {
        let size = node.leaves().len() + node.stub_count();
        match node.view() {
            _ if *left_over == 0 => builder.push_hash(node.hash()),
            View::Branch(left, right) if size > *left_over => {
                first(builder, left, left_over);
                first(builder, right, left_over);
                builder.join_as(node);
            }
            _ => {
                *left_over -= size;
                builder.push(node);
            }
        }
    }
    let mut builder = Builder::new(position);
    match limit {
        Limit::Levels(levels) => builder.push_top(node, levels),
        Limit::Leaves(mut most) => first(&mut builder, node, &mut most),
    }
    builder.finish()
}

/// The nodes of a fragment in pre-order, down to the cells that have yet to be read.
struct Plan<'k> {
    steps: Vec<Step<'k>>,
    cell_refs: Vec<CellRef>,
    reads: Reads,
    /// The cells and holes so far have at least so many leaves and stubs, stale ones included.
    taken: usize,
    /// The stubs that stand for what was not wanted.
    left_out: usize,
}

pub(crate) enum Step<'k> {
    Branch,
    /// A branch of which only this side is wanted, and the hash of the other.
    Turn(Side, Hash),
    Hash(Hash),
    /// That of the next reference.
    Cell(Selection<'k>),
}

impl Step<'_> {
    pub const WHOLE_CELL: Self = Self::Cell(Selection::Limit(Limit::Leaves(usize::MAX)));
}

impl<'k> Plan<'k> {
    fn new(cursor: Cursor<'_>, selection: Selection<'k>, reads: Reads) -> Self {
        let keys = if let Selection::Keys(keys) = selection { keys.len() } else { 0 };
        let (steps, cell_refs) =
            (Vec::with_capacity(NODES_A_KEY / 2 * keys), Vec::with_capacity(keys));
        let mut plan = Self { steps, cell_refs, reads, taken: 0, left_out: 0 };
        plan.add(cursor, selection);
        plan
    }

    fn add(&mut self, mut cursor: Cursor<'_>, selection: Selection<'k>) {
        let (is_spent, is_last_level) = match selection {
            Selection::Keys(keys) => (keys.is_empty(), false),
            Selection::Limit(Limit::Leaves(most)) => (self.taken >= most, false),
            Selection::Limit(Limit::Levels(levels)) => (false, levels == 0),
        };
        if is_spent {
            let hash = cursor.hash();
            self.left_out += usize::from(hash != Hash::EMPTY);
            return self.steps.push(Step::Hash(hash));
        }
        if let Selection::Keys(keys) = selection {
            cursor = cursor.follow(keys, |side, other| self.steps.push(Step::Turn(side, *other)));
        }
        cursor.open(|cursor, shape| match shape {
            Shape::Branch { children, masked: false } if !is_last_level => {
                self.steps.push(Step::Branch);
                for (child, selection) in children.into_iter().zip(selection.below(cursor.position))
                {
                    self.add(child, selection);
                }
            }
            Shape::Cell(cell) if self.reads.skips(cell.id.position, cell.missing) => {
                self.steps.push(Step::Hash(cell.id.hash));
            }
            // The last level shows a lone leaf, and a longer base has more than one.
            Shape::Cell(cell) if !is_last_level || cell.base_bytes() <= 2 * MAX_ENTRY_BYTES => {
                // A cell with holes may have all of its entries in its edits. Stale ones count too,
                // since they are as much work.
                let edits = if cell.missing == Share::NONE { 0 } else { cell.edit_bytes() };
                self.taken += (cell.base_bytes() + edits) / MAX_ENTRY_BYTES;
                self.steps.push(Step::Cell(selection));
                let is_for_key = matches!(selection, Selection::Keys(_));
                self.cell_refs.push(CellRef { is_for_key, ..cell.cell_ref() });
            }
            _ => {
                self.taken += 1;
                self.steps.push(Step::Hash(cursor.hash()));
            }
        });
    }
}

/// The fragment from the root that has these nodes.
pub(crate) fn assemble_from_root(
    cells: &Cells,
    steps: Vec<Step<'_>>,
    cell_refs: &[CellRef],
) -> Fragment {
    assemble(cells, steps, cell_refs, HashingBuilder::with_capacity(Position::ROOT, 0, 0))
}

/// Reads the cells and hashes every branch above them again, so that all of the result is verified or
/// computed here.
fn assemble(
    cells: &Cells,
    steps: Vec<Step<'_>>,
    cell_refs: &[CellRef],
    mut builder: HashingBuilder,
) -> Fragment {
    let mut steps = steps.iter();
    cells.verified(cell_refs, &mut |number, node| match node
        .zip(next_cell(&mut steps, &mut builder))
    {
        Some((node, Selection::Keys(keys))) => builder.push_paths(node, keys),
        Some((node, Selection::Limit(Limit::Levels(levels)))) => builder.push_top(node, levels),
        Some((node, Selection::Limit(_))) => builder.push_top(node, usize::MAX),
        None => builder.push_hash(cell_refs[number].id.hash),
    });
    next_cell(&mut steps, &mut builder);
    builder.finish()
}

/// Takes the steps up to the next cell, and returns what is wanted of that.
fn next_cell<'k>(
    steps: &mut std::slice::Iter<'_, Step<'k>>,
    builder: &mut HashingBuilder,
) -> Option<Selection<'k>> {
    loop {
        match steps.next()? {
            Step::Branch => builder.push_branch(),
            Step::Turn(side, other) => builder.push_turn(*side, *other),
            Step::Hash(hash) => builder.push_hash(*hash),
            Step::Cell(selection) => return Some(*selection),
        }
    }
}
