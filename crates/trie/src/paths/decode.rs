//! Turning a peer's bytes into paths: hash them, and compare with trusted hashes.

use super::part::Part;
use super::{LoosePaths, PathsBuilder};
use crate::codec::{BRANCH, EMPTY, LEAF, measure, tag};
use crate::pairs::{Slot, hash_in};
use crate::params::PAIRS_A_PART;
use crate::{Hash, Leaf, MAX_NODES, Malformed, NodeId, Position, Side, Value, VerifyError};

/// Verifies the encodings of many fragments, side by side, and keeps them as paths.
pub struct PathsVerifier {
    builder: PathsBuilder,
    /// Where the hash of each tree in the builder will be, and what it should be.
    waiting: Vec<(Slot, Hash)>,
    last: Option<Position>,
    /// Whether the builder's trees come after those of the last part.
    follows: bool,
    verified: Vec<Part>,
    error: Option<VerifyError>,
}

impl Default for PathsVerifier {
    fn default() -> Self {
        let (waiting, last, follows, verified, error) = Default::default();
        Self { builder: PathsBuilder::without_tree(), waiting, last, follows, verified, error }
    }
}

impl PathsVerifier {
    /// Reads the fragment at the front of `bytes`, which move past it. A wrong hash may show only in a
    /// later call. After an error, all calls fail.
    ///
    /// One byte can ask for two hashes, so say in `max_nodes` how much was asked for. That is checked
    /// before anything is hashed or allocated.
    pub fn read(
        &mut self,
        bytes: &mut &[u8],
        trusted: NodeId,
        max_nodes: usize,
    ) -> Result<(), VerifyError> {
        let slot = self.read_tree(bytes, trusted.position, max_nodes)?;
        self.waiting.push((slot, trusted.hash));
        Ok(())
    }

    /// The same for a fragment that may be of another version, or of none. It is kept whatever it hashes to,
    /// since loose paths count only below a node that names their hash.
    pub fn read_any(
        &mut self,
        bytes: &mut &[u8],
        position: Position,
        max_nodes: usize,
    ) -> Result<(), VerifyError> {
        self.read_tree(bytes, position, max_nodes).map(drop)
    }

    /// All that was read, if each fragment hashes to what was trusted.
    pub fn finish(mut self) -> Result<LoosePaths, VerifyError> {
        self.error.map_or_else(|| self.end_part(), Err)?;
        Ok(LoosePaths::of(self.verified))
    }

    /// Returns where its hash will be.
    fn read_tree(
        &mut self,
        bytes: &mut &[u8],
        position: Position,
        max_nodes: usize,
    ) -> Result<Slot, VerifyError> {
        let read = self.error.map_or_else(|| self.try_read(bytes, position, max_nodes), Err);
        read.inspect_err(|error| self.error = Some(*error))
    }

    fn try_read(
        &mut self,
        bytes: &mut &[u8],
        position: Position,
        max_nodes: usize,
    ) -> Result<Slot, VerifyError> {
        let (nodes, _) = measure(bytes, max_nodes.min(MAX_NODES))?;
        let follows = self.last.is_none_or(|last| last.is_before(&position));
        if !follows || self.builder.writer.pairs.len() >= PAIRS_A_PART {
            let is_empty = self.builder.writer.records.is_empty();
            self.end_part()?;
            self.follows = follows && (self.follows || !is_empty);
        }
        self.last = Some(position);
        let slot = self.builder.begin_tree(position);
        let (tags, mut body) = bytes.split_at(nodes.div_ceil(4));
        decode(&mut self.builder, tags, &mut body)?;
        *bytes = body;
        Ok(slot)
    }

    fn end_part(&mut self) -> Result<(), VerifyError> {
        let writer = &mut self.builder.writer;
        writer.hash();
        if self.waiting.drain(..).any(|(slot, hash)| *hash_in(&writer.pairs, slot) != hash) {
            return Err(VerifyError::WrongHash);
        }
        self.verified.push(writer.take(self.follows));
        Ok(())
    }
}

fn decode(builder: &mut PathsBuilder, tags: &[u8], body: &mut &[u8]) -> Result<(), VerifyError> {
    let malformed = |why| Err(VerifyError::Malformed(why));
    let mut next = 0;
    while !builder.is_done() {
        let own = tag(tags, next)?;
        next += 1;
        match own {
            BRANCH if builder.depth() == Position::MAX_DEPTH => {
                return malformed(Malformed::DeepBranch);
            }
            BRANCH => match (tag(tags, next)?, tag(tags, next + 1)?) {
                (EMPTY, EMPTY | LEAF) | (LEAF, EMPTY) => {
                    return malformed(Malformed::NeedlessBranch);
                }
                (BRANCH | LEAF, _) => builder.push_branch(),
                (left, _) => {
                    builder.push_turn(Side::Right, &bare(left, body)?);
                    next += 1;
                }
            },
            LEAF => builder.push_leaf(&leaf(builder.position(), body)?),
            _ => builder.push_hash(&bare(own, body)?),
        }
    }
    Ok(())
}

#[inline(always)]
fn bare(tag: u8, body: &mut &[u8]) -> Result<Hash, VerifyError> {
    if tag == EMPTY {
        return Ok(Hash::EMPTY);
    }
    let (hash, rest) = body.split_first_chunk().ok_or(VerifyError::Truncated)?;
    *body = rest;
    let stub = Some(Hash(*hash)).filter(|it| *it != Hash::EMPTY);
    stub.ok_or(VerifyError::Malformed(Malformed::EmptyStub))
}

fn leaf(position: Position, body: &mut &[u8]) -> Result<Leaf, VerifyError> {
    let (known, mut key) = (position.depth() / 8, position.first_key());
    let mut take = |count: usize| body.split_off(..count).ok_or(VerifyError::Truncated);
    key.0[known..].copy_from_slice(take(32 - known)?);
    if !position.covers(&key) {
        return Err(VerifyError::Malformed(Malformed::MisplacedLeaf));
    }
    let length = take(1)?[0];
    let value = Value::new(take(length.into())?);
    Ok(Leaf { key, value: value.ok_or(VerifyError::Malformed(Malformed::LongValue))? })
}
