# What hints cost one core

> **Replaced.** Hints are gone. See [Streaming the block](../consensus/streaming.md).

- **Decision.** We accept that [hints](hints.md) and reading ahead cost a small machine CPU time and memory. We made
  that cost smaller, but did not remove it. A vote no longer waits for a low-priority thread that is reading its keys,
  and reads them itself.
- **Main figure.** Hints cut the time from sending to final by about 300 ms. They cost a validator on one core 7 to 19%
  more CPU, and about 140 MB more heap. The change to votes took the late votes of two starved nodes from 33 of 49 in
  one run to 4 of 109 in another.
- **Status.** Current. The failure under a flood of queries at the end of this entry was [explained
  later](../network/query-floods.md).

Code: `work::runtime`, `trie::HashingBuilder`, `store/tree/cursor.rs` and `sync/load.rs`.

## The problem

On separate one-core machines with 20 million accounts, a validator had used 0.19 cores and 850 MB of heap at `db2b322`.
With hints it used 0.20 to 0.36 cores and about 1,030 MB. Those machines differ by a factor of four in the time that
they take to hash a block, so the CPU figure says little.

All figures below therefore come from networks that ran **side by side on the same cores**, with one core for each node,
on loopback, at 3,000 transfers a second. The machine was shared, at load averages of 35 to 150. Each figure is the mean
over the nodes of one run.

| CPU in ms a block; peak heap in MB | `487d791` | `db2b322` | With hints |
|---|--:|--:|--:|
| 8 validators, 5 million accounts, before the changes below | | 140; 460 | 159; 595 |
| The same, once idle threads end | | 148; 450 | 171; 458 |
| 7 validators, 20 million accounts, with all but the last two changes | 161; 526 | | 173; 697 |
| 5 validators, 20 million accounts, 120 old versions, with all but the last change | 202; 661 | 202; 819 | 240; 959 |

Other changes to the handling of blocks came between the rows, so compare only figures within a row. On separate
machines, full validators used about 0.24 cores and 650 MB at `487d791`, and 0.30 cores and 970 MB at `0abb99d`. The
median from sending to final was 1.47 and 1.13 s. That is one run each, on different machines.

## Where the heap goes

A node with 590 MB resident had asked the allocator for far less. It had 58 threads, and the allocator keeps pages of
every size class for each thread. With huge pages, all of those are resident, at about 5 MB a thread. Fifteen of the
threads belonged to a pool that never runs more than three tasks. A burst had started them, and tokio hands work to each
in turn, so none was ever idle for the 10 s that would end it.

| Tried, one node each | Heap, MB | CPU | Kept |
|---|--:|---|---|
| Nothing | 556 | | |
| **Idle threads end after 100 ms** | 456 to 477 | the same | yes |
| The same after 25 ms | 450 | the same | no |
| At most 2 blocking threads a pool, and 4 in the main one | 486 | the same | no: a disk that hangs would take them all |
| No huge pages | 445 | 6% more | no |
| The allocator's own defaults | 538 | the same | no |

**The last row cleared our first suspect.** `b295b90` tells the allocator to keep freed allocations of 32 MiB and more,
because at 15,000 transfers a second it was mapping about 70 MB a second afresh. At 3,000 a second no array is that
large, and the setting costs nothing. After a halt, with blocks of 20,000 transfers, the heap of a one-core node did
reach 2.3 GB for about a minute. We did not measure this setting's part in that.

Most of the remaining increase over `db2b322` is intended. It is the paths of the last five blocks, which [stay in
memory](../state/paths-in-memory.md) at about 9 MB before each block and as much after it. The increase from `487d791` to
`db2b322` is the new store's tree of hashes, 110 MB here, and its old versions.

## Where the CPU goes

Nearly all of the difference is in loading paths. A block's keys used to be read and assembled into a proof once. They
are now read in about four batches. Each batch is assembled into a proof, and the batches are assembled again for the
block. That and choosing the pieces take 7 to 9% of a node's time, which is the price of the design. We could cut two
smaller costs:

- The branches above the store's cells were hashed one at a time, both for a proof and for the log. That took 5% of the
  CPU. They are now hashed in parallel lanes, as the nodes inside cells already were.
- The walk of the tree prefetched a whole level of paths at once, but only within one key range. A small batch has a key
  or two in each range, so the walk waited for memory at every node, which took 3% of the CPU. It now enters all ranges
  together.

Neither gain could be told from the noise with confidence: the second measured 181 against 179 ms.

## A vote that waited for a lesser thread

In a run of [`rough.toml`](../../scenarios/rough.toml) on 60 machines at `0fbd62f`, a joiner on a slow machine took 33 s to
reach duty, although it used only 0.63 of its core. Its votes spent 0.4 to 1.3 s in the [stage](../consensus/vote-stages.md) `hints`.
A block whose keys are being read ahead waits for that read (the *load*). The load's thread gives way to votes, to
answers and to serving peers. So the vote in effect ran at the lowest priority of all.

We reproduced it with seven validators at 5,000 transfers a second between uncached accounts. Two of them shared their
core with two busy loops, and with a node of the other network. The rows are two runs of two networks each. A *run* of
keys, in the table, is a batch of neighbouring keys.

| | Votes of those two | Over 1 s | Stage `hints`: median; p90 |
|---|--:|--:|--:|
| The block waits for the load | 49 | 33 | 260; 835 ms |
| It also reads the load's unread runs on its own threads | 98 | 23 | 150; 545 ms |
| The same, in the second run | 106 | 14 | 80; 525 ms |
| **And it goes on with those runs, without waiting for the load to end** | 109 | **4** | 33; 180 ms |

It was not enough for the vote to help with the reading, because the load still had to assemble its own proof at its own
priority. A joiner whose paths are coming from peers still waits for the load, which has already requested them. When
this was written, the change had not run on separate machines.

## 2,000 cold queries a second

We ran `one-core/queries.toml` once on one machine, cut to 7 validators with a core each. The joiner missed none of 118
votes, over 99.95% of its answers were good, and it used 0.36 of its core.

**On separate machines it failed** (16 validators, `132559b`, one run that was cut off before its report). For the first
7 s, the queries timed out or their connections were reset, and the first vote came after 12.5 s. From 22 s on, 71% of
the queries were answered within a second. The lab itself asked unevenly, between 550 and 3,200 times a second, so its
own machine may have been overloaded too. The beginning looks like the [storm of connections](one-core.md#what-failed)
that we had seen before, but we did not find the cause then. [It was the number of packets](../network/query-floods.md). [A later
entry](../network/query-floods.md) found the cause in the number of packets.
