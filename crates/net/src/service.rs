//! What the two ends of a call see.

use std::net::IpAddr;

use bytes::Bytes;
use futures::future::BoxFuture;
pub use kestrel_limit::Lane;

use crate::Origin;

/// Names a service and bounds its messages. Both ends use the same constant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServiceId {
    pub(crate) name: &'static str,
    pub(crate) max_request: usize,
    pub(crate) max_reply: usize,
    /// In the units of the state port's rate limit.
    pub(crate) cost: u32,
    pub(crate) tells_nothing: bool,
}

impl ServiceId {
    /// No request may be larger.
    pub const MAX_REQUEST: usize = 4 << 20;
    /// No reply may be larger.
    pub const MAX_REPLY: usize = 32 << 20;

    /// A service with the largest limits. The name is a lower-case word, unique in the node.
    pub const fn new(name: &'static str) -> Self {
        Self {
            name,
            max_request: Self::MAX_REQUEST,
            max_reply: Self::MAX_REPLY,
            cost: 0,
            tells_nothing: false,
        }
    }

    /// Says that a call takes about so many microseconds beyond a trivial one, and that the service
    /// has no budget of its own for them. They are counted against the state port's rate limit.
    pub const fn cost_us(self, microseconds: u32) -> Self {
        Self { cost: microseconds.div_ceil(50), ..self }
    }

    /// Says that a request holds no secret. A private node may then send it to an address from its config
    /// or its validator set whatever key answers there, which is how it learns of newer sets.
    pub const fn tells_nothing(self) -> Self {
        Self { tells_nothing: true, ..self }
    }

    /// Lowers the size of the largest request.
    pub const fn max_request(self, bytes: usize) -> Self {
        assert!(bytes <= Self::MAX_REQUEST);
        Self { max_request: bytes, ..self }
    }

    /// Lowers the size of the largest reply that a caller takes. May differ from call to call.
    pub const fn max_reply(self, bytes: usize) -> Self {
        assert!(bytes <= Self::MAX_REPLY);
        Self { max_reply: bytes, ..self }
    }
}

/// Who is calling, for sharing a budget fairly. The same on both lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller {
    /// Where the connection comes from. Many honest nodes may share one, and a hostile one may have
    /// a whole [`address_block`](crate::address_block).
    pub ip: IpAddr,
    /// A number that the calling process drew at its start. A hostile one can make up any number
    /// of them, so tables keyed by caller must be bounded.
    pub instance: u64,
    /// The key of a current validator, if the caller has shown that it has one. That is good enough
    /// for precedence, and not for trust: whoever can read the traffic can show the same.
    pub validator: Option<[u8; 32]>,
}

impl Caller {
    /// Whom its costs are counted against.
    pub fn origin(&self) -> Origin {
        self.validator.map_or(Origin::stranger(self.ip), Origin::Validator)
    }
}

/// Answers calls. Any `Fn(Caller, Lane, Bytes) -> impl Future<Output = Bytes>` is one.
pub trait Service: Send + Sync + 'static {
    /// Answers one request. The future runs on an async thread, so it must not block, and is
    /// dropped if the caller cancels or disconnects.
    fn handle(&self, caller: Caller, lane: Lane, request: Bytes) -> BoxFuture<'static, Bytes>;
}

impl<F, R> Service for F
where
    F: Fn(Caller, Lane, Bytes) -> R + Send + Sync + 'static,
    R: Future<Output = Bytes> + Send + 'static,
{
    fn handle(&self, caller: Caller, lane: Lane, request: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(self(caller, lane, request))
    }
}

/// Why a call brought no reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// No connection could be made. For a moment afterwards further calls fail at once.
    #[error("the peer cannot be reached")]
    Unreachable,
    /// The connection broke or went silent. The request may have been handled.
    #[error("the connection was lost")]
    Disconnected,
    /// The reply did not come in time, and this node's link was not the reason.
    #[error("the peer did not answer in time")]
    TimedOut,
    /// The peer holds too many of this caller's bytes already.
    #[error("the peer is busy")]
    Busy,
    /// The peer does not offer the service, or not yet.
    #[error("the peer does not offer this service")]
    NoService,
    /// The request or the reply is over the service's limit.
    #[error("the message is too large")]
    TooLarge,
    /// The peer belongs to another chain.
    #[error("the peer belongs to another chain")]
    WrongNetwork,
    /// One of the two does not speak the protocol that is in force.
    #[error("the peer speaks another protocol")]
    WrongVersion,
    /// Its replies name no instance. `441817a2` has the version and the protocols of later builds.
    #[error("it runs a build before 728ee5cb, such as 441817a2 or 385e602: upgrade that node")]
    OldBuild,
    /// One of the two is private, and does not admit the other's key.
    #[error("one of the two nodes is private, and does not admit the other")]
    NotAdmitted,
    /// The address leads back to this node.
    #[error("the address is this node's own")]
    Myself,
    /// The peer broke the protocol.
    #[error("the peer sent something malformed")]
    Malformed,
}

impl CallError {
    /// Whether the address led to a node that can be no peer of this one.
    pub(crate) fn is_of_wrong_node(self) -> bool {
        matches!(self, Self::Myself | Self::WrongNetwork | Self::WrongVersion | Self::OldBuild)
    }
}
