//! The node's final blocks, as the repair of the state needs them.

use std::ops::RangeInclusive;
use std::sync::Arc;

use async_trait::async_trait;
use kestrel_chain::Chain;
use kestrel_ledger::{Block, Rules};
use kestrel_repair::Blocks;
use kestrel_trie::Hash;

pub struct ChainBlocks(pub Chain);

#[async_trait]
impl Blocks for ChainBlocks {
    fn synced_height(&self) -> u64 {
        self.0.synced_height()
    }

    fn rules(&self, height: u64) -> Option<Rules> {
        self.0.rules(height)
    }

    async fn root(&self, height: u64) -> Option<Hash> {
        Some(self.0.header(height).await.ok()?.state_root)
    }

    async fn block(&self, height: u64) -> Option<Arc<Block>> {
        self.0.block(height).await.ok()
    }

    async fn highest_lacking(&self, heights: RangeInclusive<u64>) -> Option<u64> {
        self.0.highest_lacking(heights).await
    }

    async fn fetch(&self, heights: RangeInclusive<u64>) {
        // What did not come shows in `highest_lacking`.
        let _ = self.0.download(heights).await;
    }

    async fn fetch_in_background(&self, heights: RangeInclusive<u64>) {
        self.0.download_in_background(heights).await;
    }

    fn lacks_room(&self) -> bool {
        let [awaited, _] = self.0.rooms();
        awaited.is_used_up()
    }

    fn give_way(&self, gives_way: bool) {
        self.0.give_way(gives_way);
    }

    fn keep_above(&self, height: Option<u64>) {
        self.0.keep_above(height);
    }
}
