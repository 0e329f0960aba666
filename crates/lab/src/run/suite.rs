//! `kestrel-lab suite`: runs every scenario that fits this machine, and prints a table of the results.
//!
//! Each is a `kestrel-lab run` in a process of its own. Several run at once while the machine has
//! room for them. It needs no compiler and no network, only the three builds of the node.

mod needs;

use std::{
    env,
    fs::{self, File},
    num::NonZeroUsize,
    path::{Path, PathBuf},
    process::Command,
    str::FromStr,
    sync::mpsc,
    thread,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use walkdir::WalkDir;

use self::needs::{Needs, Resources};
use super::results::RECORD_FILE;
use crate::scenario::{self, Action};

#[derive(clap::Args)]
pub struct Args {
    /// Only the scenarios whose names begin with one of these, such as `join` or `faults/`
    names: Vec<String>,
    /// Leave out the scenarios whose names begin with this
    #[arg(long, value_name = "NAME")]
    except: Vec<String>,
    /// Only the Ith of N parts, counted from 0, for N machines that are alike
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    share: Share,
    /// Run nothing, and print what each scenario needs
    #[arg(long)]
    list: bool,
    /// The most scenarios at once [default: as many as fit]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
    /// Each scenario's seed is this, a slash and its name [default: random]
    #[arg(long)]
    seed: Option<String>,
    /// Where the scenarios are
    #[arg(long, value_name = "DIR", default_value = "scenarios")]
    scenarios: PathBuf,
    /// Where each scenario gets a folder for its report. Only one that fails keeps its record and logs
    #[arg(long, value_name = "DIR", default_value = "out/scenarios")]
    out: PathBuf,
    /// Where the nodes' data lives during a run
    #[arg(long, value_name = "DIR", default_value_os_t = env::temp_dir())]
    scratch: PathBuf,
    /// Has `kestrel`, the default build, and `kestrel-test`, with the features adversary, baselines and
    /// filler [default: this program's folder]
    #[arg(long, value_name = "DIR")]
    builds: Option<PathBuf>,
    /// A Python with `kestrel_checker` on its path, which then also judges each run in `faults/`
    #[arg(long, value_name = "FILE")]
    checker: Option<PathBuf>,
}

#[derive(Clone, Copy)]
struct Share {
    index: usize,
    of: usize,
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, of) = text.split_once('/').context("expected I/N")?;
        let share = Self { index: index.parse()?, of: of.parse()? };
        ensure!(share.index < share.of, "the parts are counted from 0");
        Ok(share)
    }
}

struct Case {
    /// Its path below the folder of scenarios, without `.toml`.
    name: String,
    needs: Needs,
    /// Some node misbehaves or joins in a slow way, which the default build cannot.
    needs_test_build: bool,
    computes_state: bool,
}

enum Outcome {
    Passed { seconds: u64 },
    Failed { seconds: u64, reason: String },
    Skipped { reason: String },
}

impl Args {
    /// Returns whether every scenario that ran has passed.
    pub fn run(self) -> Result<bool> {
        let machine = Resources::available(&self.scratch)?;
        println!("this machine has {machine}");
        let (mut to_run, mut results) = (Vec::new(), Vec::new());
        let cases = self.cases(machine)?;
        for case in &cases {
            match case.needs.resources.lacking_on(machine) {
                Some(reason) => results.push((case, Outcome::Skipped { reason })),
                None => to_run.push(case),
            }
        }
        let most_at_once = self.jobs.map_or(usize::MAX, usize::from);
        let minutes = expected_seconds(&to_run, machine, most_at_once) / 60.0;
        println!("{} scenarios to run, in about {minutes:.0} minutes", to_run.len());
        if self.list {
            for Case { name, needs, .. } in to_run {
                println!("{name:<40}{:>5.0} s  {}", needs.seconds, needs.resources);
            }
            results.iter().for_each(|(case, outcome)| println!("{}", row(case, outcome)));
            return Ok(true);
        }

        let seed = self.seed.clone().unwrap_or_else(|| format!("{:08x}", rand::random::<u32>()));
        println!("with --seed {seed}");
        let mut queue = Queue { waiting: to_run, running: Vec::new(), machine, most_at_once };
        thread::scope(|scope| {
            let (finished, outcomes) = mpsc::channel();
            loop {
                while let Some(case) = queue.start_next() {
                    let (this, seed, finished) = (&self, &seed, finished.clone());
                    scope.spawn(move || finished.send((case, this.outcome(case, seed))));
                }
                if queue.running.is_empty() {
                    break;
                }
                let (case, outcome) = outcomes.recv().expect("a sender is held here");
                println!("{}", row(case, &outcome));
                queue.finish(case);
                results.push((case, outcome));
            }
        });
        self.publish(results)
    }

