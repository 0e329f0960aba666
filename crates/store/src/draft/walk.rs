//! The walk through the tree in memory that finds what a change does to each branch and cell.
//!
//! It starts with the hash that the root is to have, and goes down for as long as some fragment
//! gives the hashes of the children. At each node it compares the *stored* hash with the *wanted* one:
//!
//! | The stored node | What the fragments reveal | The walk |
//! |---|---|---|
//! | has the wanted hash, and is complete | anything | stops: the subtree stays |
//! | is complete, and a block changed it | the block's paths | records edits without reading a cell ([`super::block`]) |
//! | has holes, and is what a block began with | only the block's paths | follows those, and lists each cell on the way |
//! | is any other branch | the wanted children, or the stored ones give the wanted hash | unmasks it if need be, and goes on with both sides |
//! | is any other branch | nothing | masks it with the wanted hash. What is below stays, as stale state |
//! | is any other cell | anything | lists it for [`super::rewrite`] |
//!
//! So nothing that was verified is dropped until a later verified node takes its place, and nothing
//! counts but by its hash.
//!
//! # An example
//!
//! A complete store has the four cells `c`, `d`, `e` and `f`. It jumps from the root `R` to `R'`, in
//! which `d` and `f` have changed, and is given a fragment that reveals `R'`, `B'` and `f'`:
//!
//! ```text
//!        stored               fragment             afterwards
//!          R                     R'                    R'
//!       /     \               /     \               /     \
//!      A       B             A'      B'           [A']     B'        [ ] is a mask
//!     / \     / \          (stub)   /  \          /  \    /  \
//!    c   d   e   f                 e    f'       c    d  e    f'     c and d are stale
//!                                (stub)
//! ```
//!
//! | At | Wanted | Record | Why |
//! |---|---|---|---|
//! | `R` | `R'` | none | The fragment gives its children, and a branch's hash follows from theirs |
//! | `A` | `A'` | mask with `A'` | Nothing reveals `A'`, and `c` and `d` do not hash to it |
//! | `B` | `B'` | none | As for `R` |
//! | `e` | `e` | none | It has the wanted hash |
//! | `f` | `f'` | edits that make `f'` | The cell is read, and compared with the fragment's |
//!
//! A later fragment reveals that `A'` has the children `c` and `d'`, and all of `d'`. That walk
//! unmasks `A` and edits `d`. The cell `c` counts again without being read or written, and the store
//! is complete. A test in `api::change` holds the code to this example.

use kestrel_trie::{Hash, Node, NodeId, Position, Update, View};

use super::block::{Edits, takes_edits};
use super::revealed::{BeforeAndAfter, Revealed};
use crate::config::Config;
use crate::log::record::{Batch, Change};
use crate::share::Share;
use crate::slots::Slots;
use crate::tree::{CellAt, CellRef, Cursor, Shape};

/// A stored subtree, and what it is to become.
pub(super) struct Goal<'a> {
    pub position: Position,
    pub stored: Hash,
    pub wanted: Hash,
    pub revealed: Revealed<'a>,
    /// Whether all that is revealed is what a block made of the stored subtree.
    pub follows: bool,
}

