//! SHA-256 (FIPS 180-4) of sixteen nodes at once, one in each lane of an AVX-512 vector.
//!
//! That takes under half the time of one hash after another with the processor's SHA instructions.
//! It is written here because the library that we had it from brings over a hundred other crates.

use std::arch::x86_64::*;

use super::{END_MARK, Hash, INITIAL_STATE, LANES, MAX_BYTES_IN_ONE_BLOCK, Preimage};

/// One 32-bit word of each of the sixteen hashes.
type Words = __m512i;

const ROUND_CONSTANTS: [[u32; 16]; 4] = [
    [
        0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4,
        0xab1c5ed5, 0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe,
        0x9bdc06a7, 0xc19bf174,
    ],
    [
        0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc,
        0x76f988da, 0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147,
        0x06ca6351, 0x14292967,
    ],
    [
        0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e,
        0x92722c85, 0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624,
        0xf40e3585, 0x106aa070,
    ],
    [
        0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f,
        0x682e6ff3, 0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb,
        0xbef9a3f7, 0xc67178f2,
    ],
];

/// Truth tables for `_mm512_ternarylogic_epi32`, as functions of its three operands.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

/// Proof that the processor has the instructions.
#[derive(Clone, Copy)]
pub(super) struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        let has_them = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
        has_them.then_some(Self(()))
    }

    /// The hash of each lane's preimage.
    #[expect(unsafe_code, reason = "the instructions are not part of the baseline target")]
    #[inline]
    pub fn hash<'a>(self, lane: impl Fn(usize) -> Preimage<'a>) -> [Hash; LANES] {
        // SAFETY: Only `detect` makes a `Self`, and it has found both features.
        unsafe { hash(lane) }
    }
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash<'a>(lane: impl Fn(usize) -> Preimage<'a>) -> [Hash; LANES] {
    let (mut rows, mut domains, mut used) = ([splat(0); LANES], [0; LANES], [0; LANES]);
    for at in 0..LANES {
        let preimage = lane(at);
        let first = _mm512_castsi256_si512(bytemuck::cast(*preimage.first));
        rows[at] = swap_bytes(_mm512_inserti64x4::<1>(first, bytemuck::cast(*preimage.second)));
        (domains[at], used[at]) = (preimage.domain, preimage.used);
    }
    let lengths = _mm512_add_epi32(_mm512_cvtepu8_epi32(bytemuck::cast(used)), splat(33));
    let bit_lengths = _mm512_slli_epi32::<3>(lengths);
    let is_long = _mm512_cmpgt_epi32_mask(lengths, splat(MAX_BYTES_IN_ONE_BLOCK as u32));
    let mark = _mm512_rorv_epi32(splat(u32::from(END_MARK) << 24), bit_lengths);
    let marked = |word, number| {
        let ends_here = _mm512_cmpeq_epi32_mask(_mm512_srli_epi32::<2>(lengths), splat(number));
        _mm512_mask_or_epi32(word, ends_here, word, mark)
    };

    // The domain comes first, and moves every other byte along.
    let mut block = transpose(rows);
    let mut carried = _mm512_slli_epi32::<24>(_mm512_cvtepu8_epi32(bytemuck::cast(domains)));
    for (number, word) in (0..).zip(&mut block) {
        let moved = _mm512_or_si512(carried, _mm512_srli_epi32::<8>(*word));
        (carried, *word) = (_mm512_slli_epi32::<24>(*word), marked(moved, number));
    }
    // A message's last block ends with its length in bits. A long one goes on into a second block.
    block[15] = _mm512_mask_blend_epi32(is_long, bit_lengths, block[15]);
    let mut state = compress(INITIAL_STATE.map(|word| splat(word)), block);
    if is_long != 0 {
        let mut block = [splat(0); 16];
        (block[0], block[15]) = (marked(carried, 16), bit_lengths);
        let long = compress(state, block);
        for (word, long) in state.iter_mut().zip(long) {
            *word = _mm512_mask_blend_epi32(is_long, *word, long);
        }
    }

    // Each vector now gets the eight words of two hashes.
    let mut hashes = [Hash::EMPTY; LANES];
    for (pair, words) in hashes.chunks_exact_mut(2).zip(transpose(state)) {
        let bytes = bytes(swap_bytes(words));
        pair[0].0.copy_from_slice(&bytes[..32]);
        pair[1].0.copy_from_slice(&bytes[32..]);
    }
    hashes
}

/// The compression function, with the standard's names. `w` holds the last 16 words of the schedule.
#[target_feature(enable = "avx512f")]
fn compress(state: [Words; 8], mut w: [Words; 16]) -> [Words; 8] {
    let add = |a, b| _mm512_add_epi32(a, b);
    // Two rotations to the right and a third rotation or shift, all XORed.
    macro_rules! sigma {
        ($x:expr, $first:literal, $second:literal, $third:ident $bits:literal) => {
            _mm512_ternarylogic_epi32::<XOR>(
                _mm512_ror_epi32::<$first>($x),
                _mm512_ror_epi32::<$second>($x),
                $third::<$bits>($x),
            )
        };
    }
    let [mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h] = state;
    for (pass, constants) in ROUND_CONSTANTS.iter().enumerate() {
        // Sixteen rounds are written out, so that `w` stays in registers.
        macro_rules! rounds {
            ($($t:literal)+) => {$(
                if pass > 0 {
                    let s0 = sigma!(w[($t + 1) % 16], 7, 18, _mm512_srli_epi32 3);
                    let s1 = sigma!(w[($t + 14) % 16], 17, 19, _mm512_srli_epi32 10);
                    w[$t] = add(add(w[$t], s0), add(w[($t + 9) % 16], s1));
                }
                let choice = _mm512_ternarylogic_epi32::<CHOOSE>(e, f, g);
                let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
                let t1 = add(add(h, add(w[$t], splat(constants[$t]))), choice);
                let t1 = add(t1, sigma!(e, 6, 11, _mm512_ror_epi32 25));
                let t2 = add(majority, sigma!(a, 2, 13, _mm512_ror_epi32 22));
                (h, g, f, e, d, c, b, a) = (g, f, e, add(d, t1), c, b, a, add(t1, t2));
            )+};
        }
        rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    let mut next = [a, b, c, d, e, f, g, h];
    for (word, before) in next.iter_mut().zip(state) {
        *word = add(*word, before);
    }
    next
}

/// Takes `N` rows of 16 words, where `N` is a power of two, and gives their words column by column.
/// Each pass interleaves the first half of all the words with the second half.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose<const N: usize>(mut rows: [Words; N]) -> [Words; N] {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_add_epi32(low, splat(8));
    for _ in 0..N.ilog2() {
        let before = rows;
        for row in 0..N / 2 {
            let (first, second) = (before[row], before[row + N / 2]);
            rows[2 * row] = _mm512_permutex2var_epi32(first, low, second);
            rows[2 * row + 1] = _mm512_permutex2var_epi32(first, high, second);
        }
    }
    rows
}

/// Between big-endian words and the processor's own.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn swap_bytes(words: Words) -> Words {
    _mm512_shuffle_epi8(words, _mm512_setr4_epi32(0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn splat(word: u32) -> Words {
    _mm512_set1_epi32(word.cast_signed())
}

#[inline]
fn bytes(vector: Words) -> [u8; 64] {
    bytemuck::cast(vector)
}
