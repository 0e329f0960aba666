//! `kestrel watch`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use kestrel_client::{Error, Watch};
use kestrel_ledger::{Address, ChainId, Digest};
use kestrel_node::home::Secret;

use crate::{params::RETRY_TIMEOUT, remote::Remote, table};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("who").required(true).multiple(true)))]
pub struct Args {
    /// Addresses that start with kes1, or bare hex
    #[arg(group = "who", value_name = "ADDRESS")]
    addresses: Vec<Address>,
    /// More addresses: one a line, or the column `address` of a CSV file. There may be millions
    #[arg(long, group = "who", value_name = "FILE")]
    addresses_file: Option<PathBuf>,
    /// The first block. To resume, give one more than the last height that you have dealt with
    #[arg(long, value_name = "H")]
    from_height: u64,
    /// The hash of the block before the first. On a chain that continues another, this or --chain is needed
    #[arg(long, value_name = "HASH")]
    after: Option<Digest>,
    /// The id of the chain that the heights are of
    #[arg(long, value_name = "ID")]
    chain: Option<ChainId>,
    /// The last block [default: it goes on until it is stopped]
    #[arg(long, value_name = "H")]
    to_height: Option<u64>,
    // It reads the blocks of a chain that has halted or ended. The gain was not measured. It is off because
    // an ended chain's last blocks may be void. Turn it on for blocks up to the one that a new genesis file
    // names, and check that block's hash. See journal/clients/poll-rule.md.
    /// Take blocks without a poll that shows the chain to be alive
    #[arg(long)]
    stale: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Args {
    pub async fn run(mut self) -> Result<()> {
        if let Some(file) = &self.addresses_file {
            self.addresses.extend(read_addresses(file)?);
        }
        let (first, last) = (self.from_height.max(1), self.to_height.unwrap_or(u64::MAX));
        ensure!(first <= last, "--to-height is below the first block");
        let client = self.remote.connect_for(RETRY_TIMEOUT, self.stale).await?;
        let mut watch = client.watch(self.addresses, first);
        watch = self.after.into_iter().fold(watch, Watch::after);
        watch = self.chain.into_iter().fold(watch, Watch::on_chain);
        for height in first..=last {
            let payments = loop {
                match watch.next().await {
                    // Only a watch without an end waits for a halt to end.
                    Err(error @ Error::Unpolled(_)) if self.to_height.is_some() => bail!(error),
                    Err(error) if error.is_retryable() => {
                        eprintln!("warning: still waiting for block {height}: {error}");
                    }
                    result => {
                        break result.with_context(|| format!("cannot get block {height}"))?;
                    }
                }
            };
            say!("{}", serde_json::to_string(&payments)?);
        }
        Ok(())
    }
}

/// The addresses in a file: one a line, or a table's column `address`. There is at least one.
pub fn read_addresses(file: &Path) -> Result<Vec<Address>> {
    let name = file.display();
    // Only its mode tells a key from one address in hex. A pipe has that mode too.
    ensure!(
        !(Secret::is_encrypted(file) || file.is_file() && Secret::read(file).is_ok()),
        "{name} looks like a key file: `kestrel address {name}` prints its address. If it \
         holds an address, give that as an argument"
    );
    let addresses = table::addresses(file).with_context(|| format!("cannot read {name}"))?;
    ensure!(!addresses.is_empty(), "{name} holds no address");
    Ok(addresses)
}
