//! What a transfer costs its sender beyond its amount.
//!
//! Fees are burned. A fee that went to the leader would put one more account in every block, and
//! would let a leader grow the state for nothing by paying itself.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::decimal;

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
}

impl fmt::Display for Fees {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} a transfer, and {} more if it makes an account", self.transfer, self.account)
    }
}
