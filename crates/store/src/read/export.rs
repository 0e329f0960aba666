//! A subtree's encoding for a peer, stitched together from stored bytes.
//!
//! To decode, hash and encode a bucket again takes four times as long as to read it, and the peer
//! must hash it anyway. So buckets go out on the strength of their checksums.

use kestrel_trie::{Node, NodeId, Position, Splicer, View};

use crate::cache::Held;
use crate::error::Result;
use crate::layout::{FANOUT, slot};
use crate::link::{Link, link_at};
use crate::page::Page;
use crate::pages::{Access, Pages};
use crate::root::Root;

/// From the left until about `most` leaves are in. `None` if there is no such node, or a hole.
pub(crate) fn export(
    pages: &Pages,
    root: &Root,
    id: NodeId,
    most: usize,
) -> Result<Option<Vec<u8>>> {
    let mut below = root.link().map(|link| (root.id(), link));
    while let Some((top, link)) = below {
        let Some(page) = pages.get(&link.key(top), Access::Once)? else { break };
        if let Some(node) = page.fragment.node(id.position) {
            let mut export = Export { pages, splicer: Splicer::default(), most };
            if node.hash() != id.hash || !export.page(&page, node, id.position)? {
                break;
            }
            let mut out = Vec::new();
            export.splicer.encode_into(&mut out);
            return Ok(Some(out));
        }
        below =
            page.children().into_iter().find(|(child, _)| child.position.contains(&id.position));
    }
    Ok(None)
}

struct Export<'a> {
    pages: &'a Pages,
    splicer: Splicer,
    most: usize,
}

impl Export<'_> {
    /// Pushes `node`, which is in `page`. Returns whether no hole was met.
    fn page(&mut self, page: &Page, node: Node<'_>, position: Position) -> Result<bool> {
        let mut children: Vec<(NodeId, Link)> = page.children();
        children.retain(|(child, _)| position.contains(&child.position));
        let mut found = [const { None }; FANOUT];
        for ((child, _), held) in children.iter().zip(self.pages.get_many(&children, Access::Once)?)
        {
            found[slot(child.position)] = held;
        }
        self.node(page, &found, node, position)
    }

    fn node(
        &mut self,
        page: &Page,
        below: &[Option<Held>],
        node: Node<'_>,
        position: Position,
    ) -> Result<bool> {
        match node.view() {
            _ if self.splicer.leaves() >= self.most => self.splicer.push_hash(node.hash()),
            View::Branch(left, right) if !node.is_whole() => {
                self.splicer.push_branch();
                let (left_at, right_at) = position.children();
                return Ok(self.node(page, below, left, left_at)?
                    && self.node(page, below, right, right_at)?);
            }
            View::Stub => {
                return match link_at(&page.links, position)
                    .and_then(|_| below[slot(position)].as_ref())
                {
                    Some(Held::Bucket(bytes)) => Ok(self.splicer.push_encoded(bytes).is_some()),
                    Some(Held::Page(page)) => self.page(page, page.fragment.root(), position),
                    None => Ok(false),
                };
            }
            _ => self.splicer.push(node, position.depth()),
        }
        Ok(true)
    }
}
