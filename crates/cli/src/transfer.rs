//! `kestrel transfer`. Only a success is proven: that a transfer is in no block is the node's word.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use kestrel_client::{TransferFate, retry};
use kestrel_ledger::{Transfer, TransferId};
use serde_json::json;

use crate::remote::Remote;

const PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The id that `kestrel send` printed. Equal payments with one nonce share an id
    id: TransferId,
    /// Look in this block, which may be older than those that the node indexes
    #[arg(long, value_name = "H")]
    height: Option<u64>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let mut verifying = self.remote.verifying_client()?.with_patience(PATIENCE);
        let client = self.remote.connect(Some(verifying.trust().genesis())).await?;
        let height = match self.height {
            Some(height) => height,
            None => match retry(PATIENCE, || client.transfer(&self.id)).await? {
                TransferFate::Final { height } => height,
                TransferFate::Pending => {
                    bail!("not final yet: the node holds it for a coming block")
                }
                TransferFate::Parked => {
                    bail!("not final yet: it cannot apply to its sender's account")
                }
                TransferFate::Dropped { reason, .. } => {
                    bail!("the node gave it up ({reason:?}), and knows of no block that holds it")
                }
            },
        };
        let block = verifying.block(height).await?;
        let found = block.transfers().iter().find(|transfer| transfer.id() == self.id);
        let found = found.with_context(|| format!("it is not in block {height}"))?;
        if self.json {
            say!("{}", json!({ "height": height, "transfer": found }));
        } else {
            let Transfer { from, to, amount, nonce, .. } = found;
            say!("from     {from}\nto       {to}\namount   {amount}\nnonce    {nonce}");
            say!("final at {height} (verified)");
        }
        Ok(())
    }
}
