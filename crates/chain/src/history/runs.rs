//! Sorts the runs of held blocks into those that the newest set has certified, and those in doubt.
//!
//! A block's height does not tell which it is, since retired keys can sign at any height.

use std::{fmt::Display, sync::Arc};

use crate::{archive::Heights, error::Conflict, shared::Shared};

/// The runs of held blocks that end before the tip, and not with a certificate of the newest set.
pub(super) async fn below_gaps(shared: &Arc<Shared>) -> Vec<Heights> {
    shared.blocking(sort).await
}

fn sort(shared: &Shared) -> Vec<Heights> {
    // The tip is read first, so that the lineage has every set up to it.
    let (tip, lineage) = (shared.height(), shared.lineage());
    let set = lineage.latest();
    let set_begins = shared.genesis.epochs().first(set.first_epoch());
    let mut runs = shared.archive.inventory().held(shared.lowest_kept()..=tip);
    runs.retain(|run| {
        let in_office = set_begins.max(*run.start())..=*run.end();
        let certified = shared.archive.inventory().highest_certified(in_office);
        if let Some(top) = certified {
            if !shared.doubts.lock().is_confirmed(top) {
                let record = shared.remembered(top).or_else(|| shared.read_record(top).ok());
                let Some(record) = record else { return true };
                // Its certificate was checked when it came, against the set that it names.
                if record.block.header().set != set.digest() {
                    shared.halt(Conflict { height: top, held: record.block.digest(), other: None });
                    return false;
                }
            }
            let mut doubts = shared.doubts.lock();
            doubts.confirm(*run.start()..=top, set);
            if doubts.is_confirmed(top) {
                doubts.disputed.remove(*run.start()..=top);
            }
        }
        certified != Some(*run.end())
    });
    let inventory = shared.archive.inventory();
    // A file that has not been listed yet would look like a gap.
    let is_listed = |height| inventory.unlisted(height..=height).next().is_none();
    runs.retain(|run| *run.end() < tip && is_listed(run.end() + 1));
    runs
}

/// The run of the block at `height`, if that block is held and may be forged.
pub(super) async fn in_doubt(shared: &Arc<Shared>, height: u64) -> Option<Heights> {
    let run = below_gaps(shared).await.into_iter().find(|run| run.contains(&height));
    run.filter(|_| !shared.doubts.lock().is_confirmed(height))
}

/// Confirms `run` if the headers in this node's damaged records still join it by hashes to confirmed
/// blocks. That reads damaged parts of the disk, so it is done only for a run that has a rival.
pub(super) async fn rejoin(shared: &Arc<Shared>, run: &Heights) -> bool {
    let (bottom, top) = (*run.start(), *run.end());
    let rejoin = move |shared: &Shared| {
        let (lineage, _) = (shared.lineage(), sort(shared));
        let is_confirmed = |height| shared.doubts.lock().is_confirmed(height);
        let held = shared.archive.inventory().held(bottom..=shared.height());
        for (lower, upper) in held.iter().zip(held.iter().skip(1)).rev() {
            let (below, above) = (*lower.end(), *upper.start());
            if is_confirmed(above) && !is_confirmed(below) && is_joined(shared, below, above) {
                shared.doubts.lock().confirm(lower.clone(), lineage.latest());
            }
        }
        is_confirmed(bottom) && is_confirmed(top)
    };
    shared.blocking(rejoin).await
}

/// Whether what is left of the records between two held blocks shows one to descend from the other.
fn is_joined(shared: &Shared, below: u64, above: u64) -> bool {
    let (Ok(older), Ok(newer)) = (shared.read_record(below), shared.read_record(above)) else {
        return false;
    };
    let parent_of = |digest, height| Some(shared.archive.salvage_header(height, digest)?.parent);
    let named = (below + 1..above).rev().try_fold(newer.block.header().parent, parent_of);
    named == Some(older.block.digest())
}

/// Withholds `run` from clients, since `source` has shown a [rival](super::rivals) at `height`, unless
/// it can be [rejoined](rejoin).
pub(super) async fn dispute(
    shared: &Arc<Shared>,
    run: Heights,
    height: u64,
    source: &impl Display,
) {
    if rejoin(shared, &run).await {
        tracing::error!(
            height,
            %source,
            "the keys of a retired set have signed a forged block, and this node has the true one"
        );
        return;
    }
    tracing::error!(
        height,
        %source,
        withheld = ?run,
        "the keys of a retired set have signed two blocks at one height, so these blocks \
         are withheld unless later blocks or the validators confirm them"
    );
    shared.doubts.lock().disputed.insert(run);
    shared.save_disputes().await;
}
