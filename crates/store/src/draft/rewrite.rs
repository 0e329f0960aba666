//! Rewriting a cell that a block's edits alone cannot change: one with holes, one from before a
//! jump, or one that has grown too large.
//!
//! Its new *fringe*, which is its leaves and stubs, is put together from the old one and the
//! fragments. Here a block changes the leaf `y`, which lay below the old cell's stub `S`:
//!
//! ```text
//!     old cell         the block's paths       new cell
//!        C                    C'                  C'
//!      /   \                /   \               /   \
//!     P     S              P     S'            P     S'
//!    / \  (stub)        (stub)  / \           / \   / \
//!   x   Q                      T   y'        x   Q T   y'
//! ```
//!
//! Nothing is hashed. The cell's hash is `C`, and the paths before the block show that `C` has the
//! children `P` and `S`. So what the cell holds on the left has the hash `P`, which is wanted there.
//! Only where no fragment tells what the old cell holds, as after a jump, is that part hashed.
//!
//! If only leaves differ, the record has edits. Otherwise the cell is written anew to a heap, and
//! divided if it is large. So stubs take no room in memory or in the log, and a partial store
//! needs no more of either than a complete one.

use std::collections::BTreeMap;

use kestrel_trie::{Fragment, Fringe, Hash, Node, NodeId, Position, View};

use super::revealed::Revealed;
use super::walk::{CellBytes, Goal};
use crate::cell::{Cell, Editor};
use crate::config::Config;
use crate::error::Result;
use crate::files::{Extent, Files, Lifetime};
use crate::log::record::{Address, Batch, Change, Content};
use crate::params::{LEAF_BYTES, LEAVES_WORTH_FINDING};
use crate::share::Share;
use crate::slots::Slots;

/// Complete cells that an earlier draft of the same change has put in a heap already.
pub(super) type WrittenCells = BTreeMap<NodeId, Content<'static>>;

pub(super) struct Rewriter<'a> {
    config: &'a Config,
    /// The top of each of these is to be a branch of the tree, and not to lie in a cell.
    logged: Slots,
    written: &'a WrittenCells,
    records: Batch,
    /// The new cells, back to back.
    bytes: Vec<u8>,
    /// How many of those are in cells without holes.
    complete_bytes: usize,
    /// Kept from cell to cell, to spare allocations.
    new: Cell,
    edits: Vec<u8>,
}

impl<'a> Rewriter<'a> {
    /// It adds to `records`.
    pub fn new(
        config: &'a Config,
        logged: Slots,
        records: Batch,
        written: &'a WrittenCells,
    ) -> Self {
        let (bytes, complete_bytes, new, edits) = Default::default();
        Self { config, logged, written, records, bytes, complete_bytes, new, edits }
    }

    /// `old` is the stored cell, unless it is damaged or not needed.
    pub fn rewrite(&mut self, goal: &Goal<'_>, old: Option<(&Cell, CellBytes)>) {
        let Goal { position, stored, wanted, ref revealed, follows } = *goal;
        let whole = || revealed.node(wanted).filter(Node::is_whole);
        if let Some(leaves) = old.is_none().then(whole).flatten().map(|node| node.leaves()) {
            self.bytes.reserve(LEAF_BYTES * leaves.len());
            return self.divide(
                NodeId { position, hash: wanted },
                Fringe { leaves, stubs: &[] },
                revealed,
            );
        }
        let mut new = std::mem::take(&mut self.new);
        new.clear();
        let held = old.map(|(cell, _)| Held { fringe: cell.fringe(), hash: Some(stored) });
        match held.zip(revealed.after_block()).filter(|_| follows) {
            Some((held, after)) => {
                after.prefetch();
                add_changed(&mut new, position, held.fringe, after);
            }
            None => add_wanted(&mut new, position, wanted, held.unwrap_or_default(), revealed),
        }
        debug_assert!(new.fringe().is_valid_at(position), "entries are added from left to right");

        self.edits.clear();
        let can_edit = old.is_some_and(|(old, bytes)| {
            Editor::new(position, &mut self.edits).difference(old, &new).is_some()
                && self.config.takes_edits(bytes.base, bytes.edits + self.edits.len(), position)
        });
        if !can_edit {
            self.divide(NodeId { position, hash: wanted }, new.fringe(), revealed);
        } else if wanted != stored || !self.edits.is_empty() {
            let (missing, content) =
                (Share::of_fringe(new.fringe(), position), Content::Edited(&self.edits));
            self.records.push(position, Change::Cell { hash: wanted, missing, content });
        }
        self.new = new;
    }

