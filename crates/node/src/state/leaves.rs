//! Stores the paths of the coming blocks' own leaves, on a validator that lacks part of the state.
//!
//! A block's leaf lies at a random place, and the path that is fetched for its vote is lost with the block's state
//! in a crash. If all who voted crash together and no complete node is up, none could execute the block again.

use std::sync::Arc;

use kestrel_ledger::{block_key, fees_key};

use super::State;
use super::params::{BEYOND_A_CRASH, STORE_LEAVES_EVERY};

impl State {
    /// Each path is asked for several times before its block, so one that a jump or a peer has cost comes again.
    pub async fn store_coming_leaves(self: Arc<Self>) {
        loop {
            let next = self.ready().await.height() + 1;
            if !self.store.is_complete()
                && self.chain.rules(next).is_some_and(|it| it.has_bundles())
            {
                let heights = next..next + BEYOND_A_CRASH + STORE_LEAVES_EVERY;
                let blocks = heights.map(|it| block_key(&self.chain_id(), it));
                // What a query fetches is stored at once, where that of a block waits for the block.
                let _ = self.read_some(&Vec::from_iter(blocks.chain([fees_key()])), None).await;
            }
            self.reach(next + STORE_LEAVES_EVERY).await;
        }
    }
}
