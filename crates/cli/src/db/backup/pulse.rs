//! Notices that a backup hangs. A call to a file server can wait for ever, so another thread has to watch.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Error, anyhow};
use tokio::time::sleep;

const TICK: Duration = Duration::from_secs(1);
const WARN_EVERY: u64 = 60;
/// One step can take some seconds on a busy disk.
const LEAST_PATIENCE: Duration = Duration::from_secs(30);

/// The sign of life of the thread that does the work.
#[derive(Clone, Default)]
pub struct Pulse(Arc<AtomicBool>);

impl Pulse {
    pub fn beat(&self) {
        self.0.store(true, Relaxed);
    }

    /// Returns once there has been no beat for so long. It counts ticks, so a suspended process does not seem to hang.
    pub async fn stops(&self, patience: Duration) -> Error {
        let mut silent_s = 0;
        loop {
            sleep(TICK).await;
            silent_s = if self.0.swap(false, Relaxed) { 0 } else { silent_s + 1 };
            let why = || format!("the folder or the node's disk has not answered for {silent_s} s");
            if silent_s >= patience.max(LEAST_PATIENCE).as_secs() {
                return anyhow!("{}: check their mounts", why());
            }
            if silent_s > 0 && silent_s.is_multiple_of(WARN_EVERY) {
                eprintln!("warning: {}", why());
            }
        }
    }
}
