//! Whether saved outcomes still stand. As a last resort, the operators can abandon final blocks.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use kestrel_client::{AccountQuery, Error, ErrorCode, Lineage, Verified};
use kestrel_ledger::{Block, Digest, Header, MAX_TRANSFERS};

use super::{
    Payer,
    saved::{Row, Saved},
    verdict::{Disputed, Verdict},
};
use crate::params::{AWAITED_BLOCKS, RETRY_TIMEOUT};

impl Payer {
    /// The sender's account at `height` or later, unless the chain has abandoned that height.
    ///
    /// A quorum's word that the chain ends lower does not show that, since liars can hide final blocks
    /// until their epoch ends. Within that reach, it waits for the chain to get there.
    pub(super) async fn sender_after(&mut self, height: u64) -> Result<Verified> {
        let (address, epochs) = (self.key.address(), self.client.trust().genesis().epochs());
        let mut sender = self.client.account(&address).await?;
        if sender.height < height {
            sender = self.client.recent_account(&address, 0).await?;
        }
        let may_be_hidden = epochs.of(sender.height) + 1 >= epochs.of(height);
        while sender.height < height && may_be_hidden && !self.accept_abandoned {
            let doubt = || Disputed::Height(height);
            ensure!(height - sender.height <= AWAITED_BLOCKS, doubt());
            sender = self.sender_above(&sender).await.with_context(doubt)?;
        }
        Ok(sender)
    }

    async fn sender_above(&mut self, before: &Verified) -> Result<Verified, Error> {
        let next = AccountQuery { min_height: Some(before.height + 1), ..Default::default() };
        self.client.account_with(&self.key.address(), next).await
    }

    /// Reopens the rows whose blocks the chain is proven not to have, and says whether there were any.
    pub(super) async fn reopen_abandoned(&mut self, saved: &mut Saved) -> Result<bool> {
        let height_of = |row: &Row| row.outcome().map(|it| it.height);
        let newest = |saved: &Saved| {
            saved.rows().filter_map(height_of).chain(saved.block.map(|it| it.0)).max()
        };
        let Some(height) = newest(saved) else { return Ok(false) };
        let mut sender = self.sender_after(height).await?;
        let (mut has_reopened, mut has_grown) = (false, false);
        while let Some(height) = newest(saved) {
            let next = sender.account.unwrap_or_default().nonce;
            let digest = saved.block.filter(|it| it.0 == height).map(|it| it.1);
            let mut rows = Vec::from_iter(saved.rows().filter(|it| height_of(it) == Some(height)));
            if height <= sender.height && rows.iter().all(|it| it.transfer.nonce < next) {
                let stands = match digest {
                    Some(digest) => self.has_block(&sender, (height, digest)).await,
                    // Only the newest block has its digest saved, and by an earlier release none has.
                    None => match self.client.linked_block(height).await {
                        Err(error) => match self.header_speaks(&sender, height, &mut rows).await {
                            Some(true) => Ok(true),
                            word if (word.is_none() || has_reopened)
                                && (error.code() == Some(ErrorCode::Gone)
                                    || self.is_dropped(height).await) =>
                            {
                                let is_belied = !has_reopened && self.is_belied(&rows).await;
                                if is_belied { Err(error.into()) } else { Ok(!has_reopened) }
                            }
                            _ => Err(error.into()),
                        },
                        Ok(block) if !settles(&block, &mut rows) => Ok(false),
                        Ok(block) => {
                            let stands = self.has_block(&sender, (height, block.digest())).await;
                            saved.block = matches!(stands, Ok(true))
                                .then(|| (height, block.digest()))
                                .or(saved.block);
                            stands
                        }
                    },
                };
                if stands.context(Disputed::Block(height))? {
                    break;
                }
            }
            // That answer may itself be of the abandoned history, which makes no more blocks.
            if height <= sender.height && !std::mem::replace(&mut has_grown, true) {
                sender = self.sender_above(&sender).await.context(Disputed::Block(height))?;
                continue;
            }
            saved.rows_mut().filter(|it| height_of(it) == Some(height)).for_each(Row::reopen);
            // A block above the chain's end may only be hidden.
            digest.filter(|_| height <= sender.height).inspect(|it| self.client.rule_out(*it));
            (saved.block, has_reopened) = (None, true);
        }
        if has_reopened {
            // A loss may be undone, and a copy of the file would then pay what it had lost. So all start over.
            let may_hide_one =
                saved.no_successor_from.is_none() && saved.rows().all(|it| it.origin.is_none());
            ensure!(!may_hide_one || saved.file.is_none(), Verdict::abandoned(saved));
            for row in saved.rows_mut() {
                row.origin.inspect(|origin| *row = Row::new(*origin));
            }
            (saved.no_successor_from, saved.follows) = (Some(saved.first.transfer.nonce), None);
        }
        Ok(has_reopened)
    }

