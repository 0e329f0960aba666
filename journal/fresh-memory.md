# The memory for the next block is mapped before the block comes

**After each block, a thread of low priority writes to the two arrays that a block twice as large would need.**
The first write to memory took 2.5 ms a megabyte on our virtual machines, so each block that was larger than any before waited 300 to 1,000 ms for the kernel. That halves the part of it that falls on a vote.

Code: `crates/trie/src/reserve.rs`.

## The problem

Gathering a proof of 30,000 keys takes 17 ms on four cores in a benchmark. In a network it sometimes took 160 to 540 ms, with every path in memory, and hashing as long again.
We suspected the signatures, which are checked on the same cores, and the many small fragments that hints leave. One node's log ruled both out: it gathered 41,225 keys in 31 ms, and a second later 77,868 keys in 435 ms.
A profile of the first 20 s had two thirds of the gathering threads' time in the kernel's clearing of pages. Opening the store took 8.8 s of CPU there, for 3.5 GB.

A virtual machine's host backs a page only when the guest first writes to it. A proof and its update take 86 MB for 15,000 transfers, and they are kept for several blocks. So the heap grows by hundreds of megabytes
at each new peak in the size of blocks, and it does so inside the vote. The late votes of one-core validators under a surge had the same cause.

## What was tried

Four validators on one busy machine, with 31 million accounts and 10,000 transfers a second, and two surges of three times that for 2 s. Each validator ran another variant, so all saw the same blocks.
The figure is the CPU time that the threads which gather and hash spent clearing pages. Each row is one run.

| Variant | Clearing pages, ms | Peak heap, MB |
|---|--:|--:|
| Freed arrays kept in a pool, by powers of two (before) | 1,610 | 2,490 |
| No pool | 1,370 | 2,410 |
| The pool, and an allocator that never gives memory back | 1,450 | 2,520 |
| No pool, and such an allocator | 1,360 | 2,500 |
| Another run: the pool | 1,490 | 2,340 |
| **The same run: two arrays mapped ahead** (three validators) | **680 to 830** | 2,600 to 2,740 |

So the pool, which had been added against this very cost, did nothing that the allocator does not do. It is deleted.

**Touching memory and freeing it did not work.** A background thread took 240 MB from the allocator after each block, wrote to it and freed it, so that the next large array would get it. The heap grew from 2.5 to 4.0 GB, and the
votes' page faults did not fall. The allocator evidently gave the voting threads other memory. That variant was never committed.

**At first every block used the reserved arrays**, which were half as large again as it needed. At 15,000 transfers a second that raised the heap from 2.6 to 3.5 GB. Now only a block that is a quarter larger than the mean gets them, and the heap is 2.8 GB.

## Where the heap goes

That validator had 31 million accounts. With an allocator that gives all freed memory back at once it took 1.6 GB, and 45% more CPU time. So about 1 GB is freed memory that is kept on purpose, and 0.8 GB (reckoned) is the paths of recent blocks.
At 1.5 billion accounts the tree adds 3.2 GB, the cache of cells 0.26, and a test disk's tables 0.6. Longer paths and a backlog's larger blocks make up the rest of the 7.7 to 8.5 GB that such a validator takes.

## What is left

The other half is in the parts that helper threads build before they are copied together, and in blocks that grow by more than half. A fragment made of several arrays would need neither the copy nor its memory,
but every walk of the trie and the store's drafts assume one array. A machine whose memory is backed from the start does not have the problem.
