//! The validator set: what it is, how it came to be, changes to it, and its word on the newest block.

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{HeaderMap, StatusCode},
};
use kestrel_chain::Chain;
use kestrel_client::{ApiError, ChangeAccepted, ErrorCode, Handovers, Validators, schema};
use kestrel_ledger::{Change, Digest, Genesis, Poll};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    Api,
    pauses::reading,
    reply::{BadBody, Query, Refusal, Reply},
    sender::Sender,
    uploads::{Kind, MAX_JSON_BYTES},
};

/// A handover is about a kilobyte, and at most 60.
const HANDOVERS_A_PAGE: usize = 64;

/// The chain's genesis file. Check it against a chain id that you trust.
#[utoipa::path(get, path = "/v1/genesis", responses(
    (status = 200, description = "As in genesis.json", body = Object),
))]
pub(super) async fn genesis(State(api): State<Api>) -> Json<Genesis> {
    Json(api.0.genesis.clone())
}

/// The current validator set, the next, and the changes that wait.
#[utoipa::path(get, path = "/v1/validators", responses(
    (status = 200, description = "As of the newest final block", body = Validators),
    (status = 503, description = "The node is out of touch", body = ApiError),
))]
pub(super) async fn validators(
    State(api): State<Api>,
    headers: HeaderMap,
) -> Reply<Json<Validators>> {
    let (genesis, least) = (&api.0.genesis, api.least_current_height(reading(&headers)).await?);
    let (head, current) = match current_chain(&api)?.tip().borrow().clone() {
        Some(tip) => (tip.block, tip.next_set),
        None => (genesis.block().clone(), genesis.validators().clone()),
    };
    let (height, epoch) = (head.height(), genesis.epochs().of(head.height() + 1));
    if height < least {
        return Err(Refusal::not_yet(format!("the node is at height {height}")));
    }
    let next = current.upcoming(head.header(), genesis.epochs());
    let next = next.map_err(|error| Refusal::new(ErrorCode::Internal, error))?;
    let mut pending = api.0.mempool.own_changes();
    pending.retain(|change| change.serial >= next.serial());
    let next_serial = next.serial() + pending.len() as u64;
    Ok(Json(Validators { height, epoch, current, next, pending, next_serial }))
}

/// A change, or its file. That also has a `notice`, which is of no use once the change is sent.
#[derive(Deserialize)]
#[serde(try_from = "serde_json::Value")]
struct Submitted(Change);

impl TryFrom<serde_json::Value> for Submitted {
    type Error = serde_json::Error;

    fn try_from(mut json: serde_json::Value) -> Result<Self, Self::Error> {
        json.as_object_mut().map(|fields| fields.remove("notice"));
        serde_json::from_value(json).map(Self)
    }
}

/// Takes a change of the validator set that enough governors have approved.
#[utoipa::path(post, path = "/v1/validators/changes", request_body = schema::Change, responses(
    (status = 202, description = "It is on its way to a block", body = ChangeAccepted),
    (status = 400, description = "Malformed, unauthorized, replayed or impossible", body = ApiError),
    BadBody,
    (status = 503, description = "Its number is not due, or the node is out of touch", body = ApiError),
))]
pub(super) async fn change(
    State(api): State<Api>,
    sender: Sender,
    headers: HeaderMap,
    body: Body,
) -> Reply<(StatusCode, Json<ChangeAccepted>)> {
    let (Submitted(change), mut upload) = api
        .0
        .bodies
        .read_json::<Submitted>(Kind::Submission, &sender, &headers, body, MAX_JSON_BYTES)
        .await?;
    upload.turn_to_submit().await?;
    current_chain(&api)?;
    let serial = change.serial;
    match api.0.mempool.submit_change(change).await {
        Ok(()) => Ok((StatusCode::ACCEPTED, Json(ChangeAccepted { serial }))),
        Err(error) if error.is_retryable() => Err(Refusal::not_yet(error)),
        Err(error) => Err(Refusal::new(ErrorCode::InvalidChange, error)),
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Since {
    /// The first epoch of the newest set that the asker knows. By default 0.
    #[serde(default)]
    #[param(value_type = Option<schema::Number>)]
    from_epoch: u64,
}

/// The proofs that lead from one validator set to the next.
#[utoipa::path(get, path = "/v1/handovers", params(Since), responses(
    (status = 200, description = "The first of them", body = Handovers),
    (status = 400, description = "A bad query string", body = ApiError),
    (status = 503, description = "The node is starting, or has yet to fetch them", body = ApiError),
))]
pub(super) async fn handovers(
    State(api): State<Api>,
    Query(since): Query<Since>,
) -> Reply<Json<Handovers>> {
    let chain = &api.node()?.chain;
    if chain.lacks_handovers_from(since.from_epoch) {
        return Err(Refusal::not_yet("the node lacks the handovers from before its checkpoint"));
    }
    let handovers = chain.handovers(since.from_epoch, HANDOVERS_A_PAGE);
    Ok(Json(Handovers { handovers }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Drawn {
    /// Random bytes that the asker has just drawn.
    #[param(value_type = schema::Hex32)]
    nonce: Digest,
}

/// A quorum's signed word, given after this request, that nothing is final above some height.
#[utoipa::path(get, path = "/v1/poll", params(Drawn), responses(
    (status = 200, description = "The validators' attestations", body = schema::Poll),
    (status = 400, description = "A bad query string", body = ApiError),
    (status = 503, description = "The node is out of touch, or too many are asking", body = ApiError),
))]
pub(super) async fn poll(
    State(api): State<Api>,
    sender: Sender,
    Query(drawn): Query<Drawn>,
) -> Reply<Json<Poll>> {
    let poll = current_chain(&api)?.poll_for(sender.address, drawn.nonce).await;
    poll.map(Json).ok_or_else(|| Refusal::not_yet("no quorum has answered the poll"))
}

fn current_chain(api: &Api) -> Reply<&Chain> {
    let chain = &api.node()?.chain;
    let refusal = || Refusal::not_yet("the node is not in touch with the chain");
    chain.is_current().then_some(chain).ok_or_else(refusal)
}
