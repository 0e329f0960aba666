//! `kestrel-lab run`: from a scenario to a record, and from that to a report.

mod attach;
mod narrate;
mod outages;
mod plan;
mod results;
mod roster;
pub mod suite;
mod timeline;
mod wait;

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, ensure};
use kestrel_ledger::Population;
use kestrel_node::home::{GENESIS_FILE, read_json};
use parking_lot::RwLock;

pub use self::results::{judge_again, tabulate};
use self::{
    attach::{Outside, Planned},
    plan::Plan,
    results::{RECORD_FILE, publish},
    timeline::{Director, Stage},
};
use crate::{
    accounts::Accounts,
    judge::{Facts, Report},
    lab::Lab,
    local::{self, Local},
    open_files,
    record::{Clock, Entry, FORMAT, NodeInfo, Recorder, Run},
    scenario::{self, Action, Override, Scenario},
};

const MAX_THREADS: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// A file such as scenarios/join.toml
    scenario: PathBuf,
    /// Where the record, the report and the nodes' logs go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Seeds the accounts, the load and random targets [default: random]
    #[arg(long)]
    seed: Option<String>,
    #[command(flatten)]
    changes: Changes,
    #[command(flatten)]
    local: local::Options,
    /// Drive nodes that someone else runs. DIR has their nodes.json, genesis.json and accounts.json
    #[arg(long, value_name = "DIR", help_heading = "On other machines")]
    attach: Option<PathBuf>,
    /// The Unix time at which someone else carries out the step with this name
    #[arg(long, value_name = "STEP=TIME", requires = "attach", help_heading = "On other machines")]
    at: Vec<Planned>,
    /// The Unix time from which someone else carries out what `kestrel-lab plan` printed
    #[arg(long, value_name = "TIME", requires_all = ["attach", "seed"], help_heading = "On other machines")]
    start: Option<f64>,
}

#[derive(clap::Args)]
pub struct PlanArgs {
    /// A file such as scenarios/rough.toml
    scenario: PathBuf,
    /// The seed that the run will have
    #[arg(long)]
    seed: String,
    #[command(flatten)]
    changes: Changes,
}

