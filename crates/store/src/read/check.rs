//! The check of a whole store: every page of every kept version, from the disk and not the cache.

use kestrel_trie::NodeId;

use crate::error::Result;
use crate::link::{Link, link_at};
use crate::pages::Pages;
use crate::root::Root;

/// A report lists at most so many pages of each kind.
const LISTED: usize = 1000;

/// What [`Store::check`](crate::Store::check) found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The pages that were hashed.
    pub pages: u64,
    /// The leaves held under the head.
    pub leaves: u64,
    /// The subtrees that are not held under the head, damaged ones included.
    pub holes: u64,
    /// Pages that are lost, or fail their checksum or hash. Peers can replace them.
    pub damaged: Vec<NodeId>,
    /// How many of those the head needs. Old versions are never mended; they leave the window.
    pub damaged_in_head: u64,
    /// Pages whose link misstates what is below them, which only a bug can cause.
    pub misstated: Vec<NodeId>,
}

impl Report {
    /// Whether the store holds all that it says it does.
    pub fn is_sound(&self) -> bool {
        self.damaged.is_empty() && self.misstated.is_empty()
    }
}

/// `roots` are the head and then its ancestors, so each shares most of its pages with the last.
pub(crate) fn check(pages: &Pages, roots: &[Root]) -> Result<Report> {
    let mut check = Check { pages, report: Report::default(), in_head: true };
    let mut last = None;
    for root in roots {
        match root.link() {
            Some(link) => check.subtree(root.id(), link, last.replace((root.id(), link)))?,
            None => check.report.holes += u64::from(check.in_head && !root.is_complete()),
        }
        check.in_head = false;
    }
    Ok(check.report)
}

struct Check<'a> {
    pages: &'a Pages,
    report: Report,
    in_head: bool,
}

impl Check<'_> {
    /// `done` is a subtree at the same position that has been checked.
    fn subtree(&mut self, id: NodeId, link: Link, done: Option<(NodeId, Link)>) -> Result<()> {
        if done == Some((id, link)) {
            return Ok(());
        }
        let Some(page) = self.pages.audit(&link.key(id))? else {
            self.report.holes += u64::from(self.in_head);
            self.report.damaged_in_head += u64::from(self.in_head);
            list(&mut self.report.damaged, id);
            return Ok(());
        };
        self.report.pages += 1;
        if page.link(link.stamp) != link {
            list(&mut self.report.misstated, id);
        }
        let children = page.children();
        if self.in_head {
            self.report.leaves += page.fragment.leaves().len() as u64;
            self.report.holes += (page.fragment.root().stub_count() - children.len()) as u64;
        }
        let done = done.filter(|_| !page.is_bucket());
        let done = done.map(|(id, link)| self.pages.audit(&link.key(id))).transpose()?.flatten();
        for (child, link) in children {
            let done = done.as_ref().and_then(|page| {
                let hash = page.fragment.node(child.position)?.hash();
                Some((NodeId { hash, ..child }, link_at(&page.links, child.position)?))
            });
            self.subtree(child, link, done)?;
        }
        Ok(())
    }
}

fn list(ids: &mut Vec<NodeId>, id: NodeId) {
    if ids.len() < LISTED && !ids.contains(&id) {
        ids.push(id);
    }
}
