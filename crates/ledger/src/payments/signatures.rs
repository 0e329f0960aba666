//! Ed25519 checks under ZIP 215, where a batch and a single check always agree. Were they to
//! differ, a crafted signature could split the validators.

use commonware_cryptography::{BatchEntry, BatchVerifier, PublicKey, ed25519};
use commonware_cryptography_curve25519::signing::VerifyingKey;
use commonware_parallel::Sequential;
use commonware_utils::union_unique;
use kestrel_lanes::Signed;
use sha2::{Digest, Sha512};

use super::transfer::{PAYLOAD_SIZE, namespace};
use crate::{Address, ChainId, Signature, Transfer, Wire};

/// For fewer signatures, the library is faster.
const FEWEST_FOR_LANES: usize = 24;

impl Transfer {
    /// Checks this one signature. For many, [`all_signed`] is much faster.
    pub fn is_signed(&self, chain: &ChainId) -> bool {
        holds(&self.from, &namespace(chain), &self.payload(), &self.signature)
    }
}

/// Whether every signature holds. Takes any iterator, so that those already checked can be left out.
pub fn all_signed<'a>(chain: &ChainId, transfers: impl IntoIterator<Item = &'a Transfer>) -> bool {
    let namespace = namespace(chain);
    claims_hold(&Vec::from_iter(transfers.into_iter().map(|it| Claim::of(&namespace, it))))
}

/// That a key has signed a message.
pub(crate) struct Claim<'a> {
    namespace: &'a [u8],
    message: [u8; PAYLOAD_SIZE],
    length: usize,
    signer: Address,
    signature: Signature,
}

impl<'a> Claim<'a> {
    pub fn new(
        namespace: &'a [u8],
        signed: &[u8],
        signer: &Address,
        signature: &Signature,
    ) -> Self {
        let (mut message, length) = ([0; PAYLOAD_SIZE], signed.len());
        message[..length].copy_from_slice(signed);
        Self { namespace, message, length, signer: *signer, signature: *signature }
    }

    pub fn of(namespace: &'a [u8], plain: &Transfer) -> Self {
        Self::new(namespace, &plain.payload(), &plain.from, &plain.signature)
    }
}

pub(crate) fn holds(
    signer: &Address,
    namespace: &[u8],
    message: &[u8],
    signature: &Signature,
) -> bool {
    decode::<VerifyingKey>(signer, signature)
        .is_some_and(|(key, signature)| key.verify(namespace, message, &signature))
}

/// As a library's types. One refuses a key that is no curve point here, and the other when it checks.
fn decode<K: PublicKey>(signer: &Address, signature: &Signature) -> Option<(K, K::Signature)> {
    Some((Wire::from_bytes(&signer.0).ok()?, Wire::from_bytes(&signature.0).ok()?))
}

