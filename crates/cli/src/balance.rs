//! `kestrel balance`.

use anyhow::Result;
use kestrel_client::{AccountQuery, Client};
use kestrel_ledger::{Account, Address};
use serde_json::json;

use crate::{params::RETRY_TIMEOUT, remote::Remote};

#[derive(clap::Args)]
pub struct Balance {
    /// The account: an address that starts with kes1, or bare hex
    address: Address,
    /// Answer at this height or a later one
    #[arg(long, value_name = "H")]
    min_height: Option<u64>,
    /// Take an answer from a node that is out of touch with the chain
    #[arg(long)]
    stale: bool,
    /// Take the node's word, without a proof
    #[arg(long)]
    no_verify: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Balance {
    pub async fn run(self) -> Result<()> {
        let query = AccountQuery { min_height: self.min_height, stale: self.stale, proof: false };
        let (height, account) = if self.no_verify {
            self.remote.connect(None).await?;
            let ask = |node: Client| async move { node.account(&self.address, query).await };
            let answer = self.remote.nodes()?.ask(RETRY_TIMEOUT, ask).await?;
            (answer.height, answer.account())
        } else {
            let mut client = self.remote.connect_verifying().await?;
            let verified = client.account_with(&self.address, query).await?;
            (verified.height, verified.account)
        };

        let Account { balance, nonce } = account.unwrap_or_default();
        if self.json {
            let answer = json!({
                "height": height,
                "exists": account.is_some(),
                "balance": balance.to_string(),
                "nonce": nonce.to_string(),
                "verified": !self.no_verify,
            });
            say!("{answer}");
        } else {
            say!("balance  {balance}{}", if account.is_some() { "" } else { " (no such account)" });
            say!("nonce    {nonce}");
            say!(
                "height   {height} ({})",
                if self.no_verify { "not verified" } else { "verified" }
            );
        }
        Ok(())
    }
}
