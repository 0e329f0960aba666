//! Fetches the blocks below one that no peer has, where the chain of parents is broken.
//!
//! They are believed from an *anchor* down. That is a block for which this node needs no more trust
//! than it has already given:
//!
//! - the block just below the lost one, if the held block just above [names it](is_named_by),
//! - a block that its newest set has certified, or
//! - an older one for which f + 1 of the validators in office [vouch](vouching).
//!
//! Nothing that a retired set has signed is an anchor, since whoever has those keys could make it. That
//! goes for handovers too: a forged one can lead to the true next set, and so pass unnoticed.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use kestrel_ledger::{Digest, Header, ValidatorSet};
use tokio::time::{sleep, timeout};

use super::{
    fill::fill,
    runs,
    sources::{BACKGROUND, download},
    vouching,
};
use crate::{
    archive::{Heights, length},
    error::Conflict,
    params::{CALL_TIMEOUT, MAX_LIES, RETRY_PAUSE},
    record::Record,
    shared::Shared,
    wire::BlocksRequest,
};

/// How many heights are tried at random, to find a few blocks between two lost runs in the end.
const RANDOM_TRIES: usize = 4;

/// Fetches what can be had of a gap whose highest block nobody has given.
pub(super) async fn fill_below(shared: &Arc<Shared>, gap: Heights) {
    let rest = || shared.archive.inventory().gaps(gap.clone());
    loop {
        let before = rest();
        for part in before.iter().rev() {
            fill_from_anchors(shared, part).await;
        }
        if rest() == before {
            return;
        }
    }
}

