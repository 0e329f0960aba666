//! Making and checking the validators' signatures that say they are ready for the next protocol.

use commonware_codec::Encode;
use commonware_cryptography::{
    bls12381::primitives::{group::G1, ops, variant::MinSig},
    certificate::Signers,
};
use commonware_math::algebra::Additive;
use commonware_utils::Participant;

use crate::{
    ChainId, Change, ChangeError, NodeKey, Readiness, ReadySignature, ValidatorSet, Wire,
    certificate::signed_by, validators::Votes, wire::array,
};

impl Readiness {
    /// One validator's signature. The caller must know that its build speaks the protocol.
    pub fn sign(key: &NodeKey, chain: &ChainId, change: &Change) -> ReadySignature {
        let point = ops::sign_message::<MinSig>(key.vote(), &namespace(chain), &change.message());
        ReadySignature(array(&point.encode()))
    }

    /// Adds up those of `signatures` that hold. They are in the order of the members of `set`.
    pub fn gather(
        signatures: impl IntoIterator<Item = Option<ReadySignature>>,
        chain: &ChainId,
        change: &Change,
        set: &ValidatorSet,
    ) -> Result<Self, ChangeError> {
        let (namespace, message) = (namespace(chain), change.message());
        let holding = (0..set.len()).zip(signatures).filter_map(|(index, signature)| {
            let point = G1::from_bytes(&signature?.0).ok()?;
            ops::verify_message::<MinSig>(set.vote_point(index), &namespace, &message, &point)
                .ok()?;
            Some((Participant::from_usize(index), point))
        });
        let (signers, points): (Vec<_>, Vec<_>) = holding.unzip();
        if signers.len() < set.quorum() {
            return Err(ChangeError::TooFewReady { have: signers.len(), need: set.quorum() });
        }
        let sum = points.iter().fold(G1::zero(), |sum, point| sum + point);
        Ok(Self(Votes {
            signers: Signers::new(set.len() as u32, signers).expect("distinct members"),
            signature: Wire::from_bytes(&sum.encode()).expect("a signature"),
        }))
    }
}

/// Checks that a quorum of `set` is ready for `change`.
pub(super) fn check_readiness(
    ready: Option<&Readiness>,
    chain: &ChainId,
    change: &Change,
    set: &ValidatorSet,
) -> Result<(), ChangeError> {
    let (have, need) = (ready.map_or(0, |ready| ready.0.signers.count()), set.quorum());
    let ready = ready.filter(|_| have >= need).ok_or(ChangeError::TooFewReady { have, need })?;
    let holds = signed_by(&ready.0, set, &namespace(chain), &change.message());
    holds.map_err(|_| ChangeError::BadReadiness)
}

fn namespace(chain: &ChainId) -> Vec<u8> {
    [b"kestrel/ready/v1".as_slice(), &chain.0].concat()
}
