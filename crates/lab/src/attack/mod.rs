//! Attacks one validator of a test network on this machine, and says what that did to it.
//!
//! The attacks speak the protocols by hand, as a stranger's program would.

mod harm;
mod kind;
mod mesh;
mod node;
mod state_port;

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    thread,
    time::Duration,
};

use anyhow::Result;
use futures::future::join_all;
use tokio::{
    net::{TcpSocket, TcpStream},
    runtime::{Builder, Runtime},
    time::sleep,
};

use self::{harm::Harm, kind::Kind, node::Node};
use crate::open_files;

#[derive(clap::Args)]
pub struct Args {
    kind: Kind,
    /// The home of a running validator
    #[arg(long)]
    home: PathBuf,
    /// The home of another running validator, whose sight of proposals is the reference
    #[arg(long)]
    witness: PathBuf,
    /// For `traitor`: the home of a validator that is not running
    #[arg(long)]
    traitor: Option<PathBuf>,
    /// How many connections [default: what suits the attack]
    #[arg(long)]
    connections: Option<u32>,
    /// How many loopback addresses they come from
    #[arg(long, default_value_t = 16)]
    addresses: u32,
    /// How long it lasts
    #[arg(long, default_value_t = 20)]
    seconds: u64,
}

impl Args {
    /// Attacks for the time given, and prints one line of figures.
    pub fn run(self) -> Result<()> {
        open_files::raise_limit()?;
        let (victim, witness) = (Node::at(&self.home)?, Node::at(&self.witness)?);
        let Self { kind, home, traitor, connections, addresses, seconds, .. } = self;
        // With its own thread and client, so that it cannot delay the watching. It ends with the
        // process.
        let target = Node::at(&home)?;
        thread::spawn(move || {
            let outcome = match kind {
                Kind::Traitor => mesh::betray(&target, traitor.as_deref()),
                _ => runtime().map(|it| it.block_on(swarm(kind, &target, connections, addresses))),
            };
            outcome.unwrap_or_else(|error| eprintln!("the attack failed: {error:#}"));
        });
        let span = Duration::from_secs(seconds);
        let harm = runtime()?.block_on(Harm::watch(&home, &victim, &witness, span))?;
        println!("{kind:?}: {harm}");
        Ok(())
    }
}

fn runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().enable_all().build()?)
}

/// Keeps so many connections attacking, each starting again when it ends.
async fn swarm(kind: Kind, victim: &Node, connections: Option<u32>, addresses: u32) {
    let (usual, to) = match kind {
        Kind::None | Kind::Traitor => (0, victim.state),
        Kind::Door => (2000, victim.mesh),
        Kind::Frames | Kind::Hoard => (4000, victim.state),
        _ => (64, victim.state),
    };
    let attacker = async |index: u32| {
        // A /24 each, since the mesh counts by those.
        let from = Ipv4Addr::from_bits(0x7f01_0001 + (index % addresses.max(1)) * 256);
        loop {
            let outcome = match (connect(from, to).await, kind) {
                (Ok(stream), Kind::Door) => mesh::loiter(stream).await,
                (Ok(stream), _) => state_port::attack(kind, victim, stream).await,
                (Err(error), _) => Err(error),
            };
            if outcome.is_err() {
                sleep(Duration::from_millis(200)).await;
            }
        }
    };
    join_all((0..connections.unwrap_or(usual)).map(attacker)).await;
}

async fn connect(from: Ipv4Addr, to: SocketAddr) -> Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    // Small, so that the kernel's memory is the victim's.
    socket.set_recv_buffer_size(16 << 10)?;
    socket.set_send_buffer_size(16 << 10)?;
    socket.set_zero_linger()?;
    socket.set_nodelay(true)?;
    socket.bind((from, 0).into())?;
    Ok(socket.connect(to).await?)
}
