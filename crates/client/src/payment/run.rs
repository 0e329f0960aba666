//! Payments that are signed together and saved as one, with what is proven of them. No I/O.
//!
//! If one loses its nonce, a *successor* is derived from it. All copies of a run derive the same bytes in
//! the same order, so they pay once between them. The JSON is that of the files of `kestrel send --once`,
//! and must stay readable.

use std::{iter::once, ops::RangeInclusive};

use kestrel_ledger::{Ancestor, ChainId, Checkpoint, Digest, Genesis};
use serde::{Deserialize, Serialize};

use super::{Part, Row, Settlement, Signer};
use crate::{Ending, Error, RunError};

/// Nonces of a key that all went to payments as they were first signed, and so to no successor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Originals {
    /// With both ends.
    pub nonces: RangeInclusive<u64>,
    /// The block that used the last of them.
    pub height: u64,
}

/// One or more payments of one sender, each of which is made once. It holds no secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// Its first row.
    #[serde(flatten)]
    pub first: Row,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    more: Vec<Row>,
    /// The validator set in office when they were signed. No set that had retired by then is believed.
    pub checkpoint: Option<Checkpoint>,
    /// No nonce from this one up to theirs went to a successor.
    pub no_successor_from: Option<u64>,
    /// False if `385e602` signed them, whose successors no copy can tell from an equal payment.
    #[serde(default)]
    pub(super) knows_successors: bool,
    /// Whether a single payment that loses its nonce stays unpaid, so that its caller can make it again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stays_lost: bool,
    /// The height and the digest of the newest block that has settled a row.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) block: Option<(u64, Digest)>,
    /// The chain against which this process has checked what is saved.
    #[serde(skip)]
    pub(super) checked_on: Option<ChainId>,
    /// Whether this process has just seen that the funds suffice.
    #[serde(skip)]
    pub(super) is_funded: bool,
    /// The payer's word that what an earlier chain has not paid is still owed, and was never cancelled. It is not saved.
    #[serde(skip)]
    pub may_carry_over: bool,
    /// The lowest nonce that the caller knows the key to have signed for the present chain. An earlier chain cannot
    /// have used it in a block that was kept. It is not saved.
    #[serde(skip)]
    pub first_nonce_here: Option<u64>,
}

impl Run {
    pub(super) fn of(rows: impl IntoIterator<Item = Row>) -> Option<Self> {
        let mut rows = rows.into_iter();
        Some(Self {
            first: rows.next()?,
            more: rows.collect(),
            checkpoint: None,
            no_successor_from: None,
            knows_successors: true,
            stays_lost: false,
            block: None,
            checked_on: None,
            is_funded: false,
            may_carry_over: false,
            first_nonce_here: None,
        })
    }

