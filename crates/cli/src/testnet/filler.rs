//! A first state that is mostly made up when it is read, for sizes that no disk at hand holds.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_filler::{Filler, Recipe};
use kestrel_ledger::Population;
use kestrel_store::{Config, Store};
use kestrel_trie::Hash;
use rayon::prelude::*;

#[derive(clap::Args)]
#[group(id = "filling")]
pub struct Args {
    /// Add about this many accounts that have no address, and that full nodes compute from a seed
    #[arg(long, value_name = "N", requires = "accounts")]
    filler: Option<u64>,
    /// A folder to keep their hashes in. One made with the same seed and numbers is used again
    #[arg(long, value_name = "PATH", requires = "filler")]
    filler_file: Option<PathBuf>,
}

impl Args {
    /// If there is to be filler, writes a store that has it to `state` and returns the root.
    pub fn store(&self, people: &Population, config: Config, state: &Path) -> Result<Option<Hash>> {
        let Some(random) = self.filler else { return Ok(None) };
        let real = people.accounts;
        let supply = random.saturating_add(real).saturating_mul(2).checked_mul(people.balance);
        ensure!(supply.is_some(), "the balances might add up to more than 64 bits");
        let recipe = Recipe { seed: people.filler_seed(), random, value: people.leaf(0).value };

        let path = self.filler_file.as_deref().unwrap_or(state);
        if !path.exists() {
            let keys = (0..real).into_par_iter().map(|index| people.address(index).key());
            let leaves = kestrel_filler::create(path, recipe, keys.collect(), config)
                .with_context(|| format!("cannot write {}", path.display()))?;
            say!("hashed {leaves} accounts");
        }
        if path != state {
            kestrel_store::snapshot(path, state)
                .with_context(|| format!("cannot link {}", path.display()))?;
        }
        let disk = Filler::open(state)?;
        ensure!(disk.recipe() == Some(recipe), "{} is of another seed or size", path.display());
        let head = Store::begin_open(disk, config)?.0.head();
        Ok(Some(head.with_context(|| format!("{} is damaged", path.display()))?.root()))
    }
}