    /// Whether the chain still has the blocks that an earlier command's payments rest on.
    pub(super) async fn stands(&mut self, saved: &Saved) -> Result<bool> {
        Ok(!self.reopen_abandoned(&mut Saved { file: None, ..saved.clone() }).await?)
    }

    /// Whether the chain is shown to have these settled payments' block, and before that the one after
    /// which they were signed.
    pub(super) async fn is_proven(&mut self, saved: &Saved, head: &Verified, height: u64) -> bool {
        if saved.block.is_none() {
            // This only spares a successor some nonces, so no new payment waits for an old block.
            let impatient = self.client.clone().with_retry_timeout(Duration::ZERO);
            let patient = std::mem::replace(&mut self.client, impatient);
            let stands = self.stands(saved).await;
            self.client = patient;
            if !stands.unwrap_or(false) {
                return false;
            }
        }
        let lineage = Lineage::of(head, self.client.nodes());
        for block in saved.block.into_iter().chain(saved.follows) {
            if !lineage.has(block, Duration::ZERO).await.unwrap_or(false) {
                return false;
            }
        }
        saved.follows.is_none_or(|(before, _)| before < height)
    }

    /// What a block's header says of `rows`. `true` is proven: it holds just them. `false` is only the
    /// word of all nodes that answer: it holds nothing.
    async fn header_speaks(&self, head: &Verified, height: u64, rows: &mut [&Row]) -> Option<bool> {
        rows.sort_by_key(|it| it.transfer.nonce);
        let own = Vec::from_iter(rows.iter().take(MAX_TRANSFERS).map(|it| it.transfer));
        let holds =
            |header: &Header, all: &[_]| Block::seal(header.clone(), all.into()).header() == header;
        let answers =
            join_all(self.client.nodes().all().iter().map(|it| it.headers(height, height)));
        let headers = Vec::from_iter(answers.await.into_iter().filter_map(|it| it.ok()?.pop()));
        for header in
            headers.iter().filter(|it| rows.iter().all(|it| it.is_paid()) && holds(it, &own))
        {
            if self.has_block(head, (height, header.digest())).await.unwrap_or(false) {
                return Some(true);
            }
        }
        (!headers.is_empty() && headers.iter().all(|it| holds(it, &[]))).then_some(false)
    }

    /// Whether the receiver of a paid row is shown to have spent nothing, and yet to have less.
    async fn is_belied(&self, rows: &[&Row]) -> bool {
        let paid = Vec::from_iter(rows.iter().filter(|it| it.is_paid()).map(|it| it.transfer));
        let mut impatient = self.client.clone().with_retry_timeout(Duration::ZERO);
        let receivers = impatient.accounts(&Vec::from_iter(paid.iter().map(|it| it.to))).await;
        let accounts = receivers.into_iter().flatten().map(|it| it.account.unwrap_or_default());
        accounts.zip(paid).any(|(account, own)| account.nonce == 0 && account.balance < own.amount)
    }

    /// Whether all nodes that are up say that they have dropped a block.
    async fn is_dropped(&self, height: u64) -> bool {
        let answers = join_all(self.client.nodes().all().iter().map(|it| it.raw_block(height)));
        let mut refusals = Vec::from_iter(answers.await.into_iter().map(Result::err));
        // The second is the code of a proxy's errors.
        let is_down = |it: &Error| {
            matches!(it, Error::Transport(_)) || it.code() == Some(ErrorCode::Internal)
        };
        refusals.retain(|it| !it.as_ref().is_some_and(is_down));
        !refusals.is_empty()
            && refusals.iter().all(|it| it.as_ref().and_then(Error::code) == Some(ErrorCode::Gone))
    }

    async fn has_block(&self, head: &Verified, block: (u64, Digest)) -> Result<bool> {
        Ok(Lineage::of(head, self.client.nodes()).has(block, RETRY_TIMEOUT).await?)
    }
}

/// Whether `block` gives these rows the outcomes that they have.
fn settles(block: &Block, rows: &mut [&Row]) -> bool {
    rows.sort_by_key(|it| it.transfer.nonce);
    let mut transfers = block.transfers().iter();
    rows.iter().all(|row| {
        let own = &row.transfer;
        let found = transfers.find(|it| (it.from, it.nonce) == (own.from, own.nonce));
        found.is_some_and(|it| (it == own) == row.is_paid())
    })
}
