# A rollback before the first block hid the loss of all blocks

> **Replaced.** See [newcomers](../../consensus/newcomers.md).

**A founder notes [that it has no block yet](bug-blank-after-a-crash-at-the-first-block.md), and an earlier build never removes that note.**
If the node then lost all its blocks just before it was upgraded again, it did not count as blank. A start now believes the note only if the
state bears it out.

**How it showed.** A founder was started once before the chain began, and was then rolled back. Later its files of blocks were deleted,
and it was upgraded. In both of two runs it had no mark `blank`. The chain went on, and no fork or wrong answer was staged.

**Who found it.** A tester who attacked that fix, on `5dba363`.

**The cause.** The files of blocks were then the same as after a crash before the first block, and nothing else was looked at.

**The fix,** in `chain/src/blank.rs`. Before the chain opens, the note is deleted unless one of these holds:

- The state is that of genesis.
- The node still keeps block 1 as one that it voted for, which it does until that block is archived, and its kept votes lead from there to its state in
  steps of less than 64 blocks.
- The state or the folder of voted blocks cannot be read, since that may pass and may strike all founders at once.

Deleting the note can only make a node blank, so it cannot cause a fork. Nor does it bring back the halt that the note cured. If block 1 is
final, n - f validators voted for it. Fewer than n - 2f may be faulty or wiped, so f + 1 are left that are not blank.

**The cost.** While the note is there, a start reads the end of the state's log once more. A founder that began with an empty disk, and crashes
before it has stored the state of genesis, is blank again as at its first start.

**The tests.** `so_is_one_that_got_and_lost_them_under_an_earlier_build` in `crates/chain` was an expected failure, and now tells the start
the height of the state. The test after it has the cases in which the note stays.
`a_stale_note_of_no_block_yet_does_not_hide_the_loss_of_all_blocks` in `cli` runs real nodes.

## The first fix halted a chain whose archives had failed from the start

**How it showed.** A tester made the writes of blocks fail on three founders of four from block 1 on, on `5266189`. Two stopped cleanly with their states at height 67,
and came back blank. The chain stood still until the fourth founder returned. Nothing was lost.

**The cause.** The first fix deleted the note beside any state above height 64. But a validator whose archive fails goes on voting and executing.

**The fix.** The bound now counts from the kept votes, which such a validator has for all those blocks. It cannot simply go: builds before `de616d2` do not know the folder of
voted blocks, so after a rollback to one the vote for block 1 stays there for ever, and would hide a loss again.

**The test** is `the_note_stays_while_the_kept_votes_lead_from_the_first_block_to_the_state`, which failed without the fix. The tester's run with real nodes has not been repeated.

## What remains

A founder whose archive has never worked, and that has also missed 63 votes in a row, still comes back blank. Its disk has the note, a vote for block 1, no block, and
a state far above its votes. So has the disk of one that was rolled back and has lost its blocks, and to believe that one could fork the chain.
To tell them apart, a node would have to keep a new record of its failed writes, on the disk that fails them. We have not tried that.
The expected failure is `a_founder_whose_archive_has_never_worked_is_not_blank_after_missing_many_votes`.
