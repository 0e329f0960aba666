//! How a chain moves from one protocol to the next.
//!
//! A *protocol* is a number for all that nodes must agree on, in messages and in rules. A chain
//! begins with protocol 1. The governors approve a [`Switch`] to the next one, and a block may hold
//! that only with the [`Readiness`] of a quorum of validators. So no switch can halt the chain
//! for want of upgraded validators, unless they go back on their word.

use bytes::BufMut;
use commonware_codec::{Buf, Encode, EncodeSize, FixedSize, Read, Write};
use commonware_cryptography::{
    bls12381::primitives::{group::G1, ops, variant::MinSig},
    certificate::Signers,
};
use commonware_math::algebra::Additive;
use commonware_utils::Participant;
use serde::{Deserialize, Serialize};

use crate::{
    ChainId, Change, ChangeError, DecodeError, MAX_VALIDATORS, NodeKey, ReadySignature,
    ValidatorSet, Wire,
    certificate::signed_by,
    engine::Votes,
    wire::{array, encode_fields, serde_as_hex},
};

/// A protocol that is in force from an epoch on. Until then the one before it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Switch {
    /// The protocol's number.
    pub protocol: u32,
    /// The first epoch under it. Below 2^53, which a number in JSON holds exactly.
    pub epoch: u64,
}

encode_fields!(Switch { protocol, epoch });

impl Switch {
    /// What holds until the governors approve another.
    pub const FIRST: Self = Self { protocol: 1, epoch: 0 };

    /// The protocol in force in `epoch`.
    pub fn protocol_in(self, epoch: u64) -> u32 {
        if epoch < self.epoch { self.protocol.saturating_sub(1) } else { self.protocol }
    }

    /// What holds once a block of `epoch` has accepted `next`. A switch that is still to come is
    /// replaced, and naming the protocol in force calls it off.
    pub(crate) fn followed_by(self, next: Self, epoch: u64) -> Result<Self, ChangeError> {
        let in_force = self.protocol_in(epoch);
        match next.protocol.checked_sub(in_force) {
            Some(0 | 1) if next.epoch <= epoch => Err(ChangeError::SwitchTooLate(next.epoch)),
            Some(0 | 1) if next.epoch >= 1 << 53 => Err(ChangeError::SwitchTooFar(next.epoch)),
            Some(0) if in_force != self.protocol => Ok(Self { protocol: in_force, epoch: 0 }),
            Some(1) => Ok(next),
            _ => Err(ChangeError::NotNextProtocol { asked: next.protocol, in_force }),
        }
    }
}

/// The signatures, added up, with which validators say that their builds speak the protocol that a
/// change switches to. Each signs the very change, so its word cannot be used for another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Readiness(Votes);

impl Readiness {
    /// One validator's word. The caller must know that its build speaks the protocol.
    pub fn sign(key: &NodeKey, chain: &ChainId, change: &Change) -> ReadySignature {
        let point = ops::sign_message::<MinSig>(key.vote(), &namespace(chain), &change.message());
        ReadySignature(array(&point.encode()))
    }

    /// Adds up those of `words` that hold. They are in the order of the members of `set`.
    pub fn gather(
        words: impl IntoIterator<Item = Option<ReadySignature>>,
        chain: &ChainId,
        change: &Change,
        set: &ValidatorSet,
    ) -> Result<Self, ChangeError> {
        let (namespace, message) = (namespace(chain), change.message());
        let holding = (0..set.len()).zip(words).filter_map(|(index, word)| {
            let point = G1::from_bytes(&word?.0).ok()?;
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

    /// The indices of those who are ready, ascending.
    pub fn signers(&self) -> impl Iterator<Item = usize> {
        self.0.signers.iter().map(usize::from)
    }

    /// Checks that a quorum of `set` is ready for `change`.
    pub(crate) fn check(
        ready: Option<&Self>,
        chain: &ChainId,
        change: &Change,
        set: &ValidatorSet,
    ) -> Result<(), ChangeError> {
        let (have, need) = (ready.map_or(0, |ready| ready.0.signers.count()), set.quorum());
        let ready =
            ready.filter(|_| have >= need).ok_or(ChangeError::TooFewReady { have, need })?;
        let holds = signed_by(&ready.0, set, &namespace(chain), &change.message());
        holds.map_err(|_| ChangeError::BadReadiness)
    }

    pub(crate) const MAX_SIZE: usize = u64::SIZE + MAX_VALIDATORS / 8 + ReadySignature::SIZE;
}

fn namespace(chain: &ChainId) -> Vec<u8> {
    [b"kestrel/ready/v1".as_slice(), &chain.0].concat()
}

impl Write for Readiness {
    fn write(&self, buf: &mut impl BufMut) {
        self.0.write(buf);
    }
}

impl EncodeSize for Readiness {
    fn encode_size(&self) -> usize {
        self.0.encode_size()
    }
}

impl Read for Readiness {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, _: &()) -> Result<Self, DecodeError> {
        Votes::read_cfg(buf, &MAX_VALIDATORS).map(Self)
    }
}

serde_as_hex!(Readiness);
