//! Fills gaps in the archive: quickly when someone waits, slowly in the background.
//!
//! A gap is always filled from the top, and each block must be the parent by hash of one that is
//! held. So not even a quorum of retired keys can slip a block into the history.

use std::{
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use kestrel_ledger::{Handover, Header, Trust, ValidatorSet};
use kestrel_net::{Lane, Peer};
use kestrel_work::Turn;
use tokio::time::{sleep, timeout};

use crate::{
    error::{Absent, Conflict},
    framing::decode_list,
    params::{BACKFILL_RETRY, CALL_TIMEOUT, HEDGE, MAX_LIES},
    shared::Shared,
    wire::{BLOCKS, BlocksRequest, HeadReply, HeadRequest, MAX_BLOCKS, Want},
};

/// How a gap is fetched.
#[derive(Clone, Copy)]
pub(crate) struct Mode {
    lane: Lane,
    /// Blocks asked of one peer, and requests under way at once.
    chunk: u64,
    parallel: usize,
    /// How long a peer has before another is asked as well.
    hedge: Duration,
    /// The pause after each megabyte, which leaves the link to others.
    per_megabyte: Duration,
}

pub(crate) const URGENT: Mode =
    Mode { lane: Lane::Urgent, chunk: 3, parallel: 8, hedge: HEDGE, per_megabyte: Duration::ZERO };

const BACKGROUND: Mode = Mode {
    lane: Lane::Bulk,
    chunk: MAX_BLOCKS as u64,
    parallel: 1,
    hedge: HEDGE.saturating_mul(5),
    per_megabyte: Duration::from_millis(250),
};

/// Fetches every missing block from the tip down to `bottom`.
pub(crate) async fn fill_down_to(
    shared: &Arc<Shared>,
    bottom: u64,
    mode: Mode,
) -> Result<(), Absent> {
    let mut top = shared.height();
    while let Some(gap) = shared.newest_gap(bottom.max(shared.floor())..=top).await {
        top = gap.end() + 1;
        let above = shared.record(top).await;
        if above.is_err() && top <= shared.height() && shared.newest_gap(top..=top).await.is_some()
        {
            // Reading it showed damage, so the gap is larger than it looked.
            continue;
        }
        top = gap.start() - 1;
        let lowest = fill(shared, gap, above?.block.header().clone(), mode).await?;
        if let Ok(below) = shared.record(top).await
            && let Some(conflict) = Conflict::between(below.block.header(), &lowest)
        {
            shared.halt(conflict);
        }
    }
    Ok(())
}

/// Fetches the blocks of a gap below `above`, and returns the lowest one's header.
async fn fill(
    shared: &Arc<Shared>,
    gap: RangeInclusive<u64>,
    mut above: Header,
    mode: Mode,
) -> Result<Header, Absent> {
    let chunks = gap.clone().rev().step_by(mode.chunk as usize).map(|top| BlocksRequest {
        top,
        bottom: top.saturating_sub(mode.chunk - 1).max(*gap.start()),
    });
    let mut downloads = stream::iter(chunks)
        .map(|chunk| async move { (chunk, download(shared, chunk, mode).await) })
        .buffered(mode.parallel);
    while let Some((chunk, mut reply)) = downloads.next().await {
        let mut lies = 0;
        loop {
            let (peer, encoded) = reply.filter(|_| lies < MAX_LIES).ok_or(Absent::NotYet)?;
            let megabytes = encoded.iter().map(Bytes::len).sum::<usize>() as f64 / 1e6;
            let is_background = mode.lane == Lane::Bulk;
            let turn = if is_background { Some(shared.backfill.turn().await) } else { None };
            let expected = above.parent;
            match shared.blocking(move |shared| shared.take_ancestors(&encoded, expected)).await {
                Ok(records) => {
                    above = records.last().map_or(above, |lowest| lowest.block.header().clone());
                    let fewer = |missing: u64| Some(missing.saturating_sub(records.len() as u64));
                    let _ = shared.missing_blocks.fetch_update(Relaxed, Relaxed, fewer);
                    if !shared.save(records).await.written().await {
                        return Err(Absent::NotYet);
                    }
                }
                Err(fault) if fault.is_lie() => {
                    lies += 1;
                    shared.distrust(&peer, &fault);
                }
                Err(_) => return Err(Absent::NotYet),
            }
            turn.into_iter().for_each(Turn::charge_elapsed);
            sleep(mode.per_megabyte.mul_f64(megabytes)).await;
            if above.height <= chunk.bottom {
                break;
            }
            reply = download(shared, BlocksRequest { top: above.height - 1, ..chunk }, mode).await;
        }
    }
    Ok(above)
}

/// The first reply with any blocks in it, asking one peer after another without waiting long.
async fn download(
    shared: &Shared,
    request: BlocksRequest,
    mode: Mode,
) -> Option<(Peer, Vec<Bytes>)> {
    let most = (request.top - request.bottom + 1) as usize;
    let mut waiting = sources(shared).into_iter().map(|peer| async move {
        let call = shared.network.call(&peer, BLOCKS, mode.lane, request.encode());
        let records = decode_list(timeout(CALL_TIMEOUT, call).await.ok()?.ok()?, most).ok()?;
        (!records.is_empty()).then_some((peer, records))
    });
    let mut calls = FuturesUnordered::new();
    loop {
        calls.extend(waiting.next());
        if let Ok(outcome) = timeout(mode.hedge, calls.next()).await
            && let Some(reply) = outcome?
        {
            return Some(reply);
        }
    }
}

/// The working set in random order, without those that lied. A follower asks followers first.
fn sources(shared: &Shared) -> Vec<Peer> {
    let mut peers = shared.peers();
    let spares_validators = !shared.network.is_validator();
    peers.sort_by_key(|info| (!info.connected, spares_validators && info.validator));
    peers.into_iter().map(|info| info.peer).collect()
}

/// Keeps the archive whole, as far back as the operator wants it, whenever that is allowed. What
/// is missing is counted also while it is not, so that the operator sees the cost beforehand.
pub(crate) async fn backfill(shared: Arc<Shared>) {
    let (mut retry, mut allowed) = (BACKFILL_RETRY.start, shared.may_backfill.subscribe());
    loop {
        count_missing(&shared).await;
        if !*allowed.borrow_and_update() {
            tokio::select! {
                _ = allowed.changed() => {}
                () = shared.gaps.notified() => sleep(BACKFILL_RETRY.start).await,
            }
            continue;
        }
        let fetch = async {
            fetch_past_sets(&shared).await && fill_down_to(&shared, 1, BACKGROUND).await.is_ok()
        };
        let is_whole = tokio::select! {
            is_whole = fetch => is_whole,
            _ = allowed.changed() => continue,
        };
        if is_whole {
            retry = BACKFILL_RETRY.start;
            shared.missing_blocks.store(0, Relaxed);
            shared.gaps.notified().await;
            // Whoever needs the blocks of a fresh gap is fetching them already.
            sleep(BACKFILL_RETRY.start).await;
        } else {
            sleep(retry).await;
            retry = BACKFILL_RETRY.end.min(retry * 2);
        }
    }
}

async fn count_missing(shared: &Arc<Shared>) {
    let (mut top, mut missing) = (shared.height(), 0);
    while let Some(gap) = shared.newest_gap(shared.floor()..=top).await {
        missing += gap.end() - gap.start() + 1;
        top = gap.start() - 1;
    }
    shared.missing_blocks.store(missing, Relaxed);
}

/// Fetches the handovers from before a pinned checkpoint. True once they are all here.
async fn fetch_past_sets(shared: &Arc<Shared>) -> bool {
    for peer in sources(shared) {
        if shared.lineage().reaches_genesis() {
            break;
        }
        let anchor = shared.lineage().anchor().clone();
        let Some(past) = past_sets_from(shared, &peer, &anchor).await else { continue };
        let adopt = move |shared: &Shared| {
            let _only_writer = shared.verified.lock();
            shared.lineage().with_past(past).map(|whole| shared.set_lineage(whole))
        };
        shared.blocking(adopt).await;
        // Every write begins with the handovers, if there are new ones.
        shared.save(Vec::new()).await;
    }
    shared.lineage().reaches_genesis()
}

/// One peer's handovers from genesis up to the epoch of `anchor`, verified.
async fn past_sets_from(
    shared: &Arc<Shared>,
    peer: &Peer,
    anchor: &ValidatorSet,
) -> Option<Vec<Handover>> {
    let (mut trust, mut past) = (Trust::new(&shared.genesis), Vec::new());
    while trust.latest().first_epoch() < anchor.first_epoch() {
        let epoch = trust.latest().first_epoch();
        let request = HeadRequest { epoch, after: 0, want: Want::Handovers };
        let call = shared.network.call(peer, request.service(), Lane::Bulk, request.encode());
        let reply = HeadReply::decode(timeout(CALL_TIMEOUT, call).await.ok()?.ok()?).ok()?;
        reply.handovers.first().filter(|first| first.epoch() < anchor.first_epoch())?;
        for handover in reply.handovers.into_iter().filter(|h| h.epoch() < anchor.first_epoch()) {
            past.push(handover.clone());
            let advance = move || trust.advance(&handover).ok().map(|()| trust);
            trust = shared.backfill.run(advance).await?;
        }
    }
    Some(past)
}
