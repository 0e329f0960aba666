//! What the state machine acts on: real nodes, and the bytes of a run's payments.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use kestrel_ledger::{AccountKey, Address, Digest, Transfer};
use tokio::{
    task::JoinSet,
    time::{Instant, timeout},
};

use super::{
    Payment, Record, Row, Run, Settlement,
    settler::{Nonces, Open, Settler, Sighting, Start, Succession, World},
};
use crate::{
    Client, Error, ErrorCode, RejectCode, RunError, TransferFate, VerifyError, VerifyingClient,
    params::HOLDS_TIMEOUT,
};

pub(super) struct Courier<'a, R> {
    client: &'a mut VerifyingClient,
    run: &'a mut Run,
    /// Without one, nothing is saved, and the funds are not checked again.
    record: Option<&'a mut R>,
    /// Without it, nothing is signed anew.
    key: Option<&'a AccountKey>,
    /// Whether its outcomes go to the payments' own caller, and so need a poll.
    reports: bool,
    /// The place of each row that is not paid, by its nonce.
    places: BTreeMap<u64, usize>,
    began: Instant,
    /// The last block that was read, and the sender's transfers in it by their nonces.
    block: (u64, Digest),
    found: BTreeMap<u64, Transfer>,
    /// The node that took the last submission.
    holder: Option<Client>,
    offers: JoinSet<()>,
    /// The nonces that are used, and why no block shows by what.
    pub unproven: Vec<(Nonces, Error)>,
    /// The sender's next nonce before anything was sent.
    pub first_seen: Option<u64>,
}

impl<'a, R: Record> Courier<'a, R> {
    pub fn new(
        client: &'a mut VerifyingClient,
        run: &'a mut Run,
        record: Option<&'a mut R>,
        key: Option<&'a AccountKey>,
    ) -> Self {
        let unpaid = run.rows().enumerate().filter(|(_, row)| !row.is_paid());
        Self {
            places: unpaid.map(|(at, row)| (row.transfer.nonce, at)).collect(),
            reports: key.is_some() || record.is_none(),
            client,
            run,
            record,
            key,
            began: Instant::now(),
            block: (0, Digest([0; 32])),
            found: BTreeMap::new(),
            holder: None,
            offers: JoinSet::new(),
            unproven: Vec::new(),
            first_seen: None,
        }
    }

    /// Runs the machine, unless it has nothing to do.
    pub async fn deliver(&mut self, depth: Option<u64>) -> Result<(), Error> {
        let mut unpaid = Vec::from_iter(self.run.rows().filter(|it| !it.is_paid()));
        unpaid.sort_by_key(|it| it.transfer.nonce);
        let (open, lost): (Vec<_>, _) = unpaid.into_iter().partition(|it| it.outcome().is_none());
        let originals = self.record.as_ref().and_then(|it| it.originals());
        let succession = Succession {
            lost: lost.iter().map(|it| it.transfer.nonce).collect(),
            highest: self.run.last_nonce(),
            originals: originals.filter(|_| self.run.knows_successors),
        };
        let signs_anew = self.key.is_some() && !self.run.keeps_loss();
        if open.is_empty() && (lost.is_empty() || !signs_anew) {
            return Ok(());
        }
        let as_open = |row: &Row| Open { nonce: row.transfer.nonce, unused_at: row.unused_at };
        let start = Start {
            open: open.into_iter().map(as_open).collect(),
            nodes: self.client.nodes.all().len(),
            patience_ms: self.client.retry_timeout.as_millis().try_into().unwrap_or(u64::MAX),
            settled_at: self.run.settled_at().unwrap_or(0),
            depth,
            succession: signs_anew.then_some(succession),
        };
        Settler::run(self, start).await
    }

    fn sender(&self) -> Address {
        self.run.first.transfer.from
    }

    fn row(&mut self, nonce: u64) -> &mut Row {
        self.run.row_mut(self.places[&nonce])
    }

    fn transfers(&mut self, nonces: Nonces) -> Vec<Transfer> {
        self.places.range(nonces).map(|(_, at)| self.run.row_mut(*at).transfer).collect()
    }
}

