//! How the keys of a block, or of a slice of one, become its paths.
//!
//! Each key's path comes from the first of these that has it:
//!
//! 1. Memory (`local::recent`), or another load that is under way (`local`).
//! 2. The store, with the help of partners (`share`), and below its holes peers (`load`).
//!
//! A path from memory may be older than a block that this node has not executed. Peers then send only
//! the top that this block has changed. One walk gathers all those pieces, and the result stays in memory.

use std::sync::Arc;

use futures::future::join_all;
use kestrel_store::Reads;
use kestrel_trie::{Key, LoosePaths, Paths};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use crate::load::{Load, Phase};
use crate::local::Needs;
use crate::local::prefixes::Prefixes;
use crate::local::reading::{KeyGroup, Read, Reading};
use crate::local::recent::Stale;
use crate::params::load::{AHEAD_IN_TIME, PEERS_PATIENCE};
use crate::priority::Priority;
use crate::share::Haste;
use crate::wire::{Extent, end_of};

impl Load {
    /// The paths of `keys`, and how many of them they leave unsettled. Calls `enter` as each phase begins.
    /// A load ahead leaves out the keys that another is bringing.
    pub async fn for_block(
        &self,
        mut keys: Vec<Key>,
        enter: impl Fn(Phase),
    ) -> Read<(Paths, usize)> {
        let (began, local, target) = (Instant::now(), &self.shared.local, self.target());
        let (load, is_ahead) = (self.clone(), self.priority == Priority::Ahead);
        // Only a load ahead has the time to ask peers for a path that the store might have had.
        let reads = if is_ahead { Reads::Promising } else { Reads::All };
        let haste = (!is_ahead).then_some(Haste::From(began));
        let (keys, needs, division, _announced) = self
            .compute(keys.len(), move || {
                keys.sort_unstable();
                keys.dedup();
                let (mut needs, announced) = load.shared.local.begin(target, &keys, load.priority);
                if is_ahead {
                    let awaited = std::mem::take(&mut needs.awaited);
                    keys.retain(|key| awaited.binary_search(key).is_err());
                }
                let division = load.divide(&needs.keys, reads, haste);
                announced.share(&division.groups);
                (Arc::<[Key]>::from(keys), needs, division, announced)
            })
            .await;
        let Needs { keys: lacking, kept, stale, awaited, others, their_groups } = needs;
        let counts = [lacking.len(), awaited.len(), stale.tops.len()];

        let waiting = (!is_ahead).then(|| self.shared.turns.wait_for_paths());
        let own = async {
            let pieces = self.obtain_shared(division, Vec::new(), haste, &enter).await;
            enter(if stale.tops.is_empty() { Phase::Sharing } else { Phase::Fetching });
            pieces
        };
        let theirs = timeout_at(self.deadline, self.await_others(others, their_groups));
        let (own, theirs, tops) = tokio::join!(biased; own, theirs, self.renew(&stale, &kept));
        drop(waiting);
        enter(Phase::Gathering);
        let obtained = began.elapsed();
        let mut pieces = [tops, kept, own?, theirs.unwrap_or_default()].concat();
        if !awaited.is_empty() || !stale.tops.is_empty() {
            let (local, keys) = (local.clone(), keys.clone());
            pieces.splice(..0, self.compute(keys.len(), move || local.kept(target, &keys)).await);
        }
        let (mut paths, mut unsettled) = self.gather(&keys, pieces).await;

        // Memory or another load may have had less than it seemed, or the reading has met damage or skipped cells.
        let may_settle = Instant::now() < self.deadline || lacking.len() < keys.len() || is_ahead;
        let again = if may_settle { unsettled.len() } else { 0 };
        if again > 0 {
            let groups = self.groups(&unsettled, Reads::All);
            let pieces = self.obtain(groups, vec![paths.into()], &enter).await?;
            enter(Phase::Gathering);
            (paths, unsettled) = self.gather(&keys, pieces).await;
        }
        if is_ahead && !local.store.is_complete() {
            // These are the first to feel the fill, a second before a vote would.
            let pressure = obtained.div_duration_f64(AHEAD_IN_TIME).min(1.0);
            self.shared.turns.report_wait(pressure);
        }
        if !keys.is_empty() {
            let settled = keys.iter().filter(|key| unsettled.binary_search(key).is_err());
            let (settled, [lacking, awaited, stale]) = (Prefixes::of(settled), counts);
            let is_fetched = !local.store.is_complete() && !local.store.saved().complete;
            local.recent.lock().add_paths(target.height, settled, paths.clone(), is_fetched);
            tracing::debug!(
                height = target.height, priority = ?self.priority, keys = keys.len(),
                lacking, awaited, stale, again, ?obtained, took = ?began.elapsed(), "loaded paths"
            );
        }
        Ok((paths, unsettled.len()))
    }

