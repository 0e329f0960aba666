//! How the trie is packed: a page is a fragment, and links to the pages that hang from its stubs.
//!
//! Pages hang at multiples of [`LEVELS`]. An *inner* page spans that many levels. A *bucket* has no
//! links, and holds all that is known below it, at any depth. A stub without a link is a hole.
//!
//! Pages never change, so what a link says of its subtree is as durable as the link itself.

use bytes::{Buf, BufMut};
use kestrel_trie::{Fragment, Hash, Key, MAX_NODES, Node, NodeId, Position, Side, View};
use prefetch_index::prefetch_index;

use crate::delta::Base;
use crate::log::{MOST_BYTES, PAGE_OVERHEAD, PageKey, Stamp};

pub(crate) const LEVELS: usize = 4;
pub(crate) const FANOUT: usize = 1 << LEVELS;
/// The most leaves in a bucket.
pub(crate) const BUCKET: usize = 64;
/// A hole counts as so many leaves, so that a bucket of holes is no larger than an inner page.
const HOLE_WEIGHT: usize = 3;

/// A page's links, from left to right, or none at all.
pub(crate) type Links = [Option<Link>];

/// Says that a page is *present*, which batch has it, and what is below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Link {
    pub stamp: Stamp,
    /// The least stamp of any page of the subtree: the log before it is of no use to the subtree.
    pub oldest: Stamp,
    /// What the subtree's pages take on disk, each in full.
    pub bytes: u64,
    pub missing: Share,
}

/// A part of a subtree's range of keys, rounded up, so that no hole is too small to count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Share(u32);

impl Share {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u32::MAX);

    /// The part of the subtree at `node` that holes hide.
    pub fn missing(node: Node<'_>, position: Position, links: &Links) -> Self {
        match node.view() {
            _ if node.is_whole() => Self::NONE,
            View::Branch(left, right) => {
                let left = Self::missing(left, position.child(Side::Left), links);
                let right = Self::missing(right, position.child(Side::Right), links);
                Self((u64::from(left.0) + u64::from(right.0)).div_ceil(2) as u32)
            }
            _ => link_at(links, position).map_or(Self::ALL, |link| link.missing),
        }
    }

    /// The rest, from 0 to 1.
    pub fn held(self) -> f64 {
        1.0 - f64::from(self.0) / f64::from(u32::MAX)
    }
}

impl Link {
    /// Whether all below is present too.
    pub fn is_complete(&self) -> bool {
        self.missing == Share::NONE
    }

    pub fn key(&self, id: NodeId) -> PageKey {
        PageKey { id, stamp: self.stamp }
    }

    /// The link to a bucket without holes, once it is written under `stamp` in `length` bytes.
    pub fn to_whole(stamp: Stamp, length: usize) -> Self {
        Self { stamp, oldest: stamp, bytes: (length + PAGE_OVERHEAD) as u64, missing: Share::NONE }
    }

    /// Whether it is known, without reading it, to name a page with no links.
    pub fn is_bucket(&self, encoded: &[u8]) -> bool {
        self.bytes == (encoded.len() + PAGE_OVERHEAD) as u64
    }

    /// Stamps are written as distances back from `base`, which are short.
    pub fn encode(&self, base: Stamp, out: &mut Vec<u8>) {
        let ages = [base.0 - self.stamp.0, self.stamp.0 - self.oldest.0];
        for field in [ages[0], ages[1], self.bytes, self.missing.0.into()] {
            put_varint(field, out);
        }
    }

    pub fn decode(bytes: &mut &[u8], base: Stamp) -> Option<Self> {
        let mut field = || get_varint(bytes);
        let stamp = Stamp(base.0.checked_sub(field()?)?);
        let oldest = Stamp(stamp.0.checked_sub(field()?)?);
        let bytes = field().filter(|bytes| *bytes < MOST_BYTES)?;
        Some(Self { stamp, oldest, bytes, missing: Share(field()?.try_into().ok()?) })
    }
}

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

pub(crate) fn encode_links(links: &Links, stamp: Stamp, out: &mut Vec<u8>) {
    let bits = links.iter().rev().map(|link| u16::from(link.is_some()));
    out.put_u16_le(bits.fold(0, |bits, bit| bits << 1 | bit));
    links.iter().flatten().for_each(|link| link.encode(stamp, out));
}

/// No bytes are no links.
pub(crate) fn decode_links(mut bytes: &[u8], stamp: Stamp) -> Option<[Option<Link>; FANOUT]> {
    let mut links = [None; FANOUT];
    if !bytes.is_empty() {
        let bits = bytes.try_get_u16_le().ok()?;
        for slot in (0..FANOUT).filter(|slot| bits >> slot & 1 == 1) {
            links[slot] = Some(Link::decode(&mut bytes, stamp)?);
        }
    }
    bytes.is_empty().then_some(links)
}

#[inline]
pub(crate) fn put_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub(crate) fn get_varint(bytes: &mut &[u8]) -> Option<u64> {
    let length = bytes.iter().take(10).position(|byte| *byte < 0x80)? + 1;
    let digits = bytes.split_off(..length)?.iter().rev();
    Some(digits.fold(0, |number, digit| number << 7 | u64::from(digit & 0x7f)))
}

/// Whether all that `node` reveals is little enough for one bucket.
pub(crate) fn fits_bucket(node: Node<'_>) -> bool {
    node.leaves().len() + HOLE_WEIGHT * node.stub_count() <= BUCKET
}

pub(crate) fn starts_page(position: Position) -> bool {
    position.depth().is_multiple_of(LEVELS)
}

/// How many positions at `depth`, which is at most 32, lie to the left of `position`.
#[inline]
pub(crate) fn index(position: Position, depth: usize) -> usize {
    let [a, b, c, d, ..] = position.first_key().0;
    (u64::from(u32::from_be_bytes([a, b, c, d])) >> (32 - depth)) as usize
}

/// Which of its parent's links is for the page at `position`.
#[inline]
pub(crate) fn slot(position: Position) -> usize {
    slot_of(&position.first_key(), position.depth())
}

/// The same for the page at `depth` on the path of `key`. Two pages span a byte of the key.
#[inline]
pub(crate) fn slot_of(key: &Key, depth: usize) -> usize {
    let Some(above) = depth.checked_sub(LEVELS) else { return 0 };
    usize::from(key.0[above / 8] >> (LEVELS - above % 8)) % FANOUT
}

/// Where the page hangs that has this slot in the page at `parent`.
#[inline]
pub(crate) fn at_slot(parent: Position, slot: usize) -> Position {
    let (mut key, depth) = (parent.first_key(), parent.depth());
    key.0[depth / 8] |= (slot as u8) << (LEVELS - depth % 8);
    Position::of(&key, depth + LEVELS)
}

/// The link for a page's stub at `position`.
#[inline]
pub(crate) fn link_at(links: &Links, position: Position) -> Option<Link> {
    if links.is_empty() || !starts_page(position) { None } else { links[slot(position)] }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_to_more_than_any_log_holds_is_refused() {
        for (bytes, is_taken) in [(1 << 50, true), (u64::MAX, false)] {
            let link = Link { stamp: Stamp(5), oldest: Stamp(2), bytes, missing: Share::NONE };
            let mut out = Vec::new();
            link.encode(Stamp(9), &mut out);
            assert_eq!(Link::decode(&mut &out[..], Stamp(9)), is_taken.then_some(link));
        }
    }
}
