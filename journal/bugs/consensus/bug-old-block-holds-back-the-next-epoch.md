# An old block holds back the next epoch

- **Decision.** A block that the archive cannot take holds back a [leap](bug-leap-to-a-tip-in-memory.md), but not the
  next epoch of a validator that is running.
- **Main figure.** With a lasting write fault on a few old heights, a validator voted in the next epoch in none of four
  runs. Before leaps waited for the disk, it did in two of four. Two such validators of four halted the chain.
- **Status.** Partly fixed. Nothing is lost, and no answer is wrong.

**How it showed.** A tester made the writes of heights 6 to 15 fail on one validator. It archived the later blocks, and
voted until the epoch ended at height 24. Then it voted no more.

**Cause.** One loop both leaps and starts each epoch's engine. Before a leap it waits until the archive has synced the
tip and the skipped blocks. It waited for ever for one old block, and so never saw the epoch end.

**Fix.** When the running engine's epoch ends, the loop breaks off that wait and starts the next engine without a leap.
Then it waits for the same blocks again, so consensus deletes nothing sooner than before. To break off is safe, since a
write that has begun goes on by itself. The new engine still starts only from a tip that is synced.

By our reading it would not do to try the leap again with the newer tip. The unwritable blocks are then among the skipped
ones, and the loop would wait for them again.

**Cost.** While the fault lasts, `data/consensus` now grows beyond the end of the epoch, by each block and by the files of
each epoch. No format or message changes.

**Test.** `a_validator_that_cannot_archive_some_old_blocks_keeps_them_and_votes_in_later_epochs`, in
`crates/consensus/tests/cluster/halts.rs`. It failed without the fix. In the tester's case the validator now voted in the next
epoch in three of three runs.

## A validator that was removed and added again

**How it showed.** A tester had such a validator removed from the set, and later added again, on `3a19989`. It stayed off duty.

**Cause.** The wait was broken off only while an engine was running. Outside the set a node runs none, so it saw no further epoch end.

**Fix.** The wait is broken off at the end of any epoch that the loop has begun, with or without an engine. The rest is as above: the
leap waits for the same blocks, and an engine starts only from a synced tip.

**Cost.** A newcomer whose tip passes the end of an epoch just while it looks for skipped blocks now starts its engine before it leaps, and not after.

**Test.** `a_validator_that_cannot_archive_old_blocks_keeps_them_while_removed_and_added_again`, in the same file. Without the fix the chain, which needs that validator,
halted at the end of the epoch without it. The tester's script is lost, and the run with real nodes has not been repeated.

## What remains

The loop still waits without end in two cases, until the archive can be written. Each has an expected failure in the same file.

- **The wait begins before the epoch has**, as after a restart or with the tip that ends an epoch, and the archive cannot take that tip or a
  skipped block. The test is `a_validator_that_restarts_with_blocks_that_it_cannot_archive_votes_again`.
- **The archive cannot take the tip from which an engine is to start.** A later tip would do, but the loop does not look
  for one. The test is `a_validator_that_cannot_archive_its_first_tip_begins_from_a_later_one`.

Since then a node whose archive keeps failing shows `voting: false`, and stops after 30 s, as it does on a full disk. So
the wait ends, and both tests now see the validator vote after a restart with an archive that works.

We did not try to keep it on duty meanwhile. The leap would have to run beside the loop, and a node that is far behind would start its
engine before it has leapt.

Later we took that stop out for a trial. A validator then outlasted 60 refused blocks, and voted again once its disk took them, in the one run.
We kept the stop: without it nothing ends the two waits above while the fault lasts, and we did not test a longer outage or one under load.
The expected failure is `a_validator_outlasts_a_disk_that_refuses_blocks_for_a_minute`.
