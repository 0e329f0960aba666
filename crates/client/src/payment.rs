//! Paying, so that each receipt stands for exactly one payment.
//!
//! Payments that are prepared at the same time get the same nonce, and if they agree in receiver and
//! amount, the same id. Each has a signature of its own, though, and a block holds only one. So a
//! payment is paid if and only if the final block that uses its nonce holds its very bytes. That
//! needs no coordination between tasks, processes or machines that share a key.

use std::ops::RangeInclusive;

use kestrel_ledger::{AccountKey, Address, Block, Transfer, TransferId};
use serde::{Deserialize, Serialize};
use tokio::{task::JoinSet, time::Instant};

use crate::{
    AccountQuery, ApiError, Client, Error, ErrorKind, InvalidPayment, RejectCode, TransferFate,
    VerifyError, VerifyingClient,
    params::{NEWEST_BLOCKS, STALE_ANSWER_SECONDS},
};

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

impl VerifyingClient {
    /// Signs a payment with the sender's next nonce. Nothing is sent. It refuses a recipient for
    /// which [anyone can sign](Address::is_anyones).
    pub async fn prepare(
        &mut self,
        key: &AccountKey,
        to: Address,
        amount: u64,
    ) -> Result<Payment, Error> {
        if to.is_anyones() {
            return Err(Error::InvalidPayment(InvalidPayment::AnyonesAddress));
        }
        // First, so that no handover is learnt between the sender's answer and its use.
        let cost = self.cost(&to, amount).await?;
        let mut verified = self.account(&key.address()).await?;
        // An old nonce ends in a conflict, which only nodes that still have its block can prove.
        if verified.seconds_from_now() >= STALE_ANSWER_SECONDS {
            verified = self.recent_account(&key.address(), 0).await?;
        }
        let (sender, genesis) =
            (verified.account.unwrap_or_default(), self.trust().genesis().clone());
        let transfer = key.unique_transfer(genesis.chain_id(), to, amount, sender.nonce);
        let unpayable = |reason| Error::Unpayable { reason, cost: cost.unwrap_or(u64::MAX) };
        sender.debit(&transfer, cost).map_err(unpayable)?;
        Ok(Payment { transfer, unused_at: verified.height })
    }

    /// The most that a payment takes from its sender, with the fees. It is less if somebody else
    /// makes the recipient's account first. `None` is more than any account can hold.
    pub async fn cost(&mut self, to: &Address, amount: u64) -> Result<Option<u64>, Error> {
        let fees = self.trust().genesis().fees();
        let makes_account = fees.account > 0 && self.account(to).await?.account.is_none();
        Ok(fees.cost(amount, makes_account))
    }

    /// Hands a payment to a node, which proves nothing. Only [`Self::send`] tells if it is paid.
    pub async fn submit(&self, payment: &Payment) -> Result<(), Error> {
        self.hand_over(payment.transfer, || Err(Error::Rejected(RejectCode::StaleNonce))).await
    }

    /// `if_used` is the result if a node says that the nonce is used.
    async fn hand_over(
        &self,
        transfer: Transfer,
        if_used: fn() -> Result<(), Error>,
    ) -> Result<(), Error> {
        if transfer.amount == 0 || !transfer.is_signed(self.trust().genesis().chain_id()) {
            return Err(Error::InvalidPayment(InvalidPayment::Transfer));
        }
        let submit = |node: Client| async move {
            match node.submit(&[transfer]).await?.rejected.first().map(|it| it.code) {
                None => Ok(()),
                Some(RejectCode::StaleNonce) => if_used(),
                Some(_) => Err(VerifyError::FalseRejection.into()),
            }
        };
        self.nodes.ask(self.retry_timeout, submit).await
    }

    /// Sends a payment, again with each block, until the chain has settled it.
    ///
    /// Only [`Error::Conflict`] proves that it is not paid and never will be. After any other error,
    /// send the same payment again, and never prepare a new one in its place.
    pub async fn send(&mut self, payment: &Payment) -> Result<Receipt, Error> {
        let transfer = payment.transfer;
        // A later height at which the nonce was unused, and the first epoch of the set that said so.
        let mut seen = None;
        let deadline = Instant::now() + self.retry_timeout;
        let (mut round, mut offers) = (0, JoinSet::new());
        let used_at = loop {
            self.hand_over(transfer, || Ok(())).await?;
            let min_height = Some(self.unused_at(payment, seen).saturating_add(1));
            let query = AccountQuery { min_height, ..AccountQuery::default() };
            let sender = self.account_with(&transfer.from, query).await?;
            if sender.account.unwrap_or_default().nonce > transfer.nonce {
                break sender.height;
            }
            if Instant::now() > deadline {
                return Err(ApiError::not_yet("the payment is not final yet").into());
            }
            seen = Some((sender.height, self.trust().latest().first_epoch()));
            // A node can accept a transfer and drop it unnoticed, so each gets it in turn.
            round += 1;
            let node = self.nodes.nth(round);
            offers.spawn(async move { node.submit(&[transfer]).await });
        };

        let unused_at = self.unused_at(payment, seen);
        self.search(transfer, unused_at + 1..=used_at).await
    }

