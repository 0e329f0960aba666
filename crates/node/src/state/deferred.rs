//! A trial of deferred execution: a header names the root after its grandparent's transfers.
//!
//! So the state *at* a height is the state after the block two below it, and answers, proofs and
//! jumps work as before. A block's transfers are executed as soon as it arrives, and nobody waits
//! for that until the block two above it is built. Transfers that do not apply are passed over.

use std::sync::Arc;

use futures::FutureExt;
use kestrel_consensus::Missing;
use kestrel_ledger::{Block, Digest, Transition};
use kestrel_store::Version;
use kestrel_sync::Priority;
use kestrel_work::blocking;
use tokio::time::Instant;

use super::execute::PATIENCE;
use super::{Failure, Staged, State};

const REMEMBERED: usize = 12;

impl State {
    /// Keeps a block at hand until its transfers are due.
    pub fn remember(&self, block: &Arc<Block>) {
        let mut blocks = self.blocks.lock();
        if !blocks.contains(block) {
            blocks.truncate(REMEMBERED);
            blocks.push_front(block.clone());
        }
    }

    /// The state at the height after `parent`, from `state`, which is the state at `parent`.
    pub async fn next(self: &Arc<Self>, parent: &Block, state: Version) -> Result<Staged, Failure> {
        let Some(height) = parent.height().checked_sub(1) else {
            return self.clone().apply(Arc::new(parent.clone()), state).await;
        };
        let due = self.block(height, parent.header().parent).await?;
        self.apply_once(due, state).await
    }

    /// Begins to execute the transfers of `parent` and `block`, given the `state` at `block`.
    pub fn execute_ahead(self: &Arc<Self>, parent: Arc<Block>, block: Arc<Block>, state: Version) {
        let this = self.clone();
        tokio::spawn(async move {
            let state = this.apply_once(parent, state).await?;
            this.apply_once(block, state.version).await
        });
    }

    pub(super) async fn block(&self, height: u64, name: Digest) -> Result<Arc<Block>, Missing> {
        let known = self.blocks.lock().iter().find(|block| block.digest() == name).cloned();
        if let Some(block) = known {
            return Ok(block);
        }
        let kept = self.chain.fetch(height..=height).await.unwrap_or_default();
        kept.into_iter().find(|block| block.digest() == name).ok_or(Missing::Ancestor)
    }

    async fn apply_once(self: &Arc<Self>, due: Arc<Block>, on: Version) -> Result<Staged, Failure> {
        let outcome = {
            let mut bodies = self.bodies.lock();
            bodies.forget_below(self.head().map_or(0, |head| head.height().saturating_sub(2)));
            bodies.get(&due).unwrap_or_else(|| {
                let outcome = self.clone().apply(due.clone(), on).boxed().shared();
                tokio::spawn(outcome.clone());
                bodies.insert(&due, outcome.clone());
                outcome
            })
        };
        outcome.await
    }

    async fn apply(self: Arc<Self>, block: Arc<Block>, parent: Version) -> Result<Staged, Failure> {
        let began = Instant::now();
        let (keys, block) = blocking(move || (block.keys(), block)).await;
        let before = self.syncer.load(&parent, &keys, Priority::Witness, began + PATIENCE).await?;
        let loaded = began.elapsed();
        blocking(move || {
            let (transition, update) = Transition::compute(before, block.transfers())?;
            let (height, transfers) = (block.height(), block.transfers().len());
            tracing::debug!(height, transfers, ?loaded, took = ?began.elapsed(), "executed a block");
            Ok(Staged { version: self.syncer.stage(&parent, update)?, transition })
        })
        .await
    }
}
