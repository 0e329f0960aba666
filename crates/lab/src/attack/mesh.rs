//! What can be tried at the mesh port.

use std::{path::Path, time::Duration};

use anyhow::{Context as _, Result};
use bytes::Bytes;
use commonware_codec::Encode;
use commonware_cryptography::{ChaCha20Poly1305, ed25519::PublicKey};
use commonware_runtime::{Clock, Network, Runner as _, Supervisor, tokio::Runner};
use commonware_stream::{
    Upgrader,
    cups::{self, Cups},
    sake::{self, Sake},
};
use kestrel_ledger::{Block, Wire, engine};
use kestrel_node::home::{KEY_FILE, Secret};
use tokio::{io::AsyncReadExt, net::TcpStream};

use super::node::Node;

/// Says nothing, and waits to be thrown out.
pub(super) async fn loiter(mut stream: TcpStream) -> Result<()> {
    stream.read_u8().await?;
    Ok(())
}

/// Enters the mesh with the key in `home`, and floods the victim for ever.
pub(super) fn betray(victim: &Node, home: Option<&Path>) -> Result<()> {
    let key = Secret::read(&home.context("--traitor is needed")?.join(KEY_FILE))?.node_key();
    let mut members = victim.genesis.validators().iter();
    let member = members.find(|it| it.mesh_address.port() == victim.mesh.port());
    let peer = PublicKey::from_bytes(&member.context("the victim is no founder")?.mesh_key.0)?;
    let namespace = [&engine::namespace(victim.genesis.chain_id())[..], b"_MESH_STREAM"].concat();
    let skew = Duration::from_mins(1);
    let handshake = Sake {
        signer: key.mesh().clone(),
        synchrony_bound: skew,
        max_handshake_age: skew,
        version: sake::Version::V1,
    };
    let upgrader = Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1);
    // Data, on the channel of votes.
    let message = (0u8, 0u8, Bytes::from(vec![0; Block::MAX_SIZE])).encode();

    Runner::default().start(|context| async move {
        let flood = async || -> Result<()> {
            let (sink, stream) = context.dial(victim.mesh).await?;
            let (clock, most) = (context.child("handshake"), message.len() as u32);
            let dialing =
                upgrader.clone().dial(clock, &namespace, most, peer.clone(), stream, sink);
            let (mut sender, _unread) = dialing.await?;
            loop {
                sender.send(message.clone()).await?;
            }
        };
        loop {
            if let Err(error) = flood().await {
                eprintln!("the traitor starts again: {error:#}");
            }
            context.sleep(Duration::from_millis(200)).await;
        }
    })
}
