//! Four numbers modulo p = 2^255 - 19 at a time, one in each lane.
//!
//! A number has ten limbs, worth 26 and 25 bits in turn. Sums are not carried, so the type says how large
//! limbs can be: those of an `Fe<N>` are below 1.01 N times their worth. Each operation states what it needs,
//! and the compiler checks that. So no input can make a limb overflow.

#![expect(clippy::absurd_extreme_comparisons, reason = "each! repeats a body for every index")]

use std::arch::x86_64::*;

pub type Lanes = __m256i;

#[derive(Clone, Copy)]
pub struct Fe<const N: u64 = 1>(pub [Lanes; 10]);

/// Repeats the body with a constant, since the compiler unrolls no loops this long.
macro_rules! each {
    ($i:ident in $($n:literal)* => $body:block) => { $({ const $i: usize = $n; $body })* };
    ($i:ident => $body:block) => { each!($i in 0 1 2 3 4 5 6 7 8 9 => $body) };
}
macro_rules! limbs {
    ($i:ident => $limb:expr) => {{
        let mut all = [_mm256_setzero_si256(); 10];
        each!($i => { all[$i] = $limb; });
        all
    }};
}
pub(crate) use {each, limbs};

pub const fn bits(limb: usize) -> usize {
    26 - limb % 2
}