    /// Makes a cell its bare hash.
    pub fn hole(&mut self, id: NodeId) {
        let fringe = Fringe { leaves: &[], stubs: &[id] };
        self.write(id, if id.hash == Hash::EMPTY { Fringe::default() } else { fringe });
    }

    /// Writes the new cells to a heap. Returns the records in pre-order, and where the cells are.
    pub fn finish(mut self, files: &Files) -> Result<(Batch, Option<Extent>)> {
        self.records.sort();
        if self.bytes.is_empty() {
            return Ok((self.records, None));
        }
        let is_lasting = 2 * self.complete_bytes > self.bytes.len();
        let lifetime = if is_lasting { Lifetime::Long } else { Lifetime::Short };
        let extent = files.append(&self.bytes, self.records.span(), lifetime, self.config)?;
        self.records.place_cells(&extent);
        Ok((self.records, Some(extent)))
    }

    /// Writes the subtree `id`, which has this fringe, as one cell or several.
    ///
    /// Its children's hashes come from the fragments, or else are computed and checked against `id`.
    fn divide(&mut self, id: NodeId, fringe: Fringe<'_>, revealed: &Revealed<'_>) {
        let NodeId { position, hash } = id;
        let is_stub = fringe.uncover(position).0.is_some();
        let is_above_slot = self.logged.any_from(position) && !fringe.stubs.is_empty();
        if is_stub || (!is_above_slot && self.config.fits_cell(fringe, position.depth())) {
            return self.write(id, fringe);
        }
        let is_its = |node: &Node<'_>| std::ptr::eq(node.leaves(), fringe.leaves);
        let fringes = match revealed.node(hash).filter(is_its).map(|node| node.view()) {
            Some(View::Branch(left, _)) if fringe.stubs.is_empty() => {
                fringe.split_whole_at(left.leaves().len())
            }
            _ => fringe.split(position),
        };
        let positions = <[_; 2]>::from(position.children());
        let hashes = revealed.children_of(hash).or_else(|| {
            let hashes = hashes_below(position, fringe, revealed);
            hashes.filter(|[left, right]| Hash::of_branch(left, right) == hash)
        });
        // The old cell was wrong although its checksum was right, as after the loss of a file.
        let Some(hashes) = hashes else { return self.hole(id) };
        for (side, revealed) in revealed.split(position).iter().enumerate() {
            let child = NodeId { position: positions[side], hash: hashes[side] };
            self.divide(child, fringes[side], revealed);
        }
    }

    fn write(&mut self, id: NodeId, fringe: Fringe<'_>) {
        let missing = Share::of_fringe(fringe, id.position);
        let written = self.written.get(&id).filter(|_| missing == Share::NONE);
        let content = written.copied().unwrap_or_else(|| {
            let start = self.bytes.len();
            Editor::new(id.position, &mut self.bytes).base(fringe);
            self.complete_bytes +=
                if missing == Share::NONE { self.bytes.len() - start } else { 0 };
            Content::Stored(Address::unplaced(start..self.bytes.len()))
        });
        self.records.push(id.position, Change::Cell { hash: id.hash, missing, content });
    }
}

/// What the old cell has at some position inside it.
#[derive(Clone, Copy, Default)]
struct Held<'a> {
    fringe: Fringe<'a>,
    /// Known at the top of the cell, and below it for as long as a fragment reveals the old nodes.
    hash: Option<Hash>,
}

