//! An account, its value in the trie, and the rule that says whether a transfer applies to it.

use commonware_codec::{Copying, Decode, Write, varint::UInt};
use kestrel_trie::Value;

use crate::Transfer;

/// A balance and the nonce of the next transfer from it. An absent account acts as the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// What it holds.
    pub balance: u64,
    /// How many transfers it has sent.
    pub nonce: u64,
}

/// Why a transfer does not apply to a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// It moves nothing.
    #[error("the amount is zero")]
    ZeroAmount,
    /// Its nonce is used, or not yet due.
    #[error("the sender's next nonce is {expected}")]
    WrongNonce {
        /// The sender's nonce.
        expected: u64,
    },
    /// The sender holds less than the amount and the fees.
    #[error("the sender holds only {balance}")]
    InsufficientFunds {
        /// The sender's balance.
        balance: u64,
    },
    /// A balance or nonce would pass 64 bits, which takes a genesis whose supply does.
    #[error("a balance or nonce would overflow")]
    Overflow,
}

/// A trie value that is not two shortest LEB128 numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a value in the state is not an account")]
pub struct MalformedAccount;

impl Account {
    /// Whether it has never held anything. Only a genesis can have such an account.
    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    /// The sender's account after `transfer`, whose `cost` is from [`Transfer::cost`].
    /// Signatures are checked elsewhere.
    pub fn debit(self, transfer: &Transfer, cost: Option<u64>) -> Result<Self, Rejection> {
        if transfer.amount == 0 {
            return Err(Rejection::ZeroAmount);
        }
        if transfer.nonce != self.nonce {
            return Err(Rejection::WrongNonce { expected: self.nonce });
        }
        let short = Rejection::InsufficientFunds { balance: self.balance };
        Ok(Self {
            balance: cost.and_then(|cost| self.balance.checked_sub(cost)).ok_or(short)?,
            nonce: self.nonce.checked_add(1).ok_or(Rejection::Overflow)?,
        })
    }

    /// The account after it has received `amount`.
    pub fn credit(self, amount: u64) -> Result<Self, Rejection> {
        Ok(Self { balance: self.balance.checked_add(amount).ok_or(Rejection::Overflow)?, ..self })
    }

    /// Takes `cost` from the account at the place `from`, and gives the amount to that at `to`, or changes nothing.
    #[inline]
    pub(crate) fn settle(
        transfer: &Transfer,
        cost: Option<u64>,
        accounts: &mut [Option<Self>],
        [from, to]: [usize; 2],
    ) -> Result<(), Rejection> {
        let sender = accounts[from].unwrap_or_default().debit(transfer, cost)?;
        let recipient = if to == from { sender } else { accounts[to].unwrap_or_default() };
        let recipient = recipient.credit(transfer.amount)?;
        accounts[from] = Some(sender);
        accounts[to] = Some(recipient);
        Ok(())
    }

    /// The balance, then the nonce, each in LEB128: most of a full download is these and the keys.
    pub fn to_value(self) -> Value {
        const LONGEST: usize = 20;
        let mut bytes = [0; LONGEST];
        let mut rest = &mut bytes[..];
        (UInt(self.balance), UInt(self.nonce)).write(&mut rest);
        let len = LONGEST - rest.len();
        Value::new(&bytes[..len]).expect("an account fits a value")
    }

    /// The inverse of [`Self::to_value`].
    pub fn from_value(value: &Value) -> Result<Self, MalformedAccount> {
        let (balance, nonce): (UInt<u64>, UInt<u64>) =
            Decode::decode_cfg(Copying(value.as_bytes()), &((), ()))
                .map_err(|_| MalformedAccount)?;
        Ok(Self { balance: balance.0, nonce: nonce.0 })
    }
}
