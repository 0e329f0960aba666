//! What the state machine acts on: real nodes, and the bytes of a run's payments.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    mem,
    time::Duration,
};

use futures::future::join_all;
use kestrel_ledger::{Address, Block, ChainId, Digest, MAX_ROWS, Transfer, Unit, units_signed};
use tokio::{
    task::JoinSet,
    time::{Instant, timeout},
};

use super::{
    Originals, Record, Row, Run, Settlement, Signer,
    bundle::Bundle,
    settler::{Fate, Goal, Nonces, Open, Settler, Sighting, Start, Succession, World},
    target::Target,
};
use crate::{
    Client, Ending, Error, ErrorCode, MAX_BATCH, RejectCode, RunError, TransferFate, VerifyError,
    VerifyingClient, params::HOLDS_TIMEOUT,
};

/// The reference of the payments to oneself that use up the other nonces of a split which has lost its first.
const FILLER: &str = "unused nonce";

#[derive(Clone, Copy)]
pub(super) enum Aim<'a> {
    /// Nothing is signed.
    Send,
    /// Nor is any payment, but only what fills a [gap](Courier::gap).
    SeeThrough(&'a dyn Signer),
    Pay(&'a dyn Signer),
    /// See [`Goal::Cancel`].
    Cancel(&'a dyn Signer),
}

impl<'a> Aim<'a> {
    pub fn signer(self) -> Option<&'a dyn Signer> {
        match self {
            Self::Send | Self::SeeThrough(_) => None,
            Self::Pay(signer) | Self::Cancel(signer) => Some(signer),
        }
    }
}

/// What the newest wave of successors has replaced, until that is admitted.
#[derive(Default)]
struct Replaced {
    /// Each lost row with its place.
    rows: Vec<(usize, Row)>,
    no_successor_from: Option<u64>,
}

pub(super) struct Courier<'a, R> {
    client: &'a mut VerifyingClient,
    run: &'a mut Run,
    /// Without one, nothing is saved, and the funds are not checked again.
    record: Option<&'a mut R>,
    aim: Aim<'a>,
    target: Target,
    /// Whether its outcomes go to the payments' own caller, and so need a poll.
    reports: bool,
    /// The place of each row that is not paid, by its nonce.
    places: BTreeMap<u64, usize>,
    began: Instant,
    /// The sender's next nonce, as it was last seen, and at which height.
    next: u64,
    height: u64,
    /// A height that a poll has shown to be the newest, and that nonce there.
    polled: Option<(u64, u64)>,
    /// The last block that was read, and the records of the sender's units in it by their first nonces.
    block: (u64, Digest),
    found: BTreeMap<u64, Vec<Transfer>>,
    originals: Option<Originals>,
    replaced: Replaced,
    /// The cancels that are signed, by their first and last nonces. A device takes long for each.
    cancels: BTreeMap<(u64, u64), Vec<Transfer>>,
    /// The node that took the last submission.
    holder: Option<Client>,
    offers: JoinSet<()>,
    /// The nonces that are used, and why no block shows by what.
    pub unproven: Vec<(Nonces, Error)>,
    /// The sender's next nonce before anything was sent.
    pub first_seen: Option<u64>,
    /// Whether the record has allowed any payment to be sent.
    pub has_admitted: bool,
}

impl<'a, R: Record> Courier<'a, R> {
    pub fn new(
        client: &'a mut VerifyingClient,
        run: &'a mut Run,
        record: Option<&'a mut R>,
        aim: Aim<'a>,
    ) -> Self {
        let unpaid = run.rows().enumerate().filter(|(_, row)| !row.is_paid());
        Self {
            places: unpaid.map(|(at, row)| (row.transfer.nonce, at)).collect(),
            reports: aim.signer().is_some() || record.is_none(),
            originals: record
                .as_ref()
                .and_then(|it| it.originals())
                .filter(|_| run.knows_successors),
            target: Target::of(run, client.trust().genesis()),
            client,
            run,
            record,
            aim,
            next: 0,
            height: 0,
            polled: None,
            began: Instant::now(),
            block: (0, Digest([0; 32])),
            found: BTreeMap::new(),
            replaced: Replaced::default(),
            cancels: BTreeMap::new(),
            holder: None,
            offers: JoinSet::new(),
            unproven: Vec::new(),
            first_seen: None,
            has_admitted: false,
        }
    }

