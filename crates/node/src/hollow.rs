//! A *hollow* validator, of which `kestrel-lab model` runs hundreds. Never for a real chain.
//!
//! Its consensus, mempool, chain, API and connections are real. In place of the rest:
//!
//! | Module | Stands in for |
//! |---|---|
//! | [`kestrel_ledger::hollow`] | signatures, accounts and hashing |
//! | `syncer` | loading the paths of a block, and storing it |
//! | `blocks` | a copy of each block on each node's disk |
//!
//! A build with the feature is as any other unless [`VARIABLE`] is set.

mod blocks;
mod syncer;

use std::{env, io, path::PathBuf, sync::OnceLock};

use kestrel_chain::{Chain, Config, Folders, OpenError};
pub use kestrel_ledger::hollow::Costs;
use kestrel_ledger::{Block, Genesis};
use kestrel_mempool::Mempool;
use kestrel_net::Network;
use serde::{Deserialize, Serialize};

pub(crate) use self::syncer::Syncer;

/// The environment's variable that holds the [`Settings`], as JSON.
pub const VARIABLE: &str = "KESTREL_HOLLOW";

/// What the lab tells a hollow node.
#[derive(Serialize, Deserialize)]
pub struct Settings {
    /// Of the work that is not done.
    pub costs: Costs,
    /// Whether paths are really read, fetched from peers, verified and stored.
    pub has_real_paths: bool,
    /// The folder in which all nodes keep one copy of each block.
    pub blocks: PathBuf,
}

static SETTINGS: OnceLock<Settings> = OnceLock::new();

/// Makes this process hollow if its environment says so, and returns whether it does.
pub fn begin() -> io::Result<bool> {
    let Ok(text) = env::var(VARIABLE) else { return Ok(false) };
    let settings: Settings = serde_json::from_str(&text)?;
    kestrel_ledger::hollow::begin(settings.costs)?;
    Ok(SETTINGS.set(settings).is_ok())
}

/// [`Chain::open`], on shared blocks if the node is hollow.
pub(crate) fn open_chain(config: Config, network: Network) -> Result<Chain, OpenError> {
    let Some(settings) = SETTINGS.get() else { return Chain::open(config, network) };
    let dir = config.dir.clone();
    let mut folders = Folders::at(&dir).map_err(|source| OpenError::Disk { dir, source })?;
    for disk in [&mut folders.archive, &mut folders.voted] {
        *disk = blocks::shared(disk.clone(), settings.blocks.clone());
    }
    Chain::open_on(config, network, folders)
}

/// A model's set never grows, so its nodes can do with shorter queues.
pub(crate) fn fit(config: &mut kestrel_consensus::Config, genesis: &Genesis) {
    if SETTINGS.get().is_some() {
        config.most_validators = genesis.validators().len();
    }
}

/// To be called before `block` is the head.
pub(crate) fn on_final(block: &Block, syncer: &Syncer, mempool: &Mempool) {
    let Some(hollow) = kestrel_ledger::hollow::get() else { return };
    hollow.spend(block.payments().map(|(_, it)| (it.from.0, it.nonce)));
    syncer.store(block);
    tracing::debug!(target: "hollow", forwarded = mempool.forwarding().transfers);
}
