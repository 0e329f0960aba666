//! The bytes of requests and replies, as `docs/sync.md` gives them.
//!
//! Decoding is bounded and never panics. It makes nothing trusted: a reply's data stays bytes
//! until it is checked against a hash that the asker held before it asked.

mod digest;
mod parts;
mod reply;
mod request;
#[cfg(test)]
mod tests;

use bytes::{Buf, TryGetError};
use kestrel_store::Version;
use kestrel_trie::Hash;

pub use digest::Digest;
pub use parts::{Fingerprints, Parts, decode_differences};
pub use reply::{Body, Demand, HeldMap, Refusal, Reply, decode_leaves, encode_leaves};
pub use request::{Asked, Extent, Request, Shape, end_of, top_of};

/// The first byte of every message.
pub const VERSION: u8 = 1;
/// The most keys, or node ids, in one request.
pub const MAX_KEYS: usize = 4096;
/// The most levels of a subtree's top in one reply.
pub const MAX_LEVELS: usize = 12;
/// The most leaves in one chunk of the fill.
pub const MAX_LEAVES: usize = 16_384;
/// No honest request is longer.
pub const MAX_REQUEST_BYTES: usize = 512 << 10;
/// No honest reply is longer.
pub const MAX_REPLY_BYTES: usize = 8 << 20;
/// Stands in a reply for a piece that the server lacks. As a fragment it is the empty subtree,
/// which nobody needs to ask for.
pub const NOT_HELD: u8 = 0;

/// The version of the state that a request is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Target {
    /// Lets a server that does not know the root tell "too old" from "not yet".
    pub height: u64,
    /// Its root hash.
    pub root: Hash,
}

impl Target {
    /// Names this version.
    pub fn of(version: &Version) -> Self {
        Self { height: version.height(), root: version.root() }
    }
}

/// What a request is for, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// A vote waits for it.
    Witness,
    /// A client waits for it.
    Query,
    /// Nobody waits for it.
    Fill,
}

impl Purpose {
    /// Its own of three things that are in the same order.
    pub(crate) fn pick<T>(self, [witness, query, fill]: [T; 3]) -> T {
        match self {
            Self::Witness => witness,
            Self::Query => query,
            Self::Fill => fill,
        }
    }
}

/// Why bytes are not a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// The peer speaks another version of the protocol.
    #[error("the message has version {0}, and this node speaks {VERSION}")]
    Version(u8),
    /// They stop short.
    #[error("the message is cut short")]
    Truncated,
    /// No message encodes to them.
    #[error("the message is malformed: {0}")]
    Malformed(&'static str),
}

impl From<TryGetError> for WireError {
    fn from(_: TryGetError) -> Self {
        Self::Truncated
    }
}

fn check_version(bytes: &mut impl Buf) -> Result<(), WireError> {
    match bytes.try_get_u8()? {
        VERSION => Ok(()),
        other => Err(WireError::Version(other)),
    }
}

fn check_end(bytes: &impl Buf) -> Result<(), WireError> {
    if bytes.has_remaining() { Err(WireError::Malformed("bytes follow its end")) } else { Ok(()) }
}

/// Reads `length` bytes, at most 32, and pads them with zeros.
fn get_padded(bytes: &mut impl Buf, length: usize) -> Result<[u8; 32], WireError> {
    let mut out = [0; 32];
    bytes.try_copy_to_slice(out.get_mut(..length).ok_or(WireError::Malformed("over 32 bytes"))?)?;
    Ok(out)
}
