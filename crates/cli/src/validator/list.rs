//! `kestrel validator list`. It shows the node's word; `checkpoint` gives a verified set.

use anyhow::{Context, Result};
use kestrel_client::{Overview, Validators};
use kestrel_ledger::{Governance, Validator};
use kestrel_node::census::{self, Report};

use super::change::validators;
use crate::{remote::Remote, status};

#[derive(clap::Args)]
pub struct Args {
    /// Also ask each validator for its release, and whether it holds the whole state
    #[arg(long)]
    ask: bool,
    /// Print JSON
    #[arg(long, conflicts_with = "ask")]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let genesis = self.ask.then(|| self.remote.genesis()).transpose()?;
        let client = self.remote.connect(genesis.as_ref()).await?;
        if self.json {
            say!("{}", serde_json::to_string(&validators(&client).await?)?);
            return Ok(());
        }

        let (when, current, next, pending) = match client.validators().await {
            Ok(Validators { height, epoch, current, next, pending, .. }) => {
                (format!("epoch {epoch}, height {height}"), current, next, pending)
            }
            // The list matters most when the chain has halted, and handovers are served even then.
            Err(refusal) if refusal.is_retryable() => {
                let mut verifier = self.remote.verifying_client().context(refusal)?;
                verifier.follow_sets().await?;
                let set = verifier.trust().latest().clone();
                ("the node is out of touch; last known".into(), set.clone(), set, Vec::new())
            }
            Err(error) => return Err(error.into()),
        };
        let newcomers = next.iter().filter(|new| current.index_of(&new.mesh_key).is_none());
        let all: Vec<&Validator> = current.iter().chain(newcomers).collect();
        let reports = match &genesis {
            Some(genesis) => census::take(genesis.chain_id(), all.iter().copied(), None).await?,
            None => Vec::new(),
        };

        let (count, quorum) = (current.len(), current.quorum());
        say!("{when}: {count} validators, of which {quorum} must sign");
        let Overview { status, missing, .. } = client.overview().await?;
        for (row, validator) in all.into_iter().enumerate() {
            let Validator { mesh_key, mesh_address, state_address, .. } = validator;
            let index = current.index_of(mesh_key);
            let attendance = match missing.iter().find(|it| it.mesh_key == *mesh_key) {
                Some(it) if it.connected => "  NOT SIGNING",
                Some(_) => "  UNREACHABLE",
                None if index.is_some() && status.quorum_margin.is_some() => "  signing",
                None => "",
            };
            let report = reports.get(row).map_or_else(String::new, |report| match report {
                Ok(Report { build, health, .. }) if health.complete => {
                    format!("  {build}  complete")
                }
                Ok(Report { build, .. }) => format!("  {build}  partial"),
                Err(why) => format!("  {why}"),
            });
            let fate = match next.index_of(mesh_key).and_then(|index| next.get(index)) {
                None => "  leaves after this epoch",
                Some(_) if index.is_none() => "  joins after this epoch",
                Some(later) if later != validator => "  moves after this epoch",
                Some(_) => "",
            };
            let index = index.map_or_else(String::new, |index| index.to_string());
            say!(
                "{index:>4}  {mesh_key}  {mesh_address}  {state_address}{attendance}{report}{fate}"
            );
        }
        say!("membership {} after {} changes", next.membership(), next.serial());
        if let Some(Governance { threshold, keys }) =
            self.remote.genesis().ok().as_ref().map(|it| next.governance(it))
        {
            let keys: Vec<_> = keys.iter().map(ToString::to_string).collect();
            say!("governors: any {threshold} of {}", keys.join(" "));
        }
        say!("protocol: {}", status::protocol(&status));
        say!("margin: {}", status::margin(&status));
        for change in &pending {
            say!("not final yet: {change}");
        }
        Ok(())
    }
}
