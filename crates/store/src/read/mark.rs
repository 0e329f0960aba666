//! The *mark pass*: listing what is missing under a root. Each link says whether its subtree is
//! complete, so what is held is not walked.

use kestrel_trie::{NodeId, Position, Side};

use crate::cursor::{Cursor, Origin};
use crate::error::Result;
use crate::link::Share;
use crate::pages::{Access, Pages};
use crate::root::Root;

/// Visits, in order, each incomplete subtree at `depth` and each hole above that depth, with the
/// share of it that is missing. It skips those that end before `from`, and stops at a `false`.
pub(crate) fn mark(
    pages: &Pages,
    root: &Root,
    from: Position,
    depth: usize,
    visit: &mut dyn FnMut(NodeId, Share) -> bool,
) -> Result<()> {
    Mark { pages, from, depth, visit }.node(root.cursor(Origin::Own), Position::ROOT).map(drop)
}

struct Mark<'a> {
    pages: &'a Pages,
    from: Position,
    depth: usize,
    visit: &'a mut dyn FnMut(NodeId, Share) -> bool,
}

impl Mark<'_> {
    fn node(&mut self, cursor: Cursor<'_>, position: Position) -> Result<bool> {
        let start = self.from.first_key();
        if position.first_key() < start && !position.covers(&start) {
            return Ok(true);
        }
        let (id, missing) =
            (NodeId { position, hash: cursor.node.hash() }, cursor.missing(position));
        if missing == Share::NONE {
            return Ok(true);
        }
        if position.depth() >= self.depth {
            return Ok((self.visit)(id, missing));
        }
        if let Some(link) = cursor.link(position)
            && let Some(page) = self.pages.get(&link.key(id), Access::Once)?
        {
            return self.node(Cursor::of_page(&page, Origin::Own), position);
        }
        match (cursor.child(Side::Left), cursor.child(Side::Right)) {
            (Some(left), Some(right)) => Ok(self.node(left, position.child(Side::Left))?
                && self.node(right, position.child(Side::Right))?),
            _ => Ok((self.visit)(id, Share::ALL)),
        }
    }
}
