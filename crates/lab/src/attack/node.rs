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
use kestrel_ledger::{Genesis, NodeKey};
use kestrel_node::home::{self, KEY_FILE, Secret};
use tokio::sync::Mutex;

pub struct Node {
    pub genesis: Genesis,
    pub api: Client,
    pub mesh: SocketAddr,
    pub state: SocketAddr,
    /// The caller's key, if it is a validator.
    pub caller: Option<NodeKey>,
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
            caller: None,
            path: String::new(),
            api_port: reach(listen.api),
            served: Arc::default(),
            status: Mutex::default(),
        })
    }

    /// Takes the key of the validator whose home is `folder`.
    pub fn call_as(&mut self, folder: &Path) -> Result<()> {
        self.caller = Some(Secret::read(&folder.join(KEY_FILE))?.node_key());
        Ok(())
    }

    /// What a validator shows on one connection to the state port.
    pub fn new_pass(&self) -> Option<String> {
        let (key, now) = (self.caller.as_ref()?.mesh(), std::time::UNIX_EPOCH.elapsed().ok()?);
        let stamp = now.as_secs() << 28 | rand::random_range(0..1 << 28);
        let (chain, address) = (self.genesis.chain_id(), self.state.to_string());
        let statement = [&chain.0, address.as_bytes(), &stamp.to_be_bytes()].concat();
        let pass = (key.public_key(), stamp, key.sign(b"kestrel/pass/v2", &statement));
        Some(hex::encode(pass.encode()))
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
