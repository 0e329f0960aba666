//! Reading many keys from the store in short runs, on threads that may wait for the disk.
//!
//! A run is read once, by whoever needs it first: the load itself, or the server for a peer that
//! wants the same block. Dropping a reading leaves on the disk only the runs that have begun.

use std::io;
use std::sync::{Arc, OnceLock};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kestrel_store::{Error, Version};
use kestrel_trie::{Fragment, Hole, Key};
use kestrel_work::{Background, Urgency, awake_time};
use parking_lot::Mutex;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, timeout};

use super::prefixes::Prefixes;
use super::source::{Progress, Spent};
use crate::Config;
use crate::params::load::{KEYS_A_RUN, KEYS_A_SHORT_RUN, LONGEST_IN_LINE};
use crate::priority::Priority;
use crate::workers::Pool;

pub(crate) type Read<T> = Result<T, Arc<Error>>;

/// Neighbouring keys, and their paths once they have been read.
pub(crate) struct Run {
    version: Version,
    pub keys: Vec<Key>,
    pub prefixes: Prefixes,
    held: OnceLock<Read<Held>>,
}

/// What the store has of a run.
pub(crate) struct Held {
    pub paths: Arc<Fragment>,
    pub holes: Vec<Hole>,
}

impl Run {
    pub fn split(version: &Version, sorted: &[Key], doubted: bool) -> Arc<[Arc<Self>]> {
        let run = |keys: &[Key]| Self {
            version: version.clone(),
            keys: keys.to_vec(),
            prefixes: Prefixes::of(keys.iter()),
            held: OnceLock::new(),
        };
        let length = if doubted { KEYS_A_SHORT_RUN } else { KEYS_A_RUN };
        sorted.chunks(length).map(run).map(Arc::new).collect()
    }

    /// Reads it, unless another thread has or is about to have. It blocks.
    pub fn read(&self) -> Read<&Held> {
        let held = self.held.get_or_init(|| {
            let paths = self.version.prove(&self.keys)?;
            Ok(Held { holes: paths.holes(&self.keys), paths: paths.into() })
        });
        held.as_ref().map_err(Arc::clone)
    }

    pub fn held(&self) -> Option<&Held> {
        self.held.get()?.as_ref().ok()
    }
}

/// The threads that read. Verifying and hashing have others, which a stalled disk cannot take.
pub(crate) struct Reader {
    /// By priority.
    pools: [Pool; 3],
    turns: Background,
    /// Held by the load ahead that is reading.
    line: tokio::sync::Mutex<()>,
    /// By all steps since the start.
    spent: Mutex<Spent>,
    #[cfg(feature = "adversary")]
    slow_disk: Option<crate::SlowDisk>,
}

impl Reader {
    pub fn start(config: &Config, turns: Background) -> io::Result<Self> {
        let (threads, cores) = (config.threads, config.threads.cores());
        Ok(Self {
            pools: [
                Pool::start("read-witness", threads, cores.clamp(2, 8), Urgency::Vote)?,
                Pool::start("read-ahead", threads, cores.min(8), Urgency::Soon)?,
                Pool::start("read-query", threads, cores.div_ceil(2).min(4), Urgency::Answer)?,
            ],
            turns,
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

    pub fn spent(&self) -> Spent {
        *self.spent.lock()
    }

    fn count(&self, step: Spent) {
        let all = &mut *self.spent.lock();
        (all.awake, all.asleep) = (all.awake + step.awake, all.asleep + step.asleep);
    }

    /// Waits while a block is being hashed, if the reading is ahead of its own.
    async fn give_way(&self, priority: Priority) {
        if priority == Priority::Ahead && self.turns.is_hashing() {
            let began = Instant::now();
            self.turns.after_hashing().await;
            self.count(Spent { awake: began.elapsed(), ..Spent::default() });
        }
    }

    /// The result of `work`, and where its time went.
    async fn step<T: Send + 'static>(
        &self,
        priority: Priority,
        run: Arc<Run>,
        work: fn(&Run) -> T,
    ) -> (T, Spent) {
        #[cfg(feature = "adversary")]
        if let Some(disk) = &self.slow_disk {
            let (began, counted) = (Instant::now(), run.clone());
            let unread = move || counted.held().map_or(counted.keys.len(), |_| 0);
            let result = disk.run(unread, move || work(&run)).await;
            return (result, Spent { asleep: began.elapsed(), ..Spent::default() });
        }
        let timed = move || {
            let (began, awake) = (Instant::now(), awake_time());
            let (result, took) = (work(&run), began.elapsed());
            let awake = awake_time().saturating_sub(awake);
            (result, Spent { awake, asleep: took.saturating_sub(awake) })
        };
        self.pools[priority as usize].run(timed).await
    }
}

/// The runs of one load.
pub(crate) struct Reading {
    pub runs: Arc<[Arc<Run>]>,
    priority: Priority,
    progress: Mutex<Progress>,
}

impl Reading {
    /// Its progress is counted as a share of so many `passes` over the runs. A disk that is
    /// `doubted` gets one run at a time until it has been quick.
    pub fn new(runs: Arc<[Arc<Run>]>, priority: Priority, passes: u32, doubted: bool) -> Self {
        let steps = passes * runs.len() as u32;
        let progress = Progress { steps, doubted, ..Progress::default() };
        Self { runs, priority, progress: progress.into() }
    }

    pub fn progress(&self) -> Progress {
        *self.progress.lock()
    }

    pub fn unread(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.runs.iter().filter(|run| run.held().is_none())
    }

    /// Reads the runs that have not been read.
    pub async fn finish(&self, reader: &Reader) -> Read<()> {
        let (unread, read) = (self.unread().cloned().collect(), |run: &Run| run.read().map(drop));
        self.pass(reader, unread, read, || reader.give_way(self.priority)).await?;
        Ok(())
    }

    /// The holes that reading would find. This is quicker, as it enters no complete subtree.
    /// It does not give way to a block, so that peers can answer while that is hashed.
    pub async fn holes(&self, reader: &Reader) -> Read<Vec<Hole>> {
        let find = |run: &Run| Ok(run.version.holes(&run.keys)?);
        let found = self.pass(reader, self.runs.to_vec(), find, || std::future::ready(())).await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// Does `work` on each of the `runs`, each once it is their `turn`.
    async fn pass<T: Send + 'static, F: Future>(
        &self,
        reader: &Reader,
        runs: Vec<Arc<Run>>,
        work: fn(&Run) -> Read<T>,
        turn: impl Fn() -> F + Copy,
    ) -> Read<Vec<T>> {
        let threads = reader.pools[self.priority as usize].threads();
        let (mut runs, mut steps, mut results) =
            (runs.into_iter(), FuturesUnordered::new(), Vec::new());
        loop {
            // Reads cannot be taken back from a disk, and a vote's sync would wait behind them all.
            let most = if self.progress().is_congested() { 1 } else { 2 * threads };
            let more = runs.by_ref().take(most.saturating_sub(steps.len()));
            steps.extend(more.map(|run| async move {
                turn().await;
                (run.keys.len(), reader.step(self.priority, run, work).await)
            }));
            let Some((keys, (result, spent))) = steps.next().await else {
                return Ok(results);
            };
            self.progress.lock().on_step(keys, spent.asleep);
            reader.count(spent);
            results.push(result?);
        }
    }
}
