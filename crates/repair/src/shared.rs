//! What all parts of a repair work with.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use kestrel_store::Store;
use kestrel_sync::{Contact, Lane, Syncer, Transport, Unreachable};
use parking_lot::Mutex;

use crate::blocks::Blocks;
use crate::config::{Config, Worker};
use crate::params::{LOOK_FOR_NEWER, SURVEY_TIME};
use crate::report::Report;
use crate::shelves::Shelves;
use crate::wire::MAX_REPLY_BYTES;

/// One round trip to a peer's [`Server`](crate::Server).
pub(crate) type Call =
    Box<dyn Fn(Bytes) -> BoxFuture<'static, Result<Bytes, Unreachable>> + Send + Sync>;

/// Lists whom to ask.
pub(crate) type Peers = Box<dyn Fn() -> Vec<Call> + Send + Sync>;

pub(crate) struct Shared {
    pub config: Config,
    /// A subtree with so many leaves is rolled in parts.
    pub chunk_leaves: usize,
    pub store: Store,
    pub syncer: Syncer,
    pub shelves: Arc<Shelves>,
    pub blocks: Box<dyn Blocks>,
    pub peers: Peers,
    pub far_peers: OnceLock<Peers>,
    pub worker: Worker,
    pub report: Mutex<Report>,
    /// What has become of [`LOOK_FOR_NEWER`] since the store was last complete.
    pub look_for_newer: Mutex<Duration>,
    /// The same of [`SURVEY_TIME`].
    pub survey_time: Mutex<Duration>,
    /// The first byte of the keys that a roll has last come to.
    pub sweep_at: Mutex<u8>,
    /// Where the last roll stopped guessing at the end of an earlier build's blocks. 0 if it did not run out.
    pub next_guess: Mutex<u64>,
}

impl Shared {
    pub fn new<T: Transport>(
        store: Store,
        syncer: Syncer,
        blocks: impl Blocks,
        transport: T,
        config: Config,
    ) -> Self {
        let transport = Arc::new(transport);
        let peers = Box::new(move || {
            transport.peers().into_iter().map(|it| call_to(transport.clone(), it)).collect()
        });
        let (worker, report) = (config.worker(), Mutex::default());
        let shelves = Shelves::new(store.clone(), &config);
        let (blocks, look_for_newer) = (Box::new(blocks), LOOK_FOR_NEWER.into());
        let sweep_at = Mutex::default();
        Self {
            chunk_leaves: config.chunk_leaves(),
            config,
            store,
            syncer,
            shelves,
            blocks,
            peers,
            far_peers: OnceLock::new(),
            worker,
            report,
            look_for_newer,
            survey_time: SURVEY_TIME.into(),
            sweep_at,
            next_guess: Mutex::default(),
        }
    }

    /// Does blocking `work` on the store, in its turn.
    pub async fn on_store<V: Send + 'static>(
        &self,
        work: impl FnOnce(&Store) -> V + Send + 'static,
    ) -> V {
        let store = self.store.clone();
        self.worker.run(move || work(&store)).await
    }
}

pub(crate) fn call_to<T: Transport>(transport: Arc<T>, contact: Contact<T::Peer>) -> Call {
    Box::new(move |request| {
        let (transport, peer) = (transport.clone(), contact.peer.clone());
        async move { transport.call(&peer, Lane::Bulk, request, MAX_REPLY_BYTES).await }.boxed()
    })
}
