//! Transfers, and changes of the validator set, on their way from any node to a block.
//!
//! The node that accepts a transfer answers for it. It sends it to the next two leaders that will
//! really propose, and to each later one until the transfer is final or proven not to apply.
//! Leaders never pass anything on, so a transfer crosses the network a few times however many
//! validators there are. No account is needed to accept or to forward.
//!
//! Nothing here is durable: an accepted transfer is lost with its node, unless a leader has it.
//!
//! `pool` (what is held), `route` (who gets it, and when), `changes` and `select` are plain logic.
//! `mempool` puts them behind a lock, and `driver` connects them to the network.

mod changes;
mod driver;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod mempool;
mod pool;
mod recent;
mod route;
mod select;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod testing;
mod wire;

pub use driver::Host;
use kestrel_ledger::Address;
pub use mempool::Mempool;
pub use route::Round;
pub use select::select;

/// The mempool's bounds.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The most transfers from this node's clients, and apart from those, the most from peers.
    pub capacity: usize,
    /// The same for one sender. At least a client's largest batch.
    pub per_sender: usize,
    /// Blocks for which a transfer is held that lacks funds or an earlier nonce.
    pub parked_blocks: u64,
    /// The fate of at least this many final transfers is remembered, and of at most twice as many.
    pub remembered: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self { capacity: 100_000, per_sender: 16_384, parked_blocks: 600, remembered: 200_000 }
    }
}

/// Why a whole batch is refused. It may fit later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Full {
    /// The pool has no room.
    #[error("the mempool is full")]
    Pool,
    /// One of its senders has no room.
    #[error("too many transfers from {0} are waiting")]
    Sender(Address),
}

/// Why a transfer can never apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// Its signature does not hold.
    BadSignature,
    /// It moves nothing.
    ZeroAmount,
    /// Its nonce is used.
    StaleNonce,
}

/// What became of a recent transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is on its way to a block.
    Pending,
    /// It is held, but lacks funds or an earlier nonce.
    Parked,
    /// It is in a final block.
    Final {
        /// That block's height.
        height: u64,
    },
    /// The pool gave it up.
    Dropped(Dropped),
}

/// Why an accepted transfer was given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dropped {
    /// Another with its nonce is final.
    Conflict,
    /// Its nonce was used in a block that the pool did not see.
    StaleNonce,
    /// It was parked for too long.
    Expired,
    /// It was parked, and its room was needed.
    Evicted,
}

/// How many transfers are held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// From this node's clients, and being forwarded.
    pub outbox: usize,
    /// From this node's clients, and waiting for funds or an earlier nonce.
    pub parked: usize,
    /// From peers, for this node's turn to lead.
    pub relayed: usize,
}

/// What forwarding has cost since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Forwarding {
    /// Calls made to leaders.
    pub calls: u64,
    /// Transfers in those calls.
    pub transfers: u64,
    /// Bytes in those calls.
    pub bytes_sent: u64,
    /// Bytes in peers' calls to this node.
    pub bytes_received: u64,
}
