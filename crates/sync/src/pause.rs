//! Keeps the fill, and reading ahead, off the cores while a block is being executed or built.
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

/// While one lives, the fill takes up no further chunk, and no further run of keys is read ahead.
#[must_use = "the pause ends when this is dropped"]
pub struct Pause(watch::Sender<Blocks>);

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.send_modify(|blocks| blocks.paused_for -= 1);
    }
}

/// While one lives, a block is waiting for its paths. Those may be among the ones being read ahead.
pub(crate) struct Waiting<'a>(&'a watch::Sender<Blocks>);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|blocks| blocks.waiting -= 1);
    }
}

/// How many blocks are being executed or built.
#[derive(Clone, Copy, Default)]
struct Blocks {
    paused_for: usize,
    waiting: usize,
}

impl Blocks {
    fn need_the_cores(&self) -> bool {
        self.paused_for > 0 && self.waiting == 0
    }
}

pub(crate) struct Turns {
    pauses: watch::Sender<Blocks>,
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
        Self { pauses: watch::Sender::default(), places, count, waited: Mutex::default() }
    }

    pub fn pause(&self) -> Pause {
        self.pauses.send_modify(|blocks| blocks.paused_for += 1);
        Pause(self.pauses.clone())
    }

    pub fn wait_for_paths(&self) -> Waiting<'_> {
        self.pauses.send_modify(|blocks| blocks.waiting += 1);
        Waiting(&self.pauses)
    }

    /// Whether reading ahead has to give way now.
    pub fn is_hashing(&self) -> bool {
        self.pauses.borrow().need_the_cores()
    }

    /// Waits until a piece of reading ahead may be done.
    pub async fn after_hashing(&self) {
        let mut pauses = self.pauses.subscribe();
        let _ = timeout(LONGEST, pauses.wait_for(|blocks| !blocks.need_the_cores())).await;
    }

    /// Waits until a piece of the fill's work may be done. Keep the result until it is.
    pub async fn take(&self) -> SemaphorePermit<'_> {
        let place = self.places.acquire().await.expect("it is never closed");
        let (began, mut pauses) = (Instant::now(), self.pauses.subscribe());
        let patience = LONGEST.saturating_sub(self.waited.lock().owed(began.into_std()) / 2);
        let _ = timeout(patience, pauses.wait_for(|blocks| blocks.paused_for == 0)).await;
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
    async fn reading_ahead_goes_on_in_a_pause_while_the_block_waits_for_its_paths() {
        let turns = Turns::new(2);
        let _pause = turns.pause();
        assert!(timeout(LONGEST / 3, turns.after_hashing()).await.is_err());
        let _waiting = turns.wait_for_paths();
        assert!(timeout(Duration::ZERO, turns.after_hashing()).await.is_ok());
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
