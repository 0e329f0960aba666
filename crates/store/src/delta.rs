//! An inner page, stored as its few differences from an earlier copy.
//!
//! A block changes one or two of such a page's sixteen children. So a page whose fringe is all
//! stubs may be written as the children that changed since its *base*, which is its last full copy.
//! It is found under its own position and hash, is at most two reads away, and is hashed like any
//! other.
//!
//! ```text
//! 0x01 | base's hash | base's age | a bit for each changed child u16 | each: hash, link
//! ```
//!
//! No fragment's encoding starts with that byte.

use bytes::{Buf, BufMut};
use kestrel_trie::{Hash, Node, NodeId, Side};

use crate::layout::{FANOUT, LEVELS};
use crate::link::{Link, decode_links, encode_links, get_varint, put_varint};
use crate::log::{PageKey, Stamp};
use crate::page::{Base, Page};

const MARK: u8 = 1;
/// With more, the page is written in full.
const MOST_CHANGED: u32 = 6;
/// A damaged base takes every version of its subtree with it, so only small ones may have one.
const MOST_SUBTREE_BYTES: u64 = 512 << 10;
/// The bytes that a full page's tags take, before its hashes.
const TAGS: usize = (2 * FANOUT - 1).div_ceil(4);

impl Base {
    /// Whether the successors of a page, which has this link, may have a base.
    pub fn suits(page: &Page, link: &Link) -> bool {
        let root = page.fragment.root();
        let is_full = root.stub_count() == FANOUT && root.node_count() == 2 * FANOUT - 1;
        is_full && !page.is_bucket() && link.bytes <= MOST_SUBTREE_BYTES
    }

    /// `None` if it is time for a full copy.
    pub fn and_changed(self, slot: usize) -> Option<Self> {
        let changed = self.changed | 1 << slot;
        (changed.count_ones() <= MOST_CHANGED).then_some(Self { changed, ..self })
    }
}

pub(crate) fn encode(page: &Page, base: Base, stamp: Stamp, out: &mut Vec<u8>) {
    out.put_u8(MARK);
    out.extend_from_slice(&base.hash.0);
    put_varint(stamp.0 - base.stamp.0, out);
    out.put_u16_le(base.changed);
    for slot in slots(base.changed) {
        let child = child(page.fragment.root(), slot).zip(page.links[slot]);
        let (node, link) = child.expect("a changed child has a page");
        out.extend_from_slice(&node.hash().0);
        link.encode(stamp, out);
    }
}

/// The base that the bytes stored under `key` need, if they are a delta, and what follows its name.
pub(crate) fn base_of<'a>(key: &PageKey, bytes: &'a [u8]) -> Option<(PageKey, &'a [u8])> {
    let (hash, mut rest) = bytes.strip_prefix(&[MARK])?.split_first_chunk()?;
    let stamp = Stamp(key.stamp.0.checked_sub(get_varint(&mut rest)?)?);
    Some((PageKey { id: NodeId { hash: Hash(*hash), ..key.id }, stamp }, rest))
}

/// The bytes that the page would have in full, which nothing has vouched for yet.
pub(crate) fn expand(key: &PageKey, delta: &[u8], base: &[u8]) -> Option<(Vec<u8>, Base)> {
    let (base_key, mut rest) = base_of(key, delta)?;
    let (fragment, links) = base.split_at_checked(TAGS + 32 * FANOUT)?;
    let (mut out, mut links) = (fragment.to_vec(), decode_links(links, base_key.stamp)?);
    let changed = rest.try_get_u16_le().ok()?;
    for slot in slots(changed) {
        out[TAGS + 32 * slot..][..32].copy_from_slice(rest.split_off(..32)?);
        links[slot] = Some(Link::decode(&mut rest, key.stamp)?);
    }
    encode_links(&links, key.stamp, &mut out);
    rest.is_empty().then_some((out, Base { changed, ..Base::itself(&base_key, base.len()) }))
}

fn slots(mut bits: u16) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let slot = bits.trailing_zeros() as usize;
        bits &= bits.checked_sub(1)?;
        Some(slot)
    })
}

fn child(top: Node<'_>, slot: usize) -> Option<Node<'_>> {
    let side = |level: usize| if slot >> level & 1 == 0 { Side::Left } else { Side::Right };
    (0..LEVELS).rev().try_fold(top, |node, level| node.child(side(level)))
}
