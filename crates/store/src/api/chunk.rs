//! Hashing a subtree that is about to be imported, with no more nodes than the import will look at.

use kestrel_trie::{Fragment, Fringe, NodeId, Position};

use super::Store;
use crate::share::Share;
use crate::tree::{Cursor, Reach, Shape};

impl Store {
    /// [`Fragment::from_fringe`] for [`Self::import`], with a [bundle](Fragment::bundled) for each future
    /// cell that the head seems to want as it is. If that proves wrong, the import opens them.
    pub fn hash_chunk(&self, position: Position, fringe: Fringe<'_>) -> Option<Fragment> {
        let Some(head) = self.snapshot().filter(|_| !self.is_opening()) else {
            return Fragment::from_fringe(position, fringe);
        };
        let mut stored = Vec::new();
        head.root().seek(position, Reach::Stale, &mut |cursor| list(cursor, &mut stored));
        let mut stored = stored.into_iter().peekable();
        // The last node whose hash the head shares.
        let mut wanted = None::<Position>;
        Fragment::bundled(position, fringe, |id, fringe| {
            while stored.next_if(|(it, _)| it.position < id.position).is_some() {}
            let here = stored.next_if(|(it, _)| it.position == id.position);
            wanted.take_if(|it| !it.contains(&id.position));
            // Inside a cell the head's hash would take a read.
            let is_same = here.map_or(id.position == position, |(it, _)| it == id);
            wanted = wanted.or(is_same.then_some(id.position));
            let is_branch = here.is_some_and(|(_, is_branch)| is_branch);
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

/// Adds each node from `cursor` down in pre-order, with whether it is a branch.
fn list(cursor: Cursor<'_>, found: &mut Vec<(NodeId, bool)>) {
    cursor.open(|cursor, shape| {
        found.push((cursor.id(), matches!(shape, Shape::Branch { .. })));
        if let Shape::Branch { children, .. } = shape {
            children.into_iter().for_each(|child| list(child, found));
        }
    });
}
