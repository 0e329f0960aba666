//! `bench state`: load a state, age it until it is steady, measure blocks, then restart it and
//! serve it. Then run a joiner from blank.
//!
//! A *commit* is all that a full node does to the state for a block: read the touched paths, hash
//! the new root, stage and finalize. Its CPU also counts the upkeep, syncs included.

mod blocks;
mod join;
mod meter;
mod serve;
mod workload;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, ensure};
use kestrel_store::{Config, Store};
use procfs::process::Process;
use rustix::{
    fs::{Advice, fadvise},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

pub use self::join::joiner;
use self::{meter::timed, workload::Workload};

/// The defaults are the state and the load of `scenarios/join.toml`.
#[derive(clap::Args)]
pub struct Options {
    // It measures the store at the size that it is built for, and makes nothing faster. It is off
    // because of the disk that it needs. Turn it on before quoting a figure for the real size. See
    // journal/state/store-cells.md.
    /// Kestrel's real size: 1.5 billion accounts, 30,000 keys a block, cold reads, four cores. It
    /// needs 70 GB of disk.
    #[arg(long)]
    real_size: bool,
    /// Run only the first Nth of the key space, with an Nth of each block. N is a power of two.
    /// The full node's bytes on the disk are multiplied by N. No other figure is.
    #[arg(long, value_name = "N", default_value_t = 1)]
    slice: u32,
    /// Accounts at genesis.
    #[arg(long, default_value = "20000000", default_value_if("real_size", "true", "1500000000"))]
    #[arg(value_parser = clap::value_parser!(u32).range(1..1 << 31))]
    accounts: u32,
    /// Keys picked for each block: 2% new accounts, and of the rest 90% among 5% of the accounts.
    #[arg(long, default_value = "6000", default_value_if("real_size", "true", "30000"))]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    keys: u32,
    /// Old versions kept.
    #[arg(long, default_value_t = 120)]
    retain: usize,
    /// How many times over the state is merged before anything is measured. The default is 2, or 1
    /// for the whole real size: the log is longest at the end of the first turn.
    #[arg(long)]
    turns: Option<f64>,
    /// Measure only the full node, or only the joiner.
    #[arg(long, value_name = "PART")]
    only: Option<Part>,
    /// The most that the joiner's fill is offered, or 0 for no fill. At the real size the default
    /// makes it last through all the blocks.
    #[arg(long, default_value = "inf", default_value_if("real_size", "true", "150"))]
    fill_mb_per_s: f64,
    /// Blocks measured. The joiner stops earlier if it is complete.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    blocks: u32,
    /// The store's budget of memory, in MiB.
    #[arg(long, default_value_t = Config::default().memory_bytes >> 20)]
    memory_mb: u64,
    /// A larger state is read past the operating system's cache, in MiB. The default suits a machine
    /// of 16 GiB.
    #[arg(long, default_value_t = Config::default().page_cache_bytes >> 20)]
    page_cache_mb: u64,
    // It measures reads from the disk, and makes nothing faster. It is off because a small state
    // fits the cache on a real node too. Turn it on to stand in for a state that does not. See
    // journal/state/reading-cells.md.
    /// Empty the operating system's cache of the store before each measured block.
    #[arg(long, default_value_if("real_size", "true", "true"))]
    cold: bool,
    /// Cores for all that is measured. Loading and aging use every one.
    #[arg(long, default_value_if("real_size", "true", "4"))]
    cores: Option<usize>,
    /// Seeds the blocks.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Where to put the stores, which are removed afterwards. It should be a real disk.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// Keep the full node's store in this folder. One that is there already is not loaded again.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    // It gives output that a program can parse. The gain was not measured. It is off because people
    // read the plain form more easily. Turn it on in scripts. See journal/state/store-layout.md.
    /// Print one line of JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Part {
    Full,
    Joiner,
}

type Figures = Vec<(&'static str, f64)>;
type Measure = fn(&Options, &Path) -> anyhow::Result<Figures>;

pub fn run(options: &Options) -> anyhow::Result<()> {
    let Options { accounts, keys, slice, .. } = *options;
    ensure!(
        slice.is_power_of_two() && slice <= keys.min(accounts),
        "--slice takes a power of two, and at most the keys of a block"
    );
    let mut figures = vec![
        ("accounts", accounts.into()),
        ("keys", keys.into()),
        ("slice", slice.into()),
        ("value_bytes", workload::VALUE_BYTES as f64),
    ];
    // Each part has the disk to itself, and a thread of its own to confine to some cores.
    for (part, measure) in [(Part::Full, full_node as Measure), (Part::Joiner, join::measure)] {
        if options.only.is_none_or(|only| only == part) {
            let dir = tempfile::Builder::new().prefix("kestrel-bench-").tempdir_in(&options.dir)?;
            let measured =
                thread::scope(|scope| scope.spawn(|| measure(options, dir.path())).join());
            figures.extend(measured.expect("it does not panic")?);
        }
    }

    let rounded = figures.into_iter().map(|(name, figure)| (name, (figure * 1e3).round() / 1e3));
    if options.json {
        let object: serde_json::Map<_, _> = rounded.map(|(k, v)| (k.into(), v.into())).collect();
        println!("{}", serde_json::Value::Object(object));
    } else {
        rounded.for_each(|(name, figure)| println!("{name:<32}{figure:>14}"));
    }
    Ok(())
}

fn full_node(options: &Options, dir: &Path) -> anyhow::Result<Figures> {
    let Options { accounts, keys, slice, retain, .. } = *options;
    let path = options.keep.clone().unwrap_or_else(|| dir.join("full"));
    let config = Config {
        retain,
        memory_bytes: options.memory_mb << 20,
        page_cache_bytes: (options.page_cache_mb << 20) / u64::from(slice),
        ..Config::default()
    };
    let mut figures = Vec::new();
    let store = Store::open(&path, config)?;
    // A store that was kept must not get the same blocks again, which would change nothing.
    let seed = options.seed.wrapping_add(store.head().map_or(0, |head| head.height() << 32));
    let mut workload = Workload::new(accounts, keys as usize, seed, slice);
    if store.head().is_none() {
        let ((), load) = timed(|| Ok(store.load(workload.genesis()).map(drop)?))?;
        figures.push(("load_accounts_per_s", f64::from(accounts / slice) / load.wall * 1e3));
    }
    figures.extend(blocks::age_and_measure(options, &store, &path, &mut workload)?);
    let peak_heap = peak_resident_bytes()?;

    drop(store);
    evict(&path)?;
    let (store, reopen) = timed(|| Ok(Store::open(&path, config)?))?;
    figures.extend([
        ("cold_reopen_ms", reopen.wall),
        ("peak_heap_gb", peak_heap.max(peak_resident_bytes()?) / 1e9),
    ]);
    evict(&path)?;
    figures.extend(serve::measure(accounts, slice, &store)?);
    Ok(figures)
}

/// The depth of the subtrees that have about as many leaves as a joiner asks for at once.
fn chunk_depth(accounts: u32) -> usize {
    const CHUNK_LEAVES: u32 = 4096;
    (accounts / CHUNK_LEAVES).max(1).ilog2() as usize
}

/// Confines this thread, and those that it starts, to the first so many of its cores.
fn confine(cores: usize) -> anyhow::Result<()> {
    keep_cores(|number| number < cores)
}

/// Confines them to the others, if there are any.
fn cores_but_first(cores: usize) -> anyhow::Result<()> {
    let has_others = thread::available_parallelism()?.get() > cores;
    keep_cores(|number| number >= cores || !has_others)
}

fn keep_cores(is_kept: impl Fn(usize) -> bool) -> anyhow::Result<()> {
    let (allowed, mut chosen) = (sched_getaffinity(None)?, CpuSet::new());
    let cores = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).enumerate();
    cores.filter(|(number, _)| is_kept(*number)).for_each(|(_, core)| chosen.set(core));
    Ok(sched_setaffinity(None, &chosen)?)
}

/// Drops the files of a folder from the operating system's cache. They have all been synced.
fn evict(folder: &Path) -> anyhow::Result<()> {
    for entry in fs::read_dir(folder)? {
        fadvise(File::open(entry?.path())?, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}

/// The store maps no files, so this is the heap's peak plus a few MB of code and stack.
fn peak_resident_bytes() -> anyhow::Result<f64> {
    let peak_kb = Process::myself()?.status()?.vmhwm;
    Ok(peak_kb.context("the kernel gives no peak of memory")? as f64 * 1024.0)
}
