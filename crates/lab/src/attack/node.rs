//! A running node of a test network, found through its home.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use anyhow::Result;
use commonware_codec::Encode;
use commonware_cryptography::Signer;
use kestrel_client::{Client, Status};
use kestrel_ledger::Genesis;
use kestrel_node::home::{self, KEY_FILE, Secret};
use tokio::sync::Mutex;

pub struct Node {
    pub genesis: Genesis,
    pub api: Client,
    pub mesh: SocketAddr,
    pub state: SocketAddr,
    /// What a caller shows at the state port, if it is a validator.
    pub pass: Option<String>,
    /// What to ask the API for.
    pub path: String,
    pub api_port: SocketAddr,
    /// How many calls it has answered with data.
    pub served: Arc<AtomicU64>,
    pub status: Mutex<Option<(Instant, Status)>>,
}

impl Node {
    /// `host` is where to find a node that listens on all interfaces.
    pub fn at(folder: &Path, host: Option<Ipv4Addr>) -> Result<Self> {
        let listen = home::read_config(folder)?.listen;
        let reach = |own: SocketAddr| host.map_or(own, |host| (host, own.port()).into());
        Ok(Self {
            genesis: home::read_json(&folder.join(home::GENESIS_FILE))?,
            api: Client::new(&format!("http://{}", reach(listen.api)))?,
            mesh: reach(listen.mesh),
            state: reach(listen.state),
            pass: None,
            path: String::new(),
            api_port: reach(listen.api),
            served: Arc::default(),
            status: Mutex::default(),
        })
    }

    /// Makes a pass with the key of the validator whose home is `folder`.
    pub fn call_as(&mut self, folder: &Path) -> Result<()> {
        let key = Secret::read(&folder.join(KEY_FILE))?.node_key();
        let statement = [&self.genesis.chain_id().0, self.state.to_string().as_bytes()].concat();
        let pass = (key.mesh().public_key(), key.mesh().sign(b"kestrel/pass/v1", &statement));
        self.pass = Some(hex::encode(pass.encode()));
        Ok(())
    }

    /// Asked for only once a second, so that an attack on another port does not load the API too.
    pub async fn recent_status(&self) -> Result<Status> {
        let mut known = self.status.lock().await;
        if let Some((_, status)) = known.as_ref().filter(|(at, _)| at.elapsed().as_secs() < 1) {
            return Ok(status.clone());
        }
        let status = self.api.status().await?;
        Ok(known.insert((Instant::now(), status)).1.clone())
    }

    /// Counts a call if it was `served`, and returns that.
    pub fn count(&self, served: bool) -> bool {
        self.served.fetch_add(served.into(), Relaxed);
        served
    }
}
