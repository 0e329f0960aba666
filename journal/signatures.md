# Checking transfers

**Problem.** Every node checks every transfer's signature, 3,000 a second on one core that also runs consensus and the
trie. All must reach the same verdict on every signature, however odd. And anyone can send forged ones for free.

Times are the least of seven runs on one core of a shared, busy AMD EPYC with AVX-512 (load about 50 on 32 cores), from
`cargo run --release -p kestrel-ledger --example costs`. Repeats differed by 10 to 30%.

## Batches, under ZIP 215

Under most readings of RFC 8032 a batch and a single check can disagree on a crafted signature, and two validators with
them. ZIP 215 fixes one rule for both. A prototype compared libraries, in µs a signature over 3,000 distinct keys:
`commonware-cryptography-curve25519` 3.4 in a batch, `ed25519-dalek` 14.7 in a batch and 39.6 singly. We took the first.
With our own copying it gives:

| | ms | µs each |
|---|---|---|
| 30 in a batch | 0.21 | 7.0 |
| 300 | 1.6 | 5.3 |
| 3,000 | 9.5 to 15 | 3.2 to 5 |
| 20,000 | 100 | 5.0 |
| 3,000 one by one | 44 to 52 | 15 to 17 |

Most of the gain is there at 30, so nothing needs to wait for a larger batch. The batch's weights come from the system's
randomness, never from a seed: whoever knows them can make two forgeries cancel.

A block's signatures are now [checked on all cores, and each only once](mempool-backlog.md).

## Finding the forged ones

A block with a bad signature is simply invalid. A client's batch has to be sorted into good and bad. In ms for 3,000
transfers, the forged ones evenly spread; the better of two rounds:

| After the whole batch fails | 1 forged | 30 | 300 | 3,000 |
|---|---|---|---|---|
| Halve, recursively | 30 | 112 | 238 | 353 |
| Cut into 16, recursively (`b129b90`) | 24 | 53 | 93 | 93 |
| One by one | 54 | 54 | 53 | 53 |
| **Groups of 24, then one by one** | 25 | 35 | 69 | 69 |

The first version cut into 16, on the guess that a single check costs ten times a place in a batch, as the prototype's
figures across two libraries suggested. Within this library it is about four times, so every level of search costs a
quarter of just checking them all. The textbook halving gives an attacker 35 times the honest cost.

Two rounds are best or level at the rates of forgery that a broken client causes, and cap an attacker at 7 times. One by
one would cap it at 5 and is three lines shorter; it was a close call.

## Execution

One sort of the block's keys gives the trie its order and each transfer the places of its two accounts, so applying
transfers touches no map. Among 2 million accounts, all keys distinct:

| ms | 3,000 transfers | 20,000 |
|---|---|---|
| Decode the block and hash its body | 0.4 | 2.9 |
| Hash and sort its keys | 0.5 | 4.3 |
| Look the accounts up in one walk | 1.9 | 27 |
| (or from the root for each, hashing included) | 1.7 | 53 |
| The trie's update | 7.8 | 55 |
| All of `execute` | 11 | 73 |

The single walk was expected to matter. It does at 20,000 transfers, and at 3,000 not at all. The update dominates, which is
the trie's hashing.

Two earlier runs gave 21 and 180 ms for the last row. Three things changed together after them: the example took the node's
allocator, the trie's update lost a pass, and the machine was less busy. Their shares were not told apart.
