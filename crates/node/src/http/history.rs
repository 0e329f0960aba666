//! The payments of one account, and the height of a time.
//!
//! A follower may keep an index by account. Any other node passes the question on to one that does.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::State,
    http::{HeaderMap, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use kestrel_chain::{AccountIndex, Chain, Row, Rows, Wanted};
use kestrel_client::{
    AccountPayment, AccountPayments, ApiError, Client, Cursor, Error, ErrorCode, FinalTransfer,
    Headers, HeightAnswer, HeightQuery, MAX_PAYMENTS, Nodes, PaymentsQuery, TimeSearch, schema,
};
use kestrel_ledger::{Address, Block, Receipt};
use kestrel_work::blocking;
use tokio::sync::Semaphore;

use super::{
    Api,
    pauses::reading,
    reply::{JSON, Path, Query, Refusal, Reply},
    sender::Sender,
};
use crate::params::ANSWER_DEADLINE;

/// So many questions wait for the upstream at once, each for so long at one node.
const RELAYS: usize = 32;
const RELAY_TIMEOUT: Duration = Duration::from_secs(3);
/// So many whole blocks are read at once, for a receipt or a fee.
const READERS: usize = 2;
const NEIGHBOURS: u64 = TimeSearch::NEIGHBOURS;

/// Where a node looks for an account's payments.
pub struct History {
    index: Option<AccountIndex>,
    upstream: Option<Nodes>,
    relays: Semaphore,
    readers: Arc<Semaphore>,
}

impl History {
    /// In its own `index` while it keeps that, and otherwise at the nodes with these URLs.
    pub fn new(index: Option<AccountIndex>, upstream: &[String]) -> Result<Self, Error> {
        let clients = upstream.iter().map(|url| Ok(Client::new(url)?.with_timeout(RELAY_TIMEOUT)));
        let upstream = Nodes::new(clients.collect::<Result<Vec<_>, Error>>()?).ok();
        Ok(Self {
            index,
            upstream,
            relays: Semaphore::new(RELAYS),
            readers: Semaphore::new(READERS).into(),
        })
    }

    async fn relay(
        &self,
        api: &Api,
        address: Address,
        query: PaymentsQuery,
    ) -> Reply<AccountPayments> {
        let none = "this node keeps no index by account: ask a follower with `accounts = true` under \
                    [index], or name one there as `upstream`";
        let upstream = self.upstream.as_ref().filter(|_| !query.own);
        let upstream = upstream.ok_or_else(|| Refusal::new(ErrorCode::NotFound, none))?;
        let busy = |_| Refusal::new(ErrorCode::Busy, "too many requests wait for the upstream");
        let _relay = self.relays.try_acquire().map_err(busy)?;
        let ask = |node: Client| async move {
            let page =
                node.account_payments(&address, PaymentsQuery { own: true, ..query }).await?;
            let (theirs, ours) = (page.chain_id, *api.0.genesis.chain_id());
            (theirs == ours).then_some(page).ok_or(Error::OtherChain(theirs))
        };
        upstream.ask(Duration::ZERO, ask).await.map_err(|error| match error {
            Error::Api(ApiError {
                code: code @ (ErrorCode::Gone | ErrorCode::NotFound), ..
            }) => Refusal::new(code, format!("the upstream says: {error}")),
            Error::Api(_) | Error::OtherChain(_) => {
                Refusal::not_yet(format!("the upstream: {error}"))
            }
            // Its text may have the URL, which is the operator's business.
            _ => Refusal::not_yet("the upstream does not answer"),
        })
    }
}

/// The payments to and from an account, a page at a time. Without `proof` they are the node's word.
///
/// A page never steps over a block that the node lacks: it ends before that, and the next is refused.
#[utoipa::path(get, path = "/v1/accounts/{address}/payments",
    params(("address" = schema::Address, Path), PaymentsQuery),
    responses(
        (status = 200, description = "A page", body = AccountPayments),
        (status = 400, description = "Not an address, or a bad query string", body = ApiError),
        (status = 404, description = "The node has no index by account, and no upstream", body = ApiError),
        (status = 410, description = "The operator had the first block of the page dropped", body = ApiError),
        (status = 503, description = "That block is not indexed yet, or the node is out of touch", body = ApiError),
    ),
)]
pub(super) async fn payments(
    State(api): State<Api>,
    sender: Sender,
    Path(address): Path<Address>,
    Query(query): Query<PaymentsQuery>,
    headers: HeaderMap,
) -> Reply<Response> {
    let page = page(&api, &sender, address, query, &headers).await?;
    // With its receipts, a page has megabytes.
    let json = blocking(move || serde_json::to_vec(&page).expect("plain data")).await;
    Ok(([(CONTENT_TYPE, JSON)], api.0.blocks.reply(&sender, json)?).into_response())
}

