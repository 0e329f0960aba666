//! The download of a gap that a complete validator may not jump over.
//!
//! A gap is filled from the top, so the head stands still until all of it has come, which can take
//! hours. The download therefore outlasts the tries to replay, and is judged by the blocks that it brings.

use std::time::Duration;

use kestrel_ledger::BLOCK_TIME;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::params::REPLAY_TIME;

/// It stops when it is dropped.
#[derive(Default)]
pub(super) struct Download {
    /// At most one, which says whether it got the whole gap.
    task: JoinSet<bool>,
    /// The fewest blocks that have been missing.
    fewest: Option<u64>,
}

impl Download {
    /// Starts `fetch` unless one is running, and says whether the gap is closed after one try's time.
    pub async fn wait(&mut self, fetch: impl Future<Output = bool> + Send + 'static) -> bool {
        if !self.is_running() {
            self.task.spawn(fetch);
        }
        let ended = timeout(REPLAY_TIME, self.task.join_next()).await.ok().flatten();
        ended.is_some_and(|it| it.unwrap_or_else(|it| std::panic::resume_unwind(it.into_panic())))
    }

    /// False once every peer has failed to give the next blocks.
    pub fn is_running(&self) -> bool {
        !self.task.is_empty()
    }

    /// How long the chain took to make the blocks that have come since the last call. The download has
    /// earned so much patience, so a peer that drips blocks can at most double a node's absence.
    pub fn earned(&mut self, missing: u64) -> Duration {
        let fewest = self.fewest.unwrap_or(missing);
        self.fewest = Some(fewest.min(missing));
        BLOCK_TIME.saturating_mul(fewest.saturating_sub(missing).try_into().unwrap_or(u32::MAX))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reply_that_takes_longer_than_a_try_is_not_lost() {
        let (mut download, mut tries) = (Download::default(), Vec::new());
        for _ in 0..3 {
            let fetch = async {
                sleep(REPLAY_TIME * 5 / 2).await;
                true
            };
            tries.push((download.wait(fetch).await, download.is_running()));
        }
        assert_eq!(tries, [(false, true), (false, true), (true, false)]);
        assert!(!download.wait(async { false }).await && !download.is_running());
    }

    #[test]
    fn a_gap_that_grows_and_shrinks_again_earns_nothing() {
        let mut download = Download::default();
        let earned = [50, 40, 45, 40, 39].map(|missing| download.earned(missing));
        assert_eq!(earned, [0, 10, 0, 0, 1].map(|blocks| BLOCK_TIME * blocks));
    }
}
