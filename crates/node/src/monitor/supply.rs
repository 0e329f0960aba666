//! Notices when the fill stands still, and when nobody supplies the state that this node lacks.
//!
//! Validators vote on empty blocks without any state. So a chain whose state is lost goes on, and its
//! nodes are in touch and up to date while they refuse every query. Only trying shows that. A node
//! that is not complete, and is not gaining state either, therefore looks up some random keys.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use kestrel_trie::{Key, Lookup};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use crate::params::FILL_STANDS_STILL;
use crate::state::State;

const PAUSE: Duration = Duration::from_secs(2);
const KEYS: usize = 16;
/// A few lost cells are no reason to send all clients elsewhere.
const FORGIVEN_KEYS: usize = 1;
/// With the wait for each, they take 10 to 15 s.
const FAILED_TRIALS: u32 = 5;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Supply {
    failed_trials: Arc<AtomicU32>,
    stands_still: Arc<AtomicBool>,
}

impl Supply {
    /// Whether a good part of the accounts can be had neither from the disk nor from any peer.
    pub fn is_lacking(&self) -> bool {
        self.failed_trials.load(Relaxed) >= FAILED_TRIALS
    }

    /// Whether the fill has gained something lately, or has not had the time to.
    pub fn is_gaining(&self) -> bool {
        !self.stands_still.load(Relaxed)
    }

    /// Never returns.
    pub async fn watch(&self, state: &State) -> ! {
        tokio::select! {
            never = self.watch_fill(state) => never,
            never = self.watch_peers(state) => never,
        }
    }

    /// Blocks bring accounts too, and liars send bytes, so only both together are a gain.
    async fn watch_fill(&self, state: &State) -> ! {
        let (mut held, mut fetched, mut gained) = (0.0, 0, Instant::now());
        loop {
            sleep(PAUSE).await;
            let (share, bytes) = (state.store.progress(), state.syncer.stats().fill.received);
            if (share > held && bytes > fetched)
                || state.store.is_complete()
                || state.store.is_opening()
            {
                (held, fetched, gained) = (share, bytes, Instant::now());
            }
            // A jump sets the share back.
            held = share.min(held);
            self.stands_still.store(gained.elapsed() >= FILL_STANDS_STILL, Relaxed);
        }
    }

    async fn watch_peers(&self, state: &State) -> ! {
        let mut held = 0.0;
        loop {
            sleep(PAUSE).await;
            let before = std::mem::replace(&mut held, state.store.progress());
            let is_well = state.store.is_complete()
                || (held > before && self.failed_trials.load(Relaxed) == 0);
            let Some(has_passed) = (if is_well { Some(true) } else { try_keys(state).await })
            else {
                continue;
            };
            let was_lacking = self.is_lacking();
            let failed =
                if has_passed { 0 } else { self.failed_trials.load(Relaxed).saturating_add(1) };
            self.failed_trials.store(failed, Relaxed);
            match (was_lacking, self.is_lacking()) {
                (false, true) => warn!(
                    held,
                    "no peer supplies the state that this node lacks, so it is not ready: \
                     `kestrel validator list --ask` shows who is complete"
                ),
                (true, false) => info!("the state can be had again"),
                _ => {}
            }
        }
    }
}

/// `None` if the node is behind, out of touch or overloaded, which says nothing of the state.
async fn try_keys(state: &State) -> Option<bool> {
    if !state.is_ready() {
        return None;
    }
    let keys = [(); KEYS].map(|()| Key(rand::random()));
    let (_, proof) = state.read_some(&keys, None).await.ok()?;
    Some(keys.iter().filter(|key| proof.get(key) == Lookup::Missing).count() <= FORGIVEN_KEYS)
}
