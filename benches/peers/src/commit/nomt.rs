//! nomt, with a worker for each core, its upper pages pinned in memory, and its reads overlapped.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use clap::ArgAction;
use kestrel_trie::Leaf;
use nomt::proof::{
    MultiPathProof, MultiProof, PathProofTerminal, verify_multi_proof, verify_multi_proof_update,
};
use nomt::{FinishedSession, HashAlgorithm, KeyReadWrite, SessionParams, WitnessMode};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Commit, Contender, Witness};
use crate::meter::timed;
use crate::workload::Workload;
use crate::{Options, cores};

const LOAD_BATCH: usize = 500_000;

#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub struct Settings {
    /// Give nomt its default hash, BLAKE3, in place of the SHA-256 that Kestrel uses.
    #[arg(long)]
    pub blake3: bool,
    /// nomt's cache of values, in MiB. It reads past the operating system's cache.
    #[arg(long, default_value_t = 1024)]
    nomt_leaf_cache_mb: usize,
    /// Levels of its pages that stay in memory. Three take 1 GiB, and hold nearly all of a trie of
    /// up to 200 million keys.
    #[arg(long, default_value_t = 3)]
    nomt_pinned_levels: usize,
    /// Threads that read its old values, since each read blocks.
    #[arg(long, default_value_t = 32)]
    nomt_readers: usize,
    /// Let it fetch a key's pages while values are still being read.
    #[arg(long, default_value_t = true, action = ArgAction::Set)]
    nomt_warm_up: bool,
}

pub struct Nomt<H> {
    db: nomt::Nomt<H>,
    readers: rayon::ThreadPool,
}

impl<H: HashAlgorithm + Send + Sync> Nomt<H> {
    /// Returns the bytes of the old values too.
    fn execute(&self, changes: &[Leaf], mode: WitnessMode) -> Result<(FinishedSession, usize)> {
        let session = self.db.begin_session(SessionParams::default().witness_mode(mode));
        let read = |leaf: &Leaf| {
            let old = session.read(leaf.key.0)?;
            session.warm_up(leaf.key.0);
            Ok(old)
        };
        let old: Vec<_> =
            self.readers.install(|| changes.par_iter().map(read).collect::<Result<_>>())?;
        let value_bytes = old.iter().flatten().map(Vec::len).sum();
        let access =
            |(leaf, old): (&Leaf, _)| (leaf.key.0, KeyReadWrite::ReadThenWrite(old, value(leaf)));
        Ok((session.finish(changes.iter().zip(old).map(access).collect())?, value_bytes))
    }
}

impl<H: HashAlgorithm + Send + Sync> Contender for Nomt<H> {
    type Place = Path;

    async fn load(path: &Path, options: &Options, workload: &Workload) -> Result<Self> {
        let db = nomt::Nomt::<H>::open(config(path, options))?;
        // Each of its workers has a range of keys, so every batch takes from as many ranges.
        let (workers, share) = (cores().get(), (options.accounts as usize).div_ceil(cores().get()));
        let range = |worker| workload.genesis().skip(worker * share).take(share);
        let mut ranges: Vec<_> = (0..workers).map(range).collect();
        loop {
            let leaves = ranges.iter_mut().flat_map(|range| range.take(LOAD_BATCH / workers));
            // Saying that there was no value spares it looking for one.
            let write = |leaf: Leaf| (leaf.key.0, KeyReadWrite::ReadThenWrite(None, value(&leaf)));
            let batch: Vec<_> = leaves.map(write).collect();
            if batch.is_empty() {
                drop(db);
                return Self::open(path, options).await;
            }
            db.begin_session(SessionParams::default()).finish(batch)?.commit(&db)?;
        }
    }

    async fn open(path: &Path, options: &Options) -> Result<Self> {
        let (settings, mut config) = (&options.commit.nomt, config(path, options));
        config.leaf_cache_size(settings.nomt_leaf_cache_mb);
        config.prepopulate_page_cache(true);
        config.warm_up(settings.nomt_warm_up);
        // Its nearest thing to a window: it can go back, though not read, so many versions.
        config.rollback(options.retain > 0);
        config.max_rollback_log_len(options.retain);
        let readers = rayon::ThreadPoolBuilder::new().num_threads(settings.nomt_readers).build()?;
        Ok(Self { db: nomt::Nomt::open(config)?, readers })
    }

