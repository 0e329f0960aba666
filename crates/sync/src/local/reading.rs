//! Reading many keys from the store in short groups, on threads that may wait for the disk.
//!
//! A group is read once, by whoever needs it first: the load itself, or the server for a peer that
//! wants the same block. Dropping a reading leaves on the disk only the groups that have begun.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kestrel_store::{Error, Reads, Version};
use kestrel_trie::{Key, Lookup, LoosePaths, Paths};
use kestrel_work::{Urgency, awake_time};
use parking_lot::Mutex;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, timeout};

use super::prefixes::Prefixes;
use super::source::{Progress, Spent};
use crate::Config;
use crate::params::load::{KEYS_A_GROUP, KEYS_A_SHORT_GROUP, LONGEST_IN_LINE};
use crate::priority::Priority;
use crate::workers::Pool;

pub(crate) type Read<T> = Result<T, Arc<Error>>;

/// Neighbouring keys, and their paths once they have been read.
pub(crate) struct KeyGroup {
    version: Version,
    pub keys: Vec<Key>,
    pub prefixes: Prefixes,
    /// It may have holes, and so is read before the groups that have none.
    is_first: bool,
    reads: Reads,
    /// A partner has been asked for its tails, so it is read last.
    pub is_awaited: AtomicBool,
    pub handed: OnceLock<LoosePaths>,
    held: OnceLock<Read<Held>>,
}

/// What the store has of a group.
pub(crate) struct Held {
    pub paths: Paths,
    /// The keys whose paths end in a hole.
    pub missed: Vec<Key>,
    /// How many of the tails were of use, if it had been handed any.
    pub tails: Option<usize>,
}

impl KeyGroup {
    /// With `sorts_out`, the keys that the store may lack get groups of their own, if there are several.
    /// Only those are limited to these `reads`.
    pub fn split(
        version: &Version,
        sorted: &[Key],
        doubted: bool,
        sorts_out: bool,
        reads: Reads,
    ) -> Arc<[Arc<Self>]> {
        let length = if doubted { KEYS_A_SHORT_GROUP } else { KEYS_A_GROUP };
        let groups = |keys: &[Key], is_first| {
            let group = |keys: &[Key]| Self {
                version: version.clone(),
                keys: keys.to_vec(),
                prefixes: Prefixes::of(keys.iter()),
                is_first,
                reads: if is_first { reads } else { Reads::All },
                is_awaited: false.into(),
                handed: OnceLock::new(),
                held: OnceLock::new(),
            };
            Vec::from_iter(keys.chunks(length).map(group).map(Arc::new))
        };
        if !sorts_out || sorted.len() <= length {
            return groups(sorted, false).into();
        }
        let [doubtful, held] = version.doubtful_and_held(sorted);
        [groups(&doubtful, true), groups(&held, false)].concat().into()
    }

    /// Reads it, unless another thread has or is about to have. It blocks.
    pub fn read(&self) -> Read<&Held> {
        let held = self.held.get_or_init(|| {
            let (handed, none) = (self.handed.get(), LoosePaths::default());
            let (paths, tails) =
                self.version.paths_with(&self.keys, self.reads, handed.unwrap_or(&none));
            let found = self.keys.iter().zip(paths.get_many(&self.keys));
            let missed = found.filter(|it| it.1 == Lookup::Missing).map(|it| *it.0).collect();
            Ok(Held { paths, missed, tails: handed.map(|_| tails) })
        });
        held.as_ref().map_err(Arc::clone)
    }

    /// Its paths, if it has been read and has no hole.
    pub fn whole(&self) -> Option<LoosePaths> {
        self.held().filter(|held| held.missed.is_empty()).map(|held| held.paths.clone().into())
    }

    pub fn held(&self) -> Option<&Held> {
        self.held.get()?.as_ref().ok()
    }
}

/// The threads that read. Verifying and hashing have others, which a stalled disk cannot take.
pub(crate) struct Reader {
    /// By priority.
    pools: [Pool; 3],
    /// Held by the load ahead that is reading.
    line: tokio::sync::Mutex<()>,
    /// By all steps since the start.
    spent: Mutex<Spent>,
    #[cfg(feature = "adversary")]
    slow_disk: Option<crate::SlowDisk>,
}

