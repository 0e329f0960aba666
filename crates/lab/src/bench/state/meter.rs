//! What a piece of work costs: time, CPU and disk. `benches/peers` includes this file too.

use std::{fs, os::unix::fs::MetadataExt, path::Path, time::Instant};

use rustix::time::{ClockId, clock_gettime};

/// In milliseconds.
#[derive(Clone, Copy)]
pub struct Cost {
    pub wall: f64,
    /// Of the whole process, in the kernel too.
    pub cpu: f64,
}

pub fn timed<T>(work: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<(T, Cost)> {
    let (start, cpu) = (Instant::now(), cpu_ms());
    let result = work()?;
    Ok((result, Cost { wall: start.elapsed().as_secs_f64() * 1e3, cpu: cpu_ms() - cpu }))
}

fn cpu_ms() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

/// One figure, taken once a block.
#[derive(Default)]
pub struct Series(pub Vec<f64>);

impl Series {
    pub fn mean(&self) -> f64 {
        self.0.iter().sum::<f64>() / self.0.len() as f64
    }

    pub fn percentile(&self, percent: usize) -> f64 {
        let mut sorted = self.0.clone();
        sorted.sort_by(f64::total_cmp);
        let rank = (sorted.len() * percent).div_ceil(100);
        sorted.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }
}

/// The blocks that are allocated under `path`. What is deleted meanwhile counts as nothing.
pub fn disk_bytes(path: &Path) -> u64 {
    let own = fs::metadata(path).map_or(0, |metadata| metadata.blocks() * 512);
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    own + entries.map(|entry| disk_bytes(&entry.path())).sum::<u64>()
}
