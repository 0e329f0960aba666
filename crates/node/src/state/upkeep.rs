//! Gives the store the time to sync, merge, fold and look for rot, as background work.

use std::convert::Infallible;

use kestrel_store::Store;
use kestrel_trie::Key;
use kestrel_work::Job;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::warn;

use super::params::{
    LEAST_SCRUB_BYTES, SCRUB_PERIOD, SCRUB_REST, UPKEEP_REST, UPKEEP_REST_FULL_DISK,
};
use crate::Error;
use crate::pools::Pools;

/// Runs until it is dropped, or the store fails for good.
pub async fn upkeep(store: Store, pools: &Pools) -> Result<Infallible, Error> {
    let mut jobs = JoinSet::new();
    jobs.spawn_on(maintain(store.clone(), pools.background.job(1)), pools.upkeep.handle());
    jobs.spawn_on(scrub(store, pools.background.job(1)), pools.upkeep.handle());
    jobs.join_next().await.expect("two were started").expect("the store's upkeep panicked")
}

async fn maintain(store: Store, job: Job) -> Result<Infallible, Error> {
    loop {
        let (store, background) = (store.clone(), job.background().clone());
        let slice = move || {
            store.put_off_merging(background.is_late());
            store.maintain()
        };
        match job.run(slice).await {
            Ok(true) => {}
            Ok(false) => sleep(UPKEEP_REST).await,
            // It is this job that frees room. The next block that finds none ends the node.
            Err(error @ kestrel_store::Error::DiskFull) => {
                warn!("{error}");
                sleep(UPKEEP_REST_FULL_DISK).await;
            }
            Err(error) => return Err(error.into()),
        }
    }
}

/// From a random place, or a node that is often restarted would never reach the end.
async fn scrub(store: Store, job: Job) -> Result<Infallible, Error> {
    let mut from = Key(rand::random());
    loop {
        sleep(SCRUB_REST).await;
        let store = store.clone();
        let read = move || {
            let share = store.stats().head_bytes * SCRUB_REST.as_secs() / SCRUB_PERIOD.as_secs();
            store.scrub(from, share.max(LEAST_SCRUB_BYTES) as usize)
        };
        match job.run(read).await {
            Ok(next) => from = next,
            Err(error) => warn!(%error, "cannot read the state to look for damage"),
        }
    }
}
