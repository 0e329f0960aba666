# The memory for the next block is mapped before the block comes

> **Replaced.** See [What a block costs the state layer](../state/block-cost.md).

- **Decision.** After each block, a thread of low priority writes to the two arrays that a block twice as large would
  need. The kernel has then mapped that memory before a vote needs it.
- **Main figure.** The first write to memory took 2.5 ms for each MB on our virtual machines, so a block that was larger
  than any before waited 300 to 1,000 ms. This change halves the part of that cost that falls on a vote.
- **Status.** Extended: now [every block gets such arrays](mapping-every-block.md), and so do the helper threads.

Code: `crates/trie/src/reserve.rs`.

## The problem

Assembling (*gathering*) the proof of 30,000 keys takes 17 ms on four cores in a benchmark. In a network it sometimes
took 160 to 540 ms although every path was in memory, and hashing took as long again. We suspected the signature checks,
which run on the same cores, and the many small pieces of the trie that [hints](hints.md) leave in memory. One node's
log ruled out both: it gathered 41,225 keys in 31 ms, and a second later 77,868 keys in 435 ms. In a profile of the
first 20 s, the gathering threads spent two thirds of their time in the kernel, clearing pages. Opening the store took
8.8 s of CPU there, for 3.5 GB.

A virtual machine's host provides a page only when the guest first writes to it. A proof and its update take 86 MB for
15,000 transfers, and are kept for several blocks. So each new peak in the size of blocks grows the heap by hundreds of
megabytes, and does so while a vote is waiting. The late votes of one-core validators under a surge of traffic had the
same cause.

## What was tried

Four validators on one busy machine, with 31 million accounts and 10,000 transfers a second, and two surges of three
times that for 2 s. Each validator ran another variant, so all saw the same blocks. The figure is the CPU time that the
threads which gather and hash spent clearing pages. Each row is one run.

| Variant | Clearing pages, ms | Peak heap, MB |
|---|--:|--:|
| Freed arrays kept in a pool, by powers of two (before) | 1,610 | 2,490 |
| No pool | 1,370 | 2,410 |
| The pool, and an allocator that never gives memory back | 1,450 | 2,520 |
| No pool, and such an allocator | 1,360 | 2,500 |
| Another run: the pool | 1,490 | 2,340 |
| **The same run: two arrays mapped ahead** (three validators) | **680 to 830** | 2,600 to 2,740 |

So the pool, which we had added against this very cost, did nothing that the allocator does not do already. We deleted
it.

**Touching memory and freeing it did not work.** After each block, a background thread took 240 MB from the allocator,
wrote to it and freed it, so that the next large array would get that memory. The heap grew from 2.5 to 4.0 GB, and the
votes' page faults did not fall. The allocator evidently gave the voting threads other memory. We never committed that
variant.

**At first every block used the reserved arrays**, which were half as large again as it needed. At 15,000 transfers a
second, that raised the heap from 2.6 to 3.5 GB. Now only a block that is a quarter larger than the mean gets them, and
the heap is 2.8 GB.

## Where the heap goes

That validator had 31 million accounts. With an allocator that returns all freed memory at once, it took 1.6 GB and 45%
more CPU time. So about 1 GB is freed memory that is kept on purpose. We estimate that 0.8 GB is the paths of recent
blocks.

At 1.5 billion accounts, the store's tree of hashes adds 3.2 GB, its cache 0.26 GB, and the tables of the [test
disk](../state/filler.md) 0.6 GB. Longer paths, and the larger blocks behind a backlog, make up the rest of the 7.7 to 8.5 GB
that such a validator takes.

## What is left

The other half of the cost is in the parts that helper threads build before they are copied together, and in blocks that
grow by more than half. A proof made of several arrays would need neither the copy nor its memory. But every walk of the
trie, and the store's writing, assume one array. A machine whose memory is mapped from the start does not have this
problem.
