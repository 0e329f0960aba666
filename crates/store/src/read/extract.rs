//! Cutting a subtree out of a stored trie, up to a limit.
//!
//! What is not held, or is damaged, comes out as a stub. As for [paths](super::paths), a [`Plan`] first
//! lists the nodes in memory, and then all of its cells are read at once.

use kestrel_trie::{Builder, Fragment, Hash, HashingBuilder, Node, Position, View};

use super::cells::Cells;
use crate::params::MAX_ENTRY_BYTES;
use crate::selection::Limit;
use crate::share::Share;
use crate::tree::{CellRef, Cursor, Reach, Shape, Snapshot};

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
        (cursor.position, Plan::new(cursor, limit))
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
#[derive(Default)]
struct Plan {
    steps: Vec<Step>,
    cell_refs: Vec<CellRef>,
    /// The cells and holes so far have at least so many leaves and stubs, stale ones included.
    taken: usize,
    /// The stubs that stand for what was not wanted.
    left_out: usize,
}

pub(crate) enum Step {
    Branch,
    Hash(Hash),
    /// That of the next reference.
    Cell(Limit),
}

impl Step {
    pub const WHOLE_CELL: Self = Self::Cell(Limit::Leaves(usize::MAX));
}

impl Plan {
    fn new(cursor: Cursor<'_>, limit: Limit) -> Self {
        let mut plan = Self::default();
        plan.add(cursor, limit);
        plan
    }

    fn add(&mut self, cursor: Cursor<'_>, limit: Limit) {
        let (is_spent, is_last_level, below) = match limit {
            Limit::Leaves(most) => (self.taken >= most, false, limit),
            Limit::Levels(levels) => (false, levels == 0, Limit::Levels(levels.saturating_sub(1))),
        };
        if is_spent {
            let hash = cursor.hash();
            self.left_out += usize::from(hash != Hash::EMPTY);
            return self.steps.push(Step::Hash(hash));
        }
        cursor.open(|cursor, shape| match shape {
            Shape::Branch { children, masked: false } if !is_last_level => {
                self.steps.push(Step::Branch);
                children.into_iter().for_each(|child| self.add(child, below));
            }
            // The last level shows a lone leaf, and a longer base has more than one.
            Shape::Cell(cell) if !is_last_level || cell.base_bytes() <= 2 * MAX_ENTRY_BYTES => {
                // A cell with holes may have all of its entries in its edits. Stale ones count too,
                // since they are as much work.
                let edits = if cell.missing == Share::NONE { 0 } else { cell.edit_bytes() };
                self.taken += (cell.base_bytes() + edits) / MAX_ENTRY_BYTES;
                self.steps.push(Step::Cell(limit));
                self.cell_refs.push(cell.cell_ref());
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
    steps: Vec<Step>,
    cell_refs: &[CellRef],
) -> Fragment {
    assemble(cells, steps, cell_refs, HashingBuilder::with_capacity(Position::ROOT, 0, 0))
}

/// Reads the cells and hashes every branch above them again, so that all of the result is verified or
/// computed here.
fn assemble(
    cells: &Cells,
    steps: Vec<Step>,
    cell_refs: &[CellRef],
    mut builder: HashingBuilder,
) -> Fragment {
    let mut steps = steps.iter();
    cells.verified(cell_refs, &mut |number, node| match node
        .zip(next_cell(&mut steps, &mut builder))
    {
        Some((node, Limit::Levels(levels))) => builder.push_top(node, levels),
        Some((node, Limit::Leaves(_))) => builder.push_top(node, usize::MAX),
        None => builder.push_hash(cell_refs[number].id.hash),
    });
    next_cell(&mut steps, &mut builder);
    builder.finish()
}

/// Takes the steps up to the next cell, and returns what is wanted of that.
fn next_cell(
    steps: &mut std::slice::Iter<'_, Step>,
    builder: &mut HashingBuilder,
) -> Option<Limit> {
    loop {
        match steps.next()? {
            Step::Branch => builder.push_branch(),
            Step::Hash(hash) => builder.push_hash(*hash),
            Step::Cell(limit) => return Some(*limit),
        }
    }
}
