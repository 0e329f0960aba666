//! Fetches the handovers from before a pinned checkpoint, and replaces those that turn out to be forged.
//!
//! Clients with an older checkpoint can verify no answer without them, so they do not wait for the
//! state. Each peer is asked on from where its last reply ended. What one peer gave is not continued
//! with another, since retired keys can sign handovers that lead away from the checkpoint. They can
//! also sign some that lead to the true set. A handover is a header, so the proven ones expose those.
//! The old list stays until a better one is here, since a part of it may be true.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use kestrel_ledger::{Handover, Trust, ValidatorSet};
use kestrel_net::{Lane, Peer};
use tokio::time::sleep;

use super::sources::{BACKGROUND, sources};
use crate::{
    archive::Archive,
    params::{BACKFILL_RETRY, CALL_TIMEOUT, MAX_LIES},
    shared::Shared,
    wire::{HeadReply, HeadRequest, Want},
};

/// One peer's handovers from genesis on, verified, and the sets that they lead to.
struct Walk {
    handovers: Vec<Handover>,
    trust: Trust,
}

pub(crate) async fn run(shared: Arc<Shared>) {
    let mut walks = HashMap::new();
    while !shared.lineage().reaches_genesis() {
        ask_each_peer(&shared, shared.lineage().trusted_set(), &mut walks).await;
        sleep(BACKFILL_RETRY.start).await;
    }
}

/// Takes those of the node's `saved` handovers that lead to its checkpoint, if it could not read them
/// at its start. It may be that no peer could either.
pub(crate) fn restore(shared: &Shared, saved: &[Handover]) {
    let _only_writer = shared.verified.lock();
    let lineage = shared.lineage();
    let set = lineage.trusted_set();
    let past = saved.iter().filter(|it| it.epoch() < set.first_epoch());
    if !lineage.reaches_genesis()
        && let Some(whole) = lineage.with_list(set, past.cloned().collect())
    {
        shared.set_lineage(whole);
        shared.gaps.notify_one();
    }
}

/// False if a proven header contradicts this node's handovers, and no peer has given better ones.
pub(crate) async fn replace_forged(shared: &Arc<Shared>) -> bool {
    let forged = shared.blocking(|it| last_forged(it, it.lineage().since(0)));
    let Some(epoch) = forged.await else { return true };
    tracing::error!(epoch, "retired keys have forged a handover, so the true ones are fetched");
    shared.forged_before.store(epoch + 1, Relaxed);
    ask_each_peer(shared, shared.lineage().latest(), &mut HashMap::new()).await
}

/// The epoch of the last of `handovers` whose height has another proven header. Blocks on the disk.
fn last_forged(shared: &Shared, handovers: &[Handover]) -> Option<u64> {
    let is_forged = |Handover(it): &&Handover| {
        let foundation = shared.foundation.get().filter(|(height, _)| *height == it.header.height);
        foundation.is_some_and(|(_, digest)| *digest != it.header.digest())
            || shared.proven_header(it.header.height).is_some_and(|proven| proven != it.header)
    };
    handovers.iter().rfind(is_forged).map(Handover::epoch)
}

/// Tries the backups, and then goes on with the `walks` from genesis to `set`. True once one has been adopted.
async fn ask_each_peer(
    shared: &Arc<Shared>,
    set: &ValidatorSet,
    walks: &mut HashMap<Peer, Walk>,
) -> bool {
    let goal = set.first_epoch();
    for archive in shared.backups.archives() {
        let walk = BACKGROUND.run(shared, move |it| backed_up(it, &archive, goal)).await;
        if walk.trust.latest().first_epoch() >= goal
            && adopt(shared, set.clone(), walk.handovers).await
        {
            return true;
        }
    }
    // Each peer that is out of reach would hold up the next round for the time of a call.
    let away = shared.peers().into_iter().filter(|info| !info.connected).map(|info| info.peer);
    let (away, mut peers) = (Vec::from_iter(away), sources(shared, BACKGROUND, &[]));
    peers.retain(|peer| !away.contains(peer));
    if walks.len() > MAX_LIES {
        walks.retain(|peer, _| peers.contains(peer));
    }
    for peer in peers {
        let from_genesis = || Walk { handovers: Vec::new(), trust: Trust::new(&shared.genesis) };
        let walk = walks.remove(&peer).unwrap_or_else(from_genesis);
        let Some(walk) = go_on(shared, &peer, walk, goal).await else { continue };
        if walk.trust.latest().first_epoch() < goal {
            walks.insert(peer, walk);
        } else if adopt(shared, set.clone(), walk.handovers).await {
            return true;
        }
    }
    false
}

/// The handovers before the epoch `goal` in a folder of backups, as far as they verify, unless they end
/// sooner. Blocks on the disk.
fn backed_up(shared: &Shared, archive: &Archive, goal: u64) -> Walk {
    let (mut trust, mut all) = (Trust::new(&shared.genesis), archive.handovers());
    if all.last().is_some_and(|last| last.epoch().saturating_add(1) < goal) {
        all.clear();
    }
    let follows = |it: &Handover| it.epoch() < goal && trust.advance(it).is_ok();
    Walk { handovers: all.into_iter().take_while(follows).collect(), trust }
}

/// Asks `peer` until the epoch `goal` is reached or a call brings nothing. `None` if a handover does
/// not follow.
async fn go_on(shared: &Arc<Shared>, peer: &Peer, mut walk: Walk, goal: u64) -> Option<Walk> {
    while let epoch = walk.trust.latest().first_epoch()
        && epoch < goal
        && let Some(mut handovers) = ask(shared, peer, epoch).await
    {
        handovers.retain(|handover| handover.epoch() < goal);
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
    let (service, request) = (request.service(), request.encode());
    let reply = shared.network.call_within(peer, service, Lane::Bulk, request, CALL_TIMEOUT).await;
    Some(HeadReply::decode(reply.ok()?).ok()?.handovers)
}

/// False if they do not lead to `set`, or a proven header contradicts one of them.
async fn adopt(shared: &Arc<Shared>, set: ValidatorSet, past: Vec<Handover>) -> bool {
    let adopt = move |shared: &Shared| {
        last_forged(shared, &past).is_none().then_some(())?;
        let _only_writer = shared.verified.lock();
        shared.set_lineage(shared.lineage().with_list(&set, past)?);
        shared.forged_before.store(0, Relaxed);
        Some(())
    };
    let is_adopted = shared.blocking(adopt).await.is_some();
    if is_adopted {
        // Every write begins with the handovers, if there are new ones.
        shared.save(Vec::new()).await;
        shared.gaps.notify_one();
    }
    is_adopted
}