    /// Runs the machine, unless it has nothing to do.
    pub async fn deliver(&mut self, depth: Option<u64>) -> Result<(), Error> {
        let delivered = self.run_machine(depth).await;
        self.take_back_unsent();
        delivered
    }

    /// Other copies sign the whole wave, so a cancel of only a part would leave them rows to pay.
    fn complete_wave(&mut self) -> Result<(), Error> {
        let own = self.run.rows().filter(|it| it.paid_on.is_none());
        let (mut last, unused_at) =
            (self.run.last_nonce(), own.map(|it| it.unused_at).fold(0, u64::max));
        for lost in self.run.missing_from_wave() {
            let successor = Open { nonce: last + 1, unused_at, last_height: None };
            last = self.sign_anew(lost, successor)?.unwrap_or(successor.nonce);
        }
        Ok(())
    }

    async fn run_machine(&mut self, depth: Option<u64>) -> Result<(), Error> {
        let signs_anew = self.aim.signer().is_some() && !self.run.keeps_loss();
        if signs_anew || matches!(self.aim, Aim::Cancel(_)) {
            self.complete_wave()?;
        }
        let mut unpaid = Vec::from_iter(self.run.rows().filter(|it| !it.is_paid()));
        unpaid.sort_by_key(|it| it.transfer.nonce);
        let (open, lost): (Vec<_>, _) = unpaid.into_iter().partition(|it| it.outcome().is_none());
        let succession = Succession {
            lost: lost.iter().map(|it| it.transfer.nonce).collect(),
            highest: self.run.last_nonce(),
        };
        if open.is_empty() && (lost.is_empty() || !signs_anew) {
            return Ok(());
        }
        let as_open = |row: &Row| Open {
            nonce: row.transfer.nonce,
            unused_at: row.unused_at,
            last_height: row.last_height(),
        };
        let start = Start {
            open: open.into_iter().map(as_open).collect(),
            goal: if let Aim::Cancel(_) = self.aim { Goal::Cancel } else { Goal::Pay },
            nodes: self.client.nodes.all().len(),
            patience_ms: self.client.retry_timeout.as_millis().try_into().unwrap_or(u64::MAX),
            settled_at: self.run.settled_at().unwrap_or(0),
            depth,
            succession: signs_anew.then_some(succession),
        };
        Settler::run(self, start).await
    }

    /// Drops a wave of successors that was refused, or signed only to be cancelled, unless all of it is settled. Saved
    /// as open, it would be sent by the key's next command. It goes whole, so that it is derived again as one wave.
    fn take_back_unsent(&mut self) {
        let Replaced { rows, no_successor_from } = mem::take(&mut self.replaced);
        if rows.iter().any(|(at, _)| self.run.row_mut(*at).outcome().is_none()) {
            rows.into_iter().for_each(|(at, lost)| *self.run.row_mut(at) = lost);
            self.run.no_successor_from = no_successor_from;
        }
    }

    fn sender(&self) -> Address {
        self.run.first.transfer.from
    }

    fn row(&mut self, nonce: u64) -> &mut Row {
        self.run.row_mut(self.places[&nonce])
    }

    fn chain(&self) -> ChainId {
        *self.client.trust().genesis().chain_id()
    }

    /// What is sent for these payments.
    fn records(&mut self, nonces: Nonces) -> Vec<Transfer> {
        let places = self.places.range(nonces);
        places.flat_map(|(_, at)| self.run.row_mut(*at).records().to_vec()).collect()
    }

    /// The records of each cancel for these nonces.
    fn cancels(&mut self, nonces: Nonces) -> Result<Vec<Vec<Transfer>>, Error> {
        let (signer, chain) = (self.aim.signer().expect("a cancel has a signer"), self.chain());
        let cancel = |first: u64| {
            let last = first.saturating_add(MAX_ROWS as u64 - 1).min(*nonces.end());
            Ok(match self.cancels.entry((first, last)) {
                Entry::Occupied(signed) => signed.get().clone(),
                Entry::Vacant(new) => {
                    let salt = self.target.0;
                    new.insert(Bundle::to_oneself(signer, &chain, first..=last, None, salt)?)
                        .clone()
                }
            })
        };
        nonces.clone().step_by(MAX_ROWS).map(cancel).collect()
    }

