//! Payments that are signed together and saved as one, with what is proven of them. No I/O.
//!
//! If one loses its nonce, a *successor* is derived from it. All copies of a run derive the same bytes in
//! the same order, so they pay once between them. The JSON is that of the files of `kestrel send --once`,
//! and must stay readable.

use std::iter::once;

use kestrel_ledger::{
    AccountKey, Address, Ancestor, ChainId, Checkpoint, Digest, Genesis, Transfer,
};
use serde::{Deserialize, Serialize};

use super::{Originals, Payment, Settlement};

/// One payment of a [`Run`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// The payment as it was first signed, or its newest successor.
    pub transfer: Transfer,
    /// See [`Payment::unused_at`].
    pub unused_at: u64,
    /// The block that is proven to hold it.
    #[serde(skip_serializing_if = "Option::is_none")]
    paid_at: Option<u64>,
    /// How it is proven to have lost its nonce.
    #[serde(skip_serializing_if = "Option::is_none")]
    lost: Option<Settlement>,
    /// For a successor, the payment that was signed first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub origin: Option<Payment>,
    /// The earlier chain that paid it, if other rows have gone on to a later one.
    #[serde(skip_serializing_if = "Option::is_none")]
    paid_on: Option<ChainId>,
}

impl Row {
    fn new(Payment { transfer, unused_at }: Payment) -> Self {
        Self { transfer, unused_at, paid_at: None, lost: None, origin: None, paid_on: None }
    }

    /// What is sent.
    pub fn payment(&self) -> Payment {
        Payment { transfer: self.transfer, unused_at: self.unused_at }
    }

    /// What is saved of its fate. Report that only after [`crate::VerifyingClient::confirm`].
    pub fn outcome(&self) -> Option<Settlement> {
        let paid = self.paid_at.map(|height| Settlement { paid: true, height, has_same_id: true });
        paid.or(self.lost)
    }

    /// The same for a payment and all its successors.
    pub fn signed_first(&self) -> Transfer {
        self.origin.map_or(self.transfer, |it| it.transfer)
    }

    /// Whether its saved outcome says so.
    pub fn is_paid(&self) -> bool {
        self.paid_at.is_some()
    }

    /// Notes a proven outcome, or forgets one.
    pub fn set_outcome(&mut self, outcome: Option<Settlement>) {
        self.paid_at = outcome.filter(|it| it.paid).map(|it| it.height);
        self.lost = outcome.filter(|it| !it.paid);
    }

    pub(super) fn succeed(&mut self, successor: Payment) {
        *self = Self { origin: self.origin.or(Some(self.payment())), ..Self::new(successor) };
    }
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
}

impl Run {
    pub(super) fn of(payments: &[Payment]) -> Option<Self> {
        let mut rows = payments.iter().copied().map(Row::new);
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
        self.rows().map(|it| it.transfer.nonce).fold(0, u64::max)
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

    /// Whether they pay these recipients these amounts, in this order.
    pub fn pays(&self, rows: &[(Address, u64)]) -> bool {
        self.rows().map(|row| (row.transfer.to, row.transfer.amount)).eq(rows.iter().copied())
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
        once(genesis.chain_id()).chain(earlier).find(|it| row.transfer.is_signed(it)).copied()
    }

    /// Takes what another copy of these payments has proven, and says whether any of that was new.
    pub fn learn(&mut self, other: &Self) -> bool {
        let mut is_news = false;
        for (own, row) in self.rows_mut().zip(other.rows()) {
            if own.outcome().is_none() && row.outcome().is_some() && own.transfer == row.transfer {
                own.set_outcome(row.outcome());
                is_news = true;
            }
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

    pub(super) fn keeps_loss(&self) -> bool {
        self.stays_lost && self.more.is_empty()
    }

    /// Whether a row that is not paid may still come to be.
    pub(super) fn is_due(&self, row: &Row) -> bool {
        !(row.is_paid() || self.keeps_loss() && row.lost.is_some())
    }

    /// Forgets what their chain did above the last block that goes on. A loss that was final to its
    /// caller stays, since that caller may have paid again.
    pub(super) fn cut(&mut self, ancestor: &Ancestor) {
        let stays_lost = self.keeps_loss();
        let is_undone = |it: Settlement| it.height > ancestor.height && (it.paid || !stays_lost);
        for row in self.rows_mut().filter(|it| it.paid_on.is_none()) {
            row.set_outcome(row.outcome().filter(|it| !is_undone(*it)));
        }
        self.block = self.block.filter(|it| it.0 <= ancestor.height);
    }

    /// A nonce that the sender had reached by the ancestor's last block, as far as a cut run shows.
    pub(super) fn least_nonce(&self, ancestor: &Ancestor) -> u64 {
        let (first, last) = (&self.first, ancestor.height);
        let is_signed_by_then = first.origin.is_none() && first.unused_at <= last;
        let used = self.rows().filter(|it| it.outcome().is_some_and(|it| it.height <= last));
        let next = used.map(|it| it.transfer.nonce + 1);
        next.chain(is_signed_by_then.then_some(first.transfer.nonce)).fold(0, u64::max)
    }

    /// Whether no row that is due, nor a successor of it, can have a nonce below `next`.
    pub(super) fn is_unpaid_below(&self, next: u64) -> bool {
        let after_last = self.last_nonce() + 1;
        let lowest = |row: &Row| row.lost.map_or(row.transfer.nonce, |_| after_last);
        self.rows().filter(|it| self.is_due(it)).all(|it| lowest(it) >= next)
    }

    /// Signs the unpaid rows for the next chain. They take the sender's nonces from its first on that
    /// chain, even if those are used. Only the first signatures go into them, which all copies have.
    pub(super) fn carry(&mut self, key: &AccountKey, chains: [&ChainId; 2], first: (u64, u64)) {
        let ([old, new], (mut nonce, unused_at)) = (chains, first);
        // `441817a2` did not save what a successor was derived from, so its copies may derive others.
        self.knows_successors &=
            self.no_successor_from.is_some() || self.rows().any(|it| it.origin.is_some());
        for row in self.rows_mut() {
            if row.is_paid() {
                row.paid_on.get_or_insert(*old);
            } else {
                let transfer = key.successor(new, &row.signed_first(), nonce);
                row.succeed(Payment { transfer, unused_at });
                nonce += 1;
            }
        }
        (self.checkpoint, self.no_successor_from, self.block) = (None, None, None);
        self.stays_lost = false;
    }
}
