//! Calling the open payments off, by paying 1 to oneself with each of their nonces.
//!
//! One bundle takes only 16 nonces, and once it is in a block, the payment after those can apply. So the cancels
//! for the later nonces go first. They cannot apply yet, and a node puts them before the payments that they
//! cover. Only then does the first cancel close the gap.

use kestrel_ledger::MAX_ROWS;

use super::{Settler, World};
use crate::{
    ApiError, Error, InvalidPayment,
    params::{OFFER_BLOCKS, PAYMENTS_IN_FLIGHT},
};

impl<W: World> Settler<'_, W> {
    /// A cancel that ran out of funds half way would wake the other payments.
    pub(super) async fn admit_cancel(&mut self) -> Result<(), Error> {
        let (next, open) = (self.sender.nonce, self.nonces(0, self.task.open.len()));
        if open.start() - next >= MAX_ROWS as u64 {
            return Err(Error::InvalidPayment(InvalidPayment::Uncancellable(next)));
        }
        self.world.admit_cancel(next..=*open.end()).await
    }

    /// Sends cancels for all payments that a node may hold, and waits for one block. How they are cut depends on the
    /// sender's next nonce, so they are sent anew after each.
    pub(super) async fn cancel(&mut self) -> Result<(), Error> {
        if self.wait.blocks >= OFFER_BLOCKS && self.world.now() > self.wait.deadline {
            return Err(ApiError::not_yet("the cancel is not final yet").into());
        }
        let (next, last) = (self.sender.nonce, *self.nonces(0, PAYMENTS_IN_FLIGHT).end());
        let end_of_first = last.min(next.saturating_add(MAX_ROWS as u64 - 1));
        self.cancelled = self.cancelled.max(Some(last));
        if end_of_first < last {
            self.world.cancel(end_of_first + 1..=last).await?;
        }
        self.world.cancel(next..=end_of_first).await?;
        self.wait.blocks += 1;
        self.look(self.sender.height.saturating_add(1)).await
    }
}
