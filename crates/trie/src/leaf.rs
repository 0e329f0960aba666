//! What the trie holds: keys, whose bits are their paths, and short values.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::fmt;

use sha2::{Digest, Sha256};

/// One of a branch's two children.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// Bit 0.
    Left,
    /// Bit 1.
    Right,
}

/// A leaf's path: its bits, most significant first, choose left (0) or right (1).
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Key(pub [u8; 32]);

impl Key {
    /// The key for a name: its SHA-256, which keeps the trie balanced whatever the names are.
    pub fn of(name: &[u8]) -> Self {
        Self(Sha256::digest(name).into())
    }

    /// Its first 64 bits, by which nearly all keys differ.
    #[inline]
    pub fn start(&self) -> u64 {
        u64::from_be_bytes(self.0.as_chunks().0[0])
    }

    /// Which way this key goes from a branch at `depth`, which is below 256.
    #[inline]
    pub fn side(&self, depth: usize) -> Side {
        if self.0[depth / 8] & (0x80 >> (depth % 8)) == 0 { Side::Left } else { Side::Right }
    }

    /// For how many steps its path is that of `other`.
    #[inline]
    pub fn shared_bits(&self, other: &Self) -> usize {
        let word = |key: &Self, at: usize| u64::from_be_bytes(key.0.as_chunks().0[at]);
        let mut differences = (0..4).map(|at| (at, word(self, at) ^ word(other, at)));
        let first = differences.find(|(_, bits)| *bits != 0);
        first.map_or(256, |(at, bits)| 64 * at + bits.leading_zeros() as usize)
    }

    /// Divides sorted keys that all pass through one branch at `depth` between its children.
    #[inline]
    pub fn split(sorted: &[Self], depth: usize) -> (&[Self], &[Self]) {
        split(sorted, depth)
    }
}

/// The order of the bytes. The first eight nearly always settle it, without a call to `memcmp`.
impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.start().cmp(&other.start()).then_with(|| self.0.cmp(&other.0))
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Up to [`Value::MAX_LEN`] bytes, held inline. For more, store their hash.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
#[repr(C)]
pub struct Value {
    /// First, so that a leaf is copied in the pieces in which it was written.
    bytes: [u8; Self::MAX_LEN],
    len: u8,
}

impl Value {
    /// The longest value, in bytes.
    pub const MAX_LEN: usize = 32;

    /// `None` if there are too many bytes.
    #[inline]
    pub fn new(value: &[u8]) -> Option<Self> {
        let mut bytes = [0; Self::MAX_LEN];
        bytes.get_mut(..value.len())?.copy_from_slice(value);
        Some(Self { len: value.len() as u8, bytes })
    }

    /// The bytes that it was made from.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.len)]
    }

    /// The first `length` of `bytes`. It is quicker than [`Self::new`], whose copy varies in length.
    #[inline(always)]
    pub fn first(bytes: &[u8; Self::MAX_LEN], length: u8) -> Option<Self> {
        static MASK: [[u8; Value::MAX_LEN]; 2] = [[0xff; Value::MAX_LEN], [0; Value::MAX_LEN]];
        let mask = &MASK.as_flattened()[Self::MAX_LEN.checked_sub(length.into())?..];
        let mut value = Self { bytes: *mask.first_chunk()?, len: length };
        value.bytes.iter_mut().zip(bytes).for_each(|(mask, byte)| *mask &= byte);
        Some(value)
    }

    /// Its bytes followed by zeros, and how many its own are.
    #[inline]
    pub fn padded(&self) -> (&[u8; Self::MAX_LEN], u8) {
        (&self.bytes, self.len)
    }
}

/// One entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Leaf {
    /// Where it is.
    pub key: Key,
    /// What is there.
    pub value: Value,
}

impl Leaf {
    /// One with no bytes, where only a key is needed.
    #[inline]
    pub(crate) fn bare(key: Key) -> Self {
        Self { key, value: Value { bytes: [0; Value::MAX_LEN], len: 0 } }
    }
}

impl AsRef<Key> for Key {
    fn as_ref(&self) -> &Key {
        self
    }
}

impl AsRef<Leaf> for Leaf {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl AsRef<Key> for Leaf {
    fn as_ref(&self) -> &Key {
        &self.key
    }
}

/// `items` in key order, keeping the last of equal keys. Free if they are so already.
pub(crate) fn in_key_order<T: AsRef<Key> + Copy>(items: &[T]) -> Cow<'_, [T]> {
    if items.is_sorted_by(|a, b| a.as_ref() < b.as_ref()) {
        return Cow::Borrowed(items);
    }
    let mut sorted: Vec<T> = items.iter().rev().copied().collect();
    sorted.sort_by(|a, b| a.as_ref().cmp(b.as_ref()));
    sorted.dedup_by(|a, b| a.as_ref() == b.as_ref());
    Cow::Owned(sorted)
}

/// Divides sorted items that all pass through one branch at `depth` between its children.
#[inline]
pub(crate) fn split<T: AsRef<Key>>(sorted: &[T], depth: usize) -> (&[T], &[T]) {
    let goes_left = |item: &T| item.as_ref().side(depth) == Side::Left;
    match sorted {
        [only] => sorted.split_at(usize::from(goes_left(only))),
        _ => sorted.split_at(sorted.partition_point(goes_left)),
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "0x{}", hex::encode(self.as_bytes()))
    }
}
