//! `kestrel fees`.

use anyhow::{Context, Result};
use serde_json::json;

use crate::{params::LOOKUP_TIMEOUT, remote::Remote};

#[derive(clap::Args)]
pub struct Args {
    /// At just this height, which must be one of the newest [default: the newest]
    #[arg(long, value_name = "H")]
    height: Option<u64>,
    // It gives the sum on a chain that has halted or ended. The gain was not measured. It is off because the sum may
    // then be out of date. Turn it on to audit a stopped chain. See journal/clients/poll-rule.md.
    /// Go without a poll that shows the chain to be alive
    #[arg(long)]
    stale: bool,
    // It gives output that a program can parse. The gain was not measured. It is off because people
    // read the plain form more easily. Turn it on in scripts. See journal/operating/operating.md.
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let mut client = self.remote.connect_for(LOOKUP_TIMEOUT, self.stale).await?;
        let (height, total) = client.fees(self.height).await.context("no sum of the fees")?;
        let genesis = client.trust().genesis();
        if self.json {
            say!("{}", json!({ "height": height, "total": total.to_string() }));
        } else {
            say!("fees     {}\nburned   {total}\nheight   {height} (verified)", genesis.fees());
        }
        if genesis.protocol() < 3 || !genesis.ancestors().is_empty() {
            eprintln!("Fees from before protocol 3 are not counted.");
        }
        Ok(())
    }
}
