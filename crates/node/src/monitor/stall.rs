//! Notices when blocks stop coming, and when they come but the state does not follow them.

use std::sync::Arc;
use std::time::Duration;

use kestrel_ledger::Tip;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

const TIMEOUT: Duration = Duration::from_secs(30);
/// Longer than any replay after a restart should take.
const LAG_TIMEOUT: Duration = Duration::from_secs(10);
const LAG_SAMPLE: Duration = Duration::from_millis(250);

/// Whether the state follows the chain. It looks only at heights, so it sees every cause alike.
#[derive(Clone, Default)]
pub struct Lag(Arc<Mutex<Option<Instant>>>);

impl Lag {
    /// For how long the state has been too old to answer from, once that is more than a delay.
    pub fn lasted(&self) -> Option<Duration> {
        self.0.lock().map(|since| since.elapsed()).filter(|lasted| *lasted >= LAG_TIMEOUT)
    }

    /// Keeps asking whether the state `is_behind`, and never returns.
    pub async fn watch(&self, is_behind: impl Fn() -> bool) -> ! {
        let mut was_reported = false;
        loop {
            let since = self.0.lock().unwrap_or_else(Instant::now);
            *self.0.lock() = is_behind().then_some(since);
            let is_lasting = self.lasted().is_some();
            match (std::mem::replace(&mut was_reported, is_lasting), is_lasting) {
                (false, true) => warn!(
                    "the state has not kept up with the chain for {LAG_TIMEOUT:?}, so this node \
                     is off duty: check its disk, its processor and its peers"
                ),
                (true, false) => info!(after = ?since.elapsed(), "the state has caught up"),
                _ => {}
            }
            sleep(LAG_SAMPLE).await;
        }
    }
}

/// Says in the log when blocks stop and when they come again. Ends when the chain does.
pub async fn report(mut tip: watch::Receiver<Option<Tip>>) -> Result<(), watch::error::RecvError> {
    loop {
        let since = Instant::now();
        if let Ok(changed) = timeout(TIMEOUT, tip.changed()).await {
            changed?;
            continue;
        }
        let height = tip.borrow().as_ref().map(Tip::height);
        warn!(
            height,
            "no new block for {TIMEOUT:?}: the chain has halted, or this node is cut off"
        );
        tip.changed().await?;
        info!(after = ?since.elapsed(), "blocks are coming again");
    }
}
