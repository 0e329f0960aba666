//! `kestrel db backup`: adds a node's pieces and blocks to a folder. It only reads the node's files and archives.

mod confirmation;
mod copier;
mod follow;
mod pulse;
mod source;

use std::{path::PathBuf, thread::sleep, time::Duration};

use anyhow::{Context, Result};
use kestrel_work::Urgency;

use self::{
    copier::{Copier, Step},
    follow::follow,
    pulse::Pulse,
    source::Source,
};
use super::folder::Progress;
use crate::signals::stop_request;

/// `--follow` begins anew after so many blocks or seconds, which bounds what a restore has to roll over.
const RENEW_AFTER: u32 = 3600;
/// It ends once it has been behind its node for so many seconds, and has come no nearer.
const PATIENCE_S: u64 = 600;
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
    renew_after: u32,
    /// For tests too
    #[arg(long, hide = true, default_value_t = PATIENCE_S)]
    patience_s: u64,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let stop = self.follow.then(stop_request).transpose()?;
        let (pulse, patience) = (Pulse::default(), Duration::from_secs(self.patience_s));
        let (beating, failed) =
            (pulse.clone(), format!("cannot back up to {}", self.folder.display()));
        let context = failed.clone();
        let work = kestrel_work::blocking(move || {
            let source = Source::open(&self.home)?;
            Urgency::Background.adopt();
            self.copy(source, Progress::watched(move || beating.beat())).context(context)
        });
        tokio::select! {
            outcome = work => outcome,
            // The folder is sound at every moment.
            Some(()) = futures::future::OptionFuture::from(stop) => Ok(()),
            hang = pulse.stops(patience) => Err(hang.context(failed)),
        }
    }

    fn copy(&self, source: Source, progress: Progress) -> Result<()> {
        let copier = Copier::new(source, &self.folder, progress)?;
        match self.follow {
            true => follow(copier, self.renew_after, Duration::from_secs(self.patience_s)),
            false => once(copier),
        }
    }
}

fn once(mut copier: Copier) -> Result<()> {
    let mut tries = 1;
    loop {
        match copier.step()? {
            Step::Busy => {}
            _ if !copier.has_scrubbed() => {}
            Step::Level if copier.take_newer_from_archives()? => {}
            Step::Level => return copier.report().and_then(|()| copier.ensure_mended()),
            Step::Behind(why) if tries == TRIES => return Err(why.context(copier.restores()?)),
            Step::Behind(_) => {
                tries += 1;
                sleep(TRY_AGAIN);
                copier.retry();
            }
        }
    }
}
