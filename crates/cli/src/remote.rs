//! The flags that say which node to ask, and which chain to believe.

use std::{net::Ipv4Addr, path::PathBuf};

use anyhow::{Result, anyhow, bail};
use kestrel_client::{Client, Error, VerifyingClient};
use kestrel_ledger::{Genesis, Trust};
use kestrel_node::{config::Listen, home};

#[derive(clap::Args)]
#[command(next_help_heading = "Node and chain")]
pub struct Remote {
    /// Take the API's address, the genesis and the checkpoint from this node's home
    #[arg(long, env = "KESTREL_HOME", value_name = "DIR")]
    home: Option<PathBuf>,
    /// The node to ask [default: the home's, or http://127.0.0.1:9000]
    #[arg(long, env = "KESTREL_API", value_name = "URL")]
    api: Option<String>,
    /// The chain's genesis file [default: the home's]
    #[arg(long, env = "KESTREL_GENESIS", value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// A validator set to trust in place of genesis's [default: the home's]
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
}

impl Remote {
    pub fn client(&self) -> Result<Client> {
        let mut address = match (&self.api, &self.home) {
            (Some(url), _) => return Ok(Client::new(url)?),
            (None, Some(home)) => home::read_config(home)?.listen.api,
            (None, None) => Listen::default().api,
        };
        if address.ip().is_unspecified() {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        Ok(Client::new(&format!("http://{address}"))?)
    }

    /// Never from the node: one that could choose the genesis could prove anything.
    pub fn genesis(&self) -> Result<Genesis> {
        match (&self.genesis, &self.home) {
            (Some(file), _) => Ok(home::read_json(file)?),
            (None, Some(home)) => Ok(home::read_json(&home.join(home::GENESIS_FILE))?),
            (None, None) => bail!("this needs the chain's genesis: pass --genesis or --home"),
        }
    }

    pub fn verifying_client(&self) -> Result<VerifyingClient> {
        let genesis = self.genesis()?;
        let trust = match (&self.checkpoint, &self.home) {
            (Some(file), _) => Trust::pinned(&genesis, &home::read_json(file)?)?,
            (None, Some(home)) => home::read_trust(home, &home::read_config(home)?, &genesis)?,
            (None, None) => Trust::new(&genesis),
        };
        Ok(VerifyingClient::pinned(self.client()?, &genesis, &trust.checkpoint())?)
    }

    /// A client of a node that has just answered, and for the right chain. Calls that retry would
    /// take long to find that none is there.
    pub async fn connect(&self, genesis: Option<&Genesis>) -> Result<Client> {
        let client = self.client()?;
        let status = client.status().await.map_err(|error| explain(&client, error))?;
        if let (Some(theirs), Some(genesis)) = (status.chain_id, genesis)
            && theirs != *genesis.chain_id()
        {
            bail!("{} is on another chain ({theirs}): check --api and --genesis", client.url());
        }
        Ok(client)
    }
}

/// Turns a failure to connect into advice.
pub fn explain(client: &Client, error: Error) -> anyhow::Error {
    match error {
        Error::Transport(_) => {
            anyhow!("no answer from {}: start the node, or pass --api or --home", client.url())
        }
        other => other.into(),
    }
}
