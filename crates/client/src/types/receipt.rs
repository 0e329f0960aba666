//! What the state of protocol 3 proves beside accounts: the records of blocks, and the sum of all fees.

use kestrel_ledger::{ChainId, Receipt, decimal};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{
    AccountProof,
    schema::{Decimal, Hex, Hex32, Number},
};

/// The answer of `GET /v1/blocks/HEIGHT/receipts/PLACE`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptAnswer {
    /// It leads from the record to its block's leaf.
    #[schema(value_type = Hex)]
    pub receipt: Receipt,
    /// The way to that leaf, in the node's newest state.
    pub proof: AccountProof,
}

/// The query of `GET /v1/blocks/HEIGHT/leaf`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LeafQuery {
    /// The block's chain, if that is one which this chain continues.
    #[param(value_type = Option<Hex32>)]
    pub chain: Option<ChainId>,
}

/// The query of `GET /v1/fees`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct FeesQuery {
    /// Answer at just this height, and not at the newest.
    #[param(value_type = Option<Number>)]
    pub height: Option<u64>,
    /// Add what is needed to check the answer against the validator set.
    pub proof: bool,
}

/// The fees that were burned up to a final height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeesAnswer {
    /// The final height for which this is right.
    pub height: u64,
    /// Their sum since the switch to protocol 3, also on the chains that this one continues.
    #[serde(with = "decimal")]
    #[schema(value_type = Decimal)]
    pub total: u64,
    /// Only if it was asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub proof: Option<AccountProof>,
}
