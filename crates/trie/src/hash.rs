//! How nodes are hashed. `docs/protocol.md` gives the same rules with test vectors.

#[cfg(target_arch = "x86_64")]
mod avx512;

use std::fmt;

use sha2::block_api::compress256;

use crate::Leaf;

/// So many nodes are hashed at once.
pub(crate) const LANES: usize = 16;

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
        Preimage::of_leaf(leaf).hash()
    }

    /// SHA-256 of `0x01` and the two children's hashes.
    pub fn of_branch(left: &Self, right: &Self) -> Self {
        Preimage::of_branch(left, right).hash()
    }

    /// [`Hash::of_branch`] for each pair, in a third of the time if there are dozens.
    pub fn of_branches<'a>(pairs: impl Iterator<Item = [&'a Self; 2]>) -> Vec<Self> {
        let (pairs, mut hashes) = (Vec::from_iter(pairs), Vec::new());
        for group in pairs.chunks(LANES) {
            let preimage = |[left, right]: &[&'a Self; 2]| Preimage::of_branch(left, right);
            hashes.extend_from_slice(&side_by_side(group, preimage)[..group.len()]);
        }
        hashes
    }
}

/// What a node's hash is taken of: the domain, all of `first`, and so many bytes of `second`.
#[derive(Clone, Copy)]
pub(crate) struct Preimage<'a> {
    domain: u8,
    first: &'a [u8; 32],
    /// Zero beyond the bytes that are used.
    second: &'a [u8; 32],
    used: u8,
}

impl<'a> Preimage<'a> {
    #[inline]
    pub fn of_leaf(Leaf { key, value }: &'a Leaf) -> Self {
        let (second, used) = value.padded();
        Self { domain: LEAF_DOMAIN, first: &key.0, second, used }
    }

    #[inline]
    pub fn of_branch(left: &'a Hash, right: &'a Hash) -> Self {
        Self { domain: BRANCH_DOMAIN, first: &left.0, second: &right.0, used: 32 }
    }

    fn hash(self) -> Hash {
        let mut blocks = [[0; 64]; 2];
        let used = self.write(&mut blocks);
        compress(&blocks[..used])
    }

    /// Pads by hand, because for inputs this short the streaming hasher's buffering is a large share.
    #[inline(always)]
    fn write(self, blocks: &mut [[u8; 64]; 2]) -> usize {
        let bytes = blocks.as_flattened_mut();
        bytes[0] = self.domain;
        bytes[1..33].copy_from_slice(self.first);
        bytes[33..65].copy_from_slice(self.second);
        pad(blocks, 33 + usize::from(self.used))
    }
}

/// The hashes of a `group` of 1 to [`LANES`] nodes, at the start of the result.
#[inline]
pub(crate) fn side_by_side<'g, 'a, T>(
    group: &'g [T],
    preimage: impl Fn(&'g T) -> Preimage<'a>,
) -> [Hash; LANES] {
    #[cfg(target_arch = "x86_64")]
    if group.len() >= crate::params::MIN_HASHES_AT_ONCE
        && let Some(kernel) = avx512::Avx512::detect()
    {
        return kernel.hash(|lane| preimage(&group[lane.min(group.len() - 1)]));
    }
    in_turn(group, preimage)
}

/// Pads a few before hashing any. Reading a block right after writing it stalls the processor,
/// which can otherwise start each hash before the last has ended.
fn in_turn<'g, 'a, T>(group: &'g [T], preimage: impl Fn(&'g T) -> Preimage<'a>) -> [Hash; LANES] {
    const FEW: usize = 4;
    let mut hashes = [Hash::EMPTY; LANES];
    for (few, hashes) in group.chunks(FEW).zip(hashes.chunks_mut(FEW)) {
        let mut padded = [([[0; 64]; 2], 0); FEW];
        for (node, (blocks, used)) in few.iter().zip(&mut padded) {
            *used = preimage(node).write(blocks);
        }
        for (hash, (blocks, used)) in hashes.iter_mut().zip(&padded[..few.len()]) {
            *hash = compress(&blocks[..*used]);
        }
    }
    hashes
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
            prop_assert_eq!(&Vec::from_iter(leaves.iter().map(Hash::of_leaf)), &expected);
            for (group, expected) in leaves.chunks(LANES).zip(expected.chunks(LANES)) {
                prop_assert_eq!(&in_turn(group, Preimage::of_leaf)[..group.len()], expected);
                prop_assert_eq!(&side_by_side(group, Preimage::of_leaf)[..group.len()], expected);
            }
        }
    }
}
