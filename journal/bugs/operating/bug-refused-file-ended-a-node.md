# One refused file ended a node

**If the disk gave an error of input or output for a new file of the state or the votes, the node exited.** It now tries again for 30 s, as it does [without descriptors](bug-shortage-of-descriptors.md).

**How it showed.** The work on that shortage left it as an expected failure.

**Cause.** Every error of a write was treated like that of a sync. But a file that was never made leaves nothing in doubt.

**Attempts.** The first covered the logs, and the node still ended: its scrub could not open a file, and had it replaced by a merge. The second covered merges, and it ended again. The third added the note of the last sync.
The wait is not in the layer of the disk itself, since the probe of the device and the mark of a violation must hear of an error at once.

**Cost.** A start or a command on such a disk takes 30 s to fail.

**What stays open.** A failed write or sync still ends the node. The kernel may have dropped those bytes, so a second sync can succeed without them. Only the recovery of a start finds out what the disk has,
and to run that in the same process would be a restart by another name. The expected failure is `a_validator_outlasts_a_disk_whose_syncs_fail`.

We tried the part that needs no recovery: after an error, the votes began a new log from memory, for up to 30 s. In that test the node ended all the same, over its state. So we took it out again.

**Test.** `a_validator_outlasts_a_disk_that_refuses_new_files` fails without the fix.

**A gap in the first fix.** An independent tester (a model) failed renamings too, and the validator ended within 5 s. The log of votes now tries those again as well. The test is `a_validator_outlasts_a_disk_that_refuses_new_names_too`.

**A gap in the second.** Another tester refused renamings for 20 s around the first seal, and the node ended in 2 runs of 2, since the state's files were renamed only once. They now wait too.
The test is `a_file_of_the_state_gets_its_name_although_the_disk_refuses_that_at_first`.

**A stop during such an outage** took 26 to 28 s, which a tester thought close to the unit's 30. It is no race: [a timer of its own](bug-stop-that-never-ends.md) ends the process after 28 s.
