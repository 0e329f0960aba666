# What a fast fill spends its time on

A chunk is hashed without the branches inside its cells, is drafted without the writer's lock, and costs the scheduler the same however many are in flight.

In short runs at the real size on 10 Gbit/s, the fill went from 387 and 433 MB a second to 516, and its threads from about 9 ms of CPU a MB to about 6.6.
**The aim of 5 ms is missed,** and a third of that gain was luck with fresh memory.

## The problem

With [flat leaves](fill-as-flat-leaves.md), a joiner of eight cores [filled 1.5 billion accounts](../runs/against-385e602.md) at 330 to 399 MB a second, where two minutes need 480.
It took about 13 ms a MB, and the benchmark of the store only 6 to 8.5. We suspected that sealing hashed the state again. It does not: all upkeep was under 2% of the node.

## Conditions

Four validators with 1.5 billion computed accounts and 15,000 transfers a second shared 16 virtual cores with the lab, unpinned, at 50 to 150 ms and 10 Gbit/s. The joiner's files were in memory.
The machine's other 16 cores were overloaded. Each run filled for 25 s, of which 10 were profiled. Rates leave out the first 6 s. **Each row is one run.**

| Build | MB a second | In seconds 4 to 6 | Fetched in 25 s, GB |
|---|--:|--:|--:|
| `c194c90c`, in a run whose fill was starved, for a reason that we did not find | 91 | 33 | 1.9 |
| `c194c90c` | 433 | 149 | 8.3 |
| `c194c90c` | 387 | 236 | 7.6 |
| With the first two changes. For its last 8 s it was starved too, at a load average of 150 | 367, then 26 | 180 | 5.0 |
| **With the first four** | **516** | **318** | **10.3** |

On a quiet machine, three alternating runs of `c194c90c` and of `5acadc83`, which has other changes too, gave 319 and 419 MB a second over the first 22 s. No run here filled the whole state.

## Where the time went

These are ms of CPU a MB in the third run. Its eight threads for the fill ran only 3.4 at a time, although a thousand chunks were always waiting.

| Work | ms |
|---|--:|
| SHA-256, and arranging its input | 2.8 |
| Reading the leaves, and finding the branches | 1.3 |
| Making a node of every branch | 0.9 |
| Memory that the virtual machine touched for the first time, for the files | 0.9; in the last run 0.05 |
| Copying leaves, and encoding cells | 0.6 |
| The log, the tree, writing, allocating and waking threads | 2.6 |
| The scheduler, on another thread | 0.4 |

## The changes

| Change | Its gain by itself |
|---|---|
| The scheduler keeps its sums, where each event went through 1,300 flights and as many queued chunks (`d59298d6`) | It fell from 0.4 to 0.05 ms a MB |
| *Bundles:* a future cell is one node, with its leaves and no branches (`7eed18f8`, `83363f8c`) | Hashing and importing fell from 4.73, 4.41, 4.81 to 4.06, 3.74, 4.16 ms a MB. Those are medians of 128 chunks, with both ways in turn in one process |
| A draft starts from the readers' snapshot, and takes the writer's lock only to commit (`83363f8c`) | Imports held that lock for a third of the time, and 2.4 threads were waiting for it. 1.4 of those only wanted a snapshot |
| One path tells that a subtree lacks its top, where all its cells were read and hashed (`83363f8c`) | Not timed by itself. It had taken about a second of CPU time while the link was idle |
| Leaves are copied once less on the joiner, and with fixed lengths on the server (`8564b58e`) | Not timed by itself |

A bundle is useless where a block has changed the cell since the chunk was asked for, since the import then needs the subtrees beside the changed path. At this rate that is so in about one chunk in six (calculated).

- **Our first version opened all branches below a stored cell with another hash.** Where chunks had grown old, that cost more than making every node. It now reads that cell, whose stubs name the subtrees that are still wanted.
- **If the head moves after the hashing,** the import hashes the chunk again without bundles. So a wrong guess costs time and no download.
- **The store's model test lost nodes** once half of its imports had bundles: `Fragment::stubs` had listed a bundle as a stub.
- **A second way to import,** which writes whole chunks, was again not built. Bundles go through the same walk as everything else.

The benchmark of the store imports a chunk together with its path, and so makes no bundles.

## One gigabit

The same fill made 89 to 91 MB a second over its first 40 s on 1 Gbit/s, against an aim of 95. That was the short window.

| | MB a second |
|---|--:|
| 1 Gbit/s | 125 |
| Less 52 bytes of headers in each packet of 1,500 | 120.7 |
| Less witnesses (8.0), blocks (1.9) and transfers (0.6), as measured in the last run above | 110.2 |
| Over 40 s, if the first 4.5 go to the first votes and to opening the window | 98 |
| Over 120 s | 106 |

[A run of 120 s](../runs/joins-at-full-length.md) at `c194c90c` made 101, which is 95% of that. The rest would take a longer queue or an earlier start, and payments had 22 ms to spare at p99.

### It then fell

Over 34 s on a quiet machine, `5acadc83` made **77, 78 and 78 MB a second, where `c194c90c` made 86, 89 and 88.**

We guessed that witnesses now came in sharper bursts, for which the window shrank. So in `11ea8831` a window of over 4 MB shrank only for a queue that had lasted 200 ms.
That landed before it could be measured, and **one pair of runs of 22 s then showed no gain.** We reverted it.

| | Fill after 8 s, MB a second | Witnesses, MB a second | Finality p50; p99, ms | Cold query p50, ms |
|---|--:|--:|--:|--:|
| The window shrinks at once | 96.5 | 13.0 | 830; 1,561 | 66 |
| After 200 ms | 92.6 | 13.0 | 841; 1,477 | 70 |

The link was nearly full, and witnesses had grown from 8.2 MB a second. We saw two reasons in the code.

- Both joiners jumped twice, and then took their empty stores for stale ones, which fetch a shallower top. `8039c1a8` ends that, and these runs lacked it.
- A load ahead [skipped sparse cells](../state/eighths-and-lone-paths.md#2-sparse-cells) from depth 17 on. Those are the cells that hold the top's levels 17 to 22, so each path was fetched five hashes longer.

The second was the cause, and the rule now begins at depth 22. The benchmark that chose 17 has no fill, and so no top. These are bytes of witness a transfer, at the real size and 6,000 transfers a second, with `8039c1a8` in both. Each row is one run.

| From depth | Blocks 1 to 5 of the join | 6 to 10 | 11 to 15 | 16 to 20 |
|--:|--:|--:|--:|--:|
| 17 | 1,068 | 867 | 863 | 863 |
| 22 | 1,060 | 792 | 537 | 601 |

At 15,000 a second that is about 4.5 MB a second less. The machine was busy, and the second run stalled for 3.9 s, so the pair says nothing of times. We expect the joiner to give back much of the 6 µs a transfer that the rule had saved.
