//! Believes a block of a retired set only if headers link it to one of the newest set. The retired set's
//! own certificate shows nothing, since its keys may have leaked.

use kestrel_ledger::{Block, Digest, Handover, Header, ProvenBlock, unix_ms};

use super::VerifyingClient;
use crate::{ApiError, Client, Error, Headers, VerifyError, insist};

impl VerifyingClient {
    /// Takes a handover that the caller's own node has seen become final. If the chain has halted there,
    /// it stands in for the next set's first block. Never pass one that another node has merely shown.
    pub fn with_own_handover(self, Handover(last): &Handover) -> Self {
        Self { own_handover: Some((last.header.height, last.header.digest())), ..self }
    }

    /// The caller's own handover, while it leads to the newest set and no block of that has been verified.
    pub(super) fn last_known_block(&self) -> Option<(u64, Digest)> {
        let first = self.set_begins();
        self.own_handover.filter(|it| it.0 + 1 == first && *self.height.lock() < (first, first))
    }

    /// The block at `height`, on its own set's word too if that is still trusted.
    pub(super) async fn accept_linked(
        &mut self,
        node: &Client,
        height: u64,
        proven: ProvenBlock,
    ) -> Result<Block, Error> {
        let is_trusted = self.check_verifiable(height).is_ok()
            && self.trust.check_age_at(height, unix_ms()).is_ok();
        let block = match is_trusted || height >= self.set_begins() {
            true => self.accept(node, height, proven).await?,
            false if proven.block.height() == height => proven.block,
            false => return Err(VerifyError::OtherBlock.into()),
        };
        self.ensure_linked(node, block.header()).await.map(|()| block)
    }

    /// Fails if `header` is of a retired set, and `node` does not give the headers that lead to it.
    pub(super) async fn ensure_linked(
        &mut self,
        node: &Client,
        header: &Header,
    ) -> Result<(), Error> {
        let height = header.height;
        if height >= self.set_begins() {
            return Ok(());
        }
        self.find_start(node).await?;
        let turn = self.nodes.turn(node);
        loop {
            self.share_trust();
            let nearest = self.ancestors.lock().nearest(self.set_begins(), height);
            let top =
                nearest.ok_or_else(|| ApiError::not_yet("the validator set has changed since"))?;
            if top.0 == height {
                return (top.1 == header.digest())
                    .then_some(())
                    .ok_or(VerifyError::Unlinked.into());
            }
            turn()?;
            let bottom =
                height.max((top.0 + 1).saturating_sub(node.portions.headers.size() as u64));
            let headers = insist(|| node.headers(top.0, bottom)).await?;
            self.ancestors.lock().descend(top, bottom, &headers)?;
        }
    }

    /// Verifies a block of the newest set, unless one near its first is known. The lower it is, the fewer
    /// headers it takes.
    async fn find_start(&mut self, node: &Client) -> Result<(), Error> {
        let first = self.set_begins();
        let known = self.ancestors.lock().nearest(first, first).map(|(height, _)| height);
        if known.is_some_and(|height| height - first < Headers::PAGE) {
            return Ok(());
        }
        if let Some((_, last)) = self.last_known_block() {
            self.ancestors.lock().start_before(first, last);
            return Ok(());
        }
        match self.block_from(node, first).await {
            Err(error) if known.is_none() => {
                let newest = node.status().await?.height.filter(|it| *it > first).ok_or(error)?;
                self.block_from(node, newest).await.map(drop)
            }
            _ => Ok(()),
        }
    }
}
