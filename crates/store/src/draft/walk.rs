//! The walk through the tree in memory that finds what a change does to each branch and cell.
//!
//! It starts with the hash that the root is to have, and goes down for as long as some fragment
//! gives the hashes of the children. Where the stored subtree has the wanted hash, it stays. Where it
//! has another and no fragment reveals the new one, it is masked, and stays as well. So nothing that
//! was verified is dropped until a later verified node takes its place, and nothing counts but by
//! its hash.
//!
//! Here a store jumps from the root `R` to `R'`, and is given a fragment that reveals `R'` and `B'`:
//!
//! ```text
//!        stored                  fragment              what the walk does
//!          R                        R'            R   nothing: its hash follows from its children
//!       /     \                  /     \          A   masks it with A', so c and d become stale
//!      A       B               A'       B'        B   nothing, like R
//!     / \     / \             (stub)   /  \       e   nothing: it has the wanted hash
//!    c   d   e   f                    e    f'     f   lists it for `cell`, to become f'
//! ```
//!
//! When a later fragment reveals that `A'` has the children `c` and `d'`, the walk unmasks `A`, and
//! `c` counts again without being read or written.

use kestrel_trie::{Hash, Node, NodeId, View};

use super::revealed::Revealed;
use crate::cell::Editor;
use crate::config::Config;
use crate::log::record::{Batch, Change, Content};
use crate::share::Share;
use crate::tree::{CellAt, CellRef, Cursor, Shape};

/// A stored subtree, the hash that it is to have, and what fragments know there.
pub(super) struct Goal<'a> {
    pub old: NodeId,
    pub want: Hash,
    pub revealed: Revealed<'a>,
}

/// How many bytes a cell has in its base, and how many in edits.
#[derive(Clone, Copy)]
pub(super) struct CellBytes {
    pub base: usize,
    pub edits: usize,
}

impl CellBytes {
    fn of(cell: &CellAt<'_>) -> Self {
        Self { base: cell.base_bytes(), edits: cell.edit_bytes() }
    }
}

pub(super) struct Walk<'a> {
    config: Config,
    /// If given, it stops at this depth or at a cell above it, and lists what is there in `parts`.
    part_depth: Option<usize>,
    pub parts: Vec<Goal<'a>>,
    /// The masks, and the edits of cells that need not be read.
    pub records: Batch,
    /// Cells with holes in whose place a fragment has a whole subtree.
    pub replaced: Vec<Goal<'a>>,
    /// Cells that have to be read, and a reference for each.
    pub changed: Vec<(Goal<'a>, CellBytes)>,
    pub cell_refs: Vec<CellRef>,
    edits: Vec<u8>,
}

impl<'a> Walk<'a> {
    pub fn until(part_depth: Option<usize>, config: Config) -> Self {
        let (parts, records, replaced, changed, cell_refs, edits) = Default::default();
        Self { config, part_depth, parts, records, replaced, changed, cell_refs, edits }
    }

    /// Makes the subtree at `old` the one with the hash `want`.
    pub fn node(&mut self, old: Cursor<'_>, want: Hash, revealed: Revealed<'a>) {
        let (id, is_complete) = (old.id(), old.missing() == Share::NONE);
        if id.hash == want && (is_complete || revealed.add_nothing_to(want)) {
            return;
        }
        let lists_parts = self.part_depth.is_some();
        if Some(id.position.depth()) == self.part_depth {
            return self.parts.push(Goal { old: id, want, revealed });
        }
        if let Some(update) = revealed.update(id.hash, want).filter(|_| is_complete && !lists_parts)
        {
            return self.update(old, update);
        }
        if let Some(after) = revealed.after() {
            after.look_ahead();
            old.prefetch(after.leaves());
        }
        old.open(|_, shape| match shape {
            Shape::Cell(_) if lists_parts => self.parts.push(Goal { old: id, want, revealed }),
            Shape::Cell(cell) => self.cell(&cell, Goal { old: id, want, revealed }),
            Shape::Branch { children, masked } => {
                self.branch(&Goal { old: id, want, revealed }, children, masked);
            }
        });
    }

    fn branch(&mut self, goal: &Goal<'a>, children: [Cursor<'_>; 2], masked: bool) {
        let Goal { old, want, ref revealed } = *goal;
        // If no fragment has the wanted branch, the stored children may still make it.
        let wanted = revealed.children_of(want).or_else(|| {
            let [left, right] = children.map(Cursor::hash);
            let hash = if masked { Hash::of_branch(&left, &right) } else { old.hash };
            (hash == want).then_some([left, right])
        });
        let mask = wanted.is_none().then_some(want);
        if mask != masked.then_some(old.hash) {
            self.records.push(old.position, Change::Mask(mask));
        }
        if let Some(wanted) = wanted {
            let [left, right] = revealed.split(old.position);
            self.node(children[0], wanted[0], left);
            self.node(children[1], wanted[1], right);
        }
    }

    fn cell(&mut self, cell: &CellAt<'_>, goal: Goal<'a>) {
        // A complete cell from before a jump differs in a leaf or two, which take less room as edits.
        let is_mended = cell.missing == Share::NONE && cell.base_bytes() > 0;
        if !is_mended && goal.revealed.revealing(goal.want).is_some_and(|node| node.is_whole()) {
            self.replaced.push(goal);
        } else {
            // These cells were read a moment ago, to execute a block or to ask for their changes.
            let is_for_key = is_mended || goal.revealed.after().is_some();
            self.changed.push((goal, CellBytes::of(cell)));
            self.cell_refs.push(CellRef { is_for_key, ..cell.cell_ref() });
        }
    }

    /// Records what a block did to a complete subtree, to which no other fragment can add. Its
    /// cells need not be read. That is nearly all that a full node ever writes.
    fn update(&mut self, old: Cursor<'_>, [before, after]: [Node<'a>; 2]) {
        if before.hash() == after.hash() {
            return;
        }
        before.look_ahead();
        after.look_ahead();
        old.prefetch(after.leaves());
        old.open(|_, shape| match (shape, before.view(), after.view()) {
            (Shape::Branch { children, .. }, View::Branch(a, b), View::Branch(c, d)) => {
                self.update(children[0], [a, c]);
                self.update(children[1], [b, d]);
            }
            (Shape::Branch { .. }, ..) => unreachable!("a node with a branch's hash is a branch"),
            (Shape::Cell(cell), ..) => {
                let (position, hash, bytes) =
                    (cell.id.position, after.hash(), CellBytes::of(&cell));
                self.edits.clear();
                Editor::new(position, &mut self.edits).update(before, after, position.depth());
                if self.config.takes_edits(bytes.base, bytes.edits + self.edits.len(), position) {
                    let content = Content::Edited(&self.edits);
                    self.records
                        .push(position, Change::Cell { hash, missing: Share::NONE, content });
                } else {
                    let revealed = Revealed::of_update(before, after);
                    self.cell(&cell, Goal { old: cell.id, want: hash, revealed });
                }
            }
        });
    }
}
