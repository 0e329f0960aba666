//! Finds the payments of an address in all the history that a node keeps.
//!
//! Like the index by id, it is a cache of the archive, and whatever is lost or damaged is indexed again. Each block
//! becomes a sorted [run](run) in memory, 64 of those a file, and files are joined in the background. A row is read
//! from the archive as one group of 64 records, whose hash the run keeps. Those hashes are the upper part of the
//! block's tree of receipts. See journal/clients/index-by-account.md.

mod run;
mod runs;
mod search;
mod section;

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use kestrel_disk::Disk;
use kestrel_gates::copies::without;
use kestrel_ledger::BLOCK_TIME;
use kestrel_work::{blocking, finished};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, watch},
    time::{sleep, timeout},
};

pub use self::search::{Row, Rows, Wanted};
use self::{
    run::{Run, Salt},
    runs::Runs,
    search::Search,
};
use super::missing::newest_missing;
use crate::{chain::Chain, demanded::Asker, error::Absent, folders::Subfolder};

/// Searches at a time, each on a thread.
const SEARCHES: usize = 4;
/// A join leaves so much of the disk free.
const SPARE_BYTES: u64 = 2 << 30;
/// The pause after a join that failed, or had no room.
const JOIN_AGAIN: Duration = Duration::from_secs(60);

/// The index of a chain by account. Clones share it. It fills while [`Self::run`] runs.
#[derive(Clone)]
pub struct AccountIndex {
    chain: Chain,
    dir: Arc<PathBuf>,
    disk: Arc<dyn Disk>,
    runs: watch::Sender<Arc<Runs>>,
    turns: Arc<Semaphore>,
}

impl AccountIndex {
    /// An index that is kept in `dir`. Nothing is read yet.
    pub fn new(chain: Chain, dir: PathBuf) -> Self {
        let (disk, turns) =
            (Arc::new(Subfolder::new(dir.clone())), Arc::new(Semaphore::new(SEARCHES)));
        Self { chain, dir: dir.into(), disk, runs: watch::Sender::default(), turns }
    }

    /// False while this node is a validator. It then indexes nothing, so that no vote pays for that.
    pub fn is_kept(&self) -> bool {
        let shared = &self.chain.shared;
        shared.lineage().latest().index_of(&shared.key.mesh_key()).is_none()
    }

    /// Keeps the index up to date for good, newest blocks first, and joins its files on `background`. Call it once.
    pub async fn run(self, background: Handle) {
        let this = self.clone();
        let salt = blocking(move || this.open()).await;
        tokio::join!(self.follow(salt), self.keep_joining(background));
    }

    /// Takes the files that are sound, deletes the others, and returns their salt.
    fn open(&self) -> Salt {
        let (disk, chain) = (&*self.disk, self.chain.genesis().chain_id());
        let mut found = Vec::new();
        for name in disk.list().unwrap_or_default().iter().filter(|it| Run::is_name(it)) {
            match Run::open(disk, name, chain) {
                Ok(run) => found.push(Arc::new(run)),
                Err(error) if error.kind() == io::ErrorKind::InvalidData => drop(disk.remove(name)),
                Err(error) => {
                    tracing::warn!(%error, name, "cannot open a file of the index by account")
                }
            }
        }
        // A crash may have left the parts of a joined file.
        found.sort_by_key(|it| std::cmp::Reverse(it.heights().end() - it.heights().start()));
        let (salt, mut runs) =
            (found.first().map_or_else(rand::random, |it| it.salt()), Runs::default());
        for run in found {
            if run.salt() != salt || !runs.add(run.clone()) {
                self.delete(&run);
            }
        }
        self.runs.send_replace(runs.into());
        salt
    }

    async fn follow(&self, salt: Salt) {
        let (mut tips, mut was_kept) = (self.chain.tip(), true);
        loop {
            tips.mark_unchanged();
            let is_kept = self.is_kept();
            if std::mem::replace(&mut was_kept, is_kept) && !is_kept {
                tracing::warn!(
                    "a validator keeps no index by account: name a follower as `upstream`"
                );
            }
            match if is_kept { self.step(salt).await } else { Ok(false) } {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => tracing::error!(%error, "cannot write the index by account"),
            }
            // Older blocks arrive without a signal.
            let _ = timeout(BLOCK_TIME, tips.changed()).await;
        }
    }

