//! `kestrel send`.
//!
//! Commands that share a key file take turns, and each first settles the payment of the one before.
//! So none signs a nonce that is spoken for, and running a command again after a crash or a timeout
//! finishes its payment and does not make a second.

mod record;

use std::{num::NonZeroU64, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use kestrel_client::{AccountQuery, Error, Payment, VerifyingClient};
use kestrel_ledger::{Address, Transfer};
use kestrel_node::home::Secret;

use self::record::{Record, Stage};
use crate::remote::Remote;

const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("what").required(true).args(["to", "to_hex", "resume"])))]
pub struct Send {
    /// The sender's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The recipient: an address with a checksum, which starts with kes1
    #[arg(long, value_name = "ADDRESS", value_parser = Address::from_checksummed)]
    to: Option<Address>,
    /// The recipient in bare hex, for programs. A wrong digit loses the money
    #[arg(long, value_name = "HEX", value_parser = Address::from_hex)]
    to_hex: Option<Address>,
    /// How much
    #[arg(long, value_name = "N", required_unless_present = "resume")]
    amount: Option<NonZeroU64>,
    /// Pay only if this is the sender's next nonce
    #[arg(long, value_name = "N")]
    nonce: Option<u64>,
    /// Return once the node has accepted it, which does not mean that it is paid. The next `send`
    /// with this key file sees it through
    #[arg(long)]
    no_wait: bool,
    /// Make no new payment: see the last one through, and succeed only if it is paid
    #[arg(long, conflicts_with_all = ["amount", "nonce", "no_wait"])]
    resume: bool,
    /// Where the key's last payment is kept. Use one file for all payments of a key
    /// [default: beside the key file]
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    #[command(flatten)]
    remote: Remote,
}

impl Send {
    pub async fn run(self) -> Result<()> {
        let key = Secret::read(&self.key)?.account_key();
        let mut client = self.remote.verifying_client()?.with_patience(PATIENCE);
        let genesis = client.trust().genesis().clone();
        self.remote.connect(Some(&genesis)).await?;
        let record = Record::lock(&self.key, self.record, genesis.chain_id())?;
        let last = record.load()?;
        let is_foreign = last.is_some_and(|(last, _)| last.transfer.from != key.address());
        ensure!(!is_foreign, "{} holds another key's payment", record.path().display());

        let Some((to, amount)) = self.to.or(self.to_hex).zip(self.amount) else {
            let (payment, stage) = last.context("no payment of this key is on record")?;
            show(&payment)?;
            return report(settle(&mut client, &record, &payment, stage).await?);
        };
        if let Some((last, stage)) = last {
            let height = clear(&mut client, &record, &last, stage).await?;
            // A node that is behind would name a nonce that is used.
            let query = AccountQuery { min_height: Some(height), ..AccountQuery::default() };
            client.account_with(&key.address(), query).await.context("nothing was sent")?;
        }

        let payment = client.prepare(&key, to, amount.get()).await.context("nothing was sent")?;
        let next = payment.transfer.nonce;
        let is_due = self.nonce.is_none_or(|nonce| nonce == next);
        ensure!(is_due, "nothing was sent: the sender's next nonce is {next}");
        record.save(&payment, Stage::Signed).context("nothing was sent")?;
        show(&payment)?;
        if !self.no_wait {
            return report(settle(&mut client, &record, &payment, Stage::Signed).await?);
        }
        client.submit(&payment).await.with_context(|| unsettled(&record, &payment))?;
        record.save(&payment, Stage::Accepted)?;
        eprintln!("Accepted, and not paid yet. `kestrel send --resume` waits until it is.");
        Ok(())
    }
}

/// How the chain settled a payment.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Outcome {
    /// False if another transfer took its nonce.
    paid: bool,
    /// The block that used its nonce.
    height: u64,
}

/// Sends a payment until the chain has settled it, unless that is on record.
async fn settle(
    client: &mut VerifyingClient,
    record: &Record,
    payment: &Payment,
    stage: Stage,
) -> Result<Outcome> {
    if let Stage::Settled(outcome) = stage {
        return Ok(outcome);
    }
    let outcome = match client.send(payment).await {
        Ok(receipt) => Outcome { paid: true, height: receipt.height },
        Err(Error::Conflict { height }) => Outcome { paid: false, height },
        Err(error) => return Err(error).with_context(|| unsettled(record, payment)),
    };
    record.save(payment, Stage::Settled(outcome)).with_context(|| unsettled(record, payment))?;
    Ok(outcome)
}

/// Settles the previous command's payment, and returns the height at which its nonce was used.
/// Fails, once, if the outcome is not the one that its command reported.
async fn clear(
    client: &mut VerifyingClient,
    record: &Record,
    last: &Payment,
    stage: Stage,
) -> Result<u64> {
    let settled = settle(client, record, last, stage).await;
    let Outcome { paid, height } = settled.context("nothing new was sent")?;
    match (stage, paid) {
        (Stage::Signed, true) => bail!(
            "nothing new was sent: {}, whose command did not finish, is paid in block {height}; \
             run this again only to make another payment",
            describe(last)
        ),
        (Stage::Accepted, false) => bail!(
            "nothing new was sent: {}, sent with --no-wait, was not paid, because a copy of this \
             key took its nonce in block {height}; make both payments again",
            describe(last)
        ),
        _ => Ok(height),
    }
}

fn show(payment: &Payment) -> Result<()> {
    say!("transfer {}", payment.transfer.id());
    say!("nonce    {}", payment.transfer.nonce);
    Ok(())
}

fn report(Outcome { paid, height }: Outcome) -> Result<()> {
    ensure!(paid, "not paid, and safe to make again: {}", Error::Conflict { height });
    say!("final at {height}");
    Ok(())
}

fn describe(Payment { transfer: Transfer { amount, to, .. }, .. }: &Payment) -> String {
    format!("the payment of {amount} to {to}")
}

fn unsettled(record: &Record, payment: &Payment) -> String {
    format!(
        "{} may or may not be paid; it is kept in {}, and `kestrel send --resume` finds out safely",
        describe(payment),
        record.path().display()
    )
}
