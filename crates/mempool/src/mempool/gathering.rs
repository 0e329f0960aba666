//! Gathers the small batches that clients send at the same time, so that their signatures are checked as one.
//!
//! A signature costs several times more alone than among dozens. But nobody waits for company: a group forms
//! only while all workers are busy, and closes as soon as one is free for it. So the busier a node, the larger its groups.

use std::sync::Arc;

use kestrel_ledger::Transfer;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use crate::params::GATHERED;

#[derive(Default)]
pub(super) struct Gathering(Arc<Mutex<Option<Group>>>);

struct Group {
    transfers: Vec<Transfer>,
    /// Its sender is dropped once they have been checked.
    checked: watch::Receiver<()>,
}

impl Gathering {
    /// Returns once some request's `check` has had these transfers, or at once if they are better checked alone.
    pub async fn join(
        &self,
        workers: &Arc<Semaphore>,
        transfers: &[Transfer],
        check: impl FnOnce(&[Transfer]) + Send + 'static,
    ) {
        if workers.available_permits() > 0 || !(1..GATHERED / 8).contains(&transfers.len()) {
            return;
        }
        let mut checked = {
            let mut open = self.0.lock();
            let group = open.get_or_insert_with(|| self.open(workers.clone(), check));
            if group.transfers.len() >= GATHERED {
                return;
            }
            group.transfers.extend(transfers);
            group.checked.clone()
        };
        let _ = checked.changed().await;
    }

    /// The group has a task of its own, since the request that opens it may be given up.
    fn open(
        &self,
        workers: Arc<Semaphore>,
        check: impl FnOnce(&[Transfer]) + Send + 'static,
    ) -> Group {
        let (open, (done, checked)) = (self.0.clone(), watch::channel(()));
        tokio::spawn(async move {
            let _worker = workers.acquire().await;
            let group = open.lock().take().map_or(Vec::new(), |it| it.transfers);
            kestrel_work::blocking(move || check(&group)).await;
            drop(done);
        });
        Group { transfers: Vec::new(), checked }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;
    use crate::testing::pay;

    /// How many of `count` requests of one `size` wait, and the groups that are checked once a worker is free.
    async fn gather(count: usize, size: usize, free_workers: usize) -> (usize, Vec<usize>) {
        let (gathering, groups) = (Gathering::default(), Arc::<Mutex<Vec<usize>>>::default());
        let (workers, sent) =
            (Arc::new(Semaphore::new(free_workers)), vec![pay(1, 2, 1, 0).1; size]);
        let request = |_| {
            let groups = groups.clone();
            gathering.join(&workers, &sent, move |all| groups.lock().push(all.len())).boxed()
        };
        let mut waiting = Vec::from_iter((0..count).map(request));
        waiting.retain_mut(|it| it.now_or_never().is_none());
        let waited = waiting.len();
        // The request that has opened the group is given up.
        waiting.drain(..waited.min(1));
        workers.add_permits(1);
        join_all(waiting).await;
        (waited, groups.lock().clone())
    }

    #[tokio::test]
    async fn nothing_waits_while_a_worker_is_free_and_a_large_batch_never_does() {
        assert_eq!(gather(50, 1, 1).await, (0, Vec::new()));
        assert_eq!(gather(50, GATHERED / 8, 0).await, (0, Vec::new()));
    }

    #[tokio::test]
    async fn payments_that_wait_for_a_worker_are_checked_as_one_bounded_group() {
        assert_eq!(gather(50, 2, 0).await, (50, vec![100]));
        assert_eq!(gather(2 * GATHERED, 1, 0).await, (GATHERED, vec![GATHERED]));
    }
}
