//! Measures the CPU time that a task takes, on its own thread and on those that work for it.
//!
//! Each piece of work is reported by the thread that did it, so nothing is lost when the task is
//! dropped meanwhile.

use std::{
    fs::File,
    future::poll_fn,
    os::unix::fs::FileExt,
    pin::pin,
    sync::{Arc, LazyLock},
    thread::available_parallelism,
    time::Duration,
};

use rustix::time::{ClockId, clock_gettime};

type Report = Arc<dyn Fn(Duration) + Send + Sync>;

tokio::task_local! {
    static REPORT: Report;
}

/// A clock that runs while the calling thread does.
pub fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// A clock that keeps real time while the process uses all of its cores.
pub fn cpu_time_a_core() -> Duration {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| available_parallelism().map_or(1, usize::from));
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default() / *CORES as u32
}

/// A clock that runs unless the calling thread sleeps, as it does for a disk. Only Linux tells how
/// long a thread has waited for a core, so elsewhere this is [`cpu_time`].
pub fn awake_time() -> Duration {
    cpu_time() + time_without_a_core()
}

/// A clock that runs while the calling thread does, or sleeps as it does for a disk. It stands
/// while the thread waits for a core, where Linux tells that.
pub fn busy_time() -> Duration {
    let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
    now.saturating_sub(time_without_a_core())
}

fn time_without_a_core() -> Duration {
    thread_local! {
        static STATISTICS: Option<File> = File::open("/proc/thread-self/schedstat").ok();
    }
    let waited = |file: &Option<File>| {
        let mut text = [0; 64];
        let length = file.as_ref()?.read_at(&mut text, 0).ok()?;
        str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()
    };
    Duration::from_nanos(STATISTICS.with(waited).unwrap_or(0))
}

/// Runs `task`, and calls `report` with the CPU time of each of its polls, and of each piece of
/// [`blocking`](crate::blocking) work that it starts. Tasks that it spawns are not measured.
pub async fn metered<T>(
    task: impl Future<Output = T>,
    report: impl Fn(Duration) + Send + Sync + 'static,
) -> T {
    let report: Report = Arc::new(report);
    let mut task = pin!(REPORT.scope(report.clone(), task));
    poll_fn(|cx| measure(&report, || task.as_mut().poll(cx))).await
}

/// Makes `work` count for the calling task, if that is [`metered`], on whichever thread it runs.
pub(crate) fn on_this_meter<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let report = REPORT.try_with(Arc::clone);
    move || match report {
        Ok(report) => measure(&report, work),
        Err(_) => work(),
    }
}

fn measure<T>(report: &Report, work: impl FnOnce() -> T) -> T {
    let (began, result) = (cpu_time(), work());
    report(cpu_time().saturating_sub(began));
    result
}

#[cfg(test)]
mod tests {
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    #[tokio::test]
    async fn work_is_reported_although_its_task_has_gone() {
        const WORK: Duration = Duration::from_millis(20);
        let ((started, has_started), (report, mut reports)) =
            (oneshot::channel(), mpsc::unbounded_channel());
        let work = crate::blocking(move || {
            let end = cpu_time() + WORK;
            started.send(()).unwrap();
            while cpu_time() < end {}
        });
        let task = tokio::spawn(metered(work, move |time| report.send(time).unwrap()));
        has_started.await.unwrap();
        task.abort();
        let mut total = Duration::ZERO;
        while let Some(time) = reports.recv().await {
            total += time;
        }
        assert!(total >= WORK);
    }
}
