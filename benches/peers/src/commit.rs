//! The workload of `kestrel-lab bench state` on Kestrel's store, on `nomt` and on QMDB.
//!
//! One store at a time has the cores, the memory and the disk. A first process loads it, ages it and
//! measures blocks. A second opens it again with nothing cached, and must find the same root.

mod kestrel;
mod measure;
mod nomt;
mod qmdb;

use std::fs::{self, File};
use std::path::Path;

use ::nomt::hasher::{Blake3Hasher, Sha2Hasher};
use anyhow::{Result, ensure};
use kestrel_trie::Leaf;
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::child::Scratch;
use crate::meter::Cost;
use crate::workload::Workload;
use crate::{Role, Store, memory};

#[derive(Clone, clap::Args, Serialize, Deserialize)]
#[group(skip)]
pub struct Options {
    /// Blocks measured.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    blocks: u32,
    /// Memory for a store and for the operating system's cache together, in MiB. All the rest of
    /// the machine's is taken away, so run nothing else on it.
    #[arg(long)]
    cap_mb: Option<u64>,
    /// Kestrel's aging goes on until its state has been merged so many times over.
    #[arg(long, default_value_t = 2.0)]
    turns: f64,
    /// End any store's aging after so many seconds.
    #[arg(long)]
    aging_limit_s: Option<u64>,
    /// Run QMDB on tokio, where threads do its reads, and not on its own runtime for io_uring.
    #[arg(long)]
    qmdb_tokio: bool,
    #[command(flatten)]
    nomt: nomt::Settings,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Phase {
    Blocks,
    Reopen,
}

trait Contender: Sized {
    /// Where its files are.
    type Place: ?Sized;

    /// Makes a store that holds the workload's first state.
    async fn load(
        place: &Self::Place,
        options: &crate::Options,
        workload: &Workload,
    ) -> Result<Self>;
    async fn open(place: &Self::Place, options: &crate::Options) -> Result<Self>;
    fn root(&self) -> Result<[u8; 32]>;
    async fn commit(&mut self, changes: &[Leaf]) -> Result<Commit>;
    /// Commits nothing. Fails unless the witness gives the root that the store computes.
    fn witness(&self, changes: &[Leaf]) -> Result<Option<Witness>>;

    /// Whether it needs no more aging than any store gets.
    fn is_steady(&self, _options: &Options) -> bool {
        true
    }

    /// Figures that only this store has.
    fn notes(&self) -> Value {
        json!({})
    }

    /// Whatever makes the next opening quick.
    async fn close(self) -> Result<()> {
        Ok(())
    }
}

struct Commit {
    /// Read the old values and compute the new root. A vote waits for this.
    to_root: Cost,
    /// Write it all, sync it, and do any upkeep that is due.
    save: Cost,
}

struct Witness {
    /// The proof for a receiver that holds nothing, with the old values.
    bytes: usize,
    /// The same with nothing in it that a good encoding would leave out.
    packed_bytes: usize,
    /// Verify that proof and compute the new root.
    stateless: Cost,
}

pub fn run(options: &crate::Options) -> Result<()> {
    let _taken = options.commit.cap_mb.map(|mb| memory::leave_only(mb << 20)).transpose()?;
    for &store in &options.stores {
        let folder = Scratch::new(&options.dir)?;
        for phase in [Phase::Blocks, Phase::Reopen] {
            evict(&folder.path)?;
            let status =
                Role::Commit(store, phase).command(options, &folder.path, None)?.status()?;
            ensure!(status.success(), "{} failed with {status}", json!(store));
        }
    }
    Ok(())
}

pub fn play(store: Store, phase: Phase, options: &crate::Options, dir: &Path) -> Result<()> {
    memory::volunteer()?;
    let (job, path) = (measure::Job { store, phase, options, dir }, &dir.join("store"));
    // Only QMDB ever awaits anything, and it brings its own runtime.
    let plain = tokio::runtime::Builder::new_current_thread().build()?;
    match store {
        Store::Kestrel => plain.block_on(job.run::<kestrel::Kestrel>(path)),
        Store::Nomt if options.commit.nomt.blake3 => {
            plain.block_on(job.run::<nomt::Nomt<Blake3Hasher>>(path))
        }
        Store::Nomt => plain.block_on(job.run::<nomt::Nomt<Sha2Hasher>>(path)),
        Store::Qmdb => qmdb::run(&job, path),
    }
}

/// Drops all under `path` from the operating system's cache.
fn evict(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| evict(&entry?.path()));
    }
    let file = File::open(path)?;
    file.sync_all()?;
    Ok(fadvise(file, 0, None, Advice::DontNeed)?)
}
