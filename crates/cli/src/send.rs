//! `kestrel send`.
//!
//! Commands that share a key file take turns, and each first settles the payment of the one before.
//! So none signs a nonce that is spoken for. A command that is run again cannot know whether its
//! first run was seen to succeed, so it finishes a payment for certain only if it names one: by its
//! id, or by a file of its own.

mod record;

use std::{num::NonZeroU64, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use kestrel_client::{AccountQuery, Error, Payment, VerifyingClient};
use kestrel_ledger::{AccountKey, Address, Fees, Transfer, TransferId};
use kestrel_node::home::Secret;

use self::record::{Record, Stage};
use crate::{params::RETRY_TIMEOUT, remote::Remote};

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
    /// A file for this payment alone, such as invoice-17.json. However often the command is run,
    /// and wherever it is killed, it pays once and succeeds only if that is done
    #[arg(long, value_name = "FILE", conflicts_with = "no_wait")]
    once: Option<PathBuf>,
    /// Make no new payment: see the last one through, and succeed only if it has this id and is paid
    #[arg(long, value_name = "ID", conflicts_with_all = ["amount", "nonce", "no_wait", "once"])]
    resume: Option<TransferId>,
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
        let mut client = self.remote.connect_verifying().await?.with_retry_timeout(RETRY_TIMEOUT);
        let genesis = client.trust().genesis().clone();
        let record = Record::lock(&self.key, self.record.clone(), genesis.chain_id())?;
        let last = record.load()?;
        let is_foreign = last.is_some_and(|(last, _)| last.transfer.from != key.address());
        ensure!(!is_foreign, "{} holds another key's payment", record.path().display());

        let Some((to, amount)) = self.to.or(self.to_hex).zip(self.amount) else {
            let (payment, stage) = last
                .filter(|(last, _)| Some(last.transfer.id()) == self.resume)
                .context("that is not this key's last payment: try `kestrel transfer ID`")?;
            show(&payment, genesis.fees())?;
            return report(finish(&mut client, &record, &payment, stage).await?);
        };
        if let Some((last, stage)) = last {
            let height = clear(&mut client, &record, &last, stage).await?;
            // A node that is behind would name a nonce that is used.
            let query = AccountQuery { min_height: Some(height), ..AccountQuery::default() };
            client.account_with(&key.address(), query).await.context("nothing was sent")?;
        }

        let stage = if self.once.is_some() { Stage::Named } else { Stage::Signed };
        let payment = loop {
            let signed = self.sign_or_load(&mut client, &key, to, amount.get()).await;
            let payment = signed.context("nothing was sent")?;
            record.save(&payment, stage).context("nothing was sent")?;
            show(&payment, genesis.fees())?;
            if self.no_wait {
                break payment;
            }
            match (finish(&mut client, &record, &payment, stage).await?, &self.once) {
                // It is proven that these bytes will never be paid, so others take their place.
                (Outcome { paid: false, .. }, Some(file)) => record::remove(file, &payment)?,
                (outcome, _) => return report(outcome),
            }
        };
        client.submit(&payment).await.with_context(|| unsettled(&payment))?;
        let id = payment.transfer.id();
        eprintln!("Accepted, and not paid yet. `kestrel send --resume {id}` waits until it is.");
        record.save(&payment, Stage::Accepted)
    }

    /// The payment in the file of `--once`, or else a new one, which is then put there.
    async fn sign_or_load(
        &self,
        client: &mut VerifyingClient,
        key: &AccountKey,
        to: Address,
        amount: u64,
    ) -> Result<Payment> {
        loop {
            if let Some(file) = &self.once
                && let Some(saved @ Payment { transfer, .. }) = record::read(file)?
            {
                let is_same = (transfer.from, transfer.to, transfer.amount)
                    == (key.address(), to, amount)
                    && transfer.is_signed(client.trust().genesis().chain_id());
                ensure!(is_same, "{} holds another payment", file.display());
                return Ok(saved);
            }
            let payment = client.prepare(key, to, amount).await?;
            let next = payment.transfer.nonce;
            ensure!(self.nonce.is_none_or(|it| it == next), "the sender's next nonce is {next}");
            // A copy of the key has another lock, and may have been first with the same file.
            if self.once.as_ref().map_or(Ok(true), |file| record::create(file, &payment))? {
                return Ok(payment);
            }
        }
    }
}

/// How the chain settled a payment.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Outcome {
    /// False if another transfer took its nonce.
    paid: bool,
    /// The block that used its nonce.
    height: u64,
    /// Whether the transfer in that block has this payment's id.
    #[serde(default)]
    has_same_id: bool,
}

impl Outcome {
    /// What to add to the news that a payment has lost its nonce.
    fn caveat(self) -> &'static str {
        match self.has_same_id {
            true => {
                " (it is an equal payment, so the id shows as final and the receiver has the \
                 amount once: pay again only if two payments were meant)"
            }
            false => "",
        }
    }
}

/// Sends a payment until the chain has settled it, unless that is on record.
async fn settle(client: &mut VerifyingClient, payment: &Payment, stage: Stage) -> Result<Outcome> {
    if let Stage::Settled(outcome) = stage {
        return Ok(outcome);
    }
    match client.send(payment).await {
        Ok(receipt) => Ok(Outcome { paid: true, height: receipt.height, has_same_id: true }),
        Err(Error::Conflict { height, has_same_id }) => {
            Ok(Outcome { paid: false, height, has_same_id })
        }
        Err(error) => Err(error).with_context(|| unsettled(payment)),
    }
}

/// Settles this command's payment.
async fn finish(
    client: &mut VerifyingClient,
    record: &Record,
    payment: &Payment,
    stage: Stage,
) -> Result<Outcome> {
    let outcome = settle(client, payment, stage).await?;
    if outcome.paid {
        // Said first, since the next command takes a settled payment for one that was reported.
        say!("final at {}", outcome.height);
    }
    record.save(payment, Stage::Settled(outcome))?;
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
    let settled = settle(client, last, stage).await;
    let outcome @ Outcome { paid, height, .. } = settled.context("nothing new was sent")?;
    record.save(last, Stage::Settled(outcome)).context("nothing new was sent")?;
    match (stage, paid) {
        (Stage::Signed, true) => bail!(
            "nothing new was sent: {}, whose command did not finish, is paid in block {height}; \
             run this again only to make another payment",
            describe(last)
        ),
        (Stage::Accepted, false) => bail!(
            "nothing new was sent: {}, sent with --no-wait, was not paid, because a copy of this \
             key took its nonce in block {height}{}; make both payments again",
            describe(last),
            outcome.caveat()
        ),
        _ => Ok(height),
    }
}

fn show(payment: &Payment, fees: Fees) -> Result<()> {
    say!("transfer {}", payment.transfer.id());
    say!("nonce    {}", payment.transfer.nonce);
    if !fees.is_zero() {
        say!("fees     {fees}");
    }
    Ok(())
}

fn report(outcome @ Outcome { paid, height, has_same_id }: Outcome) -> Result<()> {
    let conflict = Error::Conflict { height, has_same_id };
    ensure!(paid || has_same_id, "not paid, and safe to make again: {conflict}");
    ensure!(paid, "not paid by this command: {conflict}{}", outcome.caveat());
    Ok(())
}

fn describe(Payment { transfer: Transfer { amount, to, .. }, .. }: &Payment) -> String {
    format!("the payment of {amount} to {to}")
}

fn unsettled(payment: &Payment) -> String {
    format!(
        "{} may or may not be paid, and `kestrel send --resume {}` finds out safely",
        describe(payment),
        payment.transfer.id()
    )
}
