# A backup succeeded far below its node's height

**If the newest blocks were gone with their headers, `db backup` took the rest for all, and exited with 0.** It now holds them against the height of the state.

**How it showed.** A review of the code suspected it. We ran a chain to height 1,035 and deleted both newest files, and the backup succeeded at 1,023.
An independent tester (a model) found two more ways, each in 2 runs of 2: an old copy of `data/chain` under a mount point, and an empty one in a home of `441817a2`, which has no [note of a first block](bug-backup-of-a-node-without-blocks.md).

**Cause.** Only the folder of the blocks was asked where they end.

**Fix.** Before it lists the blocks, the backup reads how far the state has got, from the names of its seals and the end of its log. It still takes all that there is. But it fails if the state is ahead of the newest block at all.

**Options.** Our first version went only by the file, as `db verify` does, and could not have seen the old copy.
Our second allowed four blocks of slack, so that a record which a power cut had torn would fail no backup. That was wrong: a torn block is missing too. An independent review (a model) cut three final blocks off,
and the backup exited with 0 at height 12 of 15. A running node needs no slack either, since the state's height is read first and the backup tries four times.
The stamps could show the old copy too, but data that was put back on purpose has an old stamp as well.

**Cost.** Each step reads up to 256 KB of the log. A node that was given a newer snapshot of the state must run before it can be backed up. So must one that a power cut has left with its state ahead.
If the end of the state is lost together with the blocks, nothing on that disk shows it. With no slack, that review made 115 backups under load, of nodes that were running or had just been killed, and all succeeded.

**Tests.** `blocks_that_end_one_below_the_state_are_not_all`, `a_backup_fails_if_the_blocks_end_far_below_the_state` and `a_first_backup_fails_if_the_node_has_lost_all_its_blocks` fail without the fix. Only the run above has lost a whole file, since that takes 17 minutes of blocks.
