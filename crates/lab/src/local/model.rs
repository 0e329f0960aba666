//! Hollow nodes on virtual cores, in slowed time. `slow.c` is the other end.

use std::{
    env,
    f64::consts::TAU,
    fs::{self, File},
    io::{BufRead, BufReader},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kestrel_node::hollow::{self, Costs};
use procfs::{Current, Meminfo};
use rustix::time::{ClockId, clock_gettime};
use serde_json::{from_value, to_value};
use tokio::time::interval;

use super::shim;
use crate::{
    lab::Lab,
    record::{Entry, Host},
    scenario::{Action, Model, Node, Scenario, Senders, SendersKind},
};

const SLOWDOWN: &str = "KESTREL_LAB_SLOWDOWN";
const LOG_FILTER: &str = "error,kestrel=info,turn=debug,hollow=debug";
/// No huge pages, and none of a node's 70 threads holds on to what has been freed.
const FRUGAL_ALLOCATOR: [(&str, &str); 5] = [
    ("MIMALLOC_ALLOW_THP", "0"),
    ("MIMALLOC_ARENA_PURGE_MULT", "1"),
    ("MIMALLOC_GENERIC_COLLECT", "20"),
    ("MIMALLOC_PAGE_FULL_RETAIN", "0"),
    ("MIMALLOC_PAGE_RECLAIM_ON_FREE", "1"),
];
/// Three counters, as in `struct meter`.
const METER_BYTES: usize = 24;
/// What a hollow node really uses of a core when idle, and for each transfer a second.
const CORES_AT_REST: f64 = 0.05;
const CORES_A_TRANSFER: f64 = 2e-5;
/// The lab needs as much as so many nodes.
const LAB_AS_NODES: usize = 4;
/// All nodes work at the same moments, so the host must be half idle.
const MOST_BUSY: f64 = 0.5;
/// The run ends before the machine must kill anything.
const LEAST_FREE_BYTES: u64 = 3 << 30;

/// Completes the scenario's model. Unless time is slow already, this program then starts again.
pub fn enter(scenario: &mut Scenario, out: &Path) -> Result<()> {
    let (load, network) = (&scenario.load, &scenario.network);
    ensure!(
        load.senders == Senders::All(SendersKind::Cold) && load.invalid == 0.0,
        "hollow nodes keep no accounts, so the load needs `senders = \"cold\"` and `invalid = 0`"
    );
    let node = CORES_AT_REST + CORES_A_TRANSFER * load.rate.mean();
    let cores = std::thread::available_parallelism()?.get() as f64;
    let starts = scenario.timeline.iter().filter(|step| matches!(step.action, Action::Start(_)));
    let absent = if starts.count() > 1 { 0 } else { network.blank };
    let fitting = (network.nodes() - absent + LAB_AS_NODES) as f64 * node / cores / MOST_BUSY;
    let model = scenario.model.get_or_insert_default();
    let slowdown = *model.slowdown.get_or_insert(fitting.ceil());
    ensure!(slowdown >= 1.0, "`model.slowdown` is at least 1");
    ensure!(model.cores > 0 && model.slowness > 0.0, "a node needs cores that work");
    ensure!(model.starved.is_none_or(|it| it > 0.0), "a starved node needs some speed");
    ensure!(model.real_joiners <= network.joiners().len(), "there are too few joiners");
    ensure!(model.costs.values().all(|cost| *cost >= 0.0), "a cost cannot be negative");
    model.costs = from_value(to_value(costs(model)?)?)?;
    if env::var_os(SLOWDOWN).is_some() {
        return Ok(());
    }
    eprintln!("time runs {slowdown} times slower");
    let library = shim::compile(&out.canonicalize()?, "slow", include_str!("slow.c"))?;
    let [monotonic, wall] = [ClockId::Monotonic, ClockId::Realtime]
        .map(|clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default().as_nanos());
    let mut lab = Command::new(env::current_exe()?);
    lab.args(env::args_os().skip(1)).env("LD_PRELOAD", library);
    Err(lab.env(SLOWDOWN, format!("{slowdown} {monotonic} {wall}")).exec().into())
}

fn costs(model: &Model) -> Result<Costs> {
    from_value(to_value(&model.costs)?).context("in `model.costs`")
}

/// What the nodes of one modelled run share.
pub struct Machines {
    model: Model,
    blocks: PathBuf,
    meters: Vec<PathBuf>,
}

impl Machines {
    pub fn new(model: &Model, nodes: usize, scratch: &Path) -> Result<Self> {
        let blocks = scratch.join("blocks");
        fs::create_dir(&blocks)?;
        let meters = Vec::from_iter((0..nodes).map(|node| scratch.join(format!("meter{node}"))));
        meters.iter().try_for_each(|meter| fs::write(meter, [0; METER_BYTES]))?;
        Ok(Self { model: model.clone(), blocks, meters })
    }

    /// Makes `command` run a hollow node.
    pub fn equip(&self, node: Node, command: &mut Command) -> Result<()> {
        let Self { model, blocks, meters } = self;
        let (sync_ns, meter) = ((model.sync_ms * 1e6) as u64, meters[node].display());
        let cores = format!("{} {} {sync_ns} {meter}", model.cores, self.slowness(node));
        let has_real_paths = node + model.real_joiners >= meters.len();
        let settings =
            hollow::Settings { costs: costs(model)?, has_real_paths, blocks: blocks.clone() };
        let filter =
            env::var("RUST_LOG").map_or(LOG_FILTER.into(), |it| format!("{LOG_FILTER},{it}"));
        command.env("KESTREL_LAB_CORES", cores).env("RUST_LOG", filter);
        command.env(hollow::VARIABLE, serde_json::to_string(&settings)?);
        command.envs(FRUGAL_ALLOCATOR);
        Ok(())
    }

    /// Log-normal, from an even sequence: a node is the same in every run, and few nodes are typical.
    fn slowness(&self, node: Node) -> f64 {
        if let (0, Some(share)) = (node, self.model.starved) {
            return self.model.slowness / share;
        }
        let [u, v] =
            [0.754_877_666_2, 0.569_840_291].map(|step| f64::fract((node + 1) as f64 * step));
        let normal = (-2.0 * u.ln()).sqrt() * (TAU * v).cos();
        self.model.slowness * (self.model.spread * normal.clamp(-2.5, 2.5)).exp()
    }

    /// Once a second, records how the host is coping.
    pub fn observe(&self, lab: Arc<Lab>) {
        let (meters, mut seconds) = (self.meters.clone(), interval(Duration::from_secs(1)));
        tokio::spawn(async move {
            loop {
                seconds.tick().await;
                let (mut sums, memory) = ([0; 3], Meminfo::current().ok());
                for meter in meters.iter().filter_map(|meter| fs::read(meter).ok()) {
                    let counters = meter.as_chunks().0.iter().map(|it| u64::from_ne_bytes(*it));
                    sums.iter_mut().zip(counters).for_each(|(sum, ns)| *sum += ns / 1_000_000);
                }
                let [done_ms, charged_ms, added_ms] = sums;
                let free_bytes = memory.and_then(|it| it.mem_available).unwrap_or(u64::MAX);
                lab.recorder.note(Entry::Host(Host { done_ms, charged_ms, added_ms, free_bytes }));
                if free_bytes < LEAST_FREE_BYTES {
                    let why = "the machine is out of memory".to_owned();
                    return lab.recorder.note(Entry::Failure { why });
                }
            }
        });
    }
}

/// Records the lines of a node's `log` that are meant for the lab.
pub fn read_log(lab: &Lab, node: Node, log: &Path) -> Result<()> {
    let (mut is_hollow, mut began) = (false, lab.recorder.clock.unix_s % 86_400.0);
    for line in BufReader::new(File::open(log)?).split(b'\n') {
        let line = line?;
        let Some((time, text)) = parse(&String::from_utf8_lossy(&line)) else { continue };
        if time + 1.0 < began {
            began -= 86_400.0;
        }
        let entry = if let Some(stage) = text.strip_prefix("turn: ") {
            Entry::Turn { node, stage: stage.to_owned() }
        } else if let Some(count) = text.strip_prefix("hollow: forwarded=") {
            is_hollow = true;
            Entry::Forwarded { node, transfers: count.parse()? }
        } else {
            continue;
        };
        lab.recorder.note_at(time - began, entry);
    }
    let has_run = lab.nodes[node].height.load(std::sync::atomic::Ordering::Relaxed) > 0;
    ensure!(is_hollow || !has_run, "node {node} was not hollow: build it with `--features hollow`");
    Ok(())
}

/// The second of the day and the text of a line such as `2026-01-31T23:59:59.5Z DEBUG text`.
fn parse(line: &str) -> Option<(f64, String)> {
    let (stamp, text) = line.split_once("Z DEBUG ")?;
    let mut parts = stamp.split_once('T')?.1.split(':');
    let time = parts.try_fold(0.0, |sum, part| Some(60.0 * sum + part.parse::<f64>().ok()?))?;
    Some((time, text.to_owned()))
}
