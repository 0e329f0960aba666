//! Benchmarks of one part at a time, without a network.

/// What to measure.
#[derive(clap::Subcommand)]
pub enum Bench {}

impl Bench {
    /// Runs the benchmark and prints its figures.
    pub fn run(self) -> anyhow::Result<()> {
        match self {}
    }
}
