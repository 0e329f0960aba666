//! What the node says about itself.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant, UNIX_EPOCH},
};

use axum::{Json, extract::State};
use kestrel_client::{ApiError, Overview, Peer, Status, schema};
use kestrel_net::Build;
use kestrel_work::blocking;
use serde::Deserialize;
use tracing::info;
use utoipa::IntoParams;

use super::{
    Api,
    reply::{Query, Refusal, Reply},
    sender::Sender,
};
use crate::{governance, params::BLOCK_TIME};

impl Api {
    /// How long this node has been without a new final block.
    pub(super) fn block_age(&self) -> Option<Duration> {
        let chain = &self.0.node.get()?.chain;
        // In this order, so that a node which catches up meanwhile is not current with its old tip.
        let (is_current, tip) = (chain.is_current(), chain.tip().borrow().clone()?);
        let stamp = UNIX_EPOCH + Duration::from_millis(tip.block.header().timestamp);
        let stamped_age = stamp.elapsed().unwrap_or_default();
        Some(self.0.block_age.lock().observe(Instant::now(), tip.height(), stamped_age, is_current))
    }

    /// Whoever watches the log for a new validator's vote also reads there whether the next machine may go.
    pub(crate) async fn log_what_is_scarce(self) {
        let mut has_warned = false;
        loop {
            tokio::time::sleep(BLOCK_TIME).await;
            let status = self.status();
            match &status.do_not_replace_next {
                _ if !status.voting => {}
                Some(why) if !has_warned => {
                    info!("this validator votes, but do not replace the next: {why}");
                    has_warned = true;
                }
                Some(_) => {}
                None => return info!("this validator votes, and lacks nothing that is scarce"),
            }
        }
    }

    pub(super) fn status(&self) -> Status {
        let mut status = Status::default();
        if let Some(node) = self.0.node.get() {
            status = node.backend.status();
            status.peers = node.network.peers().iter().filter(|peer| peer.connected).count() as u64;
            status.protocol = node.chain.protocol();
            status.next_switch = governance::coming_switch(&node.chain, self.0.genesis.epochs());
            status.votes_from_height = node.chain.joins_set_at();
            status.members_change_at_height = governance::members_change_at(&node.chain);
            status.block_age_ms = self.block_age().map(|age| age.as_millis() as u64);
            // A node that is out of touch cannot know that it lacks nothing.
            let missing = node.chain.missing_history();
            let missing = missing.filter(|(blocks, _)| *blocks > 0 || node.chain.is_current());
            status.history_blocks_left = missing.map(|(blocks, _)| blocks);
            status.history_bytes_left = missing.map_or(0, |(_, bytes)| bytes);
            status.keeps_all_blocks = node.chain.keeps_all_blocks();
            status.history_copies = node.chain.history_copies(!status.fill_off);
            status.unread = node.chain.unread(status.complete);
            let is_declared = |left| left == 0 || node.chain.lacks_only_lost_blocks();
            status.durable &= status.history_blocks_left.is_some_and(is_declared);
            status.durable &= status.unread.is_some_and(|it| it.blocks == 0);
            let estimate = self.0.fill_rate.lock().observe(Instant::now(), status.fill);
            let estimate = estimate.filter(|_| !status.complete && !status.fill_off);
            status.fill_rate = estimate.as_ref().map_or(0.0, |it| it.rate);
            status.fill_seconds_left = estimate.map(|it| it.seconds_left);
            let report = status.report();
            let verdict =
                report.lacks_nothing_scarce().and_then(|()| report.lacks_nothing_unread());
            status.do_not_replace_next = verdict.err().filter(|_| status.voting);
        }
        let (held, build) = (self.0.mempool.counts(), Build::this());
        let started = self.0.started.duration_since(UNIX_EPOCH).unwrap_or_default();
        Status {
            chain_id: Some(*self.0.genesis.chain_id()),
            fees: self.0.genesis.fees(),
            version: build.version.clone(),
            commit: build.source.commit.clone(),
            features: build.source.features.clone(),
            protocols: build.protocols.clone().collect(),
            protocol: status.protocol.max(self.0.genesis.protocol()),
            started_ms: started.as_millis() as u64,
            pending_transfers: (held.outbox + held.parked + held.relayed) as u64,
            ..status
        }
    }
}