impl PlanArgs {
    pub fn print(&self) -> Result<()> {
        let plan = Plan::draw(&self.changes.apply(&self.scenario)?, &self.seed)?;
        plan.times()?;
        Ok(write!(io::stdout(), "{plan}")?)
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Changes to the scenario")]
struct Changes {
    /// Validators in all
    #[arg(long, value_name = "N")]
    validators: Option<u32>,
    /// Validators without state
    #[arg(long, value_name = "N")]
    blank: Option<u32>,
    /// Accounts at genesis
    #[arg(long, value_name = "N")]
    accounts: Option<u32>,
    /// Transfers a second
    #[arg(long, value_name = "N")]
    rate: Option<u32>,
    /// The pruning window, which a join waits out
    #[arg(long, value_name = "N")]
    retain_blocks: Option<u32>,
    /// Multiplies the seconds of every wait
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    time_scale: f64,
    // With it a busy machine cannot fail a run. The gain was not measured. It is off because no
    // time is then judged. Turn it on where cores are shared, as the test suite does. See
    // journal/testing/faults.md.
    /// Drops the limits, and waits only until nodes are working where it would wait for duty
    #[arg(long)]
    untimed: bool,
    /// Any other key, such as watch.cold_queries=2000 or timeline.join.fill=false
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
}

impl Changes {
    fn apply(&self, path: &Path) -> Result<Scenario> {
        let sizes = [
            ("network.validators", self.validators),
            ("network.blank", self.blank),
            ("network.accounts", self.accounts),
            ("network.retain_blocks", self.retain_blocks),
            ("load.rate", self.rate),
        ];
        let sizes = sizes.into_iter().filter_map(|(key, size)| Some(Override::new(key, size?)));
        let overrides: Vec<_> = sizes.chain(self.set.clone()).collect();
        let mut scenario = scenario::read(path, &overrides, self.time_scale)?;
        if self.untimed {
            scenario.drop_times();
        }
        Ok(scenario)
    }
}

impl Args {
    /// Returns whether the run passed.
    pub fn run(self) -> Result<bool> {
        let scenario = self.changes.apply(&self.scenario)?;
        ensure!(
            scenario.model.is_none(),
            "this scenario is for `kestrel-lab model`, in a build with the feature `hollow`. To run it on real nodes, add `--set model=none`"
        );
        self.play(scenario)
    }

    /// The same on hollow nodes.
    #[cfg(feature = "hollow")]
    pub fn model(self) -> Result<bool> {
        ensure!(self.attach.is_none(), "a model runs on this machine alone");
        let mut scenario = self.changes.apply(&self.scenario)?;
        self.make_out()?;
        local::model::enter(&mut scenario, &self.out)?;
        self.play(scenario)
    }

    fn make_out(&self) -> Result<()> {
        fs::create_dir_all(&self.out).with_context(|| format!("cannot make {}", self.out.display()))
    }

    fn play(self, mut scenario: Scenario) -> Result<bool> {
        if let Some(folder) = &self.attach {
            take_size(&mut scenario, folder)?;
        }
        let seed = self.seed.clone().unwrap_or_else(|| format!("{:016x}", rand::random::<u64>()));
        let times = self.plan(&mut scenario, &seed)?;
        self.make_out()?;
        // Probes to nodes that do not answer hold many sockets.
        open_files::raise_limit()?;

        let (stage, folder) = match &self.attach {
            Some(folder) => {
                (Stage::Outside(Outside::new(&scenario, times, &self.at)?), folder.clone())
            }
            None => {
                eprintln!(
                    "making {} nodes and {} accounts",
                    scenario.network.nodes(),
                    scenario.network.accounts
                );
                let local = Local::prepare(&scenario, &self.local, &seed, &self.out)?;
                let folder = local.folder();
                (Stage::Local(Box::new(local)), folder)
            }
        };
        let mut run = self.describe(scenario, seed, &folder, &stage)?;
        let mut facts = Facts::new(run.clone());
        let accounts = Accounts::new(run.accounts.clone(), &run.scenario.load);

        // All that takes time is done, so the clock starts with the timeline.
        let clock = Clock::start();
        (run.unix_s, facts.run.unix_s) = (clock.unix_s, clock.unix_s);
        let facts = Arc::new(RwLock::new(facts));
        let (first, indexed) = (Entry::Run(Box::new(run.clone())), facts.clone());
        let (recorder, writer) =
            Recorder::create(&self.out.join(RECORD_FILE), clock, first, move |line| {
                indexed.write().absorb(line)
            })?;
        let lab = Lab::new(run, accounts, recorder, facts.clone())?;

        let threads = std::thread::available_parallelism()?.get().clamp(2, MAX_THREADS);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .enable_all()
            .build()?;
        let directed = runtime.block_on(Director::new(lab.clone(), &stage).run());
        if let Stage::Local(local) = &stage {
            local.conclude(&lab);
        }
        lab.recorder.note(Entry::End);
        drop((runtime, stage));
        writer.join().map_err(|_| anyhow!("the record's writer panicked"))??;
        directed?;
        publish(&Report::of(&facts.read()), &self.out)
    }

    /// Puts the plan in place of the timeline if the run needs one, and gives its Unix times.
    fn plan(&self, scenario: &mut Scenario, seed: &str) -> Result<Vec<Option<f64>>> {
        let draws = scenario.timeline.iter().any(|step| matches!(step.action, Action::Outages(_)));
        if !draws && self.start.is_none() {
            return Ok(Vec::new());
        }
        let plan = Plan::draw(scenario, seed)?;
        scenario.timeline = plan.timeline();
        let Some(start) = self.start else { return Ok(Vec::new()) };
        Ok(plan.times()?.into_iter().map(|time| Some(start + time?)).collect())
    }

    /// The record's first line.
    fn describe(
        &self,
        scenario: Scenario,
        seed: String,
        folder: &Path,
        stage: &Stage,
    ) -> Result<Run> {
        let mut nodes: Vec<NodeInfo> = read_json(&folder.join("nodes.json"))?;
        let accounts: Population = read_json(&folder.join(Population::FILE))?;
        if let Stage::Local(local) = stage {
            nodes.iter_mut().zip(&local.cores).for_each(|(node, cores)| node.cores = cores.clone());
        }
        Ok(Run {
            format: FORMAT,
            name: self.scenario.file_stem().unwrap_or_default().display().to_string(),
            unix_s: 0.0,
            seed,
            attached: self.attach.is_some(),
            scenario,
            genesis: read_json(&folder.join(GENESIS_FILE))?,
            accounts,
            nodes,
        })
    }
}

/// The size of an attached network is that of its files.
fn take_size(scenario: &mut Scenario, folder: &Path) -> Result<()> {
    let nodes: Vec<NodeInfo> = read_json(&folder.join("nodes.json"))?;
    let validators = nodes.iter().filter(|node| node.role == "validator").count();
    let network = &mut scenario.network;
    (network.validators, network.followers) = (validators, nodes.len() - validators);
    network.accounts = read_json::<Population>(&folder.join(Population::FILE))?.accounts;
    scenario.check()
}
