# Newcomers that crashed just after their first vote were blank again

If they had made their set's first block, that set never voted again. The mark of a blank disk now goes before the first vote is signed.

**How it showed.** Three of four validators were replaced in one epoch, and were killed as their first block became final. All came back with
their disks, the three said `voting: false`, and no block came.

**Who found it.** A tester who killed nodes at chosen steps, on `de616d2`. A developer found the second cause by reading.

**The causes.** A validator stopped being blank in memory with its first vote, and a timer removed the file up to 50 ms later. Once a set has
made a block, [the fence](../../consensus/double-signing.md) needs f + 1 members that are not blank, and the blank ones could not vote to become such.
The timer could also remove the file too early, before the vote was in the journal. After a crash the disk then vouched for a highest round
that lay below the votes of the disk that it had replaced.

**The fix,** in `consensus/src/signing/guard.rs`. Before the vote that ends the blankness is signed, the blank mark is renamed to the mark of
that vote's round, and the folder is synced. So one step says both that the disk is not blank and which round covers all its earlier votes.
If that fails, nothing is signed, and the node ends with an error of the disk, as it did before.

**The cost.** A blank validator's first vote waits for one sync of a folder. No format changes.

**The tests** are `the_disk_is_no_longer_blank_and_knows_the_round_by_the_time_that_the_first_vote_is_signed` and the two after it, in
`consensus/src/signing/tests.rs`.
