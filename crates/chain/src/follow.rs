//! Finds the head and follows it, whenever consensus brings nothing: the driver of [`Selection`].

mod selection;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_ledger::unix_ms;
use kestrel_net::{Lane, Peer, PeerInfo};
use kestrel_safety::LEASE;
use tokio::time::{Instant, sleep, sleep_until};

use self::selection::{Offer, Selection};
use crate::{
    error::Fault,
    head::{ask, take},
    intake::News,
    params::{CONSENSUS_PATIENCE, RETRY_PAUSE, ROTATION},
    shared::Shared,
    wire::{Slot, Want},
};

pub(crate) async fn run(shared: Arc<Shared>) {
    let mut feed = None;
    loop {
        // Consensus that is working through a backlog is no reason to leave the head unknown.
        let heard = shared.consensus_heard.borrow().filter(|_| shared.is_in_touch());
        match heard.map(|heard| heard + CONSENSUS_PATIENCE).filter(|due| *due > Instant::now()) {
            Some(due) => {
                feed = None;
                sleep_until(due).await;
            }
            None => feed = next_block(&shared, feed).await,
        }
    }
}

/// Gets one block, and returns the feed for the next.
async fn next_block(shared: &Arc<Shared>, feed: Option<Peer>) -> Option<Peer> {
    let after = shared.height();
    let mut selection = Selection::new(feed, Instant::now());
    let mut calls = FuturesUnordered::new();
    let mut peer_changes = shared.network.peer_changes();
    let (started, mut rotate_at) = (Instant::now(), Instant::now() + ROTATION.start);
    let (mut tip, mut consensus) = (shared.tip.subscribe(), shared.consensus_heard.subscribe());
    while shared.height() == after {
        let (now, current) = (Instant::now(), shared.is_in_touch());
        let peers = shared.peers();
        if now >= rotate_at && !current && !selection.has_offers() {
            rotate_at = now + ((now - started) / 3).clamp(ROTATION.start, ROTATION.end);
            peers.iter().filter(|info| info.connected).for_each(|i| shared.network.shun(&i.peer));
        }
        let keeps_pace = |peer: &Peer| shared.network.keeps_pace(peer, Lane::Urgent);
        for (peer, want) in selection.plan(&peers, current, now, keeps_pace) {
            calls.push(async move {
                let reply = ask(shared, &peer, after, want).await;
                (peer, want, reply)
            });
        }
        let (peer, want, reply) = tokio::select! {
            Some(finished) = calls.next() => finished,
            _ = tip.changed() => continue,
            // A second copy of its block would share the link with that block's paths.
            _ = consensus.changed(), if current => return None,
            _ = peer_changes.changed() => continue,
            () = sleep(RETRY_PAUSE / if selection.has_offers() { 10 } else { 1 }) => continue,
        };
        // Noted before the tip can move, since the node reads it when the tip does.
        if want != Want::Announcement {
            shared.relayed.store(!shared.network.is_validator_address(&peer), Relaxed);
        }
        let outcome = match reply {
            Some(reply) => beside_headers(shared, take(shared, &peer, reply)).await,
            None => None,
        };
        let now = Instant::now();
        match outcome {
            Some((reply, News::Blocks(records))) => {
                beside_headers(shared, shared.save(records)).await;
                return (reply.slot == Slot::Granted).then_some(peer);
            }
            Some((reply, News::Header { .. })) if withheld(want, reply.slot) => {
                shared.distrust(&peer, &Fault::Withheld);
                selection.brought_nothing(peer, Slot::Full, now);
            }
            Some((reply, News::Header { timestamp })) => {
                // This only decides which peer is asked first, and proves nothing.
                let recent = Duration::from_millis(timestamp.abs_diff(unix_ms())) < LEASE;
                selection.offered(
                    peer,
                    Offer { height: reply.height(), slot: reply.slot, recent },
                    now,
                );
            }
            Some((_, News::Sets)) => selection.has_more(&peer),
            Some((reply, News::Nothing)) => selection.brought_nothing(peer, reply.slot, now),
            None => selection.brought_nothing(peer, Slot::Full, now),
        }
    }
    selection.feed().cloned()
}

/// Waits for the disk. One that hangs stops the tip, so the node goes on verifying headers, and knows how far behind it is.
async fn beside_headers<T>(shared: &Arc<Shared>, on_disk: impl Future<Output = T>) -> T {
    let headers = async {
        loop {
            sleep(CONSENSUS_PATIENCE).await;
            let known = shared.freshness.borrow().known();
            if let Some(PeerInfo { peer, .. }) = shared.peers().into_iter().find(|it| it.connected)
                && let Some(reply) = ask(shared, &peer, known, Want::Announcement).await
            {
                take(shared, &peer, reply).await;
            }
        }
    };
    tokio::select! {
        biased;
        done = on_disk => done,
        never = headers => never,
    }
}

/// Whether a reply with a newer header should have had the block too.
fn withheld(want: Want, slot: Slot) -> bool {
    want == Want::Blocks || (want == Want::Feed && slot != Slot::Full)
}
