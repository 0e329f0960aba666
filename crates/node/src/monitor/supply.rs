//! Notices when nobody supplies the state that this node lacks.
//!
//! Validators vote on empty blocks without any state. So a chain whose state is lost goes on, and its
//! nodes are in touch and up to date while they refuse every query. Only trying shows that. A node
//! that is not complete, and is not gaining state either, therefore looks up some random keys.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use kestrel_trie::{Key, Lookup};
use tokio::time::sleep;
use tracing::{info, warn};

use crate::state::State;

const PAUSE: Duration = Duration::from_secs(2);
const KEYS: usize = 16;
/// A few lost cells are no reason to send all clients elsewhere.
const FORGIVEN_KEYS: usize = 1;
/// With the wait for each, they take 10 to 15 s.
const FAILED_TRIALS: u32 = 5;

/// Counts the trials in a row that failed. Clones share it.
#[derive(Clone, Default)]
pub struct Supply(Arc<AtomicU32>);

impl Supply {
    /// Whether a good part of the accounts can be had neither from the disk nor from any peer.
    pub fn is_lacking(&self) -> bool {
        self.0.load(Relaxed) >= FAILED_TRIALS
    }

    /// Never returns.
    pub async fn watch(&self, state: &State) -> ! {
        let mut held = 0.0;
        loop {
            sleep(PAUSE).await;
            let before = std::mem::replace(&mut held, state.store.progress());
            let is_well = state.store.is_complete() || (held > before && self.0.load(Relaxed) == 0);
            let Some(has_passed) = (if is_well { Some(true) } else { try_keys(state).await })
            else {
                continue;
            };
            let was_lacking = self.is_lacking();
            let failed = if has_passed { 0 } else { self.0.load(Relaxed).saturating_add(1) };
            self.0.store(failed, Relaxed);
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
    let (_, proof) = state.read_some(&keys).await?;
    Some(keys.iter().filter(|key| proof.get(key) == Lookup::Missing).count() <= FORGIVEN_KEYS)
}