    /// The chosen scenarios of this share: those that pin cores first, and then the longest first.
    fn cases(&self, machine: Resources) -> Result<Vec<Case>> {
        let mut cases = Vec::new();
        for file in WalkDir::new(&self.scenarios).sort_by_file_name() {
            let path = file?.into_path();
            let name = path.strip_prefix(&self.scenarios)?.display().to_string();
            let Some(name) = name.strip_suffix(".toml") else { continue };
            let is_among = |names: &[String]| names.iter().any(|it| name.starts_with(it));
            // Files named `base` only hold what others extend.
            let is_base = name.rsplit('/').next().is_some_and(|stem| stem.starts_with("base"));
            // Those in `model/` have a command of their own.
            // Those in `targets/` are not met yet, and run only if they are named.
            if !is_base
                && !name.starts_with("model/")
                && (is_among(&self.names)
                    || (self.names.is_empty() && !name.starts_with("targets/")))
                && !is_among(&self.except)
            {
                cases.push(Case::read(name, &path)?);
            }
        }
        ensure!(!cases.is_empty(), "there is no such scenario");
        // Free memory and disk differ between machines that are alike, so they must not decide this.
        let is_too_large = |case: &Case| case.needs.resources.cores > machine.cores;
        cases.sort_by_key(|it| (is_too_large(it), !it.needs.pins_cores, -it.needs.seconds as i64));
        Ok(cases.into_iter().skip(self.share.index).step_by(self.share.of).collect())
    }

    fn outcome(&self, case: &Case, seed: &str) -> Outcome {
        let began = Instant::now();
        let result = self.run_one(case, seed);
        let seconds = began.elapsed().as_secs();
        match result {
            Ok(()) => Outcome::Passed { seconds },
            Err(error) => Outcome::Failed { seconds, reason: format!("{error:#}") },
        }
    }

    fn run_one(&self, case: &Case, seed: &str) -> Result<()> {
        let (this_program, out) = (env::current_exe()?, self.out.join(&case.name));
        let build = |name: &str| match &self.builds {
            Some(folder) => folder.join(name),
            None => this_program.with_file_name(name),
        };
        if out.exists() {
            fs::remove_dir_all(&out)?;
        }
        fs::create_dir_all(&out)?;

        let mut lab = Command::new(&this_program);
        lab.arg("run").arg(self.scenarios.join(format!("{}.toml", case.name)));
        lab.arg(format!("--seed={seed}/{}", case.name));
        lab.arg("--out").arg(&out).arg("--scratch").arg(&self.scratch);
        lab.arg("--kestrel");
        lab.arg(build(if case.needs_test_build { "kestrel-test" } else { "kestrel" }));
        lab.arg("--kestrel-next").arg(build("kestrel"));
        if case.computes_state {
            lab.arg("--kestrel-full").arg(build("kestrel-test"));
        }
        run_logged(&mut lab, &out.join("lab.log"))?;

        if let Some(python) = self.checker.as_ref().filter(|_| case.name.starts_with("faults/")) {
            let mut checker = Command::new("nice");
            checker.arg(python).args(["-m", "kestrel_checker", "--workers=2"]).arg(&out);
            run_logged(&mut checker, &out.join("checker.log"))?;
        }
        for file in fs::read_dir(&out)? {
            let name = file?.file_name().display().to_string();
            if name == RECORD_FILE || name.starts_with("node") {
                fs::remove_file(out.join(name))?;
            }
        }
        Ok(())
    }

    /// Prints the table and writes it to `results.txt`. Returns whether none failed.
    fn publish(&self, mut results: Vec<(&Case, Outcome)>) -> Result<bool> {
        results.sort_by_key(|(case, _)| &case.name);
        let (mut table, mut passed, mut failed, mut skipped) = (String::new(), 0, 0, 0);
        for (case, outcome) in &results {
            table += &(row(case, outcome) + "\n");
            match outcome {
                Outcome::Passed { .. } => passed += 1,
                Outcome::Failed { .. } => failed += 1,
                Outcome::Skipped { .. } => skipped += 1,
            }
        }
        table += &format!("scenarios: {passed} passed, {failed} failed, {skipped} skipped\n");
        print!("\n{table}");
        fs::create_dir_all(&self.out)?;
        fs::write(self.out.join("results.txt"), table)?;
        Ok(failed == 0)
    }
}

