//! Attacks one validator of a test network on this machine, and says what that did to it.
//!
//! The attacks speak the protocols by hand, as a stranger's program would.

mod api;
mod harm;
mod junk;
mod mesh;
mod node;
mod requests;
mod state_port;

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::future::{join, join_all, select};
use tokio::{
    net::{TcpSocket, TcpStream},
    runtime::{Builder, Runtime},
    sync::oneshot,
    time::{sleep, timeout},
};

pub use self::junk::Flood;
use self::{harm::Harm, node::Node};
use crate::open_files;
use crate::scenario::AttackKind;

/// How many addresses an attack usually comes from. Off loopback it has only one.
pub const ADDRESSES: u32 = 16;

/// The dearest route of the API.
pub const PATH: &str = "/v1/blocks/HEIGHT";

const BYSTANDER_PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    kind: AttackKind,
    /// The home of a running validator
    #[arg(long)]
    home: PathBuf,
    /// The home of another running validator, whose sight of proposals is the reference
    #[arg(long)]
    witness: PathBuf,
    /// The home of a validator whose key the attacker has. In the mesh it must not be running.
    /// If this is repeated, each attacks
    #[arg(long)]
    traitor: Vec<PathBuf>,
    /// For `get`. HEIGHT stands for an old block's height, and RANDOM for 32 random bytes in hex
    #[arg(long, default_value = PATH)]
    path: String,
    /// How many connections. With 0 one call is made at a time, which shows what it costs [default:
    /// what suits the attack]
    #[arg(long)]
    connections: Option<u32>,
    /// How many loopback addresses they come from
    #[arg(long, default_value_t = ADDRESSES)]
    addresses: u32,
    /// How long it lasts
    #[arg(long, default_value_t = 20)]
    seconds: u64,
}

impl Args {
    /// Attacks for the time given, and prints one line of figures.
    pub fn run(self) -> Result<()> {
        open_files::raise_limit()?;
        let (victim, witness) = (Node::at(&self.home, None)?, Node::at(&self.witness, None)?);
        let Self { kind, home, traitor, connections, addresses, seconds, path, .. } = self;
        let bystander = Node { path: path.clone(), ..Node::at(&home, None)? };
        let start = |traitor| {
            Attack { kind, connections, addresses, traitor, path: path.clone() }.start(&home, None)
        };
        let mut traitors = traitor.into_iter();
        let attack = start(traitors.next())?;
        let _others: Vec<_> = traitors.map(Some).map(start).collect::<Result<_>>()?;
        let span = Duration::from_secs(seconds);
        let watch =
            join(Harm::watch(&home, &victim, &witness, span), stand_by(kind, &bystander, span));
        let (harm, waits) = runtime()?.block_on(watch);
        let (served, slowest) = (waits.iter().flatten().count(), waits.iter().flatten().max());
        println!(
            "{kind:?}: {}; {} calls served; a bystander served {served} times of {}, in at most {} ms",
            harm?,
            attack.served.load(Relaxed),
            waits.len(),
            slowest.map_or(0, Duration::as_millis),
        );
        Ok(())
    }
}

/// How one node is attacked.
pub struct Attack {
    pub kind: AttackKind,
    pub connections: Option<u32>,
    pub addresses: u32,
    /// The home of a validator whose key the attacker has.
    pub traitor: Option<PathBuf>,
    pub path: String,
}

/// An attack that is under way. Dropping this ends it.
pub struct Running {
    served: Arc<AtomicU64>,
    _stop: oneshot::Sender<()>,
}

