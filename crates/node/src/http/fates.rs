//! Telling what became of a transfer.

use std::{net::IpAddr, time::Duration};

use axum::{Json, extract::State, http::HeaderMap};
use kestrel_chain::Search;
use kestrel_client::{
    ApiError, DropReason, ErrorCode, FinalTransfer, Heights, TransferFate, TransferReport,
    WaitsFor,
    schema::{self, Hex32},
};
use kestrel_ledger::{Account, Address, TransferId};
use kestrel_limit::{ConcurrencyLimiter, Ties};
use kestrel_mempool::{Dropped, Fate};
use kestrel_trie::Lookup;
use serde::Deserialize;
use tokio::{
    sync::{oneshot, watch},
    time::{Instant, timeout, timeout_at},
};
use utoipa::IntoParams;

use super::{
    Api, Wanted,
    pauses::reading,
    reply::{Path, Query, Refusal, Reply},
    sender::{A_QUERY, Sender},
};
use crate::params::{ANSWER_DEADLINE, LINK_PATIENCE};

const MAX_WAIT_MS: u64 = 30_000;
/// So many requests wait at once. Any other is answered as if it had not asked to.
const WAITERS: usize = 1024;
/// An answer goes without `waits_for` or `fee` if the accounts or the block take longer, as they may at a joiner.
const ACCOUNTS_PATIENCE: Duration = Duration::from_millis(250);

/// The requests that wait for a transfer.
pub(super) struct Waiters {
    places: ConcurrencyLimiter<IpAddr, oneshot::Sender<()>>,
    blocks: watch::Sender<()>,
}

impl Waiters {
    pub fn new() -> Self {
        Self {
            places: ConcurrencyLimiter::new(WAITERS, Ties::RefuseNewcomer),
            blocks: <_>::default(),
        }
    }
}

impl Api {
    /// Wakes the requests that wait for a transfer. Call it once the mempool has taken a final block.
    pub fn on_settled(&self) {
        self.0.waiters.blocks.send_replace(());
    }

    /// Until the mempool has seen `id` become final, or has dropped it.
    async fn await_fate(&self, sender: &Sender, id: &TransferId, deadline: Instant) {
        let (Waiters { places, blocks }, (guard, evicted)) = (&self.0.waiters, oneshot::channel());
        let (_place, mut blocks) = (places.acquire(sender.address, 1, guard), blocks.subscribe());
        let settled = async {
            while matches!(self.0.mempool.fate(id), None | Some(Fate::Pending | Fate::Parked)) {
                let _ = blocks.changed().await;
            }
        };
        tokio::select! {
            () = settled => {}
            _ = timeout_at(deadline, evicted) => {}
        }
    }

    /// The fee of a final transfer, or of the bundle that is sealed at that place.
    async fn fee_at(&self, sender: &Sender, height: u64, place: u16) -> Option<u64> {
        let (fees, rules) =
            (self.0.genesis.fees(), self.0.node.get().and_then(|it| it.chain.rules(height)));
        if fees.is_zero() || rules.is_some_and(|it| it.protocol() < 3) {
            return (fees.account == 0).then_some(fees.transfer);
        }
        let sum = move |block: &_| {
            let parts = FinalTransfer::named_at(block, fees, place.into());
            parts.iter().try_fold(0, |sum, it| it.fee?.checked_add(sum))
        };
        timeout(ACCOUNTS_PATIENCE, self.with_block(sender, height, sum)).await.ok()?.ok()?
    }

    /// What a transfer that a client gave this node lacks, in the newest state.
    async fn waits_for(&self, sender: &Sender, id: &TransferId) -> Option<WaitsFor> {
        let (node, unit) = (self.0.node.get()?, self.0.mempool.held(id)?);
        let (transfer, keys) = (unit[0], kestrel_ledger::keys(&unit));
        sender.charge(keys.len().max(2) as u32 * A_QUERY);
        let read = node.backend.accounts(&keys, Wanted::Held(0), sender.address);
        let (height, state) = timeout(ACCOUNTS_PATIENCE, read).await.ok()?.ok()?;
        let account = |address: &Address| match state.get(&address.key()) {
            Lookup::Present(value) => Account::from_value(&value).ok().map(Some),
            Lookup::Absent => Some(None),
            Lookup::Missing => None,
        };
        let Account { balance, nonce } = account(&transfer.from)?.unwrap_or_default();
        if nonce != transfer.nonce {
            return (nonce < transfer.nonce).then_some(WaitsFor::Nonce(nonce));
        }
        let rules = node.chain.rules(height + 1)?;
        unit.iter().all(|it| it.is_note() || account(&it.to).is_some()).then_some(())?;
        let is_new =
            |to: &_| account(to).flatten().is_none_or(|it| it.is_empty() && !rules.spares_empty());
        let [cost, _] = rules.fees().needs(&unit, is_new)?;
        (cost > balance).then(|| WaitsFor::Funds(cost - balance))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct AsOf {
    /// Unless the transfer is final, answer only after a search up to this height, such as that of a poll.
    #[param(value_type = Option<schema::Number>)]
    min_height: Option<u64>,
    /// First wait so long at most for it to become final or be dropped.
    #[serde(default)]
    #[param(maximum = 30000)]
    wait_ms: u64,
}

/// What became of a transfer.
///
/// The node knows those that it holds, those that it gave up, and all in the newest final blocks.
/// Unless it holds the transfer, a refusal lists under `searched` the heights in which that is not.
#[utoipa::path(get, path = "/v1/transfers/{id}", params(("id" = Hex32, Path), AsOf), responses(
    (status = 200, description = "Its fate", body = TransferReport),
    (status = 400, description = "Not an id, or a bad query string", body = ApiError),
    (status = 404, description = "In none of the blocks that the node indexes", body = ApiError),
    (status = 503, description = "The node cannot search all of those yet", body = ApiError),
))]
pub(super) async fn fate(
    State(api): State<Api>,
    sender: Sender,
    Path(id): Path<TransferId>,
    Query(AsOf { min_height, wait_ms }): Query<AsOf>,
    headers: HeaderMap,
) -> Reply<Json<TransferReport>> {
    if wait_ms > MAX_WAIT_MS {
        return Err(Refusal::malformed(format!("wait_ms must be at most {MAX_WAIT_MS}")));
    }
    let deadline = Instant::now() + Duration::from_millis(wait_ms);
    let look = || look(&api, &sender, id, min_height, &headers);
    let mut report = look().await;
    let is_open =
        |it: &TransferReport| matches!(it.fate, TransferFate::Pending | TransferFate::Parked);
    if wait_ms > 0 && report.as_ref().ok().is_none_or(is_open) {
        api.await_fate(&sender, &id, deadline).await;
        report = look().await;
    }
    let mut report = report?;
    if is_open(&report) {
        report.waits_for = api.waits_for(&sender, &id).await;
    }
    if let (TransferFate::Final { height }, Some(place)) = (&report.fate, report.place) {
        report.fee = api.fee_at(&sender, *height, place).await;
    }
    Ok(Json(report))
}

