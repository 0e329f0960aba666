//! Attacks one validator of a test network on this machine, and says what that did to it.
//!
//! The attacks speak the protocols by hand, as a stranger's program would.

mod mesh;
mod state_port;

use std::{
    collections::{HashMap, HashSet},
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::{StreamExt, future::join_all, stream};
use kestrel_client::{Client, Event, Status, Step};
use kestrel_ledger::Genesis;
use kestrel_node::home;
use procfs::process::Process;
use tokio::{
    net::{TcpSocket, TcpStream},
    sync::OnceCell,
    time::{sleep, timeout},
};

const ON_TIME: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    kind: Kind,
    /// The home of a running validator, as it was given to `kestrel run`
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
    #[arg(long, default_value_t = 20)]
    seconds: u64,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Kind {
    /// Nothing, for comparison
    None,
    /// Connects and hangs up, as fast as it can
    Churn,
    /// Sends all but the end of the longest frame allowed, and holds the connection
    Frames,
    /// Sends frames that are no calls
    Pings,
    Greetings,
    Attestations,
    /// Asks for the paths of random keys, and says that a vote waits
    Witnesses,
    /// Asks for blocks, and reads no reply
    Hoard,
    /// Begins handshakes at the mesh port, and never ends them
    Door,
    /// Enters the mesh with a validator's key, and sends votes as long as a block
    Traitor,
}

/// The node under attack.
struct Victim {
    genesis: Genesis,
    api: Client,
    mesh: SocketAddr,
    state: SocketAddr,
    first_status: OnceCell<Status>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
        let limit = rustix::process::Rlimit { current: limit.maximum, ..limit };
        rustix::process::setrlimit(rustix::process::Resource::Nofile, limit)?;
        let (victim, witness) = (Victim::at(&self.home)?, Victim::at(&self.witness)?);
        let attack = (self.kind, Victim::at(&self.home)?, self.connections, self.addresses);
        let traitor = self.traitor.clone();
        // On a thread of its own, so that it cannot delay the watching. It ends with the process.
        std::thread::spawn(move || {
            let (kind, victim, connections, addresses) = attack;
            let outcome = match kind {
                Kind::Traitor => mesh::betray(&victim, traitor.as_deref()),
                _ => runtime().map(|it| it.block_on(swarm(kind, &victim, connections, addresses))),
            };
            outcome.unwrap_or_else(|error| eprintln!("the attack failed: {error:#}"));
        });
        runtime()?.block_on(self.watch(&victim, &witness))
    }

    async fn watch(&self, victim: &Victim, witness: &Victim) -> Result<()> {
        let (process, span) = (process_of(&self.home)?, Duration::from_secs(self.seconds));
        let cpu = || process.stat().map(|stat| stat.utime + stat.stime);
        let (began, mut heap_kb, mut kernel_pages) = (cpu()?, 0, 0);
        let memory = timeout(span, async {
            while let Ok(status) = process.status() {
                heap_kb = heap_kb.max(status.rssanon.unwrap_or(0));
                kernel_pages = kernel_pages.max(socket_pages().unwrap_or(0));
                sleep(Duration::from_millis(50)).await;
            }
        });
        let (_, own, others) = tokio::join!(memory, events(victim, span), events(witness, span));
        let (own, others) = (own?, others?);
        let (mut seen, mut voted, mut finals) = (HashMap::new(), HashMap::new(), HashSet::new());
        for (at, event) in own.iter().chain(&others) {
            match event {
                Event::Proposal { block, .. } => {
                    seen.entry(block).and_modify(|first| *first = at.min(*first)).or_insert(at);
                }
                Event::Final { block, .. } => drop(finals.insert(block)),
                _ => {}
            }
        }
        for (at, event) in &own {
            if let Event::Vote { step: Step::Notarize, block: Some(block), .. } = event {
                voted.entry(block).or_insert(at);
            }
        }
        let delay = |block| Some(voted.get(block)?.duration_since(**seen.get(block)?));
        finals.retain(|block| seen.contains_key(block));
        let delays: Vec<_> = finals.iter().filter_map(delay).collect();
        println!(
            "{:?}: {} of {} votes on time, the slowest {} ms; {}% of a core; peak heap {} MB; all \
             of this machine's sockets {} MB",
            self.kind,
            delays.iter().filter(|delay| **delay <= ON_TIME).count(),
            finals.len(),
            delays.iter().max().map_or(0, Duration::as_millis),
            (cpu()? - began) * 100 / procfs::ticks_per_second() / self.seconds,
            heap_kb / 1000,
            kernel_pages * procfs::page_size() / 1_000_000,
        );
        Ok(())
    }
}

impl Victim {
    fn at(folder: &Path) -> Result<Self> {
        let listen = home::read_config(folder)?.listen;
        let genesis = home::read_json(&folder.join(home::GENESIS_FILE))?;
        let api = Client::new(&format!("http://{}", listen.api))?;
        Ok(Self {
            genesis,
            api,
            mesh: listen.mesh,
            state: listen.state,
            first_status: OnceCell::new(),
        })
    }
}

fn runtime() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

/// Keeps so many connections at it, each starting again when it ends.
async fn swarm(kind: Kind, victim: &Victim, connections: Option<u32>, addresses: u32) {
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

async fn events(node: &Victim, span: Duration) -> Result<Vec<(Instant, Event)>> {
    let events = stream::unfold(node.api.events().await?, async |mut events| {
        let event = events.next().await.ok()??;
        Some(((Instant::now(), event), events))
    });
    Ok(events.take_until(sleep(span)).collect().await)
}

fn process_of(home: &Path) -> Result<Process> {
    let runs_it = |process: &Process| {
        let words = process.cmdline().unwrap_or_default();
        words.iter().any(|word| word == "run") && words.iter().any(|word| Path::new(word) == home)
    };
    procfs::process::all_processes()?.flatten().find(runs_it).context("the node is not running")
}

fn socket_pages() -> Option<u64> {
    let counts = fs::read_to_string("/proc/net/sockstat").ok()?;
    counts.lines().find(|line| line.starts_with("TCP:"))?.rsplit(' ').next()?.parse().ok()
}
