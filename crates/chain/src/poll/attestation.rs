//! The signature on a validator's [`Attestation`]. No I/O.
//!
//! It covers the asker's nonce, so an old attestation cannot be passed off as a new one.

use std::collections::HashSet;

use commonware_cryptography::{BatchEntry, BatchVerifier, Signer, ed25519::Signature};
use commonware_cryptography_curve25519::signing::{self, VerifyingKey};
use commonware_parallel::Sequential;
use kestrel_ledger::{ChainId, Digest, HeadAttestation, NodeKey, ValidatorSet, Wire};
use kestrel_safety::Attestation;

use crate::wire::Nonce;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct SignedAttestation {
    /// An index into the validator set.
    pub(super) signer: usize,
    pub(super) attestation: Attestation,
    pub(super) signature: Signature,
}

impl SignedAttestation {
    /// The attestation on `height` that `signer` gave, if the signature holds. In a direct answer nothing
    /// but the signature tells whether the signer is blank, so both are tried.
    pub(super) fn recover(
        signer: usize,
        height: u64,
        signature: Signature,
        set: &ValidatorSet,
        chain: &ChainId,
        nonce: &Nonce,
    ) -> Option<Self> {
        [false, true]
            .into_iter()
            .map(|blank| Self {
                signer,
                attestation: Attestation { height, blank },
                signature: signature.clone(),
            })
            .find(|signed| signed.named(set).is_some_and(|it| it.holds(chain, &Digest(*nonce))))
    }

    /// The same with its signer's key, as a client takes it.
    pub(super) fn named(&self, set: &ValidatorSet) -> Option<HeadAttestation> {
        let Attestation { height, blank } = self.attestation;
        let signature = Wire::from_bytes(&self.signature).ok()?;
        Some(HeadAttestation {
            validator: set.get(self.signer)?.mesh_key,
            height,
            blank,
            signature,
        })
    }

    /// The signer's key and the signature, as the library that checks transfers takes them.
    fn decode(&self, set: &ValidatorSet) -> Option<(VerifyingKey, signing::Signature)> {
        let key = Wire::from_bytes(&set.get(self.signer)?.mesh_key.0).ok()?;
        Some((key, Wire::from_bytes(&self.signature).ok()?))
    }
}

/// Whether the attestations are of different members, and all their signatures hold.
pub(super) fn all_hold(
    attestations: &[SignedAttestation],
    set: &ValidatorSet,
    chain: &ChainId,
    nonce: &Nonce,
) -> bool {
    let mut signers = HashSet::new();
    let claim = |it: &SignedAttestation| {
        let (key, signature) = it.decode(set).filter(|_| signers.insert(it.signer))?;
        Some((namespace(it.attestation), message(it.attestation, chain, nonce), key, signature))
    };
    attestations.iter().map(claim).collect::<Option<Vec<_>>>().is_some_and(|claims| {
        VerifyingKey::verify_batch(
            &mut rand::rng(),
            &claims,
            |_, (namespace, message, public_key, signature)| BatchEntry {
                namespace,
                message,
                public_key,
                signature,
            },
            &Sequential,
        )
    })
}

pub(crate) fn attestation_signature(
    attestation: Attestation,
    key: &NodeKey,
    chain: &ChainId,
    nonce: &Nonce,
) -> Signature {
    key.mesh().sign(namespace(attestation), &message(attestation, chain, nonce))
}

fn namespace(attestation: Attestation) -> &'static [u8] {
    HeadAttestation::namespace(attestation.blank)
}

fn message(attestation: Attestation, chain: &ChainId, nonce: &Nonce) -> Vec<u8> {
    HeadAttestation::message(chain, nonce, attestation.height)
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::{Committee, node_key};

    use super::*;

    #[test]
    fn an_attestation_holds_only_for_its_signer_chain_nonce_and_height() {
        let set = Committee::new(4, 10, kestrel_trie::Hash([1; 32])).set().clone();
        let (key, chain, nonce) = (node_key(0), ChainId([1; 32]), [2; 32]);
        let me = set.index_of(&key.mesh_key()).unwrap();
        for blank in [false, true] {
            let signature =
                attestation_signature(Attestation { height: 7, blank }, &key, &chain, &nonce);
            let heard = |signer, chain, nonce, height| {
                SignedAttestation::recover(signer, height, signature.clone(), &set, &chain, &nonce)
                    .map(|signed| signed.attestation.blank)
            };
            assert_eq!(heard(me, chain, nonce, 7), Some(blank));
            assert_eq!(heard((me + 1) % 4, chain, nonce, 7), None);
            assert_eq!(heard(4, chain, nonce, 7), None);
            assert_eq!(heard(me, ChainId([3; 32]), nonce, 7), None);
            assert_eq!(heard(me, chain, [3; 32], 7), None);
            assert_eq!(heard(me, chain, nonce, 8), None);
        }
    }

    #[test]
    fn attestations_hold_together_only_if_each_does_and_no_signer_repeats() {
        let set = Committee::new(4, 10, kestrel_trie::Hash([1; 32])).set().clone();
        let (chain, nonce) = (ChainId([1; 32]), [2; 32]);
        let [first, second] = [0, 1].map(|number| {
            let (key, attestation) =
                (node_key(number), Attestation { height: 7, blank: number == 0 });
            let signature = attestation_signature(attestation, &key, &chain, &nonce);
            SignedAttestation {
                signer: set.index_of(&key.mesh_key()).unwrap(),
                attestation,
                signature,
            }
        });
        let holds = |other: &SignedAttestation| {
            all_hold(&[first.clone(), other.clone()], &set, &chain, &nonce)
        };
        assert!(holds(&second));
        assert!(!holds(&first));
        assert!(!holds(&SignedAttestation { attestation: first.attestation, ..second.clone() }));
        assert!(!holds(&SignedAttestation { signer: 4, ..second }));
    }
}
