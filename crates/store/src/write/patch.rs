//! Writing the pages that a block changed: the common case of [`super::graft`], made fast.
//!
//! Here only two tries have anything to say, the stored head and the block's touched paths, and
//! every stub of those paths is a node of the head. So a new page is the old one with the paths
//! laid over it, and a bucket without holes need not even be decoded. A cached page's successor
//! takes over its memory, which has just been read, while new memory would be cold.

use std::sync::Arc;

use kestrel_trie::{
    Builder, Fragment, Hash, Node, NodeId, Position, Side, Splicer, View, threads_for,
};

use super::draft::Draft;
use crate::cache::Held;
use crate::error::Result;
use crate::layout::{BUCKET, FANOUT, LEVELS, at_slot, fits_bucket, slot};
use crate::link::{Link, Links};
use crate::page::{Base, Page};
use crate::pages::{Access, STRIDE};

/// A stride of subtrees this small fits the processor's cache.
const PREFETCH_NODES: usize = 256;

/// A branch on the touched paths, where a page starts.
#[derive(Clone, Copy)]
pub(crate) struct Change<'a> {
    pub position: Position,
    pub node: Node<'a>,
    /// The head's page there.
    pub old: Option<(Hash, Link)>,
}

/// Adds the pages of the changed subtree to `draft`, and returns the link to it.
pub(crate) fn patch(draft: &mut Draft<'_>, change: Change<'_>) -> Result<Link> {
    let threads = threads_for(change.node.leaves().len());
    Ok(Patch::new(draft, threads).pages(&[change])?[0])
}

struct Patch<'d, 'p> {
    draft: &'d mut Draft<'p>,
    splicer: Splicer,
    builder: Builder,
    threads: usize,
}

enum Step {
    Written(Link),
    /// An inner page, which lacks the links to so many changes below it.
    Waiting(Arc<Page>, usize),
}

impl Change<'_> {
    fn id(&self) -> NodeId {
        NodeId { position: self.position, hash: self.node.hash() }
    }

    fn old_link(&self) -> Option<(NodeId, Link)> {
        self.old.map(|(hash, link)| (NodeId { position: self.position, hash }, link))
    }
}

impl<'d, 'p> Patch<'d, 'p> {
    fn new(draft: &'d mut Draft<'p>, threads: usize) -> Self {
        Self { draft, splicer: Splicer::default(), builder: Builder::new(Position::ROOT), threads }
    }

