//! Prometheus metrics. `deploy/` has a dashboard and alerts, and a test holds them to these names.
//!
//! Only what cannot be read off the node at the time of a scrape is counted here. The rest comes
//! from the status, so that the two never disagree.

use std::{
    borrow::Cow,
    sync::atomic::{AtomicU64, Ordering},
    time::{Instant, UNIX_EPOCH},
};

use axum::{
    extract::{MatchedPath, Request, State},
    http::{StatusCode, header::CONTENT_TYPE},
    middleware::Next,
    response::{IntoResponse, Response},
};
use kestrel_client::{FirstVote, Outcome, Role, Stage, VoteRecord};
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::Histogram,
    },
    registry::Registry,
};

use super::Api;

const SECONDS: [f64; 12] = [0.005, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.6, 0.8, 1.0, 2.5];

type Labels<const N: usize> = [(&'static str, String); N];
type Route = [(&'static str, Cow<'static, str>); 1];
type Code = [(&'static str, u16); 1];

pub(super) struct Metrics {
    votes: Family<Labels<1>, Counter>,
    vote_delay: Histogram,
    vote_stages: Family<Labels<1>, Histogram>,
    missed_votes: Family<Labels<1>, Counter>,
    requests: Family<(Route, Code), Counter>,
    request_time: Family<Route, Histogram>,
    peer_bytes: Family<Labels<2>, Counter>,
}

impl Metrics {
    pub fn new() -> Self {
        let metrics = Self {
            votes: Family::default(),
            vote_delay: Histogram::new(SECONDS),
            vote_stages: Family::new_with_constructor(|| Histogram::new(SECONDS)),
            missed_votes: Family::default(),
            requests: Family::default(),
            request_time: Family::new_with_constructor(|| Histogram::new(SECONDS)),
            peer_bytes: Family::default(),
        };
        // A series that appears only with its first miss would hide that miss from `rate`.
        for outcome in [Outcome::OnTime, Outcome::Late, Outcome::Abstained] {
            metrics.count_votes(outcome, 0);
        }
        for stage in Stage::ALL {
            metrics.missed_votes.get_or_create(&label(stage)).inc_by(0);
            drop(metrics.vote_stages.get_or_create(&label(stage)));
        }
        metrics
    }

    pub fn note_vote(&self, record: &VoteRecord) {
        self.count_votes(record.outcome, 1);
        if let (Outcome::OnTime | Outcome::Late, Some(ms)) = (record.outcome, record.delay_ms) {
            self.vote_delay.observe(ms as f64 / 1000.0);
        }
        for (stage, ms) in &record.stages_ms.0 {
            self.vote_stages.get_or_create(&label(*stage)).observe(*ms as f64 / 1000.0);
        }
        if let Some((stage, _)) = record.stages_ms.longest()
            && record.outcome != Outcome::OnTime
        {
            self.missed_votes.get_or_create(&label(stage)).inc();
        }
    }

    pub fn note_request(&self, route: Cow<'static, str>, status: StatusCode, began: Instant) {
        let labels = ([("route", route)], [("status", status.as_u16())]);
        self.requests.get_or_create(&labels).inc();
        self.request_time.get_or_create(&labels.0).observe(began.elapsed().as_secs_f64());
    }

    fn count_votes(&self, outcome: Outcome, count: u64) {
        let name = match outcome {
            Outcome::Pending => return,
            Outcome::OnTime => "on_time",
            Outcome::Late => "late",
            Outcome::Abstained => "abstained",
        };
        self.votes.get_or_create(&[("outcome", name.to_owned())]).inc_by(count);
    }
}

fn label(stage: Stage) -> Labels<1> {
    [("stage", stage.to_string())]
}

/// Counts and times a request by its route, of which there are few, and never by its path.
pub(super) async fn measure(State(api): State<Api>, request: Request, next: Next) -> Response {
    let route = request.extensions().get().map_or("other", MatchedPath::as_str);
    let (route, began) = (route.to_owned(), Instant::now());
    let response = next.run(request).await;
    api.0.metrics.note_request(route.into(), response.status(), began);
    response
}

/// Metrics for Prometheus.
#[utoipa::path(get, path = "/metrics", responses(
    (status = 200, description = "OpenMetrics text", content_type = "application/openmetrics-text"),
))]
pub(super) async fn metrics(State(api): State<Api>) -> Response {
    let mut registry = Registry::with_prefix("kestrel");
    register_status(&mut registry, &api);
    register_mempool(&mut registry, &api);
    api.0.business.register(&mut registry);
    let Metrics { votes, vote_delay, vote_stages, missed_votes, requests, request_time, .. } =
        &api.0.metrics;
    registry.register("votes", "Proposals, by what this node did about them", votes.clone());
    let help = "From seeing a proposal to voting";
    registry.register("vote_latency_seconds", help, vote_delay.clone());
    let help = "The part of that in each stage";
    registry.register("vote_stage_duration_seconds", help, vote_stages.clone());
    let help = "Late votes and abstentions, by their longest stage";
    registry.register("missed_votes", help, missed_votes.clone());
    registry.register("http_requests", "Requests answered", requests.clone());
    let help = "Time to answer a request";
    registry.register("http_request_duration_seconds", help, request_time.clone());
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a string cannot fail");
    let media_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(CONTENT_TYPE, media_type)], text).into_response()
}

