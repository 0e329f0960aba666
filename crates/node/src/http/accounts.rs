//! Answers about accounts.
//!
//! The answer is read here from the very fragment whose hash it names as the state root, so the
//! two cannot disagree, and an account behind a stub can only be refused.

use std::time::{Duration, Instant};

use axum::{
    Json,
    extract::{self, State},
    http::{HeaderValue, Method, Request, header},
    response::{IntoResponse, Response},
};
use kestrel_client::{AccountAnswer, AccountProof, AccountQuery, ApiError, ErrorCode, schema};
use kestrel_ledger::{Account, Address};
use kestrel_trie::{Lookup, Position};
use tokio::time::timeout;

use super::{
    Api,
    reply::{Path, Query, Refusal, Reply},
    sender::{A_QUERY, Sender},
};

/// The backend has its own, shorter deadline. This one frees the connection if that fails.
const TIMEOUT: Duration = Duration::from_secs(5);

const ROUTE: &str = "/v1/accounts/{address}";

/// What it asks, if this is the commonest request of all: a query in its usual form.
pub(super) fn plain_query<B>(request: &Request<B>) -> Option<(Address, AccountQuery)> {
    let uri = Some(request.uri()).filter(|_| request.method() == Method::GET)?;
    let address = uri.path().strip_prefix("/v1/accounts/")?.parse().ok()?;
    Some((address, extract::Query::try_from_uri(uri).ok()?.0))
}

/// Answers a [`plain_query`] as the router would, without the CPU that its layers take.
pub(super) async fn answer_plain(
    api: Api,
    sender: &Sender,
    address: Address,
    options: AccountQuery,
) -> Response {
    let (began, options) = (Instant::now(), Query(options));
    let mut response =
        account(State(api.clone()), sender.clone(), Path(address), options).await.into_response();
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
    Query(query): Query<AccountQuery>,
) -> Reply<Json<AccountAnswer>> {
    let node = api.node()?;
    sender.charge(A_QUERY);
    let not_held = || Refusal::not_yet("the account has not arrived yet");
    let found = timeout(TIMEOUT, node.backend.account(address, query)).await;
    let (height, state) = found.map_err(|_| not_held())??;
    if query.min_height.is_some_and(|least| height < least) {
        return Err(Refusal::not_yet(format!("the node is at height {height}")));
    }
    let key = address.key();
    let account = match state.get(&key) {
        Lookup::Present(value) => Some(Account::from_value(&value)),
        Lookup::Absent => None,
        Lookup::Missing => return Err(not_held()),
    };
    let account = account.transpose().map_err(|error| Refusal::new(ErrorCode::Internal, error))?;
    let mut answer = AccountAnswer::new(height, state.id().hash, account);
    if query.proof {
        let path = state.prove(Position::ROOT, &[key]).ok_or_else(not_held)?;
        let finality = match height {
            0 => None,
            _ => Some(node.chain.proof(height).await.map_err(Refusal::not_yet)?),
        };
        answer.proof = Some(AccountProof::new(&path, finality));
    }
    Ok(Json(answer))
}
