//! The command line, which runs each seed of a batch in a process of its own.

use std::{
    env,
    io::{Write, stdout},
    ops::Range,
    path::PathBuf,
    process::{Command, ExitCode, Stdio},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::{
    plan::{Calm, Fault, Plan},
    run::run,
};

/// Runs whole networks in simulated time, with faults drawn from each seed, and judges them.
#[derive(Parser)]
#[command(name = "kestrel-sim")]
struct Arguments {
    /// Each a number, or a range such as 0..100, which leaves out its end
    #[arg(required = true, value_parser = parse_seeds)]
    seeds: Vec<Range<u64>>,
    /// How many validators [default: 4 to 30, by the seed]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(4..=200))]
    validators: Option<u8>,
    /// The longest round trip between two nodes [default: 2 to 200, by the seed]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u16).range(1..))]
    round_trip_ms: Option<u16>,
    /// Leave out these kinds of fault
    #[arg(long, value_name = "FAULT,...", value_delimiter = ',')]
    without: Vec<Fault>,
    /// Leave out all kinds of fault but these
    #[arg(long, value_name = "FAULT,...", value_delimiter = ',', conflicts_with_all = ["without", "calm"])]
    with: Vec<Fault>,
    // It reaches the recovery from a last copy, which storms that harm at most f disks never need. It is
    // off so that seeds keep their plans. Turn it on after a change of the store, the fill or the repair.
    // See journal/testing/simulator.md.
    /// Also delete or damage the state of all nodes but one, in each storm
    #[arg(long, conflicts_with = "calm")]
    one_copy: bool,
    /// In place of faults, count the blocks and syncs of so many seconds without any
    #[arg(long, value_name = "SECONDS", conflicts_with = "without")]
    calm: Option<u16>,
    /// In such a run, make each sync take so much longer. The nodes take the values in turn
    #[arg(long, value_name = "MS,...", value_delimiter = ',', requires = "calm")]
    sync_ms: Vec<u16>,
    /// In such a run, start the last nodes only when the time is over
    #[arg(long, value_name = "N", default_value_t = 0, requires = "calm")]
    down: usize,
    /// The folder of the `kestrel` to run [default: that of this program]
    #[arg(long, value_name = "DIR")]
    build: Option<PathBuf>,
    // It shows that nothing but the seed decides a run. It is off because it doubles the time. Turn it on
    // after a change of the simulator, the toolchain or a dependency. See journal/testing/simulator.md.
    /// Run each seed twice, and fail unless all traffic is the same
    #[arg(long)]
    twice: bool,
    // It shows why a seed fails, and does not change the run. It is off because a seed prints thousands
    // of lines. Turn it on for one seed at a time. See journal/testing/simulator.md.
    /// Print every fault, vote and line of a node's log, with its simulated time
    #[arg(long)]
    log: bool,
    /// Run just this seed, in this process
    #[arg(long, hide = true)]
    only: Option<u64>,
}

/// Fails unless every seed passes.
pub fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let has_passed = match arguments.only {
        Some(seed) => arguments.run_here(seed)?,
        None => arguments.run_batch()?,
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Arguments {
    fn plan(&self, seed: u64) -> Plan {
        let mut plan = Plan::draw(seed, self.validators.map(usize::from));
        plan.round_trip_ms = self.round_trip_ms.unwrap_or(plan.round_trip_ms);
        if self.one_copy {
            plan.spare_one_copy();
        }
        let is_wanted =
            |it| !self.without.contains(&it) && (self.with.is_empty() || self.with.contains(&it));
        let Some(seconds) = self.calm else { return plan.keep(is_wanted) };
        let sync_delays =
            self.sync_ms.iter().map(|ms| Duration::from_millis((*ms).into())).collect();
        let calm =
            Calm { lasts: Duration::from_secs(seconds.into()), sync_delays, down: self.down };
        Plan { calm: Some(calm), storms: vec![Vec::new()], ..plan }
    }

    fn run_here(&self, seed: u64) -> Result<bool> {
        let folder = self.build.clone().unwrap_or(env::current_exe()?.with_file_name(""));
        let verdict = run(self.plan(seed), folder, self.log)?;
        print!("{verdict}");
        Ok(verdict.breaches.is_empty())
    }

    fn run_batch(&self) -> Result<bool> {
        let (seeds, next) = (self.seeds.iter().cloned().flatten(), AtomicUsize::new(0));
        // Only one thread of a run is ever awake, and waking the next on the same core costs least.
        let work = &|core| {
            let (mut only, mut failed) = (CpuSet::new(), Vec::new());
            only.set(core);
            sched_setaffinity(None, &only)?;
            while let Some(seed) = seeds.clone().nth(next.fetch_add(1, Relaxed)) {
                failed.extend((!self.report(seed)?).then_some(seed));
            }
            anyhow::Ok(failed)
        };
        let (allowed, here) = (sched_getaffinity(None)?, sched_getcpu());
        let cores = (here..CpuSet::MAX_CPU).chain(0..here).filter(|core| allowed.is_set(*core));
        let count = seeds.clone().count();
        let cores = cores.take(count.min(thread::available_parallelism()?.get()));
        let failed: Result<Vec<_>> = thread::scope(|scope| {
            let workers = Vec::from_iter(cores.map(|core| scope.spawn(move || work(core))));
            workers.into_iter().map(|it| it.join().expect("it does not panic")).collect()
        });
        let mut failed = failed?.concat();
        failed.sort();
        let passed = count - failed.len();
        writeln!(stdout(), "{passed} of {count} seeds passed; failed: {failed:?}")?;
        Ok(failed.is_empty())
    }

    /// Runs a seed, prints how it went, and returns whether it passed.
    fn report(&self, seed: u64) -> Result<bool> {
        let (mut has_passed, mut report) = self.run_apart(seed)?;
        if self.twice
            && let (_, again) = self.run_apart(seed)?
            && again != report
        {
            (has_passed, report) = (false, format!("NOT REPEATED\n  {report}\n  {again}"));
        }
        if !has_passed {
            report +=
                &format!("\n{}\n  repeat it with: {}", self.plan(seed), self.command_for(seed));
        }
        writeln!(stdout(), "seed {seed}: {report}")?;
        Ok(has_passed)
    }

    fn run_apart(&self, seed: u64) -> Result<(bool, String)> {
        let mut command = Command::new(env::current_exe()?);
        command.arg(format!("--only={seed}")).args(env::args_os().skip(1));
        let output = command.stderr(Stdio::inherit()).output().context("cannot start a run")?;
        let report = match String::from_utf8(output.stdout)? {
            report if report.is_empty() => "FAILED without a verdict".into(),
            report => report,
        };
        Ok((output.status.success(), report))
    }

    fn command_for(&self, seed: u64) -> String {
        let mut words = Vec::from_iter(env::args().take(1).chain([format!("{seed} --log")]));
        words.extend(self.validators.map(|count| format!("--validators {count}")));
        words.extend(self.one_copy.then(|| "--one-copy".into()));
        words.extend(self.calm.map(|it| format!("--calm {it} --down {}", self.down)));
        words.extend(self.sync_ms.iter().map(|ms| format!("--sync-ms {ms}")));
        words.extend(self.round_trip_ms.map(|ms| format!("--round-trip-ms {ms}")));
        for (flag, faults) in [("with", &self.with), ("without", &self.without)] {
            let faults = faults.iter().filter_map(Fault::to_possible_value);
            words.extend(faults.map(|fault| format!("--{flag} {}", fault.get_name())));
        }
        words.extend(self.build.iter().map(|folder| format!("--build {}", folder.display())));
        words.join(" ")
    }
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((start, end)) => start.parse()?..end.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    };
    anyhow::ensure!(!seeds.is_empty(), "that range has no seed");
    Ok(seeds)
}
