//! Answers a request for pieces from one disk.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_limit::{ConcurrencyLimiter, FairShare, Quota, Ties};
use kestrel_store::Store;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::blocks::Blocks;
use crate::config::{Config, Worker};
use crate::params::{A_REQUEST, HEADER_TIME, MOST_REQUESTS, SERVED_BYTES_A_SECOND};
use crate::shelves::{Scope, Shelves};
use crate::wire::{Pieces, Reply};

const QUOTA: Quota = Quota { burst: Duration::from_secs(1), ceiling: Duration::from_secs(2) };

/// Gives a store's pieces to other nodes, within a budget that they share fairly.
#[derive(Clone)]
pub struct Server(Arc<Shared>);

struct Shared {
    shelves: Arc<Shelves>,
    blocks: Box<dyn Blocks>,
    worker: Worker,
    rate: Mutex<FairShare<u64>>,
    places: ConcurrencyLimiter<u64, oneshot::Sender<()>>,
}

impl Server {
    /// One for this store. It gives only pieces that have the roots of `blocks`.
    pub fn new(store: Store, blocks: impl Blocks, config: &Config) -> Self {
        let rate = Mutex::new(FairShare::new(QUOTA));
        let places = ConcurrencyLimiter::new(MOST_REQUESTS, Ties::RefuseNewcomer);
        let (shelves, worker) = (Shelves::new(store, config), config.worker());
        Self(Arc::new(Shared { shelves, blocks: Box::new(blocks), worker, rate, places }))
    }

    /// The reply to any bytes. Those that are no request get no pieces.
    pub async fn handle(&self, caller: impl Hash, request: Bytes) -> Bytes {
        let Shared { rate, places, .. } = &*self.0;
        let Some(request) = Pieces::decode(&request) else { return Reply::default().encode() };
        let caller = BuildHasherDefault::<DefaultHasher>::new().hash_one(caller);
        let now = || Instant::now().into_std();
        if !rate.lock().admits(now(), caller, A_REQUEST) {
            return Bytes::new();
        }
        rate.lock().charge(now(), caller, A_REQUEST, 1);

        // The sender is dropped if there is no place, or once a lighter caller takes it.
        let (sender, lost_place) = oneshot::channel();
        let _place = places.acquire(caller, 1, sender);
        let reply = tokio::select! {
            biased;
            _ = lost_place => Bytes::new(),
            reply = answer(&self.0, request) => reply,
        };
        let cost = Duration::from_secs(reply.len() as u64) / SERVED_BYTES_A_SECOND;
        rate.lock().charge(now(), caller, cost, 1);
        reply
    }
}

/// It leaves out what the asker's fill can get here, so that a slow fill is not joined by a second download.
async fn answer(Shared { shelves, blocks, worker, .. }: &Shared, request: Pieces) -> Bytes {
    let root_at = |height| async move { timeout(HEADER_TIME, blocks.root(height)).await.ok()? };
    let found = shelves.find((request, Scope::Unheld), worker, root_at).await;
    Reply(found.iter().map(|(height, it)| (*height, it.encode().into())).collect()).encode()
}
