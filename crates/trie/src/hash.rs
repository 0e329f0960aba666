//! How nodes are hashed. `docs/protocol.md` gives the same rules with test vectors.

#[cfg(target_arch = "x86_64")]
mod avx512;

use std::fmt;

use sha2::block_api::compress256;

use crate::Leaf;

const LEAF_DOMAIN: u8 = 0;
const BRANCH_DOMAIN: u8 = 1;

const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
/// SHA-256 ends a message with this byte, and then needs 8 more for its length.
const END_MARK: u8 = 0x80;
const MAX_BYTES_IN_ONE_BLOCK: usize = 64 - 9;

/// The hash of a subtree.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Hash(#[cfg_attr(feature = "serde", serde(with = "hex"))] pub [u8; 32]);

impl Hash {
    /// Stands for a subtree with no leaves, at any depth.
    pub const EMPTY: Self = Self([0; 32]);

    /// SHA-256 of `0x00`, the key and the value.
    pub fn of_leaf(leaf: &Leaf) -> Self {
        sha256(LEAF_DOMAIN, &leaf.key.0, leaf.value.as_bytes())
    }

    /// SHA-256 of `0x01` and the two children's hashes.
    pub fn of_branch(left: &Self, right: &Self) -> Self {
        sha256(BRANCH_DOMAIN, &left.0, &right.0)
    }

    /// [`Hash::of_branch`] for each pair, in under half the time if there are dozens.
    pub fn of_branches<'a>(pairs: impl Iterator<Item = [&'a Self; 2]>) -> Vec<Self> {
        let preimages = pairs.map(|[left, right]| Preimage::of_branch(left, right));
        Preimage::hash_all(&preimages.collect::<Vec<_>>())
    }
}

/// What a node's hash is taken of.
#[derive(Clone, Copy)]
pub(crate) struct Preimage {
    /// The message, then [`END_MARK`], then zeros.
    bytes: [u8; 66],
    length: u8,
}

impl Preimage {
    #[inline]
    pub fn of_leaf(leaf: &Leaf) -> Self {
        Self::new(LEAF_DOMAIN, &leaf.key.0, leaf.value.padded(), leaf.value.as_bytes().len())
    }

    #[inline]
    pub fn of_branch(left: &Hash, right: &Hash) -> Self {
        Self::new(BRANCH_DOMAIN, &left.0, &right.0, 32)
    }

    #[inline]
    fn new(domain: u8, first: &[u8; 32], second: &[u8; 32], used: usize) -> Self {
        let mut bytes = [0; 66];
        bytes[0] = domain;
        bytes[1..33].copy_from_slice(first);
        bytes[33..65].copy_from_slice(second);
        bytes[33 + used] = END_MARK;
        Self { bytes, length: 33 + used as u8 }
    }

    /// Sixteen at a time, where the processor can.
    pub fn hash_all(preimages: &[Self]) -> Vec<Hash> {
        #[cfg(target_arch = "x86_64")]
        if let Some(kernel) = avx512::Avx512::detect() {
            let mut hashes = Vec::with_capacity(preimages.len());
            for group in preimages.chunks(avx512::LANES) {
                if group.len() >= crate::params::MIN_HASHES_AT_ONCE {
                    hashes.extend_from_slice(&kernel.hash(group)[..group.len()]);
                } else {
                    hashes.extend(Self::hash_in_turn(group));
                }
            }
            return hashes;
        }
        Self::hash_in_turn(preimages)
    }

    /// Pads all before hashing any. Reading a block right after writing it stalls the processor,
    /// which can otherwise start each hash before the last has ended.
    fn hash_in_turn(preimages: &[Self]) -> Vec<Hash> {
        let mut padded = vec![([[0; 64]; 2], 0); preimages.len()];
        for (Self { bytes, length }, (blocks, used)) in preimages.iter().zip(&mut padded) {
            blocks.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
            *used = pad(blocks, usize::from(*length));
        }
        padded.iter().map(|(blocks, used)| compress(&blocks[..*used])).collect()
    }
}

/// Pads by hand, because for inputs this short the streaming hasher's buffering is a large share.
#[inline(always)]
fn sha256(domain: u8, first: &[u8; 32], second: &[u8]) -> Hash {
    let length = 33 + second.len();
    let mut blocks = [[0; 64]; 2];
    let bytes = blocks.as_flattened_mut();
    bytes[0] = domain;
    bytes[1..33].copy_from_slice(first);
    bytes[33..length].copy_from_slice(second);
    let used = pad(&mut blocks, length);
    compress(&blocks[..used])
}

/// Returns how many of the blocks, which are zero after so many bytes, are used.
#[inline(always)]
fn pad(blocks: &mut [[u8; 64]; 2], length: usize) -> usize {
    let used = if length <= MAX_BYTES_IN_ONE_BLOCK { 1 } else { 2 };
    let bytes = blocks.as_flattened_mut();
    bytes[length] = END_MARK;
    bytes[used * 64 - 8..used * 64].copy_from_slice(&(length as u64 * 8).to_be_bytes());
    used
}

#[inline(always)]
fn compress(blocks: &[[u8; 64]]) -> Hash {
    let mut state = INITIAL_STATE;
    compress256(&mut state, blocks);
    let mut hash = [0; 32];
    hash.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
    Hash(hash)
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

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};
    use sha2::{Digest, Sha256};

    use super::*;
    use crate::{Key, Value};

    proptest! {
        #[test]
        fn every_way_gives_sha_256_for_any_number_and_mix_of_lengths(
            leaves in vec((any::<[u8; 32]>(), vec(any::<u8>(), 0..=32)), 0..50),
        ) {
            let library = |(key, value): &([u8; 32], Vec<u8>)| {
                Hash(Sha256::digest([&[LEAF_DOMAIN], &key[..], value].concat()).into())
            };
            let expected: Vec<_> = leaves.iter().map(library).collect();
            let leaf = |(key, value): &(_, Vec<u8>)| Leaf { key: Key(*key), value: Value::new(value).unwrap() };
            let leaves: Vec<_> = leaves.iter().map(leaf).collect();
            let preimages: Vec<_> = leaves.iter().map(Preimage::of_leaf).collect();
            prop_assert_eq!(&Vec::from_iter(leaves.iter().map(Hash::of_leaf)), &expected);
            prop_assert_eq!(&Preimage::hash_in_turn(&preimages), &expected);
            prop_assert_eq!(&Preimage::hash_all(&preimages), &expected);
        }
    }
}
