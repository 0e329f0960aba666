//! Sending transfers, and asking what became of them.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most transfers in one request.
pub const MAX_BATCH: usize = 4096;

/// The answer of `POST /v1/transfers`. Accepted is not saved: only a final block is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Submitted {
    /// How many the node took on, or already had.
    pub accepted: usize,
    /// The others, which can never apply.
    pub rejected: Vec<Rejected>,
}

/// A transfer that can never apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rejected {
    /// Its place in the batch, from 0.
    pub index: usize,
    /// Why.
    pub code: RejectCode,
}

/// Why a transfer can never apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RejectCode {
    /// The signature does not hold.
    BadSignature,
    /// It moves nothing.
    ZeroAmount,
    /// The sender has used this nonce.
    StaleNonce,
}

/// What one node knows of a transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum TransferFate {
    /// It is on its way to a block.
    Pending,
    /// It does not apply yet, for lack of funds or of an earlier nonce. It is held for a while.
    Parked,
    /// It is saved.
    Final {
        /// The block that holds it.
        height: u64,
    },
    /// This node gave it up.
    Dropped {
        /// Why.
        reason: DropReason,
        /// The heights in which it is not, ascending.
        searched: Vec<Heights>,
    },
}

/// A range of heights, with both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Heights {
    /// The lowest.
    pub from: u64,
    /// The highest.
    pub to: u64,
}

impl From<RangeInclusive<u64>> for Heights {
    fn from(range: RangeInclusive<u64>) -> Self {
        Self { from: *range.start(), to: *range.end() }
    }
}

/// Why a node gave up a transfer that it had accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DropReason {
    /// Another transfer with its nonce is final.
    Conflict,
    /// Its nonce was used in a block that the node did not see, perhaps by this very transfer.
    StaleNonce,
    /// It was parked for too long. Sent again, it may yet apply.
    Expired,
    /// It lacked funds or an earlier nonce, and its room was needed. Sent again, it may yet apply.
    Evicted,
}
