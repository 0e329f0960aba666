# The store's layout

> **Replaced.** The design that this entry describes is gone, or most of it. See [A store for 1.5 billion accounts](store-cells.md).

- **Decision.** The first store kept pages of the trie in an append-only log of our own. Each page was keyed by its
  position, its hash and the batch that wrote it.
- **Main figure.** A block of 6,000 keys took 143 ms of CPU, against 348 ms on an LSM tree. That missed our target of
  120 ms.
- **Status.** Replaced by [a store of cells](store-cells.md), because it wrote 100 MB for each block at 1.5 billion
  accounts.

## The problem

A block changes 0.2 MB of accounts, but it replaces 15,000 pages of the trie, and 120 versions must stay readable. The
store must be able to prune while it lacks most of the state. After a *jump*, in which the node skips to a newer root,
it must reuse whatever did not change. It must reopen at once after a crash, and leave most of one core to consensus.

In early prototypes, an LSM tree took 280 to 430 ms of CPU a block. An append-only log took 125 to 150 ms, but had no
recovery, and would need an index of several GB at the real size.

Unless it says otherwise, a figure is from `taskset -c 4 kestrel-lab bench state --json` on an otherwise idle virtual
machine (AMD EPYC with SHA extensions, a shared host): 20 million accounts, 6,000 keys a block, 120 versions. Identical
runs there differ by up to 30%. "Busy" means the development machine, at a load average of one to six times its cores.

## What was chosen

A page is either four levels of the trie, or a *bucket* with a whole subtree of up to 64 leaves and missing parts. It is
stored under its **position, its hash and a stamp**. The stamp names the batch that wrote it. Each batch of the log
carries a hash table of its own pages, at 12.5 bytes a page. A parent's link to a child holds the child's stamp, and so
says which table to look in. The link also sums up the child's subtree: the share of it that is missing, its size, and
its oldest stamp.

Everything else follows from the stamp. Our first plan was to key pages by position and hash alone, and we worked it out
only on paper. The value under such a key changes as a partial page grows, and a dead key comes back to life when an
account returns to an old value. That needs lists of outdated pages, and a set of pending deletes from which pages can
be rescued. It also needs a guard against writing a sparse page over a full one, and a sweep after each jump that
survives crashes and further jumps. With the stamp, no key is written twice, and none of that is needed:

| Need | How it is met |
|---|---|
| "Present" and "complete below" | A link, and its share of missing keys. Both are written with the parent, after the child |
| Pruning | A segment goes when no held root's oldest stamp reaches it. There is no list to get wrong |
| Freeing the start of the log | Live pages are moved to the end in key order, 50 bytes for every 100 written |
| Finalizing, importing, jumping | One walk over several tries at once, believing each only where its hash matches |
| After a jump | Up to two earlier heads stay as roots. An unchanged subtree comes back with one link |
| Recovery | A checkpoint of the kept roots, and the batches after it. No index is rebuilt |

The price is that a page can be reached only through its parent. A request by position and hash alone walks down from
each kept root, newest first. A node inside a page needs that walk under any layout, but here a miss costs 121 walks. A
damaged inner page also cuts off the sound pages below it, so repair keeps an earlier version as a root from which to
find them again.

## The log against fjall

fjall is an LSM tree. Both designs ran under the same pages, cache and walks. `3756293` has fjall behind the feature
`lsm`, and `faa2f18` removes it. It was keyed by position, hash and stamp, with a list of outdated pages for each batch,
no compression, and 64 MB of block cache. We built it only to measure it. It has no sweep after a jump, and the fault
tests never ran on it. Its compaction outside the timed parts is not counted, which favours it.

| | fjall, one run of 150 blocks | Log, `b1b7421`, three runs | Log, `1ddf23b`, three runs |
|---|---|---|---|
| CPU ms a block, maintenance included | 348 | 174, 144, 134 | 152, 136, 143 |
| p99 ms, from reading to final | 608 | 201, 156, 145 | 160, 147, 159 |
| The same with maintenance and sync | 700 | 259, 188, 171 | 201, 172, 186 |
| Peak disk, GB (the head is 0.8) | 4.96 | 4.35 | 4.55 |
| Peak memory, GB | 0.72 | 0.37 | 0.36 |
| Reopening with a cold cache, ms | 1,041 | 15 to 16 | 15 to 17 |
| Bulk load, million accounts a second | 1.5 | 2.0 to 2.4 | 2.0 to 2.3 |
| Serving a fill, cold and aged, the same | 1.0 | 1.2 | 1.1 to 1.3 |
| Verifying and importing it, per CPU second | 1.5 | 2.5 | 2.4 to 2.7 |
| A joiner's CPU ms a block, given witnesses | 137 | 65 to 85 | 61 to 71 |

