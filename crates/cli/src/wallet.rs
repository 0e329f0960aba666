//! `kestrel balance` and `kestrel send`.

use std::{num::NonZeroU64, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail};
use kestrel_client::{AccountQuery, retry};
use kestrel_ledger::{Account, Address};
use kestrel_node::home::Secret;
use serde_json::json;

use crate::remote::Remote;

const PATIENCE: Duration = Duration::from_secs(30);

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
            let client = self.remote.connect(None).await?;
            let answer = retry(PATIENCE, || client.account(&self.address, query)).await?;
            (answer.height, answer.account())
        } else {
            let mut client = self.remote.verifying_client()?;
            self.remote.connect(Some(client.trust().genesis())).await?;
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

#[derive(clap::Args)]
pub struct Send {
    /// The sender's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The recipient: an address with a checksum, which starts with kes1
    #[arg(long, value_name = "ADDRESS", value_parser = Address::from_checksummed)]
    #[arg(required_unless_present = "to_hex")]
    to: Option<Address>,
    /// The recipient in bare hex, for programs. A wrong digit loses the money
    #[arg(long, value_name = "HEX", value_parser = Address::from_hex, conflicts_with = "to")]
    to_hex: Option<Address>,
    /// How much
    #[arg(long, value_name = "N")]
    amount: NonZeroU64,
    /// The transfer's nonce. With it, running the command again cannot pay twice
    /// [default: the sender's next]
    #[arg(long, value_name = "N")]
    nonce: Option<u64>,
    /// Return once the node has accepted it, which does not mean that it is saved
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Send {
    pub async fn run(self) -> Result<()> {
        let key = Secret::read(&self.key)?.account_key();
        let mut verifier = self.remote.verifying_client()?;
        let genesis = verifier.trust().genesis().clone();
        let client = self.remote.connect(Some(&genesis)).await?;

        let sender = verifier.account(&key.address()).await?.account.unwrap_or_default();
        let nonce = self.nonce.unwrap_or(sender.nonce);
        let to = self.to.or(self.to_hex).context("pass --to")?;
        let transfer = key.transfer(genesis.chain_id(), to, self.amount.get(), nonce);
        if nonce <= sender.nonce {
            sender.debit(&transfer).context("nothing was sent")?;
        }

        let (id, batch) = (transfer.id(), [transfer]);
        let unknown = || format!("it may still apply; to try again safely, add --nonce {nonce}");
        let submitted = retry(PATIENCE, || client.submit(&batch)).await.with_context(unknown)?;
        if let Some(rejected) = submitted.rejected.first() {
            bail!("the node rejected the transfer: {}", json!(rejected.code));
        }
        say!("transfer {id}");
        say!("nonce    {nonce}");
        if self.no_wait {
            return Ok(());
        }

        let height = client.wait_final(&id, PATIENCE).await.with_context(unknown)?;
        // The height is the node's word. That the nonce is spent by then is proven.
        let query = AccountQuery { min_height: Some(height), ..AccountQuery::default() };
        let after = verifier.account_with(&key.address(), query).await.with_context(unknown)?;
        if after.account.is_none_or(|account| account.nonce <= nonce) {
            bail!("the node calls it final, but its own proof says otherwise; {}", unknown());
        }
        say!("final at {height}");
        Ok(())
    }
}
