//! What a transfer costs its sender beyond its amount.
//!
//! Fees are burned. A fee that went to the leader would put one more account in every block, and
//! would let a leader grow the state for nothing by paying itself.
//!
//! Lost accounts are rebuilt from blocks, so it must be possible to tell later what each transfer cost.
//! Protocol 1 charges no account fee for an empty account, which afterwards looks like a new one. So
//! validators keep those two kinds of recipients in different blocks, and the height tells which it was.

use std::fmt;

use kestrel_trie::{Fragment, Lookup};
use serde::{Deserialize, Serialize};

use crate::{Account, PROTOCOL, Rejection, Transfer, decimal};

/// Under protocol 1, one height in so many is for paying empty accounts, and the rest for making new ones.
const EMPTY_ACCOUNTS_EVERY: u64 = 7;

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

    /// These fees as `protocol` charges them in the block at `height`.
    pub fn in_block(self, protocol: u32, height: u64) -> Tariff {
        Tariff { fees: self, spares_empty: protocol == 1, height }
    }
}

/// A chain's fees in one block. Bare [`Fees`] stand for any block of the newest protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tariff {
    fees: Fees,
    /// Whether a transfer to an [empty account](Account::is_empty) costs no account fee.
    pub spares_empty: bool,
    height: u64,
}

impl From<Fees> for Tariff {
    fn from(fees: Fees) -> Self {
        fees.in_block(PROTOCOL, 0)
    }
}

impl Tariff {
    /// Whether validators pay empty accounts, and make no new ones, in a block of protocol 1 at `height`.
    pub fn is_for_empty_accounts(height: u64) -> bool {
        height.is_multiple_of(EMPTY_ACCOUNTS_EVERY)
    }

    /// Whether it could not be told later what `transfer` cost in this block, which follows the state `before`.
    /// Such a block is valid, since earlier builds made them, but no honest validator helps to make one.
    pub fn hides_cost(&self, transfer: &Transfer, before: &Fragment) -> bool {
        if !self.spares_empty || self.fees.account == 0 {
            return false;
        }
        let is_for_empty = Self::is_for_empty_accounts(self.height);
        match before.get(&transfer.to.key()) {
            Lookup::Present(value) => !is_for_empty && value == Account::default().to_value(),
            Lookup::Absent => is_for_empty,
            Lookup::Missing => true,
        }
    }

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
