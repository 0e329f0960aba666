//! Rolls the pieces of a backup forward to its last block.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use kestrel_chain::BlockFolder;
use kestrel_ledger::{Block, Rules, Trust};
use kestrel_repair::roll_alone;
use kestrel_store::{Piece, Store};
use kestrel_trie::Hash;
use kestrel_work::blocking;

use super::{folder::Progress, root_at};

const UPKEEP_EVERY: Duration = Duration::from_millis(250);

/// Gives an empty `store` the state after the last block. It is sealed and synced on return.
pub fn roll(store: &Store, blocks: Blocks, pieces: Vec<Piece>) -> Result<()> {
    store.set_synced_blocks(blocks.top);
    let root = root_at(&blocks.headers, blocks.trust.genesis(), blocks.top);
    let root = root.context("the last block does not read back: check the disk")?;
    let (config, mut progress) = (blocks.config(pieces), Progress::new());
    let upkeep = async {
        loop {
            let store = store.clone();
            if !blocking(move || store.maintain()).await? {
                tokio::time::sleep(UPKEEP_EVERY).await;
            }
        }
    };
    let tell = |share: f64| {
        progress.tell(format_args!("rebuilding the state, {:.0}% done", 100.0 * share));
    };
    let missing = tokio::runtime::Runtime::new()?.block_on(async {
        tokio::select! {
            missing = roll_alone(store.clone(), root, blocks, config, tell) => missing,
            failed = upkeep => failed,
        }
    })?;
    if let Some(missing) = missing.first() {
        bail!(
            "it has no sound copy of {missing}: use another backup. If no node has that either, see \"Found a new chain\" in docs/disasters.md"
        );
    }
    while store.maintain()? {}
    store.flush()?;
    let is_whole = store.is_complete() && store.sealed().whole_from.is_some();
    ensure!(is_whole, "the state does not read back as it was written: check the disk");
    Ok(())
}

/// The blocks up to `top`.
#[derive(Clone)]
pub struct Blocks {
    /// These are verified.
    pub headers: Arc<BlockFolder>,
    /// A block counts only if it has its header. This may be the same folder.
    pub bodies: Arc<BlockFolder>,
    pub trust: Trust,
    pub top: u64,
}

impl Blocks {
    pub fn config(&self, pieces: Vec<Piece>) -> kestrel_repair::Config {
        let (fees, backups) = (self.trust.genesis().fees(), Arc::new(move || pieces.clone()));
        let chain_id = *self.trust.genesis().chain_id();
        kestrel_repair::Config { chain_id, fees, backups, ..Default::default() }
    }
}

#[async_trait]
impl kestrel_repair::Blocks for Blocks {
    fn synced_height(&self) -> u64 {
        self.top
    }

    fn rules(&self, height: u64) -> Option<Rules> {
        self.trust.rules(height)
    }

    async fn root(&self, height: u64) -> Option<Hash> {
        root_at(&self.headers, self.trust.genesis(), height)
    }

    async fn block(&self, height: u64) -> Option<Arc<Block>> {
        let (headers, bodies) = (self.headers.clone(), self.bodies.clone());
        let is_named =
            move |block: &Arc<Block>| headers.header(height).as_ref() == Some(block.header());
        blocking(move || bodies.block(height).filter(is_named)).await
    }

    async fn highest_lacking(&self, heights: RangeInclusive<u64>) -> Option<u64> {
        self.bodies.gaps(heights).last().map(|gap| *gap.end())
    }

    async fn fetch(&self, _: RangeInclusive<u64>) {}

    fn keep_above(&self, _: Option<u64>) {}
}
