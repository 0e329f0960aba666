//! Undoes a rewind whose replay nobody can help on, so that payments go on from the newer state.
//!
//! A validator does so once its replay has stood still for long, while all the others said that they are
//! incomplete and have no anchor left to go back to. Each must also have finished a long attempt to pool
//! what they have. That was then not enough. But the reports may be false, so the newer state comes back
//! with its anchor. The node goes back to that again, but after a wait that doubles each time.
//! A validator that is away or says otherwise only puts the undoing off.
//!
//! It also does so in place of a jump, unless f + 1 others are complete, and then jumps from there.

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use kestrel_work::blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::mend::lowest_block;
use super::params::{LEAST_PROGRESS, PATIENCE};
use super::{State, is_whole, rewound};
use crate::Error;
use crate::census::Health;

/// A number that outlives a restart, as the length of a file.
pub(super) struct Count {
    file: PathBuf,
    value: AtomicU64,
}

impl Count {
    fn read(file: PathBuf) -> Self {
        Self { value: file.metadata().map_or(0, |it| it.len()).into(), file }
    }

    pub fn get(&self) -> u64 {
        self.value.load(Relaxed)
    }

    /// It counts from the next start on.
    pub async fn raise(&self) -> Result<(), Error> {
        let (path, count) = (self.file.clone(), self.get() + 1);
        let write = move || -> io::Result<()> {
            let file = File::options().create(true).append(true).open(path)?;
            file.set_len(count).and_then(|()| file.sync_all())
        };
        blocking(write).await.map_err(Error::Aside)
    }

    async fn clear(&self) {
        if self.value.swap(0, Relaxed) > 0 {
            let file = self.file.clone();
            let _ = blocking(move || std::fs::remove_file(file)).await;
        }
    }
}

/// Counts the rewinds since the node was last whole.
pub(super) struct Rewinds {
    /// Those that were undone after all validators had gone back.
    pub undone: Count,
    /// Those that were undone before that.
    pub cut_short: Count,
    /// Those that did not wait for the ones that were cut short, since every validator answered.
    pub hastened: Count,
}

impl Rewinds {
    pub fn read(folder: &Path) -> Self {
        let [undone, cut_short, hastened] =
            ["undone", "cut-short", "hastened"].map(|name| Count::read(folder.join(name)));
        Self { undone, cut_short, hastened }
    }

    pub fn in_vain(&self) -> u64 {
        self.undone.get() + self.cut_short.get()
    }

    /// How many the next must wait for if every validator answers. One that was away may have what the
    /// others lacked. But it may also come and go on purpose, so this wait too grows each time.
    pub fn in_vain_with_all(&self) -> u64 {
        self.undone.get().max(self.hastened.get())
    }
}

impl State {
    /// Whether peers whose replay is stuck should wait for this node to go back too.
    pub fn may_go_back(&self) -> bool {
        self.store.anchor().is_some() && self.rewinds.undone.get() == 0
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
                () = self.pool_in_vain() => {}
                () = self.undo_to_jump.notified() => {}
            }
            let height = self.head().map_or(u64::MAX, |head| head.height());
            let Some(kept) = self.given_up_above(height) else { continue };
            let Rewinds { undone, cut_short, .. } = &self.rewinds;
            if self.awaits_undo.load(Relaxed) { undone } else { cut_short }.raise().await?;
            let ask = move || rewound::ask_to_undo(&folder, &kept, height);
            blocking(ask).await.map_err(Error::Aside)?;
            let undo = Error::UndoRewind { height };
            warn!("{undo}");
            return Err(undo);
        }
    }

    /// Returns once all validators have gone back and pooled, or have had the time to, and the replay
    /// still stands.
    async fn pool_in_vain(&self) {
        // It counts the looks, so that a process that was suspended does not blame its peers.
        let (mut last, mut stalled, mut has_pooled) = (None, Duration::ZERO, false);
        // Whatever the others say: where the replay stands, what was missing then, and for how long.
        let (mut stands_at, mut missing, mut stood) = (None, 1.0, Duration::ZERO);
        let Rewinds { undone, cut_short, hastened } = &self.rewinds;
        loop {
            sleep(self.waits.check_replay()).await;
            if is_whole(&self.store) {
                tokio::join!(undone.clear(), cut_short.clear(), hastened.clear());
            }
            let height = self.head().map_or(u64::MAX, |head| head.height());
            let kept = self.given_up_above(height);
            let is_replaying = kept.is_some() && !self.store.is_opening() && !is_whole(&self.store);
            let asked = Instant::now();
            let all_are_back =
                is_replaying && self.all_others_say(|it| !it.may_go_back && !it.complete).await;
            self.awaits_undo.store(all_are_back, Relaxed);
            let look = self.waits.check_replay() + asked.elapsed().min(2 * PATIENCE);

            let (at, lacks) = (is_replaying.then_some(height), 1.0 - self.store.progress());
            if is_replaying && at == stands_at && lacks > missing * (1.0 - LEAST_PROGRESS) {
                stood += look;
            } else {
                (stands_at, missing, stood) = (at, lacks, Duration::ZERO);
            }
            // Reports can be forged or withheld, so they only put it off, and so does a trickle.
            let patience = self.waits.pooling_after(undone.get());
            let is_overdue = stood >= patience;
            let now = (all_are_back || is_overdue).then_some((height, lacks));
            if now.is_some() && (now == last || is_overdue) {
                stalled += look;
            } else {
                (last, stalled, has_pooled) = (now, Duration::ZERO, false);
            }
            self.is_pooling.store(kept.is_some() && !has_pooled, Relaxed);
            if stalled < self.waits.replay_after_rewind() {
                continue;
            }
            if !has_pooled {
                // The usual attempts are cut off, and a large hole may need longer than any has had.
                // But any peer can draw it out, so it too has a limit, which doubles with every second undoing.
                self.salvage(patience).await;
                let lowest = lowest_block(&self.store, stalled);
                has_pooled = self.mend_and_search(lowest, stalled).await.is_ok();
            } else if is_overdue {
                // A node that is cut off has not had the help of its peers.
                if self.others_say(self.chain.validators().faults(), |_| true).await {
                    return;
                }
                has_pooled = false;
                stalled = Duration::ZERO;
            } else if self.all_others_say(|it| !it.pooling).await {
                return;
            }
        }
    }

    /// Whether this is a validator, and every other reports what `holds` asks for.
    pub(super) async fn all_others_say(&self, holds: fn(Health) -> bool) -> bool {
        self.others_say(0, holds).await
    }

    /// The same with at most so many `exceptions`.
    async fn others_say(&self, exceptions: usize, holds: fn(Health) -> bool) -> bool {
        let set = self.chain.validators();
        let count = set.iter().count().saturating_sub(1 + exceptions);
        let others = self.census.finds(&set, count, holds);
        set.index_of(&self.census.own).is_some() && timeout(2 * PATIENCE, others).await == Ok(true)
    }
}
