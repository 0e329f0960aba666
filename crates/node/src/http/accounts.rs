//! Answers about accounts.
//!
//! The answer is read here from the very fragment whose hash it names as the state root, so the
//! two cannot disagree, and an account behind a stub can only be refused.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Json,
    body::Body,
    extract::{self, State},
    http::{HeaderMap, HeaderValue, Method, Request, header},
    response::{IntoResponse, Response},
};
use kestrel_client::{
    AccountAnswer, AccountProof, AccountQuery, AccountsAnswer, AccountsQuery, ApiError,
    ClockReading, ErrorCode, Holding, MAX_ADDRESSES, schema,
};
use kestrel_ledger::{Account, Address, FinalProof};
use kestrel_trie::{Fragment, Key, Lookup, Position};
use kestrel_work::blocking;
use tokio::time::timeout;

use super::{
    Api, Wanted,
    pauses::reading,
    reply::{BadBody, JSON, Path, Query, Refusal, Reply},
    sender::{A_QUERY, Sender},
    uploads::Kind,
};

/// The proofs of so many addresses take about 100 MB among billions of accounts.
pub(super) const ADDRESSES_AT_ONCE: usize = 4 * MAX_ADDRESSES;
/// An address in JSON, with room for a line of its own.
pub(super) const ADDRESS_BYTES: usize = 100;

/// The backend has its own, shorter deadline. This one frees the connection if that fails.
const TIMEOUT: Duration = Duration::from_secs(5);

const ROUTE: &str = "/v1/accounts/{address}";

/// The commonest request of all: a query in its usual form.
pub(super) struct PlainQuery {
    address: Address,
    options: AccountQuery,
    reading: Option<ClockReading>,
}

/// What it asks, if it is such a query.
pub(super) fn plain_query<B>(request: &Request<B>) -> Option<PlainQuery> {
    let uri = Some(request.uri()).filter(|_| request.method() == Method::GET)?;
    let address = uri.path().strip_prefix("/v1/accounts/")?.parse().ok()?;
    let options = extract::Query::try_from_uri(uri).ok()?.0;
    Some(PlainQuery { address, options, reading: reading(request.headers()) })
}

/// Answers a [`plain_query`] as the router would, without the CPU that its layers take.
pub(super) async fn answer_plain(api: Api, sender: &Sender, query: PlainQuery) -> Response {
    let began = Instant::now();
    let mut response = answer_one(&api, sender, query).await.into_response();
    for name in [header::ACCESS_CONTROL_ALLOW_ORIGIN, header::ACCESS_CONTROL_EXPOSE_HEADERS] {
        response.headers_mut().insert(name, HeaderValue::from_static("*"));
    }
    api.0.metrics.note_request(ROUTE.into(), response.status(), began);
    response
}

/// An account, or its proven absence, at a final height.
#[utoipa::path(get, path = ROUTE,
    params(("address" = schema::Address, Path), AccountQuery),
    responses(
        (status = 200, description = "Right for the height that it names", body = AccountAnswer),
        (status = 400, description = "Not an address, or a bad query string", body = ApiError),
        (status = 503, description = "No right answer can be given now", body = ApiError),
    ),
)]
pub(super) async fn account(
    State(api): State<Api>,
    sender: Sender,
    Path(address): Path<Address>,
    Query(options): Query<AccountQuery>,
    headers: HeaderMap,
) -> Reply<Json<AccountAnswer>> {
    answer_one(&api, &sender, PlainQuery { address, options, reading: reading(&headers) }).await
}

async fn answer_one(api: &Api, sender: &Sender, query: PlainQuery) -> Reply<Json<AccountAnswer>> {
    let PlainQuery { address, options, reading } = query;
    let least = options.min_height.unwrap_or(0);
    let wanted = match options.stale {
        true => Wanted::Held(least),
        false => Wanted::Current(least.max(api.least_current_height(reading).await?)),
    };
    let keys = [address.key()];
    let AccountsAnswer { height, state_root, accounts, proof } =
        find(api, sender, &keys, wanted, options.proof).await?.answer(&keys)?;
    if height < least {
        return Err(Refusal::not_yet(format!("the node is at height {height}")));
    }
    let Holding { exists, balance, nonce } = accounts[0];
    Ok(Json(AccountAnswer { height, state_root, exists, balance, nonce, proof }))
}

