//! Keeps the blocks that may get this node's vote: on the node's disk, and in memory for whoever asks.
//!
//! In a halt every view adds a block with the same parent, and memory would have no bound. So a block
//! that comes long after its parent is held there only once it is notarized.
//!
//! This disk may have the only copy of a block that the chain needs. So one that cannot be read is tried
//! again for as long as it is kept.

use std::{collections::BTreeSet, convert::Infallible, mem::replace, sync::Arc, time::Instant};

use commonware_consensus::types::Round;
use commonware_cryptography::Committable;
use kestrel_ledger::{Block, Digest, engine::Commitment};
use tokio::time::sleep;

use super::Reviews;
use crate::{
    coding::Coded,
    params::{BLOCKS_KEPT, READ_AGAIN_AFTER},
    roster::Roster,
    signing::evidence::Synced,
    voting::waking::wake_all,
};

fn follows_a_halt(round: Round, block: &Block) -> bool {
    round.view().get().saturating_sub(block.header().context.parent.0.get()) > BLOCKS_KEPT
}

/// What has become of the kept blocks that were read since a start.
#[derive(Default)]
struct Reading {
    held: BTreeSet<Digest>,
    left_out: BTreeSet<Digest>,
    parents: BTreeSet<Digest>,
}

impl Reading {
    fn lacks(&self, block: &Digest) -> bool {
        !self.held.contains(block)
            && (self.parents.contains(block) || !self.left_out.contains(block))
    }
}

impl Reviews {
    /// Syncs a block that may get this node's vote.
    pub async fn store(&self, round: Round, block: Coded) -> Synced {
        let synced = Synced::by(|block| self.sync(block), round, block.clone());
        if !follows_a_halt(round, block.inner()) {
            return tokio::join!(synced, self.blocks.hold(round, block)).0;
        }
        let synced = synced.await;
        if self.certified.contains(round, block.commitment()) {
            self.blocks.hold(round, block).await;
        }
        synced
    }

    /// While the disk is slow in a long halt, syncs the last block again and again.
    pub async fn watch_disk(&self) -> Infallible {
        let Self { outbox, progress, timing, slow_sync, .. } = self;
        loop {
            sleep(2 * timing.block).await;
            let rest = progress.current().and_then(|(_, round)| outbox.rests().next_rest(round));
            let slow = rest.and_then(|_| slow_sync.lock().clone());
            if let Some((block, _)) = slow {
                self.sync(block).await;
            }
        }
    }

    /// Wakes the others if the disk was slow, and now takes under half as long.
    async fn sync(&self, block: Arc<Block>) {
        let began = Instant::now();
        self.host.keep_voted(block.clone()).await;
        let took = began.elapsed();
        // A view takes three syncs in a row.
        let slow = (took > self.timing.block / 3).then_some((block, took));
        let before = replace(&mut *self.slow_sync.lock(), slow);
        if before.is_some_and(|(_, before)| took < before / 2 && took < self.timing.certification())
        {
            wake_all(&self.outbox);
        }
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
                if let Some(block) = self.read_patiently(commitment.block().into()).await {
                    self.hold_again(&roster, round, block).await;
                }
            }
        }
    }

    /// After a start, holds the blocks above `height` that this validator has voted for. Its journal may bind
    /// it to one that is notarized and not final, and every other validator may have restarted too.
    pub async fn hold_voted_above(self: &Arc<Self>, height: u64, roster: &Roster) {
        let (this, roster, mut reading) = (self.clone(), roster.clone(), Reading::default());
        if !this.hold_readable(height, &roster, &mut reading).await {
            tokio::spawn(async move {
                while this.progress.finalized().epoch() <= roster.epoch
                    && !this.hold_readable(height, &roster, &mut reading).await
                {
                    sleep(READ_AGAIN_AFTER).await;
                }
            });
        }
    }

    /// Returns whether all have now been read.
    async fn hold_readable(&self, height: u64, roster: &Roster, reading: &mut Reading) -> bool {
        let Some(kept) = self.host.voted_above(height).await else { return false };
        // A block that was left out may turn out to be a parent.
        for digest in kept.iter().chain(&kept) {
            if reading.lacks(digest)
                && let Some(block) = self.host.voted_block(*digest).await
            {
                let round = block.header().context.round;
                reading.parents.insert(block.header().parent);
                if follows_a_halt(round, &block) && !reading.parents.contains(digest) {
                    reading.left_out.insert(*digest);
                } else {
                    reading.held.insert(*digest);
                    self.hold_again(roster, round, block).await;
                }
            }
        }
        !kept.iter().any(|digest| reading.lacks(digest))
    }

    /// `None` once it is known that the block is not kept.
    async fn read_patiently(&self, digest: Digest) -> Option<Arc<Block>> {
        loop {
            let block = self.host.voted_block(digest).await;
            if block.is_some()
                || self.host.voted_above(0).await.is_some_and(|it| !it.contains(&digest))
            {
                return block;
            }
            sleep(READ_AGAIN_AFTER).await;
        }
    }

    async fn hold_again(&self, roster: &Roster, round: Round, block: Arc<Block>) {
        if round.epoch() == roster.epoch {
            self.blocks.hold(round, self.blocks.encode(block, &roster.set).await).await;
        }
    }
}
