//! Reading requests and refusing them, so that every error has the API's one shape.

use axum::{
    Json,
    extract::{self, FromRequestParts},
    http::{HeaderMap, HeaderValue, StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};
use kestrel_client::{ApiError, ErrorCode};
use serde::de::DeserializeOwned;

pub(super) const JSON: &str = "application/json";
pub(super) const BINARY: &str = "application/octet-stream";

pub(super) type Reply<T> = Result<T, Refusal>;

/// Marks a response that must not wait behind others. It must also close its connection, or the
/// client could go on to send any request past the queue.
#[derive(Clone)]
pub(super) struct Urgent;

/// For the API's description: what every route with a body may answer.
#[derive(utoipa::IntoResponses)]
#[expect(dead_code, reason = "no value is ever made")]
pub(super) enum BadBody {
    /// The body came too slowly
    #[response(status = 408)]
    Slow(ApiError),
    /// The body is too long, or lists too much
    #[response(status = 413)]
    Long(ApiError),
    /// The route takes another content type
    #[response(status = 415)]
    OtherType(ApiError),
}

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
        // A browser would keep a 410 for ever, and any cache may keep a 404.
        response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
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