    /// Writes the pages of these changes and all below them, and returns a link for each.
    ///
    /// It goes a stride at a time and a level at a time, so that the trips to memory overlap.
    fn pages(&mut self, changes: &[Change<'_>]) -> Result<Vec<Link>> {
        let nodes = changes.iter().map(|change| change.node);
        nodes.filter(|node| node.node_count() <= PREFETCH_NODES).for_each(|node| node.prefetch());
        let stored: Vec<_> = changes.iter().filter_map(Change::old_link).collect();
        let mut olds = self.draft.pages.get_many(&stored, Access::Once)?.into_iter();
        let (mut steps, mut below) = (Vec::with_capacity(changes.len()), Vec::new());
        for change in changes {
            let old = change.old.and_then(|_| olds.next()?);
            steps.push(self.begin(change, old, &mut below)?);
        }
        let links = self.divide(&below)?;
        let mut below = below.iter().zip(links);
        let finish = |step| match step {
            Step::Written(link) => link,
            Step::Waiting(mut page, count) => {
                let Page { links, base, .. } = Arc::make_mut(&mut page);
                for (change, link) in below.by_ref().take(count) {
                    let slot = slot(change.position);
                    (links[slot], *base) =
                        (Some(link), base.and_then(|base| base.and_changed(slot)));
                }
                if links.iter().all(Option::is_none) {
                    *links = Box::default();
                }
                self.draft.put(page, Access::Once)
            }
        };
        Ok(steps.into_iter().map(finish).collect())
    }

    /// [`Self::pages`] for any number of changes.
    fn divide(&mut self, changes: &[Change<'_>]) -> Result<Vec<Link>> {
        let links: Result<Vec<_>> = if self.threads > 1 && changes.len() > 1 {
            let parts = changes.chunks(changes.len().div_ceil(self.threads));
            let write = |draft: &mut Draft<'_>, part| Patch::new(draft, 1).divide(part);
            self.draft.side_by_side(parts, write).into_iter().collect()
        } else {
            changes.chunks(STRIDE).map(|stride| self.pages(stride)).collect()
        };
        Ok(links?.concat())
    }

    /// Writes a bucket, or starts an inner page and adds to `below` the changes that hang from it.
    fn begin<'a>(
        &mut self,
        change: &Change<'a>,
        old: Option<Held>,
        below: &mut Vec<Change<'a>>,
    ) -> Result<Step> {
        let (Change { position, node, .. }, pages) = (*change, self.draft.pages);
        let key = change.old_link().map(|(id, link)| link.key(id));
        match change.old {
            Some((hash, link)) if hash == node.hash() && link.is_complete() => {
                return Ok(Step::Written(link));
            }
            _ => key.iter().for_each(|key| self.draft.retire(key)),
        }
        let old = match old.zip(key) {
            Some((Held::Bucket(bytes), key)) => {
                let splicer = &mut self.splicer;
                splicer.clear();
                if splicer.push_over(node, position.depth(), &bytes).is_some()
                    && splicer.leaves() <= BUCKET
                {
                    let link = self.draft.put_bucket(&change.id(), |out| splicer.encode_into(out));
                    return Ok(Step::Written(link));
                }
                // It has outgrown a bucket, or is not what it should be, so it must be decoded.
                pages.verify(&key, &bytes).map(Into::into)
            }
            Some((Held::Page(page), _)) => Some(page),
            None => None,
        };
        let is_small = fits_bucket(node) && (old.is_none() || node.is_whole());
        let is_bucket = is_small || old.as_ref().is_some_and(|old| old.is_bucket());
        let blank = || Page::new(Fragment::stub(change.id()), &[]).into();
        let mut shared = old.unwrap_or_else(blank);
        let page = Arc::make_mut(&mut shared);
        // A delta takes two reads, which is too dear for a page that is not always in memory.
        let suits = change.old.is_some_and(|(_, link)| Base::suits(page, &link));
        page.base.take_if(|_| is_bucket || !suits || !pages.is_resident(position));

        if is_bucket {
            lay(&mut self.builder, node, Some(page.fragment.root()));
            self.builder.finish_into(&mut page.fragment);
            page.links = Box::default();
            let all = page.fragment.root();
            return Ok(Step::Written(match fits_bucket(all) {
                true => self.draft.put(shared, Access::Once),
                false => self.pages(&[Change { position, node: all, old: None }])?[0],
            }));
        }
        if page.is_bucket() {
            page.links = [None; FANOUT].into();
        }
        let before = below.len();
        let mut inner = Inner { builder: &mut self.builder, links: &page.links, position, below };
        inner.lay(node, Some(page.fragment.root()), LEVELS, 0);
        self.builder.finish_into(&mut page.fragment);
        // A hole that turned out to be a leaf is no change to a link.
        page.base.take_if(|_| page.fragment.root().stub_count() < FANOUT);
        Ok(Step::Waiting(shared, below.len() - before))
    }
}

/// Pushes `new`, with what `old` has in place of its stubs.
fn lay(builder: &mut Builder, new: Node<'_>, old: Option<Node<'_>>) {
    match (new.view(), old) {
        (View::Stub, Some(old)) => builder.push(old),
        (View::Branch(left, right), Some(old)) if !new.is_whole() => {
            lay(builder, left, old.child(Side::Left));
            lay(builder, right, old.child(Side::Right));
            builder.join_as(new);
        }
        _ => builder.push(new),
    }
}

/// An inner page in the making.
struct Inner<'a, 'b> {
    builder: &'b mut Builder,
    /// The old page's.
    links: &'b Links,
    position: Position,
    below: &'b mut Vec<Change<'a>>,
}

impl<'a> Inner<'a, '_> {
    /// `turns` led here from the page's top, and so many `levels` are left.
    fn lay(&mut self, new: Node<'a>, old: Option<Node<'_>>, levels: usize, turns: usize) {
        match new.view() {
            View::Stub => self.builder.push(old.unwrap_or(new)),
            View::Branch(..) if levels == 0 => {
                let old = old.zip(self.links[turns]).map(|(old, link)| (old.hash(), link));
                self.below.push(Change { position: at_slot(self.position, turns), node: new, old });
                self.builder.push_hash(new.hash());
            }
            View::Branch(left, right) => {
                let (old_left, old_right) = match old.map(|old| old.view()) {
                    Some(View::Branch(left, right)) => (Some(left), Some(right)),
                    _ => (None, None),
                };
                self.lay(left, old_left, levels - 1, turns << 1);
                self.lay(right, old_right, levels - 1, turns << 1 | 1);
                self.builder.join_as(new);
            }
            View::Leaf(_) | View::Empty => self.builder.push(new),
        }
    }
}
