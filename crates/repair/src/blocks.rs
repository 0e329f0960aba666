//! All that this crate needs of a chain.

use std::ops::RangeInclusive;
use std::sync::Arc;

use async_trait::async_trait;
use kestrel_ledger::{Block, Rules};
use kestrel_trie::Hash;

/// A node's final blocks. Everything that comes out has been verified. Any future may be dropped.
#[async_trait]
pub trait Blocks: Send + Sync + 'static {
    /// The highest block that would survive a power cut. Genesis is 0.
    fn synced_height(&self) -> u64;

    /// The rules of the block at `height`, unless they are unknown for lack of the handovers of its time.
    fn rules(&self, height: u64) -> Option<Rules>;

    /// The state root in the header at `height`, from this node's disk or else from peers.
    async fn root(&self, height: u64) -> Option<Hash>;

    /// From this node's disk. A block that turns out to be damaged is lacking from then on.
    async fn block(&self, height: u64) -> Option<Arc<Block>>;

    /// The highest of `heights`, which may be empty, that this node's disk lacks. It is asked often.
    async fn highest_lacking(&self, heights: RangeInclusive<u64>) -> Option<u64>;

    /// Brings what is lacking of `heights` to this node's disk, as far as anyone delivers.
    async fn fetch(&self, heights: RangeInclusive<u64>);

    /// The same for blocks that nobody is waiting for, so that votes come first.
    async fn fetch_in_background(&self, heights: RangeInclusive<u64>) {
        self.fetch(heights).await;
    }

    /// Whether [`Self::fetch`] is waiting for room on the disk.
    fn lacks_room(&self) -> bool {
        false
    }

    /// Whether long fetches in the background are to leave the link to the fill.
    fn give_way(&self, _gives_way: bool) {}

    /// No block above `height` may be deleted, and peers must be given those. Before the first call
    /// that holds for every block.
    fn keep_above(&self, height: Option<u64>);
}

impl dyn Blocks {
    /// From the lowest to the highest of `heights` that this node's disk lacks.
    pub(crate) async fn lacking(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Option<RangeInclusive<u64>> {
        let (mut from, highest) = (*heights.start(), self.highest_lacking(heights).await?);
        let mut lowest = highest;
        while from < lowest {
            let middle = from.midpoint(lowest);
            match self.highest_lacking(from..=middle).await {
                Some(lower) => lowest = lower,
                None => from = middle + 1,
            }
        }
        Some(lowest..=highest)
    }
}
