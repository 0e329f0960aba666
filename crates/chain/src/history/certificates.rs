//! Gets the certificates of blocks that came without them.
//!
//! A block that became final through a descendant has no certificate, so a peer can leave any out and
//! tell no lie. But a block is proven by the headers up to the next certificate, and of those a proof
//! holds only so many. So for a long range without one, every peer is asked whether it has better.
//! So it is for any such range just below a gap, since the certificate above it may never come.

use std::sync::Arc;

use kestrel_ledger::MAX_PROOF_HEADERS;

use super::{
    replies::{check, keep},
    sources::{BACKGROUND, download, note_poor},
};
use crate::{
    archive::{Heights, length},
    params::{MAX_BARE, MAX_LIES},
    shared::Shared,
    wire::{BLOCKS, MAX_BLOCKS, Span},
};

/// The ranges of held blocks without a certificate that are worth asking for, ascending.
pub(super) fn bare_ranges(shared: &Shared) -> Vec<Heights> {
    let kept = shared.floor()..=shared.height();
    let inventory = shared.archive.blocks.inventory();
    let mut ranges = inventory.bare(kept.clone());
    ranges.retain(|range| length(range) > MAX_BARE);
    let tops = inventory.gaps(kept.clone()).into_iter().map(|gap| gap.start() - 1);
    ranges.extend(
        tops.filter(|top| kept.contains(top)).filter_map(|top| inventory.short_bare_range(top)),
    );
    ranges.sort_by_key(|range| *range.end());
    ranges
}

/// Whether certificates must exist for this range, so that it counts as still to be fetched. Every epoch
/// ends with one, which a single node may have missed.
pub(super) fn is_stripped(shared: &Shared, range: &Heights) -> bool {
    let two_epochs = shared.genesis.epochs().blocks().saturating_mul(2);
    length(range) > two_epochs.clamp(4 * MAX_BARE, MAX_PROOF_HEADERS as u64 - 1)
}

pub(super) async fn fetch(shared: &Arc<Shared>, range: Heights) {
    let mut top = *range.end();
    while range.contains(&top) {
        let Ok(held) = shared.believed_record(top).await else { return };
        let bottom = top.saturating_sub(MAX_BLOCKS as u64 - 1).max(*range.start());
        let (request, mut asked) = (Span { top, bottom }, Vec::new());
        // No height is passed over that some peer has not shown.
        let mut shown = top - bottom + 1;
        while asked.len() < MAX_LIES
            && let Some((peer, encoded)) =
                download(shared, BLOCKS, request, BACKGROUND, &asked).await
        {
            let checked = check(shared, &peer, encoded, held.block.digest(), BACKGROUND).await;
            if let Ok(mut records) = checked {
                shown = shown.min(records.len() as u64);
                records.retain(|record| record.certificate.is_some());
                if !records.is_empty() && keep(shared, records).await.is_ok() {
                    break;
                }
            }
            note_poor(shared, &peer);
            asked.push(peer);
        }
        top -= shown;
    }
}
