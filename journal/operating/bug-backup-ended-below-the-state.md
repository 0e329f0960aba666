# A backup succeeded far below its node's height

**If the newest blocks were gone with their headers, `db backup` took the rest for all, and exited with 0.** It now holds them against the height of the state.

**How it showed.** A review of the code suspected it. We ran a chain to height 1,035 and deleted both newest files, and the backup succeeded at 1,023.
An independent tester (a model) found two more ways, each in 2 runs of 2: an old copy of `data/chain` under a mount point, and an empty one in a home of `441817a2`, which has no [note of a first block](bug-backup-of-a-node-without-blocks.md).

**Cause.** Only the folder of the blocks was asked where they end.

**Fix.** Before it lists the blocks, the backup reads how far the state has got, from the names of its seals and the end of its log. It still takes all that there is. But it fails if the state is over four blocks ahead,
or has reached a later file, or has any height while there is no block.

**Options.** Our first version went only by the file, as `db verify` does, and could not have seen the old copy. Allowing no block of slack would fail a backup over a record that a power cut has torn.
The stamps could show the old copy too, but data that was put back on purpose has an old stamp as well.

**Cost.** Each step reads up to 256 KB of the log. A node that was given a newer snapshot of the state must run before it can be backed up. A loss of up to four blocks that leaves no other trace still passes for a torn write, and the backup names its height.
Under load, 40 backups of nodes that were running or had just been killed all succeeded.

**Tests.** `a_backup_fails_if_the_blocks_end_far_below_the_state` and `a_first_backup_fails_if_the_node_has_lost_all_its_blocks` fail without the fix. Only the run above has lost a whole file, since that takes 17 minutes of blocks.
