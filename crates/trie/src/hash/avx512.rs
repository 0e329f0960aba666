//! SHA-256 (FIPS 180-4) of sixteen nodes at once, one in each lane of an AVX-512 vector.
//!
//! That takes under half the time of one hash after another with the processor's SHA instructions.
//! It is written here because the library that we had it from brings over a hundred other crates.

use std::arch::x86_64::*;

use super::standard::*;
use super::{Hash, LANES, LEAF_DOMAIN, Preimage};

/// One 32-bit word of each of the sixteen hashes.
type Words = __m512i;

/// Truth tables for `_mm512_ternarylogic_epi32`, as functions of its three operands.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")
}

/// [`hash_each`](super::hash_each) for a `group` of at most [`LANES`].
#[target_feature(enable = "avx512f,avx512bw")]
pub(super) fn hash<I, N: ?Sized>(
    group: &[I],
    nodes: &mut N,
    get: &impl for<'a> Fn(&'a N, &'a I) -> Preimage<'a>,
    put: &impl Fn(&mut N, &I, Hash),
) {
    let Some(last) = group.len().checked_sub(1) else { return };
    let (mut rows, mut used) = ([splat(0); LANES], [0; LANES]);
    for (lane, row) in rows.iter_mut().enumerate() {
        let node = get(nodes, &group[lane.min(last)]);
        let first = _mm512_castsi256_si512(bytemuck::cast(*node.first));
        *row = swap_bytes(_mm512_inserti64x4::<1>(first, bytemuck::cast(*node.second)));
        used[lane] = node.used;
    }
    // The domain comes first, and moves every other byte along.
    let (mut block, domain) = (transpose(rows), get(nodes, &group[0]).domain);
    let mut carried = splat(u32::from(domain) << 24);
    for word in &mut block {
        let moved = _mm512_or_si512(carried, _mm512_srli_epi32::<8>(*word));
        (carried, *word) = (_mm512_slli_epi32::<24>(*word), moved);
    }
    let state = if domain == LEAF_DOMAIN {
        leaves(block, carried, used)
    } else {
        let end = _mm512_or_si512(carried, splat(u32::from(END_MARK) << 16));
        second_block(&compress(&INITIAL_STATE.map(|word| splat(word)), &block), end, splat(8 * 65))
    };
    // Each vector now gets the eight words of two hashes.
    for (pair, words) in transpose(state).into_iter().enumerate() {
        let [one, other]: [[u8; 32]; 2] = bytemuck::cast(swap_bytes(words));
        put(nodes, &group[last.min(2 * pair)], Hash(one));
        put(nodes, &group[last.min(2 * pair + 1)], Hash(other));
    }
}

/// `carried` is the byte that the `block` had no room for.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn leaves(mut block: [Words; 16], carried: Words, used: [u8; LANES]) -> [Words; 8] {
    let lengths = _mm512_add_epi32(_mm512_cvtepu8_epi32(bytemuck::cast(used)), splat(33));
    let bit_lengths = _mm512_slli_epi32::<3>(lengths);
    let is_long = _mm512_cmpgt_epi32_mask(lengths, splat(MAX_BYTES_IN_ONE_BLOCK as u32));
    let mark = _mm512_rorv_epi32(splat(u32::from(END_MARK) << 24), bit_lengths);
    let marked = |word, number| {
        let ends_here = _mm512_cmpeq_epi32_mask(_mm512_srli_epi32::<2>(lengths), splat(number));
        _mm512_mask_or_epi32(word, ends_here, word, mark)
    };
    (8..16).for_each(|number| block[number] = marked(block[number], number as u32));
    // A message's last block ends with its length in bits. A long one goes on into a second block.
    block[15] = _mm512_mask_blend_epi32(is_long, bit_lengths, block[15]);
    let mut state = compress(&INITIAL_STATE.map(|word| splat(word)), &block);
    if is_long != 0 {
        let long = second_block(&state, marked(carried, 16), bit_lengths);
        for (word, long) in state.iter_mut().zip(long) {
            *word = _mm512_mask_blend_epi32(is_long, *word, long);
        }
    }
    state
}

/// It has only a first word and a length.
#[inline]
#[target_feature(enable = "avx512f")]
fn second_block(state: &[Words; 8], first: Words, bit_lengths: Words) -> [Words; 8] {
    let mut block = [splat(0); 16];
    (block[0], block[15]) = (first, bit_lengths);
    compress(state, &block)
}

/// One copy serves all blocks. Copies that knew more of theirs would together outgrow the processor's
/// cache of decoded instructions.
#[inline(never)]
#[target_feature(enable = "avx512f")]
fn compress(state: &[Words; 8], block: &[Words; 16]) -> [Words; 8] {
    let add = |a, b| _mm512_add_epi32(a, b);
    let rotate = |a, bits| _mm512_rorv_epi32(a, splat(bits));
    let shift = |a, bits| _mm512_srlv_epi32(a, splat(bits));
    let xor = |a, b, c| _mm512_ternarylogic_epi32::<XOR>(a, b, c);
    let choose = |a, b, c| _mm512_ternarylogic_epi32::<CHOOSE>(a, b, c);
    let majority = |a, b, c| _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
    let (state, mut w) = (*state, *block);
    compress!((add, rotate, shift, xor, choose, majority), state, w)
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
