//! The node's state: executing blocks on it, keeping it at the newest final block, and reading it.
//!
//! A full node and a joiner run the same code. Each asks the syncer for the proof of the keys that
//! a block or a query names, and the only difference is whether that takes a round trip.
//!
//! | Module | Job |
//! |---|---|
//! | `execute` | computes the state after a block, once, for whoever asks |
//! | `apply` | moves the head along the final blocks |
//! | `backlog` | writes their states to the store, while the node already answers from them |
//! | `catch_up` | decides between replaying a gap and jumping over it |
//! | `resume` | recovers what an incomplete store held before a crash |
//! | `query` | reads accounts at a final height, or refuses |
//! | `open` | opens the store while the node is already on duty |
//! | `upkeep` | syncs and merges the store in the background |

mod apply;
mod backlog;
mod catch_up;
mod execute;
mod open;
mod params;
mod query;
mod resume;
mod upkeep;

use std::sync::Arc;

use kestrel_chain::Chain;
use kestrel_ledger::Tip;
use kestrel_store::{Store, Version};
use kestrel_sync::{Queries, Syncer};
use kestrel_trie::Key;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};

use self::backlog::Backlog;
use self::execute::Runs;
pub use self::execute::{Failure, Staged};
pub use self::open::{Opening, open_store};
use crate::census::Census;
use crate::pools::Pools;
use crate::stages::Stopwatches;
use crate::upstream::Upstream;

/// Whether the store has all of the state on its disk, and no reason to think any of it damaged.
/// Until it has opened, that is only what its log says.
pub fn is_whole(store: &Store) -> bool {
    !store.is_opening() && store.saved().complete && !store.is_suspect()
}

/// Shared by consensus, the API and the task that applies final blocks.
pub struct State {
    pub store: Store,
    pub syncer: Syncer,
    pub chain: Chain,
    pub backlog: Arc<Backlog>,
    pub stopwatches: Stopwatches,
    upstream: Upstream,
    census: Census,
    queries: Queries,
    waiting_queries: Semaphore,
    /// Where final blocks are stored while the node keeps up.
    storing: Handle,
    /// The newest final state, once everyone who follows final blocks has been told of it.
    head: watch::Sender<Option<Version>>,
    runs: Mutex<Runs>,
    /// The view and the sorted keys of the block whose execution began last.
    executing: watch::Sender<(u64, Arc<[Key]>)>,
}

impl State {
    pub(crate) fn new(
        store: Store,
        syncer: Syncer,
        chain: Chain,
        upstream: Upstream,
        census: Census,
        backlog_bytes: usize,
        pools: &Pools,
    ) -> Arc<Self> {
        let head = watch::Sender::new(store.head());
        Arc::new(Self {
            queries: Queries::spawn(syncer.clone(), pools.answering.handle()),
            waiting_queries: Semaphore::new(params::MAX_WAITING),
            storing: pools.storing.handle().clone(),
            backlog: Backlog::new(store.clone(), backlog_bytes),
            store,
            syncer,
            chain,
            upstream,
            census,
            head,
            stopwatches: Stopwatches::default(),
            runs: Mutex::default(),
            executing: watch::Sender::default(),
        })
    }

    /// The newest final state, which may not be written yet. Only a block with a verified
    /// certificate, or its ancestor, gets here.
    pub fn head(&self) -> Option<Version> {
        self.head.borrow().clone()
    }

    /// The newest height known to be final, which the head is on its way to.
    pub fn tip_height(&self) -> u64 {
        self.chain.tip().borrow().as_ref().map_or(0, Tip::height)
    }

    /// Waits for the head to be at `height` or above.
    pub async fn reach(&self, height: u64) -> Version {
        let mut heads = self.head.subscribe();
        loop {
            let head = heads.borrow_and_update().clone();
            if let Some(head) = head.filter(|head| head.height() >= height) {
                return head;
            }
            // The sender is in `self`, so this cannot fail.
            let _ = heads.changed().await;
        }
    }
}