fn register_status(registry: &mut Registry, api: &Api) {
    let status = api.status();
    let mut gauge = |name, help, value: f64| registry.register(name, help, ConstGauge::new(value));
    gauge("start_time_seconds", "When the process started", status.started_ms as f64 / 1000.0);
    gauge("validator", "1 if it is in the current set", (status.role == Role::Validator).into());
    gauge("voting", "1 if it signs votes", status.voting.into());
    gauge("standby", "1 if it waits to be promoted", status.standby.into());
    let has_twin = status.key_in_use_elsewhere.into();
    gauge("key_in_use_elsewhere", "Whether another process uses its key, as 1 or 0", has_twin);
    let waits = (status.first_vote == Some(FirstVote::WaitsForCopies)).into();
    gauge("first_vote_waits", "1 while its first vote waits for more copies of the state", waits);
    gauge("durable", "1 if it holds a sealed state and its history", status.durable.into());
    gauge("ready", "1 if it answers queries", status.ready.into());
    gauge("state_complete", "1 if it holds the whole state", status.complete.into());
    let unavailable = status.state_unavailable.into();
    gauge("state_unavailable", "1 if no peer supplies the state that it lacks", unavailable);
    let to_restore = status.to_restore.len() as f64;
    gauge("ranges_to_restore", "Ranges of keys or blocks that no disk in reach has", to_restore);
    gauge("state_sync_progress_ratio", "The share of the state that it holds", status.fill);
    gauge(
        "state_lag_blocks",
        "How far its state is behind the newest known block",
        status.lag as f64,
    );
    let unwritten = status.unwritten_blocks as f64;
    gauge("unwritten_blocks", "Final blocks whose state is waiting to be written", unwritten);
    let behind = status.behind_ms.unwrap_or(0) as f64 / 1000.0;
    gauge(
        "state_lag_seconds",
        "How long its state has not followed the chain, from 10 s on",
        behind,
    );
    if status.history_blocks_left.is_some() {
        let left = status.history_bytes_left as f64;
        gauge("backfill_remaining_bytes", "An estimate of the old blocks that it will fetch", left);
    }
    if let Some(history) = status.history_copies {
        let (scarce, lost) = (history.scarce_blocks_held as f64, history.lost_blocks as f64);
        gauge("history_scarce_blocks", "Blocks that it holds, and at most one peer does", scarce);
        gauge("history_lost_blocks", "Blocks that it is to keep, and that no peer offers", lost);
    }
    gauge("peers", "Peers connected for state and history", status.peers as f64);
    if let Some(height) = status.height {
        gauge("height", "The final height that its state has reached", height as f64);
    }
    if let Some(count) = status.connected_validators {
        gauge("connected_validators", "Other validators connected for votes", count as f64);
    }
    if let Some(count) = status.complete_validators {
        gauge("complete_validators", "Validators that say they hold the whole state", count as f64);
    }
    if let Some(margin) = status.quorum_margin {
        gauge(
            "quorum_margin",
            "How many more validators may fail before the chain halts",
            margin as f64,
        );
    }
    let (newest, next) = (status.protocols.last().copied().unwrap_or(0), status.next_switch);
    gauge("protocol", "The protocol in force", status.protocol.into());
    gauge("protocol_newest", "The newest protocol that the build speaks", newest.into());
    let next = next.map_or(status.protocol, |switch| switch.protocol);
    gauge("protocol_approved", "The protocol after any switch that is still to come", next.into());
    if let Some(disk) = status.disk {
        gauge("disk_free_bytes", "Room on the disk that holds its data", disk.free_bytes as f64);
        gauge("disk_size_bytes", "The size of that disk", disk.total_bytes as f64);
        gauge("disk_low", "1 if that disk is nearly full", disk.low.into());
        if let Some(left) = disk.full_in_s {
            gauge(
                "disk_full_in_seconds",
                "Until blocks like the last day's have filled their disk",
                left as f64,
            );
        }
    }
    if let Some(age) = api.block_age() {
        let time = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(age).as_secs_f64();
        gauge(
            "last_block_timestamp_seconds",
            "When the newest final block came, by this node's clock",
            time,
        );
    }
    let aggregates = api.0.node.get().is_some_and(|node| node.chain.is_aggregator());
    gauge("poll_aggregator", "1 while it polls the validators for other nodes", aggregates.into());
    if let Some(tip) = api.0.node.get().and_then(|node| node.chain.tip().borrow().clone()) {
        let transfers = tip.block.payments().count();
        gauge("block_transfers", "Transfers in the newest final block", transfers as f64);
        if let Some(rules) = tip.next_set.rules(tip.height() + 1, &api.0.genesis) {
            gauge("block_limit", "The most transfers in the next block", rules.limit() as f64);
        }
        gauge("validators", "The size of the current set", tip.next_set.len() as f64);
        gauge("quorum", "How many of that set must sign", tip.next_set.quorum() as f64);
    }
    let warnings = Family::<Labels<1>, Gauge>::default();
    for warning in status.host_warnings {
        warnings.get_or_create(&[("code", warning.code)]).set(1);
    }
    registry.register("host_warning", "1 for each thing that is wrong with its machine", warnings);
    let build = Family::<Labels<4>, Gauge>::default();
    let labels = [
        ("chain", api.0.genesis.chain_id().to_string()),
        ("commit", status.commit.unwrap_or_default()),
        ("features", status.features.join(",")),
        ("version", status.version),
    ];
    build.get_or_create(&labels).set(1);
    registry.register("build_info", "Always 1, with its chain and what it was built from", build);
    let missing = Family::<Labels<2>, Gauge>::default();
    for it in api.0.node.get().iter().flat_map(|node| node.backend.missing()) {
        let labels = [("validator", it.mesh_key.to_string()), ("address", it.mesh_address)];
        missing.get_or_create(&labels).set(1);
    }
    registry.register("validator_missing", "1 for each validator that is not signing", missing);
    let bytes = api.0.metrics.peer_bytes.clone();
    for (purpose, traffic) in status.bytes_by_purpose {
        for (direction, count) in [("received", traffic.received), ("sent", traffic.sent)] {
            let labels = [("purpose", purpose.clone()), ("direction", direction.to_owned())];
            // A reply counts under `blocks` until all of it is in. Prometheus would take the fall
            // that follows for a restart, and the whole count for new traffic.
            bytes.get_or_create(&labels).inner().fetch_max(count, Ordering::Relaxed);
        }
    }
    registry.register("peer_bytes", "Traffic with peers", bytes);
}

fn register_mempool(registry: &mut Registry, api: &Api) {
    let (counts, forwarding) = (api.0.mempool.counts(), api.0.mempool.forwarding());
    let held = Family::<Labels<1>, Gauge<u64, AtomicU64>>::default();
    for (kind, count) in
        [("outbox", counts.outbox), ("parked", counts.parked), ("relayed", counts.relayed)]
    {
        held.get_or_create(&[("kind", kind.to_owned())]).set(count as u64);
    }
    registry.register("mempool_transfers", "Transfers held", held);
    let mut counter = |name, help, value: u64| {
        registry.register(name, help, ConstCounter::new(value));
    };
    counter("mempool_forward_calls", "Calls to coming leaders", forwarding.calls);
    counter("mempool_forwarded_transfers", "Transfers in those calls", forwarding.transfers);
}
