# Mapping the memory of every block ahead, and not only that of a large one

> **Replaced.** See [What a block costs the state layer](../state/block-cost.md).

- **Decision.** All the large arrays that a vote needs are written to beforehand by a thread of low priority, for every
  block. Before, only an unusually large block got such arrays, and the threads that help with it got none.
- **Main figure.** While the heap grows as a joiner's does, the most fresh memory that one vote touched fell from 123 MB
  to 31 MB. On our virtual machines a fresh MB costs up to 2.5 ms.
- **Status.** Current. It extends [an earlier entry](fresh-memory.md).

Code: `crates/trie/src/reserve.rs` (`7ceaf91`).

## The problem

Five blank validators joined eleven full ones at 1.5 billion computed accounts and 15,000 transfers a second, on
separate machines of four hyperthreads. In each of two runs (`00ce4f1`, `d9ba2e9`), one joiner cast one vote just over
its deadline of 1 s. Duty takes 30 timely votes in a row, so that one vote made its time to duty 15.6 s and 9.7 s, where
the other joiners took under 3 s. Of the first late vote's 1,063 ms, gathering the proof took 416 and hashing 370.

## What we suspected, and what the runs said

We first suspected the download of the state, which runs at a low priority on the hyperthreads beside the vote's. The
runs did not bear that out:

- The download already begins no work while a block is executed.
- A joiner's mean times for gathering and hashing were only a fifth to a third above those of the full nodes.
- The full nodes had the same tail before anyone had joined: in the second run, gathering took 59 ms at the median and
  233 ms at the 99th percentile, and hashing 66 and 233 ms. One full node took 428 and 326 ms for the very block on which
  the joiner was late.
- Both late votes came within 15 s of the start, on a block 40% larger than usual. In the first run the joiner's heap grew
  from 2.3 to 3.0 GB in those five seconds.

Gathering and hashing that are slow by about the same amount are the sign of [first writes to memory](fresh-memory.md):
each fills an array of the same size. Our earlier remedy assumed that a block of the usual size gets the memory that an
earlier block has freed. That is false while the heap grows. Small, lasting allocations take the freed memory, and the
next large array comes from the fresh end of the heap.

## The options

| Option | Assessment |
|---|---|
| Stop background work from the arrival of a proposal, and not only from the start of its execution | A joiner waits about 25 ms longer than a full node for a block's pieces, so that is the most to gain. It would take an eighth of the time from a download that only just meets its target (*reasoned*) |
| Give every block the two arrays of twice its size | [Tried earlier](fresh-memory.md): the heap grew by 0.9 GB, since a block keeps its arrays for some time |
| Map gigabytes of heap at the start | It needs a size for each machine and load, and control of the allocator (*reasoned*) |
| **Keep seven arrays ready** | Two of 1.2 times the usual size, two of twice that size, and three for the helper threads, which hand theirs back. A block takes the smallest that fits |

## Measurements

A small program gathered and updated 30 blocks on four threads, with the node's allocator and its settings. Most had
27,000 to 33,000 keys, and every seventh 40,000 to 48,000, with paths as long as at the real size. It kept the last six
blocks. After each it could also keep 80 MB in small pieces. The figure is the growth of resident memory between the
start of a gather and the end of its update, for two seeds.

| | Before | After |
|---|--:|--:|
| The heap grows: the worst block, MB | 123, 117 | 31, 29 |
| The heap grows: all 30 blocks, MB | 1,421, 1,385 | 309, 297 |
| The heap grows: its size less the 2.4 GB that were kept on purpose, MB | 1,959, 1,942 | 2,546, 2,628 |
| The heap is steady: the worst block, MB | 67, 79 | 31, 27 |
| The heap is steady: its size, MB | 2,286, 2,175 | 2,178, 2,073 |

So the cost is up to 0.7 GB more memory while the heap grows. The same pages are still mapped by the same machine, only
not while a vote waits.

## On separate machines

Each column is one run of `herd-300-real-size`, cut down to a few validators. The times are in ms, as the median and the
99th percentile over the 182 s after the join.

| | Before (`d9ba2e9`): 5 blank of 16 | After (`e20df2d`): 6 blank of 21 |
|---|--:|--:|
| The slowest time to duty | 9.7 s | 2.2 s |
| Joiners: gathering | 116; 342 | 90; 212 |
| Joiners: hashing | 97; 282 | 75; 221 |
| Joiners: the whole vote | 441; 862 | 420; 723 |
| Full nodes: gathering | 63; 263 | 58; 151 |
| Full nodes: hashing | 68; 276 | 59; 198 |
| Late votes, of all nodes | 5 | 0 |
| The slowest download, MB a second | 41 | 54 |
| Peak heap of the joiners, GB | 4.1 to 5.0 | 5.4 to 5.7 |
| Peak heap of the full nodes, GB | 8.3 to 8.7 | 8.9 to 9.1, on six that were sampled |

The later run met every limit. **It does not measure this change alone.** The machines were others, and between the two
commits the rule for a block's size changed, and validators in a large set stopped leading while they download. Both
bear on the large blocks that were late. The joiners also downloaded more, which accounts for a part of their heap. The
slowest hundredth of the full nodes' hashing still takes over three times the median, and we have not found out why.
