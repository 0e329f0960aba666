# Old versions are bounded in bytes, and what else a node's memory holds

**Beyond 16, the store keeps only as many old versions as fit a quarter of `memory_mb`. That setting bounds the state, and a loaded node takes about 500 MB besides.**

## The problem

An independent tester (a model) found two things at `728ee5cb`. With `retain_blocks = 86400` and `memory_mb = 64` a node grew without end, by about 50 GB a day. And with the default
retention such a node took 620 to 710 MB, which nobody could explain.

## Where the memory went

Six nodes at `e7d7796b` shared two cores of a busy machine, with 2 million accounts and 5,000 transfers a second. These are resident anonymous megabytes, from one run of each kind.

| Node | After 20 s | After 160 s | The same without huge pages | After 280 s |
|---|--:|--:|--:|--:|
| Validator, default memory, takes the transfers | 474 | 729 | 604 | 713 |
| Validator, 64 MB | 426 | 667 | 549 | 648 |
| The same, 2 old versions | 444 | 495 | 386 | 498 |
| The same, 86,400 | 461 | 665 | 539 | 807 |
| Follower, 64 MB | 398 | 508 | 422 | 492 |
| The same, 2 old versions | 390 | 352 | 264 | 330 |

So 120 old versions took about 160 MB, which is more than twice the whole setting, and the allocator's huge pages about 110. The run without those fell 8% behind its load, since tests ran beside it.
The first guess was that merges, which a small budget makes frequent, leave old ranges pinned. The node with the default memory was no smaller, so that was wrong.

`heaptrack` on a validator with 64 MB gave the rest. That was a build for tests with this bound, between two changes to the paths of blocks. Its live heap peaked at 390 MiB in 80 s:

| Part | MiB | Bounded by |
|---|--:|---|
| Paths of recent and coming blocks | 187 | A quarter of `memory_mb` but **at least 128**, and the blocks under way |
| Queues of the mesh, and QUIC's buffers | 80 | Constants |
| The mempool's memory of final transfers and good signatures | 31 | Constants |
| **The store:** tree, old versions, edits | **30** | `memory_mb` |
| Blocks, and all else | 62 | |

The same build with its usual allocator had 725 MB resident. By elimination, the difference is huge pages and the freed memory that the allocator keeps for 10 s (`keep_freed_memory`). Both buy time on the way to a vote, so they stay.
The nodes with 2 or 120 versions were level from 160 s on, so nothing showed a leak.

## Options

| Option | Why, or why not |
|---|---|
| Refuse the two settings together | The cost of a version follows the traffic, which a start does not know. It would also stop a node that has been running |
| Warn | The node still runs out of memory |
| **Drop versions at the bound** | Chosen. They come back when blocks are small again |

The writer counts 144 bytes for each record of a frame, and the nodes and edits of each range that a merge replaces. To measure in place of counting would take a walk over 4,096 ranges for each of 120 versions.
The 16 that a restart brings back always stay, since peers' witnesses need them. By calculation the default of 7 GB keeps all 120 up to 50,000 transfers a second.

## With the bound

The same run at `3e993f31`, which also has the flat paths. After 160 s and after 280 s:

| Node | Before | With the bound |
|---|--:|--:|
| Validator, 64 MB | 667, 648 | 552, 592 |
| The same, 86,400 versions | 665, 807 | 540, 577 |
| The same, 2 versions, which the bound does not touch | 495, 498 | 521, 539 |
| Follower, 64 MB | 508, 492 | 417, 403 |

The setting of 86,400 no longer stands out.