    /// In the order in which they were asked for.
    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        once(&self.first).chain(&self.more)
    }

    fn rows_mut(&mut self) -> impl Iterator<Item = &mut Row> {
        once(&mut self.first).chain(&mut self.more)
    }

    pub(super) fn row_mut(&mut self, at: usize) -> &mut Row {
        at.checked_sub(1).map_or(&mut self.first, |at| &mut self.more[at])
    }

    /// The highest nonce that they have taken.
    pub fn last_nonce(&self) -> u64 {
        self.rows().map(Row::last_nonce).fold(0, u64::max)
    }

    /// The newest block of their present chain that has settled one of them.
    pub fn settled_at(&self) -> Option<u64> {
        let own = self.rows().filter(|it| it.paid_on.is_none());
        own.filter_map(Row::outcome).map(|it| it.height).max()
    }

    /// Once all rows are settled: whether all are paid, and the last of their blocks.
    pub fn outcome(&self) -> Option<Settlement> {
        self.more.iter().try_fold(self.first.outcome()?, |all, row| {
            let Settlement { paid, height, .. } = row.outcome()?;
            Some(Settlement { paid: all.paid && paid, height: all.height.max(height), ..all })
        })
    }

    /// What they pay, in the order in which it was asked for.
    pub fn parts(&self) -> impl Iterator<Item = Part> {
        self.rows().flat_map(Row::parts)
    }

    /// Why some row is not paid, if that is saved.
    pub fn failure(&self) -> Option<Error> {
        let ended =
            self.rows().find_map(|it| it.ended).map(|(why, height)| Error::Never { why, height });
        let conflict =
            |Settlement { height, has_same_id, .. }| Error::Conflict { height, has_same_id };
        ended.or(self.rows().find_map(|it| it.lost).map(conflict))
    }

    /// Their nonces and those just before, if all were paid as they were first signed.
    pub fn originals(&self) -> Option<Originals> {
        let height = self.outcome().filter(|it| it.paid)?.height;
        Some(Originals { nonces: self.no_successor_from?..=self.last_nonce(), height })
    }

    /// The chain for which they are now signed, if it is this one or one of its ancestors.
    pub fn chain(&self, genesis: &Genesis) -> Option<ChainId> {
        let row = self.rows().find(|it| it.paid_on.is_none())?;
        let earlier = genesis.ancestors().iter().rev().map(|it| &it.chain_id);
        once(genesis.chain_id()).chain(earlier).find(|it| Row::are_signed(it, [row])).copied()
    }

    /// Takes what another copy of these payments has proven, and says whether any of that was new.
    pub fn learn(&mut self, other: &Self) -> bool {
        let mut is_news = false;
        for (own, row) in self.rows_mut().zip(other.rows()) {
            is_news |= own.learn(row);
        }
        self.block = self.block.max(other.block.filter(|_| is_news));
        is_news
    }

    /// Becomes whichever of two copies has come further, with all that either has proven. False if that
    /// changes nothing.
    pub fn merge(&mut self, mut other: Self, genesis: &Genesis) -> bool {
        let progress = |run: &Self| {
            let chain = run.chain(genesis);
            let age = genesis.ancestors().iter().position(|it| Some(it.chain_id) == chain);
            // A chain that this one does not know may continue it.
            (chain.is_none(), age.unwrap_or(usize::MAX), run.last_nonce())
        };
        let is_behind = progress(self) < progress(&other);
        if is_behind {
            std::mem::swap(self, &mut other);
        }
        self.learn(&other) || is_behind
    }

    /// Forgets all that was proven, so that it is looked for again.
    pub fn forget_outcomes(&mut self) {
        self.rows_mut().for_each(|row| row.set_outcome(None));
        self.block = None;
    }

    /// Whether no row is ever signed anew, also on a chain that continues theirs. A cancel ends a whole run, since
    /// copies that disagree on which rows are left would give those different nonces.
    pub fn is_signed_for_good(&self) -> bool {
        self.rows().any(|it| it.ended.is_some() || it.last_height().is_some())
    }

    /// Whether a row that has lost its nonce stays unpaid.
    pub fn keeps_loss(&self) -> bool {
        self.stays_lost && self.more.is_empty() || self.is_signed_for_good()
    }

    /// Fails if this row has lost its nonce to what may be its own successor, from a release that signed those at random.
    pub(super) fn refuse_doubtful_loss(&self, row: &Row) -> Result<(), RunError> {
        match row.lost.filter(|it| it.has_same_id && !self.knows_successors) {
            Some(rival) => {
                Err(RunError::MaybePaid { height: rival.height, nonce: row.transfer.nonce })
            }
            None => Ok(()),
        }
    }

    /// The rows that are not paid, and may still come to be.
    pub(super) fn due(&self) -> impl Iterator<Item = &Row> {
        let keeps_loss = self.keeps_loss();
        self.rows().filter(move |it| !(it.is_paid() || keeps_loss && it.outcome().is_some()))
    }

    /// The nonces of the lost rows that the newest wave of successors lacks, in order. `d595354a` saved a part of
    /// a wave if its signer failed. In a whole one, no lost row comes after a row with a higher nonce.
    pub(super) fn missing_from_wave(&self) -> Vec<u64> {
        let mut highest = 0;
        let own = self.rows().filter(|it| it.paid_on.is_none());
        let mut behind = Vec::from_iter(own.filter(|row| {
            highest = highest.max(row.transfer.nonce);
            row.transfer.nonce < highest && !row.is_paid()
        }));
        behind.sort_by_key(|it| it.transfer.nonce);
        behind.iter().map_while(|it| it.lost.map(|_| it.transfer.nonce)).collect()
    }

    /// Forgets what their chain did above the last block that goes on. A loss that was final to its
    /// caller stays, since that caller may have paid again.
    pub(super) fn cut(&mut self, ancestor: &Ancestor) {
        let stays_lost = self.keeps_loss();
        let is_undone = |it: Settlement| it.height > ancestor.height && (it.paid || !stays_lost);
        for row in self.rows_mut().filter(|it| it.paid_on.is_none() && it.ended.is_none()) {
            row.set_outcome(row.outcome().filter(|it| !is_undone(*it)));
        }
        self.block = self.block.filter(|it| it.0 <= ancestor.height);
    }

    /// The run as a copy would have it, if all its cancels came after the last block of its chain that goes on.
    /// That copy would be signed anew.
    pub(super) fn without_undone_cancels(&self, genesis: &Genesis) -> Option<Self> {
        self.rows().find_map(|it| it.ended)?;
        let last = genesis.ancestor(&self.chain(genesis)?)?.height;
        let mut copy = self.clone();
        for row in copy.rows_mut() {
            row.ended.take_if(|(why, height)| *why == Ending::Cancelled && *height > last);
        }
        (!copy.is_signed_for_good()).then_some(copy)
    }

    /// A nonce that the sender had reached by the ancestor's last block, as far as a cut run shows.
    pub(super) fn least_nonce(&self, ancestor: &Ancestor) -> u64 {
        let (first, last) = (&self.first, ancestor.height);
        let is_signed_by_then = first.origin.is_none() && first.unused_at <= last;
        let used = self.rows().filter(|it| it.used_at().is_some_and(|it| it <= last));
        let next = used.map(|it| it.transfer.nonce + 1);
        next.chain(is_signed_by_then.then_some(first.transfer.nonce)).fold(0, u64::max)
    }

    /// The highest nonce of a cut run that is saved as used in one of the ancestor's kept blocks.
    pub(super) fn last_used_nonce(&self, ancestor: &Ancestor) -> Option<u64> {
        let is_kept = |height| (1..=ancestor.height).contains(&height);
        let own = self.rows().filter(|it| it.paid_on.is_none());
        own.filter(|it| it.used_at().is_some_and(is_kept)).map(|it| it.transfer.nonce).max()
    }

    /// Whether they were first signed once the ancestor's last kept block was final, so that it holds none.
    pub(super) fn is_signed_after(&self, ancestor: &Ancestor) -> bool {
        self.rows().all(|it| it.origin.is_none() && it.unused_at >= ancestor.height)
    }

    /// Whether no row that is due, nor a successor of it, can have a nonce below `next`.
    pub(super) fn is_unpaid_below(&self, next: u64) -> bool {
        let after_last = self.last_nonce() + 1;
        let lowest = |row: &Row| row.lost.map_or(row.transfer.nonce, |_| after_last);
        self.due().all(|it| lowest(it) >= next)
    }

    /// Ends the rows that the ancestor is proven not to have paid.
    pub(super) fn leave_behind(&mut self, ancestor: &Ancestor) {
        for row in self.rows_mut().filter(|it| it.outcome().is_none()) {
            row.ended = Some((Ending::LeftBehind, ancestor.height));
        }
    }

    /// Signs the unpaid rows for the next chain. They take the sender's nonces from its first on that
    /// chain, even if those are used. Only the first signatures go into them, which all copies have.
    pub(super) fn carried(
        mut self,
        signer: &dyn Signer,
        chains: [&ChainId; 2],
        first: (u64, u64),
    ) -> Result<Self, Error> {
        let ([old, new], (mut nonce, unused_at)) = (chains, first);
        // `441817a2` did not save what a successor was derived from, so its copies may derive others.
        self.knows_successors &=
            self.no_successor_from.is_some() || self.rows().any(|it| it.origin.is_some());
        for row in self.rows_mut() {
            if row.is_paid() {
                row.paid_on.get_or_insert(*old);
            } else {
                row.succeed(signer, new, &row.signed_first(), (nonce, unused_at))?;
                nonce = row.last_nonce() + 1;
            }
        }
        (self.checkpoint, self.no_successor_from, self.block) = (None, None, None);
        self.stays_lost = false;
        Ok(self)
    }
}
