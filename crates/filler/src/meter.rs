//! The CPU time that this process spends on computing cells, which no real node does.
//!
//! Reading a thread's clock is a system call, and costs a good part of what a cell does. So only
//! one call in [`SAMPLED`] is timed, and stands for the others.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;
use std::{env, fs};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// The variable that names a file for the time. Without it nothing is timed.
pub const VARIABLE: &str = "KESTREL_FILLER_METER";
const SAMPLED: u32 = 16;

static METER: LazyLock<Option<Meter>> =
    LazyLock::new(|| Meter::create(Path::new(&env::var_os(VARIABLE)?)));

/// The milliseconds that a process has reported to this file.
pub fn read(path: &Path) -> Option<u64> {
    Some(u64::from_le_bytes(fs::read(path).ok()?.try_into().ok()?))
}

pub(crate) fn timed<T>(work: impl FnOnce() -> T) -> T {
    match &*METER {
        Some(meter) => meter.time(work),
        None => work(),
    }
}

struct Meter {
    file: fs::File,
    total: Mutex<Duration>,
}

impl Meter {
    fn create(path: &Path) -> Option<Self> {
        let file = fs::File::create(path).ok()?;
        file.write_all_at(&0u64.to_le_bytes(), 0).ok()?;
        Some(Self { file, total: Mutex::default() })
    }

    fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        if !rand::random_ratio(1, SAMPLED) {
            return work();
        }
        let (before, began) = (thread_time(), thread_time());
        let result = work();
        let took = (thread_time() - began).saturating_sub(began - before);

        let mut total = self.total.lock();
        let reported = total.as_millis();
        *total += took * SAMPLED;
        if total.as_millis() > reported {
            // A full disk only leaves the figure behind.
            let _ = self.file.write_all_at(&(total.as_millis() as u64).to_le_bytes(), 0);
        }
        result
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_samples_add_up_to_the_time_of_all_calls_and_of_nothing_between_them() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("meter");
        let meter = Meter::create(&path).unwrap();
        let spin = || {
            let began = thread_time();
            while thread_time() - began < Duration::from_micros(20) {}
            thread_time() - began
        };
        let mut spent = Duration::ZERO;
        for _ in 0..10_000 {
            spent += meter.time(spin);
            spin();
        }
        let share = read(&path).unwrap() as f64 / spent.as_millis() as f64;
        assert!((0.6..1.6).contains(&share), "{share}");
    }
}
