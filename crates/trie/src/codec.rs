//! The one encoding of a fragment.
//!
//! First comes the shape: a two-bit tag for each node in pre-order, four to a byte from the high
//! bits down, padded with zeros. Then, in the same order, each stub's hash and each leaf, less
//! the whole bytes of its key that its position gives. Branch hashes are never sent, so nothing can
//! be believed without being recomputed.
//!
//! The encoding delimits itself and has no slack: a fragment has exactly one.

use std::hint::select_unpredictable;

use crate::{Fragment, Leaf, Node, Position, Value};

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
    Malformed(Malformed),
    /// They are a fragment of something else.
    #[error("the fragment does not hash to the trusted hash")]
    WrongHash,
}

/// Why no trie encodes to some bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Malformed {
    #[error("the shape's padding is not zero")]
    Padding,
    #[error("a stub stands for an empty subtree")]
    EmptyStub,
    #[error("a leaf is off its key's path")]
    MisplacedLeaf,
    #[error("a value is too long")]
    LongValue,
    #[error("a branch is deeper than keys are long")]
    DeepBranch,
    #[error("a branch has fewer than two leaves")]
    NeedlessBranch,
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
        // Reverse post-order meets each parent before its children, so a stack of levels stands in
        // for recursion. The body is written from its end back, and moved to the front at last.
        // Arithmetic replaces most tests of a node's kind, which the processor cannot predict.
        let (start, tag_bytes) = (out.len(), self.node_count().div_ceil(4));
        let most = 32 + 32 * self.stub_count() + (33 + Value::MAX_LEN) * self.leaves.len();
        out.resize(start + tag_bytes + most, 0);
        let (tags, body) = out[start..].split_at_mut(tag_bytes);
        let (mut end, mut leaves) = (most, self.leaves.iter().rev());
        let (mut levels, mut top) = ([0; Position::MAX_DEPTH + 4], 1);
        let mut index = self.node_count();
        self.slots.iter().rev().for_each(|slot| {
            index -= 1;
            let (level, is_branch) = (levels[top], slot.nodes > 1);
            levels[top..top + 2].fill(level + 1u16);
            top = top + 2 * usize::from(is_branch) - 1;

            let fringe = (slot.stubs as u8).wrapping_mul(STUB) | slot.leaves as u8;
            let tag = select_unpredictable(is_branch, BRANCH, fringe);
            // In pre-order a node comes after its ancestors and all that lies to its left.
            let before = index + 1 - slot.nodes as usize + usize::from(level);
            tags[before / 4] |= tag << shift(before);

            // Every hash is written, but `end` moves only for a stub. The next node covers the
            // rest.
            body[end - 32..end].copy_from_slice(&slot.hash.0);
            end -= 32 * usize::from(tag == STUB);
            if tag == LEAF
                && let Some(Leaf { key, value }) = leaves.next()
            {
                let value = value.as_bytes();
                body[end - value.len()..end].copy_from_slice(value);
                end -= value.len() + 1;
                body[end] = value.len() as u8;
                body[end - 32..end].copy_from_slice(&key.0);
                end -= 32 - (depth + usize::from(level)) / 8;
            }
        });
        body.copy_within(end.., 0);
        out.truncate(out.len() - end);
    }
}

/// How far up its byte the tag of the node with this index in pre-order sits.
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
            return Err(VerifyError::Malformed(Malformed::Padding));
        }
    }
    Ok((nodes, leaves))
}
