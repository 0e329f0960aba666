//! What the tasks of one run share: the clients, the record, and the little that one task must
//! know of another's work without waiting for the record.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use kestrel_client::Client;
use kestrel_ledger::{ChainId, Genesis, Transfer, TransferId};
use parking_lot::{Mutex, RwLock};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use tokio::sync::watch;

use crate::{
    accounts::Accounts,
    judge::Facts,
    record::{Number, Recorder, Run, Serial, Time},
    scenario::{Node, Scenario},
};

/// Twice what a good answer may take.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Lab {
    pub scenario: Scenario,
    pub accounts: Accounts,
    pub chain_id: ChainId,
    pub nodes: Vec<Watched>,
    pub recorder: Recorder,
    /// The record so far, a moment behind.
    pub facts: Arc<RwLock<Facts>>,
    /// The highest height that any node has called final.
    pub head: AtomicU64,
    /// The highest height whose block is in the record.
    pub fetched: AtomicU64,
    /// Transfers that were made and are in no fetched block.
    pub pending: Mutex<HashMap<Transfer, Pending>>,
    /// Who was paid in the newest block that had transfers.
    pub changed: Mutex<Vec<Number>>,
    /// A final block has had a trailer, so the chain takes bundles.
    pub has_bundles: AtomicBool,
    /// One transfer of each fetched block that had any.
    pub final_samples: Mutex<Vec<(Serial, TransferId)>>,
    /// What the last `surge` step multiplies the load's rate by.
    pub surge: Mutex<f64>,
    /// The transfers of a `burst` step, until a lane takes them on.
    pub burst: AtomicU64,
    seed: String,
}

/// One node, as the lab sees it through its API.
pub struct Watched {
    pub client: Client,
    /// Whether its event stream is open.
    pub up: AtomicBool,
    /// When the last attempt began that could not open the stream.
    pub last_down: Mutex<Time>,
    /// The highest height that it has called final.
    pub height: AtomicU64,
    /// Whether it is in an uptime period.
    pub measured: watch::Sender<bool>,
}

/// A transfer that is not final yet.
pub struct Pending {
    pub serial: Serial,
    pub to: Number,
    pub valid: bool,
}

impl Lab {
    pub fn new(
        run: Run,
        accounts: Accounts,
        recorder: Recorder,
        facts: Arc<RwLock<Facts>>,
    ) -> Result<Arc<Self>> {
        let watched = |api| -> Result<Watched> {
            let client = Client::new(api)?.with_timeout(REQUEST_TIMEOUT);
            Ok(Watched {
                client: if run.scenario.watch.http2 {
                    client.with_http2_queries()?
                } else {
                    client
                },
                up: AtomicBool::new(false),
                last_down: Mutex::new(0.0),
                height: AtomicU64::new(0),
                measured: watch::Sender::new(false),
            })
        };
        Ok(Arc::new(Self {
            nodes: run.nodes.iter().map(|node| watched(&node.api)).collect::<Result<_>>()?,
            accounts,
            chain_id: *Genesis::deserialize(&run.genesis)?.chain_id(),
            scenario: run.scenario,
            recorder,
            facts,
            head: AtomicU64::new(0),
            fetched: AtomicU64::new(0),
            pending: Mutex::default(),
            changed: Mutex::default(),
            has_bundles: false.into(),
            final_samples: Mutex::default(),
            surge: Mutex::new(1.0),
            burst: AtomicU64::new(0),
            seed: run.seed,
        }))
    }

    pub fn now(&self) -> Time {
        self.recorder.clock.now()
    }

    pub fn rng(&self, purpose: &str, index: usize) -> ChaCha8Rng {
        rng(&self.seed, purpose, index)
    }

    /// Notes that a node called `height` final.
    pub fn reached(&self, node: Node, height: u64) {
        self.nodes[node].height.fetch_max(height, Relaxed);
        self.head.fetch_max(height, Relaxed);
    }
}

/// Randomness that the run's seed repeats, apart for each use.
pub fn rng(seed: &str, purpose: &str, index: usize) -> ChaCha8Rng {
    let label = format!("{seed}/{purpose}/{index}");
    ChaCha8Rng::from_seed(kestrel_trie::Key::of(label.as_bytes()).0)
}

/// Looks again and again until `holds`, and says whether it did within `patience`.
pub async fn eventually(patience: Duration, mut holds: impl FnMut() -> bool) -> bool {
    let polling = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(patience, polling).await.is_ok()
}
