//! Fills a gap from the top: each block must be the parent by hash of one that is known to be final.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kestrel_ledger::{Digest, Header, ProofError};
use kestrel_net::Peer;
use kestrel_work::Turn;

use super::{
    past_sets, runs,
    sources::{Mode, download, note_poor},
};
use crate::{
    archive::Heights,
    error::{Absent, Conflict, Fault},
    params::{MAX_BARE, MAX_LIES},
    record::Record,
    shared::Shared,
    wire::{BLOCK_BYTES, BlocksRequest},
};

/// Fetches every missing block from the tip down to `bottom`. In the background, a gap that cannot
/// be filled does not hold up the older ones, which have a held block above them too.
pub(crate) async fn fill_down_to(
    shared: &Arc<Shared>,
    bottom: u64,
    mode: Mode,
) -> Result<(), Absent> {
    let (mut top, mut outcome) = (shared.height(), Ok(()));
    let floor = || if mode.is_background() { shared.floor() } else { shared.lowest_kept() };
    while let Some(gap) = shared.newest_gap(bottom.max(floor())..=top).await {
        let (above, child) = (gap.end() + 1, shared.record(gap.end() + 1).await);
        if child.is_err()
            && above <= shared.height()
            && shared.newest_gap(above..=above).await.is_some()
        {
            // Reading it showed damage, so the gap is larger than it looked.
            top = shared.height();
            continue;
        }
        let parent = child.map(|child| child.block.header().parent);
        if let Ok(parent) = parent
            && take_own(shared, *gap.end(), parent).await
        {
            top = gap.end() - 1;
            continue;
        }
        top = gap.start() - 1;
        match async { fill(shared, gap, parent?, mode).await }.await {
            Err(absent) if mode.is_background() => outcome = Err(absent),
            filled => filled?,
        }
    }
    outcome
}

/// Archives a final block of which this node has a copy that does not count as held: a record whose
/// sync failed, or one of the [voted](crate::voted) blocks.
async fn take_own(shared: &Arc<Shared>, height: u64, digest: Digest) -> bool {
    let find = move |it: &Shared| {
        let copies = it.read(height).ok().into_iter().chain(it.voted.find(height, digest));
        copies.into_iter().find_map(|copy| it.take_ancestors(&[copy], digest).ok())
    };
    let Some(records) = shared.blocking(find).await else { return false };
    shared.save(records).await.synced().await.is_ok()
}

/// Fetches the blocks of a gap whose highest is known to have the digest `expected`.
pub(super) async fn fill(
    shared: &Arc<Shared>,
    gap: Heights,
    mut expected: Digest,
    mode: Mode,
) -> Result<(), Absent> {
    let chunks = gap.clone().rev().step_by(mode.chunk as usize).map(|top| BlocksRequest {
        top,
        bottom: top.saturating_sub(mode.chunk - 1).max(*gap.start()),
    });
    let mut downloads = stream::iter(chunks)
        .map(|chunk| async move { (chunk, download(shared, chunk, mode, &[]).await) })
        .buffered(mode.parallel);
    // `bare` counts the blocks in a row that have come without a certificate.
    let (mut lowest, mut bare) = (None::<Header>, 0);
    while let Some((mut rest, mut reply)) = downloads.next().await {
        let mut liars = Vec::new();
        loop {
            let (peer, encoded) = reply.filter(|_| liars.len() < MAX_LIES).ok_or(Absent::NotYet)?;
            let is_full = encoded.iter().map(Bytes::len).sum::<usize>() >= BLOCK_BYTES;
            match check(shared, &peer, encoded, rest.top, expected, mode).await {
                Ok(records) => {
                    for record in &records {
                        bare = if record.certificate.is_some() { 0 } else { bare + 1 };
                        let header = lowest.insert(record.block.header().clone());
                        (expected, rest.top) = (header.parent, header.height - 1);
                    }
                    let is_short = rest.top >= rest.bottom && !is_full;
                    if mode.is_background() && (bare > MAX_BARE || is_short) {
                        note_poor(shared, &peer);
                    }
                    // Checked first, since no later pass compares two held blocks that adjoin.
                    if let Some(lowest) = lowest.as_ref().filter(|it| it.height == *gap.start())
                        && let Ok(below) = shared.record(gap.start() - 1).await
                        && let Some(conflict) = Conflict::between(below.block.header(), lowest)
                    {
                        shared.halt(conflict);
                        return Err(Absent::NotYet);
                    }
                    keep(shared, records).await?;
                }
                Err(fault) if fault.is_lie() => liars.push(peer),
                Err(_) => return Err(Absent::NotYet),
            }
            if rest.top < rest.bottom {
                break;
            }
            reply = download(shared, rest, mode, &liars).await;
        }
    }
    Ok(())
}

/// Checks the reply of `peer`, which should begin with the block `expected` at `top`, at the mode's pace.
pub(super) async fn check(
    shared: &Arc<Shared>,
    peer: &Peer,
    encoded: Vec<Bytes>,
    top: u64,
    expected: Digest,
    mode: Mode,
) -> Result<Vec<Record>, Fault> {
    let (bytes, first) = (encoded.iter().map(Bytes::len).sum(), encoded.first().cloned());
    let turn = if mode.is_background() { Some(shared.backfill.turn().await) } else { None };
    let reply = encoded.clone();
    let mut records = shared.blocking(move |shared| shared.take_ancestors(&reply, expected)).await;
    turn.into_iter().for_each(Turn::charge_elapsed);
    let names_another_set = match &records {
        Ok(records) => {
            records.iter().any(|it| shared.lineage().has_another_set_for(it.block.header()))
        }
        Err(fault) => matches!(fault, Fault::Proof(ProofError::WrongSet)),
    };
    if names_another_set && past_sets::shows_a_detour(shared, encoded, top, expected).await {
        // That is no lie of the peer's. The blocks wait for the true sets.
        records = Err(ProofError::UnknownSet.into());
    }
    if let Some(lie) = records.as_ref().err().filter(|fault| fault.is_lie()) {
        if !may_be_right(shared, peer, first, top, expected).await {
            shared.distrust(peer, lie);
        }
        note_poor(shared, peer);
    }
    mode.pause_after(bytes).await;
    records
}

/// Whether the `first` record of a reply is another block at `top` than `expected`, where that expectation
/// comes from blocks that may be forged. If it has a valid certificate, it is a [rival](super::rivals).
async fn may_be_right(
    shared: &Arc<Shared>,
    peer: &Peer,
    first: Option<Bytes>,
    top: u64,
    expected: Digest,
) -> bool {
    let Some(run) = runs::in_doubt(shared, top + 1).await else { return false };
    let is_certified = move |shared: &Shared| {
        let Record { block, certificate, .. } = Record::decode(first?).ok()?;
        let (header, lineage) = (block.header(), shared.lineage());
        (header.height == top && block.digest() != expected).then(|| {
            certificate.is_some_and(|it| lineage.trust().verify_header(header, &it).is_ok())
        })
    };
    let Some(is_certified) = shared.blocking(is_certified).await else { return false };
    if is_certified && !shared.doubts.lock().withholds(top + 1) {
        runs::dispute(shared, run, top, peer).await;
    }
    true
}

/// Writes final blocks. They are remembered only then, so a cancelled fetch hides no gap.
pub(super) async fn keep(shared: &Arc<Shared>, records: Vec<Record>) -> Result<(), Absent> {
    past_sets::correct(shared, &records).await;
    if !shared.save(records.clone()).await.written().await {
        return Err(Absent::NotYet);
    }
    records.iter().for_each(|record| shared.remember(record));
    Ok(())
}
