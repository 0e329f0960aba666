//! Gives the store the time to sync, merge and look for rot, on threads that yield to votes.

use std::convert::Infallible;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use kestrel_store::Store;
use kestrel_trie::Key;
use kestrel_work::Urgency;
use tokio::sync::oneshot;
use tracing::warn;

use crate::Error;

const REST: Duration = Duration::from_millis(100);
const REST_FULL_DISK: Duration = Duration::from_secs(5);
/// The patrol reads all of the state twice a day. At 1.5 billion accounts that takes 1% of a core.
const PATROL_LAP: Duration = Duration::from_secs(12 * 3600);
const PATROL_REST: Duration = Duration::from_secs(4);
/// So a small state is read more often.
const LEAST_PATROL_BYTES: u64 = 256 << 10;

/// Runs until it is dropped, or the store fails for good.
pub async fn upkeep(store: Store) -> Result<Infallible, Error> {
    let (cold, (_running, stopped)) = (store.clone(), mpsc::channel());
    let patrol = move || {
        Urgency::Background.adopt();
        patrol(&cold, &stopped);
    };
    thread::Builder::new().name("patrol".into()).spawn(patrol).map_err(Error::Thread)?;

    let (failure, failed) = oneshot::channel();
    let work = move || {
        Urgency::Background.adopt();
        while !failure.is_closed() {
            match store.maintain() {
                Ok(true) => {}
                Ok(false) => thread::sleep(REST),
                // It is this thread that frees room. The next block that finds none ends the node.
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

/// From a random place, or a node that is often restarted would never reach the end.
fn patrol(store: &Store, stopped: &mpsc::Receiver<Infallible>) {
    let mut from = Key(rand::random());
    while stopped.recv_timeout(PATROL_REST) == Err(mpsc::RecvTimeoutError::Timeout) {
        let share = store.stats().head_bytes * PATROL_REST.as_secs() / PATROL_LAP.as_secs();
        match store.patrol(from, share.max(LEAST_PATROL_BYTES) as usize) {
            Ok(next) => from = next,
            Err(error) => warn!(%error, "cannot read the state to look for damage"),
        }
    }
}
