//! Sending one sender's payments until the chain has settled each.

use std::{collections::VecDeque, iter::repeat_n, sync::Arc};

use kestrel_ledger::{Transfer, all_signed};
use tokio::{task::JoinSet, time::Instant};

use super::{Finding, Payment, Receipt, Sent, Settlement, search::Found};
use crate::{
    AccountQuery, ApiError, Client, Error, ErrorCode, InvalidPayment, MAX_BATCH, RejectCode,
    VerifyError, VerifyingClient,
    params::{OFFER_BLOCKS, OFFERS_IN_A_ROW, PAYMENTS_IN_FLIGHT},
};

impl VerifyingClient {
    /// Hands a payment to a node, which proves nothing. Only [`Self::send`] tells if it is paid.
    pub async fn submit(&self, payment: &Payment) -> Result<(), Error> {
        self.check(&[*payment])?;
        let if_used = || Err(Error::Rejected(RejectCode::StaleNonce));
        self.hand_over(&[payment.transfer], false, if_used).await.map(drop)
    }

    /// Sends a payment, again with each block, until the chain has settled it.
    ///
    /// Only [`Error::Conflict`] proves that it is not paid and never will be. After any other error,
    /// send the same payment again, and never prepare a new one in its place.
    pub async fn send(&mut self, payment: &Payment) -> Result<Receipt, Error> {
        let mut outcome = None;
        let keep = |settlement| {
            outcome = Some(settlement);
            None
        };
        self.send_each(&[*payment], keep).await?;
        match outcome.expect("each payment is settled, or the call fails") {
            Settlement { paid: true, height, .. } => {
                Ok(Receipt { id: payment.transfer.id(), height })
            }
            Settlement { height, has_same_id, .. } => Err(Error::Conflict { height, has_same_id }),
        }
    }

    /// Sends any number of payments of one sender, whose nonces rise, and gives the outcome of each in
    /// that order. It fails only for an [invalid payment](InvalidPayment), before it has sent any.
    /// The retry timeout counts from the last payment that was settled.
    pub async fn send_all(&mut self, payments: &[Payment]) -> Result<Vec<Sent>, Error> {
        self.check(payments)?;
        let mut outcomes = Vec::new();
        let keep = |finding| {
            match finding {
                Finding::Settled(Settlement { paid: true, height, .. }, _) => {
                    let id = payments[outcomes.len()].transfer.id();
                    outcomes.push(Sent::Paid(Receipt { id, height }));
                }
                Finding::Settled(Settlement { height, has_same_id, .. }, _) => {
                    outcomes.push(Sent::Never { height, has_same_id });
                }
                Finding::Unproven(count, why) => {
                    outcomes.extend(repeat_n(Sent::Open(Arc::new(why)), count));
                }
            }
            Ok(None)
        };
        if let Err(error) = self.settle(payments, u64::MAX, keep).await {
            outcomes.resize(payments.len(), Sent::Open(Arc::new(error)));
        }
        Ok(outcomes)
    }

    /// Like [`Self::send_all`], but tells `settled` of each payment in order, as soon as it is proven.
    /// That may return one more payment, whose nonce is above all so far. After an error, those of which
    /// it was not told may be paid, now or later.
    pub async fn send_each(
        &mut self,
        payments: &[Payment],
        mut settled: impl FnMut(Settlement) -> Option<Payment>,
    ) -> Result<(), Error> {
        let tell = |finding| match finding {
            Finding::Settled(settlement, _) => Ok(settled(settlement)),
            Finding::Unproven(_, why) => Err(why),
        };
        self.send_in_steps(payments, u64::MAX, tell).await
    }

    /// Like [`Self::send_each`], but goes on past payments whose blocks cannot be had, unless `tell`
    /// returns an error. Above such a block it searches the newest `depth` of those that are kept.
    pub async fn send_in_steps(
        &mut self,
        payments: &[Payment],
        depth: u64,
        tell: impl FnMut(Finding) -> Result<Option<Payment>, Error>,
    ) -> Result<(), Error> {
        self.check(payments)?;
        self.settle(payments, depth, tell).await
    }

