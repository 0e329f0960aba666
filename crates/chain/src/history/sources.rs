//! Asks peers for old blocks and headers, and decides whom to ask first.
//!
//! Anyone can run followers. So a follower spares the validators only while other followers serve it
//! well, and no peer is asked twice for the same blocks.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_gates::copies::Offer;
use kestrel_net::{Lane, Peer, ServiceId};
use tokio::time::Instant;

use crate::{
    framing::decode_list,
    params::{CALL_TIMEOUT, HEDGE, MAX_REQUESTS, POOR_SOURCE, RECENT},
    shared::Shared,
    wire::{BLOCKS, MAX_HEADERS, Span},
};

/// How a gap is fetched.
#[derive(Clone, Copy)]
pub(crate) struct Mode {
    lane: Lane,
    /// The requests that are under way at first.
    pub(super) requests: usize,
    /// How long a peer may send nothing before another is asked as well.
    hedge: Duration,
    /// Whether it also takes the blocks that only the state keeps.
    pub(super) goes_below_floor: bool,
}

pub(crate) const URGENT: Mode =
    Mode { lane: Lane::Urgent, requests: MAX_REQUESTS, hedge: HEDGE, goes_below_floor: true };
pub(crate) const BACKGROUND: Mode =
    Mode { lane: Lane::Bulk, requests: 1, hedge: HEDGE.saturating_mul(5), goes_below_floor: false };
pub(crate) const FOR_THE_STATE: Mode = Mode { goes_below_floor: true, ..BACKGROUND };

impl Mode {
    pub(super) fn is_background(self) -> bool {
        self.lane == Lane::Bulk
    }

    /// Runs `work` off the async threads. In the background it waits for its turn.
    pub(super) async fn run<T: Send + 'static>(
        self,
        shared: &Arc<Shared>,
        work: impl FnOnce(&Shared) -> T + Send + 'static,
    ) -> T {
        if !self.is_background() {
            return shared.blocking(work).await;
        }
        let this = shared.clone();
        shared.backfill.run(move || work(&this)).await
    }
}

/// The first reply of `service` with anything in it, asking one peer after another. A late peer's reply
/// is still taken. Those that have `failed` at these heights already are not asked.
pub(crate) async fn download(
    shared: &Shared,
    service: ServiceId,
    span: Span,
    mode: Mode,
    failed: &[Peer],
) -> Option<(Peer, Vec<Bytes>)> {
    let most = MAX_HEADERS.min((span.top - span.bottom + 1) as usize);
    let ask = |peer: Peer| async move {
        let call =
            shared.network.call_within(&peer, service, mode.lane, span.encode(), CALL_TIMEOUT);
        let items = decode_list(call.await.ok()?, most).ok()?;
        (!items.is_empty()).then_some((peer, items))
    };
    let mut calls = FuturesUnordered::new();
    let mut peers = sources(shared, mode, failed);
    if service == BLOCKS {
        // Few may keep old blocks, and each of the others would cost a round trip for every request.
        let offers = shared.copies.offers.lock();
        let is_old = Some(span.top + RECENT as u64) <= offers.known_to;
        let lacks = |offer: &Offer| is_old && !offer.served.contains(&span.top);
        peers.sort_by_key(|peer| offers.by_peer.get(peer).is_some_and(lacks));
    }
    for peer in peers {
        calls.push(ask(peer.clone()));
        let late = async {
            shared.network.late(&peer, mode.lane, mode.hedge / 2).await;
            if mode.is_background() {
                note_poor(shared, &peer);
            }
            shared.network.late(&peer, mode.lane, mode.hedge / 2).await;
        };
        tokio::select! {
            () = late => {}
            outcome = calls.next() => if let Some(reply) = outcome.flatten() {
                return Some(reply);
            }
        }
    }
    calls.filter_map(std::future::ready).next().await
}

/// Has `peer` asked last for a while. That is no accusation: an honest peer may be slow, or lack
/// certificates itself.
pub(super) fn note_poor(shared: &Shared, peer: &Peer) {
    let mut poor = shared.poor_sources.lock();
    poor.retain(|_, at| at.elapsed() < POOR_SOURCE);
    poor.insert(peer.clone(), Instant::now());
}

/// The working set in the order of asking, and then those that the survey has found beyond it. Without
/// those that have lately lied or have `failed`.
pub(super) fn sources(shared: &Shared, mode: Mode, failed: &[Peer]) -> Vec<Peer> {
    let mut peers = shared.peers();
    peers.retain(|info| !failed.contains(&info.peer));
    let mut far = Vec::from_iter(shared.copies.offers.lock().by_peer.keys().cloned());
    far.retain(|it| {
        !failed.contains(it)
            && !shared.is_distrusted(it)
            && peers.iter().all(|near| near.peer != *it)
    });
    let is_follower = !shared.network.is_validator();
    let mut poor = shared.poor_sources.lock();
    poor.retain(|_, at| at.elapsed() < POOR_SOURCE);
    let is_wary = mode.is_background() && !poor.is_empty();
    peers.sort_by_key(|info| {
        let is_poor = poor.contains_key(&info.peer);
        let rank = match () {
            () if !failed.is_empty() => (!info.validator, is_poor),
            () if is_wary => (is_poor, !info.validator),
            () => (is_follower && info.validator, false),
        };
        (!info.connected, rank)
    });
    peers.into_iter().map(|info| info.peer).chain(far).collect()
}
