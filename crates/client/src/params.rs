//! The constants that tune the clients.

/// A few times the largest block in JSON. A hostile node can make a client hold no more.
pub(crate) const MAX_REPLY_BYTES: usize = 32 << 20;
