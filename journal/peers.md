# Beside QMDB and nomt

**Question.** Being usable early costs something: a trie that moves is harder to copy than a log that only grows. Is a full copy
therefore slower than with commonware's QMDB, whose sync was made for this job? We expected to be behind on an open link. We are
not, but we are behind on [several other counts](#where-we-are-not-ahead).

All is from one run of [`benches/peers`](../benches/peers) at `e712067`:

    kestrel-peers --retain 60 --aging 100 --blocks 60 --seed 11 --cores 31 --server-cores 29,30

20 million keys with values of 6 bytes; 6,000 picks a second, 90% of them on 5% of the keys; SHA-256 throughout. The window is 60
versions and not 120, to fit the disk; each store had 100 blocks first. **The machine was not idle**: other work kept its load between 19 and
121 on 32 cores. Ours were idle at the start but not reserved, and all ran at nice 19, which also levels our threads' priorities.

## A full copy of a moving state

One server with two cores commits a block a second. A joiner with one core and an empty folder copies it. Both stores use the same
HTTP/2 sockets and the same disk, and the link is the lab's, with an MTU of 60,000. Three turns each, alternately, with new blocks for each
round. The servers' files were newly written, so these are not cold disks. Our server had all of its two cores, as QMDB's had; a node's keeps to 40%.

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

Our first root includes the wait for the next block, and our joiner executes every block while it copies. QMDB's follows the moving
target, and replays the blocks that it missed afterwards, which is not in its time to be whole.

**Checked.** Each copy computed the server's root for every block that it applied, and gave the right value for about 675,000 keys: one in a
hundred, and all that the last 100 blocks changed. Those values come from the workload and not from a store. Ours then hashed every page again from
disk; QMDB builds its root from its stored log as the last step of its sync.

**Why.** The link alone needs 31 s for our bytes and 33 s for QMDB's. Our joiner verifies and stores each subtree once, as it arrives. QMDB's
verifies each batch, and after the last builds its tree and its index from the log, with the link idle. That is about 17 s, and by its source it holds the whole tree in memory.

### Giving QMDB its best

It is `any`, unordered, with fixed values: the least to copy and rebuild, though this variant cannot prove that a value is current or that a key is absent.
Its log is young, and its first keys were written in order, which should suit a sorted index. Blobs, buffers and the cache of 1 GiB are those of its own benchmark
of large databases. For the rest we tried these, at 8 million keys after 70 blocks, two copies each on a very busy machine:

| Index; page cache; cache for rebuilding | The joiner's CPU, s |
|---|---|
| Sorted, 65,536 partitions; 64 MB; none | 22.7, 26.1 |
| The same; 64 MB; 10 million entries | 12.8, 14.0 |
| The same; the whole log; 262,144 entries | 11.1, 12.1 |
| **The same; the whole log; none** | **7.0, 7.4** |
| The same without a thread pool | 10.8, 9.2 |
| Hashed, 256 partitions; the whole log; none | 10.9, 10.0 |
| One hash table; the whole log; none | 11.6, 9.7 |

**A small page cache, which we had at first, would have made it three times too slow.** It hardly showed after five blocks: the rebuild reads the log again for each key
that has changed. The other differences are near the noise, as were the sizes of its batches, and we took the best of each. Less cache would save it up to 1 GB of memory.

## Commits and witnesses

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

## Where we are not ahead

- **Serving a slow joiner costs us nearly half as much CPU again**, though it is over sooner: 11.5 s against 7.8 at the median. That is 330 ms against 160 for each second of
  the copy, and on loopback 560 against 220. We cut a witness for every block and rewrite pages, while QMDB appends.
- **On a capped link the lead is only QMDB's rebuild.** We fetch just 7% fewer bytes. A sync that rebuilt while it fetched should be nearly level.
- **Our witness is no smaller than nomt's** would be with a good encoding. It is 0.3% larger.
- Our joiner sends up to five times as much, which is still under 2 MB.
- Both rivals are made for many cores, and had one. nomt was not tried on more. With four for joiner and server, in two trials on a busy machine, QMDB took 25 and 39 s on
  loopback and 51 s on the link, and ours 4.4 to 4.9 s and 34 to 35 s. We did not tune it for that, so do not lean on it.
- We did not compare commits with QMDB. The servers' CPU suggests that it would win.

One thing here flatters QMDB. It copies its log from the oldest live entry, and that grows with age: at 2 million keys, after 1,200 blocks, it fetched 76 bytes a key
and not 41. We fetch only the leaves.
