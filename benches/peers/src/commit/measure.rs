//! What is done to every store alike, and the line of figures that each phase prints.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::time::ClockId;
use serde_json::{Value, json};

use super::{Commit, Contender, Phase, Witness};
use crate::memory::{forget_peak, kernel_figure, peak_bytes};
use crate::meter::{Cost, Series, disk_bytes};
use crate::workload::Workload;
use crate::{Options, Store, cores, round};

/// Witnesses are made after the timed blocks, so that no store pays for one in those.
const WITNESSES: usize = 5;
/// Beside the store's folder: the root that reopening must find.
const ROOT_FILE: &str = "root";

pub struct Job<'a> {
    pub store: Store,
    pub phase: Phase,
    pub options: &'a Options,
    pub dir: &'a Path,
}

impl Job<'_> {
    pub async fn run<C: Contender>(&self, place: &C::Place) -> Result<()> {
        let mut line = match self.phase {
            Phase::Blocks => self.blocks::<C>(place).await?,
            Phase::Reopen => self.reopen::<C>(place).await?,
        };
        line["store"] = json!(self.store);
        line["accounts"] = self.options.accounts.into();
        line["cores"] = cores().get().into();
        line["cap_mb"] = self.options.commit.cap_mb.into();
        println!("{line}");
        Ok(())
    }

    async fn blocks<C: Contender>(&self, place: &C::Place) -> Result<Value> {
        let options @ Options { accounts, keys, seed, commit, .. } = self.options;
        let mut workload = Workload::new(*accounts, *keys, *seed, 1);
        let (mut store, load) = awaited(C::load(place, options, &workload)).await?;
        eprintln!("{} is loaded, after {:.0} s", json!(self.store), load.wall / 1e3);
        let aged = age(&mut store, options, &mut workload).await?;

        forget_peak()?;
        let (before, mut blocks, mut disk) = (traffic()?, Vec::new(), 0);
        for _ in 0..commit.blocks {
            blocks.push(store.commit(&workload.block()).await?);
            disk = disk.max(disk_bytes(self.dir));
        }
        let (after, memory) = (traffic()?, peak_bytes()?);
        let mb_a_block = |bytes: u64| round(bytes as f64 / 1e6 / f64::from(commit.blocks));
        let series = |figure: fn(&Commit) -> f64| Series(blocks.iter().map(figure).collect());
        let to_root = series(|block| block.to_root.wall);
        let synced = series(|block| block.to_root.wall + block.save.wall);

        let witnesses = (0..WITNESSES).map(|_| store.witness(&workload.block()));
        let witnesses: Option<Vec<_>> = witnesses.collect::<Result<_>>()?;
        let mean = |figure: fn(&Witness) -> f64| {
            witnesses.as_ref().map(|all| round(Series(all.iter().map(figure).collect()).mean()))
        };
        let line = json!({
            "part": "commit",
            "load_accounts_per_s": (f64::from(*accounts) / load.wall * 1e3).round(),
            "aging_blocks": aged,
            "to_root_p50_ms": round(to_root.percentile(50)),
            "to_root_p99_ms": round(to_root.percentile(99)),
            "synced_commit_p50_ms": round(synced.percentile(50)),
            "synced_commit_p99_ms": round(synced.percentile(99)),
            "commit_cpu_ms": round(series(|block| block.to_root.cpu + block.save.cpu).mean()),
            "read_mb": mb_a_block(after.0 - before.0),
            "written_mb": mb_a_block(after.1 - before.1),
            "disk_gb": round(disk as f64 / 1e9),
            "memory_gb": round(memory as f64 / 1e9),
            "witness_mb": mean(|witness| witness.bytes as f64 / 1e6),
            "packed_witness_mb": mean(|witness| witness.packed_bytes as f64 / 1e6),
            "stateless_ms": mean(|witness| witness.stateless.cpu),
            "notes": store.notes(),
        });
        fs::write(self.dir.join(ROOT_FILE), store.root()?)?;
        store.close().await?;
        Ok(line)
    }

    async fn reopen<C: Contender>(&self, place: &C::Place) -> Result<Value> {
        let (store, cost) = awaited(C::open(place, self.options)).await?;
        ensure!(fs::read(self.dir.join(ROOT_FILE))? == store.root()?, "it opened at another root");
        Ok(json!({
            "part": "reopen",
            "reopen_s": round(cost.wall / 1e3),
            "read_gb": round(traffic()?.0 as f64 / 1e9),
            "memory_gb": round(peak_bytes()? as f64 / 1e9),
        }))
    }
}

/// [`crate::meter::timed`] for a future.
pub async fn awaited<T>(work: impl Future<Output = Result<T>>) -> Result<(T, Cost)> {
    let cpu = || ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map(Duration::from);
    let (started, cpu_before) = (Instant::now(), cpu()?);
    let (result, ms) = (work.await?, |time: Duration| time.as_secs_f64() * 1e3);
    Ok((result, Cost { wall: ms(started.elapsed()), cpu: ms(cpu()? - cpu_before) }))
}

/// Returns how many blocks that took.
async fn age(
    store: &mut impl Contender,
    options: &Options,
    workload: &mut Workload,
) -> Result<u32> {
    let (started, limit_s) = (Instant::now(), options.commit.aging_limit_s.unwrap_or(u64::MAX));
    let mut blocks = 0;
    while (blocks < options.aging || !store.is_steady(&options.commit))
        && started.elapsed().as_secs() < limit_s
    {
        store.commit(&workload.block()).await?;
        blocks += 1;
    }
    Ok(blocks)
}

/// Bytes that this process has read from a disk and written to one. A folder in memory counts nothing.
fn traffic() -> Result<(u64, u64)> {
    let figure = |name| kernel_figure("/proc/self/io", name);
    Ok((figure("read_bytes")?, figure("write_bytes")?))
}
