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

/// Withholds `run` from clients, since `source` has shown a [rival](super::rivals) at `height`.
pub(super) async fn dispute(
    shared: &Arc<Shared>,
    run: Heights,
    height: u64,
    source: &impl Display,
) {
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
