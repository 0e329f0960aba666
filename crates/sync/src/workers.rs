//! Threads for work that blocks: reading and writing the store, and hashing.
//!
//! Each purpose has its own, so a witness never queues behind a query, nor a query behind the
//! fill, and on one core the kernel's priorities decide between them.

use std::time::Duration;
use std::{io, thread};

use kestrel_work::Urgency;
use tokio::sync::oneshot;

use crate::wire::Purpose;

/// Where blocking work runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Threads {
    /// On threads of this crate's own.
    #[default]
    Dedicated,
    /// On the caller's task, so that a simulation on one thread replays exactly.
    Inline,
}

/// Enough to verify and store several gigabits a second.
const MOST_FILL_THREADS: usize = 8;

type Task = Box<dyn FnOnce() + Send>;

/// Callers bound how much they submit. The threads end with the last clone.
#[derive(Clone)]
pub(crate) struct Workers {
    /// `None` for inline work.
    pools: Option<[flume::Sender<Task>; 3]>,
    cores: usize,
}

impl Workers {
    /// Witnesses are as urgent as votes and the fill is background work. `queries` lie between.
    pub fn start(name: &str, threads: Threads, queries: Urgency) -> io::Result<Self> {
        if threads == Threads::Inline {
            // Always the same, so that a seed replays on any machine.
            return Ok(Self { pools: None, cores: 3 });
        }
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let pools = Some([
            pool(format!("{name}-witness"), cores.clamp(2, 8), Urgency::Vote)?,
            pool(format!("{name}-query"), cores.div_ceil(2).min(4), queries)?,
            pool(format!("{name}-fill"), cores.min(MOST_FILL_THREADS), Urgency::Background)?,
        ]);
        Ok(Self { pools, cores })
    }

    /// How many threads do the fill's work.
    pub fn fill_threads(&self) -> usize {
        self.cores.min(MOST_FILL_THREADS)
    }

    /// Into how many parts one piece of work is worth dividing.
    pub fn width(&self, purpose: Purpose) -> usize {
        if purpose == Purpose::Witness { self.cores.min(8) } else { 1 }
    }

    /// Does `work` on each item, side by side.
    pub async fn map<I: Send + 'static, T: Send + 'static>(
        &self,
        purpose: Purpose,
        items: Vec<I>,
        work: impl Fn(I) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        let each = items.into_iter().map(move |item| {
            let work = work.clone();
            self.run(purpose, move || work(item))
        });
        futures::future::join_all(each).await
    }

    /// Work whose future is dropped before its turn is not done.
    pub async fn run<T: Send + 'static>(
        &self,
        purpose: Purpose,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(pools) = &self.pools else { return work() };
        let (done, result) = oneshot::channel();
        let _ = pools[purpose as usize].send(Box::new(move || {
            if !done.is_closed() {
                let _ = done.send(work());
            }
        }));
        result.await.expect("a worker panicked")
    }

    /// A clock that runs while the calling thread does. Inline work takes no time, as in a
    /// simulation.
    pub fn cpu_time(&self) -> Duration {
        if self.pools.is_some() { kestrel_work::cpu_time() } else { Duration::ZERO }
    }
}

fn pool(name: String, threads: usize, urgency: Urgency) -> io::Result<flume::Sender<Task>> {
    let (sender, tasks) = flume::unbounded::<Task>();
    for _ in 0..threads {
        let tasks = tasks.clone();
        thread::Builder::new().name(name.clone()).spawn(move || {
            urgency.adopt();
            tasks.into_iter().for_each(|task| task());
        })?;
    }
    Ok(sender)
}
