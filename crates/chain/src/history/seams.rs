//! Checks the blocks that are held below a gap, once the set that signed them has retired.
//!
//! This node may have taken them from someone who has that set's keys, before it heard of the
//! retirement. The block above them would expose that, but it may be lost. Then the block above the lost
//! one is asked, or else the validators in office. If that block or f + 1 of them name another, this node
//! stops. If they name the same, it is confirmed, whatever [rivals](super::rivals) it has. But a block that
//! may be forged itself confirms nothing.

use std::{collections::BTreeMap, sync::Arc};

use futures::StreamExt;
use tokio::time::sleep;

use super::{Search, anchors, runs, vouching};
use crate::{
    archive::Heights,
    error::Conflict,
    params::{BACKFILL_RETRY, RETRY_PAUSE},
    shared::Shared,
};

/// Runs whether or not the backfill is allowed, since held blocks are served in either case.
pub(crate) async fn run(shared: Arc<Shared>) {
    let mut search = Search::default();
    loop {
        let (lineage, runs) = (shared.lineage(), runs::below_gaps(&shared).await);
        search.follow(lineage.latest());
        if search.is_due(&runs) {
            for run in runs.into_iter().rev() {
                let is_withheld = shared.doubts.lock().withholds(*run.end());
                if is_withheld && runs::rejoin(&shared, &run).await {
                    continue;
                }
                match compare(&shared, &run).await {
                    Ok(Some(top)) => {
                        shared.doubts.lock().confirm(*run.start()..=top, lineage.latest())
                    }
                    Ok(None) => {}
                    Err(conflict) => {
                        shared.halt(conflict);
                        return;
                    }
                }
            }
        }
        sleep(BACKFILL_RETRY.start).await;
    }
}

/// Checks the highest block of `run` that can be checked, and returns its height. Each block names the one
/// before, so that settles all below it.
async fn compare(shared: &Arc<Shared>, run: &Heights) -> Result<Option<u64>, Conflict> {
    let top = *run.end();
    if let (Ok(record), Ok(above)) = (shared.record(top).await, shared.record(top + 2).await) {
        let held = record.block.digest();
        let is_named = move |it: &Shared| anchors::is_named_by(it, above.block.header(), &record);
        let named = match shared.blocking(is_named).await {
            Some(true) => Some(held),
            Some(false) => return Err(Conflict { height: top, held, other: None }),
            // The hashes can still show that a peer's block is the true one.
            None => anchors::find_named(shared, top).await,
        };
        if named.is_some_and(|named| named != held) {
            return Err(Conflict { height: top, held, other: named });
        }
        if named.is_some() && shared.doubts.lock().is_confirmed(top + 2) {
            return Ok(Some(top));
        }
    }
    highest(run, |height| is_vouched_for(shared, height)).await
}

/// The highest height of `run` that others are found to have. They may lack the blocks just below the gap
/// too, so the steps double.
pub(super) async fn highest<F: Future<Output = Result<bool, Conflict>>>(
    run: &Heights,
    is_had: impl Fn(u64) -> F,
) -> Result<Option<u64>, Conflict> {
    let (mut height, mut unknown, mut step) = (*run.end(), run.end() + 1, 1);
    while !is_had(height).await? {
        if height == *run.start() {
            return Ok(None);
        }
        unknown = height;
        (height, step) = (height.saturating_sub(step).max(*run.start()), step * 2);
    }
    while unknown - height > 1 {
        let middle = height.midpoint(unknown);
        match is_had(middle).await? {
            true => height = middle,
            false => unknown = middle,
        }
    }
    Ok(Some(height))
}

/// Whether f + 1 other validators hold the same block at `height` as this node. Those may be the faulty
/// ones and one that was misled too, so their word does not end the count of those who hold another.
async fn is_vouched_for(shared: &Arc<Shared>, height: u64) -> Result<bool, Conflict> {
    sleep(RETRY_PAUSE).await;
    // Only a node that is current knows that its newest set is still in office.
    shared.caught_up().await;
    let Ok(record) = shared.record(height).await else { return Ok(false) };
    let (held, lineage, me) = (record.block.digest(), shared.lineage(), shared.key.mesh_key());
    let set = lineage.latest();
    let (mut replies, mut tally) =
        (vouching::replies(shared, set, height, vouching::Word::ALL), BTreeMap::new());
    while let Some(reply) = replies.next().await {
        let Some((_, other)) = reply.filter(|(member, _)| *member != me) else { continue };
        let count = *tally.entry(other).and_modify(|count| *count += 1).or_insert(1);
        if other != held && count > set.faults() {
            return Err(Conflict { height, held, other: Some(other) });
        }
    }
    Ok(tally.get(&held).is_some_and(|count| *count > set.faults()))
}