/// The limbs of the low 255 bits, which may be p or more.
pub const fn limbs_of(bytes: &[u8; 32]) -> [u64; 10] {
    let mut limbs = [0; 10];
    each!(I => {
        let (from, rest) = ((51 * I).div_ceil(2), bytes.split_at((51 * I).div_ceil(2) / 8).1);
        let word = u32::from_le_bytes([rest[0], rest[1], rest[2], rest[3]]) as u64;
        limbs[I] = word >> (from % 8) & ((1 << bits(I)) - 1);
    });
    limbs
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn splat(number: u64) -> Lanes {
    _mm256_set1_epi64x(number as i64)
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn lanes([a, b, c, d]: [u64; 4]) -> Lanes {
    _mm256_setr_epi64x(a as i64, b as i64, c as i64, d as i64)
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn numbers(it: Lanes) -> [u64; 4] {
    let (a, b) = (_mm256_extract_epi64::<0>(it), _mm256_extract_epi64::<1>(it));
    let (c, d) = (_mm256_extract_epi64::<2>(it), _mm256_extract_epi64::<3>(it));
    [a as u64, b as u64, c as u64, d as u64]
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn is_all(mask: Lanes) -> bool {
    _mm256_movemask_epi8(mask) == -1
}

/// The products of the low 32 bits. With the intrinsic, the compiler takes three multiplications wherever
/// it has proved the high bits to be zero and then forgotten it.
#[inline]
#[target_feature(enable = "avx2")]
#[allow(unsafe_code, reason = "see above")]
fn times(a: Lanes, b: Lanes) -> Lanes {
    let product;
    // SAFETY: The instruction is AVX2's, and touches only these registers.
    unsafe {
        std::arch::asm!(
            "vpmuludq {}, {}, {}", lateout(ymm_reg) product, in(ymm_reg) a, in(ymm_reg) b,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    product
}

/// Cuts a limb to its worth, and returns what was over.
#[inline]
#[target_feature(enable = "avx2")]
fn cut<const I: usize>(limbs: &mut [Lanes; 10]) -> Lanes {
    let limb = limbs[I];
    limbs[I] = _mm256_and_si256(limb, splat((1 << bits(I)) - 1));
    if bits(I) == 26 { _mm256_srli_epi64::<26>(limb) } else { _mm256_srli_epi64::<25>(limb) }
}

/// For limbs below 2^64 - 2^40. Afterwards limb 1 is at most 2^18 over its worth, and limb 5 at most 2^13.
#[inline]
#[target_feature(enable = "avx2")]
fn carried(mut h: [Lanes; 10]) -> Fe {
    each!(I in 0 4 1 5 2 6 3 7 4 8 => { h[I + 1] = _mm256_add_epi64(cut::<I>(&mut h), h[I + 1]); });
    // What is over 2^255 has up to 39 bits, and comes back 19 times.
    let over = cut::<9>(&mut h);
    let (low, high) = (_mm256_and_si256(over, splat((1 << 26) - 1)), _mm256_srli_epi64::<26>(over));
    h[0] = _mm256_add_epi64(h[0], times(low, splat(19)));
    h[1] = _mm256_add_epi64(_mm256_add_epi64(h[1], times(high, splat(19))), cut::<0>(&mut h));
    Fe(h)
}

impl<const N: u64> Fe<N> {
    /// The same number in each lane. Its limbs must fit `N`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn splat(limbs: &[u64; 10]) -> Self {
        Fe(limbs!(I => splat(limbs[I])))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add<const SUM: u64, const M: u64>(&self, other: &Fe<M>) -> Fe<SUM> {
        const { assert!(N + M <= SUM && SUM <= 8) };
        Fe(limbs!(I => _mm256_add_epi64(self.0[I], other.0[I])))
    }

    /// Adds 2p first, so that no limb goes below zero.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn sub<const SUM: u64>(&self, other: &Fe) -> Fe<SUM> {
        self.add(&other.neg())
    }

    /// `other` in the lanes whose mask is set.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn or_where<const M: u64>(&self, mask: Lanes, other: &Fe<M>) -> Fe<M> {
        const { assert!(N <= M) };
        Fe(limbs!(I => _mm256_blendv_epi8(self.0[I], other.0[I], mask)))
    }

    /// 19 times a limb of `other` must fit 32 bits. The largest sum of products is 124.5 × 2^52 times both sizes.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn mul<const M: u64>(&self, other: &Fe<M>) -> Fe {
        const { assert!(M <= 3 && N * M <= 31) };
        let (f, g) = (&self.0, &other.0);
        let (wrapped, mut h) = (limbs!(I => times(g[I], splat(19))), limbs!(_I => splat(0)));
        each!(I => {
            // The product of two limbs of 25 bits stands one bit higher than the limb that it goes to.
            let factors = [f[I], _mm256_add_epi64(f[I], f[I])];
            each!(J => {
                let product = times(factors[I & J & 1], if I + J > 9 { wrapped[J] } else { g[J] });
                h[(I + J) % 10] = _mm256_add_epi64(h[(I + J) % 10], product);
            });
        });
        carried(h)
    }

    /// The one form that is below p.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn reduced(&self) -> Fe {
        // It is below 2p now, and at least p if adding 19 reaches 2^255.
        let mut h = carried(self.0).0;
        let (mut probe, mut carry) = (h, splat(19));
        each!(I => {
            probe[I] = _mm256_add_epi64(probe[I], carry);
            carry = cut::<I>(&mut probe);
        });
        h[0] = _mm256_add_epi64(h[0], times(carry, splat(19)));
        each!(I in 0 1 2 3 4 5 6 7 8 => { h[I + 1] = _mm256_add_epi64(cut::<I>(&mut h), h[I + 1]); });
        cut::<9>(&mut h);
        Fe(h)
    }

    /// A mask.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn is_zero(&self) -> Lanes {
        let (limbs, mut any) = (self.reduced().0, splat(0));
        each!(I => { any = _mm256_or_si256(any, limbs[I]); });
        _mm256_cmpeq_epi64(any, splat(0))
    }
}

impl Fe {
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn neg(&self) -> Fe<2> {
        let twice_p = |limb| (2 << bits(limb)) - if limb == 0 { 38 } else { 2 };
        Fe(limbs!(I => _mm256_sub_epi64(splat(twice_p(I)), self.0[I])))
    }

    /// Squares it `count` times.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn squared(&self, count: usize) -> Fe {
        let mut f = self.0;
        for _ in 0..count {
            let twice = limbs!(I => _mm256_add_epi64(f[I], f[I]));
            // Where J is odd, this brings one factor of 2 along.
            let wrapped = limbs!(J => times(f[J], splat(19 << (J & 1))));
            let mut h = limbs!(_I => splat(0));
            each!(I => { each!(J => { if const { I <= J } {
                let wraps = I + J > 9;
                let twos = usize::from(I != J) + (I & J & 1) - usize::from(wraps && J & 1 == 1);
                let right = if wraps { wrapped[J] } else if twos == 2 { twice[J] } else { f[J] };
                let product = times(if twos > 0 { twice[I] } else { f[I] }, right);
                h[(I + J) % 10] = _mm256_add_epi64(h[(I + J) % 10], product);
            } }); });
            f = carried(h).0;
        }
        Fe(f)
    }

    /// To the power of (p - 5) / 8, which is 2^252 - 3. `ones_N` has an exponent of N ones.
    #[target_feature(enable = "avx2")]
    pub fn to_p58(self) -> Fe {
        let square = self.squared(1);
        let ninth = square.squared(2).mul(&self);
        let ones_5 = ninth.mul(&square).squared(1).mul(&ninth);
        let ones_10 = ones_5.squared(5).mul(&ones_5);
        let ones_20 = ones_10.squared(10).mul(&ones_10);
        let ones_50 = ones_20.squared(20).mul(&ones_20).squared(10).mul(&ones_10);
        let ones_100 = ones_50.squared(50).mul(&ones_50);
        let ones_250 = ones_100.squared(100).mul(&ones_100).squared(50).mul(&ones_50);
        ones_250.squared(2).mul(&self)
    }
}