async fn look(
    api: &Api,
    sender: &Sender,
    id: TransferId,
    min_height: Option<u64>,
    headers: &HeaderMap,
) -> Reply<TransferReport> {
    let found = |height, place| TransferReport {
        place: Some(place),
        ..TransferFate::Final { height }.into()
    };
    // Unless the mempool saw it become final, the blocks have the last word: after a restart the
    // mempool takes a final transfer that is sent again for a new one.
    let (waiting, dropped) = match api.0.mempool.fate(&id) {
        Some(Fate::Final { height, place }) => return Ok(found(height, place)),
        Some(Fate::Pending) => (Some(TransferFate::Pending), None),
        Some(Fate::Parked) => (Some(TransferFate::Parked), None),
        Some(Fate::Dropped(why)) => (None, Some(describe_drop(why))),
        None => (None, None),
    };
    let least = api.least_current_height(reading(headers)).await.ok();
    let (search, is_current) = match api.0.node.get() {
        Some(node) => {
            node.index.catch_up(ANSWER_DEADLINE).await;
            // Read first: a node that catches up during the search has searched an old window.
            let is_current = node.chain.is_current();
            let turn = || sender.acquire(0.25);
            (node.index.find_in_turns(id, LINK_PATIENCE, turn).await, is_current)
        }
        None => (Search::NotFound { searched: Vec::new(), whole_window: false }, false),
    };
    let (searched, whole_window) = match search {
        Search::Found(height, place) => return Ok(found(height, place)),
        Search::NotFound { searched, whole_window } => (searched, whole_window),
    };
    let searched: Vec<_> = searched.into_iter().map(Heights::from).collect();
    let top = searched.last().map_or(0, |it| it.to);
    let is_conclusive = whole_window
        && is_current
        && least.is_some_and(|it| top >= it.max(min_height.unwrap_or(0)));
    match (waiting, dropped) {
        (Some(fate), _) if is_conclusive => Ok(fate.into()),
        // Without `searched`, which tells a client that the node lacks the transfer.
        (Some(_), _) => Err(Refusal::not_yet(
            "the node holds it, but cannot tell yet whether it is final already",
        )),
        (None, Some(reason)) if is_conclusive || min_height.is_none() => {
            Ok(TransferFate::Dropped { reason, searched }.into())
        }
        (None, _) => Err(not_found(searched, is_conclusive)),
    }
}

fn not_found(searched: Vec<Heights>, is_conclusive: bool) -> Refusal {
    let ranges: Vec<_> =
        searched.iter().map(|range| format!("{} to {}", range.from, range.to)).collect();
    let finding = match &ranges[..] {
        [] => "no block was searched".into(),
        ranges => format!("it is in no final block of heights {}", ranges.join(", ")),
    };
    let (code, rest) = if is_conclusive {
        (ErrorCode::NotFound, "this node indexes no others, and does not hold it as pending")
    } else {
        (ErrorCode::NotYetAvailable, "this node cannot search the other recent blocks yet")
    };
    ApiError { searched: Some(searched), ..ApiError::new(code, format!("{finding}; {rest}")) }
        .into()
}

fn describe_drop(why: Dropped) -> DropReason {
    match why {
        Dropped::Conflict => DropReason::Conflict,
        Dropped::StaleNonce => DropReason::StaleNonce,
        Dropped::Expired => DropReason::Expired,
        Dropped::Evicted => DropReason::Evicted,
        Dropped::PastDeadline => DropReason::PastDeadline,
    }
}
