//! Brings an incomplete store back to where the node was before a crash, or over one block that it cannot execute.
//!
//! A crash loses the states of the blocks that were waiting to be written. A plain jump over those
//! would leave nothing counted as held, at a height at which the node had reported more. So it first
//! fetches the paths of their keys, and jumps with those. They lead from the new root to everything
//! that the blocks did not touch.
//!
//! The paths are asked for under the tip, which no peer has pruned. If nobody has them, since all who
//! executed those blocks lost them together, it executes the blocks again. Once the chain has moved
//! on, the node has been away like any other, and duty comes first.

use std::sync::Arc;

use kestrel_ledger::Block;
use kestrel_sync::Priority;
use kestrel_trie::Fragment;
use kestrel_work::blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info};

use super::apply::keys_of;
use super::head::Stuck;
use super::params::{
    BARE_LAG, BEYOND_A_CRASH, KEYS_A_LOAD, LATE_PATHS_BLOCKS, LOAD_TIME, PATIENCE, REPLAY_BATCH,
    REPLAY_TIME, RESUME_TIME, RETRY,
};
use super::{Failure, State};
use crate::Error;

impl State {
    /// Returns once the head has reached the tip, or the tip is beyond what the node had before it
    /// started. With no blocks lost, it returns at once.
    pub(super) async fn resume(self: &Arc<Self>, on_final: &impl Fn(&Block)) -> Result<(), Error> {
        let Some(stored) = self.head().map(|head| head.height()) else { return Ok(()) };
        if self.store.saved().complete || self.chain.block(stored + 1).await.is_err() {
            return Ok(());
        }
        // A power cut can take the newest blocks from the archive too.
        let last = (self.tip_height() + BARE_LAG).min(stored + BEYOND_A_CRASH);
        let (mut tips, began) = (self.chain.tip(), Instant::now());
        loop {
            let tip = tips.borrow_and_update().as_ref().map(|tip| tip.block.clone());
            let Some((head, tip)) = self.head().zip(tip) else { return Ok(()) };
            let (from, to) = (head.height() + 1, tip.height());
            if !(from..=last).contains(&to) {
                return Ok(());
            }
            let paths = async {
                // A node that has been away learns of that first, and asks for nothing. After a crash of
                // many validators nobody is current before the next block, which may need this state.
                let _ = timeout(REPLAY_TIME, self.chain.may_vote()).await;
                self.paths_since(from, &tip).await
            };
            let paths = tokio::select! {
                biased;
                _ = tips.changed() => continue,
                paths = paths => paths,
            };
            if let Ok(paths) = paths {
                info!(from, to, "fetched the paths of blocks that a crash lost");
                match self.jump(&tip, paths, on_final).await {
                    Ok(()) => return Ok(()),
                    Err(Stuck::Fatal(error)) => return Err(error),
                    Err(reason) => debug!(%reason, "cannot jump yet"),
                }
            }
            match self.replay(head, from..=to.min(from + REPLAY_BATCH - 1), 0, on_final).await {
                Ok(()) => {}
                Err(Stuck::Fatal(error)) => return Err(error),
                Err(reason) => debug!(%reason, "cannot recover what a crash lost yet"),
            }
            // A peer may have the state of the tip and not the blocks, and then only a jump helps.
            if began.elapsed() >= RESUME_TIME {
                return Ok(());
            }
            sleep(RETRY).await;
        }
    }

    /// Jumps to the child of the head. A peer that has lost the state before that `tip` may still have the tip's
    /// own paths. With those, all that is held still counts. A halted chain may need this node's vote, so if
    /// they are slow they are stored after the jump.
    pub(super) async fn jump_by_one(
        self: &Arc<Self>,
        tip: &Arc<Block>,
        on_final: &impl Fn(&Block),
    ) -> Result<(), Stuck> {
        if let Ok(Ok(paths)) = timeout(PATIENCE, self.paths_since(tip.height(), tip)).await {
            return self.jump(tip, paths, on_final).await;
        }
        if self.store.is_complete() {
            // A roll has ended meanwhile, so the next step is to replay the block.
            return Ok(());
        }
        let held_some = self.store.progress() > 0.0;
        self.jump(tip, Vec::new(), on_final).await?;
        if held_some {
            let (state, tip) = (self.clone(), tip.clone());
            tokio::spawn(async move { state.until_a_jump(state.store_paths_of(&tip)).await });
        }
        Ok(())
    }

    /// The blocks after `skipped` bring their own paths, and so lead to these.
    async fn store_paths_of(&self, skipped: &Block) {
        while !self.store.is_complete() && self.tip_height() <= skipped.height() + LATE_PATHS_BLOCKS
        {
            if let Ok(paths) = self.paths_since(skipped.height(), skipped).await {
                let store = self.store.clone();
                match blocking(move || store.keep_paths(&paths)).await {
                    Ok(()) => return,
                    Err(error) => debug!(%error, "cannot keep the paths of a skipped block yet"),
                }
            }
            sleep(PATIENCE).await;
        }
    }

    /// The paths under `tip` of all keys that the blocks `from` that height on have changed.
    async fn paths_since(&self, from: u64, tip: &Block) -> Result<Vec<Arc<Fragment>>, Stuck> {
        let blocks = self.chain.fetch(from..=tip.height()).await.map_err(|_| Stuck::NoBlocks)?;
        let chain = self.chain_id();
        let keys = blocking(move || keys_of(&blocks, &chain)).await;
        let version = self.store.bare(tip.height(), tip.header().state_root);
        let mut paths = Vec::new();
        for keys in keys.chunks(KEYS_A_LOAD) {
            let load =
                self.syncer.load(&version, keys, Priority::Witness, Instant::now() + LOAD_TIME);
            paths.push(load.await.map_err(Failure::from)?);
        }
        Ok(paths)
    }
}
