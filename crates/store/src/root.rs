//! The way into one stored trie.

use std::sync::{Arc, Weak};

use bytes::{Buf, BufMut};
use kestrel_trie::{Hash, NodeId, Position};

use crate::cursor::{Cursor, Origin};
use crate::link::{Link, Share};
use crate::log::Stamp;
use crate::page::Page;

/// A root hash, and the link to its top page if any is held. While a clone lives, [`Pins`] keeps
/// every page below it on disk.
#[derive(Clone)]
pub(crate) struct Root(Arc<Page>);

impl Root {
    pub fn new(hash: Hash, link: Option<Link>) -> Self {
        Self(Arc::new(Page::above(hash, link)))
    }

    pub fn id(&self) -> NodeId {
        self.0.fragment.id()
    }

    pub fn link(&self) -> Option<Link> {
        self.0.links.first().copied().flatten()
    }

    pub fn cursor(&self, origin: Origin) -> Cursor<'_> {
        Cursor::of_page(&self.0, origin)
    }

    pub fn missing(&self) -> Share {
        self.cursor(Origin::Own).missing(Position::ROOT)
    }

    pub fn is_complete(&self) -> bool {
        self.missing() == Share::NONE
    }

    pub fn bytes(&self) -> u64 {
        self.link().map_or(0, |link| link.bytes)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.id().hash.0);
        out.put_u8(self.link().is_some().into());
        if let Some(link) = self.link() {
            out.put_u64_le(link.stamp.0);
            link.encode(link.stamp, out);
        }
    }

    pub fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let hash = Hash(bytes.split_off(..32)?.try_into().ok()?);
        if bytes.try_get_u8().ok()? == 0 {
            return Some(Self::new(hash, None));
        }
        let stamp = Stamp::stored(bytes.try_get_u64_le().ok()?)?;
        Some(Self::new(hash, Some(Link::decode(bytes, stamp)?)))
    }
}

/// Every root that the store has handed out and somebody may still hold.
#[derive(Default)]
pub(crate) struct Pins(Vec<Weak<Page>>);

impl Pins {
    pub fn add(&mut self, root: &Root) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|pin| pin.strong_count() > 0);
        }
        self.0.push(Arc::downgrade(&root.0));
    }

    /// The oldest stamp that any of them needs. Nothing else decides what may be deleted.
    pub fn floor(&mut self) -> Option<Stamp> {
        self.0.retain(|pin| pin.strong_count() > 0);
        self.0.iter().filter_map(|pin| Some(Root(pin.upgrade()?).link()?.oldest)).min()
    }
}