/// The node's height, its part in the chain, and how far its join has come.
#[utoipa::path(get, path = "/v1/status", responses(
    (status = 200, description = "Always, from the moment the process starts", body = Status),
))]
pub(super) async fn status(State(api): State<Api>) -> Json<Status> {
    Json(api.status())
}

/// The status, with the map of held state, recent votes and peers.
#[utoipa::path(get, path = "/v1/overview", responses(
    (status = 200, description = "All that the status page draws", body = Overview),
))]
pub(super) async fn overview(State(api): State<Api>, sender: Sender) -> Json<Overview> {
    let _turn = sender.acquire(0.25).await;
    blocking(move || {
        let node = api.0.node.get();
        let peers = node.iter().flat_map(|node| node.network.peers()).map(|info| Peer {
            address: info.peer.to_string(),
            connected: info.connected,
            round_trip_ms: info.rtt.map(|rtt| 1000.0 * rtt.as_secs_f64()),
        });
        let (status, peers) = (api.status(), peers.collect());
        let held = node.map(|node| node.backend.held()).unwrap_or_default();
        let missing = node.map(|node| node.backend.missing()).unwrap_or_default();
        Json(Overview { status, held, peers, missing, votes: api.0.votes.lock().records() })
    })
    .await
}

/// Whether the process is running.
#[utoipa::path(get, path = "/health/live", responses(
    (status = 200, description = "It is", body = String),
))]
pub(super) async fn live() -> &'static str {
    "live\n"
}

/// Whether to send clients here: the node answers queries, takes transfers, and is not stopping.
#[utoipa::path(get, path = "/health/serving", responses(
    (status = 200, description = "It is so", body = String),
    (status = 503, description = "Why not", body = ApiError),
))]
pub(super) async fn serving(State(api): State<Api>) -> Reply<&'static str> {
    api.node()?;
    if api.0.is_stopping.load(Relaxed) {
        return Err(Refusal::not_yet("the node is stopping"));
    }
    api.status().report().answers().map(|()| "serving\n").map_err(Refusal::not_yet)
}

/// Whether the node answers queries, and a rolling replacement may go on to the next machine.
///
/// A validator must have voted, and the node must hold whatever has not been read back from enough other disks
/// since it began to lack that. Asking starts those readings.
#[utoipa::path(get, path = "/health/ready", responses(
    (status = 200, description = "It is so", body = String),
    (status = 503, description = "Why not", body = ApiError),
))]
pub(super) async fn ready(State(api): State<Api>) -> Reply<&'static str> {
    let (chain, status) = (&api.node()?.chain, api.status());
    if status.report().seems_ready().is_ok() {
        chain.ask_for_readings();
    }
    status.report().ready().map(|()| "ready\n").map_err(Refusal::not_yet)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Reading {
    /// For how long the asker has been waiting. The node must have read its disk back in that time, and does so
    /// while it is asked.
    #[param(value_type = Option<schema::Number>)]
    waited_ms: Option<u64>,
}

/// Whether the node holds a sealed copy of the whole state, the blocks above it, and its history.
#[utoipa::path(get, path = "/health/durable", params(Reading), responses(
    (status = 200, description = "It does", body = String),
    (status = 400, description = "A bad query string", body = ApiError),
    (status = 503, description = "What it lacks", body = ApiError),
))]
pub(super) async fn durable(
    State(api): State<Api>,
    Query(Reading { waited_ms }): Query<Reading>,
) -> Reply<&'static str> {
    let chain = &api.node()?.chain;
    // Before the status, which then shows all that the reading has met.
    let is_read = waited_ms.is_none_or(|it| chain.has_read_its_disk(Duration::from_millis(it)));
    api.status().report().durable().map_err(Refusal::not_yet)?;
    is_read.then_some("durable\n").ok_or_else(|| Refusal::not_yet("it is reading its disk back"))
}
