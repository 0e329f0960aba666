# The room that a fill needs

**Decision.** A heap is deleted once no kept version has a cell in it, merging rests while a fill writes faster than blocks earn it, and a mended cell takes edits. A joiner's disk now peaks at **1.16 times its state** in a
scaled test, where it was 1.25, and a long mend writes a seventh of what it did.

## The problem

After 70 s at 1.5 billion accounts a joiner had fetched 4 GB and had 7 GB on its disk. By the code, the rest had two causes.

- Each block wrote 20 MB of cells with holes, which the next path or the fill replaced. A range kept every heap that it had ever used until it was merged, and those cells shared heaps with the fill's.
- The fill's own records made the log look long, so merging ran at its full pace of 30 MB a block. It rewrote what the fill had just written, and both copies stayed for 120 blocks or more.

Mending had the same fault in another form. It wrote each changed cell anew, so an hour away would have needed room for most of the state twice.

## What was changed

1. A range counts its cells in each file (`store/tree/bases.rs`), and lets a file go once its oldest version has none there. Recovery already passed over a record whose heap is gone, if a later one replaces it.
2. Cells with holes go to other heaps than complete ones, as a log-structured file system keeps hot data from cold.
3. What an import adds to the state is taken from merging's credit. A slow fill, or none, leaves merging as it was, so the log stays bounded.
4. A complete cell from before a jump is read again and given edits. The first read leaves it in the cache of cells.

Having the fill write runs in place of heaps was considered. It would hold 14 MB of chunks in memory for each range, under a root that moves, and a restart would lose them.

## Figures

`costs::a_fill_beside_blocks_needs_little_more_room_than_the_state` has 300,000 accounts, and its blocks change the same share of them as ten minutes do of 1.5 billion.

| | Peak disk over the state | Written over the state |
|---|---|---|
| Before | 1.25 | 1.62 |
| 2 and 3 alone | 1.21 | 1.37 |
| **1 to 3** (`7c6ff60`) | **1.16** | **1.37** |

Of the 0.16, the log is 0.11. Cells are three times as large at the real size, but the last two minutes' cells with holes stay as long as old versions do. We expect about 64 GB there, for a state of 57.
Two minutes into such a fill, 18 joiners each had 5 GB more than they had fetched, whether that was 5 or 12 GB. On separate machines with 250 million real accounts, two joiners and the full nodes peaked at 13.2 and
12.2 GB with their block history. In that run blocks change six times as much of the state each second.

Mending 5 million leaves in the simulation of [a short outage](mending.md), one run each:

| Keys changed | 0.12% | 1.2% | 7% |
|---|---|---|---|
| Cells written anew: MB; CPU | 4.3; 0.19 s | 37.9; 0.64 s | 141.7; 2.06 s |
| **Edits** (`809c764`) | **0.6**; 0.19 s | **4.7**; 0.66 s | **21.9**; 2.11 s |

The price is memory: about 45 bytes for each changed account until its range is merged. Past the budget for edits, mending waits for merging.
