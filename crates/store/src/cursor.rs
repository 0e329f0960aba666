//! Walking several tries at once, each of which may know a part of the one that is wanted.
//!
//! Forks, imports, and what is left from before a jump all come down to this. The cursors stand at
//! one position and may belong to different versions. One is believed only where its hash is the
//! hash that the parent named, so no mixture of them can give a wrong answer.

use std::sync::Arc;

use kestrel_trie::{Fragment, Hash, Node, NodeId, Position, Side, View};

use crate::error::Result;
use crate::link::{Link, Links, Share, link_at};
use crate::page::Page;
use crate::pages::{Access, Pages};

/// Where a cursor's nodes are kept. Those on disk sort newest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    /// On disk, under the version that is being read or replaced.
    Own,
    /// On disk, under a head that was left behind, so many before the last.
    Salvage(u32),
    /// In memory alone.
    Memory,
    /// In memory, and computed from the version that is being replaced. Each of its stubs is
    /// therefore a node of that version.
    Next,
}

#[derive(Clone, Copy)]
pub(crate) struct Cursor<'a> {
    pub node: Node<'a>,
    /// Those of the page that the node is in.
    pub links: &'a Links,
    pub origin: Origin,
}

impl<'a> Cursor<'a> {
    pub fn of_page(page: &'a Page, origin: Origin) -> Self {
        Self { node: page.fragment.root(), links: &page.links, origin }
    }

    pub fn of_fragment(fragment: &'a Fragment) -> Self {
        Self { node: fragment.root(), links: &[], origin: Origin::Memory }
    }

    /// The link to the page that goes on from here.
    #[inline]
    pub fn link(&self, position: Position) -> Option<Link> {
        if self.node.is_stub() { link_at(self.links, position) } else { None }
    }

    #[inline]
    pub fn reveals(&self, hash: &Hash) -> bool {
        !self.node.is_stub() && self.node.hash() == *hash
    }

    #[inline]
    pub fn is_branch(&self) -> bool {
        self.node.node_count() > 1
    }

    #[inline]
    pub fn child(&self, side: Side) -> Option<Self> {
        Some(Self { node: self.node.child(side)?, ..*self })
    }

    pub fn missing(&self, position: Position) -> Share {
        Share::missing(self.node, position, self.links)
    }
}

/// A stack with a *run* of cursors for each level being walked, within one page's depth. Methods
/// take the index at which the top run starts.
pub(crate) struct Cursors<'a>(pub Vec<Cursor<'a>>);

impl<'a> Cursors<'a> {
    /// The cursor from `run` on that shows the node with this hash, and all of it if any does.
    #[inline]
    pub fn best(&self, run: usize, hash: &Hash) -> Option<Cursor<'a>> {
        let mut best = None;
        for cursor in self.0[run..].iter().filter(|cursor| cursor.reveals(hash)) {
            if cursor.node.is_whole() {
                return Some(*cursor);
            }
            best = best.or(Some(*cursor));
        }
        best
    }

    /// Calls `visit` with a new run, one step down from the top one.
    #[inline]
    pub fn step<T>(
        &mut self,
        run: usize,
        side: Side,
        visit: impl FnOnce(&mut Self, usize) -> T,
    ) -> T {
        let end = self.0.len();
        for index in run..end {
            if let Some(child) = self.0[index].child(side) {
                self.0.push(child);
            }
        }
        let result = visit(self, end);
        self.0.truncate(end);
        result
    }

    /// Whether any cursor from `run` on has a link to follow.
    #[inline]
    pub fn has_link(&self, run: usize, position: Position) -> bool {
        self.0[run..].iter().any(|cursor| cursor.link(position).is_some())
    }

    /// Calls `visit` with the cursors from `run` on, those at a link moved into its page.
    pub fn enter<T>(
        &self,
        run: usize,
        position: Position,
        pages: &Pages,
        visit: impl FnOnce(Cursors<'_>) -> Result<T>,
    ) -> Result<T> {
        let mut entered: Vec<(Arc<Page>, Origin)> = Vec::new();
        for cursor in &self.0[run..] {
            let id = NodeId { position, hash: cursor.node.hash() };
            if let Some(link) = cursor.link(position)
                && let Some(page) = pages.get(&link.key(id), Access::Once)?
            {
                entered.push((page, cursor.origin));
            }
        }
        let mut cursors = Vec::with_capacity(8 * (self.0.len() - run));
        cursors.extend(entered.iter().map(|(page, origin)| Cursor::of_page(page, *origin)));
        cursors.extend(self.0[run..].iter().filter(|cursor| !cursor.node.is_stub()));
        visit(Cursors(cursors))
    }
}

/// The ids of a branch's children.
#[inline]
pub(crate) fn children(node: Node<'_>, position: Position) -> Option<[(Side, NodeId); 2]> {
    let View::Branch(left, right) = node.view() else { return None };
    let id = |side, child: Node<'_>| {
        (side, NodeId { position: position.child(side), hash: child.hash() })
    };
    Some([id(Side::Left, left), id(Side::Right, right)])
}
