# A rollback before the first block can hide the loss of all blocks

**A founder notes [that it has no block yet](bug-blank-after-a-crash-at-the-first-block.md), and an earlier build never removes that note.**
If the node then loses all its blocks just before it is upgraded again, it does not count as blank. This is open.

**How it showed.** A founder was started once before the chain began, and was then rolled back. Later its files of blocks were deleted,
and it was upgraded. In both of two runs it had no mark `blank`. The chain went on, and no fork or wrong answer was staged.

**Who found it.** A tester who attacked that fix, on `5dba363`.

**What is left to try.** The folder of blocks is then the same as after a crash before the first block, so only the state can tell them
apart. The node could disbelieve the note if its state is far above height 0. Until then, the runbook's recipe for a rollback deletes it.

**The test.** `so_is_one_that_got_and_lost_them_under_an_earlier_build` in `crates/chain` is expected to fail.
