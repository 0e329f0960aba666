//! A running node of a test network, found through its home.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::Path,
};

use anyhow::Result;
use commonware_codec::Encode;
use commonware_cryptography::Signer;
use kestrel_client::{Client, Status};
use kestrel_ledger::Genesis;
use kestrel_node::home::{self, KEY_FILE, Secret};
use tokio::sync::OnceCell;

pub struct Node {
    pub genesis: Genesis,
    pub api: Client,
    pub mesh: SocketAddr,
    pub state: SocketAddr,
    /// What a caller shows at the state port, if it is a validator.
    pub pass: Option<String>,
    first_status: OnceCell<Status>,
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
            first_status: OnceCell::new(),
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

    /// Asked for only once, so that an attack on another port does not load the API too.
    pub async fn first_status(&self) -> Result<&Status> {
        Ok(self.first_status.get_or_try_init(|| self.api.status()).await?)
    }
}
