//! Moves `marshal` on to tips that consensus did not bring itself, one at a time.
//!
//! Marshal may get to a leap many epochs later if it is slow, and panics if it cannot check the
//! tip's certificate then. So each leap brings its scheme, which is kept until marshal has answered.
//! Meanwhile only the newest tip waits, and nobody waits for it.

use std::{collections::VecDeque, convert::Infallible, sync::Arc};

use commonware_consensus::marshal::coding::types::CodedBlock;
use kestrel_ledger::Tip;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::marshal::Marshal;
use crate::{
    coding::digested,
    signing::scheme::{Guarded, Schemes},
};

pub(super) struct Leaps {
    marshal: Marshal,
    schemes: Schemes,
    /// The leap that marshal has been given, and at most one that waits.
    queue: Mutex<VecDeque<(Tip, Guarded)>>,
    begun: Notify,
}

impl Leaps {
    pub fn new(marshal: Marshal, schemes: Schemes) -> Self {
        Self { marshal, schemes, queue: Mutex::default(), begun: Notify::new() }
    }

    pub fn push(&self, tip: Tip, scheme: Guarded) {
        let mut queue = self.queue.lock();
        if queue.is_empty() {
            self.begin(&tip, &scheme);
        }
        queue.truncate(1);
        queue.push_back((tip, scheme));
    }

    pub async fn run(&self) -> Infallible {
        loop {
            self.begun.notified().await;
            // No question overtakes a floor in marshal's mailbox, so any answer comes after the check.
            self.marshal.get_processed().await;
            let mut queue = self.queue.lock();
            queue.pop_front();
            if let Some((tip, scheme)) = queue.front() {
                self.begin(tip, scheme);
            }
        }
    }

    fn begin(&self, tip: &Tip, scheme: &Guarded) {
        let proposal = &tip.certificate.proposal;
        self.schemes.keep_for_leap(proposal.round.epoch(), scheme.clone());
        let block = CodedBlock::precomputed(digested(tip.block.clone()), proposal.payload);
        // Handing over the block first spares fetching it again.
        self.marshal.verified_deferred(proposal.round, Arc::new(block), oneshot::channel().0);
        self.marshal.set_floor(tip.certificate.to_finalization());
        self.begun.notify_one();
    }
}

#[cfg(test)]
mod tests;
