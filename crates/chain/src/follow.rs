//! Finds the head and follows it, whenever consensus brings nothing: the driver of [`Selection`].

mod selection;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_ledger::unix_ms;
use kestrel_net::Peer;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until};

use self::selection::{Offer, Selection};
use crate::{
    error::Fault,
    head::{ask, take},
    intake::News,
    shared::Shared,
    wire::{Slot, Want},
};

/// How long consensus may be silent before peers are asked.
const CONSENSUS_PATIENCE: Duration = Duration::from_secs(2);
/// A block with a timestamp this close to now is probably the newest: three blocks, and the time that
/// one takes to become final. That only decides which peer is asked first, and proves nothing.
const RECENT_MS: u64 = 3500;
const FAST_TICK: Duration = Duration::from_millis(25);
const SLOW_TICK: Duration = Duration::from_millis(250);
/// A node that is not current replaces all its peers when none has helped for this long. It does so
/// less and less often, in case the trouble is overload, which new connections make worse.
const FIRST_ROTATION: Duration = Duration::from_secs(2);
const LAST_ROTATION: Duration = Duration::from_secs(10);

pub(crate) async fn run(shared: Arc<Shared>) {
    let mut feed = None;
    loop {
        // Consensus that is working through a backlog is no reason to leave the head unknown.
        let heard = shared.consensus_heard.lock().filter(|_| shared.is_in_touch());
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
    let (started, mut rotate_at) = (Instant::now(), Instant::now() + FIRST_ROTATION);
    let mut tip = shared.tip.subscribe();
    while shared.height() == after {
        let (now, current) = (Instant::now(), shared.is_in_touch());
        let mut peers = shared.network.peers();
        peers.retain(|info| !shared.avoided.lock().contains(&info.peer, now));
        peers.shuffle(&mut rand::rng());
        if now >= rotate_at && !current && !selection.has_offers() {
            rotate_at = now + ((now - started) / 3).clamp(FIRST_ROTATION, LAST_ROTATION);
            peers.iter().filter(|info| info.connected).for_each(|i| shared.network.shun(&i.peer));
        }
        for (peer, want) in selection.plan(&peers, current, now) {
            calls.push(async move {
                let reply = ask(shared, &peer, after, want).await;
                (peer, want, reply)
            });
        }
        let (peer, want, reply) = tokio::select! {
            Some(finished) = calls.next() => finished,
            _ = tip.changed() => continue,
            _ = peer_changes.changed() => continue,
            () = sleep(if selection.has_offers() { FAST_TICK } else { SLOW_TICK }) => continue,
        };
        // Noted before the tip can move, since the node reads it when the tip does.
        if want != Want::Announcement {
            shared.relayed.store(!shared.network.is_validator_address(&peer), Relaxed);
        }
        let outcome = match reply {
            Some(reply) => take(shared, &peer, reply).await,
            None => None,
        };
        let now = Instant::now();
        match outcome {
            Some((reply, News::Blocks(records))) => {
                shared.save(records).await;
                return (reply.slot == Slot::Granted).then_some(peer);
            }
            Some((reply, News::Header { .. })) if withheld(want, reply.slot) => {
                shared.distrust(&peer, &Fault::Withheld);
                selection.brought_nothing(peer, Slot::Full, now);
            }
            Some((reply, News::Header { timestamp })) => {
                let recent = timestamp.abs_diff(unix_ms()) < RECENT_MS;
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

/// Whether a reply with a newer header should have had the block too.
fn withheld(want: Want, slot: Slot) -> bool {
    want == Want::Blocks || (want == Want::Feed && slot != Slot::Full)
}
