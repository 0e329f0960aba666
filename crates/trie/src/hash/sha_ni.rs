//! SHA-256 of two nodes at once with the processor's SHA instructions, each of which would otherwise
//! wait for the one before it.

use std::arch::x86_64::*;
use std::sync::OnceLock;

use bytemuck::cast;

use super::standard::{INITIAL_STATE, ROUND_CONSTANTS};
use super::{BRANCH_DOMAIN, Hash, PADDING, Preimage};

pub(super) const AT_ONCE: usize = 2;

/// The standard's words f, e, b and a, and then h, g, d and c.
type State = [__m128i; 2];
type Block = [__m128i; 4];
/// The 64 words that a block gives its rounds, with the constants added.
type Schedule = [__m128i; 16];

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3")
}

#[target_feature(enable = "sha,ssse3")]
pub(super) fn hash(lanes: &[Preimage<'_>; AT_ONCE], hashes: &mut [Hash; AT_ONCE]) {
    let [a, b, c, d, e, f, g, h] = INITIAL_STATE;
    let (one, other) = (padded(&lanes[0]), padded(&lanes[1]));
    let mut states = compress([cast([f, e, b, a, h, g, d, c]); 2], [one[0], other[0]], |_, _| ());
    if lanes[0].domain == BRANCH_DOMAIN {
        let ends = lanes.map(|lane| usize::from(lane.second[31]));
        let (schedules, before) = (ends_of_branches(), states);
        for (one, other) in schedules[ends[0]].iter().zip(&schedules[ends[1]]) {
            states = [four_rounds(states[0], *one), four_rounds(states[1], *other)];
        }
        states = sum(states, before);
    } else if lanes.iter().any(Preimage::is_long) {
        let long = compress(states, [one[1], other[1]], |_, _| ());
        states = [0, 1].map(|at| if lanes[at].is_long() { long[at] } else { states[at] });
    }
    let reverse = _mm_setr_epi8(15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0);
    for (hash, [feba, hgdc]) in hashes.iter_mut().zip(states) {
        let (dcba, hgfe) = (_mm_unpackhi_epi64(hgdc, feba), _mm_unpacklo_epi64(hgdc, feba));
        hash.0 = cast([_mm_shuffle_epi8(dcba, reverse), _mm_shuffle_epi8(hgfe, reverse)]);
    }
}

/// Only the last byte of a branch goes into its second block, so there are 256 such blocks.
#[target_feature(enable = "sha,ssse3")]
fn ends_of_branches() -> &'static [Schedule] {
    static ENDS: OnceLock<Vec<Schedule>> = OnceLock::new();
    let end = |byte| {
        let (zero, right) = (_mm_setzero_si128(), Hash([byte; 32]));
        let (mut schedule, [_, block]) = ([zero; 16], padded(&Preimage::of_branch(&right, &right)));
        compress([[zero; 2]; 2], [block; 2], |step, words| schedule[step] = words);
        schedule
    };
    ENDS.get_or_init(|| (0..=u8::MAX).map(end).collect())
}

/// [`Preimage::padded`] in registers, since to read a block right after writing it stalls the processor.
#[inline]
#[target_feature(enable = "sha,ssse3")]
fn padded(lane: &Preimage<'_>) -> [Block; 2] {
    let mut blocks: [Block; 2] = cast(PADDING[usize::from(lane.used)]);
    let ([a, b], [c, d]): (State, State) = (cast(*lane.first), cast(*lane.second));
    let parts = [_mm_set1_epi8(lane.domain.cast_signed()), a, b, c, d, _mm_setzero_si128()];
    for at in 0..5 {
        let part = &mut blocks[at / 4][at % 4];
        *part = _mm_or_si128(*part, _mm_alignr_epi8::<15>(parts[at + 1], parts[at]));
    }
    blocks
}

/// `scheduled` gets the words for each step of four rounds.
#[inline]
#[target_feature(enable = "sha,ssse3")]
fn compress(
    before: [State; AT_ONCE],
    mut blocks: [Block; AT_ONCE],
    mut scheduled: impl FnMut(usize, __m128i),
) -> [State; AT_ONCE] {
    let big_endian = _mm_setr_epi32(0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f);
    let (mut states, constants): (_, [__m128i; 16]) = (before, cast(ROUND_CONSTANTS));
    // The steps are written out, so that the schedule stays in registers.
    macro_rules! steps {
        ($($t:literal)+) => {$(
            for (state, w) in states.iter_mut().zip(&mut blocks) {
                let (oldest, newest) = (w[$t % 4], w[($t + 3) % 4]);
                w[$t % 4] = if $t < 4 {
                    _mm_shuffle_epi8(oldest, big_endian)
                } else {
                    let early = _mm_sha256msg1_epu32(oldest, w[($t + 1) % 4]);
                    let middle = _mm_alignr_epi8::<4>(newest, w[($t + 2) % 4]);
                    _mm_sha256msg2_epu32(_mm_add_epi32(early, middle), newest)
                };
                let sums = _mm_add_epi32(w[$t % 4], constants[$t]);
                scheduled($t, sums);
                *state = four_rounds(*state, sums);
            }
        )+};
    }
    steps!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    sum(states, before)
}

#[inline]
#[target_feature(enable = "sha,ssse3")]
fn four_rounds([feba, hgdc]: State, words: __m128i) -> State {
    let hgdc = _mm_sha256rnds2_epu32(hgdc, feba, words);
    [_mm_sha256rnds2_epu32(feba, hgdc, _mm_srli_si128::<8>(words)), hgdc]
}

#[inline]
#[target_feature(enable = "sha,ssse3")]
fn sum(mut states: [State; AT_ONCE], before: [State; AT_ONCE]) -> [State; AT_ONCE] {
    for (words, before) in states.as_flattened_mut().iter_mut().zip(before.as_flattened()) {
        *words = _mm_add_epi32(*words, *before);
    }
    states
}
