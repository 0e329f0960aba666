//! Against plain big numbers, and against `curve25519-dalek`. `CASES` makes the random ones go on for longer.
#![allow(unsafe_code, reason = "the tests ask for AVX2 first")]

use std::array::from_fn;

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
    traits::VartimeMultiscalarMul,
};
use num_bigint::BigUint;
use rand::{random, random_range};

use super::*;
use crate::field::{Fe, bits, lanes, numbers};

fn cases(usual: usize) -> std::ops::Range<usize> {
    assert!(is_x86_feature_detected!("avx2"));
    0..usual * std::env::var("CASES").map_or(1, |it| it.parse().expect("a number"))
}

fn p() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn most(size: u64, limb: usize) -> u64 {
    (size << bits(limb)) * 101 / 100
}

/// Most limbs are at an edge, and in the first lane all are as large as they can be.
#[target_feature(enable = "avx2")]
fn awkward<const N: u64>() -> Fe<N> {
    let is_near_p = random();
    Fe(from_fn(|limb| {
        let (most, full) = (most(N, limb), (1 << bits(limb)) - 1);
        let any = || [0, 1, full, full + 1, most, random_range(0..most)][random_range(0..6)];
        let near_p = if limb == 0 { full - 22 + random_range(0..40) } else { full };
        lanes([most, any(), any(), if is_near_p { near_p } else { 0 }])
    }))
}

#[target_feature(enable = "avx2")]
fn values<const N: u64>(it: &Fe<N>) -> [BigUint; 4] {
    from_fn(|lane| {
        let limbs = it.0.iter().map(|it| numbers(*it)[lane]).enumerate();
        let limbs = limbs.inspect(|(limb, number)| assert!(*number <= most(N, *limb)));
        limbs.map(|(limb, number)| BigUint::from(number) << (51 * limb).div_ceil(2)).sum()
    })
}

#[test]
fn the_field_agrees_with_big_numbers_at_the_largest_limbs_that_the_types_allow() {
    for _ in cases(2000) {
        unsafe {
            let (f, g, h) = (awkward::<8>(), awkward::<3>(), awkward::<1>());
            let [fs, gs, hs] = [values(&f), values(&g), values(&h)];
            for lane in 0..4 {
                let same = |got: [BigUint; 4], wanted| assert_eq!(&got[lane] % p(), wanted % p());
                same(values(&f.mul(&g)), &fs[lane] * &gs[lane]);
                same(values(&h.squared(2)), hs[lane].pow(4));
                same(values(&g.sub::<5>(&h)), &gs[lane] + 2u8 * p() - &hs[lane]);
                assert_eq!(values(&f.reduced())[lane], &fs[lane] % p());
                assert_eq!(numbers(h.is_zero())[lane] != 0, &hs[lane] % p() == BigUint::ZERO);
            }
        }
    }
}

#[test]
fn a_number_with_a_single_bit_is_not_zero() {
    for (limb, bit) in cases(10).flat_map(|it| (0..bits(it % 10)).map(move |bit| (it % 10, bit))) {
        let limbs = from_fn(|at| u64::from(at == limb) << bit);
        assert_eq!(unsafe { numbers(Fe::<1>::splat(&limbs).is_zero()) }, [0; 4]);
    }
}

/// The y for an x next to 0 or p, if there is one. Only such an x can come out of a product unreduced.
fn beside_a_small_x() -> [u8; 32] {
    let (p, xx) = (&p(), BigUint::from(random_range(1..40u8)).pow(2));
    let inverse = (121_666u32 + 121_665u32 * &xx).modinv(p).expect("it is below p");
    let yy = 121_666u32 * (1u8 + xx) * inverse % p;
    let mut y = yy.modpow(&((p + 3u8) / 8u8), p);
    if y.pow(2) % p != yy {
        y = y * BigUint::from(2u8).modpow(&(p / 4u8), p) % p;
    }
    let bytes = if random() { y } else { p - y }.to_bytes_le();
    from_fn(|at| bytes.get(at).copied().unwrap_or(0))
}

/// Half of them are no points. Many have a y next to 0, p or 2^255.
fn any_encoding() -> [u8; 32] {
    let mut bytes = match random_range(0..5) {
        3 => beside_a_small_x(),
        0 => EIGHT_TORSION[random_range(0..8)].compress().0,
        1 => from_fn(|at| if at == 0 { random() } else { 0xff }),
        2 => from_fn(|at| if at == 0 { random() } else { 0 }),
        _ => random(),
    };
    bytes[31] ^= random::<u8>() & 0x80;
    bytes
}

fn any_factor() -> Scalar {
    let power = (0..random_range(0..253)).fold(Scalar::ONE, |it, _| it + it);
    let any = [Scalar::from(random::<u128>()), Scalar::from_bytes_mod_order(random())];
    [Scalar::ZERO, -Scalar::ONE, power, power - Scalar::ONE, any[0], any[1]][random_range(0..6)]
}

#[test]
fn just_the_encodings_that_the_library_takes_are_points() {
    for _ in cases(3000) {
        let (bytes, mut terms) = (any_encoding(), vec![([0; 32], [0; 32]); random_range(0..6)]);
        terms.insert(random_range(0..=terms.len()), (bytes, [0; 32]));
        let is_point = CompressedEdwardsY(bytes).decompress().is_some();
        assert_eq!(vanishes(&terms), Some(is_point), "{terms:?}");
    }
}

#[test]
fn a_sum_vanishes_just_if_the_librarys_does_at_every_width() {
    for case in cases(270) {
        let point = |bytes| Some((bytes, CompressedEdwardsY(bytes).decompress()?));
        let some = Vec::from_iter(std::iter::repeat_with(any_encoding).filter_map(point).take(9));
        // Equal points meet in one bucket.
        let drawn = (0..random_range(0..40)).map(|_| (some[random_range(0..9)], any_factor()));
        let drawn = Vec::from_iter(drawn);
        let (factors, points) = (drawn.iter().map(|it| it.1), drawn.iter().map(|it| it.0.1));
        let sum = EdwardsPoint::vartime_multiscalar_mul(factors, points);
        for error in [Scalar::ZERO, any_factor()] {
            let rest = EdwardsPoint::mul_base(&error) + EIGHT_TORSION[random_range(0..8)] - sum;
            let mut terms = Vec::from_iter(drawn.iter().map(|(it, by)| (it.0, by.to_bytes())));
            terms.push((rest.compress().0, Scalar::ONE.to_bytes()));
            let verdict = unsafe { sum::vanishes_by(&terms, 3 + case % 9) };
            assert_eq!(verdict, error == Scalar::ZERO, "{terms:?}");
        }
    }
}
