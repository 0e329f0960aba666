//! One payment of a run: a plain transfer or a bundle, with what is proven of it. No I/O.

use std::slice;

use kestrel_ledger::{ChainId, Deadline, Transfer, TransferId, Unit, units_signed};
use serde::{Deserialize, Serialize};

use super::{Part, Payment, Settlement, Signer, bundle::Bundle};
use crate::{Ending, Error, RunError};

/// One payment of a [`Run`](super::Run).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// The payment as it was first signed, or its newest successor. Of a bundle, it is the first transfer.
    pub transfer: Transfer,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    bundle: Option<Bundle>,
    /// See [`Payment::unused_at`].
    pub unused_at: u64,
    /// The block that is proven to hold it.
    #[serde(skip_serializing_if = "Option::is_none")]
    paid_at: Option<u64>,
    /// How it is proven to have lost its nonce.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) lost: Option<Settlement>,
    /// What else has ended it, and at which height. That is not saved as `lost`, which `728ee5cb` would sign anew.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) ended: Option<(Ending, u64)>,
    /// For a successor, the payment that was signed first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub origin: Option<Payment>,
    /// The earlier chain that paid it, if other rows have gone on to a later one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) paid_on: Option<ChainId>,
}

impl Row {
    pub(super) fn new(Payment { transfer, unused_at }: Payment, bundle: Option<Bundle>) -> Self {
        let (paid_at, lost, ended, origin, paid_on) = Default::default();
        Self { transfer, bundle, unused_at, paid_at, lost, ended, origin, paid_on }
    }

    /// Its first transfer, which is all that is sent unless it [is a bundle](Self::is_bundle).
    pub fn payment(&self) -> Payment {
        Payment { transfer: self.transfer, unused_at: self.unused_at }
    }

    /// Whether it has a reference, a deadline, several parts or several signers.
    pub fn is_bundle(&self) -> bool {
        self.transfer.has_terms()
    }

    /// Whether it only calls off the payments with its nonces.
    pub fn is_cancel(&self) -> bool {
        self.bundle.as_ref().is_some_and(|it| it.unit().is_cancel())
    }

    /// What is sent.
    pub fn records(&self) -> &[Transfer] {
        self.bundle.as_ref().map_or(slice::from_ref(&self.transfer), |it| &it.0)
    }

    /// Its records that move money.
    pub fn transfers(&self) -> &[Transfer] {
        &self.records()[..self.records().partition_point(|it| !it.is_note()).max(1)]
    }

    /// What it pays.
    pub fn parts(&self) -> impl Iterator<Item = Part> {
        Part::all(self.transfers())
    }

    /// That of the plain transfer, or of the bundle.
    pub fn id(&self) -> TransferId {
        self.records().get(self.transfers().len()).unwrap_or(&self.transfer).id()
    }

    /// The height above which no block can hold it, if it has a deadline.
    pub fn last_height(&self) -> Option<u64> {
        let terms = self.transfer.terms()?.ok()?;
        let deadline = Deadline { last_height: terms.last_height, last_second: terms.last_second };
        (deadline != Deadline::NONE).then_some(terms.last_height)
    }

    pub(super) fn last_nonce(&self) -> u64 {
        self.transfers()[self.transfers().len() - 1].nonce
    }

    pub(super) fn seals(&self) -> u64 {
        (self.records().len() - self.transfers().len()) as u64
    }

    /// Whether all these rows move money, and are signed for this chain.
    pub(super) fn are_signed<'a>(
        chain: &ChainId,
        rows: impl IntoIterator<Item = &'a Self>,
    ) -> bool {
        let unit = |row: &'a Self| {
            Unit::cut(row.records()).next()?.ok().filter(|it| it.records()[0] == row.transfer)
        };
        rows.into_iter()
            .map(unit)
            .collect::<Option<Vec<_>>>()
            .is_some_and(|it| units_signed(chain, it))
    }

    /// What is saved of its fate. Report that only after [`crate::VerifyingClient::confirm`].
    pub fn outcome(&self) -> Option<Settlement> {
        let paid = self.paid_at.map(|height| Settlement { paid: true, height, has_same_id: true });
        let ended =
            self.ended.map(|(_, height)| Settlement { paid: false, height, has_same_id: false });
        paid.or(self.lost).or(ended)
    }

    /// The block that has used its nonce, if that is known.
    pub(super) fn used_at(&self) -> Option<u64> {
        let is_used = self.ended.is_none_or(|(why, _)| why == Ending::Cancelled);
        self.outcome().filter(|_| is_used).map(|it| it.height)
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

    /// Takes what another copy has proven, and says whether that was new.
    pub(super) fn learn(&mut self, other: &Self) -> bool {
        // A bundle's successor on a later chain may differ only in its seal.
        let is_news = self.outcome().is_none()
            && other.outcome().is_some()
            && self.records() == other.records();
        if is_news {
            (self.paid_at, self.lost, self.ended) = (other.paid_at, other.lost, other.ended);
        }
        is_news
    }

    /// Becomes its successor with this nonce. That of a plain transfer is derived from `lost`.
    pub(super) fn succeed(
        &mut self,
        signer: &dyn Signer,
        chain: &ChainId,
        lost: &Transfer,
        (nonce, unused_at): (u64, u64),
    ) -> Result<(), Error> {
        let bundle =
            self.bundle.as_ref().map(|it| it.successor(signer, chain, nonce)).transpose()?;
        let transfer = match (&bundle, signer.key().filter(|_| !self.is_bundle())) {
            (Some(bundle), _) => bundle.0[0],
            (None, Some(key)) => key.successor(chain, lost, nonce),
            (None, None) => return Err(RunError::Foreign.into()),
        };
        let origin = self.origin.or(Some(self.payment()));
        *self = Self { origin, ..Self::new(Payment { transfer, unused_at }, bundle) };
        Ok(())
    }
}
