# The block archive

**Problem.** A year is 31 million blocks and 13 TB at 3,000 transfers a second. They must be kept for good, written
in any order (a joiner starts at the head and fills backwards), synced before consensus goes on, and opened at once,
because opening is on the way to duty. The engine's own archive is pruned by a jump to the head.

## Options, all but the last only reasoned

- One append-only log needs an index that is rebuilt at every start or kept consistent beside it.
- An LSM tree would copy 430 KB values that never change, and adds a recovery log and background threads.
- A file a block is the simplest, but costs a directory sync a block and 31 million inodes a year.
- **A file for each 1,024 heights, with a table of slots at its start.** The height is the index. A write is an
  append, 16 bytes in the table, and one `fdatasync`. Dropping history is deleting a file.

## No recovery

A slot holds the checksum of its record and height. One sync covers both, so a power cut can leave a slot without its
record. That is not repaired at the start: it reads as damage, the slot is cleared, and the height is a gap like any
other, to be fetched again. Torn writes, flipped bytes, jumps and a raised history bound all take this one path.
The price is that damage is found only when a block is read. There is no scrub.

A property test that cuts and flips the file found one bug: a file cut in the middle of a slot made a block absent to
readers but present to the search for gaps, so it was never fetched. A test with several damaged neighbours found
another: each was discovered only as the anchor for the one below, after a doubling pause, and a few took over 90 s.

## The tip is shown before it is synced

A final block is already on a quorum's disks, so nothing is gained by making the executor and the followers wait for
ours. Only the acknowledgement to consensus waits. In return a node can restart with its state a block ahead of its tip.

## Measured

Blocks of 3,000 transfers, one run on a busy shared machine whose virtual disk syncs quickly:

| | |
|---|---|
| Adding a block: certificate checked, written, synced | p50 2.8 ms, p99 6.4 ms |
| Reading an old block, with both checksum and hash | 1.5 ms |
| Opening, with 300 blocks | 2 ms |
| Listing 31,000 files, which is all that a year adds to that | 13 ms |
| Opening with 1,000 handovers of 300 validators | 86 ms, against 1.8 s to fetch and verify them |