async fn page(
    api: &Api,
    sender: &Sender,
    address: Address,
    query: PaymentsQuery,
    headers: &HeaderMap,
) -> Reply<AccountPayments> {
    if !(1..=MAX_PAYMENTS).contains(&query.limit()) {
        return Err(Refusal::malformed(format!("limit must be from 1 to {MAX_PAYMENTS}")));
    }
    let history = &api.node()?.history;
    let Some(index) = history.index.as_ref().filter(|it| it.is_kept()) else {
        let _turn = sender.acquire(0.25).await;
        return history.relay(api, address, query).await;
    };
    let top = if query.before.is_none() { api.current_height(headers).await? } else { 0 };
    if query.before.is_none() && query.after.is_some_and(|it| it.height > top) {
        return Err(Refusal::not_yet(format!("the node is at height {top}")));
    }
    let (genesis, positions) = (&api.0.genesis, query.positions(top));
    let (chain_id, (low, high)) = (*genesis.chain_id(), positions.clone().into_inner());
    if positions.is_empty() {
        let (payments, searched, next, receipts, proof) = Default::default();
        return Ok(AccountPayments { chain_id, payments, searched, next, receipts, proof });
    }
    // The newest blocks are indexed first, so only one of those is worth waiting for.
    if (high >> 16).abs_diff(tip_height(&api.node()?.chain)) <= NEIGHBOURS {
        index.reach(high >> 16, ANSWER_DEADLINE).await;
    }
    let (_turn, is_descending) = (sender.acquire(0.25).await, query.is_descending());
    let receipts = query.proof.then_some(chain_id);
    let wanted = Wanted { address, positions, is_descending, limit: query.limit(), receipts };
    let Rows { rows, receipts, searched } = index.find(wanted).await.map_err(|absent| {
        let (Refusal(error), first) = (absent.into(), if is_descending { high } else { low });
        Refusal::new(error.code, format!("the index lacks block {}: {error}", first >> 16))
    })?;
    let describe = |Row { height, place, timestamp, transfer, made_account }| {
        let transfer =
            FinalTransfer::new(&transfer, place, genesis.fees().shown(&transfer, made_account));
        AccountPayment { height, timestamp, transfer }
    };
    let (first, last) = searched.into_inner();
    let whole = first.div_ceil(1 << 16)..=((last + 1) >> 16) - 1;
    let mut keys = Vec::from_iter(receipts.iter().map(Receipt::key).chain([address.key()]));
    keys.dedup();
    let proof = match receipts.iter().map(|it| it.height).max() {
        Some(newest) => Some(api.prove(sender, keys, newest).await?),
        None => None,
    };
    Ok(AccountPayments {
        chain_id,
        receipts,
        proof,
        payments: rows.into_iter().map(describe).collect(),
        searched: Vec::from_iter((!whole.is_empty()).then(|| whole.into())),
        next: ((first, last) != (low, high))
            .then(|| Cursor::at(if is_descending { first } else { last })),
    })
}

fn tip_height(chain: &Chain) -> u64 {
    chain.tip().borrow().as_ref().map_or(0, |tip| tip.height())
}

impl Api {
    /// Reads a whole final block in its turn, and looks at it off the async threads.
    pub(super) async fn with_block<T: Send + 'static>(
        &self,
        sender: &Sender,
        height: u64,
        look: impl FnOnce(&Block) -> T + Send + 'static,
    ) -> Reply<T> {
        let (node, _turn) = (self.node()?, sender.acquire(1.0 / READERS as f64).await);
        let is_elsewhere = node.chain.is_elsewhere(height);
        let readers = if is_elsewhere { &self.0.blocks.fetchers } else { &node.history.readers };
        let reader = readers.clone().acquire_owned().await;
        let block = node.chain.block_in_history(height).await?;
        Ok(blocking(move || (look(&block), reader).0).await)
    }

    /// The tip's, if this client may be told that nothing newer is final.
    async fn current_height(&self, headers: &HeaderMap) -> Reply<u64> {
        let (least, chain) =
            (self.least_current_height(reading(headers)).await?, &self.node()?.chain);
        // In this order, or a node that catches up meanwhile would vouch for an old tip.
        let is_current = chain.is_current();
        let top = Some(tip_height(chain)).filter(|it| is_current && *it >= least);
        top.ok_or_else(|| Refusal::not_yet("the node is not in touch with the chain"))
    }
}

/// The first block of a time or later. It is a hint, since timestamps are the leaders' word.
///
/// A block's time is the median of 11 timestamps, with its own in the middle. So an answer among the newest five
/// blocks may yet change, and no other does.
#[utoipa::path(get, path = "/v1/heights", params(HeightQuery), responses(
    (status = 200, description = "The height", body = HeightAnswer),
    (status = 400, description = "Not a time", body = ApiError),
    (status = 503, description = "The node lacks those headers as yet, or is out of touch", body = ApiError),
))]
pub(super) async fn height_at(
    State(api): State<Api>,
    sender: Sender,
    Query(HeightQuery { at, stale }): Query<HeightQuery>,
    headers: HeaderMap,
) -> Reply<Json<HeightAnswer>> {
    let (current, chain) = (api.current_height(&headers).await, &api.node()?.chain);
    let (top, _turn) = (tip_height(chain), sender.acquire(0.25).await);
    // The answer is above `early` and at most `late`. The steps double from the tip, as old headers come last.
    // The first has all its neighbours, so that the newest blocks can move the answer only among themselves.
    let (mut early, mut late, mut step) = (0, top + 1, NEIGHBOURS + 1);
    while late - early > 1 {
        let height = late - step.min((late - early) / 2);
        let reach = NEIGHBOURS.min(height - 1).min(top - height);
        let around = chain.own_headers(height - reach..=height + reach).await?;
        let mut times = Vec::from_iter(around.iter().map(|it| it.timestamp));
        times.sort_unstable();
        *(if times[reach as usize] >= at { &mut late } else { &mut early }) = height;
        step = step.saturating_mul(2);
    }
    // That is one of the places where the chain crosses the time, and another tip would lead to another.
    let mut search = TimeSearch::new(at, late, top);
    while let Some(wanted) = search.wanted() {
        let page = chain.own_headers(Headers::page(*wanted.end(), *wanted.start())).await?;
        page.iter().for_each(|it| search.take(it.timestamp));
    }
    let late = search.first().unwrap_or(late);
    if late > top && !stale {
        current?;
    }
    Ok(Json(HeightAnswer { height: late, exists: late <= top }))
}
