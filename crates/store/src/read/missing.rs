//! Listing what is missing under a root. Each node says whether its subtree is
//! complete, so what is held is not walked.

use kestrel_trie::{Node, NodeId, Position, View};

use super::cells::Cells;
use crate::params::CELLS_A_LISTING;
use crate::share::Share;
use crate::tree::{CellRef, Cursor, Shape, Snapshot};

/// In order, each incomplete subtree at `depth` and each hole above that depth, with the share of
/// it that is missing. It skips those that end before `from`, and lists at most `limit`.
pub(crate) fn list_missing(
    cells: &Cells,
    snapshot: &Snapshot,
    from: Position,
    depth: usize,
    limit: usize,
) -> Vec<(NodeId, Share)> {
    let mut listing = Listing { from, depth, limit, found: Vec::new(), cell_refs: Vec::new() };
    listing.in_tree(snapshot.root());
    let cell_refs = std::mem::take(&mut listing.cell_refs);
    // A cell may have dozens of holes, and those of later cells all come later.
    let enough = listing.found.len().saturating_add(limit);
    let mut batches = cell_refs.chunks(CELLS_A_LISTING);
    while listing.found.len() < enough
        && let Some(batch) = batches.next()
    {
        cells.verified(batch, &mut |number, node| match node {
            Some(node) => listing.in_cell(node.to_fragment().root(), batch[number].id.position),
            None => listing.found.push((batch[number].id, Share::ALL)),
        });
    }
    listing.found.sort_unstable_by_key(|(id, _)| id.position);
    listing.found.truncate(limit);
    listing.found
}

struct Listing {
    from: Position,
    depth: usize,
    limit: usize,
    found: Vec<(NodeId, Share)>,
    /// Incomplete cells above `depth`. Each adds to the list, except perhaps the one at `from`.
    cell_refs: Vec<CellRef>,
}

impl Listing {
    fn is_before_start(&self, position: Position) -> bool {
        let start = self.from.first_key();
        position.first_key() < start && !position.covers(&start)
    }

    fn in_tree(&mut self, cursor: Cursor<'_>) {
        let is_enough = self.found.len() + self.cell_refs.len() > self.limit;
        if is_enough || self.is_before_start(cursor.position) || cursor.missing() == Share::NONE {
            return;
        }
        if cursor.position.depth() >= self.depth {
            return self.found.push((cursor.id(), cursor.missing()));
        }
        cursor.open(|cursor, shape| match shape {
            Shape::Branch { masked: true, .. } => self.found.push((cursor.id(), Share::ALL)),
            Shape::Branch { children, .. } => children.into_iter().for_each(|it| self.in_tree(it)),
            Shape::Cell(cell) => self.cell_refs.push(cell.cell_ref()),
        });
    }

    fn in_cell(&mut self, node: Node<'_>, position: Position) {
        match node.view() {
            _ if node.is_whole() || self.is_before_start(position) => {}
            View::Branch(left, right) if position.depth() < self.depth => {
                let at = position.children();
                self.in_cell(left, at.0);
                self.in_cell(right, at.1);
            }
            _ => self.found.push((NodeId { position, hash: node.hash() }, Share::of_node(node))),
        }
    }
}
