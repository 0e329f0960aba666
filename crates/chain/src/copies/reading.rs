//! Reads a disk back when a peer asks for that, as one does before it is wiped.

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::params::LEAST_READING_REST;

/// The readings of one part of the disk.
#[derive(Default)]
pub(crate) struct Readings {
    wanted: Notify,
    last_began: Mutex<Option<Instant>>,
}

impl Readings {
    /// It is ignored during a reading and the rest after it, so the peer repeats it.
    pub(crate) fn request(&self) {
        self.wanted.notify_waiters();
    }

    /// When the latest reading began that has succeeded.
    pub(crate) fn last_began(&self) -> Option<Instant> {
        *self.last_began.lock()
    }

    /// Anyone can ask, so each reading is followed by as long a rest.
    pub(crate) async fn serve<F: Future<Output = bool>>(&self, read: impl Fn() -> F) -> ! {
        loop {
            self.wanted.notified().await;
            let began = Instant::now();
            let has_succeeded = read().await;
            *self.last_began.lock() = has_succeeded.then_some(began);
            sleep(began.elapsed().max(LEAST_READING_REST)).await;
        }
    }
}