impl Attack {
    /// Attacks the node that runs from `home`, on loopback or at `host`. It has its own thread and
    /// client, so that it cannot delay any watching.
    pub fn start(self, home: &Path, host: Option<Ipv4Addr>) -> Result<Running> {
        let Self { kind, connections, addresses, traitor, path } = self;
        let mut victim = Node { path, ..Node::at(home, host)? };
        let (served, (_stop, stopped)) = (victim.served.clone(), oneshot::channel());
        traitor.iter().try_for_each(|traitor| victim.call_as(traitor))?;
        thread::spawn(move || {
            let outcome = match kind {
                AttackKind::Traitor
                | AttackKind::Votes
                | AttackKind::Forgeries
                | AttackKind::Fetches => mesh::betray(kind, &victim, traitor.as_deref(), stopped),
                _ => {
                    let swarm = Box::pin(swarm(kind, &victim, connections, addresses));
                    runtime().map(|it| drop(it.block_on(select(swarm, stopped))))
                }
            };
            outcome.unwrap_or_else(|error| eprintln!("the attack failed: {error:#}"));
        });
        Ok(Running { served, _stop })
    }
}

pub fn runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().enable_all().build()?)
}

/// Keeps so many connections attacking, each starting again when it ends.
async fn swarm(kind: AttackKind, victim: &Node, connections: Option<u32>, addresses: u32) {
    let (usual, to) = match kind {
        AttackKind::None => (0, victim.state),
        AttackKind::Door => (2000, victim.mesh),
        AttackKind::Frames | AttackKind::Hoard => (4000, victim.state),
        AttackKind::Get => (1000, victim.api_port),
        AttackKind::Polls => (6, victim.state),
        _ => (64, victim.state),
    };
    let attacker = async |index: u32| {
        let from = own_address(index % addresses.max(1));
        loop {
            let outcome = match (connect(from, to).await, kind) {
                (Ok(stream), AttackKind::Door) => mesh::loiter(stream).await,
                (Ok(stream), AttackKind::Get) => api::flood(victim, stream).await,
                (Ok(stream), _) => state_port::attack(kind, victim, stream).await,
                (Err(error), _) => Err(error),
            };
            if outcome.is_err() {
                sleep(Duration::from_millis(200)).await;
            }
        }
    };
    while connections == Some(0) {
        if !call_once(kind, victim, own_address(0)).await {
            sleep(Duration::from_millis(50)).await;
        }
    }
    join_all((0..connections.unwrap_or(usual)).map(attacker)).await;
}

/// One of the attacker's loopback addresses. A /24 each, since the mesh counts by those.
fn own_address(index: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(0x7f01_0001 + index * 256)
}

/// A stranger at another address, who uses the service under attack once a second. Returns how long
/// each call took, if it was served.
async fn stand_by(kind: AttackKind, victim: &Node, span: Duration) -> Vec<Option<Duration>> {
    let kind = if matches!(kind, AttackKind::Get | AttackKind::Heads | AttackKind::History) {
        kind
    } else {
        AttackKind::None
    };
    let timed = async |second| {
        sleep(Duration::from_secs(second)).await;
        let began = Instant::now();
        let served = timeout(BYSTANDER_PATIENCE, call_once(kind, victim, [127, 0, 0, 2].into()));
        (served.await == Ok(true)).then(|| began.elapsed())
    };
    join_all((1..span.as_secs()).map(timed)).await
}

/// Whether one call, on a connection of its own, was served.
async fn call_once(kind: AttackKind, victim: &Node, from: Ipv4Addr) -> bool {
    let call = async || match kind {
        AttackKind::Get => api::get(victim, &mut connect(from, victim.api_port).await?).await,
        _ => state_port::call_once(kind, victim, connect(from, victim.state).await?).await,
    };
    call().await.unwrap_or(false)
}

async fn connect(from: Ipv4Addr, to: SocketAddr) -> Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    // Small, so that the kernel's memory is the victim's.
    socket.set_recv_buffer_size(16 << 10)?;
    socket.set_send_buffer_size(16 << 10)?;
    socket.set_zero_linger()?;
    socket.set_nodelay(true)?;
    if to.ip().is_loopback() {
        socket.bind((from, 0).into())?;
    }
    Ok(socket.connect(to).await?)
}
