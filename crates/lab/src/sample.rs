//! What a machine and the node on it use, four times a second, as Linux counts it.
//!
//! The samples are files beside the record, since on separate machines the lab cannot take them.

use std::{
    collections::{BTreeMap, HashMap},
    ffi::OsStr,
    fs::{self, File},
    io::{BufReader, Write},
    path::{Path, PathBuf},
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use procfs::{
    CpuInfo, CpuPressure, Current, CurrentSI, IoPressure, KernelStats, process::Process,
    ticks_per_second,
};
use serde::{Deserialize, Serialize};

/// In a run's folder. It has `N.jsonl` for node N, and may have `lab.jsonl`.
pub const FOLDER: &str = "samples";
const EVERY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// A file that holds the node's process id whenever the node runs
    #[arg(long, value_name = "FILE")]
    pid_file: PathBuf,
    /// Where the samples go
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Args {
    /// Runs until it is killed.
    pub fn run(self) -> Result<()> {
        let pid = || fs::read_to_string(&self.pid_file).ok()?.trim().parse().ok();
        write(&self.out, &[], || Process::new(pid()?).ok())
    }
}

/// One line of a file of samples.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub unix_s: f64,
    /// Only in the first line.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub processor: Option<String>,
    pub heap_mb: u64,
    /// Since the line before, in milliseconds unless a name ends in `_kb`.
    ///
    /// The cores were `busy` (with `interrupts`), `idle`, in `iowait`, or `lost` to the host. In a
    /// `stall_cpu` or `stall_io`, some thread of the machine waited. The node ran as `user` (with
    /// its `filler`) or in the `kernel`, and its threads `ran NAME` or `queued NAME` for a core.
    pub used: BTreeMap<String, u64>,
}

/// Counters that only grow, by their thread or process (0 for the machine) and their name.
type Counters = HashMap<(i32, String), u64>;

/// Samples `cores`, or all if there are none, and whichever `process` runs. Only an error ends it.
pub fn write(path: &Path, cores: &[usize], process: impl Fn() -> Option<Process>) -> Result<()> {
    let mut file =
        File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
    let (mut processor, mut before) = (Some(processor()?), Counters::new());
    loop {
        let unix_s = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as f64 / 1000.0;
        let mut now = machine(cores)?;
        let heap_mb = process().and_then(|process| node(&process, &mut now)).unwrap_or(0);
        let used = growth(&before, &now);
        let sample = Sample { unix_s, processor: processor.take(), heap_mb, used };
        file.write_all((serde_json::to_string(&sample)? + "\n").as_bytes())?;
        before.extend(now);
        thread::sleep(EVERY);
    }
}

/// Nothing if there is no such file. A last line that was cut short is left out.
pub fn read(path: &Path) -> Vec<Sample> {
    let lines =
        File::open(path).map(|it| serde_json::Deserializer::from_reader(BufReader::new(it)));
    lines.into_iter().flat_map(|lines| lines.into_iter().map_while(Result::ok)).collect()
}

/// A new thread or process has counted from zero, and the machine has not.
fn growth(before: &Counters, now: &Counters) -> BTreeMap<String, u64> {
    let mut used = BTreeMap::new();
    for (key @ (owner, name), value) in now {
        let old = before.get(key).copied().unwrap_or(if *owner == 0 { *value } else { 0 });
        if *value > old {
            *used.entry(name.clone()).or_default() += value - old;
        }
    }
    used
}

fn processor() -> Result<String> {
    let info = CpuInfo::current()?;
    let field = |name| info.get_field(0, name).unwrap_or("?");
    let has = |flag: &&str| field("flags").split(' ').any(|it| it == *flag);
    let flags = Vec::from_iter(["avx512ifma", "sha_ni"].into_iter().filter(has)).join(" ");
    Ok(format!("{} {}/{} {flags}", field("model name"), field("cpu family"), field("model")))
}

fn machine(cores: &[usize]) -> Result<Counters> {
    let mut counters = Counters::new();
    let mut add = |name: &str, value| *counters.entry((0, name.into())).or_default() += value;
    for (core, time) in KernelStats::current()?.cpu_time.iter().enumerate() {
        if cores.is_empty() || cores.contains(&core) {
            let interrupts = time.irq_ms().unwrap_or(0) + time.softirq_ms().unwrap_or(0);
            add("busy", time.user_ms() + time.nice_ms() + time.system_ms() + interrupts);
            add("interrupts", interrupts);
            add("iowait", time.iowait_ms().unwrap_or(0));
            add("idle", time.idle_ms());
            add("lost", time.steal_ms().unwrap_or(0));
        }
    }
    add("stall_cpu", CpuPressure::current().map_or(0, |it| it.some.total / 1000));
    add("stall_io", IoPressure::current().map_or(0, |it| it.some.total / 1000));
    Ok(counters)
}

/// Adds the node's counters, and returns its heap in MB.
fn node(process: &Process, counters: &mut Counters) -> Option<u64> {
    let mut set = |owner, name: &str, value| counters.insert((owner, name.into()), value);
    let (pid, stat, io) = (process.pid, process.stat().ok()?, process.io().ok()?);
    set(pid, "user", stat.utime * 1000 / ticks_per_second());
    set(pid, "kernel", stat.stime * 1000 / ticks_per_second());
    set(pid, "read_kb", io.read_bytes / 1000);
    set(pid, "written_kb", io.write_bytes / 1000);
    let meter = process.environ().ok()?.remove(OsStr::new(kestrel_filler::meter::VARIABLE));
    set(pid, "filler", meter.and_then(|it| kestrel_filler::meter::read(it.as_ref())).unwrap_or(0));
    for thread in process.tasks().ok()?.flatten() {
        if let (Ok(stat), Ok(times)) = (thread.stat(), thread.schedstat()) {
            let name = stat.comm.trim_end_matches(|it: char| !it.is_alphabetic());
            set(thread.tid, &format!("ran {name}"), times.sum_exec_runtime / 1_000_000);
            set(thread.tid, &format!("queued {name}"), times.run_delay / 1_000_000);
        }
    }
    // A tunnel's bytes pass two devices, so only the busiest counts.
    let devices = process.dev_status().ok()?.into_values().filter(|it| it.name != "lo");
    if let Some(device) = devices.max_by_key(|it| it.recv_bytes + it.sent_bytes) {
        set(0, "in_kb", device.recv_bytes / 1000);
        set(0, "out_kb", device.sent_bytes / 1000);
    }
    Some(process.status().ok()?.rssanon? / 1024)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_of_one_name_add_up_and_only_a_new_thread_counts_from_zero() {
        let counters = |all: &[(i32, &str, u64)]| {
            Counters::from_iter(all.iter().map(|(id, name, it)| ((*id, name.to_string()), *it)))
        };
        let before = counters(&[(7, "ran vote", 10), (8, "ran vote", 500), (0, "idle", 3)]);
        let now =
            counters(&[(7, "ran vote", 15), (9, "ran vote", 2), (0, "idle", 3), (0, "in_kb", 99)]);
        assert_eq!(growth(&before, &now), [("ran vote".to_owned(), 7)].into());
    }
}
