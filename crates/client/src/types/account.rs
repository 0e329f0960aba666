//! Asking for one account or many.

use kestrel_ledger::{Account, Address, Certificate, FinalProof, Header, decimal};
use kestrel_trie::{Fragment, Hash};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::schema::{self, Decimal, Hex, Hex32, Number};

/// The most addresses in one request.
pub const MAX_ADDRESSES: usize = 10_000;

/// The query string of `GET /v1/accounts/ADDRESS`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AccountQuery {
    /// Answer at this height or a later one, or refuse.
    #[param(value_type = Option<Number>)]
    pub min_height: Option<u64>,
    // It gets an answer from a halted chain, or from a node that is cut off. The gain was not
    // measured. It is off because that answer may be out of date. Turn it on to look into an
    // outage, and never to decide a payment. See journal/chain/quorum-polls.md.
    /// Answer from the newest final state held, even if no peer confirms that it is current.
    pub stale: bool,
    // With it a client need not trust the node. The gain was not measured. It is off because it
    // makes the answer larger, and is of use only to a client that checks it. Turn it on for any
    // node that is not your own. See journal/network/http-api.md.
    /// Add what is needed to check the answer against the validator set.
    pub proof: bool,
}

/// An account at a final height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountAnswer {
    /// The final height for which this is right.
    pub height: u64,
    /// The state root at that height.
    #[schema(value_type = Hex32)]
    pub state_root: Hash,
    /// False for a proven absence, and then the numbers are zero.
    pub exists: bool,
    /// What it holds.
    #[serde(with = "decimal")]
    #[schema(value_type = Decimal)]
    pub balance: u64,
    /// The nonce of its next transfer.
    #[serde(with = "decimal")]
    #[schema(value_type = Decimal)]
    pub nonce: u64,
    /// Only if it was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proof: Option<AccountProof>,
}

impl AccountAnswer {
    /// An answer without a proof. `None` is an absence.
    pub fn new(height: u64, state_root: Hash, account: Option<Account>) -> Self {
        let Holding { exists, balance, nonce } = account.into();
        Self { height, state_root, exists, balance, nonce, proof: None }
    }

    /// The account, if it exists.
    pub fn account(&self) -> Option<Account> {
        self.exists.then_some(Account { balance: self.balance, nonce: self.nonce })
    }
}

/// The body of `POST /v1/accounts`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountsQuery {
    /// Up to 10,000. One may be repeated.
    #[schema(value_type = Vec<schema::Address>, max_items = 10_000)]
    pub addresses: Vec<Address>,
    /// Answer at just this height, and not at the newest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Number>)]
    pub height: Option<u64>,
    /// Add one proof for all of them.
    #[serde(default)]
    pub proof: bool,
}

/// Accounts at one final height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountsAnswer {
    /// The final height for which all of them are right.
    pub height: u64,
    /// The state root at that height.
    #[schema(value_type = Hex32)]
    pub state_root: Hash,
    /// In the order in which they were asked for.
    pub accounts: Vec<Holding>,
    /// Only if it was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proof: Option<AccountProof>,
}

impl From<AccountAnswer> for AccountsAnswer {
    fn from(answer: AccountAnswer) -> Self {
        let AccountAnswer { height, state_root, exists, balance, nonce, proof } = answer;
        Self { height, state_root, accounts: vec![Holding { exists, balance, nonce }], proof }
    }
}

/// What one of many addresses holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holding {
    /// False for a proven absence, and then the numbers are zero.
    pub exists: bool,
    /// What it holds.
    #[serde(with = "decimal")]
    #[schema(value_type = Decimal)]
    pub balance: u64,
    /// The nonce of its next transfer.
    #[serde(with = "decimal")]
    #[schema(value_type = Decimal)]
    pub nonce: u64,
}

impl From<Option<Account>> for Holding {
    fn from(account: Option<Account>) -> Self {
        let Account { balance, nonce } = account.unwrap_or_default();
        Self { exists: account.is_some(), balance, nonce }
    }
}

/// Leads from a quorum's signature to the accounts that were asked for, or to their absence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountProof {
    /// The fragment of the trie from the state root to where each account is or would be.
    #[serde(with = "hex")]
    #[schema(value_type = Hex)]
    pub path: Vec<u8>,
    /// The header of the answer's height, then its descendants' up to the certified one.
    #[schema(value_type = Vec<Hex>)]
    pub headers: Vec<Header>,
    /// The certificate of the last header. At height 0 there is none, and no header: the genesis
    /// file has the root.
    #[schema(value_type = Option<Hex>)]
    pub certificate: Option<Certificate>,
}

impl AccountProof {
    /// From the path to an account, and the proof that its root is final unless that is genesis.
    pub fn new(path: &Fragment, finality: Option<FinalProof>) -> Self {
        let (headers, certificate) = finality.map(|it| (it.headers, it.certificate)).unzip();
        Self { path: path.encode(), headers: headers.unwrap_or_default(), certificate }
    }
}
