//! Gives the store the time to sync and prune, on a thread that yields to votes.

use std::convert::Infallible;
use std::thread;
use std::time::Duration;

use kestrel_store::Store;
use tokio::sync::oneshot;
use tracing::warn;

use crate::Error;

const REST: Duration = Duration::from_millis(100);
const REST_FULL_DISK: Duration = Duration::from_secs(5);

/// Runs until it is dropped, or the store fails for good.
pub async fn upkeep(store: Store) -> Result<Infallible, Error> {
    let (failure, failed) = oneshot::channel();
    let work = move || {
        kestrel_sync::yield_to_votes();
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
