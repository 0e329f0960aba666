//! The transfers of one block that concern some addresses.

use kestrel_ledger::{
    Address, Block, Digest, Fees, Reference, Signature, Trailer, Transfer, TransferId, decimal,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::schema::{self, Decimal, Hex32, Number};

/// The most addresses of one stream of `GET /v1/payments`.
pub const MAX_WATCHED: usize = 256;
/// The same for `POST /v1/payments`.
pub const MAX_POSTED: usize = 100_000;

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
    /// Its place among the block's records, from 0. Only nodes of `728ee5cb` leave it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub place: Option<u16>,
    /// What the sender paid on top. It is left out if a block from before protocol 3 does not show that.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "decimal::optional")]
    #[schema(value_type = Option<Decimal>, nullable = false)]
    pub fee: Option<u64>,
    /// The payer's text, if there is any. It may repeat.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Reference>, nullable = false)]
    pub reference: Option<Reference>,
}

impl FinalTransfer {
    /// That at a `place` of a block.
    pub fn new(transfer: &Transfer, place: u16, fee: Option<u64>) -> Self {
        let Transfer { from, to, amount, nonce, .. } = *transfer;
        let reference = transfer.reference();
        Self { id: transfer.id(), from, to, amount, nonce, place: Some(place), fee, reference }
    }

    /// Those at some `places` of a final block, on a chain with these `fees`.
    fn all(block: &Block, fees: Fees, places: impl Iterator<Item = usize>) -> Vec<Self> {
        let (records, trailer) = Trailer::split(block.records());
        let describe = |at: usize| {
            let made = trailer.as_ref().map(|it| it.made_account(at));
            Self::new(&records[at], at as u16, fees.shown(&records[at], made))
        };
        places.filter(|at| records.get(*at).is_some_and(|it| !it.is_note())).map(describe).collect()
    }

    /// What the id of the record at `place` stands for: that transfer, or all of the bundle that it seals.
    pub fn named_at(block: &Block, fees: Fees, place: usize) -> Vec<Self> {
        let records = block.records();
        let places = match records.get(place).filter(|it| it.is_note()) {
            Some(_) if place > 0 && records[place - 1].seals() > 0 => {
                let earlier = records[..place - 1].iter().rev();
                place - 1 - earlier.take_while(|it| it.has_terms()).count()..place
            }
            _ => place..place + 1,
        };
        Self::all(block, fees, places)
    }

    pub(crate) fn has_its_id(&self) -> bool {
        let Self { id, from, to, amount, nonce, .. } = *self;
        Transfer { from, to, amount, nonce, signature: Signature([0; 64]) }.id() == id
    }
}

impl BlockPayments {
    /// Picks the transfers of `block` whose sender or recipient `is_watched`, on a chain with these `fees`.
    pub fn pick(block: &Block, fees: Fees, is_watched: impl Fn(&Address) -> bool) -> Self {
        let picked = block.payments().filter(|(_, it)| is_watched(&it.from) || is_watched(&it.to));
        let transfers = FinalTransfer::all(block, fees, picked.map(|(at, _)| at as usize));
        let (height, timestamp) = (block.height(), block.header().timestamp);
        Self { height, hash: block.digest(), timestamp, transfers }
    }
}

/// The body of `POST /v1/payments`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StreamQuery {
    /// From 1 to 100,000. Without this field, the stream has all transfers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<schema::Address>>)]
    pub addresses: Option<Vec<Address>>,
    /// The first block to tell of. The header `Last-Event-ID: H` replaces it by H + 1.
    #[schema(value_type = Number)]
    pub from_height: u64,
    /// The last, after which the stream ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Number>)]
    pub to_height: Option<u64>,
}
