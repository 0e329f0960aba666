# The real size after streaming, credit and the faster state layer

Votes of full validators take a third of the time and their heaps are a quarter smaller, but payments are final no sooner, and the peak is carried by half.

## Conditions

`d6f39aa0` has the limit on blocks and none of the later work on speed. `7e8923e2` adds slices, credit, QUIC and the faster state layer, but not the new fill.
They ran alternately, three times each, on 32 virtual cores of an AMD EPYC. Each cell gives the three runs in order.
**Only the first pair had a quiet host.** The machine's cores waited for the host's for 1, 619 and 217 s in the old runs, and 1, 285 and 177 s in the new, of about 4,600 core-seconds each.

Four validators had 7 million stored accounts among 1.5 billion computed ones, 50 to 150 ms between them, 1 Gbit/s and packets of 1,500 bytes. Every sender was cold.
All runs had one seed, so that the state was hashed only once. One validator joined blank, and the figures count from its start. Pruning had not begun.

## 15,000 transfers a second

Each node had four cores. The load rose over 15 s, the join came at block 17, and 36 s were measured.

| | `d6f39aa0` | `7e8923e2` | Aim |
|---|--:|--:|--:|
| Transfers final a second | 14,915, 14,991, 14,956 | **14,564, 14,246, 14,421** | 14,700 |
| Finality p50, s | 1.40, 1.27, 1.49 | **1.16, 1.56, 1.53** | 1.0 |
| Finality p99, s | 2.54, 2.04, 2.52 | **2.44, 3.42, 2.91** | 1.6 |
| A full node's CPU time a block, mean of three, ms | 2,369, 2,173, 2,548 | 1,994, 2,160, 2,199 | |
| The same for each final transfer, µs | 160, 145, 170 | 137, 152, 152 | |
| The joiner's CPU time a block, ms | 3,271, 2,718, 3,128 | 2,815, 3,026, 3,015 | |
| Largest heap of a full node, GB | 8.1, 7.8, 8.2 | 6.2, 6.2, 6.2 | |
| The joiner's heap, GB | 5.1, 4.4, 4.8 | 1.9, 2.0, 2.0 | |
| A full node's vote, p50, ms | 306, 300, 333 | 104, 122, 133 | |
| Of that: pieces; gathering; hashing, in the first pair | 89; 49; 80 | 6; 0; 28 | |
| A full node's vote, p99, ms | 571, 446, 638 | 289, 487, 409 | |
| The joiner's vote, p50, ms | 356, 340, 388 | 291, 352, 397 | |
| Of that: the witness | 0, 0, 0 | 130, 145, 142 | |
| Duty, s | 2.0, 1.8, 1.9 | 1.8, 1.7, 1.9 | 3 |
| Fill, MB a second | 63, 79, 77 | **88, 78, 73** | 95 |

CPU time includes serving the fill and computing the filler's cells. Every run made a block a second, and had no late vote, bad probe or jump.

## The rise to 50,100 a second

Each node had six cores, and the chain had `--block-limit=65535`, since the default of 32,000 cannot carry this load. The load was 33,000 a second for 6 s from block 6, and then 50,100.
The join came 4 s later, and 22 s were measured, which is too short to show duty.

| | `d6f39aa0` | `7e8923e2` |
|---|--:|--:|
| Transfers final a second | 19,667, 18,580, 23,856 | 29,181, 22,714, 23,879 |
| Blocks a second | 0.57, 0.85, 0.76 | 1.00, 1.00, 1.00 |
| Largest gap, s | 8.3, 2.6, 3.9 | 1.7, 1.7, 2.0 |
| Finality p99, s | 32, 45, 30 | 20, 32, 29 |
| Cores that a full node used | 3.6, 3.8, 4.3 | 4.0, 3.5, 3.8 |
| Largest heap of a full node, GB | 12.0, 9.9, 12.2 | 7.4, 7.0, 7.2 |
| A full node's vote, p50, ms | 433, 431, 509 | 209, 188, 224 |
| The joiner's first vote, s | 11.9, 4.6, 7.6 | 2.7, 4.9, 2.7 |
| Heights that it missed | 4 of 12, 3 of 18, 5 of 16 | 7 of 21, 6 of 21, 6 of 21 |
| Fill, MB a second | 25, 14, 22 | 25, 33, 24 |

The lab found no broken promise at the peak. At 15,000 only the first three failures of a run were read, and those were limits. No log had an error. Each run had one kind of warning, that validators were not signing.

## What it suggests

Neither point was traced.

- The chain keeps its pace with cores to spare and votes of 0.2 s, yet its blocks hold half of the load. So leaders seem to end blocks by their clock before they have drawn and read what waits.
  The same would explain why it falls behind at 15,000, and why faster votes did not shorten finality.
- A joiner now waits for its witness after the proposal. At the peak that is the longest stage in most of its late votes.
