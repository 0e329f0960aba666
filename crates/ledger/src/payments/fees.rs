//! What a transfer costs its sender beyond its amount.
//!
//! Fees are burned. A fee that went to the leader would put one more account in every block, and
//! would let a leader grow the state for nothing by paying itself.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Address, Transfer, decimal};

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

    /// What the sender of a unit's `records` must hold for them to apply, and by how much they lower that.
    /// The first payment to each recipient that `is_new` makes an account. `None` is more than any balance can be.
    pub fn needs<'a>(
        &self,
        records: impl IntoIterator<Item = &'a Transfer>,
        is_new: impl Fn(&Address) -> bool,
    ) -> Option<[u64; 2]> {
        let (mut needed, mut spent, mut made) = (0, 0u64, Vec::new());
        for it in records.into_iter().filter(|it| !it.is_note()) {
            let makes_account = is_new(&it.to) && !made.contains(&it.to);
            made.extend(makes_account.then_some(it.to));
            spent = spent.checked_add(self.of(it, makes_account)?)?.checked_add(it.amount)?;
            needed = spent.max(needed);
            spent -= if it.to == it.from { it.amount } else { 0 };
        }
        Some([needed, spent])
    }

    /// The fee of a transfer in a valid block. The last of a bundle also pays for the seals.
    pub fn of(&self, transfer: &Transfer, makes_account: bool) -> Option<u64> {
        self.cost(self.transfer.checked_mul(transfer.seals().into())?, makes_account)
    }

    /// The same, if its block shows it. Only a block with a trailer says whether it `made` an account.
    pub fn shown(&self, transfer: &Transfer, made: Option<bool>) -> Option<u64> {
        let is_certain = self.account == 0 || transfer.from == transfer.to;
        self.of(transfer, made.or(is_certain.then_some(false))?)
    }
}

impl fmt::Display for Fees {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} a transfer, and {} more if it makes an account", self.transfer, self.account)
    }
}
