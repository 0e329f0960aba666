//! Paying, so that each receipt stands for exactly one payment.
//!
//! Payments that are prepared at the same time get the same nonce, and if they agree in receiver and
//! amount, the same id. Each has a signature of its own, though, and a block holds only one. So a
//! payment is paid if and only if the final block that uses its nonce holds its very bytes. That
//! needs no coordination between tasks, processes or machines that share a key. In a bundle, a random salt
//! does the work of that signature.

mod bundle;
mod courier;
mod pay;
mod proposal;
mod record;
mod row;
mod run;
mod send;
mod settler;
mod signer;
mod target;
#[cfg(test)]
mod vectors;

use std::{collections::BTreeSet, sync::Arc};

use kestrel_ledger::{AccountKey, Address, Deadline, Rejection, Transfer, TransferId, unix_ms};
use serde::{Deserialize, Serialize};

pub use self::{
    bundle::Part,
    proposal::Proposal,
    record::Record,
    row::Row,
    run::{Originals, Run},
    signer::Signer,
};
use crate::{Error, InvalidPayment, Verified, VerifyingClient, params::STALE_ANSWER_SECONDS};

/// A signed payment. It holds no secret. Save it before it is first sent, and after a crash or an
/// error send that again: however often it is sent, it is paid at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payment {
    /// What goes into a block.
    pub transfer: Transfer,
    /// A height at which its nonce was unused, so that only later blocks can hold it.
    pub unused_at: u64,
}

/// Proven: the payment is in a final block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The transfer's id.
    pub id: TransferId,
    /// The block's height.
    pub height: u64,
}

/// Proven: a final block has used a payment's nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    /// False if another transfer took the nonce.
    pub paid: bool,
    /// The block's height.
    pub height: u64,
    /// Whether the transfer in that block has this payment's id.
    #[serde(default)]
    pub has_same_id: bool,
}

/// What became of one payment of [`VerifyingClient::send_all`].
#[derive(Clone, Debug)]
pub enum Sent {
    /// Proven: it is paid.
    Paid(Receipt),
    /// Proven: it will never be paid, so another may take its place. See [`Error::Conflict`].
    Never {
        /// The block that holds the transfer which took its nonce.
        height: u64,
        /// Whether that is an equal payment.
        has_same_id: bool,
    },
    /// It may be paid, now or later. Send the same payment again, and never a new one in its place.
    Open(Arc<Error>),
}

/// Both deadlines of a payment that is wanted `until` some time, at one block a second from a polled `height`.
fn deadline(height: u64, until: Option<u64>) -> Result<Deadline, Error> {
    let Some(until) = until else { return Ok(Deadline::NONE) };
    let left = until.checked_sub(unix_ms()).filter(|it| *it > 0);
    let left = left.ok_or(Error::InvalidPayment(InvalidPayment::TooLate))?;
    Ok(Deadline { last_height: height + left.div_ceil(1000), last_second: until / 1000 })
}

impl VerifyingClient {
    /// Signs a payment with the sender's next nonce. Nothing is sent. It refuses a recipient for
    /// which [anyone can sign](Address::is_anyones).
    pub async fn prepare(
        &mut self,
        key: &AccountKey,
        to: Address,
        amount: u64,
    ) -> Result<Payment, Error> {
        Ok(self.prepare_all(key, &[(to, amount)]).await?[0])
    }

    /// The same for many recipients and amounts, with one nonce after another. It signs none unless
    /// the sender can pay all.
    pub async fn prepare_all(
        &mut self,
        key: &AccountKey,
        rows: &[(Address, u64)],
    ) -> Result<Vec<Payment>, Error> {
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        let (nonce, unused_at) = self.next_nonce(&key.address(), rows, 0).await?;
        let chain = self.trust().genesis().chain_id();
        let sign = |(&(to, amount), nonce)| Payment {
            transfer: key.unique_transfer(chain, to, amount, nonce),
            unused_at,
        };
        let payments = Vec::from_iter(rows.iter().zip(nonce..=u64::MAX).map(sign));
        self.just_signed(&payments[0].transfer);
        Ok(payments)
    }

    /// The sender's next nonce and the height that shows it, if it can pay these rows and so many seals.
    async fn next_nonce(
        &mut self,
        from: &Address,
        rows: &[(Address, u64)],
        seals: u64,
    ) -> Result<(u64, u64), Error> {
        if rows.iter().any(|(to, _)| to.is_anyones()) {
            return Err(Error::InvalidPayment(InvalidPayment::AnyonesAddress));
        }
        let (mut verified, mut cost) = self.funded(from, rows, seals).await?;
        // An old nonce ends in a conflict, which only nodes that still have its block can prove.
        if verified.seconds_from_now() >= STALE_ANSWER_SECONDS {
            self.recent_account(from, 0).await?;
            (verified, cost) = self.funded(from, rows, seals).await?;
        }
        if rows.iter().any(|(_, amount)| *amount == 0) {
            return Err(Error::Unpayable { reason: Rejection::ZeroAmount, cost });
        }
        Ok((verified.account.unwrap_or_default().nonce, verified.height))
    }

