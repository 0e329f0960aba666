//! All that this crate needs of a network.

use std::fmt::Debug;
use std::time::Duration;

use bytes::Bytes;

/// Requests and replies between nodes. At the far end they go to
/// [`Server::handle`](crate::Server::handle).
///
/// It need not be reliable or authenticated: replies are verified, and every call has a timeout.
pub trait Transport: Send + Sync + 'static {
    /// Names a peer.
    type Peer: Clone + Ord + Debug + Send + Sync + 'static;

    /// The peers to work with, connected or not, each with its round trip if that is known. Read
    /// often. In a large network it should be a random sample of a few dozen: that is what spreads
    /// a herd of joiners.
    fn peers(&self) -> Vec<(Self::Peer, Option<Duration>)>;

    /// A hint that this peer lies or holds too little, and that a stranger would do better.
    fn exchange(&self, _peer: &Self::Peer) {}

    /// One round trip. It should fail rather than take more than `max_reply` bytes, and dropping
    /// the future should stop the reply from using the link.
    fn call(
        &self,
        peer: &Self::Peer,
        lane: Lane,
        request: Bytes,
        max_reply: usize,
    ) -> impl Future<Output = Result<Bytes, Unreachable>> + Send;
}

/// A reply on one lane must never wait behind a reply on the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Witnesses, queries and probes.
    Urgent,
    /// The fill.
    Bulk,
}

/// No reply came, and none will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the peer cannot be reached")]
pub struct Unreachable;
