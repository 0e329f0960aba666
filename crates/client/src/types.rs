//! The JSON of the HTTP API. The node writes these very types, and its OpenAPI description is
//! generated from them.

mod account;
mod block;
mod error;
mod event;
mod history;
mod payments;
mod receipt;
pub mod schema;
mod stage;
mod status;
mod transfer;
mod validators;

pub use account::{
    AccountAnswer, AccountProof, AccountQuery, AccountsAnswer, AccountsQuery, Holding,
    MAX_ADDRESSES,
};
pub use block::{BlockAnswer, BlockCertificate, Headers};
pub use error::{ApiError, ErrorCode};
pub use event::{Event, Step};
pub use history::{
    AccountPayment, AccountPayments, Cursor, HeightAnswer, HeightQuery, MAX_PAYMENTS, Order,
    PaymentsQuery,
};
pub use kestrel_gates::{CheckedCopies, FirstVote, HistoryCopies, Unread};
pub use payments::{BlockPayments, FinalTransfer, MAX_POSTED, MAX_WATCHED, StreamQuery};
pub use receipt::{FeesAnswer, FeesQuery, LeafQuery, ReceiptAnswer};
pub use stage::{Stage, Stages};
pub use status::{
    DiskSpace, HostWarning, Leave, MissingValidator, Outcome, Overview, Peer, Phase, Role, Status,
    Traffic, VoteRecord,
};
pub use transfer::{
    BundlesSubmitted, DropReason, Heights, MAX_BATCH, RejectCode, Rejected, Submitted,
    TransferFate, TransferReport, WaitsFor,
};
pub use validators::{ChangeAccepted, Handovers, Validators};