pub(crate) fn claims_hold(claims: &[Claim<'_>]) -> bool {
    if claims.is_empty() {
        return true;
    }
    #[cfg(feature = "hollow")]
    if let Some(hollow) = crate::hollow::get() {
        return hollow.all_signed(claims.len());
    }
    // So that one machine can run a network with both.
    let takes_other = cfg!(feature = "adversary")
        && std::env::var_os("KESTREL_OTHER_SIGNATURE_LIBRARY").is_some();
    if has_only_avx2() != takes_other {
        if claims.len() >= FEWEST_FOR_LANES
            && let Some(verdict) = claims_hold_in_lanes(claims)
        {
            return verdict;
        }
        claims_hold_by::<ed25519::PublicKey>(claims)
    } else {
        claims_hold_by::<VerifyingKey>(claims)
    }
}

/// [`VerifyingKey`] has vector code for AVX-512 and ARM only. See journal/mempool/signatures.md.
fn has_only_avx2() -> bool {
    cfg_select! {
        target_arch = "x86_64" => {
            is_x86_feature_detected!("avx2") && !is_x86_feature_detected!("avx512ifma")
        }
        _ => { false }
    }
}

fn claims_hold_in_lanes(claims: &[Claim<'_>]) -> Option<bool> {
    kestrel_lanes::all_hold(claims.iter().map(|it| {
        let (key, halves) = (it.signer.0, it.signature.0.as_chunks().0);
        let message = union_unique(it.namespace, &it.message[..it.length]);
        let challenge = Sha512::new_with_prefix(halves[0]).chain_update(key).chain_update(message);
        Signed {
            key,
            commitment: halves[0],
            response: halves[1],
            challenge: challenge.finalize().into(),
        }
    }))
}

fn claims_hold_by<K: PublicKey + BatchVerifier>(claims: &[Claim<'_>]) -> bool {
    let decoded = claims.iter().map(|it| Some((decode::<K>(&it.signer, &it.signature)?, it)));
    let Some(claims) = decoded.collect::<Option<Vec<_>>>() else {
        return false;
    };
    // Whoever can predict the weights can make two bad signatures cancel, so they are never seeded.
    K::verify_batch(
        &mut rand::rng(),
        &claims,
        |_, ((public_key, signature), claim)| BatchEntry {
            namespace: claim.namespace,
            message: &claim.message[..claim.length],
            public_key,
            signature,
        },
        &Sequential,
    )
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::{EdwardsPoint, Scalar};

    use super::*;
    use crate::testing::account_key;

    const CHAIN: ChainId = ChainId([0; 32]);

    fn batch_holds_by<K: PublicKey + BatchVerifier>(namespace: &[u8], batch: &[&Transfer]) -> bool {
        claims_hold_by::<K>(&Vec::from_iter(batch.iter().map(|it| Claim::of(namespace, it))))
    }

    fn batch_holds_in_lanes(namespace: &[u8], batch: &[&Transfer]) -> bool {
        let claims = Vec::from_iter(batch.iter().map(|it| Claim::of(namespace, it)));
        claims_hold_in_lanes(&claims).unwrap_or_else(|| claims_hold_by::<VerifyingKey>(&claims))
    }

    type Batch = fn(&[u8], &[&Transfer]) -> bool;
    const BATCHES: [Batch; 3] = [
        batch_holds_by::<VerifyingKey>,
        batch_holds_by::<ed25519::PublicKey>,
        batch_holds_in_lanes,
    ];

    #[test]
    #[ignore = "a measurement"]
    fn what_a_signature_costs_in_each_way() {
        let all = (0..8192).map(|it| account_key(it).transfer(&CHAIN, Address([7; 32]), 1, 0));
        let all = Vec::from_iter(all);
        for size in [4, 8, 12, 16, 24, 128, 512, 2048, 8192] {
            let (some, mut least) = (Vec::from_iter(&all[..size.max(1536)]), [f64::MAX; 3]);
            for (way, holds) in BATCHES.iter().enumerate().cycle().take(45) {
                let began = std::time::Instant::now();
                assert!(some.chunks(size).all(|it| holds(&namespace(&CHAIN), it)));
                least[way] =
                    least[way].min(began.elapsed().as_secs_f64() * 1e6 / some.len() as f64);
            }
            println!("{size:5}: {least:5.1?} µs by the first library, the second, and four lanes");
        }
    }

    fn crafted(key: [u8; 32], commitment: [u8; 32], response: [u8; 32]) -> Transfer {
        let signature = Signature([commitment, response].concat().try_into().unwrap());
        Transfer { from: Address(key), to: Address([7; 32]), amount: 1, nonce: 0, signature }
    }

    /// What a single check says, and each kind of batch too.
    fn verdict(transfer: &Transfer) -> bool {
        let honest = account_key(0).transfer(&CHAIN, Address([7; 32]), 1, 0);
        let (alone, batch) = (transfer.is_signed(&CHAIN), [&honest, transfer]);
        assert_eq!(
            BATCHES.map(|holds| holds(&namespace(&CHAIN), &batch)),
            [alone; 3],
            "{transfer:?}"
        );
        alone
    }

    #[test]
    fn all_processors_agree_on_points_of_small_order_and_on_odd_encodings() {
        // Those points, and every y that is not reduced, with either sign.
        let unreduced =
            (0xed..=0xff).map(|low| std::array::from_fn(|i| if i == 0 { low } else { 0xff }));
        let mut points = std::collections::BTreeSet::new();
        for mut point in EIGHT_TORSION.iter().map(|it| it.compress().0).chain(unreduced) {
            points.insert(point);
            point[31] ^= 0x80;
            points.insert(point);
        }
        let pairs =
            points.iter().flat_map(|key| points.iter().map(|it| crafted(*key, *it, [0; 32])));
        // ZIP 215 counts 14 encodings of points of small order.
        assert_eq!(pairs.filter(verdict).count(), 14 * 14);
    }

    #[test]
    fn all_processors_agree_on_points_of_mixed_order_and_on_unreduced_responses() {
        let (secret, nonce) = (Scalar::from(5u8), Scalar::from(9u8));
        for pair in 0..64 {
            let mixed = |scalar, torsion: usize| {
                (EdwardsPoint::mul_base(scalar) + EIGHT_TORSION[torsion]).compress().0
            };
            let (key, commitment) = (mixed(&secret, pair / 8), mixed(&nonce, pair % 8));
            let payload = crafted(key, commitment, [0; 32]).payload();
            let message = union_unique(&namespace(&CHAIN), &payload);
            let hash = Sha512::digest([&commitment, &key, &message[..]].concat());
            let response =
                (nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret).to_bytes();
            assert!(verdict(&crafted(key, commitment, response)));

            let (order_less_one, mut carry) = ((-Scalar::ONE).to_bytes(), 1 << 8);
            let plus_order = std::array::from_fn(|i| {
                carry = (carry >> 8) + u16::from(response[i]) + u16::from(order_less_one[i]);
                carry.to_le_bytes()[0]
            });
            assert!(!verdict(&crafted(key, commitment, plus_order)));
        }
    }

    #[test]
    fn all_processors_refuse_a_transfer_with_a_changed_byte() {
        for byte in 0..96 {
            let mut transfer = account_key(1).transfer(&CHAIN, Address([7; 32]), 1, 0);
            *transfer.from.0.iter_mut().chain(&mut transfer.signature.0).nth(byte).unwrap() ^= 0x80;
            assert!(!verdict(&transfer));
        }
    }

    /// There the challenge depends on the point's very bytes.
    #[test]
    fn all_processors_agree_on_an_odd_commitment_of_a_sound_key_in_batches_of_any_size() {
        let secret = Scalar::from(5u8);
        let key = EdwardsPoint::mul_base(&secret).compress().0;
        let unreduced_identity = std::array::from_fn(|i| if i == 0 { 0xee } else { 0xff });
        let signed = |hashed: [u8; 32]| {
            let payload = crafted(key, hashed, [0; 32]).payload();
            let message = union_unique(&namespace(&CHAIN), &payload);
            let hash = Sha512::digest([&hashed, &key, &message[..]].concat());
            let response = Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
            crafted(key, unreduced_identity, response.to_bytes())
        };
        let [good, bad] = [unreduced_identity, EIGHT_TORSION[0].compress().0].map(signed);
        assert!(verdict(&good) && !verdict(&bad));
        for holds in BATCHES {
            for size in [1, 9, 300, 1500] {
                let mut batch = vec![&good; size];
                assert!(holds(&namespace(&CHAIN), &batch));
                batch[size - 1] = &bad;
                assert!(!holds(&namespace(&CHAIN), &batch));
            }
        }
    }

    /// The commitment and the key have a part of small order, and often no other. With an `error`, it is forged.
    fn awkward(error: Scalar) -> Transfer {
        let draw = || {
            let any = Scalar::from_bytes_mod_order(rand::random());
            let scalar = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, any][rand::random_range(0..4)];
            let point = EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[rand::random_range(0..8)];
            let mut bytes = point.compress().0;
            if scalar == Scalar::ZERO && rand::random() {
                if bytes[0] < 2 {
                    bytes = std::array::from_fn(|i| if i == 0 { bytes[0] + 0xed } else { 0xff });
                }
                bytes[31] ^= rand::random::<u8>() & 0x80;
            }
            (scalar, bytes)
        };
        let ((secret, key), (nonce, commitment)) = (draw(), draw());
        let payload = crafted(key, commitment, [0; 32]).payload();
        let message = union_unique(&namespace(&CHAIN), &payload);
        let hash = Sha512::digest([&commitment, &key, &message[..]].concat());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret + error;
        crafted(key, commitment, response.to_bytes())
    }

    /// `CASES` makes it go on for longer.
    #[test]
    fn all_processors_agree_on_random_batches_and_let_no_two_errors_cancel() {
        for case in 0..30 * std::env::var("CASES").map_or(1, |it| it.parse().unwrap()) {
            let most = 1 << if case % 500 == 499 { 14 } else { rand::random_range(0..9) };
            let size = rand::random_range(1..=most);
            let mut batch = Vec::from_iter((0..size).map(|_| awkward(Scalar::ZERO)));
            let (at, error) = (rand::random_range(0..size), Scalar::from(rand::random::<u128>()));
            match case % 3 {
                0 => {}
                1 => drop(batch.splice(at..at, [awkward(error), awkward(-error)])),
                _ => {
                    let Transfer { from, signature, .. } = &mut batch[at];
                    let byte = from.0.iter_mut().chain(&mut signature.0).nth(case / 3 % 96);
                    *byte.unwrap() ^= 1 << rand::random_range(0..8);
                }
            }
            // A point of small order can turn into another.
            let wanted = case % 3 == 0 || (case % 3 == 2 && batch[at].is_signed(&CHAIN));
            let verdicts = BATCHES.map(|holds| holds(&namespace(&CHAIN), &Vec::from_iter(&batch)));
            assert_eq!(verdicts, [wanted; 3], "{batch:?}");
        }
    }
}
