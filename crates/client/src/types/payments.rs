//! The transfers of one block that concern some addresses.

use std::collections::HashSet;

use kestrel_ledger::{Address, Block, Digest, Transfer, TransferId, decimal};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::schema::{Decimal, Hex32};

/// The most addresses of one stream of `GET /v1/payments`.
pub const MAX_WATCHED: usize = 256;

/// What one final block holds for the addresses that are watched.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockPayments {
    /// One more than that of the block before it in the stream.
    pub height: u64,
    /// The digest of the block's header.
    #[schema(value_type = Hex32)]
    pub hash: Digest,
    /// The proposer's clock, in Unix milliseconds.
    pub timestamp: u64,
    /// Those to or from a watched address, each once, in the block's order.
    pub transfers: Vec<FinalTransfer>,
}

/// A transfer in a final block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FinalTransfer {
    /// No other final transfer has it.
    #[schema(value_type = Hex32)]
    pub id: TransferId,
    /// Who paid.
    #[schema(value_type = Hex32)]
    pub from: Address,
    /// Who was paid.
    #[schema(value_type = Hex32)]
    pub to: Address,
    /// What the recipient got. The sender paid the fees on top of it.
    #[serde(with = "decimal")]
    #[schema(value_type = Decimal)]
    pub amount: u64,
    /// How many transfers the sender had made before.
    #[serde(with = "decimal")]
    #[schema(value_type = Decimal)]
    pub nonce: u64,
}

impl BlockPayments {
    /// Picks the transfers of `block` that are to or from any of `addresses`.
    pub fn pick(block: &Block, addresses: &HashSet<Address>) -> Self {
        let is_watched =
            |(_, it): &(u32, &Transfer)| addresses.contains(&it.from) || addresses.contains(&it.to);
        let picked = block.payments().filter(is_watched).map(|(_, transfer)| {
            let Transfer { from, to, amount, nonce, .. } = *transfer;
            FinalTransfer { id: transfer.id(), from, to, amount, nonce }
        });
        let (height, timestamp) = (block.height(), block.header().timestamp);
        Self { height, hash: block.digest(), timestamp, transfers: picked.collect() }
    }
}
