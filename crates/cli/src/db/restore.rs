//! `kestrel db restore`: makes a node's data from a backup, and believes nothing that is in it.
//!
//! The blocks must lead by hash to one that a quorum has certified. The pieces are rolled forward to that
//! block, into a new store, which takes only what hashes to its root.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use kestrel_chain::{Anchors, BlockFolder, CopyError, Taken, save_own_checkpoint};
use kestrel_ledger::{Checkpoint, unix_ms};
use kestrel_node::home::{
    BACKED_UP_BLOCKS, BACKED_UP_PIECES, DATA_DIR, Home, Restoring, TRUST_DIR, checkpoints,
};
use kestrel_store::{Backup, Piece};

use super::{
    folder::{Folder, Progress, is_reached},
    roll::{Blocks, roll},
};

#[derive(clap::Args)]
pub struct Args {
    /// The node's home, without any data. The node must be stopped
    #[arg(long, env = "KESTREL_HOME", value_name = "DIR")]
    pub home: PathBuf,
    /// The folder that `kestrel db backup` has written
    folder: PathBuf,
    // It lets a chain go on after every validator has lost its data. It is off because it takes back
    // payments that were final. Turn it on only then. See journal/operating/backups.md.
    /// FORK the chain: have it go on from this height, although later blocks may have been final. Only
    /// if every validator has lost its data, and with the same height on all
    #[arg(long, value_name = "HEIGHT")]
    abandon_above: Option<u64>,
    // It gets the state out of a backup whose history has rotted. It is off because another copy may have
    // those blocks. Turn it on if none has. See journal/operating/backups.md.
    /// Leave out damaged blocks and handovers that the state does not need, and damaged blocks at the end
    #[arg(long)]
    force: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let data = self.home.join(DATA_DIR);
        let mut made = vec![data.join("identity.json"), data.join("lock"), data];
        made.retain(|path| path.symlink_metadata().is_err());
        let home = Home::open(&self.home)?;
        let restored = self.restore(&home);
        for path in made.iter().filter(|_| restored.is_err()) {
            let _ = fs::remove_file(path).or_else(|_| fs::remove_dir(path));
        }
        let (height, blocks) =
            restored.with_context(|| format!("cannot restore {}", self.folder.display()))?;
        say!("restored and verified the state at height {height}, and {blocks}");
        match self.abandon_above {
            Some(_) => {
                say!("the chain goes on from there once a quorum is restored so and started")
            }
            None => say!("start the node; a validator counts as blank until it has voted again"),
        }
        Ok(())
    }

    /// Returns the height, and what it has of the blocks.
    fn restore(&self, home: &Home) -> Result<(u64, String)> {
        let folder = Folder::to_read(&self.folder, &home.genesis)?;
        let newest = folder.height()?.context("no backup to it has finished: run one again")?;
        let top = match self.abandon_above {
            Some(top) => top,
            None => self.readable_top(&folder.path, newest)?,
        };
        ensure!(top <= newest, "it ends at height {newest}: give --abandon-above no more");
        let is_abandoned = |it: &Checkpoint| !is_reached(it, top, &home.genesis);
        ensure!(
            self.abandon_above.is_none() || !home.checkpoint.as_ref().is_some_and(is_abandoned),
            "the home's checkpoint is from above that height: comment out `checkpoint` in config.toml"
        );
        let restoring = home.begin_restore()?;
        let filled = self.fill(home, &restoring, &folder.path, top);
        Ok((top, filled.inspect_err(|_| drop(restoring.cancel()))?))
    }

    /// The height to restore, which `--force` lets be below a `newest` block that is damaged.
    fn readable_top(&self, from: &Path, newest: u64) -> Result<u64> {
        let blocks = BlockFolder::open(&from.join(BACKED_UP_BLOCKS))?;
        let top = (1..=newest).rfind(|it| blocks.certificate(*it).is_some()).unwrap_or(0);
        if top < newest {
            if let Err(error @ CopyError::Protocol(_)) = blocks.ensure_end_at(newest, 0) {
                bail!(error);
            }
            let damage = CopyError::NoTop(newest);
            ensure!(self.force, "{damage}: use another copy, or --force to restore height {top}");
            eprintln!("warning: {damage}, so the restore ends at height {top}");
        }
        Ok(top)
    }

    fn fill(&self, home: &Home, restoring: &Restoring, from: &Path, top: u64) -> Result<String> {
        let (genesis, mut progress) = (&home.genesis, Progress::new());
        let mut pieces = Backup::open(&from.join(BACKED_UP_PIECES))?.pieces();
        pieces.retain(|piece| piece.height() <= top);
        let oldest = pieces.iter().map(Piece::height).min();
        let oldest =
            oldest.with_context(|| format!("it has no state from height {top} or below"))?;

        let kept = home.config.chain.history_blocks.map_or(0, |it| top.saturating_sub(it.get()));
        let checkpoint = checkpoints(home.path(), genesis)?;
        let checkpoint = checkpoint.iter().find(|it| is_reached(it, top, genesis));
        let blocks = Arc::new(BlockFolder::open(&home.chain_dir())?);
        let Taken { trust, left_out, lacks_handovers } = blocks.take(
            &BlockFolder::open(&from.join(BACKED_UP_BLOCKS))?,
            kept.min(oldest) + 1..=top,
            &Anchors { genesis, checkpoint, pins: &super::pins(&home.config) },
            &Default::default(),
            |left| progress.tell(format_args!("verifying blocks, {left} left")),
        )?;
        ensure!(
            !lacks_handovers || self.force,
            "{}, use another copy, or --force to leave them out",
            CopyError::Handovers
        );
        if let Some(range) = left_out.last().filter(|_| !self.force) {
            bail!("block {} is damaged: use another copy, or --force to leave it out", range.end());
        }
        let (headers, bodies) = (blocks.clone(), blocks.clone());
        roll(&super::open(home)?, Blocks { headers, bodies, trust: trust.clone(), top }, pieces)?;

        if self.abandon_above.is_none() {
            restoring.end()?;
        } else {
            // The old one may have expired, or name a set that is being abandoned.
            let own = Checkpoint { in_office_ms: unix_ms(), ..trust.checkpoint_at(top) };
            save_own_checkpoint(&home.path().join(TRUST_DIR), &own)?;
            restoring.end_as_whole_chain(blocks.certificate(top).as_ref())?;
        }
        Ok(super::describe_blocks(&blocks, top))
    }
}
