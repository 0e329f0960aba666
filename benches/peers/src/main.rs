//! Kestrel's state layer beside `nomt` and commonware's QMDB, on one workload.
//!
//! This process measures nothing itself. It starts itself again for each [`Role`], pinned to that
//! role's cores and behind that role's link.

mod commit;
mod copy;
mod memory;
mod qmdb;

// The lab's own files, so that both measure alike. As a dependency it would bring the whole node.
#[path = "../../../crates/lab/src/local/child.rs"]
mod child;
#[allow(dead_code, unused_imports)]
#[path = "../../../crates/lab/src"]
mod lab {
    pub mod links;
    pub mod scenario;
}
#[path = "../../../crates/lab/src/bench/state/meter.rs"]
mod meter;
#[path = "../../../crates/lab/src/bench/state/workload.rs"]
mod workload;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use clap::{Parser, Subcommand, ValueEnum};
use serde::{Deserialize, Serialize};

use self::child::Confine;
use self::lab::{links, scenario};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Prints a line of JSON for each measurement.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: Options,
    #[command(subcommand)]
    child: Option<Child>,
}

#[derive(Subcommand)]
enum Child {
    #[command(hide = true)]
    Confine(Confine),
    #[command(hide = true)]
    Play { role: String },
}

#[derive(Clone, clap::Args, Serialize, Deserialize)]
struct Options {
    /// What to compare.
    #[arg(long, value_delimiter = ',', default_value = "copy,commit")]
    parts: Vec<Part>,
    /// The stores to compare, which take turns. nomt has no part in `copy`.
    #[arg(long, value_delimiter = ',', default_value = "kestrel,nomt,qmdb")]
    stores: Vec<Store>,
    /// Keys in the first state.
    #[arg(long, default_value_t = 20_000_000)]
    accounts: u32,
    /// Keys picked for each block.
    #[arg(long, default_value_t = 6000)]
    keys: usize,
    /// Old versions that each can go back to.
    #[arg(long, default_value_t = 120)]
    retain: u32,
    /// Blocks before anything is measured. With the defaults, pruning is in full swing after 170.
    #[arg(long, default_value_t = 170)]
    aging: u32,
    /// Decides the blocks. Each further round of copies adds one.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The cores of the process that commits or copies.
    #[arg(long, value_delimiter = ',', default_value = "0")]
    cores: Vec<usize>,
    /// Where to put the stores, which are removed afterwards.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    #[command(flatten)]
    qmdb: qmdb::Caches,
    #[command(flatten, next_help_heading = "Commit")]
    commit: commit::Options,
    #[command(flatten, next_help_heading = "Copy")]
    copy: copy::Options,
}

#[derive(Clone, Copy, PartialEq, ValueEnum, Serialize, Deserialize)]
enum Part {
    /// A full copy of a moving state, beside QMDB.
    Copy,
    /// Commits, witnesses and reopening, beside nomt and QMDB.
    Commit,
}

#[derive(Clone, Copy, PartialEq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Store {
    Kestrel,
    Nomt,
    Qmdb,
}

/// What a child process does.
#[derive(Serialize, Deserialize)]
enum Role {
    Commit(Store, commit::Phase),
    Serve(Store),
    Join(Store),
}

impl Role {
    fn command(self, options: &Options, dir: &Path, network: Option<PathBuf>) -> Result<Command> {
        let cores = match self {
            Self::Serve(_) => &options.copy.server_cores,
            Self::Commit(..) | Self::Join(_) => &options.cores,
        };
        let mut command = Confine::command("/proc/self/exe".as_ref(), cores, network);
        command.args(["play", &serde_json::to_string(&(self, options, dir))?]);
        Ok(command)
    }
}

fn main() -> Result<()> {
    let Arguments { options, child } = Arguments::parse();
    match child {
        None => compare(&options),
        Some(Child::Confine(confine)) => confine.run(),
        Some(Child::Play { role }) => {
            let (role, options, dir): (Role, Options, PathBuf) = serde_json::from_str(&role)?;
            match role {
                Role::Commit(store, phase) => commit::play(store, phase, &options, &dir),
                Role::Serve(store) => copy::serve(store, &options, &dir),
                Role::Join(store) => copy::join(store, &options, &dir),
            }
        }
    }
}

fn compare(options: &Options) -> Result<()> {
    if options.parts.contains(&Part::Copy) {
        copy::run(options)?;
    }
    if options.parts.contains(&Part::Commit) {
        commit::run(options)?;
    }
    Ok(())
}

/// Those to which this process is pinned.
fn cores() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

fn round(figure: f64) -> f64 {
    (figure * 1e3).round() / 1e3
}
