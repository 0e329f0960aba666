//! Benchmarks of one part at a time, without a network.

mod state;

/// What to measure.
#[derive(clap::Subcommand)]
pub enum Bench {
    /// The trie and the store under a stream of blocks. Pin it to one core with `taskset`.
    State(state::Options),
    /// The process that `state` starts as its joiner.
    #[command(hide = true)]
    Joiner(state::joiner::Options),
}

impl Bench {
    /// Runs the benchmark and prints its figures.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::State(options) => state::run(&options),
            Self::Joiner(options) => state::joiner::run(&options),
        }
    }
}