    /// Indexes one block. False if there is none to index now.
    async fn step(&self, salt: Salt) -> io::Result<bool> {
        let (shared, this) = (&self.chain.shared, self.clone());
        let (window, runs) = (shared.floor()..=shared.height(), self.runs());
        let (old, due) = (runs.below(*window.start()), runs.to_write());
        if !old.is_empty() {
            blocking(move || old.iter().for_each(|it| this.discard(it))).await;
        } else if let Some(due) = due {
            blocking(move || this.join(&due)).await?;
        } else {
            let archived =
                || Some(*without(shared.offered_from_archives(), &runs.covered()).last()?.end());
            let record = match newest_missing(shared, &runs.covered(), window.clone()).await {
                Some(height) => shared.record(height).await.ok(),
                None => match archived().filter(|it| window.contains(it)) {
                    Some(height) => shared.fetch(height, false, Asker::Node).await,
                    None => None,
                },
            };
            let Some(record) = record else { return Ok(false) };
            let chain = *self.chain.genesis().chain_id();
            let run = blocking(move || Run::of(&record.block, &chain, salt)).await;
            self.runs.send_if_modified(|runs| Arc::make_mut(runs).add(run.into()));
        }
        Ok(true)
    }

    async fn keep_joining(&self, background: Handle) {
        // A file goes only once all its blocks have.
        let max_blocks = self.chain.shared.keep_blocks.map_or(u64::MAX, |it| it / 4);
        loop {
            let Some(due) = self.runs().to_join(max_blocks).filter(|_| self.is_kept()) else {
                sleep(BLOCK_TIME).await;
                continue;
            };
            let this = self.clone();
            let join = move || {
                let room = rustix::fs::statvfs(&*this.dir).map(|it| it.f_bavail * it.f_frsize)?;
                let bytes: u64 = due.iter().map(|it| it.bytes()).sum();
                (room >= bytes + SPARE_BYTES).then_some(()).ok_or(io::ErrorKind::StorageFull)?;
                this.join(&due)
            };
            if let Err(error) = finished(background.spawn_blocking(join)).await {
                tracing::warn!(%error, "cannot join files of the index by account");
                sleep(JOIN_AGAIN).await;
            }
        }
    }

    /// Puts one file in the place of `parts`. Blocks on the disk.
    fn join(&self, parts: &[Arc<Run>]) -> io::Result<()> {
        let joined = match Run::merge(parts, self.chain.genesis().chain_id(), &*self.disk) {
            Ok(joined) => Arc::new(joined),
            Err((error, damaged)) => {
                return damaged.map(|it| self.discard_damaged(&it)).ok_or(error);
            }
        };
        // One that was discarded meanwhile may have been indexed again.
        let is_taken = self.runs.send_if_modified(|runs| {
            let runs = Arc::make_mut(runs);
            parts.iter().all(|it| runs.holds(it))
                && parts.iter().all(|it| runs.remove(it))
                && runs.add(joined.clone())
        });
        if is_taken { parts } else { std::slice::from_ref(&joined) }
            .iter()
            .for_each(|it| self.delete(it));
        Ok(())
    }

    fn discard_damaged(&self, run: &Arc<Run>) {
        tracing::warn!(heights = ?run.heights(), "the index by account is damaged, and is made again");
        self.discard(run);
    }

    fn discard(&self, run: &Arc<Run>) {
        if self.runs.send_if_modified(|runs| Arc::make_mut(runs).remove(run)) {
            self.delete(run);
        }
    }

    fn delete(&self, run: &Run) {
        run.name.iter().for_each(|name| drop(self.disk.remove(name)));
    }

    fn runs(&self) -> Arc<Runs> {
        self.runs.borrow().clone()
    }

    /// Waits up to `patience` for the block at `height` to be indexed.
    pub async fn reach(&self, height: u64, patience: Duration) {
        let mut changes = self.runs.subscribe();
        let _ = timeout(patience, changes.wait_for(|it| it.at(height).is_some())).await;
    }

    /// The first of the `wanted` payments. It never steps over a block that it lacks: it ends before that, or fails.
    pub async fn find(&self, wanted: Wanted) -> Result<Rows, Absent> {
        // The search keeps its turn to the end, even if the caller gives up.
        let (turn, this) = (self.turns.clone().acquire_owned().await, self.clone());
        blocking(move || {
            let (_turn, shared) = (turn, &this.chain.shared);
            let mut search = Search::new(shared, wanted);
            let rows = search.run(&this.runs());
            search.damaged.inspect(|it| this.discard_damaged(it));
            if shared.conflict.initialized() { Err(Absent::NotYet) } else { rows }
        })
        .await
    }
}
