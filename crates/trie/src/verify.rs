//! Turning bytes back into a fragment.

use crate::{Fragment, MAX_NODES, NodeId, PathsVerifier, VerifyError};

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
        let (mut verifier, mut rest) = (PathsVerifier::default(), *bytes);
        verifier.read(&mut rest, trusted, max_nodes)?;
        let revealed = verifier.finish()?.fragments().pop();
        *bytes = rest;
        Ok(revealed.unwrap_or_else(|| Self::stub(trusted)))
    }
}
