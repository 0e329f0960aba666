//! The rules of Kestrel's ledger, without I/O: accounts, transfers, blocks, validator sets, and
//! the proofs that lead from genesis to any final block.
//!
//! `docs/protocol.md` gives every byte. Each decoder here is bounded, accepts one encoding of a
//! value only, and never panics. Decoding proves nothing: [`Trust`] says what is final,
//! [`Header::check_follows`], [`all_signed`] and [`Transition`] what deserves a vote.

mod account;
mod action;
mod address;
mod amendments;
mod block;
mod certificate;
mod change;
mod endpoint;
pub mod engine;
mod epochs;
mod execute;
mod fees;
mod genesis;
mod governance;
mod header;
mod ids;
mod population;
mod secrets;
mod set;
mod signatures;
mod switch;
#[cfg(feature = "testing")]
pub mod testing;
mod transfer;
mod transition;
mod trust;
mod trusting;
mod validator;
mod wire;

pub use account::{Account, MalformedAccount, Rejection};
pub use action::Action;
pub use address::{Address, AddressError};
pub use block::{Block, Draft, MAX_TRANSFERS};
pub use certificate::{
    Certificate, Certified, FinalProof, Handover, MAX_PROOF_HEADERS, ProofError, ProvenBlock,
};
pub use change::{Approval, Change, ChangeError, MAX_CHANGES};
pub use endpoint::{Endpoint, EndpointError};
pub use epochs::Epochs;
pub use execute::{ExecuteError, Touched, execute, keys};
pub use fees::Fees;
pub use genesis::{Genesis, GenesisError};
pub use governance::{Governance, MAX_GOVERNORS};
pub use header::{Header, HeaderError};
pub use ids::{
    ChainId, Digest, MeshKey, ParseHexError, Possession, ReadySignature, Signature, TransferId,
    VoteKey,
};
pub use population::Population;
pub use secrets::{AccountKey, NodeKey};
pub use set::{Leaders, ValidatorSet};
pub use signatures::{all_signed, badly_signed};
pub use switch::{Readiness, Switch};
pub use transfer::Transfer;
pub use transition::Transition;
pub use trust::{Checkpoint, Tip, Trust};
pub use trusting::{Expired, Trusting, unix_ms};
pub use validator::{Candidate, MAX_VALIDATORS, MIN_VALIDATORS, Validator};
pub use wire::{DecodeError, Wire, decimal};
