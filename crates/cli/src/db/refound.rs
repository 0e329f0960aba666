//! `kestrel db refound`: moves a home to the chain that continues its own.
//!
//! The new state is made and compared first, in a folder of its own. Until then the home is as it was.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use kestrel_chain::BlockFolder;
use kestrel_ledger::{Ancestor, Genesis, Trust};
use kestrel_node::home::{Home, read_json, read_trust};
use kestrel_store::{Error, Store};
use kestrel_trie::Leaf;

use super::last_state::{LastState, genesis_of};

/// The folder in `data/state` for all that is made on the way.
const SCRATCH: &str = "unfinished-refound";

#[derive(clap::Args)]
pub struct Args {
    /// The node's home. The node must be stopped
    #[arg(long, env = "KESTREL_HOME", value_name = "DIR")]
    pub home: PathBuf,
    /// The new chain's genesis, from `kestrel genesis --continue`
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The old chain's backup, for a founder. Without it, the node fetches the state once the new chain runs
    backup: Option<PathBuf>,
    // It is each founder's consent to what `kestrel genesis --declare-lost` has left out, and is off for
    // the same reason. See journal/recovery/one-chain-id-one-history.md.
    /// Accept a genesis that lacks accounts, or spares fees. Each is printed
    #[arg(long, requires = "backup")]
    declare_lost: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let (new, home): (Genesis, _) = (read_json(&self.genesis)?, Home::open(&self.home)?);
        let parent = *check_lineage(&home, &new)?;
        new.check_possession().context("get the genesis file again")?;
        let (state_dir, old) = (home.state_dir(), *home.genesis.chain_id());
        if let Err(error) = fs::remove_dir_all(state_dir.join(SCRATCH)) {
            ensure!(error.kind() == std::io::ErrorKind::NotFound, error);
        }
        if !home.awaits_refounding(&new, self.backup.is_some())? {
            say!("the home is on the chain {} already, and was left as it is", new.chain_id());
            return Ok(());
        }
        compare_with_home(&home, &new)?;

        let load = |backup: &PathBuf| {
            let loaded = self.load(&home, backup, &new, &parent);
            // It is still empty if this has made it.
            let loaded = loaded.inspect_err(|_| drop(fs::remove_dir(&state_dir)));
            loaded.with_context(|| format!("cannot found the chain on {}", backup.display()))
        };
        let last = self.backup.as_ref().map(load).transpose()?;
        let is_founder = new.validators().index_of(&home.key.mesh_key()).is_some();
        home.refound(&new, last.as_ref().map(|it| it.scratch("state")).as_deref())?;

        say!("chain      {}", new.chain_id());
        say!("continues  {} from block {}, {}", parent.chain_id, parent.height, parent.digest);
        say!("root       {}", new.state_root());
        if old != *new.chain_id() {
            let name = Home::aside_name(&old);
            eprintln!(
                "The old data is in data/*/aside-{name}, and the old settings in ended-{old}."
            );
        }
        if is_founder && last.is_none() {
            eprintln!(
                "warning: this validator has no state, so it cannot begin the chain. If it has to, \
                 run this again with the backup before you start it"
            );
        }
        if is_founder && last.is_some() {
            crate::validator::advise_founder(&self.home);
        }
        eprintln!("Start the node, give its clients the new genesis, and back up to a new folder.");
        Ok(())
    }

    /// Makes the new chain's first state in the scratch folder `state`.
    fn load(
        &self,
        home: &Home,
        from: &Path,
        new: &Genesis,
        parent: &Ancestor,
    ) -> Result<LastState> {
        let is_parent = |it: &Genesis| *it.chain_id() == parent.chain_id;
        let old = Some(home.genesis.clone()).filter(is_parent);
        let old = old.map_or_else(|| genesis_of(from), Ok)?;
        ensure!(is_parent(&old), "it has the backup of another chain, {}", old.chain_id());
        fs::create_dir_all(home.state_dir())?;
        let mut scratch = tempfile::Builder::new();
        let scratch = scratch.prefix(SCRATCH).rand_bytes(0).tempdir_in(home.state_dir())?;
        let last = LastState::open(from, &old, Some(parent.height), scratch)?;
        ensure!(
            last.header.digest() == parent.digest,
            "its block {} is not the one that the genesis names",
            parent.height
        );
        let (root, config) = (new.state_root(), home.config.state.store());
        let store = Store::open(last.scratch("state"), config)?;
        let into = store.clone();
        let load = move |leaves: &mut dyn Iterator<Item = Leaf>| match into.head() {
            Some(_) => Ok(()),
            None => into.load_trusted(0, root, leaves).map(drop),
        };
        let (loaded, losses) = last.salvage(load)?;
        let is_whole = root == last.header.state_root;
        match loaded {
            Ok(()) if is_whole => {}
            Ok(()) => {
                last.tell(&losses);
                ensure!(
                    self.declare_lost,
                    "the genesis goes on without that: agree with --declare-lost"
                );
            }
            Err(Error::WrongRoot(_)) if is_whole && losses.keys.is_empty() => {
                let guessed = last.load_by_guessing(&store, config);
                guessed.inspect_err(|_| last.tell(&losses)).context(OR_DECLARE)?;
            }
            Err(Error::WrongRoot(_)) => {
                last.tell(&losses);
                ensure!(!is_whole, OR_DECLARE);
                bail!(
                    "the genesis declares other losses than this backup has: use a copy of the one \
                     that it was made of, or make it again of the better one"
                );
            }
            Err(error) => bail!(error),
        }
        Ok(last)
    }
}

const OR_DECLARE: &str = "it lacks a part of the state: use another backup, or make the genesis again with --declare-lost";

/// Returns the chain that `new` continues. The home may be on any that is related, but never goes back.
fn check_lineage<'a>(home: &Home, new: &'a Genesis) -> Result<&'a Ancestor> {
    let (own, id) = (&home.genesis, new.chain_id());
    let parent = new.ancestors().last();
    let parent = parent
        .context("that genesis continues no chain: make it with `kestrel genesis --continue`")?;
    ensure!(
        new.first_chain_id() == own.first_chain_id(),
        "that genesis does not continue this home's chain, {}",
        own.chain_id()
    );
    ensure!(
        own.ancestor(id).is_none() && !home.has_ended(id)?,
        "this home has left the chain {id} for good: give the newest genesis"
    );
    Ok(parent)
}

/// What the home knows may be news to whoever made the genesis. Nothing is deleted either way.
fn compare_with_home(home: &Home, new: &Genesis) -> Result<()> {
    let own = home.genesis.chain_id();
    let top = BlockFolder::open(&home.chain_dir()).map_or(0, |it| it.height());
    let Some(Ancestor { height, .. }) = new.ancestor(own) else {
        ensure!(
            top == 0,
            "that genesis takes back all {top} blocks of this home's chain {own}: check that it is the \
             newest. If so, first `kestrel db set-aside old`"
        );
        return Ok(());
    };
    if top > *height {
        eprintln!(
            "warning: this home has final blocks up to {top}, and the new chain takes back those above {height}"
        );
    }
    let trust =
        read_trust(home.path(), &home.genesis).unwrap_or_else(|_| Trust::new(&home.genesis));
    for member in
        new.validators().iter().filter(|it| trust.latest().index_of(&it.mesh_key).is_none())
    {
        eprintln!("warning: {} is not in the newest set that this home knows", member.mesh_key);
    }
    Ok(())
}
