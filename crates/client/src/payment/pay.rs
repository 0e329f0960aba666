//! Paying a saved [`Run`] once, however often that is tried, also on a chain that continues another.

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_ledger::{AccountKey, Address, Ancestor, Checkpoint, Digest};

use super::{Record, Row, Run, Settlement, courier::Courier};
use crate::{
    AccountQuery, Error, ErrorCode, InvalidPayment, RunError, Verified, VerifyingClient,
    params::NEWEST_BLOCKS,
};

impl VerifyingClient {
    /// Signs a payment for each recipient and amount, as [`Self::prepare_all`] does. Nothing is sent.
    pub async fn prepare_run(
        &mut self,
        key: &AccountKey,
        rows: &[(Address, u64)],
    ) -> Result<Run, Error> {
        let run = Run::of(&self.prepare_all(key, rows).await?);
        let mut run = run.ok_or(Error::InvalidPayment(InvalidPayment::Transfer))?;
        run.checkpoint = Some(self.trust().checkpoint_at(run.first.unused_at));
        run.no_successor_from = Some(run.first.transfer.nonce);
        (run.checked_on, run.is_funded) = (Some(*self.trust().genesis().chain_id()), true);
        Ok(run)
    }

    /// Succeeds once each row is in a verified block. After an error or a crash, call it again with the run
    /// that `record` has saved, or with any copy of it: each row is paid once.
    ///
    /// A row is signed anew if it has lost its nonce, or if this chain continues another that had not paid
    /// it by then. With [`Run::stays_lost`], a lost nonce ends in [`Error::Conflict`].
    pub async fn pay(
        &mut self,
        key: &AccountKey,
        run: &mut Run,
        record: &mut impl Record,
    ) -> Result<(), Error> {
        if run.first.transfer.from != key.address() {
            return Err(RunError::Foreign.into());
        }
        if let Some(ancestor) = self.check_saved(run).await?
            && run.rows().any(|it| run.is_due(it))
        {
            self.carry(key, run, &ancestor).await?;
        }
        let mut courier = Courier::new(self, run, Some(record), Some(key));
        let (delivered, unproven) = (courier.deliver(None).await, courier.unproven);
        record.afterwards(run);
        delivered?;
        if let Some((_, why)) = unproven.into_iter().min_by_key(|it| is_gone(&it.1)) {
            return Err(if is_gone(&why) { RunError::Dropped.into() } else { why });
        }
        self.ensure_polled().await?;
        match run.rows().filter_map(Row::outcome).find(|it| !it.paid) {
            Some(Settlement { height, has_same_id, .. }) => {
                Err(Error::Conflict { height, has_same_id })
            }
            None => Ok(()),
        }
    }

    /// Sends another caller's run until all its nonces are used, so that the key can pay on. It signs
    /// nothing, and leaves long searches to that caller. Returns a height by which they were used, or
    /// none for the run of an earlier chain, which holds no nonce on this one.
    pub async fn see_through(
        &mut self,
        run: &mut Run,
        record: &mut impl Record,
    ) -> Result<Option<u64>, Error> {
        let genesis = self.trust().genesis();
        if run.chain(genesis).ok_or(RunError::Foreign)? != *genesis.chain_id() {
            return Ok(None);
        }
        if run.outcome().is_some() {
            return Ok(run.settled_at());
        }
        self.check_saved(run).await?;
        let mut courier = Courier::new(self, run, Some(record), None);
        let delivered = courier.deliver(Some(NEWEST_BLOCKS)).await;
        let Courier { unproven, first_seen, .. } = courier;
        record.afterwards(run);
        delivered?;
        // A block that has only just been made is worth another try, before the nodes drop it.
        for (nonces, why) in unproven {
            let is_old = Some(*nonces.end()) < first_seen && !matches!(why, Error::Fork { .. });
            if !is_old && !is_gone(&why) {
                return Err(why);
            }
        }
        // The client has seen the nonces used, and its heights never go back.
        Ok(Some(self.sender(&run.first.transfer.from, 0).await?.height))
    }

    /// Succeeds if the run's saved outcomes may be reported. It first forgets those that an earlier chain
    /// did not hand on to this one.
    pub async fn confirm(&mut self, run: &mut Run) -> Result<(), Error> {
        self.check_saved(run).await?;
        self.ensure_polled().await
    }

