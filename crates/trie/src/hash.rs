//! How nodes are hashed. `docs/protocol.md` gives the same rules with test vectors.

use std::fmt;

use commonware_cryptography::{Hasher, Sha256};
use commonware_parallel::Sequential;

use crate::Leaf;

const LEAF_DOMAIN: u8 = 0;
const BRANCH_DOMAIN: u8 = 1;

/// The hash of a subtree.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Hash(#[cfg_attr(feature = "serde", serde(with = "hex"))] pub [u8; 32]);

impl Hash {
    /// Stands for a subtree with no leaves, at any depth.
    pub const EMPTY: Self = Self([0; 32]);

    /// SHA-256 of `0x00`, the key and the value.
    pub fn of_leaf(leaf: &Leaf) -> Self {
        Preimage::leaf(leaf).hash()
    }

    /// SHA-256 of `0x01` and the two children's hashes.
    pub fn of_branch(left: &Self, right: &Self) -> Self {
        Preimage::branch(left, right).hash()
    }
}

/// The bytes that a node's hash is taken of.
pub(crate) struct Preimage {
    bytes: [u8; 65],
    length: u8,
}

impl Preimage {
    #[inline]
    pub fn leaf(leaf: &Leaf) -> Self {
        Self::new(LEAF_DOMAIN, &leaf.key.0, leaf.value.as_bytes())
    }

    #[inline]
    pub fn branch(left: &Hash, right: &Hash) -> Self {
        Self::new(BRANCH_DOMAIN, &left.0, &right.0)
    }

    #[inline]
    fn new(domain: u8, first: &[u8; 32], second: &[u8]) -> Self {
        let mut bytes = [domain; 65];
        bytes[1..33].copy_from_slice(first);
        bytes[33..][..second.len()].copy_from_slice(second);
        Self { bytes, length: 33 + second.len() as u8 }
    }

    #[inline]
    pub fn hash(&self) -> Hash {
        Hash(Sha256::hash(&[self.as_ref()]).0)
    }

    /// Hashes neighbours of equal length sixteen at a time, where the processor can.
    pub fn hash_all(preimages: &[Self]) -> impl Iterator<Item = Hash> + use<> {
        Sha256::hash_many(preimages, &Sequential).into_iter().map(|digest| Hash(digest.0))
    }
}

impl AsRef<[u8]> for Preimage {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..", hex::encode(&self.0[..6]))
    }
}
