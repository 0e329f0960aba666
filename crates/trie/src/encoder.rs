//! Making an encoding straight from leaves and hashes, with no hashing.
//!
//! The result is only bytes, and nothing vouches for it. If its inputs were damaged, it fails to
//! verify.

use crate::codec::{BRANCH, EMPTY, LEAF, STUB, shift};
use crate::leaf::split;
use crate::{Hash, Leaf};

/// An encoding in the making. Nodes are pushed in pre-order: a branch, and then its two sides.
#[derive(Default)]
pub struct Encoder {
    tags: Vec<u8>,
    body: Vec<u8>,
    nodes: usize,
}

impl Encoder {
    /// Pushes a branch, whose sides come next.
    pub fn push_branch(&mut self) {
        self.tag(BRANCH);
    }

    /// Pushes a stub, or the empty subtree for [`Hash::EMPTY`].
    pub fn push_hash(&mut self, hash: Hash) {
        if hash == Hash::EMPTY {
            return self.tag(EMPTY);
        }
        self.tag(STUB);
        self.body.extend_from_slice(&hash.0);
    }

    /// Pushes the whole subtree at `depth` that holds these sorted, distinct leaves.
    pub fn push_leaves(&mut self, leaves: &[Leaf], depth: usize) {
        match leaves {
            [] => self.tag(EMPTY),
            [Leaf { key, value }] => {
                self.tag(LEAF);
                self.body.extend_from_slice(&key.0[depth / 8..]);
                self.body.push(value.as_bytes().len() as u8);
                self.body.extend_from_slice(value.as_bytes());
            }
            _ => {
                self.tag(BRANCH);
                let (left, right) = split(leaves, depth);
                self.push_leaves(left, depth + 1);
                self.push_leaves(right, depth + 1);
            }
        }
    }

    /// The encoding.
    pub fn finish(self) -> Vec<u8> {
        [self.tags, self.body].concat()
    }

    #[inline]
    fn tag(&mut self, tag: u8) {
        match self.tags.get_mut(self.nodes / 4) {
            Some(open) => *open |= tag << shift(self.nodes),
            None => self.tags.push(tag << shift(0)),
        }
        self.nodes += 1;
    }
}
