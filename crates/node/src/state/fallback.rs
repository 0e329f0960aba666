//! Returns to the state that worked, if the one that was [put back](super::aside) in its place cannot be replayed.
//!
//! No check beforehand can tell that, since the disk may fail during the replay. While any peer serves
//! the newest state, the node jumps instead, and so gets the best of both. If none does, the chain has halted.
//!
//! The older state may still have accounts that no other has. So it stays, as `unread-stalled`, and is
//! tried again much later, when the other validators serve the newest state once more.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use kestrel_store::Store;
use kestrel_store::keeper::UNREAD;
use kestrel_work::blocking;
use tokio::time::sleep;
use tracing::warn;

use super::State;
use super::aside::{STALLED, STALLED_UNFINISHED, ask_to_put_back, remove, replaced_above};
use super::params::CHECK_ASIDE;
use super::standstill::Standstill;
use crate::Error;

fn keep_stalled(folder: &Path, names: &[String]) -> io::Result<()> {
    let part = folder.join(STALLED_UNFINISHED);
    remove(&part)?;
    fs::create_dir(&part)?;
    names.iter().try_for_each(|name| fs::hard_link(folder.join(name), part.join(name)))?;
    File::open(&part)?.sync_all()?;
    fs::rename(part, folder.join(format!("{UNREAD}{STALLED}")))
}

/// Has the next start take the furthest replaced state, if that is above the head's `height`.
fn fall_back(store: &Store, folder: &Path, height: u64) -> Result<(), Error> {
    let Some((worked, keeper)) = replaced_above(folder, height).zip(store.keeper()) else {
        return Ok(());
    };
    let ask = |names: &[String]| {
        // A state that is kept already has lost less. In any case the start keeps this one as replaced.
        if !keeper.is_keeping()
            && let Err(error) = keep_stalled(folder, names)
        {
            warn!(%error, "cannot keep the older state for another try");
        }
        ask_to_put_back(folder, &worked, height)
    };
    store.with_files_at_rest(|names| keeper.close(|| ask(names)))?.map_err(Error::Aside)?;
    let reason = Error::FallBack { height };
    warn!("{reason}");
    Err(reason)
}

impl State {
    /// Runs until the node must start again in order to return. The `folder` is the store's.
    pub async fn watch_put_back(&self, folder: PathBuf) -> Result<Infallible, Error> {
        let (mut last, mut replay) = (None, Standstill::default());
        loop {
            sleep(CHECK_ASIDE).await;
            // The replay after a rewind has its own way back.
            let is_behind = |height: &u64| {
                *height < self.tip_height()
                    && !self.store.is_opening()
                    && self.given_up_above(*height).is_none()
            };
            let now = self.head().map(|head| head.height()).filter(is_behind);
            if std::mem::replace(&mut last, now) != now {
                replay = Standstill::default();
            }
            let Some(height) = now else { continue };
            replay.look(1.0 - self.store.progress());
            if replay.lasted() >= self.waits.replay_after_put_back() {
                let (store, folder) = (self.store.clone(), folder.clone());
                blocking(move || fall_back(&store, &folder, height)).await?;
                replay = Standstill::default();
            }
        }
    }
}
