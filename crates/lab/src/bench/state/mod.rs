//! `bench state`: load a state, age it until pruning runs, measure blocks, then restart and copy it.
//!
//! A *commit* is all that a full node does to the state for a block: read the touched paths, hash
//! the new root, stage and finalize. Its CPU also counts the upkeep that follows, syncs included.

mod fill;
mod meter;
mod workload;

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use kestrel_store::{Config, Store, Version};
use kestrel_trie::{Fragment, Key, Leaf, NodeId};
use procfs::process::Process;

use self::{
    meter::{Cost, Series, disk_bytes, timed},
    workload::Workload,
};

/// Blocks that the joiner executes from witnesses before its fill.
const JOINER_BLOCKS: usize = 20;

/// The defaults are the state and the load of `scenarios/join.toml`.
#[derive(clap::Args)]
pub struct Options {
    /// Accounts at genesis.
    #[arg(long, default_value_t = 20_000_000, value_parser = clap::value_parser!(u32).range(1..1 << 31))]
    accounts: u32,
    /// Keys picked for each block: 2% new accounts, and of the rest 90% among 5% of the accounts.
    #[arg(long, default_value_t = 6000, value_parser = clap::value_parser!(u32).range(1..))]
    keys: u32,
    /// Old versions kept.
    #[arg(long, default_value_t = 120)]
    retain: usize,
    /// Blocks measured, once pruning has begun to free disk.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    blocks: u32,
    /// Memory for the store's page cache.
    #[arg(long, default_value_t = Config::default().cache_bytes >> 20)]
    cache_mb: u64,
    /// Empty the operating system's cache of the store before each measured block.
    #[arg(long)]
    cold: bool,
    /// Seeds the blocks.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Where to put the stores, which are removed afterwards. It should be a real disk.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// Print one line of JSON.
    #[arg(long)]
    json: bool,
}

