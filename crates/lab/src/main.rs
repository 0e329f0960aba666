//! Runs networks of real nodes under load and faults, and judges what they did. `docs/lab.md` is
//! the manual.
//!
//! A run flows one way. [`scenario`] says what to do, and [`run`] plays it, on [`local`] processes
//! joined by emulated [`links`] or on someone else's. Meanwhile [`load`] sends transfers and
//! [`watch`] asks questions. All of them write into the [`record`], and the [`judge`] sees nothing
//! else. [`attack`], [`mod@bench`] and [`sample`] are tools of their own.

mod accounts;
mod attack;
mod bench;
mod judge;
mod lab;
mod links;
mod load;
mod local;
mod open_files;
mod record;
mod run;
mod sample;
mod scenario;
mod watch;

use std::{path::PathBuf, process::ExitCode};

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Load, scenarios and benchmarks for Kestrel.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run a scenario on a network of real nodes. Exits with 0 only if its limits hold.
    Run(Box<run::Args>),
    /// Run a scenario on hollow nodes in slowed time, so that hundreds fit this machine.
    #[cfg(feature = "hollow")]
    Model(Box<run::Args>),
    /// Run every scenario that fits this machine. Exits with 0 only if all of those pass.
    Suite(run::suite::Args),
    /// Print what a run with this seed does to its nodes, for whoever runs them on other machines.
    ///
    /// Each line has four fields between tabs: the seconds from the start, the action, the nodes'
    /// numbers, and the arguments.
    Plan(run::PlanArgs),
    /// Judge the record of an earlier run again.
    Judge {
        /// That run's --out
        folder: PathBuf,
    },
    /// Sample this machine and the node on it until killed, for `table`.
    Sample(sample::Args),
    /// Show where the time of an earlier run's first join went, from its record and its samples.
    Table {
        /// That run's --out
        folder: PathBuf,
    },
    /// Measure one part by itself.
    #[command(subcommand)]
    Bench(bench::Bench),
    /// Attack a validator of a running test network, and say what that did to it.
    Attack(attack::Args),
    #[command(hide = true)]
    Confine(local::Confine),
}

fn main() -> ExitCode {
    let passed = match Command::parse() {
        Command::Run(args) => args.run(),
        #[cfg(feature = "hollow")]
        Command::Model(args) => args.model(),
        Command::Suite(args) => args.run(),
        Command::Plan(args) => args.print().map(|()| true),
        Command::Judge { folder } => run::judge_again(&folder),
        Command::Sample(args) => args.run().map(|()| true),
        Command::Table { folder } => run::tabulate(&folder).map(|()| true),
        Command::Bench(bench) => bench.run().map(|()| true),
        Command::Attack(args) => args.run().map(|()| true),
        Command::Confine(confine) => confine.run().map(|()| true),
    };
    match passed {
        Ok(passed) => u8::from(!passed).into(),
        Err(error) => {
            eprintln!("error: {error:#}");
            2.into()
        }
    }
}
