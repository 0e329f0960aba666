//! SHA-256 of eight nodes at once, for a processor that has neither AVX-512 nor SHA instructions.

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::cast;

use super::standard::*;
use super::{Hash, Preimage};

pub(super) const AT_ONCE: usize = 8;

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
}

#[target_feature(enable = "avx2")]
pub(super) fn hash(lanes: &[Preimage<'_>; AT_ONCE], hashes: &mut [Hash; AT_ONCE]) {
    let (padded, mut state) = (lanes.map(Preimage::padded), INITIAL_STATE.map(splat));
    for block in 0..1 + usize::from(lanes.iter().any(Preimage::is_long)) {
        let blocks = padded.each_ref().map(|blocks| blocks[block].as_chunks().0);
        state = compress(state, from_fn(|at| cast(blocks.map(|it| u32::from_be_bytes(it[at])))));
        let words: [[u32; AT_ONCE]; 8] = cast(state);
        for lane in (0..AT_ONCE).filter(|lane| block == 0 || lanes[*lane].is_long()) {
            hashes[lane] = Hash::of_state(from_fn(|at| words[at][lane]));
        }
    }
}

#[target_feature(enable = "avx2")]
fn compress(state: [__m256i; 8], mut w: [__m256i; 16]) -> [__m256i; 8] {
    let add = |a, b| _mm256_add_epi32(a, b);
    let differ = |a, b| _mm256_xor_si256(a, b);
    let shift = |a, bits| _mm256_srlv_epi32(a, splat(bits));
    let rotate = |a, bits| differ(shift(a, bits), _mm256_sllv_epi32(a, splat(32 - bits)));
    let xor = |a, b, c| differ(differ(a, b), c);
    let choose = |a, b, c| differ(_mm256_and_si256(a, differ(b, c)), c);
    let majority = |a, b, c| choose(differ(a, b), c, b);
    compress!((add, rotate, shift, xor, choose, majority), state, w)
}

#[inline]
fn splat(word: u32) -> __m256i {
    cast([word; AT_ONCE])
}
