# Other folders in the home marked a sound disk as lost, or hung the start

**Each start looked for a higher stamp in every entry of the home, and took any error for a copy.** Now only a later vote of this key on this chain counts, and an error leaves a doubt that the operator can end.

**Who found it.** An independent tester (a model), in three ways, and a fourth as a lead.

| In the home | How it showed |
|---|---|
| A dead network mount | Three validators that crashed came back as lost. The chain stayed halted after the mounts had gone |
| A mount that hangs | A start opened no port, logged nothing, and ignored SIGTERM |
| A rehearsal's `data`, moved aside as `init` advises | The new chain never made a block, since the old chain's stamps were higher |
| `.bak` copies beside the files of `data/consensus` | `origin-running.bak` was read as the record of a stamp's birth |

**Cause.** A stamp's number says nothing of whose it is. And since new stamps replace the evidence, [a lasting error had to count as a copy](bug-failed-stat-hid-a-copy.md): there was no third answer.

**Fix.**

- Other folders are searched only if `trust/` has no note for this chain. They get 2 s, on threads of their own, and what fails or hangs is not the node's.
  The evidence is a vote above the disk's highest round whose signature holds for this key and chain.
- Evidence of the node's own that cannot be read leaves the file `data/consensus/doubted`. The disk is then in doubt as after a reboot, also with `trust_disk`, until it has voted or its operator vouches for it. The status names that command.
- Only names of the node's own form are stamps.

**Options.** Dropping the search would have lost the only check for a home without `trust/` and without a mark in memory. Failing the start on an error would let one bad inode keep a node down.
A doubt for one process alone is unsound, since that process renews the stamps.

**Cost.** A home without a note starts 2 s later beside a mount that hangs. `d595354a` does not know the file `doubted`, so a rollback before the next vote drops that doubt (*reasoned*).
A cleaner that deletes all empty files still makes a disk count as lost: it removes the terms and the mark of blankness, so nothing shows what the disk was.

**Tests.** In `cli/tests/cli/sound_disks.rs`: `a_mount_in_the_home_that_is_dead_or_hangs_neither_marks_the_disk_nor_stops_the_start`, `the_data_of_another_chain_or_node_in_the_home_is_no_evidence`,
`copies_beside_the_files_of_the_data_are_no_evidence` and `disks_whose_stamps_could_not_be_examined_wait_for_their_operators_word`.
