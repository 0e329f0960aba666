//! One command's payments, as the key's record and the file of `--once` hold them.
//!
//! If a payment in such a file loses its nonce, a *successor* is derived from it. Successors take the
//! nonces after the file's highest, in the order of the losses, even if those are used: a copy of the
//! file may have paid the same bytes with them. So all copies try the same bytes in the same order.
//!
//! Earlier releases signed anew with random bytes, which no copy can tell from an equal payment. So
//! the successors in their files pass through every nonce, and stop at the first equal payment.

use std::{collections::VecDeque, iter::once, path::PathBuf};

use kestrel_client::{Payment, Settlement};
use kestrel_ledger::{
    AccountKey, Address, ChainId, Checkpoint, Digest, Transfer, TransferId, Wire,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub transfer: Transfer,
    pub unused_at: u64,
    /// The block that is proven to hold it.
    #[serde(skip_serializing_if = "Option::is_none")]
    paid_at: Option<u64>,
    /// How it is proven to have lost its nonce.
    #[serde(skip_serializing_if = "Option::is_none")]
    lost: Option<Settlement>,
    /// For a successor, the payment that was signed first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub origin: Option<Payment>,
}

impl Row {
    pub fn new(Payment { transfer, unused_at }: Payment) -> Self {
        Self { transfer, unused_at, paid_at: None, lost: None, origin: None }
    }

    pub fn payment(&self) -> Payment {
        Payment { transfer: self.transfer, unused_at: self.unused_at }
    }

    pub fn outcome(&self) -> Option<Settlement> {
        self.paid_at
            .map(|height| Settlement { paid: true, height, has_same_id: true })
            .or(self.lost)
    }

    pub fn is_paid(&self) -> bool {
        self.paid_at.is_some()
    }

    pub fn settle(&mut self, outcome: Settlement) {
        self.paid_at = outcome.paid.then_some(outcome.height);
        self.lost = (!outcome.paid).then_some(outcome);
    }

    /// Becomes its successor, with a nonce that no block below `height` has used.
    pub fn sign_anew(&mut self, key: &AccountKey, chain: &ChainId, nonce: u64, height: u64) {
        let transfer = key.successor(chain, &self.transfer, nonce);
        let origin = self.origin.or(Some(self.payment()));
        *self =
            Self { origin, ..Self::new(Payment { transfer, unused_at: height.saturating_sub(1) }) };
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    #[serde(flatten)]
    pub first: Row,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub more: Vec<Row>,
    /// The set in office when they were signed. A later one cannot verify the blocks that hold them.
    pub checkpoint: Option<Checkpoint>,
    /// No nonce from this one up to theirs went to a successor, as the key's earlier commands saw.
    pub no_successor_from: Option<u64>,
    /// The height and the digest of the last of those commands' blocks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub follows: Option<(u64, Digest)>,
    /// False if an earlier release began their file.
    #[serde(default)]
    pub knows_successors: bool,
    /// The height and the digest of the newest block that has settled a row.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block: Option<(u64, Digest)>,
    /// Their file of `--once`, if that is still there.
    #[serde(skip)]
    pub file: Option<PathBuf>,
}

impl Saved {
    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        once(&self.first).chain(&self.more)
    }

    pub fn rows_mut(&mut self) -> impl Iterator<Item = &mut Row> {
        once(&mut self.first).chain(&mut self.more)
    }

    /// The rows that are not paid, in the order of their nonces.
    pub fn unpaid(&mut self) -> VecDeque<&mut Row> {
        let mut rows = Vec::from_iter(self.rows_mut().filter(|it| !it.is_paid()));
        rows.sort_by_key(|it| it.transfer.nonce);
        rows.into()
    }

    pub fn last_nonce(&self) -> u64 {
        self.rows().map(|it| it.transfer.nonce).fold(0, u64::max)
    }

    /// Once all rows are settled: whether all are paid, and the last of their blocks.
    pub fn outcome(&self) -> Option<Settlement> {
        self.more.iter().try_fold(self.first.outcome()?, |all, row| {
            let Settlement { paid, height, .. } = row.outcome()?;
            Some(Settlement { paid: all.paid && paid, height: all.height.max(height), ..all })
        })
    }

    pub fn describe(&self) -> String {
        let Transfer { amount, to, .. } = self.first.transfer;
        match self.more.len() {
            0 => format!("the payment of {amount} to {to}"),
            more => format!("a run of {} payments", more + 1),
        }
    }

    /// Whether they pay these recipients these amounts, in this order.
    pub fn pays(&self, rows: &[(Address, u64)]) -> bool {
        self.rows().map(|row| (row.transfer.to, row.transfer.amount)).eq(rows.iter().copied())
    }

    /// A name for `--resume`. Unlike the id it covers the signature, so no equal payment shares it.
    pub fn ticket(&self) -> TransferId {
        TransferId(Sha256::digest(self.first.transfer.to_bytes()).into())
    }

    /// Takes the outcomes that another copy of these payments has, and says whether any was new.
    pub fn learn(&mut self, other: &Self) -> bool {
        let mut is_news = false;
        for (own, row) in self.rows_mut().zip(other.rows()) {
            if let (None, Some(outcome), true) =
                (own.outcome(), row.outcome(), own.transfer == row.transfer)
            {
                own.settle(outcome);
                is_news = true;
            }
        }
        self.block = self.block.max(other.block.filter(|_| is_news));
        is_news
    }
}
