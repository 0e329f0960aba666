//! The HTTP API, the status page and the metrics. `docs/api.md` describes the routes.
//!
//! [`serve`] needs nothing but a socket, so a node answers from the moment it starts: it streams
//! events, takes transfers, and gives the retryable refusal for whatever needs its state or its
//! blocks, until [`Api::attach`] supplies those.
//!
//! Every error has one shape. Whatever a client can hold or grow is bounded by [`Limits`], and work
//! that takes more than a moment runs off the async threads.

mod accounts;
mod blocks;
mod events;
mod metrics;
mod page;
mod reply;
mod routes;
mod seats;
mod server;
mod status;
#[cfg(test)]
mod tests;
mod transfers;
mod validators;
mod watch;

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, OnceLock},
    time::{Duration, Instant, SystemTime},
};

use futures::future::BoxFuture;
use kestrel_chain::Chain;
use kestrel_client::{AccountQuery, ApiError, Event, Status};
use kestrel_ledger::{Address, Genesis};
use kestrel_mempool::Mempool;
use kestrel_net::Network;
use kestrel_trie::Fragment;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::{runtime::Handle, sync::Semaphore};

use self::reply::{Refusal, Reply};

/// What the API needs from the node's state.
pub trait Backend: Send + Sync + 'static {
    /// The node's status. Called often, on async threads. The API itself fills in `chain_id`,
    /// `started_ms`, `peers`, `pending_transfers`, `fill_rate` and `fill_seconds_left`.
    fn status(&self) -> Status;

    /// The key space in equal parts, about a thousand at most, each with the share of it that is
    /// held. Called on a blocking thread.
    fn held(&self) -> Vec<f32>;

    /// A final height that satisfies the query, and a fragment of that height's state, from its
    /// root, that settles the address. Otherwise [`ApiError::not_yet`].
    fn account(
        &self,
        address: Address,
        query: AccountQuery,
    ) -> BoxFuture<'_, Result<(u64, Arc<Fragment>), ApiError>>;
}

/// What clients may hold at once, and for how long.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Open connections. Each serves one request at a time.
    pub connections: usize,
    /// Open streams of events.
    pub streams: usize,
    /// Bytes of request bodies that are being read or checked.
    pub body_bytes: usize,
    /// Bytes of blocks that are being sent.
    pub block_bytes: usize,
    /// How long a connection may wait for the head of its next request.
    pub idle: Duration,
    /// How long a body may take to arrive, and a client may read nothing of its reply.
    pub stall: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            // Twice what 2,000 queries a second hold while they wait for a node that starts.
            connections: 4096.min(most_files() / 2),
            streams: 256,
            body_bytes: 16 << 20,
            block_bytes: 128 << 20,
            idle: Duration::from_secs(30),
            stall: Duration::from_secs(10),
        }
    }
}

/// The store and the peers need their share of these, whatever clients do.
fn most_files() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}

/// The node's end of its API. Clones share it.
#[derive(Clone)]
pub struct Api(Arc<Shared>);

struct Shared {
    address: SocketAddr,
    genesis: Genesis,
    mempool: Mempool,
    node: OnceLock<Node>,
    started: SystemTime,
    limits: Limits,
    body_bytes: Arc<Semaphore>,
    blocks: blocks::Budget,
    hub: events::Hub,
    votes: Mutex<watch::Votes>,
    fill_rate: Mutex<watch::FillRate>,
    metrics: metrics::Metrics,
}

struct Node {
    backend: Box<dyn Backend>,
    chain: Chain,
    network: Network,
}

/// Listens, and serves on `answering` until that ends. Streams of events move to the caller's own
/// runtime, so that they tell of a vote as it happens, however many requests wait.
pub fn serve(
    address: SocketAddr,
    genesis: &Genesis,
    mempool: Mempool,
    limits: Limits,
    answering: &Handle,
) -> io::Result<Api> {
    let (prompt, _answering) = (Handle::current(), answering.enter());
    let listener = server::listen(address)?;
    let api = Api(Arc::new(Shared {
        address: listener.local_addr()?,
        genesis: genesis.clone(),
        mempool,
        node: OnceLock::new(),
        started: SystemTime::now(),
        limits,
        body_bytes: Arc::new(Semaphore::new(limits.body_bytes)),
        blocks: blocks::Budget::new(limits.block_bytes),
        hub: events::Hub::new(),
        votes: Mutex::default(),
        fill_rate: Mutex::default(),
        metrics: metrics::Metrics::new(),
    }));
    tokio::spawn(server::run(listener, api.clone(), prompt));
    Ok(api)
}

impl Api {
    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.0.address
    }

    /// Supplies the rest of the node.
    ///
    /// # Panics
    ///
    /// If called twice.
    pub fn attach(&self, backend: impl Backend, chain: Chain, network: Network) {
        let node = Node { backend: Box::new(backend), chain, network };
        assert!(self.0.node.set(node).is_ok(), "a node is attached once");
    }

    /// Tells the readers of events, the status page and the metrics. Never waits.
    pub fn publish(&self, event: Event) {
        self.0.hub.publish(&event);
        let decided = |record: &_| self.0.metrics.note_vote(record);
        self.0.votes.lock().observe(Instant::now(), &event, decided);
    }

    fn node(&self) -> Reply<&Node> {
        self.0.node.get().ok_or_else(|| Refusal::not_yet("the node is starting"))
    }
}