/// Up to 10,000 accounts at one final height: the newest, or one whose state the node still keeps.
#[utoipa::path(post, path = "/v1/accounts", request_body = AccountsQuery, responses(
    (status = 200, description = "Right for the height that it names", body = AccountsAnswer),
    (status = 400, description = "Malformed", body = ApiError),
    BadBody,
    (status = 410, description = "The state at that height is not kept", body = ApiError),
    (status = 503, description = "No right answer can be given now", body = ApiError),
))]
pub(super) async fn accounts(
    State(api): State<Api>,
    sender: Sender,
    headers: HeaderMap,
    body: Body,
) -> Reply<Response> {
    let (AccountsQuery { addresses, height, proof }, mut upload) = api
        .0
        .bodies
        .read_json(Kind::Query, &sender, &headers, body, MAX_ADDRESSES * ADDRESS_BYTES)
        .await?;
    if addresses.len() > MAX_ADDRESSES {
        let why = format!("ask for at most {MAX_ADDRESSES} at a time, and name the same `height`");
        return Err(Refusal::new(ErrorCode::TooLarge, why));
    }
    let wanted = match height {
        Some(height) => Wanted::Exactly(height),
        None => {
            Wanted::Current(upload.wait_for(api.least_current_height(reading(&headers))).await??)
        }
    };
    // To wait for a height costs the client nothing, so it must hold no turn meanwhile.
    upload.wait_for(find(&api, &sender, &[], wanted, false)).await??;
    upload.turn_to_query().await?;
    let _room = api.0.addresses.acquire_many(addresses.len() as u32).await;
    let keys: Vec<_> = addresses.iter().map(Address::key).collect();
    let found = find(&api, &sender, &keys, wanted, proof).await?;
    let write = move || {
        let mut json = serde_json::to_vec(&found.answer(&keys)?).expect("plain data");
        json.shrink_to_fit();
        Reply::Ok(json)
    };
    let reply = api.0.blocks.reply(&sender, blocking(write).await?)?;
    Ok(([(header::CONTENT_TYPE, JSON)], reply).into_response())
}

/// What an answer is read from.
pub(super) struct Found {
    height: u64,
    state: Arc<Fragment>,
    with_proof: bool,
    /// If a proof is wanted, and the height is not that of genesis.
    finality: Option<FinalProof>,
}

pub(super) async fn find(
    api: &Api,
    sender: &Sender,
    keys: &[Key],
    wanted: Wanted,
    with_proof: bool,
) -> Reply<Found> {
    let node = api.node()?;
    sender.charge(A_QUERY * keys.len() as u32);
    let found = timeout(TIMEOUT, node.backend.accounts(keys, wanted, sender.address)).await;
    let (height, state) = found.map_err(|_| not_held())??;
    let finality = match with_proof && height > 0 {
        true => Some(node.chain.proof(height).await.map_err(|absent| match wanted {
            Wanted::Exactly(_) => absent.into(),
            _ => Refusal::not_yet(absent),
        })?),
        false => None,
    };
    Ok(Found { height, state, with_proof, finality })
}

impl Found {
    /// The way to these keys, whatever their values are.
    pub fn proof(self, keys: &[Key]) -> Reply<AccountProof> {
        let path = self.state.prove(Position::ROOT, keys).ok_or_else(not_held)?;
        Ok(AccountProof::new(&path, self.finality))
    }

    pub fn answer(self, keys: &[Key]) -> Reply<AccountsAnswer> {
        let (height, state) = (self.height, &self.state);
        let read = |key| match state.get(key) {
            Lookup::Present(value) => Account::from_value(&value)
                .map(|account| Some(account).into())
                .map_err(|error| Refusal::new(ErrorCode::Internal, error)),
            Lookup::Absent => Ok(None.into()),
            Lookup::Missing => Err(not_held()),
        };
        let accounts = keys.iter().map(read).collect::<Reply<_>>()?;
        let state_root = state.id().hash;
        let proof = self.with_proof.then(|| self.proof(keys)).transpose()?;
        Ok(AccountsAnswer { height, state_root, accounts, proof })
    }
}

fn not_held() -> Refusal {
    Refusal::not_yet("the account has not arrived yet")
}
