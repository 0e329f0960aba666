//! Load, scenarios and benchmarks.

mod bench;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Load, scenarios and benchmarks for Kestrel.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Measure one part by itself.
    #[command(subcommand)]
    Bench(bench::Bench),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Bench(bench) => bench.run(),
    }
}
