//! Finding the final block that used a nonce.

use std::ops::RangeInclusive;

use kestrel_ledger::{Block, Transfer, TransferId};
use tokio::task::JoinSet;

use crate::{
    Client, Error, ErrorKind, InvalidPayment, TransferFate, VerifyingClient, params::NEWEST_BLOCKS,
};

impl VerifyingClient {
    /// Finds which of these blocks used the nonce. A node's word only decides which is read first.
    pub(super) async fn search(
        &mut self,
        transfer: Transfer,
        heights: RangeInclusive<u64>,
    ) -> Result<Block, Error> {
        if let Some(height) = named_by(self.nodes.best(), transfer.id(), heights.clone()).await
            && let Ok(block) = self.block(height).await
            && uses_nonce(&block, transfer)
        {
            return Ok(block);
        }
        for height in heights.clone() {
            match self.block(height).await {
                Ok(block) if uses_nonce(&block, transfer) => return Ok(block),
                Ok(_) => {}
                Err(error) => {
                    return self.search_past(error, transfer, height..=*heights.end()).await;
                }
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
    ) -> Result<Block, Error> {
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
            match self.block(height).await {
                Ok(block) if uses_nonce(&block, transfer) => return Ok(block),
                Ok(_) => {}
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
}

fn uses_nonce(block: &Block, transfer: Transfer) -> bool {
    block.transfers().iter().any(|it| (it.from, it.nonce) == (transfer.from, transfer.nonce))
}

/// The one of `heights` at which `node` says that a transfer is final.
async fn named_by(node: Client, id: TransferId, heights: RangeInclusive<u64>) -> Option<u64> {
    match node.transfer(&id).await {
        Ok(TransferFate::Final { height }) if heights.contains(&height) => Some(height),
        _ => None,
    }
}
