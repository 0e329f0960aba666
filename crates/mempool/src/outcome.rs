//! What a client is told of its transfers: when it sends them, and when it asks later.

use kestrel_ledger::Address;

/// What became of a batch that was not refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Admission {
    /// How many of its records are on their way to a block, and were not before.
    pub new: usize,
    /// Those that can never apply, by their ascending index among its units.
    pub rejected: Vec<(usize, Rejection)>,
}

/// Why a whole batch is refused. It may fit later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Full {
    /// The pool has no room.
    #[error("the mempool is full")]
    Pool,
    /// Much of the batch cannot apply, and its address has had its share of such.
    #[error(
        "much of this batch is final already, lacks funds or is badly signed, and this address has sent \
         too much of that: read the senders' accounts, and leave out what cannot apply"
    )]
    Useless,
    /// One of its senders has no room.
    #[error("too many transfers from {0} are waiting")]
    Sender(Address),
    /// The pool is [closed](crate::Mempool::close).
    #[error("the node is stopping")]
    Closed,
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
    /// It is a bundle whose last height or second has passed.
    PastDeadline,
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
        /// Its place among that block's records.
        place: u16,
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
    /// Its room was needed, while it lacked funds or an earlier nonce.
    Evicted,
    /// It is a bundle whose last height or second has passed.
    PastDeadline,
}
