//! Brings an incomplete store back to where the node was before a crash.
//!
//! A crash loses the states of the blocks that were waiting to be written. A plain jump over those
//! would leave nothing counted as held, at a height at which the node had reported more. So it first
//! fetches the paths of their keys, and jumps with those. They lead from the new root to everything
//! that the blocks did not touch.
//!
//! The paths are asked for under the tip, which no peer has pruned. Once the chain has moved on, the
//! node has been away like any other, and duty comes first.

use std::sync::Arc;

use kestrel_ledger::Block;
use kestrel_store::Error;
use kestrel_sync::Priority;
use kestrel_trie::{Fragment, Key};
use kestrel_work::blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info};

use super::State;
use super::params::{BARE_GAP, BEYOND_A_CRASH, KEYS_A_LOAD, LOAD_TIME, REPLAY_TIME, RETRY};

impl State {
    /// Returns once the head has reached the tip, or the tip is beyond what the node had before it
    /// started. With no blocks lost, it returns at once.
    pub(super) async fn resume(&self, on_final: &impl Fn(&Block)) -> Result<(), Error> {
        let Some(from) = self.head().map(|head| head.height() + 1) else { return Ok(()) };
        if self.store.saved().complete || self.chain.block(from).await.is_err() {
            return Ok(());
        }
        // A power cut can take the newest blocks from the archive too.
        let last = (self.tip_height() + BARE_GAP).min(from + BEYOND_A_CRASH);
        let mut tips = self.chain.tip();
        loop {
            let tip = tips.borrow_and_update().as_ref().map(|tip| tip.block.clone());
            let Some(tip) = tip.filter(|tip| (from..=last).contains(&tip.height())) else {
                return Ok(());
            };
            let paths = async {
                // A node that has been away learns of that first, and asks for nothing.
                let _ = timeout(REPLAY_TIME, self.chain.caught_up()).await;
                self.paths_since(from, &tip).await
            };
            tokio::select! {
                biased;
                _ = tips.changed() => {}
                paths = paths => {
                    info!(from, to = tip.height(), "fetched the paths of blocks that a crash lost");
                    return self.jump(&tip, paths, on_final).await;
                }
            }
        }
    }

    /// The paths under `tip` of all keys that the blocks `from` that height on have changed. It keeps
    /// asking until they come.
    async fn paths_since(&self, from: u64, tip: &Block) -> Vec<Arc<Fragment>> {
        let blocks = until_ok(|| self.chain.fetch(from..=tip.height())).await;
        let keys = blocking(move || keys_of(&blocks)).await;
        let version = self.store.bare(tip.height(), tip.header().state_root);
        let mut paths = Vec::new();
        for keys in keys.chunks(KEYS_A_LOAD) {
            let load =
                || self.syncer.load(&version, keys, Priority::Witness, Instant::now() + LOAD_TIME);
            paths.push(until_ok(load).await);
        }
        paths
    }
}

pub(super) fn keys_of(blocks: &[Arc<Block>]) -> Vec<Key> {
    let mut keys: Vec<_> = blocks.iter().flat_map(|block| block.keys()).collect();
    keys.sort_unstable();
    keys.dedup();
    keys
}

pub(super) async fn until_ok<T, E: std::fmt::Display, F>(attempt: impl Fn() -> F) -> T
where
    F: Future<Output = Result<T, E>>,
{
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(reason) => debug!(%reason, "cannot fetch what a crash lost yet"),
        }
        sleep(RETRY).await;
    }
}