    /// The height in `seen`, unless a handover has since shown that its signers had retired by then.
    fn unused_at(&mut self, payment: &Payment, seen: Option<(u64, u64)>) -> u64 {
        self.share_trust();
        let set_of = |height| self.trust().checkpoint_at(height).set.first_epoch();
        let seen = seen.filter(|&(height, signers)| set_of(height) == signers);
        seen.map_or(payment.unused_at, |(height, _)| height)
    }

    /// Finds which of these blocks used the nonce. A node's word only decides which is read first.
    async fn search(
        &mut self,
        transfer: Transfer,
        heights: RangeInclusive<u64>,
    ) -> Result<Receipt, Error> {
        if let Some(height) = named_by(self.nodes.best(), transfer.id(), heights.clone()).await
            && let Ok(block) = self.block(height).await
            && let Some(outcome) = self.outcome_in(&block, transfer)
        {
            return outcome;
        }
        for height in heights.clone() {
            let block = match self.block(height).await {
                Ok(block) => block,
                Err(error) => {
                    return self.search_past(error, transfer, height..=*heights.end()).await;
                }
            };
            if let Some(outcome) = self.outcome_in(&block, transfer) {
                return outcome;
            }
        }
        Err(Error::InvalidPayment(InvalidPayment::UnusedAt))
    }

    /// The first of these blocks gave `error`, but the payment may have waited for one that is kept.
    /// Reads those that any node names, and then the newest.
    async fn search_past(
        &mut self,
        mut error: Error,
        transfer: Transfer,
        heights: RangeInclusive<u64>,
    ) -> Result<Receipt, Error> {
        let ask = |node: &Client| named_by(node.clone(), transfer.id(), heights.clone());
        let mut hints = JoinSet::from_iter(self.nodes.all().iter().map(ask));
        // If the checkpoint is too new, the caller can turn to an older one, which is quicker.
        let depth = if error.kind() == ErrorKind::Mistake { 0 } else { NEWEST_BLOCKS };
        let mut newest = (heights.start() + 1..=*heights.end()).rev().take(depth);
        loop {
            let (height, is_named) = match hints.join_next().await {
                Some(Ok(Some(height))) => (height, true),
                Some(_) => continue,
                None => match newest.next() {
                    Some(height) => (height, false),
                    None => return Err(error),
                },
            };
            match self.block(height).await.map(|block| self.outcome_in(&block, transfer)) {
                Ok(Some(outcome)) => return outcome,
                Ok(None) => {}
                Err(later) => {
                    // The caller must not give up for good on a block that may yet come.
                    if later.is_retryable() && error.kind() != ErrorKind::Mistake {
                        error = later;
                    }
                    if !is_named {
                        return Err(error);
                    }
                }
            }
        }
    }

    /// What became of `transfer`, if this block used its nonce.
    fn outcome_in(&self, block: &Block, transfer: Transfer) -> Option<Result<Receipt, Error>> {
        let has_nonce = |it: &&Transfer| (it.from, it.nonce) == (transfer.from, transfer.nonce);
        let height = block.height();
        match block.transfers().iter().find(has_nonce) {
            Some(found) if *found == transfer => Some(Ok(Receipt { id: found.id(), height })),
            // A conflict has the caller pay again, so it rests on no validator's word alone.
            Some(found) if !found.is_signed(self.trust().genesis().chain_id()) => {
                Some(Err(VerifyError::UnsignedRival.into()))
            }
            Some(found) => {
                Some(Err(Error::Conflict { height, has_same_id: found.id() == transfer.id() }))
            }
            None => None,
        }
    }
}

/// The one of `heights` at which `node` says that a transfer is final.
async fn named_by(node: Client, id: TransferId, heights: RangeInclusive<u64>) -> Option<u64> {
    match node.transfer(&id).await {
        Ok(TransferFate::Final { height }) if heights.contains(&height) => Some(height),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kestrel_ledger::testing::{Committee, account_key};

    use super::*;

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
