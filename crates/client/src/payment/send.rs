//! Sending payments that the caller keeps itself.

use std::{io, sync::Arc};

use super::{
    Payment, Receipt, Record, Row, Run, Sent, Settlement,
    courier::{Aim, Courier},
};
use crate::{Error, InvalidPayment, MAX_BATCH, VerifyingClient};

/// The type of a record that is not there.
pub(super) enum NoRecord {}

impl Record for NoRecord {
    fn before_sending(&mut self, _: &Run) -> io::Result<()> {
        match *self {}
    }
}

impl VerifyingClient {
    /// Hands a payment to a node, which proves nothing. Only [`Self::send`] tells if it is paid.
    pub async fn submit(&self, payment: &Payment) -> Result<(), Error> {
        self.submit_row(&Row::new(*payment, None)).await
    }

    /// The same for a row of a run, which may be a bundle.
    pub async fn submit_row(&self, row: &Row) -> Result<(), Error> {
        self.check(&[row])?;
        self.hand_over(row.records(), false, |code| Err(Error::Rejected(code))).await.map(drop)
    }

    /// Sends a payment until the chain has settled it.
    ///
    /// Only [`Error::Conflict`] proves that it is not paid and never will be. After any other error,
    /// send the same payment again, and never prepare a new one in its place.
    pub async fn send(&mut self, payment: &Payment) -> Result<Receipt, Error> {
        match self.send_all(&[*payment]).await?.remove(0) {
            Sent::Paid(receipt) => Ok(receipt),
            Sent::Never { height, has_same_id } => Err(Error::Conflict { height, has_same_id }),
            Sent::Open(why) => Err(Arc::into_inner(why).expect("no other payment shares it")),
        }
    }

    /// Sends any number of payments of one sender, whose nonces rise, and gives the outcome of each in
    /// that order. It fails only for an [invalid payment](InvalidPayment), before it has sent any.
    /// The retry timeout counts from the last payment that was settled.
    pub async fn send_all(&mut self, payments: &[Payment]) -> Result<Vec<Sent>, Error> {
        let Some(mut run) = Run::of(payments.iter().map(|it| Row::new(*it, None))) else {
            return Ok(Vec::new());
        };
        self.check(&Vec::from_iter(run.rows()))?;
        let mut courier = Courier::<NoRecord>::new(self, &mut run, None, Aim::Send);
        let failure = courier.deliver(None).await.err().map(|why| (0..=u64::MAX, why));
        let causes = courier.unproven.into_iter().chain(failure);
        let causes = Vec::from_iter(causes.map(|(nonces, why)| (*nonces.end(), Arc::new(why))));
        if run.settled_at().is_some()
            && let Err(why) = self.ensure_polled().await
        {
            return Ok(vec![Sent::Open(Arc::new(why)); payments.len()]);
        }
        let sent = |row: &Row| match row.outcome() {
            Some(Settlement { paid: true, height, .. }) => {
                Sent::Paid(Receipt { id: row.transfer.id(), height })
            }
            Some(Settlement { height, has_same_id, .. }) => Sent::Never { height, has_same_id },
            None => {
                let at = causes.partition_point(|(last, _)| *last < row.transfer.nonce);
                Sent::Open(causes[at].1.clone())
            }
        };
        Ok(run.rows().map(sent).collect())
    }

    pub(super) fn check(&self, rows: &[&Row]) -> Result<(), Error> {
        let follows = |one: &&Row, next: &&Row| {
            one.transfer.from == next.transfer.from && one.last_nonce() < next.transfer.nonce
        };
        if !rows.is_sorted_by(follows) {
            return Err(Error::InvalidPayment(InvalidPayment::Order));
        }
        let chain = self.trust().genesis().chain_id();
        let are_signed =
            rows.chunks(MAX_BATCH).all(|it| Row::are_signed(chain, it.iter().copied()));
        are_signed.then_some(()).ok_or(Error::InvalidPayment(InvalidPayment::Transfer))
    }
}
