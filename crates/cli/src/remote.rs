//! The flags that say which node to ask, and which chain to believe.

use std::{env, net::Ipv4Addr, path::PathBuf};

use anyhow::{Result, anyhow, bail};
use kestrel_client::{Client, Error, VerifyingClient};
use kestrel_ledger::{Genesis, Trust};
use kestrel_node::{config::Listen, home};

#[derive(clap::Args)]
#[command(next_help_heading = "Node and chain")]
pub struct Remote {
    /// Take the API's address, the genesis and the checkpoint from this node's home
    /// [default: $KESTREL_HOME]
    #[arg(long, value_name = "DIR")]
    home: Option<PathBuf>,
    /// The node to ask [default: that of --home, $KESTREL_API, that of $KESTREL_HOME, or
    /// http://127.0.0.1:9000]
    #[arg(long, value_name = "URL")]
    api: Option<String>,
    /// The chain's genesis file [default: that of --home, $KESTREL_GENESIS, or that of
    /// $KESTREL_HOME]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// A validator set to trust in place of genesis's [default: the home's]
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
}

impl Remote {
    /// A flag, or else its variable. Whatever was typed wins over the environment, and `--home`
    /// stands for all the other settings, so it hides their variables too.
    fn setting<T: Clone + From<String>>(&self, flag: &Option<T>, variable: &str) -> Option<T> {
        let inherited = env::var(variable).ok().filter(|it| self.home.is_none() && !it.is_empty());
        flag.clone().or(inherited.map(T::from))
    }

    fn home(&self) -> Option<PathBuf> {
        self.setting(&self.home, "KESTREL_HOME")
    }

    pub fn client(&self) -> Result<Client> {
        let mut address = match (&self.setting(&self.api, "KESTREL_API"), &self.home()) {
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
        match (&self.setting(&self.genesis, "KESTREL_GENESIS"), &self.home()) {
            (Some(file), _) => Ok(home::read_json(file)?),
            (None, Some(home)) => Ok(home::read_json(&home.join(home::GENESIS_FILE))?),
            (None, None) => bail!("this needs the chain's genesis: pass --genesis or --home"),
        }
    }

    pub fn verifying_client(&self) -> Result<VerifyingClient> {
        let genesis = self.genesis()?;
        let trust = match (&self.checkpoint, &self.home()) {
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
