//! Sending saved payments until the chain has settled them.
//!
//! They are saved with the validator set of their time, because the command that settles them may
//! start from a later set, which cannot verify their blocks, or from an earlier one, whose keys have retired.

use anyhow::{Context, Result, anyhow, ensure};
use kestrel_client::{
    AccountQuery, Error, ErrorCode, ErrorKind, Payment, Settlement, VerifyingClient,
};
use kestrel_ledger::Checkpoint;

use super::{Payer, saved::Saved};
use crate::params::RETRY_TIMEOUT;

const OTHER_HISTORY: &str =
    "a node shows a history that does not lead to the checkpoint: ask another";
/// Progress is shown after so many payments.
const PROGRESS_STEP: usize = 2000;

impl Payer {
    /// A row stays unsettled only if its nonce is used, in a block that the nodes have dropped or whose
    /// set is no longer believed. With `can_defer`, it is enough that no node gives that block now.
    /// Rows that lose are signed anew for as long as that takes nonces below `used`.
    pub(super) async fn settle(
        &mut self,
        saved: &mut Saved,
        can_defer: bool,
        mut used: u64,
    ) -> Result<()> {
        if saved.outcome().is_some() {
            return Ok(());
        }
        let (doubt, checkpoint) = (saved.doubt(), saved.checkpoint.clone());
        let (doubt, chain) = (|| doubt.clone(), *self.client.trust().genesis().chain_id());
        reach_set(&mut self.client, saved).await.with_context(doubt)?;
        // Asked first, since nobody has looked for the block of a nonce that is used only after a failure.
        let deferrable = if can_defer { self.next_nonce(0).await.unwrap_or(0) } else { 0 };
        let (total, mut next) = (saved.rows().count(), saved.last_nonce() + 1);
        let knows_successors = saved.knows_successors;
        let (mut open, mut earlier) = (saved.unpaid(), None);
        open.retain(|row| row.outcome().is_none());
        while !open.is_empty() {
            let payments = Vec::from_iter(open.iter().map(|row| row.payment()));
            let settled = |outcome: Settlement| {
                let row = open.pop_front()?;
                if !outcome.paid && next < used && (knows_successors || !outcome.has_same_id) {
                    row.sign_anew(&self.key, &chain, next, outcome.height);
                    next += 1;
                    open.push_back(row);
                    return open.back().map(|row| row.payment());
                }
                row.settle(outcome);
                if (total - open.len()).is_multiple_of(PROGRESS_STEP) {
                    eprintln!("{} of {total} payments are settled.", total - open.len());
                }
                None
            };
            let client = earlier.as_mut().unwrap_or(&mut self.client);
            let Err(mut error) = client.send_each(&payments, settled).await else { break };
            if let (Error::BeforeCheckpoint(_), Some(it), None) = (&error, &checkpoint, &earlier)
                && let Some(client) = self.remote.earlier_client(it).with_context(doubt)?
            {
                let client = earlier.insert(client.with_retry_timeout(RETRY_TIMEOUT));
                match leads_to(client, &self.client).await {
                    Ok(true) => continue,
                    Ok(false) => return Err(anyhow!(OTHER_HISTORY).context(doubt())),
                    Err(other) => (error, earlier) = (other, None),
                }
            }
            let stuck = open[0].transfer.nonce;
            let is_gone = error.code() == Some(ErrorCode::Gone)
                || matches!(error, Error::BeforeCheckpoint(_));
            let can_pass = is_gone || (stuck < deferrable && is_unanswered(&error));
            // A node can give those refusals to any request, also while the nonce is still free.
            let free = if can_pass { self.next_nonce(0).await.with_context(doubt)? } else { 0 };
            if free <= stuck {
                return Err(error).with_context(doubt);
            }
            open.retain(|row| row.transfer.nonce >= free);
            // Which nonce a successor takes now depends on rows that are not known.
            used = 0;
        }
        Ok(())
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
    ensure!(
        is_reached(client),
        "the nodes show a history without the validators under which {} was signed: ask another node",
        saved.describe()
    );
    Ok(())
}

/// Whether the handovers that `earlier` is shown lead to the newest set of `client`. If so, retired
/// keys can speak of no block from that set's first on.
async fn leads_to(earlier: &mut VerifyingClient, client: &VerifyingClient) -> Result<bool, Error> {
    let newest = client.trust().latest();
    let first = client.trust().genesis().epochs().first(newest.first_epoch());
    if let Err(error) = earlier.block(first).await {
        // Handovers outlast their blocks. A node that lacks them too shows no other history.
        let _ = earlier.follow_sets().await;
        if earlier.trust().set_for(newest.first_epoch()) != Some(newest) {
            return Err(error);
        }
    }
    Ok(earlier.trust().set_for(newest.first_epoch()) == Some(newest))
}
