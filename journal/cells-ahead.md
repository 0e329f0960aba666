# Whole cells ahead of a block

**Decision.** A joiner fetches only the paths of a coming block's keys. Fetching their whole cells, as part of the fill, was built (`06046d8`) and removed (`f0735aa`).
At 1.5 billion accounts it made the median vote 950 ms against 390, and it did not fill any faster.

## Why it was tried

Storing a block took a joiner 310 to 800 ms and a full node 120, because a path leaves a cell with holes, which must be read and written again with each change. A whole cell is bytes that the fill needs anyway, and after it the joiner's
block is a full node's. On the store alone, at a sixteenth of the size and multiplied back, in ms of CPU a block:

| The joiner fetches | MB a block | Verify and import | Read and hash | Store the block |
|---|--:|--:|--:|--:|
| Paths | 9.5 | 56 | 256 | 551 |
| Whole cells | 46 | 796 | 452 | 146 |

## The trial

A request for paths got a flag, upon which the server sent all of each cell. The joiner set it for hinted keys and imported the replies, and its fill left out the cells that it had.

Four joiners in one network of 16 machines with 4 cores, 1.5 billion computed accounts, 1 Gbit/s; two of each kind, one run. The chain was behind a backlog, and its blocks of up to 40,000 transfers made votes late for all.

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

Cells turn 50 MB a second of work that can wait into work that a vote waits for, on a machine whose cores are the limit. The imports then got no core, so cells piled up in the heap and blocks were stored as paths after all.
The trial did not bound that queue, and its servers read each cell again where they have the paths in memory. Mending both would not have touched the five times as many bytes to verify before each vote.
Meanwhile storing paths had become two to three times faster, which took most of what there was to gain. It was not tried with more than four joiners.