impl Reader {
    pub fn start(config: &Config) -> io::Result<Self> {
        let (threads, cores) = (config.threads, config.threads.cores());
        Ok(Self {
            pools: [
                Pool::start("read-witness", threads, cores.clamp(2, 8), Urgency::Vote)?,
                Pool::start("read-ahead", threads, cores.min(8), Urgency::Soon)?,
                Pool::start("read-query", threads, cores.div_ceil(2).min(4), Urgency::Answer)?,
            ],
            line: Default::default(),
            spent: Mutex::default(),
            #[cfg(feature = "adversary")]
            slow_disk: config.slow_disk.clone(),
        })
    }

    /// Loads ahead read one after another, since side by side all would end late, and half of a load
    /// is of no use. Keep the result while reading.
    pub async fn first_in_line(&self, priority: Priority) -> Option<MutexGuard<'_, ()>> {
        if priority != Priority::Ahead {
            return None;
        }
        timeout(LONGEST_IN_LINE, self.line.lock()).await.ok()
    }

    /// Does other `work` that reads the disk.
    pub async fn run<T: Send + 'static>(
        &self,
        priority: Priority,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.pools[priority as usize].run(work).await
    }

    pub fn spent(&self) -> Spent {
        *self.spent.lock()
    }

    fn count(&self, step: Spent) {
        let all = &mut *self.spent.lock();
        (all.awake, all.asleep) = (all.awake + step.awake, all.asleep + step.asleep);
    }

    /// Reads a group, and tells where the time went.
    async fn step(&self, priority: Priority, group: Arc<KeyGroup>) -> (Read<()>, Spent) {
        let work = |group: &KeyGroup| group.read().map(drop);
        #[cfg(feature = "adversary")]
        if let Some(disk) = &self.slow_disk {
            let (began, counted) = (Instant::now(), group.clone());
            let handed = move |it: &KeyGroup| it.handed.get().map_or(0, LoosePaths::len);
            let unread = move || match counted.held() {
                Some(_) => 0,
                None => counted.keys.len().saturating_sub(handed(&counted)),
            };
            let result = disk.run(unread, move || work(&group)).await;
            return (result, Spent { asleep: began.elapsed(), ..Spent::default() });
        }
        let timed = move || {
            let (began, awake) = (Instant::now(), awake_time());
            let (result, took) = (work(&group), began.elapsed());
            let awake = awake_time().saturating_sub(awake);
            (result, Spent { awake, asleep: took.saturating_sub(awake) })
        };
        self.pools[priority as usize].run(timed).await
    }
}

/// The groups of one load.
pub(crate) struct Reading {
    pub groups: Arc<[Arc<KeyGroup>]>,
    priority: Priority,
    progress: Mutex<Progress>,
}

impl Reading {
    /// A disk that is `doubted` gets one group at a time until it has been quick.
    pub fn new(groups: Arc<[Arc<KeyGroup>]>, priority: Priority, doubted: bool) -> Self {
        let progress = Progress { steps: groups.len() as u32, doubted, ..Progress::default() };
        Self { groups, priority, progress: progress.into() }
    }

    pub fn progress(&self) -> Progress {
        *self.progress.lock()
    }

    pub fn unread(&self) -> impl Iterator<Item = &Arc<KeyGroup>> {
        self.groups.iter().filter(|group| group.held().is_none())
    }

    /// Reads the groups that have not been read.
    pub async fn finish(&self, reader: &Reader) -> Read<()> {
        self.pass(reader, self.unread().cloned().collect()).await
    }

    /// Reads those that may have holes.
    pub async fn first(&self, reader: &Reader) -> Read<()> {
        self.pass(reader, self.unread().filter(|group| group.is_first).cloned().collect()).await
    }

    async fn pass(&self, reader: &Reader, groups: Vec<Arc<KeyGroup>>) -> Read<()> {
        let threads = reader.pools[self.priority as usize].threads();
        let (mut groups, mut steps) = (VecDeque::from(groups), FuturesUnordered::new());
        loop {
            // Reads cannot be taken back from a disk, and a vote's sync would wait behind them all.
            let most = if self.progress().is_congested() { 1 } else { 2 * threads };
            // Of those that are awaited, the last that was asked for will be the last to come.
            let next = || {
                let due = groups.iter().position(|group| !group.is_awaited.load(Relaxed));
                groups.remove(due.or(groups.len().checked_sub(1))?)
            };
            let more = std::iter::from_fn(next).take(most.saturating_sub(steps.len()));
            steps.extend(more.map(|group| async move {
                (group.keys.len(), reader.step(self.priority, group).await)
            }));
            let Some((keys, (result, spent))) = steps.next().await else {
                return Ok(());
            };
            self.progress.lock().on_step(keys, spent.asleep);
            reader.count(spent);
            result?;
        }
    }
}
