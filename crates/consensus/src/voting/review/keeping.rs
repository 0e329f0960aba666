//! Keeps the blocks that may get this node's vote: on the node's disk, and in memory for whoever asks.
//!
//! In a halt every view adds a block with the same parent, and memory would have no bound. So a block
//! that comes long after its parent is held there only once it is notarized.

use std::{collections::BTreeSet, sync::Arc};

use commonware_consensus::types::Round;
use commonware_cryptography::Committable;
use kestrel_ledger::{Block, engine::Commitment};
use tokio::sync::mpsc;

use super::Reviews;
use crate::{coding::Coded, params::BLOCKS_KEPT, roster::Roster, signing::evidence::Synced};

fn follows_a_halt(round: Round, block: &Block) -> bool {
    round.view().get().saturating_sub(block.header().context.parent.0.get()) > BLOCKS_KEPT
}

impl Reviews {
    /// Syncs a block that may get this node's vote.
    pub async fn store(&self, round: Round, block: Coded) -> Synced {
        let synced = Synced::by(|block| self.host.keep_voted(block), round, block.clone());
        if !follows_a_halt(round, block.inner()) {
            return tokio::join!(synced, self.blocks.hold(round, block)).0;
        }
        let synced = synced.await;
        if self.certified.contains(round, block.commitment()) {
            self.blocks.hold(round, block).await;
        }
        synced
    }

    pub(super) async fn hold_notarized(
        self: Arc<Self>,
        roster: Roster,
        round: Round,
        commitment: Commitment,
    ) {
        match self.blocks.recent(commitment) {
            Some(block) if follows_a_halt(round, block.inner()) => {
                self.blocks.hold(round, block).await
            }
            Some(_) => {}
            None => {
                if let Some(block) = self.host.voted_block(commitment.block().into()).await {
                    self.hold_again(&roster, round, block).await;
                }
            }
        }
    }

    /// After a start, holds the blocks above `height` that this validator has voted for. Its journal may bind
    /// it to one that is notarized and not final, and every other validator may have restarted too.
    pub async fn hold_voted_above(&self, height: u64, roster: &Roster) {
        let ((sender, mut voted), mut left_out) = (mpsc::channel::<Arc<Block>>(1), BTreeSet::new());
        let hold = async {
            while let Some(block) = voted.recv().await {
                let (round, parent) = (block.header().context.round, block.header().parent);
                if left_out.remove(&parent)
                    && let Some(parent) = self.host.voted_block(parent).await
                {
                    self.hold_again(roster, parent.header().context.round, parent).await;
                }
                if follows_a_halt(round, &block) {
                    left_out.insert(block.digest());
                } else {
                    self.hold_again(roster, round, block).await;
                }
            }
        };
        tokio::join!(self.host.voted_above(height, sender), hold);
    }

    async fn hold_again(&self, roster: &Roster, round: Round, block: Arc<Block>) {
        if round.epoch() == roster.epoch {
            self.blocks.hold(round, self.blocks.encode(block, &roster.set).await).await;
        }
    }
}
