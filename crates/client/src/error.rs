//! Why a call to a node brought no answer.

use kestrel_ledger::Rejection;

use crate::{ApiError, ErrorCode, RejectCode, VerifyError};

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The node refused.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// The node cannot be reached, or did not answer in time.
    #[error("no answer from the node")]
    Transport(#[from] reqwest::Error),
    /// What came back is not what the API promises.
    #[error("the node's reply cannot be read: {0}")]
    Malformed(String),
    /// The answer's proof does not hold.
    #[error("the node's answer does not verify: {0}")]
    Verify(#[from] VerifyError),
    /// A payment would not apply to the sender's account, so none was signed.
    #[error(transparent)]
    Unpayable(#[from] Rejection),
    /// The node says that a payment can never apply.
    #[error("the node rejected the transfer ({0:?})")]
    Rejected(RejectCode),
    /// Proven: another transfer has the payment's nonce, so this payment will never be paid.
    #[error("another transfer with this key took its nonce, in block {height}")]
    Conflict {
        /// The block that holds the other transfer.
        height: u64,
        /// Whether that has the same receiver and amount, and so the same id. A node then calls
        /// the id final, but the money has moved only once, for the other payment.
        has_same_id: bool,
    },
    /// The node's address is not one.
    #[error("`{0}` is not an address such as http://127.0.0.1:9000")]
    BadUrl(String),
}

impl Error {
    /// Whether the same call may succeed later.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Transport(_) | Self::Api(ApiError { retryable: true, .. }))
    }

    /// The code, if the node refused.
    pub fn code(&self) -> Option<ErrorCode> {
        if let Self::Api(error) = self { Some(error.code) } else { None }
    }

    pub(crate) fn malformed(why: impl ToString) -> Self {
        Self::Malformed(why.to_string())
    }
}
