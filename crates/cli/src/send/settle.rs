//! Sending saved payments until the chain has settled them.
//!
//! They are saved with the validator set of their time, because the command that settles them may
//! start from an earlier set, whose keys have retired.

use anyhow::{Context, Result, anyhow, ensure};
use kestrel_client::{
    AccountQuery, Error, ErrorCode, ErrorKind, Finding, Payment, VerifyingClient,
};
use kestrel_ledger::Checkpoint;

use super::{Payer, saved::Saved, verdict::Disputed};
use crate::params::NEWEST_BLOCKS;

/// Progress is shown after so many payments.
const PROGRESS_STEP: usize = 2000;

/// Which rows are settled, and with how much effort.
#[derive(Clone, Copy)]
pub struct Scope {
    /// Only those with lower nonces.
    pub below: u64,
    /// Those that lose are signed anew for as long as that takes nonces below this one.
    pub used: u64,
    /// For an earlier command's rows, the sender's next nonce before any was sent. One with a lower
    /// nonce is left to its own command if no node gives its block now.
    pub deferrable: Option<u64>,
}

impl Scope {
    pub const OWN: Self = Self { below: u64::MAX, used: 0, deferrable: None };
}

impl Payer {
    /// Before saved rows are sent: settles those whose nonces are used, and sees that all the others
    /// can apply.
    pub(super) async fn admit(&mut self, saved: &mut Saved) -> Result<()> {
        let signed_at = saved.rows().map(|it| it.unused_at).fold(0, u64::max);
        let mut next = self.next_nonce(signed_at).await?;
        loop {
            let free = saved.rows().map(|it| it.transfer.nonce).filter(|it| *it >= next).min();
            let Some(free) = free else { return Ok(()) };
            let checked = if free == next {
                self.settle(saved, Scope { below: next, used: 0, deferrable: Some(next) }).await?;
                let mut due = saved.unpaid();
                due.retain(|it| it.transfer.nonce >= next || it.outcome().is_some());
                let due = Vec::from_iter(due.iter().map(|it| (it.transfer.to, it.transfer.amount)));
                let funded = self.client.funded_sender(&self.key.address(), &due).await;
                funded
                    .map(drop)
                    .context("no more of it is sent before the funds are seen to suffice")
            } else {
                Err(anyhow!("its nonce is {free}, and the key has yet to use nonce {next}"))
            };
            // Rows that are paid meanwhile have left the balance, and must not be counted again.
            let now = if checked.is_ok() { next } else { self.next_nonce(0).await? };
            if now == next {
                return checked;
            }
            next = now;
        }
    }

    /// A row stays unsettled only if its nonce is used, in a block that the nodes have dropped, or if
    /// `scope` allows it.
    pub(super) async fn settle(&mut self, saved: &mut Saved, scope: Scope) -> Result<()> {
        let Scope { below, mut used, deferrable } = scope;
        let chain = *self.client.trust().genesis().chain_id();
        let (mut next, knows_successors) = (saved.last_nonce() + 1, saved.knows_successors);
        let (total, mut open) = (saved.rows().count(), saved.unpaid());
        open.retain(|row| row.outcome().is_none());
        let mut settled = total - open.len();
        open.retain(|row| row.transfer.nonce < below);
        let (mut failure, mut newest) = (None, None);
        let depth = if deferrable.is_none() { u64::MAX } else { NEWEST_BLOCKS };
        let result = {
            let payments = Vec::from_iter(open.iter().map(|row| row.payment()));
            let tell = |finding| {
                match finding {
                    Finding::Settled(outcome, digest) => {
                        let Some(row) = open.pop_front() else { return Ok(None) };
                        newest = newest.max(Some((outcome.height, digest)));
                        if !outcome.paid
                            && next < used
                            && (knows_successors || !outcome.has_same_id)
                        {
                            row.sign_anew(&self.key, &chain, next, outcome.height);
                            next += 1;
                            open.push_back(row);
                            return Ok(open.back().map(|row| row.payment()));
                        }
                        row.settle(outcome);
                        settled += 1;
                        if settled.is_multiple_of(PROGRESS_STEP) {
                            eprintln!("{settled} of {total} payments are settled.");
                        }
                    }
                    Finding::Unproven(_, why @ Error::InvalidPayment(_)) => return Err(why),
                    Finding::Unproven(count, why) => {
                        let stuck = open.drain(..count).map(|it| it.transfer.nonce).max();
                        let can_pass = why.code() == Some(ErrorCode::Gone)
                            || (stuck < deferrable && is_unanswered(&why));
                        if !can_pass {
                            failure.get_or_insert(why);
                        }
                        // Which nonce a successor takes now depends on rows that are not known.
                        used = 0;
                    }
                }
                Ok(None)
            };
            match self.client.send_in_steps(&payments, depth, tell).await {
                Ok(()) => failure.map_or(Ok(()), |it| Err(it.into())),
                Err(error) => Err(error.into()),
            }
        };
        saved.block = saved.block.max(newest);
        result
    }

    /// The sender's, at `min_height` or later. The client's heights never go back.
    pub(super) async fn next_nonce(&mut self, min_height: u64) -> Result<u64, Error> {
        let query = AccountQuery { min_height: Some(min_height), ..AccountQuery::default() };
        let sender = self.client.account_with(&self.key.address(), query).await?;
        Ok(sender.account.unwrap_or_default().nonce)
    }
}

/// Whether no node gave a true answer. A false one says no more than a refusal, but a fork is proven.
fn is_unanswered(error: &Error) -> bool {
    error.kind() == ErrorKind::Unavailable
        || matches!(error, Error::Malformed(_) | Error::Verify(_))
}

/// Has a client that starts from an earlier set learn the one that is saved with a payment, so that it
/// believes no keys which had retired by then. The saved set itself never overrules the checkpoint.
pub async fn reach_set(client: &mut VerifyingClient, saved: &Saved) -> Result<()> {
    let Some(Checkpoint { set, .. }) = &saved.checkpoint else { return Ok(()) };
    let is_reached = |client: &VerifyingClient| {
        client.trust().set_for(set.first_epoch()).is_none_or(|it| it == set)
    };
    if !is_reached(client) {
        // This most often does it, and waits for one node that is behind, but not for every node.
        let Payment { transfer, unused_at } = saved.first.payment();
        let query = AccountQuery { min_height: Some(unused_at), ..AccountQuery::default() };
        client.account_with(&transfer.from, query).await?;
    }
    if !is_reached(client) {
        client.follow_sets().await?;
    }
    ensure!(is_reached(client), Disputed::Set);
    Ok(())
}
