//! The one check that turns bytes back into nodes: hash them, and compare with a trusted hash.

use crate::decode::decode;
use crate::params::MAX_WAITING_BRANCHES;
use crate::waves::Waves;
use crate::{Builder, Fragment, MAX_NODES, Node, NodeId, Position, VerifyError};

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

/// [`Fragment::verify_next`] for many short paths, which are hashed side by side in half of the time.
pub struct PathVerifier {
    waves: Waves,
    /// What each fragment in `waves` should be, and after how many nodes and leaves it ends.
    waiting: Vec<(NodeId, (usize, usize))>,
    verified: Vec<Fragment>,
}

impl Default for PathVerifier {
    fn default() -> Self {
        Self { waves: Waves::new(Position::ROOT, 0, 0), waiting: Vec::new(), verified: Vec::new() }
    }
}

impl PathVerifier {
    /// Reads the fragment at the front of `bytes`. A wrong hash may show only in a later call.
    pub fn read(
        mut self,
        bytes: &mut &[u8],
        trusted: NodeId,
        max_nodes: usize,
    ) -> Result<Self, VerifyError> {
        *bytes = decode(&mut self.waves, bytes, trusted.position, max_nodes)?;
        self.waiting.push((trusted, self.waves.size()));
        if self.waves.size().0 < MAX_WAITING_BRANCHES {
            return Ok(self);
        }
        Ok(Self { verified: self.finish()?, ..Self::default() })
    }

    /// All that was read, in order, if each hashes to what was trusted.
    pub fn finish(mut self) -> Result<Vec<Fragment>, VerifyError> {
        let (all, mut start) = (self.waves.finish(), (0, 0));
        for (trusted, end) in self.waiting {
            let (slots, leaves) = (&all.slots[start.0..end.0], &all.leaves[start.1..end.1]);
            let mut builder = Builder::with_capacity(trusted.position, slots.len(), leaves.len());
            builder.push(Node { slots, sides: None, leaves });
            let fragment = Some(builder.finish()).filter(|it| it.hash() == trusted.hash);
            self.verified.push(fragment.ok_or(VerifyError::WrongHash)?);
            start = end;
        }
        Ok(self.verified)
    }
}
