//! Why a call brought no answer, and whose fault that is.

use kestrel_ledger::{Address, ChainId, FormError, Rejection};
use serde::{Deserialize, Serialize};

use crate::{ApiError, ErrorCode, RejectCode, VerifyError, params::MAX_MESSAGE_CHARS};

/// Why a call failed. [`Error::kind`] sorts these by what to do about them.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The node refused.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// The node cannot be reached, did not answer in time, or has no valid certificate.
    #[error("no answer from the node")]
    Transport(#[from] reqwest::Error),
    /// The node says that a payment is late, or that its nonce is used, perhaps by that very payment.
    #[error("the node rejected the transfer ({0:?})")]
    Rejected(RejectCode),
    /// The node's answer is true, but older than another node's. Only [`crate::Nodes::on_fault`] sees this.
    #[error("the node's answer is of a block whose time is {seconds} s from this machine's clock")]
    Old {
        /// How far the block's timestamp is from the clock, either way.
        seconds: u64,
    },
    /// The node's turn ended while it was giving handovers or headers. A call goes on from there, so
    /// none returns this.
    #[error("the node has not given all handovers or headers yet")]
    Unfinished,
    /// No node has shown a poll of the validators, so a certified block may be of a chain that has ended.
    #[error(
        "no quorum of validators answers ({0}): the chain has halted, or a new genesis file \
         continues it, and then its last blocks may be void (--stale reads them even so)"
    )]
    Unpolled(Box<Error>),
    /// The node says that it belongs to another chain than the client's genesis.
    #[error("the node is on another chain ({0}): check its URL and the genesis file")]
    OtherChain(ChainId),

    /// What came back is not what the API promises.
    #[error("the node's reply cannot be read: {}", printable(.0))]
    Malformed(String),
    /// The answer's proof does not hold.
    #[error("the node's answer does not verify: {0}")]
    Verify(#[from] VerifyError),
    /// Validators' keys have certified two histories.
    #[error("two different blocks are certified at height {height}, so trust neither")]
    Fork {
        /// Where they differ.
        height: u64,
    },

    /// Proven: another transfer has the payment's nonce, so this payment will never be paid.
    #[error("another transfer with this key took its nonce, in block {height}")]
    Conflict {
        /// The block that holds the other transfer.
        height: u64,
        /// Whether that has the same receiver and amount, and so the same id. A node then calls
        /// the id final, but the money has moved only once, for the other payment.
        has_same_id: bool,
    },

    /// Proven: the payment will never be paid, and is not signed anew.
    #[error("{why}, at height {height}")]
    Never {
        /// What has ended it.
        why: Ending,
        /// The block that shows it.
        height: u64,
    },

    /// A [signer](crate::Signer) has failed or refused.
    #[error("cannot sign: {0}")]
    Signer(std::io::Error),
    /// A payment would not apply to the sender's account, so none was signed.
    #[error("{reason}, and the payment takes {cost} with its fees")]
    Unpayable {
        /// What is wrong.
        reason: Rejection,
        /// The amount and the fees.
        cost: u64,
    },
    /// The payment is not one that [`crate::VerifyingClient::prepare`] made for this chain.
    #[error("the payment is invalid: {0}")]
    InvalidPayment(InvalidPayment),
    /// A watch would not go on from the caller's last block, and so could skip payments.
    #[error(transparent)]
    BadResume(#[from] BadResume),
    /// A saved run of payments cannot go on.
    #[error(transparent)]
    Run(#[from] RunError),
    /// The client was started from a checkpoint, and cannot verify what came before that.
    #[error(
        "block {0} is older than the checkpoint: start from an older one or from genesis, \
         and if that has expired, accept it (--accept-expired)"
    )]
    BeforeCheckpoint(u64),
    /// The genesis or the checkpoint is older than the chain's trusting period.
    #[error("{0}, or accept this one with `VerifyingClient::accept_expired`")]
    Expired(#[from] kestrel_ledger::Expired),
    /// The node's address is not one.
    #[error("`{0}` is not an address such as http://127.0.0.1:9000 or https://node.example.org")]
    BadUrl(String),
    /// The certificates to trust for HTTPS cannot be loaded.
    #[error("cannot load the certificate authorities for HTTPS: {0}")]
    Authorities(String),
    /// The list of nodes is empty.
    #[error("there is no node to ask")]
    NoNodes,
}

/// What ends a payment for good, beside an ordinary rival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Ending {
    #[error("its deadline has passed")]
    Lapsed,
    #[error("a cancel took its nonce")]
    Cancelled,
    #[error("the chain for which it was signed has ended without it")]
    LeftBehind,
}

/// What is wrong with a payment that the caller made or changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum InvalidPayment {
    #[error("it moves nothing, or is not signed for this chain")]
    Transfer,
    #[error("payments that are sent together must have one sender, and rising nonces")]
    Order,
    #[error("its nonce was used at or before the height `unused_at`")]
    UnusedAt,
    #[error("anyone can spend from its recipient, without a key")]
    AnyonesAddress,
    #[error(transparent)]
    Form(FormError),
    #[error("{0} is none of its signers, or that signature is for something else")]
    Signature(Address),
    #[error(
        "references, deadlines, splits, shared accounts and cancels need protocol 3, which this chain has yet to switch to"
    )]
    BeforeBundles,
    #[error("its time was up before it could be signed")]
    TooLate,
    #[error(
        "a cancel reaches 16 nonces from the sender's next, which is {0}, and the payment has none of those"
    )]
    Uncancellable(u64),
}

