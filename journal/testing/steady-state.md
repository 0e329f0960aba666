# Measuring the steady state, and full blocks

- **Decision.** The lab reports CPU time for each transfer and node, and has a scenario whose nodes read a stored state from the disk and merge it.
  Any node can run as an older processor. Both checkers compare a block's size with the backlog.
- **Main figure.** Short runs showed 68 µs a transfer at `728ee5cb`. The steady state costs about 96, and 115 without AVX-512.
  Those are an independent reviewer's (a model's) sums of parts. One run of `steady-state.toml` at `58a85668` gave 108 and 109 µs, and 136 without AVX-512,
  on an otherwise idle machine of 32 virtual cores. Each node read 9.5 KB and merged 1.5 KB a transfer. Its load is 8,000 a second, and not 15,000, so a block's fixed costs should weigh more. We did not run `728ee5cb` on it.

## Why short runs flatter

The reviewer profiled three full nodes with 1.5 billion accounts, mostly computed, at 12,000 transfers a second, on a busy Zen 5. The rows marked + were measured apart.

| µs a transfer | With AVX-512 | With AVX2 and SHA |
|---|--:|--:|
| Signatures | 9.3 | 22.0 |
| Reading and hashing cells | 20.8 | 23.9 |
| Gathering, executing and storing | 15.4 | 16.4 |
| Mempool and API | 7.9 | 7.8 |
| Network, consensus, archive and threads | 12.7 | 14.1 |
| Scrubbing | 1.7 | 2.2 |
| **What a short run shows** | **68** | **86** |
| + Two direct reads | 15 | 15 |
| + Merging 1,242 bytes, and checking the pieces | 13.6 | 13.8 |
| **The steady state** | **96** | **115** |

- A computed state is never read from a disk, and a stored one that fits the machine stays in the page cache.
- The store first merges once its log has a 48th of the state's size. At the real size that takes about 11 million transfers, or 12 minutes.
- Our machines have AVX-512, and many rented ones do not. Four such cores carried 15,700 transfers a second, and their backlog never drained.
- One error ran the other way: the filler took 6 µs, and up to 15 while a node served a fill.

## A state that is read and merged

| Option | Verdict |
|---|---|
| The real size, stored | Not run. It needs 57 GB, minutes to make, and 12 more until it merges |
| A switch in the store that merges at once | Not built. The node under test would not be the one that ships, and earlier builds could not be compared |
| A huge `memory_mb`, which leaves no page cache | Not run. It also makes cells smaller, and so reads cheaper |
| A sixteenth of the state, with its memory in proportion | Not run. The paths of recent blocks would not fit their quarter of that memory |
| **An eighth, on a node that is shown a small machine** | Chosen. Cells keep their 45 accounts, and merging should begin after three minutes |

The lab's preloaded library gives the node another `/proc/meminfo`. With 50,000 accounts, nodes then read 1,400 to 1,800 bytes a transfer from the disk, against 60 without.
A step waits until each node has written a new run, and two limits fail a window that read or merged too little.

The second limit was needed at once. With 3 million accounts nodes merged only 805 bytes a transfer, probably because a few merges bring so small a log back under its bound.
With 23 million, an eighth of the scenario, they merged 1,436 and read 8,900. Both runs used the build for tests at 3,000 transfers a second on shared cores, so their times say nothing.

The scenario offers 8,000 transfers a second, because three nodes share one disk, and the reviewer's gave 65,000 to 88,000 reads a second. Fixed costs therefore weigh a little more than at 12,000.
Its trie has three levels fewer than the real one, and its cells carry fewer edits than after hours.

## An older processor

Linux can make `CPUID` fault. The same library answers it with some instructions left out, as the reviewer's trial did. That reaches every library in the node, which a switch in our own code would not.
The clock and caches stay this machine's, so a real Zen 2 or 3 is slower still.

## The filler's share

The reviewer took it from a profile. The filler now times one read in 16 by its thread's clock, and the lab subtracts that. Timing every read would add system calls to each cell, and a wall clock would count waits for a core.
In a small network it came to 4.4 to 5.2 µs a transfer, near the profile's 6. A node whose filler reports nothing gets no figure.

## Small blocks beside a backlog

After an overload, blocks of `728ee5cb` stayed small beside tens of thousands of valid transfers, and no judge looked at their size. [The rule](../../checker/README.md#when-blocks-are-too-small) has to tell that from the small blocks that are allowed.

| Option | Verdict, by reasoning |
|---|---|
| Blocks must reach the chain's limit | False alarms on a slow machine, and while blocks are held back |
| Count all that is not final as the backlog | A transfer that a killed node forgot, or one behind a gap, is no leader's fault |
| Count only what was accepted | Full mempools collapse by refusing the very transfers that apply, so a refusal for lack of room counts too |
| **Judge only blocks for which the record shows time to spare** | Chosen. Against 500, below which nothing is held, in all runs. Against the limit only in timed runs, and over more blocks than may be held |

| Run, with a limit of 500 unless stated | Blocks judged | Most small ones in 30 |
|---|--:|--:|
| `728ee5cb`: three times the limit for 80 s, and then half of it | 202 | **30,** of 135 transfers on average |
| `728ee5cb`: `surge.toml` | 126 | **30,** of 126 |
| The new mempool: `surge.toml` | 125 | 0 |
| The same on one shared core, at a low priority | 57 | 0 |
| The new mempool: a limit of 3,000, and an incomplete validator | 118 | 0 |
| Nine fault scenarios in the short form, on `728ee5cb` | 0 | |

So those fault runs say nothing of this promise: their backlogs are gone too soon. No real run held blocks back for long, and only planted records test that excuse and the second rule.
In the first run the collapse was slow: the lab's `blocks_filled` was 0.75 from 30 to 70 s after the surge, and the checker's bound was passed only at the end of that time.

`promise_check.py` has the first rule, and a last episode `surge` to give it a backlog. It records no use of cores, so it goes by the quorum's time and its own lateness.
On `728ee5cb` it complained from block 135 on, and on the new mempool it passed 204 blocks.
