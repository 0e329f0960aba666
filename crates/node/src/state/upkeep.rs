//! Gives the store the time to warm up, sync and prune, on threads that yield to votes.

use std::convert::Infallible;
use std::thread;
use std::time::Duration;

use kestrel_store::Store;
use kestrel_work::Urgency;
use tokio::sync::oneshot;
use tracing::warn;

use crate::Error;

const REST: Duration = Duration::from_millis(100);
const REST_FULL_DISK: Duration = Duration::from_secs(5);

/// Runs until it is dropped, or the store fails for good.
pub async fn upkeep(store: Store) -> Result<Infallible, Error> {
    let cold = store.clone();
    let warm_up = move || {
        Urgency::Background.adopt();
        if let Err(error) = cold.warm_up(spare_memory()) {
            warn!(%error, "cannot read the state ahead");
        }
    };
    thread::Builder::new().name("warm-up".into()).spawn(warm_up).map_err(Error::Thread)?;

    let (failure, failed) = oneshot::channel();
    let work = move || {
        Urgency::Background.adopt();
        while !failure.is_closed() {
            match store.maintain() {
                Ok(true) => {}
                Ok(false) => thread::sleep(REST),
                Err(error @ kestrel_store::Error::DiskFull) => {
                    warn!("{error}");
                    thread::sleep(REST_FULL_DISK);
                }
                Err(error) => return drop(failure.send(error)),
            }
        }
    };
    thread::Builder::new().name("upkeep".into()).spawn(work).map_err(Error::Thread)?;
    Err(failed.await.expect("the store's upkeep panicked").into())
}

/// Two thirds of what Linux says is available. Elsewhere, nothing.
fn spare_memory() -> u64 {
    let info = std::fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let available = info.lines().find_map(|line| line.strip_prefix("MemAvailable:"));
    let kibibytes = available.and_then(|rest| rest.split_whitespace().next()?.parse::<u64>().ok());
    kibibytes.unwrap_or(0) * 1024 / 3 * 2
}
