//! `kestrel transfer`. Only a success is proven: that a transfer is in no block is the node's word.

use std::{cell::RefCell, collections::BTreeSet};

use anyhow::{Context, Result};
use futures::future::select_ok;
use kestrel_client::{
    ApiError, Client, Error, ErrorCode, TransferFate, VerifyError, VerifyingClient,
};
use kestrel_ledger::{Transfer, TransferId};
use serde_json::json;
use tokio::time::timeout;

use crate::{
    params::{CLAIM_TIMEOUT, LOOKUP_TIMEOUT},
    remote::Remote,
};

#[derive(clap::Args)]
pub struct Args {
    /// The id that `kestrel send` printed. Equal payments with one nonce share an id
    id: TransferId,
    /// Look in this block, which may be older than those that the node indexes
    #[arg(long, value_name = "H")]
    height: Option<u64>,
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
        let mut verifying =
            self.remote.connect_verifying().await?.with_retry_timeout(LOOKUP_TIMEOUT);
        let (height, found) = match self.height {
            Some(height) => {
                let found = find(&mut verifying, height, self.id).await?;
                (height, found.with_context(|| format!("it is not in block {height}"))?)
            }
            None => search(&verifying, self.id).await?,
        };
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

async fn find(
    client: &mut VerifyingClient,
    height: u64,
    id: TransferId,
) -> Result<Option<Transfer>, Error> {
    Ok(client.standing_block(height).await?.transfers().iter().find(|it| it.id() == id).copied())
}

/// Asks each node until one names a block that does hold the transfer.
async fn search(client: &VerifyingClient, id: TransferId) -> Result<(u64, Transfer), Error> {
    let prove = async |height| {
        let found = find(&mut client.clone(), height, id).await?;
        Ok::<_, Error>((height, found.ok_or(VerifyError::Contradiction)?))
    };
    let (prove, slow) = (&prove, &RefCell::new(BTreeSet::new()));
    let ask = |node: Client| async move {
        let why = match node.past(ErrorCode::NotFound, || node.transfer(&id)).await? {
            TransferFate::Final { height } => {
                if !slow.borrow().contains(&height)
                    && let Ok(proven) = timeout(CLAIM_TIMEOUT, prove(height)).await
                {
                    return proven;
                }
                slow.borrow_mut().insert(height);
                format!("block {height} comes slowly")
            }
            TransferFate::Pending => "not final yet: the node holds it for a coming block".into(),
            TransferFate::Parked => "not final yet: it cannot apply to its sender's account".into(),
            TransferFate::Dropped { reason, .. } => {
                format!("the node gave it up ({reason:?}), and knows of no block that holds it")
            }
        };
        Err(ApiError::new(ErrorCode::NotFound, why).into())
    };
    let found = client.nodes().ask(LOOKUP_TIMEOUT, ask).await;
    if found.is_ok() || slow.borrow().is_empty() {
        return found;
    }
    // The slow link may be this machine's own.
    let proofs = slow.take().into_iter().map(|height| Box::pin(prove(height)));
    Ok(select_ok(proofs).await?.0)
}
