//! Why records are invalid whatever the state and the signatures.

/// A flaw in the form of a unit or a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum FormError {
    #[error("a note belongs to no bundle")]
    StrayNote,
    #[error("a transfer with terms is not followed by just its seals")]
    Seals,
    #[error("a bundle has 1 to 16 transfers, of one sender and with consecutive nonces")]
    Rows,
    #[error("a transfer moves nothing")]
    ZeroAmount,
    #[error("a reference is up to 38 printable ASCII characters")]
    Reference,
    #[error("a policy has 1 to 16 distinct keys, and a threshold from 1 to their number")]
    Policy,
    #[error("the sender is not the account of that policy")]
    OtherAccount,
    #[error("just as many keys of the policy must sign as its threshold")]
    Signers,
    #[error("anyone can sign for one of the signers")]
    AnyonesKey,
    #[error("its last height has passed")]
    PastDeadline,
    #[error("the trailer is missing, malformed or of another height or time")]
    Trailer,
    #[error("it holds more records than the chain's limit")]
    Size,
}

pub(super) fn require(holds: bool, flaw: FormError) -> Result<(), FormError> {
    if holds { Ok(()) } else { Err(flaw) }
}
