//! Checks a batch of Ed25519 signatures under ZIP 215, in the four lanes of AVX2.
//!
//! The libraries for such processors put one point's four coordinates in the lanes, and take square roots
//! one at a time. Here each lane has a point of its own. Nothing is secret, so nothing takes constant time.
//! See journal/mempool/signatures-in-four-lanes.md.

#[cfg(target_arch = "x86_64")]
mod curve;
#[cfg(target_arch = "x86_64")]
mod field;
#[cfg(target_arch = "x86_64")]
mod sum;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use rand::RngExt;

/// An encoded point, and the little-endian number below 2^253 by which it is multiplied.
pub type Term = ([u8; 32], [u8; 32]);

/// One signature.
pub struct Signed {
    /// The signer's.
    pub key: [u8; 32],
    /// The signature's first half.
    pub commitment: [u8; 32],
    /// Its second half.
    pub response: [u8; 32],
    /// SHA-512 of the commitment, the key and the message.
    pub challenge: [u8; 64],
}

/// Whether all hold, with a chance of 2^-128 of a false yes. `None` on a processor without AVX2.
pub fn all_hold(batch: impl ExactSizeIterator<Item = Signed>) -> Option<bool> {
    // Whoever can predict the weights can make two bad signatures cancel, so they are never seeded.
    let (mut rng, mut base) = (rand::rng(), Scalar::ZERO);
    let mut terms = Vec::with_capacity(2 * batch.len() + 1);
    for it in batch {
        let Some(response) = Scalar::from_canonical_bytes(it.response).into_option() else {
            return Some(false);
        };
        let weight = Scalar::from(rng.random::<u128>());
        let challenge = weight * Scalar::from_bytes_mod_order_wide(&it.challenge);
        base -= weight * response;
        terms.extend([(it.commitment, weight.to_bytes()), (it.key, challenge.to_bytes())]);
    }
    terms.push((ED25519_BASEPOINT_COMPRESSED.0, base.to_bytes()));
    vanishes(&terms)
}

/// Whether all encodings are points, and eight times their sum is the neutral one. `None` without AVX2.
#[allow(unsafe_code, reason = "the instructions are not part of the baseline target")]
pub fn vanishes(terms: &[Term]) -> Option<bool> {
    assert!(terms.iter().all(|(_, factor)| factor[31] < 0x20), "a factor has over 253 bits");
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: The processor has the instructions.
        return Some(unsafe { sum::vanishes(terms) });
    }
    None
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests;
