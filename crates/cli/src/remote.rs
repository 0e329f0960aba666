//! The flags that say which node to ask, and which chain to believe.

mod resident;

use std::{
    collections::HashMap,
    env, fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::select_ok;
use kestrel_client::{
    Client, Error, Nodes, Overview, Phase, Status, Validators, VerifyingClient, retry,
};
use kestrel_ledger::{Genesis, Trust, unix_ms};
use kestrel_node::{config::Listen, home};
use parking_lot::Mutex;

pub use self::resident::Resident;
use crate::params::{CONNECT_TIMEOUT, REDIAL_TIMEOUT};

#[derive(clap::Args)]
#[command(next_help_heading = "Node and chain")]
pub struct Remote {
    /// Take the API's address, the genesis and the checkpoint from this node's home
    /// [default: $KESTREL_HOME]
    #[arg(long, value_name = "DIR")]
    home: Option<PathBuf>,
    /// The node to ask, by http or https. Repeat, or separate with commas, to name others for when
    /// it fails or lies [default: that of --home, $KESTREL_API, that of $KESTREL_HOME, or
    /// http://127.0.0.1:9000]
    #[arg(long, value_name = "URL")]
    api: Vec<String>,
    /// For https, trust the certificate authorities in this PEM file and not the system's
    /// [default: $KESTREL_CA_FILE]
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// The chain's genesis file [default: that of --home, $KESTREL_GENESIS, or that of
    /// $KESTREL_HOME]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    // A checkpoint keeps retired keys from forging a history, and spares the walk through the
    // changes of the set, which took 1.2 s for 1,000 handovers. There is none by default, because
    // only the user can choose one to trust. Give one once the set has changed or genesis has
    // expired. See journal/chain/headers-and-set-changes.md and journal/chain/trusting-period.md.
    /// A validator set to trust in place of genesis's [default: that of --home,
    /// $KESTREL_CHECKPOINT, or that of $KESTREL_HOME]
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    // It lets a command go on from a validator set that is older than the trusting period. The gain
    // was not measured. It is off because keys that have retired since could forge a history. Turn
    // it on for one start or call, after checking the set with someone you trust, if no recent
    // checkpoint can be had. See journal/chain/trusting-period.md.
    /// Believe the genesis or the checkpoint although the chain's trusting period has run out
    #[arg(long)]
    accept_expired: bool,
}

/// Where one node shows its status.
pub struct Ports {
    pub api: Client,
    operators: Option<Client>,
}

impl Ports {
    /// With the port that gave it. The operators' comes first, since clients cannot fill it. It is closed while
    /// the node runs with an earlier config.
    pub async fn overview(&self) -> Result<(&Client, Overview)> {
        if let Some(port) = &self.operators
            && let Ok(overview) = port.overview().await
        {
            return Ok((port, overview));
        }
        Ok((&self.api, self.api.overview().await.map_err(|it| explain(&self.api, it))?))
    }
}

impl Remote {
    /// The nodes at these URLs, for a command that has no genesis yet.
    pub fn at(api: Vec<String>, ca_file: Option<PathBuf>) -> Self {
        Self { home: None, api, ca_file, genesis: None, checkpoint: None, accept_expired: false }
    }

    /// The node that runs in `home`.
    pub fn of_home(home: &Path) -> Self {
        Self { home: Some(home.into()), ..Self::at(Vec::new(), None) }
    }

    /// A flag, or else its variable. Whatever was typed wins over the environment, and `--home`
    /// stands for all the other settings, so it hides their variables too.
    fn setting<T: Clone + From<String>>(&self, flag: &Option<T>, variable: &str) -> Option<T> {
        let inherited = env::var(variable).ok().filter(|it| self.home.is_none() && !it.is_empty());
        flag.clone().or(inherited.map(T::from))
    }

    fn home(&self) -> Option<PathBuf> {
        self.setting(&self.home, "KESTREL_HOME")
    }

    fn urls(&self) -> Result<Vec<String>> {
        let typed = Some(self.api.join(",")).filter(|_| !self.api.is_empty());
        let address = match (self.setting(&typed, "KESTREL_API"), &self.home()) {
            (Some(urls), _) => return Ok(urls.split(',').map(|url| url.trim().into()).collect()),
            (None, Some(home)) => home::read_config(home)?.listen.api,
            (None, None) => Listen::default().api,
        };
        Ok(vec![local_url(address)])
    }

    fn clients(&self) -> Result<Vec<Client>> {
        let read = |file: PathBuf| {
            fs::read(&file).with_context(|| format!("cannot read {}", file.display()))
        };
        let pem = self.setting(&self.ca_file, "KESTREL_CA_FILE").map(read).transpose()?;
        let client = |url: &String| match &pem {
            Some(pem) => Client::with_authorities(url, pem),
            None => Client::new(url),
        };
        let urls = self.urls()?;
        let clients = urls.iter().enumerate().map(|(at, url)| match client(url) {
            // It may be the first part of a password that has a comma.
            Err(Error::BadUrl(_)) if urls[at + 1..].iter().any(|it| it.contains('@')) => {
                bail!(
                    "URL {} of the list is not an address; in a password, write `,` as %2C",
                    at + 1
                )
            }
            client => Ok(client?),
        });
        clients.collect()
    }

    /// The first of the nodes.
    pub fn client(&self) -> Result<Client> {
        Ok(self.clients()?.swap_remove(0))
    }

    /// The same with its operators' port, if a home names it.
    pub fn ports(&self) -> Result<Ports> {
        let is_named =
            !self.api.is_empty() || self.setting::<String>(&None, "KESTREL_API").is_some();
        let config =
            self.home().filter(|_| !is_named).map(|it| home::read_config(&it)).transpose()?;
        let operators =
            config.and_then(|it| it.listen.operators).map(|it| Client::new(&local_url(it)));
        Ok(Ports { api: self.client()?, operators: operators.transpose()? })
    }

    /// Each of them, and the node of `$KESTREL_HOME` if only `$KESTREL_API` has put another before it. A recipe
    /// that waits for a node then acts on that home.
    pub fn nodes_that_may_be_meant(&self) -> Result<Vec<(Ports, Option<Resident>)>> {
        let named = self.clients()?.into_iter().map(|api| (Ports { api, operators: None }, None));
        let mut nodes = Vec::from_iter(named);
        let is_of_a_node = |home: &PathBuf| home.join(home::CONFIG_FILE).exists();
        if let Some(home) = self.home().filter(|it| self.api.is_empty() && is_of_a_node(it)) {
            let ports = Self::of_home(&home).ports()?;
            nodes.retain(|(other, _)| other.api.url() != ports.api.url());
            nodes.push((ports, Some(Resident::of(&home)?)));
        }
        Ok(nodes)
    }

    /// All of the nodes. With only one, its failure is the command's error and needs no warning.
    pub fn nodes(&self) -> Result<Nodes> {
        let clients = self.clients()?;
        let (has_others, last_said) = (clients.len() > 1, Mutex::new(HashMap::new()));
        Ok(Nodes::new(clients)?.on_fault(move |url, error| {
            let said = last_said.lock().insert(url.to_owned(), error.to_string());
            if has_others && said != Some(error.to_string()) {
                eprintln!("warning: {url}: {error}");
            }
        }))
    }

    /// Never from the node: one that could choose the genesis could prove anything.
    pub fn genesis(&self) -> Result<Genesis> {
        match (&self.setting(&self.genesis, "KESTREL_GENESIS"), &self.home()) {
            (Some(file), _) => Ok(home::read_json(file)?),
            (None, Some(home)) => Ok(home::read_json(&home.join(home::GENESIS_FILE))?),
            (None, None) => bail!("this needs the chain's genesis: pass --genesis or --home"),
        }
    }

    /// Where trust begins, however old that is.
    pub fn trust(&self) -> Result<Trust> {
        let genesis = self.genesis()?;
        Ok(match (&self.setting(&self.checkpoint, "KESTREL_CHECKPOINT"), &self.home()) {
            (Some(file), _) => Trust::pinned(&genesis, &home::read_json(file)?)?,
            (None, Some(home)) => home::read_trust(home, &genesis)?,
            (None, None) => Trust::new(&genesis),
        })
    }

    /// The same, unless it is older than the trusting period.
    pub fn unexpired_trust(&self) -> Result<Trust> {
        unless_expired(self.trust()?, self.accept_expired)
    }

    pub fn verifying_client(&self) -> Result<VerifyingClient> {
        let trust = self.unexpired_trust()?;
        let handover = match (self.setting(&self.checkpoint, "KESTREL_CHECKPOINT"), self.home()) {
            (None, Some(home)) => home::last_handover(&home, trust.genesis())?,
            _ => None,
        };
        let client = VerifyingClient::trusting(self.nodes()?, trust);
        Ok(handover.iter().fold(client, VerifyingClient::with_own_handover))
    }

    /// A verifying client, once some node has answered that it is on the right chain.
    pub async fn connect_verifying(&self) -> Result<VerifyingClient> {
        let client = self.verifying_client()?;
        self.connect(Some(client.trust().genesis())).await?;
        Ok(client)
    }

    /// The same with this timeout, and without polls if `stale`.
    pub async fn connect_for(
        &self,
        retry_timeout: Duration,
        stale: bool,
    ) -> Result<VerifyingClient> {
        let client = self.connect_verifying().await?.with_retry_timeout(retry_timeout);
        Ok(if stale { client.accept_stale() } else { client })
    }

    /// The first node to answer that it is on the right chain. Calls that retry would take long to
    /// find that none is there.
    pub async fn connect(&self, genesis: Option<&Genesis>) -> Result<Client> {
        let attempts = self.clients()?.into_iter().map(|client| {
            Box::pin(async move {
                let status =
                    first_status(&client).await.map_err(|error| explain(&client, error))?;
                ensure_supported(&client, &status)?;
                if let (Some(theirs), Some(genesis)) = (status.chain_id, genesis)
                    && theirs != *genesis.chain_id()
                {
                    let url = client.url();
                    bail!("{url} is on another chain ({theirs}): check --api and --genesis");
                }
                Ok(client)
            })
        });
        Ok(select_ok(attempts).await?.0)
    }

    /// The first node, in their order, that is in touch with the right chain, and its word on the set.
    pub async fn validators(
        &self,
        genesis: Option<&Genesis>,
        retry_timeout: Duration,
    ) -> Result<Result<(Client, Validators), Error>> {
        let ask = |node: Client| async move {
            if let Some(genesis) = genesis
                && let Some(theirs) = node.status().await?.chain_id
                && theirs != *genesis.chain_id()
            {
                return Err(Error::OtherChain(theirs));
            }
            node.validators().await.map(|known| (node, known))
        };
        Ok(self.nodes()?.ask(retry_timeout, ask).await)
    }
}

fn local_url(mut listening: SocketAddr) -> String {
    if listening.ip().is_unspecified() {
        listening.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    format!("http://{listening}")
}

/// The URL may be a load balancer, which has other nodes than one that fails.
async fn first_status(client: &Client) -> Result<Status, Error> {
    let ask = || async {
        match retry(REDIAL_TIMEOUT, || client.status()).await {
            Err(Error::Transport(error)) if error.is_connect() => Ok(Err(error.into())),
            result => result.map(Ok),
        }
    };
    retry(CONNECT_TIMEOUT, ask).await?
}

/// Fails if the node that has given this `status` runs a build that is too old.
pub fn ensure_supported(client: &Client, status: &Status) -> Result<()> {
    // Only older builds name no key once they have started.
    let is_supported = status.mesh_key.is_some() || status.phase == Phase::Starting;
    ensure!(is_supported, "refusing {}: {}", client.url(), kestrel_net::CallError::OldBuild);
    Ok(())
}

/// Fails if `trust` has expired, unless that `is_accepted`.
pub fn unless_expired(mut trust: Trust, is_accepted: bool) -> Result<Trust> {
    if is_accepted {
        trust.accept_expired(unix_ms());
    }
    if let Err(expired) = trust.check_age(unix_ms()) {
        bail!("{expired}, and pass it as --checkpoint. Or pass --accept-expired");
    }
    Ok(trust)
}

/// Turns a failure to connect into advice.
pub fn explain(client: &Client, error: Error) -> anyhow::Error {
    let (url, is_transport, error) =
        (client.url(), matches!(error, Error::Transport(_)), anyhow!(error));
    // The library has no type for what went wrong with TLS.
    match error.root_cause().to_string() {
        cause if is_transport && cause.contains("certificate") => {
            anyhow!("{url} is not trusted ({cause}): check its name, or pass --ca-file")
        }
        _ if is_transport => {
            anyhow!("no answer from {url}: start the node, or pass --api or --home")
        }
        _ => error,
    }
}
