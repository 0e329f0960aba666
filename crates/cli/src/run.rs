//! `kestrel run`: the node itself, until SIGTERM or Ctrl-C.

use std::{
    env,
    io::{self, IsTerminal},
    os::{fd::RawFd, unix::process::CommandExt},
    panic,
    path::PathBuf,
    process::Command,
    sync::atomic::{AtomicBool, Ordering},
};

use anyhow::Result;
use kestrel_node::home::Home;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::{EnvFilter, fmt::writer::MakeWriterExt};

use crate::signals;

/// Quiet when all is well. `RUST_LOG` overrides it.
const LOG_FILTER: &str = "error,kestrel=info";

/// The engine's actors stop in no order, and each reports the loss of another as an error.
static STOPPING: AtomicBool = AtomicBool::new(false);

#[derive(clap::Args)]
pub struct Args {
    /// The node's folder, from `kestrel init` or `kestrel testnet`
    #[arg(long, env = "KESTREL_HOME", value_name = "DIR")]
    home: PathBuf,
    /// Whether to fetch all missing state in the background [default: as the config says]
    #[arg(long)]
    fill: Option<Switch>,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
    /// Attack the other nodes in these ways
    #[cfg(feature = "adversary")]
    #[arg(long, value_name = "MODE,...", value_delimiter = ',')]
    misbehave: Vec<kestrel_node::Misbehave>,
    /// The share of chances to misbehave that it takes, from 0 to 1
    #[cfg(feature = "adversary")]
    #[arg(long, value_name = "X", default_value_t = 1.0, value_parser = parse_share)]
    misbehave_share: f64,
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
        allow_many_sockets();
        keep_freed_memory();
        let runtime = tokio::runtime::Runtime::new()?;
        let result = runtime.block_on(self.serve());
        // The node has saved what it must. A name lookup that hangs must not hold up the exit.
        runtime.shutdown_background();
        result
    }

    async fn serve(self) -> Result<()> {
        let stop = signals::stop_request()?;
        let stop = async {
            stop.await;
            STOPPING.store(true, Ordering::Relaxed);
        };
        let mut home = Home::open(&self.home)?;
        if let Some(fill) = self.fill {
            home.config.state.fill = fill == Switch::On;
        }
        start_logging(self.log_json);
        restart_on_damage(home.consensus_dir());
        let options = kestrel_node::Options {
            #[cfg(feature = "adversary")]
            misbehave: self.misbehave,
            #[cfg(feature = "adversary")]
            misbehave_share: self.misbehave_share,
            #[cfg(feature = "baselines")]
            baseline: self.baseline,
        };
        Ok(kestrel_node::run(home, options, stop).await?)
    }
}

/// The usual soft limit of 1,024 files is less than the API alone may have open.
///
/// Linux also doubles a process's table of files as it fills, and once there are threads, each
/// doubling holds up whoever opens one for tens of milliseconds. So it is grown here, before any.
fn allow_many_sockets() {
    const EXPECTED_FILES: u64 = 8192;
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let last = limit.maximum.unwrap_or(u64::MAX).min(EXPECTED_FILES) as RawFd - 1;
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), last);
}

/// Each block needs the same megabytes as the last. Were they given back to the system meanwhile,
/// it would have to clear and map them again, on the way to a vote.
fn keep_freed_memory() {
    const MILLISECONDS: std::ffi::c_long = 10_000;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, MILLISECONDS);
}

/// The consensus engine panics on a corrupt file, which ends the process. Replace the process
/// instead, with one that sets those files aside. Only once, so that a bad disk cannot make a loop.
fn restart_on_damage(consensus: PathBuf) {
    const RESTARTED: &str = "KESTREL_RESTARTED";
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        print(panic);
        if kestrel_consensus::is_damage(panic)
            && kestrel_consensus::report_damage(&consensus).is_ok()
            && env::var_os(RESTARTED).is_none()
            && let Ok(program) = env::current_exe()
        {
            let _ = Command::new(program).args(env::args_os().skip(1)).env(RESTARTED, "1").exec();
        }
    }));
}

fn start_logging(json: bool) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new(LOG_FILTER));
    let writer = io::stderr.with_filter(|event| {
        !(STOPPING.load(Ordering::Relaxed) && event.target().starts_with("commonware"))
    });
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    if json { logs.json().init() } else { logs.with_ansi(io::stderr().is_terminal()).init() }
}

#[cfg(feature = "adversary")]
fn parse_share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|share| (0.0..=1.0).contains(share));
    share.ok_or("expected a number from 0 to 1")
}