    async fn settle(
        &mut self,
        payments: &[Payment],
        depth: u64,
        mut tell: impl FnMut(Finding) -> Result<Option<Payment>, Error>,
    ) -> Result<(), Error> {
        let mut open = VecDeque::from_iter(payments.iter().copied());
        // A later height at which their nonces were unused, and the first epoch of the set that said so.
        let mut seen = None;
        let mut deadline = Instant::now() + self.retry_timeout;
        // The highest nonce that a node has been given, and should still hold.
        let (mut given, mut round, mut offers) = (None, 0, JoinSet::new());
        let (mut window, mut has_looked) = (PAYMENTS_IN_FLIGHT, false);
        // However long one node has taken, each other is to have the first payment for a few blocks.
        let others = self.nodes.all().len() - 1;
        let least_rounds = if others > 0 { others + OFFER_BLOCKS } else { 0 };
        let (mut last_progress, mut most_given) = (0, None);
        while let Some(&first) = open.front() {
            let mut has_offered = false;
            // The window halves while a node has no room for it, and doubles as payments are settled.
            loop {
                let within = open.iter().take(window).map(|it| it.transfer);
                let new = within.filter(|it| Some(it.nonce) > given).take(MAX_BATCH);
                let batch = Vec::from_iter(new);
                let Some(last) = batch.last() else { break };
                let can_spare = batch.len() > 1 || !has_looked;
                if let taken @ Some(_) = self.hand_over(&batch, can_spare, || Ok(())).await? {
                    given = taken;
                    // On a slow link, handing them over can take all the time that they had to become final.
                    if given < Some(last.nonce) && given > most_given {
                        (most_given, deadline) = (given, Instant::now() + self.retry_timeout);
                    }
                } else if !std::mem::replace(&mut has_looked, true) {
                    // A node takes used nonces for junk, and those need no room.
                    let sender = self.account(&last.from).await?.account.unwrap_or_default();
                    given = given.max(sender.nonce.checked_sub(1));
                } else {
                    // That may be one node's lie, so all get a whole batch even so.
                    if others > 0 && !std::mem::replace(&mut has_offered, true) {
                        (0..=others)
                            .for_each(|node| self.offer(&mut offers, node, &open, MAX_BATCH));
                    }
                    window = window.min(open.len()).div_ceil(2);
                }
            }

            let min_height =
                Some(self.seen_unused(seen).unwrap_or(first.unused_at).saturating_add(1));
            let query = AccountQuery { min_height, ..AccountQuery::default() };
            let sender = self.account_with(&first.transfer.from, query).await?;
            let signers = self.trust().latest().first_epoch();
            let next = sender.account.unwrap_or_default().nonce;
            if next > first.transfer.nonce {
                let mut unused_at = self.seen_unused(seen).unwrap_or(first.unused_at);
                while let used @ 1.. = open.partition_point(|it| it.transfer.nonce < next) {
                    let Payment { transfer, unused_at: saved } = open[0];
                    let heights = unused_at.max(saved).saturating_add(1)..=sender.height;
                    let Found { block, gap } = self.search(transfer, heights, depth).await;
                    let found = block.iter().flat_map(|it| it.transfers());
                    let mut found = found.filter(|it| it.from == transfer.from).peekable();
                    let missed = match found.peek() {
                        // Its own `unused_at` is wrong, which says nothing of the others.
                        lowest if gap.is_none() => {
                            usize::from(lowest.is_none_or(|it| it.nonce > transfer.nonce))
                        }
                        Some(lowest) => open.partition_point(|it| it.transfer.nonce < lowest.nonce),
                        None => used,
                    };
                    if missed > 0 {
                        open.drain(..missed);
                        let why = gap.unwrap_or(Error::InvalidPayment(InvalidPayment::UnusedAt));
                        open.extend(tell(Finding::Unproven(missed, why))?);
                    }
                    let Some(block) = &block else { continue };
                    let (height, digest) = (block.height(), block.digest());
                    for found in found {
                        if let Some(own) = open.pop_front_if(|it| it.transfer.nonce == found.nonce)
                        {
                            let settlement = self.compare(&own.transfer, found, height)?;
                            open.extend(tell(Finding::Settled(settlement, digest))?);
                            unused_at = height;
                        }
                    }
                }
                deadline = Instant::now() + self.retry_timeout;
                (window, last_progress) = (PAYMENTS_IN_FLIGHT.min(2 * window), round);
            } else if Instant::now() > deadline && round - last_progress >= least_rounds {
                return Err(ApiError::not_yet("the payment is not final yet").into());
            } else {
                // A node can accept a transfer and drop it unnoticed, so each gets the first in turn.
                (given, round) = (None, round + 1);
                self.offer(&mut offers, round, &open, MAX_BATCH.min(window));
                if (round - last_progress).is_multiple_of(OFFER_BLOCKS) {
                    // A balancer that takes turns may have given each of those to a node that is cut off.
                    let node = self.nodes.nth(round);
                    offers.spawn(async move {
                        for _ in 0..OFFERS_IN_A_ROW {
                            let Ok(_) = node.submit(&[first.transfer]).await else { return };
                        }
                    });
                }
            }
            seen = Some((sender.height, signers));
        }
        Ok(())
    }

