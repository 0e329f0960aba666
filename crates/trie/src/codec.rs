//! The one encoding of a fragment, and the one check that turns bytes back into one.
//!
//! First comes the shape: a two-bit tag for each node in pre-order, four to a byte from the high
//! bits down, padded with zeros. Then, in the same order, each stub's hash and each leaf. Branch
//! hashes are never sent, so nothing can be believed without being recomputed.
//!
//! The encoding delimits itself and has no slack: a fragment has exactly one.

use crate::{Builder, Fragment, Hash, Key, Leaf, Node, NodeId, Position, Side, Value, View};

/// The most nodes that [`Fragment::verify`] takes: twice the witness of 40,000 keys among billions.
pub const MAX_NODES: usize = 1 << 22;

const EMPTY: u8 = 0;
const LEAF: u8 = 1;
const STUB: u8 = 2;
const BRANCH: u8 = 3;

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

    /// Decodes exactly one fragment, and accepts it only if it hashes to `trusted`.
    pub fn verify(mut bytes: &[u8], trusted: NodeId) -> Result<Self, VerifyError> {
        let fragment = Self::verify_next(&mut bytes, trusted, MAX_NODES)?;
        if bytes.is_empty() { Ok(fragment) } else { Err(VerifyError::TrailingBytes) }
    }

    /// The same for the fragment at the front of `bytes`, which move past it.
    ///
    /// One byte can ask for two hashes, so a caller that knows how much it asked for should say so
    /// in `max_nodes`. That is checked before anything is hashed or allocated.
    pub fn verify_next(
        bytes: &mut &[u8],
        trusted: NodeId,
        max_nodes: usize,
    ) -> Result<Self, VerifyError> {
        let (nodes, leaves) = measure(bytes, max_nodes.min(MAX_NODES))?;
        let (tags, body) = bytes.split_at(nodes.div_ceil(4));
        if leaves > body.len() {
            return Err(VerifyError::Truncated);
        }
        let builder = Builder::with_capacity(trusted.position, nodes, leaves);
        let mut decoder = Decoder { tags, next: 0, body, builder };
        decoder.node(trusted.position)?;
        let fragment = decoder.builder.finish();
        if fragment.hash() != trusted.hash {
            return Err(VerifyError::WrongHash);
        }
        *bytes = decoder.body;
        Ok(fragment)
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
        View::Leaf(Leaf { key, value }) => {
            // The whole bytes of the path are known from the position.
            out.extend_from_slice(&key.0[depth / 8..]);
            out.push(value.as_bytes().len() as u8);
            out.extend_from_slice(value.as_bytes());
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

fn shift(index: usize) -> usize {
    6 - 2 * (index % 4)
}

fn tag(tags: &[u8], index: usize) -> Result<u8, VerifyError> {
    Ok(tags.get(index / 4).ok_or(VerifyError::Truncated)? >> shift(index) & 3)
}

/// Reads the shape alone, and counts its nodes and leaves.
fn measure(bytes: &[u8], max_nodes: usize) -> Result<(usize, usize), VerifyError> {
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

struct Decoder<'a> {
    tags: &'a [u8],
    next: usize,
    body: &'a [u8],
    builder: Builder,
}

impl<'a> Decoder<'a> {
    /// Recurses at most [`Position::MAX_DEPTH`] deep.
    fn node(&mut self, position: Position) -> Result<(), VerifyError> {
        let tag = tag(self.tags, self.next)?;
        self.next += 1;
        match tag {
            EMPTY => self.builder.push_hash(Hash::EMPTY),
            STUB => self.stub()?,
            LEAF => self.leaf(position)?,
            _ => self.branch(position)?,
        }
        Ok(())
    }

    fn stub(&mut self) -> Result<(), VerifyError> {
        let mut hash = Hash::EMPTY;
        hash.0.copy_from_slice(self.take(32)?);
        if hash == Hash::EMPTY {
            return Err(VerifyError::Malformed("a stub stands for an empty subtree"));
        }
        self.builder.push_hash(hash);
        Ok(())
    }

    fn leaf(&mut self, position: Position) -> Result<(), VerifyError> {
        let known = position.depth() / 8;
        let mut key: Key = position.first_key();
        key.0[known..].copy_from_slice(self.take(32 - known)?);
        if !position.covers(&key) {
            return Err(VerifyError::Malformed("a leaf is off its key's path"));
        }
        let length = usize::from(self.take(1)?[0]);
        let value =
            Value::new(self.take(length)?).ok_or(VerifyError::Malformed("a value is too long"))?;
        self.builder.push_leaf(Leaf { key, value });
        Ok(())
    }

    fn branch(&mut self, position: Position) -> Result<(), VerifyError> {
        if position.depth() == Position::MAX_DEPTH {
            return Err(VerifyError::Malformed("a branch is deeper than keys are long"));
        }
        self.node(position.child(Side::Left))?;
        self.node(position.child(Side::Right))?;
        let (left, right) = self.builder.top_two();
        if left.stubs + right.stubs == 0 && left.leaves + right.leaves < 2 {
            return Err(VerifyError::Malformed("a branch has fewer than two leaves"));
        }
        self.builder.join();
        Ok(())
    }

    fn take(&mut self, length: usize) -> Result<&'a [u8], VerifyError> {
        self.body.split_off(..length).ok_or(VerifyError::Truncated)
    }
}
