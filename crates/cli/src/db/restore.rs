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
use kestrel_chain::{Anchors, BlockFolder, CopyError, Taken};
use kestrel_node::home::{
    BACKED_UP_BLOCKS, BACKED_UP_PIECES, DATA_DIR, Home, Restoring, checkpoints,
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
    // Only so that whoever gives it learns what has replaced it.
    #[arg(long, hide = true, num_args = 0..=1, default_missing_value = "")]
    abandon_above: Option<String>,
    // It gets the state out of a backup whose history has rotted. It is off because another copy may have
    // those blocks. Turn it on if none has. See journal/operating/backups.md.
    /// Leave out damaged blocks and handovers that the state does not need, and damaged blocks at the end
    #[arg(long)]
    force: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        ensure!(
            self.abandon_above.is_none(),
            "--abandon-above is gone, since a chain id has one history. Found a new chain on the backup \
             with `kestrel genesis --continue` and `kestrel db refound`: see docs/disasters.md"
        );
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
        say!("start the node; a validator counts as blank until it has voted again");
        Ok(())
    }

    /// Returns the height, and what it has of the blocks.
    fn restore(&self, home: &Home) -> Result<(u64, String)> {
        let folder = Folder::to_read(&self.folder, &home.genesis)?;
        let newest = folder.height()?.context("no backup to it has finished: run one again")?;
        let top = self.readable_top(&folder.path, newest)?;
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
        roll(&super::open(home)?, Blocks { headers, bodies, trust, top }, pieces)?;

        restoring.end()?;
        Ok(super::describe_blocks(&blocks, top))
    }
}
