# A new checkpoint made a sound disk count as blank

**A validator whose blocks all lay below the set of its checkpoint marked its disk as blank.** It is now blank only until a peer has given it a newer block.

**How it showed.** One of four validators had been away for longer than the trusting period, and had missed a change of the set. Then a second died and a third lost
its disk. The first was renewed as the runbook says. All three reached the tip, but made no block until the fourth returned, in three of three runs.

**Who found it.** A tester of the runbook, on `c9fa989`.

**The cause** is that of [the lost handovers](bug-blank-after-lost-handovers.md). A start that could not use its newest block as the tip took that for a disk without blocks.

**The fix,** in `chain/src/shared.rs` (`pass_own_blocks`). Such a start writes no mark. Once the tip is above the node's own blocks, it attests to no less than it would
without the checkpoint, and stops being blank. A mark that was there before stays.

**The cost.** None. An unmarked backup that is given a newer checkpoint is no longer blank by that accident, so [mark it](../../../docs/disasters.md#restore-a-backup).

**The tests** are `a_checkpoint_above_their_blocks_does_not_make_validators_blank`, which failed without the fix, and `nor_does_it_end_their_blankness`, in `crates/chain`.
