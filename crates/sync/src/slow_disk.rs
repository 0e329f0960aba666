//! A fault for tests: a disk that does only so many reads a second, on tokio's clock.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

/// Delays the reads of a syncer's loads, which then take turns. Clones are the same disk.
#[derive(Clone, Debug, Default)]
pub struct SlowDisk(Arc<Inner>);

#[derive(Debug, Default)]
struct Inner {
    a_key: Mutex<Duration>,
    keys_read: Mutex<usize>,
    turn: tokio::sync::Mutex<()>,
}

impl SlowDisk {
    /// From now on each key takes so long.
    pub fn set(&self, a_key: Duration) {
        *self.0.a_key.lock() = a_key;
    }

    /// How many keys it has read.
    pub fn keys_read(&self) -> usize {
        *self.0.keys_read.lock()
    }

    /// Does `work` after reading as many keys as `unread` counts when its turn comes. As on a thread,
    /// work that has begun is finished even if nobody waits for it any more.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        unread: impl FnOnce() -> usize + Send + 'static,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (disk, (done, result)) = (self.0.clone(), oneshot::channel());
        tokio::spawn(async move {
            let _turn = disk.turn.lock().await;
            if !done.is_closed() {
                let (keys, a_key) = (unread(), *disk.a_key.lock());
                *disk.keys_read.lock() += keys;
                sleep(a_key * keys as u32).await;
                let _ = done.send(work());
            }
        });
        result.await.expect("a read panicked")
    }
}
