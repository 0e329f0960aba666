//! `kestrel receipt`.

use std::{
    fs::File,
    io::{self, IsTerminal, Read, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use kestrel_client::{VerifyingClient, verify_receipt};
use kestrel_ledger::{Proven, ProvenReceipt, Transfer, TransferId, Wire};

use crate::{params::LOOKUP_TIMEOUT, remote::Remote, transfer, utc::utc};

/// Far more than any receipt has.
const MAX_BYTES: u64 = 16 << 20;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("what").required(true).args(["id", "check", "renew"])))]
pub struct Args {
    /// The id of a transfer or a bundle. Its receipt goes to standard output
    id: Option<TransferId>,
    /// Look in this block, which may be older than those that the node indexes
    #[arg(long, value_name = "H", requires = "id")]
    height: Option<u64>,
    /// Which transfer of a split, from 1
    #[arg(long, value_name = "N", requires = "id")]
    part: Option<usize>,
    /// Check a receipt against the genesis or the checkpoint alone, and print what it proves
    #[arg(long, value_name = "FILE")]
    check: Option<PathBuf>,
    /// Prove a receipt under today's validators, also on a chain that continues its own, and write the new one to standard output
    #[arg(long, value_name = "FILE")]
    renew: Option<PathBuf>,
    #[command(flatten)]
    remote: Remote,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        if let Some(file) = &self.check {
            let payment = verify_receipt(&self.remote.unexpired_trust()?, &read(file)?).context(
                "not proven by this genesis or checkpoint. If the validators or the chain have changed since, use --renew",
            )?;
            say!("{}", describe(&payment));
            eprintln!(
                "Checked offline. If a new chain continues this one, only --renew on that shows that it stands."
            );
            return Ok(());
        }
        let mut client = self.remote.connect_verifying().await?.with_retry_timeout(LOOKUP_TIMEOUT);
        let (payment, receipt) = match (self.id, &self.renew) {
            (Some(id), _) => self.fetch(&mut client, id).await?,
            (None, file) => {
                let old = read(file.as_deref().context("give an id or a file")?)?;
                client.renew(&old.receipt).await.context("not proven")?
            }
        };
        eprintln!("{}", describe(&payment));
        if io::stdout().is_terminal() {
            eprintln!("To keep the receipt, which is binary, add `> {}`.", unused_name());
            return Ok(());
        }
        io::stdout().write_all(&receipt.to_bytes())?;
        Ok(io::stdout().flush()?)
    }

    async fn fetch(
        &self,
        client: &mut VerifyingClient,
        id: TransferId,
    ) -> Result<(Proven, ProvenReceipt)> {
        let transfer::Found { height, parts, .. } =
            transfer::look_up(client, id, self.height).await?;
        let part = self.part.or((parts.len() == 1).then_some(1));
        let Some(place) = part.and_then(|it| parts.get(it.checked_sub(1)?)?.place) else {
            bail!("it has {0} transfers: give --part, from 1 to {0}", parts.len());
        };
        client.receipt(height, place).await.context("it is final, but no node gives a receipt")
    }
}

/// A name that no file here has. A shell empties the file after `>` before the command runs, so a hint must
/// not be taken for the receipt that is being renewed, or for any other.
fn unused_name() -> String {
    let mut names = (1..).map(|number| format!("new-{number}.receipt"));
    names.find(|it| Path::new(it).symlink_metadata().is_err()).expect("the names never end")
}

fn read(path: &Path) -> Result<ProvenReceipt> {
    let (mut bytes, name) = (Vec::new(), path.display());
    File::open(path)
        .and_then(|it| it.take(MAX_BYTES).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {name}"))?;
    ProvenReceipt::from_bytes(&bytes).ok().with_context(|| format!("{name} is not a receipt"))
}

fn describe(Proven { chain_id, height, place, timestamp, transfer, fee, .. }: &Proven) -> String {
    let (Transfer { from, to, amount, nonce, .. }, time) = (transfer, utc(timestamp / 1000));
    let reference = transfer.reference().map(|it| format!("for      {it}\n")).unwrap_or_default();
    format!(
        "from     {from}\nto       {to}\namount   {amount}\n{reference}nonce    {nonce}\nfee      {fee}\n\
         chain    {chain_id}\ntime     {time}\nfinal at {height}.{place} (verified)"
    )
}
