//! Why a change of the validators, the governors or the protocol is refused.

use crate::{
    Address, MeshKey,
    params::{MAX_GOVERNORS, MAX_VALIDATORS, MIN_VALIDATORS},
};

/// Why a change is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum ChangeError {
    #[error("change number {serial} is already used; the next is {next}")]
    Replayed { serial: u64, next: u64 },
    #[error("change number {serial} is not due yet; the next is {next}")]
    Early { serial: u64, next: u64 },
    #[error("change number {0} was approved for other validators than those that it would change")]
    OtherBase(u64),
    #[error("this epoch takes no more changes; the next one will")]
    EpochClosed,
    #[error("{have} of the {need} approvals that a change needs")]
    TooFewApprovals { have: usize, need: usize },
    #[error("approvals must come from distinct governors, in ascending order")]
    RepeatedApproval,
    #[error("the approval of governor {0} does not hold for this change on this chain")]
    BadApproval(u8),
    #[error("{0} is not a governance key of this chain at that change")]
    NotGovernor(Address),
    #[error("the keys of validator {0} are not valid curve points")]
    BadKey(MeshKey),
    #[error("the proof of possession of validator {0} does not hold")]
    BadPossession(MeshKey),
    #[error("validator {0} already has that mesh key or vote key")]
    Duplicate(MeshKey),
    #[error("{0} is not a validator")]
    NotMember(MeshKey),
    #[error("a set needs at least {MIN_VALIDATORS} validators")]
    TooFewValidators,
    #[error("a set holds at most {MAX_VALIDATORS} validators")]
    TooManyValidators,
    #[error("governance takes 1 to {MAX_GOVERNORS} distinct keys, and a threshold they can reach")]
    BadGovernance,
    #[error("anyone can sign for {0} without a secret, so it cannot govern or validate")]
    AnyonesKey(Address),
    #[error("the chain runs protocol {in_force}, and cannot switch from that to protocol {asked}")]
    NotNextProtocol { asked: u32, in_force: u32 },
    #[error(
        "the chain runs protocol 1, whose limit on blocks is fixed; switch to protocol 2 first"
    )]
    FixedBlockLimit,
    #[error("epoch {0} has begun already; choose a later one")]
    SwitchTooLate(u64),
    #[error("epoch {0} will never come; choose an earlier one")]
    SwitchTooFar(u64),
    #[error("only {have} validators are ready for that protocol, and {need} must be")]
    TooFewReady { have: usize, need: usize },
    #[error("the validators' signatures that they are ready do not hold for this change")]
    BadReadiness,
}

impl ChangeError {
    /// Whether the same change may pass in a later block.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Early { .. } | Self::EpochClosed)
    }
}
