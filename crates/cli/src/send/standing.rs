//! Whether saved outcomes still stand. As a last resort, the operators can abandon final blocks.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_client::{Error, ErrorCode, Verified};
use kestrel_ledger::{Block, Digest};

use super::{
    Payer,
    saved::{Row, Saved},
    verdict::{Disputed, Verdict},
};
use crate::params::RETRY_TIMEOUT;

impl Payer<'_> {
    /// The sender's account at `height` or later, unless a quorum attests that the chain ends below that.
    pub(super) async fn sender_after(&mut self, height: u64) -> Result<Verified, Error> {
        match self.client.account(&self.key.address()).await? {
            sender if sender.height >= height => Ok(sender),
            _ => self.client.recent_account(&self.key.address(), 0).await,
        }
    }

    /// Reopens the rows whose blocks the chain is proven not to have, and says whether there were any.
    pub(super) async fn reopen_abandoned(&mut self, saved: &mut Saved) -> Result<bool> {
        let height_of = |row: &Row| row.outcome().map(|it| it.height);
        let newest = |saved: &Saved| {
            saved.rows().filter_map(height_of).chain(saved.block.map(|it| it.0)).max()
        };
        let Some(height) = newest(saved) else { return Ok(false) };
        let sender = self.sender_after(height).await?;
        let (next, mut has_reopened) = (sender.account.unwrap_or_default().nonce, false);
        while let Some(height) = newest(saved) {
            let digest = saved.block.filter(|it| it.0 == height).map(|it| it.1);
            let mut rows =
                Vec::from_iter(saved.rows_mut().filter(|it| height_of(it) == Some(height)));
            if height <= sender.height && rows.iter().all(|it| it.transfer.nonce < next) {
                let block =
                    self.block_in_doubt(height, digest).await.context(Disputed::Block(height))?;
                let is_same = |it: Block| {
                    digest.map_or_else(|| settles(&it, &mut rows), |own| own == it.digest())
                };
                if block.is_none_or(is_same) {
                    break;
                }
            }
            rows.into_iter().for_each(Row::reopen);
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
        match self.reopen_abandoned(&mut Saved { file: None, ..saved.clone() }).await {
            // The header differs, and no proof will ever come. That must not hold up the key.
            Err(error) if error.downcast_ref().and_then(Error::code) == Some(ErrorCode::Gone) => {
                Ok(false)
            }
            reopened => reopened.map(|it| !it),
        }
    }

    /// Whether payments that were settled at `height` came after the block after which they were signed.
    pub(super) async fn still_follows(&mut self, saved: &Saved, height: u64) -> bool {
        let Some((before, digest)) = saved.follows else { return true };
        let is_same = |block: Option<Block>| block.is_none_or(|it| it.digest() == digest);
        before < height && self.block_in_doubt(before, Some(digest)).await.is_ok_and(is_same)
    }

    /// The verified block at `height`, unless a node agrees with `digest`, or none has anything to say
    /// against it. Headers outlast their blocks.
    async fn block_in_doubt(
        &mut self,
        height: u64,
        digest: Option<Digest>,
    ) -> Result<Option<Block>, Error> {
        let mut is_denied = false;
        if let Some(digest) = digest {
            let nodes = self.client.nodes().all().iter();
            let mut replies =
                FuturesUnordered::from_iter(nodes.map(|it| it.headers(height, height)));
            while let Some(reply) = replies.next().await {
                match reply.unwrap_or_default().first() {
                    Some(header) if header.digest() == digest => return Ok(None),
                    header => is_denied |= header.is_some(),
                }
            }
        }
        let patience = if is_denied { RETRY_TIMEOUT } else { Duration::ZERO };
        match self.client.clone().with_retry_timeout(patience).block(height).await {
            Err(error) if is_denied || matches!(error, Error::Transport(_)) => Err(error),
            block => Ok(block.ok()),
        }
    }
}

/// Whether `block` gives these rows the outcomes that they have.
fn settles(block: &Block, rows: &mut [&mut Row]) -> bool {
    rows.sort_by_key(|it| it.transfer.nonce);
    let mut transfers = block.transfers().iter();
    rows.iter().all(|row| {
        let own = &row.transfer;
        let found = transfers.find(|it| (it.from, it.nonce) == (own.from, own.nonce));
        found.is_some_and(|it| (it == own) == row.is_paid())
    })
}
