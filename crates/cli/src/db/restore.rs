//! `kestrel db restore`: makes a node's data from a backup, and believes nothing that is in it.
//!
//! The blocks must lead by hash to one that a quorum has certified. The pieces are rolled forward to that
//! block, into a new store, which takes only what hashes to its root. The node's archives stand in for damaged blocks.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use kestrel_chain::{Anchors, BlockFolder, CopyError, Taken};
use kestrel_ledger::Trust;
use kestrel_node::archives::bound_in_force;
use kestrel_node::home::{
    BACKED_UP_BLOCKS, BACKED_UP_PIECES, DATA_DIR, Home, Restoring, checkpoints,
};
use kestrel_store::{Backup, Piece};
use rangemap::RangeInclusiveSet;

use super::{
    folder::{Folder, Progress, is_reached},
    roll::{Blocks, roll},
};

const NEXT: &str = "start the node; a validator counts as blank until it has voted again";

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
        if home.end_written_restore()? {
            say!("the last restore had written and verified all of its backup, and has now ended");
            say!("{NEXT}");
            return Ok(());
        }
        let restored = self.restore(&home);
        for path in made.iter().filter(|_| restored.is_err()) {
            let _ = fs::remove_file(path).or_else(|_| fs::remove_dir(path));
        }
        let (height, blocks) =
            restored.with_context(|| format!("cannot restore {}", self.folder.display()))?;
        say!("restored and verified the state at height {height}, and {blocks}");
        say!("{NEXT}");
        Ok(())
    }

    /// Returns the height, and what it has of the blocks.
    fn restore(&self, home: &Home) -> Result<(u64, String)> {
        let folder = Folder::to_read(&self.folder, &home.genesis)?;
        let newest = folder.height()?.context("no backup to it has finished: run one again")?;
        let from = BlockFolder::open(&folder.path.join(BACKED_UP_BLOCKS))?;
        let top = (1..=newest).rfind(|it| from.certificate(*it).is_some()).unwrap_or(0);
        if top < newest
            && let Err(error @ CopyError::Protocol(_)) = from.ensure_end_at(newest, 0)
        {
            bail!(error);
        }
        let restoring = home.begin_restore()?;
        let filled = self.fill(home, &restoring, &folder.path, (top, newest));
        filled.inspect_err(|_| drop(restoring.cancel()))
    }

    /// The backup's own blocks are sound up to `top`, and it promises those up to `newest`.
    fn fill(
        &self,
        home: &Home,
        restoring: &Restoring,
        folder: &Path,
        (top, newest): (u64, u64),
    ) -> Result<(u64, String)> {
        let (genesis, mut progress) = (&home.genesis, Progress::new());
        let from = BlockFolder::open(&folder.join(BACKED_UP_BLOCKS))?;
        let mut pieces = Backup::open(&folder.join(BACKED_UP_PIECES))?.pieces();
        let oldest = pieces.iter().map(Piece::height).min().unwrap_or(top).min(top);

        let checkpoint = checkpoints(home.path(), genesis)?;
        let checkpoint = checkpoint.iter().find(|it| is_reached(it, top, genesis));
        let blocks = Arc::new(BlockFolder::open(&home.chain_dir())?);
        let Taken { mut trust, left_out, lacks_handovers } = blocks.take(
            &from,
            floor(home, &from, top).min(oldest) + 1..=top,
            &Anchors { genesis, checkpoint, pins: &super::pins(&home.config) },
            &Default::default(),
            |left| progress.tell(format_args!("verifying blocks, {left} left")),
        )?;

        let mut wanted = left_out.clone();
        wanted.extend(blocks.gaps(oldest + 1..=top));
        let top = ask_archives(home, &blocks, &wanted, (top, newest), &mut trust)?;
        if top < newest {
            let damage = CopyError::NoTop(newest);
            ensure!(self.force, "{damage}: use another copy, or --force to restore height {top}");
            eprintln!("warning: {damage}, so the restore ends at height {top}");
        }
        pieces.retain(|piece| piece.height() <= top);
        ensure!(!pieces.is_empty(), "it has no state from height {top} or below");
        ensure!(
            !lacks_handovers || self.force,
            "{}, use another copy, or --force to leave them out",
            CopyError::Handovers
        );
        let mut left_out = left_out.into_iter().flat_map(|it| blocks.gaps(it));
        if let Some(range) = left_out.next_back().filter(|_| !self.force) {
            bail!("block {} is damaged: use another copy, or --force to leave it out", range.end());
        }
        let (headers, bodies) = (blocks.clone(), blocks.clone());
        roll(&super::open(home)?, Blocks { headers, bodies, trust, top }, pieces)?;

        restoring.end()?;
        Ok((top, super::describe_blocks(&blocks, top)))
    }
}

/// Takes the `wanted` blocks, and those above `top` up to `newest`, as far as an archive has them. Returns the new top.
fn ask_archives(
    home: &Home,
    blocks: &BlockFolder,
    wanted: &RangeInclusiveSet<u64>,
    (top, newest): (u64, u64),
    trust: &mut Trust,
) -> Result<u64> {
    if home.config.chain.archive.is_empty() || (wanted.is_empty() && top == newest) {
        return Ok(top);
    }
    let mut archives = match super::archives(home.path(), &home.config, &home.genesis) {
        Ok(archives) => archives,
        Err(error) => {
            eprintln!("warning: {error:#}");
            return Ok(top);
        }
    };
    let mut progress = Progress::new();
    let mut tell = |at| progress.tell(format_args!("reading the archives, at block {at}"));
    archives.mend(blocks, wanted, trust, &mut tell)?;
    let top = archives.extend(blocks, (top, newest), trust, tell)?;
    archives.failures().for_each(|it| eprintln!("warning: {it}"));
    Ok(top)
}

/// The newest height that the node is not set to keep on its disk.
fn floor(home: &Home, from: &BlockFolder, top: u64) -> u64 {
    let config = &home.config.chain;
    match (config.history_blocks, bound_in_force(home)) {
        (Some(kept), _) => top.saturating_sub(kept.get()),
        (None, Some(bytes)) => {
            from.floor_within(bytes).min(top.saturating_sub(config.indexed_blocks.get()))
        }
        (None, None) => 0,
    }
}
