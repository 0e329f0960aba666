//! A sum of multiples of points, by Pippenger's method.
//!
//! Each factor is cut into signed digits. For each place, every point goes into the bucket of its digit, and the
//! buckets are then added up, each as often as its digit says. The four lanes work on four neighbouring places,
//! so they never meet in a bucket.

use std::{arch::x86_64::*, array::from_fn};

use crate::{
    Term,
    curve::{Points, decompress},
    field::{Fe, Lanes, each, lanes, splat},
};

/// One point: its 40 limbs in order, in 32 bits each.
type Bucket = [Lanes; 5];

#[target_feature(enable = "avx2")]
pub fn vanishes(terms: &[Term]) -> bool {
    // In multiplications, where half of the factors have 128 bits.
    let cost = |width: &usize| {
        let rounds = |bits: usize| bits.div_ceil(4 * width);
        7 * terms.len() / 2 * (rounds(254) + rounds(129)) + (10 << width) * rounds(254)
    };
    vanishes_by(terms, (3..=11).min_by_key(cost).unwrap_or(3))
}

#[target_feature(enable = "avx2")]
pub fn vanishes_by(terms: &[Term], width: usize) -> bool {
    let mut addends = Vec::with_capacity(terms.len() + 3);
    for four in terms.chunks(4) {
        let Some(four) = decompress(from_fn(|lane| &four[lane % four.len()].0)) else {
            return false;
        };
        addends.extend(four);
    }
    let (most, mut buckets, mut sum) = (1 << (width - 1), Vec::new(), Points::neutral());
    let mut empty = [[splat(0); 5]; 4];
    store(&mut empty, [0, 1, 2, 3], &sum);
    for round in digits(terms, width).iter().rev() {
        buckets.clear();
        // A digit of zero has a bucket too, which is never read.
        buckets.resize(4 * (most + 1), empty[0]);
        for (digits, addend) in round.iter().zip(&addends).filter(|(it, _)| **it != [0; 4]) {
            let at = from_fn(|lane| 4 * usize::from(digits[lane].unsigned_abs()) + lane);
            let takes = lanes(digits.map(|it| if it < 0 { u64::MAX } else { 0 }));
            let added = load(&buckets, at).add_or_take(addend, takes);
            store(&mut buckets, at, &added);
        }
        let (mut above, mut places) = (Points::neutral(), Points::neutral());
        for digit in (1..=most).rev() {
            above = above.add(&load(&buckets, from_fn(|lane| 4 * digit + lane)));
            places = places.add(&above);
        }
        for lane in (0..4).rev() {
            sum = doubled(sum, width).add(&places.lane(lane));
        }
    }
    doubled(sum, 3).are_neutral()
}

#[target_feature(enable = "avx2")]
fn doubled(mut points: Points, count: usize) -> Points {
    (0..count).for_each(|_| points = points.add(&points));
    points
}

/// For each four places, from the lowest, each term's digits. They lie above -2^(width - 1), and up to its
/// positive. With 254 bits or more, the highest place takes the last carry.
fn digits(terms: &[Term], width: usize) -> Vec<Vec<[i16; 4]>> {
    let mut rounds = vec![vec![[0; 4]; terms.len()]; 254_usize.div_ceil(4 * width)];
    for (term, (_, factor)) in terms.iter().enumerate() {
        let (mut padded, mut carry) = ([0; 48], 0);
        padded[..32].copy_from_slice(factor);
        for place in 0..4 * rounds.len() {
            let word = i32::from_le_bytes(from_fn(|byte| padded[place * width / 8 + byte]));
            let digit = carry + (word >> (place * width % 8) & ((1 << width) - 1));
            carry = i32::from(digit > 1 << (width - 1));
            rounds[place / 4][term][place % 4] = (digit - (carry << width)) as i16;
        }
    }
    rounds
}

#[inline]
#[target_feature(enable = "avx2")]
fn load(buckets: &[Bucket], at: [usize; 4]) -> Points {
    let ([a, b, c, d], mut all) = (at.map(|it| &buckets[it]), [Fe([splat(0); 10]); 4]);
    each!(ROW in 0 1 2 3 4 => {
        let pairs = transposed([a[ROW], b[ROW], c[ROW], d[ROW]]);
        each!(PAIR in 0 1 2 3 => {
            let (part, limb) = ((4 * ROW + PAIR) / 5, (4 * ROW + PAIR) % 5 * 2);
            all[part].0[limb] = _mm256_and_si256(pairs[PAIR], splat(u32::MAX.into()));
            all[part].0[limb + 1] = _mm256_srli_epi64::<32>(pairs[PAIR]);
        });
    });
    Points(all)
}

#[inline]
#[target_feature(enable = "avx2")]
fn store(buckets: &mut [Bucket], at: [usize; 4], Points(all): &Points) {
    each!(ROW in 0 1 2 3 4 => {
        let mut pairs = [splat(0); 4];
        each!(PAIR in 0 1 2 3 => {
            let (part, limb) = ((4 * ROW + PAIR) / 5, (4 * ROW + PAIR) % 5 * 2);
            let high = _mm256_slli_epi64::<32>(all[part].0[limb + 1]);
            pairs[PAIR] = _mm256_or_si256(all[part].0[limb], high);
        });
        let rows = transposed(pairs);
        each!(LANE in 0 1 2 3 => { buckets[at[LANE]][ROW] = rows[LANE]; });
    });
}

#[inline]
#[target_feature(enable = "avx2")]
fn transposed([a, b, c, d]: [Lanes; 4]) -> [Lanes; 4] {
    let even = (_mm256_unpacklo_epi64(a, b), _mm256_unpacklo_epi64(c, d));
    let odd = (_mm256_unpackhi_epi64(a, b), _mm256_unpackhi_epi64(c, d));
    [
        _mm256_permute2x128_si256::<0x20>(even.0, even.1),
        _mm256_permute2x128_si256::<0x20>(odd.0, odd.1),
        _mm256_permute2x128_si256::<0x31>(even.0, even.1),
        _mm256_permute2x128_si256::<0x31>(odd.0, odd.1),
    ]
}
