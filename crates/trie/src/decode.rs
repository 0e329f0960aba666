//! Reading an encoding into nodes that are well formed but not yet hashed.

use crate::codec::{EMPTY, LEAF, STUB, measure, tag};
use crate::waves::{Wave, Waves};
use crate::{Hash, Key, Leaf, MAX_NODES, Malformed, Position, Value, VerifyError};

/// Pushes the fragment at the front of `bytes`, and returns the bytes after it.
pub(crate) fn decode<'a>(
    waves: &mut Waves,
    bytes: &'a [u8],
    position: Position,
    max_nodes: usize,
) -> Result<&'a [u8], VerifyError> {
    let (nodes, leaves) = measure(bytes, max_nodes.min(MAX_NODES))?;
    let (tags, body) = bytes.split_at(nodes.div_ceil(4));
    if leaves > body.len() {
        return Err(VerifyError::Truncated);
    }
    waves.reserve(nodes, leaves);
    let (path, depth) = (position.first_key(), position.depth());
    let partial = path.0.get(depth / 8).map_or(0, |byte| u32::from(*byte) >> (8 - depth % 8));
    let mut decoder = Decoder { tags, next: 0, body, path, waves, error: VerifyError::Truncated };
    decoder.node(depth, partial).map(|_| decoder.body).ok_or(decoder.error)
}

struct Decoder<'a, 'w> {
    tags: &'a [u8],
    next: usize,
    body: &'a [u8],
    /// Right in the whole bytes of the path to the node that is being read.
    path: Key,
    waves: &'w mut Waves,
    /// What a `None` means.
    error: VerifyError,
}

impl Decoder<'_, '_> {
    /// `partial` is the bits of the path after its whole bytes.
    #[inline(always)]
    fn node(&mut self, depth: usize, partial: u32) -> Option<Wave> {
        let tag = tag(self.tags, self.next).ok()?;
        self.next += 1;
        match tag {
            EMPTY => Some(self.waves.push_hash(Hash::EMPTY)),
            STUB => self.stub(),
            LEAF => self.leaf(depth, partial),
            _ => self.branch(depth, partial),
        }
    }

    #[inline(always)]
    fn stub(&mut self) -> Option<Wave> {
        let (hash, rest) = self.body.split_first_chunk()?;
        if Hash(*hash) == Hash::EMPTY {
            return self.malformed(Malformed::EmptyStub);
        }
        self.body = rest;
        Some(self.waves.push_hash(Hash(*hash)))
    }

    fn leaf(&mut self, depth: usize, partial: u32) -> Option<Wave> {
        let (known, mut key) = (depth / 8, self.path);
        key.0[known..].copy_from_slice(self.body.split_off(..32 - known)?);
        if key.0.get(known).is_some_and(|byte| u32::from(*byte) >> (8 - depth % 8) != partial) {
            return self.malformed(Malformed::MisplacedLeaf);
        }
        let length = usize::from(*self.body.split_off_first()?);
        let Some(value) = Value::new(self.body.split_off(..length)?) else {
            return self.malformed(Malformed::LongValue);
        };
        Some(self.waves.push_leaf(Leaf { key, value }))
    }

    /// Recurses at most [`Position::MAX_DEPTH`] deep.
    fn branch(&mut self, depth: usize, partial: u32) -> Option<Wave> {
        if depth == Position::MAX_DEPTH {
            return self.malformed(Malformed::DeepBranch);
        }
        let (left, right) =
            (self.child(depth, partial << 1)?, self.child(depth, partial << 1 | 1)?);
        let wave = self.waves.join(left, right);
        if self.waves.top().is_some_and(|(leaves, stubs)| stubs == 0 && leaves < 2) {
            return self.malformed(Malformed::NeedlessBranch);
        }
        Some(wave)
    }

    #[inline(always)]
    fn child(&mut self, parent_depth: usize, mut partial: u32) -> Option<Wave> {
        if parent_depth % 8 == 7 {
            self.path.0[parent_depth / 8] = std::mem::take(&mut partial) as u8;
        }
        self.node(parent_depth + 1, partial)
    }

    #[cold]
    fn malformed(&mut self, why: Malformed) -> Option<Wave> {
        self.error = VerifyError::Malformed(why);
        None
    }
}
