//! Gives the store the time to warm up, sync, prune and look for rot, on threads that yield to votes.

use std::convert::Infallible;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use kestrel_store::Store;
use kestrel_trie::Key;
use kestrel_work::Urgency;
use tokio::sync::oneshot;
use tracing::warn;

use crate::Error;

const REST: Duration = Duration::from_millis(100);
const REST_FULL_DISK: Duration = Duration::from_secs(5);
/// A lap of 20 million accounts takes about a day.
const PATROL_PAGES: usize = 256;
const PATROL_REST: Duration = Duration::from_secs(4);
/// Where the disk is slow or the core busy, it rests this many times as long as it took.
const PATROL_PATIENCE: u32 = 200;

/// Runs until it is dropped, or the store fails for good.
pub async fn upkeep(store: Store) -> Result<Infallible, Error> {
    let (cold, (_running, stopped)) = (store.clone(), mpsc::channel());
    let warm_up = move || {
        Urgency::Background.adopt();
        if let Err(error) = cold.warm_up(spare_memory()) {
            warn!(%error, "cannot read the state ahead");
        }
        patrol(&cold, &stopped);
    };
    thread::Builder::new().name("warm-up".into()).spawn(warm_up).map_err(Error::Thread)?;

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
    let (mut from, mut rest) = (Key(rand::random()), PATROL_REST);
    while stopped.recv_timeout(rest) == Err(mpsc::RecvTimeoutError::Timeout) {
        let began = Instant::now();
        match store.patrol(from, PATROL_PAGES) {
            Ok(next) => from = next,
            Err(error) => warn!(%error, "cannot read the state to look for damage"),
        }
        rest = PATROL_REST.max(began.elapsed() * PATROL_PATIENCE);
    }
}

/// Two thirds of what Linux says is available. Elsewhere, nothing.
fn spare_memory() -> u64 {
    let info = std::fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let available = info.lines().find_map(|line| line.strip_prefix("MemAvailable:"));
    let kibibytes = available.and_then(|rest| rest.split_whitespace().next()?.parse::<u64>().ok());
    kibibytes.unwrap_or(0) * 1024 / 3 * 2
}