/// Why a watch does not begin. `docs/exchange.md` says how to go on after a refounding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum BadResume {
    #[error(
        "this chain continues another that had the same heights: name the hash of the last block \
         that you have dealt with (--after), or the chain that the height is of (--chain)"
    )]
    Unnamed,
    #[error("the height is of the chain {0}, and the genesis file is of another")]
    OtherChain(ChainId),
    #[error("this chain has no block {0} with that hash, which may be of a chain that has ended")]
    OtherBlock(u64),
    #[error("block {0} is the last of the chain that this one continues: go on from height 1")]
    AtTheEnd(u64),
}

/// Why a saved run cannot go on.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum RunError {
    #[error("{0}")]
    Record(std::io::Error),
    #[error("it is signed by another key, or for another chain")]
    Foreign,
    #[error("its nonce is {nonce}, and the key has yet to use nonce {next}")]
    Gap { nonce: u64, next: u64 },
    #[error(
        "the nodes show a history without the validators under which it was signed: ask another node"
    )]
    OtherSet,
    #[error(
        "the nodes' chain contradicts block {0} as it was saved: check the genesis, and ask another node"
    )]
    Contradicted(u64),
    #[error(
        "only the blocks of the earlier chain {0} show what became of it: settle it at a node that keeps \
         them, with that chain's genesis and stale answers allowed, and then come back"
    )]
    Undecided(ChainId),
    #[error(
        "block {height} holds an equal payment with nonce {nonce}, which an earlier release may have made \
         from a copy of this one. Check what that paid for, and only if it was something else, pay under \
         a new name"
    )]
    MaybePaid { height: u64, nonce: u64 },
    #[error(
        "its nonce is used, but the nodes have dropped the blocks of that time or do not give them. Ask a \
         node that keeps the history"
    )]
    Dropped,
    #[error(
        "only this chain's blocks from the first on show with which nonce it goes on, and the nodes have \
         dropped them. Ask a node that keeps the history"
    )]
    FirstBlocksDropped,
    #[error(
        "its cancel is in a block that this chain has left out, so a copy of it can be paid here: \
         cancel it again"
    )]
    CancelUndone,
    #[error(
        "the earlier chain {0} has ended without it, and a cancel may have been lost with its last blocks: \
         if it is still owed, and was never cancelled, say so with --carry-over"
    )]
    NotCarried(ChainId),
    #[error(
        "this chain's first state does not show what became of it on the earlier chain {0}: its account may \
         have been declared lost, or its block abandoned. Look for it in the kept blocks of that chain, and only \
         if it is not there, pay under a new name"
    )]
    NoTrace(ChainId),
}

impl RunError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::Record(_)
            | Self::Foreign
            | Self::Undecided(_)
            | Self::CancelUndone
            | Self::NotCarried(_)
            | Self::NoTrace(_)
            | Self::MaybePaid { .. } => ErrorKind::Mistake,
            Self::Gap { .. } | Self::Dropped | Self::FirstBlocksDropped => ErrorKind::Unavailable,
            Self::OtherSet | Self::Contradicted(_) => ErrorKind::Lie,
        }
    }
}

/// Whose fault an [`Error`] is. No node can cause a `Mistake` or a `Conflict` by a falsehood.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The caller's. No other node would do better.
    Mistake,
    /// An answer was false or malformed. Stop using the node that gave it.
    Lie,
    /// No node could answer, or would. That is only their word, and proves nothing.
    Unavailable,
    /// Nobody's: the chain has proven that the payment will never be paid.
    Conflict,
}

impl Error {
    /// Whose fault it is.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Api(_)
            | Self::Transport(_)
            | Self::Rejected(_)
            | Self::Old { .. }
            | Self::Unfinished
            | Self::Unpolled(_)
            | Self::OtherChain(_) => ErrorKind::Unavailable,
            Self::Malformed(_) | Self::Verify(_) | Self::Fork { .. } => ErrorKind::Lie,
            Self::Run(error) => error.kind(),
            Self::Conflict { .. } | Self::Never { .. } => ErrorKind::Conflict,
            Self::Unpayable { .. }
            | Self::Signer(_)
            | Self::InvalidPayment(_)
            | Self::BadResume(_)
            | Self::BeforeCheckpoint(_)
            | Self::Expired(_)
            | Self::BadUrl(_)
            | Self::Authorities(_)
            | Self::NoNodes => ErrorKind::Mistake,
        }
    }

    /// Whether the same call may succeed later.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::Transport(_)
                | Self::Unfinished
                | Self::Unpolled(_)
                | Self::Api(ApiError { retryable: true, .. })
        )
    }

    /// The code, if the node refused.
    pub fn code(&self) -> Option<ErrorCode> {
        if let Self::Api(error) = self { Some(error.code) } else { None }
    }

    pub(crate) fn too_slow(_: tokio::time::error::Elapsed) -> Self {
        ApiError::new(ErrorCode::Timeout, "no answer from the node in time").into()
    }

    pub(crate) fn malformed(why: impl ToString) -> Self {
        Self::Malformed(why.to_string())
    }
}

/// A node's words as one short line of plain characters, which cannot pass for the client's own.
pub(crate) fn printable(words: &str) -> String {
    let spaced = words.split_whitespace().flat_map(|word| [" ", word]).skip(1).flat_map(str::chars);
    let plain = spaced.map(|it| if matches!(it, ' '..='~') { it } else { '?' });
    plain.take(MAX_MESSAGE_CHARS).collect()
}
