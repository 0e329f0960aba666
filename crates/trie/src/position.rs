//! Where a node is.

use std::fmt;

use crate::leaf::split;
use crate::{Hash, Key, Side};

/// For each depth, a key whose first so many bits are set. Positions are computed from these a whole
/// key at a time: to change one byte and then copy the key would stall the processor.
static MASKS: [[u8; 32]; Position::MAX_DEPTH + 1] = {
    let (mut masks, mut bit) = ([[0; 32]; Position::MAX_DEPTH + 1], 0);
    while bit < Position::MAX_DEPTH {
        masks[bit + 1] = masks[bit];
        masks[bit + 1][bit / 8] |= 0x80 >> (bit % 8);
        bit += 1;
    }
    masks
};

/// The path from the root to a node: a prefix of every key below it.
///
/// Positions sort in pre-order: a node, then all of its left side, then all of its right.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    /// Zero from `depth` on.
    pub(crate) bits: Key,
    depth: u16,
}

impl Position {
    /// The top of the trie.
    pub const ROOT: Self = Self { bits: Key([0; 32]), depth: 0 };
    /// Only a leaf can be this deep.
    pub const MAX_DEPTH: usize = 256;

    /// The position at `depth` on the path of `key`.
    ///
    /// # Panics
    /// If `depth` is over [`Self::MAX_DEPTH`].
    #[inline]
    pub fn of(key: &Key, depth: usize) -> Self {
        assert!(depth <= Self::MAX_DEPTH);
        let mut bits = *key;
        bits.0.iter_mut().zip(&MASKS[depth]).for_each(|(byte, mask)| *byte &= mask);
        Self { bits, depth: depth as u16 }
    }

    /// Reads what [`Self::prefix`] and [`Self::depth`] gave. `None` for any other bytes.
    pub fn from_prefix(prefix: &[u8], depth: usize) -> Option<Self> {
        if depth > Self::MAX_DEPTH || prefix.len() != depth.div_ceil(8) {
            return None;
        }
        let mut key = Key([0; 32]);
        key.0[..prefix.len()].copy_from_slice(prefix);
        Some(Self::of(&key, depth)).filter(|position| position.bits == key)
    }

    /// The path's bits, padded with zeros to a whole byte.
    pub fn prefix(&self) -> &[u8] {
        &self.bits.0[..self.depth().div_ceil(8)]
    }

    /// How many steps it is from the root.
    #[inline]
    pub fn depth(&self) -> usize {
        usize::from(self.depth)
    }

    /// The least key below it.
    #[inline]
    pub fn first_key(&self) -> Key {
        self.bits
    }

    /// One step down.
    ///
    /// # Panics
    /// At [`Self::MAX_DEPTH`].
    #[inline]
    #[must_use]
    pub fn child(mut self, side: Side) -> Self {
        let masks = MASKS[self.depth()].iter().zip(&MASKS[self.depth() + 1]);
        if side == Side::Right {
            self.bits.0.iter_mut().zip(masks).for_each(|(byte, (above, it))| *byte |= above ^ it);
        }
        self.depth += 1;
        self
    }

    /// The left child and the right.
    #[inline]
    pub fn children(self) -> (Self, Self) {
        (self.child(Side::Left), self.child(Side::Right))
    }

    /// The position at `depth` on the way here, or this one if it is no deeper.
    #[must_use]
    pub fn ancestor(&self, depth: usize) -> Self {
        Self::of(&self.first_key(), depth.min(self.depth()))
    }

    /// The first position in order that is not below this one, if there is any.
    pub fn next(&self) -> Option<Self> {
        let turn = (0..self.depth()).rfind(|&depth| self.first_key().side(depth) == Side::Left)?;
        Some(self.ancestor(turn).child(Side::Right))
    }

    /// Whether the path of `key` passes through here.
    #[inline]
    pub fn covers(&self, key: &Key) -> bool {
        Self::of(key, self.depth()).bits == self.bits
    }

    /// Whether `other` is this position or below it.
    #[inline]
    pub fn contains(&self, other: &Self) -> bool {
        self.depth <= other.depth && self.covers(&other.first_key())
    }

    /// Whether all of its keys are less than all of `other`.
    #[inline]
    pub fn is_before(&self, other: &Self) -> bool {
        self < other && !self.contains(other)
    }

    /// The part of `sorted` that this position covers.
    pub fn select<'a, T: AsRef<Key>>(&self, sorted: &'a [T]) -> &'a [T] {
        let rest = &sorted[sorted.partition_point(|item| *item.as_ref() < self.bits)..];
        &rest[..rest.partition_point(|item| self.covers(item.as_ref()))]
    }

    /// Divides sorted items, all covered by this position, between its children.
    #[inline]
    pub fn split<'a, T: AsRef<Key>>(&self, sorted: &'a [T]) -> (&'a [T], &'a [T]) {
        split(sorted, self.depth())
    }
}

impl fmt::Debug for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", hex::encode(self.prefix()), self.depth)
    }
}

/// Names a node. The hash is its identity; the position says where to look for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    /// Where it is.
    pub position: Position,
    /// What it is.
    pub hash: Hash,
}

impl NodeId {
    /// The top of the trie that has this root hash.
    pub fn root(hash: Hash) -> Self {
        Self { position: Position::ROOT, hash }
    }
}
