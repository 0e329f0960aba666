# Signatures in the four lanes of AVX2

- **Decision.** On processors with AVX2 and without AVX-512, batches of 24 or more are checked by arithmetic of our own, which has one point in each lane.
- **Main figure.** A signature takes 8.9 µs in a batch of 2,048, where the library takes 17.6.
- **Status.** Current, and the default since [its review](#the-review).

Code: `crates/lanes`.

## The problem

Without AVX-512, signatures took [17 to 32 µs of a full node's 79 to 104](../runs/a-full-node-at-the-peak.md), and half of a joiner's target of 35. The library for AVX2 puts one point's four coordinates in the lanes. It takes square roots one at a time, which is two fifths of its work.

## We looked for a library first

| | |
|---|---|
| `commonware-cryptography-curve25519` 2026.10.0, the newest | Vector code for AVX-512 and ARM only. Its backends are private |
| `ed25519-simd` 0.1 | AVX-512 only |
| `ed25519-zebra` 5, `solana-ed25519` 0.3 | By their descriptions `curve25519-dalek` or a fork of it, as today. Not timed |

An independent reviewer (a model) had tried four lanes, and measured 13.4, 10.3 and 8.7 µs in batches of 128, 512 and 2,048. Its trial had met only honest signatures and flipped bits. We kept its method, and wrote it anew so that it can be checked:

- **The type of a number says how large its limbs can be,** and each operation asserts at compile time what it needs. An overflow that only a rare input causes would split the validators, and no random test would find it.
- There are two lines of `unsafe`, for the dispatch and for one instruction. The trial was unsafe throughout.
- The weights have 128 bits, and not 127.

## Figures

µs a signature with all of its hashing, the least of 15 turns on one core of a busy EPYC, from the ignored test `what_a_signature_costs_in_each_way`.

| Batch | AVX-512 library | AVX2 library | Four lanes |
|--:|--:|--:|--:|
| 8 | 8.9 | 21.7 | 36.2 |
| 24 | 7.4 | 23.1 | 22.6 |
| 128 | 6.9 | 20.7 | 13.3 |
| 512 | 4.9 | 17.9 | 10.2 |
| 2,048 | 3.8 | 17.6 | 8.9 |
| 8,192 | 3.9 | 17.2 | 7.7 |

We had guessed that the lanes win from 12 on. The 254 doublings at the end use one lane's worth, and cost about 200 µs a batch. The reviewer's floor was 7.0 µs.

## How it is checked

The field is held to big numbers at the largest limbs that the types allow. Decoding and sums are held to `curve25519-dalek` at every width of digit, on points of small and mixed order and on encodings that are not reduced.
The ledger's tests give all three ways ZIP 215's 196 pairs of small points, mixed points and unreduced responses, and compare them with the single check.

## The review

An independent reviewer (a model) that had not written it found no fault in the arithmetic, and four in its tests' reach.

**By derivation.** It worked out each formula and bound anew, and had a script follow the largest limbs through every product that the types allow.

| | |
|---|---|
| Products | Each factor fits 32 bits. The largest sum is 0.961 of 2^64, at sizes whose product is 31 |
| Carries | From any limbs below 2^64 - 2^40, limb 1 ends at most 155,648 over its worth and limb 5 at most 8,192. A hundredth is 335,544. The value is below 2p |
| Constants | d, 2d, the root of -1 and the limbs of 2p are right, and d is no square, so the formula for sums has no exception |
| Roots | With x = u(uv)^((p-5)/8), vx² is u times a fourth root of 1, which is ±1 just if u/v is a square. v is never 0 |
| Digits | A factor has 253 bits and the places at least 254, so the highest digit never carries |
| The batch | Reducing a key's factor modulo the order changes the sum only by a point of small order, which the three doublings remove |

**By published vectors,** each alone and in a batch: ZIP 215's 196, the 12 of "Taming the many EdDSAs", and Wycheproof's 138 with a signature of 64 bytes. `crates/lanes/tests/published.txt` has them and their sources.
The 914 of [CCTV](https://github.com/C2SP/CCTV/tree/main/ed25519) were run once, against a plain ZIP 215 check in Python, which takes 826. The reviewer first expected all that hash a re-encoded point to fail, and was wrong: with a key of small order the hash does not matter.

**By differences,** with none found:

| Against | Cases |
|---|--:|
| Both libraries, on batches of up to 16,384 with points of small and mixed order, odd encodings, flipped bits and pairs of errors that cancel; release build | 30,000 batches |
| `curve25519-dalek`, on sums at every width and on encodings; release build | 194,400 and 1,080,000 |
| Big numbers, at the largest limbs; release build | 720,000 × 4 lanes |
| `curve25519-dalek`, under libFuzzer (`lanes_sum`), with overflow checks | 300,000 runs |

**By planted faults.** Of 26, four change no result: either half of the test for the neutral point, 253 bits for 254, and an unreduced -x. Four more passed the crate's tests, and now fail:

- Weights that are all 1, so that two forged signatures can cancel.
- A test for zero that leaves out one limb (twice).
- The sign of an x that was not reduced first. Only an x next to 0 or p shows that, and whoever wants one can compute its y.

All ran on a processor that has AVX-512 too, where the same instructions run. The gain in a whole node was not measured.
