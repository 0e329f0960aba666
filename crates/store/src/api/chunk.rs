//! Hashing a subtree that is about to be imported, with no more nodes than the import will look at.

use kestrel_trie::{Fragment, Fringe, NodeId, Position};

use super::Store;
use crate::share::Share;
use crate::tree::{CellRef, Cursor, Reach, Shape};

impl Store {
    /// [`Fragment::from_fringe`] for [`Self::import`], with a [bundle](Fragment::bundled) for each future
    /// cell that the head seems to want as it is. If that proves wrong, the import opens them.
    pub fn hash_chunk(&self, position: Position, fringe: Fringe<'_>) -> Option<Fragment> {
        let Some(head) = self.snapshot().filter(|_| !self.is_opening()) else {
            return Fragment::from_fringe(position, fringe);
        };
        let mut stored = Vec::new();
        head.root().seek(position, Reach::Stale, &mut |cursor| list(cursor, &mut stored));
        // The last node whose hash the head shares.
        let mut wanted = None::<Position>;
        Fragment::bundled(position, fringe, |id, fringe| {
            wanted.take_if(|it| !it.contains(&id.position));
            let mut is_branch = false;
            while let Some((node, kind)) = stored.pop_if(|(it, _)| it.position <= id.position) {
                wanted = wanted.or((node == id).then_some(id.position));
                match kind {
                    Stored::Branch => is_branch = node.position == id.position,
                    // Its stubs lie beside the paths that have changed.
                    Stored::Holey(cell)
                        if wanted.is_none() && node.position.contains(&id.position) =>
                    {
                        self.0.cells.decoded(&[cell], &mut |_, cell| {
                            let stubs = cell.into_iter().flat_map(|cell| &cell.stubs);
                            stored.extend(stubs.rev().map(|stub| (*stub, Stored::Other)));
                        });
                    }
                    _ => {}
                }
            }
            wanted.is_some() && !is_branch && self.0.config.fits_cell(fringe, id.position.depth())
        })
    }

    /// An imported `piece` without its bundles, if it has any and the head may still lack parts of them.
    pub(super) fn rest_of(&self, piece: &Fragment) -> Option<Fragment> {
        let head = piece.has_bundles().then(|| self.snapshot())??;
        let missing = head.root().seek(piece.position(), Reach::Current, &mut |it| it.missing());
        (missing != Some(Share::NONE)).then_some(())?;
        Fragment::from_fringe(
            piece.position(),
            Fringe { leaves: piece.leaves(), stubs: &piece.stubs() },
        )
    }
}

enum Stored {
    Branch,
    Holey(CellRef),
    Other,
}

/// Adds each node from `cursor` down, so that they can be popped in pre-order.
fn list(cursor: Cursor<'_>, found: &mut Vec<(NodeId, Stored)>) {
    cursor.open(|cursor, shape| {
        let kind = match shape {
            Shape::Branch { children, .. } => {
                children.into_iter().rev().for_each(|child| list(child, found));
                Stored::Branch
            }
            Shape::Cell(cell) if cell.missing != Share::NONE => Stored::Holey(cell.cell_ref()),
            Shape::Cell(_) => Stored::Other,
        };
        found.push((cursor.id(), kind));
    });
}
