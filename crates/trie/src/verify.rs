//! The one check that turns bytes back into nodes: hash them, and compare with a trusted hash.

use std::ops::Range;

use crate::decode::decode;
use crate::waves::Waves;
use crate::{Builder, Fragment, Fringe, MAX_NODES, Node, NodeId, Position, VerifyError};

impl Fragment {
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
        let mut waves = Waves::new(trusted.position, 0, 0);
        let rest = decode(&mut waves, bytes, trusted.position, max_nodes)?;
        let fragment = waves.finish().finish();
        if fragment.hash() != trusted.hash {
            return Err(VerifyError::WrongHash);
        }
        *bytes = rest;
        Ok(fragment)
    }
}

/// Verifies many small fragments at once. Hashing them side by side takes less than half as long.
pub struct Verifier {
    waves: Waves,
    trees: Vec<Tree>,
}

/// What a [`Verifier`] read, by the order in which it was read.
pub struct Forest {
    nodes: Builder,
    trees: Vec<Tree>,
}

struct Tree {
    trusted: NodeId,
    slots: Range<usize>,
    leaves: Range<usize>,
}

impl Verifier {
    /// With room for about so many leaves.
    pub fn with_capacity(leaves: usize) -> Self {
        Self { waves: Waves::new(Position::ROOT, 3 * leaves, leaves), trees: Vec::new() }
    }

    /// Like [`Fragment::from_fringe`], except that the hashing is done later, and the [`Forest`]
    /// compares the result with `trusted`. Returns the fragment's number there.
    pub fn read(&mut self, fringe: Fringe<'_>, trusted: NodeId) -> Option<usize> {
        if !fringe.is_valid_at(trusted.position) {
            return None;
        }
        let start = self.waves.size();
        self.waves.push_fringe(fringe, trusted.position);
        let end = self.waves.size();
        self.trees.push(Tree { trusted, slots: start.0..end.0, leaves: start.1..end.1 });
        Some(self.trees.len() - 1)
    }

    /// Hashes all that was read.
    pub fn finish(self) -> Forest {
        Forest { nodes: self.waves.finish(), trees: self.trees }
    }
}

impl Forest {
    /// The top of a fragment. `None` unless it hashes to what was trusted.
    #[inline]
    pub fn node(&self, number: usize) -> Option<Node<'_>> {
        let Tree { trusted, slots, leaves } = self.trees.get(number)?;
        let (slots, leaves) =
            (&self.nodes.slots[slots.clone()], &self.nodes.leaves[leaves.clone()]);
        Some(Node { slots, leaves }).filter(|node| node.hash() == trusted.hash)
    }
}
