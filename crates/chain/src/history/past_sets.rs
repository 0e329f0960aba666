//! Fetches the handovers from before a pinned checkpoint.
//!
//! Clients with an older checkpoint can verify no answer without those, so they do not wait for the
//! state. Each peer is asked on from where its last reply ended. What one peer gave is not continued
//! with another, since retired keys can sign handovers that lead away from the checkpoint. One that
//! is forged and leads there all the same is replaced when the true block comes. If a true block
//! shows that the list passes through a made-up set, the list up to there is fetched again. The old one
//! stays until then, since a part of it may be true.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use kestrel_ledger::{Certified, Digest, Handover, Trust, ValidatorSet};
use kestrel_net::{Lane, Peer};
use tokio::time::{sleep, timeout};

use super::{
    runs,
    sources::{BACKGROUND, sources},
};
use crate::{
    lineage::Detour,
    params::{BACKFILL_RETRY, CALL_TIMEOUT, MAX_LIES},
    record::Record,
    shared::Shared,
    wire::{HeadReply, HeadRequest, Want},
};

/// One peer's handovers from genesis on, verified, and the sets that they lead to.
struct Walk {
    handovers: Vec<Handover>,
    trust: Trust,
}

pub(crate) async fn run(shared: Arc<Shared>) {
    fetch(&shared, None).await;
    loop {
        sleep(BACKFILL_RETRY.start).await;
        let detour = shared.doubts.lock().detour.clone();
        if detour.is_some() {
            fetch(&shared, detour).await;
        }
    }
}

/// Ends once the lineage reaches back to genesis, or once `detour` is mended or forgotten.
async fn fetch(shared: &Arc<Shared>, detour: Option<Detour>) {
    let (lineage, mut walks) = (shared.lineage(), HashMap::new());
    let anchor = detour.as_ref().map_or(lineage.anchor(), |it| &it.rejoins).first_epoch();
    let is_needed = || match detour {
        Some(_) => shared.doubts.lock().detour == detour,
        None => !shared.lineage().reaches_genesis(),
    };
    while is_needed() {
        // Each peer that is out of reach would hold up the next round for the time of a call.
        let away = shared.peers().into_iter().filter(|info| !info.connected).map(|info| info.peer);
        let (away, mut peers) = (Vec::from_iter(away), sources(shared, BACKGROUND, &[]));
        peers.retain(|peer| !away.contains(peer));
        if walks.len() > MAX_LIES {
            walks.retain(|peer, _| peers.contains(peer));
        }
        for peer in peers {
            let from_genesis =
                || Walk { handovers: Vec::new(), trust: Trust::new(&shared.genesis) };
            let walk = walks.remove(&peer).unwrap_or_else(from_genesis);
            let Some(walk) = go_on(shared, &peer, walk, anchor).await else { continue };
            if walk.trust.latest().first_epoch() < anchor {
                walks.insert(peer, walk);
            } else if adopt(shared, walk.handovers, detour.clone()).await {
                return;
            }
        }
        sleep(BACKFILL_RETRY.start).await;
    }
}

/// The verified handovers of `peer` from genesis on, if they lead to `set`.
pub(super) async fn list_of(
    shared: &Arc<Shared>,
    peer: &Peer,
    set: &ValidatorSet,
) -> Option<Vec<Handover>> {
    let walk = Walk { handovers: Vec::new(), trust: Trust::new(&shared.genesis) };
    let walk = go_on(shared, peer, walk, set.first_epoch()).await?;
    (walk.trust.latest() == set).then_some(walk.handovers)
}

/// Asks `peer` until the epoch `anchor` is reached or a call brings nothing. `None` if a handover does
/// not follow.
async fn go_on(shared: &Arc<Shared>, peer: &Peer, mut walk: Walk, anchor: u64) -> Option<Walk> {
    while let epoch = walk.trust.latest().first_epoch()
        && epoch < anchor
        && let Some(mut handovers) = ask(shared, peer, epoch).await
    {
        handovers.retain(|handover| handover.epoch() < anchor);
        if handovers.is_empty() {
            break;
        }
        for handover in handovers {
            let advance = move || {
                walk.trust.advance(&handover).ok()?;
                walk.handovers.push(handover);
                Some(walk)
            };
            walk = shared.backfill.run(advance).await?;
        }
    }
    Some(walk)
}

async fn ask(shared: &Shared, peer: &Peer, epoch: u64) -> Option<Vec<Handover>> {
    let request = HeadRequest { epoch, after: 0, want: Want::Handovers };
    let call = shared.network.call(peer, request.service(), Lane::Bulk, request.encode());
    Some(HeadReply::decode(timeout(CALL_TIMEOUT, call).await.ok()?.ok()?).ok()?.handovers)
}

