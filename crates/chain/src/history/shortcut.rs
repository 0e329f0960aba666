//! Saves [waymarks](crate::waymarks), and proves an old block by them that is asked for before the walk is there.

use std::sync::Arc;

use super::headers::link_own;
use crate::{
    archive::{HEIGHTS, Heights},
    shared::Shared,
    waymarks::heights,
};

/// Only a retired set's blocks need them.
pub(crate) async fn save_waymarks(shared: Arc<Shared>) {
    let (mut tips, mut due, mut last, mut known) = (shared.tip.subscribe(), 0, 0, Vec::new());
    while tips.changed().await.is_ok() {
        let proven = shared.links.lock().proven().get(&1).map(|it| *it.end());
        let Some(top) =
            proven.filter(|top| *top >= due && (2..=*top).contains(&shared.set_begins()))
        else {
            continue;
        };
        let mut digests = known.clone();
        let save = move |it: &Shared| {
            for height in heights(last, top) {
                digests.push(it.digest_at(height)?);
            }
            it.waymarks.save(&it.key, top, &digests).ok()?;
            digests.pop().map(|_| digests)
        };
        if let Some(below_top) = shared.blocking(save).await {
            (last, known) = (top - 1, below_top);
        }
        due = top + HEIGHTS;
    }
}

/// Proves these few `heights`, as far as they need it and waymarks lead to them.
pub(crate) async fn prove(shared: &Arc<Shared>, heights: Heights) {
    for range in shared.unproven(&heights) {
        for height in range.clone().step_by(HEIGHTS as usize).chain([*range.end()]) {
            shared.blocking(move |it| prove_by_waymark(it, height)).await;
        }
    }
}

/// Proves the file of headers that has `height`. Blocks on the disk.
fn prove_by_waymark(shared: &Shared, height: u64) -> Option<()> {
    let mut saved = shared.waymarks.saved(&shared.key);
    if let Some((top, digest)) = saved.unproven_top {
        let proven_from = *shared.links.lock().proven().last()?.start();
        if (top + 1..=top + 2 * HEIGHTS).contains(&proven_from) {
            link_own(shared, top..=proven_from - 1, shared.digest_at(proven_from - 1)?);
        }
        (shared.proven_header(top)?.digest() == digest).then_some(())?;
        saved.unproven_top = None;
    }
    let first = height - height % HEIGHTS;
    let (&mark, &digest) = saved.digests.range(height..first.checked_add(HEIGHTS)?).next()?;
    saved.digests.remove(&mark);
    shared.links.lock().pin(mark, digest);
    link_own(shared, first.max(1)..=mark, digest).map(drop)
}
