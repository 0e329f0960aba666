//! `kestrel run`: the node itself, until SIGTERM or Ctrl-C.

mod logging;
mod panics;
pub mod process;

use std::path::PathBuf;

use anyhow::Result;
use kestrel_node::home::Home;

use crate::signals;

#[derive(clap::Args)]
pub struct Args {
    /// The node's folder, from `kestrel init` or `kestrel testnet`
    #[arg(long, env = "KESTREL_HOME", value_name = "DIR")]
    home: PathBuf,
    /// Whether to fetch all missing state in the background [default: as the config says]
    #[arg(long)]
    fill: Option<Switch>,
    /// Believe the genesis, the checkpoint or the data although the trusting period has run out
    #[arg(long)]
    accept_expired: bool,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
    #[cfg(feature = "adversary")]
    #[command(flatten)]
    adversary: kestrel_node::Adversary,
    /// Join in a simpler way, for comparison
    #[cfg(feature = "baselines")]
    #[arg(long)]
    baseline: Option<kestrel_node::Baseline>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Switch {
    On,
    Off,
}

impl Args {
    pub fn run(self) -> Result<()> {
        process::keep_freed_memory();
        let runtime = kestrel_work::runtime().build()?;
        let result = runtime.block_on(self.serve());
        // The node has saved what it must. A name lookup that hangs must not hold up the exit.
        runtime.shutdown_background();
        result
    }

    async fn serve(self) -> Result<()> {
        let stop = signals::stop_request()?;
        let stop = async {
            stop.await;
            logging::mute_engine();
        };
        let mut home = Home::open(&self.home)?;
        if let Some(fill) = self.fill {
            home.config.state.fill = fill == Switch::On;
        }
        logging::start(self.log_json);
        panics::install_hook(&home);
        let options = kestrel_node::Options {
            accepts_expired: self.accept_expired,
            #[cfg(feature = "adversary")]
            adversary: self.adversary,
            #[cfg(feature = "baselines")]
            baseline: self.baseline,
        };
        Ok(kestrel_node::run(home, options, stop).await?)
    }
}