    /// The `stale` tops as they are now, from where the `kept` paths end. It returns nothing once this node has
    /// computed them itself.
    async fn renew(&self, stale: &Stale, kept: &[LoosePaths]) -> Vec<LoosePaths> {
        if stale.tops.is_empty() || self.priority == Priority::Ahead {
            return Vec::new();
        }
        let (root, tops, kept) = (self.version.root(), stale.tops.clone(), kept.to_vec());
        let find_holes = move || {
            let (known, missed) = Paths::gather(root, &tops, &kept);
            let mut holes = known.holes(&missed);
            holes.retain_mut(|hole| {
                hole.keys.retain(|top| end_of(top) > hole.id.position.depth());
                !hole.keys.is_empty()
            });
            holes
        };
        let fetch = async {
            self.fetch(self.compute(stale.tops.len(), find_holes).await, Extent::Tops).await
        };
        tokio::select! {
            biased;
            () = self.shared.local.executed(&stale.blocks) => Vec::new(),
            tops = fetch => tops,
        }
    }

    /// Waits for the `others` to end, unless this load can read all their `groups` sooner. Returns those.
    async fn await_others(
        &self,
        others: Vec<watch::Receiver<()>>,
        groups: Vec<Arc<KeyGroup>>,
    ) -> Vec<LoosePaths> {
        let others = others.into_iter().map(|mut load| async move { load.changed().await });
        tokio::select! {
            biased;
            _ = join_all(others) => Vec::new(),
            paths = self.take_over(groups) => paths,
        }
    }

    /// Reads, on a block's own threads, the `groups` of the loads that it waits for. Their threads give
    /// way to most other work, and on a busy core take several times as long.
    ///
    /// Returns the paths if the store had them all. Otherwise it never ends, since those loads are
    /// already asking peers for the rest. If peers are slow, the cells that were skipped are read too.
    async fn take_over(&self, groups: Vec<Arc<KeyGroup>>) -> Vec<LoosePaths> {
        if self.priority == Priority::Witness && !groups.is_empty() && !self.doubts_disk() {
            let reading = Reading::new(groups.into(), self.priority, false);
            // A group keeps its error for the load that it belongs to.
            let _ = reading.finish(&self.shared.reader).await;
            if let Some(paths) = reading.groups.iter().map(|group| group.whole()).collect() {
                return paths;
            }
            sleep(PEERS_PATIENCE).await;
            if let Some(paths) = self.read_skipped(&reading.groups).await {
                return paths;
            }
        }
        std::future::pending().await
    }

    /// The paths of `groups`, with no cell skipped. It gives up at the first that needs a peer after all.
    async fn read_skipped(&self, groups: &[Arc<KeyGroup>]) -> Option<Vec<LoosePaths>> {
        let mut paths = Vec::from_iter(groups.iter().filter_map(|group| group.whole()));
        for group in groups.iter().filter(|group| group.whole().is_none()) {
            let again = Reading::new(self.groups(&group.keys, Reads::All), self.priority, false);
            again.finish(&self.shared.reader).await.ok()?;
            for group in again.groups.iter() {
                paths.push(group.whole()?);
            }
        }
        Some(paths)
    }
}
