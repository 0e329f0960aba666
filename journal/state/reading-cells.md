# A cache of cells, and disks that fail

> **Partly replaced.** For lost or damaged state, see [One way to recover](../recovery/one-way-to-recover.md).

- **Decision.** When the state is too large for the page cache, the store keeps recently read *cells* (its units of
  about 45 accounts) in a least-recently-used cache. That takes an eighth of `memory_mb`, and at most 256 MB. A read
  error either counts as damage, or passes within 10 s, or ends the node.
- **Main figure.** On skewed traffic at 20 million accounts, disk reads fell from 1.00 to 0.62 for each key.
- **Status.** Current, but a block's cells now go in only [at their second read](shared-reads.md#a-node-without-partners).

## The problem

A state larger than memory is read with direct I/O, because the page cache would only churn. We had reasoned that no
cache could help, since with our own traffic 89% of all cells hold a busy account. But workloads that others wrote have
far fewer busy accounts. With over 100 million accounts and a slow disk, even an account that changed in every block was
read from the disk each time. Leaders shrank their blocks to the minimum, and a quarter of the payments were never
applied, on cores that were 35% busy.

With the cache, such an account costs no read. Neither does a cell that was read ahead of its block.

## What is cached

**Bytes, and not trie nodes.** The cache holds a cell's bytes, by file and offset. Files never change, so no entry is
ever invalidated, and every version of the state shares it. Newer values are laid over it as usual. The cell is hashed
again on each use. Caching its hashed nodes would save that CPU time. But they would take about four times the memory
(reasoned), and would be out of date after each change to the cell.

**Only reads for keys.** Serving a joiner's download, merging, and the background scan for damage all bypass the cache.
So they evict nothing, and the scan sees corruption on the disk even when a good copy is in memory.

**Only files that bypass the page cache.** A small state, and a joiner's newly written files, are already in the page
cache, and are not kept twice.

**Plain LRU.** The first version (`1c46102`) used `quick_cache`, whose policy protects items that were used twice from
those that were used once. We expected that to shield busy accounts from the others. But here nearly every cell is used
exactly twice, once ahead of its block and once by it. The cache's test then failed now and then, depending on the
hasher's seed: a cell that should have been cached was read again. We think that a queue full of twice-used cells is
promoted all at once, which pushes out both the busy cells and the newest. LRU has the one guarantee that we need, which
is that recent cells stay. 256 MB holds five blocks of 30,000 keys.

## Measured

    kestrel-lab bench state --only full --turns 0.1 --blocks 100 --page-cache-mb 0 --cores 1 --json

20 million accounts on a virtual disk, 6,000 keys a block, 90% of them among a million accounts. One run each, on a
shared machine with a load average of 70 to 140, so only the reads are exact. The first two ran side by side, and the
first had the cache switched off in the source.

| | Reads a key | CPU a block, ms | Keys to root, p50, ms |
|---|--:|--:|--:|
| No cache | 1.005 | 95.6 | 156 |
| `quick_cache` | 0.629 | 95.7 | 145 |
| LRU | 0.621 | 98.0 | 86, when the disk was twice as fast |

At 1.5 billion accounts that load has 75 million hot accounts, so the cache saves only second reads there (reasoned).

## Read errors

Only the error EIO counted as damage. But a direct read passes on the device's own error code, which for a medium error
is ENODATA. With that error injected into one sector, a node retried one block for ever. It stayed at height 2 of 49,
even across a restart, and said that it was complete and voting. Now:

- ENODATA, EILSEQ, EBADMSG and EUCLEAN mark the cell as missing, and it is fetched again from peers. Since [a later
  fix](../bugs/recovery/bug-outage-taken-for-lost-state.md), these and EIO do so only if they repeat while the rest of the disk works.
- Any other error fails only that read. The store remembers the read, and repeats it in the background until it works.
  After 10 s the node ends, and names the file and the error. Counting failures in the loop that applies blocks would
  have missed a cell that only queries, peers or the scan ask for.
- A disk may also hang, and give no error at all. So the node decides that it is behind from heights alone. After 10 s
  of being over two blocks behind, the status has `behind_ms`, `voting` is false, the readiness check says why, and an
  alert fires.

A node that had just started also said `complete` because its log said so, before it had looked at its files, and
`validator remove` counted it. It now says `opening` until it has looked. It still cannot know of corruption in a cell
that nobody has read.
