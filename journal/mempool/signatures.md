# Checking transfers

- **Decision.** Signatures of transfers are checked in batches, under the rules of ZIP 215. If a client's batch fails,
  it is searched in groups of 24, and then one by one.
- **Main figure.** A signature takes 3.2 to 5 µs in a batch of 3,000, against 15 to 17 µs alone. A batch of forgeries
  costs at most 7 times as much as an honest one.
- **Status.** Current.

## The problem

Every node checks every transfer's signature. That is 3,000 a second on one core that also runs consensus and the trie.
All nodes must reach the same verdict on every signature, however unusual it is. And anyone can send forged ones for
free.

Times are the least of seven runs on one core of a shared, busy AMD EPYC with AVX-512 (load about 50 on 32 cores), from
`cargo run --release -p kestrel-ledger --example costs`. Repeats differed by 10 to 30%.

## Batches, under ZIP 215

Under most readings of RFC 8032, a batch and a single check can disagree on a crafted signature, and so can two
validators. ZIP 215 defines one rule for both. A prototype compared two libraries over 3,000 distinct keys.
`commonware-cryptography-curve25519` took 3.4 µs a signature in a batch. `ed25519-dalek` took 14.7 µs in a batch, and
39.6 µs singly. We took the first. Including our own copying of the data, it gives:

| | ms | µs each |
|---|---|---|
| 30 in a batch | 0.21 | 7.0 |
| 300 | 1.6 | 5.3 |
| 3,000 | 9.5 to 15 | 3.2 to 5 |
| 20,000 | 100 | 5.0 |
| 3,000 one by one | 44 to 52 | 15 to 17 |

A batch of 30 already gives most of the gain, so nothing needs to wait for a larger batch. The batch's weights come from
the system's randomness, never from a seed: whoever knows them can make two forgeries cancel.

A block's signatures are now [checked on all cores, and each only once](mempool-backlog.md).

## Without AVX-512

That library has vector code only for AVX-512 with IFMA, and for ARM. On [22 machines with neither](../runs/separate-machines.md), its portable code took about 15% of a node's four
virtual cores, or 40 µs a transfer, and votes waited up to 650 ms for it. On such processors a batch now goes to `commonware-cryptography`, which follows ZIP 215 too, and has AVX2 through `curve25519-dalek`.
Both were in the build already.

These are µs a signature, with the decoding of its key. Each cell has three runs on a busy EPYC, and each of those is the least of 15. A patched copy of the first library ignored AVX-512.

| Batch | Portable | AVX2 |
|--:|---|---|
| 24 | 46, 30, 42 | 24, 21, 23 |
| 128 | 34, 31, 31 | 22, 19, 20 |
| 512 | 29, 28, 24 | 21, 23, 15 |
| 4,096 | 19, 18, 19 | 16, 16, 16 |

A core's part of a slice has a few hundred, so this saves about a quarter. It is still four times what AVX-512 takes.

The price is that validators on different processors run different code for one verdict. The tests in `ledger/payments/signatures.rs` compare both with the single check, on every encoding of a point of small order,
on points of mixed order, and on scalars that are not reduced.

## Finding the forged ones

A block with a bad signature is simply invalid. A client's batch has to be sorted into good and bad. In ms for 3,000
transfers, the forged ones evenly spread; the better of two rounds:

| After the whole batch fails | 1 forged | 30 | 300 | 3,000 |
|---|---|---|---|---|
| Halve, recursively | 30 | 112 | 238 | 353 |
| Cut into 16, recursively (`b129b90`) | 24 | 53 | 93 | 93 |
| One by one | 54 | 54 | 53 | 53 |
| **Groups of 24, then one by one** | 25 | 35 | 69 | 69 |

Our first version cut a failed batch into 16 parts. We had guessed that a single check costs ten times as much as one in
a
batch, as the prototype's
figures from two different libraries suggested. Within this library it costs about four times as much. So each level of
the search costs a quarter as much as simply checking every signature. The textbook method of halving lets an attacker
cause 35 times the honest cost.

Groups of 24 are best, or level with the best, at the rates of forgery that a broken client causes. They limit an
attacker to 7 times the honest cost. Checking one by one would limit it to 5 times, and is three lines shorter, so this
was a close decision.

## Execution

One sort of the block's keys gives the trie its order, and gives each transfer the positions of its two accounts.
Applying transfers then needs no map. These times are among 2 million accounts, with all keys distinct:

| ms | 3,000 transfers | 20,000 |
|---|---|---|
| Decode the block and hash its body | 0.4 | 2.9 |
| Hash and sort its keys | 0.5 | 4.3 |
| Look the accounts up in one walk | 1.9 | 27 |
| (or from the root for each, hashing included) | 1.7 | 53 |
| The trie's update | 7.8 | 55 |
| All of `execute` | 11 | 73 |

We expected the single walk to matter. It does at 20,000 transfers, and not at all at 3,000. Most of the time goes to
the trie's update, which is hashing.

Two earlier runs gave 21 and 180 ms for the last row. After them, three things changed together: the benchmark began to
use the node's allocator, the trie's update lost one pass, and the machine was less busy. We did not separate their
effects.
