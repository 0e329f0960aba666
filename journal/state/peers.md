# Beside QMDB and nomt

- **Decision.** We keep our own store, because it can serve and hold a partial state. It is not the fastest at
  committing blocks. QMDB is, but it makes no *witness*, the proof from which a node without the state executes a block.
- **Main figure.** At 160 million accounts in 6 GiB of memory, a block takes 71 to 112 ms from its keys to its root with
  Kestrel, 98 to 120 ms with nomt, and **20 to 22 ms with QMDB**. We use the least memory and disk, and reopen in 2 s
  against QMDB's nearly six minutes. We copy 20 million changing accounts in 34 s, against its 50 to 56 s.
- **Status.** Measured at `143ea53`, and [repeated at smaller sizes](#again-after-the-work-on-a-blocks-cost). The last section is an older comparison with our earlier store.

QMDB and nomt are two other Merkle stores for blockchains. All figures are from [`benches/peers`](../../benches/peers),
with nomt 1.0.5 and commonware's QMDB 2026.10.0. Values have 6 bytes. A block changes 6,000 keys, 90% of them among 5%
of the accounts. The hash is SHA-256, 60 versions are kept, and every store syncs after every block.

The machines were virtual, each with 4 cores of an AMD EPYC, 16 GB of memory and 25.7 GB of free disk, and nothing else
of ours on it. **They differ**: one core hashed between 1,030 and 1,590 MiB a second, and the same run of Kestrel took
1.6 times as long on one as on another. A range is the lowest and the highest of the machines, and each run was made
once. Their disks are virtual too: a read that misses every cache in the machine may still be answered from its host's
memory.

## A state that is larger than the memory

Each store had machines to itself, with four cores and 6 GiB for its heap and the operating system's page cache
together. The benchmark holds all the rest of the memory, from before the load until after the reopening.

    P="kestrel-peers --parts commit --accounts 160000000 --cap-mb 6144 --cores 0,1,2,3 --retain 60 --seed 11"
    $P --stores kestrel --turns 1
    $P --stores nomt --nomt-leaf-cache-mb 3328 --aging 200 --blocks 100
    $P --stores qmdb --qmdb-cache-mb 1536 --aging 3000
    $P --stores qmdb --qmdb-cache-mb 1536 --aging 100 --blocks 100

| 160 million accounts | Kestrel | nomt | QMDB | QMDB, newly loaded |
|---|---|---|---|---|
| Machines | 4 | 4 | 3 | 2 |
| Blocks before measuring; blocks measured | 1,989; 300 | 200; 100 | 3,000; 300 | 100; 100 |
| Keys to root, p50, ms | 71 to 112 | 98 to 120 | **20 to 22** | 56 to 60 |
| Keys to root, p99, ms | 83 to 123 | 119 to 191 | **23 to 25** | 68 to 70 |
| With the write, the sync and maintenance, p50, ms | 106 to 168 | 321 to 371 | **28 to 30** | 64 to 68 |
| The same, p99, ms | 147 to 246 | 364 to 456 | **33 to 36** | 76 to 78 |
| CPU a block, ms | 111 to 175 | 652 to 756 | **33 to 35** | 72 to 75 |
| Read from the disk a block, MB | 11.2 | 14.9 | **4.7** | 22 to 23 |
| Written a block, MB | 4.1 | 80.2 | **1.2** | 1.2 |
| Disk at its peak, GB | **7.1** | 10.5 | 18.7 | 16.8 |
| Peak memory, GB | **1.3 to 1.4** | 5.5 | 4.9 to 5.0 | 4.9 to 5.0 |
| Reopening with nothing cached, s | **1.5 to 2.0** | 2.0 to 2.6 | 343, 351, and one not done after 365 | 48 to 57 |
| Witness, MB | 2.974 | 3.317, or **2.960** if packed by hand | none | none |
| Verifying it and computing the root, ms of CPU | **15 to 25** | 29 to 36 | | |
| Bulk load, million keys a second | **4.9 to 7.6** | 0.54 to 0.58 | 1.5 to 1.6 | 1.6 to 2.1 |

Kestrel was merging its files throughout. Before measuring, we ran blocks until its merges had rewritten as many bytes
as the state has, and by the end they had rewritten 1.19 times that.

QMDB decided the size of the test. It takes 105 bytes of disk for each key when new, and its reopening took 5.7 GB of
the 6.4 GB allowed. We chose 160 million accounts for a disk of 22 GB. The machines turned out to have 25.7 GB, so with
a smaller cache about 200 million might have fitted. We did not try that.

The same at 100 million accounts, on three machines each. QMDB's cache was 2,304 MiB, since its index is smaller.

| 100 million accounts | Kestrel | nomt | QMDB |
|---|---|---|---|
| Keys to root, p50; p99, ms | 107 to 118; 131 to 141 | 82 to 138; 143 to 217 | **9 to 14; 11 to 18** |
| With the write, the sync and maintenance, p50, ms | 154 to 172 | 314 to 442 | **14 to 21** |
| CPU a block, ms | 142 to 160 | 599 to 731 | **18 to 26** |
| Read; written a block, MB | 10.5; 4.1 | 7.7; 76.8 | **2.1; 1.2** |
| Disk; peak memory, GB | **4.6; 1.2** | 7.1; 5.2 | 12.5; 5.0 |
| Reopening, s | **1.5 to 1.8** | 2.2 to 2.7 | 113 to 166 |
| Witness, MB | 2.842 | 3.187, or **2.832** packed | none |

Kestrel was slower here than on three of its four machines at 160 million accounts, although it read less. We blame the
differences between the machines, so trust no difference of under 1.6 times between columns.

## 20 million accounts, on one core

The three stores took turns on each of three machines, with no limit on memory. So here the columns do come from the
same machines.

    kestrel-peers --parts commit --retain 60 --seed 11 --aging 100 --blocks 100 --turns 1 --cores 3

| | Kestrel | nomt | QMDB |
|---|---|---|---|
| Keys to root, p50; p99, ms | 41 to 64; 44 to 68 | 150 to 191; 196 to 233 | **9 to 12; 11 to 16** |
| With the write, the sync and maintenance, p50; p99, ms | 61 to 96; 92 to 147 | 365 to 427; 436 to 509 | **14 to 23; 21 to 28** |
| CPU a block, ms | 66 to 103 | 293 to 346 | **14 to 21** |
| Written a block, MB | 4.0 | 67.7 | **1.2** |
| Disk; peak memory, GB | **1.1; 0.4** | 2.8; 2.7 | 2.3; 1.7 |
| Reopening, s | **0.5 to 1.0** | 3.0 to 3.7 | 18 to 20 |
| Witness, MB | 2.389 | 2.736, or **2.377** packed | none |
| Verifying it and computing the root, ms of CPU | **14 to 23** | 28 to 30 | |

Kestrel's files were all in the page cache here, which its 0.4 GB leaves out.

## Again, after the work on a block's cost

The aims were to halve QMDB's lead of four times from the keys to the root, and to be twice as fast as nomt. **We were 2.8 to 7.9 times as fast as nomt. QMDB led by 1.1 to 5.8 times:** by under two on four cores and
at 60 million accounts, and by over three on one core at 20 million.

    kestrel-peers --parts commit --retain 60 --seed 11 --aging 100 --blocks 100 --turns 1 --cores 3 [--accounts 60000000]

The build was about `d2960569`, on a shared virtual Zen 5 at a load average of 90 to 170. Each figure is one run. The row of four cores had 70 and 50 blocks. At 20 million, the three ran at the same time on one disk.

| Keys to root, p50; CPU a block, ms | Kestrel | nomt | QMDB |
|---|--:|--:|--:|
| 20 million, four reserved cores | 17.8; 74 | 59; 393 | **11.2; 25** |
| 20 million, one core that other work shared | 62; 71 | 173; 330 | **10.7; 17** |
| The same, Kestrel alone on a quieter core | 35; 66 | | |
| 60 million, one such core, in turn | 33; 66 | 257; 461 | **30; 33** |

**Memory was not capped, which favours us.** Our files were in the page cache, and the rivals had only their own caches at the benchmark's defaults. At 60 million QMDB read 14 MB a block from the disk, and it was newly loaded,
which is its slowest. The run with 160 million accounts in 6 GiB needs a machine to itself, and was not repeated.

## Copying 20 million accounts while they change

The method and QMDB's tuning are those of [the first run](#a-full-copy-of-a-moving-state). Both stores ran twice on each
of three machines, and every copy passed its check.

    kestrel-peers --parts copy --retain 60 --seed 11 --aging 100 --rounds 2 --cores 3 --server-cores 1,2

| | Kestrel, loopback | QMDB, loopback | Kestrel, 200 Mbit/s and 50 ms | QMDB, the same |
|---|---|---|---|---|
| Whole, verified and synced, s | **7.6 to 12.8** | 23.0 to 29.9 | **33.8 to 34.6** | 49.8 to 55.8 |
| First verified read, s | **under 0.05** | when whole | **0.16 to 0.17** | when whole |
| First root computed at the head, s | **0.13 to 0.39** | 23.2 to 30.2 | **0.4 to 1.4** | 50.2 to 56.3 |
| Received; sent, MB | 747 to 754; 0.7 to 0.8 | 811 to 812; **0.3** | 772 to 774; 1.3 to 1.4 | 829 to 831; **0.3** |
| The joiner's CPU, s | 7.4 to 12.7 | 22.5 to 29.3 | 15.8 to 21.3 | 23.4 to 31.2 |
| The server's CPU meanwhile, with its own commits, s | 3.2 to 5.8 | 4.1 to 6.1 | 8.8 to 10.4 | **5.7 to 8.2** |
| The joiner's peak memory; disk, GB | 0.31 to 0.37; 0.8 | 3.9; 2.2 | 0.46 to 0.50; 0.9 | 3.9; 2.2 |

The new store did not make the copy faster. It was 8.6 to 8.9 s and 33.7 to 34.6 s before, on another machine.

## Where a rival wins

- **QMDB commits about four times as fast at 160 million accounts, with a quarter of the CPU and under a third of the
  writes.** At 100 million, where its cache is larger, it is about ten times as fast to the root. It appends to a log
  and hashes only the log's end, while a trie hashes a path for each key. Updated keys also gather at the end of its
  log, where its cache holds them, so it grows faster as it ages. Even newly loaded, it beats us.
- **With four cores nomt is level with us from keys to root**, within the spread of the machines. It spends about five
  times our CPU on a block, and writes twenty times as much.
- **nomt's witness would be 0.4 to 0.5% smaller than ours** with a good encoding, which it does not have.
- Serving a slow joiner still costs us about 40% more CPU than it costs QMDB, and our joiner sends five times as much.

## What is not comparable

- **QMDB's root promises less.** This is its cheapest variant, `any` and unordered. It proves that a key once had a
  value, but not that the value is current or that a key is absent. So a node that lacks the state can neither check a
  block nor answer a query, which is Kestrel's purpose. Its `current` variant proves more and does more work, and was
  not measured.
- **QMDB is not in a steady state.** Its log had 179 million live entries for 160 million keys, and was still growing.
  More age would cost it disk and reopening time, and might make its blocks faster still.
- **Much of the rivals' memory is cache that we gave them**: 3.5 GB of nomt's and 1.6 GB of QMDB's at 160 million. They
  would run in less, more slowly. Kestrel reads past the page cache at these sizes and keeps no cache of values, so it
  left most of the cap unused.
- Kestrel can read and prove all 60 versions. nomt can only roll back to them, and QMDB keeps their log.
- Kestrel's time to the root includes gathering the block's proof. nomt's timed blocks make none; its witness comes from
  five further blocks.
- Kestrel's merging runs between blocks here, and beside them in a node. It counts in the CPU and in the synced commit,
  and not in the time to the root.
- Every reopening follows a clean close, and nomt's includes reading its pinned pages. With 100 blocks, a p99 is the
  second slowest block.
- nomt suits these sizes. It stores a page only when 20 keys lie under it, so up to about 200 million keys nearly all of
  its pages fit in 1.1 GB. Nothing here says how either rival does at 1.5 billion.

## How the rivals were tuned

**nomt** has a commit worker for each core, and up to three workers for I/O. Its three upper levels of pages are read at
the start and stay in memory, and its cache of values has most of the remaining memory. Its hash table is two thirds
full. It reads one value at a time, so we read on 32 threads, and let it fetch pages meanwhile. Our first comparison
gave it none of this, which is probably why its CPU time for a block on one core fell from 576 ms to about 300 ms. We
chose the settings beforehand. We then checked them at 20 million accounts on three machines, with four cores, 256 MiB
of cache and 20 blocks:

| | Keys to root, p50, ms | CPU a block, ms |
|---|---|---|
| **As chosen** | **79 to 97** | 489 to 540 |
| Without fetching pages early | 82 to 111 | 484 to 580 |
| 4 reading threads | 141 to 163 | 523 to 647 |
| 128 reading threads | 101 to 114 | 586 to 706 |
| BLAKE3, its default hash, on the machine that gave 97 and 526 | 78 | 479 |

**QMDB** commits through staged batches, which read each key once, and syncs only its log. Above 30 million keys it has
the index that its documents recommend for large states, with 16.8 million partitions. To save memory, we keep only 40
bits of each key in that index. It prunes every 100 blocks.

It runs on its own runtime for io_uring. We compared that with tokio in two trials each, at 2 million keys with 4 MiB of
cache, on a machine whose load average was 26 or more. It took 17 to 24 ms of CPU a block against 21 to 27 ms on tokio,
and reopened in 11 to 12 s against 19 s. The times to the root overlapped.

We first meant to leave most of the memory to the page cache for QMDB. That would have been unfair, because it asks the
kernel not to cache what it reads, so only its own cache helps it. Its reopening is slow because it rebuilds its index
from the log, and reads the log again for each key that has changed, which is 36 GB in all. Its optional cache for that
was off, since there was no memory left for it. In the small trial, a cache of 200,000 entries brought 11 s down to 9 s.

## The first run, with the earlier store

A trie that changes is harder to copy than a log that only grows. So we asked whether a full copy is slower with Kestrel
than with commonware's QMDB, whose sync was made for this job. We expected to be slower on an unlimited link. We are
not, but we are behind on [several other counts](#where-we-are-not-ahead).

All is from one run of [`benches/peers`](../../benches/peers) at `e712067`:

    kestrel-peers --retain 60 --aging 100 --blocks 60 --seed 11 --cores 31 --server-cores 29,30

20 million keys with values of 6 bytes; 6,000 picks a second, 90% of them on 5% of the keys; SHA-256 throughout. The
window is 60 versions and not 120, to fit the disk; each store had 100 blocks first. **The machine was not idle**: other
work kept its load between 19 and 121 on 32 cores. Ours were idle at the start but not reserved, and all ran at nice 19,
which also levels our threads' priorities.

### A full copy of a moving state

One server with two cores commits a block a second. A joiner with one core and an empty folder copies it. Both stores
use the same HTTP/2 sockets and the same disk, and the link is the lab's, with an MTU of 60,000. Three turns each,
alternately, with new blocks for each round. The servers' files were newly written, so these are not cold disks. Our
server had all of its two cores, as QMDB's had; a node's keeps to 40%.

| | Kestrel, loopback | QMDB, loopback | Kestrel, 200 Mbit/s and 50 ms | QMDB, the same |
|---|---|---|---|---|
| **Whole, verified and synced, s** | **8.9, 8.6, 8.9** | 29.5, 25.4, 23.1 | **34.6, 33.7, 34.2** | 52.1, 50.8, 49.9 |
| First verified read, s | 0.03, 0.003, 0.06 | when whole | 0.16, 0.16, 0.17 | when whole |
| First root computed at the head, s | 0.34, 0.32, 0.51 | 29.9, 25.9, 23.4 | 1.00, 0.43, 0.65 | 52.7, 51.4, 50.4 |
| Received, MB | 748 to 749 | 810 to 812 | 773 to 774 | 828 to 830 |
| Sent, MB | 0.7 | **0.3** | 1.4 | **0.3** |
| The joiner's CPU, s | 8.3, 8.1, 8.2 | 28.6, 24.3, 22.1 | 15.4, 15.3, 14.2 | 26.5, 25.6, 24.9 |
| The server's CPU meanwhile, with its own commits, s | 4.8, 4.9, 5.1 | 6.2, 5.5, 5.1 | 11.5, 11.9, 10.5 | **7.8, 8.3, 7.8** |
| The joiner's peak memory; disk, GB | 0.34; 0.86 | 3.9; 2.2 | 0.38; 1.0 | 3.9; 2.2 |

Our first root includes the wait for the next block, and our joiner executes every block while it copies. QMDB's follows
the moving target, and replays the blocks that it missed afterwards, which is not in its time to be whole.

**How the copies were checked.** Each copy computed the server's root for every block that it applied. It also gave the
right value for about 675,000 keys: one key in a hundred, and all that the last 100 blocks had changed. The expected
values come from the workload, and not from a store. Our copy then hashed every page again from disk. QMDB builds its
root from its stored log as the last step of its sync.

**Why we are faster.** The link alone needs 31 s for our bytes, and 33 s for QMDB's. Our joiner verifies and stores each
subtree once, as it arrives. QMDB's joiner verifies each batch, and after the last one it builds its tree and its index
from the log, while the link is idle. That takes about 17 s. According to its source, it holds the whole tree in memory.

#### Giving QMDB its best

We used its variant `any`, unordered, with values of fixed size, which has the least to copy and rebuild. That variant
cannot prove that a value is current, or that a key is absent. Its log is young, and its first keys were written in
order, which should suit a sorted index. Its files, buffers and cache of 1 GiB have the sizes of its own benchmark of
large databases. For the other settings we tried the following, at 8 million keys after 70 blocks, with two copies each
on a very busy machine:

| Index; page cache; cache for rebuilding | The joiner's CPU, s |
|---|---|
| Sorted, 65,536 partitions; 64 MB; none | 22.7, 26.1 |
| The same; 64 MB; 10 million entries | 12.8, 14.0 |
| The same; the whole log; 262,144 entries | 11.1, 12.1 |
| **The same; the whole log; none** | **7.0, 7.4** |
| The same without a thread pool | 10.8, 9.2 |
| Hashed, 256 partitions; the whole log; none | 10.9, 10.0 |
| One hash table; the whole log; none | 11.6, 9.7 |

**A small page cache, which we had at first, would have made it three times too slow.** It hardly showed after five
blocks: the rebuild reads the log again for each key that has changed. The other differences are near the noise, as were
the sizes of its batches, and we took the best of each. Less cache would save it up to 1 GB of memory.

### Commits and witnesses

60 blocks, on one core, both synced after every block and both pruning. One run, each block going to both in turn.

| | Kestrel | nomt 1.0.5 |
|---|---|---|
| CPU to commit a block, ms | 132 | 576 |
| Synced commit, p50 and p99, ms | 132; 263 | 804; 2,293 |
| Verifying the witness and computing the root, ms | 21.2 | 29.4 |
| Witness as each holds it, MB | 2.386 | 2.737 |
| Witness if nomt's were packed by hand, MB | 2.386 | **2.379** |
| Bulk load, million keys a second | 1.87 | 0.28 |
| Disk at the end, GB | 2.1 | 3.9 |

An earlier trial, on older code, gave 109 and 511 ms of CPU, so trust the ratio more than the figures.

### Where we are not ahead

- **Serving a slow joiner costs us nearly half again as much CPU time**, though it is over sooner: 11.5 s against 7.8 s
  at the median. For each second of the copy that is 330 ms against 160 ms, and on loopback 560 ms against 220 ms. We
  build a witness for every block and rewrite pages, while QMDB only appends.
- **On a limited link, our lead comes only from QMDB's rebuild.** We fetch just 7% fewer bytes. A sync that rebuilt
  while it fetched should be nearly level with ours.
- **Our witness is no smaller than nomt's** would be with a good encoding. It is 0.3% larger.
- Our joiner sends up to five times as many bytes, which is still under 2 MB.
- Both rivals are made for many cores, and had one. We did not try nomt on more. With four cores for the joiner and the
  server, in two trials on a busy machine, QMDB took 25 and 39 s on loopback and 51 s on the link. Ours took 4.4 to
  4.9 s, and 34 to 35 s. We did not tune QMDB for that, so do not rely on those figures.
- We did not compare commits with QMDB in this run. The servers' CPU time suggested that it would win.

One thing here favours QMDB. It copies its log from the oldest live entry, and that grows with age. At 2 million keys,
after 1,200 blocks, it fetched 76 bytes a key and not 41. We fetch only the leaves.
