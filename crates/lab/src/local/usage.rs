//! What a node's process has used, seen from outside.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
};

use procfs::process::Process;

use super::disk;
use crate::record::Usage;

/// Takes one node's samples.
pub struct Sampler {
    data: PathBuf,
    /// Where its filler reports its time.
    filler_meter: PathBuf,
    /// The store's runs at the last sample, with their sizes. Only a merge adds one.
    runs: HashMap<PathBuf, u64>,
    merged_bytes: u64,
}

impl Sampler {
    /// The node has not run yet.
    pub fn new(data: PathBuf, filler_meter: PathBuf) -> Self {
        Self { runs: runs(&data), data, filler_meter, merged_bytes: 0 }
    }

    pub fn sample(&mut self, process: &Process) -> Option<Usage> {
        let (state_bytes, data_bytes) =
            (disk::size(&self.data.join("state")), disk::size(&self.data));
        let runs = runs(&self.data);
        let new = runs.iter().filter(|(path, _)| !self.runs.contains_key(*path));
        self.merged_bytes += new.map(|(_, bytes)| bytes).sum::<u64>();
        self.runs = runs;

        let stat = process.stat().ok()?;
        let filler_ms = kestrel_filler::meter::read(&self.filler_meter);
        let threads = process.tasks().ok()?.flatten();
        let waited_ns: u64 =
            threads.filter_map(|thread| Some(thread.schedstat().ok()?.run_delay)).sum();
        Some(Usage {
            cpu_ms: (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second(),
            filler_ms,
            waited_ms: waited_ns / 1_000_000,
            heap_bytes: process.status().ok()?.rssanon? * 1024,
            state_bytes,
            data_bytes,
            read_bytes: process.io().map_or(0, |io| io.read_bytes),
            merged_bytes: self.merged_bytes,
        })
    }
}

fn runs(data: &Path) -> HashMap<PathBuf, u64> {
    let state = data.join("state");
    let runs = disk::files(&state).filter(|(path, _)| path.extension() == Some("run".as_ref()));
    runs.map(|(path, about)| (path, about.len())).collect()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn each_new_run_counts_once_as_merged_and_the_first_state_does_not() {
        let data = tempfile::tempdir().unwrap();
        let file = |name: &str| data.path().join("state").join(name);
        fs::create_dir(file("")).unwrap();
        fs::write(file("0-1.run"), [0; 100]).unwrap();
        let mut sampler = Sampler::new(data.path().into(), data.path().join("meter"));
        let mut merged = || sampler.sample(&Process::myself().unwrap()).unwrap().merged_bytes;
        fs::write(file("2.draft"), [0; 30]).unwrap();
        assert_eq!(merged(), 0);
        fs::rename(file("2.draft"), file("7-2.run")).unwrap();
        assert_eq!([merged(), merged()], [30, 30]);
        fs::remove_file(file("7-2.run")).unwrap();
        fs::write(file("9-3.run"), [0; 5]).unwrap();
        assert_eq!(merged(), 35);
    }
}
