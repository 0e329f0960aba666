//! `kestrel db backup`: adds a node's pieces and blocks to a folder. It only reads the node's files.

use std::{
    ops::RangeInclusive,
    path::{Path, PathBuf},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use kestrel_chain::{BlockFolder, CopyError, save_own_checkpoint};
use kestrel_ledger::{BLOCK_TIME, Genesis};
use kestrel_node::home::{
    BACKED_UP_BLOCKS, BACKED_UP_PIECES, GENESIS_FILE, chain_dir, checkpoints, read_config,
    read_json, state_dir,
};
use kestrel_store::Backup;
use kestrel_work::Urgency;

use super::{
    folder::{Folder, Progress, is_reached},
    scrub::Scrub,
};
use crate::signals::stop_request;

/// `--follow` begins anew after so many blocks, which bounds what a restore has to roll over.
const RENEW_AFTER: u64 = 3600;
/// And after so many, while the folder lacks some of the state.
const RETRY_AFTER: u64 = 30;
/// A piece can be replaced by one whose block is not yet on the disk, so the source gets a few tries.
const TRIES: u32 = 4;
const TRY_AGAIN: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// The node's home. The node may be running
    #[arg(long, env = "KESTREL_HOME", value_name = "DIR")]
    home: PathBuf,
    /// The folder of an earlier backup of this chain, or a new one
    folder: PathBuf,
    // It keeps the folder within a block or two of the node. It is off because the command then never
    // ends. Turn it on for a service. See journal/operating/backups.md.
    /// Go on taking each new block, and the state once an hour, until Ctrl-C
    #[arg(long)]
    follow: bool,
    /// For tests, which cannot wait for an hour
    #[arg(long, hide = true, default_value_t = RENEW_AFTER)]
    renew_after: u64,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        read_config(&self.home)?;
        let genesis = read_json(&self.home.join(GENESIS_FILE))?;
        let stop = self.follow.then(stop_request).transpose()?;
        let work =
            kestrel_work::blocking(move || {
                Urgency::Background.adopt();
                Copier::new(&self.home, &self.folder, genesis)
                    .and_then(|mut copier| {
                        if self.follow { copier.follow(self.renew_after) } else { copier.once() }
                    })
                    .with_context(|| format!("cannot back up to {}", self.folder.display()))
            });
        tokio::select! {
            outcome = work => outcome,
            // The folder is sound at every moment.
            Some(()) = futures::future::OptionFuture::from(stop) => Ok(()),
        }
    }
}

struct Copier<'a> {
    home: &'a Path,
    genesis: Genesis,
    folder: Folder,
    blocks: BlockFolder,
    /// The newest block that has been taken.
    top: u64,
    scrub: Scrub,
    progress: Progress,
}

impl<'a> Copier<'a> {
    fn new(home: &'a Path, to: &Path, genesis: Genesis) -> Result<Self> {
        anyhow::ensure!(state_dir(home).is_dir(), "the node has no state: start it first");
        let folder = Folder::to_write(to, &genesis)?;
        let top = folder.height()?.unwrap_or(0);
        let (blocks, scrub) = open_blocks(home, &folder, top)?;
        let mut copier =
            Self { home, genesis, folder, blocks, top, scrub, progress: Progress::new() };
        // A run that was cut short may not have synced its blocks.
        while !copier.scrub.is_past_the_newest() {
            copier.scrub_some()?;
        }
        Ok(copier)
    }

    fn scrub_some(&mut self) -> Result<()> {
        self.scrub.go_on(&self.blocks, &self.folder, &mut self.progress)
    }

    fn once(&mut self) -> Result<()> {
        while !self.scrub.is_done() {
            self.take_blocks()?;
            self.scrub_some()?;
        }
        let Err(share) = self.take_state()? else { return Ok(()) };
        bail!(lack(share))
    }

    fn follow(&mut self, renew_after: u64) -> Result<()> {
        let (mut oldest, mut began, mut due) = (None, None, 0);
        loop {
            let mut step = || {
                self.take_blocks()?;
                let since = *began.get_or_insert(self.top);
                if self.top - since >= renew_after && self.scrub.is_done() {
                    (self.blocks, self.scrub) = open_blocks(self.home, &self.folder, since)?;
                    (began, due) = (Some(self.top), 0);
                }
                self.scrub_some()?;
                let is_due = self.top >= due && (self.scrub.is_done() || oldest.is_none());
                if oldest.take_if(|it| !self.usable().contains(it)).is_some() || is_due {
                    let taken = self.take_state()?;
                    oldest = taken.inspect_err(|it| eprintln!("warning: {}", lack(*it))).ok();
                    if oldest.is_none() {
                        due = self.top + RETRY_AFTER;
                    } else if self.scrub.is_done() {
                        due = u64::MAX;
                    }
                }
                oldest.map_or(Ok(()), |_| self.folder.set_height(self.top))
            };
            let next = Instant::now() + BLOCK_TIME;
            // As after a wipe, until the node has fetched the headers.
            step().or_else(|error| match error.downcast_ref() {
                Some(CopyError::Unlinked(_) | CopyError::NoTop(_)) => {
                    self.progress.tell(format_args!("warning: {error}"));
                    Ok(())
                }
                _ => Err(error),
            })?;
            sleep(next.saturating_duration_since(Instant::now()));
        }
    }

