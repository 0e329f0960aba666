//! Reading requests and refusing them, so that every error has the API's one shape.

use std::net::IpAddr;

use axum::{
    Json,
    body::{Body, HttpBody},
    extract::{self, FromRequestParts},
    http::{HeaderMap, HeaderValue, StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};
use http_body_util::BodyExt;
use kestrel_client::{ApiError, ErrorCode, MAX_BATCH};
use kestrel_ledger::Transfer;
use kestrel_limit::{ConcurrencyLimiter, InFlight, Permit, Ties};
use serde::de::DeserializeOwned;
use tokio::{sync::oneshot, time::sleep};

use super::{Api, sender::Sender};

pub(super) const JSON: &str = "application/json";
pub(super) const BINARY: &str = "application/octet-stream";

pub(super) const MAX_JSON_BYTES: usize = 16 << 10;
pub(super) const MAX_BATCH_BYTES: usize = MAX_BATCH * Transfer::SIZE;

pub(super) type Reply<T> = Result<T, Refusal>;

/// Marks a response that must not wait behind others. It must also close its connection, or the
/// client could go on to send any request past the queue.
#[derive(Clone)]
pub(super) struct Urgent;

/// An error on its way to a client.
pub(super) struct Refusal(pub ApiError);

impl Refusal {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self(ApiError::new(code, message))
    }

    pub fn malformed(why: impl ToString) -> Self {
        Self::new(ErrorCode::Malformed, why)
    }

    pub fn not_yet(why: impl ToString) -> Self {
        Self(ApiError::not_yet(why))
    }
}

impl From<ApiError> for Refusal {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.code.status()).expect("every code has a status");
        let mut response = (status, Json(&self.0)).into_response();
        if self.0.retryable {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(1));
        }
        // A balancer of connections then sends the next try to another node, which may have it.
        if self.0.code == ErrorCode::Gone {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}

macro_rules! extractor {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        pub(super) struct $name<T>(pub T);

        impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for $name<T> {
            type Rejection = Refusal;

            async fn from_request_parts(parts: &mut Parts, state: &S) -> Reply<Self> {
                match extract::$name::from_request_parts(parts, state).await {
                    Ok(extract::$name(value)) => Ok(Self(value)),
                    Err(rejection) => Err(Refusal::malformed(rejection.body_text())),
                }
            }
        }
    };
}

extractor!(
    /// The parameters in a request's path.
    Path
);
extractor!(
    /// A request's query string.
    Query
);

/// Whether the body is of this media type, whatever parameters follow it.
pub(super) fn has_type(headers: &HeaderMap, media_type: &str) -> bool {
    let given = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let essence = given.and_then(|text| text.split(';').next());
    essence.is_some_and(|essence| essence.trim().eq_ignore_ascii_case(media_type))
}

/// The bytes of request bodies, by the address that is sending them. A body that has been read
/// belongs to no address, since to evict it would free nothing.
pub(super) type Bodies = ConcurrencyLimiter<Option<IpAddr>, oneshot::Sender<()>>;

/// A body's place among those, and in what its sender may have in flight.
pub(super) type Charge = (Permit<Option<IpAddr>, oneshot::Sender<()>>, InFlight);

pub(super) fn bodies(bytes: usize) -> Bodies {
    Bodies::weighted(bytes, Ties::RefuseNewcomer, |address| usize::from(address.is_some()))
}

/// Reads a whole body of at most `limit` bytes, which count against the limit on bodies until the
/// charge is dropped. Only bytes that have arrived count, so a slow client holds little. One
/// address may have as many bytes in flight as a full batch has.
pub(super) async fn read_body(
    api: &Api,
    sender: &Sender,
    mut body: Body,
    limit: usize,
) -> Reply<(Vec<u8>, Charge)> {
    let length = body.size_hint().upper().unwrap_or(u64::MAX).min(limit as u64);
    let in_flight = sender.acquire(length as f64 / MAX_BATCH_BYTES as f64).await;
    let busy = || Refusal::new(ErrorCode::Busy, "too many requests are being read");
    let (guard, evicted) = oneshot::channel();
    let permit = api.0.bodies.acquire(Some(sender.address), 0, guard).ok_or_else(busy)?;
    let reading = async {
        let mut bytes = Vec::new();
        while let Some(frame) = body.frame().await {
            let Ok(data) = frame.map_err(Refusal::malformed)?.into_data() else { continue };
            if bytes.len() + data.len() > limit {
                let why = format!("the body is over {limit} bytes");
                return Err(Refusal::new(ErrorCode::TooLarge, why));
            }
            permit.grow(data.len(), limit).then_some(()).ok_or_else(busy)?;
            bytes.extend_from_slice(&data);
        }
        Ok(bytes)
    };
    let bytes = tokio::select! {
        biased;
        _ = evicted => return Err(busy()),
        bytes = reading => bytes?,
        () = sleep(api.0.limits.stall) => {
            return Err(Refusal::new(ErrorCode::Timeout, "the body came too slowly"));
        }
    };
    permit.reassign(None);
    Ok((bytes, (permit, in_flight)))
}

/// Reads a body that must be JSON.
pub(super) async fn read_json<T: DeserializeOwned>(
    api: &Api,
    sender: &Sender,
    headers: &HeaderMap,
    body: Body,
    limit: usize,
) -> Reply<(T, Charge)> {
    if !has_type(headers, JSON) {
        let why = format!("set Content-Type to {JSON}, or for a batch of transfers to {BINARY}");
        return Err(Refusal::new(ErrorCode::UnsupportedMediaType, why));
    }
    let (bytes, charge) = read_body(api, sender, body, limit).await?;
    // Serde would also take a struct's fields as an array.
    if !bytes.trim_ascii_start().starts_with(b"{") {
        return Err(Refusal::malformed("expected a JSON object"));
    }
    Ok((serde_json::from_slice(&bytes).map_err(Refusal::malformed)?, charge))
}
