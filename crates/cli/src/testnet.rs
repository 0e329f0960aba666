//! `kestrel testnet`: the homes of a whole network, all derived from one seed.
//!
//! Whoever knows the seed knows every key, so such a network is for tests only.

#[cfg(feature = "filler")]
mod filler;
mod layout;

use std::{
    fs, io,
    num::{NonZeroU16, NonZeroU32, NonZeroU64},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use kestrel_ledger::{BLOCK_LIMIT, Epochs, Genesis, Governance, Population};
use kestrel_node::{
    config::State,
    home::{self, Home, HomeError, Secret},
};
use kestrel_trie::Hash;
use rayon::prelude::*;

use self::layout::Layout;
pub use self::layout::{NODES_FILE, Node};
use crate::params::parse_block_limit;
use crate::{
    accounts::Accounts,
    setup::{FeeArgs, TrustingArgs, parse_epochs},
};

const GOVERNORS: u64 = 3;
const THRESHOLD: u8 = 2;
/// How many spenders' keys are written out, for trying `kestrel send`.
const SAMPLE_KEYS: u64 = 2;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("source").required(true).args(["accounts", "accounts_file"])))]
pub struct Args {
    /// Where to write node0, node1, ... and nodes.json
    pub dir: PathBuf,
    /// How many validators, at least 4
    #[arg(long, value_name = "N")]
    pub validators: usize,
    /// Make up this many accounts, and describe them in accounts.json
    #[arg(long, value_name = "N")]
    pub accounts: Option<u64>,
    /// Take the accounts from `address,balance` lines under that header in a *.csv file, or else
    /// from 40-byte records of an address and a big-endian balance
    #[arg(long, value_name = "FILE")]
    pub accounts_file: Option<PathBuf>,
    /// One host a line, one line a node. Nodes then listen on all interfaces [default: loopback]
    #[arg(long, value_name = "FILE")]
    pub hosts: Option<PathBuf>,
    /// Write only this node's home
    #[arg(long, value_name = "I")]
    pub only: Option<usize>,
    #[command(flatten)]
    pub shape: Shape,
}

