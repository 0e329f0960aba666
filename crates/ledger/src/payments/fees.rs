//! What a transfer costs its sender beyond its amount.
//!
//! Fees are burned. A fee that went to the leader would put one more account in every block, and
//! would let a leader grow the state for nothing by paying itself.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Account, PROTOCOL, Rejection, Transfer, decimal};

/// A chain's fees, which genesis fixes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fees {
    /// For every transfer.
    #[serde(with = "decimal")]
    pub transfer: u64,
    /// In addition, for a transfer to an address that has no account yet, or an empty one.
    #[serde(with = "decimal")]
    pub account: u64,
}

impl Fees {
    /// No fees.
    pub const ZERO: Self = Self { transfer: 0, account: 0 };

    /// Whether transfers are free.
    pub fn is_zero(&self) -> bool {
        *self == Self::ZERO
    }

    /// What the sender of `amount` must hold. `None` is more than any balance can be.
    pub fn cost(&self, amount: u64, makes_account: bool) -> Option<u64> {
        amount.checked_add(self.transfer)?.checked_add(if makes_account { self.account } else { 0 })
    }

    /// These fees as `protocol` charges them.
    pub fn in_protocol(self, protocol: u32) -> Tariff {
        Tariff { fees: self, spares_empty: protocol == 1 }
    }
}

/// A chain's fees under one protocol. Bare [`Fees`] stand for the newest.
#[derive(Clone, Copy, Debug)]
pub struct Tariff {
    fees: Fees,
    /// Whether a transfer to an [empty account](Account::is_empty) costs no account fee. Then neither
    /// its block nor any later state of its recipient shows what it cost.
    pub spares_empty: bool,
}

impl From<Fees> for Tariff {
    fn from(fees: Fees) -> Self {
        fees.in_protocol(PROTOCOL)
    }
}

impl Tariff {
    /// Applies `transfer` to the accounts at places `from` and `to`, where `None` is an account
    /// that does not exist. After an error nothing has changed.
    pub fn apply(
        &self,
        transfer: &Transfer,
        accounts: &mut [Option<Account>],
        [from, to]: [usize; 2],
    ) -> Result<(), Rejection> {
        let is_new = accounts[to].is_none_or(|it| it.is_empty() && !self.spares_empty);
        let cost = self.fees.cost(transfer.amount, is_new);
        let sender = accounts[from].unwrap_or_default().debit(transfer, cost)?;
        let recipient = if to == from { sender } else { accounts[to].unwrap_or_default() };
        let recipient = recipient.credit(transfer.amount)?;
        accounts[from] = Some(sender);
        accounts[to] = Some(recipient);
        Ok(())
    }
}

impl fmt::Display for Fees {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} a transfer, and {} more if it makes an account", self.transfer, self.account)
    }
}
