# A store for 1.5 billion accounts

- **Decision.** The trie is stored as *cells*, which are subtrees of about 45 leaves, in immutable files. Every hash
  above the cells stays in memory. New values go to a log, and a rolling merge writes them into the files about once an
  hour.
- **Main figure.** At 1.5 billion accounts, a block of 30,000 keys costs one disk read for each key and writes 20 MB.
  The earlier store needed three reads for each key and wrote 100 MB.
- **Status.** Current. It replaced [the log of pages](store-layout.md). The way old versions are read was [changed
  later](old-versions.md).

[ARCHITECTURE.md](../../ARCHITECTURE.md#how-the-trie-is-stored) defines the parts, and [the
benchmarks](../runs/benchmarks-until-385e602.md#the-store) have today's figures and their conditions. Figures here are measured unless
they are marked as reasoned. The *head* is the newest version of the state.

## The problem

We put an exact sixteenth of the real trie into the store of `487d791`, and scaled its figures up. A block of 30,000
keys wrote **100 MB**. That is 8.6 TB a day, which wears out a drive rated for 600 TB in ten weeks. The state took
220 GB. A block took 1.6 to 2.2 s of CPU. Its uncached reads took 1.0 to 1.5 s in 78,000 to 95,000 requests, on a disk
that does 30,000 in 0.3 s. No tuning could get a block a second from that.

## Three layouts

We built three layouts as a throwaway prototype, which is `trials/store-layouts` in commit `d47dcfa`, with its raw
results. It had no partial state, no concurrent readers and no checksums. Values had 16 bytes, so the head took 69 GB.
The first two layouts ran on a 64th of the state and the third on a 16th, each with all 30,000 keys a block. Memory is
scaled up to the whole state. Times and writes are for one block. The number after each layout is the depth of its cells
in the trie.

| Layout, and the depth of its cells | Reads a key | From keys to root, ms | CPU, ms | Written, MB | Disk space, as a multiple of the head | Memory, GB | Serving a download, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| A changed cell is written anew, 26 | 1.00 | 283 | 433 | 58 | 1.5 | 3.8 | 81 |
| The same, 25 | 1.00 | 314 | 595 | 105 | 1.5 | 2.3 | 157 |
| A cell has a delta of up to 3 leaves on the disk, 26 | 1.94 | 551 | 689 | 12.5 | 1.5 | 4.3 | 46 |
| Changes wait in memory for a merge that rewrites everything in 15 minutes, 25 | 1.00 | 230 | 398 | 81 | 1.05 | 3.2 | 1,960 |
| **The same in 60 minutes, 25** | 1.00 | 247 | 426 | 21.7 | 1.15 | 5.4 | 2,100 |
| The same, 26 | 1.00 | 232 | 322 | 22.0 | 1.17 | 6.9 | 1,520 |

Only the last layout keeps both the reads and the writes low, and only it keeps cells in key order for a joiner's
download. At the full size, the prototype took 338 ms from keys to root and 612 ms of CPU for a block, and wrote
19.3 MB. It used 5.3 GB of memory, and restarted in 3.2 to 5.6 s. The earlier store is in every commit before `a0ab256`,
and its rival on an LSM tree is `3756293`.

## Where the real store differs from the prototype

**Missing subtrees are masks.** The plan for the prototype gave each group of hashes a byte that describes its shape. It
also kept old heads after a *jump*, which is taking a newer root without executing the blocks in between. In the real
store, any node may be *masked*: it carries a hash that is not the hash of what is stored below it. That one idea covers
the siblings in a witness, a jump, and damage.

A jump writes one record of 34 bytes. What was held stays where it is, and one walk (`draft/walk.rs`) unmasks whatever
matches a verified hash. So a node can jump any number of times, with no list of earlier heads and no more disk space.
The price is that an outdated trie node is dropped once a later verified one takes its position. A value that comes back
after a second jump is therefore fetched again.

**An edit names its leaf by its path.** An *edit* is a new value that waits in memory for the merge. 98% of changes are
to accounts that exist. The block's proof already shows the depth at which such a leaf is alone, so the first four or
five bytes of its key identify it. An edit then takes 10 bytes and not 37. With the hash of its cell, a key costs 50
bytes of log, where the prototype needed 81. An hour of edits takes 0.85 GB of memory, where it needed 3 GB.

**The memory saved pays for a plain binary tree.** The prototype kept every third level in fixed arrays, which took
1.2 GB. Here every node above the cells has 48 bytes in a growing array, which takes 3.2 GB. A cell can then be divided
at any depth. So the same code serves ten accounts, a growing state, a joiner that does not know the state's size, and
keys that an attacker has crowded into one cell. Nothing estimates the size of the state. A subtree is a cell if it has
under 900 bytes. It is also a cell if it has under 5,120 bytes and is so deep that more cells would take over half of
the memory budget.

**Old versions recompute their hashes.** Keeping every replaced hash would take 12 MB for each version, or 1.45 GB in
all. The store keeps only the replaced cells, at 2.9 MB a version, with a copy of the top 12 levels. A read of an old
version hashes the branches between those again. We reasoned that this costs about 0.3 ms for one key 120 blocks back,
and less for newer versions. Nearly all such reads go one or two blocks back. That reasoning assumed random keys, and
[an attacker drove the cost up to seconds](old-versions.md).

**A merge writes the head, and old versions keep the old file.** The prototype left the newest 120 blocks out of a
merge. Here a file lives for as long as anything in memory refers to it, so a version that a reader holds needs no other
code. The cost is the space of the files that were merged in the last 120 blocks. That is 4% of the real state, but half
of a state of 20 million accounts.

**A restart brings back 16 old versions, and not 120.** Each must be replayed and hashed. Sixteen blocks is the longest
gap that a partly filled peer replays. All 120 would add about a second at 20 million accounts on one core (reasoned).
The earlier store kept all of them.

**Downloaded state has files of its own.** The plan was to append each downloaded chunk to the next file of its key
range. But chunks arrive out of order, and meet cells that blocks have changed. So they go to a *heap* file in any
order, and the log gets 48 bytes for each cell. A chunk is cut into cells and written without the writer's lock. If a
block was stored meanwhile, that is done again under the lock.

## Tuning, and wrong guesses

The machine was shared, at a load average of 10 to 90 on 32 cores, so only large differences mean much. Runs with 20
million accounts had one core, and runs at the real size of 1.5 billion had four.

| Change | Before | After |
|---|---|---|
| Prefetch all of a key range's paths, a level at a time, before walking them | Storing a block at 20 million accounts: 28 ms | 18 ms |
| The same in recovery | 29.6 s of CPU in user code at the real size | 14.1 s |
| Cells of up to 900 bytes, and not 640 | At 20 million accounts: a heap of 0.63 GB, and 80 ms of CPU a block | 0.49 GB; 82 ms |
| 48 reads in flight for each thread, and not 256 | CPU for 30,000 keys at 100 million accounts: 991 to 1,047 ms | 758 ms |
| Read a chunk in pieces of 40 KB, and not in one | Serving from an uncached disk: 151 to 294 MB/s | 471 MB/s |
| Bypass the page cache (`O_DIRECT`) at the real size | 847 ms of CPU a block, in a run that by mistake changed no values, and so left out about 110 ms | 820 ms |

- **More reads in flight cost CPU, and gained nothing.** Four `io_uring` rings of 256 entries overfill a device queue
  of 256. The kernel then hands reads to worker threads, which contend for its lock. That made direct reads look more
  expensive than buffered ones at first (1,047 against 724 ms), and we nearly removed them. Both kinds remain, because a
  state that fits the page cache should use it.
- **A restart is limited by fresh memory, and not by the disk.** In a new process on this virtual machine, 40% of a
  restart's CPU time is the kernel's first touch of 4 GB. The restart takes 10.5 s there. It takes 5.9 to 6.9 s in a
  process that has just freed that memory, and that is what the benchmark reports. Dropping the log from the page cache
  as it is read changed nothing, and was not kept.
- **The slowest 1% of blocks miss their target**, at 531 ms against 500 ms. The median is 318 ms, and the reads alone
  take 321 ms at p99. Buffered reads gave 519 to 634 ms, and direct reads gave 519 to 556 ms at the two queue depths
  that we tried. We did not find the cause.
- **Keeping freed memory for 10 s**, as the node does, changed nothing in the benchmark.
- **A subtree that is 100% missing is not always a bare hash.** Its top may be known, with only hashes below that. The
  first reader skipped such cells, and the randomized model test found the bug on its first seed.
- **One flipped bit in the header of a log frame hid the rest of its segment**, and every frame that was appended later.
  The model test found that too. The reader now searches for the next header. [A hostile review](attacking-the-store.md)
  then found thirteen more defects, most of them in recovery.

## What it costs

- **A block takes more CPU on a joiner.** Before its download, a joiner at 20 million accounts spends 122 to 152 ms on
  storing a block, where it spent 37 to 40 ms. The earlier store kept a joiner's few pages in memory, already hashed.
  This one hashes each partial cell when it reads it and again when it changes it, and divides the cell as it grows.
  Most of that work comes after the vote, so the join is no slower. Skipping the second hashing (`ae250e6`, removed in
  `6777591`) took it from 95 to 80 ms on another processor, which did not justify a second way to change a cell.
- **Opening takes time**: 0.6 s at 20 million accounts, against 7 ms before. Meanwhile the node votes on state that it
  fetches from peers.
- **A node's heap is 200 to 300 MB larger** at 20 million accounts, and importing downloaded state takes about a third
  more CPU.
- **Cells are never joined again**, so lowering the memory budget frees nothing until the state is fetched anew.
- **The full nodes of a test network share their files**, so a test that flips a byte in one must ask for
  `--copy-state`.

## The rule in detail, at `fae65c84`

1. **The end of the log** (`log/tail.rs`), which is read from the device, since the page cache may still have the bytes
   of a sync that failed. Synced frames also count if the cache has the whole log, and are then merged at once. The log was durable up to the greatest of: any header's `synced`, any run's `FRAME`, and
   `FRAME.synced`. Each later frame counts only if all its slices are there and its cells match their checksums. The
   first that fails ends the log. If none counts, the log ends with the last frame that has all its records. Whatever
   lies beyond the end is deleted only with the next frame, and no number of a synced frame is used again.
2. **The tree** (`recover.rs`). Every run that is found goes into the tree, oldest first. Each subtree then takes the
   records from `start` on that are newer than its run. Slices that are lost are passed over. A record that names a
   deleted heap does no harm, because a newer run or a later record has replaced that cell.
3. **The root.** The tree must give the last frame's root. Every cell is also compared with its hash whenever it is
   read, so nothing above has to be trusted for an answer or a vote to be right.

If the tree gives another root, recovery imports the *crown* (`draft/crown.rs`): the top 8 to 13 levels of the head, or
fewer in a small state. It follows the records of each frame that changes the root. It is repeated 16, 32, 64 and so on
frames later, and before the log could drop it. Only the parts whose hashes differ from it are masked.

If a frame or a run is missing, the store merges and seals nothing until the search through all cells has ended, and
hashes every cell before sending it to a peer. While it runs, it also keeps all runs and heaps that it found until
every key has a piece.

| Lost | Costs the head | Costs the pieces |
|---|---|---|
| A cell's bytes | That cell | That cell |
| A sector of the log | The parts of the crown in which its records lie, about 100 for each slice. All but those cells count again once a peer shows their paths | Nothing |
| The last frames, although they were synced | It opens at the last frame that is left, and its owner applies the later blocks again. Ranges that were merged since are stale. With no frame left there is no head until a jump | Nothing. They may be newer than the head |
| A run's hashes | Nothing: they are computed from its cells | Nothing |
| The rest of a run's outline | Its part of the crown | Nothing |
| A whole run or heap | Its cells, and for a run its part of the crown | Its cells |
| One copy of any page of a seal | Nothing | Nothing. The range is sealed again |
| A whole seal | Nothing | That piece, until the range is sealed again |

- **Writing.** A block and any number of downloaded subtrees are prepared in parallel, with no lock held (`store/draft.rs`).
  If merging lags until the edits take a quarter of the memory budget, first downloads and then blocks wait for it.
- **Versions.** The state after a block that is not yet final is that block's paths in memory. Each of the 120 old versions is
  the newest one with the later changes undone (`store/tree/history.rs`). A restart brings back 16.
- **Cache.** A state that fits in memory is read through the page cache. A larger one bypasses that, and has a cache of at most 256 MB.

1. A change writes its cells to heaps, then its frame to the log, and only then is shown to readers (`api/change.rs`).
   Nothing is synced yet. If the frame leaves less of the head held, as a jump does, the share that is reported as saved
   is lowered before the frame is written.
2. `Store::sync` (`api/maintain.rs`) notes the last frame and the files that it leaves unused. It syncs the heaps and
   the segments, and then the folder. Only now does the node report those changes as held. If a sync fails, the store
   writes nothing more until it is opened again.
3. Before it deletes any file because of that frame, it makes `FRAME.synced` durable. On a full disk it deletes without
   doing so. It also makes that file after the first sync of each segment, and in `Store::flush`, since nothing else
   would show that the newest segment or heap is gone.
4. A run or a seal comes only after the log is synced up to its snapshot. It is written under another name, synced,
   compared with what the device gives back, and renamed. Then the folder is synced. So one that has its name is whole.
