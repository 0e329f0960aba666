# A state that is read from the disk

A transfer between cold accounts takes two reads of 2.4 KB. So 15,000 transfers a second need **30,000 reads a second** and 70 MB/s, and 50,000 need **98,000** and 230 MB/s.

Our disk gave about 90,000, which is three times enough for the first load and too little for the second. The reads also cost about 15 µs of CPU time a transfer. We changed nothing.

## Conditions

Earlier figures had their files in memory. These states were really written, to ext4 on a virtual disk that other work shared, at a load average of 45 to 115 on 32 cores.
We could not cap the machine's memory, so we made the store bypass the page cache, as it does at the real size. The device's own counters agreed with the store's. **Its host may still have answered from memory.**

## The state layer alone

    time_blocks FOLDER --stored --cold --scale 8 --receivers new --warm-up 4 [--transfers 50000]

That is 187.5 million accounts in 7.0 GB, with cells of the real size. Twice as many did not fit. The build was about `d2960569`, and no merge was due. Each cold row is two runs.

| Transfers a block; cores | Reads a transfer | µs of CPU a transfer | Seconds a block, of which reading |
|---|--:|--:|--:|
| 15,000; three, from the page cache, one run | 1.97 | 26 | 0.30; 0.21 |
| 15,000; four | 1.97 | 39, 45 | 0.39, 0.43; 0.33, 0.35 |
| 50,000; six | 1.96 | 52, 53 | **1.25, 1.25**; 1.11, 1.06 |

Six cores read no faster than four, so we take the disk to be the limit. In a profile, the kernel took 29% of reading's time, and the cache of cells about 7%.
Merging adds 1.2 KB a transfer, which is read, written and read back in long stretches. That is calculated to be 19 and 62 MB/s each.

## A network on one such disk

This was a shortened `real.toml` at `5a61dcb4`, with 100 million stored accounts in cells of 16 leaves, and three cores a node. `--memory-mb=131072` left the page cache no share. **All three full nodes and the joiner shared the disk,** so it bore
three times one node's reads. Each row is one run, of the 25 s from the joiner's start.

| Offered | Reads a second | Carried | Final p50; p99, s | First answer; vote, s | Fill, MB/s |
|---|--:|--:|--:|--:|--:|
| 5,000 | 32,000 | all | 0.81; 1.36 | 0.43; 1.97 | 86 |
| 15,000 | 76,000 | **13,035** | **4.1; 6.9**, and growing | 0.65; 1.90 | 61 |

Both runs failed the scenario's limits. In both, the joiner missed only the first of 24 heights, and the lab gave no time to duty. Both kept a block a second, and the lab found no wrong answer.
The first row loads the disk as one node at 15,000 would. The second shows that a disk that is too slow makes blocks smaller, and not later. No network with a disk for each node was run.

## Five billion accounts were not run

We calculate that their filler takes 8 GB of disk and over half an hour of CPU time. At idle priority on this machine it got 5 s in three minutes, and we stopped it.