/// Adds to `new` the subtree at `position` that has the hash `wanted`, as far as the old cell or a
/// fragment has it. The rest becomes stubs.
fn add_wanted(
    new: &mut Cell,
    position: Position,
    wanted: Hash,
    held: Held<'_>,
    revealed: &Revealed<'_>,
) {
    // What lies below a stub is stale, and its hash is not known.
    let (old_stub, fringe) = held.fringe.uncover(position);
    let held_hash = held.hash.filter(|_| old_stub.is_none());

    // 1. The old cell has the wanted subtree.
    if held_hash == Some(wanted) {
        return add_held(new, position, fringe, revealed);
    }

    // 2. No fragment has it. Unless what is held turns out to be it, that stays below a stub.
    let Some(node) = revealed.node(wanted) else {
        // Stale state was compared with its stub when the stub was made.
        let may_match = held_hash.is_none() && old_stub != Some(wanted) && !fringe.is_empty();
        if may_match && hash_of(position, fringe) == Some(wanted) {
            add_held(new, position, fringe, revealed);
        } else if wanted != Hash::EMPTY {
            new.stubs.push(NodeId { position, hash: wanted });
            new.extend(fringe);
        }
        return;
    };

    // 3. A fragment has it, and nothing else could add to that.
    let is_only_source = fringe.is_empty() && revealed.fragment_count() <= 1;
    let (left, right) = match node.view() {
        View::Branch(left, right) if !node.is_whole() && !is_only_source => (left, right),
        _ => return add_node(new, position, node),
    };

    // 4. A fragment has the branch, and each side may come from elsewhere.
    let held_hashes = held_hash.and_then(|hash| revealed.children_of(hash));
    let (fringes, revealed) = (fringe.split(position), revealed.split(position));
    let held = |side: usize| Held { fringe: fringes[side], hash: held_hashes.map(|it| it[side]) };
    let (left_at, right_at) = position.children();
    add_wanted(new, left_at, left.hash(), held(0), &revealed[0]);
    add_wanted(new, right_at, right.hash(), held(1), &revealed[1]);
}

/// Adds what a block made of the `old` fringe. It changed nothing where its paths have a stub, so no
/// hash need be compared.
fn add_changed(new: &mut Cell, position: Position, old: Fringe<'_>, after: Node<'_>) {
    match (after.view(), old.uncover(position)) {
        (View::Stub, _) => new.extend(old),
        (_, (_, below)) if after.is_whole() || below.is_empty() => add_node(new, position, after),
        (View::Branch(left, right), (None, _)) => {
            let (old, (left_at, right_at)) = (old.split(position), position.children());
            add_changed(new, left_at, old[0], left);
            add_changed(new, right_at, old[1], right);
        }
        // Some of what is stale may count again.
        _ => {
            let (held, revealed) = (Held { fringe: old, hash: None }, Revealed::only_after(after));
            add_wanted(new, position, after.hash(), held, &revealed);
        }
    }
}

/// Adds `fringe`, which has the wanted hash, with whatever the fragments reveal below its stubs.
fn add_held(new: &mut Cell, position: Position, fringe: Fringe<'_>, revealed: &Revealed<'_>) {
    if fringe.stubs.is_empty() || revealed.fragment_count() == 0 {
        return new.extend(fringe);
    }
    if let (Some(stub), _) = fringe.uncover(position) {
        return add_wanted(new, position, stub, Held { fringe, hash: None }, revealed);
    }
    let (fringes, revealed) = (fringe.split(position), revealed.split(position));
    let (left_at, right_at) = position.children();
    add_held(new, left_at, fringes[0], &revealed[0]);
    add_held(new, right_at, fringes[1], &revealed[1]);
}

/// Adds the fringe of `node`.
fn add_node(new: &mut Cell, position: Position, node: Node<'_>) {
    match node.view() {
        _ if node.is_whole() => new.leaves.extend_from_slice(node.leaves()),
        View::Branch(left, right) => {
            let (left_at, right_at) = position.children();
            add_node(new, left_at, left);
            add_node(new, right_at, right);
        }
        _ => new.stubs.push(NodeId { position, hash: node.hash() }),
    }
}

fn hash_of(position: Position, fringe: Fringe<'_>) -> Option<Hash> {
    Fragment::from_fringe(position, fringe).map(|subtree| subtree.hash())
}

/// The hashes of the children of the branch that has this fringe. A chunk that hangs below a cell is in
/// that cell's new fringe, and is not hashed again for each level between them.
fn hashes_below(
    position: Position,
    fringe: Fringe<'_>,
    revealed: &Revealed<'_>,
) -> Option<[Hash; 2]> {
    let (positions, fringes) = (<[_; 2]>::from(position.children()), fringe.split(position));
    let revealed = revealed.split(position);
    let [left, right] = [0, 1].map(|side| {
        let (position, fringe, revealed) = (positions[side], fringes[side], &revealed[side]);
        if fringe.leaves.len() < LEAVES_WORTH_FINDING || fringe.uncover(position).0.is_some() {
            return hash_of(position, fringe);
        }
        revealed.hash_of_whole(fringe).or_else(|| {
            let [left, right] = hashes_below(position, fringe, revealed)?;
            Some(Hash::of_branch(&left, &right))
        })
    });
    Some([left?, right?])
}
