//! A change's way from the command line, past its governors, into a final block.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kestrel_client::{ApiError, Client, Validators, retry};
use kestrel_ledger::{Action, Change, Genesis, MeshKey, ValidatorSet};
use kestrel_node::{
    census::{self, Holding},
    home::{self, HomeError, Secret},
};

use crate::remote::Remote;

const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Signing {
    /// A governor's key file. Repeat for each
    #[arg(long = "key", value_name = "FILE", required_unless_present = "out")]
    keys: Vec<PathBuf>,
    /// Write the change to this file for other governors to sign, and do not submit it
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Ask no node for the validators to change: take those of the checkpoint, or of genesis
    #[arg(long)]
    offline: bool,
    /// A change from --out that is not submitted yet and must come first. Repeat, in order
    #[arg(long, value_name = "FILE")]
    after: Vec<PathBuf>,
    #[command(flatten)]
    delivery: Delivery,
}

#[derive(clap::Args)]
pub struct Delivery {
    /// Remove a validator even if too few of the rest hold the whole state
    #[arg(long)]
    force: bool,
    /// Return once the node has accepted the change, before it is final
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Signing {
    pub async fn propose(self, action: Action) -> Result<()> {
        let remote = &self.delivery.remote;
        let genesis = remote.genesis()?;
        let (set, mut earlier) = if self.offline {
            (remote.verifying_client()?.trust().latest().clone(), Vec::new())
        } else {
            let known = validators(&remote.connect(Some(&genesis)).await?).await?;
            (known.next, known.pending)
        };
        for file in &self.after {
            earlier.push(home::read_json(file)?);
        }
        let mut change = Change::new(&set.apply(&earlier, set.first_epoch())?, action);
        approve(&mut change, &self.keys, &genesis)?;
        match self.out {
            Some(path) if path.exists() => Err(HomeError::Exists { path }.into()),
            Some(path) => {
                home::write_json(&path, &change)?;
                show(&change, &genesis)
            }
            None => self.delivery.submit(&change).await,
        }
    }
}

/// Without keys it only shows the change, so that a governor can read it before signing.
pub fn sign(file: &Path, keys: &[PathBuf], genesis: &Genesis) -> Result<()> {
    let mut change = home::read_json(file)?;
    if !keys.is_empty() {
        approve(&mut change, keys, genesis)?;
        home::write_json(file, &change)?;
    }
    show(&change, genesis)
}

impl Delivery {
    pub async fn submit(&self, change: &Change) -> Result<()> {
        let genesis = self.remote.genesis()?;
        change
            .check_approved(genesis.chain_id(), genesis.governance())
            .context("nothing was sent")?;
        let client = self.remote.connect(Some(&genesis)).await?;

        // The node checks all this too, but it cannot know what the other validators hold.
        let Validators { next, mut pending, .. } = validators(&client).await?;
        pending.retain(|other| (next.serial()..change.serial).contains(&other.serial));
        pending.push(change.clone());
        let after = next.apply(&pending, next.first_epoch()).context("nothing was sent")?;
        if let (Action::Remove(leaver), false) = (&change.action, self.force) {
            ensure_state_survives(leaver, &after, &genesis).await?;
        }

        retry(PATIENCE, || client.change_validators(change)).await?;
        say!("{}", describe(change));
        if self.no_wait {
            return Ok(());
        }
        let Validators { next, .. } = wait_final(&client, change.serial).await?;
        ensure!(
            has_taken_effect(&next, &change.action),
            "another change took number {}: see `kestrel validator list`, and make this one again",
            change.serial
        );
        let epoch = next.first_epoch();
        say!("final; in effect from epoch {epoch}, at height {}", genesis.epochs().first(epoch));
        Ok(())
    }
}

/// With f + 1 complete validators, an honest one can always give a joiner any part of the state.
async fn ensure_state_survives(
    leaver: &MeshKey,
    rest: &ValidatorSet,
    genesis: &Genesis,
) -> Result<()> {
    let answers = census::take(genesis.chain_id(), rest.iter()).await?;
    let complete = answers.iter().filter(|answer| **answer == Holding::Complete).count();
    let needed = rest.faults() + 1;
    ensure!(
        complete >= needed,
        "only {complete} of the validators that would remain without {leaver} hold the whole \
         state, and {needed} must: wait until more are complete, or pass --force"
    );
    Ok(())
}

async fn wait_final(client: &Client, serial: u64) -> Result<Validators> {
    let waiting = retry(PATIENCE, || async {
        let validators = client.validators().await?;
        if validators.next.serial() <= serial {
            return Err(ApiError::not_yet("it is not final yet").into());
        }
        Ok(validators)
    });
    waiting.await.context("the change may still apply: see `kestrel validator list`")
}

/// Whether `set` is as `action` would have left it.
fn has_taken_effect(set: &ValidatorSet, action: &Action) -> bool {
    match action {
        Action::Add(candidate) => set.iter().any(|member| *member == candidate.validator),
        Action::Remove(key) => set.index_of(key).is_none(),
        Action::Move { mesh_key, mesh_address, state_address } => set.iter().any(|member| {
            (&member.mesh_key, &member.mesh_address, &member.state_address)
                == (mesh_key, mesh_address, state_address)
        }),
        Action::Replace { new, .. } => set.iter().any(|member| *member == new.validator),
        Action::Governors(_) | Action::Switch(_) => false,
    }
}

pub async fn validators(client: &Client) -> Result<Validators> {
    Ok(retry(PATIENCE, || client.validators()).await?)
}

fn approve(change: &mut Change, keys: &[PathBuf], genesis: &Genesis) -> Result<()> {
    if let Action::Add(candidate) = &change.action {
        let holds = candidate.proves_possession();
        ensure!(holds, "the candidate's proof of possession does not hold: ask for its file again");
    }
    for file in keys {
        let key = Secret::read(file)?.account_key();
        change
            .approve(genesis.chain_id(), genesis.governance(), &key)
            .with_context(|| file.display().to_string())?;
    }
    Ok(())
}

fn show(change: &Change, genesis: &Genesis) -> Result<()> {
    say!("{}", describe(change));
    say!("applies only to membership {}", change.base);
    match change.check_approved(genesis.chain_id(), genesis.governance()) {
        Ok(()) => say!("approved; send it with `kestrel validator submit`"),
        Err(why) => say!("not ready: {why}"),
    }
    Ok(())
}

/// One line, for people.
pub fn describe(change: &Change) -> String {
    format!("change {}: {}", change.serial, change.action)
}