    /// Whether the block after this verified `height` may hold bundles.
    pub fn has_bundles(&self, height: u64) -> bool {
        self.trust().rules(height + 1).is_some_and(|it| it.protocol() >= 3)
    }

    fn require_bundles(&self, height: u64) -> Result<(), Error> {
        self.has_bundles(height)
            .then_some(())
            .ok_or(Error::InvalidPayment(InvalidPayment::BeforeBundles))
    }

    /// The sender's account, and at least what these recipients and amounts take from it. It fails with
    /// [`Error::Unpayable`] only if a quorum attests that the account which lacks the funds is the newest.
    pub async fn funded_sender(
        &mut self,
        address: &Address,
        rows: &[(Address, u64)],
    ) -> Result<(Verified, u64), Error> {
        self.funded(address, rows, 0).await
    }

    async fn funded(
        &mut self,
        address: &Address,
        rows: &[(Address, u64)],
        seals: u64,
    ) -> Result<(Verified, u64), Error> {
        let for_seals = self.trust().genesis().fees().transfer.checked_mul(seals);
        let with_seals = |cost: Option<u64>| cost?.checked_add(for_seals?);
        let balance = |sender: Verified| sender.account.unwrap_or_default().balance;
        let (mut sender, mut cost) =
            (self.account(address).await?, with_seals(self.total(rows, rows.len())));
        if cost.is_none_or(|it| it > balance(sender)) {
            // Only then does it matter which recipients have accounts.
            cost = with_seals(self.cost_of_all(rows).await?);
            // Last, so that no handover is learnt between the sender's answer and its use.
            sender = self.account(address).await?;
        }
        if cost.is_none_or(|it| it > balance(sender)) {
            // Those answers may be from before a deposit. No later one is older than the poll.
            self.recent_account(address, 0).await?;
            cost = with_seals(self.cost_of_all(rows).await?);
            sender = self.account(address).await?;
        }
        let reason = Rejection::InsufficientFunds { balance: balance(sender) };
        match cost {
            Some(cost) if cost <= balance(sender) => Ok((sender, cost)),
            _ => Err(Error::Unpayable { reason, cost: cost.unwrap_or(u64::MAX) }),
        }
    }

    /// The most that a payment takes from its sender, with the fees. It is less if somebody else
    /// makes the recipient's account first. `None` is more than any account can hold.
    pub async fn cost(&mut self, to: &Address, amount: u64) -> Result<Option<u64>, Error> {
        self.cost_of_all(&[(*to, amount)]).await
    }

    /// The most that `from` can pay `to` now: its balance less the fees, which may be 0. It takes a poll.
    pub async fn spendable(&mut self, from: &Address, to: &Address) -> Result<u64, Error> {
        let sender = self.recent_account(from, 0).await?.account.unwrap_or_default();
        Ok(self.cost(to, 0).await?.map_or(0, |fees| sender.balance.saturating_sub(fees)))
    }

    async fn cost_of_all(&mut self, rows: &[(Address, u64)]) -> Result<Option<u64>, Error> {
        let mut new_accounts = 0;
        if self.trust().genesis().fees().account > 0 {
            let recipients = Vec::from_iter(BTreeSet::from_iter(rows.iter().map(|row| row.0)));
            let accounts = self.accounts(&recipients).await?;
            new_accounts =
                accounts.iter().filter(|it| it.account.unwrap_or_default().is_empty()).count();
        }
        Ok(self.total(rows, new_accounts))
    }

    /// The amounts and the fees, if so many of the rows make an account.
    fn total(&self, rows: &[(Address, u64)], new_accounts: usize) -> Option<u64> {
        let fees = self.trust().genesis().fees();
        let mut costs =
            rows.iter().enumerate().map(|(at, row)| fees.cost(row.1, at < new_accounts));
        costs.try_fold(0, |sum, cost| cost?.checked_add(sum))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kestrel_ledger::testing::{Committee, account_key};

    use super::*;
    use crate::Client;

    #[tokio::test]
    async fn no_payment_is_prepared_for_an_address_that_anyone_can_spend_from() {
        let chain = Committee::new(4, 2, kestrel_trie::Hash([0; 32]));
        let nobody = Client::new("http://127.0.0.1:1").unwrap();
        let mut client =
            VerifyingClient::new(nobody, chain.genesis()).with_retry_timeout(Duration::ZERO);
        let refusal = client.prepare(&account_key(0), Address([0; 32]), 5).await;
        assert!(matches!(refusal, Err(Error::InvalidPayment(InvalidPayment::AnyonesAddress))));
    }
}