    /// Returns the blocks that are damaged in the node's archive, and that the folder lacks.
    fn take_blocks(&mut self) -> Result<Vec<RangeInclusive<u64>>> {
        let known = checkpoints(self.home, &self.genesis)?;
        let source = BlockFolder::open(&chain_dir(self.home))?;
        let top = source.height();
        let checkpoint = known.into_iter().find(|it| is_reached(it, top, &self.genesis));
        let tell = |left| {
            if left > 0 {
                self.progress.tell(format_args!("copying blocks, {left} left"));
            }
        };
        let trust = (&self.genesis, checkpoint.as_ref());
        let (_, damaged) = self.blocks.take(&source, 1..=top, trust, tell)?;
        let dirs = [self.folder.path.clone()];
        let saved = kestrel_chain::own_checkpoint(&dirs, &self.genesis).map(|it| it.in_office_ms);
        if let Some(newer) = checkpoint.filter(|it| Some(it.in_office_ms) > saved) {
            save_own_checkpoint(&self.folder.path, &newer)?;
        }
        self.top = self.top.max(top);
        Ok(damaged)
    }

    /// The heights from which the folder's blocks lead to the newest.
    fn usable(&self) -> RangeInclusive<u64> {
        self.blocks.gaps(1..=self.top).last().map_or(0, |gap| *gap.end())..=self.top
    }

    /// Gives the height of the oldest piece that a restore needs, or else the share of the keys with any.
    fn take_state(&mut self) -> Result<Result<u64, f64>> {
        let (mut pieces, mut tries) = (Backup::open(&self.folder.path.join(BACKED_UP_PIECES))?, 0);
        let (oldest, damaged) = loop {
            // At every step, since the node may drop its old blocks while a large state is copied.
            let (damaged, usable) = (self.take_blocks()?, self.usable());
            if let Some(oldest) = pieces.whole_from(&usable) {
                break (oldest, damaged);
            }
            let root_at = |height| super::root_at(&self.blocks, &self.genesis, height);
            let added = pieces.add_some(&state_dir(self.home), &usable, root_at);
            // Also after a full disk, which gets back the room of what was cut short.
            let pruned = self.prune(&mut pieces);
            let (added, share) = (added?, pruned.map(|()| pieces.share(&usable))?);
            self.progress.tell(format_args!("copying the state, {:.0}% done", 100.0 * share));
            if !added {
                tries += 1;
                if tries == TRIES {
                    return Ok(Err(share));
                }
                sleep(TRY_AGAIN);
            }
        };
        self.folder.set_height(self.top)?;
        self.prune(&mut pieces)?;
        if let Some(range) = damaged.last() {
            eprintln!("warning: the node's block {} is damaged, and was left out", range.end());
        }
        let blocks = super::describe_blocks(&self.blocks, self.top);
        say!("{} has the state at height {}, and {blocks}", self.folder.path.display(), self.top);
        Ok(Ok(oldest))
    }

    fn prune(&self, pieces: &mut Backup) -> Result<()> {
        let Some(_lock) = self.folder.without_readers()? else { return Ok(()) };
        Ok(pieces.prune(self.folder.height()?)?)
    }
}

/// The folder's blocks, with none taken to be sound, and a pass over them. The last was at the height `since`.
fn open_blocks(home: &Path, folder: &Folder, since: u64) -> Result<(BlockFolder, Scrub)> {
    let pieces = Backup::open(&folder.path.join(BACKED_UP_PIECES))?.pieces();
    let oldest = pieces.iter().map(|it| it.height()).min().min(folder.height()?).unwrap_or(0);
    let source = BlockFolder::open(&chain_dir(home))?;
    let top = source.height();
    let droppable = read_config(home)?.chain.history_blocks.map(|kept| {
        let dropped = source.gaps(1..=top).into_iter().find(|gap| *gap.start() == 1);
        (dropped.map_or(1, |gap| gap.end() + 1), top.saturating_sub(kept.get()))
    });
    let scrub = Scrub::new(oldest, droppable, folder.turn()?, top.saturating_sub(since));
    Ok((BlockFolder::open(&folder.path.join(BACKED_UP_BLOCKS))?, scrub))
}

fn lack(share: f64) -> String {
    format!(
        "only about {:.1}% of the state has a sound copy with all later blocks, so the folder restores no \
         more than before: run the node until `kestrel wait --for durable` succeeds, or `kestrel db verify` \
         if that does",
        (share * 100.0).min(99.9)
    )
}
