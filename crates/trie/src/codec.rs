//! The one encoding of a fragment.
//!
//! First comes the shape: a two-bit tag for each node in pre-order, four to a byte from the high
//! bits down, padded with zeros. Then, in the same order, each stub's hash and each leaf. Branch
//! hashes are never sent, so nothing can be believed without being recomputed.
//!
//! The encoding delimits itself and has no slack: a fragment has exactly one.

use crate::{Fragment, Leaf, Node, View};

/// The most nodes that [`Fragment::verify`] takes: twice the witness of 40,000 keys among billions.
pub const MAX_NODES: usize = 1 << 22;

pub(crate) const EMPTY: u8 = 0;
pub(crate) const LEAF: u8 = 1;
pub(crate) const STUB: u8 = 2;
pub(crate) const BRANCH: u8 = 3;

/// Why bytes are not the fragment that was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// They stop short.
    #[error("the fragment is cut short")]
    Truncated,
    /// They go on after the fragment's end.
    #[error("bytes follow the fragment")]
    TrailingBytes,
    /// There are more nodes than the caller allows.
    #[error("the fragment has too many nodes")]
    TooLarge,
    /// No trie encodes to them.
    #[error("the fragment is malformed: {0}")]
    Malformed(&'static str),
    /// They are a fragment of something else.
    #[error("the fragment does not hash to the trusted hash")]
    WrongHash,
}

impl Fragment {
    /// Its bytes. The position is not among them: whoever verifies them knows it.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.encode_into(&mut out);
        out
    }

    /// Appends its bytes.
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        self.root().encode_into(self.position.depth(), out);
    }
}

impl Node<'_> {
    /// Appends the bytes of the fragment that hangs from this node, which is at `depth`.
    pub fn encode_into(&self, depth: usize, out: &mut Vec<u8>) {
        let (start, tag_bytes) = (out.len(), self.node_count().div_ceil(4));
        out.reserve(tag_bytes + 32 * self.stub_count() + 40 * self.leaves().len());
        out.resize(start + tag_bytes, 0);
        encode(*self, depth, &mut (4 * start), out);
    }
}

/// `next` counts tags from the start of `out`.
fn encode(node: Node<'_>, depth: usize, next: &mut usize, out: &mut Vec<u8>) {
    let index = *next;
    *next += 1;
    let tag = match node.view() {
        View::Empty => EMPTY,
        View::Stub => {
            out.extend_from_slice(&node.hash().0);
            STUB
        }
        View::Leaf(leaf) => {
            encode_leaf(leaf, depth, out);
            LEAF
        }
        View::Branch(left, right) => {
            encode(left, depth + 1, next, out);
            encode(right, depth + 1, next, out);
            BRANCH
        }
    };
    out[index / 4] |= tag << shift(index);
}

#[inline]
pub(crate) fn encode_leaf(Leaf { key, value }: &Leaf, depth: usize, out: &mut Vec<u8>) {
    // The whole bytes of the path are known from the position.
    out.extend_from_slice(&key.0[depth / 8..]);
    out.push(value.as_bytes().len() as u8);
    out.extend_from_slice(value.as_bytes());
}

#[inline]
pub(crate) fn shift(index: usize) -> usize {
    6 - 2 * (index % 4)
}

#[inline]
pub(crate) fn tag(tags: &[u8], index: usize) -> Result<u8, VerifyError> {
    Ok(tags.get(index / 4).ok_or(VerifyError::Truncated)? >> shift(index) & 3)
}

/// Reads the shape alone, and counts its nodes and leaves.
pub(crate) fn measure(bytes: &[u8], max_nodes: usize) -> Result<(usize, usize), VerifyError> {
    let (mut nodes, mut leaves, mut awaited) = (0, 0, 1);
    while awaited > 0 {
        if nodes == max_nodes {
            return Err(VerifyError::TooLarge);
        }
        let tag = tag(bytes, nodes)?;
        nodes += 1;
        leaves += usize::from(tag == LEAF);
        awaited = awaited + 2 * usize::from(tag == BRANCH) - 1;
    }
    for padding in nodes..nodes.next_multiple_of(4) {
        if tag(bytes, padding)? != 0 {
            return Err(VerifyError::Malformed("the shape's padding is not zero"));
        }
    }
    Ok((nodes, leaves))
}
