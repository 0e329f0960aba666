# Whole cells ahead of a block

> **Replaced.** This design was built, measured and removed.

- **Decision.** Ahead of a block, a joiner fetches only the paths of that block's keys. We tried fetching the whole
  *cell* around each key, which is the store's unit of about 45 accounts, and removed it.
- **Main figure.** At 1.5 billion accounts, whole cells made the median vote take 950 ms against 390 ms, and the joiner
  did not get the state any faster.
- **Status.** Current. The trial was built in `06046d8` and removed in `f0735aa`.

## Why it was tried

Storing a block took a joiner 310 to 800 ms, and a full node 120 ms. A single path leaves a partial cell, which must be
read and written again with each change. The joiner has to download the whole cell some time anyway, and once it has, a
block costs it no more than it costs a full node. We first measured the store alone, at a sixteenth of the size, and
scaled the figures up. The last three columns are ms of CPU for each block.

| The joiner fetches | MB a block | Verify and import | Read and hash | Store the block |
|---|--:|--:|--:|--:|
| Paths | 9.5 | 56 | 256 | 551 |
| Whole cells | 46 | 796 | 452 | 146 |

## The trial

A request for paths got a flag, which made the server send all of each cell. The joiner set it for the keys that the
leader had [hinted](hints.md), and stored the replies. Its background download, the *fill*, left out the cells that it
already had.

We ran four joiners, two of each kind, in one network of 16 machines with 4 cores and 1 Gbit/s, at 1.5 billion computed
accounts. There was one run. The chain was behind a backlog, and its blocks of up to 40,000 transfers made votes late
for all nodes.

| | On time | Vote p50 | Reading a hint, p50 | Storing a block, p50 | Cold query p99 | Cores | Heap | On disk after 70 s |
|---|---|---|---|---|---|---|---|---|
| **Paths** | 67 to 75% | 390 ms | 260 to 270 ms | 210 to 250 ms | 170 ms | 2.7 | 4.0 GB | 6.8 to 7.7 GB |
| Whole cells | 40 to 47% | 905 to 992 ms | 600 to 670 ms | 340 to 430 ms | 540 ms | 3.7 | 13.9 GB | 6.4 to 6.7 GB |

One joiner on one busy machine, 20 million accounts, 200 Mbit/s, with the fill taking the rest of the link; one run each:

| | Vote p50, p99 | Storing a block, p50 | Received | CPU | Complete |
|---|---|---|---|---|---|
| **Paths** | 132, 319 ms | 32 ms | 824 MB | 21 s | 41 s |
| Whole cells | 163, 283 ms | 35 ms | 931 MB | 28 s | 48 s |

## Why it lost

Whole cells turn 50 MB a second of work that can wait into work that a vote waits for, on a machine whose cores are the
limit. Storing the cells then got no CPU time, so they piled up in memory, and blocks were stored as paths after all.

The trial did not bound that queue. Its servers also read each cell from disk again, whereas they have the paths in
memory. But fixing both would still leave five times as many bytes to verify before each vote. Meanwhile storing paths
had become two to three times faster, which took away most of the possible gain. We did not try it with more than four
joiners.
