//! Threads for work that blocks: reading and writing the store, and hashing.
//!
//! Each purpose has its own, so a witness never queues behind a query, nor a query behind the
//! fill, and on one core the kernel's priorities decide between them.

use std::time::Duration;
use std::{io, thread};

use kestrel_work::Urgency;
use tokio::sync::oneshot;

use crate::params::driver::MOST_FILL_THREADS;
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

impl Threads {
    /// Inline it is always the same, so that a seed replays on any machine.
    pub(crate) fn cores(self) -> usize {
        match self {
            Self::Dedicated => thread::available_parallelism().map_or(1, usize::from),
            Self::Inline => 3,
        }
    }
}

type Task = Box<dyn FnOnce() + Send>;

/// Threads of one urgency. Callers bound how much they submit. The threads end with the last clone.
#[derive(Clone)]
pub(crate) struct Pool {
    /// `None` for inline work.
    tasks: Option<flume::Sender<Task>>,
    threads: usize,
}

impl Pool {
    pub fn start(name: &str, kind: Threads, threads: usize, urgency: Urgency) -> io::Result<Self> {
        if kind == Threads::Inline {
            return Ok(Self { tasks: None, threads });
        }
        let (sender, tasks) = flume::unbounded::<Task>();
        for _ in 0..threads {
            let tasks = tasks.clone();
            thread::Builder::new().name(name.into()).spawn(move || {
                urgency.adopt();
                tasks.into_iter().for_each(|task| task());
            })?;
        }
        Ok(Self { tasks: Some(sender), threads })
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Work whose future is dropped before its turn is not done.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let Some(tasks) = &self.tasks else { return work() };
        let (done, result) = oneshot::channel();
        let _ = tasks.send(Box::new(move || {
            if !done.is_closed() {
                let _ = done.send(work());
            }
        }));
        result.await.expect("a worker panicked")
    }
}

/// A pool for each purpose.
#[derive(Clone)]
pub(crate) struct Workers([Pool; 3]);

impl Workers {
    /// Witnesses are as urgent as votes and the fill is background work. `queries` lie between.
    pub fn start(name: &str, kind: Threads, queries: Urgency) -> io::Result<Self> {
        let cores = kind.cores();
        let pool = |purpose, threads, urgency| {
            Pool::start(&format!("{name}-{purpose}"), kind, threads, urgency)
        };
        Ok(Self([
            pool("witness", cores.clamp(2, 8), Urgency::Vote)?,
            pool("query", cores.div_ceil(2).min(4), queries)?,
            pool("fill", cores.min(MOST_FILL_THREADS), Urgency::Background)?,
        ]))
    }

    pub fn pool(&self, purpose: Purpose) -> &Pool {
        &self.0[purpose as usize]
    }

    /// As [`Pool::run`].
    pub async fn run<T: Send + 'static>(
        &self,
        purpose: Purpose,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.pool(purpose).run(work).await
    }

    /// Reads a clock of the calling thread. Inline work takes no time, as in a simulation.
    pub fn time(&self, clock: fn() -> Duration) -> Duration {
        if self.0[0].tasks.is_some() { clock() } else { Duration::ZERO }
    }
}
