//! Has peers send the blocks that they claim, while an operator waits to wipe this node.
//!
//! Three keepers among 31 validators are fewer than the liars may be, so their word cannot do. A sample
//! would miss the one block that a liar lacks, so each sends them all, once.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kestrel_ledger::MeshKey;
use kestrel_net::{Lane, Peer};
use tokio::time::{Instant, sleep};

use super::own::{own_blocks, rule};
use crate::{
    archive::Heights,
    framing::decode_list,
    offers::Set,
    params::{BACKFILL_RETRY, CALL_TIMEOUT, SHOWING_REQUESTS, SHOWN_LASTS},
    record::Record,
    shared::Shared,
    wire::{BLOCKS, MAX_BLOCKS, Span},
};

pub(crate) async fn run(shared: Arc<Shared>) {
    let (copies, mut wanted, mut failed) = (&shared.copies, Instant::now(), Vec::new());
    loop {
        sleep(BACKFILL_RETRY.start).await;
        if copies.wipe_since().is_none() {
            if wanted.elapsed() > SHOWN_LASTS {
                copies.offers.lock().shown.clear();
            }
            continue;
        }
        shared.blocking(|it| it.archive.headers.gaps(1..=it.height())).await;
        let next = |failed: &[Peer]| {
            let (own, rule) = (own_blocks(&shared)?, rule(&shared));
            copies.offers.lock().count(rule).next_to_show(own, failed)
        };
        while copies.wipe_since().is_some()
            && let above = shared.height()
            && let Some((peer, key, blocks)) = next(&failed)
        {
            if shows_all(&shared, &peer, key, blocks).await {
                // It is a keeper. Else it would have to send each new block too, for as long as this lasts.
                note_shown(&shared, &peer, key, above..=u64::MAX);
            } else {
                failed.push(peer);
            }
        }
        failed.clear();
        wanted = Instant::now();
    }
}

fn note_shown(shared: &Shared, peer: &Peer, key: MeshKey, heights: Heights) {
    shared.copies.offers.lock().shown.entry((peer.clone(), key)).or_default().insert(heights);
}

async fn shows_all(shared: &Arc<Shared>, peer: &Peer, key: MeshKey, blocks: Set) -> bool {
    for range in blocks.into_iter().rev() {
        let bottom = *range.start();
        let tops = stream::iter(range.rev().step_by(MAX_BLOCKS));
        let shown = tops.map(|top| {
            let bottom = bottom.max(top.saturating_sub(MAX_BLOCKS as u64 - 1));
            show(shared, peer, key, Span { top, bottom })
        });
        if !shown.buffered(SHOWING_REQUESTS).all(|it| std::future::ready(it.is_some())).await {
            return false;
        }
    }
    true
}

/// Blocks that this node has meanwhile ceased to keep need not be shown.
async fn show(shared: &Arc<Shared>, peer: &Peer, key: MeshKey, mut span: Span) -> Option<()> {
    while span.top >= span.bottom.max(shared.floor()) {
        shared.copies.wipe_since()?;
        let call =
            shared.network.call_within(peer, BLOCKS, Lane::Bulk, span.encode(), CALL_TIMEOUT);
        let reply = decode_list(call.await.ok()?, MAX_BLOCKS).ok()?;
        let this = shared.clone();
        let compare = move || {
            let pairs = span.heights().rev().zip(reply);
            pairs.take_while(|(height, bytes)| is_own_block(&this, *height, bytes)).last()
        };
        let (lowest, _) = shared.backfill.run(compare).await?;
        note_shown(shared, peer, key, lowest..=span.top);
        span.top = lowest - 1;
    }
    Some(())
}

fn is_own_block(shared: &Shared, height: u64, record: &Bytes) -> bool {
    let (own, theirs) = (shared.read_record(height), Record::decode(record.clone()));
    own.is_ok_and(|own| theirs.is_ok_and(|theirs| theirs.block == own.block))
}
