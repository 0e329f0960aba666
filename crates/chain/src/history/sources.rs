//! Asks peers for old blocks, and decides whom to ask first.
//!
//! Anyone can run followers. So a follower spares the validators only while other followers serve it
//! well, and no peer is asked twice for the same blocks.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_net::{Lane, Peer};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    framing::decode_list,
    params::{CALL_TIMEOUT, HEDGE, PER_MEGABYTE, POOR_SOURCE},
    shared::Shared,
    wire::{BLOCKS, BlocksRequest, MAX_BLOCKS},
};

/// How a gap is fetched.
#[derive(Clone, Copy)]
pub(crate) struct Mode {
    lane: Lane,
    /// Blocks asked of one peer, and requests under way at once.
    pub(super) chunk: u64,
    pub(super) parallel: usize,
    /// How long a peer has before another is asked as well.
    hedge: Duration,
    /// The pause after each megabyte, which leaves the link to others.
    per_megabyte: Duration,
}

pub(crate) const URGENT: Mode =
    Mode { lane: Lane::Urgent, chunk: 3, parallel: 8, hedge: HEDGE, per_megabyte: Duration::ZERO };

pub(crate) const BACKGROUND: Mode = Mode {
    lane: Lane::Bulk,
    chunk: MAX_BLOCKS as u64,
    parallel: 1,
    hedge: HEDGE.saturating_mul(5),
    per_megabyte: PER_MEGABYTE,
};

impl Mode {
    pub(super) fn is_background(self) -> bool {
        self.lane == Lane::Bulk
    }

    pub(super) async fn pause_after(self, bytes: usize) {
        sleep(self.per_megabyte.mul_f64(bytes as f64 / 1e6)).await;
    }
}

/// The first reply with any blocks in it, asking one peer after another without waiting long. Those
/// that have `failed` at these blocks already are not asked.
pub(super) async fn download(
    shared: &Shared,
    request: BlocksRequest,
    mode: Mode,
    failed: &[Peer],
) -> Option<(Peer, Vec<Bytes>)> {
    let ask =
        |peer: Peer| async move { ask(shared, &peer, request, mode).await.map(|it| (peer, it)) };
    let (mut waiting, mut calls) =
        (sources(shared, mode, failed).into_iter(), FuturesUnordered::new());
    loop {
        let (peer, began) = (waiting.next(), Instant::now());
        calls.extend(peer.clone().map(ask));
        let outcome = timeout(mode.hedge, calls.next()).await;
        if let Some(peer) =
            peer.filter(|_| mode.is_background() && began.elapsed() > mode.hedge / 2)
        {
            note_poor(shared, &peer);
        }
        if let Ok(outcome) = outcome
            && let Some(reply) = outcome?
        {
            return Some(reply);
        }
    }
}

/// The reply of one peer, if it has any blocks in it.
pub(super) async fn ask(
    shared: &Shared,
    peer: &Peer,
    request: BlocksRequest,
    mode: Mode,
) -> Option<Vec<Bytes>> {
    let most = (request.top - request.bottom + 1) as usize;
    let call = shared.network.call(peer, BLOCKS, mode.lane, request.encode());
    let records = decode_list(timeout(CALL_TIMEOUT, call).await.ok()?.ok()?, most).ok()?;
    (!records.is_empty()).then_some(records)
}

/// Has `peer` asked last for a while. That is no accusation: an honest peer may be slow, or lack
/// certificates itself.
pub(super) fn note_poor(shared: &Shared, peer: &Peer) {
    let mut poor = shared.poor_sources.lock();
    poor.retain(|_, at| at.elapsed() < POOR_SOURCE);
    poor.insert(peer.clone(), Instant::now());
}

/// The working set in the order of asking, without those that have lately lied or have `failed`.
pub(super) fn sources(shared: &Shared, mode: Mode, failed: &[Peer]) -> Vec<Peer> {
    let mut peers = shared.peers();
    peers.retain(|info| !failed.contains(&info.peer));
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
    peers.into_iter().map(|info| info.peer).collect()
}