impl<R: Record> World for Courier<'_, R> {
    fn now(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    async fn account(&mut self, min_height: u64) -> Result<Sighting, Error> {
        let sender = self.client.sender(&self.sender(), min_height).await?;
        let nonce = sender.account.unwrap_or_default().nonce;
        self.first_seen.get_or_insert(nonce);
        let signers = self.client.trust().latest().first_epoch();
        Ok(Sighting { height: sender.height, nonce, signers })
    }

    async fn admit(&mut self, next: u64) -> Result<(), Error> {
        let (sender, run) = (self.sender(), &mut *self.run);
        let Some(record) = &mut self.record else { return Ok(()) };
        let Some((&nonce, &at)) = self.places.range(next..).next() else { return Ok(()) };
        if nonce != next {
            return Err(RunError::Gap { nonce, next }.into());
        }
        if run.row_mut(at).origin.is_some() {
            run.checkpoint = Some(self.client.trust().checkpoint_at(run.row_mut(at).unused_at));
        }
        if !std::mem::take(&mut run.is_funded) {
            let may_be_made = |row: &&Row| row.transfer.nonce >= next || row.outcome().is_some();
            let due = run.rows().filter(|it| run.is_due(it)).filter(may_be_made);
            let due = Vec::from_iter(due.map(|it| (it.transfer.to, it.transfer.amount)));
            self.client.funded_sender(&sender, &due).await?;
        }
        Ok(record.before_sending(run).map_err(RunError::Record)?)
    }

    async fn submit(&mut self, nonces: Nonces, can_spare: bool) -> Result<Option<u64>, Error> {
        let batch = self.transfers(nonces);
        let taken = self.client.hand_over(&batch, can_spare, || Ok(())).await?;
        Ok(taken.map(|(node, nonce)| {
            self.holder = Some(node);
            nonce
        }))
    }

    fn offer(&mut self, node: usize, nonces: Nonces, times: usize) {
        let (node, batch) = (self.client.nodes.nth(node), self.transfers(nonces));
        while self.offers.try_join_next().is_some() {}
        self.offers.spawn(async move {
            for _ in 0..times {
                let Ok(_) = node.submit(node.portions.transfers.of(&batch)).await else { return };
            }
        });
    }

    async fn holds(&mut self, nonce: u64) -> bool {
        let id = self.row(nonce).transfer.id();
        let Some(node) = &self.holder else { return false };
        let fate = timeout(HOLDS_TIMEOUT, node.transfer(&id)).await;
        matches!(fate, Ok(Ok(TransferFate::Pending | TransferFate::Final { .. })))
    }

    async fn locate(&mut self, nonce: u64, asks_all: bool) -> Vec<u64> {
        let (id, best) = (self.row(nonce).transfer.id(), [self.client.nodes.best()]);
        let nodes = if asks_all { self.client.nodes.all() } else { &best };
        let fates = join_all(nodes.iter().map(|node| node.transfer(&id))).await;
        let height = |fate| match fate {
            Ok(TransferFate::Final { height }) => Some(height),
            _ => None,
        };
        fates.into_iter().filter_map(height).collect()
    }

    async fn read(&mut self, height: u64, is_hasty: bool) -> Result<Option<Nonces>, Error> {
        let sender = self.sender();
        let mut hasty = is_hasty.then(|| self.client.clone().with_retry_timeout(Duration::ZERO));
        let client = hasty.as_mut().unwrap_or(self.client);
        let block = loop {
            let block = client.unpolled_block(height).await?;
            let is_relied_on = self.reports && block.payments().any(|(_, it)| it.from == sender);
            if !is_relied_on || client.stands_after_poll().await? {
                break block;
            }
        };
        let own = block.payments().map(|(_, it)| it).filter(|it| it.from == sender);
        self.found = own.map(|it| (it.nonce, *it)).collect();
        self.block = (height, block.digest());
        let ends = self.found.first_key_value().zip(self.found.last_key_value());
        Ok(ends.map(|(low, high)| *low.0..=*high.0))
    }

    fn settle(&mut self, nonce: u64) -> Result<bool, Error> {
        let (own, height) = (self.row(nonce).transfer, self.block.0);
        let found = self.found.get(&nonce).ok_or(VerifyError::Contradiction)?;
        let paid = *found == own;
        // A conflict has the caller pay again, so it rests on no validator's word alone.
        if !paid && !found.is_signed(self.client.trust().genesis().chain_id()) {
            return Err(VerifyError::UnsignedRival.into());
        }
        let has_same_id = paid || found.id() == own.id();
        self.row(nonce).set_outcome(Some(Settlement { paid, height, has_same_id }));
        self.run.block = self.run.block.max(Some(self.block));
        if paid {
            self.places.remove(&nonce);
            self.record.iter_mut().for_each(|it| it.count_unpaid(self.places.len()));
        }
        Ok(paid)
    }

    fn give_up(&mut self, nonces: Nonces, why: Error) {
        self.unproven.push((nonces, why));
    }

    fn sign_anew(&mut self, lost: u64, Open { nonce, unused_at }: Open) -> Result<(), Error> {
        let key = self.key.expect("only a run with a key has a succession");
        let (chain, knows_successors) =
            (*self.client.trust().genesis().chain_id(), self.run.knows_successors);
        let row = self.row(lost);
        if let Some(rival) = row.outcome().filter(|it| it.has_same_id && !knows_successors) {
            return Err(RunError::MaybePaid { height: rival.height, nonce: lost }.into());
        }
        row.succeed(Payment { transfer: key.successor(&chain, &row.transfer, nonce), unused_at });
        let at = self.places.remove(&lost);
        self.places.extend(at.map(|at| (nonce, at)));
        self.run.no_successor_from = None;
        Ok(())
    }
}

impl VerifyingClient {
    /// Gives a node as much of `batch` as its link carries, and returns that node and the last nonce. With
    /// `can_spare`, none if a node has no room. `if_used` is the result if a node says that a nonce is used.
    pub(super) async fn hand_over(
        &self,
        batch: &[Transfer],
        can_spare: bool,
        if_used: fn() -> Result<(), Error>,
    ) -> Result<Option<(Client, u64)>, Error> {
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
            Ok(batch.last().map(|it| (node.clone(), it.nonce)))
        };
        self.nodes.ask(self.retry_timeout, submit).await
    }
}