impl Case {
    fn read(name: &str, path: &Path) -> Result<Self> {
        let scenario = scenario::read(path, &[], 1.0)?;
        let needs_test_build = scenario.timeline.iter().any(|step| match &step.action {
            Action::Start(launch) | Action::Restart(launch) => {
                !launch.misbehave.is_empty() || launch.baseline.is_some() || launch.next
            }
            _ => false,
        });
        let computes_state = !scenario.network.full_features.is_empty();
        Ok(Self {
            name: name.into(),
            needs: Needs::of(&scenario),
            needs_test_build,
            computes_state,
        })
    }
}

/// Decides what runs beside what. Each waiting case fits the machine when it is alone.
struct Queue<'a> {
    waiting: Vec<&'a Case>,
    running: Vec<&'a Case>,
    machine: Resources,
    most_at_once: usize,
}

impl<'a> Queue<'a> {
    /// The first waiting case that fits beside those that run.
    fn start_next(&mut self) -> Option<&'a Case> {
        let running = self.running.iter().map(|case| case.needs);
        let used =
            running.clone().fold(Resources::default(), |sum, it| sum.plus(it.resources, 1.0));
        let fits = |case: &&Case| {
            self.running.len() < self.most_at_once
                && used.plus(case.needs.resources, 1.0).lacking_on(self.machine).is_none()
                && running.clone().all(|other| other.pins_cores == case.needs.pins_cores)
        };
        let case = self.waiting.remove(self.waiting.iter().position(fits)?);
        self.running.push(case);
        Some(case)
    }

    fn finish(&mut self, case: &Case) {
        self.running.retain(|other| other.name != case.name);
    }
}

/// How long the queue would take if each case took as long as it is expected to.
fn expected_seconds(cases: &[&Case], machine: Resources, most_at_once: usize) -> f64 {
    let mut queue = Queue { waiting: cases.to_vec(), running: Vec::new(), machine, most_at_once };
    let (mut now, mut ends) = (0.0, Vec::new());
    loop {
        while let Some(case) = queue.start_next() {
            ends.push((now + case.needs.seconds, case));
        }
        ends.sort_by(|(a, _), (b, _)| f64::total_cmp(b, a));
        let Some((end, case)) = ends.pop() else { return now };
        queue.finish(case);
        now = end;
    }
}

fn run_logged(command: &mut Command, log: &Path) -> Result<()> {
    let file = File::create(log)?;
    let status = command.stdout(file.try_clone()?).stderr(file).status()?;
    ensure!(status.success(), "see {}", log.display());
    Ok(())
}

fn row(Case { name, .. }: &Case, outcome: &Outcome) -> String {
    match outcome {
        Outcome::Passed { seconds } => format!("{name:<40}pass     {seconds:>5} s"),
        Outcome::Failed { seconds, reason } => {
            format!("{name:<40}FAIL     {seconds:>5} s  {reason}")
        }
        Outcome::Skipped { reason } => format!("{name:<40}skipped  {reason}"),
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    const MACHINE: Resources = Resources { cores: 32.0, memory: 128e9, disk: 100e9 };

    fn cases(arguments: &[&str]) -> Vec<Case> {
        #[derive(Parser)]
        struct Suite {
            #[command(flatten)]
            args: Args,
        }
        let folder = concat!("--scenarios=", env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
        Suite::parse_from([&["suite", folder], arguments].concat()).args.cases(MACHINE).unwrap()
    }

    #[test]
    fn the_shares_have_each_scenario_once() {
        let names = |shares: &[&str]| {
            let cases = shares.iter().flat_map(|share| cases(&["--share", share]));
            let mut names: Vec<_> = cases.map(|case| case.name).collect();
            names.sort();
            names
        };
        assert_eq!(names(&["0/3", "1/3", "2/3"]), names(&["0/1"]));
    }

    #[test]
    fn all_that_fits_is_run_and_never_more_at_once_than_fits() {
        let cases = cases(&[]);
        let (waiting, skipped): (Vec<_>, Vec<_>) =
            cases.iter().partition(|case| case.needs.resources.lacking_on(MACHINE).is_none());
        assert!(skipped.iter().any(|case| case.name == "herd-300"));
        assert!(waiting.iter().any(|case| case.name == "real-size"));

        let mut queue = Queue { waiting, running: Vec::new(), machine: MACHINE, most_at_once: 99 };
        while !queue.waiting.is_empty() {
            while queue.start_next().is_some() {}
            let cores = queue.running.iter().map(|case| case.needs.resources.cores);
            assert!(cores.sum::<f64>() <= MACHINE.cores);
            queue.finish(queue.running[0]);
        }
    }
}
