# A cache of cells, and disks that fail

**Decision.** When the state is too large for the page cache, the cells that were read for keys stay in a least-recently-used cache of an eighth of `memory_mb`, at most 256 MB.
An account that changes in every block then costs no read, and neither does a cell that was read ahead of its block. On a skewed load at 20 million accounts, reads fell from 1.00 to 0.62 a key.
A read error means lost bytes, passes within 10 s, or ends the node. A state that falls behind is reported whatever the cause.

## The problem

A state larger than memory is read with direct I/O, because the page cache would only churn. We had reasoned that no cache could help, since in our own load 89% of all cells hold a hot account.
Loads that others wrote have far fewer hot accounts. With over 100 million accounts and a slow disk, even an account that changed in every block was read from the disk each time. Leaders shrank
their blocks to the floor, and a quarter of the payments were never applied, on cores that were 35% busy.

## What is cached

**Bytes, and not nodes.** The cache holds a cell's bytes by file and offset. Files never change, so nothing is ever invalidated, every version shares the entry, and a block's edits are laid over it as usual.
The cell is hashed again on each use. Its hashed nodes would save that CPU, but take about four times the memory (reasoned), and would be out of date after each change to the cell.

**Only reads for keys.** Serving a fill, merging and the patrol pass the cache by. So they evict nothing, and the patrol sees rot on the disk although a good copy is in memory.

**Only files that bypass the page cache.** A small state and a joiner's heaps are in the page cache already, and are not kept twice.

**Plain LRU.** The first version (`1c46102`) used `quick_cache`, whose policy protects items that were used twice from those that were used once. We expected that to shield hot accounts from cold ones. But here nearly
every cell is used exactly twice, once ahead of its block and once by it. Its own test then failed now and then, with the hasher's seed: a cell that should have been held was read again. Our reading is that a queue full of twice-used
cells is promoted all at once, which pushes out both the hot cells and the newest. LRU has the one guarantee that we need, and 256 MB is five blocks of 30,000 keys.

## Measured

    kestrel-lab bench state --only full --turns 0.1 --blocks 100 --page-cache-mb 0 --cores 1 --json

20 million accounts on a virtual disk, 6,000 keys a block, 90% of them among a million accounts. One run each, on a shared machine with a load of 70 to 140, so only the reads are exact.
The first two ran side by side, and the first had the cache switched off in the source.

| | Reads a key | CPU a block, ms | Keys to root, p50, ms |
|---|--:|--:|--:|
| No cache | 1.005 | 95.6 | 156 |
| `quick_cache` | 0.629 | 95.7 | 145 |
| LRU | 0.621 | 98.0 | 86, when the disk was twice as fast |

At 1.5 billion accounts that load has 75 million hot accounts, so the cache saves only second reads there (reasoned).

## Read errors

Only EIO counted as damage, but a direct read passes on the device's own code, which for a medium error is ENODATA. With that error injected into one sector, a node retried one block for ever. It stayed
at height 2 of 49, across a restart, and said that it was complete and voting.

- ENODATA, EILSEQ, EBADMSG and EUCLEAN now make a hole, which the fill mends.
- Any other error fails only its read. The store remembers that read, and upkeep repeats it until it works. After 10 s the node ends, and names the file and the error. Counting failures in the loop that applies blocks would
  have missed a cell that only queries, peers or the patrol ask for.
- A disk may also hang, and give no error at all. So the report that a node is behind looks only at heights: after 10 s of being over two blocks behind, the status has `behind_ms`, `voting` is false, the readiness check says why, and an alert fires.

A node that had just started also said `complete` on the word of its log, before it had looked at its files, and `validator remove` counted it. It now says `opening` until it has. It still cannot know of rot in a cell that nobody has read.
