//! Ed25519 checks under ZIP 215, where a batch and a single check always agree. Were they to
//! differ, a crafted signature could split the validators.

use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{self, VerifyingKey};
use commonware_parallel::Sequential;

use crate::{
    Address, ChainId, Signature, Transfer, Wire,
    transfer::{PAYLOAD_SIZE, namespace},
};

/// A failed batch is cut into this many parts. Halving would check each transfer of a batch that
/// is all forged a dozen times over.
const PARTS: usize = 16;

/// Whether every signature holds. Takes any iterator, so that those already checked can be left out.
pub fn all_signed<'a>(chain: &ChainId, transfers: impl IntoIterator<Item = &'a Transfer>) -> bool {
    let claims: Vec<_> = transfers.into_iter().map(Claim::from).collect();
    claims.is_empty() || batch_holds(&namespace(chain), &claims)
}

/// The indices, ascending, of the transfers whose signature does not hold.
pub fn badly_signed(chain: &ChainId, transfers: &[Transfer]) -> Vec<usize> {
    let claims: Vec<_> = transfers.iter().map(Claim::from).collect();
    let mut bad = Vec::new();
    search(&namespace(chain), &claims, 0, &mut bad);
    bad
}

pub(crate) fn holds(
    signer: &Address,
    namespace: &[u8],
    message: &[u8],
    signature: &Signature,
) -> bool {
    let (key, signature) = lift(signer, signature);
    key.verify(namespace, message, &signature)
}

struct Claim {
    key: VerifyingKey,
    payload: [u8; PAYLOAD_SIZE],
    signature: signing::Signature,
}

impl From<&Transfer> for Claim {
    fn from(transfer: &Transfer) -> Self {
        let (key, signature) = lift(&transfer.from, &transfer.signature);
        Self { key, payload: transfer.payload(), signature }
    }
}

fn lift(signer: &Address, signature: &Signature) -> (VerifyingKey, signing::Signature) {
    (
        Wire::from_bytes(&signer.0).expect("any 32 bytes decode"),
        Wire::from_bytes(&signature.0).expect("any 64 bytes decode"),
    )
}

fn search(namespace: &[u8], claims: &[Claim], offset: usize, bad: &mut Vec<usize>) {
    match claims {
        [] => {}
        [Claim { key, payload, signature }] => {
            if !key.verify(namespace, payload, signature) {
                bad.push(offset);
            }
        }
        _ if batch_holds(namespace, claims) => {}
        _ => {
            let size = claims.len().div_ceil(PARTS);
            for (index, part) in claims.chunks(size).enumerate() {
                search(namespace, part, offset + index * size, bad);
            }
        }
    }
}

fn batch_holds(namespace: &[u8], claims: &[Claim]) -> bool {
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
