# A rollback before the first block hid the loss of all blocks

**A founder notes [that it has no block yet](bug-blank-after-a-crash-at-the-first-block.md), and an earlier build never removes that note.**
If the node then lost all its blocks just before it was upgraded again, it did not count as blank. A start now believes the note only if the
state bears it out.

**How it showed.** A founder was started once before the chain began, and was then rolled back. Later its files of blocks were deleted,
and it was upgraded. In both of two runs it had no mark `blank`. The chain went on, and no fork or wrong answer was staged.

**Who found it.** A tester who attacked that fix, on `5dba363`.

**The cause.** The files of blocks were then the same as after a crash before the first block, and nothing else was looked at.

**The fix,** in `chain/src/blank.rs`. Before the chain opens, the note is deleted unless one of these holds:

- The state is that of genesis.
- The node still keeps block 1 as one that it voted for, which it does until that block is archived, and its state is not above height 64.
- The state or the folder of voted blocks cannot be read, since that may pass and may strike all founders at once.

Deleting the note can only make a node blank, so it cannot cause a fork. Nor does it bring back the halt that the note cured. If block 1 is
final, n - f validators voted for it. Fewer than n - 2f may be faulty or wiped, so f + 1 are left that are not blank.

**The cost.** While the note is there, a start reads the end of the state's log once more. A founder that began with an empty disk, and crashes
before it has stored the state of genesis, is blank again as at its first start.

**The tests.** `so_is_one_that_got_and_lost_them_under_an_earlier_build` in `crates/chain` was an expected failure, and now tells the start
the height of the state. The test after it has the cases in which the note stays.
`a_stale_note_of_no_block_yet_does_not_hide_the_loss_of_all_blocks` in `cli` runs real nodes.
