//! Keeps the fill off the cores while a block is being executed or built.
//!
//! A low priority is not enough. Two threads of one core share its units whatever their priorities,
//! and all cores share caches and memory, so beside the fill a block is hashed two or three times
//! more slowly. Chunks go on arriving during a pause, and wait in memory.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, timeout};

use crate::debt::Debt;

/// The fill waits for at most so long on end, and for at most half of the time.
const LONGEST: Duration = Duration::from_secs(1);

/// While one lives, the fill takes up no further chunk.
#[must_use = "the pause ends when this is dropped"]
pub struct Pause(watch::Sender<usize>);

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.send_modify(|pauses| *pauses -= 1);
    }
}

pub(crate) struct Turns {
    pauses: watch::Sender<usize>,
    /// Work waits here and not in the threads' queue, where a pause could not reach it.
    places: Semaphore,
    count: u32,
    /// Twice the time that has been spent in pauses.
    waited: Mutex<Debt>,
}

impl Turns {
    /// Each of the `threads` gets a second place, so that it never waits for work to be handed over.
    pub fn new(threads: usize) -> Self {
        let (places, count) = (Semaphore::new(2 * threads), 2 * threads as u32);
        Self { pauses: watch::Sender::new(0), places, count, waited: Mutex::default() }
    }

    pub fn pause(&self) -> Pause {
        self.pauses.send_modify(|pauses| *pauses += 1);
        Pause(self.pauses.clone())
    }

    /// Waits until a piece of the fill's work may be done. Keep the result until it is.
    pub async fn take(&self) -> SemaphorePermit<'_> {
        let place = self.places.acquire().await.expect("it is never closed");
        let (began, mut pauses) = (Instant::now(), self.pauses.subscribe());
        let patience = LONGEST.saturating_sub(self.waited.lock().owed(began.into_std()) / 2);
        let _ = timeout(patience, pauses.wait_for(|pauses| *pauses == 0)).await;
        self.waited.lock().add(Instant::now().into_std(), 2 * began.elapsed() / self.count);
        place
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn work_waits_for_a_pause_to_end() {
        let (turns, began) = (Turns::new(2), Instant::now());
        let pause = turns.pause();
        let end = async {
            sleep(LONGEST / 3).await;
            drop(pause);
        };
        let work = async { (turns.take().await, began.elapsed()).1 };
        assert!((LONGEST / 3..LONGEST / 2).contains(&tokio::join!(end, work).1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_that_never_ends_leaves_the_work_some_of_the_time() {
        let (turns, began) = (Turns::new(2), Instant::now());
        let _pause = turns.pause();
        let work = |_| async {
            let _turn = turns.take().await;
            sleep(LONGEST / 100).await;
        };
        join_all((0..4000).map(work)).await;
        assert!(began.elapsed() < 30 * LONGEST, "{:?}", began.elapsed());
    }
}
