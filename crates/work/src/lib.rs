//! Threads ordered by urgency, so that one core serves votes first.
//!
//! Tokio runs tasks in the order in which they wake, so a thousand queries would stand in front of
//! a vote. Each [`Urgency`] therefore has threads of its own, and the kernel decides between them.
//!
//! Its priorities are shares and not ranks. So a lesser thread that holds a lock still gets to
//! release it, and no flood starves anything. Only Linux has a priority for each thread: elsewhere
//! all are equal.
//!
//! Priorities do not reach the disk, nor the caches that cores share. So work that nobody waits for
//! also takes turns from the [`Background`].

mod background;
pub mod clock;
mod meter;
mod params;
mod room;
mod throttle;

use std::{io, num::NonZero, time::Duration};

use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::{runtime, task::JoinHandle};

pub use self::background::{Background, Job, Pause, Turn, Waiting};
use self::meter::on_this_meter;
pub use self::meter::{awake_time, busy_time, cpu_time, cpu_time_a_core, metered};
pub use self::room::Room;
pub use self::throttle::Throttle;

/// Who waits for a piece of work. The shares are those of a core that one voting thread wants too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A vote. Any thread that has not said otherwise has this.
    Vote,
    /// A client. Just under half: with less, a flood of queries piles up during each vote.
    Answer,
    /// Whoever has some slack: a peer, a transfer, the next block. A quarter.
    Soon,
    /// Nobody. A tenth: with any less, a lock that it holds could keep a vote waiting for long.
    Background,
}

impl Urgency {
    /// Gives the calling thread this urgency, and with it the threads that it starts. Without
    /// privileges a thread cannot become more urgent again.
    pub fn adopt(self) {
        let nice = match self {
            Self::Vote => 0,
            Self::Answer => 1,
            Self::Soon => 5,
            Self::Background => 10,
        };
        // Counted from the main thread's, which is what the operator chose.
        if cfg!(target_os = "linux")
            && let Ok(base) = getpriority_process(Some(getpid()))
        {
            let _ = setpriority_process(None, base + nice);
        }
    }
}

/// The settings of all of a node's runtimes.
///
/// A burst of blocking work starts a dozen threads, and tokio then hands work to each in turn, so
/// by default none ever idles long enough to end. The allocator holds about 5 MB for each thread.
pub fn runtime() -> runtime::Builder {
    let mut builder = runtime::Builder::new_multi_thread();
    builder.thread_keep_alive(Duration::from_millis(100)).enable_all();
    builder
}

/// A tokio runtime whose threads, the blocking ones too, have one urgency. Dropping it ends its
/// tasks without waiting, and is allowed on another runtime.
pub struct Pool {
    handle: runtime::Handle,
    runtime: Option<runtime::Runtime>,
}

impl Pool {
    /// Starts `threads` for async tasks. Those for blocking work are started as they are needed.
    pub fn start(name: &str, urgency: Urgency, threads: NonZero<usize>) -> io::Result<Self> {
        let runtime = runtime()
            .worker_threads(threads.get())
            .thread_name(name)
            .on_thread_start(move || urgency.adopt())
            .build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }

    /// For starting tasks on it.
    pub fn handle(&self) -> &runtime::Handle {
        &self.handle
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Runs disk or CPU work off the async threads, with the urgency of the caller's runtime.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    finished(tokio::task::spawn_blocking(on_this_meter(work))).await
}

/// The result of a task that nobody aborts. Its panic becomes the caller's, and if its runtime is
/// shutting down, this never returns.
pub async fn finished<T>(task: JoinHandle<T>) -> T {
    match task.await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_)) => std::future::pending().await,
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    fn nice() -> i32 {
        getpriority_process(None).unwrap()
    }

    #[tokio::test]
    async fn a_pool_and_the_work_that_it_hands_on_are_lowered_once_and_the_caller_is_not() {
        let base = nice();
        let pool = Pool::start("test", Urgency::Answer, NonZero::<usize>::MIN).unwrap();
        let seen = finished(pool.handle().spawn(async { [nice(), blocking(nice).await] })).await;
        assert_eq!(seen, [(base + 1).min(19); 2]);
        assert_eq!(blocking(nice).await, base);
    }
}