impl<'a> Goal<'a> {
    /// For a cell of which a block made `after`.
    pub fn of_block(NodeId { position, hash: stored }: NodeId, after: Node<'a>) -> Self {
        let revealed = Revealed::only_after(after);
        Self { position, stored, wanted: after.hash(), revealed, follows: true }
    }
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

/// What a walk has found so far.
#[derive(Default)]
pub(super) struct Found<'a> {
    /// The masks, and the edits of cells that need not be read.
    pub records: Batch,
    /// Where a walk with a `part_depth` stopped: the subtrees at that depth, and the cells above it.
    pub parts: Vec<Goal<'a>>,
    /// Cells with holes, or empty ones, in whose place a fragment has a whole subtree.
    pub cells_to_replace: Vec<Goal<'a>>,
    /// Cells that must be read to be rewritten. `cell_refs` says where each is, in the same order.
    pub cells_to_read: Vec<(Goal<'a>, CellBytes)>,
    pub cell_refs: Vec<CellRef>,
    /// Complete cells that cannot take a block's edits.
    pub overfull: Vec<(CellRef, CellBytes)>,
}

/// The hashes that the `children` of a stored branch are to have, if anything gives them.
#[inline]
pub(super) fn wanted_children(
    stored: Hash,
    wanted: Hash,
    revealed: &Revealed<'_>,
    children: [Cursor<'_>; 2],
    is_masked: bool,
) -> Option<[Hash; 2]> {
    revealed.children_of(wanted).or_else(|| {
        // No fragment has the wanted branch, but the stored children may make it.
        let [left, right] = children.map(Cursor::hash);
        let theirs = if is_masked { Hash::of_branch(&left, &right) } else { stored };
        (theirs == wanted).then_some([left, right])
    })
}

/// A node of a block's paths before the block.
#[derive(Clone, Copy)]
struct Before<'a> {
    position: Position,
    node: Node<'a>,
}

impl<'a> Before<'a> {
    /// The one at a stored node below it, to which the paths lead.
    fn at(self, cell: Position) -> Node<'a> {
        let mut sides = (self.position.depth()..cell.depth()).map(|it| cell.first_key().side(it));
        sides.try_fold(self.node, |it, side| it.child(side)).expect("it has the stored branches")
    }
}

pub(super) struct Walk<'a, 'u> {
    config: Config,
    /// A block's paths cannot be followed into these.
    logged: Slots,
    /// If given, the walk only divides the change into parts, and goes no deeper than this.
    part_depth: Option<usize>,
    update: Option<&'u Update>,
    pub found: Found<'a>,
    /// Kept from cell to cell, to spare allocations.
    edits: Vec<u8>,
    /// The block's paths below it have been brought into the processor's cache.
    prefetched: Option<Position>,
}

impl<'a, 'u> Walk<'a, 'u> {
    pub fn new(
        config: Config,
        logged: Slots,
        part_depth: Option<usize>,
        update: Option<&'u Update>,
    ) -> Self {
        Self {
            config,
            logged,
            part_depth,
            update,
            found: Found::default(),
            edits: Vec::new(),
            prefetched: None,
        }
    }

    /// Finds what gives the subtree at `cursor` the hash `wanted`, and fills what holes it can.
    pub fn visit(&mut self, cursor: Cursor<'_>, wanted: Hash, revealed: Revealed<'a>) {
        let NodeId { position, hash: stored } = cursor.id();
        let is_complete = cursor.missing() == Share::NONE;
        if stored == wanted && (is_complete || revealed.adds_nothing_to(wanted)) {
            return;
        }
        let goal = Goal { position, stored, wanted, revealed, follows: false };
        if self.part_depth == Some(position.depth()) {
            return self.found.parts.push(goal);
        }
        let only_divides = self.part_depth.is_some();
        if self.edit(cursor, wanted) {
            return;
        }
        if goal.revealed.is_only_block()
            && !only_divides
            && !self.logged.any_from(position)
            && let Some(block) = goal.revealed.block_between(stored, wanted)
        {
            let before = Before { position, node: block.before };
            return self.follow_to_holes(cursor, block.after, before);
        }
        if let Some(after) = goal.revealed.after_block().filter(|_| !only_divides) {
            self.look_ahead(cursor, after);
        }
        cursor.open(|_, shape| match shape {
            Shape::Cell(_) if only_divides => self.found.parts.push(goal),
            Shape::Cell(cell) => self.list_cell(&cell, goal),
            Shape::Branch { children, masked } => self.visit_branch(&goal, children, masked),
        });
    }

    /// The same for the children of the branch at `top` alone, which keeps its hash. `cursor` is at that
    /// branch, or else at a cell around it, which can only have its holes filled.
    pub fn visit_below(
        &mut self,
        cursor: Cursor<'_>,
        top: Position,
        wanted: Hash,
        revealed: Revealed<'a>,
    ) {
        let stored = cursor.hash();
        cursor.open(|cursor, shape| match shape {
            Shape::Branch { children, masked } if stored != wanted => {
                let Some(hashes) = wanted_children(stored, wanted, &revealed, children, masked)
                else {
                    return;
                };
                // Also if it has that mask, so that a change to the branch collides with this one.
                self.found.records.push(top, Change::Mask(Some(stored)));
                for (side, revealed) in revealed.split(top).into_iter().enumerate() {
                    self.visit(children[side], hashes[side], revealed);
                }
            }
            _ => self.visit(cursor, stored, revealed),
        });
    }

