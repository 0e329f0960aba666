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
use crate::share::Share;

/// Complete cells that are in a heap already.
pub(super) type Written = BTreeMap<NodeId, Content<'static>>;

pub(super) struct Rewriter<'a> {
    config: &'a Config,
    written: &'a Written,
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
    pub fn new(config: &'a Config, records: Batch, written: &'a Written) -> Self {
        let (bytes, complete_bytes, new, edits) = Default::default();
        Self { config, written, records, bytes, complete_bytes, new, edits }
    }

    /// `old` is the stored cell, unless it is damaged or not needed.
    pub fn rewrite(&mut self, goal: &Goal<'_>, old: Option<(&Cell, CellBytes)>) {
        let Goal { old: NodeId { position, hash: old_hash }, want, ref revealed } = *goal;
        let mut new = std::mem::take(&mut self.new);
        new.clear();
        let held = old.map(|(cell, _)| cell.fringe()).unwrap_or_default();
        change(&mut new, position, want, held, old.map(|_| old_hash), revealed);

        self.edits.clear();
        let can_edit = old.is_some_and(|(old, bytes)| {
            Editor::new(position, &mut self.edits).difference(old, &new).is_some()
                && self.config.takes_edits(bytes.base, bytes.edits + self.edits.len(), position)
        });
        if !can_edit {
            self.divide(NodeId { position, hash: want }, new.fringe(), revealed);
        } else if want != old_hash || !self.edits.is_empty() {
            let (missing, content) =
                (Share::of_fringe(new.fringe(), position), Content::Edited(&self.edits));
            self.records.push(position, Change::Cell { hash: want, missing, content });
        }
        self.new = new;
    }

    /// Makes a cell its hash and nothing else.
    pub fn hole(&mut self, id: NodeId) {
        let stubs = if id.hash == Hash::EMPTY { &[][..] } else { &[id] };
        self.write(id, Fringe { leaves: &[], stubs });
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
    fn divide(&mut self, id: NodeId, fringe: Fringe<'_>, revealed: &Revealed<'_>) {
        let NodeId { position, hash } = id;
        let is_stub = fringe.uncover(position).0.is_some();
        if is_stub || self.config.fits_cell(fringe, position.depth()) {
            return self.write(id, fringe);
        }
        let (positions, fringes) = (<[_; 2]>::from(position.children()), fringe.split(position));
        let hashes = revealed.children_of(hash).or_else(|| {
            let (left, right) =
                hash_of(positions[0], fringes[0]).zip(hash_of(positions[1], fringes[1]))?;
            (Hash::of_branch(&left, &right) == hash).then_some([left, right])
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

/// Adds to `new` the subtree at `position` that has the hash `want`, as far as anything reveals it.
///
/// `held` is what the old cell has there, and `held_hash` is its hash if that is known.
fn change(
    new: &mut Cell,
    position: Position,
    want: Hash,
    held: Fringe<'_>,
    held_hash: Option<Hash>,
    revealed: &Revealed<'_>,
) {
    // What lies below a stub is stale, and its hash is not known.
    let (stub, held) = held.uncover(position);
    let held_hash = held_hash.filter(|_| stub.is_none());
    if held_hash == Some(want) {
        return complete(new, position, held, revealed);
    }
    let Some(node) = revealed.revealing(want) else {
        // Stale state was compared with its stub when the stub was made.
        let may_match = held_hash.is_none() && stub != Some(want) && !held.is_empty();
        if may_match && hash_of(position, held) == Some(want) {
            complete(new, position, held, revealed);
        } else if want != Hash::EMPTY {
            new.stubs.push(NodeId { position, hash: want });
            new.extend(held);
        }
        return;
    };
    let has_nothing_else = held.is_empty() && revealed.count() <= 1;
    let (View::Branch(left, right), false) = (node.view(), node.is_whole() || has_nothing_else)
    else {
        return copy(new, position, node);
    };
    let held_hashes = held_hash.and_then(|hash| revealed.children_of(hash));
    let (at, held, revealed) =
        (position.children(), held.split(position), revealed.split(position));
    change(new, at.0, left.hash(), held[0], held_hashes.map(|it| it[0]), &revealed[0]);
    change(new, at.1, right.hash(), held[1], held_hashes.map(|it| it[1]), &revealed[1]);
}

/// Adds `held`, which has the right hash, with whatever the sources reveal below its stubs.
fn complete(new: &mut Cell, position: Position, held: Fringe<'_>, revealed: &Revealed<'_>) {
    if held.stubs.is_empty() || revealed.count() == 0 {
        return new.extend(held);
    }
    if let (Some(hash), _) = held.uncover(position) {
        return change(new, position, hash, held, None, revealed);
    }
    let (at, held, revealed) =
        (position.children(), held.split(position), revealed.split(position));
    complete(new, at.0, held[0], &revealed[0]);
    complete(new, at.1, held[1], &revealed[1]);
}

/// Adds the fringe of `node`.
fn copy(new: &mut Cell, position: Position, node: Node<'_>) {
    match node.view() {
        _ if node.is_whole() => new.leaves.extend_from_slice(node.leaves()),
        View::Branch(left, right) => {
            let at = position.children();
            copy(new, at.0, left);
            copy(new, at.1, right);
        }
        _ => new.stubs.push(NodeId { position, hash: node.hash() }),
    }
}

fn hash_of(position: Position, fringe: Fringe<'_>) -> Option<Hash> {
    Fragment::from_fringe(position, fringe).map(|subtree| subtree.hash())
}
