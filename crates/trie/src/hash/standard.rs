//! What SHA-256 (FIPS 180-4) prescribes, for all the kernels.

pub(super) const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

pub(super) const ROUND_CONSTANTS: [[u32; 16]; 4] = [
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

/// A message ends with this byte, and then needs 8 more for its length.
pub(super) const END_MARK: u8 = 0x80;
pub(super) const MAX_BYTES_IN_ONE_BLOCK: usize = 64 - 9;

/// The compression function on vectors that have one word of each of several hashes, with the standard's
/// names. `w` holds the last 16 words of the schedule. The operations are those of the kernel that uses it.
macro_rules! compress {
    ($operations:expr, $state:ident, $w:ident) => {{
        let mut next = $state;
        compress!($operations, next, $w, ROUND_CONSTANTS[0], false);
        for constants in &ROUND_CONSTANTS[1..] {
            compress!($operations, next, $w, constants, true);
        }
        for (word, before) in next.iter_mut().zip($state) {
            *word = $operations.0(*word, before);
        }
        next
    }};
    // Sixteen rounds are written out, so that `w` stays in registers.
    ($operations:expr, $state:ident, $w:ident, $constants:expr, $extends:literal) => {
        compress!($operations, $state, $w, $constants, $extends, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)
    };
    ($operations:expr, $state:ident, $w:ident, $constants:expr, $extends:literal, $($t:literal)+) => {{
        let (add, rotate, shift, xor, choose, majority) = $operations;
        $(
            if $extends {
                let (x, y) = ($w[($t + 1) % 16], $w[($t + 14) % 16]);
                let s0 = xor(rotate(x, 7), rotate(x, 18), shift(x, 3));
                let s1 = xor(rotate(y, 17), rotate(y, 19), shift(y, 10));
                $w[$t] = add(add($w[$t], s0), add($w[($t + 9) % 16], s1));
            }
            let [a, b, c, d, e, f, g, h] = $state;
            let t1 = add(add(h, add($w[$t], splat($constants[$t]))), choose(e, f, g));
            let t1 = add(t1, xor(rotate(e, 6), rotate(e, 11), rotate(e, 25)));
            let t2 = add(majority(a, b, c), xor(rotate(a, 2), rotate(a, 13), rotate(a, 22)));
            $state = [add(t1, t2), a, b, c, add(d, t1), e, f, g];
        )+
    }};
}
pub(super) use compress;
