//! A running node of a test network, found through its home.

use std::{net::SocketAddr, path::Path};

use anyhow::Result;
use kestrel_client::{Client, Status};
use kestrel_ledger::Genesis;
use kestrel_node::home;
use tokio::sync::OnceCell;

pub struct Node {
    pub genesis: Genesis,
    pub api: Client,
    pub mesh: SocketAddr,
    pub state: SocketAddr,
    first_status: OnceCell<Status>,
}

impl Node {
    pub fn at(folder: &Path) -> Result<Self> {
        let listen = home::read_config(folder)?.listen;
        Ok(Self {
            genesis: home::read_json(&folder.join(home::GENESIS_FILE))?,
            api: Client::new(&format!("http://{}", listen.api))?,
            mesh: listen.mesh,
            state: listen.state,
            first_status: OnceCell::new(),
        })
    }

    /// Asked for only once, so that an attack on another port does not load the API too.
    pub async fn first_status(&self) -> Result<&Status> {
        Ok(self.first_status.get_or_try_init(|| self.api.status()).await?)
    }
}
