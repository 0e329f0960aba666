//! Ed25519 checks under ZIP 215, where a batch and a single check always agree. Were they to
//! differ, a crafted signature could split the validators.

use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{self, VerifyingKey};
use commonware_parallel::Sequential;

use super::transfer::{PAYLOAD_SIZE, namespace};
use crate::{Address, ChainId, Signature, Transfer, Wire};

/// A failed batch is checked again in groups of this size, and a failed group one by one. A single
/// check costs only four times a place in a batch, so deeper searches lose more than they save.
const GROUP: usize = 24;

impl Transfer {
    /// Checks this one signature. For many, [`all_signed`] is much faster.
    pub fn is_signed(&self, chain: &ChainId) -> bool {
        holds(&self.from, &namespace(chain), &self.payload(), &self.signature)
    }
}

/// Whether every signature holds. Takes any iterator, so that those already checked can be left out.
pub fn all_signed<'a>(chain: &ChainId, transfers: impl IntoIterator<Item = &'a Transfer>) -> bool {
    let claims: Vec<_> = transfers.into_iter().map(Claim::from).collect();
    claims.is_empty() || batch_holds(&namespace(chain), &claims)
}

/// The indices, ascending, of the transfers whose signature does not hold.
pub fn badly_signed(chain: &ChainId, transfers: &[Transfer]) -> Vec<usize> {
    let claims: Vec<_> = transfers.iter().map(Claim::from).collect();
    let namespace = namespace(chain);
    if claims.len() > GROUP && batch_holds(&namespace, &claims) {
        return Vec::new();
    }
    let mut bad = Vec::new();
    for (start, group) in (0..).step_by(GROUP).zip(claims.chunks(GROUP)) {
        if !batch_holds(&namespace, group) {
            let failed = (start..).zip(group).filter(|(_, claim)| !claim.holds(&namespace));
            bad.extend(failed.map(|(index, _)| index));
        }
    }
    bad
}

pub(crate) fn holds(
    signer: &Address,
    namespace: &[u8],
    message: &[u8],
    signature: &Signature,
) -> bool {
    let (key, signature) = decode(signer, signature);
    key.verify(namespace, message, &signature)
}

struct Claim {
    key: VerifyingKey,
    payload: [u8; PAYLOAD_SIZE],
    signature: signing::Signature,
}

impl Claim {
    fn holds(&self, namespace: &[u8]) -> bool {
        self.key.verify(namespace, &self.payload, &self.signature)
    }
}

impl From<&Transfer> for Claim {
    fn from(transfer: &Transfer) -> Self {
        let (key, signature) = decode(&transfer.from, &transfer.signature);
        Self { key, payload: transfer.payload(), signature }
    }
}

/// As the library's types. A key that is no curve point decodes too, and fails the check.
fn decode(signer: &Address, signature: &Signature) -> (VerifyingKey, signing::Signature) {
    (
        Wire::from_bytes(&signer.0).expect("any 32 bytes decode"),
        Wire::from_bytes(&signature.0).expect("any 64 bytes decode"),
    )
}

fn batch_holds(namespace: &[u8], claims: &[Claim]) -> bool {
    #[cfg(feature = "hollow")]
    if let Some(hollow) = crate::hollow::get() {
        return hollow.all_signed(claims.len());
    }
    // Whoever can predict the weights can make two bad signatures cancel, so they are never seeded.
    VerifyingKey::verify_batch(
        &mut rand::rng(),
        claims,
        |_, claim| BatchEntry {
            namespace,
            message: &claim.payload,
            public_key: &claim.key,
            signature: &claim.signature,
        },
        &Sequential,
    )
}
