//! What this validator has signed, on its disk.
//!
//! The engine's journal has a few [pages] for each view, with its own votes and the certificates that it saw.
//! All are kept in memory. Before a vote leaves, the views that have changed go to a mirrored [log] as one
//! record, and a [mark](marks) is raised to the vote's round. A certificate waits for the next vote. So a crash
//! takes the journal back to some moment since the last vote, as if it had come then.
//!
//! What cannot be read is missing for now. If that may be a vote in an open view, the validator counts as
//! blank, and leaves the log as it is until it signs again. Until then a later reading can undo the loss.

mod count;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod log;
mod marks;
mod memory;
mod pages;
mod signer;
#[cfg(test)]
mod tests;
mod view_files;

use std::{
    collections::BTreeMap,
    fs, io,
    ops::RangeBounds,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_consensus::types::{Epoch, Round, View};
use kestrel_disk::{Disk, Folder, stamp};
use kestrel_work::blocking;
use parking_lot::Mutex;

use self::{
    count::Counter,
    log::{Log, side_by_side},
};
pub use self::{
    count::VoteCount,
    marks::{
        BLANK, MARKS_FOLDER, awaits_first_vote, has_voted, is_marked_blank, mark_damaged,
        mark_restored,
    },
    memory::{TOKEN as BOOT_TOKEN, VoteMemory},
    signer::{LaterVotes, has_signed_last_vote},
};
pub(crate) use self::{
    marks::{Marks, forget_damage},
    pages::PAGE,
};
use crate::{
    error::Error,
    params::{READ_AGAIN_AFTER, STALLED_AFTER},
};

/// The pages of some views.
type Views = BTreeMap<Round, Bytes>;

/// What a reading of the disk gave.
#[derive(Default)]
struct Found {
    views: Views,
    /// No vote among them is higher.
    highest: Round,
    /// The highest round whose votes may be missing.
    lost_up_to: Option<Round>,
}

pub(crate) struct VoteStore {
    pub marks: Arc<Marks>,
    disk: Arc<dyn Disk>,
    /// Where the [`stamp`] is, and data format 2 has its [`view_files`].
    directory: PathBuf,
    lost_up_to: Option<Round>,
    views: Mutex<Views>,
    unsaved: Mutex<Views>,
    /// `None` until this process has begun its own.
    log: Mutex<Option<Log>>,
    /// Held while a vote is saved.
    counter: Mutex<Option<Counter>>,
    saving_since: Mutex<Option<Instant>>,
}

impl VoteStore {
    /// It blocks. Call [`Self::settle`] next.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let marks = directory.join(MARKS_FOLDER);
        fs::create_dir_all(&marks)?;
        Self::on(
            Arc::new(Folder::unlocked(directory)?),
            Arc::new(Folder::unlocked(&marks)?),
            directory,
        )
    }

    fn on(disk: Arc<dyn Disk>, marks: Arc<dyn Disk>, directory: &Path) -> io::Result<Self> {
        let (marks, ()) = side_by_side(|| Marks::open(marks), || disk.sync())?;
        let Found { views, highest, lost_up_to } = read(&*disk, directory, marks.highest())?;
        marks.raise(highest)?;
        let (unsaved, log, counter, saving_since) = Default::default();
        Ok(Self {
            marks: marks.into(),
            disk,
            directory: directory.into(),
            lost_up_to,
            views: views.into(),
            unsaved,
            log,
            counter,
            saving_since,
        })
    }

    /// Has each vote [counted](count). A disk that is [in doubt](memory) is blank.
    pub fn counted(self, count: Option<VoteCount>) -> Self {
        if let Some(count) = &count {
            self.marks.heed(count.memory.clone());
        }
        Self { counter: count.map(Counter::start).into(), ..self }
    }

    /// Decides whether the disk counts as blank. No vote up to the round `decided` is needed any more,
    /// once `sync_tip` has made sure that every later start knows that too. It blocks.
    pub async fn settle(&self, decided: Option<Round>, sync_tip: impl Future) -> io::Result<()> {
        if self.lost_up_to > decided {
            tracing::error!(
                "votes may be lost, so this validator counts as one that has lost its disk"
            );
            self.marks.suspect_loss();
            return Ok(());
        }
        if self.lost_up_to.is_some() {
            sync_tip.await;
        }
        // The last process may have left a record in only one file, and the engine may send it again.
        self.save(self.marks.highest())
    }

    /// Returns once another start would find the votes that this one missed above `decided`.
    pub async fn readable_again(self: &Arc<Self>, decided: Option<Round>) {
        while self.marks.suspects_loss() {
            tokio::time::sleep(READ_AGAIN_AFTER).await;
            let this = self.clone();
            let found =
                blocking(move || read(&*this.disk, &this.directory, this.marks.highest())).await;
            if found.is_ok_and(|it| it.lost_up_to <= decided) && self.marks.suspects_loss() {
                return;
            }
        }
        std::future::pending().await
    }

    pub fn views(&self, epoch: Epoch) -> Vec<View> {
        self.views.lock().keys().filter(|it| it.epoch() == epoch).map(|it| it.view()).collect()
    }

    pub fn views_kept(&self) -> usize {
        self.views.lock().len()
    }

    pub fn pages(&self, round: Round) -> Bytes {
        self.views.lock().get(&round).cloned().unwrap_or_default()
    }

    /// Replaces a view's pages. If they have a new vote, all views are durable on return.
    pub async fn put(self: &Arc<Self>, round: Round, pages: Bytes) -> Result<(), Error> {
        let before = self.views.lock().insert(round, pages.clone()).unwrap_or_default();
        self.unsaved.lock().insert(round, pages.clone());
        if pages::adds_only_certificates(&before, &pages) {
            return Ok(());
        }
        let this = self.clone();
        blocking(move || this.count(true, || this.save(round))).await.map_err(Error::Disk)
    }

    /// [`Marks::raise`] for a vote that the engine does not journal, off the async threads.
    pub async fn mark(self: &Arc<Self>, round: Round) -> Result<(), Error> {
        let this = self.clone();
        blocking(move || this.count(false, || this.marks.raise(round))).await.map_err(Error::Disk)
    }

    /// Marks that `epoch` has begun. That is no vote, so it puts no other disk of this home out of date.
    pub async fn mark_epoch(&self, epoch: Epoch) -> Result<(), Error> {
        let marks = self.marks.clone();
        blocking(move || marks.raise(Round::new(epoch, View::zero()))).await.map_err(Error::Disk)
    }

    fn count(&self, is_logged: bool, save: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mut counter = self.counter.lock();
        *self.saving_since.lock() = Some(Instant::now());
        let saved = match &mut *counter {
            Some(counter) => {
                let has_room = self.log.lock().as_ref().is_some_and(|log| !log.is_long());
                let reach = |()| self.log.lock().as_ref().map_or(0, Log::reach);
                counter.count(is_logged && has_room, || save().map(reach))
            }
            None => save(),
        };
        *self.saving_since.lock() = None;
        saved
    }

    /// Whether a vote has long been waiting for the disk.
    pub fn is_stalled(&self) -> bool {
        self.saving_since.lock().is_some_and(|since| since.elapsed() >= STALLED_AFTER)
    }

    /// They leave the disk when the next log begins.
    pub fn forget(&self, rounds: impl RangeBounds<Round>) {
        for views in [&self.views, &self.unsaved] {
            views.lock().retain(|round, _| !rounds.contains(round));
        }
    }

    fn save(&self, voted: Round) -> io::Result<()> {
        let log = &mut *self.log.lock();
        // No copy from before this vote may pass for this disk. The log's sync takes the stamp along.
        match stamp::renew(&self.directory) {
            Ok(Some(old)) => side_by_side(|| self.write(log, voted), || old.spoil()).map(drop),
            Ok(None) => self.write(log, voted),
            Err(error) => {
                tracing::debug!(%error, "cannot renew the stamp");
                self.write(log, voted)
            }
        }
    }

    fn write(&self, log: &mut Option<Log>, voted: Round) -> io::Result<()> {
        let highest = voted.max(self.marks.highest());
        let unsaved = std::mem::take(&mut *self.unsaved.lock());
        // After a failure nothing more is appended to that log.
        *log = Some(match log.take().filter(|log| !log.is_long()) {
            Some(log) => {
                side_by_side(
                    || log.append(&*self.disk, &(highest, unsaved).encode()),
                    || self.marks.raise(voted),
                )?
                .0
            }
            None => {
                // The new log will not show what the old one has lost.
                self.marks.confirm_loss()?;
                let all = (highest, self.views.lock().clone()).encode();
                let (log, ()) =
                    side_by_side(|| Log::replace(&*self.disk, &all), || self.marks.raise(voted))?;
                view_files::remove(&self.directory);
                log
            }
        });
        Ok(())
    }
}

/// No vote that was sent is above `highest_mark`.
fn read(disk: &dyn Disk, directory: &Path, highest_mark: Round) -> io::Result<Found> {
    let Some(records) = log::read(disk)? else {
        if view_files::were_used(directory)? {
            return view_files::read(directory);
        }
        // The first start begins a log. If it is gone, only the mark tells that it had votes.
        let lost_up_to = Some(highest_mark).filter(|it| *it > Round::zero());
        return Ok(Found { lost_up_to, ..Found::default() });
    };
    let (mut found, mut follows_gap) = (Found::default(), false);
    for record in records {
        let Some((highest, views)) = record.and_then(decode) else {
            follows_gap = true;
            continue;
        };
        if std::mem::take(&mut follows_gap) {
            found.lost_up_to = Some(highest);
        }
        found.highest = highest;
        found.views.extend(views);
    }
    Ok(Found {
        lost_up_to: if follows_gap { Some(highest_mark) } else { found.lost_up_to },
        ..found
    })
}

/// A record has the highest round of any vote so far, and the views that have changed.
fn decode(record: Bytes) -> Option<(Round, Views)> {
    let any_size = ((), ((..).into(), ((), (..).into())));
    Decode::decode_cfg(record, &any_size).ok()
}
