# Attacking the store

> **Partly replaced.** For lost or damaged state, see [One way to recover](../recovery/one-way-to-recover.md).

- **Decision.** The store deletes files on the evidence of the last entry in its log. It now first records that entry's
  number in the name of an empty file, and recovery uses every data file that it finds. A hostile review of the new
  store found this defect and twelve others.
- **Main figure.** One flipped bit in the last log entry used to cost 17,455 of 20,000 leaves, and now costs under 200.
  Racing real threads against power cuts found no defect in 991 runs.
- **Status.** Current.

The store keeps the trie as small subtrees called *cells*. A *run* is an immutable file of cells, and a *merge* writes a
run again with its changes. A *heap* is a file for the cells that arrive between merges. A *frame* is one atomic change
in the log. A node *jumps* when it takes a newer root without executing the blocks in between, and then *fills* in what
it lacks. [ARCHITECTURE.md](../../ARCHITECTURE.md#how-the-trie-is-stored) has more.

Figures are from tests in `crates/store/tests` on a simulated disk, unless they say otherwise. *The model* is a
randomized test that compares the store with a naive trie. We saw each defect's test fail before its fix, except that of
`kestrel db verify`, which we found by reading.

## What worked

| Attack | What happened | Fix |
|---|---|---|
| Flip a bit in the last frame | Recovery went back one frame and deleted the runs that were newer than that frame asked for. The files that those had replaced were gone already | Note the synced frame before deleting. If the log ends earlier, keep everything, open without a head, and let a jump find what is sound |
| Lower `retain` to 0, start, merge, start again | The merge's old files were deleted, since no version held them, and the next start deleted the new run. The state was lost | Keep the files that the last frame asks for, whatever the window is now |
| Shrink the window for one start, and grow it again | An old version had lost a file (model seed 3141) | The same |
| Restart more often than every 16 blocks | Each start deleted all merges of the last. With 5 blocks a start the log grew evenly, to 5,088 kB after 2,000 blocks. With 40 it stayed at 150 kB | Put newer runs into the tree after their frames |
| Delete a heap | Its cells passed for empty ones with the right hashes, and the next merge panicked | Hash a complete cell that has no base whenever it is read |
| Delete a run whose cells all gained keys since | The root matched, and the node exported wrong bytes, for which a peer would blame it (model seed 2021) | The same |
| Delete a run while an older one still covers its keys | The root matched, and old cells with right checksums were exported, even after a read had found one wrong (model seed 7050) | After such a read nothing is sent unhashed until the search for damage has ended |
| Grind 76 keys with long values into one cell between each two jumps | Stale and new leaves together passed 16 KB, and the merge panicked | The format allows 32 KB. The bound is now derived from both, and checked when the code is compiled |
| Jump and refill again and again | Only the log's size made a merge due. After 30 rounds a head of 180 kB had 2,078 kB of heaps. The old model showed it too, at seed 115 of its full-disk test | A merge is also due once the unmerged heaps take twice the state and one file more |
| Ask a store that is opening what it holds | It gave the share from before its last frame: too little after a fill, and `complete` after damage | Work out the share from a frame's records before it is written. Blocks on a complete state skip that walk |
| Jump, fill, and cut the power before the next sync | The sync from before the jump vouched for the fill after it | Report the least that any head has held since the last sync began |
| Fail one `io_uring_enter` with `EAGAIN` (by `strace`, on a real disk) | The read returned an error of the kind that ends a node | Threads make the remaining reads, and no more rings are made |
| Run `kestrel db verify` on a lost log | It called the store empty, and succeeded | It reports damage |

The first, second and fourth defects have one cause: recovery deleted the newer runs. That is safe only while the older
files exist, and nothing on the disk said whether they did.

## Why the tests missed them

The model never changed the store's settings, and never lost a whole file. Once a bit had flipped it allowed any loss,
and it took a new disk if the newest state was gone. It ran only 12 seeds.

It now keeps the disk in that case, and has two more tests. In those, restarts use new random settings, crash during
recovery, make changes while the store is opening, and find files deleted, truncated or with a sector of zeros. The
model also compares what is reported as saved before and after each restart. It still puts no bound on what corruption
may cost. Only the tests in `tests/store` do.

## Options that lost

- **Recover twice, the second time with all runs.** It needs the first attempt to notice its loss. It may not: frames
  carry the hashes of their cells, so the root can match although a file is gone. Not built.
- **Write an empty frame at each sync**, with the share that is held. An import starts again under the writer's lock if
  any frame comes between, so a fill would often be written twice. Not built.
- **Mark a cell whose heap is gone** with an edit that never decodes. It was built, and missed the lost run. Hashing
  covers both.
- **Have each merge keep the files that it replaces.** It was built, and missed seed 3141, where no merge but the
  division of a range let go of a file.

Two failures were bugs in the new model itself. It expected outdated nodes that a change during opening had rightly
replaced, and it did not sync a file that it had damaged.

## What held

- **Races.** Blocks, jumps, a fill, merging, the background scan for damage and readers of old versions each had a
  thread. Another thread cut the power and recovered, in a loop. 991 runs, a third of them with flipped bits, gave no
  deadlock, no panic and no loss of what was saved.
- **The model.** While we made the later fixes, it passed 4,380 runs of 120 steps on new seeds, over its seven mixes of
  faults. It failed five: seeds 2021, 3141 and 7050 above, and two because of its own unsynced file. The last 612 runs
  had every fix, and used two of the mixes with corruption.
- **Keys that share every length of prefix**, up to 255 bits, through a load, blocks, jumps, a fill and merges.
- **A failed sync** of a heap, a segment or the folder stops all writing, and nothing more is reported as saved.
- **Growth.** With 20,000 leaves, the disk and the number of files were level over 500 restarts of a halted chain, over
  2,000 blocks with `retain = 0`, and over 4,000 blocks on a joiner without a fill.

## What is left

- A stored branch is never undone. After a jump to a state with fewer keys, the fill cannot finish until blocks have
  added them. Kestrel removes no account, so only a node that lost its log and jumps to a lagging tip meets that, and
  briefly. `Store::jump` says so.
- No frame lists the files that it needs, and such a list would need a new format. So a deleted heap, or a deleted run
  that leaves the root right, is found only as corruption is: by a read or by the background scan. Until then the node
  says that it is complete. In the case of seed 7050 it may also send wrong bytes, which the peer rejects.
- A bulk load numbers its runs in the order in which its threads finish. So a model seed that loads and then damages a
  file may need a few replays to fail again.
- A full disk is simulated for writes, but not for creating a file.
- Working out the share of the state that is held adds a walk to each of a joiner's commits. We did not time it.

## The rule in detail, at `fae65c84`

- **A cell of the head** is read again, and if that fails becomes a hole, which the fill or the repair closes. Any
  damage starts a search through all cells and pieces.
- **A piece** is checked on the device, by the slow scrub or as soon as a read has met damage. What it has lost no longer
  counts as sealed. Each range that still uses that file is merged anew, which saves what only the page cache has. If rot
  strikes again before the older piece is replaced, a merge is made only for cells that the cache has. On a
  file system without direct reads, the check drops the file from the cache first.
- **A segment** gets no further frame, and the changes up to its end are merged, at least one run a block.
