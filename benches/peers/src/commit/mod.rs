//! The workload of `kestrel-lab bench state` on Kestrel's store and on `nomt`.
//!
//! Each block goes to every contender in turn, so all meet the same keys and the same noise.

mod kestrel;
mod nomt;

use std::path::Path;

use ::nomt::hasher::{Blake3Hasher, Sha2Hasher};
use kestrel_trie::Leaf;
use serde_json::json;

use crate::meter::{Cost, Series, disk_bytes, timed};
use crate::workload::Workload;
use crate::{Options, round};

trait Contender {
    /// Takes leaves in key order.
    fn load(&mut self, leaves: &mut dyn Iterator<Item = Leaf>) -> anyhow::Result<()>;
    /// Fails unless the stateless root is the store's.
    fn block(&mut self, changes: &[Leaf]) -> anyhow::Result<Block>;
}

struct Block {
    /// Read the old values with their proof, compute the root, write it all and sync it.
    commit: Cost,
    /// The proof for a receiver that holds nothing, with the old values.
    witness_bytes: usize,
    /// The same with nothing in it that a good encoding would leave out.
    packed_bytes: usize,
    /// Verify that proof and compute the new root.
    stateless: Cost,
}

pub fn run(options: &Options, dir: &Path) -> anyhow::Result<()> {
    let rival = if options.blake3 { "nomt-blake3" } else { "nomt-sha256" };
    let (ours, theirs) = (dir.join("kestrel"), dir.join(rival));
    let mut contenders: [(&Path, Box<dyn Contender>); 2] = [
        (&ours, Box::new(kestrel::Kestrel::open(&ours, options)?)),
        (
            &theirs,
            match options.blake3 {
                true => Box::new(nomt::Nomt::<Blake3Hasher>::open(&theirs, options)?),
                false => Box::new(nomt::Nomt::<Sha2Hasher>::open(&theirs, options)?),
            },
        ),
    ];

    let mut workload = Workload::new(options.accounts, options.keys, options.seed, 1);
    let mut runs = Vec::new();
    for (_, contender) in &mut contenders {
        let mut genesis = workload.genesis();
        runs.push((timed(|| contender.load(&mut genesis))?.1, Vec::new()));
    }
    for _ in 0..options.aging + options.blocks {
        let changes = workload.block();
        for ((_, contender), (_, blocks)) in contenders.iter_mut().zip(&mut runs) {
            blocks.push(contender.block(&changes)?);
        }
    }

    for ((path, _), (load, blocks)) in contenders.iter().zip(&runs) {
        let measured = &blocks[options.aging as usize..];
        let series = |figure: fn(&Block) -> f64| Series(measured.iter().map(figure).collect());
        let figures = json!({
            "part": "commit",
            "store": path.file_name().map(|name| name.to_string_lossy()),
            "witness_mb": round(series(|block| block.witness_bytes as f64 / 1e6).mean()),
            "packed_witness_mb": round(series(|block| block.packed_bytes as f64 / 1e6).mean()),
            "stateless_ms": round(series(|block| block.stateless.cpu).mean()),
            "commit_cpu_ms": round(series(|block| block.commit.cpu).mean()),
            "synced_commit_p50_ms": round(series(|block| block.commit.wall).percentile(50)),
            "synced_commit_p99_ms": round(series(|block| block.commit.wall).percentile(99)),
            "load_accounts_per_s": (f64::from(options.accounts) / load.wall * 1e3).round(),
            "disk_gb": round(disk_bytes(path) as f64 / 1e9),
        });
        println!("{figures}");
    }
    Ok(())
}