    fn root(&self) -> Result<[u8; 32]> {
        Ok(self.db.root().into_inner())
    }

    async fn commit(&mut self, changes: &[Leaf]) -> Result<Commit> {
        let ((finished, _), to_root) = timed(|| self.execute(changes, WitnessMode::disabled()))?;
        let ((), save) = timed(|| finished.commit(&self.db))?;
        Ok(Commit { to_root, save })
    }

    fn witness(&self, changes: &[Leaf]) -> Result<Option<Witness>> {
        let parent = self.root()?;
        let (mut finished, value_bytes) = self.execute(changes, WitnessMode::read_write())?;
        let mut paths = finished.take_witness().context("it made no witness")?.path_proofs;
        paths.sort_by(|a, b| a.path.path().cmp(b.path.path()));
        let proof = MultiProof::from_path_proofs(paths.into_iter().map(|p| p.inner).collect());
        let (root, stateless) = timed(|| {
            let verified = verify_multi_proof::<H>(&proof, parent).map_err(|e| anyhow!("{e:?}"))?;
            let write = |leaf: &Leaf| (leaf.key.0, Some(H::hash_value(leaf.value.as_bytes())));
            verify_multi_proof_update::<H>(&verified, changes.iter().map(write).collect())
                .map_err(|e| anyhow!("{e:?}"))
        })?;
        let own = finished.root().into_inner();
        ensure!(root == own, "the stateless root differs from the store's");
        Ok(Some(Witness {
            bytes: held_bytes(&proof) + value_bytes,
            packed_bytes: packed_bytes(&proof) + value_bytes,
            stateless,
        }))
    }

    fn notes(&self) -> Value {
        let table = self.db.hash_table_utilization();
        json!({ "pages": table.occupied, "buckets": table.capacity })
    }
}

/// What loading and running have in common.
fn config(path: &Path, options: &Options) -> nomt::Options {
    let mut config = nomt::Options::new();
    config.path(path);
    config.commit_concurrency(cores().get());
    config.io_workers(cores().get().min(3));
    config.page_cache_upper_levels(options.commit.nomt.nomt_pinned_levels);
    // Its table takes its whole size on the disk at once, and is slow if it is nearly full.
    config.hashtable_buckets(((1.5 * pages(options.accounts)) as u32).max(64_000));
    config
}

/// The pages that it stores for so many random keys. A page has 64 children, and is stored if at
/// least 20 keys lie under it, which for each is a Poisson event.
fn pages(keys: u32) -> f64 {
    let stored = |pages: f64| {
        let mean = f64::from(keys) / pages;
        let exactly = |count| (1..=count).fold((-mean).exp(), |p, n| p * mean / f64::from(n));
        pages * (1.0 - (0..20).map(exactly).sum::<f64>())
    };
    (0..6).map(|level| stored(64f64.powi(level))).sum()
}

fn value(leaf: &Leaf) -> Option<Vec<u8>> {
    Some(leaf.value.as_bytes().to_vec())
}

/// What its multiproof holds: every sibling, and for a leaf its key and its value's hash.
fn held_bytes(proof: &MultiProof) -> usize {
    let is_leaf = |path: &&MultiPathProof| matches!(path.terminal, PathProofTerminal::Leaf(_));
    32 * proof.siblings.len() + 64 * proof.paths.iter().filter(is_leaf).count()
}

/// nomt has no compact encoding, so this credits it with one: a bit for each sibling and the
/// hash of each that is not empty; for each path a depth; and for a leaf its key and a length, the
/// value standing in for its hash. The values of leaves that only prove an absence come free.
fn packed_bytes(proof: &MultiProof) -> usize {
    let hashes = proof.siblings.iter().filter(|hash| **hash != nomt::trie::TERMINATOR).count();
    let ends = proof.paths.iter().map(|path| match path.terminal {
        PathProofTerminal::Leaf(_) => 1 + 32 + 1,
        PathProofTerminal::Terminator(_) => 1 + path.depth.div_ceil(8),
    });
    proof.siblings.len().div_ceil(8) + 32 * hashes + ends.sum::<usize>()
}
