//! `kestrel db`: looks inside the state store of a node that is stopped.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kestrel_node::home::Home;
use kestrel_store::{Store, Version};

/// More would bury the verdict.
const LISTED: usize = 20;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show what the store holds, and its size
    Stats(Args),
    /// Read and hash all of the store. Fails if its newest version is damaged
    Verify(Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// The node's home. The node must be stopped
    #[arg(long, env = "KESTREL_HOME", value_name = "DIR")]
    home: PathBuf,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let (Self::Stats(args) | Self::Verify(args)) = &self;
        let home = Home::open(&args.home)?;
        let store = open(&home)?;
        let Some(head) = store.head() else {
            say!("the store is empty: the node has not followed the chain yet");
            return Ok(());
        };
        say!("chain     {}", home.genesis.chain_id());
        say!("height    {}", head.height());
        say!("root      {}", head.root());
        match self {
            Self::Stats(_) => stats(&store, &head),
            Self::Verify(_) => verify(&store),
        }
    }
}

fn open(home: &Home) -> Result<Store> {
    Store::open(home.state_dir(), home.config.state.store())
        .with_context(|| format!("cannot open {}", home.state_dir().display()))
}

fn stats(store: &Store, head: &Version) -> Result<()> {
    let oldest = store.heights().map_or(head.height(), |kept| *kept.start());
    say!("versions  {} (from height {oldest})", head.height() - oldest + 1);
    if store.is_complete() {
        say!("state     complete");
    } else {
        say!("state     partial, about {:.1}% held", (store.progress() * 100.0).min(99.9));
    }
    let stats = store.stats();
    let [disk, newest] = [stats.disk_bytes, stats.head_bytes].map(|bytes| bytes as f64 / 1e6);
    say!("disk      {disk:.1} MB, of which the newest version is {newest:.1} MB");
    Ok(())
}

fn verify(store: &Store) -> Result<()> {
    // Opening it has already found a run that cannot be read at all.
    let (was_suspect, report) = (store.is_suspect(), store.check()?);
    // What was found damaged then counts as missing, and the next start fetches it again.
    while store.maintain()? {}
    store.flush()?;
    say!("cells     {}", report.cells);
    say!("accounts  {}", report.leaves);
    say!("holes     {}", report.holes);
    for cell in report.damaged.iter().take(LISTED) {
        say!("damaged   {} at {}", cell.hash, cell.position);
    }
    for file in report.damaged_files.iter().take(LISTED) {
        say!("damaged   {file}");
    }
    ensure!(
        report.is_sound() && !was_suspect,
        "{} cells and {} files are damaged: check the disk, and start the node to fetch what is \
         lost from peers",
        report.damaged_cells,
        report.damaged_files.len()
    );
    say!("sound");
    Ok(())
}
