//! Which block an index takes next.

use std::{ops::RangeInclusive, sync::Arc};

use rangemap::RangeInclusiveSet;

use crate::shared::Shared;

/// The highest block `within` that the archive holds, whose header has been linked, and that is not `covered`.
/// A file would outlast the discovery that any other is false.
pub(super) async fn newest_missing(
    shared: &Arc<Shared>,
    covered: &RangeInclusiveSet<u64>,
    within: RangeInclusive<u64>,
) -> Option<u64> {
    let within = Some(within).filter(|heights| !heights.is_empty())?;
    let gaps: Vec<_> = covered.gaps(&within).collect();
    let linked = shared.links.lock().linked();
    for (bottom, mut top) in gaps.into_iter().rev().map(RangeInclusive::into_inner) {
        while top >= bottom {
            let absent = shared.newest_gap(bottom..=top).await;
            let unlinked = linked.gaps(&(bottom..=top)).last();
            match absent.into_iter().chain(unlinked).find(|it| *it.end() == top) {
                Some(unusable) => top = unusable.start() - 1,
                None => return Some(top),
            }
        }
    }
    None
}
