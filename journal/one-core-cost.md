# What hints cost one core

**Reading ahead and hints cut the time from sending to final by about 300 ms, and cost a validator on one core 7 to 19% more CPU and about 140 MB more heap. That cost was made smaller, and was not removed.**
What mattered more on one core was a vote that waited for threads of low priority. It now reads for itself, which took the late votes of two starved nodes from 33 of 49 in one run to 4 of 109 in another.

Code: `work::runtime`, `trie::HashingBuilder`, `store/tree/cursor.rs` and `sync/load.rs`.

## The problem

On separate machines under the headline conditions, a validator had used 0.19 cores and 850 MB of heap at `db2b322`. With hints it used 0.20 to 0.36 cores and about 1,030 MB.
Those machines differ by a factor of four in the time that they take to hash a block, so the CPU figure says little. All figures below come from networks that ran **side by side on the same cores**,
one core a node, on loopback, at 3,000 transfers a second. The machine was shared, at load averages of 35 to 150. Each is the mean over the nodes of one run.

| CPU in ms a block; peak heap in MB | `487d791` | `db2b322` | With hints |
|---|--:|--:|--:|
| 8 validators, 5 million accounts, before the changes below | | 140; 460 | 159; 595 |
| The same, once idle threads end | | 148; 450 | 171; 458 |
| 7 validators, 20 million accounts, with all but the last two changes | 161; 526 | | 173; 697 |
| 5 validators, 20 million accounts, 120 old versions, with all but the last change | 202; 661 | 202; 819 | 240; 959 |

Other work on the block's path landed between the rows, so only figures in one row compare. Under the headline conditions on separate machines, one run each and on different machines,
full validators used about 0.24 cores and 650 MB at `487d791`, and 0.30 cores and 970 MB at `0abb99d`. The median from sending to final was 1.47 and 1.13 s.

## Where the heap goes

A node that had 590 MB resident had asked the allocator for far less. It had 58 threads, and the allocator keeps pages of every size for each. With huge pages all of those are resident, about 5 MB a thread.
Fifteen threads belonged to a pool that never runs more than three tasks: a burst had started them, and tokio hands work to each in turn, so none ever idled for the 10 s that would end it.

| Tried, one node each | Heap, MB | CPU | Kept |
|---|--:|---|---|
| Nothing | 556 | | |
| **Idle threads end after 100 ms** | 456 to 477 | the same | yes |
| The same after 25 ms | 450 | the same | no |
| At most 2 blocking threads a pool, and 4 in the main one | 486 | the same | no: a disk that hangs would take them all |
| No huge pages | 445 | 6% more | no |
| The allocator's own defaults | 538 | the same | no |

**The last row refuted our first suspect.** `b295b90` tells the allocator to keep freed blocks of 32 MiB and more, because at 15,000 transfers a second it was mapping about 70 MB a second afresh.
At 3,000 a second no array is that large, and the setting costs nothing. After a halt, with blocks of 20,000, the heap of a one-core node did reach 2.3 GB for about a minute. We did not measure this setting's part in that.

What is left over `db2b322` is mostly wanted: the paths of the last five blocks, which [stay in memory](paths-in-memory.md), at about 9 MB for each side of each block.
What `db2b322` has over `487d791` is the new store's tree, 110 MB here, and its old versions.

## Where the CPU goes

Nearly all of the difference is in loading paths. A block's keys were read and assembled once. They are now read in about four batches, each of which is gathered into a proof, and gathered again for the block.
Gathering and choosing its pieces take 7 to 9% of a node's time, and that is the design's price. Two smaller costs could be cut:

- The branches above the cells were hashed one at a time, both for a proof and for a frame of the log. That was 5% of the CPU. They are now hashed side by side, as the cells' own nodes were.
- The walk of the tree asked for a whole level of paths at once, but only within one range. A small batch has a key or two in each range, so it waited for memory at every node, for 3% of the CPU. It now enters all ranges together.

Neither gain could be told from the noise with confidence: the second measured 181 against 179 ms.

## A vote that waited for a lesser thread

In a run of [`rough.toml`](../scenarios/rough.toml) on 60 machines at `0fbd62f`, a joiner on a slow machine took 33 s to reach duty while it used 0.63 of its core. Its votes spent 0.4 to 1.3 s in the stage `hints`.
A block whose keys are being read ahead waits for that load, whose thread gives way to votes, to answers and to serving peers. So the vote ran at the lowest priority of all.

Seven validators at 5,000 cold transfers a second, of which two share their core with two busy loops and with the other network's node. The rows are two runs of two networks each.

| | Votes of those two | Over 1 s | Stage `hints`: median; p90 |
|---|--:|--:|--:|
| The block waits for the load | 49 | 33 | 260; 835 ms |
| It also reads the load's unread runs on its own threads | 98 | 23 | 150; 545 ms |
| The same, in the second run | 106 | 14 | 80; 525 ms |
| **And it goes on with those runs, without waiting for the load to end** | 109 | **4** | 33; 180 ms |

Helping was not enough, because the load still had to gather its own proof at its own priority. A joiner whose paths are coming from peers still waits for the load, which has already asked for them.
This change has not been run on separate machines.

## 2,000 cold queries a second

`one-core/queries.toml` on one machine, cut to 7 validators with each on a core of its own: the joiner missed none of 118 votes, over 99.95% of the answers were good, and it used 0.36 of its core. That is one run.

**On separate machines it failed** (16 validators, `132559b`, one run that was cut off before its report). For the first 7 s the queries timed out or their connections were reset, and the first vote came after 12.5 s.
From 22 s on, 71% of the queries were answered within a second. The lab itself asked unevenly, between 550 and 3,200 times a second, so its own machine may have been overloaded too.
The beginning looks like the [storm of connections](one-core.md#what-failed) seen before, but the cause was not found.
