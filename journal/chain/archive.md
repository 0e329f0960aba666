# The block archive

- **Decision.** Final blocks are kept in one file for each 1,024 heights, with a table of positions at its start. There
  is no recovery step. A damaged block counts as missing, and is fetched again from peers.
- **Main figure.** Adding and syncing a block of 3,000 transfers takes 2.8 ms at the median, and opening the archive
  takes 2 ms.
- **Status.** Current.

## The problem

At 3,000 transfers a second, a year is 31 million blocks and 13 TB. Blocks must be kept for ever, and each must be
synced before consensus goes on. They arrive in any order, since a joining node starts at the newest block and fetches
backwards. The archive must open at once, because a node cannot vote before that. The consensus library has an archive
of its own, but prunes it when a node skips ahead to the newest block.

## Options, all but the last only reasoned

- One append-only log needs an index that is rebuilt at every start or kept consistent beside it.
- An LSM tree would copy 430 KB values that never change, and adds a recovery log and background threads.
- A file a block is the simplest, but costs a directory sync a block and 31 million inodes a year.
- **A file for each 1,024 heights, with a table of slots at its start.** The height is the index. A write is an
  append, 16 bytes in the table, and one `fdatasync`. Dropping history is deleting a file.

## No recovery

Each slot of the table holds the checksum of its record and height. One sync covers both the slot and the record, so a
power cut can leave a slot without its record. The node does not repair that at its start. When the block is read it
shows as damage, the slot is cleared, and that height becomes a gap to be fetched again. Torn writes, flipped bytes,
skipped blocks and a longer configured history all take this one path. The price is that damage is found only when a
block is read. Nothing scans the archive in the background.

A property test that truncates the file and flips its bits found one bug. If the file ended in the middle of a slot,
that block was absent for readers but present for the search for gaps, so it was never fetched. A test with several
damaged blocks in a row found another. Each was discovered only when it was needed to verify the one below it, after a
pause that doubled each time, and so a few of them took over 90 s.

## The tip is shown before it is synced

The *tip* is the newest final block that a node has. A final block is already on a quorum's disks, so nothing is gained
by making execution and followers wait for this node's disk. Only the acknowledgement to consensus waits. As a
consequence, a node can restart with its state one block ahead of its tip.

## Measured

Blocks of 3,000 transfers, one run on a busy shared machine whose virtual disk syncs quickly:

| Operation | Time |
|---|---|
| Adding a block: certificate checked, written, synced | p50 2.8 ms, p99 6.4 ms |
| Reading an old block, with both checksum and hash | 1.5 ms |
| Opening, with 300 blocks | 2 ms |
| Listing 31,000 files, which is all that a year of blocks adds to opening | 13 ms |
| Opening with 1,000 changes of a set of 300 validators | 86 ms, against 1.8 s to fetch and verify them |

## The rule in detail, at `fae65c84`

- **What it holds.** A record that is damaged, unreadable or was not synced is a gap, and is tried or fetched again.
  `history_blocks_left` is 0 only when this process has synced or read every block, and has the handovers from genesis on.
  A complete node reads its archive after each start and at most twice a day, at 4 MB a second, so a terabyte takes three days.
- **What it believes.** A block counts if the newest set has certified it, if the operator has
  [pinned](../../docs/disasters.md#when-no-peer-has-a-block) it, or if headers link it by hashes to such a block. Until that set has made a block, the
  handover to it counts too. Nothing else that a retired set has signed does, since its keys may have leaked. Each start follows the hashes
  anew, from the tip down. A block that is asked for sooner is reached by `waymarks-v1`, the node's signed list of every 1,024th ancestor of a recent block.
  The node answers 503 for a block that is not linked yet, and for handovers that a linked header contradicts.
- **Certificates.** A block that became final through a descendant has none, so a peer can leave them out. For over 15
  such blocks in a row, the node asks every peer. Over two epochs of them, and at least 60, count in `history_blocks_left`, as do any 1,024.
