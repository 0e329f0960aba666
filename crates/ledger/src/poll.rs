//! A quorum's word that the chain had gone no further than some height when a nonce was drawn.
//!
//! Nothing else shows that a block is recent. Its timestamp is the word of one leader, whose clock may
//! be an hour ahead.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Address, ChainId, Digest, MeshKey, Signature, Trust, payments::signatures, wire::tagged_hash,
};

/// One validator's signed statement that it knows of nothing final above `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadAttestation {
    /// Who signed it.
    pub validator: MeshKey,
    /// At least that of its newest final block.
    pub height: u64,
    /// Whether it started with an empty disk, and so may have forgotten a longer chain.
    pub blank: bool,
    /// Of [`Self::message`], under [`Self::namespace`].
    pub signature: Signature,
}

impl HeadAttestation {
    /// The namespace of the signature.
    pub fn namespace(blank: bool) -> &'static [u8] {
        if blank { b"kestrel/blank-head/v1" } else { b"kestrel/head/v1" }
    }

    /// What is signed.
    pub fn message(chain: &ChainId, nonce: &[u8; 32], height: u64) -> Vec<u8> {
        [&chain.0[..], nonce, &height.to_be_bytes()].concat()
    }

    /// Whether the validator has signed it on this `nonce`.
    pub fn holds(&self, chain: &ChainId, nonce: &Digest) -> bool {
        let message = Self::message(chain, &nonce.0, self.height);
        let signer = Address(self.validator.0);
        signatures::holds(&signer, Self::namespace(self.blank), &message, &self.signature)
    }
}

/// Validators' attestations, and what shows that they were signed after the asker drew its nonce.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poll {
    /// Lists of nonces. The first holds the asker's, each other one the hash of the list before it, and
    /// the hash of the last is what was signed.
    pub levels: Vec<Vec<Digest>>,
    /// In any order.
    pub attestations: Vec<HeadAttestation>,
}

/// Why a [`Poll`] shows nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum PollError {
    #[error("the poll was not taken for this request")]
    OtherNonce,
    #[error("an attestation's signature does not hold")]
    Signature,
    /// That need be no lie: the set may have changed since the poll.
    #[error("too few validators attest that this is the newest block")]
    TooFew,
}

impl Poll {
    /// A nonce from the system's randomness. No poll can have been taken on it before.
    pub fn new_nonce() -> Digest {
        Digest(rand::random())
    }

    /// The nonce on which a list of nonces, back to back, is polled.
    pub fn hash(level: &[u8]) -> [u8; 32] {
        tagged_hash("kestrel/poll/v1", level)
    }

    /// The least height for which all the attestations count.
    pub fn height(&self) -> u64 {
        self.attestations.iter().map(|it| it.height).max().unwrap_or(0)
    }

    /// Checks that a quorum of the newest set, f + 1 of them not blank, knew of nothing final above
    /// `height` at some time after `nonce` was drawn.
    pub fn verify(&self, trust: &Trust, nonce: Digest, height: u64) -> Result<(), PollError> {
        let (chain, set) = (trust.genesis().chain_id(), trust.latest());
        let up = |below: Digest, level: &Vec<Digest>| {
            let bytes: Vec<u8> = level.iter().flat_map(|it| it.0).collect();
            level.contains(&below).then(|| Digest(Self::hash(&bytes)))
        };
        let signed = self.levels.iter().try_fold(nonce, up).ok_or(PollError::OtherNonce)?;
        let by_key: BTreeMap<_, _> =
            self.attestations.iter().map(|it| (it.validator, it)).collect();
        let of_members = set.iter().filter_map(|member| by_key.get(&member.mesh_key));
        let counted: Vec<_> = of_members.filter(|it| it.height <= height).collect();
        if !counted.iter().all(|it| it.holds(chain, &signed)) {
            return Err(PollError::Signature);
        }
        let not_blank = counted.iter().filter(|it| !it.blank).count();
        // The handover to this set is a final block, whatever its members know.
        let is_of_set = trust.genesis().epochs().of(height.saturating_add(1)) >= set.first_epoch();
        let suffices = is_of_set && counted.len() >= set.quorum() && not_blank > set.faults();
        suffices.then_some(()).ok_or(PollError::TooFew)
    }
}
