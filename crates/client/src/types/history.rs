//! The payments of one account, a page at a time.

use std::{fmt, num::ParseIntError, ops::RangeInclusive, str::FromStr};

use kestrel_ledger::{ChainId, Receipt};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use utoipa::{IntoParams, ToSchema};

use super::{
    AccountProof, FinalTransfer, Heights,
    schema::{self, Hex, Hex32, Number},
};

/// The most payments in one page.
pub const MAX_PAYMENTS: usize = 1000;
/// No chain gets so high, and a position below it has room to spare.
const MAX_HEIGHT: u64 = 1 << 46;

/// A whole block, written `HEIGHT`, or one of its records, written `HEIGHT.PLACE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The block's.
    pub height: u64,
    /// From 0.
    pub place: Option<u16>,
}

impl Cursor {
    /// A whole block.
    pub fn block(height: u64) -> Self {
        Self { height, place: None }
    }

    /// The record at a *position*: a height times 65,536, plus a place.
    pub fn at(position: u64) -> Self {
        Self { height: position >> 16, place: Some(position as u16) }
    }

    /// With this place if it has none.
    fn position(self, otherwise: u16) -> u64 {
        self.height.min(MAX_HEIGHT) << 16 | u64::from(self.place.unwrap_or(otherwise))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.height)?;
        self.place.map_or(Ok(()), |place| write!(f, ".{place}"))
    }
}

impl FromStr for Cursor {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let (height, place) = text.split_once('.').map_or((text, None), |it| (it.0, Some(it.1)));
        Ok(Self { height: height.parse()?, place: place.map(str::parse).transpose()? })
    }
}

impl Serialize for Cursor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Cursor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let cursor = String::deserialize(deserializer)?.parse();
        cursor.map_err(|_| D::Error::custom("expected HEIGHT or HEIGHT.PLACE"))
    }
}

/// Which payments come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// The latest.
    Newest,
    /// The earliest.
    Oldest,
}

/// The query of `GET /v1/accounts/ADDRESS/payments`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct PaymentsQuery {
    /// Only payments after this block or record.
    #[param(value_type = Option<schema::Cursor>)]
    pub after: Option<Cursor>,
    /// Only those before this one. Without it, the node must be current.
    #[param(value_type = Option<schema::Cursor>)]
    pub before: Option<Cursor>,
    /// By default `oldest` with `after`, and else `newest`.
    #[param(inline)]
    pub order: Option<Order>,
    /// How many at most. The default is 50.
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<usize>,
    /// Answer from this node's own index or not at all. A node asks its upstream so, which rules out a loop.
    pub own: bool,
    /// Add the rows' receipts, and one proof for all of them.
    pub proof: bool,
}

impl PaymentsQuery {
    /// Whether the newest come first.
    pub fn is_descending(&self) -> bool {
        self.order.map_or(self.after.is_none(), |it| it == Order::Newest)
    }

    /// The most payments in the answer.
    pub fn limit(&self) -> usize {
        self.limit.unwrap_or(50)
    }

    /// The [positions](Cursor::at) that it asks for, on a chain that ends at `top`.
    pub fn positions(&self, top: u64) -> RangeInclusive<u64> {
        let low = self.after.map_or(0, |it| it.position(u16::MAX) + 1).max(1 << 16);
        let end = self.before.unwrap_or(Cursor::block(top.saturating_add(1)));
        low..=end.position(0).saturating_sub(1)
    }

    /// The query for the page after this answer, if there is one.
    pub fn next(self, page: &AccountPayments) -> Option<Self> {
        let next = Some(page.next?);
        Some(if self.is_descending() {
            Self { before: next, ..self }
        } else {
            Self { after: next, ..self }
        })
    }
}

/// A page of an account's payments. Without `proof` it is the node's word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountPayments {
    /// The chain that the heights are of.
    #[schema(value_type = Hex32)]
    pub chain_id: ChainId,
    /// Those to or from the address, each once.
    pub payments: Vec<AccountPayment>,
    /// The heights of which this page has every row. It is one range, or none.
    pub searched: Vec<Heights>,
    /// If more may follow, the next page's `before`, or its `after` if the oldest come first. A page can be
    /// short or empty and yet have this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Cursor>, nullable = false)]
    pub next: Option<Cursor>,
    /// With `proof=true`: a receipt for each row of protocol 3, in the rows' order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Hex>)]
    pub receipts: Vec<Receipt>,
    /// If there are receipts: the way to their blocks' leaves, and to the account.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub proof: Option<AccountProof>,
}

/// A transfer with its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountPayment {
    /// The block's.
    pub height: u64,
    /// The proposer's clock, in Unix milliseconds.
    pub timestamp: u64,
    /// The transfer.
    #[serde(flatten)]
    pub transfer: FinalTransfer,
}

/// The query of `GET /v1/heights`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HeightQuery {
    /// A time in Unix milliseconds.
    #[param(value_type = Number)]
    pub at: u64,
    /// Say that no block is of that time yet even if the node is not known to be current, as on a halted chain.
    #[serde(default)]
    pub stale: bool,
}

/// Where a time falls in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeightAnswer {
    /// The first block of that time or later. If there is none yet, it is the height of the next.
    pub height: u64,
    /// False if there is none yet. The next block may then still be of an earlier time.
    pub exists: bool,
}
