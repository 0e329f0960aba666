//! Finding the final block that used a nonce, also where the nodes lack some blocks.

use std::{ops::RangeInclusive, time::Duration};

use kestrel_ledger::{Block, Transfer, TransferId};
use tokio::task::JoinSet;

use crate::{Client, Error, ErrorKind, TransferFate, VerifyingClient};

/// What a search has read.
pub(super) struct Found {
    /// The block that used the nonce, or else the first one to be had that used a later nonce.
    pub block: Option<Block>,
    /// Why blocks before that one were not read.
    pub gap: Option<Error>,
}

impl VerifyingClient {
    /// Reads these blocks upwards. A node's word only decides which is read first. Above a block that
    /// cannot be had, it reads only the newest `depth`.
    pub(super) async fn search(
        &mut self,
        transfer: Transfer,
        heights: RangeInclusive<u64>,
        depth: u64,
    ) -> Found {
        Search { client: self }.upwards(transfer, heights, depth).await
    }
}

struct Search<'a> {
    client: &'a mut VerifyingClient,
}

impl Search<'_> {
    async fn read(&mut self, height: u64) -> Result<Block, Error> {
        self.client.linked_block(height).await
    }

    async fn upwards(
        &mut self,
        transfer: Transfer,
        heights: RangeInclusive<u64>,
        depth: u64,
    ) -> Found {
        if let Some(height) =
            named_by(self.client.nodes.best(), transfer.id(), heights.clone()).await
            && let Ok(block) = self.read(height).await
            && nonces(&block, transfer).any(|it| it == transfer.nonce)
        {
            return Found { block: Some(block), gap: None };
        }
        let ((mut height, top), mut gap) = (heights.into_inner(), None);
        while height <= top {
            match self.read(height).await {
                Ok(block) if nonces(&block, transfer).any(|it| it >= transfer.nonce) => {
                    return Found { block: Some(block), gap };
                }
                Ok(_) => height += 1,
                Err(error) => {
                    let is_first = gap.is_none();
                    widen(&mut gap, error);
                    if is_first
                        && let block @ Some(_) = self.named(transfer, height..=top, &mut gap).await
                    {
                        return Found { block, gap };
                    }
                    let missing = height.max(top.saturating_sub(depth));
                    height = self.end_of_gap(missing, top, &mut gap).await;
                }
            }
        }
        Found { block: None, gap }
    }

    /// The block that used the nonce, if any node names it.
    async fn named(
        &mut self,
        transfer: Transfer,
        heights: RangeInclusive<u64>,
        gap: &mut Option<Error>,
    ) -> Option<Block> {
        let ask = |node: &Client| named_by(node.clone(), transfer.id(), heights.clone());
        let mut hints = JoinSet::from_iter(self.client.nodes.all().iter().map(ask));
        while let Some(hint) = hints.join_next().await {
            let Ok(Some(height)) = hint else { continue };
            match self.read(height).await {
                Ok(block) if nonces(&block, transfer).any(|it| it == transfer.nonce) => {
                    return Some(block);
                }
                Ok(_) => {}
                Err(error) => widen(gap, error),
            }
        }
        None
    }

    /// The first height above `missing` whose block can be had, or `top + 1`. Its steps double until one
    /// can, and then halve. No block is waited for.
    async fn end_of_gap(&self, mut missing: u64, top: u64, gap: &mut Option<Error>) -> u64 {
        let mut hasty = self.client.clone().with_retry_timeout(Duration::ZERO);
        let (mut kept, mut step) = (top + 1, 1_u64);
        while missing + 1 < kept {
            let height = match kept > top {
                true => top.min(missing.saturating_add(step)),
                false => missing.midpoint(kept),
            };
            match hasty.linked_block(height).await {
                Ok(_) => kept = height,
                Err(error) => {
                    widen(gap, error);
                    (missing, step) = (height, step.saturating_mul(2));
                }
            }
        }
        kept
    }
}

/// Keeps the first error, unless that would have the caller give up on a block that may yet come.
fn widen(gap: &mut Option<Error>, error: Error) {
    if gap.as_ref().is_none_or(|it| error.is_retryable() && it.kind() != ErrorKind::Mistake) {
        *gap = Some(error);
    }
}

/// The nonces that the sender of `transfer` has used in `block`.
fn nonces(block: &Block, transfer: Transfer) -> impl Iterator<Item = u64> {
    block.transfers().iter().filter(move |it| it.from == transfer.from).map(|it| it.nonce)
}

/// The one of `heights` at which `node` says that a transfer is final.
async fn named_by(node: Client, id: TransferId, heights: RangeInclusive<u64>) -> Option<u64> {
    match node.transfer(&id).await {
        Ok(TransferFate::Final { height }) if heights.contains(&height) => Some(height),
        _ => None,
    }
}
