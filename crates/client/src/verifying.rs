//! A client that believes only the validators.
//!
//! It learns each validator set from the one before, so the nodes that it asks can make it wait or
//! fail, but not believe a falsehood. When one lies or fails it asks the next. The heights of its
//! answers never go back.

use std::time::Duration;

use kestrel_ledger::{Address, Block, Checkpoint, Genesis, ProofError, Trust, unix_ms};

use crate::{
    AccountQuery, Client, Error, Nodes, Status, Verified, VerifyError,
    params::STALE_ANSWER_SECONDS, verify::verify_proven, verify_account,
};

fn age_in_seconds(answer: &Verified) -> u64 {
    unix_ms().saturating_sub(answer.timestamp) / 1000
}

/// Asks one node or several, and checks all that they say.
#[derive(Clone, Debug)]
pub struct VerifyingClient {
    pub(crate) nodes: Nodes,
    trust: Trust,
    pub(crate) retry_timeout: Duration,
    /// The highest height verified so far.
    height: u64,
}

impl VerifyingClient {
    /// Starts from the validators of genesis.
    pub fn new(nodes: impl Into<Nodes>, genesis: &Genesis) -> Self {
        Self::trusting(nodes.into(), Trust::new(genesis))
    }

    /// Starts from a later set, so that keys retired before it count for nothing.
    pub fn pinned(
        nodes: impl Into<Nodes>,
        genesis: &Genesis,
        checkpoint: &Checkpoint,
    ) -> Result<Self, ProofError> {
        Ok(Self::trusting(nodes.into(), Trust::pinned(genesis, checkpoint)?))
    }

    fn trusting(nodes: Nodes, trust: Trust) -> Self {
        Self { nodes, trust, retry_timeout: Duration::from_secs(15), height: 0 }
    }

    /// Sets for how long retryable refusals are retried. The default is 15 s.
    pub fn with_retry_timeout(self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self }
    }

    /// Believes its genesis or checkpoint for another trusting period, however old that is.
    pub fn accept_expired(mut self) -> Self {
        self.trust.vouch(unix_ms());
        self
    }

    /// The nodes, for questions whose answers cannot be verified.
    pub fn nodes(&self) -> &Nodes {
        &self.nodes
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
        let (mut call, mut newest) = (self.nodes.call(self.retry_timeout), None);
        loop {
            self.trust.check_age(unix_ms())?;
            let mut result = self.account_from(&call.next_node().await, address, query).await;
            // An old truth verifies too. It may also be that the chain has halted or this clock is
            // wrong, so the answer stands if no other node has a newer one.
            if let Ok(verified) = result
                && let age @ STALE_ANSWER_SECONDS.. = age_in_seconds(&verified)
            {
                newest = Some(verified);
                call.end_after_this_round();
                result = Err(Error::Old { seconds: age });
            }
            if let Some(result) = call.conclude(result) {
                return result.or_else(|error| newest.ok_or(error));
            }
        }
    }

    async fn account_from(
        &mut self,
        node: &Client,
        address: &Address,
        query: AccountQuery,
    ) -> Result<Verified, Error> {
        // A retired set could still sign a false block for one of its own heights, so only the
        // newest set's heights will do.
        let set_begins = self.trust.genesis().epochs().first(self.trust.latest().first_epoch());
        let least = self.height.max(set_begins).max(query.min_height.unwrap_or(0));
        let query = AccountQuery { min_height: Some(least), proof: true, ..query };
        let answer = node.account(address, query).await?;
        let verified = self.verify(node, |trust| verify_account(trust, address, &answer)).await?;
        if verified.height < least {
            return Err(VerifyError::TooOld { height: verified.height, least }.into());
        }
        self.height = verified.height;
        self.trust.renew(verified.height, verified.timestamp);
        Ok(verified)
    }

    /// A final block. Height 0 is that of genesis.
    pub async fn block(&mut self, height: u64) -> Result<Block, Error> {
        let genesis = self.trust.genesis();
        if height == 0 {
            return Ok(Block::clone(genesis.block()));
        }
        if self.trust.set_for(genesis.epochs().of(height)).is_none() {
            return Err(Error::BeforeCheckpoint(height));
        }
        let mut call = self.nodes.call(self.retry_timeout);
        loop {
            self.trust.check_age(unix_ms())?;
            let result = self.block_from(&call.next_node().await, height).await;
            if let Some(result) = call.conclude(result) {
                return result;
            }
        }
    }

    async fn block_from(&mut self, node: &Client, height: u64) -> Result<Block, Error> {
        let proven = node.proven_block(height).await?;
        self.verify(node, |trust| verify_proven(trust, height, &proven)).await?;
        self.height = self.height.max(height);
        self.trust.renew(height, proven.block.header().timestamp);
        Ok(proven.block)
    }

    /// Runs a check of what `node` said, after learning the newer validator sets from it if need be.
    async fn verify<T>(
        &mut self,
        node: &Client,
        check: impl Fn(&Trust) -> Result<T, VerifyError>,
    ) -> Result<T, Error> {
        let verdict = match check(&self.trust) {
            Err(VerifyError::Finality(ProofError::UnknownSet)) => {
                self.sets_from(node).await.and_then(|()| Ok(check(&self.trust)?))
            }
            verdict => verdict.map_err(Error::Verify),
        };
        // With the wrong genesis or the wrong URL, every honest answer would look like a lie.
        if matches!(verdict, Err(Error::Verify(_)))
            && let Ok(Status { chain_id: Some(theirs), .. }) = node.status().await
            && theirs != *self.trust.genesis().chain_id()
        {
            return Err(Error::OtherChain(theirs));
        }
        verdict
    }

    /// Learns every change of the validator set that the first node to answer knows of.
    pub async fn follow_sets(&mut self) -> Result<(), Error> {
        let mut call = self.nodes.call(self.retry_timeout);
        loop {
            self.trust.check_age(unix_ms())?;
            let result = self.sets_from(&call.next_node().await).await;
            if let Some(result) = call.conclude(result) {
                return result;
            }
        }
    }

    async fn sets_from(&mut self, node: &Client) -> Result<(), Error> {
        loop {
            let handovers = node.handovers(self.trust.latest().first_epoch()).await?;
            if handovers.is_empty() {
                return Ok(());
            }
            for handover in &handovers {
                self.trust.advance(handover).map_err(VerifyError::from)?;
            }
        }
    }
}
