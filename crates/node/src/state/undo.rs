//! Undoes a rewind whose replay nobody can help on, so that payments go on from the newer state.
//!
//! A validator does so once its replay has stood still for long, while all the others said that they are
//! incomplete and have no anchor left to go back to. Each must also have finished a long attempt to pool
//! what they have. That was then not enough. But the reports may be false, so the newer state comes back
//! with its anchor. The node goes back to that again, but after a wait that doubles each time.
//!
//! It also does so in place of a jump, unless f + 1 others are complete, and then jumps from there.

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kestrel_work::blocking;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::mend::lowest_block;
use super::params::PATIENCE;
use super::{State, is_whole, rewound};
use crate::Error;
use crate::census::Health;

/// The length of this file is the number of rewinds that were undone since the node was last whole.
const COUNT: &str = "undone";

pub(super) fn count(folder: &Path) -> u64 {
    folder.join(COUNT).metadata().map_or(0, |it| it.len())
}

fn set_count(folder: &Path, count: u64) -> io::Result<()> {
    let file = File::options().create(true).append(true).open(folder.join(COUNT))?;
    file.set_len(count).and_then(|()| file.sync_all())
}

impl State {
    /// Whether peers whose replay is stuck should wait for this node to go back too.
    pub fn may_go_back(&self) -> bool {
        self.store.anchor().is_some() && self.undone.load(Relaxed) == 0
    }

    /// Whether peers should not undo their rewinds yet, since this node may still make use of them.
    pub fn is_pooling(&self) -> bool {
        self.is_pooling.load(Relaxed)
    }

    /// The folder of the state that a rewind gave up, if a head at this `height` has yet to get there.
    pub(super) fn given_up_above(&self, height: u64) -> Option<PathBuf> {
        let (kept, folder) = self.given_up.as_ref()?;
        (height < self.tip_height().min(*kept)).then(|| folder.clone())
    }

    /// Runs until the node must start again to undo a rewind. The `folder` is the store's.
    pub async fn watch_replay(&self, folder: PathBuf) -> Result<Infallible, Error> {
        loop {
            tokio::select! {
                () = self.pool_in_vain(&folder) => {}
                () = self.undo_to_jump.notified() => {}
            }
            let height = self.head().map_or(u64::MAX, |head| head.height());
            let Some(kept) = self.given_up_above(height) else { continue };
            // Unless all had gone back, the next rewind is as promising as it is after any jump.
            let count = self.undone.load(Relaxed) + u64::from(self.awaits_undo.load(Relaxed));
            let ask = move || {
                set_count(&folder, count)?;
                rewound::ask_to_undo(&folder, &kept, height)
            };
            blocking(ask).await.map_err(Error::Aside)?;
            let undo = Error::UndoRewind { height };
            warn!("{undo}");
            return Err(undo);
        }
    }

    /// Returns once all validators have gone back and pooled, and the replay still stands.
    async fn pool_in_vain(&self, folder: &Path) {
        // It counts the looks, so that a process that was suspended does not blame its peers.
        let (mut last, mut stalled, mut has_pooled) = (None, Duration::ZERO, false);
        loop {
            sleep(self.waits.check_replay()).await;
            if is_whole(&self.store) && self.undone.swap(0, Relaxed) > 0 {
                let file = folder.join(COUNT);
                let _ = blocking(move || std::fs::remove_file(file)).await;
            }
            let height = self.head().map_or(u64::MAX, |head| head.height());
            let kept = self.given_up_above(height);
            let is_stuck = kept.is_some()
                && !self.store.is_opening()
                && !is_whole(&self.store)
                && self.all_others_say(|it| !it.may_go_back && !it.complete).await;
            self.awaits_undo.store(is_stuck, Relaxed);
            let now = is_stuck.then(|| (height, self.store.progress()));
            if is_stuck && now == last {
                stalled += self.waits.check_replay();
            } else {
                (last, stalled, has_pooled) = (now, Duration::ZERO, false);
            }
            self.is_pooling.store(kept.is_some() && !has_pooled, Relaxed);
            if stalled < self.waits.replay_after_rewind() {
                continue;
            }
            if !has_pooled {
                // The usual attempts are cut off, and a large hole may need longer than any has had.
                // But any peer can draw it out, so it too has a limit, which doubles with each undoing.
                self.salvage(self.waits.repair_after(self.undone.load(Relaxed) + 1)).await;
                let lowest = lowest_block(&self.store, stalled);
                has_pooled = self.mend_and_search(lowest, stalled).await.is_ok();
            } else if self.all_others_say(|it| !it.pooling).await {
                return;
            }
        }
    }

    /// Whether this is a validator, and every other reports what `holds` asks for.
    async fn all_others_say(&self, holds: fn(Health) -> bool) -> bool {
        let set = self.chain.validators();
        let others = self.census.finds(&set, set.iter().count() - 1, holds);
        set.index_of(&self.census.own).is_some() && timeout(2 * PATIENCE, others).await == Ok(true)
    }
}
