//! What a record says of itself, without the state: the keys that it touches, and what it does to them.

use kestrel_trie::Key;

use crate::{Fees, Transfer};

/// What one payment adds to one account. Effects can be summed in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Effect {
    /// The account's key.
    pub key: Key,
    /// Added to its nonce.
    pub nonce: u64,
    /// Added to its balance.
    pub balance: i128,
}

impl Transfer {
    /// The keys that it reads and writes: the sender's, and the recipient's.
    #[inline]
    pub fn keys(&self) -> [Key; 2] {
        [self.from.key(), self.to.key()]
    }

    /// What its sender must hold. `None` is more than any balance can be.
    #[inline]
    pub fn cost(&self, fees: Fees, makes_account: bool) -> Option<u64> {
        fees.of(self, makes_account)?.checked_add(self.amount)
    }

    /// What it does to each of its [keys](Self::keys), if it applies. One that costs too much for any balance takes nothing.
    #[inline]
    pub fn effects(&self, fees: Fees, makes_account: bool) -> [Effect; 2] {
        let ([from, to], cost) = (self.keys(), self.cost(fees, makes_account).unwrap_or(0));
        [
            Effect { key: from, nonce: 1, balance: -i128::from(cost) },
            Effect { key: to, nonce: 0, balance: self.amount.into() },
        ]
    }
}
