//! `kestrel validator vouch` and `begin`: the operator's word that a disk lacks no vote.

use std::path::{Path, PathBuf};

use anyhow::Result;
use kestrel_ledger::Genesis;
use kestrel_node::home;

#[derive(clap::Args)]
pub struct Args {
    /// The folder of a node on this machine, running or not
    #[arg(long, env = "KESTREL_HOME", value_name = "DIR")]
    home: PathBuf,
}

impl Args {
    pub fn vouch(self) -> Result<()> {
        home::read_config(&self.home)?;
        home::vouch(&self.home)?;
        say!(
            "this disk is no longer in doubt; if it is known to lack votes, it still counts as lost"
        );
        Ok(())
    }

    /// It says nothing of a home that has run, so that a script which sets a node up can repeat it.
    pub fn begin(self) -> Result<()> {
        home::read_config(&self.home)?;
        let genesis: Genesis = home::read_json(&self.home.join(home::GENESIS_FILE))?;
        if home::is_new(&self.home, genesis.chain_id()) {
            home::vouch(&self.home)?;
            say!("this home may begin; never start a copy of it");
        } else {
            say!("this home has begun already, and was left as it is: see `kestrel status`");
        }
        Ok(())
    }
}

/// The first state can be loaded again at any time, so it does not show that the chain is new.
pub fn advise_founder(home: &Path) {
    eprintln!(
        "If this key has never voted on this chain, say so with: kestrel validator begin --home {}",
        home.display()
    );
}