async fn fill_from_anchors(shared: &Arc<Shared>, gap: &Heights) {
    let lineage = shared.lineage();
    let set_begins = shared.genesis.epochs().first(lineage.latest().first_epoch());
    let rest_from = |top| {
        let rest = shared.archive.inventory().gaps(*gap.start()..=top).pop();
        rest.filter(|rest| *rest.end() == top)
    };
    if let Some(rest) = gap.end().checked_sub(1).and_then(rest_from)
        && let Some(digest) = find_named(shared, *rest.end()).await
    {
        // This confirms the blocks that the newest set has certified.
        runs::below_gaps(shared).await;
        if shared.doubts.lock().is_confirmed(rest.end() + 2) {
            shared.doubts.lock().confirm(rest.clone(), lineage.latest());
        }
        let _ = fill(shared, rest, digest, BACKGROUND).await;
    }
    for top in heights_to_try(set_begins.max(*gap.start())..=*gap.end()) {
        let Some(rest) = rest_from(top) else { continue };
        if let Some((height, digest)) = find_certified(shared, &rest).await {
            fill_confirmed(shared, *rest.start()..=height, digest, lineage.latest()).await;
        }
        sleep(RETRY_PAUSE).await;
    }
    for top in heights_to_try(*gap.start()..=set_begins.saturating_sub(1).min(*gap.end())) {
        let Some(rest) = rest_from(top) else { continue };
        // Only a node that is current knows that its newest set is still in office.
        if timeout(CALL_TIMEOUT, shared.caught_up()).await.is_err() {
            return;
        }
        let (lineage, request) = (shared.lineage(), BlocksRequest { top, bottom: top });
        // The whole set is not asked about a block that no peer would send.
        if download(shared, request, BACKGROUND, &[]).await.is_some()
            && let Some(digest) = vouching::ask(shared, lineage.latest(), top).await
        {
            fill_confirmed(shared, rest, digest, lineage.latest()).await;
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Fetches a gap on the word of the newest `set`. No [rival](super::rivals) casts doubt on such blocks.
async fn fill_confirmed(shared: &Arc<Shared>, gap: Heights, digest: Digest, set: &ValidatorSet) {
    // No later pass compares two held blocks that adjoin.
    if let Ok(above) = shared.record(gap.end() + 1).await
        && let held = above.block.header().parent
        && held != digest
    {
        shared.halt(Conflict { height: *gap.end(), held, other: Some(digest) });
        return;
    }
    shared.doubts.lock().confirm(gap.clone(), set);
    let _ = fill(shared, gap, digest, BACKGROUND).await;
}

/// Descending. Nobody says where the lost blocks end, so the steps double from both ends of the gap.
fn heights_to_try(gap: Heights) -> impl Iterator<Item = u64> {
    let count = if gap.is_empty() { 0 } else { length(&gap) };
    let steps = (0..u64::BITS).map(|bit| 1 << bit).take_while(|step| *step < count);
    let mut heights: BTreeSet<_> =
        steps.flat_map(|step| [gap.end() - step, gap.start() + step - 1]).collect();
    if count > 0 {
        heights.extend((0..RANDOM_TRIES).map(|_| rand::random_range(gap.clone())));
    }
    heights.into_iter().rev()
}

/// The block at `height`, if a peer has the one that the held block two above it names.
pub(super) async fn find_named(shared: &Arc<Shared>, height: u64) -> Option<Digest> {
    let above = shared.record(height + 2).await.ok()?;
    let (request, mut asked) = (BlocksRequest { top: height, bottom: height }, Vec::new());
    while asked.len() < MAX_LIES {
        let (peer, encoded) = download(shared, request, BACKGROUND, &asked).await?;
        let (this, above, encoded) = (shared.clone(), above.clone(), encoded.into_iter().next()?);
        let bytes = encoded.len();
        let check = move || {
            let record = Record::decode(encoded).ok()?;
            is_named_by(&this, above.block.header(), &record)?.then(|| record.block.digest())
        };
        let named = shared.backfill.run(check).await;
        BACKGROUND.pause_after(bytes).await;
        if named.is_some() {
            return named;
        }
        asked.push(peer);
    }
    None
}

/// Whether `record` is the grandparent of the final block `above`, if the hashes in that show it.
pub(super) fn is_named_by(shared: &Shared, above: &Header, record: &Record) -> Option<bool> {
    let (epochs, lineage) = (shared.genesis.epochs(), shared.lineage());
    let set_at = |height| lineage.trust().set_for(epochs.of(height));
    let older = &record.block;
    let set = set_at(above.height - 1)?;
    let by_certificate = (record.certificate.as_ref())
        .and_then(|certificate| above.is_grandchild_of(older.header(), certificate, set, epochs));
    // A block that became final through its child has no certificate, and a peer may send a false one.
    let by_coding = || {
        set_at(older.height())
            .is_some_and(|it| above.is_grandchild_of_block(older, it, set, epochs))
    };
    if by_certificate == Some(true) || by_coding() { Some(true) } else { by_certificate }
}

/// A block near the top of `within` that the newest set has certified.
async fn find_certified(shared: &Arc<Shared>, within: &Heights) -> Option<(u64, Digest)> {
    let top = *within.end();
    let bottom = top.saturating_sub(BACKGROUND.chunk - 1).max(*within.start());
    let mut asked = Vec::new();
    while asked.len() < MAX_LIES {
        let request = BlocksRequest { top, bottom };
        let (peer, encoded) = download(shared, request, BACKGROUND, &asked).await?;
        let (this, bytes) = (shared.clone(), encoded.iter().map(Bytes::len).sum());
        let find = move || encoded.into_iter().find_map(|record| as_anchor(&this, record));
        let anchor = shared.backfill.run(find).await;
        BACKGROUND.pause_after(bytes).await;
        if anchor.is_some_and(|(height, _)| (bottom..=top).contains(&height)) {
            return anchor;
        }
        asked.push(peer);
    }
    None
}

fn as_anchor(shared: &Shared, record: Bytes) -> Option<(u64, Digest)> {
    let (record, lineage) = (Record::decode(record).ok()?, shared.lineage());
    let header = record.block.header();
    let signers = lineage.trust().verify_header(header, record.certificate.as_ref()?).ok()?;
    (signers == lineage.latest()).then(|| (header.height, header.digest()))
}
