//! Gathers the small batches that clients send at the same time, so that their signatures are checked as one.
//!
//! A signature costs several times more alone than among dozens. But nobody waits for company that is not
//! coming: a request joins a group only while another is being worked on, and a group closes as soon as nothing arrives.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use kestrel_ledger::Transfer;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::params::{GATHER_PAUSE, GATHERED, LONGEST_GATHERING};

#[derive(Default)]
pub(super) struct Gathering {
    present: AtomicUsize,
    open: Arc<Mutex<Option<Group>>>,
}

struct Group {
    transfers: Vec<Transfer>,
    /// Its sender is dropped once they have been checked.
    checked: watch::Receiver<()>,
}

/// A request that is being worked on.
pub(super) struct Present<'a>(&'a Gathering);

impl Gathering {
    pub fn enter(&self) -> Present<'_> {
        self.present.fetch_add(1, Relaxed);
        Present(self)
    }
}

impl Present<'_> {
    /// Returns once some request's `check` has had these transfers, or at once if they are better checked alone.
    pub async fn join<F: Future<Output = ()> + Send>(
        &self,
        transfers: &[Transfer],
        check: impl FnOnce(Vec<Transfer>) -> F + Send + 'static,
    ) {
        let Gathering { present, open } = self.0;
        if present.load(Relaxed) == 1 || !(1..GATHERED / 8).contains(&transfers.len()) {
            return;
        }
        let mut checked = {
            let mut group = open.lock();
            let group = group.get_or_insert_with(|| {
                let (done, checked) = watch::channel(());
                let closed = close(open.clone(), transfers.len());
                // A task of its own, since this request may be given up.
                tokio::spawn(async move {
                    check(closed.await).await;
                    drop(done);
                });
                Group { transfers: Vec::new(), checked }
            });
            group.transfers.extend(transfers);
            group.checked.clone()
        };
        let _ = checked.changed().await;
    }
}

impl Drop for Present<'_> {
    fn drop(&mut self) {
        self.0.present.fetch_sub(1, Relaxed);
    }
}

/// Waits while the `open` group grows beyond its `size`, and takes it.
async fn close(open: Arc<Mutex<Option<Group>>>, mut size: usize) -> Vec<Transfer> {
    let latest = Instant::now() + LONGEST_GATHERING;
    loop {
        sleep(GATHER_PAUSE).await;
        let is_done = |group: &mut Group| {
            let before = std::mem::replace(&mut size, group.transfers.len());
            size == before || size >= GATHERED || Instant::now() >= latest
        };
        if let Some(group) = open.lock().take_if(is_done) {
            return group.transfers;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::testing::pay;

    /// The sizes of the groups, and the longest wait, if so many requests of one `size` come `apart`.
    async fn gather(
        count: u32,
        size: usize,
        apart: Duration,
        is_busy: bool,
    ) -> (Vec<usize>, Duration) {
        let (gathering, groups) = (Gathering::default(), Arc::<Mutex<Vec<usize>>>::default());
        let _other = is_busy.then(|| gathering.enter());
        let request = async |number| {
            sleep(apart * number).await;
            let (began, groups) = (Instant::now(), groups.clone());
            let check = |all: Vec<Transfer>| async move { groups.lock().push(all.len()) };
            gathering.enter().join(&vec![pay(1, 2, 1, 0).1; size], check).await;
            began.elapsed()
        };
        let waits = futures::future::join_all((0..count).map(request)).await;
        (groups.lock().clone(), waits.into_iter().max().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_lone_payment_nor_a_large_batch_waits() {
        assert_eq!(gather(50, 1, GATHER_PAUSE, false).await, (Vec::new(), Duration::ZERO));
        assert_eq!(gather(50, GATHERED, GATHER_PAUSE, true).await, (Vec::new(), Duration::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn a_group_closes_as_soon_as_nothing_arrives() {
        assert_eq!(gather(30, 1, Duration::ZERO, true).await, (vec![30], 2 * GATHER_PAUSE));
        assert_eq!(gather(2, 1, 50 * GATHER_PAUSE, true).await, (vec![1, 1], GATHER_PAUSE));
    }

    #[tokio::test(start_paused = true)]
    async fn a_steady_stream_is_checked_in_groups_and_none_waits_long() {
        let (groups, wait) = gather(1000, 1, GATHER_PAUSE / 4, true).await;
        assert!(groups.len() <= 30 && groups.iter().sum::<usize>() == 1000, "{groups:?}");
        assert!(wait <= LONGEST_GATHERING, "{wait:?}");
    }
}
