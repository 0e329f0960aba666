//! A first state that is mostly made up when it is read, for sizes that no disk at hand holds.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use kestrel_ledger::Population;
use kestrel_store::{Config, Filler, Recipe, Store};
use kestrel_trie::Hash;
use rayon::prelude::*;

#[derive(clap::Args)]
#[group(id = "filling")]
pub struct Args {
    /// Add about this many accounts that have no address, and that full nodes compute from a seed
    #[arg(long, value_name = "N", requires = "accounts")]
    filler: Option<u64>,
    /// Where their hashes are kept. A file made with the same seed and numbers is used again
    #[arg(long, value_name = "FILE", requires = "filler")]
    filler_file: Option<PathBuf>,
}

impl Args {
    /// If there is to be filler, writes a store that uses it and returns the root.
    pub fn store(&self, population: &Population, net: &Path, state: &Path) -> Result<Option<Hash>> {
        let Some(random) = self.filler else { return Ok(None) };
        let real = population.accounts;
        let supply = random.saturating_add(real).saturating_mul(2).checked_mul(population.balance);
        ensure!(supply.is_some(), "the balances might add up to more than 64 bits");
        let seed = population.derive("filler", population.spenders);
        let recipe = Recipe { seed, random, real, value: population.leaf(0).value };

        let path = self.filler_file.clone().unwrap_or_else(|| net.join(Filler::NAME));
        if !path.exists() {
            let keys = (0..real).into_par_iter().map(|index| population.address(index).key());
            let leaves = Filler::create(&path, recipe, keys.collect())
                .with_context(|| format!("cannot write {}", path.display()))?;
            say!("hashed {leaves} accounts into {}", path.display());
        }
        let filler =
            Filler::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(filler.recipe() == recipe, "{} is of another seed or size", path.display());

        let (store, root) = (Store::open(state, Config::default())?, filler.root()?);
        store.jump(0, root)?;
        store.flush()?;
        symlink(fs::canonicalize(&path)?, state.join(Filler::NAME))?;
        Ok(Some(root))
    }
}
