//! `kestrel validator list`. It shows the node's word; `checkpoint` gives a verified set.

use std::time::Duration;

use anyhow::{Context, Result};
use kestrel_client::{Overview, Validators};
use kestrel_ledger::{Governance, Validator};
use kestrel_node::census::{self, Report};

use super::preflight::is_behind;
use crate::{params::RETRY_TIMEOUT, remote::Remote, status};

#[derive(clap::Args)]
pub struct Args {
    // It shows which validators are complete, and their releases. The gain was not measured. It is
    // off because it must reach every validator. Turn it on before an upgrade, and before removing
    // any data. See journal/operating/who-is-signing.md.
    /// Also ask each validator for its release, and whether it holds the whole state
    #[arg(long)]
    ask: bool,
    // It gives output that a program can parse. The gain was not measured. It is off because people
    // read the plain form more easily. Turn it on in scripts. See journal/operating/operating.md.
    /// Print JSON
    #[arg(long, conflicts_with = "ask")]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let genesis = self.ask.then(|| self.remote.genesis()).transpose()?;
        let mut client = self.remote.connect(genesis.as_ref()).await?;
        if self.json {
            let (_, known) = self.remote.validators(None, RETRY_TIMEOUT).await??;
            say!("{}", serde_json::to_string(&known)?);
            return Ok(());
        }

        let (known, mut tip) =
            (self.remote.validators(genesis.as_ref(), Duration::ZERO).await?, None);
        let (when, current, next, pending) = match known {
            Ok((node, Validators { height, epoch, current, next, pending, .. })) => {
                (client, tip) = (node, Some(height));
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
        // A node that is out of touch may be behind itself. One who claims too much only makes others
        // look old, which deletes no data.
        let claims = reports.iter().flatten().map(|it| it.health.height);
        let is_in_touch = tip.is_some();
        let tip = tip.or(claims.chain(status.height).max()).unwrap_or(0);
        for (row, validator) in all.into_iter().enumerate() {
            let Validator { mesh_key, mesh_address, state_address, .. } = validator;
            let index = current.index_of(mesh_key);
            let attendance = match missing.iter().find(|it| it.mesh_key == *mesh_key) {
                Some(it) if it.state_port_closed => "  STATE PORT CLOSED",
                Some(it) if it.connected => "  NOT SIGNING",
                Some(_) => "  UNREACHABLE",
                None if index.is_some() && status.quorum_margin.is_some() => "  signing",
                None => "",
            };
            let report = reports.get(row).map_or_else(String::new, |report| match report {
                Ok(Report { build, health, .. }) if is_behind(health, tip) => {
                    format!("  {build}  behind, at height {}", health.height)
                }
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
        if self.ask && !is_in_touch {
            say!(
                "the chain may have gone beyond height {tip}: delete no data on the word of this list"
            );
        }
        say!("membership {} after {} changes", next.membership(), next.serial());
        if let Ok(genesis) = self.remote.genesis() {
            let Governance { threshold, keys } = next.governance(&genesis);
            let keys: Vec<_> = keys.iter().map(ToString::to_string).collect();
            say!("governors: any {threshold} of {}", keys.join(" "));
            say!("block limit: {} transfers", next.block_limit(&genesis));
        }
        say!("protocol: {}", status::protocol(&status));
        say!("margin: {}", status::margin(&status));
        for change in &pending {
            say!("not final yet: {change}");
        }
        Ok(())
    }
}