/// False if they do not lead to the checkpoint, or do not mend the `detour`.
async fn adopt(shared: &Arc<Shared>, past: Vec<Handover>, detour: Option<Detour>) -> bool {
    let adopt = move |shared: &Shared| {
        let _only_writer = shared.verified.lock();
        match detour {
            None => {
                shared.lineage().with_past(past).map(|whole| shared.set_lineage(whole)).is_some()
            }
            Some(detour) => mend(shared, &detour, past),
        }
    };
    let is_adopted = shared.blocking(adopt).await;
    // Every write begins with the handovers, if there are new ones.
    shared.save(Vec::new()).await;
    is_adopted
}

/// The caller holds `verified`, so the newest set cannot change meanwhile.
fn mend(shared: &Shared, detour: &Detour, past: Vec<Handover>) -> bool {
    let is_noted = shared.doubts.lock().detour.as_ref() == Some(detour);
    let Some(lineage) = shared.lineage().without(detour, past).filter(|_| is_noted) else {
        return false;
    };
    tracing::warn!(epoch = detour.epoch, "the forged handovers are replaced");
    shared.set_lineage(lineage);
    shared.doubts.lock().detour = None;
    shared.gaps.notify_one();
    true
}

/// Whether a block of a reply names another set than the lineage has, and the newest set confirms that
/// block. The reply should begin with the block `expected` at `top`. If so, the detour is noted.
pub(super) async fn shows_a_detour(
    shared: &Arc<Shared>,
    encoded: Vec<Bytes>,
    top: u64,
    mut expected: Digest,
) -> bool {
    let lineage = shared.lineage();
    // This confirms the blocks that the newest set has certified.
    runs::below_gaps(shared).await;
    let find = move |shared: &Shared| {
        let is_confirmed = |height| shared.doubts.lock().is_confirmed(height);
        (is_confirmed(top) || is_confirmed(top + 1)).then_some(())?;
        let held = shared.archive.inventory().held(top + 1..=shared.height());
        let lowest = held.first().map(|run| *run.start()).filter(|height| is_confirmed(*height));
        let mut above =
            lowest.and_then(|height| shared.read_record(height).ok()).map(|it| it.block);
        for bytes in encoded {
            let block =
                Record::decode(bytes).ok().filter(|it| it.block.digest() == expected)?.block;
            if lineage.has_another_set_for(block.header()) {
                // As little as can be is replaced, so no peer can undo what later blocks have settled.
                let epoch_of = |height| shared.genesis.epochs().of(height);
                let agreed = above.filter(|it| !lineage.has_another_set_for(it.header()));
                let rejoins = agreed.and_then(|it| lineage.trust().set_for(epoch_of(it.height())));
                let rejoins = rejoins.unwrap_or(lineage.latest()).clone();
                let (epoch, true_set) = (epoch_of(block.height()), block.header().set);
                shared.doubts.lock().note(Detour { epoch, true_set, rejoins }, lineage.latest());
                return Some(());
            }
            (expected, above) = (block.header().parent, Some(block));
        }
        None
    };
    shared.blocking(find).await.is_some()
}

/// Replaces each handover that one of `records` contradicts, if the newest set confirms that block. They
/// descend by hashes from the block above the first, and their certificates have been checked.
pub(super) async fn correct(shared: &Arc<Shared>, records: &[Record]) {
    for Record { block, certificate, .. } in records {
        let Some(certificate) = certificate else { continue };
        if shared.lineage().rival_of(block.header()).is_none() {
            continue;
        }
        // This confirms the blocks that the newest set has certified.
        runs::below_gaps(shared).await;
        let is_confirmed = |height| shared.doubts.lock().is_confirmed(height);
        if !is_confirmed(block.height()) && !is_confirmed(records[0].height() + 1) {
            continue;
        }
        let (header, certificate) = (block.header().clone(), certificate.clone());
        let replace = move |shared: &Shared| {
            let (_only_writer, height) = (shared.verified.lock(), header.height);
            let handover = Handover(Certified { header, certificate });
            let Some(lineage) = shared.lineage().corrected(handover) else { return };
            tracing::error!(height, "retired keys had forged a handover, which is now replaced");
            // The write of the block begins with the handovers, so no crash leaves it beside the forgery.
            shared.set_lineage(lineage);
        };
        shared.blocking(replace).await;
    }
}
