# A restored backup lost its mark of a blank disk if its state went back to genesis

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [restored-data](../../consensus/restored-data.md).

**The state of genesis now ends a node's blankness only if the node has no block, and has not gone back to that state.** A *blank* node is one that
[may have forgotten final blocks](../../consensus/blank-disks.md), so that its word on the newest block counts for less.

**How it showed.** In a test, a validator started on a backup that had the file `chain/blank`, and rewound to an anchor at height 0. The start removed that file
with no peer in reach. So did a start on old blocks with a snapshot of height 0. The mark in `data/consensus` is another file, which this code does not touch. We staged no fork.

**Who found it.** A tester, by reading the code.

**The cause.** Any state at height 0 that had not been fetched was taken as a sign that the node had lost nothing.

**The fix.** `Chain::holds_genesis` does nothing if the start found a block, and the node does not call it beside a folder `rewound-*`. Either shows that the chain has begun.

**The cost.** Such a validator stays blank until others confirm that it is up to date, like any other with a marked backup.

**The tests** are `a_marked_backup_that_goes_back_to_genesis_stays_blank` and `so_does_one_that_has_blocks_and_the_state_of_genesis` in `crates/cli`. Both failed without the fix.

A backup with the state of genesis and no block is the very disk of a founder, and still loses the mark. [The runbook](../../../docs/disasters.md#restore-a-backup) says to use none.
