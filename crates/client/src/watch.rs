//! Following the payments to and from some addresses, with no gap and no repeat.
//!
//! A header commits to its block's transfers as a whole, so only the whole block can show that none
//! was left out. This therefore reads every block and picks the transfers itself. A node can hold it
//! up, but can neither add a payment nor hide one, and does not learn the addresses.

use std::collections::HashSet;

use kestrel_ledger::{Address, Checkpoint, Digest, unix_ms};

use crate::{BlockPayments, Error, VerifyingClient, verifying::Sieve};

/// The verified payments of some addresses, block by block. See [`VerifyingClient::watch`].
#[derive(Debug)]
pub struct Watch {
    client: VerifyingClient,
    /// The addresses. One that is added counts from the next block that is returned.
    pub addresses: HashSet<Address>,
    height: u64,
    /// The hash of the block that was returned last.
    parent: Option<Digest>,
    sieve: Sieve,
}

impl VerifyingClient {
    /// Follows the transfers to or from `addresses`, in the block at `from_height` and all later ones.
    /// That block may be older than the checkpoint.
    ///
    /// To lose none and count none twice, save each block's height in one transaction with what
    /// its transfers change, and after a restart begin one height above the saved one. To notice
    /// blocks that the operators have abandoned, save the hash too, and read that block again.
    pub fn watch(&self, addresses: impl IntoIterator<Item = Address>, from_height: u64) -> Watch {
        let (client, addresses) = (self.clone(), addresses.into_iter().collect());
        Watch {
            client,
            addresses,
            height: from_height.max(1),
            parent: None,
            sieve: Sieve::default(),
        }
    }
}

impl Watch {
    /// The next block's payments, which may be none. It waits for that block as long as the client's
    /// retry timeout lasts. An error or a cancelled call skips nothing: call it again.
    pub async fn next(&mut self) -> Result<BlockPayments, Error> {
        let block = self.sieve.read(&mut self.client, self.height).await?;
        if self.parent.is_some_and(|parent| parent != block.header().parent) {
            return Err(Error::Fork { height: self.height - 1 });
        }
        (self.height, self.parent) = (self.height + 1, Some(block.digest()));
        Ok(BlockPayments::pick(&block, &self.addresses))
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
