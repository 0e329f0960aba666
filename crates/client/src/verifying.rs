//! A client that believes only the validators.
//!
//! It learns each validator set from the one before, so the node that it asks can make it wait or
//! fail, but not believe a falsehood. The heights of its answers never go back.

use std::time::Duration;

use kestrel_ledger::{Address, Block, Checkpoint, Genesis, ProofError, Trust};

use crate::{
    AccountQuery, Client, Error, Verified, VerifyError, retry, verify_account, verify_block,
};

/// Asks one node, and checks all that it says.
#[derive(Clone, Debug)]
pub struct VerifyingClient {
    pub(crate) client: Client,
    trust: Trust,
    pub(crate) patience: Duration,
    /// The highest height verified so far.
    height: u64,
}

impl VerifyingClient {
    /// Starts from the validators of genesis.
    pub fn new(client: Client, genesis: &Genesis) -> Self {
        Self::trusting(client, Trust::new(genesis))
    }

    /// Starts from a later set, so that keys retired before it count for nothing.
    pub fn pinned(
        client: Client,
        genesis: &Genesis,
        checkpoint: &Checkpoint,
    ) -> Result<Self, ProofError> {
        Ok(Self::trusting(client, Trust::pinned(genesis, checkpoint)?))
    }

    fn trusting(client: Client, trust: Trust) -> Self {
        Self { client, trust, patience: Duration::from_secs(15), height: 0 }
    }

    /// Sets for how long retryable refusals are retried. The default is 15 s.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// The sets learnt so far. Keep its checkpoint to start from there next time.
    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// An account, or its proven absence, at a final height that the node calls current.
    pub async fn account(&mut self, address: &Address) -> Result<Verified, Error> {
        self.account_with(address, AccountQuery::default()).await
    }

    /// The same with a least height, or from a node that is out of touch.
    pub async fn account_with(
        &mut self,
        address: &Address,
        query: AccountQuery,
    ) -> Result<Verified, Error> {
        // A retired set could still sign a false block for one of its own heights, so only the
        // newest set's heights will do.
        let set_begins = self.trust.genesis().epochs().first(self.trust.latest().first_epoch());
        let least = self.height.max(set_begins).max(query.min_height.unwrap_or(0));
        let query = AccountQuery { min_height: Some(least), proof: true, ..query };
        let answer = retry(self.patience, || self.client.account(address, query)).await?;
        let verified = self.verify(|trust| verify_account(trust, address, &answer)).await?;
        if verified.height < least {
            return Err(VerifyError::TooOld { height: verified.height, least }.into());
        }
        self.height = verified.height;
        Ok(verified)
    }

    /// A final block.
    pub async fn block(&mut self, height: u64) -> Result<Block, Error> {
        let answer = retry(self.patience, || self.client.block(height)).await?;
        let block = self.verify(|trust| verify_block(trust, height, &answer)).await?;
        self.height = self.height.max(height);
        Ok(block)
    }

    /// Runs a check, after learning the newer validator sets if it needs them.
    async fn verify<T>(
        &mut self,
        check: impl Fn(&Trust) -> Result<T, VerifyError>,
    ) -> Result<T, Error> {
        match check(&self.trust) {
            Err(VerifyError::Finality(ProofError::UnknownSet)) => self.follow_sets().await?,
            verdict => return Ok(verdict?),
        }
        Ok(check(&self.trust)?)
    }

    /// Learns every change of the validator set that the node knows of.
    pub async fn follow_sets(&mut self) -> Result<(), Error> {
        loop {
            let from = self.trust.latest().first_epoch();
            let handovers = retry(self.patience, || self.client.handovers(from)).await?;
            if handovers.is_empty() {
                return Ok(());
            }
            for handover in &handovers {
                self.trust.advance(handover).map_err(VerifyError::from)?;
            }
        }
    }
}
