//! Paying a saved [`Run`] once, however often that is tried, also on a chain that continues another.

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_ledger::{Address, Ancestor, Checkpoint, Digest, Unsealed};

use super::{
    Part, Payment, Record, Row, Run, Signer,
    bundle::Bundle,
    courier::{Aim, Courier},
    deadline,
    send::NoRecord,
};
use crate::{
    AccountQuery, Error, ErrorCode, InvalidPayment, RunError, Verified, VerifyingClient,
    params::NEWEST_BLOCKS,
};

impl VerifyingClient {
    /// Signs a payment for each part or split, with one nonce after another, unless the sender cannot pay all.
    /// Nothing is sent.
    ///
    /// With `until`, in Unix milliseconds, no honest leader takes them later. They are also bound to as many
    /// blocks from a polled height as there are seconds left, and only that holds against any leader.
    pub async fn prepare_run(
        &mut self,
        signer: &dyn Signer,
        parts: &[Part],
        until: Option<u64>,
    ) -> Result<Run, Error> {
        let (from, units) = (signer.address(), parts.chunk_by(|_, next| next.is_joined));
        let key_for = |unit: &[Part]| {
            signer.key().filter(|_| until.is_none() && !unit.iter().any(Part::has_terms))
        };
        let seals = units.clone().filter(|it| key_for(it).is_none()).count() as u64;
        if until.is_some() {
            self.recent_account(&from, 0).await?;
        }
        let rows = Vec::from_iter(parts.iter().map(|it| (it.to, it.amount)));
        let (mut nonce, unused_at) = self.next_nonce(&from, &rows, seals).await?;
        if seals > 0 {
            self.require_bundles(unused_at)?;
        }
        let (chain, deadline) = (*self.trust().genesis().chain_id(), deadline(unused_at, until)?);
        let mut sign = |unit: &[Part]| {
            let (transfer, bundle) = match key_for(unit) {
                Some(key) => (key.unique_transfer(&chain, unit[0].to, unit[0].amount, nonce), None),
                None => {
                    let terms = (deadline, Unsealed::new_salt());
                    let bundle = Bundle::sign(signer, &chain, nonce, unit.iter().copied(), terms)?;
                    (bundle.0[0], Some(bundle))
                }
            };
            nonce += unit.len() as u64;
            Ok(Row::new(Payment { transfer, unused_at }, bundle))
        };
        let run = Run::of(units.map(&mut sign).collect::<Result<Vec<_>, Error>>()?);
        let mut run = run.ok_or(Error::InvalidPayment(InvalidPayment::Transfer))?;
        self.just_signed(&run.first.transfer);
        run.checkpoint = Some(self.trust().checkpoint_at(unused_at));
        run.no_successor_from = Some(run.first.transfer.nonce);
        (run.checked_on, run.is_funded) = (Some(chain), true);
        Ok(run)
    }

    /// Succeeds once each row is in a verified block. After an error or a crash, call it again with the run
    /// that `record` has saved, or with any copy of it: each row is paid once.
    ///
    /// A row is signed anew if it has lost its nonce, or if this chain continues another that had not paid
    /// it by then and the run [may be carried over](Run::may_carry_over). If the run [keeps a loss](Run::keeps_loss), that ends in [`Error::Conflict`] or [`Error::Never`].
    pub async fn pay(
        &mut self,
        signer: &dyn Signer,
        run: &mut Run,
        record: &mut impl Record,
    ) -> Result<(), Error> {
        self.settle(run, Some(record), Aim::Pay(signer)).await?;
        run.failure().map_or(Ok(()), Err)
    }

    /// The same for a run that is [sealed](super::Proposal::seal), and so is never signed anew. It is sent even if
    /// its funds or an earlier nonce have yet to come.
    pub async fn send_run(&mut self, run: &mut Run) -> Result<(), Error> {
        self.settle(run, None::<&mut NoRecord>, Aim::Send).await?;
        run.failure().map_or(Ok(()), Err)
    }

    /// Succeeds once each row is proven to be paid or never to be, by any copy of the run. **Look at the rows:** a
    /// cancel beats a payment that lacks funds or an earlier nonce, and races any other.
    ///
    /// It pays 1 to oneself with every nonce up to the run's, which also ends any other payment with one of those.
    /// On a chain that continues another, one that was signed anew only loses its nonce.
    /// A cancel that this chain has left out of the one before is made again.
    pub async fn cancel(
        &mut self,
        signer: &dyn Signer,
        run: &mut Run,
        record: &mut impl Record,
    ) -> Result<(), Error> {
        let Some(mut copy) = run.without_undone_cancels(self.trust().genesis()) else {
            return self.settle(run, Some(record), Aim::Cancel(signer)).await;
        };
        // Saved any sooner, it would pass for an open payment, and be paid.
        self.settle(&mut copy, None::<&mut NoRecord>, Aim::Cancel(signer)).await?;
        *run = copy;
        record.afterwards(run);
        Ok(())
    }

