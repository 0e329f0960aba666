//! All that this crate needs of a network.

use std::fmt::Debug;
use std::time::Duration;

use bytes::Bytes;
use kestrel_limit::Flow;
pub use kestrel_limit::Lane;

/// Requests and replies between nodes. At the far end they go to
/// [`Server::handle`](crate::Server::handle).
///
/// It need not be reliable or authenticated: replies are verified, and every call has a timeout.
pub trait Transport: Send + Sync + 'static {
    /// Names a peer.
    type Peer: Clone + Ord + Debug + Send + Sync + 'static;

    /// The peers to work with, connected or not. Read often. In a large network it should be a
    /// random sample of a few dozen: that is what spreads a herd of joiners.
    fn peers(&self) -> Vec<Contact<Self::Peer>>;

    /// One of those that is known to have the witness that is wanted now, however little else.
    fn upstream(&self) -> Option<Self::Peer> {
        None
    }

    /// What the transport tells of the bytes that arrive from this peer on this lane. Without that,
    /// a link under 100 Mbit/s is taken for slow peers, and much is fetched twice.
    fn flow(&self, _peer: &Self::Peer, _lane: Lane) -> Flow {
        Flow::default()
    }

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

/// A peer to work with.
#[derive(Clone, Debug)]
pub struct Contact<P> {
    /// Its name.
    pub peer: P,
    /// If that is known.
    pub round_trip: Option<Duration>,
    /// It has better things to do than this node's fill, and is asked when others will not do.
    pub spared: bool,
}

impl<P> Contact<P> {
    /// A peer of which nothing more is known.
    pub fn new(peer: P) -> Self {
        Self { peer, round_trip: None, spared: false }
    }
}

/// No reply came, and none will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the peer cannot be reached")]
pub struct Unreachable;
