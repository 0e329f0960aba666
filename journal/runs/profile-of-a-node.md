# Where a whole node's CPU time goes

Two thirds of a full node's CPU time are in the state layer, and the rest has no large part but the signatures, which are near their library's floor.
Starting threads, the allocator's settings and link-time optimization are each worth 1% or less. **One build took 54 µs a transfer beside idle cores and 74 beside busy ones,** so only figures from one run can be compared.

## The problem

A full node took 120 to 135 µs a transfer, of which [the state layer's benchmark](../state/block-cost.md) explained 38. We [suspected](what-limits-the-peak.md) the short-lived threads, page faults and work that was done twice.

## How it was measured

The lab ran three full validators and a joiner at the real size, on three pinned virtual cores of a Zen 5 each, with 1 Gbit/s and an MTU of 1,500. Release builds had `-C force-frame-pointers=yes`.
`perf record -g -e cpu-clock -F 499 -C CORES` ran for 15 s, from 5 s after the join. It samples cores and not processes, so it sees the kernel and every short-lived thread.
Stacks were sorted into stages by their threads and functions. The machine's other 16 cores had a load of 90 to 140. **Each column is one run.**

| µs a transfer | `c194c90c`, 20,000 offered: full | joiner | `71f88ea1`, 40,000 offered: full | joiner |
|---|--:|--:|--:|--:|
| The filler's own | 11.1 | | 6.1 | |
| Reading paths | 22.9 | 15.9 | 16.1 | 5.7 |
| Gathering; verifying witnesses | 5.0 | 13.4 | 4.9 | 13.2 |
| Executing | 4.6 | 6.7 | 3.8 | 6.3 |
| Storing | 6.6 | 16.5 | 4.9 | 16.4 |
| Merging and scrubbing | 1.2 | 5.8 | 0.9 | 5.5 |
| Serving witnesses | 4.1 | | 3.9 | |
| The fill, at 43 and at 22 MB/s | 2.6 | 24.3 | 0.4 | 9.2 |
| Queries, and the fill's scans | 0.3 | 4.1 | 0.2 | 0.4 |
| Signatures | 7.1 | 5.9 | 6.7 | 5.0 |
| The mempool, and choosing | 3.8 | 2.2 | 5.8 | 2.4 |
| The network | 4.3 | 9.9 | 4.1 | 8.2 |
| Consensus, archive, index and API | 3.6 | 3.8 | 3.9 | 3.6 |
| Waking threads, and the rest | 2.1 | 3.5 | 2.2 | 2.9 |
| **All** | **79** | **112** | **64** | **79** |
| Of that: the kernel | 6.6 | 26.7 | 6.7 | 27.2 |
| Page faults | 0.7 | 5.1 | 1.0 | 5.8 |
| The allocator | 3.4 | 4.6 | 3.2 | 3.0 |
| Starting and ending threads | 0.2 | 0.3 | 0.2 | 0.2 |

The first run carried 22,300 a second, with the end of a backlog. The second carried 29,400, so its signatures and its mempool also paid for transfers that had to wait.

## Why the benchmark explained so little

Virtual cores evidently share real ones. Four full nodes of `c194c90c` took 74 to 76 µs at 15,000 a second while the other cores compiled, and 54 at 22,000 while those were nearly idle.
Hashing, which is the same work at either rate, went from 15.4 to 11.3. A run that keeps all 32 cores busy slows itself in this way, and the lab takes as much as a node does.
The benchmark also has an eighth of the state, and serves nobody.

## What each change gained

To compare builds in spite of that, the four validators of one network each ran another, and so saw the same blocks at the same time. Like builds then differ by up to 3%.

| Change | Gain, µs a transfer | Kept |
|---|---|---|
| A joiner follows a block's paths into its cells, and never walks the paths before the block | Storing took 7.1 and 7.8, against 9.4 and 8.5, in `time_blocks --joiner` on one core, alternately | Yes |
| [A slow fill no longer has all its holes listed](../bugs/recovery/bug-slow-fill-listed-every-hole.md) | 4.9 on the one joiner that met it | Yes |
| A block keeps its sorted keys, hashes its addresses on all cores, and executing takes its body's digest from the header | 0.4 in the first profile, all of it on one thread on the way to a vote | Yes |
| A block waits for its last slices' signatures, and does not check them beside those | **None seen** at a steady load: 3.5 against 3.5. It bounds the work when slices queue, which we did not time | Yes |
| A reply of one long frame is not copied | At most 0.5 on a joiner by the profile. Not timed by itself | Yes |
| Thin link-time optimization with one codegen unit | 53.7 against 54.4, and the build took 21 minutes of CPU time | No |
| QUIC acknowledges every 128 packets or 5 ms | Its thread took 1.7 against 1.9, and one node without it took 1.7 too | No |
| mimalloc with arenas of 8 GiB | 73.7 against 74.1 | No |
| mimalloc reclaims pages on free, and purges four times as soon | 76.2 against 74.1, and no less heap | No |

The first change had a bug for a few minutes: it did not narrow the old leaves on its way down, so it logged changed leaves whole. Every answer was right, and no test saw it. One now compares the log's growth.

## All changes together

`c194c90c` against `5acadc83`, which also has the changes to the state layer, the leader, the mempool and the fill. They ran alternately on 32 virtual cores with nothing else, three times each, with a new load seed for each pair.
The scenarios were shortened: the ramp took 6 s, the join came within 20 blocks, and the windows are given below. **Every run failed its verdict.** None broke a promise or logged an error.

| | `c194c90c` | `5acadc83` | Aim |
|---|---|---|--:|
| **15,000 a second, four cores, 34 s** | | | |
| Duty, s | 2.13, 1.83, 1.78 | 1.89, 1.86, 1.91 | 3 |
| Final at p50; at p99, ms | 969, 956, 936; 1,604, 1,596, 1,539 | 900, 898, 889; 1,490, 1,535, 1,482 | 1,000; 1,600 |
| A full node, with the filler and serving, µs a transfer | 128, 131, 128 | 109, 105, 102 | 45 without the filler |
| The joiner, with its fill | 206, 191, 185 | 148, 143, 140 | 60 |
| The largest heap, GB | 6.12, 6.10, 6.09 | 6.06, 6.09, 6.09 | 6 |
| The fill, MB a second | 86, 89, 88 | **77, 78, 78** | 95 |
| **50,100 offered, six cores, a limit of 65,535, 30 s** | | | |
| Carried a second | 31,166, 30,761, 31,176 | 42,213, 40,491, 42,989 | 98% |
| The same for 10 s in which the joiner is needed | 29,514, 25,643, 27,545 | 40,019, 33,369, 33,494 | 95% |
| Heights that it missed, of 37 to 40; no run showed duty | 5, 5, 5 | 5, 4, 5 | |
| A full node; the joiner, µs | 133, 139, 136; 147, 134, 140 | 107, 114, 105; 99, 103, 95 | |
| The largest heap, GB | 7.9, 7.8, 7.9 | 8.5, 8.4, 8.4 | |
| **10 Gbit/s, the first 22 s** | | | |
| The fill, MB a second | 317, 319, 348 | 419, 422, 405 | |
| Heights that the joiner missed, of 20 to 22 | 1, 2, 1 | 1, 1, 1 | |
| Share of the transfers that became final | 0.996, 0.995, 0.996 | 0.962, 0.964, 0.994 | 0.98 |

**The fill on 1 Gbit/s got slower.** We first blamed the longer witnesses, but those add only 1.2 MB a second. One cause was found by reading: a blank node now jumps twice, and the store took the second jump for one that leaves an old state.
The whole fill then ran as a repair, in which each chunk waits for a thread before it is asked for, and less of the top is fetched. `8039c1a8` mends that. How much of the loss it explains was not measured.

## Floors, and what is left

- **Signatures.** On a quiet core, a place in a batch takes 6.5 µs among 24, 5.4 among 187, 3.4 among 375, 2.9 among 1,020 and 2.6 among 16,000. A quiet node took 5.0. Larger batches would make transfers or votes wait.
  One transfer in 3,000 of the lab's is forged, so a fifth to a third of its batches at the peak are checked twice. By our arithmetic, halving such a batch costs as much as the groups of 24 do.
- **Fresh memory.** In the last column, 14 of the kernel's 27 µs clear pages, 8 of them for the page cache of the joiner's files. That is why its storing looks no cheaper. A virtual machine's host provides a page when it is first written.
  The heap has huge pages already. A joiner writes each partial cell again with each change, and while its fill is slow it merges that waste away.
- **The heap** of a full node without a joiner was 5.9 GB after 40 s at 15,000 a second. The tree has 3.2 and the filler's tables 0.5. mimalloc adds 4 KB to a large block and then rounds it up to 64 KB,
  so by its source each of the tree's 4,096 ranges takes 832 KB for its 768: 0.27 GB in all. Only a flag of its C compiler turns that off, and would put every range's top in the same lines of the cache.
- Nothing else outside the state layer takes over 0.7 µs on a quiet node, but for QUIC's thread at 1.8.