    /// Gives the first payments to the node at this place in the list, without waiting for its answer.
    fn offer(&self, offers: &mut JoinSet<()>, place: usize, open: &VecDeque<Payment>, most: usize) {
        let batch = Vec::from_iter(open.iter().take(most).map(|it| it.transfer));
        let node = self.nodes.nth(place);
        while offers.try_join_next().is_some() {}
        offers.spawn(async move { drop(node.submit(node.portions.transfers.of(&batch)).await) });
    }

    fn check(&self, payments: &[Payment]) -> Result<(), Error> {
        let transfers = Vec::from_iter(payments.iter().map(|it| it.transfer));
        if !transfers.is_sorted_by(|one, next| one.from == next.from && one.nonce < next.nonce) {
            return Err(Error::InvalidPayment(InvalidPayment::Order));
        }
        let chain = self.trust().genesis().chain_id();
        let are_signed = transfers.chunks(MAX_BATCH).all(|batch| all_signed(chain, batch));
        if !are_signed || transfers.iter().any(|it| it.amount == 0) {
            return Err(Error::InvalidPayment(InvalidPayment::Transfer));
        }
        Ok(())
    }

    /// Gives a node as much of `batch` as its link carries, and returns the last nonce of that. With
    /// `can_spare`, none if a node has no room. `if_used` is the result if a node says that a nonce is used.
    async fn hand_over(
        &self,
        batch: &[Transfer],
        can_spare: bool,
        if_used: fn() -> Result<(), Error>,
    ) -> Result<Option<u64>, Error> {
        let is_full = |error: &Error| {
            matches!(error.code(), Some(ErrorCode::SenderFull | ErrorCode::MempoolFull))
        };
        let submit = |node: Client| async move {
            let batch = node.portions.transfers.of(batch);
            let answer = match node.submit(batch).await {
                Err(error) if can_spare && is_full(&error) => return Ok(None),
                answer => answer?,
            };
            answer.rejected.iter().try_for_each(|it| match it.code {
                RejectCode::StaleNonce => if_used(),
                _ => Err(VerifyError::FalseRejection.into()),
            })?;
            Ok(batch.last().map(|it| it.nonce))
        };
        self.nodes.ask(self.retry_timeout, submit).await
    }

    /// The height in `seen`, unless a handover has since shown that its signers had retired by then.
    fn seen_unused(&mut self, seen: Option<(u64, u64)>) -> Option<u64> {
        self.share_trust();
        let set_of = |height| self.trust().checkpoint_at(height).set.first_epoch();
        let seen = seen.filter(|&(height, signers)| set_of(height) == signers);
        seen.map(|(height, _)| height)
    }

    /// What became of `own`, given the transfer that used its nonce in the block at `height`.
    fn compare(&self, own: &Transfer, found: &Transfer, height: u64) -> Result<Settlement, Error> {
        let paid = found == own;
        // A conflict has the caller pay again, so it rests on no validator's word alone.
        if !paid && !found.is_signed(self.trust().genesis().chain_id()) {
            return Err(VerifyError::UnsignedRival.into());
        }
        Ok(Settlement { paid, height, has_same_id: paid || found.id() == own.id() })
    }
}