/// The choices that `devnet` shares.
#[derive(clap::Args)]
pub struct Shape {
    /// The last K validators get no state
    #[arg(long, value_name = "K", default_value_t = 0)]
    blank: usize,
    /// Nodes that follow the chain without voting. They get no state
    #[arg(long, value_name = "M", default_value_t = 0)]
    followers: usize,
    // With it `kestrel statement` works at every node. It is off because the index takes a sixth more disk than
    // the blocks. Turn it on to try statements. See journal/clients/index-by-account.md.
    /// The first follower keeps an index by account, and the other nodes ask it
    #[arg(long, requires = "followers")]
    index: bool,
    /// Every node is private, and admits these followers
    #[arg(long)]
    private: bool,
    /// How many old versions of the state each node keeps
    #[arg(long, value_name = "B", default_value_t = State::default().retain_blocks)]
    retain_blocks: NonZeroU64,
    /// About the most memory for each node's state, in MiB [default: by the machine's memory]
    #[arg(long, value_name = "MB")]
    memory_mb: Option<NonZeroU32>,
    // Setting it bounds each node's history on disk. The gain was not measured. It is off, as on a
    // real node, so that every block can be had. Set it for a long run, or to test pruning. See
    // journal/chain/archive.md.
    /// How many of the newest final blocks each node keeps [default: all]
    #[arg(long, value_name = "B")]
    history_blocks: Option<NonZeroU64>,
    /// The most transfers in a block, up to 65535. The default suits 4 fast cores and 1 Gbit/s
    #[arg(long, value_name = "N", default_value_t = BLOCK_LIMIT, value_parser = parse_block_limit)]
    block_limit: NonZeroU16,
    // With it, damage to one node's files does not reach the others. The gain was not measured. It
    // is off because each copy takes the room of a whole state. Turn it on for a test that damages
    // files. See journal/state/store-cells.md.
    /// Give each full node a copy of the first state. By default they share its files by hard links
    #[arg(long)]
    copy_state: bool,
    /// Any text. The same seed gives the same network [default: random]
    #[arg(long, value_name = "S")]
    seed: Option<String>,
    /// Node I takes P+3I for its API, the next port for votes and the next for state
    #[arg(long, value_name = "P", default_value_t = 9000)]
    base_port: u16,
    /// Blocks in an epoch
    #[arg(long, value_name = "N", default_value = "60", value_parser = parse_epochs)]
    epoch_blocks: Epochs,
    #[command(flatten)]
    fees: FeeArgs,
    #[command(flatten)]
    trusting: TrustingArgs,
    /// How many of the made-up accounts have a key [default: a twentieth, at least 1000]
    #[arg(long, value_name = "N")]
    spenders: Option<u64>,
    #[cfg(feature = "filler")]
    #[command(flatten)]
    filler: filler::Args,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let genesis = self.write()?;
        say!("wrote chain {} to {}", genesis.chain_id(), self.dir.display());
        Ok(())
    }

    pub fn write(&self) -> Result<Genesis> {
        let layout = Layout::new(self)?;
        self.shape.trusting.or(0)?;
        let chosen: Vec<usize> =
            self.only.map_or_else(|| (0..layout.len()).collect(), |only| vec![only]);
        let home_of = |index: usize| self.dir.join(layout.node(index).home);
        if let Some(path) = chosen.iter().map(|&index| home_of(index)).find(|path| path.exists()) {
            return Err(HomeError::Exists { path }.into());
        }
        fs::create_dir_all(&self.dir)
            .with_context(|| format!("cannot make {}", self.dir.display()))?;

        let population = self.population();
        let full: Vec<usize> = chosen.iter().copied().filter(|&i| layout.has_state(i)).collect();
        let scratch = tempfile::tempdir_in(&self.dir)?;
        let state = scratch.path().join("state");
        let root =
            self.first_state(&population, scratch.path(), (!full.is_empty()).then_some(&state))?;
        let genesis = self.genesis(root, &layout, &population)?;

        for &index in &chosen {
            let config = layout.config(index, &population);
            let secret = node_secret(&population, index);
            Home::create(&home_of(index), &config, &genesis, &secret)?;
            Home::mark_newcomer(&home_of(index), &secret)?;
        }
        // The store is built once. The first home takes it, after the others have copied it.
        if let Some((&first, others)) = full.split_first() {
            let state_dir = |index| Home::open(&home_of(index)).map(|home| home.state_dir());
            others.par_iter().try_for_each(|&index| {
                let copy = state_dir(index)?;
                match self.shape.copy_state {
                    true => copy_folder(&state, &copy).context("cannot copy the state"),
                    false => {
                        kestrel_store::snapshot(&state, &copy).context("cannot link the state")
                    }
                }
            })?;
            fs::rename(&state, state_dir(first)?)?;
        }
        self.write_shared_files(&layout, &population, &genesis)?;
        Ok(genesis)
    }

    /// Returns its root, and writes it to `state` if that is given.
    fn first_state(
        &self,
        population: &Population,
        scratch: &Path,
        state: Option<&Path>,
    ) -> Result<Hash> {
        let config = self.shape.state().store();
        #[cfg(feature = "filler")]
        if let Some(root) =
            self.shape.filler.store(population, config, state.unwrap_or(&scratch.join("state")))?
        {
            return Ok(root);
        }
        let accounts = match &self.accounts_file {
            Some(file) => Accounts::read(file, scratch)?,
            None => Accounts::derive(population, scratch)?,
        };
        self.shape.fees.suiting(&accounts)?;
        let totals = accounts.totals();
        let root = match state {
            Some(state) => accounts.store(state, config)?,
            None => accounts.root()?,
        };
        say!("{totals}");
        Ok(root)
    }

    fn population(&self) -> Population {
        let random = || hex::encode(rand::random::<[u8; 16]>());
        let seed = self.shape.seed.clone().unwrap_or_else(random);
        let usual = Population::new(seed, self.accounts.unwrap_or(0));
        let spenders = self.shape.spenders.unwrap_or(usual.spenders).min(usual.accounts);
        Population { spenders, ..usual }
    }

    fn genesis(&self, root: Hash, layout: &Layout, population: &Population) -> Result<Genesis> {
        let validators = (0..self.validators).into_par_iter().map(|index| {
            let key = node_secret(population, index).node_key();
            key.candidate(layout.mesh(index), layout.state(index))
        });
        let keys = governor_seeds(population)
            .map(|seed| Secret::from(seed).account_key().address())
            .collect();
        let governance = Governance { threshold: THRESHOLD, keys };
        let genesis =
            Genesis::new(root, validators.collect(), governance, self.shape.epoch_blocks)?;
        // Another than the default only in a build that plays the release before it.
        let protocol = (*kestrel_net::Build::this().protocols.end()).try_into()?;
        let genesis = genesis.with_protocol(protocol).with_block_limit(self.shape.block_limit);
        Ok(genesis.with_fees(self.shape.fees.into()).with_trusting(self.shape.trusting.or(0)?)?)
    }

    fn write_shared_files(
        &self,
        layout: &Layout,
        population: &Population,
        genesis: &Genesis,
    ) -> Result<()> {
        write_keys(&self.dir.join("governance"), governor_seeds(population))?;
        if self.accounts.is_some() {
            let spenders = (0..SAMPLE_KEYS).filter_map(|index| population.secret(index));
            write_keys(&self.dir.join("spenders"), spenders)?;
            home::write_json(&self.dir.join(Population::FILE), population)?;
        }
        home::write_json(&self.dir.join(home::GENESIS_FILE), genesis)?;
        let nodes: Vec<Node> = (0..layout.len()).map(|index| layout.node(index)).collect();
        Ok(home::write_json(&self.dir.join(NODES_FILE), &nodes)?)
    }
}

impl Shape {
    fn state(&self) -> State {
        State { retain_blocks: self.retain_blocks, memory_mb: self.memory_mb, ..State::default() }
    }
}

fn node_secret(population: &Population, index: usize) -> Secret {
    population.derive("node", index as u64).into()
}

fn governor_seeds(population: &Population) -> impl Iterator<Item = [u8; 32]> {
    (0..GOVERNORS).map(|index| population.derive("governor", index))
}

/// Writes `0.key`, `1.key`, ... Another `--only` with the same seed may have done so already.
fn write_keys(folder: &Path, seeds: impl Iterator<Item = [u8; 32]>) -> Result<()> {
    fs::create_dir_all(folder)?;
    for (index, secret) in seeds.map(Secret::from).enumerate() {
        let path = folder.join(format!("{index}.key"));
        match secret.write(&path) {
            Err(HomeError::Exists { .. }) => ensure!(
                Secret::read(&path)?.account_key().address() == secret.account_key().address(),
                "{} is of a network with another seed: choose another folder",
                path.display()
            ),
            written => written?,
        }
    }
    Ok(())
}

/// Where the file system can share blocks between files, `fs::copy` does.
fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        fs::copy(entry.path(), to.join(entry.file_name()))?;
    }
    Ok(())
}