    /// Has a client that starts from an earlier set learn the one that was in office at `height`, so that
    /// it believes no keys which had retired by then. The saved set itself never overrules the checkpoint.
    pub async fn reach_set(
        &mut self,
        Checkpoint { chain_id, set, .. }: &Checkpoint,
        sender: &Address,
        height: u64,
    ) -> Result<(), Error> {
        let is_reached = |client: &Self| {
            chain_id != client.trust().genesis().chain_id()
                || client.trust().set_for(set.first_epoch()).is_none_or(|it| it == set)
        };
        if !is_reached(self) {
            // This most often does it, and waits for one node that is behind, but not for every node.
            self.sender(sender, height).await?;
        }
        if !is_reached(self) {
            self.follow_sets().await?;
        }
        Ok(is_reached(self).then_some(()).ok_or(RunError::OtherSet)?)
    }

    /// A sender's account at the height `least` or later. No later answer is older.
    pub async fn sender(&mut self, address: &Address, least: u64) -> Result<Verified, Error> {
        let (min_height, stale) = (Some(least), self.accepts_stale());
        self.account_with(address, AccountQuery { min_height, stale, proof: true }).await
    }

    /// Checks what is saved against this chain. Returns the ancestor for which the run is signed, if any.
    async fn check_saved(&mut self, run: &mut Run) -> Result<Option<Ancestor>, Error> {
        let genesis = self.trust().genesis();
        let chain = run.chain(genesis).ok_or(RunError::Foreign)?;
        if let Some(&ancestor) = genesis.ancestor(&chain) {
            if run.block.is_some_and(|it| it.0 == ancestor.height && it.1 != ancestor.digest) {
                return Err(RunError::Contradicted(ancestor.height).into());
            }
            run.cut(&ancestor);
            return Ok(Some(ancestor));
        }
        if run.checked_on == Some(chain) {
            return Ok(None);
        }
        let mut open = Vec::from_iter(run.rows().filter(|it| !it.is_paid()).map(Row::payment));
        open.sort_by_key(|it| it.transfer.nonce);
        self.check(&open)?;
        let sender = run.first.transfer.from;
        if let Some(checkpoint) = &run.checkpoint {
            let signed_at = open.last().map_or(run.settled_at(), |it| Some(it.unused_at));
            self.reach_set(checkpoint, &sender, signed_at.unwrap_or(0)).await?;
        }
        if let Some(height) = run.settled_at() {
            let next = self.sender(&sender, height).await?.account.unwrap_or_default().nonce;
            let is_unused = |row: &Row| row.outcome().is_some() && row.transfer.nonce >= next;
            if run.rows().any(is_unused) || self.is_contradicted(run.block).await {
                return Err(RunError::Contradicted(height).into());
            }
        }
        run.checked_on = Some(chain);
        Ok(None)
    }

    /// Whether some node has another header at this height, and none has this one. Only a chain on which
    /// an earlier release abandoned final blocks can give that answer truly.
    async fn is_contradicted(&self, block: Option<(u64, Digest)>) -> bool {
        let Some((height, digest)) = block else { return false };
        let asked = self.nodes.all().iter().map(|node| node.headers(height, height));
        let (mut answers, mut is_denied) = (FuturesUnordered::from_iter(asked), false);
        while let Some(answer) = answers.next().await {
            match answer.ok().and_then(|mut headers| headers.pop()) {
                Some(header) if header.digest() == digest => return false,
                header => is_denied |= header.is_some(),
            }
        }
        is_denied
    }

    /// Signs the rows that `ancestor` did not pay for this chain, once each is proven unpaid.
    async fn carry(
        &mut self,
        key: &AccountKey,
        run: &mut Run,
        ancestor: &Ancestor,
    ) -> Result<(), Error> {
        let least = run.least_nonce(ancestor);
        let first @ (nonce, _) = self.first_nonce(&key.address(), least).await?;
        let genesis = self.trust().genesis();
        let parent = genesis.ancestors().last().unwrap_or(ancestor);
        // On a chain between the two, a copy may have paid with any nonce that the key used there.
        if !run.is_unpaid_below(nonce) || (parent != ancestor && nonce > least) {
            return Err(RunError::Undecided(parent.chain_id).into());
        }
        run.carry(key, [&ancestor.chain_id, genesis.chain_id()], first);
        run.checked_on = Some(*genesis.chain_id());
        Ok(())
    }

    /// The sender's nonce at height 0, which is `least` or more, and a height at which it was still that.
    async fn first_nonce(&mut self, sender: &Address, least: u64) -> Result<(u64, u64), Error> {
        let now = self.sender(sender, 0).await?;
        let next = now.account.unwrap_or_default().nonce;
        for height in (1..=now.height).take_while(|_| next > least) {
            let block = self.unpolled_block(height).await?;
            if let Some((_, first)) = block.payments().find(|(_, it)| it.from == *sender) {
                return Ok((first.nonce, height - 1));
            }
        }
        Ok((next, now.height))
    }
}

fn is_gone(error: &Error) -> bool {
    error.code() == Some(ErrorCode::Gone)
}
