# Signatures in the four lanes of AVX2

- **Decision.** On processors with AVX2 and without AVX-512, batches of 24 or more are checked by arithmetic of our own, which has one point in each lane.
- **Main figure.** A signature takes 8.9 µs in a batch of 2,048, where the library takes 17.6.
- **Status.** Only for tests, until someone else has reviewed it.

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
