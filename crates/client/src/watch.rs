//! Following the payments to and from some addresses, with no gap and no repeat.
//!
//! A header commits to its block's transfers as a whole, so only the whole block can show that none
//! was left out. This therefore reads every block and picks the transfers itself. A node can hold it
//! up, but can neither add a payment nor hide one, and does not learn the addresses.

use std::collections::HashSet;

use kestrel_ledger::{Address, Ancestor, ChainId, Checkpoint, Digest, unix_ms};

use crate::{BadResume, BlockPayments, Error, VerifyingClient};

/// So many blocks may be final above the height of a poll, since their certificates are on their way.
const UNATTESTED_BLOCKS: u64 = 10;

/// The verified payments of some addresses, block by block. See [`VerifyingClient::watch`].
#[derive(Debug)]
pub struct Watch {
    client: VerifyingClient,
    /// The addresses. One that is added counts from the next block that is returned.
    pub addresses: HashSet<Address>,
    height: u64,
    /// The hash of the block that was returned last, also by an earlier watch.
    parent: Option<Digest>,
    /// The chain that the caller's first height is of, if it says so.
    chain: Option<ChainId>,
    has_begun: bool,
}

impl VerifyingClient {
    /// Follows the transfers to or from `addresses`, in the block at `from_height` and all later ones.
    /// That block may be older than the checkpoint.
    ///
    /// To lose none and count none twice, save each block's height and hash in one transaction with what its
    /// transfers change. After a restart, begin one height above the saved one, [after](Watch::after) that hash.
    ///
    /// If the chain [continues](kestrel_ledger::Genesis::ancestors) another, both have the same heights. A watch
    /// that begins above 1 then fails without that hash or [the chain's id](Watch::on_chain).
    pub fn watch(&self, addresses: impl IntoIterator<Item = Address>, from_height: u64) -> Watch {
        let (client, addresses) = (self.clone(), addresses.into_iter().collect());
        Watch {
            client,
            addresses,
            height: from_height.max(1),
            parent: None,
            chain: None,
            has_begun: false,
        }
    }
}

impl Watch {
    /// Has the watch fail with [`Error::BadResume`] unless the block before its first has this hash.
    pub fn after(self, hash: Digest) -> Self {
        Self { parent: Some(hash), ..self }
    }

    /// Has the watch fail with [`Error::BadResume`] unless this is the client's chain. It is for a first height
    /// that is not from an earlier watch.
    pub fn on_chain(self, chain: ChainId) -> Self {
        Self { chain: Some(chain), ..self }
    }

    /// The next block's payments, which may be none. It waits for that block as long as the client's
    /// retry timeout lasts. An error or a cancelled call skips nothing: call it again.
    pub async fn next(&mut self) -> Result<BlockPayments, Error> {
        if !self.has_begun {
            self.check_start().await?;
        }
        let block = self.client.linked_block(self.height).await?;
        if self.parent.is_some_and(|parent| parent != block.header().parent) {
            let height = self.height - 1;
            return Err(match self.has_begun {
                true => Error::Fork { height },
                false => BadResume::OtherBlock(height).into(),
            });
        }
        (self.height, self.parent, self.has_begun) = (self.height + 1, Some(block.digest()), true);
        let fees = self.client.trust().genesis().fees();
        Ok(BlockPayments::pick(&block, fees, |it| self.addresses.contains(it)))
    }

    /// Fails if the first height may be of another chain, and the first block's parent would not show that now.
    async fn check_start(&mut self) -> Result<(), Error> {
        let (genesis, last) = (self.client.trust().genesis(), self.height - 1);
        if let Some(named) = self.chain.filter(|it| it != genesis.chain_id()) {
            return Err(BadResume::OtherChain(named).into());
        }
        let Some(&Ancestor { digest: end, .. }) = genesis.ancestors().last() else { return Ok(()) };
        let flaw = match self.parent {
            None => (last > 0 && self.chain.is_none()).then_some(BadResume::Unnamed),
            Some(parent) if parent == end && last == 0 => {
                self.parent = None;
                None
            }
            Some(parent) if parent == end => Some(BadResume::AtTheEnd(last)),
            // The watch would wait for years at a height of the earlier chain.
            Some(_) => {
                let top = self.client.poll().await?;
                let is_above = top.is_some_and(|it| it.saturating_add(UNATTESTED_BLOCKS) < last);
                is_above.then_some(BadResume::OtherBlock(last))
            }
        };
        flaw.map_or(Ok(()), |it| Err(it.into()))
    }

    /// The set of the next block, or a later one if that is not trusted. A new watch can go on from either.
    pub fn checkpoint(&self) -> Checkpoint {
        let trust = self.client.trust();
        match trust.check_age_at(self.height, unix_ms()) {
            Ok(()) => trust.checkpoint_at(self.height),
            Err(_) => trust.checkpoint(),
        }
    }
}