type Figures = Vec<(&'static str, f64)>;

pub fn run(options: &Options) -> anyhow::Result<()> {
    let dir = tempfile::Builder::new().prefix("kestrel-bench-").tempdir_in(&options.dir)?;
    let config =
        Config { retain: options.retain, cache_bytes: options.cache_mb << 20, ..Config::default() };
    let mut workload = Workload::new(options.accounts, options.keys as usize, options.seed);

    let mut figures = vec![("accounts", options.accounts.into()), ("keys", options.keys.into())];
    figures.extend(full_node(options, config, &dir.path().join("full"), &mut workload)?);
    figures.extend(join(options, config, dir.path(), &mut workload)?);

    let rounded = figures.into_iter().map(|(name, figure)| (name, (figure * 1e3).round() / 1e3));
    if options.json {
        let object: serde_json::Map<_, _> = rounded.map(|(k, v)| (k.into(), v.into())).collect();
        println!("{}", serde_json::Value::Object(object));
    } else {
        rounded.for_each(|(name, figure)| println!("{name:<32}{figure:>14}"));
    }
    Ok(())
}

fn full_node(
    options: &Options,
    config: Config,
    path: &Path,
    workload: &mut Workload,
) -> anyhow::Result<Figures> {
    let (store, genesis) = (Store::open(path, config)?, workload.genesis());
    let ((), load) = timed(|| Ok(store.load(genesis).map(drop)?))?;

    let (mut peak_disk, mut aging) = (0, 0);
    while aging <= options.retain || store.stats().freed_bytes == 0 {
        commit(&store, &workload.block(), None)?;
        peak_disk = peak_disk.max(disk_bytes(path));
        aging += 1;
    }

    let before = store.stats();
    let [mut witness, mut stateless, mut cpu, mut upkeep_cpu, mut latency, mut with_upkeep] =
        std::array::from_fn(|_| Series::default());
    let [mut to_root, mut write] = std::array::from_fn(|_| Series::default());
    for _ in 0..options.blocks {
        if options.cold {
            fill::evict(path)?;
        }
        let (parent, changes) = (head(&store)?, workload.block());
        let costs @ [executing, writing, upkeep] = commit(&store, &changes, None)?;
        cpu.0.push(costs.iter().map(|cost| cost.cpu).sum());
        upkeep_cpu.0.push(upkeep.cpu);
        to_root.0.push(executing.wall);
        write.0.push(writing.wall);
        latency.0.push(executing.wall + writing.wall);
        with_upkeep.0.push(costs.iter().map(|cost| cost.wall).sum());
        peak_disk = peak_disk.max(disk_bytes(path));

        let bytes = parent.prove(&keys(&changes))?.encode();
        let (root, cost) = timed(|| {
            let witness = Fragment::verify(&bytes, NodeId::root(parent.root()))?;
            Ok(witness.update(&changes)?.after().hash())
        })?;
        ensure!(root == head(&store)?.root(), "the stateless root differs from the store's");
        witness.0.push(bytes.len() as f64 / 1e6);
        stateless.0.push(cost.wall);
    }
    let after = store.stats();
    let per_block = |count: u64| count as f64 / f64::from(options.blocks);
    Ok(vec![
        ("blocks", options.blocks.into()),
        ("blocks_before_pruning", aging as f64),
        ("witness_mb", witness.mean()),
        ("stateless_ms", stateless.mean()),
        ("commit_cpu_ms", cpu.mean()),
        ("upkeep_cpu_ms", upkeep_cpu.mean()),
        ("to_root_p50_ms", to_root.percentile(50)),
        ("write_p50_ms", write.percentile(50)),
        ("commit_p50_ms", latency.percentile(50)),
        ("commit_p99_ms", latency.percentile(99)),
        ("commit_and_upkeep_p99_ms", with_upkeep.percentile(99)),
        ("written_mb", per_block(after.written_bytes - before.written_bytes) / 1e6),
        ("page_reads", per_block(after.page_reads - before.page_reads)),
        ("load_accounts_per_s", f64::from(options.accounts) / load.wall * 1e3),
        ("head_gb", after.head_bytes as f64 / 1e9),
        ("peak_disk_gb", peak_disk as f64 / 1e9),
        ("peak_heap_gb", peak_resident_bytes()? / 1e9),
    ])
}

fn join(
    options: &Options,
    config: Config,
    dir: &Path,
    workload: &mut Workload,
) -> anyhow::Result<Figures> {
    let path = dir.join("full");
    let (full, joiner) = (Store::open(&path, config)?, Store::open(dir.join("joiner"), config)?);
    joiner.jump(head(&full)?.height(), head(&full)?.root())?;
    let mut joiner_cpu = Series::default();
    for _ in 0..JOINER_BLOCKS {
        let (parent, changes) = (head(&full)?, workload.block());
        commit(&full, &changes, None)?;
        let costs = commit(&joiner, &changes, Some(&parent.prove(&keys(&changes))?))?;
        joiner_cpu.0.push(costs.iter().map(|cost| cost.cpu).sum());
    }
    drop(full);
    fill::evict(&path)?;
    let (full, reopen) = timed(|| Ok(Store::open(&path, config)?))?;
    let fill = fill::fill(&head(&full)?, &joiner, options.accounts)?;
    Ok(vec![
        ("joiner_commit_cpu_ms", joiner_cpu.mean()),
        ("cold_reopen_ms", reopen.wall),
        ("cold_serve_accounts_per_s", fill.leaves / fill.serve_wall * 1e3),
        ("serve_accounts_per_cpu_s", fill.leaves / fill.serve_cpu * 1e3),
        ("import_accounts_per_cpu_s", fill.leaves / fill.import_cpu * 1e3),
    ])
}

/// Returns the costs of what a vote waits for, of finalizing, and of the upkeep after that.
fn commit(
    store: &Store,
    changes: &[Leaf],
    witness: Option<&Fragment>,
) -> anyhow::Result<[Cost; 3]> {
    let (next, executing) = timed(|| {
        let parent = head(store)?;
        let mut before = parent.prove(&keys(changes))?;
        if let Some(witness) = witness {
            before = before.merge(&[witness]);
        }
        Ok(store.stage(&parent, before.update(changes)?)?)
    })?;
    let ((), writing) = timed(|| Ok(store.finalize(&next)?))?;
    let ((), upkeep) = timed(|| {
        while store.maintain()? {}
        Ok(())
    })?;
    Ok([executing, writing, upkeep])
}

fn head(store: &Store) -> anyhow::Result<Version> {
    store.head().context("the store has no head")
}

fn keys(changes: &[Leaf]) -> Vec<Key> {
    changes.iter().map(|leaf| leaf.key).collect()
}

/// The store maps no files, so this is the heap's peak plus a few MB of code and stack.
fn peak_resident_bytes() -> anyhow::Result<f64> {
    let peak_kb = Process::myself()?.status()?.vmhwm;
    Ok(peak_kb.context("the kernel gives no peak of memory")? as f64 * 1024.0)
}
