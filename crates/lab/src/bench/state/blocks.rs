//! What a block costs a full node whose store is in a steady state.

use std::{path::Path, thread};

use anyhow::{Context, ensure};
use kestrel_store::{Reads, Store, Version};
use kestrel_trie::{Fragment, Key, Leaf, MAX_NODES, NodeId, Paths, PathsVerifier};
use procfs::process::Process;
use rustix::time::{ClockId, clock_gettime};

use super::{
    Figures, Options, confine, evict,
    meter::{Cost, Series, disk_bytes, timed},
    workload::Workload,
};

pub fn age_and_measure(
    options: &Options,
    store: &Store,
    path: &Path,
    workload: &mut Workload,
) -> anyhow::Result<Figures> {
    let (mut aging, mut peak_disk, mut worst_ratio) = (0, 0, 0f64);
    let turns = || store.stats().merged_bytes as f64 / store.stats().head_bytes as f64;
    let usual = if options.real_size && options.slice == 1 { 1.0 } else { 2.0 };
    while aging <= options.retain || turns() < options.turns.unwrap_or(usual) {
        commit(store, &workload.block(), None)?;
        upkeep(store)?;
        peak_disk = peak_disk.max(store.stats().disk_bytes);
        aging += 1;
    }
    options.cores.map(confine).transpose()?;

    let (before, written_before) = (store.stats(), written_bytes()?);
    let [mut witness, mut stateless, mut cpu, mut upkeep_cpu, mut latency, mut with_upkeep] =
        std::array::from_fn(|_| Series::default());
    let [mut to_root, mut write, mut bare, mut reads] = std::array::from_fn(|_| Series::default());
    let chill = || if options.cold { evict(path) } else { Ok(()) };
    for number in 0..options.blocks {
        let (parent, changes) = (head(store)?, workload.block());
        let keys = keys(&changes);
        // A cache below the operating system favours whichever goes second, so they take turns.
        let mut time_bare_reads = || -> anyhow::Result<()> {
            chill()?;
            bare.0.push(parent.time_bare_reads(&keys)?.as_secs_f64() * 1e3);
            Ok(())
        };
        if number % 2 == 0 {
            time_bare_reads()?;
        }
        chill()?;
        let reads_before = store.stats().reads;
        // The upkeep that the last block made due runs beside this one, as in a node.
        let ((costs, upkeep), both) = timed(|| {
            thread::scope(|scope| {
                let upkeep = scope.spawn(|| upkeep(store));
                Ok((commit(store, &changes, None)?, upkeep.join().expect("it does not panic")?))
            })
        })?;
        let [executing, writing] = costs;
        reads.0.push((store.stats().reads - reads_before) as f64);
        if number % 2 == 1 {
            time_bare_reads()?;
        }
        cpu.0.push(both.cpu);
        upkeep_cpu.0.push(upkeep);
        to_root.0.push(executing.wall);
        write.0.push(writing.wall);
        latency.0.push(executing.wall + writing.wall);
        with_upkeep.0.push(both.wall);
        let disk = disk_bytes(path);
        peak_disk = peak_disk.max(disk);
        worst_ratio = worst_ratio.max(disk as f64 / store.stats().head_bytes as f64);

        let bytes = parent.prove(&keys)?.encode();
        let (root, cost) = timed(|| {
            let mut verifier = PathsVerifier::default();
            verifier.read(&mut &bytes[..], NodeId::root(parent.root()), MAX_NODES)?;
            let witness = Paths::gather(parent.root(), &keys, &[verifier.finish()?]).0;
            Ok(witness.update(&changes)?.after().hash())
        })?;
        ensure!(root == head(store)?.root(), "the stateless root differs from the store's");
        witness.0.push(bytes.len() as f64 / 1e6);
        stateless.0.push(cost.wall);
    }
    upkeep(store)?;
    let (after, scale) = (store.stats(), f64::from(options.slice));
    let mb_per_block = |bytes: u64| scale * bytes as f64 / f64::from(options.blocks) / 1e6;
    let written = after.written_bytes - before.written_bytes;
    Ok(vec![
        ("blocks", options.blocks.into()),
        ("blocks_before_pruning", aging as f64),
        ("turns", turns()),
        ("witness_mb", witness.mean()),
        ("stateless_ms", stateless.mean()),
        ("commit_cpu_ms", cpu.mean()),
        ("upkeep_cpu_ms", upkeep_cpu.mean()),
        ("to_root_p50_ms", to_root.percentile(50)),
        ("to_root_p99_ms", to_root.percentile(99)),
        ("bare_reads_p50_ms", bare.percentile(50)),
        ("bare_reads_p99_ms", bare.percentile(99)),
        ("to_root_over_bare_reads", to_root.mean() / bare.mean()),
        ("write_p50_ms", write.percentile(50)),
        ("commit_p50_ms", latency.percentile(50)),
        ("commit_p99_ms", latency.percentile(99)),
        ("commit_and_upkeep_p99_ms", with_upkeep.percentile(99)),
        ("written_mb", mb_per_block(written)),
        // The kernel counts whole pages, but nothing for a folder in memory.
        ("written_mb_per_block", mb_per_block(written.max(written_bytes()? - written_before))),
        ("page_reads", reads.mean()),
        ("reads_per_key", scale * reads.mean() / f64::from(options.keys)),
        ("head_gb", scale * after.head_bytes as f64 / 1e9),
        ("log_gb", scale * after.log_bytes as f64 / 1e9),
        ("peak_disk_gb", scale * peak_disk as f64 / 1e9),
        ("disk_over_head", worst_ratio),
    ])
}

/// Returns the costs of what a vote waits for, and of finalizing.
pub fn commit(
    store: &Store,
    changes: &[Leaf],
    witness: Option<&Fragment>,
) -> anyhow::Result<[Cost; 2]> {
    let (next, executing) = timed(|| {
        let parent = head(store)?;
        let mut before = parent.paths(&keys(changes), Reads::All);
        if let Some(witness) = witness {
            before = Paths::gather(parent.root(), &keys(changes), &[before, witness.into()]).0;
        }
        Ok(store.stage(&parent, before.update(changes)?)?)
    })?;
    let ((), writing) = timed(|| Ok(store.finalize(&next)?))?;
    Ok([executing, writing])
}

/// Does all the upkeep that is due, and returns the CPU time that it took, in milliseconds.
pub fn upkeep(store: &Store) -> anyhow::Result<f64> {
    let began = clock_gettime(ClockId::ThreadCPUTime);
    while store.maintain()? {}
    let took = clock_gettime(ClockId::ThreadCPUTime) - began;
    Ok(took.tv_sec as f64 * 1e3 + took.tv_nsec as f64 / 1e6)
}

pub fn head(store: &Store) -> anyhow::Result<Version> {
    store.head().context("the store has no head")
}

pub fn keys(changes: &[Leaf]) -> Vec<Key> {
    changes.iter().map(|leaf| leaf.key).collect()
}

fn written_bytes() -> anyhow::Result<u64> {
    Ok(Process::myself()?.io()?.write_bytes)
}
