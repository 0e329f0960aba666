//! Says in the log when blocks stop coming, and when they come again. Nothing else there would.

use std::time::Duration;

use kestrel_ledger::Tip;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tracing::{info, warn};

const PATIENCE: Duration = Duration::from_secs(30);

/// Ends when the chain does.
pub async fn report(mut tip: watch::Receiver<Option<Tip>>) -> Result<(), watch::error::RecvError> {
    loop {
        let since = Instant::now();
        if let Ok(changed) = timeout(PATIENCE, tip.changed()).await {
            changed?;
            continue;
        }
        let height = tip.borrow().as_ref().map(Tip::height);
        warn!(
            height,
            "no new block for {PATIENCE:?}: the chain has halted, or this node is cut off"
        );
        tip.changed().await?;
        info!(after = ?since.elapsed(), "blocks are coming again");
    }
}
