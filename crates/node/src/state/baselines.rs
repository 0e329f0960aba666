//! Two other ways to become complete after an outage, for comparison with the repair by cells.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::StreamExt;
use kestrel_sync::Priority;
use kestrel_work::blocking;
use tokio::time::Instant;
use tracing::info;

use super::State;
use super::catch_up::{Situation, Step};
use super::params::PATIENCE;
use super::resume::{keys_of, until_ok};
use crate::Baseline;

const KEYS_A_LOAD: usize = 2048;
const LOADS_AT_ONCE: usize = 6;

impl State {
    pub(super) fn step_of_baseline(self: &Arc<Self>, step: Step, at: &Situation) -> Step {
        match (self.baseline.get().copied().flatten(), &step) {
            (Some(Baseline::Replay), Step::Jump) => {
                return Step::Replay(at.head + 1..=at.tip.min(at.head + 6));
            }
            (Some(Baseline::Paths), Step::Jump) => {
                tokio::spawn(self.clone().fetch_paths(at.head + 1..=at.tip));
            }
            _ => {}
        }
        step
    }

    /// Each path is fetched under the newest root, since the older ones are pruned meanwhile.
    async fn fetch_paths(self: Arc<Self>, skipped: RangeInclusive<u64>) {
        self.reach(*skipped.end()).await;
        while self.store.is_opening() {
            tokio::time::sleep(super::params::RETRY).await;
        }
        let blocks = until_ok(|| self.chain.fetch(skipped.clone())).await;
        let keys = blocking(move || keys_of(&blocks)).await;
        info!(keys = keys.len(), "fetched the skipped blocks");
        let state = &*self;
        let fetch = |keys| until_ok(move || state.fetch_and_store(keys));
        futures::stream::iter(keys.chunks(KEYS_A_LOAD))
            .for_each_concurrent(LOADS_AT_ONCE, fetch)
            .await;
        info!(held = self.store.progress(), "fetched their paths");
    }

    async fn fetch_and_store(&self, keys: &[kestrel_trie::Key]) -> Result<(), super::Failure> {
        // A load leaves out what another is bringing, and the head may move before it is stored.
        loop {
            let head = self.store.head().expect("it has jumped");
            let holes = head.holes(keys)?;
            let keys: Vec<_> = holes.into_iter().flat_map(|hole| hole.keys).collect();
            if keys.is_empty() {
                return Ok(());
            }
            let paths = self.syncer.load(&head, &keys, Priority::Ahead, Instant::now() + PATIENCE);
            let (paths, store) = (paths.await?, self.store.clone());
            blocking(move || store.import(&[paths])).await?;
        }
    }
}
