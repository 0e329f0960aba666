//! A change's way from the command line, past its governors, into a final block.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_client::{ApiError, Client, Validators, VerifyingClient, retry};
use kestrel_ledger::{Action, Change, Genesis, Switch, ValidatorSet};
use kestrel_node::home::HomeError;

use super::{draft::Draft, preflight::Survey};
use crate::{params::RETRY_TIMEOUT, remote::Remote};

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
    /// Send it even if too few validators would be signing afterwards, or hold the whole state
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
        let (set, mut earlier, epoch) = if self.offline {
            let set = remote.trust()?.latest().clone();
            (set.clone(), Vec::new(), set.first_epoch())
        } else {
            let known = validators(&remote.connect(Some(&genesis)).await?).await?;
            (known.next, known.pending, known.epoch)
        };
        for file in &self.after {
            earlier.push(Draft::read(file, &genesis)?.change);
        }
        let mut draft = Draft::new(&set.apply(&earlier, epoch + 1)?, action, &genesis);
        draft.approve(&self.keys)?;
        match self.out {
            Some(path) if path.exists() => Err(HomeError::Exists { path }.into()),
            Some(path) => draft.write(&path, &genesis).and_then(|()| draft.show()),
            None => self.delivery.deliver(draft, &genesis).await,
        }
    }
}

/// Without keys it only shows the change, so that a governor can read it before signing.
pub fn sign(file: &Path, keys: &[PathBuf], genesis: &Genesis) -> Result<()> {
    let mut draft = Draft::read(file, genesis)?;
    if !keys.is_empty() {
        draft.approve(keys)?;
        draft.write(file, genesis)?;
    }
    draft.show()
}

impl Delivery {
    pub async fn submit(&self, file: &Path) -> Result<()> {
        let genesis = self.remote.genesis()?;
        self.deliver(Draft::read(file, &genesis)?, &genesis).await
    }

    async fn deliver(&self, draft: Draft, genesis: &Genesis) -> Result<()> {
        draft.check_approved().context("nothing was sent")?;
        let client = self.remote.connect(Some(genesis)).await?;
        let verifier = (!self.no_wait).then(|| self.remote.verifying_client()).transpose()?;
        let change = self.prepare(draft.change, validators(&client).await?, genesis).await?;

        retry(RETRY_TIMEOUT, || client.change_validators(&change)).await?;
        say!("{change}");
        let Some(verifier) = verifier else { return Ok(()) };
        let next = wait_final(&client, verifier, change.serial).await?;
        ensure!(
            has_taken_effect(&next, &change.action, genesis),
            "another change took number {}: see `kestrel validator list`, and make this one again",
            change.serial
        );
        let epoch = match change.action {
            Action::Governors(_) => {
                say!("final; the new governors approve every later change");
                return Ok(());
            }
            Action::Switch(Switch { epoch, .. }) => epoch,
            _ => next.first_epoch(),
        };
        say!("final; in effect from epoch {epoch}, at height {}", genesis.epochs().first(epoch));
        Ok(())
    }

    /// Sees that the chain would survive `change`, and adds the validators' signatures to a switch.
    async fn prepare(
        &self,
        mut change: Change,
        known: Validators,
        genesis: &Genesis,
    ) -> Result<Change> {
        let (Validators { epoch, current, next, mut pending, .. }, chain) =
            (known, genesis.chain_id());
        pending.retain(|other| (next.serial()..change.serial).contains(&other.serial));
        pending.push(change.clone());
        let after = next.apply(&pending, epoch + 1).context("nothing was sent")?;
        let is_switch = matches!(change.action, Action::Switch(_));
        if matches!(change.action, Action::Governors(_)) || (self.force && !is_switch) {
            return Ok(change);
        }

        let survey = Survey::take(chain, &change, &current, &after).await?;
        if is_switch {
            change.ready = Some(survey.readiness(chain, &change)?);
        }
        if change.action.leaver().is_some() {
            survey.ensure_state_survives()?;
        }
        if !self.force {
            survey.ensure_quorum()?;
        }
        survey.warn();
        Ok(change)
    }
}

/// The set that the final changes lead to, once they include number `serial`. It is taken from a
/// verified block, since the node may belong to the very validator that the change removes.
async fn wait_final(
    client: &Client,
    mut verifier: VerifyingClient,
    serial: u64,
) -> Result<ValidatorSet> {
    let waiting = retry(RETRY_TIMEOUT, || async {
        let validators = client.validators().await?;
        if validators.next.serial() <= serial {
            return Err(ApiError::not_yet("it is not final yet").into());
        }
        Ok(validators.height)
    });
    let unsure = "the change may still apply: see `kestrel validator list`";
    let block = verifier.block(waiting.await.context(unsure)?).await.context(unsure)?;
    let (header, genesis) = (block.header(), verifier.trust().genesis());
    let signers = verifier.trust().set_for(header.epoch()).context(unsure)?;
    let next = signers.next(header, genesis)?.upcoming(header, genesis.epochs())?;
    ensure!(
        next.serial() > serial,
        "{} calls the change final, but its block does not show that: send it to another node",
        client.url()
    );
    Ok(next)
}

/// Whether `set` is as `action` would have left it.
fn has_taken_effect(set: &ValidatorSet, action: &Action, genesis: &Genesis) -> bool {
    match action {
        Action::Add(new) | Action::Replace { new, .. } => set.iter().any(|it| *it == new.validator),
        Action::Remove(key) => set.index_of(key).is_none(),
        Action::Move { mesh_key, mesh_address, state_address } => set.iter().any(|member| {
            (&member.mesh_key, &member.mesh_address, &member.state_address)
                == (mesh_key, mesh_address, state_address)
        }),
        Action::Governors(governors) => set.governance(genesis) == governors,
        Action::Switch(to) => [*to, Switch { epoch: 0, ..*to }].contains(&set.switch()),
    }
}

pub async fn validators(client: &Client) -> Result<Validators> {
    Ok(retry(RETRY_TIMEOUT, || client.validators()).await?)
}
