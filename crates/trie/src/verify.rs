//! The one check that turns bytes back into nodes: hash them, and compare with a trusted hash.

use crate::decode::decode;
use crate::waves::Waves;
use crate::{Fragment, MAX_NODES, NodeId, VerifyError};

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
