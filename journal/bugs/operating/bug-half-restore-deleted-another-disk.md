# After half a restore, a command deleted another disk

**If an old disk was mounted after a restore had been cut short, `db set-aside` deleted its state and blocks.**
`set-aside` now deletes nothing, and a restore deletes only in folders that a restore has marked.

**How it showed.** An independent tester (a model) found it within half an hour of [the new command](bug-renaming-data-deleted-it.md), by following the node's own advice.
By the code, a second `db restore` had always done the same.

**Cause.** We took `data/restoring` to mean that all of `data/` came from the restore. But each folder may be another disk by then.

**Fix.** A restore also leaves its mark in `state`, `chain` and `consensus`, and removes those before the one in `data/`. They move with the files, so no node starts on half a
restore that is put back or mounted again. They replace our first check, of devices and inodes, which only the running process knew.

**Cost.** After a kill between those removals, or under an earlier build, the data must be set aside before the next restore.

**Test.** `after_a_killed_restore_no_command_deletes_a_disk_that_it_never_wrote_to`.
