//! The reply of the service `poll`. No I/O.
//!
//! A *level* is a list of nonces: a relay's own and its callers'. The relay polls on the hash of the
//! level, directly or through a further relay. Signatures on a hash that includes a caller's nonce
//! were made after the caller drew it, so they are as good as answers to that nonce itself.

use bytes::{Buf, BufMut, Bytes};
use kestrel_ledger::{Digest, MAX_VALIDATORS, Poll, ValidatorSet};
use kestrel_safety::Attestation;

use super::{
    attestation::SignedAttestation,
    queue::{MAX_CLIENTS, MAX_STRANGERS},
};
use crate::{
    framing::{Malformed, Reader, Writer, parse},
    wire::Nonce,
};

/// The most relays between a node and the validators.
pub(super) const MAX_LEVELS: usize = 5;
const MAX_LEVEL_BYTES: usize =
    size_of::<Nonce>() * (1 + MAX_STRANGERS + MAX_CLIENTS + MAX_VALIDATORS);
pub(super) const ATTESTATION_BYTES: usize = 2 + 8 + 1 + 64;
pub(super) const MAX_BYTES: usize =
    8 + MAX_LEVELS * (4 + MAX_LEVEL_BYTES) + MAX_VALIDATORS * (4 + ATTESTATION_BYTES);

/// Validators' attestations, and the levels that lead from a nonce to the hash that they signed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Answers {
    pub(super) levels: Vec<Bytes>,
    pub(super) attestations: Vec<SignedAttestation>,
}

impl Answers {
    /// The hash at the top of the levels, if it depends on `nonce`.
    pub(super) fn signed_nonce(&self, nonce: Nonce) -> Option<Nonce> {
        self.levels.iter().try_fold(nonce, |below, level| {
            level.chunks(below.len()).any(|listed| listed == below).then(|| Poll::hash(level))
        })
    }

    /// The reply to the callers in `level`, given these answers to its hash.
    pub(super) fn passed_on(mut self, level: Bytes) -> Bytes {
        self.levels.insert(0, level);
        self.encode()
    }

    /// The same as a client takes them, without the attestations above the `known` height. Those did
    /// not count here, and would have the client wait for a block that may not exist.
    pub(crate) fn for_client(&self, set: &ValidatorSet, known: u64) -> Poll {
        let nonces = |level: &Bytes| level.as_chunks().0.iter().copied().map(Digest).collect();
        let named = |it: &SignedAttestation| it.named(set).filter(|it| it.height <= known);
        Poll {
            levels: self.levels.iter().map(nonces).collect(),
            attestations: self.attestations.iter().filter_map(named).collect(),
        }
    }

    pub(crate) fn encode(&self) -> Bytes {
        let mut out = Writer::default();
        out.list(self.levels.iter());
        out.list(self.attestations.iter().map(
            |SignedAttestation { signer, attestation, signature }| {
                let mut bytes = Vec::with_capacity(ATTESTATION_BYTES);
                bytes.put_u16(*signer as u16);
                bytes.put_u64(attestation.height);
                bytes.put_u8(attestation.blank.into());
                bytes.put_slice(signature);
                bytes
            },
        ));
        out.finish()
    }

    pub(crate) fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        let attestation = |mut bytes: Bytes| {
            let (signer, height) = (bytes.try_get_u16()?.into(), bytes.try_get_u64()?);
            let blank = *[false, true].get(usize::from(bytes.try_get_u8()?)).ok_or(Malformed)?;
            Ok(SignedAttestation {
                signer,
                attestation: Attestation { height, blank },
                signature: parse(&bytes)?,
            })
        };
        let mut reader = Reader::new(bytes);
        let levels = reader.list(MAX_LEVELS)?;
        // A liar could pad true answers so that they no longer fit a reply once they are passed on.
        if levels.iter().any(|level| level.len() > MAX_LEVEL_BYTES) {
            return Err(Malformed);
        }
        // A client takes only whole nonces.
        if levels.iter().any(|level| level.len() % size_of::<Nonce>() != 0) {
            return Err(Malformed);
        }
        let attestations = reader.list(MAX_VALIDATORS)?.into_iter().map(attestation);
        let attestations = attestations.collect::<Result<_, Malformed>>()?;
        reader.end().map(|()| Self { levels, attestations })
    }
}

/// Whether a relay may pass on answers that have so many levels.
///
/// A liar can add levels to true answers, so that they serve its caller and nobody behind that. So a
/// validator, which can reach an aggregator or one of its callers, leaves room for three more.
pub(super) fn may_pass_on(levels: usize, is_member: bool) -> bool {
    levels + if is_member { 3 } else { 1 } <= MAX_LEVELS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_that_passed_two_relays_lead_only_from_the_callers_nonce() {
        let near = Bytes::from([[1; 32], [8; 32]].concat());
        let far = Bytes::from([Poll::hash(&near), [9; 32]].concat());
        let pass = |answers: Answers, level| Answers::decode(answers.passed_on(level));
        let answers = pass(pass(Answers::default(), far.clone()).unwrap(), near).unwrap();
        assert_eq!(answers.signed_nonce([1; 32]), Some(Poll::hash(&far)));
        assert_eq!(answers.signed_nonce([2; 32]), None);
    }

    #[test]
    #[should_panic(expected = "the line is too long")]
    fn answers_pass_through_a_line_of_six_relays() {
        let pass = |answers: Answers, _| Answers::decode(answers.passed_on(vec![0; 32].into()));
        assert!((0..6).try_fold(Answers::default(), pass).is_ok(), "the line is too long");
    }

    #[test]
    fn whatever_a_relay_takes_still_fits_a_reply_when_it_is_passed_on() {
        let level = |bytes| Bytes::from(vec![0; bytes]);
        for (levels, bytes) in [(1, MAX_BYTES - 12), (MAX_LEVELS - 1, MAX_LEVEL_BYTES)] {
            let padded =
                Answers { levels: vec![level(bytes); levels], attestations: Vec::new() }.encode();
            assert!(padded.len() <= MAX_BYTES && may_pass_on(levels, false));
            let passed = Answers::decode(padded).map(|it| it.passed_on(level(MAX_LEVEL_BYTES)));
            assert_eq!(passed.is_ok(), bytes <= MAX_LEVEL_BYTES);
            assert!(passed.unwrap_or_default().len() <= MAX_BYTES);
        }
    }
}