    async fn settle<R: Record>(
        &mut self,
        run: &mut Run,
        mut record: Option<&mut R>,
        aim: Aim<'_>,
    ) -> Result<(), Error> {
        if aim.signer().is_some_and(|it| it.address() != run.first.transfer.from) {
            return Err(RunError::Foreign.into());
        }
        let mut uncarried = None;
        if let Some(ancestor) = self.check_saved(run).await?
            && run.due().next().is_some()
        {
            uncarried = Some(run.clone());
            self.carry(aim, run, &ancestor).await?;
        }
        let mut courier = Courier::new(self, run, record.as_deref_mut(), aim);
        let delivered = courier.deliver(None).await;
        let Courier { unproven, has_admitted, .. } = courier;
        let is_settled = delivered.is_ok() && unproven.is_empty();
        if let Some(uncarried) = uncarried.filter(|_| !has_admitted && !is_settled) {
            *run = uncarried;
        }
        record.iter_mut().for_each(|it| it.afterwards(run));
        delivered?;
        if let Some((_, why)) = unproven.into_iter().min_by_key(|it| is_gone(&it.1)) {
            return Err(if is_gone(&why) { RunError::Dropped.into() } else { why });
        }
        self.ensure_polled().await
    }

    /// Sends another caller's run until all its nonces are used, so that the key can pay on. It signs
    /// none anew, and leaves long searches to that caller. Returns a height by which they were used, or
    /// none for the run of an earlier chain, which holds no nonce on this one.
    pub async fn see_through(
        &mut self,
        signer: &dyn Signer,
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
        let mut courier = Courier::new(self, run, Some(record), Aim::SeeThrough(signer));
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
            if run.without_undone_cancels(genesis).is_some() {
                return Err(RunError::CancelUndone.into());
            }
            run.cut(&ancestor);
            // A height alone names no block on a chain that has had two histories.
            if let Some(used) = run.last_used_nonce(&ancestor)
                && run.block != Some((ancestor.height, ancestor.digest))
            {
                let now =
                    self.sender(&run.first.transfer.from, 0).await?.account.unwrap_or_default();
                if now.nonce <= used || run.first_nonce_here.is_some_and(|it| it <= used) {
                    return Err(RunError::NoTrace(chain).into());
                }
            }
            return Ok(Some(ancestor));
        }
        if run.checked_on == Some(chain) {
            return Ok(None);
        }
        let mut open = Vec::from_iter(run.rows().filter(|it| !it.is_paid()));
        open.sort_by_key(|it| it.transfer.nonce);
        self.check(&open)?;
        let sender = run.first.transfer.from;
        if let Some(checkpoint) = &run.checkpoint {
            let signed_at = open.last().map_or(run.settled_at(), |it| Some(it.unused_at));
            self.reach_set(checkpoint, &sender, signed_at.unwrap_or(0)).await?;
        }
        if let Some(height) = run.settled_at() {
            let next = self.sender(&sender, height).await?.account.unwrap_or_default().nonce;
            let is_unused = |row: &Row| row.used_at().is_some() && row.transfer.nonce >= next;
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

    /// Signs the rows that `ancestor` did not pay for this chain, or ends them, once each is proven unpaid.
    async fn carry(
        &mut self,
        aim: Aim<'_>,
        run: &mut Run,
        ancestor: &Ancestor,
    ) -> Result<(), Error> {
        // An account that was declared lost has begun again at nonce 0, whatever it had paid.
        let may_be_lost = !self.trust().genesis().has_every_account();
        let least = if may_be_lost { 0 } else { run.least_nonce(ancestor) };
        let first @ (nonce, _) = self.first_nonce(&run.first.transfer.from, least).await?;
        let genesis = self.trust().genesis();
        let parent = genesis.ancestors().last().unwrap_or(ancestor);
        let is_too_late = parent == ancestor && run.is_signed_after(ancestor);
        if may_be_lost && nonce == 0 && !is_too_late || run.last_used_nonce(ancestor) >= Some(nonce)
        {
            return Err(RunError::NoTrace(ancestor.chain_id).into());
        }
        // On a chain between the two, a copy may have paid with any nonce that the key used there.
        if !run.is_unpaid_below(nonce) || (parent != ancestor && nonce > least) {
            return Err(RunError::Undecided(parent.chain_id).into());
        }
        let Some(signer) = aim.signer().filter(|_| !run.is_signed_for_good()) else {
            run.leave_behind(ancestor);
            return Ok(());
        };
        run.due().try_for_each(|it| run.refuse_doubtful_loss(it))?;
        if matches!(aim, Aim::Pay(_)) && !run.may_carry_over {
            return Err(RunError::NotCarried(ancestor.chain_id).into());
        }
        *run = run.clone().carried(signer, [&ancestor.chain_id, genesis.chain_id()], first)?;
        run.checked_on = Some(*genesis.chain_id());
        Ok(())
    }

    /// The sender's nonce at height 0, which is `least` or more, and a height at which it was still that.
    async fn first_nonce(&mut self, sender: &Address, least: u64) -> Result<(u64, u64), Error> {
        let now = self.sender(sender, 0).await?;
        let next = now.account.unwrap_or_default().nonce;
        for height in (1..=now.height).take_while(|_| next > least) {
            let block = self.unpolled_block(height).await;
            let block = block.map_err(|why| {
                if is_gone(&why) { RunError::FirstBlocksDropped.into() } else { why }
            })?;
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
