# Where a full node's time goes at the peak

- **Decision.** Behind a backlog a leader keeps three batches being read, and takes none after its deadline. Its window grows although its own reading fills it.
- **Main figure.** Without AVX-512 a full node takes 79 µs a transfer while it drains a backlog, and its four cores are 41% idle. The changes to reading raised what a shorter run drained from 32,600 to 37,100 a second, in one run each.
- **Status.** Current. The aims of 72 µs and 52,000 a second are missed, and [at the real size](joins-at-the-peak.md) the final form drained 34,100, against 32,200 and 33,000 before it on another machine.

Code: `crates/node/src/choosing.rs` and `crates/consensus/src/blocks/uplink.rs`.

## The problem

After the state layer had moved to flat paths and [the leader's serial work](../consensus/leaders-turn.md) was cut, the lab still showed 85 to 110 µs a transfer.
Six cores carried 40,000 a second, four 30,000, blocks swung between 10,000 and 60,000, and no node's cores were full.

We sampled one full node of `94be6016` with `perf record -g` at 400 Hz, on an idle machine of 32 virtual cores, with 1.5 billion computed accounts.
The runs were `peak.toml` and `join-after-a-halt.toml` with shorter windows, and the samples are of about 20 s beside the joiner. No disk was read. Each column is one run.

## Does the figure tell the truth?

- **That machine has no AVX-512.** The profile shows the SHA and AVX2 code. We had been holding its figures against the aim of 60 µs, where 72 applies. The processor's name, "AMD EPYC", does not tell.
- **The filler is left out correctly.** The samples give 104 and 79 µs without it, and the lab 109 and 78, over somewhat longer windows.
- **Serving the joiner is small:** 1 to 2 µs on this node. The joiner's nearest server took 10 to 16 µs more than it did, and was not sampled.
- **Overload inflates the figure.** It is divided by what became final, but the API checks all that is offered, and the lab sends again what has waited five blocks.
  At the peak the API's signatures took 19 µs, where the node's share of the offered load explains 6 to 8. We take the rest for those copies, and did not count them.
  An unsampled run on a quieter host carried 44,500 a second at 89 µs.

## By stage

| µs of CPU for a final transfer | The peak: six cores, 38,500 a second | Draining: four cores, 27,000 |
|---|--:|--:|
| Signatures: at the API; in blocks; forwarded | 18.8; 7.3; 5.4 | 3.8; 7.7; 5.1 |
| Reading and hashing cells. SHA-256 is 12.5 of it | 29.1 | 25.9 |
| Gathering paths: ahead; for the block | 5.4; 5.2 | 4.0; 4.2 |
| Storing | 7.5 | 6.4 |
| Mempool | 7.2 | 4.9 |
| Executing | 3.4 | 3.4 |
| QUIC | 2.6 | 2.4 |
| Upkeep; serving | 1.5; 0.9 | 1.3; 1.4 |
| API, consensus, archive and the rest | 9.9 | 8.2 |
| **All, without the filler's 8.4 and 8.3** | **104** | **79** |
| Of that: the kernel; its page faults; `memmove` | 9.6; 2.5; 5.8 | 5.6; 0.3; 4.8 |
| Cores in use, with the filler | 4.3 of 6 | 2.3 of 4 |

A signature takes about 19 µs, and two fifths of that is decompressing its two points. The draining column lacks the API's checks of the backlog, which were made during the halt.
The allocator takes about 1 µs. Nothing in the mempool, the API or the network takes over 1.5 by itself, so we changed none of them.

## The waiting

In every view a voter's cores were nearly idle for 0.2 to 0.7 s, and full for most of the rest. The leaders' logs show why:

1. For 0.15 to 0.4 s the leader reads and executes the parent. Its own first batches wait in the same line, so 256 transfers took up to 0.3 s to read.
2. It then kept two batches under way. The next was taken only when one had been gathered too.
3. At its deadline it took one more batch. That was hardly ever read in time, and took the cores while the block was being finished.
4. **After a halt, some leaders waited for their window on an idle link.** A late slice makes a leader go by its own window for 32 blocks. One stayed at 8,000 to 11,000 for a whole turn at 1 Gbit/s.
   A window was set to what the link carried in a round trip and 0.2 s. But a transfer counts from when it is taken, and is sent about 0.2 s later. So a window that binds measured its own rate.

## Trials

The halt's scenario with 187 million accounts, a wait of 12 blocks before the halt and 13 s after the join. [This patch](a-full-node-at-the-peak/trials.patch) has each trial behind a word in the variable `X`.
**Each row is one run,** in turn on that machine. In the rows marked + the halt lasted about 3 s longer and the first blocks were tiny, so they cannot be held against the others.

| | Drained a second | µs on the three full nodes |
|---|--:|--:|
| As it was | 32,600 | 85, 70, 80 |
| **`tail`: no batch after the deadline** | **36,600** | 81, 60, 70 |
| **With `deep`, three batches under way,** and `ramp`, a full first batch | **37,100** | 76, 59, 66 |
| Those, and the three below | 34,900 | 76, 63, 63 |
| + `pre` and `eager`: read for the coming turn in larger batches, and also when busy | 34,100 | 76, 68, 72 |
| + `long`: take for 0.7 s even while the chain makes up time | 31,300 | 91, 74, 72 |
| + `long`, `deep` and `ramp` | 31,000 | 93, 75, 82 |

Over the 13 blocks in the middle, the first three rows carried about 36,000, 40,000 and 43,000 a second. We kept `tail` and `deep`. Together they leave no more reads under way at the deadline than before.
We left `ramp`, since a slow disk would then make empty blocks, so **`deep` has no figure by itself.**

The window now also holds two slices' time, where a slice was confirmed without queueing and the window is at least 4,096. **Only the model in its tests has timed that,** with a leader that can read 41,600 in a turn:

| Link; round trip | Before: second turn; at last | Now | Latest arrival, s: before; now |
|---|--:|--:|--:|
| 1 Gbit/s; 100 ms | 23,900; 37,100 | 33,500; 41,600 | 0.87; 0.87 |
| 150 Mbit/s; 50 ms | 23,700; 25,200 | 32,800; 32,800 | 0.97; 1.01 |
| 75 Mbit/s; 50 ms | 10,900; 11,700 | 18,300; 19,200 | 0.93; 1.10 |
| 50 Mbit/s and less | | the same | |

The price is on links of about 75 Mbit/s. There a leader that reads in no time has its last slice arrive after 1.30 s in place of 1.13, of the 1.5 that a view allows.

On a busy machine, with test builds, four validators got over a halt with one of them at 75 Mbit/s, and no gap exceeded 2 s. With one at 20 Mbit/s and 1,500 disk operations a second, they carried all of 3,000 a second,
as they did before. Payments took 0.94 s at the median and 2.2 at p99, against 0.79 and 2.1, and the slow node cast 18 votes against 7. That is one run each.

## Memory

The heap was 5.6 GB at 15,000 a second, 6.9 behind the halt and 8.4 at the peak. The tree is 3.2. We did not sample it here.
Giving freed memory back after 1.5 s in place of 10 changed nothing: 4.5 GB in both runs with `long`. So we suspect the recent paths, which may take a quarter of the memory budget, and their spare arenas.

## Wrong guesses

- We suspected the filler's meter, page faults and serving the joiner. None matters.
- We expected longer turns to spread the idle time over more transfers. The runs show no gain.
- We expected a coming leader to read its block while it is idle. In the logs its peers' transfers often came only 0.1 s before its turn, and it never reads its own clients' ahead.

## What stands in the way

52,000 a second on four cores leaves 77 µs a transfer with no idle time at all, and the lab's filler takes 8 of those. All gains below are reckoned from the table.

1. **Shared reads** among four would take about 20 of the 26 µs for cells, and most of the filler's 8.
2. **Signatures in four lanes** would take 9 of each 19 µs, which is 15 µs a transfer at the peak.
3. **The idle two fifths.** Voters can begin only when the leader has read, and the leader only when it has voted. Feed the next leader a view earlier, and let it read its own clients' transfers too. Or send a batch's keys before reading it.
4. **Gathering twice,** once ahead and once for the block, is 4 µs too many.
5. The fill as stored bytes would spare this node only 1 µs. Its gain is the joiner's and the nearest server's.
