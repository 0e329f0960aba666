//! What a page knows of each page below it. A stub without a link is a hole.
//!
//! Pages never change, so what a link says of its subtree is as durable as the link itself.

use bytes::{Buf, BufMut};
use kestrel_trie::{Node, NodeId, Position, Side, View};

use crate::layout::{FANOUT, slot, starts_page};
use crate::log::{MOST_BYTES, PAGE_OVERHEAD, PageKey, Stamp};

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

    /// Whether the page with these bytes is a bucket, without decoding it: any other page's
    /// subtree is larger than the page itself.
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

/// The link for a page's stub at `position`.
#[inline]
pub(crate) fn link_at(links: &Links, position: Position) -> Option<Link> {
    if links.is_empty() || !starts_page(position) { None } else { links[slot(position)] }
}

/// A bit for each slot that has a link, and then those links.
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

/// LEB128: seven bits a byte, low bits first.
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
