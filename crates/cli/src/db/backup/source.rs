//! The home that is backed up. Its node may be running, away or wiped, so any error here may pass.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_chain::BlockFolder;
use kestrel_ledger::{Checkpoint, Genesis};
use kestrel_node::{
    config::Config,
    home::{
        GENESIS_FILE, chain_dir, checkpoints, has_had_a_block, predates_seals, read_config,
        read_json, state_dir,
    },
};

pub struct Source {
    pub home: PathBuf,
    pub genesis: Genesis,
    pub config: Config,
    /// Newest first.
    pub checkpoints: Vec<Checkpoint>,
}

impl Source {
    pub fn open(home: &Path) -> Result<Self> {
        let (config, genesis) = (read_config(home)?, read_json(&home.join(GENESIS_FILE))?);
        ensure!(state_dir(home).try_exists()?, "the node has no state: start it first");
        Ok(Self { home: home.into(), checkpoints: checkpoints(home, &genesis)?, genesis, config })
    }

    /// If it fails, the last settings stay.
    pub fn read_settings(&mut self) -> Result<()> {
        self.config = read_config(&self.home)?;
        self.checkpoints = checkpoints(&self.home, &self.genesis)?;
        Ok(())
    }

    pub fn state_dir(&self) -> PathBuf {
        state_dir(&self.home)
    }

    pub fn predates_seals(&self) -> bool {
        predates_seals(&self.home)
    }

    pub fn has_had_a_block(&self) -> bool {
        has_had_a_block(&self.home, self.genesis.chain_id())
    }

    /// Its blocks, and the height of the newest.
    pub fn blocks(&self) -> Result<(BlockFolder, u64)> {
        let dir = chain_dir(&self.home);
        let open = || {
            BlockFolder::open(&dir)
                .map(BlockFolder::with_unlisted_blocks)
                .with_context(|| format!("cannot read {}", dir.display()))
        };
        // Listed after the search, or a block that came in between would look like a gap.
        let top = open()?.height();
        Ok((open()?, top))
    }

    /// From the node's oldest block to the newest that it may drop now.
    pub fn droppable(&self) -> Option<(u64, u64)> {
        let (kept, (blocks, top)) = (self.config.chain.history_blocks?, self.blocks().ok()?);
        let dropped = blocks.gaps(1..=top).into_iter().find(|gap| *gap.start() == 1);
        Some((dropped.map_or(1, |gap| gap.end() + 1), top.saturating_sub(kept.get())))
    }
}
