//! Sending transfers, and asking what became of them.

use std::ops::RangeInclusive;

use kestrel_ledger::{TransferId, decimal};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::schema::{Decimal, Hex32};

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

/// The answer of `POST /v1/bundles`. Accepted is not saved: only a final block is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BundlesSubmitted {
    /// How many bundles the node took on, or already had.
    pub accepted: usize,
    /// The id of each bundle, in order.
    #[schema(value_type = Vec<Hex32>)]
    pub ids: Vec<TransferId>,
    /// The others, by their place among the bundles.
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
    /// A bundle's last height or second has passed. An earlier block may hold it.
    PastDeadline,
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

/// The answer of `GET /v1/transfers/ID`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransferReport {
    /// What became of it.
    #[serde(flatten)]
    pub fate: TransferFate,
    /// If it is final: its place among the block's records, from 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub place: Option<u16>,
    /// If it is final and its block shows that: what its sender paid on top, for a bundle in all.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "decimal::optional")]
    #[schema(value_type = Option<Decimal>, nullable = false)]
    pub fee: Option<u64>,
    /// If the node took it from a client and holds it: why it does not apply to the newest state.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub waits_for: Option<WaitsFor>,
}

impl From<TransferFate> for TransferReport {
    fn from(fate: TransferFate) -> Self {
        Self { fate, place: None, fee: None, waits_for: None }
    }
}

/// What a transfer lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitsFor {
    /// A final transfer of its sender with this earlier nonce.
    #[serde(with = "decimal")]
    #[schema(value_type = Decimal)]
    Nonce(u64),
    /// So much more in its sender's account.
    #[serde(with = "decimal")]
    #[schema(value_type = Decimal)]
    Funds(u64),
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
    /// A bundle's last height or second has passed. Only the height rules out every later block.
    PastDeadline,
}
