//! `kestrel watch`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_ledger::Address;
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
    /// The last block [default: it goes on until it is stopped]
    #[arg(long, value_name = "H")]
    to_height: Option<u64>,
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
        let client = self.remote.connect_verifying().await?.with_retry_timeout(RETRY_TIMEOUT);

        let mut watch = client.watch(self.addresses, first);
        for height in first..=last {
            let payments = loop {
                match watch.next().await {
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
        !(file.is_file() && Secret::read(file).is_ok()),
        "{name} looks like a key file: `kestrel address {name}` prints its address. If it \
         holds an address, give that as an argument"
    );
    let addresses = table::addresses(file).with_context(|| format!("cannot read {name}"))?;
    ensure!(!addresses.is_empty(), "{name} holds no address");
    Ok(addresses)
}
