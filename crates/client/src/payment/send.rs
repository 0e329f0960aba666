//! Sending payments that the caller keeps itself.

use std::{io, sync::Arc};

use kestrel_ledger::all_signed;

use super::{Payment, Receipt, Record, Row, Run, Sent, Settlement, courier::Courier};
use crate::{Error, InvalidPayment, MAX_BATCH, RejectCode, VerifyingClient};

/// The type of a record that is not there.
enum NoRecord {}

impl Record for NoRecord {
    fn before_sending(&mut self, _: &Run) -> io::Result<()> {
        match *self {}
    }
}

impl VerifyingClient {
    /// Hands a payment to a node, which proves nothing. Only [`Self::send`] tells if it is paid.
    pub async fn submit(&self, payment: &Payment) -> Result<(), Error> {
        self.check(&[*payment])?;
        let if_used = || Err(Error::Rejected(RejectCode::StaleNonce));
        self.hand_over(&[payment.transfer], false, if_used).await.map(drop)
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
        self.check(payments)?;
        let Some(mut run) = Run::of(payments) else { return Ok(Vec::new()) };
        let mut courier = Courier::<NoRecord>::new(self, &mut run, None, None);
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

    pub(super) fn check(&self, payments: &[Payment]) -> Result<(), Error> {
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
}
