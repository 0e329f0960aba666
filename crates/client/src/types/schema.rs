//! OpenAPI descriptions of the ledger's types, which know nothing of HTTP.
//!
//! No value of these is ever made. The API's fuzz test holds them against what a node really says.

#![expect(missing_docs, reason = "the ledger's own types document the fields")]

use utoipa::{
    PartialSchema, ToSchema,
    openapi::{ObjectBuilder, RefOr, Schema, Type},
};

macro_rules! strings {
    ($($name:ident: $pattern:literal, $description:literal;)+) => {$(
        #[doc = $description]
        pub struct $name;

        impl ToSchema for $name {}

        impl PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                let string = ObjectBuilder::new().schema_type(Type::String);
                string.pattern(Some($pattern)).description(Some($description)).into()
            }
        }
    )+};
}

strings! {
    Address: "^([0-9a-fA-F]{64}|kes1[02-9ac-hj-np-z]{58}|KES1[02-9AC-HJ-NP-Z]{58})$",
        "An address in hex, or in Bech32m with a checksum that holds. Answers use hex.";
    Hex32: "^[0-9a-fA-F]{64}$", "32 bytes in hex: a hash or a key.";
    Hex64: "^[0-9a-fA-F]{128}$", "An Ed25519 signature in hex.";
    Hex: "^([0-9a-fA-F]{2})*$", "Bytes in hex, encoded as the protocol's description says.";
    Cursor: "^[0-9]{1,19}(\\.([0-5]?[0-9]{1,4}|6[0-4][0-9]{3}|65[0-4][0-9]{2}|655[0-2][0-9]|6553[0-5]))?$",
        "A block as HEIGHT, or one of its records as HEIGHT.PLACE.";
    Reference: "^[ -~]{0,38}$", "A payer's text for the payee: up to 38 printable ASCII characters.";
    Decimal: "^[0-9]+$", "An unsigned 64-bit number as a decimal string.";
}

/// A height or an epoch in a request, where its upper bound matters.
pub struct Number;

impl ToSchema for Number {}

impl PartialSchema for Number {
    fn schema() -> RefOr<Schema> {
        let integer = ObjectBuilder::new().schema_type(Type::Integer);
        integer.minimum(Some(0)).maximum(Some(u64::MAX)).into()
    }
}

/// A signed payment.
#[derive(ToSchema)]
pub struct Transfer {
    pub from: Address,
    pub to: Address,
    pub amount: Decimal,
    pub nonce: Decimal,
    pub signature: Hex64,
}

/// What a transfer costs on top of its amount: `transfer` always, and `account` if it makes one.
#[derive(ToSchema)]
pub struct Fees {
    pub transfer: Decimal,
    pub account: Decimal,
}

/// A member of a validator set.
#[derive(ToSchema)]
pub struct Validator {
    pub mesh_key: Hex32,
    pub vote_key: Hex,
    pub mesh_address: String,
    pub state_address: String,
}

/// Validators in the order of a certificate's signers.
#[derive(ToSchema)]
pub struct ValidatorSet {
    pub first_epoch: u64,
    pub serial: u64,
    pub validators: Vec<Validator>,
    /// Only once the governors of genesis have been replaced.
    #[schema(nullable = false)]
    pub governance: Option<Governance>,
    /// The latest switch of protocol, if there was any. It may be still to come.
    #[schema(nullable = false)]
    pub switch: Option<Switch>,
    /// The most transfers in a block, only once the governors have changed it.
    #[schema(nullable = false, minimum = 1, maximum = 65535)]
    pub block_limit: Option<u16>,
}

/// The governors, and how many of them must approve a change.
#[derive(ToSchema)]
pub struct Governance {
    pub threshold: u8,
    pub keys: Vec<Address>,
}

/// A protocol, and the first epoch under it.
#[derive(ToSchema)]
pub struct Switch {
    pub protocol: u32,
    pub epoch: u64,
}

/// A validator with the proof that it holds its vote key.
#[derive(ToSchema)]
pub struct Candidate {
    pub mesh_key: Hex32,
    pub vote_key: Hex,
    pub mesh_address: String,
    pub state_address: String,
    pub possession: Hex,
}

/// The last header of an epoch that changed the set, certified by the outgoing set.
#[derive(ToSchema)]
pub struct Handover {
    pub header: Hex,
    pub certificate: Hex,
}

/// A numbered change of the validator set, with the governors' approvals.
#[derive(ToSchema)]
pub struct Change {
    pub serial: u64,
    pub base: Hex32,
    pub action: Action,
    pub approvals: Vec<Approval>,
    /// For a switch only: the signatures of a quorum of validators that they are ready.
    pub ready: Option<Hex>,
}

/// What a change does.
#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
pub enum Action {
    Add(Candidate),
    Remove(Hex32),
    Move { mesh_key: Hex32, mesh_address: String, state_address: String },
    Replace { old: Hex32, new: Candidate },
    Governors(Governance),
    Switch(Switch),
    BlockLimit(u16),
}

/// One governor's signature of a change.
#[derive(ToSchema)]
pub struct Approval {
    pub governor: u8,
    pub signature: Hex64,
}

/// Validators' attestations, and the lists of nonces that lead from the asker's to what they signed.
#[derive(ToSchema)]
pub struct Poll {
    pub levels: Vec<Vec<Hex32>>,
    pub attestations: Vec<HeadAttestation>,
}

/// One validator's signed statement that it knows of nothing final above `height`.
#[derive(ToSchema)]
pub struct HeadAttestation {
    pub validator: Hex32,
    pub height: u64,
    pub blank: bool,
    pub signature: Hex64,
}
