//! Returns to the state that worked, if the one that was [put back](super::aside) in its place cannot be replayed.
//!
//! No check beforehand can tell that, since the disk may fail during the replay. While any peer serves
//! the newest state, the node jumps instead, and so gets the best of both. If none does, the chain has halted.
//! But those peers may have put their own states back since. So a node also returns if its repair stands
//! still below what it held before.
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
use super::aside::{
    STALLED, STALLED_UNFINISHED, ask_to_put_back, fullest_replaced, remove, replaced_above,
};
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

/// The replaced state that held more than is `held` now, and its height.
fn fuller_than(folder: &Path, held: f64) -> Option<(u64, PathBuf)> {
    let (_, fuller) = fullest_replaced(folder).filter(|it| held < it.0)?;
    Some((Store::height_in(&fuller).ok()??, fuller))
}

/// Has the next start take the replaced state that `worked`, if any, in place of a head at this `height`.
fn fall_back(
    store: &Store,
    folder: &Path,
    worked: Option<PathBuf>,
    height: u64,
) -> Result<(), Error> {
    let Some((worked, keeper)) = worked.zip(store.keeper()) else {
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
        tokio::select! {
            failed = self.return_from_a_replay(folder.clone()) => failed,
            failed = self.return_from_a_repair(folder) => failed,
        }
    }

    async fn return_from_a_repair(&self, folder: PathBuf) -> Result<Infallible, Error> {
        // At random, since one validator that returns can supply the others, and the chain then goes on.
        let patience = self.waits.replay_after_put_back().mul_f64(rand::random_range(1.0..2.0));
        let mut repair = Standstill::default();
        loop {
            sleep(CHECK_ASIDE).await;
            let (height, held) = (self.head().map_or(0, |it| it.height()), self.store.progress());
            if self.store.is_complete()
                || self.store.is_opening()
                || self.given_up_above(height).is_some()
            {
                repair = Standstill::default();
                continue;
            }
            repair.look(1.0 - held);
            if repair.lasted() < patience {
                continue;
            }
            repair = Standstill::default();
            let (store, folder, listed) = (self.store.clone(), folder.clone(), folder.clone());
            if let Some((mut from, fuller)) = blocking(move || fuller_than(&listed, held)).await
                && from <= height
                && !self.has_holders().await
                && self.has_blocks_since(&mut from).await
            {
                let height = self.head().map_or(height, |head| head.height());
                blocking(move || fall_back(&store, &folder, Some(fuller), height)).await?;
            }
        }
    }

    async fn return_from_a_replay(&self, folder: PathBuf) -> Result<Infallible, Error> {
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
                blocking(move || {
                    fall_back(&store, &folder, replaced_above(&folder, height), height)
                })
                .await?;
                replay = Standstill::default();
            }
        }
    }
}
