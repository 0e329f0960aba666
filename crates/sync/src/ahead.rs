//! How a complete node reads paths ahead of their block.
//!
//! They stay in memory in the groups in which they were read, so only the block gathers them.

use std::sync::Arc;

use futures::future::join_all;
use kestrel_store::Reads;
use kestrel_trie::Key;
use tokio::time::timeout_at;

use crate::load::Load;
use crate::local::Needs;
use crate::local::prefixes::Prefixes;
use crate::local::reading::Read;
use crate::local::recent::Piece;
use crate::share::Haste;

impl Load {
    /// Brings the paths of the sorted `keys` into memory. Without `haste` it is for a partner, and neither asks
    /// another nor waits for one.
    pub async fn ahead(&self, mut keys: Vec<Key>, haste: Option<Haste>) -> Read<()> {
        let (load, is_hurried) = (self.clone(), matches!(haste, Some(Haste::From(_))));
        let (began, local, target) =
            (tokio::time::Instant::now(), &self.shared.local, self.target());
        let begin = move || {
            keys.dedup();
            let (mut needs, announced) = load.shared.local.begin(target, &keys, load.priority);
            let division = load.divide(&needs.keys, Reads::All, haste);
            announced.share(&division.groups);
            let Needs { keys: lacking, awaited, their_groups, .. } = &mut needs;
            their_groups.retain(|group| is_hurried && group.prefixes.count_in(awaited) > 0);
            remove(&mut keys, lacking);
            remove(&mut keys, if is_hurried { &[] } else { awaited });
            (keys, needs, division, announced)
        };
        let (mut rest, needs, division, announced) =
            self.shared.pool(self.priority).run(begin).await;
        let Needs { keys: lacking, kept, awaited, others, their_groups, .. } = needs;
        let groups = division.groups.clone();
        let obtained = self.obtain_shared(division, their_groups, haste, |_| {}).await?;

        let mut pieces = Vec::new();
        for group in groups.iter() {
            match group.held().filter(|held| held.missed.is_empty()) {
                Some(held) => pieces.push((group.prefixes.clone(), held.paths.clone())),
                None => rest.extend(&group.keys),
            }
        }
        // Those that were about to leave memory, or came from another load or from peers.
        let gathered = rest.len();
        if gathered > 0 {
            pieces.push(self.piece(rest, [kept, obtained].concat()).await?);
        }
        let add = local.clone();
        self.compute(lacking.len() + gathered, move || add.add_pieces(target.height, pieces)).await;
        drop(announced);
        tracing::debug!(
            height = target.height, ?haste, lacking = lacking.len(), awaited = awaited.len(),
            gathered, took = ?began.elapsed(), "read ahead"
        );
        if haste == Some(Haste::Patient) {
            let others = others.into_iter().map(|mut load| async move { load.changed().await });
            let _ = timeout_at(self.deadline, join_all(others)).await;
        }
        Ok(())
    }

    async fn piece(&self, mut keys: Vec<Key>, from: Vec<kestrel_trie::LoosePaths>) -> Read<Piece> {
        keys.sort();
        let keys = Arc::from(keys);
        let (mut paths, mut unsettled) = self.gather(&keys, from).await;
        if !unsettled.is_empty() {
            let groups = self.groups(&unsettled, Reads::All);
            let pieces = self.obtain(groups, vec![paths.into()], |_| {}).await?;
            (paths, unsettled) = self.gather(&keys, pieces).await;
        }
        Ok((Prefixes::of(keys.iter().filter(|key| unsettled.binary_search(key).is_err())), paths))
    }
}

/// Both are sorted, and `keys` has all of `those`.
fn remove(keys: &mut Vec<Key>, those: &[Key]) {
    let mut those = those.iter().peekable();
    keys.retain(|key| those.next_if_eq(&key).is_none());
}