    #[inline]
    fn look_ahead(&mut self, cursor: Cursor<'_>, after: Node<'_>) {
        after.look_ahead();
        let is_done = self.prefetched.is_some_and(|it| it.contains(&cursor.position));
        if !is_done && cursor.prefetch(after.leaves()) {
            self.prefetched = Some(cursor.position);
        }
    }

    fn visit_branch(&mut self, goal: &Goal<'a>, children: [Cursor<'_>; 2], is_masked: bool) {
        let wanted_children =
            wanted_children(goal.stored, goal.wanted, &goal.revealed, children, is_masked);

        // A branch is masked exactly when its children are not known to be the wanted ones.
        let old_mask = is_masked.then_some(goal.stored);
        let new_mask = wanted_children.is_none().then_some(goal.wanted);
        if new_mask != old_mask {
            self.found.records.push(goal.position, Change::Mask(new_mask));
        }
        if let Some([wanted_left, wanted_right]) = wanted_children {
            let [revealed_left, revealed_right] = goal.revealed.split(goal.position);
            self.visit(children[0], wanted_left, revealed_left);
            self.visit(children[1], wanted_right, revealed_right);
        }
    }

    fn list_cell(&mut self, cell: &CellAt<'_>, goal: Goal<'a>) {
        debug_assert_eq!(cell.id, NodeId { position: goal.position, hash: goal.stored });
        // A complete cell from before a jump differs in a leaf or two, which take less room as edits.
        let is_worth_editing = cell.missing == Share::NONE && cell.base_bytes() > 0;
        if !is_worth_editing && goal.revealed.node(goal.wanted).is_some_and(|it| it.is_whole()) {
            return self.found.cells_to_replace.push(goal);
        }
        // Such a cell was read a moment ago, to execute a block or to ask a peer for its changes.
        let is_for_key = is_worth_editing || goal.revealed.after_block().is_some();
        self.found.cells_to_read.push((goal, CellBytes::of(cell)));
        self.found.cell_refs.push(CellRef { is_for_key, ..cell.cell_ref() });
    }

    /// Follows a block's paths from the subtree that it began with. That is nearly all of a joiner's
    /// blocks, and unlike [`Self::visit`] it needs the paths `before` only at a mask.
    fn follow_to_holes(&mut self, cursor: Cursor<'_>, after: Node<'a>, before: Before<'a>) {
        if self.edit(cursor, after.hash()) || after.is_stub() {
            return;
        }
        self.look_ahead(cursor, after);
        cursor.open(|cursor, shape| match (shape, after.view()) {
            (Shape::Cell(cell), _) => self.list_cell(&cell, Goal::of_block(cell.id, after)),
            (Shape::Branch { children, masked: false }, View::Branch(left, right)) => {
                self.follow_to_holes(children[0], left, before);
                self.follow_to_holes(children[1], right, before);
            }
            (Shape::Branch { children, masked }, _) => {
                let (NodeId { position, hash: stored }, wanted) = (cursor.id(), after.hash());
                let revealed =
                    Revealed::of_block(BeforeAndAfter { before: before.at(position), after });
                let goal = Goal { position, stored, wanted, revealed, follows: false };
                self.visit_branch(&goal, children, masked);
            }
        });
    }

    /// Records what the block did to the subtree, if that is complete and the block gave it the `wanted` hash.
    fn edit(&mut self, cursor: Cursor<'_>, wanted: Hash) -> bool {
        let makes_it = |it: &&Update| {
            takes_edits(cursor, it) && it.after().hash_at(cursor.position) == Some(wanted)
        };
        let Some(update) = self.update.filter(makes_it) else { return false };
        let Found { records, overfull, .. } = &mut self.found;
        let overfull = |cell: &CellAt<'_>| {
            overfull.push((CellRef { is_for_key: true, ..cell.cell_ref() }, CellBytes::of(cell)));
        };
        Edits { config: &self.config, update, records, overfull, bytes: &mut self.edits }
            .record(cursor);
        true
    }
}
