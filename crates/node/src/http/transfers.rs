//! Taking transfers, and telling what became of them.

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{HeaderMap, StatusCode},
};
use kestrel_client::{
    ApiError, DropReason, ErrorCode, MAX_BATCH, RejectCode, Rejected, Submitted, TransferFate,
    schema::{self, Hex32},
};
use kestrel_ledger::{Transfer, TransferId, Wire};
use kestrel_mempool::{Dropped, Fate, Full, Rejection};

use super::{
    Api,
    reply::{BINARY, Path, Refusal, Reply, has_type, read_body, read_json},
};

/// Takes one transfer as JSON, or up to 4,096 back to back in binary.
///
/// Accepted is not saved: only a final block is. Sending again is harmless.
#[utoipa::path(post, path = "/v1/transfers",
    request_body(content((schema::Transfer = "application/json"), ("application/octet-stream"))),
    responses(
        (status = 202, description = "All are taken on but those listed", body = Submitted),
        (status = 400, description = "Malformed, or JSON with a bad signature", body = ApiError),
        (status = 408, description = "The body came too slowly", body = ApiError),
        (status = 413, description = "The body is too long", body = ApiError),
        (status = 415, description = "Neither of the two content types", body = ApiError),
        (status = 429, description = "No room for the batch; none is taken", body = ApiError),
        (status = 503, description = "Too many bodies are being read", body = ApiError),
    ),
)]
pub(super) async fn submit(
    State(api): State<Api>,
    headers: HeaderMap,
    body: Body,
) -> Reply<(StatusCode, Json<Submitted>)> {
    let is_batch = has_type(&headers, BINARY);
    let (transfers, _charge) = if is_batch {
        let (bytes, charge) = read_body(&api, body, MAX_BATCH * Transfer::SIZE).await?;
        let transfers = bytes.chunks(Transfer::SIZE).map(Transfer::from_bytes);
        let ragged = |_| Refusal::malformed("a batch is a whole number of 144-byte transfers");
        (transfers.collect::<Result<_, _>>().map_err(ragged)?, charge)
    } else {
        let (transfer, charge) = read_json(&api, &headers, body).await?;
        (vec![transfer], charge)
    };
    let sent = transfers.len();
    let rejected = api.0.mempool.submit(transfers).await?;
    if !is_batch && matches!(rejected[..], [(_, Rejection::BadSignature)]) {
        return Err(Refusal::new(ErrorCode::BadSignature, "the signature does not hold"));
    }
    let rejected: Vec<_> = rejected.into_iter().map(describe_rejection).collect();
    Ok((StatusCode::ACCEPTED, Json(Submitted { accepted: sent - rejected.len(), rejected })))
}

/// What this node knows of a recent transfer.
///
/// It knows those that it holds, those that it gave up, and all in the latest final blocks.
#[utoipa::path(get, path = "/v1/transfers/{id}", params(("id" = Hex32, Path)), responses(
    (status = 200, description = "Its fate", body = TransferFate),
    (status = 400, description = "Not an id", body = ApiError),
    (status = 404, description = "Unknown here, or too long ago", body = ApiError),
))]
pub(super) async fn fate(
    State(api): State<Api>,
    Path(id): Path<TransferId>,
) -> Reply<Json<TransferFate>> {
    let unknown =
        || Refusal::new(ErrorCode::NotFound, "this node knows of no such recent transfer");
    Ok(Json(match api.0.mempool.fate(&id).ok_or_else(unknown)? {
        Fate::Pending => TransferFate::Pending,
        Fate::Parked => TransferFate::Parked,
        Fate::Final { height } => TransferFate::Final { height },
        Fate::Dropped(why) => TransferFate::Dropped {
            reason: match why {
                Dropped::Conflict => DropReason::Conflict,
                Dropped::StaleNonce => DropReason::StaleNonce,
                Dropped::Expired => DropReason::Expired,
                Dropped::Evicted => DropReason::Evicted,
            },
        },
    }))
}

fn describe_rejection((index, why): (usize, Rejection)) -> Rejected {
    let code = match why {
        Rejection::BadSignature => RejectCode::BadSignature,
        Rejection::ZeroAmount => RejectCode::ZeroAmount,
        Rejection::StaleNonce => RejectCode::StaleNonce,
    };
    Rejected { index, code }
}

impl From<Full> for Refusal {
    fn from(full: Full) -> Self {
        match full {
            Full::Pool => Self::new(ErrorCode::MempoolFull, full),
            Full::Sender(_) => Self::new(ErrorCode::SenderFull, full),
        }
    }
}