The log wins every row, serving only barely. "Cold" empties the guest's cache, and the host may still have had the
blocks. The witness is 2.388 MB, and verifying it and computing the new root takes 21 to 22 ms.

**The target of 120 ms a block is missed**, at a median of 143 ms. The target of 250 ms at p99 is met. [The next round
of work](store-cpu.md) changed the walks, and added deltas.

## Where the time goes, and wrong guesses

We had estimated about 100 ms a block, and first measured 341 ms (on the busy machine, under a profiler). The estimate
had counted only hashes and bytes. The profile has no hot spot, and is dominated by cache misses, since a block touches
15,000 pages that are not in the processor's caches. Of about 140 ms, reading the paths takes 60, hashing the new root
12, writing 50, and maintenance 15.

| Tried, old and new at the same time, busy | Tenth percentile, ms a block | Median |
|---|---|---|
| Touch a whole page on a cache hit, so that its misses overlap | 201 to 176; 166 to 152 | 278 to 244; 217 to 237 |
| That, with writing over dead segments, tables in memory, and one pass less in `update` | 194 to 148 | 234 to 188 |
| The top pages in an array in place of a hash table | 143 to 136 | 172 to 176 |
| Caching pages as they are made, and moving 50 bytes a hundred in place of 70 | 132 to 125 | 142 to 141 |

We expected a gain of 12% from the array, and about as much from the last row. Neither shows above the noise. The last
change, which is the difference between the log's two columns above, also costs 0.2 GB. The cache misses just moved from
the hash table to the pages themselves.

The largest cost left is that reading one leaf means hashing its whole bucket, which takes 46 hashes, or about 30 ms a
block. Storing a bucket as four quarters, each under its own hash, should save most of that (reasoned, not built). Nor
did we delay the writing of the trie's top. Every kept version needs its top, and the top twelve levels are only 273 of
the 15,000 pages.

## A cold disk

On real machines, a node whose state had left the operating system's cache took seconds for each block, because it read
6,000 buckets one after another. So a proof first tried 32 of its paths with a read that is not allowed to wait. If any
of those was not cached, it went down one level at a time, and requested all pages of a level together.

With every cache emptied, on the busy machine, reading a block's paths took 2.3 to 4.6 s before the change, and 0.4 to
1.0 s after it (six blocks each). On the idle machine we emptied the system's cache before every block
(`--cold --retain 10 --blocks 20`). A block then took 241 ms of CPU, and at worst 236 ms to become final. No run had a
limit on its memory.

## Larger states

At 100 million accounts, a block took 311 ms of CPU and 320 ms at p99, and reopening took 8 ms (`b1b7421`, 30 versions,
60 blocks, one run). That size suits the layout badly. Buckets hold only 6 leaves, the level above them does not fit the
cache, and moving so many small pages takes 78 ms. At any size, the store's memory is just the configured cache. A table
that is not in memory is searched on the disk, for two more small reads. For 1.5 billion accounts we estimated 70 GB for
the newest version, and three times that on disk (not measured).

## Against nomt

`benches/peers` at `b1b7421`, one core, one run of 60 blocks, both synced after every block, SHA-256 in both:

| | Kestrel | nomt 1.0.5 |
|---|---|---|
| CPU ms a block | 186 | 527 |
| Synced commit, p50 and p99 ms | 189; 262 | 1,041; 1,400 |
| Verifying the witness and computing the root, ms | 23.1 | 25.4 (26.2 with BLAKE3) |
| Bulk load, million accounts a second | 2.2 | 0.3 |
| Witness as each holds it, MB (another run, 5 blocks) | 2.39 | 2.73 |
| Witness if nomt's were packed well, MB | 2.388 | 2.380 |

The tries have the same shape, so the witnesses hold the same hashes; packed by hand, nomt's would be 0.3% *smaller*.
In a short run on the busy machine the stateless times were level (23.5 and 23.3). nomt is made for many cores and a
fast disk, and had one worker of each kind here.

## What the model test found

`crates/store/tests/model` runs random witnesses, imports, forks, jumps, pruning, crashes, full disks and flipped bits
against a naive trie. None of these was a wrong answer. Only the first showed within 200 seeds.

1. An import that only turned a stub into a leaf was taken for no change, since the page had as many nodes as before.
2. After a power cut, a replayed batch could be the same to the byte, and a second cut then brought back the batch
   that had once followed it. Recovery now truncates the log and syncs.
3. A flipped bit in a batch's table was hidden from the check by the table's copy in memory.
4. A subtree taken over from the older of two earlier heads missed a leaf that the newer one knew.
5. Three spare files of any size kept the disk above its bound.

The causes of 2 to 5 were reasoned from the failures. With the fixes (`97a1136`) their seeds pass, and so do seeds 0 to
999 under each of the five mixes of faults (`STORE_SEEDS=0..1000 cargo test --release -p kestrel-store --test model`).
