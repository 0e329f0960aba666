//! Times the quorum on each proposal, this node's own too, for [the size of blocks](crate::pacing::block_size).
//!
//! That does not wait for this node's own verdict, so a slow validator learns as soon as the others.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use super::{Review, Reviews, Stage};
use crate::roster::Roster;

impl Reviews {
    /// The most transfers for a block that is begun now.
    pub fn block_limit(&self, roster: &Roster) -> usize {
        self.block_size.lock().limit().min(roster.set.block_limit(&self.genesis))
    }

    pub fn publish_block_limit(&self, roster: &Roster) {
        let limit = self.block_limit(roster).min(self.blocks.relay.uplink.lock().limit());
        self.status.block_limit.store(limit, Relaxed);
    }

    pub(super) async fn time_quorum(
        self: Arc<Self>,
        roster: Roster,
        review: Arc<Review>,
    ) -> Option<()> {
        let (round, commitment) = (review.round, review.commitment);
        let transfers = review.placed_block().await?.inner().unit_records().len();
        let took = tokio::select! {
            biased;
            (_, at) = review.notarized.wait() => Some(*at - review.seen),
            () = self.progress.wait_for(|now| now.round > round) => None,
        };
        // Neither shows what the quorum can do: a certificate that this node knows of only by hearsay, and junk.
        let is_untimed = took.is_none() && self.certified.contains(round, commitment);
        if is_untimed || *review.stage.borrow() == Stage::Invalid {
            return None;
        }
        let to_spare = self.outbox.routes.connected.borrow().len() >= roster.set.quorum();
        self.block_size.lock().record(round, transfers, took, to_spare);
        self.publish_block_limit(&roster);
        Some(())
    }
}
