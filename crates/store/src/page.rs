//! A page: a fragment, and links to the pages that hang from its stubs. It never changes once it is
//! stored, and is hashed again whenever it is decoded.

use kestrel_trie::{Fragment, Hash, MAX_NODES, NodeId};
use prefetch_index::prefetch_index;

use crate::link::{Link, Links, Share, decode_links, encode_links, link_at};
use crate::log::{PageKey, Stamp};

#[derive(Clone)]
pub(crate) struct Page {
    pub fragment: Fragment,
    pub links: Box<Links>,
    /// `None` until it is stored, unless it is to be stored as a delta.
    pub base: Option<Base>,
}

impl Page {
    pub fn new(fragment: Fragment, links: &Links) -> Self {
        let links = if links.iter().any(Option::is_some) { links.into() } else { Box::default() };
        Self { fragment, links, base: None }
    }

    /// What stands above a version's top page: the root's stub, and its link. It is never stored.
    pub fn above(root: Hash, link: Option<Link>) -> Self {
        Self::new(Fragment::stub(NodeId::root(root)), &[link])
    }

    pub fn is_bucket(&self) -> bool {
        self.links.is_empty()
    }

    /// The pages that hang from it, in order.
    pub fn children(&self) -> Vec<(NodeId, Link)> {
        if self.is_bucket() {
            return Vec::new();
        }
        let linked = |id: NodeId| Some((id, link_at(&self.links, id.position)?));
        self.fragment.stubs().into_iter().filter_map(linked).collect()
    }

    /// The link to this page, once it is written under `stamp`.
    pub fn link(&self, stamp: Stamp) -> Link {
        let base = self.base.expect("a stored page has a full copy");
        let mut link = Link { stamp, ..Link::to_whole(base.stamp, base.length.into()) };
        let mut complete = 0;
        for child in self.links.iter().flatten() {
            link.oldest = link.oldest.min(child.oldest);
            link.bytes += child.bytes;
            complete += usize::from(child.is_complete());
        }
        let root = self.fragment.root();
        if complete < root.stub_count() {
            link.missing = Share::missing(root, self.fragment.position(), &self.links);
        }
        link
    }

    /// The fragment; then, unless it is a bucket, a bit for each link that it has, and those links.
    pub fn encode(&self, stamp: Stamp, out: &mut Vec<u8>) {
        self.fragment.encode_into(out);
        if !self.is_bucket() {
            encode_links(&self.links, stamp, out);
        }
    }

    /// `None` unless the nodes hash to the key's hash.
    pub fn decode(mut bytes: &[u8], base: Base, key: &PageKey) -> Option<Self> {
        let fragment = Fragment::verify_next(&mut bytes, key.id, MAX_NODES).ok()?;
        Self::with_links(fragment, bytes, base, key)
    }

    /// `bytes` are those that followed the fragment's.
    pub fn with_links(fragment: Fragment, bytes: &[u8], base: Base, key: &PageKey) -> Option<Self> {
        Some(Self { base: Some(base), ..Self::new(fragment, &decode_links(bytes, key.stamp)?) })
    }

    /// Cached pages are seldom in the processor's cache.
    pub fn prefetch(&self) {
        (0..self.links.len()).for_each(|index| prefetch_index(&self.links, index));
        self.fragment.root().prefetch();
    }

    pub fn heap_bytes(&self) -> usize {
        size_of::<Self>() + self.fragment.heap_bytes() + size_of_val(&*self.links)
    }
}

/// A page's last full copy: the page itself, unless it is stored as a [delta](crate::delta).
#[derive(Clone, Copy)]
pub(crate) struct Base {
    pub hash: Hash,
    pub stamp: Stamp,
    pub length: u16,
    /// A bit for each child that differs from it.
    pub changed: u16,
}

impl Base {
    pub fn itself(key: &PageKey, length: usize) -> Self {
        Self { hash: key.id.hash, stamp: key.stamp, length: length as u16, changed: 0 }
    }
}
