# A store for 1.5 billion accounts

**Decision.** The trie is stored as cells of about 45 leaves in immutable files, with every hash above the cells in memory, new values in a log,
and a merge that rewrites the files once an hour. At 1.5 billion accounts a block then costs one read a key and writes 20 MB, where the earlier store
needed three reads and wrote 100 MB. This replaces [the log of pages](store-layout.md). [ARCHITECTURE.md](../ARCHITECTURE.md#how-the-trie-is-stored) defines the parts.

[The benchmarks](../docs/benchmarks.md#the-store) have today's figures and their conditions. Figures here are measured unless they are marked as reasoned.

## The problem

An exact sixteenth of the real trie was put into the store of `487d791`, and its figures were scaled up. A block of 30,000 keys wrote **100 MB**, which is
8.6 TB a day and wears out a drive rated for 600 TB in ten weeks. The state took 220 GB. A block took 1.6 to 2.2 s of CPU, and its cold reads took 1.0 to 1.5 s in
78,000 to 95,000 requests, on a disk that does 30,000 in 0.3 s. No tuning gives a block a second from that.

## Three layouts

All three were built as a throwaway prototype, which is `trials/store-layouts` in commit `d47dcfa`, with its raw results. It had no holes, no concurrent readers and no checksums.
Values had 16 bytes, so the head was 69 GB. The first two ran on a 64th of the state and the third on a 16th, each with all 30,000 keys a block. Memory is scaled up.

| Layout, and the depth of its cells | Reads a key | Keys to root, ms | CPU, ms | Written, MB | Disk over head | Memory, GB | Serving a fill, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| A changed cell is written anew, 26 | 1.00 | 283 | 433 | 58 | 1.5 | 3.8 | 81 |
| The same, 25 | 1.00 | 314 | 595 | 105 | 1.5 | 2.3 | 157 |
| A cell has a delta of up to 3 leaves on the disk, 26 | 1.94 | 551 | 689 | 12.5 | 1.5 | 4.3 | 46 |
| Changes wait in memory for a merge that turns in 15 minutes, 25 | 1.00 | 230 | 398 | 81 | 1.05 | 3.2 | 1,960 |
| **The same in 60 minutes, 25** | 1.00 | 247 | 426 | 21.7 | 1.15 | 5.4 | 2,100 |
| The same, 26 | 1.00 | 232 | 322 | 22.0 | 1.17 | 6.9 | 1,520 |

Only the last kind keeps both the reads and the writes low, and only it keeps cells in key order for a fill. At true size the prototype took 338 ms from keys
to root and 612 ms of CPU, wrote 19.3 MB, used 5.3 GB of memory and restarted in 3.2 to 5.6 s. The earlier store is in every commit before `a0ab256`;
its rival on an LSM tree is `3756293`.

## Where the real store differs from the prototype

**Holes are masks.** The prototype's plan gave each group of hashes a shape byte, and kept old heads as candidates after a jump. Here any node may carry
a hash that is not the hash of what is stored below it. That one idea covers a witness's siblings, a jump, and damage. A jump writes one record of 34 bytes.
What was held stays where it is, and one walk (`draft/graft.rs`) unmasks whatever matches a verified hash. So a node can jump any number of times without
a list of earlier heads, and without more disk. The price is that a stale node is dropped once a later verified node takes its position, so a value
that comes back after a second jump is fetched again.

**An edit names its leaf by its path.** 98% of changes are to accounts that exist. The proof already shows the depth at which such a leaf is alone, so
its first four or five bytes name it. An edit is then 10 bytes and not 37. With the hash of its cell, a key costs 50 bytes of log where the prototype needed 81,
and an hour of edits takes 0.85 GB of memory where it needed 3.

**That memory bought a plain binary tree.** The prototype kept every third level in fixed arrays, at 1.2 GB. Here every node above the cells has 48 bytes in
a growing array, at 3.2 GB. A cell can then be divided wherever it is, so the same code serves ten accounts, a growing state, a joiner that knows nothing of the size, and
keys ground into one cell. Nothing estimates the state's size: a subtree is a cell if it has under 900 bytes, or if it is so deep that more cells would pass half of the
memory budget and it has under 5,120.

**Old versions recompute their hashes.** Keeping every replaced hash would take 12 MB a version, or 1.45 GB. Only the replaced cells are kept, at 2.9 MB,
with a copy of the top 12 levels. A read of an old version hashes the branches between those again. The cost grows with the version's age, and is about 0.3 ms for one
key 120 blocks back (reasoned). Nearly all such reads are one or two blocks back. That reasoning assumed random keys, and [an attacker made it seconds](old-versions.md).

**A merge takes the head, and old versions keep the old file.** The prototype left the newest 120 blocks out of a merge. Here a file lives for as long as anything in memory
refers to it, so a pinned version needs no other code. That costs 120 blocks' worth of merged files: 4% of the real state, but half of a state of 20 million.

**A restart brings back 16 old versions, and not 120.** Each must be replayed with hashing. Sixteen is the most that a partly filled peer replays from. All 120 would add about a
second at 20 million accounts on one core (reasoned). The earlier store kept all of them.

**The fill has files of its own.** The plan appended chunks to each range's next file. Chunks arrive out of order and meet cells that blocks have changed, so they go to
a heap, in any order, and the log gets 48 bytes for each cell. The chunk is cut and written without the writer's lock. If a block came meanwhile it is done again under the lock.

## Tuning, and wrong guesses

The machine was shared, at a load of 10 to 90 on 32 cores, so only large differences mean much. "20 million" is on one core, and "real size" on four.

| Change | Before | After |
|---|---|---|
| Prefetch all of a range's paths a level at a time, before walking them | Finalizing at 20 million: 28 ms | 18 ms |
| The same in recovery | 29.6 s of CPU in user code at real size | 14.1 s |
| Small cells of 900 bytes, not 640 | Heap at 20 million: 0.63 GB; CPU 80 ms | 0.49 GB; 82 ms |
| 48 reads in flight a thread, not 256 | CPU at 100 million with 30,000 keys: 991 to 1,047 ms | 758 ms |
| Read a chunk in pieces of 40 KB, not one | Serving, cold: 151 to 294 MB/s | 471 MB/s |
| Read past the page cache (`O_DIRECT`) at real size | 847 ms of CPU, in a run that by mistake changed nothing and so left out about 110 | 820 ms |

- **More reads in flight cost CPU, and gained nothing.** Four rings of 256 overfill a device queue of 256, and the kernel then hands reads to worker threads that contend for its lock.
  That made direct reads look dearer than buffered ones at first (1,047 against 724 ms), and we nearly removed them. Both remain: a state that fits the page cache should use it.
- **A restart is bound by fresh memory, not by the disk.** In a new process on this virtual machine, 40% of a restart's CPU is the kernel's first touch of 4 GB. The same restart
  takes 10.5 s there, and 5.9 to 6.9 s in a process that has just freed that memory, which is what the benchmark reports. Dropping the log from the page cache as it is read changed nothing, and was not kept.
- **The slowest 1% of blocks miss their aim**, at 531 ms against 500, while the median is 318 and the reads alone take 321 at that percentile. Buffered reads gave 519 to 634 ms,
  and the two depths of the queue that were tried with direct reads gave 519 to 556. The cause of that tail was not found.
- **Keeping freed memory for 10 s**, as the node does, changed nothing in the benchmark.
- **A share of 100% missing does not mean a bare hash.** A subtree whose top is known and whose fringe is all stubs has that share too. The first reader skipped such cells, and the model test found it on its first seed.
- **One flipped bit in a frame's header hid the rest of its segment**, and every frame appended later. The model found that too. The reader now searches for the next header.
  [A hostile review](attacking-the-store.md) then found thirteen more defects, most of them in recovery.

## What it costs

- **A joiner's block takes more CPU.** Before its fill, a joiner at 20 million accounts spends 122 to 152 ms on a commit where it spent 37 to 40. The earlier store kept a joiner's few pages
  hashed in memory. This one hashes each partial cell when it reads it, again when it changes it, and divides it as it grows. Most of that comes after the vote, and the join is no slower.
  A path without the second hashing (`ae250e6`, removed in `6777591`) took it from 95 to 80 ms on another processor, which did not pay for a second way to change a cell.
- **Opening takes time**: 0.6 s at 20 million accounts, against 7 ms. The node votes from witnesses meanwhile.
- **A node's heap is 200 to 300 MB larger** at 20 million accounts, and importing a fill takes about a third more CPU.
- **Cells are never joined again**, so a smaller memory budget frees nothing until the state is fetched anew.
- **Full nodes of a test network share files**, so a test that flips a byte in one must ask for `--copy-state`.
