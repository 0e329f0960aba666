//! The one shape of every error, and its stable codes.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Heights;
use crate::error::printable;

/// Why a request was not served.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{}", printable(message))]
pub struct ApiError {
    /// Stable, for programs.
    pub code: ErrorCode,
    /// For people. It may change.
    pub message: String,
    /// Whether the same request may succeed later.
    pub retryable: bool,
    /// When a transfer or a coming header was looked for: the heights in which it is not, ascending.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub searched: Option<Vec<Heights>>,
}

impl ApiError {
    /// An error that is retryable if its code is.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), retryable: code.is_retryable(), searched: None }
    }

    /// The retryable refusal: the node cannot give a right answer now.
    pub fn not_yet(why: impl ToString) -> Self {
        Self::new(ErrorCode::NotYetAvailable, why)
    }
}

/// The kinds of error. Each has one HTTP status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// 400: the path, the query or the body cannot be read.
    Malformed,
    /// 400: the signature of a transfer sent as JSON does not hold.
    BadSignature,
    /// 400: the records are not whole bundles of a sound form.
    MalformedBundle,
    /// 400: a change of the validator set is unauthorized, replayed or impossible.
    InvalidChange,
    /// 404: no such route, or a transfer is in none of the blocks that the node indexes.
    NotFound,
    /// 405: the route does not take this method.
    MethodNotAllowed,
    /// 408: the body came too slowly.
    Timeout,
    /// 410: the node no longer keeps this block, or the state at this height.
    Gone,
    /// 413: the body is too long.
    TooLarge,
    /// 415: the body's content type is not one that the route takes.
    UnsupportedMediaType,
    /// 429: the mempool has no room for the batch.
    MempoolFull,
    /// 429: one sender of the batch has too many transfers waiting.
    SenderFull,
    /// 503: the node is serving as many such requests as it can.
    Busy,
    /// 503: the node cannot give a right answer now.
    NotYetAvailable,
    /// 500: the node failed. Also stands for a code that this client does not know.
    #[serde(other)]
    Internal,
}

impl ErrorCode {
    /// The HTTP status that goes with this code.
    pub fn status(self) -> u16 {
        match self {
            Self::Malformed | Self::BadSignature | Self::MalformedBundle | Self::InvalidChange => {
                400
            }
            Self::NotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::Timeout => 408,
            Self::Gone => 410,
            Self::TooLarge => 413,
            Self::UnsupportedMediaType => 415,
            Self::MempoolFull | Self::SenderFull => 429,
            Self::Internal => 500,
            Self::Busy | Self::NotYetAvailable => 503,
        }
    }

    fn is_retryable(self) -> bool {
        matches!(self.status(), 408 | 429 | 503)
    }
}
