//! Replaces forged handovers on a node that never fetches the blocks of their time.
//!
//! Retired keys can sign many lists that lead to the true set. So a node now and then compares its list
//! with those of a few peers. Without leaked keys they are the same, and nothing more happens. Another list
//! is taken only if each handover in which it differs is shown to be a true block: by f + 1 validators of
//! the newest set, or by hashes from a block that this set has certified. So no true list is ever replaced.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use kestrel_ledger::{Digest, Handover, Header};
use tokio::time::sleep;

use super::{
    past_sets,
    sources::{BACKGROUND, download, note_poor},
    vouching,
};
use crate::{
    lineage::Lineage,
    params::{LISTS_AT_ONCE, MAX_LIES, SEARCH_RETRY},
    record::Record,
    shared::Shared,
    wire::BlocksRequest,
};

/// A walk down the chain by the hashes of parents, which keeps no block. It goes on where it was, so a
/// forger cannot have a block read twice while the set stays the same.
struct Descent {
    /// The set that certified the block at which it began.
    set: Digest,
    /// The next block to read.
    height: u64,
    digest: Digest,
    /// The handovers among the blocks above that.
    handovers: BTreeMap<u64, Digest>,
}

pub(crate) async fn run(shared: Arc<Shared>) {
    let (mut pause, mut descent) = (SEARCH_RETRY.start, None);
    loop {
        sleep(pause).await;
        let (lineage, mut peers) = (shared.lineage(), shared.peers());
        peers.retain(|info| info.connected);
        if peers.is_empty() || !lineage.reaches_genesis() || lineage.since(0).is_empty() {
            continue;
        }
        let reached = |descent: &Option<Descent>| descent.as_ref().map(|it| it.height);
        let before = reached(&descent);
        for info in peers.into_iter().take(LISTS_AT_ONCE) {
            let ours = shared.lineage();
            if let Some(list) = past_sets::list_of(&shared, &info.peer, ours.latest()).await
                && is_truer(&shared, &ours, &list, &mut descent).await
            {
                shared.blocking(move |it| replace(it, &ours, list)).await;
                // Every write begins with the handovers, if there are new ones.
                shared.save(Vec::new()).await;
            }
        }
        // A long descent is often cut short by a busy peer.
        let has_moved = reached(&descent) != before;
        pause = if has_moved { SEARCH_RETRY.start } else { SEARCH_RETRY.end.min(pause * 2) };
    }
}

/// Whether the verified `list` differs from ours, and only in true blocks.
async fn is_truer(
    shared: &Arc<Shared>,
    ours: &Lineage,
    list: &[Handover],
    descent: &mut Option<Descent>,
) -> bool {
    let is_ours = |it: &Handover| {
        ours.since(it.epoch()).first().is_some_and(|held| held.0.header == it.0.header)
    };
    let others = Vec::from_iter(list.iter().rev().filter(|it| !is_ours(it)));
    for Handover(other) in &others {
        let height = other.header.height;
        tracing::error!(height, "a peer has another handover, so a retired set's keys have leaked");
        if true_block(shared, ours, height, descent).await != Some(other.header.digest()) {
            return false;
        }
    }
    !others.is_empty()
}

/// The final block at `height`. `None` if that is unknown, or is known to be no handover.
async fn true_block(
    shared: &Arc<Shared>,
    ours: &Lineage,
    height: u64,
    descent: &mut Option<Descent>,
) -> Option<Digest> {
    // Only a node that is current knows that its newest set is still in office.
    if shared.is_current()
        && shared.lineage().latest() == ours.latest()
        && let Some(block) = vouching::ask(shared, ours.latest(), height).await
    {
        return Some(block);
    }
    let set = ours.latest().digest();
    if descent.as_ref().is_none_or(|it| it.set != set) {
        let tip = shared.tip.borrow().clone().filter(|tip| tip.block.header().set == set)?;
        let (height, digest) = (tip.height(), tip.block.digest());
        *descent = Some(Descent { set, height, digest, handovers: BTreeMap::new() });
    }
    let descent = descent.as_mut()?;
    while descent.height >= height {
        for header in next_headers(shared, descent.height, descent.digest, height).await? {
            if shared.genesis.epochs().is_last(header.height) && !header.changes.is_empty() {
                descent.handovers.insert(descent.height, descent.digest);
            }
            (descent.height, descent.digest) = (descent.height.checked_sub(1)?, header.parent);
        }
    }
    descent.handovers.get(&height).copied()
}

/// The header of the block `digest` at `top`, and some of its ancestors down to `bottom`. This node's own
/// archive is tried first.
async fn next_headers(
    shared: &Arc<Shared>,
    top: u64,
    digest: Digest,
    bottom: u64,
) -> Option<Vec<Header>> {
    let check = async |encoded: Vec<Bytes>| {
        BACKGROUND.pause_after(encoded.iter().map(Bytes::len).sum()).await;
        let mut expected = digest;
        let next = move |bytes| {
            let block =
                Record::decode(bytes).ok().filter(|it| it.block.digest() == expected)?.block;
            expected = block.header().parent;
            Some(block.header().clone())
        };
        let headers =
            shared.backfill.run(move || Vec::from_iter(encoded.into_iter().map_while(next)));
        Some(headers.await).filter(|it| !it.is_empty())
    };
    if let Ok(held) = shared.blocking(move |it| it.read(top)).await
        && let Some(headers) = check(vec![held]).await
    {
        return Some(headers);
    }
    let bottom = bottom.max(top.saturating_sub(BACKGROUND.chunk - 1));
    let mut failed = Vec::new();
    while failed.len() < MAX_LIES {
        let (peer, encoded) =
            download(shared, BlocksRequest { top, bottom }, BACKGROUND, &failed).await?;
        if let Some(headers) = check(encoded).await {
            return Some(headers);
        }
        note_poor(shared, &peer);
        failed.push(peer);
    }
    None
}

/// Does nothing if the lineage has changed since it was `compared` with the `list`.
fn replace(shared: &Shared, compared: &Arc<Lineage>, list: Vec<Handover>) {
    let _only_writer = shared.verified.lock();
    if Arc::ptr_eq(&shared.lineage(), compared)
        && let Some(lineage) = compared.with_list(list)
    {
        tracing::error!("retired keys had forged handovers, which are now replaced");
        shared.set_lineage(lineage);
    }
}
