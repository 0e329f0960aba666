//! What `GET /v1/events` streams.

use kestrel_ledger::Digest;
use kestrel_trie::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    Stages,
    schema::{Hex, Hex32},
};

/// Something that a node did or saw. `block` is always the header's digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the fields are named as everywhere else in the API")]
pub enum Event {
    /// It sent, or first received, a proposal.
    Proposal {
        epoch: u64,
        view: u64,
        #[schema(value_type = Hex32)]
        block: Digest,
        #[serde(skip_serializing_if = "Option::is_none")]
        height: Option<u64>,
    },
    /// It sent a signed vote to its peers. A `nullify` names no block.
    Vote {
        step: Step,
        epoch: u64,
        view: u64,
        #[serde(with = "hex")]
        #[schema(value_type = Hex)]
        signature: Vec<u8>,
        /// The bytes that were signed, as in a certificate.
        #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
        #[schema(value_type = Option<Hex>)]
        proposal: Vec<u8>,
        #[serde(skip_serializing_if = "Option::is_none")]
        height: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<Hex32>)]
        block: Option<Digest>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<Hex32>)]
        state_root: Option<Hash>,
        /// Where the time went since its first sight of the proposal. Only for a `notarize`.
        #[serde(default, skip_serializing_if = "Stages::is_empty")]
        stages_ms: Stages,
    },
    /// It gave up on a block.
    Abstain {
        epoch: u64,
        view: u64,
        reason: String,
        /// Where the time went since its first sight of the proposal.
        #[serde(default, skip_serializing_if = "Stages::is_empty")]
        stages_ms: Stages,
    },
    /// A block is final here.
    Final {
        height: u64,
        /// How many blocks just below it are final too, and have no event, since the node skipped them.
        #[serde(skip_serializing_if = "Option::is_none")]
        skipped: Option<u64>,
        #[schema(value_type = Hex32)]
        block: Digest,
        #[schema(value_type = Hex32)]
        state_root: Hash,
    },
}

/// The kinds of vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// The first step: the node executed the block and got its root.
    Notarize,
    /// The second step.
    Finalize,
    /// A vote to skip the view.
    Nullify,
}
