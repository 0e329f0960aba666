//! The validator set and its changes.

use kestrel_ledger::{Change, Handover, ValidatorSet};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::schema;

/// The answer of `GET /v1/validators`. It is the node's word: handovers prove it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Validators {
    /// The final height as of which this holds.
    pub height: u64,
    /// The epoch of the block after that.
    pub epoch: u64,
    /// The set of that epoch.
    #[schema(value_type = schema::ValidatorSet)]
    pub current: ValidatorSet,
    /// The set of the epoch after it, by the changes that are final so far.
    #[schema(value_type = schema::ValidatorSet)]
    pub next: ValidatorSet,
    /// Changes that this node holds and that are not final yet.
    #[schema(value_type = Vec<schema::Change>)]
    pub pending: Vec<Change>,
    /// The serial number for a new change, counting the pending ones.
    pub next_serial: u64,
}

/// The answer of `GET /v1/handovers`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Handovers {
    /// Oldest first. A long list is cut short, so ask on until it comes back empty.
    #[schema(value_type = Vec<schema::Handover>)]
    pub handovers: Vec<Handover>,
}

/// The answer of `POST /v1/validators/changes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangeAccepted {
    /// The change's number. It is final once the next set's `serial` is above this.
    pub serial: u64,
}
