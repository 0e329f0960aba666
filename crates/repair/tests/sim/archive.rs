//! A node's blocks, as the repair sees them. Liars give none, and can forge none.

use std::ops::RangeInclusive;
use std::sync::Arc;

use async_trait::async_trait;
use kestrel_ledger::{Block, Rules};
use kestrel_repair::Blocks;
use kestrel_trie::Hash;
use tokio::time::sleep;

use crate::world::{Archive, SECOND, World};

#[derive(Clone)]
pub struct NodeBlocks {
    pub world: Arc<World>,
    pub node: usize,
}

impl NodeBlocks {
    fn own<T>(&self, act: impl FnOnce(&mut Archive) -> T) -> T {
        act(&mut self.world.machine(self.node).archive)
    }

    async fn a_peer(&self, has: impl Fn(&Archive) -> bool) -> bool {
        sleep(SECOND / 20).await;
        let world = &self.world;
        let mut peers = world.honest().filter(|peer| world.reach(self.node, *peer).is_some());
        peers.any(|peer| has(&world.machine(peer).archive))
    }
}

#[async_trait]
impl Blocks for NodeBlocks {
    fn synced_height(&self) -> u64 {
        self.own(|archive| archive.synced_height())
    }

    fn rules(&self, height: u64) -> Option<Rules> {
        self.own(|archive| !archive.lacks_handovers).then(|| self.world.setup.rules(height))
    }

    async fn root(&self, height: u64) -> Option<Hash> {
        let has =
            |archive: &Archive| archive.headers.contains(&height) || archive.seems_to_have(height);
        let is_known = self.own(|archive| has(archive)) || self.a_peer(has).await;
        is_known.then(|| self.world.ledger.lock().root(height))
    }

    async fn block(&self, height: u64) -> Option<Arc<Block>> {
        self.world.counts.lock().read_blocks += 1;
        if let Some(time) = self.own(|archive| archive.read_time) {
            sleep(time).await;
        }
        self.own(|archive| archive.reads += 1);
        self.own(|archive| archive.drop_if_rotten(height));
        self.own(|it| it.seems_to_have(height)).then(|| self.world.ledger.lock().block(height))
    }

    async fn highest_lacking(&self, mut heights: RangeInclusive<u64>) -> Option<u64> {
        self.own(|archive| heights.rfind(|height| !archive.seems_to_have(*height)))
    }

    async fn fetch(&self, heights: RangeInclusive<u64>) {
        for height in heights.rev() {
            if !self.own(|archive| archive.seems_to_have(height))
                && self.a_peer(|archive| archive.has_sound(height)).await
            {
                self.own(|archive| archive.add(height));
            }
        }
    }

    fn keep_above(&self, height: Option<u64>) {
        let old = self.synced_height().saturating_sub(self.world.setup.history);
        let last = height.map_or(old, |height| height.min(old));
        let dropped = self.own(|archive| Vec::from_iter(archive.blocks.range(..=last).copied()));
        self.world.drop_blocks(self.node, &dropped);
    }
}