    /// The nonces that a split has left unused by losing its first, if later rows wait for them.
    fn gap(&self) -> Option<(&'a dyn Signer, Nonces)> {
        let (Aim::Pay(signer) | Aim::SeeThrough(signer), (&first, _)) =
            (self.aim, self.places.range(self.next..).next()?)
        else {
            return None;
        };
        let is_gap = (1..MAX_ROWS as u64).contains(&(first - self.next))
            && self.run.parts().any(|it| it.is_joined);
        is_gap.then(|| (signer, self.next..=first - 1))
    }
}

impl<R: Record> World for Courier<'_, R> {
    fn now(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    async fn account(&mut self, min_height: u64) -> Result<Sighting, Error> {
        let sender = self.client.sender(&self.sender(), min_height).await?;
        let nonce = sender.account.unwrap_or_default().nonce;
        (self.next, self.height) = (nonce, sender.height);
        self.first_seen.get_or_insert(nonce);
        let signers = self.client.trust().latest().first_epoch();
        Ok(Sighting { height: sender.height, nonce, signers })
    }

    async fn admit(&mut self, next: u64) -> Result<(), Error> {
        let Some((&nonce, &at)) = self.places.range(next..).next() else { return Ok(()) };
        let (sender, is_filled, run) = (self.sender(), self.gap().is_some(), &mut *self.run);
        let Some(record) = &mut self.record else { return Ok(()) };
        if nonce != next && !is_filled {
            return Err(RunError::Gap { nonce, next }.into());
        }
        if run.row_mut(at).origin.is_some() {
            // A chain that continues another may have an earlier protocol. Saved as open, a bundle would block its key.
            if run.due().any(Row::is_bundle) {
                self.client.require_bundles(self.height)?;
            }
            run.checkpoint = Some(self.client.trust().checkpoint_at(run.row_mut(at).unused_at));
        }
        if !mem::take(&mut run.is_funded) {
            let may_be_made = |row: &&Row| row.transfer.nonce >= next || row.outcome().is_some();
            let due = Vec::from_iter(run.due().filter(may_be_made));
            let rows =
                Vec::from_iter(due.iter().flat_map(|it| it.parts()).map(|it| (it.to, it.amount)));
            self.client.funded(&sender, &rows, due.iter().map(|it| it.seals()).sum()).await?;
        }
        record.before_sending(run).map_err(RunError::Record)?;
        (self.replaced, self.has_admitted) = (Replaced::default(), true);
        Ok(())
    }

    async fn submit(&mut self, nonces: Nonces, can_spare: bool) -> Result<Option<u64>, Error> {
        if let Some((signer, gap)) = self.gap() {
            let filler =
                Bundle::to_oneself(signer, &self.chain(), gap, FILLER.parse().ok(), [0; 8])?;
            self.client.hand_over(&filler, false, |_| Ok(())).await?;
        }
        let batch = self.records(nonces);
        let taken = self.client.hand_over(&batch, can_spare, |_| Ok(())).await?;
        Ok(taken.map(|(node, nonce)| {
            self.holder = Some(node);
            nonce
        }))
    }

    fn offer(&mut self, node: usize, nonces: Nonces, times: usize) {
        let (node, batch) = (self.client.nodes.nth(node), self.records(nonces));
        while self.offers.try_join_next().is_some() {}
        self.offers.spawn(async move {
            for _ in 0..times {
                let Ok(_) = give(&node, &batch).await else { return };
            }
        });
    }

    async fn holds(&mut self, nonce: u64) -> bool {
        // Fillers depend on the sender's next nonce, so they are sent after each block.
        let id = self.row(nonce).id();
        let Some(node) = self.holder.as_ref().filter(|_| self.gap().is_none()) else {
            return false;
        };
        let fate = timeout(HOLDS_TIMEOUT, node.transfer(&id)).await;
        matches!(fate, Ok(Ok(TransferFate::Pending | TransferFate::Final { .. })))
    }

    async fn locate(&mut self, nonce: u64, asks_all: bool) -> Vec<u64> {
        let (id, best) = (self.row(nonce).id(), [self.client.nodes.best()]);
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
        (self.found, self.block) = (units_of(&block, &sender)?, (height, block.digest()));
        let nonces = self.found.values().flatten().filter(|it| !it.is_note()).map(|it| it.nonce);
        Ok(nonces.clone().min().zip(nonces.max()).map(|(low, high)| low..=high))
    }

    fn settle(&mut self, nonce: u64) -> Result<Fate, Error> {
        let (height, chain, own) =
            (self.block.0, self.chain(), self.run.row_mut(self.places[&nonce]));
        let found =
            self.found.range(..=nonce).next_back().and_then(|(_, it)| Unit::cut(it).next()?.ok());
        let found = found.filter(|it| it.payments().iter().any(|it| it.nonce == nonce));
        let found = found.ok_or(VerifyError::Contradiction)?;
        // Other keys of a shared account may have sealed the same transfers.
        let paid = found.payments() == own.transfers();
        // A conflict has the caller pay again, so it rests on no validator's word alone.
        if !paid && !units_signed(&chain, [found]) {
            return Err(VerifyError::UnsignedRival.into());
        }
        let fate = if !paid && self.target.is_ended_by(found, own) {
            own.ended = Some((Ending::Cancelled, height));
            Fate::Cancelled
        } else {
            let id = own.id();
            let has_same_id = paid || found.records().iter().any(|it| it.id() == id);
            own.set_outcome(Some(Settlement { paid, height, has_same_id }));
            if paid { Fate::Paid } else { Fate::Lost }
        };
        self.run.block = self.run.block.max(Some(self.block));
        if paid {
            self.places.remove(&nonce);
            self.record.iter_mut().for_each(|it| it.count_unpaid(self.places.len()));
        }
        Ok(fate)
    }

    fn recall_loss(&mut self, nonce: u64) -> Option<u64> {
        let height = self.originals.as_ref().filter(|it| it.nonces.contains(&nonce))?.height;
        let row = Some(self.row(nonce)).filter(|it| it.origin.is_some())?;
        row.set_outcome(Some(Settlement { paid: false, height, has_same_id: false }));
        Some(height)
    }

    fn give_up(&mut self, nonces: Nonces, why: Error) {
        self.unproven.push((nonces, why));
    }

    async fn lapse(&mut self, nonce: u64) -> Result<bool, Error> {
        let (sender, least) = (self.sender(), self.row(nonce).last_height().unwrap_or(0));
        let (height, next) = match self.polled.filter(|it| it.0 >= least) {
            Some(polled) => polled,
            None => {
                let now = self.client.newest_account(&sender, least).await?;
                *self.polled.insert((now.height, now.account.unwrap_or_default().nonce))
            }
        };
        self.row(nonce).ended = (next <= nonce).then_some((Ending::Lapsed, height));
        Ok(next <= nonce)
    }

    fn sign_anew(
        &mut self,
        lost: u64,
        Open { nonce, unused_at, .. }: Open,
    ) -> Result<Option<u64>, Error> {
        let signer = self.aim.signer().expect("only a run with a signer has a succession");
        let (chain, at) = (self.chain(), self.places[&lost]);
        let last_signed = self.replaced.rows.last().map(|(at, _)| self.run.row_mut(*at));
        if last_signed.is_none_or(|it| it.outcome().is_some()) {
            self.replaced =
                Replaced { rows: Vec::new(), no_successor_from: self.run.no_successor_from };
        }
        let before = self.run.row_mut(at).clone();
        self.run.refuse_doubtful_loss(&before)?;
        let row = self.run.row_mut(at);
        row.succeed(signer, &chain, &before.transfer, (nonce, unused_at))?;
        let last = row.last_nonce();
        self.replaced.rows.push((at, before));
        self.places.remove(&lost);
        self.places.insert(nonce, at);
        self.run.no_successor_from = None;
        Ok((last > nonce).then_some(last))
    }

    async fn admit_cancel(&mut self, nonces: Nonces) -> Result<(), Error> {
        let (sender, count) = (self.sender(), nonces.end() - nonces.start() + 1);
        // Each payment hands its 1 on to the next, so the others cost what a seal does.
        let seals = count - 1 + count.div_ceil(MAX_ROWS as u64);
        let (verified, _) = self.client.funded(&sender, &[(sender, 1)], seals).await?;
        self.client.require_bundles(verified.height)
    }

    async fn cancel(&mut self, nonces: Nonces) -> Result<(), Error> {
        let cancels = self.cancels(nonces)?;
        let mut rest = &cancels[..];
        while !rest.is_empty() {
            let batch = rest[..rest.len().min(MAX_BATCH / MAX_ROWS)].concat();
            let taken = self.client.hand_over(&batch, false, |_| Ok(())).await?;
            let (holder, last) = taken.expect("a node that has no room fails");
            let given = rest.split_off(..rest.partition_point(|it| it[0].nonce <= last));
            let given = given.unwrap_or_default().concat();
            // Any node may hold the payments.
            let others = self.client.nodes.all().iter().filter(|it| it.url() != holder.url());
            join_all(others.map(|node| timeout(HOLDS_TIMEOUT, node.submit_bundles(&given)))).await;
        }
        Ok(())
    }
}

