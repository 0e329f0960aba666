# The store's layout

This entry is about the first store, which [a store of cells](store-cells.md) has replaced.

**Problem.** A block changes 0.2 MB of accounts, but it replaces 15,000 pages of the trie, and 120 versions must stay
readable. The store must prune while it is mostly holes, take over what a jump left unchanged, reopen at once after a
crash, and leave most of one core to consensus. Early prototypes put an LSM tree at 280 to 430 ms of CPU a block, and
an append-only log at 125 to 150 with no recovery and an index of several GB at Kestrel's size.

Unless it says otherwise, a figure is from `taskset -c 4 kestrel-lab bench state --json` on an otherwise idle virtual
machine (AMD EPYC with SHA extensions, a shared host): 20 million accounts, 6,000 keys a block, 120 versions. Identical
runs there differ by up to 30%. "Busy" means the development machine, at a load of one to six times its cores.

## What was chosen

A page is four levels of the trie, or a *bucket* with a whole subtree of up to 64 leaves and holes. It is stored under
its **position, its hash and a stamp**, which names the batch that wrote it. Each batch of an append-only log carries a
hash table of its own pages, at 12.5 bytes a page. A parent's link to a child holds the stamp, so it says which table
to look in. The link also sums up the subtree: the share of it that is missing, its size, and its oldest stamp.

The stamp is the decision that the rest follows from. The first plan was to key by position and hash alone. On paper
(it was not built) such a key changes its value as a partial page grows, and comes back to life when a value does. That
needs stale lists, a set of pending deletes to rescue pages from, a guard against writing a sparse page over a full
one, and a sweep after each jump that survives crashes and further jumps. With the stamp no key is written twice, and
all of those go:

| Need | How it is met |
|---|---|
| "Present" and "complete below" | A link, and its share of missing keys. Both are written with the parent, after the child |
| Pruning | A segment goes when no held root's oldest stamp reaches it. There is no list to get wrong |
| Freeing the start of the log | Live pages are moved to the end in key order, 50 bytes for every 100 written |
| Finalizing, importing, jumping | One walk over several tries at once, believing each only where its hash matches |
| After a jump | Up to two earlier heads stay as roots. An unchanged subtree comes back with one link |
| Recovery | A checkpoint of the kept roots, and the batches after it. No index is rebuilt |

The price is that a page is reached through its parent. A request by bare position and hash walks the kept roots,
newest first. A node inside a page needs that walk under any layout, but a miss costs 121 of them. And a damaged inner
page cuts off the sound pages below it, so repair keeps an earlier version as a root to find them again.

## The log against fjall

Both ran under the same pages, cache and walks. `3756293` has fjall (feature `lsm`; key of position, hash and stamp; a
stale list a batch; no compression; 64 MB of block cache), and `faa2f18` removes it. It was built to be measured: it has
no sweep after a jump, and the fault tests never ran on it. Its compaction outside the timed parts is not counted,
which flatters it.

| | fjall, one run of 150 blocks | Log, `b1b7421`, three runs | Log, `1ddf23b`, three runs |
|---|---|---|---|
| CPU ms a block, upkeep included | 348 | 174, 144, 134 | 152, 136, 143 |
| p99 ms, from reading to final | 608 | 201, 156, 145 | 160, 147, 159 |
| The same with upkeep and sync | 700 | 259, 188, 171 | 201, 172, 186 |
| Peak disk, GB (the head is 0.8) | 4.96 | 4.35 | 4.55 |
| Peak memory, GB | 0.72 | 0.37 | 0.36 |
| Reopening with a cold cache, ms | 1,041 | 15 to 16 | 15 to 17 |
| Bulk load, million accounts a second | 1.5 | 2.0 to 2.4 | 2.0 to 2.3 |
| Serving a fill, cold and aged, the same | 1.0 | 1.2 | 1.1 to 1.3 |
| Verifying and importing it, per CPU second | 1.5 | 2.5 | 2.4 to 2.7 |
| A joiner's CPU ms a block, given witnesses | 137 | 65 to 85 | 61 to 71 |

The log wins every row, serving only barely. "Cold" empties the guest's cache, and the host may still have had the
blocks. The witness is 2.388 MB, and verifying it and computing the new root takes 21 to 22 ms.

**The aim of 120 ms a block is missed**, at a median of 143. The aim of 250 ms at p99 is met. [What came of that](store-cpu.md) changed the walks and added deltas.

## Where the time goes, and wrong guesses

We estimated about 100 ms and first measured 341 (busy, under a profiler). The estimate counted hashes and bytes. The
profile is flat and ruled by cache misses, since a block touches 15,000 pages that are nowhere near the processor. Of
about 140 ms, reading the paths takes 60, hashing the new root 12, writing 50 and upkeep 15.

| Tried, old and new at the same time, busy | Tenth percentile, ms a block | Median |
|---|---|---|
| Touch a whole page on a cache hit, so that its misses overlap | 201 to 176; 166 to 152 | 278 to 244; 217 to 237 |
| That, with writing over dead segments, tables in memory, and one pass less in `update` | 194 to 148 | 234 to 188 |
| The top pages in an array in place of a hash table | 143 to 136 | 172 to 176 |
| Caching pages as they are made, and moving 50 bytes a hundred in place of 70 | 132 to 125 | 142 to 141 |

We expected 12% of the array and about as much of the last row. Neither shows above the noise, and the last (the two
log columns above) costs 0.2 GB. The misses moved from the hash table to the pages themselves.

The largest piece left is hashing a whole bucket, 46 hashes, to read one leaf: about 30 ms a block. Storing a bucket
as four quarters under their own hashes should save most of that (reasoned, not built). Writing the top behind was not
built either: every kept version needs its top, and the top twelve levels are 273 of the 15,000 pages.

## A cold disk

On real machines, a node whose state had left the operating system's cache took seconds a block, because it read 6,000
buckets one after another. Now a proof tries 32 of its paths with a read that may not wait. If any is cold, it goes down
a level at a time and asks for all of a level's pages together. With every cache emptied, busy, six blocks each, reading
a block's paths took 2.3 to 4.6 s before and 0.4 to 1.0 s after. On the idle machine, with the system's cache emptied
before every block (`--cold --retain 10 --blocks 20`), a block takes 241 ms of CPU and 236 ms at worst to become final.
No run had its memory capped.

## Larger states

At 100 million accounts (`b1b7421`, 30 versions, 60 blocks, one run) a block takes 311 ms of CPU and 320 ms at p99,
and reopening takes 8 ms. That size is awkward: buckets hold 6 leaves, the level above them does not fit the cache, and
moving so many small pages takes 78 ms. The store's memory is the configured cache at any size, because a table that is
not in memory is searched on the disk, for two more small reads. For 1.5 billion accounts we reckon 70 GB of head and
three times that on disk (not measured).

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