/// The records of each unit that `sender` has in a block, by its first nonce.
fn units_of(block: &Block, sender: &Address) -> Result<BTreeMap<u64, Vec<Transfer>>, Error> {
    let (mut rest, mut units) = (block.records(), BTreeMap::new());
    while let Some(at) = rest.iter().position(|it| it.from == *sender) {
        let unit = Unit::cut(&rest[at..]).flatten().next().ok_or(VerifyError::UnsignedRival)?;
        units.insert(unit.nonce(), unit.records().to_vec());
        rest = &rest[at + unit.records().len()..];
    }
    Ok(units)
}

/// Gives a node as many whole units as its link carries. Returns the first nonce of the last, and what it rejects.
async fn give(
    node: &Client,
    records: &[Transfer],
) -> Result<(Option<u64>, Vec<RejectCode>), Error> {
    let (room, mut last) = (node.portions.transfers.size(), None);
    let (mut plain, mut bundles, mut rejected) = (Vec::new(), Vec::new(), Vec::new());
    for unit in Unit::cut(records).flatten() {
        if last.is_some() && plain.len() + bundles.len() + unit.records().len() > room {
            break;
        }
        if unit.records().len() > 1 { &mut bundles } else { &mut plain }.extend(unit.records());
        last = Some(unit.nonce());
    }
    if !plain.is_empty() {
        rejected.extend(node.submit(&plain).await?.rejected);
    }
    if !bundles.is_empty() {
        rejected.extend(node.submit_bundles(&bundles).await?.rejected);
    }
    Ok((last, rejected.into_iter().map(|it| it.code).collect()))
}

impl VerifyingClient {
    /// Gives a node the first units of `batch`, and returns that node and the last one's nonce. With `can_spare`, none
    /// if a node has no room. `if_late` is the result if a node says that a nonce is used or a deadline has passed.
    pub(super) async fn hand_over(
        &self,
        batch: &[Transfer],
        can_spare: bool,
        if_late: fn(RejectCode) -> Result<(), Error>,
    ) -> Result<Option<(Client, u64)>, Error> {
        let is_full = |error: &Error| {
            matches!(error.code(), Some(ErrorCode::SenderFull | ErrorCode::MempoolFull))
        };
        let submit = |node: Client| async move {
            let (last, rejected) = match give(&node, batch).await {
                Err(error) if can_spare && is_full(&error) => return Ok(None),
                answer => answer?,
            };
            rejected.into_iter().try_for_each(|code| match code {
                RejectCode::BadSignature | RejectCode::ZeroAmount => {
                    Err(VerifyError::FalseRejection.into())
                }
                late => if_late(late),
            })?;
            Ok(last.map(|nonce| (node, nonce)))
        };
        self.nodes.ask(self.retry_timeout, submit).await
    }
}
